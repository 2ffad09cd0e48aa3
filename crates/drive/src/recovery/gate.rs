//! Keeps new work behind the lost changes that it was built on.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use rushes_ledger::limits::MAX_SUBMISSIONS;
use rushes_ledger::{Age, FileId, Hold, OpId, Patience, Spot, Submission, Time, Update};
use serde::{Deserialize, Serialize};

use crate::state::queue::{Op, Turn};
use crate::state::table::Table;
use crate::{Drive, Now, Row, StoredRows};

/// Most waits end with some news, and this is for those that end with time.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Later ones cannot have been on their way yet.
const MAX_UNANSWERED_AT_A_NAME: usize = 4 * MAX_SUBMISSIONS;

/// What had been seen when an operation was first sent.
#[derive(Serialize, Deserialize)]
struct Met {
    /// The files at its names.
    files: Vec<(FileId, Age)>,
    /// A log index that includes every file's leaving them.
    index: u64,
}

/// The queued operations that the hub may have decided. Most are answered before anything else is
/// heard, so they are written only together with news that may be their own effect.
#[derive(Default)]
pub(super) struct Unanswered {
    unwritten: BTreeMap<OpId, Met>,
    written: Table<b'U', OpId, Met>,
    has_news: bool,
    /// The names of those from before the start, until the first news of each.
    inherited: BTreeSet<Spot>,
}

impl Unanswered {
    pub fn load(disk: &dyn StoredRows) -> io::Result<Self> {
        let mut unanswered = Self::default();
        unanswered.written.load(disk)?;
        Ok(unanswered)
    }

    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        if std::mem::take(&mut self.has_news) {
            for (id, met) in std::mem::take(&mut self.unwritten) {
                self.written.insert(id, met);
            }
        }
        self.written.take_rows(out);
    }

    pub fn remove(&mut self, id: OpId) {
        self.unwritten.remove(&id);
        self.written.remove(&id);
    }

    fn get(&self, id: OpId) -> Option<&Met> {
        self.unwritten.get(&id).or_else(|| self.written.get(&id))
    }
}

enum Obstacle {
    /// This machine's own changes are going again.
    Resending,
    /// Only a listing shows what the hub lacks in this folder.
    Unlisted(FileId),
    /// With the states of files that it was built on.
    Lost(Vec<(FileId, Age)>),
    Held(Hold),
}

impl Drive {
    /// Puts back the operations of `batch` that must wait, and those that follow them.
    pub(crate) fn let_through(&mut self, now: Now, mut batch: Vec<Submission>) -> Vec<Submission> {
        if !self.recovery.doubts.is_empty() || !self.recovery.resending.is_over() {
            self.hold_back(now, &mut batch);
        }
        for id in batch.iter().map(|submission| submission.operation.id) {
            let turn = self.queue.turn_of(id).expect("it was just taken");
            match self.queue.ops[&turn].is_request() {
                true => self.remember_request(turn),
                false => self.note_met(turn, self.standing.position.index),
            }
        }
        self.with_former_ids(batch)
    }

    fn note_met(&mut self, turn: Turn, index: u64) {
        let op = &self.queue.ops[&turn];
        if self.recovery.unanswered.get(op.id).is_none() {
            let files = op.places().filter_map(|it| self.mirror.entry(self.mirror.at(&it.spot())?));
            let files = files.map(|entry| (entry.id, entry.age())).collect();
            self.recovery.unanswered.unwritten.insert(op.id, Met { files, index });
        }
    }

    /// Call it before the mirror takes the `updates` of `index`. A crash loses what an operation had
    /// met only if no news has come since, so the mirror still has that.
    pub(super) fn note_met_before(&mut self, index: u64, updates: &[Update]) {
        if self.recovery.unanswered.inherited.is_empty() {
            return;
        }
        let new = updates.iter().filter_map(|update| match update {
            Update::Present(entry) => Some(&**entry),
            Update::Absent { .. } => None,
        });
        let old = updates.iter().filter_map(|it| self.mirror.entry(it.file()));
        let inherited = &mut self.recovery.unanswered.inherited;
        let spots = old.chain(new).filter_map(|it| inherited.take(&it.place().spot()));
        for spot in Vec::from_iter(spots) {
            let turns = self.queue.index.names.all(&spot).take(MAX_UNANSWERED_AT_A_NAME);
            for turn in Vec::from_iter(turns) {
                let op = &self.queue.ops[&turn];
                if !(op.progress.never_sent || op.is_local() || op.is_request()) {
                    self.note_met(turn, index.saturating_sub(1));
                }
            }
        }
    }

    /// The last run may have sent anything that is queued at the start.
    pub(crate) fn inherit_queue(&mut self) {
        let places = self.queue.ops.values().flat_map(|op| op.places());
        self.recovery.unanswered.inherited = places.map(|it| it.spot()).collect();
    }

