//! A limit on bytes a second, shared by whoever asks.

use std::time::Duration;

use rushes_wire::Due;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

/// Time not used lately may be made up, or the timer's coarseness would slow small blocks.
const BURST: Duration = Duration::from_millis(50);

/// What one block at a time can bring over a long link.
const BYTES_PER_SECOND_AND_TURN: u64 = 2 << 20;

pub(super) struct Pace {
    bytes_per_second: Option<u64>,
    /// One waiter of each class goes on to the lock below, so none is behind another's backlog.
    queues: [Mutex<()>; Due::CLASSES],
    /// Waiters queue on the lock, so one that gives up has reserved nothing.
    paid_until: Mutex<Instant>,
    turns: Semaphore,
}

impl Pace {
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self {
            bytes_per_second,
            queues: Default::default(),
            paid_until: Mutex::new(Instant::now()),
            turns: Semaphore::new(
                1 + (bytes_per_second.unwrap_or(0) / BYTES_PER_SECOND_AND_TURN) as usize,
            ),
        }
    }

    pub fn is_limited(&self) -> bool {
        self.bytes_per_second.is_some()
    }

    /// For bytes that can be counted only once they have come. Hold it until they are admitted.
    pub async fn turn_on_credit(&self) -> SemaphorePermit<'_> {
        let turn = self.turns.acquire().await.expect("it is never closed");
        self.admit(0, Due::Warming).await;
        turn
    }

    pub async fn admit(&self, bytes: usize, due: Due) {
        let Some(rate) = self.bytes_per_second else { return };
        let _first_in_queue = self.queues[due.class()].lock().await;
        let mut paid_until = self.paid_until.lock().await;
        sleep_until(*paid_until).await;
        let cost = Duration::from_secs_f64(bytes as f64 / rate.max(1) as f64);
        *paid_until = (*paid_until).max(Instant::now() - BURST) + cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_hundred_thousand_small_blocks_pass_at_the_limit() {
        let (pace, started) = (Pace::new(Some(10_000_000)), Instant::now());
        for _ in 0..100_000 {
            pace.admit(1000, Due::Save).await;
        }
        assert_eq!(started.elapsed().as_secs_f64().round(), 10.0);
    }
}
