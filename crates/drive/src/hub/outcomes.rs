//! Sending the queue, and taking in the hub's verdicts.

use std::time::Duration;

use rushes_format::{FileRef, Receipt};
use rushes_ledger::{
    AttributePatch, Base, Change, FileId, Hold, Keep, OpId, Outcome, Place, Position, Purpose,
    Refusal, SaveKind, Spot, Submission, Update, Verdict,
};

use crate::state::queue::{Action, Op, Put, Turn};
use crate::{Content, Delivery, Drive, Invalidation, Now, Source, Task};

/// Keeps a hub that answers nothing useful from being asked in a tight loop.
const RESEND_AFTER: Duration = Duration::from_millis(50);
/// For a hold whose end may not be announced.
const RETRY_HELD_AFTER: Duration = Duration::from_secs(1);
/// For a hold that only a person can end.
const RETRY_STUCK_AFTER: Duration = Duration::from_secs(60);

impl Drive {
    pub fn handle_published(
        &mut self,
        now: Now,
        source: Source,
        content: FileRef,
        receipt: Receipt,
    ) {
        let waiting = self.queue.uploads.finish(source, content, receipt, now.steady);
        self.queue.wake(waiting);
    }

    /// Whether `poll_batch` has anything to look at. It may still find nothing ready.
    pub fn has_batch(&self) -> bool {
        self.online && self.queue.has_candidates()
    }

    /// Several batches may be in flight. Each ends in `handle_outcomes` or `handle_unanswered`.
    /// Send it only to a hub that knows the [`Self::position`] of this moment.
    pub fn poll_batch(&mut self, now: Now) -> Vec<Submission> {
        if !self.online {
            return Vec::new();
        }
        self.ask_for_owed_locks(now);
        self.review_lost_names(now);
        let mut batch = self.queue.take_batch(now.steady);
        self.locks.describe(&mut batch);
        for sent in &mut batch {
            sent.formerly = self.salvage.former_ids(self.machine);
            sent.replaces_nothing = self.salvage.at_empty_names.contains_key(&sent.operation.id);
            sent.may_be_duplicate = self.may_be_duplicate(sent);
            sent.proof.precedes_verdict |= self.follows_queued_creation(sent.operation.id);
            sent.proof.is_edit_at_temporary_name = self.is_edit_at_temporary_name(sent);
            sent.abandoned = self.abandoned_for(sent.operation.id);
        }
        batch
    }

    /// Two holders of one lock must learn of each other, whatever they have written.
    fn may_be_duplicate(&self, sent: &Submission) -> bool {
        let at = match &sent.operation.change {
            Change::Put(put) if put.base == Base::Nothing => &put.at,
            Change::Move { to, .. } => to,
            _ => return false,
        };
        let file = self.queue.turn_of(sent.operation.id).map(|it| self.queue.ops[&it].file);
        !sent.proof.holds_lock
            && (!self.settings.is_lock(&at.name) || self.is_only_flocked(&at.spot()))
            && file.is_some_and(|it| !self.locks.is_held(it))
    }

    /// Whether the operation goes on from a new file, which may yet prove to be a colleague's too.
    fn follows_queued_creation(&self, id: OpId) -> bool {
        let Some(turn) = self.queue.turn_of(id) else { return false };
        let (op, names) = (&self.queue.ops[&turn], &self.queue.index.names);
        let mut used = versions_used_by(op);
        let is_creation = |it: &Op, version| {
            it.filling().is_some_and(|it| it.1 == version)
                && it.put().is_none_or(|it| it.base == Base::Nothing)
        };
        used.any(|version| {
            op.places().any(|at| {
                let earlier = names.before(&at.spot(), turn).map(|it| &self.queue.ops[&it]);
                let last = earlier.rev().find(|it| it.filling().is_some());
                last.is_some_and(|it| is_creation(it, version))
                    || self.judge().was_overtaken(&at.spot(), version)
            })
        })
    }

    /// If `op` has gone to another file, what was queued behind it has not seen that one.
    fn note_if_duplicate(&mut self, op: &Op, landed: FileId) {
        let is_new = op.put().is_none_or(|it| it.base == Base::Nothing);
        let Some((at, version, _)) = op.filling().filter(|_| is_new && landed != op.file) else {
            return;
        };
        if self.queue.last_at(&at.spot()).is_some()
            || self.drafts.at(&at.spot()).any(|it| it.1.dirty || it.1.mark.is_some())
        {
            self.judge_mut().note_overtaken(&at.spot(), version);
        }
        for turn in Vec::from_iter(self.queue.index.names.all(&at.spot())) {
            if versions_used_by(&self.queue.ops[&turn]).any(|it| it == version)
                && let Some(later) = self.queue.ops.edit(&turn)
            {
                later.proof.precedes_verdict = true;
            }
        }
    }

