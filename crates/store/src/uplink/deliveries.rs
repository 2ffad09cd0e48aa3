//! What a store delivers to an office while that is not enough, so that its machines can compare stores.
//! Pure. Only the store sees the whole office, and all its machines get the same figures.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use rushes_format::MachineId;

use crate::protocol::Delivery;

/// With the time that a lone block takes, how long a pull waits before it counts as late.
const PATIENCE: Duration = Duration::from_millis(250);
/// Fewer may only have met a slow moment of the bucket's.
const MIN_OPEN_PULLS: usize = 4;
/// A rate over less time may be that of a start or a hiccup, and is taken for so many times more.
const SURE_TIME: Duration = Duration::from_secs(1);
const BENEFIT_OF_DOUBT: u64 = 3;
const LOOK_INTERVAL: Duration = Duration::from_millis(40);
const MAX_LOOK_AGE: Duration = Duration::from_secs(5);
/// A waiting office is heard from more often. After so long, the store was paused or the office cut off.
const MAX_SILENCE: Duration = Duration::from_secs(1);
/// A slow store is tried again once its figure has expired. Each time that it is still slow, it rests twice as long.
const FIRST_LIFE: Duration = Duration::from_secs(20);
const MAX_LIFE: Duration = Duration::from_secs(600);

/// A pull of a block that the store has, by its machine and in order of arrival.
pub type Owed = (MachineId, u64);

#[derive(Default)]
pub struct Deliveries {
    /// When each was asked for.
    owed: BTreeMap<Owed, Instant>,
    owed_total: u64,
    delivered_bytes: u64,
    /// How much had been delivered by when, oldest first, with no silence between.
    looks: VecDeque<(Instant, u64)>,
    served_at: Option<Instant>,
    best_bytes_per_s: u64,
    limit: Option<Limit>,
}

/// What was delivered while pulls were late.
#[derive(Clone, Copy)]
struct Limit {
    bytes_per_s: u64,
    late_since: Instant,
    measured_at: Instant,
    life: Duration,
}

impl Deliveries {
    pub fn handle_asked(&mut self, now: Instant, machine: MachineId) -> Owed {
        self.owed_total += 1;
        let owed = (machine, self.owed_total);
        self.owed.insert(owed, now);
        self.served_at = Some(now);
        owed
    }

    pub fn has_been_fast(&self) -> bool {
        !Delivery::is_far_below(self.best_bytes_per_s, 0)
    }

    pub fn handle_ended(&mut self, owed: Owed) {
        self.owed.remove(&owed);
    }

    /// Offices leave a store whose bucket fails for that reason, and are back soon after it works.
    pub fn handle_bucket_failure(&mut self) {
        self.looks.clear();
        self.limit = None;
    }

    pub fn handle_delivered(&mut self, now: Instant, bytes: u64) {
        self.delivered_bytes = self.delivered_bytes.saturating_add(bytes);
        self.look(now);
    }

    /// A lone block takes `block_time` when all is well.
    pub fn handle_ping(
        &mut self,
        now: Instant,
        machine: MachineId,
        block_time: Duration,
    ) -> Delivery {
        let patience = PATIENCE + block_time;
        self.look(now);
        let rate_over = |time: Duration| {
            let (at, bytes) = self.looks.iter().rfind(|(at, _)| now - *at >= time)?;
            Some(((self.delivered_bytes - bytes) as f64 / (now - *at).as_secs_f64()) as u64)
        };
        let (recent, sure) = (rate_over(patience), rate_over(patience + SURE_TIME));
        // Only a machine that is still there can be kept waiting.
        let is_late = self.owed.len() >= MIN_OPEN_PULLS
            && self.oldest_of(machine).is_some_and(|asked_at| now - asked_at >= patience);
        if let Some(recent) = recent {
            self.best_bytes_per_s = self.best_bytes_per_s.max(recent);
            if is_late {
                self.measure(now, recent, sure);
            } else if let Some(limit) = &mut self.limit {
                limit.bytes_per_s = limit.bytes_per_s.max(recent);
            }
        }
        let limit = self.limit.filter(|it| now - it.measured_at < it.life);
        Delivery {
            limit: limit.map(|it| (it.bytes_per_s, now - it.measured_at)),
            best_bytes_per_s: self.best_bytes_per_s,
            is_late: is_late && recent.is_some(),
            unused_for: self.served_at.map(|at| now - at),
        }
    }

