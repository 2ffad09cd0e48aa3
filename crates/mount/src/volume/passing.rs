//! Opens that the kernel serves by itself, from a whole frame in memory.
//!
//! Nobody sees their reads. So such an open counts as having read the version, which gives its program
//! that base, but proves nothing, so the author is told if the version is replaced or deleted. An open
//! whose reads could move a base is never one.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::{FileHandle, INodeNo};
use rushes_format::FileRef;
use rushes_reader::WHOLE_FRAME_BYTES;

use super::delivery::read_meter_at;
use super::{Handle, Volume};
use crate::passthrough::{Backing, Standing};
use crate::sqlite;

/// An outage or a slow block is left to the reads, which can tell the program how far they have got.
const MAX_WAIT_FOR_FRAME: Duration = Duration::from_millis(250);

impl Volume {
    /// Call it for each read-only open of a stored file, while its thread is waiting for that.
    pub(super) fn standing(&self, handle: &Handle, file: FileRef) -> Standing {
        if self.passthrough.is_none() || handle.is_sambas || !WHOLE_FRAME_BYTES.contains(&file.size)
        {
            return Standing::Unproved;
        }
        // It cannot wait for an `execve`, which would first have to end the thread.
        let counted = read_meter_at(&format!("/proc/{}/io", handle.opener.pid), None);
        let frame = (file.root, file.size);
        self.players.lock().handle_open(handle.opener, frame, counted.map(|it| it.read))
    }

    pub(super) fn note_served(&self, handle: &Handle, bytes: u64) {
        let file = handle.reader.body.as_stored().filter(|_| self.passthrough.is_some());
        if let Some(file) = file.filter(|it| WHOLE_FRAME_BYTES.contains(&it.size)) {
            self.players.lock().handle_served(handle.opener, file.root, bytes);
        }
    }

    /// Gives the handle its inode's backing. If `may_pass` it first tries to make one, and returns
    /// whether the kernel is to serve its reads.
    pub(super) async fn pass(&self, handle: &Handle, may_pass: bool) -> bool {
        let may_pass = may_pass
            && self.workstation.is_online()
            && self.inodes.lock().get(handle.inode).is_ok_and(|it| it.may_be_passed());
        let made = match may_pass {
            true => self.make_backing(handle).await,
            false => None,
        };
        let backing = self.inodes.lock().get(handle.inode).map(|it| it.back(made.as_ref()));
        let Ok(Some(backing)) = backing else { return false };
        let frame = handle.backing.get_or_init(|| backing).frame.as_ref();
        let Some(file) = frame.map(|it| it.file()) else { return false };
        let is_passed = made.is_some() && handle.reader.body.as_stored() == Some(file);
        is_passed.then(|| self.players.lock().handle_passed(handle.opener, file.root));
        is_passed
    }

    async fn make_backing(&self, handle: &Handle) -> Option<Arc<Backing>> {
        let (head, frame) =
            tokio::time::timeout(MAX_WAIT_FOR_FRAME, handle.reader.read_whole()).await.ok()??;
        // A database's read-only handle is moved on to later bytes.
        if head.starts_with(sqlite::DATABASE_MAGIC) {
            return None;
        }
        match self.backing_of(handle.inode) {
            Some(backing) => Some(backing),
            None => self.passthrough.as_ref()?.back(frame).await,
        }
    }

    fn backing_of(&self, inode: INodeNo) -> Option<Arc<Backing>> {
        Weak::upgrade(&self.inodes.lock().get(inode).ok()?.backing)
    }

    /// What the answer to its open must name.
    pub fn backing_for(&self, handle: FileHandle) -> Option<Arc<Backing>> {
        self.handle(handle).ok()?.backing.get().cloned()
    }
}
