//! Blocking calls on the cache's disk, which may never return.
//!
//! A lane lends a fixed number of threads, so a disk that hangs takes no more than those. A caller
//! learns when its call is late, and can then turn elsewhere.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

/// A disk that seems stuck still gets this long for each call, in case only one place on it is.
pub(crate) const LAST_CHANCE: Duration = Duration::from_millis(50);

pub(crate) struct Lane {
    turns: Arc<Semaphore>,
    patience: Duration,
    progress: Arc<Mutex<Progress>>,
}

#[derive(Default)]
struct Progress {
    running_count: usize,
    /// While calls are running: when the first began, or the latest returned.
    waiting_since: Option<Instant>,
}

/// The rest of a call that is late. Dropping it stops nothing that has begun.
pub(crate) type Late<T> = BoxFuture<'static, T>;

impl Lane {
    pub fn new(calls_at_once: usize, patience: Duration) -> Self {
        Self { turns: Arc::new(Semaphore::new(calls_at_once)), patience, progress: Arc::default() }
    }

    /// Whether calls are running, and none has returned for `time`.
    pub fn is_stuck_for(&self, time: Duration) -> bool {
        self.progress.lock().waiting_since.is_some_and(|since| since.elapsed() >= time)
    }

    /// Returns once [`Self::is_stuck_for`] `time`.
    pub async fn stall_of(&self, time: Duration) {
        while !self.is_stuck_for(time) {
            let since = self.progress.lock().waiting_since;
            sleep_until(since.unwrap_or_else(Instant::now) + time).await;
        }
    }

    /// Waiting for a turn is never late while other calls keep returning.
    pub async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Late<T>> {
        let began_at = Arc::new(Mutex::new(None));
        let (turns, progress, began) =
            (self.turns.clone(), self.progress.clone(), began_at.clone());
        let mut calling = async move {
            let turn = turns.acquire_owned().await;
            let now = *began.lock().insert(Instant::now());
            progress.lock().handle_call(now);
            let running = spawn_blocking(move || {
                let (result, _turn) = (call(), turn);
                progress.lock().handle_return();
                result
            });
            match running.await {
                Ok(result) => result,
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The runtime is shutting down, and is about to drop this task too.
                Err(_) => std::future::pending().await,
            }
        }
        .boxed();
        let lateness = async {
            let mut check_at = Instant::now() + LAST_CHANCE;
            while check_at > Instant::now() {
                sleep_until(check_at).await;
                let waits = [*began_at.lock(), self.progress.lock().waiting_since];
                check_at =
                    waits.into_iter().flatten().fold(Instant::now(), Ord::min) + self.patience;
            }
        };
        tokio::select! {
            biased;
            result = &mut calling => Ok(result),
            () = lateness => Err(calling),
        }
    }
}

impl Progress {
    fn handle_call(&mut self, now: Instant) {
        self.running_count += 1;
        self.waiting_since.get_or_insert(now);
    }

    fn handle_return(&mut self) {
        self.running_count -= 1;
        self.waiting_since = (self.running_count > 0).then(Instant::now);
    }
}
