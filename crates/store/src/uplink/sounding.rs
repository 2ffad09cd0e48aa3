//! Finds out whose a long queue is, by letting the office's own bytes out of it.
//!
//! Under load, a link that has become slower, a route that has lengthened and somebody's download
//! all look alike. So the office pauses for as long as the queue, and times one small piece. Pure.

use std::time::{Duration, Instant};

use super::schedule::Ticket;

/// One packet, so that neither the link's rate nor TCP's window shows in its time.
const PIECE_BYTES: u64 = 1024;
/// A pause costs the link only as much as the queue was not the office's own.
const INTERVAL: Duration = Duration::from_secs(5);
/// A busy machine answers late, so soundings come in pairs this far apart, and the lesser counts.
const PAIR_GAP: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Sounding {
    not_before: Option<Instant>,
    stage: Stage,
    first_of_pair: Option<Duration>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Draining,
    Timing {
        ticket: Ticket,
        sent_at: Instant,
        undelivered_bytes: u64,
    },
}

impl Sounding {
    /// Whether to pause now. The next grant is then the one that is timed.
    pub fn poll_start(&mut self, now: Instant) -> bool {
        let starts = self.not_before.is_none_or(|time| time <= now);
        if starts {
            (self.not_before, self.stage) = (Some(now + INTERVAL), Stage::Draining);
        }
        starts
    }

    /// How much of `bytes` to grant to a transfer that has `in_flight_bytes` already.
    pub fn cut(&mut self, now: Instant, ticket: Ticket, in_flight_bytes: u64, bytes: u64) -> u64 {
        let Stage::Draining = self.stage else { return bytes };
        let bytes = bytes.min(PIECE_BYTES);
        let undelivered_bytes = in_flight_bytes + bytes;
        self.stage = Stage::Timing { ticket, sent_at: now, undelivered_bytes };
        bytes
    }

    /// The round trip without the office's own queue, once a pair has measured it.
    pub fn handle_delivered(&mut self, now: Instant, of: Ticket, bytes: u64) -> Option<Duration> {
        let Stage::Timing { ticket, sent_at, undelivered_bytes } = &mut self.stage else {
            return None;
        };
        (*ticket == of).then_some(())?;
        *undelivered_bytes = undelivered_bytes.saturating_sub(bytes);
        let round_trip = (*undelivered_bytes == 0).then(|| now - *sent_at)?;
        self.stage = Stage::Idle;
        let first = self.first_of_pair.take();
        if first.is_none() {
            (self.first_of_pair, self.not_before) = (Some(round_trip), Some(now + PAIR_GAP));
        }
        first.map(|first| first.min(round_trip))
    }
}