    fn is_edit_at_temporary_name(&self, sent: &Submission) -> bool {
        let Change::Put(put) = &sent.operation.change else { return false };
        put.base.version().is_some_and(|it| sent.proof.loaded.contains(&it))
            && self.settings.is_temporary(&put.at.name)
    }

    pub fn has_leases(&self) -> bool {
        self.online && self.queue.next_lease().is_some()
    }

    /// As [`Self::poll_batch`], for one of leases alone. Ask for it first, however many others are in flight.
    pub fn poll_leases(&mut self, now: Now) -> Vec<Submission> {
        if !self.online {
            return Vec::new();
        }
        self.ask_for_owed_locks(now);
        let mut batch = self.queue.take_leases(now.steady);
        self.locks.describe(&mut batch);
        batch
    }

    pub fn handle_unanswered(&mut self, now: Now, operations: impl IntoIterator<Item = OpId>) {
        for id in operations {
            if let Some(turn) = self.in_flight(id) {
                self.queue.put_back(turn, None, Some(now.steady + RESEND_AFTER));
            }
        }
    }

    pub fn handle_outcomes(
        &mut self,
        now: Now,
        position: Position,
        outcomes: impl IntoIterator<Item = (OpId, Outcome)>,
    ) {
        self.reach(position);
        let is_too_old = position.index < self.mirror.trusted_from;
        for (id, outcome) in outcomes {
            let Some(turn) = self.queue.turn_of(id) else { continue };
            if is_too_old {
                self.handle_unanswered(now, [id]);
                continue;
            }
            if let Outcome::Decided { verdict, .. } = &outcome
                && let Some(growth) =
                    self.queue.ops[&turn].put().and_then(|it| it.growth.as_deref().copied())
            {
                match verdict {
                    Verdict::Committed { .. } => self.salvage.note_growth(growth),
                    _ => self.stop_recording(growth.run),
                }
            }
            if let Outcome::Decided { verdict, updates } = &outcome
                && let Some(change) =
                    self.remembrance_of(&self.queue.ops[&turn], Some(verdict), updates)
            {
                self.remember_change(change);
            }
            match outcome {
                Outcome::Held(Hold::Late) => self.handle_unanswered(now, [id]),
                outcome if self.queue.ops[&turn].is_request() => {
                    self.answer(now, position, turn, outcome)
                }
                // The news of its end has overtaken this answer.
                Outcome::Held(Hold::Reserved(by))
                    if self.reservations.has_ended(by.id)
                        && position.index < self.position().index =>
                {
                    self.handle_unanswered(now, [id])
                }
                Outcome::Held(hold) if self.in_flight(id).is_some() => self.hold(now, turn, hold),
                Outcome::Held(_) => {}
                Outcome::Decided { verdict, updates, .. } => {
                    self.decide(now, position, turn, verdict, updates)
                }
            }
        }
        self.drop_needless_in_purged(now);
        self.end_stand_ins(now);
        self.end_drift_if_sent(false);
        self.evict_folders(FileId::ROOT);
    }

    fn in_flight(&self, id: OpId) -> Option<Turn> {
        self.queue.turn_of(id).filter(|turn| self.queue.ops[turn].progress.in_flight)
    }

    fn hold(&mut self, now: Now, turn: Turn, hold: Hold) {
        let after = |wait| Some(now.steady + wait);
        match &hold {
            Hold::Behind(_) => self.queue.put_back(turn, None, after(RESEND_AFTER)),
            Hold::NoReceipt => {
                if let Some(content) = self.queue.ops[&turn].content().cloned() {
                    self.queue.uploads.void(&content);
                }
                self.queue.put_back(turn, None, after(RETRY_HELD_AFTER));
            }
            Hold::UnknownFolder(folder) => {
                self.remake_folder(now, *folder);
                // That comes later in the queue, so this is not known to be behind it.
                let making = self.queue.making(*folder).map(|it| &self.queue.ops[&it]);
                match making.and_then(|it| it.progress.hold.clone()) {
                    Some(cause) => self.hold(now, turn, cause),
                    None => self.queue.put_back(turn, None, after(RETRY_HELD_AFTER)),
                }
            }
            Hold::Reserved(by) => {
                // If its end has been heard already, or its start has not, no news will come.
                let is_followed = self.reservations.active.contains_key(&by.id);
                let wait = if is_followed { RETRY_STUCK_AFTER } else { RETRY_HELD_AFTER };
                self.queue.put_back(turn, Some(hold), after(wait));
            }
            Hold::Claimed | Hold::BucketFull => {
                self.queue.put_back(turn, Some(hold), after(RETRY_HELD_AFTER))
            }
            _ => self.queue.put_back(turn, Some(hold), after(RETRY_STUCK_AFTER)),
        }
    }

