//! exclusive-reservations: scopes never overlap, nobody else commits in one, none ends early, and
//! what arrives after the end is a conflict.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::MachineId;
use rushes_ledger::{
    Applied, Change, FileId, News, OpId, Outcome, Reply, Reservation, ReservationId, SaveKind,
    Submission, Time, Update, Verdict,
};

use super::names::Step;
use super::require;
use crate::editing::record::{Bytes, Grant, Record, Writing, grant};

/// Its own account of the tree and of who holds what, kept from the hub's verdicts and feed.
#[derive(Clone, Default)]
pub struct Scopes {
    /// Each file's last folder, and its version.
    files: BTreeMap<FileId, (FileId, u64)>,
    active: BTreeMap<ReservationId, Reservation>,
    /// When each is due to end, or did.
    ends: BTreeMap<Grant, Time>,
    /// Contents that have been a version or a side.
    heard: BTreeSet<Bytes>,
    decided: BTreeSet<OpId>,
}

impl Scopes {
    pub fn observe(
        &mut self,
        machine: MachineId,
        sent: &[Submission],
        applied: &Applied,
    ) -> Result<(), String> {
        self.active.retain(|_, it| it.until > applied.time);
        if let [Reply::Outcomes(outcomes)] = &applied.replies[..] {
            for (submission, outcome) in sent.iter().zip(outcomes) {
                if let Outcome::Decided { verdict, .. } = outcome {
                    self.observe_verdict(machine, submission, verdict)?;
                }
            }
        }
        self.follow_refilled_scopes(machine, applied)?;
        for event in &applied.events {
            match &event.news {
                News::File(update) => self.observe_update(machine, update)?,
                News::ReservationEnded(it) => {
                    require!(!self.active.contains_key(&it.id), "{:?} ended early", it.id);
                }
                _ => {}
            }
        }
        for one in self.active.values() {
            let other = self.over(one.scope).find(|other| other.id != one.id);
            require!(other.is_none(), "{one} overlaps {other:?}");
        }
        Ok(())
    }

    /// A reservation gets another scope only when its holder refills the name of a deleted one.
    fn follow_refilled_scopes(
        &mut self,
        sender: MachineId,
        applied: &Applied,
    ) -> Result<(), String> {
        for event in &applied.events {
            if let News::Reserved(now) = &event.news
                && let Some(was) = self.active.get_mut(&now.id)
                && was.scope != now.scope
            {
                require!(was.holder.machine == sender, "workstation {} refilled {was}", sender.0);
                was.scope = now.scope;
            }
        }
        Ok(())
    }

    fn observe_verdict(
        &mut self,
        machine: MachineId,
        sent: &Submission,
        verdict: &Verdict,
    ) -> Result<(), String> {
        let operation = &sent.operation;
        if !self.decided.insert(operation.id) {
            return Ok(());
        }
        let was_late = operation.reservation.is_some_and(|id| !self.is_held_by(machine, id));
        match (&operation.change, verdict) {
            (_, Verdict::Reserved(granted)) => {
                self.ends.insert(grant(granted), granted.until);
                self.active.insert(granted.id, (**granted).clone());
            }
            (Change::Release { reservation }, _) if self.is_held_by(machine, *reservation) => {
                self.active.remove(reservation);
            }
            (Change::Put(save), Verdict::Committed { .. }) if save.kind == SaveKind::Ordinary => {
                require!(!was_late, "{:?} committed after its reservation had ended", operation.id)
            }
            _ => {}
        }
        Ok(())
    }

    fn observe_update(&mut self, machine: MachineId, update: &Update) -> Result<(), String> {
        let file = update.file();
        let is_change = match update {
            Update::Present(entry) => {
                let state = (entry.parent, entry.version);
                self.files.insert(file, state) != Some(state)
            }
            Update::Absent { .. } => true,
        };
        let other = self.over(file).find(|it| it.holder.machine != machine);
        require!(
            !is_change || other.is_none(),
            "workstation {} changed {file:?} inside {other:?}",
            machine.0
        );
        Ok(())
    }

    fn is_held_by(&self, machine: MachineId, id: ReservationId) -> bool {
        self.active.get(&id).is_some_and(|it| it.holder.machine == machine)
    }

    /// The active reservations that cover `file`.
    fn over(&self, file: FileId) -> impl Iterator<Item = &Reservation> {
        let above = |id: &FileId| self.files.get(id).map(|(parent, _)| *parent);
        let lineage: Vec<_> =
            std::iter::successors(Some(file), above).take(self.files.len() + 1).collect();
        self.active.values().filter(move |it| lineage.contains(&it.scope))
    }

    /// From the program's side: what it wrote under a reservation, and the hub first hears of after
    /// that has expired, is no version.
    pub fn check_lateness(&mut self, record: &Record, step: &Step) -> Result<(), String> {
        // A restore is a person's new choice of something that history already had.
        for turn in step.turns.iter().filter(|_| step.choice.is_none()) {
            let Some(new) = turn.after.as_ref().filter(|it| !self.heard.contains(&it.bytes)) else {
                continue;
            };
            let is_late = |writing: &&Writing| {
                writing.reservation.is_some_and(|it| {
                    !record.released.contains(&it)
                        && self.ends.get(&it).is_some_and(|end| *end <= step.time)
                })
            };
            let writings = step.writings(record, &new.bytes, turn);
            require!(
                step.conflict.is_some() || writings.is_empty() || !writings.iter().all(is_late),
                "{step}: {:?} was opened under a reservation, and committed after its end",
                new.bytes
            );
        }
        self.heard.extend(step.shown.iter().cloned());
        Ok(())
    }
}
