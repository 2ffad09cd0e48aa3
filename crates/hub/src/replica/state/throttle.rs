//! Slows commits to the rate at which flushes keep up, so that they need never stop for one.
//!
//! The room that is left in memory is spread over as long as a flush takes. Each pause is
//! therefore short, and the room shrinks ever more slowly instead of running out.

use std::time::{Duration, Instant};

use super::{FLUSH_BYTES, MAX_UNFLUSHED_BYTES};

/// However large an entry is. Reads that must catch up wait behind the pause.
const MAX_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Throttle {
    flushing_since: Option<Instant>,
    last_flush: Duration,
}

impl Throttle {
    pub fn flush_began(&mut self, now: Instant) {
        self.flushing_since = Some(now);
    }

    pub fn flush_took(&mut self, time: Duration) {
        (self.flushing_since, self.last_flush) = (None, time);
    }

    /// The least time that an entry should take, if it brought the unflushed bytes from `before`
    /// to `after`.
    pub fn time_for(&self, before: usize, after: usize, now: Instant) -> Duration {
        let Some(began) = self.flushing_since.filter(|_| after > FLUSH_BYTES) else {
            return Duration::ZERO;
        };
        let room = MAX_UNFLUSHED_BYTES.saturating_sub(before).max(1);
        let share_of_room = after.saturating_sub(before) as f64 / room as f64;
        self.last_flush.max(now - began).mul_f64(share_of_room).min(MAX_PAUSE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENTRY_BYTES: usize = 256 << 10;
    const ENTRY_TIME: Duration = Duration::from_millis(5);

    /// Applies flat out during one flush. Returns the bytes gathered and the slowest entry's time.
    fn during_flush(throttle: &mut Throttle, seconds: u64) -> (usize, Duration) {
        let (began, time) = (Instant::now(), Duration::from_secs(seconds));
        let (mut now, mut bytes, mut slowest) = (began, 0, Duration::ZERO);
        throttle.flush_began(began);
        while now - began < time {
            let taken = throttle.time_for(bytes, bytes + ENTRY_BYTES, now).max(ENTRY_TIME);
            (now, bytes, slowest) = (now + taken, bytes + ENTRY_BYTES, slowest.max(taken));
        }
        throttle.flush_took(time);
        (bytes, slowest)
    }

    #[test]
    fn slow_flushes_slow_commits_but_never_use_up_the_room() {
        let mut throttle = Throttle::default();
        for seconds in [1, 15, 20, 20, 3, 20, 60] {
            let (bytes, slowest) = during_flush(&mut throttle, seconds);
            assert!(bytes < MAX_UNFLUSHED_BYTES, "a flush of {seconds} s stopped commits");
            assert!(slowest < MAX_PAUSE, "an entry took {slowest:?} in a flush of {seconds} s");
            assert!(
                seconds < 15 || bytes > MAX_UNFLUSHED_BYTES / 2,
                "only {bytes} bytes were let in"
            );
        }
    }

    #[test]
    fn flushes_that_keep_up_slow_nothing() {
        let mut throttle = Throttle::default();
        for seconds in [2, 3, 3, 1] {
            assert_eq!(during_flush(&mut throttle, seconds).1, ENTRY_TIME);
        }
    }
}