    fn decide(
        &mut self,
        now: Now,
        at: Position,
        turn: Turn,
        verdict: Verdict,
        updates: Vec<Update>,
    ) {
        let op = &self.queue.ops[&turn];
        self.salvage.at_empty_names.remove(&op.id);
        let mut places = self.places_of(&updates);
        places.extend(op.places().cloned().chain(self.place_of(op.file)));
        let sealed = op.content().and_then(|content| self.queue.uploads.sealed(content));
        let is_told_apart = match op.action {
            Action::MoveFolder { .. } => matches!(verdict, Verdict::Committed { .. }),
            ref other => matches!(other, Action::SetAttributes { .. }),
        };
        let takes_lock = op.is_kind(SaveKind::Exclusive)
            || op.placement().flatten().is_some_and(|place| self.is_contested_lock(place));
        if takes_lock && matches!(verdict, Verdict::Committed { .. }) {
            self.await_feed(op.id, at);
        }
        self.await_turns(at.index);
        self.observing(now.wall_ns, places, |drive| {
            // As if the feed had come first: only while it is queued can it be told from a colleague's.
            if is_told_apart {
                drive.apply_updates(now, at.index, updates.clone());
            }
            let Some(mut op) = drive.queue.remove(turn) else { return };
            let landed = match verdict {
                Verdict::Committed { file }
                | Verdict::Conflict { file, .. }
                | Verdict::Kept { file, .. } => file,
                _ => op.file,
            };
            if let (Action::MakeFolder { .. }, Verdict::Committed { .. }) = (&op.action, &verdict) {
                // A merge renames the operations in flight, whose answers are still about the old id.
                if landed == op.file {
                    drive.adopt_folder(now, landed, false);
                } else if drive.nodes.merged_into(landed) != op.file {
                    drive.merge_folder(op.file, landed);
                    drive.adopt_folder(now, landed, true);
                    op.file = landed;
                }
            }
            drive.note_if_duplicate(&op, landed);
            let named: Vec<_> = updates.iter().map(Update::file).collect();
            let emptied = emptied_spots(&op, &updates);
            drive.apply_updates(now, at.index, updates);
            emptied.into_iter().for_each(|spot| drive.mirror.empty(spot, at.index));
            // Programs here have known the folder at that path, even if the hub never had it there.
            if let Some(place) = op.placement().flatten() {
                drive.note_if_displaced(&place.spot(), op.file);
            }
            if let (Action::Clear(seen), Verdict::Conflict { .. } | Verdict::Done) =
                (&op.action, &verdict)
            {
                drive.judge_mut().note_deletion_contested(&seen.at.spot());
            }
            if let (Action::Move { to, is_back: true, .. }, Verdict::Refused(_)) =
                (&op.action, &verdict)
            {
                drive.judge_mut().note_move_refused(now, &to.spot());
            }
            if let (Some(put), Verdict::Committed { file }) = (op.put(), &verdict)
                && put.base.may_follow()
            {
                drive.judge_mut().carry_readers_after_save(*file, &put.at);
            }
            // Its name may have been read while it hid a colleague's later version.
            let shown = op.filling().and_then(|(at, ..)| drive.mirror.at(&at.spot()));
            shown.into_iter().for_each(|file| drive.judge_mut().fall_behind(file));
            // Losing is what a claim is for, and its call asks how that has ended.
            if takes_lock || !matches!(verdict, Verdict::Refused(_)) {
                drive.queue.awaited.note(op.id, Delivery::Recorded);
            }
            if let Verdict::Refused(refusal) = verdict {
                if !drive.mirror.entries.contains_key(&op.file) {
                    drive.tell_if_moved_from_nowhere(now, &op, &refusal);
                }
                if op.changes_project && !takes_lock {
                    drive.note_refused(op.id);
                }
                return drive.refused(now, turn, *op, &refusal);
            }
            drive.make_up_for_missing_saves(turn, &op, &verdict);
            let filled = op.filling().filter(|(.., new)| new.purpose != Purpose::Placeholder);
            if let Some(at) = filled.map(|(at, ..)| at).or(op.placement().flatten())
                && matches!(verdict, Verdict::Committed { .. })
            {
                drive.queue.forget_lost(&at.spot());
            }
            for file in named {
                if !drive.mirror.entries.contains_key(&file) {
                    let released = drive.nodes.node(file);
                    drive.nodes.forget(file);
                    drive.keep_apart(released);
                }
            }
            drive.keep_looks(&op, landed);
            if let Some(content) = sealed.filter(|_| op.put().is_some()) {
                let is_checkpoint =
                    op.put().and_then(|it| it.growth.as_ref()).is_some_and(|it| it.is_growing);
                let saved =
                    crate::Saved { version: op.id, content: crate::Content::Blocks(content) };
                drive.note_committed_database(saved);
                drive.tasks.push_back(Task::Committed { file: landed, content, is_checkpoint });
            }
        });
    }

