//! The order in which an office's transfers cross its uplink: by priority, then by arrival.
//!
//! Pure. After any `handle_*` call, call `poll_grant` until it returns nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rushes_wire::{Priority, RoundTrip};

use super::window::Window;

const MIN_PIECE_BYTES: u64 = 128 * 1024;
/// Even a cold connection is given this much, so that a root block needs one grant.
const MIN_ALLOWANCE_BYTES: u64 = 72 * 1024;
/// Finer pieces cost messages, and coarser ones make the window move in jerks.
const PIECES_PER_WINDOW: u64 = 8;
/// Over so short a link a cold connection warms up too quickly to matter.
const SHORT_ROUND_TRIP: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

/// Whether a transfer may be granted a piece at a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grain {
    Pieces,
    Whole,
}

struct Transfer {
    priority: Priority,
    ungranted_bytes: u64,
    in_flight_bytes: u64,
    stalled: bool,
    /// The most that it may have in flight. Bytes beyond what its connection can send would wait in
    /// a socket, filling the window while the link idles, and then arrive all at once.
    allowance_bytes: u64,
}

pub struct Schedule {
    grain: Grain,
    window: Window,
    transfers: BTreeMap<Ticket, Transfer>,
    ready: BTreeSet<(Priority, Ticket)>,
    in_flight_bytes: u64,
    tickets_issued: u64,
}

impl Schedule {
    pub fn new(grain: Grain, base_delay: Duration) -> Self {
        Self {
            grain,
            window: Window::new(base_delay),
            transfers: BTreeMap::new(),
            ready: BTreeSet::new(),
            in_flight_bytes: 0,
            tickets_issued: 0,
        }
    }

    pub fn handle_request(&mut self, priority: Priority, bytes: u64, path: RoundTrip) -> Ticket {
        self.tickets_issued += 1;
        let ticket = Ticket(self.tickets_issued);
        let transfer = Transfer {
            priority,
            ungranted_bytes: bytes,
            in_flight_bytes: 0,
            stalled: false,
            allowance_bytes: self.allowance_bytes(path),
        };
        self.insert(ticket, transfer);
        ticket
    }

    pub fn handle_raise(&mut self, ticket: Ticket, priority: Priority) {
        self.update(ticket, |transfer| transfer.priority = transfer.priority.min(priority));
    }

    pub fn handle_delivered(&mut self, now: Instant, ticket: Ticket, bytes: u64, delay: RoundTrip) {
        let (mut delivered, allowance_bytes) = (0, self.allowance_bytes(delay));
        self.update(ticket, |transfer| {
            delivered = bytes.min(transfer.in_flight_bytes);
            transfer.in_flight_bytes -= delivered;
            transfer.stalled = false;
            transfer.allowance_bytes = allowance_bytes;
        });
        self.window.handle_delivered(now, delivered, delay, !self.ready.is_empty());
    }

    /// A frozen machine must not hold the window that the rest of its office needs.
    pub fn handle_silence(&mut self, ticket: Ticket) {
        self.update(ticket, |transfer| transfer.stalled = transfer.in_flight_bytes > 0);
    }

    pub fn handle_end(&mut self, ticket: Ticket) {
        self.remove(ticket);
    }

    /// The transfer that may move next, and how many bytes of it.
    pub fn poll_grant(&mut self) -> Option<(Ticket, u64)> {
        let &(priority, ticket) = self.ready.first()?;
        // A program that waits for a first byte need not wait for the window as well.
        let limit = self.window.bytes() * if priority == Priority::Waiting { 2 } else { 1 };
        let transfer = &self.transfers[&ticket];
        let mut granted = transfer.ungranted_bytes;
        let has_room = match self.grain {
            Grain::Pieces => {
                let piece = MIN_PIECE_BYTES.max(limit / PIECES_PER_WINDOW);
                granted =
                    granted.min(piece).min(transfer.allowance_bytes - transfer.in_flight_bytes);
                self.in_flight_bytes < limit
            }
            // A whole block is counted until its last byte, so one more must already be moving.
            Grain::Whole => self.in_flight_bytes < limit + granted,
        };
        has_room.then(|| {
            self.update(ticket, |transfer| {
                transfer.ungranted_bytes -= granted;
                transfer.in_flight_bytes += granted;
            });
            (ticket, granted)
        })
    }

    /// A connection in slow start doubles its window while the first of these bytes are delivered.
    fn allowance_bytes(&self, path: RoundTrip) -> u64 {
        match self.grain {
            Grain::Pieces if path.minimum > SHORT_ROUND_TRIP => {
                MIN_ALLOWANCE_BYTES.max(path.window_bytes * 3)
            }
            _ => u64::MAX,
        }
    }

    fn update(&mut self, ticket: Ticket, change: impl FnOnce(&mut Transfer)) {
        if let Some(mut transfer) = self.remove(ticket) {
            change(&mut transfer);
            self.insert(ticket, transfer);
        }
    }

