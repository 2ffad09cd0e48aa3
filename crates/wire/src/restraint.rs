//! Keeps short the queue that a connection builds at the slowest point of its path.
//!
//! TCP fills whatever a router will hold, which on a slow uplink is many seconds' worth. Every other
//! machine behind that router would take the wait for a cut. So a connection that finds itself queueing
//! gives the kernel no more than the path has been delivering in a fraction of a second.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::RoundTrip;

/// The kernel wakes nobody for an acknowledgement, so a writer without room asks again after this.
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_millis(10);
/// Behind a shorter queue, TCP is left alone.
const NOTICED_QUEUE: Duration = Duration::from_millis(100);
/// Under the second of silence after which the hub and the store are suspected. It is no shorter than
/// it must be, since a connection gives way wholly to a program that keeps a longer queue.
const MAX_QUEUE: Duration = Duration::from_millis(700);
/// Enough to keep acknowledgements coming, and for the gauge to count them as progress.
const MIN_LIMIT_BYTES: u32 = 16 << 10;
/// More than a router lets through in a burst.
const TRIAL_BYTES: u32 = 512 << 10;

#[derive(Default)]
pub(crate) struct Restraint {
    /// On what is written and not acknowledged. There is none until a queue has been noticed.
    limit_bytes: Option<u32>,
    /// Since the connection opened. It wraps.
    written_bytes: u32,
    /// What may be written before the next look.
    room_bytes: usize,
    /// The times of recent looks, oldest first, with how much had been acknowledged.
    looks: VecDeque<(Instant, u32)>,
}

impl Restraint {
    /// How many bytes may be written now.
    pub fn room(&mut self, now: Instant, path: impl FnOnce() -> RoundTrip) -> usize {
        if self.room_bytes == 0 || self.is_look_due(now) {
            self.look(now, path());
        }
        self.room_bytes
    }

    pub fn note_written(&mut self, bytes: usize) {
        self.room_bytes -= bytes;
        self.written_bytes = self.written_bytes.wrapping_add(bytes as u32);
    }

    /// Whether the path has carried much, and never with a queue.
    pub fn has_proved_needless(&self) -> bool {
        self.limit_bytes.is_none() && self.looks.back().is_some_and(|it| it.1 >= TRIAL_BYTES)
    }

    fn is_look_due(&self, now: Instant) -> bool {
        self.looks.back().is_none_or(|(at, _)| now - *at >= LOOK_INTERVAL)
    }

    fn look(&mut self, now: Instant, path: RoundTrip) {
        if self.is_look_due(now) {
            self.set_limit(now, path);
            self.looks.push_back((now, path.acked_bytes));
        }
        // The connection's opening may count as a byte that was acknowledged.
        let backlog_bytes = self.written_bytes.wrapping_add(1).wrapping_sub(path.acked_bytes);
        let room = |limit: u32| limit.saturating_sub(backlog_bytes) as usize;
        self.room_bytes = self.limit_bytes.map_or(usize::MAX, room);
    }

    fn set_limit(&mut self, now: Instant, path: RoundTrip) {
        let span = MAX_QUEUE + path.minimum;
        while self.looks.get(1).is_some_and(|(at, _)| now - *at >= span) {
            self.looks.pop_front();
        }
        let Some((first, last)) = self.looks.front().zip(self.looks.back()) else { return };
        if path.smoothed > path.minimum + NOTICED_QUEUE {
            let delivered = f64::from(path.acked_bytes.wrapping_sub(first.1));
            let limit = delivered * span.div_duration_f64(now - first.0);
            self.limit_bytes = Some(MIN_LIMIT_BYTES.max(limit as u32));
        } else if let Some(limit) = self.limit_bytes.as_mut().filter(|_| self.room_bytes == 0) {
            // The path may have become faster. This doubles the limit in each round trip.
            *limit = limit.saturating_add(path.acked_bytes.wrapping_sub(last.1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A writer that always has more, and whose kernel takes half as much again as was acknowledged.
    struct Sender {
        restraint: Restraint,
        now: Instant,
        path: RoundTrip,
        queued_bytes: u32,
    }

    impl Sender {
        fn new() -> Self {
            let (restraint, path) = Default::default();
            Self { restraint, now: Instant::now(), path, queued_bytes: 0 }
        }

        /// Sends for ten seconds. Returns the share of the link that it used, and its longest queue.
        fn run(&mut self, bytes_per_ms: u32) -> (f64, Duration) {
            let (before, mut longest) = (self.path.acked_bytes, Duration::ZERO);
            for _ in 0..10_000 {
                let room = self.restraint.room(self.now, || self.path);
                let written = room.min(bytes_per_ms as usize * 3 / 2);
                self.restraint.note_written(written);
                self.queued_bytes += written as u32;
                let delivered = self.queued_bytes.min(bytes_per_ms);
                self.queued_bytes -= delivered;
                self.path.acked_bytes = self.path.acked_bytes.wrapping_add(delivered);
                self.path.smoothed =
                    Duration::from_millis((self.queued_bytes / bytes_per_ms).into());
                longest = longest.max(self.path.smoothed);
                self.now += Duration::from_millis(1);
            }
            let delivered = self.path.acked_bytes.wrapping_sub(before);
            (f64::from(delivered) / f64::from(bytes_per_ms * 10_000), longest)
        }
    }

    /// What a connection comes to have in flight, where another program keeps the queue that long.
    fn flight_bytes_behind(queue: Duration) -> usize {
        let (mut sender, mut flight) = (Sender::new(), VecDeque::new());
        sender.path.smoothed = queue;
        flight.resize(queue.as_millis() as usize, 0);
        for _ in 0..60_000 {
            let written = sender.restraint.room(sender.now, || sender.path).min(1000);
            sender.restraint.note_written(written);
            flight.push_back(written);
            sender.path.acked_bytes += flight.pop_front().unwrap() as u32;
            sender.now += Duration::from_millis(1);
        }
        flight.iter().sum()
    }

    #[test]
    fn d115_a_connection_keeps_its_share_beside_another_programs_queue() {
        assert!(flight_bytes_behind(Duration::from_millis(560)) > 500_000);
    }

    #[test]
    fn known_bug_d115_it_gives_way_wholly_to_a_queue_of_a_second() {
        assert!(flight_bytes_behind(Duration::from_secs(1)) < 2 * MIN_LIMIT_BYTES as usize);
    }

    #[test]
    fn d64_a_link_is_filled_and_its_queue_is_not_however_it_speeds_up() {
        let mut sender = Sender::new();
        for bytes_per_ms in [125, 1250, 300_000, 300_000] {
            let (share, queue) = sender.run(bytes_per_ms);
            assert!(
                share > 0.98 && queue < Duration::from_millis(760),
                "{bytes_per_ms}: {share} {queue:?}"
            );
        }
    }
}
