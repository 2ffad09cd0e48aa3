//! Whether a thread wants the pages that the kernel is asking for. `sendfile` and `splice` always read
//! through the page cache, with just the requests that `posix_fadvise` makes. But they wait for them.
//!
//! All of this blocks, and the request must not be answered meanwhile.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::descriptors::{OpenFile, takes_everything};
use crate::process::{cpu_ticks_of, read_text, status_of};

const MAX_SETTLING_TIME: Duration = Duration::from_millis(1500);
const SETTLING_INTERVAL: Duration = Duration::from_millis(1);
/// A thread that runs for this long has gone on without the pages.
const MAX_SETTLING_TICKS: u64 = 2;
/// Longer than a local disk takes.
const LONG_WAIT: Duration = Duration::from_millis(50);
/// Where Linux has a thread sleep until a page has been read.
const PAGE_WAITS: [&str; 5] = ["folio_wait", "folio_lock", "page_bit", "lock_page", "filemap"];

/// What a waiting call will hand on.
pub(crate) enum Delivery {
    /// These bytes, as far as the file has them.
    Sure(Range<u64>),
    Unsure,
}

/// `None` if the thread is not copying from the file. `has_other_fills` says whether it may be waiting for another of this mount's files.
pub(crate) fn delivery_to(
    thread: u32,
    file: OpenFile,
    has_other_fills: impl Fn() -> bool,
) -> Option<Delivery> {
    let (began, first_ticks) = (Instant::now(), cpu_ticks_of(thread).unwrap_or(0));
    loop {
        let present_call = || read_text(&format!("/proc/{thread}/syscall"));
        let verdict = match present_call() {
            Some(call) if call.starts_with("running") => None,
            // It may have gone on to another call while this one was looked into.
            Some(call) => Some(delivery_of(&call, thread, file))
                .filter(|_| present_call().is_some_and(|it| it == call)),
            // Yama shows that to root alone.
            None => waits_long_for_a_page(thread)
                .map(|it| (it && !has_other_fills()).then_some(Delivery::Unsure)),
        };
        let has_gone_on = || {
            cpu_ticks_of(thread).is_none_or(|it| it >= first_ticks + MAX_SETTLING_TICKS)
                || began.elapsed() > MAX_SETTLING_TIME
        };
        if verdict.is_some() || has_gone_on() {
            return verdict.flatten();
        }
        sleep(SETTLING_INTERVAL);
    }
}

/// `call` is a number and its arguments.
fn delivery_of(call: &str, thread: u32, file: OpenFile) -> Option<Delivery> {
    let words = Vec::from_iter(call.split_ascii_whitespace());
    let argument = |at: usize| u64::from_str_radix(words.get(at)?.strip_prefix("0x")?, 16).ok();
    let descriptor = |at: usize| u32::try_from(argument(at)?).ok();
    let source = |at: usize| descriptor(at).filter(|it| file.is_at(thread, *it));
    match words.first()?.parse().ok()? {
        // It ends when its pipe is full.
        libc::SYS_splice => source(1).map(|_| Delivery::Unsure),
        SYS_SENDFILE => {
            let (target, source, len) = (descriptor(1)?, source(2)?, argument(4)?);
            let start = start_of(thread, source, argument(3)?);
            let start = start.filter(|_| takes_everything(thread, target));
            Some(start.map_or(Delivery::Unsure, |it| Delivery::Sure(it..it.saturating_add(len))))
        }
        _ => None,
    }
}

/// Where a `sendfile` began: the offset at `pointer`, or else the descriptor's. Both move only as it returns.
fn start_of(thread: u32, source: u32, pointer: u64) -> Option<u64> {
    if pointer == 0 {
        let info = read_text(&format!("/proc/{thread}/fdinfo/{source}"))?;
        return info.lines().find_map(|it| it.strip_prefix("pos:"))?.trim().parse().ok();
    }
    let mut offset = [0; 8];
    File::open(format!("/proc/{thread}/mem")).ok()?.read_exact_at(&mut offset, pointer).ok()?;
    Some(u64::from_ne_bytes(offset))
}

/// The `libc` crate lacks it for 64-bit Arm.
#[cfg(target_arch = "aarch64")]
const SYS_SENDFILE: libc::c_long = 71;
#[cfg(not(target_arch = "aarch64"))]
const SYS_SENDFILE: libc::c_long = libc::SYS_sendfile;

/// `None` unless it stays asleep for long. Linux shows no place while it is still on a run queue.
fn waits_long_for_a_page(thread: u32) -> Option<bool> {
    let present_sleep = || {
        let waits_in = read_text(&format!("/proc/{thread}/wchan")).filter(|it| it != "0")?;
        Some((waits_in, status_of(thread, "voluntary_ctxt_switches:")?))
    };
    let first = present_sleep()?;
    sleep(LONG_WAIT);
    let (waits_in, _) = present_sleep().filter(|it| *it == first)?;
    Some(PAGE_WAITS.iter().any(|it| waits_in.contains(it)))
}
