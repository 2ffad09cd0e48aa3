//! Files that a crash has cut short. Their programs may have ignored the errors, and would put half a
//! file in place of a whole one.
//!
//! The record says how far each writer had got. A file is marked if its writer had unsaved changes, had
//! made or emptied it and not closed it, or is refused a change afterwards. Only a rewrite clears that.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle};
use rushes_drive::{Flush, Hold, NodeId};
use rushes_ledger::Name;
use rushes_programs::spot_of;

use super::{Handle, Locked, Volume, Writer};
use crate::failure::Result;
use crate::process::{Sender, program_of};
use crate::takeover::{Entry, Writing};

impl Volume {
    /// For a request that would change the handle's bytes.
    pub(super) fn handle_to_change(&self, number: FileHandle) -> Result<Arc<Handle>> {
        self.handle(number).inspect_err(|_| {
            self.any_handle(number).iter().for_each(|lost| self.mark_unfinished(lost.node))
        })
    }

    /// Call it once the drive knows of the change, and before the reply.
    pub(super) fn record_change(&self, handle: &Handle, by: Option<Sender>) {
        let shells = handle.writer.as_ref().filter(|it| by.is_some_and(|by| self.is_shell(it, by)));
        let is_shells = shells.inspect(|it| it.draft.bytes.spool_small()).is_some();
        self.record_writing(handle, |was| match (was, is_shells) {
            (Writing::Saved | Writing::Changed | Writing::ChangedByShell, false) => {
                Writing::Changed
            }
            (Writing::Saved | Writing::Changed | Writing::ChangedByShell, true) => {
                Writing::ChangedByShell
            }
            (Writing::Unclosed | Writing::Begun | Writing::LeftByCommand, false) => Writing::Begun,
            (Writing::Unclosed | Writing::Begun | Writing::LeftByCommand, true) => {
                Writing::LeftByCommand
            }
        });
    }

    /// A shell ignores a `close` that fails. One that has opened a file may have become a command since.
    fn is_shell(&self, writer: &Writer, Sender { thread, .. }: Sender) -> bool {
        let mut last = writer.last_sender.lock();
        let known = last.filter(|it| it.0 == thread).map(|it| it.1);
        let is_shell = known.unwrap_or_else(|| {
            self.callers.is_shell(&writer.opener.program)
                && program_of(thread).is_some_and(|it| self.callers.is_shell(&it))
        });
        last.insert((thread, is_shell)).1
    }

    /// An unlock confirms what its process has written to the file, and a crash may have lost that.
    pub(super) fn require_no_lost_writes(&self, handle: &Handle) -> Result<()> {
        let Some(past) = self.past.get() else { return Ok(()) };
        let mut lost = past.unsaved.get(&handle.node).into_iter().flatten();
        let is_own =
            |it: &u64| self.any_handle(FileHandle(*it)).is_ok_and(|it| it.opener == handle.opener);
        match handle.has_lost_stores.load(Ordering::Relaxed) || lost.any(is_own) {
            true => Err(Errno::EIO),
            false => Ok(()),
        }
    }

    /// The handle has emptied its file.
    pub(super) fn record_emptying(&self, handle: &Handle) {
        self.record_writing(handle, |_| Writing::Begun);
        self.note_rewritten(handle.node);
    }

    /// Call it once a `close` or an `fsync` has succeeded, and what it saved is on the disk.
    pub(super) fn record_save(&self, handle: &Handle, close: Option<Flush>) {
        let Some(writer) = &handle.writer else { return };
        // Under the drive's lock, so that a change is either seen here or recorded afterwards.
        self.workstation.with_drive(|drive, _| {
            let Some(left) = drive.left_by_writer(writer.id) else { return };
            let is_commands = close.is_some_and(|it| {
                it.process != writer.opener.process && it.hold != Hold::Descriptor
            });
            self.record_writing(handle, |was| match was {
                _ if left.is_unsaved && left.is_shells && is_commands => Writing::LeftByCommand,
                _ if left.is_unsaved => was,
                Writing::Unclosed | Writing::Begun | Writing::LeftByCommand if !left.is_closed => {
                    Writing::Unclosed
                }
                _ => Writing::Saved,
            });
        });
    }

    fn record_writing(&self, handle: &Handle, next: impl FnOnce(Writing) -> Writing) {
        let Some(mut writing) = handle.writer.as_ref().map(|it| it.writing.lock()) else { return };
        let next = next(*writing);
        if std::mem::replace(&mut *writing, next) != next {
            self.record.add(|| Entry::Writing(handle.number.0, next));
        }
    }

    pub(super) fn is_unfinished(&self, node: NodeId) -> bool {
        self.past.get().is_some_and(|it| it.unfinished.lock().contains(&node))
    }

    pub(super) fn mark_unfinished(&self, node: NodeId) {
        if self.past.get().is_some_and(|it| it.unfinished.lock().insert(node)) {
            self.record.add(|| Entry::Unfinished(node, true));
        }
    }

    pub(super) fn note_rewritten(&self, node: NodeId) {
        if self.past.get().is_some_and(|it| it.unfinished.lock().remove(&node)) {
            self.record.add(|| Entry::Unfinished(node, false));
        }
    }

    /// An unfinished file may only go to an `empty` name, and not to one that this workstation has emptied.
    pub(super) fn require_finished(
        &self,
        locked: &mut Locked,
        moved: NodeId,
        empty: Option<(NodeId, &Name)>,
    ) -> Result<()> {
        if !self.is_unfinished(moved) {
            return Ok(());
        }
        let spot =
            empty.and_then(|(folder, name)| Some(spot_of(locked.drive.file_id(folder)?, name)));
        if spot.is_some_and(|it| !locked.drive.judge().was_emptied_here(&it)) {
            return Ok(());
        }
        let reason =
            "the mount crashed while it was being written, so it may replace no other file";
        locked.drive.note_refusal(locked.now, moved, None, Some(reason));
        Err(Errno::EIO)
    }
}
