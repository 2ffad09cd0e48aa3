//! When a whole backup is due. The log has every change, so backups only bound a restore's time,
//! and let the log be trimmed.

use rushes_ledger::{Rules, Time};

use super::Manifest;
use super::shelf::{DAY, is_within};

/// So that one object that rots costs nothing.
pub const MIN_BACKUPS: usize = 2;
/// A restore fetches these in about a minute.
const MAX_SEGMENTS: u64 = 50_000;
/// A larger hub waits until its log takes about as long to fetch as its backup.
const BYTES_WORTH_A_SEGMENT: u64 = 16 << 10;

/// `own` are the backups of this generation and history, newest first. The log ends at `segment`.
pub fn is_due(own: &[&Manifest], segment: u64, now: Time) -> bool {
    let Some(newest) = own.first().filter(|_| own.len() >= MIN_BACKUPS) else { return true };
    let uncovered = segment.saturating_sub(newest.segment.unwrap_or(0));
    // Only a backup tells an earlier release that the log is too new for it, and not damaged.
    newest.rules < Some(Rules::LATEST)
        || newest.release.is_some_and(|it| it < rushes_release::number())
        || (uncovered > 0 && !is_within(DAY, newest.taken, now))
        || (uncovered >= MAX_SEGMENTS.max(newest.bytes / BYTES_WORTH_A_SEGMENT)
            && !is_within(DAY / 2, newest.taken, now))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_is_due_after_a_day_of_changes_or_a_long_log_or_while_there_is_no_spare() {
        let small =
            Manifest { segment: Some(10), rules: Some(Rules::LATEST), ..Manifest::default() };
        let large = Manifest { bytes: 16 << 30, ..small.clone() };
        let (soon, tomorrow) = (Time::ZERO + DAY / 2, Time::ZERO + DAY);
        assert!(is_due(&[&small], 10, soon));
        assert!(!is_due(&[&small; 2], 40_000, soon));
        assert!(is_due(&[&small; 2], 60_000, soon));
        assert!(!is_due(&[&small; 2], 600_000, Time::ZERO + DAY / 3), "twice a day at most");
        assert!(!is_due(&[&large; 2], 60_000, soon));
        assert!(is_due(&[&large; 2], 11, tomorrow));
        assert!(!is_due(&[&small; 2], 10, tomorrow));
    }

    #[test]
    fn h142_one_is_due_at_once_after_an_upgrade() {
        let released = Manifest { segment: Some(10), ..Manifest::default() };
        assert!(is_due(&[&released; 2], 10, Time::ZERO));
        let new = Manifest { rules: Some(Rules::LATEST), ..released.clone() };
        assert!(!is_due(&[&new, &released], 10, Time::ZERO));
    }
}
