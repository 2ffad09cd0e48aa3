//! A folder changes project only with the hub's verdict.
//!
//! Saves go by their folder's id. If the move were refused after its program had been told of success,
//! work that was meant for one project would commit in another. So the rename waits, and until the
//! verdict nothing new is begun in the folder.

use std::time::Duration;

use rushes_ledger::{FileId, OpId, Place};

use crate::state::queue::{Action, Op};
use crate::{Drive, Errno, Need, Now, RenameClaim, Stop};

/// Other programs wait for the verdict for as long as the rename does.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// A call that found the folder at its new path has arrived by then.
const CALL_IN_FLIGHT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Crossings {
    /// Its rename has not returned, so no program has reached the folder by its new path.
    awaited: Option<OpId>,
    /// The last move that has kept a change out, its folder, and when. That program may be trying again.
    last_in_the_way: Option<(OpId, FileId, Duration)>,
}

impl Drive {
    /// The move `op` has been queued. What is written from now on to the files that are open in
    /// `folder` is for the project where it shows, even if it turns out never to have been there.
    pub(super) fn begin_crossing(&mut self, op: OpId, folder: FileId) {
        self.crossings.awaited = Some(op);
        self.queue.note_awaited(op, true);
        self.mean_drafts_for(folder, None, self.highest_folder(folder));
    }

    /// Early releases let later work follow such a move into the queue. The hub refuses any that
    /// overtakes it, so that work waits for the move.
    pub(crate) fn find_early_crossings(&mut self) {
        let crosses = |op: &&Op| {
            let Action::MoveFolder { from, to, .. } = &op.action else { return false };
            let project = |it: &Place| self.highest_folder(it.folder).unwrap_or(op.file);
            !op.changes_project && project(from) != project(to)
        };
        let moves = self.queue.ops.values().map(|it| &**it).filter(crosses);
        self.queue.early_crossings = moves.map(|it| it.id).collect();
    }

    fn mean_drafts_for(&mut self, folder: FileId, old: Option<FileId>, new: Option<FileId>) {
        let drafts = self.drafts.all.iter().filter(|(_, draft)| {
            draft.project == old && self.lineage(draft.place.folder).contains(&folder)
        });
        for id in Vec::from_iter(drafts.map(|(id, _)| *id)) {
            self.drafts.relink(id, |draft| draft.project = new);
        }
    }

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
        &mut self,
        now: Now,
        place: &Place,
    ) -> Result<Option<&'static str>, Need> {
        let Some(&Op { id, file, queued_ns, .. }) = self.crossing_over(place) else {
            let is_just_refused =
                self.crossings.last_in_the_way.is_some_and(|(op, folder, time)| {
                    now.steady < time + CALL_IN_FLIGHT
                        && self.lately_refused.contains(&op)
                        && self.lineage(place.folder).contains(&folder)
                });
            return Ok(
                is_just_refused.then_some("its folder's move to another project was refused")
            );
        };
        let waited = Duration::from_nanos(now.wall_ns.abs_diff(queued_ns));
        let may_wait = self.crossings.awaited == Some(id) && self.can_commit();
        match MAX_WAIT.checked_sub(waited).filter(|it| !it.is_zero() && may_wait) {
            Some(left) => Err(Need::Crossing { op: id, until: now.steady + left }),
            None => {
                self.crossings.last_in_the_way = Some((id, file, now.steady));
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
        claim @ RenameClaim { step, node, to, .. }: &RenameClaim,
        is_patient: bool,
    ) -> Result<(), Stop> {
        if is_patient && self.queue.turn_of(*step).is_some() && self.awaits_decision(*step) {
            return Err(Need::Decision(*step).into());
        }
        self.crossings.awaited.take_if(|it| it == step);
        self.queue.note_awaited(*step, false);
        let result = self.end_crossing(now, claim);
        // Its program has been told where the folder is.
        if let Some(folder) = self.nodes.file(*node).filter(|_| self.queue.turn_of(*step).is_none())
        {
            let meant = self.highest_folder(to.folder).unwrap_or(folder);
            self.mean_drafts_for(folder, Some(meant), self.doubted_project(folder));
        }
        result
    }

    fn end_crossing(
        &mut self,
        now: Now,
        RenameClaim { step, from, to, .. }: &RenameClaim,
    ) -> Result<(), Stop> {
        let Some(turn) = self.queue.turn_of(*step) else {
            return match self.lately_refused.contains(step) {
                true => Err(Errno::Busy.because("the hub has refused it; see `rushes notices`")),
                false => Ok(()),
            };
        };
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
