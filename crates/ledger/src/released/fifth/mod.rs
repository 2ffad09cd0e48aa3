//! Frozen: the fifth edition's resending, by which workstations gave a hub its lost history back.
//!
//! That edition runs on the live rules, so this is compiled as a part of them. Under a later edition
//! an operation has no footprint, and each hook that the live rules call here does nothing.

mod attributes;
mod awaited;
mod digests;
mod keys;
mod order;
mod recall;
mod sweep;
mod untraced;

pub use awaited::awaited_after_loss;
pub(super) use order::Footprint;
use rushes_format::MachineId;
use serde::de::IgnoredAny;

use super::{Op, Step, invalid};
use crate::access::Caller;
use crate::limits::MAX_LISTED_IDS;
use crate::rows::Rows;
use crate::{Change, Deed, Hold, Recollection, Refusal, Rules, Submission, TablesMut, Verdict};

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn is_fifth(&self) -> bool {
        self.rules == Rules::Fifth
    }

    /// A later edition turns the whole batch down, so that its sender keeps all of it.
    pub(super) fn admit_resent(
        &mut self,
        caller: &Caller,
        batch: &[Submission],
    ) -> Result<(), Refusal> {
        let is_refused = |it: &Submission| match &it.resent {
            Some(resent) => !self.is_fifth() || resent.trace.follows.len() > MAX_LISTED_IDS,
            None => {
                !self.is_fifth()
                    && (it.is_untraced || matches!(it.operation.change, Change::Recall(_)))
            }
        };
        if batch.iter().any(is_refused) {
            return Err(invalid("the hub takes no lost change back; upgrade this workstation"));
        }
        match self.is_fifth() {
            true => self.note_return_of(caller),
            false => sweep::clear_some(self.tables),
        }
        Ok(())
    }

    pub(super) fn adopt_recalled_verdicts(&mut self, sender: MachineId, sent: &Submission) {
        let Change::Recall(all) = &sent.operation.change else { return };
        for recollection in all.iter().take(MAX_LISTED_IDS) {
            if let Recollection::Operation(op) = *recollection {
                self.adopt_former_verdict(sender, op, &sent.formerly);
            }
        }
    }

    pub(super) fn was_dropped(&self, sender: MachineId, sent: &Submission) -> bool {
        self.is_fifth()
            && sent.resent.is_none()
            && self.tables.get(&keys::dropped(sender, sent.operation.id)).is_some()
    }

    pub(super) fn spans_upgrade(&self) -> bool {
        let (last, has_marks) =
            (self.recovery(), self.tables.first::<IgnoredAny>(keys::MARKS).is_some());
        (self.head.totals.operations > 0 && !has_marks) || (last.spans_upgrade && !last.is_given_up)
    }

    pub(super) fn verdict_in_order(&mut self, op: &Op, sent: &Submission) -> Result<Verdict, Hold> {
        let verdict = self.traced_verdict(op, sent);
        self.footprint = None;
        verdict
    }

    fn traced_verdict(&mut self, op: &Op, submission: &Submission) -> Result<Verdict, Hold> {
        let (operation, caller, sender) =
            (&submission.operation, op.caller, op.caller.author.machine);
        self.await_versions(caller, submission)?;
        let is_late = match &submission.resent {
            Some(resent) => {
                self.await_predecessors(caller, resent).map(|()| resent.trace.was_late)?
            }
            None => op.is_late,
        };
        let digest =
            operation.change.lasts(&Verdict::Done).then(|| self.digest_of(caller, submission));
        let submission = &*self.discounted(submission, digest.as_ref());
        if digest.is_some() {
            self.begin_footprint(caller, submission);
        }
        let verdict = match self.require_nothing_awaited(caller, submission) {
            Ok(()) => self.verdict(&Op { is_late, ..*op }, submission)?,
            Err(refusal) => Verdict::Refused(refusal),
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
        Ok(verdict)
    }
}
