//! How much of the time between a program's reads went in waiting for a processor.
//!
//! By the clock alone, a copy on a busy machine rests as a player does. The scheduler knows better.
//! Where it does not say, no time is taken for a stall.

use std::cell::RefCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// A request wakes a thread once, and may lose it the processor once more.
const WAITS_PER_REQUEST: u32 = 2;

/// A thread's waits for a processor.
#[derive(Clone, Copy)]
struct Waits {
    time: Duration,
    count: u64,
}

/// One thread's `schedstat`, kept open because every read of a cold stream looks at two.
struct Meter {
    file: File,
    totals: Option<Waits>,
}

/// Of the program's thread that last read one open file.
#[derive(Default)]
pub(crate) struct Stalls(Option<(u32, Option<Meter>)>);

impl Stalls {
    /// Since the last call. Call it on the thread that took the request, whose own wait counts too.
    pub fn measure(&mut self, thread: u32) -> Duration {
        self.0.take_if(|(last, _)| *last != thread);
        let (_, meter) = self.0.get_or_insert_with(|| (thread, Meter::of(&thread.to_string())));
        let of_program = meter.as_mut().and_then(Meter::take).map(|waits| waits.time);
        of_program.unwrap_or_default() + own_wait().unwrap_or_default()
    }
}

/// This thread may have served many others since it last looked, so it gives only one request's share.
fn own_wait() -> Option<Duration> {
    thread_local!(static OWN: RefCell<Option<Meter>> = Meter::of("thread-self").into());
    let Waits { time, count } = OWN.with_borrow_mut(|meter| meter.as_mut()?.take())?;
    Some(time * WAITS_PER_REQUEST / u32::try_from(count).ok()?.max(WAITS_PER_REQUEST))
}

impl Meter {
    fn of(thread: &str) -> Option<Self> {
        Some(Self { file: File::open(format!("/proc/{thread}/schedstat")).ok()?, totals: None })
    }

    /// Those since the last call.
    fn take(&mut self) -> Option<Waits> {
        let mut line = [0; 64];
        let length = self.file.read_at(&mut line, 0).ok()?;
        let words = str::from_utf8(&line[..length]).ok()?.split_whitespace();
        let mut numbers = words.skip(1).map(|it| it.parse().ok());
        let (time, count) = (Duration::from_nanos(numbers.next()??), numbers.next()??);
        let before = self.totals.replace(Waits { time, count })?;
        Some(Waits {
            time: time.saturating_sub(before.time),
            count: count.saturating_sub(before.count),
        })
    }
}
