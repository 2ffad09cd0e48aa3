//! Answers the helper's requests. None of them changes the drive, or counts as a program's.
//!
//! To the helper, an echo's names look as they did before the change. The kernel alters the inode
//! that a call is about, so that is a *stand-in*, unless the inode's own watchers must hear. No answer
//! about those names may be cached meanwhile, so no other program is ever led to a stand-in.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use fuser::{Errno, FileAttr, FileHandle, FileType, FopenFlags, INodeNo};
use parking_lot::Mutex;
use rushes_drive::NodeId;
use rushes_ledger::Name;

use super::helper::{CHALLENGE, RESPONSE};
use crate::failure::Result;
use crate::passthrough::Backing;
use crate::volume::{KernelName, Owner, Volume};

/// A folder that only the helper sees, in the root. Inodes that have no name are reached through it.
pub(super) const BACKSTAGE: NodeId = NodeId(u128::MAX - 0xec40);
pub(super) const BACKSTAGE_NAME: &[u8] = &[b'.'; 300];
pub(super) const BACKSTAGE_INODE: INodeNo = INodeNo(3 << 62);

/// No open file has this number, so its flush and its release do nothing.
pub(crate) const OPENED: (FileHandle, FopenFlags) = (FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE);

/// One name of the call that is under way.
#[derive(Clone)]
pub(super) struct Part {
    pub at: (NodeId, Name),
    /// Whether the helper finds anything there.
    pub is_taken: bool,
    /// What it finds or makes.
    pub kind: FileType,
    pub real: Option<INodeNo>,
}

#[derive(Default)]
pub(crate) struct Stage {
    /// Zero if there is none.
    pub(super) helper: AtomicU32,
    /// Each with whether the helper has looked it up.
    parts: Mutex<Vec<(Part, bool)>>,
    stand_ins: AtomicU64,
    /// That of the inode which the helper has open.
    backing: Mutex<Option<Arc<Backing>>>,
}

impl Stage {
    pub fn is_helper(&self, thread: u32) -> bool {
        thread != 0 && thread == self.helper.load(SeqCst)
    }
}

fn stand_in(ino: INodeNo, kind: FileType) -> FileAttr {
    FileAttr { ino, kind, perm: 0o700, ..Owner::of_this_process().root_attributes() }
}

fn uncached(attributes: FileAttr) -> KernelName {
    KernelName { attributes, name_time: Duration::ZERO, attributes_time: Duration::ZERO }
}

impl Volume {
    pub(super) fn set_stage(&self, parts: &[Part]) {
        *self.echoes.stage.backing.lock() = None;
        self.inodes.lock().echoed = parts.iter().map(|it| it.at.clone()).collect();
        *self.echoes.stage.parts.lock() = parts.iter().map(|it| (it.clone(), false)).collect();
    }

    /// Also returns whether it had been looked up.
    fn part_at(&self, folder: INodeNo, name: &OsStr, is_lookup: bool) -> Option<(Part, bool)> {
        let folder = match folder {
            BACKSTAGE_INODE => BACKSTAGE,
            _ => self.inodes.lock().node(folder).ok()?,
        };
        let mut parts = self.echoes.stage.parts.lock();
        let is_here = |it: &Part| (it.at.0, it.at.1.as_bytes()) == (folder, name.as_bytes());
        let (part, was_looked_up) = parts.iter_mut().find(|(it, _)| is_here(it))?;
        *was_looked_up |= is_lookup;
        Some((part.clone(), *was_looked_up))
    }

    /// Without a lookup, the kernel has a real inode there. ESTALE has it look again.
    fn looked_up_part(&self, folder: INodeNo, name: &OsStr) -> Result<Part> {
        self.part_at(folder, name, false).filter(|it| it.1).map(|it| it.0).ok_or(Errno::ESTALE)
    }

    async fn cast(&self, part: &Part) -> Result<KernelName> {
        let Some(ino) = part.real else {
            let number = BACKSTAGE_INODE.0 + 1 + self.echoes.stage.stand_ins.fetch_add(1, SeqCst);
            return Ok(uncached(stand_in(INodeNo(number), part.kind)));
        };
        let attributes = self.attributes(ino).await?;
        self.inodes.lock().look_up_again(ino)?;
        Ok(uncached(FileAttr { ino, ..attributes }))
    }

    pub async fn echo_lookup(&self, folder: INodeNo, name: &OsStr) -> Result<KernelName> {
        match (name.as_bytes(), self.part_at(folder, name, true)) {
            (CHALLENGE, _) => Err(Errno::from_i32(RESPONSE.raw_os_error())),
            (BACKSTAGE_NAME, _) => Ok(uncached(stand_in(BACKSTAGE_INODE, FileType::Directory))),
            (_, Some((part, _))) if part.is_taken => self.cast(&part).await,
            (_, Some(_)) => Err(Errno::ENOENT),
            (_, None) => self.look_up_for_nobody(folder, name).await,
        }
    }

    pub async fn echo_making(&self, folder: INodeNo, name: &OsStr) -> Result<KernelName> {
        let (part, _) = self.part_at(folder, name, false).ok_or(Errno::ESTALE)?;
        self.cast(&part).await
    }

    /// Returns the backing that the answer must name.
    pub fn echo_open(&self, inode: INodeNo) -> Result<Option<Arc<Backing>>> {
        let is_cast = self.echoes.stage.parts.lock().iter().any(|it| it.0.real == Some(inode));
        (is_cast || inode.0 > BACKSTAGE_INODE.0).then_some(()).ok_or(Errno::ESTALE)?;
        let backing = self.inodes.lock().get(inode).ok().and_then(|inode| {
            inode.has_been_echoed = true;
            inode.backing.upgrade()
        });
        self.echoes.stage.backing.lock().clone_from(&backing);
        Ok(backing)
    }

    pub async fn echo_attributes(&self, inode: INodeNo) -> Result<FileAttr> {
        match inode.0 > BACKSTAGE_INODE.0 {
            true => Ok(stand_in(inode, FileType::RegularFile)),
            false => self.attributes(inode).await,
        }
    }

    pub fn echo_removal(&self, folder: INodeNo, name: &OsStr) -> Result<()> {
        let part = self.looked_up_part(folder, name)?;
        let Some(real) = part.real.filter(|_| part.kind == FileType::Directory) else {
            return Ok(());
        };
        self.workstation.with_drive(|drive, now| {
            let mut inodes = self.inodes.lock();
            let node = inodes.node(real)?;
            // It may have come back, or have only gone out of sight.
            let is_gone = crate::failure::found(drive.stat(now, node)).is_ok_and(|it| it.is_none());
            is_gone.then(|| inodes.bury_folder(node)).ok_or(Errno::EBUSY)
        })
    }

    pub fn echo_rename(&self, from: (INodeNo, &OsStr), to: (INodeNo, &OsStr)) -> Result<()> {
        self.looked_up_part(from.0, from.1).and(self.looked_up_part(to.0, to.1)).map(drop)
    }
}