    fn oldest_of(&self, machine: MachineId) -> Option<Instant> {
        self.owed.range((machine, 0)..=(machine, u64::MAX)).next().map(|(_, at)| *at)
    }

    fn look(&mut self, now: Instant) {
        if self.looks.back().is_some_and(|(at, _)| now - *at > MAX_SILENCE) {
            self.looks.clear();
        }
        if self.looks.back().is_none_or(|(at, _)| now - *at >= LOOK_INTERVAL) {
            self.looks.push_back((now, self.delivered_bytes));
        }
        while self.looks.get(1).is_some_and(|(at, _)| now - *at >= MAX_LOOK_AGE) {
            self.looks.pop_front();
        }
    }

    fn measure(&mut self, now: Instant, recent: u64, sure: Option<u64>) {
        let (late_since, life) = match self.limit {
            Some(it) if now - it.measured_at <= MAX_SILENCE => (it.late_since, it.life),
            Some(it) if !Delivery::is_far_below(it.bytes_per_s, self.best_bytes_per_s) => {
                (now, FIRST_LIFE)
            }
            Some(it) if now - it.measured_at < it.life => (now, it.life),
            Some(it) => (now, MAX_LIFE.min(2 * it.life)),
            None => (now, FIRST_LIFE),
        };
        let sure = sure.filter(|_| now - late_since >= SURE_TIME).unwrap_or(u64::MAX);
        let bytes_per_s = sure.min(recent.saturating_mul(BENEFIT_OF_DOUBT));
        self.limit = Some(Limit { bytes_per_s, late_since, measured_at: now, life });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READER: MachineId = MachineId(1);
    const PING_INTERVAL: Duration = Duration::from_millis(100);

    struct Office {
        deliveries: Deliveries,
        now: Instant,
    }

    impl Office {
        fn new() -> Self {
            Self { deliveries: Deliveries::default(), now: Instant::now() }
        }

        fn ask(&mut self) -> Vec<Owed> {
            Vec::from_iter((0..50).map(|_| self.deliveries.handle_asked(self.now, READER)))
        }

        /// Returns the limit that the last ping is told, in MB/s.
        fn run(&mut self, pinger: MachineId, millis: u64, mb_per_s: u64) -> Option<u64> {
            let mut ping = |(time, bytes)| {
                self.now += time;
                self.deliveries.handle_delivered(self.now, bytes);
                self.deliveries.handle_ping(self.now, pinger, Duration::ZERO)
            };
            let first = ping((Duration::ZERO, 0));
            let last =
                (0..millis / 100).fold(first, |_, _| ping((PING_INTERVAL, mb_per_s * 100_000)));
            last.limit.map(|(rate, _)| (rate as f64 / 1e6).round() as u64)
        }
    }

    #[test]
    fn a_rate_is_a_limit_only_while_pulls_are_late_and_is_doubted_at_first() {
        let mut office = Office::new();
        assert_eq!(office.run(READER, 2000, 5), None);
        office.ask();
        assert_eq!(office.run(READER, 200, 100), None);
        assert_eq!(office.run(READER, 100, 100), Some(300));
        assert_eq!(office.run(READER, 1100, 100), Some(100));
        assert_eq!(office.run(READER, 300, 2), Some(6));
    }

    #[test]
    fn a_machine_that_has_gone_and_a_pause_of_the_store_show_no_limit() {
        let mut office = Office::new();
        office.ask();
        assert_eq!(office.run(MachineId(2), 2000, 0), None);
        office.now += 2 * MAX_SILENCE;
        assert_eq!(office.run(READER, 200, 0), None);
    }

    #[test]
    fn a_store_that_stays_slow_is_tried_ever_more_seldom_until_it_is_well() {
        let mut office = Office::new();
        let mut seconds_of_rest_after = |mb_per_s| {
            let pulls = office.ask();
            office.run(READER, 500, mb_per_s);
            pulls.into_iter().for_each(|it| office.deliveries.handle_ended(it));
            (1..).find(|_| office.run(READER, 1000, 0).is_none()).unwrap()
        };
        let rests = [2, 2, 2, 2, 2, 2, 100, 2].map(&mut seconds_of_rest_after);
        assert_eq!(rests, [20, 40, 80, 160, 320, 600, 20, 20]);
    }
}
