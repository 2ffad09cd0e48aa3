//! How long a peer must be silent to stand out from the rest.
//!
//! On starved processors every peer answers late. A hedge then only asks another that is as slow,
//! and that knows nothing of the transfers which the first has arranged. Pure.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use rushes_format::MachineId;

use super::search::{MIN_WITNESSES, OVERDUE_SILENCE, SLOW_SILENCE, SLOW_TRANSFER_FACTOR};

/// How long one late answer is evidence.
const MEMORY: Duration = Duration::from_secs(2);
/// A peer is then overdue as late as on a full LAN.
const MAX_SLOW_SILENCE: Duration = OVERDUE_SILENCE.saturating_mul(2);

#[derive(Default)]
pub struct Lateness {
    /// Each peer's slowest recent answer: when it came, and how long it took.
    worst: HashMap<MachineId, (Instant, Duration)>,
    /// What most peers have taken, and when that was reckoned.
    usual: Option<(Instant, Duration)>,
}

impl Lateness {
    /// Only answers count, so peers that are dead or cut off teach it no patience.
    pub fn handle_answer(&mut self, now: Instant, peer: MachineId, took: Duration, peers: usize) {
        if took * SLOW_TRANSFER_FACTOR <= SLOW_SILENCE {
            return;
        }
        self.worst.retain(|_, (at, _)| now - *at < MEMORY);
        if self.worst.get(&peer).is_none_or(|(_, worst)| *worst <= took) {
            self.worst.insert(peer, (now, took));
        }
        let mut times = Vec::from_iter(self.worst.values().map(|(_, took)| *took));
        times.sort();
        let most = MIN_WITNESSES.max(peers / 2 + 1);
        self.usual = times.iter().rev().nth(most - 1).map(|took| (now, *took));
    }

    pub fn slow_silence(&self, now: Instant) -> Duration {
        let usual = self.usual.filter(|(at, _)| now - *at < MEMORY);
        usual.map_or(SLOW_SILENCE, |(_, took)| MAX_SLOW_SILENCE.min(took * SLOW_TRANSFER_FACTOR))
    }
}

#[cfg(test)]
mod tests {
    use super::super::search::{Attempt, Search, Step};
    use super::*;

    const LATE: Duration = Duration::from_millis(70);

    fn after_late_answers_from(count: u64, now: Instant) -> Lateness {
        let mut lateness = Lateness::default();
        (0..count).for_each(|peer| lateness.handle_answer(now, MachineId(peer), LATE, 15));
        lateness
    }

    #[test]
    fn d48_a_keeper_is_hedged_for_being_later_than_most_and_not_for_being_as_late() {
        let now = Instant::now();
        let hedges = |late_count, silence| {
            let mut search = Search::new(vec![MachineId(1), MachineId(2)], vec![], true);
            search.poll_step(now);
            search.set_slow_silence(after_late_answers_from(late_count, now).slow_silence(now));
            search.handle_tick(now, Duration::ZERO, 1, |_| silence);
            search.poll_step(now) == Some(Step::Start(Attempt::Ask(MachineId(2))))
        };
        assert_eq!(
            [hedges(7, LATE), hedges(8, 2 * LATE), hedges(8, 4 * LATE)],
            [true, false, true]
        );
    }

    #[test]
    fn d48_nor_is_its_block_pulled_again_until_a_hedge_has_had_as_long() {
        let now = Instant::now();
        let pulls = |silence| {
            let mut search = Search::new(vec![MachineId(1)], vec![], true);
            search.poll_step(now);
            search.set_slow_silence(MAX_SLOW_SILENCE);
            search.handle_tick(now, Duration::ZERO, 1, |_| silence);
            search.poll_step(now) == Some(Step::Start(Attempt::Pull))
        };
        assert_eq!([2, 3].map(|times| pulls(times * MAX_SLOW_SILENCE)), [false, true]);
    }

    #[test]
    fn patience_ends_with_the_late_answers() {
        let now = Instant::now();
        assert_eq!(after_late_answers_from(15, now).slow_silence(now + MEMORY), SLOW_SILENCE);
    }
}
