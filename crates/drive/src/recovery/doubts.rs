//! What this workstation has seen that the hub may no longer have. All of it survives a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use rushes_ledger::{Age, Entry, FileId, Place, ReservationId, Spot};
use serde::{Deserialize, Serialize};

use crate::state::table::Table;
use crate::{Row, StoredRows};

/// Kept even when the newest backup has them, as an earlier one may be restored.
const MIN_DEPARTURES: usize = 65_536;
/// A step holds the drive's lock, so it must be too short for playback to notice.
const DEPARTURES_PER_STEP: usize = 1024;

/// The last that was seen of a file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Sighting {
    pub age: Age,
    pub place: Place,
    /// It was then deleted, or moved out of sight.
    pub has_left: bool,
    /// Its user has been told that it is not back.
    pub is_told: bool,
    /// The highest number that it showed in its history.
    #[serde(default)]
    pub versions: u64,
    /// A log index that includes its leaving.
    #[serde(default)]
    pub left_by: u64,
}

impl Sighting {
    pub fn of(entry: &Entry) -> Self {
        let versions = entry.sides.iter().map(|side| side.version).fold(entry.version, u64::max);
        Self {
            age: entry.age(),
            place: entry.place(),
            has_left: false,
            is_told: false,
            versions,
            left_by: 0,
        }
    }

    pub fn is_ahead_of(&self, entry: &Entry) -> bool {
        let is_unchanged = !entry.age().is_later(self.age) && entry.place() == self.place;
        entry.age().may_be_behind(self.age) || (self.has_left && is_unchanged)
    }
}

#[derive(Default)]
pub(super) struct Doubts {
    /// Folders that the hub has not listed since it lost history.
    pub folders: Table<b'u', FileId, ()>,
    /// Files that the hub has contradicted.
    pub files: Table<b'w', FileId, Sighting>,
    spots: BTreeSet<(Spot, FileId)>,
    /// How far the hub has got with them, as last heard.
    pub at_hub: BTreeMap<FileId, Age>,
    /// Earlier states of them that queued operations wait for, each with whether the hub has said
    /// that it is back. The last state may be such an operation's own effect, and times cannot tell.
    pub earlier: BTreeMap<FileId, Vec<(Age, bool)>>,
    /// The names that the hub has had them at, and that they were seen to have left for others.
    pub left_at_hub: BTreeSet<(Spot, FileId)>,
    /// Those of the active ones that the hub has not confirmed since.
    pub reservations: Table<b'v', ReservationId, ()>,
    /// Kept until a backup covers them, each with its number in the order.
    pub departures: Table<b'g', FileId, (u64, Sighting)>,
    departure_order: BTreeMap<u64, FileId>,
    /// Files of the mirror that are no longer awaited. If they go now, nobody need have deleted them.
    pub let_go: BTreeSet<FileId>,
    /// Folders of which the hub has said something that was not believed.
    pub disbelieved: BTreeSet<FileId>,
    /// Names where the hub has had a file on its way to this machine's later change.
    pub ignored: BTreeSet<Spot>,
    /// The log index of the answer that ended each wait. The mirror takes no older news of the file.
    pub settled_at: BTreeMap<FileId, u64>,
    /// A wait has ended since those were last listed.
    pub has_settled: bool,
    /// Folders in doubt whose own fate is known, so that the hub's word on them counts.
    pub explained: BTreeSet<FileId>,
}

impl Doubts {
    pub fn load(disk: &dyn StoredRows) -> io::Result<Self> {
        let mut doubts = Self::default();
        doubts.folders.load(disk)?;
        doubts.files.load(disk)?;
        doubts.reservations.load(disk)?;
        doubts.departures.load(disk)?;
        doubts.spots = doubts.files.iter().map(|(file, it)| (it.place.spot(), *file)).collect();
        doubts.departure_order = doubts.departures.iter().map(|(file, it)| (it.0, *file)).collect();
        Ok(doubts)
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.folders.take_rows(out);
        self.files.take_rows(out);
        self.reservations.take_rows(out);
        self.departures.take_rows(out);
    }

    pub fn is_empty(&self) -> bool {
        self.folders.is_empty() && self.files.is_empty() && self.reservations.is_empty()
    }

    /// Returns whether it was not awaited yet.
    pub fn await_file(&mut self, file: FileId, seen: Sighting) -> bool {
        let is_new = !self.files.contains_key(&file);
        if is_new {
            self.spots.insert((seen.place.spot(), file));
            self.files.insert(file, seen);
        }
        is_new
    }

