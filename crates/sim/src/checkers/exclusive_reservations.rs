//! exclusive-reservations: scopes never overlap, nobody else commits in one, none ends early, and
//! what arrives after the end is a conflict.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::MachineId;
use rushes_ledger::{
    Applied, Change, FileId, News, OpId, Outcome, Reply, Reservation, ReservationId, SaveKind,
    Submission, Time, Update, Verdict, Version, VersionKind,
};

use super::require;
use crate::editing::HubFile;
use crate::editing::record::{Bytes, Record};

/// Its own account of the tree and of who holds what, kept from the hub's verdicts and feed.
#[derive(Clone, Default)]
pub struct Scopes {
    /// Each file's last folder, and its version.
    files: BTreeMap<FileId, (FileId, u64)>,
    active: BTreeMap<ReservationId, Reservation>,
    expired: BTreeMap<ReservationId, Time>,
    decided: BTreeSet<OpId>,
}

impl Scopes {
    pub fn observe(
        &mut self,
        machine: MachineId,
        sent: &[Submission],
        applied: &Applied,
    ) -> Result<(), String> {
        let expired = self.active.extract_if(.., |_, it| it.until <= applied.time);
        self.expired.extend(expired.map(|(id, it)| (id, it.until)));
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
        match (&operation.change, verdict) {
            (_, Verdict::Reserved(granted)) => {
                _ = self.active.insert(granted.id, (**granted).clone())
            }
            (Change::Release { reservation }, _) if self.is_held_by(machine, *reservation) => {
                self.active.remove(reservation);
            }
            (Change::Save(save), Verdict::Committed { .. }) if save.kind == SaveKind::Ordinary => {
                require!(
                    operation.reservation.is_none_or(|id| self.is_held_by(machine, id)),
                    "{:?} committed after its reservation had ended",
                    operation.id
                )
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

    /// From the program's side: a file opened under a reservation takes no version once it expires.
    pub fn check_late_saves(&self, record: &Record, files: &[HubFile]) -> Result<(), String> {
        if record.has_time_warp {
            return Ok(());
        }
        for intention in &record.intentions {
            let Some(end) = intention.reservation.and_then(|id| self.expired.get(&id)) else {
                continue;
            };
            if intention.reservation.is_some_and(|id| record.released.contains(&id)) {
                continue;
            }
            let Some(content) = &intention.content else { continue };
            require!(
                record.is_mingled(content) || !is_late_version(record, files, content, *end),
                "{:?} was opened under {:?}, and committed after its end",
                intention.content,
                intention.reservation
            );
        }
        Ok(())
    }
}

/// Whether `content` first reached the hub after `end`, and as a version.
fn is_late_version(record: &Record, files: &[HubFile], content: &Bytes, end: Time) -> bool {
    let items = files.iter().flat_map(|file| file.history.iter().map(move |item| (file, item)));
    let items = items.filter(|(_, (_, bytes))| bytes.as_ref() == Some(content));
    let items: Vec<_> = items.map(|(file, (version, _))| (file, version)).collect();
    // Backups, sides that a resolve has kept as files, and what a program has since moved onto
    // another file, perhaps outside the scope, are later acts and not the save itself.
    let is_the_save = |(file, version): &&(&HubFile, &Version)| {
        let is_kept_side = items.iter().any(|(other, side)| {
            other.id != file.id
                && side.op == version.op
                && matches!(side.kind, VersionKind::Side(_))
        });
        !file.is_backup() && !is_kept_side && !record.made_by_moves.contains(&version.op)
    };
    let first = items.iter().filter(is_the_save).min_by_key(|(_, version)| version.committed);
    items.iter().all(|(_, version)| version.committed > end)
        && first.is_some_and(|(_, version)| {
            // A new file that was moved before it was sent is created where it went.
            let is_moved = version.number == 1 && record.relocated.contains(content);
            version.kind == VersionKind::Saved && !is_moved
        })
}
