//! An SMB client saves a Mac's resource fork, `._NAME`, as one with `NAME`. So the fork's operation
//! says which version of that the client had, and the hub judges it by both.
//!
//! While the data is being replaced, changes to the fork stay in the queue. They go out behind its save,
//! or are taken back if that never comes.

use std::time::Duration;

use rushes_ledger::{OpId, Place, SaveKind};

use super::joining::delay;
use crate::state::queue::{Action, Op, Turn};
use crate::{Caller, Drive, Now};

/// A fork goes by itself if its data's save takes longer.
const MAX_WAIT_FOR_DATA: Duration = Duration::from_secs(3600);

impl Drive {
    /// For [`rushes_ledger::Submission::data_seen`]. `None` unless `fork` is the name of one, and the
    /// caller is a client that has had its file.
    pub(super) fn data_seen(&self, now: Now, caller: &Caller, fork: &Place) -> Option<OpId> {
        let data = data_of(fork).filter(|_| caller.process.is_client())?;
        let known = self.judge().known_version(now, caller, &data)?;
        if self.shown_at(&data.spot())?.version()? != known {
            return Some(OpId::NONE);
        }
        // The hub will not have a mark in time, so it is told what that was built on.
        let drafts = self.drafts.ids_at(&data.spot()).into_iter().map(|it| &self.drafts.all[&it]);
        let mut marked =
            drafts.filter(|it| it.mark.as_ref().is_some_and(|it| it.saved.version == known));
        marked.next().map_or(Some(known), |it| it.basis.base.version())
    }

    /// The same for a fork's removal. That is part of a save only while the caller has the file open
    /// to write: otherwise it may be deleting both.
    pub(super) fn data_being_saved(&self, now: Now, caller: &Caller, fork: &Place) -> Option<OpId> {
        let drafts = self.drafts.ids_at(&data_of(fork)?.spot());
        let mut handles = drafts.iter().flat_map(|it| &self.drafts.all[it].live.handles);
        handles.find(|it| self.drafts.handles[it].opener.process == caller.process)?;
        self.data_seen(now, caller, fork)
    }

    /// The caller has begun to refill `data`, which it had emptied. If it has taken the fork away too,
    /// that was no deletion or rename either, but part of this save.
    pub(super) fn rejoin_fork(&mut self, now: Now, caller: &Caller, data: &Place) {
        let Some(fork) = fork_of(data).filter(|_| caller.process.is_client()) else { return };
        if self.has_emptied(caller, &fork)
            && self.first_step_at(now, caller, &fork).is_some()
            && self.rejoin(now, caller, &fork).is_some()
            && let Some(shown) = self.shown_at(&fork.spot())
        {
            let data_seen = self.data_seen(now, caller, &fork);
            self.clear(now, caller, &shown);
            if let Some(turn) = self.queue.last_at(&fork.spot()) {
                self.queue.rewrite(turn, |op| op.data_seen = data_seen);
                self.hold_fork(now, turn);
            }
        }
    }

    /// Call it once an operation at `at` has been queued.
    pub(super) fn hold_if_fork(&mut self, now: Now, at: &Place) {
        let Some((data, turn)) = data_of(at).zip(self.queue.last_at(&at.spot())) else { return };
        let op = &self.queue.ops[&turn];
        let is_alone = op.is_kind(SaveKind::Ordinary) && op.taken().is_none();
        let is_replaced =
            self.drafts.at(&data.spot()).any(|it| self.drafts.is_being_replaced(it.0));
        if op.data_seen.is_some()
            && (is_alone || matches!(op.action, Action::Clear(_)))
            && (is_replaced || !self.held_forks(&data).is_empty())
        {
            self.hold_fork(now, turn);
        }
    }

    /// Where a `close` waits for its commit, the client would never go on to finish the data.
    fn hold_fork(&mut self, now: Now, turn: Turn) {
        if !self.settings.closes_wait {
            self.queue.rewrite(turn, |op| {
                op.progress.not_before = Some(now.steady + MAX_WAIT_FOR_DATA);
                (op.progress.delayed_at, op.awaits_data) = (None, true);
            });
        }
    }

