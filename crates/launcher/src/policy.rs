//! What follows when a worker has ended. Pure.

use std::collections::VecDeque;
use std::time::Duration;

/// A request that crashes a worker is sent to the next one too, so that must not go on for ever.
const MAX_CRASHES: usize = 3;
const CRASH_MEMORY: Duration = Duration::from_secs(60);

/// How one worker ended.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ending {
    /// The launcher has the connection.
    pub is_kept: bool,
    pub has_served: bool,
    pub was_planned: bool,
    pub was_by_signal: bool,
    /// It was ended for taking too long to serve.
    pub was_late: bool,
    /// The launcher has been asked to stop.
    pub is_stopping: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Next {
    TakeOver,
    /// A last worker keeps what programs have stored through mappings, and serves nothing.
    WindUp,
    /// Programs get ENOTCONN for what they have open.
    MountAfresh,
    Exit,
}

#[derive(Default)]
pub(crate) struct Policy {
    crashes: VecDeque<Duration>,
    is_winding_up: bool,
}

impl Policy {
    pub fn decide(&mut self, now: Duration, ending: Ending) -> Next {
        if std::mem::take(&mut self.is_winding_up) {
            return Next::MountAfresh;
        }
        self.crashes.retain(|it| now - *it < CRASH_MEMORY);
        self.crashes.extend((!ending.was_planned).then_some(now));
        // One that is to stop is still taken over, since only a worker can stop cleanly.
        if ending.is_kept && !ending.was_late && self.crashes.len() < MAX_CRASHES {
            return Next::TakeOver;
        }
        self.crashes.clear();
        if ending.is_kept && !ending.was_late && !ending.is_stopping {
            self.is_winding_up = true;
            return Next::WindUp;
        }
        let has_crashed = ending.is_kept || (ending.has_served && ending.was_by_signal);
        if has_crashed && !ending.is_stopping { Next::MountAfresh } else { Next::Exit }
    }
}

#[cfg(test)]
mod tests {
    use super::Next::*;
    use super::*;

    fn crash() -> Ending {
        Ending { is_kept: true, has_served: true, was_by_signal: true, ..Ending::default() }
    }

    fn after(endings: &[(u64, Ending)]) -> Vec<Next> {
        let mut policy = Policy::default();
        Vec::from_iter(endings.iter().map(|it| policy.decide(Duration::from_secs(it.0), it.1)))
    }

    #[test]
    fn only_the_third_crash_within_a_minute_ends_the_connection() {
        let crashes = [0, 30, 61, 62, 62, 63].map(|second| (second, crash()));
        assert_eq!(after(&crashes), [TakeOver, TakeOver, TakeOver, WindUp, MountAfresh, TakeOver]);
    }

    #[test]
    fn restarts_are_no_crashes() {
        let restart = (0, Ending { was_planned: true, was_by_signal: false, ..crash() });
        assert!(after(&[restart; 5]).iter().all(|it| *it == TakeOver));
    }

    #[test]
    fn a_mount_that_cannot_be_taken_over_is_made_again_unless_it_never_served_or_was_stopped() {
        let unkept = Ending { is_kept: false, ..crash() };
        for (ending, next) in [
            (unkept, MountAfresh),
            (Ending { has_served: false, was_late: true, ..crash() }, MountAfresh),
            (Ending { has_served: false, ..unkept }, Exit),
            (Ending { was_by_signal: false, ..unkept }, Exit),
            (Ending { is_stopping: true, ..unkept }, Exit),
            (Ending { is_stopping: true, ..crash() }, TakeOver),
        ] {
            assert_eq!(after(&[(0, ending)]), [next]);
        }
    }
}
