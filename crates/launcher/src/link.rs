//! A worker's end of the channel.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::{Context, Result};
use nix::sys::signal::SigSet;
use rustix::process::{Signal, getppid, set_parent_process_death_signal};

use crate::channel::{self, KEEP, LEAVING, MARK, SERVING};
use crate::ending::Ender;
use crate::rehearsal::rehearse;

/// In a worker's environment, if it is the connection's last.
pub(crate) const WINDING_UP: &str = "RUSHES_WINDING_UP";
/// Likewise, the program that the launcher would have run, if it has had to run the last one again.
pub(crate) const INSTEAD_OF: &str = "RUSHES_INSTEAD_OF";

/// The device is never kept without the record: the kernel's numbers would then mean other files.
#[derive(Debug)]
pub struct Kept {
    pub device: OwnedFd,
    pub record: OwnedFd,
}

#[derive(Debug)]
pub struct Link {
    socket: OwnedFd,
    /// As it was at the start. Linux marks the name of a program that has been replaced.
    program: PathBuf,
    ender: OnceLock<Ender>,
    /// What the last worker left.
    pub inherited: Option<Kept>,
}

impl Link {
    /// `None` if no launcher started this process. Call it before any thread is started.
    pub fn take() -> Result<Option<Self>> {
        std::env::var_os(MARK).map(|_| Self::from_input().context("lost the launcher")).transpose()
    }

    fn from_input() -> io::Result<Self> {
        let socket = io::stdin().as_fd().try_clone_to_owned()?;
        // A child that had the socket would hide this process's end.
        nix::unistd::dup2_stdin(io::pipe()?.0)?;
        SigSet::empty().thread_set_mask()?;
        set_parent_process_death_signal(Some(Signal::KILL))?;
        let (_, inherited) = channel::receive(&socket)?.ok_or(io::ErrorKind::UnexpectedEof)?;
        let program = match std::env::var_os(INSTEAD_OF) {
            // Linux has named this process after the launcher's descriptor.
            Some(program) => nix::sys::prctl::set_name(c"rushes").map(|()| program.into())?,
            None => std::env::current_exe()?,
        };
        let link = Self { socket, program, ender: OnceLock::new(), inherited };
        // This fails if the launcher died too early for that signal.
        match &link.inherited {
            Some(kept) => link.keep(kept.device.as_fd(), kept.record.as_fd())?,
            None => link.let_go()?,
        }
        Ok(link)
    }

    /// The launcher gets them even if this process is killed straight afterwards.
    pub fn keep(&self, device: BorrowedFd, record: BorrowedFd) -> io::Result<()> {
        channel::send(&self.socket, KEEP, &[device, record])
    }

    /// The connection is to end with this process.
    pub fn let_go(&self) -> io::Result<()> {
        channel::send(&self.socket, KEEP, &[])?;
        self.ender.get().inspect(|it| it.note_no_successor());
        Ok(())
    }

    /// If so, this process is to serve nothing. The launcher mounts afresh when it has ended.
    pub fn is_winding_up(&self) -> bool {
        std::env::var_os(WINDING_UP).is_some()
    }

    /// Sees to it that the connection ends with this process if the launcher does not keep it.
    pub fn provide_for_ending(&self, device: BorrowedFd) -> io::Result<()> {
        Ender::start(device, getppid()).map(|it| _ = self.ender.set(it))
    }

    pub fn note_serving(&self) -> io::Result<()> {
        channel::send(&self.socket, SERVING, &[])
    }

    /// Says why a successor could not start, such as a mistake in its settings. It blocks.
    pub fn rehearse_successor(&self) -> Result<()> {
        rehearse(&self.program)
    }

    /// The exit that follows is no crash.
    pub fn note_leaving(&self) -> io::Result<()> {
        channel::send(&self.socket, LEAVING, &[])
    }
}
