//! Lets one thread answer a program that makes requests one after another.
//!
//! The kernel gives each request to the thread that has waited longest, whose core is asleep and
//! whose caches are cold. That costs more than answering most requests does. So during a *run* of
//! small requests, or of one thread's reads, one thread, the *soloist*, stays awake for the next, and
//! the others rest here instead of listening. They come back at once for transfers that can overlap
//! or a crowd of callers, and by themselves if the soloist is held up or has nothing to do.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::OnceLock;
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use parking_lot::{Condvar, Mutex};

/// A run ends with a silence this long, so no request waits longer for a resting thread.
const MAX_SILENCE: Duration = Duration::from_millis(1);
/// More than it takes to open and close a frame.
const MIN_RUN: u32 = 16;
/// Moving this much takes longer than waking a thread.
const MIN_LARGE_BYTES: usize = 128 << 10;
/// `rsync` has two processes. More callers gain from working side by side, and from sharing syncs.
const MAX_CALLERS: usize = 2;
/// Longer than a program takes between two calls, when it is doing nothing else.
const MAX_AWAKE: Duration = Duration::from_micros(100);
/// The same, when it looks at a MiB in between.
const MAX_AWAKE_AFTER_READ: Duration = Duration::from_micros(300);
/// A soloist that has waited this long for its core is on a busy machine, where a thread that
/// sleeps gets a core back sooner. No run then begins for many times as long as was lost.
const MAX_OFF_CORE: Duration = Duration::from_micros(500);
const BUSY_FACTOR: u32 = 16;
const MAX_BUSY_TIME: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Solo {
    /// Readable while a request is waiting.
    pub device: OnceLock<OwnedFd>,
    run: Mutex<Run>,
    run_ended: Condvar,
}

#[derive(Default)]
struct Run {
    /// The threads of programs, latest first.
    callers: [u32; MAX_CALLERS],
    requests: u32,
    /// The thread whose transfer was the last large one.
    mover: u32,
    /// When it ends, unless a request is answered before.
    lasts_until: Option<Instant>,
    soloist: Option<ThreadId>,
    busy_until: Option<Instant>,
}

/// Drop it once the request has been answered or handed on. That may keep the thread for a while.
pub(crate) struct Turn<'a> {
    solo: &'a Solo,
    is_large_read: bool,
}

impl Solo {
    /// `caller` is the program's thread, or zero for the kernel.
    pub fn begin(&self, caller: u32, bytes: usize) -> Turn<'_> {
        self.take_turn(caller, bytes, false)
    }

    /// For a read whose caller can ask for nothing more until it is answered.
    pub fn begin_lone_read(&self, caller: u32, bytes: usize) -> Turn<'_> {
        self.take_turn(caller, bytes, true)
    }

    fn take_turn(&self, caller: u32, bytes: usize, is_lone_read: bool) -> Turn<'_> {
        let mut run = self.run.lock();
        let is_new = caller != 0 && !run.callers.contains(&caller);
        if is_new {
            run.callers.rotate_right(1);
            run.callers[0] = caller;
        }
        let is_large = bytes >= MIN_LARGE_BYTES;
        let is_same_mover = is_large && std::mem::replace(&mut run.mover, caller) == caller;
        let is_large_read = is_lone_read && is_same_mover;
        if is_new || (is_large && !is_large_read) {
            self.end(&mut run);
        }
        Turn { solo: self, is_large_read }
    }

    fn end(&self, run: &mut Run) {
        (run.requests, run.soloist) = (0, None);
        self.run_ended.notify_all();
    }

    fn stay_awake(&self, since: Instant, is_large_read: bool) {
        let max_awake = if is_large_read { MAX_AWAKE_AFTER_READ } else { MAX_AWAKE };
        let Some(device) = self.device.get() else { return };
        let mut requests = [PollFd::new(device.as_fd(), PollFlags::POLLIN)];
        while since.elapsed() < max_awake && poll(&mut requests, PollTimeout::ZERO) == Ok(0) {
            thread::yield_now();
        }
        let lost = since.elapsed().saturating_sub(max_awake);
        if lost > MAX_OFF_CORE {
            let mut run = self.run.lock();
            run.busy_until = Some(Instant::now() + MAX_BUSY_TIME.min(lost * BUSY_FACTOR));
            if !is_large_read {
                self.end(&mut run);
            }
        }
    }
}

impl Turn<'_> {
    /// Whether this thread has time to spare before it answers the next of a run of large reads.
    pub fn expects_large_read(&self) -> bool {
        let run = self.solo.run.lock();
        let is_soloist = run.soloist == Some(thread::current().id());
        self.is_large_read && is_soloist && !run.is_busy(Instant::now())
    }
}

impl Run {
    fn is_busy(&self, now: Instant) -> bool {
        self.busy_until.is_some_and(|until| now < until)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let (solo, this) = (self.solo, thread::current().id());
        let (mut run, now) = (solo.run.lock(), Instant::now());
        let has_lapsed = run.lasts_until.replace(now + MAX_SILENCE).is_some_and(|it| it <= now);
        let is_busy = run.is_busy(now);
        if has_lapsed || (is_busy && !self.is_large_read) {
            solo.end(&mut run);
        }
        run.requests = MIN_RUN.min(run.requests + if self.is_large_read { MIN_RUN / 2 } else { 1 });
        if run.requests == MIN_RUN && *run.soloist.get_or_insert(this) == this {
            drop(run);
            if !is_busy {
                solo.stay_awake(now, self.is_large_read);
            }
            return;
        }
        while let Some(until) = run.soloist.and(run.lasts_until).filter(|it| Instant::now() < *it) {
            solo.run_ended.wait_until(&mut run, until);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_of_another_thread() -> Solo {
        let soloist = thread::spawn(|| thread::current().id()).join().ok();
        let run = Run { callers: [1, 2], requests: MIN_RUN, soloist, ..Run::default() };
        Solo { run: run.into(), ..Solo::default() }
    }

    #[test]
    fn only_a_third_caller_or_a_large_transfer_ends_a_run() {
        for (caller, bytes, ends) in
            [(0, 0, false), (1, 4096, false), (2, 0, false), (3, 0, true), (1, 1 << 20, true)]
        {
            let solo = run_of_another_thread();
            let _turn = solo.begin(caller, bytes);
            assert_eq!(solo.run.lock().soloist.is_none(), ends, "{caller} {bytes}");
        }
    }

    #[test]
    fn a_run_of_large_reads_ends_when_a_second_thread_makes_one() {
        for (caller, ends) in [(1, false), (2, true)] {
            let solo = run_of_another_thread();
            solo.run.lock().mover = 1;
            let _turn = solo.begin_lone_read(caller, 1 << 20);
            assert_eq!(solo.run.lock().soloist.is_none(), ends);
        }
    }

    #[test]
    fn a_thread_rests_only_until_the_soloist_has_been_silent() {
        let (solo, began) = (run_of_another_thread(), Instant::now());
        drop(solo.begin(1, 0));
        assert!(began.elapsed() >= MAX_SILENCE);
    }
}
