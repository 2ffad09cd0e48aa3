//! Files that a crash has cut short. Their programs may have ignored the errors, and would put half a
//! file in place of a whole one.
//!
//! The record says how far each writer had got. A file is marked if its writer had unsaved changes, had
//! made or emptied it and not closed it, or is refused a change afterwards. Only a rewrite clears that.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle};
use rushes_drive::{Flush, Hold, NodeId, ProcessId};
use rushes_ledger::Name;
use rushes_programs::spot_of;

use super::{Handle, Locked, Volume, Writer};
use crate::failure::Result;
use crate::process::{Closer, Sender, program_of};
use crate::takeover::{Entry, Held, Writing};

/// A small write is otherwise held in memory for longer than a shell takes to close its file. A loop of
/// them would be four times as slow.
const MAX_SPOOLED_AT_ONCE: u64 = 4 << 10;

/// A lost handle that had unsaved changes.
pub(super) struct LostWrites {
    handle: u64,
    /// Its opener, if that had the file locked exclusively.
    locker: Option<ProcessId>,
}

/// By their files. Call it once the handles that do not go on are no writers.
pub(super) fn lost_writes(held: &Held) -> HashMap<NodeId, Vec<LostWrites>> {
    let mut all = HashMap::<_, Vec<_>>::new();
    for (&handle, open) in &held.handles {
        if !open.is_writer && open.writing.has_unsaved_changes() {
            let locks = held.locks.get(&open.node).into_iter().flat_map(|it| it.all());
            let lockers =
                locks.filter(|it| it.exclusive).filter_map(|it| held.handles.get(&it.handle));
            let locker = lockers.map(|it| it.opener).find(|it| *it == open.opener);
            all.entry(open.node).or_default().push(LostWrites { handle, locker });
        }
    }
    all
}

impl Volume {
    /// For a request that would change the handle's bytes.
    pub(super) fn handle_to_change(&self, number: FileHandle) -> Result<Arc<Handle>> {
        self.handle(number).inspect_err(|_| {
            for lost in self.any_handle(number).iter() {
                self.mark_unfinished(lost.node);
                self.workstation.with_drive(|drive, _| drive.forget_shells_file(lost.node));
            }
        })
    }

    /// Call it once the drive knows of the change, and before the reply.
    pub(super) fn record_change(&self, handle: &Handle, by: Option<Sender>) {
        let shells = handle.writer.as_ref().filter(|it| by.is_some_and(|by| self.is_shell(it, by)));
        let is_short =
            |it: &&Writer| it.written_bytes.load(Ordering::Relaxed) <= MAX_SPOOLED_AT_ONCE;
        shells.filter(is_short).inspect(|it| it.draft.bytes.spool_small());
        self.record_writing(handle, |was| {
            let has_begun =
                !matches!(was, Writing::Saved | Writing::Changed | Writing::ChangedByShell);
            match (has_begun, shells.is_some()) {
                (false, false) => Writing::Changed,
                (false, true) => Writing::ChangedByShell,
                (true, false) => Writing::Begun,
                (true, true) => Writing::BegunByShell,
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

    /// A command that closes a lost handle hears of the crash, unless it does so only by exiting.
    pub(super) fn note_failed_close(&self, Sender { thread, .. }: Sender, handle: &Handle) {
        if handle.is_lost.load(Ordering::Relaxed)
            && !Closer::inspect(thread, None).is_exiting
            && program_of(thread).is_some_and(|it| !self.callers.is_shell(&it))
        {
            self.workstation.with_drive(|drive, _| drive.forget_shells_file(handle.node));
        }
    }

    /// An unlock confirms what its process has written to the file, and a crash may have lost that. It
    /// says so once.
    pub(super) fn require_no_lost_writes(&self, handle: &Handle) -> Result<()> {
        let Some(past) = self.past.get() else { return Ok(()) };
        let mut unsaved = past.unsaved.lock();
        let is_own =
            |it: &mut LostWrites| it.handle == handle.number.0 || it.locker == Some(handle.opener);
        let own = unsaved.get_mut(&handle.node).map(|it| Vec::from_iter(it.extract_if(.., is_own)));
        for lost in own.iter().flatten() {
            self.record.add(|| Entry::Writing(lost.handle, Writing::Unclosed));
        }
        match handle.has_lost_stores.load(Ordering::Relaxed) || own.is_some_and(|it| !it.is_empty())
        {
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
                Writing::Unclosed
                | Writing::Begun
                | Writing::LeftByCommand
                | Writing::BegunByShell
                    if !left.is_closed =>
                {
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
