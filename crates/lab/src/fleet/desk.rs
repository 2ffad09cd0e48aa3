//! One workstation's process: enrolling it, starting it, and its leaving and returning.

use std::ffi::OsStr;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rushes_office::SIMULATED_PREFIX;
use rustix::process::Signal;

use super::record::Departure;
use crate::parallel::retry;
use crate::studio::process::{self, Process};
use crate::studio::{is_mounted, mounts};

const READY_PATIENCE: Duration = Duration::from_secs(120);
/// For a writer's share to be archived.
const COMMAND_PATIENCE: Duration = Duration::from_secs(600);

/// Runs one of this binary's commands, and returns what it printed.
pub fn rushes(arguments: &[&dyn AsRef<OsStr>]) -> Result<String> {
    let mut command = Command::new(std::env::current_exe()?);
    process::run(command.args(arguments), "", &std::env::temp_dir(), COMMAND_PATIENCE)
}

pub struct Desk<'a> {
    pub name: String,
    pub office: &'a str,
    pub folder: PathBuf,
    /// The data folder of an administrator, who invites it.
    pub inviter: &'a Path,
    pub address: SocketAddr,
    pub metrics: SocketAddr,
    pub cache_bytes: u64,
    pub child: Mutex<Option<Child>>,
}

impl Desk<'_> {
    pub fn drive(&self) -> PathBuf {
        self.folder.join("drive")
    }

    pub fn data(&self) -> PathBuf {
        self.folder.join("data")
    }

    pub fn pid(&self) -> Option<u32> {
        self.worker().map(|it| it.pid)
    }

    /// The launcher's child, which does the work.
    fn worker(&self) -> Option<Process> {
        let (launcher, log) = (self.child.lock().as_ref()?.id(), self.folder.join("log"));
        Process::logging_to(Process::logging_to(launcher, &log)?.last_twin()?, &log)
    }

    pub fn enrol(&self, is_replacement: bool) -> Result<()> {
        let Desk { name, office, inviter, .. } = self;
        let mut invite: Vec<&dyn AsRef<OsStr>> = vec![&"invite", &"--data", inviter];
        invite.extend([
            &"--office" as &dyn AsRef<OsStr>,
            office,
            &"--user",
            name,
            &"--all-projects",
        ]);
        if is_replacement {
            invite.extend([&"--replace" as &dyn AsRef<OsStr>, name]);
        }
        let (data, listen) = (self.data(), self.address.to_string());
        fs::create_dir_all(self.drive())?;
        let attempt = || {
            let token = rushes(&invite)?;
            rushes(&[&"join", &token, &"--data", &data, &"--name", name, &"--listen", &listen])
        };
        retry(READY_PATIENCE, attempt).map(drop)
    }

    /// Returns once the drive shows what the hub has.
    pub fn start(&self) -> Result<()> {
        let (drive, log) = (self.drive(), self.folder.join("log"));
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("mount").arg(&drive).arg("--data").arg(self.data());
        command
            .args([format!("--cache={}", self.cache_bytes), format!("--metrics={}", self.metrics)]);
        command.arg("--auto-warm=off").arg(format!("--computer={SIMULATED_PREFIX}{}", self.name));
        *self.child.lock() =
            Some(process::spawn_logging_to(process::silenced(&mut command), &log)?);
        let answers = || {
            ensure!(is_mounted(&drive), "it is not mounted");
            rushes(&[&"sync", &drive])
        };
        retry(READY_PATIENCE, answers).with_context(|| process::log_tail(&log)).map(drop)
    }

    pub fn leave(&self, how: Departure) -> Result<()> {
        match how {
            Departure::Frozen => self.signal(Signal::STOP),
            Departure::Killed | Departure::Wiped => self.kill(),
        }
    }

    pub fn come_back(&self, how: Departure) -> Result<()> {
        match how {
            Departure::Frozen => self.signal(Signal::CONT),
            Departure::Killed => self.start(),
            Departure::Wiped => {
                fs::remove_dir_all(self.data())?;
                self.enrol(true).and_then(|()| self.start())
            }
        }
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        self.worker().context("it is not running")?.signal(signal)
    }

    /// Fails if it had ended by itself.
    pub fn kill(&self) -> Result<()> {
        let worker = self.worker();
        let Some(mut child) = self.child.lock().take() else { return Ok(()) };
        let ended = child.try_wait()?;
        child.kill().and_then(|()| child.wait())?;
        worker.map(|it| it.wait(READY_PATIENCE)).transpose()?;
        mounts::unmount(&self.drive(), &self.folder)?;
        let log = self.folder.join("log");
        let has_crashed =
            String::from_utf8_lossy(&std::fs::read(&log)?).contains(rushes_launcher::CRASHED);
        ensure!(ended.is_none() && !has_crashed, "it ended: {}", process::log_tail(&log));
        Ok(())
    }
}

impl Drop for Desk<'_> {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}
