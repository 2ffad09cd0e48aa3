//! The threads that seal blocks. They give way to the program that is writing, and to the threads
//! that answer it: coding a picture takes several times the CPU that writing it does.

use std::sync::LazyLock;
use std::thread::available_parallelism;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;

/// Enough for the picture codec to outrun a 10 GbE port and a fast disk together.
pub(crate) const MAX_THREADS: usize = 8;

/// A tenth of a contended core, so that saves still leave a machine that is rendering flat out.
const NICENESS: i32 = 10;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    ThreadPoolBuilder::new()
        .num_threads(available_parallelism().map_or(1, usize::from).min(MAX_THREADS))
        .thread_name(|_| "sealer".into())
        // On Linux this is the calling thread's alone. Failing costs only the courtesy.
        .start_handler(|_| _ = rustix::process::nice(NICENESS))
        .build()
        .expect("cannot start threads")
});

pub(crate) async fn run<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, receiver) = oneshot::channel();
    POOL.spawn_fifo(move || _ = sender.send(work()));
    receiver.await.expect("a panic in the pool ends the process")
}
