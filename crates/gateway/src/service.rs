//! Keeping a child process running.

use std::ffi::OsStr;
use std::process::Stdio;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const MIN_RESTART_WAIT: Duration = Duration::from_millis(250);
const MAX_RESTART_WAIT: Duration = Duration::from_secs(30);
/// A peer hands its unarchived blocks over before it stops.
const MAX_STOP_WAIT: Duration = Duration::from_secs(60);

pub(crate) struct Service {
    name: String,
    pub command: Command,
}

impl Service {
    /// It ends with the gateway, even if that is killed.
    pub fn new(name: impl Into<String>, program: impl AsRef<OsStr>) -> Self {
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "TERM"]).arg(program);
        // Samba loses that signal when it changes user, but ends when its input closes. It then
        // signals its whole group.
        command.stdin(Stdio::piped()).process_group(0);
        Self { name: name.into(), command }
    }

    /// Returns once `stop` has been cancelled and the process has ended.
    pub async fn keep_running(mut self, stop: &CancellationToken, after_failure: impl AsyncFn()) {
        let mut wait = MIN_RESTART_WAIT;
        while !stop.is_cancelled() {
            let started = Instant::now();
            let ending = match self.command.spawn() {
                Ok(child) => run(child, stop).await,
                Err(error) => Some(error.to_string()),
            };
            let Some(ending) = ending else { return };
            if started.elapsed() > MAX_RESTART_WAIT {
                wait = MIN_RESTART_WAIT;
            }
            tracing::warn!("{} has ended ({ending}), and starts again in {wait:?}", self.name);
            after_failure().await;
            stop.run_until_cancelled(sleep(wait)).await;
            wait = (wait * 2).min(MAX_RESTART_WAIT);
        }
    }
}

/// Says how it ended, unless that was asked for.
async fn run(mut child: Child, stop: &CancellationToken) -> Option<String> {
    // Waiting would close it.
    let _input = child.stdin.take();
    if let Some(ending) = stop.run_until_cancelled(child.wait()).await {
        return Some(ending.map_or_else(|error| error.to_string(), |status| status.to_string()));
    }
    _ = kill(Pid::from_raw(child.id()?.cast_signed()), Signal::SIGTERM);
    if timeout(MAX_STOP_WAIT, child.wait()).await.is_err() {
        _ = child.kill().await;
    }
    None
}
