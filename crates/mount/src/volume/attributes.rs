//! `stat`, `chmod` and their kin, permissions, and extended attributes.
//!
//! User ids mean nothing across machines, so none is stored. Every file belongs to whoever
//! mounted the drive, and everyone whom the mount admits is judged by the owner's bits.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{Errno, FileAttr, FileHandle, FileType, INodeNo, SetAttr, TimeOrNow, XattrFlags};
use rushes_drive::{Content, NodeId, Stat};
use rushes_ledger::{AttributePatch, Attributes, OpId};
use rushes_workstation::control::{ID_XATTR, SOCKET_XATTR};
use serde_bytes::ByteBuf;

use super::{Handle, Locked, Volume};
use crate::failure::{Failure, Result, found};
use crate::inodes::Shows;
use crate::process::Sender;
use crate::takeover::RESTART_XATTR;

/// Programs size their first read by `st_blksize`, and a file's root block holds this much.
const PREFERRED_IO_BYTES: u32 = 64 << 10;

/// The other namespaces grant privileges, which must not travel between machines.
const XATTR_NAMESPACE: &[u8] = b"user.";

#[derive(Clone, Copy)]
pub(crate) struct Owner {
    uid: u32,
    gid: u32,
}

impl Owner {
    pub fn of_this_process() -> Self {
        Self { uid: nix::unistd::geteuid().as_raw(), gid: nix::unistd::getegid().as_raw() }
    }

    pub fn is_or_obeys(self, sender: Sender) -> bool {
        [0, self.uid].contains(&sender.uid)
    }

    /// Stands in until the drive is first asked.
    pub fn root_attributes(self) -> FileAttr {
        self.describe(NodeId::ROOT, FileType::Directory, 0, &Attributes::default(), 0)
    }

    fn describe(
        self,
        node: NodeId,
        kind: FileType,
        size: u64,
        of: &Attributes,
        changed_ns: i64,
    ) -> FileAttr {
        let modified = time_from_ns(of.modified_ns);
        FileAttr {
            ino: INodeNo(node.inode_number()),
            size,
            blocks: size.div_ceil(512),
            atime: modified,
            mtime: modified,
            ctime: time_from_ns(changed_ns),
            crtime: modified,
            kind,
            perm: permissions(of),
            // For a folder, one tells `find` that the number of subfolders is unknown.
            nlink: 1,
            uid: self.uid,
            gid: self.gid,
            rdev: 0,
            blksize: PREFERRED_IO_BYTES,
            flags: 0,
        }
    }
}

/// `wanted` is made of `R_OK`, `W_OK` and `X_OK`.
pub(super) fn check_permission(sender: Sender, mode: u32, wanted: i32) -> Result<()> {
    let granted = (mode >> 6) as i32;
    if sender.uid == 0 || wanted & !granted == 0 { Ok(()) } else { Err(Errno::EACCES) }
}

fn changed_ns(locked: &Locked, stat: &Stat, shows: Shows) -> i64 {
    let Shows::Draft(id) = shows else { return stat.changed_ns };
    locked.drive.draft_changed_ns(id).unwrap_or(0).max(stat.changed_ns)
}

impl Volume {
    /// The attributes of a file's draft or of its last save, whichever `shows` names.
    pub(super) fn describe(&self, locked: &Locked, stat: &Stat, shows: Shows) -> FileAttr {
        let (kind, size, attributes) = match (shows, stat.content()) {
            (Shows::Draft(id), _) => (
                FileType::RegularFile,
                self.drafts.lock().get(&id).map_or(0, |draft| draft.bytes.len()),
                locked.drive.draft_attributes(id).unwrap_or(&stat.attributes),
            ),
            (_, content) => {
                let kind = match content {
                    Some(Content::Folder) => FileType::Directory,
                    Some(Content::Symlink(_)) => FileType::Symlink,
                    _ => FileType::RegularFile,
                };
                (kind, content.map_or(0, Content::size), &stat.attributes)
            }
        };
        let described =
            self.owner.describe(stat.node, kind, size, attributes, changed_ns(locked, stat, shows));
        match (shows, stat.content()) {
            (Shows::Version(_), Some(Content::Blocks(file))) => {
                FileAttr { blocks: self.stored_blocks(*file), ..described }
            }
            _ => described,
        }
    }

