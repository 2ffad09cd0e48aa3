//! Starting, recognising and signalling the lab's processes.
//!
//! A process belongs to a lab if its standard error is a file in that lab's log folder. That holds
//! from its first instruction, so none is missed after a crash, and it does not hold for a stranger
//! that was given an old pid. Signals go through a pidfd opened before that check.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, WaitId, WaitIdOptions};

const LOG_TAIL_LINES: usize = 12;

pub struct Process {
    pub pid: u32,
    handle: OwnedFd,
}

impl Process {
    fn open(pid: u32) -> Option<Process> {
        let raw = Pid::from_raw(i32::try_from(pid).ok()?)?;
        Some(Process { pid, handle: rustix::process::pidfd_open(raw, PidfdFlags::empty()).ok()? })
    }

    /// The process `pid`, if its standard error is `logs` or a file inside it.
    pub fn logging_to(pid: u32, logs: &Path) -> Option<Process> {
        let process = Process::open(pid)?;
        let target = fs::read_link(format!("/proc/{pid}/fd/2")).ok()?;
        let target = target.to_str()?;
        Path::new(target.trim_end_matches(" (deleted)")).starts_with(logs).then_some(process)
    }

    pub fn all_logging_to(logs: &Path) -> Result<Vec<Process>> {
        let pids = fs::read_dir("/proc")?
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse::<u32>().ok());
        Ok(pids
            .filter(|&pid| pid != std::process::id())
            .filter_map(|pid| Process::logging_to(pid, logs))
            .collect())
    }

    /// Its latest child that has the same command line, as a launcher's worker does.
    pub fn last_twin(&self) -> Option<u32> {
        let line_of = |pid: &u32| fs::read(format!("/proc/{pid}/cmdline")).ok();
        let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.pid)).ok()?;
        let (own, children) = (line_of(&self.pid), children.split_whitespace());
        children.filter_map(|it| it.parse().ok()).rfind(|it| line_of(it) == own)
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        match rustix::process::pidfd_send_signal(&self.handle, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal process {}", self.pid)),
        }
    }

    fn exits_within(&self, patience: Duration) -> Result<bool> {
        let deadline = Instant::now() + patience;
        loop {
            let left = deadline.saturating_duration_since(Instant::now()).try_into()?;
            match poll(&mut [PollFd::new(&self.handle, PollFlags::IN)], Some(&left)) {
                Err(Errno::INTR) => {}
                ready => return Ok(ready? > 0),
            }
        }
    }

    /// Waits for the process to end. If it is our child, reaps it and returns any fatal signal.
    pub fn wait(&self, patience: Duration) -> Result<Option<i32>> {
        ensure!(self.exits_within(patience)?, "process {} outlived {patience:?}", self.pid);
        match rustix::process::waitid(WaitId::PidFd(self.handle.as_fd()), WaitIdOptions::EXITED) {
            Ok(status) => Ok(status.and_then(|status| status.terminating_signal())),
            Err(Errno::CHILD) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// The signal that has ended our child `pid`, if one has.
    pub fn fatal_signal_of(pid: u32) -> Option<i32> {
        Process::open(pid)?.wait(Duration::ZERO).ok()?
    }
}

/// Starts a process that outlives this one and is spared its Ctrl-C.
pub fn spawn_logging_to(command: &mut Command, log: &Path) -> Result<Child> {
    let log = File::options().create(true).append(true).open(log)?;
    command.stderr(log).process_group(0).spawn().with_context(|| cannot_run(command))
}

/// Runs a command to its end and returns what it printed. Its standard error is kept in
/// `scratch` meanwhile, and becomes the error if it fails.
pub fn run(
    command: &mut Command,
    input: &str,
    scratch: &Path,
    patience: Duration,
) -> Result<String> {
    let mut stdin = tempfile::tempfile_in(scratch)?;
    io::Write::write_all(&mut stdin, input.as_bytes())?;
    stdin.rewind()?;
    let (stdout, stderr) = (tempfile::tempfile_in(scratch)?, tempfile::tempfile_in(scratch)?);
    command.stdin(stdin).stdout(stdout.try_clone()?).stderr(stderr.try_clone()?);
    let mut child = command.spawn().with_context(|| cannot_run(command))?;
    let process = Process::open(child.id()).context("cannot watch a child process")?;
    if !process.exits_within(patience)? {
        child.kill()?;
        bail!("`{}` did not finish within {patience:?}: {}", describe(command), text_of(stderr)?);
    }
    let status = child.wait()?;
    ensure!(status.success(), "`{}` failed ({status}): {}", describe(command), text_of(stderr)?);
    text_of(stdout)
}

/// Has a process read nothing and print nowhere.
pub fn silenced(command: &mut Command) -> &mut Command {
    command.stdin(Stdio::null()).stdout(Stdio::null())
}

pub fn log_tail(log: &Path) -> String {
    let bytes = fs::read(log).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<&str> = text.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
}

fn text_of(mut file: File) -> Result<String> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).trim().to_owned())
}

/// The program and its first argument: later ones can be secret.
fn describe(command: &Command) -> String {
    let program = Path::new(command.get_program()).file_name().unwrap_or_default();
    let first = command.get_args().next().unwrap_or_default();
    format!("{} {}", program.display(), first.display())
}

fn cannot_run(command: &Command) -> String {
    format!("cannot run {}; is it installed?", command.get_program().display())
}
