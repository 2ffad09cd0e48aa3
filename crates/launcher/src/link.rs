//! A worker's end of the channel.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;

use anyhow::{Context, Result};
use nix::sys::signal::SigSet;
use rustix::process::{Signal, set_parent_process_death_signal};

use crate::channel::{self, KEEP, LEAVING, MARK, SERVING};
use crate::rehearsal::rehearse;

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
        let link = Self { socket, program: std::env::current_exe()?, inherited };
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
        channel::send(&self.socket, KEEP, &[])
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
