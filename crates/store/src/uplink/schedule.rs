//! The order in which an office's transfers cross its uplink: by priority, then by arrival.
//!
//! Pure. After any `handle_*` call, call `poll_grant` until it returns nothing.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rushes_wire::{Priority, RoundTrip};

use super::window::{SHORT_ROUND_TRIP, Window};

const MIN_PIECE_BYTES: u64 = 128 * 1024;
/// Finer pieces cost messages, and coarser ones make the window move in jerks.
const PIECES_PER_WINDOW: u64 = 8;
/// Even a cold connection is given this much, so that a small file needs one grant.
const MIN_ALLOWANCE_BYTES: u64 = 128 * 1024;
/// How far the pace may be caught up after a late timer.
const MAX_BURST: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

/// Tells the connections of an office apart.
pub type ConnectionId = Option<std::net::SocketAddr>;

/// Whether a transfer may be granted a piece at a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grain {
    Pieces,
    Whole,
}

struct Transfer {
    connection: ConnectionId,
    priority: Priority,
    ungranted_bytes: u64,
    in_flight_bytes: u64,
    stalled: bool,
    last_grant: u64,
}

#[derive(Default)]
struct Connection {
    transfers: usize,
    resent_segments: u32,
    in_flight_bytes: u64,
    /// Bytes beyond what TCP will send soon would wait in a socket, filling the window while the link
    /// idles, and then arrive all at once.
    allowance_bytes: u64,
}

pub struct Schedule {
    grain: Grain,
    window: Window,
    transfers: BTreeMap<Ticket, Transfer>,
    connections: BTreeMap<ConnectionId, Connection>,
    ready: BTreeMap<(Priority, Ticket), ConnectionId>,
    in_flight_bytes: u64,
    tickets_issued: u64,
    paused_until: Option<Instant>,
    grants: u64,
    newest_delivered_grant: u64,
    delivered_at: Option<Instant>,
}

impl Schedule {
    pub fn new(grain: Grain, base_delay: Duration) -> Self {
        Self {
            grain,
            window: Window::new(base_delay),
            transfers: BTreeMap::new(),
            connections: BTreeMap::new(),
            ready: BTreeMap::new(),
            in_flight_bytes: 0,
            tickets_issued: 0,
            paused_until: None,
            grants: 0,
            newest_delivered_grant: 0,
            delivered_at: None,
        }
    }

    pub fn handle_request(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        path: RoundTrip,
        priority: Priority,
        bytes: u64,
    ) -> Ticket {
        self.tickets_issued += 1;
        let ticket = Ticket(self.tickets_issued);
        self.window.handle_request(now, path);
        let new = || Connection { resent_segments: path.resent_segments, ..Connection::default() };
        self.connections.entry(connection).or_insert_with(new).transfers += 1;
        self.insert(
            ticket,
            Transfer {
                connection,
                priority,
                ungranted_bytes: bytes,
                in_flight_bytes: 0,
                stalled: false,
                last_grant: 0,
            },
        );
        self.measure(ticket, path);
        ticket
    }

    pub fn handle_raise(&mut self, ticket: Ticket, priority: Priority) {
        self.update(ticket, |transfer| transfer.priority = transfer.priority.min(priority));
    }

    pub fn handle_delivered(&mut self, now: Instant, ticket: Ticket, bytes: u64, path: RoundTrip) {
        let backlogged = !self.ready.is_empty();
        let (mut delivered, mut grant) = (0, 0);
        self.update(ticket, |transfer| {
            delivered = bytes.min(transfer.in_flight_bytes);
            transfer.in_flight_bytes -= delivered;
            transfer.stalled = false;
            grant = if transfer.in_flight_bytes == 0 { transfer.last_grant } else { 0 };
        });
        self.newest_delivered_grant = self.newest_delivered_grant.max(grant);
        self.delivered_at = Some(now);
        self.measure(ticket, path);
        let lost =
            self.transfers.get(&ticket).map(|transfer| transfer.connection).is_some_and(|id| {
                let resent = &mut self.connection(id).resent_segments;
                std::mem::replace(resent, path.resent_segments) != path.resent_segments
            });
        self.window.handle_delivered(now, delivered, path, lost, backlogged);
    }

