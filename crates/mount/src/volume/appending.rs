//! Open, lock, append: a handle that can only add to a file, and has not yet, has no base to
//! protect. Nor has one whose file is empty. So a lock moves it to the newest version, where any
//! other handle gets `ESTALE`. The kernel may then have an older end, so an append goes by the draft's.

use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo};
use rushes_drive::{Need, Saved};
use tokio::time::timeout;

use super::closers::look;
use super::{Handle, Volume, Writer};
use crate::body::OpenDraft;
use crate::calls::declines_to_append;
use crate::failure::Result;
use crate::process::Sender;

/// Only a lock that would otherwise fail waits for this.
const MAX_WAIT_FOR_CLOSED_HANDLES: Duration = Duration::from_secs(3);

/// Without it, only an append that `/proc` shows can be told from a write at the older end.
const MAX_WAIT_FOR_LAST_BYTE: Duration = Duration::from_secs(5);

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
    ) -> Result<()> {
        let handle = self.handle_to_change(handle)?;
        let draft = &handle.writer()?.draft;
        let end = draft.bytes.len();
        if offset == end {
            return Ok(());
        }
        let is_shared = draft.is_shared.load(Ordering::SeqCst);
        // While another open empties the file, the kernel's end is anywhere.
        let is_former_end =
            draft.former_ends.lock().iter().any(|it| *it == offset || (*it == 0 && is_shared));
        // An earlier process's former ends are not known.
        let may_be_older_end = is_former_end
            || (is_shared && self.is_inherited(handle.number))
            || self.inodes.lock().get(handle.inode)?.may_end_elsewhere;
        if !look(move || declines_to_append(sender.thread)).await.unwrap_or(!may_be_older_end) {
            return Ok(());
        }
        let reason = "it is open to append, and `RWF_NOAPPEND` is not supported; open it again without `O_APPEND`";
        Err(self.refuse((handle.inode, None), Errno::EOPNOTSUPP, reason))
    }

    /// After an append that the kernel took to be at `offset`. Now it is known where that ends the file.
    pub fn note_append(&self, handle: FileHandle, offset: u64, len: u64) {
        let Ok(handle) = self.handle(handle) else { return };
        let Some(Writer { draft, .. }) = &handle.writer else { return };
        if let Ok(inode) = self.inodes.lock().get(handle.inode) {
            inode.may_end_elsewhere = false;
        }
        let has_zero = draft.former_ends.lock().contains(&0);
        let may_be_zeroed = has_zero && self.is_being_emptied(&handle);
        let _changing = draft.changing.lock();
        let (mut ends, end) = (draft.former_ends.lock(), draft.bytes.len());
        let may_be_zeroed = may_be_zeroed || (!has_zero && ends.contains(&0));
        if offset + len == end {
            ends.retain(|it| *it > end);
        } else {
            // A `stat` may have given it the true end in the meantime.
            *ends = vec![offset + len, end.saturating_sub(len)];
        }
        ends.extend(may_be_zeroed.then_some(0));
    }

    /// Whether another open with `O_TRUNC` may have yet to return. The kernel takes the file to be empty
    /// only then, and forgets the appends that have come since it was.
    fn is_being_emptied(&self, handle: &Handle) -> bool {
        self.writers_of(handle.node).iter().any(|it| {
            let is_opening = |writer: &Writer| writer.written_bytes.load(Ordering::Relaxed) == 0;
            it.number != handle.number
                && !it.has_been_closed.load(Ordering::Relaxed)
                && it.writer.as_ref().is_some_and(is_opening)
        })
    }

    /// The draft's length has changed without the kernel's knowing. Linux can be told only of a
    /// longer file, and only with its last byte. Drop the inode's pages afterwards.
    async fn tell_kernel_of_end(&self, handle: &Handle, draft: &OpenDraft) {
        let (end, readers) = (draft.bytes.len(), self.workstation.readers());
        let Some(last) = end.checked_sub(1) else { return };
        let reading = timeout(MAX_WAIT_FOR_LAST_BYTE, handle.reader.read(readers, last, 1));
        let Ok(Ok(tail)) = reading.await else { return };
        self.kernel().extend(handle.inode, end, tail.concat()).await;
        // Another writer's append may be on its way, with the older end.
        if !draft.is_shared.load(Ordering::SeqCst) {
            draft.former_ends.lock().retain(|it| *it > end);
        }
    }

    /// The draft's length may have changed without the kernel's knowing.
    pub fn note_moved_end(&self, inode: INodeNo) {
        if let Ok(inode) = self.inodes.lock().get(inode) {
            inode.may_end_elsewhere = true;
        }
    }

    /// Returns whether the handle now has a newer version. If it `looks_afresh`, what it has read does not count.
    pub(super) async fn move_to_newest(&self, handle: &Handle, looks_afresh: bool) -> bool {
        let writer = handle.writer.as_ref().filter(|it| !it.has_written.load(Ordering::Relaxed));
        let Some(draft) = writer.map(|writer| &writer.draft) else { return false };
        self.await_closed_handles(handle).await;
        let has_moved = loop {
            match self.move_unless_seen(handle, draft, looks_afresh) {
                Ok(has_moved) => break has_moved,
                Err(need) => self.workstation.satisfy(need).await,
            }
        };
        if has_moved {
            if looks_afresh || writer.is_some_and(|it| it.only_appends) {
                self.tell_kernel_of_end(handle, draft).await;
            }
            self.kernel().drop_pages(handle.inode).await;
        }
        has_moved
    }

    fn move_unless_seen(
        &self,
        handle: &Handle,
        draft: &OpenDraft,
        looks_afresh: bool,
    ) -> Result<bool, Need> {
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
                .filter(|other| !(looks_afresh && other.number == handle.number))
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
