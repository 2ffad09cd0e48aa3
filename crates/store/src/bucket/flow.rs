//! Whether one kind of real request gets through. A bucket may answer every probe, and yet be
//! full, read-only, or unable to read what is not in its page cache.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Hindrance;

/// Offices keep to another store for this long, and then try this one again.
pub const FAILURE_REMEMBERED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Flow(Mutex<State>);

#[derive(Default)]
struct State {
    open_count: usize,
    /// While requests are open: when the first began, or the latest was answered.
    waiting_since: Option<Instant>,
    failure: Option<(Instant, Hindrance)>,
}

/// Counts a request as open until it is dropped.
pub struct Open<'a>(&'a Flow);

impl Flow {
    pub fn open(&self) -> Open<'_> {
        let mut state = self.0.lock();
        state.open_count += 1;
        state.waiting_since.get_or_insert_with(Instant::now);
        Open(self)
    }

    /// Part of an answer has arrived.
    pub fn handle_progress(&self) {
        self.0.lock().waiting_since.iter_mut().for_each(|since| *since = Instant::now());
    }

    pub fn is_stalled_for(&self, time: Duration) -> bool {
        self.0.lock().waiting_since.is_some_and(|since| since.elapsed() >= time)
    }

    pub fn failure_within(&self, time: Duration) -> Option<Hindrance> {
        let failure = self.0.lock().failure.clone();
        failure.filter(|(at, _)| at.elapsed() < time).map(|(_, cause)| cause)
    }

    /// What is wrong, if requests have lately failed, or none has ended for `patience`.
    pub fn complaint(&self, patience: Duration) -> Option<String> {
        let stall = || self.is_stalled_for(patience).then(|| "requests are not ending".into());
        self.failure_within(FAILURE_REMEMBERED).map(|it| it.to_string()).or_else(stall)
    }

    pub fn forget_failure(&self) {
        self.0.lock().failure = None;
    }
}

impl Open<'_> {
    pub fn end<T>(self, result: &anyhow::Result<T>) {
        let mut state = self.0.0.lock();
        match result {
            Ok(_) => state.waiting_since = Some(Instant::now()),
            Err(error) => state.failure = Some((Instant::now(), Hindrance::of(error))),
        }
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.open_count -= 1;
        if state.open_count == 0 {
            state.waiting_since = None;
        }
    }
}