    /// A frozen machine must not hold the window that the rest of its office needs. But silence alone
    /// may be a long queue, and sending more would lengthen it. So it counts only if later bytes have
    /// arrived first, or if the link has carried nothing at all `since` it began.
    pub fn handle_silence(&mut self, ticket: Ticket, since: Instant) {
        let is_link_idle = self.delivered_at.is_none_or(|delivered_at| delivered_at < since);
        let newest_delivered_grant = self.newest_delivered_grant;
        self.update(ticket, |transfer| {
            let is_overtaken = newest_delivered_grant > transfer.last_grant;
            transfer.stalled |= transfer.in_flight_bytes > 0 && (is_overtaken || is_link_idle);
        });
    }

    pub fn handle_end(&mut self, ticket: Ticket) {
        let Some(transfer) = self.remove(ticket) else { return };
        let connection = self.connection(transfer.connection);
        connection.transfers -= 1;
        if connection.transfers == 0 {
            self.connections.remove(&transfer.connection);
        }
    }

    /// The transfer that may move next, and how many bytes of it.
    pub fn poll_grant(&mut self, now: Instant) -> Option<(Ticket, u64)> {
        // A program that waits for a first byte need not wait for the window, nor for its connection.
        let is_first_byte = |priority: Priority| priority == Priority::Waiting;
        let (&(priority, ticket), _) = self.ready.iter().find(|((priority, _), id)| {
            let connection = &self.connections[*id];
            is_first_byte(*priority) || connection.in_flight_bytes < connection.allowance_bytes
        })?;
        let limit = self.window.bytes() * if is_first_byte(priority) { 2 } else { 1 };
        let transfer = &self.transfers[&ticket];
        let mut granted = transfer.ungranted_bytes;
        let has_room = match self.grain {
            Grain::Pieces => {
                let allowance = self.connections[&transfer.connection].allowance_bytes;
                let piece = (limit / PIECES_PER_WINDOW).min(allowance / 2);
                granted = granted.min(piece.max(MIN_PIECE_BYTES));
                self.in_flight_bytes < limit
            }
            // A whole block is counted until its last byte, so one more must already be moving.
            Grain::Whole => self.in_flight_bytes < limit + granted,
        };
        let is_due = is_first_byte(priority) || self.paused_until.is_none_or(|until| until <= now);
        (has_room && is_due).then(|| {
            let from = self.paused_until.unwrap_or(now).max(now - MAX_BURST);
            self.paused_until = Some(from + self.window.pause_after(granted));
            self.grants += 1;
            let grant = self.grants;
            self.update(ticket, |transfer| {
                transfer.last_grant = grant;
                transfer.ungranted_bytes -= granted;
                transfer.in_flight_bytes += granted;
            });
            (ticket, granted)
        })
    }

    /// What this direction's transfers add to every round trip.
    pub fn queue(&self) -> Duration {
        self.window.queue_made_by(self.in_flight_bytes)
    }

