//! Bounds the bytes on their way to the bucket, or from it, to what its link carries in a moment.
//!
//! It also tells a transfer that has stalled from one that is slow, as TCP tells a lost packet: a
//! later one has overtaken it. When nothing moves at all, one more is let through to find out.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rushes_wire::{Due, Gate};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

/// What a read counts as, since its size is unknown until it has begun.
pub const USUAL_BYTES: u64 = 1 << 20;
const MIN_BYTES: u64 = 2 * USUAL_BYTES;
const FIRST_BYTES: u64 = 4 * USUAL_BYTES;
/// The window is at most this many times what has been seen to cross at once.
const MAX_GROWTH: f64 = 4.0;
/// How long a transfer should take on a full link, beyond the bucket's own delay.
const TARGET_TIME: Duration = Duration::from_secs(2);
/// That delay is measured through the queue which the window makes, so it must not count without end.
const MAX_DELAY: Duration = Duration::from_secs(6);
const PROBE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const SLOWNESS_REMEMBERED: Duration = Duration::from_secs(10);

pub struct Window {
    /// Holds the one transfer that is next.
    turnstile: Gate,
    freed: Notify,
    /// While nothing moves, how often one more transfer is tried.
    pub probe_spacing: Duration,
    state: Mutex<State>,
}

struct State {
    limit_bytes: u64,
    bytes_per_s: f64,
    delivered_bytes: u64,
    /// What an upload takes with the window at its smallest, so no smaller one would save it.
    least_upload_time: Duration,
    flights: HashMap<u64, Flight>,
    next_id: u64,
    moved_at: Instant,
    /// Since anything moved.
    probed_at: Option<Instant>,
    /// When a transfer last found no room, and when one last took longer than it should.
    full_at: Option<Instant>,
    slow_at: Option<Instant>,
}

struct Flight {
    bytes: u64,
    began: Instant,
    /// The parts of transfers that have ended which, at an even pace, crossed since this one began.
    bytes_beside: f64,
    moved_at: Instant,
    /// It is not using the link, so it takes no room.
    is_overtaken: bool,
}

/// One transfer's room, until it is dropped.
pub struct Share {
    window: Arc<Window>,
    id: u64,
    delivered_before: u64,
    /// It began with the window at its smallest, and not overfull.
    is_unqueued: bool,
}

impl Window {
    pub fn new(probe_spacing: Duration) -> Arc<Self> {
        let state = Mutex::new(State {
            limit_bytes: FIRST_BYTES,
            bytes_per_s: USUAL_BYTES as f64 / TARGET_TIME.as_secs_f64(),
            delivered_bytes: 0,
            least_upload_time: Duration::ZERO,
            flights: HashMap::new(),
            next_id: 0,
            moved_at: Instant::now(),
            probed_at: None,
            full_at: None,
            slow_at: None,
        });
        Arc::new(Self { turnstile: Gate::new(1), freed: Notify::new(), probe_spacing, state })
    }

    /// Waits for room, soonest due first. `None` once nothing has moved for `patience`.
    pub async fn enter(
        self: &Arc<Self>,
        bytes: u64,
        mut urgency: watch::Receiver<Due>,
        patience: Duration,
    ) -> Option<Share> {
        let _next = self.turnstile.enter(&mut urgency, |_| false).await;
        loop {
            {
                let mut state = self.state.lock();
                let load = state.load_bytes();
                if load == 0
                    || load + bytes / 2 <= state.limit_bytes
                    || state.take_probe(self.probe_spacing, self.probe_spacing)
                {
                    break;
                } else if state.moved_at.elapsed() >= patience {
                    return None;
                }
                state.full_at = Some(Instant::now());
            }
            let _ = timeout(PROBE_CHECK_INTERVAL, self.freed.notified()).await;
        }
        Some(self.force(bytes))
    }

    /// Takes room whether or not there is any.
    pub fn force(self: &Arc<Self>, bytes: u64) -> Share {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.load_bytes() == 0 {
            state.handle_moved();
        }
        let is_unqueued = state.limit_bytes == MIN_BYTES && state.load_bytes() < MIN_BYTES;
        let id = state.next_id;
        state.next_id += 1;
        state.flights.insert(
            id,
            Flight { bytes, began: now, bytes_beside: 0.0, moved_at: now, is_overtaken: false },
        );
        Share { window: self.clone(), id, delivered_before: state.delivered_bytes, is_unqueued }
    }

    /// How long the link should need for what is on it now.
    pub fn drain_time(&self) -> Duration {
        self.state.lock().drain_time()
    }

    /// The link's rate in bytes a second, while that is what transfers are waiting for.
    pub fn bottleneck(&self) -> Option<f64> {
        let state = self.state.lock();
        let is_recent =
            |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < SLOWNESS_REMEMBERED);
        (is_recent(state.full_at) && is_recent(state.slow_at)).then_some(state.bytes_per_s)
    }
}

impl State {
    fn load_bytes(&self) -> u64 {
        self.flights.values().filter(|it| !it.is_overtaken).map(|it| it.bytes).sum()
    }

    fn drain_time(&self) -> Duration {
        Duration::from_secs_f64(self.load_bytes() as f64 / self.bytes_per_s)
    }

    fn handle_moved(&mut self) {
        (self.moved_at, self.probed_at) = (Instant::now(), None);
    }

    fn take_probe(&mut self, silence: Duration, spacing: Duration) -> bool {
        let is_due = self.moved_at.elapsed() >= silence.max(2 * self.drain_time().min(spacing))
            && self.probed_at.is_none_or(|at| at.elapsed() >= spacing);
        if is_due {
            self.probed_at = Some(Instant::now());
        }
        is_due
    }
}

