//! Whether a thread wants the pages that the kernel is asking for. `sendfile` and `splice` always read
//! through the page cache, with just the requests that `posix_fadvise` makes. But they wait for them.
//!
//! All of this blocks, and the request must not be answered meanwhile.

use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::descriptors::OpenFile;
use crate::process::{cpu_ticks_of, read_text, status_of};

const MAX_SETTLING_TIME: Duration = Duration::from_millis(1500);
const SETTLING_INTERVAL: Duration = Duration::from_millis(1);
/// A thread that runs for this long has gone on without the pages.
const MAX_SETTLING_TICKS: u64 = 2;
/// Longer than a local disk takes.
const LONG_WAIT: Duration = Duration::from_millis(50);
/// Where Linux has a thread sleep until a page has been read.
const PAGE_WAITS: [&str; 5] = ["folio_wait", "folio_lock", "page_bit", "lock_page", "filemap"];

/// Whether the thread is copying from the file. `has_other_fills` says whether it may be waiting for another of this mount's files.
pub(crate) fn is_copying(thread: u32, file: OpenFile, has_other_fills: impl Fn() -> bool) -> bool {
    let (began, first_ticks) = (Instant::now(), cpu_ticks_of(thread).unwrap_or(0));
    loop {
        let present_call = || read_text(&format!("/proc/{thread}/syscall"));
        let verdict = match present_call() {
            Some(call) if call.starts_with("running") => None,
            // It may have gone on to another call while this one was looked into.
            Some(call) => Some(source_of(&call).is_some_and(|it| file.is_at(thread, it)))
                .filter(|_| present_call().is_some_and(|it| it == call)),
            // Yama shows that to root alone.
            None => waits_long_for_a_page(thread).map(|it| it && !has_other_fills()),
        };
        let has_gone_on = || {
            cpu_ticks_of(thread).is_none_or(|it| it >= first_ticks + MAX_SETTLING_TICKS)
                || began.elapsed() > MAX_SETTLING_TIME
        };
        if verdict.is_some() || has_gone_on() {
            return verdict == Some(true);
        }
        sleep(SETTLING_INTERVAL);
    }
}

/// The descriptor that a call copies from. `call` is a number and its arguments.
fn source_of(call: &str) -> Option<u32> {
    let mut words = call.split_ascii_whitespace();
    let at = match words.next()?.parse().ok()? {
        libc::SYS_splice => 0,
        SYS_SENDFILE => 1,
        _ => return None,
    };
    u32::from_str_radix(words.nth(at)?.strip_prefix("0x")?, 16).ok()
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