    fn insert(&mut self, ticket: Ticket, transfer: Transfer) {
        if !transfer.stalled {
            self.in_flight_bytes += transfer.in_flight_bytes;
            if transfer.ungranted_bytes > 0 && transfer.in_flight_bytes < transfer.allowance_bytes {
                self.ready.insert((transfer.priority, ticket));
            }
        }
        self.transfers.insert(ticket, transfer);
    }

    fn remove(&mut self, ticket: Ticket) -> Option<Transfer> {
        let transfer = self.transfers.remove(&ticket)?;
        self.ready.remove(&(transfer.priority, ticket));
        if !transfer.stalled {
            self.in_flight_bytes -= transfer.in_flight_bytes;
        }
        Some(transfer)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MIB: u64 = 1 << 20;
    const WARM: RoundTrip =
        RoundTrip { smoothed: Duration::ZERO, minimum: Duration::ZERO, window_bytes: MIB };

    fn grants(schedule: &mut Schedule) -> Vec<(Ticket, u64)> {
        std::iter::from_fn(|| schedule.poll_grant()).collect()
    }

    fn crowded() -> (Schedule, Vec<Ticket>) {
        let mut schedule = Schedule::new(Grain::Pieces, Duration::ZERO);
        let crowd =
            (0..32).map(|_| schedule.handle_request(Priority::ReadAhead, MIB, WARM)).collect();
        grants(&mut schedule);
        (schedule, crowd)
    }

    #[test]
    fn a_waiting_program_overtakes_a_crowd() {
        let (mut schedule, _) = crowded();
        let bystander = schedule.handle_request(Priority::Waiting, 100_000, WARM);
        assert_eq!(grants(&mut schedule), [(bystander, 100_000)]);
    }

    #[test]
    fn a_raised_pull_goes_next() {
        let (mut schedule, crowd) = crowded();
        schedule.handle_raise(crowd[20], Priority::Streaming);
        schedule.handle_end(crowd[0]);
        assert_eq!(grants(&mut schedule)[0].0, crowd[20]);
    }

    #[test]
    fn a_frozen_machine_gives_up_the_window() {
        let (mut schedule, crowd) = crowded();
        schedule.handle_silence(crowd[0]);
        let next = grants(&mut schedule);
        assert!(!next.is_empty() && next.iter().all(|(ticket, _)| *ticket == crowd[1]));
    }

    #[test]
    fn cold_connections_on_a_long_link_share_the_window() {
        let minimum = Duration::from_millis(80);
        let cold = RoundTrip { smoothed: minimum, minimum, window_bytes: 14_480 };
        let mut schedule = Schedule::new(Grain::Pieces, minimum);
        let crowd = (0..16).map(|_| {
            (schedule.handle_request(Priority::ReadAhead, MIB, cold), MIN_ALLOWANCE_BYTES)
        });
        let expected: Vec<_> = crowd.collect();
        assert_eq!(grants(&mut schedule), expected);
    }

    /// Sends 20 s worth of blocks over a model link. Returns its use, and its last queue.
    fn run_link(bytes_per_s: f64, base: Duration) -> (f64, Duration) {
        let mut schedule = Schedule::new(Grain::Pieces, base);
        let blocks = (bytes_per_s * 20.0) as u64 / MIB;
        (0..blocks).for_each(|_| _ = schedule.handle_request(Priority::ReadAhead, MIB, WARM));
        let start = Instant::now();
        let (mut now, mut link_free, mut queue) = (start, start, Duration::ZERO);
        let mut flying = VecDeque::new();
        loop {
            for (ticket, bytes) in grants(&mut schedule) {
                queue = link_free.saturating_duration_since(now);
                link_free = now + queue + Duration::from_secs_f64(bytes as f64 / bytes_per_s);
                flying.push_back((link_free + base, ticket, bytes, base + queue));
            }
            let Some((arrival, ticket, bytes, smoothed)) = flying.pop_front() else { break };
            now = arrival;
            schedule.handle_delivered(
                now,
                ticket,
                bytes,
                RoundTrip { smoothed, minimum: base, ..WARM },
            );
        }
        ((blocks * MIB) as f64 / bytes_per_s / (now - start).as_secs_f64(), queue)
    }

    #[test]
    fn any_link_stays_full_with_a_short_queue() {
        for bytes_per_s in [12.5e6, 31e6, 125e6, 1250e6] {
            for base_ms in [0, 20, 80] {
                let (used, queue) = run_link(bytes_per_s, Duration::from_millis(base_ms));
                let link = format!("{bytes_per_s} B/s, {base_ms} ms: {used}, {queue:?}");
                assert!(used > 0.97 && queue < Duration::from_millis(40), "{link}");
            }
        }
    }
}