    /// A file's inode and ctime must not change when its save commits, or tar and git see a change.
    fn keep_looks(&mut self, op: &Op, file: FileId) {
        let is_seen = op.filling().is_some()
            || op.placement().flatten().is_some()
            || matches!(op.action, Action::SetAttributes { .. } | Action::SetFolderAttributes(_));
        let Some(known) = is_seen.then(|| self.mirror.entries.edit(&file)).flatten() else {
            return;
        };
        known.changed_ns = op.changed_ns();
        if let Some((at, _, filling)) = op.filling()
            && known.entry.place().spot() == at.spot()
            && !known.entry.is_folder()
            // Otherwise the node may have gone on to another name, whose verdict came first.
            && self.queue.last_at(&at.spot()).is_none()
            && !self.takes_hubs_node(op, file)
        {
            self.bind_node(filling.node, file);
            self.keep_apart(filling.node);
        }
    }

    /// Samba's share modes go by inode numbers, so two people's mounts must give one file the same.
    fn takes_hubs_node(&self, op: &Op, file: FileId) -> bool {
        op.put().is_some_and(|put| {
            put.base == Base::Nothing
                && file != op.file
                && !op.proof.clients.is_empty()
                && self.drafts.of(put.filling.node).next().is_none()
        })
    }

    /// The hub found a folder of the same name, and `from` is now another id for it.
    pub(crate) fn merge_folder(&mut self, from: FileId, into: FileId) {
        self.nodes.merge(from, into);
        self.queue.follow_alias(from, into);
        self.programs.copy_folder(from, into);
        // It has a listing if it was a folder of its own before the hub was restored.
        if self.mirror.listings.contains_key(&from) {
            self.leave_folder(from);
        }
        let drafts = self.drafts.all.iter().filter(|(_, it)| it.place.folder == from);
        for id in drafts.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.drafts.relink(id, |draft| draft.place.folder = into);
        }
        self.tasks.push_back(Task::Invalidate(Invalidation::Folder(self.nodes.node(from))));
    }

    fn refused(&mut self, now: Now, turn: Turn, op: Op, refusal: &Refusal) {
        let path = op.places().last().map_or_else(|| self.path_of(op.file), |it| self.path_to(it));
        if op.goes_first && matches!(refusal, Refusal::Invalid(_)) {
            self.salvage.folders.too_deep.insert(op.file);
        }
        match &op.action {
            // Losing is what a claim is for.
            _ if op.is_kind(SaveKind::Exclusive) => {}
            Action::Put(Put { backup_of: Some(of), at, .. }) if *refusal == Refusal::Stale => {
                let text = format!(
                    "is not the new backup, which was left out as that name was not free for it; \
                     its content is in the history of {}",
                    of.at.name
                );
                if !self.settings.is_temporary(&at.name) {
                    self.tell(now, path, text);
                }
            }
            // An old copy of this disk can hold either as the ordinary save that it began as, and
            // gets the first verdict. No ordinary save is refused for these reasons.
            Action::Put(_) if matches!(refusal, Refusal::Stale | Refusal::Moved) => {}
            Action::Put(put)
                if put.filling.content == Content::Empty
                    && matches!(refusal, Refusal::NameTaken | Refusal::Forbidden) => {}
            Action::Put(_) => self.keep_here(
                now,
                turn,
                op,
                "refused",
                &format!("was refused by the hub: {refusal}"),
            ),
            // The hub itself tells people of refused moves and of folders that were kept.
            Action::Move { .. } | Action::MoveFolder { .. } => {}
            Action::SetAttributes { patch, .. } if *patch == AttributePatch::ending() => {}
            _ if matches!(refusal, Refusal::NotFound | Refusal::NotEmpty) => {}
            _ => self.tell(now, path, format!("was not changed, as the hub refused: {refusal}")),
        }
    }

    fn answer(&mut self, now: Now, position: Position, turn: Turn, outcome: Outcome) {
        let Some(op) = self.queue.remove(turn) else { return };
        if matches!(outcome, Outcome::Decided { .. }) {
            self.queue.note_answered(&op);
        }
        let Action::Request(change) = op.action else { return };
        if let Outcome::Decided { verdict, updates, .. } = &outcome {
            self.show_updates(now, position.index, updates.clone());
            match (&change, verdict) {
                (Change::Lock { file, .. }, Verdict::Done) if !self.locks.is_held(*file) => {
                    self.await_feed(op.id, position)
                }
                (_, Verdict::Reserved(granted)) => {
                    self.note_reservation(now, (**granted).clone(), position)
                }
                (Change::Release { reservation }, Verdict::Done) => {
                    self.end_reservation(now, *reservation, position)
                }
                (
                    Change::Resolve { .. } | Change::Restore { .. } | Change::Put(_),
                    Verdict::Committed { file },
                ) => {
                    if let Some(place) = self.place_of(*file) {
                        self.judge_mut().note_chosen(
                            &place.spot(),
                            chosen_by(op.id, &change),
                            false,
                        );
                    } else if let Some(spot) = spot_filled_by(op.id, updates) {
                        self.judge_mut().note_chosen(&spot, op.id, true);
                    }
                }
                _ => {}
            }
        }
        self.finish_request(now, op.id, &change, Some(outcome));
    }

    /// Nobody waits for the hub to come back, except that a lock must still be given up, or shared.
    pub(super) fn drop_requests(&mut self, now: Now) {
        for turn in self.queue.requests.clone() {
            let Op { action, drains, .. } = &*self.queue.ops[&turn];
            if !matches!(action, Action::Request(Change::Unlock { .. }))
                && drains.is_none()
                && !(self.online && self.queue.ops[&turn].is_lease())
                && let Some(op) = self.queue.remove(turn)
                && let Action::Request(change) = &op.action
            {
                self.queue.note_unanswered(&op);
                self.finish_request(now, op.id, change, None);
            }
        }
    }

    fn finish_request(&mut self, now: Now, id: OpId, change: &Change, outcome: Option<Outcome>) {
        if change.is_lease() {
            return self.lock_answered(now, id, change, outcome.as_ref());
        }
        if let Change::Release { reservation } = change {
            self.reservations.releasing.remove(reservation);
        }
        self.tasks.extend(outcome.map(|outcome| Task::Answer { request: id, outcome }));
    }
}

