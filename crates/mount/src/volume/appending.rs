//! Open, lock, append: a handle that can only add to a file, and has not yet, has no base to
//! protect. Nor has one whose file is empty. So a lock moves it to the newest version, where any
//! other handle gets `ESTALE`. The kernel then has an older end, so an append goes by the draft's.

use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo};
use rushes_drive::{Need, Saved};

use super::closers::look;
use super::{Handle, Volume, Writer};
use crate::body::OpenDraft;
use crate::calls::declines_to_append;
use crate::failure::Result;
use crate::process::Sender;

/// Only a lock that would otherwise fail waits for this.
const MAX_WAIT_FOR_CLOSED_HANDLES: Duration = Duration::from_secs(3);

pub(super) fn only_appends(flags: i32) -> bool {
    flags & (libc::O_ACCMODE | libc::O_APPEND | libc::O_TRUNC) == libc::O_WRONLY | libc::O_APPEND
}

impl Volume {
    /// For a write through a handle with `O_APPEND`. FUSE passes on no flag of the call, so one with
    /// `RWF_NOAPPEND` shows only by an `offset` that is not the end, as does the kernel's older end.
    pub async fn require_append(
        &self,
        sender: Sender,
        handle: FileHandle,
        offset: u64,
        len: u64,
    ) -> Result<()> {
        let handle = self.handle(handle)?;
        let draft = &handle.writer()?.draft;
        if offset == draft.bytes.len() {
            return Ok(());
        }
        let (ends, is_shared) =
            (draft.former_ends.lock().clone(), draft.is_shared.load(Ordering::SeqCst));
        // Another writer may have moved a former end on, and an earlier process's are not known.
        let may_be_older_end = ends.contains(&offset)
            || (is_shared && (!ends.is_empty() || self.is_inherited(handle.number)))
            || self.inodes.lock().get(handle.inode)?.may_end_elsewhere;
        if !look(move || declines_to_append(sender.thread)).await.unwrap_or(!may_be_older_end) {
            draft.note_former_end(offset + len);
            return Ok(());
        }
        let reason = "it is open to append, and `RWF_NOAPPEND` is not supported; open it again without `O_APPEND`";
        Err(self.refuse((handle.inode, None), Errno::EOPNOTSUPP, reason))
    }

    /// The draft's length may have changed without the kernel's knowing.
    pub fn note_moved_end(&self, inode: INodeNo) {
        if let Ok(inode) = self.inodes.lock().get(inode) {
            inode.may_end_elsewhere = true;
        }
    }

    /// Returns whether the handle now has a newer version.
    pub(super) async fn move_to_newest(&self, handle: &Handle) -> bool {
        let writer = handle.writer.as_ref().filter(|it| !it.has_written.load(Ordering::Relaxed));
        let Some(draft) = writer.map(|writer| &writer.draft) else { return false };
        self.await_closed_handles(handle).await;
        let has_moved = loop {
            match self.move_unless_seen(handle, draft) {
                Ok(has_moved) => break has_moved,
                Err(need) => self.workstation.satisfy(need).await,
            }
        };
        if has_moved {
            self.kernel().drop_pages(handle.inode).await;
        }
        has_moved
    }

    fn move_unless_seen(&self, handle: &Handle, draft: &OpenDraft) -> Result<bool, Need> {
        // So the drive has been told of every change, and none can come meanwhile.
        let _changing = draft.changing.lock();
        self.locked(|locked| {
            // Whoever else has the draft open moves with it, and must not be able to tell.
            let is_empty = draft.bytes.is_empty();
            let is_blind = |writer: &Writer| {
                writer.only_appends
                    || (is_empty
                        && (writer.access == libc::O_WRONLY
                            || locked.drive.judge().is_replacing(writer.id)))
            };
            let is_unread = (self.handles.read().values())
                .filter(|other| other.inode == handle.inode)
                .all(|other| other.writer.as_ref().is_some_and(is_blind));
            if !is_unread {
                return Ok(false);
            }
            let start_over = |newest: &Saved| self.start_over(draft, newest);
            locked.drive.move_to_newest(locked.now, handle.node, draft.id, start_over)
        })
    }

    /// `close` returns before the kernel has reported the release.
    async fn await_closed_handles(&self, handle: &Handle) {
        let is_going = |it: &Writer| !it.only_appends && *it.is_with_opener.lock() == Some(false);
        let have_gone = || {
            let handles = self.handles.read();
            !handles.values().any(|it| {
                it.inode == handle.inode
                    && !std::ptr::eq(&**it, handle)
                    && it.writer.as_ref().is_some_and(is_going)
            })
        };
        self.await_releases_for(MAX_WAIT_FOR_CLOSED_HANDLES, have_gone).await;
    }

    fn start_over(&self, draft: &OpenDraft, newest: &Saved) -> bool {
        let Ok(bytes) = self.workstation.bytes_of(&newest.content) else { return false };
        draft.note_former_end(draft.bytes.len());
        let revision = draft.bytes.start_over(draft.bytes.revision(), &bytes);
        revision.inspect(|it| *draft.equal_to.lock() = Some((newest.version, *it))).is_some()
    }
}
