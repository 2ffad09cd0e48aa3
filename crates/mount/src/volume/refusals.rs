//! Gives `rushes status` the reason for each refused change that the drive's rules have not told of.

use std::collections::VecDeque;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use rushes_drive::ProcessId;
use rushes_ledger::Name;

use super::Volume;
use crate::failure::Result;
use crate::process::{Sender, pid_of};

/// An inode, or a name in that folder and who is changing that.
pub(crate) type Subject<'a> = (INodeNo, Option<(&'a OsStr, Sender)>);

/// That of an access list which says no more than a mode does. `cp -p` tries one on every file.
const PLAIN_ACL_BYTES: usize = 28;

/// A program goes round a refusal at once, so this need only cover those that work side by side.
const MAX_REFUSED_NAMES: usize = 64;

/// The latest names that were refused. Git tries a link for every object and then renames it, which
/// is nothing to tell anyone of.
#[derive(Default)]
pub(super) struct RefusedNames(Mutex<VecDeque<RefusedName>>);

struct RefusedName {
    folder: INodeNo,
    name: OsString,
    pid: Option<u32>,
    reason: &'static str,
}

impl Volume {
    /// For a request that looks at the drive. If it cannot be answered, whatever its program is
    /// replacing may lack something, as after a read that fails.
    pub async fn as_source<T>(&self, sender: Sender, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(|it| *it == Errno::EIO) {
            self.note_failed_read(sender, ProcessId::default()).await;
        }
        result
    }

    /// For a refusal whose reason only its caller knows.
    pub fn refuse(&self, subject: Subject, errno: Errno, reason: &'static str) -> Errno {
        self.note_refusal(subject, Some(reason));
        if let (folder, Some((name, sender))) = subject {
            let pid = pid_of(sender.thread);
            let mut names = self.refused_names.0.lock();
            names.truncate(MAX_REFUSED_NAMES - 1);
            names.push_front(RefusedName { folder, name: name.into(), pid, reason });
        }
        errno
    }

    /// Passes on the result of a change to `subject`.
    pub fn explained<T>(&self, subject: Subject, result: Result<T>) -> Result<T> {
        if let ((folder, Some((name, sender))), Ok(_)) = (subject, &result) {
            self.note_way_round(sender, folder, name);
        }
        result.inspect_err(|errno| {
            let reason = match *errno {
                Errno::EEXIST | Errno::EACCES => None,
                Errno::EFBIG => {
                    Some("a file is at most 8 TiB, and a save 2,097,152 separate pieces")
                }
                Errno::EMFILE => Some("too many files are being written; close some"),
                Errno::ENAMETOOLONG => Some("its name, its target or its path is too long"),
                Errno::EIO if !self.workstation.is_online() => {
                    Some("it needs something that is not on this workstation, which is offline")
                }
                Errno::EIO => {
                    Some("the disk, the hub or the store has failed; see the mount's log")
                }
                _ => return,
            };
            self.note_refusal(subject, reason);
        })
    }

    /// As [`Self::explained`], for an extended attribute whose value has `bytes`.
    pub fn explained_xattr(
        &self,
        inode: INodeNo,
        name: &OsStr,
        bytes: usize,
        result: Result<()>,
    ) -> Result<()> {
        let is_probe = name.as_bytes().starts_with(b"system.") && bytes <= PLAIN_ACL_BYTES;
        let refuse = |errno, reason| Err(self.refuse((inode, None), errno, reason));
        match result {
            Err(errno @ Errno::EOPNOTSUPP) if !is_probe => {
                refuse(errno, "only `user.` attributes are kept, and no access lists")
            }
            Err(errno @ Errno::ENOSPC) if self.workstation.check_room_to_change().is_ok() => {
                refuse(errno, "its extended attributes would pass their limit")
            }
            result => self.explained((inode, None), result),
        }
    }

    fn note_way_round(&self, sender: Sender, folder: INodeNo, name: &OsStr) {
        let refused = {
            let mut names = self.refused_names.0.lock();
            let at = names.iter().position(|it| {
                it.folder == folder && it.name == name && it.pid == pid_of(sender.thread)
            });
            at.and_then(|at| names.remove(at))
        };
        let Some(RefusedName { reason, .. }) = refused else { return };
        self.locked(|locked| {
            if let (Ok(folder), Ok(name)) = (locked.inodes.node(folder), Name::new(name.as_bytes()))
            {
                locked.drive.note_way_round(folder, name, reason);
            }
        });
    }

    fn note_refusal(&self, (inode, name): Subject, reason: Option<&str>) {
        let name = name.and_then(|(name, _)| Name::new(name.as_bytes()).ok());
        self.locked(|locked| {
            if let Ok(node) = locked.inodes.node(inode) {
                locked.drive.note_refusal(locked.now, node, name.as_ref(), reason);
            }
        });
    }
}