/// The versions that it replaces or takes from a name.
fn versions_used_by(op: &Op) -> impl Iterator<Item = OpId> {
    op.put().and_then(|it| it.base.version()).into_iter().chain(op.taken().map(|it| it.version))
}

fn spot_filled_by(op: OpId, updates: &[Update]) -> Option<Spot> {
    updates.iter().find_map(|it| match it {
        Update::Present(entry) if entry.made_by == op && !entry.is_folder() => {
            Some(entry.place().spot())
        }
        _ => None,
    })
}

/// The version that a resolve or a restore leaves current.
fn chosen_by(id: OpId, change: &Change) -> OpId {
    match change {
        Change::Resolve { keep: Keep::Side(side), .. } => *side,
        Change::Resolve { current, .. } => *current,
        _ => id,
    }
}

/// A reply names only the last file to leave each name, and an earlier one must not show there.
fn emptied_spots(op: &Op, updates: &[Update]) -> Vec<Spot> {
    let is_filled = |spot: &Spot| {
        updates
            .iter()
            .any(|it| matches!(it, Update::Present(entry) if entry.place().spot() == *spot))
    };
    let spots = op.places().filter(|_| op.filling().is_some() || op.taken().is_some());
    spots.map(Place::spot).filter(|spot| !is_filled(spot)).collect()
}
