//! What a request leaves out of the system call that caused it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use crate::process::read_text;

/// A thread that has sent a request gets this long to fall asleep.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(5);
const SETTLING_INTERVAL: Duration = Duration::from_micros(50);
/// Linux cuts a longer call short.
const MAX_CALL_BYTES: u64 = 0x7fff_f000;

/// The system call that the thread is waiting in, and its arguments, counted from 1. It blocks.
fn call_of(thread: u32) -> Option<(libc::c_long, impl Fn(usize) -> Option<u64>)> {
    let began = Instant::now();
    let call = loop {
        let call = read_text(&format!("/proc/{thread}/syscall"))?;
        if !call.starts_with("running") || began.elapsed() > MAX_SETTLING_TIME {
            break call;
        }
        std::thread::sleep(SETTLING_INTERVAL);
    };
    let number = call.split_ascii_whitespace().next()?.parse().ok()?;
    Some((number, move |at| {
        u64::from_str_radix(call.split_ascii_whitespace().nth(at)?.strip_prefix("0x")?, 16).ok()
    }))
}

/// The descriptor in the `fstat` that the thread is waiting in. It blocks.
pub(crate) fn descriptor_being_described(thread: u32) -> Option<i32> {
    let (call, argument) = call_of(thread)?;
    let is_stat = [libc::SYS_fstat, libc::SYS_newfstatat, libc::SYS_statx].contains(&call);
    argument(1).filter(|_| is_stat)?.try_into().ok()
}

/// Whether the thread is waiting in `close` itself, and not in another call that closes. It blocks.
pub(crate) fn is_in_close(thread: u32) -> Option<bool> {
    Some(call_of(thread)?.0 == libc::SYS_close)
}

/// Whether the thread is waiting in a write with `RWF_NOAPPEND`. `None` if Linux does not show the
/// call's flags, as with AIO and io_uring. It blocks.
pub(crate) fn declines_to_append(thread: u32) -> Option<bool> {
    match call_of(thread)? {
        (libc::SYS_write | libc::SYS_pwrite64 | libc::SYS_writev | libc::SYS_pwritev, _) => {
            Some(false)
        }
        (libc::SYS_pwritev2, argument) => Some(argument(6)? & libc::RWF_NOAPPEND as u64 != 0),
        _ => None,
    }
}

/// All the bytes of the call that the thread is waiting in, if Linux shows that and will send
/// them all. It sends them in parts, and none says that it is the last. It blocks.
pub(crate) fn bytes_being_written(thread: u32, first_part: u64) -> Option<u64> {
    let (call, argument) = call_of(thread)?;
    let buffers = match call {
        libc::SYS_write | libc::SYS_pwrite64 => vec![[argument(2)?, argument(3)?]],
        libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
            buffers_at(thread, argument(2)?, argument(3)?)?
        }
        _ => return None,
    };
    let bytes = buffers.iter().fold(0, |all: u64, [_, len]| all.saturating_add(*len));
    let bytes = bytes.min(MAX_CALL_BYTES);
    (bytes <= first_part || is_sent_whole(thread, &buffers)?).then_some(bytes)
}

/// Linux ends a call early at the process's limit of file size, and at memory that it cannot read.
fn is_sent_whole(thread: u32, buffers: &[[u64; 2]]) -> Option<bool> {
    let limits = std::fs::read_to_string(format!("/proc/{thread}/limits")).ok()?;
    let limit = limits.lines().find_map(|it| it.strip_prefix("Max file size"))?;
    let page = rustix::param::page_size() as u64;
    let pages_of = |&[start, len]: &[u64; 2]| {
        let last = start.saturating_add(len.min(MAX_CALL_BYTES) - 1);
        (start / page..=last / page).map(move |it| it * page)
    };
    let pages = Vec::from_iter(buffers.iter().filter(|it| it[1] > 0).flat_map(pages_of));
    Some(
        limit.trim_start().starts_with("unlimited")
            && pages.chunks(libc::UIO_MAXIOV as usize).all(|it| are_readable(thread, it)),
    )
}

#[allow(unsafe_code)]
fn are_readable(thread: u32, addresses: &[u64]) -> bool {
    let mut bytes = vec![0_u8; addresses.len()];
    let here = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    let byte_at = |it: &u64| libc::iovec { iov_base: *it as *mut _, iov_len: 1 };
    let there = Vec::from_iter(addresses.iter().map(byte_at));
    let (thread, count) = (thread.cast_signed(), there.len() as _);
    // SAFETY: only `bytes` is written, and the kernel checks the other process's addresses.
    let read = unsafe { libc::process_vm_readv(thread, &here, 1, there.as_ptr(), count, 0) };
    read.cast_unsigned() == bytes.len()
}

/// The address and length of each.
fn buffers_at(thread: u32, address: u64, count: u64) -> Option<Vec<[u64; 2]>> {
    let count = count.min(libc::UIO_MAXIOV as u64) as usize;
    let mut vectors = vec![0; count * size_of::<libc::iovec>()];
    File::open(format!("/proc/{thread}/mem")).ok()?.read_exact_at(&mut vectors, address).ok()?;
    let words =
        Vec::from_iter(vectors.as_chunks().0.iter().map(|it| usize::from_ne_bytes(*it) as u64));
    Some(words.as_chunks().0.to_vec())
}
