//! How many connections each of an office's machines should pull over, and how much padding
//! each is primed with. Pure.
//!
//! Linux's default socket buffers hold one to about 3 MB a round trip, so a small office cannot fill
//! a fast link with one each. Only the store knows both the link and how many machines share it.

use std::time::{Duration, Instant};

use hashlink::LinkedHashMap;
use rushes_format::MachineId;
use rushes_wire::RoundTrip;

use super::window::{TARGET_QUEUE, TRIAL_QUEUE};
use crate::priming::MIN_PRIMED_ROUND_TRIP;

/// Enough for a lone machine on 10 Gbit/s, with 20 ms of round trip.
pub const MAX_LANES: usize = 12;
/// Less than one connection can carry, so that more are opened before they are the limit.
const BYTES_PER_LANE: f64 = 2e6;
/// A connection takes ten round trips to open and prime. So until a long link has been full, its
/// office is ready for it to be fast.
const READY_LANES_PER_OFFICE: usize = 20;
/// This bounds the padding that a laptop fetches each time that it connects, unless its link is fast.
const READY_LANES_PER_MACHINE: usize = 5;
/// Padding at this rate makes a queue on a link of 1 Gbit/s.
const FAST_BYTES_PER_S: f64 = 180e6;
/// Most of TCP's slow start, and little enough for any link.
pub const FIRST_PADDING_BYTES: usize = 256 << 10;
pub const MAX_PADDING_BYTES: usize = 2 << 20;
/// An idle machine pings several times in this time.
const MAX_SILENCE: Duration = Duration::from_secs(2);

/// What the store has found out about one direction of an uplink.
#[derive(Clone, Copy)]
pub struct Measured {
    pub round_trip: Duration,
    /// It has carried at least this.
    pub bytes_per_s: f64,
    /// It has been sent this much without a queue forming.
    pub tried_bytes_per_s: f64,
    pub has_been_full: bool,
}

impl Measured {
    /// What keeps it full.
    fn flight_bytes(self) -> f64 {
        self.bytes_per_s * (self.round_trip + TARGET_QUEUE).as_secs_f64()
    }
}

/// When each machine last pinged, earliest first.
#[derive(Default)]
pub struct Lanes(LinkedHashMap<MachineId, Instant>);

impl Lanes {
    /// Returns how many the machine should have.
    pub fn handle_ping(&mut self, now: Instant, machine: MachineId, link: Measured) -> usize {
        self.0.insert(machine, now);
        while self.0.front().is_some_and(|(_, at)| now - *at > MAX_SILENCE) {
            self.0.pop_front();
        }
        self.count_for_each(link)
    }

    /// As much again, until the office's connections hold what its link may, or the link shows its limit.
    pub fn more_padding(&self, sent_bytes: usize, path: RoundTrip, link: Measured) -> usize {
        let office_bytes = match link.has_been_full {
            true => link.flight_bytes() as usize,
            false => READY_LANES_PER_OFFICE * MAX_PADDING_BYTES,
        };
        let share = office_bytes / (self.machine_count() * self.count_for_each(link));
        let has_room = path.smoothed <= path.minimum + TRIAL_QUEUE && path.resent_bytes == 0;
        if has_room && 2 * sent_bytes <= share.min(MAX_PADDING_BYTES) { sent_bytes } else { 0 }
    }

    fn machine_count(&self) -> usize {
        self.0.len().max(1)
    }

    fn count_for_each(&self, link: Measured) -> usize {
        let needed = (link.flight_bytes() / BYTES_PER_LANE).ceil() as usize;
        let is_fast = link.tried_bytes_per_s > FAST_BYTES_PER_S;
        let most_ready = if is_fast { MAX_LANES } else { READY_LANES_PER_MACHINE };
        let ready = match link.has_been_full || link.round_trip < MIN_PRIMED_ROUND_TRIP {
            true => 1,
            false => (READY_LANES_PER_OFFICE / self.machine_count()).clamp(1, most_ready),
        };
        needed.div_ceil(self.machine_count()).clamp(ready, MAX_LANES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn link(round_trip_ms: u64, bytes_per_s: f64, has_been_full: bool) -> Measured {
        let round_trip = Duration::from_millis(round_trip_ms);
        Measured { round_trip, bytes_per_s, tried_bytes_per_s: bytes_per_s, has_been_full }
    }

    /// For each machine of an office of 1, of 4 and of 80.
    fn counts(link: Measured) -> [usize; 3] {
        let (mut lanes, now) = (Lanes::default(), Instant::now());
        let counts = Vec::from_iter((0..80).map(|n| lanes.handle_ping(now, MachineId(n), link)));
        [1, 4, 80].map(|machines| counts[machines - 1])
    }

    #[test]
    fn an_office_has_as_many_connections_as_its_link_needs_or_may_need() {
        assert_eq!(counts(link(20, 40e6, false)), [5, 5, 1]);
        assert_eq!(counts(link(20, 200e6, false)), [12, 5, 1]);
        assert_eq!(counts(link(1, 40e6, false)), [1, 1, 1]);
        assert_eq!(counts(link(20, 120e6, true)), [3, 1, 1]);
        assert_eq!(counts(link(20, 1200e6, true)), [12, 6, 1]);
    }

    #[test]
    fn padding_doubles_until_the_office_has_enough_or_the_link_shows_its_limit() {
        let kib_for_each = |machine_count, path, link| {
            let (mut lanes, now) = (Lanes::default(), Instant::now());
            (0..machine_count).for_each(|n| _ = lanes.handle_ping(now, MachineId(n), link));
            let round = |sent: &usize| Some(sent + lanes.more_padding(*sent, path, link));
            std::iter::successors(Some(FIRST_PADDING_BYTES), round).nth(9).unwrap() >> 10
        };
        let (clear, unknown) = (RoundTrip::default(), link(20, 40e6, false));
        assert_eq!([1, 4, 80].map(|it| kib_for_each(it, clear, unknown)), [2048, 2048, 512]);
        assert_eq!(kib_for_each(1, RoundTrip { smoothed: 2 * TRIAL_QUEUE, ..clear }, unknown), 256);
        assert_eq!(kib_for_each(1, RoundTrip { resent_bytes: 1448, ..clear }, unknown), 256);
        assert_eq!(kib_for_each(1, clear, link(20, 12e6, true)), 256);
        assert_eq!(kib_for_each(1, clear, link(20, 1200e6, true)), 2048);
    }

    #[test]
    fn those_that_stay_make_up_for_machines_that_have_gone() {
        let (mut lanes, now, link) = (Lanes::default(), Instant::now(), link(20, 1200e6, true));
        (0..4).for_each(|n| _ = lanes.handle_ping(now, MachineId(n), link));
        assert_eq!(lanes.handle_ping(now + MAX_SILENCE, MachineId(0), link), 6);
        assert_eq!(lanes.handle_ping(now + 2 * MAX_SILENCE, MachineId(1), link), 11);
    }
}