impl Share {
    /// Some of its bytes have arrived. An upload cannot tell.
    pub fn handle_moved(&self) {
        let mut state = self.window.state.lock();
        state.handle_moved();
        let flight = state.flights.get_mut(&self.id).expect("it is listed until it is dropped");
        (flight.moved_at, flight.is_overtaken) = (Instant::now(), false);
    }

    /// It has crossed in `crossing`, of which the bucket takes `delay` over any request.
    pub fn handle_delivered(&self, crossing: Duration, delay: Duration) {
        let mut state = self.window.state.lock();
        let Flight { bytes, bytes_beside, began, moved_at, .. } = state.flights[&self.id];
        let took = began.elapsed();
        state.handle_moved();
        state.delivered_bytes += bytes;
        // Those that have yet to end have crossed about as much again. Without this limit, a long
        // transfer that happens to end during a short one would pass for a fast link.
        let meanwhile = ((state.delivered_bytes - self.delivered_before) as f64)
            .min(bytes as f64 + 2.0 * bytes_beside);
        let shows_progress = moved_at > began;
        if !shows_progress
            && bytes >= USUAL_BYTES / 2
            && (self.is_unqueued || crossing < state.least_upload_time)
        {
            state.least_upload_time = crossing;
        }
        if crossing > TARGET_TIME + delay.min(MAX_DELAY) {
            state.slow_at = Some(Instant::now());
        }
        let delay = delay.max(state.least_upload_time);
        let growth = (TARGET_TIME + delay.min(MAX_DELAY)).div_duration_f64(crossing);
        let limit_bytes = MIN_BYTES.max((meanwhile * growth.min(MAX_GROWTH)) as u64);
        let bytes_per_s = meanwhile / took.as_secs_f64();
        if growth < 1.0 {
            (state.limit_bytes, state.bytes_per_s) = (limit_bytes, bytes_per_s);
        } else {
            // The link may have had room for more.
            state.limit_bytes = limit_bytes.max(state.limit_bytes);
            state.bytes_per_s = bytes_per_s.max(state.bytes_per_s);
        }
        // TCP shares a full link very unevenly. Transfers that show no progress until they end are
        // therefore each given the time that all of them need.
        let all_bytes: u64 = state.flights.values().map(|it| it.bytes).sum();
        let time_for_all = match shows_progress {
            true => Duration::ZERO,
            false => Duration::from_secs_f64(all_bytes as f64 / state.bytes_per_s),
        };
        for flight in state.flights.values_mut() {
            flight.bytes_beside +=
                bytes as f64 * flight.began.elapsed().div_duration_f64(took).min(1.0);
            let fair_time = took.mul_f64((flight.bytes as f64 / bytes as f64).max(1.0));
            flight.is_overtaken |= flight.moved_at + 2 * fair_time.max(time_for_all) < began;
        }
    }

    pub fn silence(&self) -> Duration {
        self.window.state.lock().flights[&self.id].moved_at.elapsed()
    }

    pub fn is_overtaken(&self) -> bool {
        self.window.state.lock().flights[&self.id].is_overtaken
    }

    /// Whether a second try may go now without room, because nothing has moved for `silence`.
    pub fn take_probe(&self, silence: Duration) -> bool {
        self.window.state.lock().take_probe(silence, self.window.probe_spacing)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.window.state.lock().flights.remove(&self.id);
        self.window.freed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    const SPACING: Duration = Duration::from_secs(10);
    const QUICK: Duration = Duration::from_millis(50);

    fn fill(window: &Arc<Window>) -> Vec<Share> {
        let enter = || window.enter(USUAL_BYTES, watch::channel(Due::Save).1, Duration::MAX);
        std::iter::from_fn(|| tokio::task::unconstrained(enter()).now_or_never()?).collect()
    }

    /// Returns how many blocks had room.
    async fn round(window: &Arc<Window>, time: Duration, delay: Duration) -> usize {
        let shares = fill(window);
        sleep(time).await;
        shares.iter().for_each(|share| share.handle_delivered(time, delay));
        shares.len()
    }

    #[tokio::test(start_paused = true)]
    async fn it_opens_within_a_few_round_trips_and_closes_when_the_link_slows() {
        let window = Window::new(SPACING);
        for expected in [4, 16, 64] {
            assert_eq!(round(&window, QUICK, QUICK).await, expected);
        }
        assert_eq!(round(&window, 32 * TARGET_TIME, Duration::ZERO).await, 256);
        assert_eq!(fill(&window).len(), 8);
    }

    #[tokio::test(start_paused = true)]
    async fn a_bucket_that_is_slow_to_answer_anything_is_not_taken_for_a_slow_link() {
        let (window, delay) = (Window::new(SPACING), 2 * TARGET_TIME);
        let first = round(&window, delay, delay).await;
        assert!(round(&window, delay, delay).await > first);
    }

    #[tokio::test(start_paused = true)]
    async fn a_delay_of_blocks_alone_is_told_from_a_slow_link_by_not_growing_with_the_load() {
        let (delayed, slow) = (Window::new(SPACING), Window::new(SPACING));
        for _ in 0..10 {
            round(&delayed, Duration::from_secs(3), QUICK).await;
            let blocks = fill(&slow).len() as u32;
            assert!(round(&slow, blocks * Duration::from_millis(1500), QUICK).await <= 4);
        }
        assert!(fill(&delayed).len() >= 32);
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_transfers_keep_their_room_until_a_probe_has_overtaken_them() {
        let window = Window::new(SPACING);
        let stalled = fill(&window);
        sleep(2 * SPACING).await;
        assert!(!stalled.iter().any(Share::is_overtaken));
        assert_eq!(round(&window, QUICK, QUICK).await, 1);
        assert!(stalled.iter().all(Share::is_overtaken));
        assert_eq!(fill(&window).len(), stalled.len());
    }
}
