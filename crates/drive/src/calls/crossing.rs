//! A folder changes project only with the hub's verdict.
//!
//! Saves go by their folder's id. If the move were refused after its program had been told of success,
//! work that was meant for one project would commit in another. So the rename waits, and until the
//! verdict nothing new is begun in the folder.

use std::time::Duration;

use rushes_ledger::{FileId, Place};

use crate::state::queue::Op;
use crate::{Drive, Errno, Need, Now, RenameClaim, Stop};

/// Other programs wait for the verdict for as long as the rename does.
const MAX_WAIT: Duration = Duration::from_secs(10);

impl Drive {
    /// Whether the move takes `folder` to another project, which needs the hub.
    pub(super) fn check_crossing(
        &mut self,
        now: Now,
        folder: FileId,
        from: &Place,
        to: &Place,
    ) -> Result<bool, Stop> {
        let project = |it: &Place| self.highest_folder(it.folder).unwrap_or(folder);
        let is_crossing = project(from) != project(to);
        // A folder keeps its case for life. On this errno `mv` moves the files one by one.
        let has_other_case = |it: FileId| it.case() != project(to).case();
        if is_crossing
            && to.folder != FileId::ROOT
            && [folder, project(from)].into_iter().any(has_other_case)
        {
            return Err(
                Errno::CrossesCase.because("only one of the two projects is case-sensitive")
            );
        }
        let reason = "a folder moves to another project only while the hub can commit that";
        let is_refused = is_crossing && !self.can_commit();
        self.refuse(now, from, is_refused.then(|| (Errno::Offline, reason.into())))?;
        Ok(is_crossing)
    }

    /// The project of a folder, or as near to it as is known. `None` for the root.
    pub(crate) fn highest_folder(&self, folder: FileId) -> Option<FileId> {
        self.lineage(folder).into_iter().rfind(|it| *it != FileId::ROOT)
    }

    /// Why nothing may change at `place` yet, if it is in a folder that is changing project, or is one.
    pub(super) fn undecided_crossing(
        &self,
        now: Now,
        place: &Place,
    ) -> Result<Option<&'static str>, Need> {
        let Some(op) = self.crossing_over(place) else { return Ok(None) };
        let waited = Duration::from_nanos(now.wall_ns.abs_diff(op.queued_ns));
        match MAX_WAIT.checked_sub(waited).filter(|it| !it.is_zero() && self.can_commit()) {
            Some(left) => Err(Need::Crossing { op: op.id, until: now.steady + left }),
            None => {
                Ok(Some("its folder is moving to another project, and the hub has yet to answer"))
            }
        }
    }

    fn crossing_over(&self, place: &Place) -> Option<&Op> {
        let index = &self.queue.index;
        let above =
            self.lineage(place.folder).into_iter().filter_map(|it| index.placements.last(&it));
        let own = self.queue.last_at(&place.spot()).filter(|turn| {
            self.queue.ops[turn].placement().flatten().is_some_and(|it| it.spot() == place.spot())
        });
        above.chain(own).map(|turn| &*self.queue.ops[&turn]).find(|op| op.changes_project)
    }

    /// Succeeds only once the hub has made the move. Unless `is_patient`, it waits no longer.
    pub(super) fn confirm_crossing(
        &mut self,
        now: Now,
        RenameClaim { step, from, to, .. }: &RenameClaim,
        is_patient: bool,
    ) -> Result<(), Stop> {
        let Some(turn) = self.queue.turn_of(*step) else {
            return match self.lately_refused.contains(step) {
                true => Err(Errno::Busy.because("the hub has refused it; see `rushes notices`")),
                false => Ok(()),
            };
        };
        if is_patient && self.awaits_decision(*step) {
            return Err(Need::Decision(*step).into());
        }
        let progress = &self.queue.ops[&turn].progress;
        let objection = match &progress.hold {
            Some(hold) => (Errno::Busy, format!("the hub would not move it yet: {hold}")),
            None if !progress.never_sent => {
                let text = "may or may not have moved here, as the hub has not answered. It takes \
                            no changes until it does";
                self.tell(now, self.path_to(to), text);
                return Err(Errno::Offline.because(text));
            }
            None if !self.can_commit() => (Errno::Offline, "the hub went out of reach".into()),
            None => (Errno::Busy, "earlier changes have yet to commit; run `rushes sync`".into()),
        };
        self.drop_from_queue(now, turn);
        self.tell_refusal(now, self.path_to(from), &objection.1);
        Err(objection.0.because(objection.1))
    }
}
