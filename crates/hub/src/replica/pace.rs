//! A lone voter has no other clock to outvote its own. So while anything is reserved, its log time runs
//! by its steady clock, unless most workstations' clocks have got further.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_format::Role;
use rushes_ledger::{Command, Time};

use super::{Replica, Shared};

/// Log time makes up this much without a witness, and so nothing waits for one.
const NEGLIGIBLE_LAG: Duration = Duration::from_secs(1);
/// Long enough for a new leader to hear the workstations.
const MAX_WITNESS_WAIT: Duration = Duration::from_secs(5);
const WITNESS_CHECK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Pace(Mutex<State>);

#[derive(Default)]
struct State {
    /// A time that is known to have come, and when it had.
    reached: Option<(Time, Instant)>,
    has_witnesses: bool,
}

impl State {
    fn limit(&self, now: Instant) -> Time {
        self.reached.map_or(Time::ZERO, |(time, at)| time + now.duration_since(at))
    }

    fn raise(&mut self, time: Time, now: Instant) {
        if time > self.limit(now) {
            self.reached = Some((time, now));
        }
    }
}

impl Pace {
    fn has_witnesses(&self) -> bool {
        self.0.lock().has_witnesses
    }

    pub fn turn_back(&self, to: Time) {
        self.0.lock().reached = Some((to, Instant::now()));
    }
}

impl Replica {
    /// `clocks` are those of the machines that are reporting. The stores' stand in for this one's
    /// if it is behind the log.
    pub fn second_time(&self, clocks: &[(Role, Time)]) {
        let reached_by_most = |role| {
            let mut times = Vec::from_iter(clocks.iter().filter(|it| it.0 == role).map(|it| it.1));
            times.sort_unstable();
            times.iter().rev().nth(times.len() / 2).copied()
        };
        let mut own = self.shared.majority_time();
        if rushes_ledger::time(&self.local_view()).since(own) > NEGLIGIBLE_LAG {
            own = reached_by_most(Role::Store).unwrap_or(own);
        }
        let (seconded, mut state) = (reached_by_most(Role::Workstation), self.shared.pace.0.lock());
        state.has_witnesses = seconded.is_some();
        seconded.into_iter().for_each(|time| state.raise(time.min(own), Instant::now()));
    }
}

impl Shared {
    /// What the next entry is logged at.
    pub(super) fn next_log_time(&self) -> Time {
        // Until its log has been applied, any of that may be a reservation.
        let is_starting = self.starting.borrow().is_some();
        let (clocks, view) = (self.majority_time(), self.state.view());
        let is_guarded = self.membership().voter_ids().count() == 1
            && (is_starting || rushes_ledger::next_deadline(&view).is_some());
        let (logged, now) = (rushes_ledger::time(&view), Instant::now());
        let mut state = self.pace.0.lock();
        state.raise(logged, now);
        if !is_guarded {
            state.reached = Some((clocks, now));
        } else if clocks.since(state.limit(now)) <= NEGLIGIBLE_LAG {
            state.raise(clocks, now);
        }
        state.limit(now)
    }

    /// After a start, the clock may well be right. No change is judged at a time that is long past
    /// before the workstations have had their say.
    pub(super) async fn wait_for_witnesses(&self, commands: &[Command]) {
        let began = Instant::now();
        while commands.iter().any(|it| matches!(it, Command::Submit { .. }))
            && !self.pace.has_witnesses()
            && self.majority_time().since(self.next_log_time()) > NEGLIGIBLE_LAG
            && began.elapsed() < MAX_WITNESS_WAIT
        {
            tokio::time::sleep(WITNESS_CHECK_INTERVAL).await;
        }
    }
}
