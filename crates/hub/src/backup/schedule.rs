//! When the next backup may start.

use std::time::{Duration, Instant};

use rushes_ledger::{Member, Position};

pub const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// From one start to the next. It leaves time to finish within a minute of a commit that the last
/// one just missed.
const INTERVAL: Duration = Duration::from_secs(50);
/// A large hub rests between backups, until they have come to this rate. How long one took is no
/// measure of its cost: most of that may have been waiting for the bucket.
const MAX_BYTES_PER_SECOND: f64 = (4 << 20) as f64;

/// The last scheduled backup.
pub struct Covered {
    pub position: Position,
    pub members: Vec<Member>,
    pub began: Instant,
    pub finished: Instant,
    pub bytes: u64,
}

impl Covered {
    /// A change of members is backed up from then on: no workstation can resubmit one.
    pub fn rested_at(&self) -> Instant {
        self.finished + Duration::from_secs_f64(self.bytes as f64 / MAX_BYTES_PER_SECOND)
    }

    /// Any other change waits until then.
    pub fn due_at(&self) -> Instant {
        self.rested_at().max(self.began + INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[track_caller]
    fn assert_covers_a_commit_within_a_minute(bytes: u64) {
        let (began, takes) = (Instant::now(), Duration::from_secs(5));
        let (position, members) = Default::default();
        let last = Covered { position, members, began, finished: began + takes, bytes };
        let wait = last.due_at() + CHECK_INTERVAL + takes - began;
        assert!(wait <= Duration::from_secs(60), "a commit can wait {wait:?} for a backup");
    }

    #[test]
    fn h43_a_commit_that_a_backup_just_missed_is_in_the_next_within_a_minute() {
        assert_covers_a_commit_within_a_minute(150 << 20);
    }
}
