//! Asking the hub what has become of the things in doubt. The same question takes this machine's own
//! reservations back.

use std::collections::BTreeMap;
use std::time::Duration;

use rushes_ledger::limits::MAX_LISTED_IDS;
use rushes_ledger::{
    Change, DrivePath, Fate, FileId, OpId, Operation, Outcome, Patience, Place, Position,
    Recollection, ReservationId, Submission, Verdict,
};

use crate::{Drive, Now};

const MIN_INTERVAL: Duration = Duration::from_millis(200);
const MAX_INTERVAL: Duration = Duration::from_secs(60);

/// The questions go in rounds, each through all that is in doubt.
#[derive(Default)]
pub(super) struct Recalling {
    asked: Option<(OpId, Vec<Recollection>)>,
    rest_of_round: Vec<Recollection>,
    is_due: bool,
    due: Option<Duration>,
    interval: Duration,
    /// Someone waits for the next round, or for this one.
    is_next_awaited: bool,
    is_awaited: bool,
}

impl Recalling {
    pub fn is_ready(&self) -> bool {
        self.asked.is_none() && (self.is_due || !self.rest_of_round.is_empty())
    }

    pub fn is_asking(&self, id: OpId) -> bool {
        self.asked.as_ref().is_some_and(|(asked, _)| *asked == id)
    }

    pub fn due(&self) -> Option<Duration> {
        self.due
    }

    pub fn run_timer(&mut self, now: Duration) {
        self.is_due |= self.due.take_if(|time| *time <= now).is_some();
    }

    fn schedule(&mut self, time: Duration) {
        self.due = Some(self.due.map_or(time, |it| it.min(time)));
    }
}

impl Drive {
    fn has_questions(&self) -> bool {
        let doubts = &self.recovery.doubts;
        !doubts.files.is_empty()
            || !doubts.reservations.is_empty()
            || self.recovery.commits.forgotten_in_doubt().is_some()
            || self.dropped_requests().chain(self.recovery.commits.doubtful()).next().is_some()
    }

    /// Commands that failed here for want of an answer. One that the hub never had must not be
    /// carried out by a later restore.
    fn dropped_requests(&self) -> impl Iterator<Item = OpId> {
        self.recovery.commits.provisional().filter(|id| self.queue.turn_of(*id).is_none())
    }

    pub(super) fn recall_now(&mut self) {
        if self.has_questions() {
            let recalling = &mut self.recovery.recalling;
            (recalling.is_due, recalling.is_next_awaited) = (true, true);
            recalling.interval = MIN_INTERVAL;
        }
    }

    pub(crate) fn recall_soon(&mut self, now: Now) {
        if self.has_questions() {
            self.recovery.recalling.interval = MIN_INTERVAL;
            self.recovery.recalling.schedule(now.steady + MIN_INTERVAL);
        }
    }

    /// Until the answer, the view may keep what has simply changed while this machine was away.
    pub(crate) fn is_recalling(&self) -> bool {
        let recalling = &self.recovery.recalling;
        self.online && (recalling.is_awaited || recalling.is_next_awaited)
    }

    fn questions(&self) -> Vec<Recollection> {
        let doubts = &self.recovery.doubts;
        let files = doubts.files.iter().map(|(&file, seen)| match seen.has_left {
            true => Recollection::Departure { file, age: seen.age, from: seen.place.clone() },
            false => Recollection::File { file, age: seen.age, versions: seen.versions },
        });
        let earlier = doubts.earlier.iter().flat_map(|(&file, all)| {
            let ages = all.iter().filter(|(_, is_back)| !is_back);
            ages.map(move |&(age, _)| Recollection::File { file, age, versions: 0 })
        });
        let reservations =
            doubts.reservations.keys().filter_map(|it| self.reservations.active.get(it));
        let reservations = reservations.map(|it| Recollection::Reservation {
            id: it.id,
            scope: it.scope,
            ancestors: it.ancestors.clone(),
            granted: it.granted,
            until: it.until,
            holder: it.holder.machine,
            seal: it.seal,
        });
        let commands = self.dropped_requests().map(|it| self.recovery.commits.question_about(it));
        let commands = commands.chain(self.recovery.commits.doubtful_questions());
        let forgotten = self.recovery.commits.forgotten_in_doubt().map(Recollection::Operation);
        // They are asked from the end.
        let own = commands.chain(forgotten);
        files.chain(earlier).chain(own).chain(reservations).collect()
    }