    pub async fn attributes(&self, number: INodeNo) -> Result<FileAttr> {
        let attributes = self.ask(|locked| self.refresh_attributes(locked, number)).await?;
        self.grown(number, attributes).await
    }

    pub(super) fn refresh_attributes(
        &self,
        locked: &mut Locked,
        number: INodeNo,
    ) -> Result<FileAttr, Failure> {
        let inode = locked.inodes.get(number)?;
        let (node, shows, mut attributes) = (inode.node, inode.shows, inode.attributes);
        let stat = found(locked.drive.stat(locked.now, node))?;
        let draft_attributes = match shows {
            Shows::Draft(id) => {
                let size = self.drafts.lock().get(&id).map(|draft| draft.bytes.len());
                attributes.size = size.unwrap_or(attributes.size);
                // Between its last release and its retirement, a draft's attributes are the file's.
                let of_file = size.and(stat.as_ref()).map(|stat| &stat.attributes);
                locked.drive.draft_attributes(id).or(of_file)
            }
            _ => None,
        };
        if let Some(current) = draft_attributes {
            let changed_ns = stat.as_ref().map_or(0, |stat| changed_ns(locked, stat, shows));
            let kind = FileType::RegularFile;
            attributes = self.owner.describe(node, kind, attributes.size, current, changed_ns);
        } else if let Some(stat) = &stat {
            if Shows::last_save(stat) == Some(shows) {
                attributes = self.describe(locked, stat, shows);
            } else {
                // The name may still lead here: a rename can renumber a version, and says nothing.
                attributes.perm = permissions(&stat.attributes);
                if attributes.mtime == time_from_ns(stat.attributes.modified_ns) {
                    attributes.ctime = time_from_ns(stat.changed_ns);
                }
                self.expire_soon(locked, stat);
            }
        }
        // Samba takes a file with no link for a missing one.
        attributes.nlink = (stat.is_some() || locked.inodes.being_replaced.contains(&node)).into();
        locked.inodes.get(number)?.attributes = attributes;
        Ok(attributes)
    }

    pub async fn set_attributes(
        &self,
        sender: Sender,
        number: INodeNo,
        handle: Option<FileHandle>,
        changes: SetAttr,
    ) -> Result<FileAttr> {
        self.wake(number).await;
        // `tar` and `cp -a` set owners when they run as root, and fail if that is refused.
        let gives_away = changes.uid.is_some_and(|uid| uid != self.owner.uid && uid != sender.uid);
        if gives_away && sender.uid != 0 {
            return Err(Errno::EPERM);
        }
        match (changes.size, handle) {
            (Some(size), Some(handle)) => {
                if size == 0 {
                    self.save_before_log_restarts(handle, None).await;
                }
                self.truncate(sender, handle, size).await?;
                if size == 0 {
                    self.save_ended_transaction(handle).await?;
                }
            }
            (Some(size), None) => self.truncate_by_path(sender, number, size).await?,
            (None, _) => {}
        }
        let patch = AttributePatch {
            mode: changes.mode.map(|mode| mode.bits().into()),
            // Truncating has stamped the file already.
            modified_ns: changes.mtime.filter(|_| changes.size.is_none()).map(|time| match time {
                TimeOrNow::SpecificTime(time) => time_to_ns(time),
                TimeOrNow::Now => time_to_ns(SystemTime::now()),
            }),
            ..AttributePatch::default()
        };
        if patch.modified_ns.is_some() {
            let node = self.inodes.lock().get(number)?.node;
            self.write_back_stores(&self.writers_of(node)).await;
            self.follow_saves_if_marker(node).await;
        }
        if patch != AttributePatch::default() {
            self.patch(number, &patch, None, |_| Ok(())).await?;
        }
        self.vouch_for_inode(number)?;
        self.attributes(number).await
    }

