//! Notices a disk that neither works nor fails, from the calls that this process makes to it.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// A write goes only as far as memory.
pub const USUAL_WRITE: Duration = Duration::from_millis(20);
/// A read or a sync. A busy spinning disk does either in less.
pub const USUAL_ACCESS: Duration = Duration::from_millis(250);
/// How often to call [`Verdict::sample`]. Samples are counted, so a pause of this process is only one.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// A sample that finds no call late repays one. So a disk may be late for a quarter of the time.
const LATE_SAMPLE_DEBT: u32 = 3;
/// Two and a half seconds of a stall.
const MAX_DEBT: u32 = 25 * LATE_SAMPLE_DEBT;
const MAX_SOUND_DEBT: u32 = MAX_DEBT / 4;

/// The file of each call that is under way, and when it should return.
type OpenCalls = Vec<(Arc<Path>, Instant)>;

fn open_calls() -> MutexGuard<'static, OpenCalls> {
    static CALLS: Mutex<OpenCalls> = Mutex::new(Vec::new());
    CALLS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes one call on `file`, which takes no longer than `usual` on a sound disk.
pub fn timed<T>(file: &Arc<Path>, usual: Duration, call: impl FnOnce() -> T) -> T {
    let due = Instant::now() + usual;
    open_calls().push((file.clone(), due));
    let result = call();
    let mut calls = open_calls();
    let place = calls.iter().position(|it| it.1 == due && Arc::ptr_eq(&it.0, file));
    calls.swap_remove(place.expect("it was added"));
    result
}

/// How late the latest of the calls on files in `folder` is now.
pub fn lateness(folder: &Path) -> Duration {
    let calls = open_calls();
    let here = calls.iter().filter(|(file, _)| file.starts_with(folder));
    here.map(|(_, due)| due.elapsed()).max().unwrap_or_default()
}

/// What recent samples say of a disk. It may be neither sound nor ill.
#[derive(Clone, Copy, Default)]
pub struct Verdict {
    debt: u32,
    is_ill: bool,
}

impl Verdict {
    pub fn sample(&mut self, lateness: Duration) {
        self.debt = match lateness.is_zero() {
            true => self.debt.saturating_sub(1),
            false => MAX_DEBT.min(self.debt + LATE_SAMPLE_DEBT),
        };
        self.is_ill = self.debt == MAX_DEBT || (self.is_ill && self.debt > 0);
    }

    /// It has stalled or crawled for seconds, and has not worked well for long since.
    pub fn is_ill(self) -> bool {
        self.is_ill
    }

    pub fn is_sound(self) -> bool {
        !self.is_ill && self.debt <= MAX_SOUND_DEBT
    }

    pub fn was_lately_late(self) -> bool {
        self.debt > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each `x` is a sample that finds a call late.
    fn after(samples: &str) -> (bool, bool) {
        let mut verdict = Verdict::default();
        samples.chars().for_each(|it| verdict.sample(SAMPLE_INTERVAL * u32::from(it == 'x')));
        (verdict.is_sound(), verdict.is_ill())
    }

    #[test]
    fn a_stall_or_a_crawl_is_an_illness_and_a_hiccup_is_not() {
        let (sound, doubtful, ill) = ((true, false), (false, false), (false, true));
        assert_eq!(after(&"xxxxx...............".repeat(50)), sound);
        assert_eq!(after(&"x".repeat(20)), doubtful);
        assert_eq!(after(&"x".repeat(30)), ill);
        assert_eq!(after(&"xxxxxxx...".repeat(5)), ill);
        assert_eq!(after(&("x".repeat(9000) + &".".repeat(70))), ill);
        assert_eq!(after(&("x".repeat(9000) + &".".repeat(80))), sound);
    }
}
