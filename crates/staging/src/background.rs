//! The threads that seal pictures. They give way to the program that is writing, and to the threads
//! that answer it: coding a picture takes several times the CPU that writing it does. Other blocks
//! are cheap, and on a busy machine would only commit later here.

use std::sync::LazyLock;
use std::thread::available_parallelism;

use tokio::runtime::{Builder, Runtime};

/// Enough for the picture codec to outrun a 10 GbE port and a fast disk together.
pub(crate) const MAX_THREADS: usize = 8;

/// A tenth of a contended core, so that saves still leave a machine that is rendering flat out.
const NICENESS: i32 = 10;

/// Only its blocking threads are used. They sleep as soon as they are idle, and never spin.
static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .max_blocking_threads(available_parallelism().map_or(1, usize::from).min(MAX_THREADS))
        .thread_name("sealer")
        // On Linux this is the calling thread's alone. Failing costs only the courtesy.
        .on_thread_start(|| _ = rustix::process::nice(NICENESS))
        .build()
        .expect("it has no drivers to fail")
});

/// The work starts at once, whether or not its result is awaited yet.
pub(crate) fn run<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    let running = POOL.spawn_blocking(work);
    async { running.await.expect("a panic in the pool ends the process") }
}
