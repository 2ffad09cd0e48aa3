//! Open, lock, append: a handle that can only add to a file, and has not yet, has no base to
//! protect. Nor has one whose file is empty. So a lock moves it to the newest version, where any
//! other handle gets `ESTALE`.

use std::sync::atomic::Ordering;

use rushes_drive::Saved;

use super::{Handle, Volume, Writer};
use crate::body::OpenDraft;

pub(super) fn only_appends(flags: i32) -> bool {
    flags & (libc::O_ACCMODE | libc::O_APPEND | libc::O_TRUNC) == libc::O_WRONLY | libc::O_APPEND
}

impl Volume {
    /// Returns whether the handle now has a newer version.
    pub(super) async fn move_to_newest(&self, handle: &Handle) -> bool {
        let writer = handle.writer.as_ref().filter(|it| !it.has_written.load(Ordering::Relaxed));
        let Some(draft) = writer.map(|writer| &writer.draft) else { return false };
        let has_moved = self.locked(|locked| {
            // Whoever else has the draft open moves with it, and must not be able to tell.
            let is_empty = draft.bytes.is_empty();
            let is_blind = |writer: &Writer| {
                writer.only_appends
                    || (is_empty
                        && (writer.access == libc::O_WRONLY
                            || locked.drive.is_replacing(writer.id)))
            };
            let is_unread = (self.handles.read().values())
                .filter(|other| other.inode == handle.inode)
                .all(|other| other.writer.as_ref().is_some_and(is_blind));
            let start_over = |newest: &Saved| self.start_over(draft, newest);
            is_unread && locked.drive.move_to_newest(locked.now, handle.node, draft.id, start_over)
        });
        if has_moved {
            self.kernel().drop_pages(handle.inode).await;
        }
        has_moved
    }

    /// Gives up if a write through another handle has come first, which the drive may not know yet.
    fn start_over(&self, draft: &OpenDraft, newest: &Saved) -> bool {
        let Some(_no_append) = draft.changing.try_lock() else { return false };
        let Ok(bytes) = self.workstation.bytes_of(&newest.content) else { return false };
        let mut equal_to = draft.equal_to.lock();
        let revision = equal_to.and_then(|(_, revision)| draft.bytes.start_over(revision, &bytes));
        revision.inspect(|revision| *equal_to = Some((newest.version, *revision))).is_some()
    }
}
