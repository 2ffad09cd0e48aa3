//! How much of the time between a program's reads went in waiting for a processor.
//!
//! By the clock alone, a copy on a busy machine rests as a player does. The scheduler knows better.
//! Where it does not say, no time is taken for a stall.

use std::cell::Cell;
use std::time::Duration;

/// A request wakes a thread once, and may lose it the processor once more.
const WAITS_PER_REQUEST: u32 = 2;

/// A thread's totals, from `schedstat`.
#[derive(Clone, Copy)]
struct Waits {
    time: Duration,
    count: u64,
}

/// Of the program's thread that last read one open file.
#[derive(Default)]
pub(crate) struct Stalls(Option<(u32, Waits)>);

impl Stalls {
    /// Since the last call. Call it on the thread that took the request, whose own wait counts too.
    pub fn measure(&mut self, thread: u32) -> Duration {
        let now = Waits::of(&thread.to_string()).map(|waits| (thread, waits));
        let of_program = match (std::mem::replace(&mut self.0, now), now) {
            (Some((last, before)), Some((_, now))) if last == thread => {
                now.time.saturating_sub(before.time)
            }
            _ => Duration::ZERO,
        };
        of_program + own_wait().unwrap_or_default()
    }
}

/// This thread may have served many others since it last looked, so it gives only one request's share.
fn own_wait() -> Option<Duration> {
    thread_local!(static LAST: Cell<Option<Waits>> = const { Cell::new(None) });
    let now = Waits::of("thread-self")?;
    let before = LAST.replace(Some(now))?;
    let count = u32::try_from(now.count.saturating_sub(before.count)).ok()?;
    Some(now.time.saturating_sub(before.time) * WAITS_PER_REQUEST / count.max(WAITS_PER_REQUEST))
}

impl Waits {
    fn of(thread: &str) -> Option<Self> {
        let line = std::fs::read_to_string(format!("/proc/{thread}/schedstat")).ok()?;
        let mut numbers = line.split_whitespace().skip(1).map(|it| it.parse().ok());
        Some(Self { time: Duration::from_nanos(numbers.next()??), count: numbers.next()?? })
    }
}