    /// After a start, forks go on waiting for whatever becomes of their data's drafts.
    pub(super) fn resume_forks(&mut self, now: Now) {
        let held = self.queue.ops.iter().filter(|(_, op)| op.awaits_data);
        let held = held.filter_map(|(turn, op)| Some((*turn, data_of(op.places().last()?)?)));
        let held = Vec::from_iter(held);
        held.iter().for_each(|(turn, _)| self.hold_fork(now, *turn));
        for (_, data) in held {
            if self.drafts.at(&data.spot()).next().is_none() {
                self.release_fork(now, &data, None);
            }
        }
    }

    fn held_forks(&self, data: &Place) -> Vec<Turn> {
        let Some(fork) = fork_of(data).filter(|_| self.queue.next_timer().is_some()) else {
            return Vec::new();
        };
        let turns = self.queue.index.names.all(&fork.spot());
        // One that has waited too long has been sent.
        let is_held = |op: &Op| op.awaits_data && op.progress.not_before.is_some();
        turns.filter(|it| is_held(&self.queue.ops[it])).collect()
    }

    /// With a `save` of the data, they follow that, and conflict if it does.
    pub(super) fn release_fork(&mut self, now: Now, data: &Place, save: Option<OpId>) {
        let held = self.held_forks(data);
        let Some((&first, fork)) = held.first().zip(fork_of(data)) else { return };
        let is_last =
            self.queue.index.names.all(&fork.spot()).all(|it| it < first || held.contains(&it));
        for turn in held {
            let Some(mut op) = self.queue.remove(turn) else { continue };
            (op.progress.not_before, op.awaits_data) = (None, false);
            // Samba renames a new fork into place just after its data.
            if op.awaits_refill {
                delay(&mut op, now);
            }
            match save.filter(|_| is_last) {
                Some(_) => self.queue.push(Op { data_seen: save, ..*op }),
                None => self.queue.insert(turn, op),
            }
        }
    }

    /// A client has renamed a file from the first of these names to the second.
    pub(super) fn release_forks_after_rename(&mut self, now: Now, from: &Place, to: &Place) {
        self.release_fork(now, from, None);
        if !self.drafts.at(&to.spot()).any(|it| it.1.dirty) {
            let save = self.queue.last_at(&to.spot()).map(|it| &self.queue.ops[&it]);
            self.release_fork(now, to, save.filter(|it| it.put().is_some()).map(|it| it.id));
        }
    }

    /// The data stays at its last save, so the fork does. What was written to it is kept as unfinished.
    pub(super) fn take_back_fork(&mut self, now: Now, data: &Place) {
        let held = self.held_forks(data);
        let Some(fork) = fork_of(data).filter(|_| !held.is_empty()) else { return };
        if self.shown_at(&data.spot()).is_none() {
            return self.release_fork(now, data, None);
        }
        let spot = fork.spot();
        self.observing(now.wall_ns, vec![fork], |drive| {
            for turn in held.into_iter().rev() {
                let op = &drive.queue.ops[&turn];
                if let Some((id, base)) = op.put().map(|it| (op.id, it.base)) {
                    drive.judge_mut().note_unmarked(&spot, id, base);
                    drive.queue.rewrite(turn, |op| {
                        (op.progress.not_before, op.awaits_data) = (None, false);
                        if let Action::Put(put) = &mut op.action {
                            (put.kind, op.data_seen) = (Some(SaveKind::Unfinished), None);
                        }
                    });
                } else if let Some(removed) =
                    drive.queue.take_back(turn).and_then(|it| Some(it.taken()?.version))
                {
                    drive.judge_mut().note_taken_back(&Caller::default(), &spot, removed);
                    drive.judge_mut().note_emptier(&spot, None);
                }
            }
        });
    }
}

fn fork_of(data: &Place) -> Option<Place> {
    Some(Place { folder: data.folder, name: data.name.fork()? })
}

pub(crate) fn data_of(fork: &Place) -> Option<Place> {
    Some(Place { folder: fork.folder, name: fork.name.forked()? })
}
