//! Raft's own threads.
//!
//! When a leader dies, every workstation dials the other replicas at once. If heartbeats and votes
//! queued behind those handshakes there would be no new leader, and so more dialling.

use tokio::runtime::{Builder, Handle, Runtime};

/// Raft's core, a stream to each follower, and their connections.
const THREADS: usize = 3;

pub struct OwnRuntime(Option<Runtime>);

impl OwnRuntime {
    pub fn start() -> std::io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(THREADS)
            .thread_name("hub-raft")
            .enable_all()
            .build()?;
        Ok(Self(Some(runtime)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("it lives until the drop").handle()
    }
}

impl Drop for OwnRuntime {
    /// A plain drop would panic inside another runtime.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
