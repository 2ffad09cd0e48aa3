//! How much a folder holds, how that has grown, and how much a project may hold.

use std::ops::{Add, AddAssign, Neg, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{FileId, Name, Time};

/// Workstations hear of a project's size each time that it has moved by this part of its quota.
const QUOTA_STEPS: u128 = 1024;
const MAX_SAMPLES: usize = 256;
const WEEK: Duration = Duration::from_hours(7 * 24);

/// Of one file, or of all that is under a folder. Bytes are the lengths of files, so holes count,
/// and so does each of two versions that share blocks, unless one only brought the other back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub files: u64,
    pub folders: u64,
    pub current_bytes: u64,
    /// Live files' other versions that have not expired, with the sides of conflicts.
    pub history_bytes: u64,
    /// Deleted files' versions that have not expired.
    pub trash_bytes: u64,
}

impl Usage {
    pub fn all_bytes(&self) -> u64 {
        self.current_bytes.saturating_add(self.history_bytes).saturating_add(self.trash_bytes)
    }

    fn combine(self, other: Self, by: fn(u64, u64) -> u64) -> Self {
        Self {
            files: by(self.files, other.files),
            folders: by(self.folders, other.folders),
            current_bytes: by(self.current_bytes, other.current_bytes),
            history_bytes: by(self.history_bytes, other.history_bytes),
            trash_bytes: by(self.trash_bytes, other.trash_bytes),
        }
    }
}

/// It wraps, so a difference is a `Usage` too, and no sparse file can overflow a sum.
impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::wrapping_add)
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::wrapping_sub)
    }
}

impl Neg for Usage {
    type Output = Self;

    fn neg(self) -> Self {
        Self::default() - self
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

/// It limits current versions only, so that deleting makes room at once. Workstations enforce it
/// when a file is opened. The hub never does, as that would strand a save.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub bytes: u64,
    pub used_bytes: u64,
}

impl Quota {
    pub fn is_reached(&self) -> bool {
        self.used_bytes >= self.bytes
    }

    /// It changes whenever [`Self::is_reached`] does.
    pub(crate) fn step(&self) -> Option<u128> {
        (u128::from(self.used_bytes.min(self.bytes)) * QUOTA_STEPS).checked_div(self.bytes.into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageReport {
    pub usage: Usage,
    /// When a folder's last changed. Zero for a file and for the root.
    pub changed: Time,
    /// That of its project.
    pub quota: Option<Quota>,
    /// Only projects and the root have one.
    pub growth: Growth<Usage>,
    /// False while the hub has yet to count some files of an earlier release.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderUsage {
    pub id: FileId,
    pub name: Name,
    pub is_deleted: bool,
    pub created: Time,
    pub usage: Usage,
    /// When that last changed.
    pub changed: Time,
    /// Its own, if it is a project.
    pub quota: Option<Quota>,
}

/// A figure's past, oldest first, in bounded space. Older samples are further apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth<T>(pub Vec<(Time, T)>);

impl<T: Copy> Growth<T> {
    pub fn record(&mut self, now: Time, value: T) {
        // A clock that was ahead may have been corrected.
        self.0.retain(|(time, _)| *time < now);
        self.0.push((now, value));
        if self.0.len() > MAX_SAMPLES {
            let gap_for_its_age = |&at: &usize| {
                let [before, own, after] = [at - 1, at, at + 1].map(|at| self.0[at].0);
                after.since(before).as_millis().pow(2) / now.since(own).as_millis()
            };
            let least_needed = (1..MAX_SAMPLES).min_by_key(gap_for_its_age);
            self.0.remove(least_needed.expect("there are many"));
        }
    }

    /// The last sample that is so old, or else the first.
    pub fn a_week_before(&self, now: Time) -> Option<(Time, T)> {
        self.0.iter().rfind(|it| now.since(it.0) >= WEEK).or(self.0.first()).copied()
    }
}
