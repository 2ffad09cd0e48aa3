//! Threads for calls that wait on the kernel, while the kernel may be waiting for this mount.
//!
//! On the runtime's own pool, enough of them would leave no thread to answer the very request that
//! they wait for. So each kind has its own, and a kind waits only for those listed after it.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

/// Of each kind. More calls than this wait their turn.
const MAX_THREADS: usize = 64;

/// Expiring a name waits for the requests in its folder, which may be inspecting their callers.
pub(crate) static NAMES: Pool = Pool(LazyLock::new(|| start("expiry")));
/// Reading `/proc` waits for an `execve`, which may be flushing or reading a file.
pub(crate) static PROCESSES: Pool = Pool(LazyLock::new(|| start("inspection")));
/// Dropping pages waits for their reads and writes.
pub(crate) static PAGES: Pool = Pool(LazyLock::new(|| start("page-drop")));

/// Only its blocking threads are used. They are started on demand, and end when idle.
pub(crate) struct Pool(LazyLock<Runtime>);

impl Pool {
    /// The work starts at once, whether or not its result is awaited.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        self.0.spawn_blocking(work)
    }
}

fn start(name: &str) -> Runtime {
    let mut builder = Builder::new_current_thread();
    let built = builder.max_blocking_threads(MAX_THREADS).thread_name(name).build();
    built.expect("it has no drivers to fail")
}