    /// When to call `poll_grant` again if nothing else has happened.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        self.paused_until.filter(|until| *until > now && !self.ready.is_empty())
    }

    fn measure(&mut self, ticket: Ticket, path: RoundTrip) {
        let Some(transfer) = self.transfers.get(&ticket) else { return };
        self.connection(transfer.connection).allowance_bytes = match self.grain {
            // A little over, so that TCP always has more to send and keeps growing its window.
            Grain::Pieces if path.minimum > SHORT_ROUND_TRIP => {
                MIN_ALLOWANCE_BYTES.max(path.window_bytes * 5 / 4)
            }
            _ => u64::MAX,
        };
    }

    fn connection(&mut self, id: ConnectionId) -> &mut Connection {
        self.connections.get_mut(&id).expect("a connection is kept while it has transfers")
    }

    fn update(&mut self, ticket: Ticket, change: impl FnOnce(&mut Transfer)) {
        if let Some(mut transfer) = self.remove(ticket) {
            change(&mut transfer);
            self.insert(ticket, transfer);
        }
    }

    fn insert(&mut self, ticket: Ticket, transfer: Transfer) {
        self.connection(transfer.connection).in_flight_bytes += transfer.in_flight_bytes;
        if !transfer.stalled {
            self.in_flight_bytes += transfer.in_flight_bytes;
            if transfer.ungranted_bytes > 0 {
                self.ready.insert((transfer.priority, ticket), transfer.connection);
            }
        }
        self.transfers.insert(ticket, transfer);
    }

    fn remove(&mut self, ticket: Ticket) -> Option<Transfer> {
        let transfer = self.transfers.remove(&ticket)?;
        self.ready.remove(&(transfer.priority, ticket));
        self.connection(transfer.connection).in_flight_bytes -= transfer.in_flight_bytes;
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
    const WARM: RoundTrip = RoundTrip {
        smoothed: Duration::ZERO,
        minimum: Duration::ZERO,
        window_bytes: MIB,
        resent_segments: 0,
    };

    fn grants(schedule: &mut Schedule) -> Vec<(Ticket, u64)> {
        let mut now = Instant::now();
        let next = || {
            now = schedule.poll_timeout(now).unwrap_or(now);
            schedule.poll_grant(now)
        };
        std::iter::from_fn(next).collect()
    }

    fn crowded() -> (Schedule, Vec<Ticket>) {
        let mut schedule = Schedule::new(Grain::Pieces, Duration::ZERO);
        let crowd = (0..32)
            .map(|_| schedule.handle_request(Instant::now(), None, WARM, Priority::ReadAhead, MIB))
            .collect();
        grants(&mut schedule);
        (schedule, crowd)
    }

    #[test]
    fn a_waiting_program_overtakes_a_crowd() {
        let (mut schedule, _) = crowded();
        let bystander =
            schedule.handle_request(Instant::now(), None, WARM, Priority::Waiting, 100_000);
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
        schedule.handle_silence(crowd[0], Instant::now());
        let next = grants(&mut schedule);
        assert!(!next.is_empty() && next.iter().all(|(ticket, _)| *ticket == crowd[1]));
    }

    #[test]
    fn waiting_behind_a_moving_queue_is_not_a_stall() {
        let mut schedule = Schedule::new(Grain::Pieces, Duration::ZERO);
        let mut request = || {
            schedule.handle_request(
                Instant::now(),
                None,
                WARM,
                Priority::ReadAhead,
                MIN_PIECE_BYTES,
            )
        };
        let (crowd, now): (Vec<_>, _) = ((0..64).map(|_| request()).collect(), Instant::now());
        grants(&mut schedule);
        schedule.handle_delivered(now, crowd[0], MIN_PIECE_BYTES, WARM);
        grants(&mut schedule);
        crowd.iter().for_each(|ticket| schedule.handle_silence(*ticket, now));
        assert_eq!(grants(&mut schedule), []);
    }

    #[test]
    fn cold_connections_on_a_long_link_share_the_window() {
        let minimum = Duration::from_millis(80);
        let cold = RoundTrip { smoothed: minimum, minimum, window_bytes: 14_480, ..WARM };
        let mut schedule = Schedule::new(Grain::Pieces, minimum);
        let connection = |port| Some(([127, 0, 0, 1], port).into());
        let crowd = (0..16).map(|port| {
            (
                schedule.handle_request(
                    Instant::now(),
                    connection(port),
                    cold,
                    Priority::ReadAhead,
                    MIB,
                ),
                MIN_ALLOWANCE_BYTES,
            )
        });
        let expected: Vec<_> = crowd.collect();
        assert_eq!(grants(&mut schedule), expected);
    }

    /// Sends 20 s worth of blocks over a model link. Returns its use, and its last queue.
    fn run_link(bytes_per_s: f64, minimum: Duration, foreign: Duration) -> (f64, Duration) {
        let base = minimum + foreign;
        let mut schedule = Schedule::new(Grain::Pieces, minimum);
        let idle = RoundTrip { smoothed: base, minimum, window_bytes: 1 << 30, ..WARM };
        let blocks = (bytes_per_s * 20.0) as u64 / MIB;
        (0..blocks).for_each(|_| {
            _ = schedule.handle_request(Instant::now(), None, idle, Priority::ReadAhead, MIB)
        });
        let start = Instant::now();
        let (mut now, mut link_free, mut queue) = (start, start, Duration::ZERO);
        let mut flying = VecDeque::new();
        loop {
            while let Some((ticket, bytes)) = schedule.poll_grant(now) {
                queue = link_free.saturating_duration_since(now);
                link_free = now + queue + Duration::from_secs_f64(bytes as f64 / bytes_per_s);
                flying.push_back((link_free + base, ticket, bytes, base + queue));
            }
            let is_first = |wake: &Instant| flying.front().is_none_or(|next| *wake < next.0);
            if let Some(wake) = schedule.poll_timeout(now).filter(is_first) {
                now = wake;
                continue;
            }
            let Some((arrival, ticket, bytes, smoothed)) = flying.pop_front() else { break };
            now = arrival;
            schedule.handle_delivered(
                now,
                ticket,
                bytes,
                RoundTrip { smoothed, minimum, window_bytes: 1 << 30, ..WARM },
            );
        }
        ((blocks * MIB) as f64 / bytes_per_s / (now - start).as_secs_f64(), queue)
    }

    #[test]
    fn any_link_stays_full_with_a_short_queue() {
        for bytes_per_s in [12.5e6, 31e6, 125e6, 1250e6] {
            for base_ms in [0, 20, 80] {
                let (used, queue) =
                    run_link(bytes_per_s, Duration::from_millis(base_ms), Duration::ZERO);
                let link = format!("{bytes_per_s} B/s, {base_ms} ms: {used}, {queue:?}");
                assert!(used > 0.97 && queue < Duration::from_millis(40), "{link}");
            }
        }
    }

    #[test]
    fn delay_that_is_not_its_own_does_not_starve_an_office() {
        for bytes_per_s in [25e6, 125e6] {
            for (minimum_ms, foreign_ms) in [(1, 20), (20, 30), (20, 100)] {
                let [minimum, foreign] = [minimum_ms, foreign_ms].map(Duration::from_millis);
                let (used, _) = run_link(bytes_per_s, minimum, foreign);
                assert!(used > 0.85, "{bytes_per_s} B/s, {minimum:?} + {foreign:?}: {used}");
            }
        }
    }

    #[test]
    fn a_queue_that_goes_unreported_stays_bounded() {
        let minimum = Duration::from_millis(20);
        let stale = RoundTrip { smoothed: minimum, minimum, window_bytes: 1 << 30, ..WARM };
        let (mut window, mut now) = (Window::new(minimum), Instant::now());
        for _ in 0..2000 {
            now += Duration::from_millis(5);
            window.handle_delivered(now, 125_000, stale, false, true);
        }
        assert!(window.bytes() < 25_000_000 / 5, "{} bytes at 25 MB/s", window.bytes());
    }

    #[test]
    fn losses_slow_the_pace_when_the_buffer_is_too_shallow_to_show_a_queue() {
        let minimum = Duration::from_millis(20);
        let path = RoundTrip { smoothed: minimum, minimum, ..WARM };
        let (mut window, mut now) = (Window::new(minimum), Instant::now());
        for _ in 0..200 {
            now += Duration::from_millis(5);
            window.handle_delivered(now, 125_000, path, true, true);
        }
        assert!(window.pause_after(25_000_000) >= Duration::from_secs(1));
    }
}
