//! The launcher's own life: one worker after another, until one stops cleanly.

use std::ffi::OsString;
use std::fs::{File, Metadata};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode, ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, Signal, kill};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::unistd::Pid;

use crate::Kept;
use crate::channel::{self, KEEP, LEAVING, MARK, SERVING};
use crate::letting_go::let_go;
use crate::link::{INSTEAD_OF, WINDING_UP};
use crate::policy::{Ending, Next, Policy};

/// A shell command in this variable is run whenever a worker has been replaced.
pub const AFTER_RESTART: &str = "RUSHES_AFTER_RESTART";
/// In the log, before the signal's number, which is zero if there was none or it is not known.
pub const CRASHED: &str = "the mount's process has crashed; signal ";

/// Programs wait no longer for a successor.
const MAX_TAKEOVER: Duration = Duration::from_secs(30);
/// A worker that has closed its files ends at once, unless one of its threads is inside the kernel,
/// behind a request that only its successor can answer.
const MAX_EXIT: Duration = Duration::from_millis(500);
const EXIT_INTERVAL: Duration = Duration::from_millis(1);

struct Launcher {
    signals: SignalFd,
    kept: Option<Kept>,
    /// See [`loaders_paths`].
    loaders_paths: Vec<(&'static str, OsString)>,
    /// That of the last worker which served. Its file may have been replaced or removed.
    last_program: Option<File>,
    is_stopping: bool,
    hooks: Vec<Child>,
    /// Dead workers that still have a thread inside the kernel.
    stuck: Vec<Child>,
}

/// Runs this command line in a worker. The program is read afresh for each, so a restart takes up a
/// build that has been installed meanwhile. `other_program` may name another release's instead.
pub fn launch(other_program: impl Fn() -> Option<PathBuf>) -> Result<ExitCode> {
    let program = env::current_exe().context("cannot find this program's file")?;
    let heard = [Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP, Signal::SIGCHLD];
    let heard = SigSet::from_iter(heard);
    heard.thread_block()?;
    let signals = SignalFd::with_flags(&heard, SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK)?;
    let mut launcher = Launcher {
        signals,
        kept: None,
        loaders_paths: loaders_paths(),
        last_program: None,
        is_stopping: false,
        hooks: Vec::new(),
        stuck: Vec::new(),
    };
    let (began, mut policy, mut next) = (Instant::now(), Policy::default(), None);
    loop {
        let program = other_program().unwrap_or_else(|| program.clone());
        let mut outcome = launcher.run(&program, false, next);
        let has_served = outcome.as_ref().is_ok_and(|it| it.0.has_served);
        if !has_served && next != Some(Next::WindUp) && launcher.has_other_than(&program) {
            tracing::error!("{} has not started, so the last program goes on", program.display());
            outcome = launcher.run(&program, true, next);
        }
        let (ending, status) = outcome?;
        match *next.insert(policy.decide(began.elapsed(), ending)) {
            Next::TakeOver | Next::WindUp => {}
            Next::MountAfresh => {
                tracing::error!("mounting afresh, so programs must open their files again");
                launcher.let_go();
            }
            Next::Exit => {
                launcher.let_go();
                let code = status.and_then(|it| it.code().or(it.signal().map(|it| 128 + it)));
                return Ok(code.map_or(ExitCode::FAILURE, |it| ExitCode::from(it as u8)));
            }
        }
    }
}

/// Without what is missing or empty before the drive is mounted. That may be on the drive, where a
/// successor's loader would wait for the successor.
fn loaders_paths() -> Vec<(&'static str, OsString)> {
    let is_usable = |path: &PathBuf| match path.read_dir() {
        Ok(mut entries) => entries.next().is_some(),
        // The loader gives the others their meaning.
        Err(_) => {
            path.exists() || path.is_relative() || path.to_string_lossy().contains(['$', ' '])
        }
    };
    let usable = |name| {
        let paths = Vec::from_iter(env::split_paths(&env::var_os(name)?).filter(is_usable));
        Some((name, env::join_paths(paths).ok()?))
    };
    ["LD_LIBRARY_PATH", "LD_PRELOAD"].into_iter().filter_map(usable).collect()
}

impl Launcher {
    /// One worker's life. `after` is what the last one's end has called for.
    fn run(
        &mut self,
        program: &Path,
        falls_back: bool,
        after: Option<Next>,
    ) -> Result<(Ending, Option<ExitStatus>)> {
        let winds_up = after == Some(Next::WindUp);
        let (mut worker, socket) = self.start(program, falls_back, winds_up)?;
        if let Some(command) = env::var_os(AFTER_RESTART).filter(|_| after.is_some() && !winds_up) {
            let hook = Command::new("sh").arg("-c").arg(command).stdin(Stdio::null()).spawn();
            self.hooks.extend(hook.inspect_err(|it| tracing::warn!("{AFTER_RESTART}: {it}")));
        }
        let ending = self.attend(&mut worker, &socket)?;
        let status = self.await_exit(worker)?;
        let signal = status.and_then(|it| it.signal());
        let gives_way = !ending.has_served && !falls_back && self.has_other_than(program);
        if signal.is_some() || (ending.is_kept && !ending.was_planned && !gives_way) {
            tracing::error!("{CRASHED}{}", signal.unwrap_or(0));
        }
        Ok((Ending { was_by_signal: signal.is_some(), ..ending }, status))
    }

