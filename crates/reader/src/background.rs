//! The openers' threads. Their work can wait for a moment, but must get its share of the processors.
//!
//! A program and the mount's thread wake each other for every read. While decoding takes every core,
//! each would wait for the end of somebody's time slice, and together they would idle the rest.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// Twice the usual. From Linux 6.12 on, a thread that wakes takes the core of one with a longer slice.
const TIME_SLICE: Duration = Duration::from_millis(6);

/// Only its blocking threads are used. They are started on demand, and end when idle.
static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("opener").on_thread_start(|| {
        rushes_format::reuse_buffers_on_this_thread();
        give_way();
    });
    builder.build().expect("it has no drivers")
});

pub(crate) fn spawn(work: impl FnOnce() + Send + 'static) {
    POOL.spawn_blocking(work);
}

/// If the kernel refuses, the thread stays an ordinary one.
#[allow(unsafe_code)]
fn give_way() {
    let wanted = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_BATCH as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: TIME_SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `size` bytes of `wanted`, and keeps no pointer.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wanted, 0) };
}