    pub(super) fn take_recall(&mut self, now: Now) -> Option<Submission> {
        if !self.recovery.recalling.is_ready() {
            return None;
        }
        if self.recovery.recalling.rest_of_round.is_empty() {
            let questions = self.questions();
            let recalling = &mut self.recovery.recalling;
            recalling.is_awaited =
                std::mem::take(&mut recalling.is_next_awaited) && !questions.is_empty();
            (recalling.is_due, recalling.due, recalling.rest_of_round) = (false, None, questions);
        }
        let rest = &mut self.recovery.recalling.rest_of_round;
        let asked = rest.split_off(rest.len().saturating_sub(MAX_LISTED_IDS));
        if asked.is_empty() {
            return None;
        }
        let (id, change) = (self.new_op_id(), Change::Recall(asked.clone()));
        self.recovery.recalling.asked = Some((id, asked));
        Some(Operation { id, reservation: None, made: now.wall(), change }.into())
    }

    pub(super) fn recalled(&mut self, now: Now, answer: Option<(Position, Outcome)>) {
        let recalling = &mut self.recovery.recalling;
        let Some((_, asked)) = recalling.asked.take() else { return };
        match answer {
            Some((at, Outcome::Decided { verdict: Verdict::Recalled(fates), .. })) => {
                self.take_fates(now, at, asked.into_iter().zip(fates))
            }
            _ => recalling.rest_of_round.clear(),
        }
        let (has_questions, recalling) = (self.has_questions(), &mut self.recovery.recalling);
        if recalling.rest_of_round.is_empty() {
            recalling.is_awaited = false;
            recalling.interval = (recalling.interval * 2).clamp(MIN_INTERVAL, MAX_INTERVAL);
            if has_questions {
                recalling.schedule(now.steady + recalling.interval);
            }
        }
    }

    fn take_fates(
        &mut self,
        now: Now,
        at: Position,
        fates: impl Iterator<Item = (Recollection, Fate)>,
    ) {
        let (mut missing, awaited) = (BTreeMap::new(), self.recovery.doubts.files.len());
        // It may be for a machine that the hub has forgotten, and so does not count as away.
        let is_patient =
            self.patience(now) < Patience::Nobody || self.recovery.resending.is_moving();
        for (recollection, fate) in fates {
            match (recollection, fate) {
                // The hub has lost history, though none that this machine had seen.
                (Recollection::Dropped { op, .. }, Fate::Missing | Fate::Wanted) => {
                    self.recovery.commits.doubt(op);
                    self.recovery.waiting_since = Some(now.steady);
                    self.recall_now();
                }
                (
                    Recollection::Command(id)
                    | Recollection::Choice { op: id, .. }
                    | Recollection::Dropped { op: id, .. },
                    _,
                ) => self.settle_command(at, id, fate, is_patient),
                (Recollection::File { file, age, .. }, _)
                    if !self.recovery.doubts.is_last_seen(file, age) =>
                {
                    if fate != Fate::Missing {
                        self.recovery.doubts.note_earlier_back(file, age);
                        self.reopen_gate();
                    }
                }
                (Recollection::Departure { file, .. }, Fate::Unclaimed) if !is_patient => {
                    self.settle_file(now, at, file, Fate::Over)
                }
                (
                    Recollection::File { file, .. } | Recollection::Departure { file, .. },
                    Fate::Missing | Fate::Unclaimed,
                ) if self.has_waited_long(now) => {
                    if self.recovery.doubts.files.get(&file).is_some_and(|it| !it.is_told)
                        && let Some(seen) = self.recovery.doubts.files.edit(&file)
                    {
                        seen.is_told = true;
                        let kind = (seen.place.folder, seen.has_left);
                        missing.entry(kind).or_insert((seen.place.clone(), 0)).1 += 1;
                    }
                }
                (_, Fate::Missing | Fate::Unclaimed) => {}
                (Recollection::File { file, .. } | Recollection::Departure { file, .. }, _) => {
                    self.settle_file(now, at, file, fate)
                }
                (Recollection::Reservation { id, .. }, _) => {
                    self.settle_reservation(now, at, id, fate)
                }
                (Recollection::Operation(id), _) => {
                    if self.recovery.commits.forgotten_in_doubt() == Some(id) {
                        self.settle_forgotten(now, fate)
                    }
                }
            }
        }
        for ((_, has_left), (place, count)) in missing {
            self.tell_missing(now, &place, has_left, count);
        }
        if self.recovery.doubts.files.len() < awaited {
            self.recovery.stirred_at = now.steady;
            self.reopen_gate();
        }
        self.list_disbelieved();
    }

