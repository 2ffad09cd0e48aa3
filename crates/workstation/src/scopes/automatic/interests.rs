//! The folders that an office follows. Every machine has them all, and two that tell each other
//! of their changes, in any order, end with the same.

use std::collections::HashMap;
use std::time::Duration;

use rushes_ledger::{FileId, Time};
use serde::{Deserialize, Serialize};

/// Spans a long weekend, so that Friday's folders are ready on Tuesday.
pub(super) const LATELY: Duration = rushes_cache::WORKING_SET_AGE;
/// What a machine with a faster clock says would never expire.
const MAX_CLOCK_LEAD: Duration = Duration::from_hours(24);
/// Beyond this, the older half is forgotten.
const MAX_FOLDERS: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Reason {
    /// It is not followed by itself. It was warmed as part of another folder, or is only to be listed.
    Warmed,
    /// A folder in it has been read from, so its new folders are followed.
    Near,
    /// Its new files are followed too.
    Read,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Interest {
    pub reason: Reason,
    /// What was committed before this is not new.
    pub since: Time,
    pub renewed: Time,
    /// All that was new by then has been warmed.
    pub warmed_to: Time,
    /// Of the files directly in it.
    pub warmed_bytes: u64,
    /// The most of those that one machine has opened.
    pub read_bytes: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reading: Option<Reading>,
}

/// The last time that a file directly in a folder was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Reading {
    pub at: Time,
    pub project: FileId,
}

impl Interest {
    pub fn new(reason: Reason, now: Time) -> Self {
        let (warmed_to, warmed_bytes, read_bytes, reading) = Default::default();
        Self { reason, since: now, renewed: now, warmed_to, warmed_bytes, read_bytes, reading }
    }

    /// One that has the folder listed, and nothing warmed.
    pub fn of_reading(reading: Reading) -> Self {
        let (since, reading, renewed) = (Time(u64::MAX), Some(reading), reading.at);
        Self { since, reading, ..Self::new(Reason::Warmed, renewed) }
    }

    fn join(self, other: Self) -> Self {
        Self {
            reason: self.reason.max(other.reason),
            since: self.since.min(other.since),
            renewed: self.renewed.max(other.renewed),
            warmed_to: self.warmed_to.max(other.warmed_to),
            warmed_bytes: self.warmed_bytes.max(other.warmed_bytes),
            read_bytes: self.read_bytes.max(other.read_bytes),
            reading: self.reading.max(other.reading),
        }
    }
}

#[derive(Default)]
pub(super) struct Interests {
    /// Each with the number of its last change.
    folders: HashMap<FileId, (u64, Interest)>,
    change_count: u64,
    /// Those that were last renewed no later are forgotten.
    horizon: Time,
}

impl Interests {
    pub fn get(&self, folder: FileId) -> Option<Interest> {
        self.folders.get(&folder).map(|it| it.1)
    }

    pub fn all(&self) -> impl Iterator<Item = Interest> {
        self.folders.values().map(|it| it.1)
    }

    pub fn readings(&self) -> Vec<(FileId, Reading)> {
        let all = self.folders.iter().filter_map(|(folder, it)| Some((*folder, it.1.reading?)));
        all.filter(|(_, it)| it.at > self.horizon).collect()
    }

    pub fn change_count(&self) -> u64 {
        self.change_count
    }

    /// Returns what it now is, if that has changed.
    pub fn merge(&mut self, folder: FileId, news: Interest, now: Time) -> Option<Interest> {
        let old = self.get(folder);
        let new = old.map_or(news, |old| old.join(news));
        let is_current = self.horizon < news.renewed && news.renewed < now + MAX_CLOCK_LEAD;
        (is_current && old != Some(new)).then(|| {
            self.change_count += 1;
            self.folders.insert(folder, (self.change_count, new));
            new
        })
    }

    /// Returns the folders that it has forgotten.
    pub fn expire(&mut self, now: Time) -> Vec<FileId> {
        self.horizon = self.horizon.max(Time(now.0.saturating_sub(LATELY.as_millis() as u64)));
        if self.is_overfull() {
            let mut times = Vec::from_iter(self.all().map(|it| it.renewed));
            self.horizon = self.horizon.max(*times.select_nth_unstable(MAX_FOLDERS / 2).1);
        }
        let old = self.folders.extract_if(|_, it| it.1.renewed <= self.horizon);
        let old = old.map(|(folder, _)| folder).collect();
        // The clock may have been set back.
        self.horizon = self.horizon.min(now);
        old
    }

    pub fn is_overfull(&self) -> bool {
        self.folders.len() > MAX_FOLDERS
    }

    /// Up to `limit` of the changes after `cursor`, which moves past them.
    pub fn changes(&self, cursor: &mut u64, limit: usize) -> Vec<(FileId, Interest)> {
        if *cursor == self.change_count {
            return Vec::new();
        }
        let mut changed = Vec::from_iter(self.folders.iter().filter(|(_, it)| it.0 > *cursor));
        changed.sort_unstable_by_key(|(_, it)| it.0);
        changed.truncate(limit);
        *cursor = changed.last().map_or(self.change_count, |(_, it)| it.0);
        changed.into_iter().map(|(folder, it)| (*folder, it.1)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MONDAY: Time = Time(1_800_000_000_000);

    fn read(interests: &mut Interests, number: u128, now: Time) {
        interests.merge(FileId(number.to_be_bytes()), Interest::new(Reason::Read, now), now);
    }

    #[test]
    fn machines_that_have_read_too_many_folders_agree_on_the_latest_and_fall_silent() {
        let (mut machines, mut cursors) = (<[Interests; 2]>::default(), [0; 2]);
        for number in 0..2 * MAX_FOLDERS {
            read(&mut machines[number % 2], number as u128, Time(MONDAY.0 + number as u64));
        }
        let now = MONDAY + Duration::from_hours(1);
        let mut tell = |from: usize| {
            let changes = machines[from].changes(&mut cursors[from], 1000);
            let to = &mut machines[1 - from];
            changes.iter().for_each(|&(folder, news)| _ = to.merge(folder, news, now));
            to.expire(now);
            changes.len()
        };
        assert!((0..100).any(|_| tell(0) + tell(1) == 0));
        for machine in machines {
            let latest = (7 * MAX_FOLDERS / 4..2 * MAX_FOLDERS).map(|it| it as u128);
            assert!(latest.into_iter().all(|it| machine.get(FileId(it.to_be_bytes())).is_some()));
            assert!(!machine.is_overfull());
        }
    }

    #[test]
    fn a_reading_changes_nothing_of_what_is_warmed() {
        let (later, project) = (MONDAY + Duration::from_hours(1), FileId([1; 16]));
        let (reading, warming) =
            (Reading { at: MONDAY, project }, Interest::new(Reason::Near, later));
        let joined = Interest::of_reading(reading).join(warming);
        assert_eq!(joined, Interest { reading: Some(reading), ..warming });
    }

    #[test]
    fn a_folder_lapses_for_good_and_a_wild_clock_is_not_believed() {
        let (mut interests, folder, later) =
            (Interests::default(), FileId([0; 16]), MONDAY + LATELY);
        read(&mut interests, 0, MONDAY);
        assert_eq!(interests.expire(MONDAY + LATELY / 2), []);
        assert_eq!(interests.expire(later), [folder]);
        for time in [MONDAY, later + LATELY] {
            assert_eq!(interests.merge(folder, Interest::new(Reason::Read, time), later), None);
        }
    }
}
