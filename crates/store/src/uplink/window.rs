//! How many bytes may be in flight over one direction of an office's uplink.
//!
//! Enough to keep the link full, and so little more that its queue stays short: whatever waits in
//! the link's queue can no longer be overtaken. The signal is the kernel's round trip, which a busy
//! receiver or a connection in slow start does not inflate.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rushes_wire::RoundTrip;

/// The queue that the window aims for. It also covers the time both ends take to be scheduled.
const TARGET_QUEUE: Duration = Duration::from_millis(15);
const MIN_WINDOW_BYTES: f64 = 256.0 * 1024.0;
const MAX_WINDOW_BYTES: f64 = 128.0 * 1024.0 * 1024.0;
/// Assumed until the link has been measured: low enough not to flood a slow one.
const FIRST_RATE_BYTES_PER_S: f64 = 40e6;
const RATE_SAMPLE_TIME: Duration = Duration::from_millis(100);
const RATE_SAMPLES_KEPT: usize = 8;

pub struct Window {
    bytes: f64,
    base_delay: Duration,
    rates_bytes_per_s: VecDeque<f64>,
    sample: Option<(Instant, u64)>,
}

impl Window {
    pub fn new(base_delay: Duration) -> Self {
        let rates_bytes_per_s = VecDeque::from([FIRST_RATE_BYTES_PER_S]);
        let mut window = Self { bytes: 0.0, base_delay, rates_bytes_per_s, sample: None };
        window.bytes = window.floor_bytes();
        window
    }

    pub fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    /// `backlogged` says that transfers were waiting for the window. Only then does a short queue
    /// prove that the link has room, or a slow delivery that the link is slow.
    pub fn handle_delivered(
        &mut self,
        now: Instant,
        bytes: u64,
        delay: RoundTrip,
        backlogged: bool,
    ) {
        self.base_delay = delay.minimum;
        self.sample_rate(now, bytes, backlogged);
        let queue = delay.smoothed.saturating_sub(delay.minimum);
        let spare = 1.0 - queue.as_secs_f64() / TARGET_QUEUE.as_secs_f64();
        if spare < 0.0 {
            let excess = (queue - TARGET_QUEUE).as_secs_f64() / delay.smoothed.as_secs_f64();
            self.bytes -= bytes as f64 * excess.min(0.5);
        } else if backlogged {
            self.bytes += bytes as f64 * spare;
        }
        self.bytes = self.bytes.clamp(self.floor_bytes(), MAX_WINDOW_BYTES);
    }

    /// Traffic in the other direction lengthens round trips too. The floor stops it from starving
    /// this direction.
    fn floor_bytes(&self) -> f64 {
        let rate = self.rates_bytes_per_s.iter().copied().fold(0.0, f64::max);
        (rate * (self.base_delay + TARGET_QUEUE).as_secs_f64())
            .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    fn sample_rate(&mut self, now: Instant, bytes: u64, backlogged: bool) {
        self.sample = match self.sample {
            _ if !backlogged => None,
            None => Some((now, 0)),
            Some((start, sum)) if now - start < RATE_SAMPLE_TIME.max(self.base_delay) => {
                Some((start, sum + bytes))
            }
            Some((start, sum)) => {
                self.rates_bytes_per_s.truncate(RATE_SAMPLES_KEPT - 1);
                self.rates_bytes_per_s
                    .push_front((sum + bytes) as f64 / (now - start).as_secs_f64());
                Some((now, 0))
            }
        };
    }
}