    fn settle_command(&mut self, at: Position, id: OpId, fate: Fate, is_patient: bool) {
        let commits = &mut self.recovery.commits;
        match fate {
            _ if !commits.is_doubtful(id) => {
                commits.settle_provisional(id, (fate == Fate::Back).then_some(at.index))
            }
            Fate::Back | Fate::Wanted => {
                commits.confirm_doubtful(id);
                self.restart_resending();
            }
            Fate::Missing if is_patient => {}
            _ => commits.withdraw_doubtful(id, at.index),
        }
    }

    fn settle_file(&mut self, now: Now, at: Position, file: FileId, fate: Fate) {
        let doubts = &mut self.recovery.doubts;
        let Some(seen) = doubts.stop_awaiting(file) else { return };
        if doubts.folders.contains_key(&file) {
            doubts.explained.insert(file);
        }
        // A listing from before this answer may still be on its way, so another must follow.
        if let Some(entry) = self.mirror.entry(file).filter(|_| !seen.has_left).cloned() {
            doubts.disbelieved.insert(entry.parent);
            doubts.settled_at.insert(file, at.index);
            self.mirror.present(entry, at.index.saturating_sub(1), None);
        }
        if fate == Fate::Back {
            // The hub has it, so if it goes now, somebody has deleted it.
            doubts.let_go.remove(&file);
        } else {
            doubts.forget_departure(file);
            let text = "may have gone back in time: its last change was lost with the hub's \
                        history, and has not come back as it was";
            self.tell(now, self.path_to(&seen.place), text);
        }
    }

    fn tell_missing(&mut self, now: Now, place: &Place, has_left: bool, count: usize) {
        let others =
            if count > 1 { format!(", like {} more beside it,", count - 1) } else { String::new() };
        let text = match has_left {
            true => format!(
                "is hidden{others} as it was deleted before the hub lost history. The workstation \
                 that deleted it is not back; if it is gone for good, run `rushes admin give-up`"
            ),
            false => format!(
                "is shown{others} as it was before the hub lost history. The workstation that changed \
                 it is not back; if it is gone for good, copy the file and run `rushes admin give-up`"
            ),
        };
        self.tell(now, self.path_to(place), text);
    }

    fn settle_reservation(&mut self, now: Now, at: Position, id: ReservationId, fate: Fate) {
        if self.recovery.doubts.reservations.remove(&id).is_some() {
            match self.reservations.active.get(&id).filter(|_| fate == Fate::Back).cloned() {
                Some(reservation) => self.reservations.grant(reservation, at.index),
                None => self.end_reservation(now, id, at),
            }
            self.reopen_gate();
        }
    }

    fn settle_forgotten(&mut self, now: Now, fate: Fate) {
        self.recovery.commits.settle_forgotten();
        if fate == Fate::Over {
            let first = self.recovery.commits.oldest();
            let time = first.map_or(now.wall(), |it| it.submission.operation.made);
            let text = format!(
                "has lost changes made here before {time}, which cannot be sent again: they were \
                 forgotten once a backup had them, and the hub has gone back to before that. Tell \
                 an administrator, who can restore the later backup for a week"
            );
            self.tell(now, DrivePath::default(), text);
        }
    }
}
