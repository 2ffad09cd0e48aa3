//! How long a program's `write` is. Linux sends it in parts, and none says that it is the last.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use crate::process::read_text;

/// A thread that has sent a request gets this long to fall asleep.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(5);
const SETTLING_INTERVAL: Duration = Duration::from_micros(50);
/// Linux cuts a longer call short.
const MAX_CALL_BYTES: u64 = 0x7fff_f000;

/// All the bytes of the call that the thread is waiting in, if Linux shows that. It blocks.
pub(crate) fn bytes_being_written(thread: u32) -> Option<u64> {
    let began = Instant::now();
    let call = loop {
        let call = read_text(&format!("/proc/{thread}/syscall"))?;
        if !call.starts_with("running") || began.elapsed() > MAX_SETTLING_TIME {
            break call;
        }
        std::thread::sleep(SETTLING_INTERVAL);
    };
    let word = |at| call.split_ascii_whitespace().nth(at);
    let argument = |at| u64::from_str_radix(word(at)?.strip_prefix("0x")?, 16).ok();
    let bytes = match word(0)?.parse().ok()? {
        libc::SYS_write | libc::SYS_pwrite64 => argument(3)?,
        libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
            bytes_of_vectors(thread, argument(2)?, argument(3)?)?
        }
        _ => return None,
    };
    Some(bytes.min(MAX_CALL_BYTES))
}

fn bytes_of_vectors(thread: u32, address: u64, count: u64) -> Option<u64> {
    let count = count.min(libc::UIO_MAXIOV as u64) as usize;
    let mut vectors = vec![0; count * size_of::<libc::iovec>()];
    File::open(format!("/proc/{thread}/mem")).ok()?.read_exact_at(&mut vectors, address).ok()?;
    let lengths = vectors.as_chunks().0.iter().skip(1).step_by(2);
    Some(lengths.fold(0, |all: u64, it| all.saturating_add(usize::from_ne_bytes(*it) as u64)))
}
