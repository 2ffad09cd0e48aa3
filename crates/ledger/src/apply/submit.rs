//! Judging a batch of operations: repeats first, then waits, then each change's own rule.

use super::waiting::Waiting;
use super::{Op, Step, Stop, invalid};
use crate::access::Caller;
use crate::limits::{MAX_ANCESTORS, MAX_LISTED_IDS, MAX_SUBMISSIONS};
use crate::rows::{Rows, RowsMut};
use crate::{
    Change, Deed, DrivePath, FileId, Hold, Operation, Place, Refusal, Seen, Submission, TablesMut,
    Verdict, keys,
};

pub(super) struct Judged<'a> {
    pub operation: &'a Operation,
    pub result: Result<Verdict, Hold>,
    pub revived: Vec<FileId>,
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn submit<'c>(
        &mut self,
        caller: &Caller,
        submissions: &'c [Submission],
    ) -> Result<Vec<Judged<'c>>, Refusal> {
        if submissions.len() > MAX_SUBMISSIONS {
            return Err(invalid(format!("a batch may have {MAX_SUBMISSIONS} operations at most")));
        }
        let is_too_long = |it: &Submission| {
            let follows = it.resent.as_ref().map_or(0, |resent| resent.trace.follows.len());
            follows.max(it.after.len() + it.taken_back.len()) > MAX_LISTED_IDS
        };
        if submissions.iter().any(is_too_long) {
            return Err(invalid(format!(
                "an operation may follow {MAX_LISTED_IDS} others at most"
            )));
        }
        if submissions.iter().any(|it| it.ancestors.len() > MAX_ANCESTORS) {
            return Err(invalid(format!("an operation is under {MAX_ANCESTORS} folders at most")));
        }
        self.note_return_of(caller);
        let mut waiting = Waiting::default();
        let judge = |submission: &'c Submission| {
            let result = self.judge(caller, submission, &waiting);
            if result.is_err() {
                waiting.add(self.tables, caller, &submission.operation);
            }
            let revived = std::mem::take(&mut self.revived);
            self.footprint = None;
            Judged { operation: &submission.operation, result, revived }
        };
        Ok(submissions.iter().map(judge).collect())
    }

    fn judge(
        &mut self,
        caller: &Caller,
        submission: &Submission,
        waiting: &Waiting,
    ) -> Result<Verdict, Hold> {
        let (operation, sender) = (&submission.operation, caller.author.machine);
        self.adopt_former_verdicts(sender, submission);
        let key = keys::verdict(sender, operation.id);
        if let Some(first) = self.tables.row(&key) {
            return Ok(first);
        }
        let dropped = keys::dropped(sender, operation.id);
        if submission.resent.is_none() && self.tables.get(&dropped).is_some() {
            return Ok(Verdict::Done);
        }
        let mut after = submission.after.iter().copied();
        let undecided =
            after.find(|&earlier| self.tables.get(&keys::verdict(sender, earlier)).is_none());
        if let Some(earlier) = undecided.or_else(|| waiting.blocker(self.tables, caller, operation))
        {
            return Err(Hold::Behind(earlier));
        }

        self.await_versions(caller, submission)?;
        let is_late = match &submission.resent {
            Some(resent) => {
                self.await_predecessors(caller, resent).map(|()| resent.trace.was_late)?
            }
            None => operation.reservation.is_some_and(|id| !self.holds(caller, id)),
        };
        let digest =
            operation.change.lasts(&Verdict::Done).then(|| self.digest_of(caller, submission));
        let submission = &*self.discounted(submission, digest.as_ref());
        if digest.is_some() {
            self.begin_footprint(caller, submission);
        }
        let op = Op { id: operation.id, caller, is_late, made: operation.made };
        let verdict = match self.permitted_change(&op, submission) {
            Ok(verdict) => verdict,
            Err(Stop::Refused(refusal)) => Verdict::Refused(refusal),
            Err(Stop::Held(hold)) => return Err(hold),
        };
        // What returns as it was shows in the feed. Nothing else need reach those who wait for it.
        let is_as_before = submission.resent.is_some()
            && self.is_returning_in_order()
            && operation.change.lasts(&verdict);
        if !is_as_before
            && self.footprint.is_some()
            && self.is_wanted(Deed { machine: sender, op: operation.id })
        {
            self.announce_giving_up();
        }
        if operation.change.lasts(&verdict) {
            self.leave_marks(caller, submission, is_late, digest);
        } else if submission.resent.as_ref().is_some_and(|it| it.was_answered()) {
            self.stamp_survivors(caller, &operation.change);
        } else if self.footprint.is_some() {
            self.note_survivors(caller, &operation.change);
        }
        if !matches!(operation.change, Change::RenewLocks { .. } | Change::Recall(_)) {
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
        let mut coming_from = |from: &Place| {
            let mut path = DrivePath(self.lineage(from.folder).names.clone());
            path.0.push(from.name.clone());
            format!(" from {path}{result}")
        };
        let (action, detail) = match change {
            Change::Put(put) => {
                ("save", put.from.as_ref().map_or(result.to_owned(), |it| coming_from(&it.at)))
            }
            Change::Succeed { .. } if !result.is_empty() => ("save", result.to_owned()),
            Change::Clear(_) | Change::DeleteFolder { .. } => ("delete", result.to_owned()),
            Change::MakeFolder { .. } => ("mkdir", String::new()),
            Change::SetAttributes { .. } | Change::SetFolderAttributes { .. } => {
                ("attributes", String::new())
            }
            Change::Move { from: Seen { at: from, .. }, .. } | Change::MoveFolder { from, .. } => {
                ("rename", coming_from(from))
            }
            _ => return,
        };
        self.audit_file(&caller.author, action, detail, Some(file));
    }

    fn permitted_change(&mut self, op: &Op, sent: &Submission) -> Result<Verdict, Stop> {
        self.require_nothing_awaited(op.caller, sent)?;
        let Some(change) = self.within_rights(op, sent)? else { return self.change(op, sent) };
        let mut judged = sent.clone();
        judged.operation.change = change;
        let verdict = self.change(op, &judged)?;
        self.tell_if_source_kept(op, [sent, &judged].map(|it| &it.operation.change), &verdict);
        Ok(verdict)
    }

    fn change(&mut self, op: &Op, submission: &Submission) -> Result<Verdict, Stop> {
        let refused_by = || submission.resent.as_ref().and_then(|it| it.refused_by.clone());
        match &submission.operation.change {
            Change::Put(put) => self.put(op, put, submission),
            Change::Clear(seen) => self.clear(op, seen, submission.outdated_base),
            Change::Move { from, to, is_render } => {
                self.move_file(op, from, to, *is_render, refused_by())
            }
            Change::SetAttributes { of, patch } => self.set_attributes(op, of, patch),
            Change::MakeFolder { folder, place, attributes } => {
                self.make_folder(op, *folder, place, attributes)
            }
            Change::MoveFolder { folder, from, to } => {
                self.move_folder(op, *folder, from, to, &submission.ancestors, refused_by())
            }
            Change::DeleteFolder { folder, since } => self.delete_folder(op, *folder, *since),
            Change::SetFolderAttributes { folder, patch } => self.patch(op, *folder, None, patch),
            Change::Succeed { at, replaced, base } => {
                self.succeed(op, at, *replaced, *base, submission.outdated_base.is_some())
            }
            Change::Resolve { file, current, seen, keep } => {
                Ok(self.resolve(op, *file, *current, seen, keep)?)
            }
            Change::Restore { file, version, base } => {
                let content = submission.resent.as_ref().and_then(|it| it.restores.as_ref());
                let version = self.number_now(*file, *version, content)?;
                Ok(self.restore(op, *file, version, *base)?)
            }
            Change::Reserve { scope, term } => Ok(self.reserve(op.caller, *scope, *term)?),
            Change::Release { reservation } => Ok(self.release(op.caller, *reservation)),
            Change::Lock { file, mode, base } => {
                Ok(self.lock(op, *file, *mode, *base, submission.carries_lock)?)
            }
            Change::Unlock { file } => Ok(self.unlock(op, *file)),
            Change::Recall(all) => Ok(self.recall(op.caller, all)?),
            Change::RenewLocks { files } => Ok(self.renew_locks(op.caller, files)?),
        }
    }
}
