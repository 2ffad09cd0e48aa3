//! How many connections each of an office's machines should pull over. Pure.
//!
//! Linux's default socket buffers hold one to about 3 MB a round trip, so a small office cannot fill
//! a fast link with one each. Only the store knows both the link and how many machines share it.

use std::time::{Duration, Instant};

use hashlink::LinkedHashMap;
use rushes_format::MachineId;

use super::window::TARGET_QUEUE;
use crate::line::MIN_PRIMED_ROUND_TRIP;

/// Enough for a lone machine on 10 Gbit/s, with 20 ms of round trip.
pub const MAX_LANES: usize = 12;
/// Less than one connection can carry, so that more are opened before they are the limit.
const BYTES_PER_LANE: f64 = 2e6;
/// A connection takes ten round trips to open and prime. So until a long link has been full, its
/// office is ready for it to be fast.
const READY_LANES_PER_OFFICE: usize = 20;
/// This bounds the padding that a laptop fetches each time that it connects.
const READY_LANES_PER_MACHINE: usize = 5;
/// An idle machine pings several times in this time.
const MAX_SILENCE: Duration = Duration::from_secs(2);

/// What the store has found out about one direction of an uplink.
#[derive(Clone, Copy)]
pub struct Measured {
    pub round_trip: Duration,
    /// It has carried at least this.
    pub bytes_per_s: f64,
    pub has_been_full: bool,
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
        let bytes = link.bytes_per_s * (link.round_trip + TARGET_QUEUE).as_secs_f64();
        let needed = ((bytes / BYTES_PER_LANE).ceil() as usize).div_ceil(self.0.len());
        let ready = match link.has_been_full || link.round_trip < MIN_PRIMED_ROUND_TRIP {
            true => 1,
            false => (READY_LANES_PER_OFFICE / self.0.len()).clamp(1, READY_LANES_PER_MACHINE),
        };
        needed.clamp(ready, MAX_LANES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn link(round_trip_ms: u64, bytes_per_s: f64, has_been_full: bool) -> Measured {
        Measured { round_trip: Duration::from_millis(round_trip_ms), bytes_per_s, has_been_full }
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
        assert_eq!(counts(link(1, 40e6, false)), [1, 1, 1]);
        assert_eq!(counts(link(20, 120e6, true)), [3, 1, 1]);
        assert_eq!(counts(link(20, 1200e6, true)), [12, 6, 1]);
    }

    #[test]
    fn those_that_stay_make_up_for_machines_that_have_gone() {
        let (mut lanes, now, link) = (Lanes::default(), Instant::now(), link(20, 1200e6, true));
        (0..4).for_each(|n| _ = lanes.handle_ping(now, MachineId(n), link));
        assert_eq!(lanes.handle_ping(now + MAX_SILENCE, MachineId(0), link), 6);
        assert_eq!(lanes.handle_ping(now + 2 * MAX_SILENCE, MachineId(1), link), 11);
    }
}
