//! How far each operation had got, as a restart hands that over. After a crash any may have been sent.

use std::time::Duration;

use rushes_ledger::OpId;
use rushes_ledger::limits::bound;
use serde::{Deserialize, Serialize};

use super::{Progress, Queue};
use crate::{Now, ProcessId};

/// Every request waits while they are written and read. Older ones go on as after a crash.
const MAX_CARRIED: usize = 4096;

#[derive(Serialize, Deserialize)]
pub(crate) struct CarriedProgress {
    wait: Option<Duration>,
    was_delayed: bool,
    saved_by: Vec<ProcessId>,
    lockless_emptier: Option<ProcessId>,
    has_replacement: bool,
    delays_release: bool,
}

impl Queue {
    /// For those that have never been sent.
    pub fn parting(&self, now: Now) -> Vec<(OpId, CarriedProgress)> {
        let Self {
            ops,
            // The disk has these.
            taken_back: _,
            removers: _,
            unanswered: _,
            missing: _,
            claimed_since: _,
            stand_ins: _,
            lost: _,
            // The handover has these.
            locked_since: _,
            savers: _,
            // They follow from the rest.
            by_name: _,
            index: _,
            uploads: _,
            next_turn: _,
            turns: _,
            candidates: _,
            waiters: _,
            waiting_markers: _,
            timers: _,
            claims_kept: _,
            early_crossings: _,
            // The hub is asked again, and so are the calls that wait for it.
            held: _,
            requests: _,
            awaited: _,
        } = self;
        let unsent = ops.values().rev().filter(|it| it.progress.never_sent && !it.is_request());
        unsent.take(bound(MAX_CARRIED)).map(|it| (it.id, it.progress.to_carry(now))).collect()
    }

    pub fn take_parting_over(
        &mut self,
        now: Now,
        all: Vec<(OpId, CarriedProgress)>,
        least_wait: Duration,
    ) {
        for (id, carried) in all {
            let Some(turn) = self.turn_of(id) else { continue };
            let progress = carried.restore(now, least_wait);
            if let Some(time) = progress.not_before {
                self.candidates.remove(&turn);
                self.timers.insert((time, turn));
            }
            self.update_progress(turn, |it| *it = progress);
        }
    }
}

impl Progress {
    fn to_carry(&self, now: Now) -> CarriedProgress {
        let Self {
            not_before,
            delayed_at,
            saved_by,
            lockless_emptier,
            has_replacement,
            delays_release,
            // It has never been sent.
            never_sent: _,
            in_flight: _,
            hold: _,
            // The call that waits for it is made again.
            is_awaited: _,
            // That wait begins again.
            backups_due: _,
        } = self;
        CarriedProgress {
            wait: not_before.map(|it| it.saturating_sub(now.steady)),
            was_delayed: delayed_at.is_some(),
            saved_by: saved_by.clone(),
            lockless_emptier: *lockless_emptier,
            has_replacement: *has_replacement,
            delays_release: *delays_release,
        }
    }
}

impl CarriedProgress {
    /// Its program has been held up, so a wait that is not over begins again.
    fn restore(self, now: Now, least_wait: Duration) -> Progress {
        let Self { wait, was_delayed, saved_by, lockless_emptier, has_replacement, delays_release } =
            self;
        let again = |it: Duration| if it.is_zero() { it } else { it.max(least_wait) };
        Progress {
            never_sent: true,
            not_before: wait.map(|it| now.steady + again(it)),
            delayed_at: was_delayed.then_some(now.steady),
            saved_by,
            lockless_emptier,
            has_replacement,
            delays_release,
            ..Progress::default()
        }
    }
}