    /// What to answer to a change of attributes, and for how long.
    ///
    /// `cp -a` sets the times, and then the mode as an access list. It uses `chmod` if that is "not
    /// supported", but Linux says EPERM to all but the owner that it last heard of. So it hears of the
    /// sender, in an answer that is out of date at once, and which no `stat` therefore shows.
    pub fn lend_ownership(
        &self,
        sender: Sender,
        number: INodeNo,
        attributes: FileAttr,
    ) -> (FileAttr, Duration) {
        match [0, u32::MAX, self.owner.uid].contains(&sender.uid) {
            true => (attributes, self.inodes.lock().attributes_time(number)),
            false => (FileAttr { uid: sender.uid, ..attributes }, Duration::ZERO),
        }
    }

    /// Stores through a mapping count only as they arrive. That would undo a time that was set after
    /// they were made, and miss a lock that had ended.
    pub(super) async fn write_back_stores(&self, writers: &[Arc<Handle>]) {
        let may_map = |it: &&Arc<Handle>| it.writer().is_ok_and(|it| it.access == libc::O_RDWR);
        let inodes = BTreeSet::from_iter(writers.iter().filter(may_map).map(|it| it.inode.0));
        for inode in inodes {
            self.kernel().drop_pages(INodeNo(inode)).await;
        }
    }

    pub async fn access(&self, sender: Sender, number: INodeNo, wanted: i32) -> Result<()> {
        let FileAttr { perm, kind, .. } = self.attributes(number).await?;
        // This is how Samba enters a share.
        if kind == FileType::Directory {
            self.answers.look_at(sender.thread).await;
            self.admit(sender).await?;
        }
        // Not even root may run a file that nobody may.
        if wanted & libc::X_OK != 0 && kind == FileType::RegularFile && perm & 0o111 == 0 {
            return Err(Errno::EACCES);
        }
        check_permission(sender, perm.into(), wanted)
    }

    pub async fn xattr(&self, number: INodeNo, name: &OsStr) -> Result<Vec<u8>> {
        // Every file has it, unlisted: it leads a command to this workstation.
        if name == SOCKET_XATTR {
            return Ok(self.workstation.control_socket().as_os_str().as_bytes().into());
        }
        if name == ID_XATTR {
            let id = |locked: &mut Locked| {
                let node = locked.inodes.get(number)?.node;
                Ok(locked.drive.file_id(node).ok_or(Errno::ENODATA)?.0.to_vec())
            };
            return self.ask(id).await;
        }
        let name = xattr_name(name)?;
        self.ask(|locked| {
            let value = current_attributes(locked, number)?.xattrs.remove(&name);
            Ok(value.ok_or(Errno::ENODATA)?.into_vec())
        })
        .await
    }

    /// Each name is followed by a zero byte.
    pub async fn xattr_names(&self, number: INodeNo) -> Result<Vec<u8>> {
        let attributes = self.ask(|locked| current_attributes(locked, number)).await?;
        let names =
            attributes.xattrs.into_keys().filter(|it| xattr_name(OsStr::from_bytes(it)).is_ok());
        Ok(names.flat_map(|name| name.into_iter().chain([0])).collect())
    }

    /// No `value` removes it.
    pub async fn set_xattr(
        &self,
        sender: Sender,
        number: INodeNo,
        name: &OsStr,
        value: Option<Vec<u8>>,
        flags: XattrFlags,
    ) -> Result<()> {
        let name = xattr_name(name)?;
        let must_exist = value.is_none() || flags.contains(XattrFlags::XATTR_REPLACE);
        let check = |current: &Attributes| match current.xattrs.contains_key(&name) {
            true if flags.contains(XattrFlags::XATTR_CREATE) => Err(Errno::EEXIST),
            false if must_exist => Err(Errno::ENODATA),
            _ => Ok(()),
        };
        let value = value.map(ByteBuf::from);
        match self.server_of_stream(sender, &name).await? {
            Some(server) => self.set_stream(server, number, &name, value, check).await?,
            None => self.patch(number, &xattr_patch(&name, value), None, check).await?,
        }
        self.vouch_for_inode(number)
    }