    fn hold_back(&mut self, now: Now, batch: &mut Vec<Submission>) {
        batch.retain(|submission| {
            let turn = self.queue.turn_of(submission.operation.id).expect("it was just taken");
            let mut earlier = submission.after.iter().filter_map(|it| self.queue.turn_of(*it));
            if earlier.any(|it| !self.queue.ops[&it].progress.in_flight) {
                self.queue.put_back(turn, None, None);
                return false;
            }
            let hold = match self.obstacle(now, &self.queue.ops[&turn]) {
                None => return true,
                Some(Obstacle::Resending) => None,
                Some(Obstacle::Unlisted(folder)) => {
                    self.list_again(folder);
                    self.recovery
                        .doubts
                        .files
                        .contains_key(&folder)
                        .then(|| self.awaiting(now))
                        .flatten()
                }
                Some(Obstacle::Lost(states)) => {
                    for (file, age) in states {
                        if self.recovery.doubts.await_earlier(file, age) {
                            self.recall_soon(now);
                        }
                    }
                    self.awaiting(now)
                }
                Some(Obstacle::Held(hold)) => Some(hold),
            };
            self.queue.put_back(turn, hold, Some(now.steady + RETRY_AFTER));
            self.recovery.gated.insert(turn);
            false
        });
    }

    /// A command goes by what the hub has, which would then be older than what is shown here.
    pub(crate) fn awaits_lost_change(&self, file: FileId) -> bool {
        self.recovery.doubts.files.contains_key(&file)
    }

    fn awaiting(&self, now: Now) -> Option<Hold> {
        self.has_waited_long(now).then(|| Hold::Awaits("its author".into()))
    }

    pub(super) fn reopen_gate(&mut self) {
        std::mem::take(&mut self.recovery.gated).into_iter().for_each(|it| self.queue.hasten(it));
    }

    fn obstacle(&self, now: Now, op: &Op) -> Option<Obstacle> {
        let (doubts, resending) = (&self.recovery.doubts, &self.recovery.resending);
        // A request names what it is built on, and is refused if the hub lacks that.
        if op.is_request() || op.goes_first {
            return None;
        }
        if resending.is_moving() {
            return Some(Obstacle::Resending);
        }
        let is_patient = match self.patience(now) {
            Patience::Everyone => true,
            Patience::ThoseBack => !resending.is_over(),
            Patience::Nobody => false,
        };
        let own_folder = self.mirror.entry(op.file).map(|entry| entry.parent);
        let is_unlisted = |folder: &FileId| {
            doubts.folders.contains_key(folder)
                && (is_patient || !doubts.files.contains_key(folder))
        };
        let spots = || op.places().map(|it| it.spot()).chain(op.replaced_spot());
        let met = self.recovery.unanswered.get(op.id);
        let moves = || {
            let all = spots().filter_map(|spot| self.recovery.moves.last_from(&spot));
            all.filter(|it| met.is_none_or(|met| it.left_by <= met.index))
        };
        let moved_to = moves().filter_map(|it| Some(self.mirror.entry(it.file)?.parent));
        let mut folders = op.places().map(|it| it.folder).chain(own_folder).chain(moved_to);
        if let Some(folder) = folders.find(is_unlisted) {
            return Some(Obstacle::Unlisted(folder));
        }
        let is_over_it = |scope: &FileId| op.ancestors.contains(scope) || op.file == *scope;
        if let Some(reservation) = self.lost_reservations().find(|it| is_over_it(&it.scope)) {
            return Some(Obstacle::Held(Hold::Reserved(Box::new(reservation.clone()))));
        }
        let states = moves().map(|it| (it.file, it.age));
        let states = states.chain(met.iter().flat_map(|met| met.files.iter().copied()));
        let lacking = Vec::from_iter(states.filter(|(file, age)| doubts.lacks(*file, *age)));
        let marks_work = |made_by| {
            op.marker.is_some() && spots().any(|it| resending.has_work_in(it.folder, made_by))
        };
        let is_built_on_lost =
            op.reservation.is_some_and(|id| doubts.reservations.contains_key(&id))
                || spots().any(|spot| resending.has_work_at(&spot))
                || !lacking.is_empty()
                || match met {
                    // What has been seen there since may be its own effect, or wait for it.
                    Some(met) => {
                        let made = Now { wall_ns: op.queued_ns, ..now }.wall();
                        let had_left = |file| met.files.iter().all(|it| it.0 != file);
                        spots().any(|spot| doubts.moving_from(&spot).any(had_left))
                            || spots().any(|spot| doubts.awaits_departure(&spot, met.index))
                            || marks_work(made)
                    }
                    None => {
                        doubts.files.contains_key(&op.file)
                            || spots().any(|spot| doubts.awaits_at(&spot))
                            || spots().any(|spot| doubts.moving_from(&spot).next().is_some())
                            || marks_work(Time::NEVER)
                    }
                };
        (is_patient && is_built_on_lost).then_some(Obstacle::Lost(lacking))
    }
}
