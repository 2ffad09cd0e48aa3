//! How many bytes may be in flight over one direction of an office's uplink, and at what pace.
//!
//! Enough to keep the link full, and so little more that its queue stays short: whatever waits in
//! the link's queue can no longer be overtaken. The signal is the kernel's round trip, which a busy
//! receiver or a connection in slow start does not inflate.

use std::time::{Duration, Instant};

use rushes_wire::RoundTrip;

/// The queue that the window aims for. It also covers the time both ends take to be scheduled.
const TARGET_QUEUE: Duration = Duration::from_millis(15);
const MIN_WINDOW_BYTES: f64 = 256.0 * 1024.0;
const MAX_FLOOR_BYTES: f64 = 128.0 * 1024.0 * 1024.0;
/// A connection that is seldom used reports a queue late. Unchecked, the window would meanwhile
/// fill a deep buffer for seconds, and the office would take the store for dead.
const MAX_OVER_FLOOR: f64 = 2.0;
const MAX_FOREIGN_DELAY: Duration = Duration::from_millis(100);
/// Assumed until the link has been measured: low enough not to flood a slow one.
const FIRST_RATE_BYTES_PER_S: f64 = 40e6;
const MIN_RATE_BYTES_PER_S: f64 = 4e6;
/// How much faster than the known rate to send while there is no queue, to find out if it has grown.
const HEADROOM: f64 = 0.15;
const FIRST_HEADROOM: f64 = 0.6;
/// How much slower to send while the queue is too long.
const MIN_GAIN: f64 = 0.9;
/// The most that one sample lowers the rate. A queue that outlasts such a fall is somebody else's.
const BACKED_OFF: f64 = 0.88;
/// What is left, after one sample, of what was learnt about the link.
const FADING: f64 = 0.99;
const FIRST_RATE_SAMPLE_TIME: Duration = Duration::from_millis(40);
const RATE_SAMPLE_TIME: Duration = Duration::from_millis(100);
/// After a loss, a round trip's deliveries are reported at once. Shorter samples took that for speed.
const RATE_SAMPLE_ROUND_TRIPS: u32 = 4;

/// Over so short a link nothing needs pacing, and a cold connection warms up at once.
pub const SHORT_ROUND_TRIP: Duration = Duration::from_millis(2);

pub struct Window {
    bytes: f64,
    base_delay: Duration,
    /// A moving average over all connections.
    queue: Duration,
    /// Delay that stays however little is sent: other traffic, jitter, or a route that has lengthened.
    foreign_delay: Duration,
    /// The best recent rate. Falling well short of it shows that this office is not filling the link.
    best_bytes_per_s: f64,
    has_been_full: bool,
    rate_bytes_per_s: f64,
    sample: Option<(Instant, u64)>,
}

impl Window {
    pub fn new(base_delay: Duration) -> Self {
        let mut window = Self {
            bytes: 0.0,
            base_delay,
            queue: Duration::ZERO,
            foreign_delay: Duration::ZERO,
            best_bytes_per_s: 0.0,
            has_been_full: false,
            rate_bytes_per_s: FIRST_RATE_BYTES_PER_S,
            sample: None,
        };
        window.bytes = window.floor_bytes();
        window
    }

    pub fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    /// How long to wait after sending `bytes`. Many connections, each paced by TCP as if it were
    /// alone, would otherwise put a whole window into the queue at once and overflow it.
    pub fn pause_after(&self, bytes: u64) -> Duration {
        if self.base_delay <= SHORT_ROUND_TRIP {
            return Duration::ZERO;
        }
        // A link that has outrun 1 Gbit/s without a queue is probably ten times as fast.
        let first_headroom = FIRST_HEADROOM * (self.rate_bytes_per_s / 125e6).max(1.0);
        let headroom = if self.has_been_full { HEADROOM } else { first_headroom };
        let gain = MIN_GAIN.max(1.0 + headroom * spare(self.queue));
        Duration::from_secs_f64(bytes as f64 / (self.rate_bytes_per_s * gain))
    }

    /// `backlogged` says that transfers were waiting for their turn. Only then does a short queue
    /// prove that the link has room.
    pub fn handle_delivered(
        &mut self,
        now: Instant,
        bytes: u64,
        path: RoundTrip,
        backlogged: bool,
    ) {
        self.base_delay = path.minimum + self.foreign_delay;
        let queue = path.smoothed.saturating_sub(self.base_delay);
        self.queue = (self.queue * 7 + queue) / 8;
        self.sample_rate(now, bytes, backlogged);
        if queue > TARGET_QUEUE {
            let excess = (queue - TARGET_QUEUE).as_secs_f64() / path.smoothed.as_secs_f64();
            self.bytes -= bytes as f64 * (excess * 2.0).min(0.5);
        } else if backlogged {
            self.bytes += bytes as f64 * spare(queue);
        }
        self.bytes = self.bytes.clamp(self.floor_bytes(), self.floor_bytes() * MAX_OVER_FLOOR);
    }

    /// Traffic in the other direction lengthens round trips too. The floor stops it from starving
    /// this direction.
    fn floor_bytes(&self) -> f64 {
        (self.rate_bytes_per_s * (self.base_delay + TARGET_QUEUE).as_secs_f64())
            .clamp(MIN_WINDOW_BYTES, MAX_FLOOR_BYTES)
    }

    fn sample_rate(&mut self, now: Instant, bytes: u64, backlogged: bool) {
        let (start, sum) = self.sample.map_or((now, 0), |(start, sum)| (start, sum + bytes));
        self.sample = Some((start, sum));
        let elapsed = now - start;
        let settled_time =
            RATE_SAMPLE_TIME.max((self.base_delay + self.queue) * RATE_SAMPLE_ROUND_TRIPS);
        let sample_time = if self.has_been_full { settled_time } else { FIRST_RATE_SAMPLE_TIME };
        if elapsed < sample_time {
            return;
        }
        self.sample = Some((now, 0));
        let rate = sum as f64 / elapsed.as_secs_f64();
        // A slow delivery says something about the link only if it was busy and had a queue.
        let had_queue =
            backlogged && self.queue > TARGET_QUEUE * 2 / 3 && elapsed < settled_time * 2;
        // The first, short samples are too coarse to judge later ones by.
        self.best_bytes_per_s =
            if self.has_been_full { rate.max(self.best_bytes_per_s * FADING) } else { 0.0 };
        if self.has_been_full {
            self.foreign_delay = self.foreign_delay.mul_f64(FADING);
        }
        let mut floor = self.rate_bytes_per_s;
        if had_queue && !self.has_been_full {
            self.has_been_full = true;
        } else if had_queue && rate < self.best_bytes_per_s * BACKED_OFF {
            self.foreign_delay =
                MAX_FOREIGN_DELAY.min(self.foreign_delay + std::mem::take(&mut self.queue));
            self.has_been_full = false;
        } else if had_queue {
            floor = MIN_RATE_BYTES_PER_S.max(floor * BACKED_OFF);
        }
        self.rate_bytes_per_s = rate.max(floor);
    }
}

/// 1 for an empty queue, and 0 at the target.
fn spare(queue: Duration) -> f64 {
    1.0 - queue.as_secs_f64() / TARGET_QUEUE.as_secs_f64()
}