    /// `unconfirmed` makes it the removal of a stream, and is given what must then be ended.
    pub(super) async fn patch(
        &self,
        number: INodeNo,
        patch: &AttributePatch,
        mut unconfirmed: Option<&mut Option<OpId>>,
        mut check: impl FnMut(&Attributes) -> Result<()>,
    ) -> Result<()> {
        let (node, is_scratch) = self
            .ask(|locked| {
                check(&current_attributes(locked, number)?)?;
                self.workstation.check_room_to_change()?;
                let inode = locked.inodes.get(number)?;
                let draft = match inode.shows {
                    Shows::Draft(id) => Some(id),
                    _ => None,
                };
                let draft = draft.filter(|&id| locked.drive.draft_attributes(id).is_some());
                let (drive, now) = (&mut locked.drive, locked.now);
                match &mut unconfirmed {
                    Some(op) => **op = drive.begin_stream_removal(now, inode.node, draft, patch)?,
                    None => drive.set_attributes(now, inode.node, draft, patch)?,
                }
                // For an inode whose version the drive has moved on from.
                if let Some(modified) = patch.modified_ns.map(time_from_ns) {
                    (inode.attributes.mtime, inode.attributes.atime) = (modified, modified);
                }
                let (node, is_scratch) = (inode.node, locked.drive.has_temporary_name(inode.node));
                if is_scratch {
                    self.record_patch(locked, node, patch);
                }
                Ok((node, is_scratch))
            })
            .await?;
        self.drop_attributes(node, Some(number));
        // The coming rename syncs a scratch file.
        if is_scratch {
            self.forget_patches_once_durable();
        } else {
            self.durable().await?;
        }
        Ok(())
    }
}

pub(super) fn xattr_patch(name: &ByteBuf, value: Option<ByteBuf>) -> AttributePatch {
    AttributePatch { xattrs: [(name.clone(), value)].into(), ..AttributePatch::default() }
}

fn current_attributes(locked: &mut Locked, number: INodeNo) -> Result<Attributes, Failure> {
    let inode = locked.inodes.get(number)?;
    if let Shows::Draft(id) = inode.shows
        && let Some(attributes) = locked.drive.draft_attributes(id)
    {
        return Ok(attributes.clone());
    }
    let stat = found(locked.drive.stat(locked.now, inode.node))?;
    Ok(stat.map(|stat| stat.attributes).unwrap_or_default())
}

/// "Not supported" also stops `ls -l` from asking every file for its label and access list.
fn xattr_name(name: &OsStr) -> Result<ByteBuf> {
    let is_reserved = [SOCKET_XATTR, ID_XATTR, RESTART_XATTR].iter().any(|it| name == *it);
    match name.as_bytes().starts_with(XATTR_NAMESPACE) && !is_reserved {
        true => Ok(ByteBuf::from(name.as_bytes())),
        false => Err(Errno::EOPNOTSUPP),
    }
}

fn permissions(attributes: &Attributes) -> u16 {
    (attributes.mode & 0o7777) as u16
}

fn time_from_ns(ns: i64) -> SystemTime {
    let distance = Duration::from_nanos(ns.unsigned_abs());
    if ns < 0 { UNIX_EPOCH - distance } else { UNIX_EPOCH + distance }
}

/// A time outside the years 1678 to 2262 becomes the nearest one inside, as on other file systems.
fn time_to_ns(time: SystemTime) -> i64 {
    let clamped = |distance: Duration| i64::try_from(distance.as_nanos()).unwrap_or(i64::MAX);
    time.duration_since(UNIX_EPOCH).map_or_else(|before| -clamped(before.duration()), clamped)
}