    pub fn stop_awaiting(&mut self, file: FileId) -> Option<Sighting> {
        let seen = self.files.remove(&file)?;
        self.at_hub.remove(&file);
        self.earlier.remove(&file);
        if self.files.is_empty() {
            self.left_at_hub.clear();
        }
        // A listing that is on its way may be from before the file came back.
        self.disbelieved.insert(seen.place.folder);
        self.has_settled = true;
        self.let_go.extend((!seen.has_left).then_some(file));
        self.spots.remove(&(seen.place.spot(), file));
        Some(seen)
    }

    /// Whether the hub may not have the file as far as `age`.
    pub fn lacks(&self, file: FileId, age: Age) -> bool {
        self.files.contains_key(&file)
            && self.at_hub.get(&file).is_none_or(|it| it.may_be_behind(age))
            && self.earlier.get(&file).is_none_or(|all| !all.contains(&(age, true)))
    }

    /// Whether the question about the file itself is about `age`.
    pub fn is_last_seen(&self, file: FileId, age: Age) -> bool {
        self.files.get(&file).is_some_and(|it| !it.has_left && it.age == age)
    }

    /// Returns whether that is a new question for the hub.
    pub fn await_earlier(&mut self, file: FileId, age: Age) -> bool {
        if !self.lacks(file, age) || self.is_last_seen(file, age) {
            return false;
        }
        let all = self.earlier.entry(file).or_default();
        let is_new = !all.contains(&(age, false));
        all.extend(is_new.then_some((age, false)));
        is_new
    }

    pub fn note_earlier_back(&mut self, file: FileId, age: Age) {
        let all = self.earlier.get_mut(&file).into_iter().flatten();
        all.filter(|it| it.0 == age).for_each(|it| it.1 = true);
    }

    pub fn awaits_at(&self, spot: &Spot) -> bool {
        let next = self.spots.range((spot.clone(), FileId::ROOT)..).next();
        next.is_some_and(|(next, _)| next == spot)
    }

    /// The files that are still to be moved from `spot`.
    pub fn moving_from(&self, spot: &Spot) -> impl Iterator<Item = FileId> {
        let here = self.left_at_hub.range((spot.clone(), FileId::ROOT)..);
        here.take_while(|it| it.0 == *spot).map(|it| it.1).filter(|it| self.files.contains_key(it))
    }

    pub fn note_at_hub(&mut self, entry: &Entry) {
        self.at_hub.insert(entry.id, entry.age());
        let spot = entry.place().spot();
        if self.files.get(&entry.id).is_some_and(|seen| seen.place.spot() != spot) {
            self.left_at_hub.insert((spot, entry.id));
        }
    }

    /// Whether a file is still to leave `spot` that had left it by the log index `index`.
    pub fn awaits_departure(&self, spot: &Spot, index: u64) -> bool {
        let here = self.spots.range((spot.clone(), FileId::ROOT)..).take_while(|it| it.0 == *spot);
        here.map(|(_, file)| &self.files[file]).any(|it| it.has_left && it.left_by <= index)
    }

    pub fn note_departure(&mut self, file: FileId, seen: Sighting, left_by: u64) {
        self.forget_departure(file);
        let number = self.departure_order.last_key_value().map_or(0, |(last, _)| last + 1);
        self.departure_order.insert(number, file);
        self.departures.insert(file, (number, Sighting { has_left: true, left_by, ..seen }));
    }

    pub fn has_many_departures(&self) -> bool {
        self.departures.len() > MIN_DEPARTURES
    }

    /// Returns whether there were any to forget.
    pub fn forget_some_departures(&mut self, covered: u64) -> bool {
        let spare = self.departures.len().saturating_sub(MIN_DEPARTURES);
        let oldest = self.departure_order.values().copied().take(spare.min(DEPARTURES_PER_STEP));
        let is_covered = |file: &FileId| self.departures[file].1.left_by <= covered;
        let files = Vec::from_iter(oldest.take_while(is_covered));
        files.iter().for_each(|file| self.forget_departure(*file));
        !files.is_empty()
    }

    pub fn forget_departure(&mut self, file: FileId) {
        if let Some((number, _)) = self.departures.remove(&file) {
            self.departure_order.remove(&number);
        }
    }
}
