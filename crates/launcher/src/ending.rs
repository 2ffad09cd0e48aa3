//! The process that [lets go](crate::letting_go) if no launcher will: that has been killed too, or the
//! mount is stopping, or it never had one.
//!
//! Each worker has one, which ends with it. It is nobody's child and has its own session, so what kills
//! a process with its children or its group passes it by. Its standard descriptors are the device, a
//! handle of the worker, and a pipe that ends when the worker has closed its files.

use std::io::{self, PipeWriter, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::SigSet;
use rustix::io::retry_on_intr;
use rustix::process::{Pid, PidfdFlags, getpid, pidfd_open};

use crate::letting_go::fail_requests;

/// The hidden subcommand that runs [`end_dead_mount`].
pub const ENDING_COMMAND: &str = "end-dead-mount";
const LAUNCHER: &str = "RUSHES_LAUNCHER";

/// A worker's end of the pipe, which must stay open until it exits.
#[derive(Debug)]
pub(crate) struct Ender(PipeWriter);

impl Ender {
    #[allow(unsafe_code)]
    pub fn start(device: BorrowedFd, launcher: Option<Pid>) -> io::Result<Self> {
        let (theirs, own) = io::pipe()?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0("rushes").arg(ENDING_COMMAND).stdin(device.try_clone_to_owned()?);
        command.stdout(pidfd_open(getpid(), PidfdFlags::empty())?).stderr(theirs);
        command.env(LAUNCHER, Pid::as_raw(launcher).to_string());
        let detach =
            || SigSet::all().thread_block().and_then(|()| nix::unistd::daemon(false, true));
        // SAFETY: it only blocks signals, forks, and leaves its session and its folder.
        unsafe { command.pre_exec(move || Ok(detach()?)) };
        command.status().map(|_| Self(own))
    }

    pub fn note_no_successor(&self) {
        (&self.0).write_all(&[0]).ok();
    }
}

/// For a mount that has no launcher. As [`crate::Link::provide_for_ending`].
pub fn provide_for_ending(device: BorrowedFd) -> io::Result<()> {
    Ender::start(device, None).map(std::mem::forget)
}

pub fn end_dead_mount() {
    let (device, worker, pipe) = (io::stdin(), io::stdout(), io::stderr());
    let launcher = std::env::var(LAUNCHER).ok().and_then(|it| Pid::from_raw(it.parse().ok()?));
    let mut launcher = launcher.and_then(|it| pidfd_open(it, PidfdFlags::empty()).ok());
    while retry_on_intr(|| rustix::io::read(&pipe, &mut [0])) == Ok(1) {
        launcher = None;
    }
    // A process has ended only once its last thread has.
    let has_any_ended = |processes: &[BorrowedFd], patience| {
        let mut ends =
            Vec::from_iter(processes.iter().map(|it| PollFd::new(*it, PollFlags::POLLIN)));
        poll(&mut ends, patience).is_ok_and(|count| count > 0)
    };
    if let Some(launcher) = launcher {
        while !has_any_ended(&[worker.as_fd(), launcher.as_fd()], PollTimeout::NONE) {}
    }
    fail_requests(device.as_fd(), || has_any_ended(&[worker.as_fd()], PollTimeout::ZERO), |_| {});
}
