//! A folder whose disk hangs: every call on a path in it waits, and then goes on as if nothing had
//! happened. Files that are open already are spared.
//!
//! The folder is covered by a FUSE mount that answers nothing, so nothing else is held up. A process
//! of its own holds that mount, and lets go when its input closes, however its parent has ended. If it
//! is killed itself, the kernel fails the calls that are waiting.

use std::ffi::{CString, OsStr};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use fuser::{
    AccessFlags, Config, Errno, FileHandle, Filesystem, INodeNo, OpenFlags, ReplyAttr, ReplyEmpty,
    ReplyEntry, ReplyOpen, ReplyStatfs, Request, Session, SessionACL,
};
use rustix::mount::{self, MountFlags, UnmountFlags};

use crate::Lab;
use crate::studio::process;

#[derive(clap::Args)]
pub struct Arguments {
    folder: PathBuf,
}

impl Lab {
    /// Hangs a folder of this lab until `meanwhile` returns.
    pub fn hang_folder<T>(&self, folder: &Path, meanwhile: impl FnOnce() -> T) -> Result<T> {
        let is_own = folder.canonicalize()?.starts_with(self.dir().canonicalize()?);
        ensure!(is_own, "{} is not in the lab", folder.display());
        let mut command = Command::new(self.state()?.binary);
        command.args(["lab", "hang"]).arg(folder).stdin(Stdio::piped()).stdout(Stdio::piped());
        let log = self.logs().join("hung-disks.log");
        let mut holder = process::spawn_logging_to(&mut command, &log)?;
        let mut reports = holder.stdout.take().expect("it is piped");
        let result = reports.read_exact(&mut [0]).map(|()| meanwhile());
        drop(holder.stdin.take());
        let result = reports.read_exact(&mut [0]).and(result);
        // A mount namespace that was made meanwhile has a copy, which it serves for as long as that lasts.
        std::thread::spawn(move || holder.wait());
        result.with_context(|| format!("cannot hang a disk: {}", process::log_tail(&log)))
    }
}

pub fn run(Arguments { folder }: Arguments) -> Result<()> {
    let device = File::options().read(true).write(true).open("/dev/fuse")?;
    let options = format!("fd={},rootmode=40000,user_id=0,group_id=0", device.as_raw_fd());
    mount::mount("rushes-lab", &folder, "fuse", MountFlags::empty(), &*CString::new(options)?)?;
    let session = Session::from_fd(Stale, device.into(), SessionACL::All, Config::default())?;
    // No request is read meanwhile. One that had been could not be ended even by SIGKILL.
    println!();
    let waited = io::copy(&mut io::stdin(), &mut io::sink());
    mount::unmount(&folder, UnmountFlags::DETACH)?;
    let _parent_may_be_gone = writeln!(io::stdout());
    Ok(session.run().and(waited).map(drop)?)
}

/// On this answer the kernel looks the path up again, and so finds the real folder.
struct Stale;

impl Filesystem for Stale {
    fn lookup(&self, _: &Request, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.error(Errno::ESTALE);
    }

    fn getattr(&self, _: &Request, _: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.error(Errno::ESTALE);
    }

    fn access(&self, _: &Request, _: INodeNo, _: AccessFlags, reply: ReplyEmpty) {
        reply.error(Errno::ESTALE);
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.error(Errno::ESTALE);
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        reply.error(Errno::ESTALE);
    }
}
