//! Sending the queue, and taking in the hub's verdicts.

use std::time::Duration;

use rushes_format::{FileRef, Receipt};
use rushes_ledger::{
    Attributes, Change, FileId, Hold, Name, OpId, Outcome, Place, Position, Refusal, SaveKind,
    Submission, Update, Verdict,
};

use crate::state::Slot;
use crate::state::queue::{Action, Op, Turn};
use crate::{Content, Drive, Invalidation, Now, Source, Task};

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
    pub fn poll_batch(&mut self, now: Now) -> Vec<Submission> {
        if self.online { self.queue.take_batch(now.steady) } else { Vec::new() }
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
        for (id, outcome) in outcomes {
            let Some(turn) = self.queue.turn_of(id) else { continue };
            match outcome {
                outcome if self.queue.ops[&turn].is_request() => {
                    self.answer(now, position, turn, outcome)
                }
                Outcome::Held(hold) if self.in_flight(id).is_some() => self.hold(now, turn, hold),
                Outcome::Held(_) => {}
                Outcome::Decided { verdict, updates } => {
                    self.decide(now, position, turn, verdict, updates)
                }
            }
        }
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
                if let Some(content) = self.queue.ops[&turn].save().map(|it| it.content.clone()) {
                    self.queue.uploads.void(&content);
                }
                self.queue.put_back(turn, None, after(RETRY_HELD_AFTER));
            }
            Hold::UnknownFolder(folder) => {
                self.remake_folder(now, *folder);
                self.queue.put_back(turn, None, after(RETRY_HELD_AFTER));
            }
            Hold::Reserved(by) => {
                // If its end has been heard already, or its start has not, no news will come.
                let is_followed = self.reservations.active.contains_key(&by.id);
                let wait = if is_followed { RETRY_STUCK_AFTER } else { RETRY_HELD_AFTER };
                self.queue.put_back(turn, Some(hold), after(wait));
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
        let mut places = self.places_of(&updates);
        places.extend(op.places().cloned().chain(self.place_of(op.file)));
        let sealed = op.save().and_then(|save| self.queue.uploads.sealed(&save.content));
        if op.is_kind(SaveKind::Exclusive) && matches!(verdict, Verdict::Committed { .. }) {
            self.await_feed(op.id, at);
        }
        self.observing(now.wall_ns, places, |drive| {
            let Some(mut op) = drive.queue.remove(turn) else { return };
            let landed = match verdict {
                Verdict::Committed { file } | Verdict::Conflict { file, .. } => file,
                _ => op.file,
            };
            // A save that went to its name's successor leaves the old file a file of its own.
            let lives_on =
                updates.iter().any(|it| matches!(it, Update::Present(it) if it.id == op.file));
            // A merge renames the operations in flight, whose answers are still about the old file.
            let may_merge = matches!(op.action, Action::Save(_) | Action::MakeFolder { .. })
                && drive.nodes.merged_into(landed) != op.file
                && updates.iter().any(|it| it.file() == op.file);
            if landed != op.file && !lives_on && may_merge {
                drive.merge(op.file, landed);
                op.places().for_each(|place| drive.merge_predecessor(place, op.file, landed));
            } else if matches!(
                (&op.action, &verdict),
                (Action::MakeFolder { .. }, Verdict::Committed { .. })
            ) {
                drive.adopt_folder(now, landed);
            }
            drive.apply_updates(now, at.index, updates);
            if let Verdict::Refused(refusal) = verdict {
                return drive.refused(now, *op, &refusal);
            }
            // The file's ctime must not move when its save commits, or tar and git see a change.
            if let Some(known) = drive.mirror.entries.edit(&op.file).filter(|_| op.is_visible()) {
                known.changed_ns = op.queued_ns;
            } else if matches!(op.action, Action::Delete { .. })
                && drive.queue.last_of(op.file).is_none()
            {
                drive.nodes.forget(op.file);
            }
            if let (Action::Save(save), Some(content)) = (&mut op.action, sealed) {
                save.content = Content::Blocks(content);
                drive.tasks.push_back(Task::Committed { file: landed, content });
            }
            if !matches!(op.save().map(|save| &save.content), Some(Content::Staged { .. })) {
                drive.queue.remember(turn, op, now.wall());
            }
        });
    }

    /// The hub found a folder of the same name, or a file, and `from` is now another name for it.
    fn merge(&mut self, from: FileId, into: FileId) {
        self.nodes.merge(from, into);
        self.queue.follow_alias(from, into);
        self.bases.merge_folder(from, into);
        let drafts = self.drafts.all.iter();
        let affected = drafts.filter(|(_, it)| it.file == from || it.place.folder == from);
        for id in affected.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.drafts.relink(id, |draft| {
                let ids = [&mut draft.file, &mut draft.place.folder];
                ids.into_iter().filter(|id| **id == from).for_each(|id| *id = into);
            });
        }
        self.tasks.push_back(Task::Invalidate(Invalidation::Folder(self.nodes.node(from))));
    }

    fn refused(&mut self, now: Now, op: Op, refusal: &Refusal) {
        let path = op.places().last().map_or_else(|| self.path_of(op.file), |it| self.path_to(it));
        match &op.action {
            // Losing is what these are for.
            Action::Save(save)
                if matches!(save.kind, Some(SaveKind::Backup | SaveKind::Exclusive)) => {}
            // An old copy of this disk can hold either as the ordinary save that it began as, and
            // gets the first verdict. No ordinary save is refused for these reasons.
            Action::Save(_) if matches!(refusal, Refusal::Stale | Refusal::Moved) => {}
            Action::Save(save)
                if save.content == Content::Empty
                    && matches!(refusal, Refusal::NameTaken | Refusal::Forbidden) => {}
            Action::Save(_) => {
                self.keep_here(now, op, "refused", &format!("was refused by the hub: {refusal}"))
            }
            // The hub itself tells people of refused moves and of folders that were kept.
            Action::Rename { to, .. } => self.withdraw_removals_at(op.file, to),
            _ if matches!(refusal, Refusal::NotFound | Refusal::NotEmpty) => {}
            _ => self.tell(now, path, format!("was not changed: {refusal}")),
        }
    }

    /// The file never got to `place`. Deleting it there, or replacing it with a newer backup, was
    /// meant for a backup, and must not follow the id to the file that people work on.
    fn withdraw_removals_at(&mut self, file: FileId, place: &Place) {
        let slot = Slot::of(place);
        for turn in self.queue.index.names.all(&slot).collect::<Vec<_>>() {
            let op = &self.queue.ops[&turn];
            let is_deletion = matches!(op.action, Action::Delete { version: Some(_), .. });
            if op.file == file && (is_deletion || op.is_kind(SaveKind::Backup)) {
                self.queue.remove(turn);
            }
        }
    }

    fn answer(&mut self, now: Now, position: Position, turn: Turn, outcome: Outcome) {
        let Some(op) = self.queue.remove(turn) else { return };
        let Action::Request(change) = op.action else { return };
        if let Outcome::Decided { verdict, updates } = &outcome {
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
                // Whoever chose this version knows of it, but a program with the file loaded does not.
                (Change::Resolve { .. } | Change::Restore { .. }, Verdict::Committed { file }) => {
                    if let Some(slot) = self.place_of(*file).as_ref().map(Slot::of) {
                        self.bases.update(&slot, |memory| memory.forget_users());
                    }
                }
                _ => {}
            }
        }
        self.finish_request(now, op.id, &change, Some(outcome));
    }

    /// Nobody waits for the hub to come back, except that a lock must still be given up.
    pub(super) fn drop_requests(&mut self, now: Now) {
        for turn in self.queue.requests.clone() {
            if !matches!(self.queue.ops[&turn].action, Action::Request(Change::Unlock { .. }))
                && let Some(op) = self.queue.remove(turn)
                && let Action::Request(change) = &op.action
            {
                self.finish_request(now, op.id, change, None);
            }
        }
    }

    fn finish_request(&mut self, now: Now, id: OpId, change: &Change, outcome: Option<Outcome>) {
        if let Change::Lock { .. } | Change::Unlock { .. } | Change::RenewLocks { .. } = change {
            return self.lock_answered(now, id, change, outcome.as_ref());
        }
        if let Change::Release { reservation } = change {
            self.reservations.releasing.remove(reservation);
        }
        self.tasks.extend(outcome.map(|outcome| Task::Answer { request: id, outcome }));
    }

    /// Listing again is about to remove the folders that the hub has forgotten, and their names
    /// are needed to make them again.
    pub(super) fn remember_folder_places(&mut self) {
        let folders = self.mirror.entries.values().map(|it| &it.entry).filter(|it| it.is_folder());
        self.listings.former_places = folders.map(|entry| (entry.id, entry.place())).collect();
    }

    fn remake_folder(&mut self, now: Now, folder: FileId) {
        if self.queue.making(folder).is_some() {
            return;
        }
        let place =
            self.place_of(folder).or_else(|| self.listings.former_places.get(&folder).cloned());
        let place = place.unwrap_or_else(|| Place {
            folder: FileId::ROOT,
            name: Name::new(format!("recovered {folder}")).expect("a valid name"),
        });
        let attributes =
            Attributes { mode: 0o755, modified_ns: now.wall_ns, ..Attributes::default() };
        let op = self.new_op(now, folder, Action::MakeFolder { place: place.clone(), attributes });
        let op = Op { goes_first: true, ..op };
        self.observing(now.wall_ns, vec![place], |drive| drive.queue.push(op));
    }
}
