//! Judging a batch of operations: repeats first, then waits, then each change's own rule.

use super::waiting::Waiting;
use super::{Op, Step, Stop, invalid};
use rushes_ledger::access::Caller;
use rushes_ledger::limits::{MAX_LISTED_IDS, MAX_SUBMISSIONS};
use rushes_ledger::rows::{Rows, RowsMut};
use rushes_ledger::{Change, DrivePath, Hold, Refusal, Seen, Submission, TablesMut, Verdict, keys};

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn submit(
        &mut self,
        caller: &Caller,
        submissions: &[Submission],
    ) -> Result<(), Refusal> {
        if submissions.len() > MAX_SUBMISSIONS {
            return Err(invalid(format!("a batch may have {MAX_SUBMISSIONS} operations at most")));
        }
        if submissions.iter().any(|it| it.after.len() + it.taken_back.len() > MAX_LISTED_IDS) {
            return Err(invalid(format!(
                "an operation may follow {MAX_LISTED_IDS} others at most"
            )));
        }
        let mut waiting = Waiting::default();
        for submission in submissions {
            if self.judge(caller, submission, &waiting).is_err() {
                waiting.add(self.tables, &submission.operation);
            }
        }
        Ok(())
    }

    fn judge(
        &mut self,
        caller: &Caller,
        submission: &Submission,
        waiting: &Waiting,
    ) -> Result<Verdict, Hold> {
        let (operation, sender) = (&submission.operation, caller.author.machine);
        let key = keys::verdict(sender, operation.id);
        if let Some(first) = self.tables.row(&key) {
            return Ok(first);
        }
        let mut after = submission.after.iter().copied();
        let undecided =
            after.find(|&earlier| self.tables.get(&keys::verdict(sender, earlier)).is_none());
        if let Some(earlier) = undecided.or_else(|| waiting.blocker(self.tables, operation)) {
            return Err(Hold::Behind(earlier));
        }

        let is_late = operation.reservation.is_some_and(|id| !self.holds(caller, id));
        let op = Op { id: operation.id, caller, is_late, made: operation.made };
        let verdict = match self.change(&op, submission) {
            Ok(verdict) => verdict,
            Err(Stop::Refused(refusal)) => Verdict::Refused(refusal),
            Err(Stop::Held(hold)) => return Err(hold),
        };
        if !matches!(operation.change, Change::RenewLocks { .. }) {
            self.tables.put_row(&key, &verdict);
            self.hasher.update(&key);
            self.head.totals.operations += 1;
            self.audit_change(caller, &operation.change, &verdict);
        }
        if let Some(base) = submission.outdated_base {
            self.note_outdated_base(&op, &operation.change, base);
        }
        for key in submission.taken_back.iter().map(|step| keys::verdict(sender, *step)) {
            if self.tables.get(&key).is_none() {
                self.tables.put_row(&key, &Verdict::Done);
            }
        }
        Ok(verdict)
    }

    /// By id, because a path in every record would add a quarter to the database.
    fn audit_change(&mut self, caller: &Caller, change: &Change, verdict: &Verdict) {
        let (file, result) = match *verdict {
            Verdict::Committed { file } => (file, ""),
            Verdict::Conflict { file, .. } => (file, " (conflict)"),
            Verdict::Kept { file, .. } => (file, " (only kept in history)"),
            _ => return,
        };
        let (action, detail) = match change {
            Change::Put(_) => ("save", result.to_owned()),
            Change::Succeed { .. } if !result.is_empty() => ("save", result.to_owned()),
            Change::Clear(_) | Change::DeleteFolder { .. } => ("delete", result.to_owned()),
            Change::MakeFolder { .. } => ("mkdir", String::new()),
            Change::Move { from: Seen { at: from, .. }, .. } | Change::MoveFolder { from, .. } => {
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
            Change::Put(put) => self.put(op, put, submission),
            Change::Clear(seen) => self.clear(op, seen),
            Change::Move { from, to, is_render } => self.move_file(op, from, to, *is_render),
            Change::SetAttributes { of, patch } => self.set_attributes(op, of, patch),
            Change::MakeFolder { folder, place, attributes } => {
                self.make_folder(op, *folder, place, attributes)
            }
            Change::MoveFolder { folder, from, to } => self.move_folder(op, *folder, from, to),
            Change::DeleteFolder { folder, since } => self.delete_folder(op, *folder, *since),
            Change::SetFolderAttributes { folder, patch } => self.patch(op, *folder, None, patch),
            Change::Succeed { at, replaced, base } => self.succeed(op, at, *replaced, *base),
            Change::Resolve { file, current, seen, keep } => {
                Ok(self.resolve(op, *file, *current, seen, keep)?)
            }
            Change::Restore { file, version, base } => {
                Ok(self.restore(op, *file, *version, *base)?)
            }
            Change::Reserve { scope, term } => Ok(self.reserve(op.caller, *scope, *term)?),
            Change::Release { reservation } => Ok(self.release(op.caller, *reservation)),
            Change::Lock { file, mode, base } => Ok(self.lock(op.caller, *file, *mode, *base)?),
            Change::Unlock { file } => Ok(self.unlock(op.caller, *file)),
            Change::Recall(_) | Change::ReportLoss => {
                Err(invalid("the change is of a later edition").into())
            }
            Change::RenewLocks { files } => Ok(self.renew_locks(op.caller, files)?),
        }
    }
}
