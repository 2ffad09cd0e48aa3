//! Which of a plan's blocks to ask for now, so that they reach the store in the plan's order. Pure.
//!
//! The store sends blocks as their pulls arrive, and each pull goes by way of its own keeper. A plan
//! asked for all at once arrives shuffled, and a player then pays a round trip for every block that it
//! has to call to the front.

use std::time::{Duration, Instant};

/// How fast the bytes on their way may grow: slowly enough that one batch seldom overtakes another.
const BATCH_BYTES: u64 = 4 << 20;
const BATCH_INTERVAL: Duration = Duration::from_millis(2);

/// One pass over a plan, soonest block first.
pub struct Batch {
    now: Instant,
    room_bytes: u64,
    /// Once set, nothing further on in the plan is admitted.
    closed_until: Option<Instant>,
    has_refused: bool,
}

impl Batch {
    /// What has arrived since the last pass, `elapsed` ago, may always be replaced, so no link is too fast.
    pub fn new(now: Instant, elapsed: Duration, arrived_bytes: u64) -> Self {
        let growth = elapsed.div_duration_f64(BATCH_INTERVAL).min(1.0) * BATCH_BYTES as f64;
        let room_bytes = arrived_bytes + growth as u64;
        Self { now, room_bytes, closed_until: None, has_refused: false }
    }

    /// The blocks at this point are not known yet. Those after it wait, but only until `deadline`.
    pub fn handle_unread_index(&mut self, deadline: Instant) {
        if deadline > self.now {
            self.closed_until.get_or_insert(deadline);
        }
    }

    pub fn admit(&mut self, bytes: u64) -> bool {
        if self.closed_until.is_some() {
            self.has_refused = true;
            return false;
        }
        self.room_bytes = self.room_bytes.saturating_sub(bytes);
        if self.room_bytes == 0 {
            self.closed_until = Some(self.now + BATCH_INTERVAL);
        }
        true
    }

    /// When the next pass is due, if this one left anything out.
    pub fn resume_at(&self) -> Option<Instant> {
        self.closed_until.filter(|_| self.has_refused)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_long_plan_is_asked_for_from_its_start_a_few_blocks_at_a_time() {
        let now = Instant::now();
        let mut batch = Batch::new(now, Duration::from_secs(1), 0);
        let admitted = [MIB, MIB, MIB, 9 * MIB, 1].map(|bytes| batch.admit(bytes));
        assert_eq!(admitted, [true, true, true, true, false]);
        assert_eq!(batch.resume_at(), Some(now + BATCH_INTERVAL));
    }

    #[test]
    fn blocks_are_asked_for_as_fast_as_they_arrive() {
        let mut batch = Batch::new(Instant::now(), Duration::ZERO, 30 * MIB);
        assert_eq!((0..100).filter(|_| batch.admit(MIB)).count(), 30);
    }

    #[test]
    fn a_later_frame_waits_for_an_earlier_frames_root_but_not_for_ever() {
        let deadline = Instant::now() + Duration::from_millis(100);
        let mut batch = Batch::new(deadline - Duration::from_millis(50), BATCH_INTERVAL, 0);
        assert!(batch.admit(MIB));
        batch.handle_unread_index(deadline);
        assert_eq!(batch.resume_at(), None, "nothing is waiting yet");
        assert!(!batch.admit(MIB));
        assert_eq!(batch.resume_at(), Some(deadline));

        let mut batch = Batch::new(deadline, BATCH_INTERVAL, 0);
        batch.handle_unread_index(deadline);
        assert!(batch.admit(MIB));
    }
}
