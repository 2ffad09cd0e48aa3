//! Judging a batch of operations: repeats first, then waits, then each change's own rule.

use super::operation::{Change, Submission};
use super::tables::ReleasedTree;
use super::waiting::Waiting;
use super::{Op, Replay, Stop};
use rushes_ledger::access::Caller;
use rushes_ledger::limits::{MAX_LISTED_IDS, MAX_SUBMISSIONS};
use rushes_ledger::rows::RowsMut;
use rushes_ledger::{DrivePath, FileId, Hold, TablesMut, Time, Verdict, keys};

impl<T: TablesMut> Replay<'_, T> {
    pub(super) fn submit(&mut self, caller: &Caller, submissions: &[Submission]) {
        let is_too_long = |submission: &Submission| submission.after.len() > MAX_LISTED_IDS;
        if submissions.len() > MAX_SUBMISSIONS || submissions.iter().any(is_too_long) {
            return;
        }
        let mut waiting = Waiting::default();
        for submission in submissions {
            if self.judge(caller, submission, &waiting).is_err() {
                waiting.add(self.tables, &submission.operation);
            }
        }
    }

    fn judge(
        &mut self,
        caller: &Caller,
        submission: &Submission,
        waiting: &Waiting,
    ) -> Result<(), Hold> {
        let (operation, sender) = (&submission.operation, caller.author.machine);
        let key = keys::verdict(sender, operation.id);
        if self.tables.get(&key).is_some() {
            return Ok(());
        }
        let mut after = submission.after.iter().copied();
        let undecided =
            after.find(|&earlier| self.tables.get(&keys::verdict(sender, earlier)).is_none());
        if let Some(earlier) = undecided.or_else(|| waiting.blocker(self.tables, operation)) {
            return Err(Hold::Behind(earlier));
        }

        let is_late = operation.reservation.is_some_and(|id| !self.holds(caller, id));
        let verdict = match self
            .change(&Op { id: operation.id, caller, is_late, made: Time::ZERO }, submission)
        {
            Ok(verdict) => verdict,
            Err(Stop::Refused(refusal)) => Verdict::Refused(refusal),
            Err(Stop::Held(hold)) => return Err(hold),
        };
        if !matches!(operation.change, Change::RenewLocks { .. }) {
            self.step.tables.put_row(&key, &verdict);
            self.hasher.update(&key);
            self.head.totals.operations += 1;
            self.audit_change(caller, &operation.change, &verdict);
        }
        Ok(())
    }

    /// By id, because a path in every record would add a quarter to the database.
    fn audit_change(&mut self, caller: &Caller, change: &Change, verdict: &Verdict) {
        let (file, result) = match *verdict {
            Verdict::Committed { file } => (file, ""),
            Verdict::Conflict { file, .. } => (file, " (conflict)"),
            Verdict::Kept { file, .. } => (file, " (unfinished)"),
            _ => return,
        };
        let (action, detail) = match change {
            Change::Save(_) => ("save", result.to_owned()),
            Change::Succeed { .. } if !result.is_empty() => ("save", result.to_owned()),
            Change::Delete { .. } => ("delete", result.to_owned()),
            Change::MakeFolder { .. } => ("mkdir", String::new()),
            Change::Rename { from, .. } => {
                let mut path = DrivePath(self.lineage(from.folder).names.clone());
                path.0.push(from.name.clone());
                ("rename", format!(" from {path}{result}"))
            }
            _ => return,
        };
        self.audit_file(&caller.author, action, detail, Some(file));
    }

    fn change(&mut self, op: &Op, submission: &Submission) -> Result<Verdict, Stop> {
        match &submission.operation.change {
            Change::Save(save) => self.save(op, save, submission.receipt.as_ref()),
            Change::MakeFolder { folder, place, attributes } => {
                self.make_folder(op, *folder, place, attributes)
            }
            Change::SetAttributes { file, base, patch } => {
                self.set_attributes(op, *file, *base, patch)
            }
            Change::Rename { file, from, to } => self.rename(op, *file, from, to),
            Change::Delete { file, base, from } => self.delete(op, *file, *base, from.as_ref()),
            Change::Succeed { file, predecessor } => self.succeed(op, *file, *predecessor),
            Change::Resolve { file, current, seen, keep } => {
                Ok(self.resolve(op, *file, *current, seen, keep)?)
            }
            Change::Restore { file, version, base } => {
                Ok(self.restore(op, *file, *version, *base)?)
            }
            Change::Reserve { scope, term } => {
                let scope = self.led(*scope);
                Ok(self.reserve(op.caller, scope, *term)?)
            }
            Change::Release { reservation } => Ok(self.release(op.caller, *reservation)),
            Change::Lock { file, mode, base } => {
                let file = self.led(*file);
                Ok(self.lock(op.caller, file, *mode, *base)?)
            }
            Change::Unlock { file } => {
                let file = self.led(*file);
                Ok(self.unlock(op.caller, file))
            }
            Change::RenewLocks { files } => {
                let led: Vec<_> = files.iter().map(|file| self.led(*file)).collect();
                Ok(self.renew_locks(op.caller, &led)?)
            }
        }
    }

    /// The file that `id` was merged into, if it was.
    pub(super) fn led(&self, id: FileId) -> FileId {
        self.tables.target(id).map_or(id, |stored| stored.entry.id)
    }
}
