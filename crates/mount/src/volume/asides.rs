//! The bytes that the drive keeps aside while writers share a draft that is being replaced.

use std::io;
use std::sync::atomic::Ordering;

use parking_lot::MutexGuard;
use rushes_drive::{DraftId, SnapshotTicket, Start, Touch};
use rushes_staging::{Draft, Snapshot};

use super::{Handle, Volume, Writer};
use crate::failure::{Result, disk_errno};

/// The turn to change a draft. Keep it until the drive has been told of the change.
pub(super) struct Turn<'a> {
    _changing: MutexGuard<'a, ()>,
    draft: &'a Draft,
    aside: Option<Draft>,
}

impl Turn<'_> {
    /// Makes the change to the draft, and to whatever its writer's save will be taken from.
    pub fn change<T>(&self, change: impl Fn(&Draft) -> io::Result<T>) -> Result<(T, Option<T>)> {
        let made = change(self.draft).map_err(disk_errno)?;
        Ok((made, self.aside.as_ref().map(change).transpose().map_err(disk_errno)?))
    }
}

/// A [`Start`], held so that it outlasts the call to the drive that named it.
enum Held {
    Draft(Draft),
    Saved(Snapshot),
}

impl Held {
    fn snapshot(self) -> io::Result<Snapshot> {
        match self {
            Self::Draft(draft) => draft.snapshot(),
            Self::Saved(snapshot) => Ok(snapshot),
        }
    }
}

impl Volume {
    /// `touch` is given the draft's length.
    pub(super) fn take_turn<'a>(
        &self,
        writer: &'a Writer,
        touch: impl FnOnce(u64) -> Touch,
    ) -> Result<Turn<'a>> {
        let draft = &writer.draft;
        let mut turn = Turn { _changing: draft.changing.lock(), draft: &draft.bytes, aside: None };
        if draft.is_shared.load(Ordering::SeqCst) {
            let touch = touch(draft.bytes.len());
            let (copies, also) = self.workstation.with_drive(|drive, _| {
                let routing = drive.judge_mut().route_change(writer.id, touch);
                (self.hold_all(routing.copies), routing.also)
            });
            self.make_copies(copies).map_err(disk_errno)?;
            // It has gone if a save has just settled it.
            turn.aside = also.and_then(|id| self.workstation.draft(id).ok());
        }
        Ok(turn)
    }

    /// If the handle's replacement was cut short, takes it out of the draft that others still use.
    pub(super) async fn withdraw(&self, handle: &Handle, writer: &Writer) {
        let draft = &writer.draft;
        if !draft.is_shared.load(Ordering::SeqCst) {
            return;
        }
        let withdraw = || {
            let _changing = draft.changing.lock();
            let (copies, back_to) = self.workstation.with_drive(|drive, _| {
                let withdrawal = drive.judge_mut().withdraw_replacement(writer.id)?;
                Some((self.hold_all(withdrawal.copies), self.hold(withdrawal.back_to)))
            })?;
            // Without its copy it is not kept as unfinished, and its author is told so.
            self.make_copies(copies).map_err(disk_errno).ok();
            let bytes = back_to.and_then(Held::snapshot).map_err(disk_errno).ok();
            draft.note_former_end(draft.bytes.len());
            let restarted =
                bytes.and_then(|it| draft.bytes.start_over(draft.bytes.revision(), &it));
            if restarted.is_none() {
                self.judge(|it, _| it.fail_withdrawal(writer.id));
            }
            Some(())
        };
        let saving = draft.saving.lock().await;
        let is_withdrawn = withdraw().is_some();
        drop(saving);
        if is_withdrawn {
            self.kernel().drop_attributes(handle.inode);
            self.kernel().drop_pages(handle.inode).await;
        }
    }

    /// The draft's revision, if the ticket is for a writer's own bytes and nothing of the other
    /// writers' is left in the draft. A database's snapshot is more than its bytes.
    pub(super) async fn revision_equal_to_aside(
        &self,
        handle: &Handle,
        ticket: &SnapshotTicket,
    ) -> Option<u64> {
        if !ticket.may_be_repeated() || self.may_be_database(handle.node) {
            return None;
        }
        let (draft, aside) =
            (&handle.writer().ok()?.draft, self.workstation.draft(ticket.draft).ok()?);
        let ([own, whole], revision) = {
            let _changing = draft.changing.lock();
            ([&aside, &draft.bytes].map(|it| it.excerpt(0, u64::MAX)), draft.bytes.revision())
        };
        let compared = tokio::task::spawn_blocking(move || own.has_bytes_of(&whole)).await;
        matches!(compared, Ok(Ok(true))).then_some(revision)
    }

    fn hold(&self, start: Start) -> io::Result<Held> {
        match start {
            Start::Draft(id) => self.workstation.draft(id).map(Held::Draft),
            Start::Saved(content) => self.workstation.bytes_of(&content).map(Held::Saved),
        }
    }

    fn hold_all(&self, copies: Vec<(DraftId, Start)>) -> Vec<(DraftId, io::Result<Held>)> {
        copies.into_iter().map(|(id, start)| (id, self.hold(start))).collect()
    }

    fn make_copies(&self, copies: Vec<(DraftId, io::Result<Held>)>) -> io::Result<()> {
        for (id, start) in copies {
            self.workstation.add_draft(id, &start?.snapshot()?);
        }
        Ok(())
    }
}
