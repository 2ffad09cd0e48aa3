//! exclusive-reservations: scopes never overlap, nobody else commits in one, none ends early, and
//! what arrives after the end is a conflict.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::MachineId;
use rushes_ledger::{
    Applied, Change, Fate, FileId, News, OpId, Outcome, Recollection, Refusal, Reply, Reservation,
    ReservationId, SaveKind, Submission, Time, Update, Verdict,
};

use super::names::Step;
use super::require;
use crate::editing::record::{Bytes, Grant, Record, Writing, grant};

/// How an operation was carried out, in whatever history.
#[derive(Clone, Copy)]
struct First {
    time: Time,
    was_late: bool,
}

/// Its own account of the tree and of who holds what, kept from the hub's verdicts and feed.
#[derive(Clone, Default)]
pub struct Scopes {
    /// Each file's last folder, and its version.
    files: BTreeMap<FileId, (FileId, u64)>,
    active: BTreeMap<ReservationId, Reservation>,
    /// When each is due to end, or did.
    ends: BTreeMap<Grant, Time>,
    /// The same in the histories that the hub has lost, where what is sent again was decided.
    lost_ends: BTreeMap<Grant, Time>,
    /// Contents that have been a version or a side.
    heard: BTreeSet<Bytes>,
    decided: BTreeSet<OpId>,
    taken_back: BTreeSet<OpId>,
    /// When the hub was last restored. What is sent again came before or after each earlier grant.
    restored: Time,
    /// It outlives a restore, so that no workstation's word is taken for what was lost.
    firsts: BTreeMap<OpId, First>,
    /// The operations of the last entry that a lost history had carried out.
    resent: BTreeMap<OpId, First>,
}

impl Scopes {
    pub fn note_restore(&mut self, time: Time, lost: Self) {
        (self.restored, self.firsts) = (time, lost.firsts);
        self.lost_ends = lost.lost_ends.into_iter().chain(lost.ends).collect();
    }

    /// Before the operations of an entry are checked.
    pub fn note_sent(&mut self, sent: &[Submission]) {
        let resent = sent.iter().filter(|it| it.resent.is_some()).map(|it| it.operation.id);
        self.resent = resent.filter_map(|id| Some((id, *self.firsts.get(&id)?))).collect();
    }

    pub fn observe(
        &mut self,
        machine: MachineId,
        sent: &[Submission],
        applied: &Applied,
    ) -> Result<(), String> {
        self.active.retain(|_, it| it.until > applied.time);
        let mut is_all_resent = !sent.is_empty() && !self.resent.is_empty();
        if let [Reply::Outcomes(outcomes)] = &applied.replies[..] {
            for (submission, outcome) in sent.iter().zip(outcomes) {
                if let Outcome::Decided { verdict, .. } = outcome {
                    let id = submission.operation.id;
                    is_all_resent &= self.resent.contains_key(&id)
                        || self.decided.contains(&id)
                        || (self.taken_back.contains(&id) && *verdict == Verdict::Done)
                        || matches!(verdict, Verdict::Refused(_));
                    self.observe_verdict(machine, submission, verdict, applied)?;
                }
            }
        }
        self.follow_refilled_scopes(machine, applied)?;
        for event in &applied.events {
            match &event.news {
                News::File(update) => self.observe_update(machine, update, is_all_resent)?,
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
        applied: &Applied,
    ) -> Result<(), String> {
        let operation = &sent.operation;
        if let (Change::Recall(all), Verdict::Recalled(fates)) = (&operation.change, verdict) {
            all.iter()
                .zip(fates)
                .for_each(|(it, fate)| self.observe_recall(machine, it, *fate, applied));
        }
        if !self.decided.insert(operation.id) {
            return Ok(());
        }
        self.taken_back.extend(&sent.taken_back);
        let was_late = operation.reservation.is_some_and(|id| !self.is_held_by(machine, id));
        let first = self.resent.get(&operation.id).copied();
        let first = first.unwrap_or(First { time: applied.time, was_late });
        if !matches!(verdict, Verdict::Refused(Refusal::Reserved(_))) {
            self.firsts.insert(operation.id, first);
        }
        match (&operation.change, verdict) {
            (_, Verdict::Reserved(granted)) => {
                self.ends.insert(grant(granted), granted.until);
                self.active.insert(granted.id, (**granted).clone());
            }
            (Change::Release { reservation }, _) if self.is_held_by(machine, *reservation) => {
                self.active.remove(reservation);
            }
            (Change::Put(save), Verdict::Committed { .. }) if save.kind == SaveKind::Ordinary => {
                require!(
                    !first.was_late,
                    "{:?} committed after its reservation had ended",
                    operation.id
                )
            }
            _ => {}
        }
        Ok(())
    }

    /// A holder takes its own grant back as it was, which shows that those before it had ended.
    fn observe_recall(
        &mut self,
        sender: MachineId,
        asked: &Recollection,
        fate: Fate,
        applied: &Applied,
    ) {
        let (&Recollection::Reservation { id, granted, until, holder, .. }, Fate::Back) =
            (asked, fate)
        else {
            return;
        };
        for event in applied.events.iter().filter(|_| holder == sender) {
            match &event.news {
                News::ReservationEnded(it) if it.granted <= granted && it.id != id => {
                    drop(self.active.remove(&it.id))
                }
                News::Reserved(it) if (it.id, it.granted, it.until) == (id, granted, until) => {
                    self.ends.insert(grant(it), until);
                    self.active.insert(id, (**it).clone());
                }
                _ => {}
            }
        }
    }

    fn observe_update(
        &mut self,
        machine: MachineId,
        update: &Update,
        is_resent: bool,
    ) -> Result<(), String> {
        let file = update.file();
        let is_change = match update {
            Update::Present(entry) => {
                let state = (entry.parent, entry.version);
                self.files.insert(file, state) != Some(state)
            }
            Update::Absent { .. } => true,
        };
        let other = self
            .over(file)
            .find(|it| it.holder.machine != machine && (!is_resent || it.granted > self.restored));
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
        let first = self.resent.get(&step.op);
        let time = first.map_or(step.time, |first| first.time);
        // A restore is a person's new choice of something that history already had.
        for turn in step.turns.iter().filter(|_| step.choice.is_none()) {
            let Some(new) = turn.after.as_ref().filter(|it| !self.heard.contains(&it.bytes)) else {
                continue;
            };
            let is_late = |writing: &&Writing| {
                writing.reservation.is_some_and(|it| {
                    let lost = first.and(self.lost_ends.get(&it));
                    !record.released.contains(&it)
                        && self.ends.get(&it).max(lost).is_some_and(|end| *end <= time)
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