    /// Whether another program has served last. That refuses a data folder which has been converted.
    fn has_other_than(&self, program: &Path) -> bool {
        let identity = |it: io::Result<Metadata>| it.map(|it| (it.dev(), it.ino())).ok();
        let last = self.last_program.as_ref();
        last.is_some_and(|it| identity(it.metadata()) != identity(program.metadata()))
    }

    fn start(&self, program: &Path, falls_back: bool, winds_up: bool) -> Result<(Child, OwnedFd)> {
        let (socket, workers) = channel::pair()?;
        let kept = self.kept.iter().flat_map(|it| [it.device.as_fd(), it.record.as_fd()]);
        channel::send(&socket, KEEP, &Vec::from_iter(kept))?;
        let last = self.last_program.as_ref().filter(|_| falls_back || winds_up);
        let last = last.map(|it| format!("/proc/self/fd/{}", it.as_raw_fd()));
        let mut command = Command::new(last.as_ref().map_or(program, Path::new));
        command
            .envs(last.map(|_| (INSTEAD_OF, program)))
            .envs(winds_up.then_some((WINDING_UP, "1")));
        let mut arguments = env::args_os();
        command.arg0(arguments.next().unwrap_or_default()).args(arguments);
        command.envs(self.loaders_paths.iter().cloned());
        let worker = command.env(MARK, "1").stdin(workers).spawn();
        Ok((worker.with_context(|| format!("cannot run {}", program.display()))?, socket))
    }

    /// Returns once the worker has closed its files.
    fn attend(&mut self, worker: &mut Child, socket: &OwnedFd) -> Result<Ending> {
        let (mut ending, mut is_told_to_stop) = (Ending::default(), false);
        let mut due = self.kept.as_ref().map(|_| Instant::now() + MAX_TAKEOVER);
        loop {
            // A successor has to serve before it can unmount.
            if self.is_stopping && due.is_none() && !std::mem::replace(&mut is_told_to_stop, true) {
                kill(Pid::from_raw(worker.id() as i32), Signal::SIGTERM)?;
            }
            let left = due.map(|it| it.saturating_duration_since(Instant::now()));
            let timeout = left.map_or(Ok(PollTimeout::NONE), PollTimeout::try_from)?;
            let mut sources =
                [socket.as_fd(), self.signals.as_fd()].map(|it| PollFd::new(it, PollFlags::POLLIN));
            match poll(&mut sources, timeout) {
                Ok(0) => {
                    tracing::error!("the mount's new process has not started in {MAX_TAKEOVER:?}");
                    (due, ending.was_late) = (None, true);
                    worker.kill()?;
                }
                Ok(_) | Err(Errno::EINTR) => {}
                Err(error) => return Err(error.into()),
            }
            let has_spoken = sources[0].any() == Some(true);
            self.hear_signals()?;
            if !has_spoken {
                continue;
            }
            // It is reset if the worker died before it had read its greeting.
            match channel::receive(socket).unwrap_or(None) {
                Some((KEEP, kept)) => self.kept = kept,
                Some((SERVING, _)) => {
                    (due, ending.has_served) = (None, true);
                    let program = File::open(format!("/proc/{}/exe", worker.id())).ok();
                    self.last_program = program.or(self.last_program.take());
                }
                Some((LEAVING, _)) => ending.was_planned = true,
                Some(_) => {}
                None => {
                    let (is_kept, is_stopping) = (self.kept.is_some(), self.is_stopping);
                    return Ok(Ending { is_kept, is_stopping, ..ending });
                }
            }
        }
    }

    fn let_go(&mut self) {
        self.kept.take().into_iter().for_each(|it| let_go(it.device, &mut self.stuck));
    }

    fn hear_signals(&mut self) -> Result<()> {
        while let Some(heard) = self.signals.read_signal()? {
            let signal = Signal::try_from(heard.ssi_signo as i32)?;
            self.is_stopping |= [Signal::SIGTERM, Signal::SIGINT].contains(&signal);
        }
        for children in [&mut self.hooks, &mut self.stuck] {
            children.retain_mut(|it| matches!(it.try_wait(), Ok(None)));
        }
        Ok(())
    }

    /// `None` if it is waiting for its successor.
    fn await_exit(&mut self, mut worker: Child) -> Result<Option<ExitStatus>> {
        let began = Instant::now();
        while self.kept.is_some() && worker.try_wait()?.is_none() {
            if began.elapsed() > MAX_EXIT {
                self.stuck.push(worker);
                return Ok(None);
            }
            thread::sleep(EXIT_INTERVAL);
        }
        Ok(Some(worker.wait()?))
    }
}
