//! When a farm node may answer a call without asking the hub. Pure, but for [`now`].
//!
//! Until a lease ends, nobody else confirms a commit that its catching up lacked. That is only what
//! `close` and the commands confirm, so a thread that has been doing something else catches up anyway.

use std::collections::HashMap;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use rushes_hub_api::MAX_VIEW_LEASE;

/// Others' saves wait for as long as a lease lasts, and the hub is asked twice in each.
const MIN_TERM: Duration = Duration::from_millis(25);
/// A renewal that is asked for half way through then comes in good time.
const TERM_IN_ROUND_TRIPS: u32 = 4;
/// The part of a term that is used, since the leader's clock may run faster than this one.
const USED_PART: f64 = 0.9;
/// A thread that makes no call for this long may have been given another task.
const MAX_PAUSE: Duration = MAX_VIEW_LEASE;
const MAX_CALLERS: usize = 4096;

/// It goes on while the machine is suspended.
pub(crate) fn now() -> Duration {
    clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has that clock").into()
}

#[derive(Default)]
pub(crate) struct ViewLease {
    renew_at: Duration,
    until: Duration,
    round_trip: Duration,
    is_renewing: bool,
    /// When each thread was last answered.
    callers: HashMap<u32, Duration>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Cover {
    None,
    Covered,
    /// Ask for the next lease meanwhile, and then call [`ViewLease::end_renewal`].
    Ending,
}

impl ViewLease {
    pub fn cover(&mut self, now: Duration, thread: u32) -> Cover {
        match self.callers.get_mut(&thread) {
            Some(last) if now < self.until && now < *last + MAX_PAUSE => *last = now,
            _ => return Cover::None,
        }
        match now >= self.renew_at && !std::mem::replace(&mut self.is_renewing, true) {
            true => Cover::Ending,
            false => Cover::Covered,
        }
    }

    pub fn term_wanted(&self) -> Duration {
        (self.round_trip * TERM_IN_ROUND_TRIPS).clamp(MIN_TERM, MAX_VIEW_LEASE)
    }

    /// The drive has caught up with the answer to a request that was begun at `asked`.
    pub fn handle_granted(&mut self, now: Duration, asked: Duration, term: Duration) {
        self.round_trip = ((self.round_trip + (now - asked)) / 2).min(MAX_VIEW_LEASE);
        self.until = self.until.max(asked + term.mul_f64(USED_PART));
        self.renew_at = self.renew_at.max(asked + term / 2);
    }

    /// The thread has caught up for itself.
    pub fn admit(&mut self, now: Duration, thread: u32) {
        if self.callers.len() >= MAX_CALLERS {
            self.callers.clear();
        }
        self.callers.insert(thread, now);
    }

    pub fn end_renewal(&mut self) {
        self.is_renewing = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_lease_runs_from_its_asking_and_is_renewed_once_before_it_ends() {
        let mut lease = ViewLease::default();
        lease.handle_granted(1030 * MS, 1000 * MS, 100 * MS);
        lease.admit(1030 * MS, 7);
        let covers = [1031, 1050, 1089, 1091].map(|at| lease.cover(at * MS, 7));
        assert_eq!(covers, [Cover::Covered, Cover::Ending, Cover::Covered, Cover::None]);
        // As after a pause of the whole process.
        lease.handle_granted(5000 * MS, 1050 * MS, 100 * MS);
        lease.admit(5000 * MS, 7);
        assert_eq!(lease.cover(5000 * MS, 7), Cover::None);
        assert_eq!(lease.term_wanted(), MAX_VIEW_LEASE);
    }

    #[test]
    fn a_thread_that_is_new_or_has_been_idle_is_not_covered() {
        let mut lease = ViewLease::default();
        lease.admit(1000 * MS, 7);
        lease.admit(1900 * MS, 8);
        lease.handle_granted(2001 * MS, 2000 * MS, lease.term_wanted());
        let covers = [7, 8, 9].map(|thread| lease.cover(2002 * MS, thread));
        assert_eq!(covers, [Cover::None, Cover::Covered, Cover::None]);
    }
}
