//! A lab that lasts only as long as its owner, for tests, benchmarks and the demo.
//!
//! Nodes outlive the process that starts them, so a janitor process holds the other end of a pipe.
//! However the owner ends, even by SIGKILL, the pipe closes and the janitor takes the lab down.

use std::io::{self, Read, Write};
use std::ops::Deref;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::{fs, thread};

use anyhow::{Context, Result};

use super::{Lab, Spec, state};

/// Sent to the janitor to have the logs kept.
const KEEP: &[u8] = b"keep";

pub struct TemporaryLab {
    lab: Lab,
    janitor: Child,
}

impl TemporaryLab {
    /// Starts a lab in a new folder under `TMPDIR`.
    pub fn up(spec: &Spec) -> Result<TemporaryLab> {
        TemporaryLab::up_after(spec, |_| Ok(()))
    }

    /// As [`TemporaryLab::up`], with a chance to adjust nodes before any is started.
    pub fn up_after(spec: &Spec, adjust: impl FnOnce(&Lab) -> Result<()>) -> Result<TemporaryLab> {
        let folder = tempfile::Builder::new().prefix("rushes-lab-").tempdir()?;
        let lab = Lab::prepare(folder.path(), spec)?;
        let janitor = Command::new(lab.state()?.binary)
            .args(["lab", "janitor", "--dir"])
            .arg(lab.dir())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(fs::File::create(lab.dir().join("janitor.log"))?)
            .process_group(0)
            .spawn()
            .context("cannot start the lab's janitor")?;
        let _janitor_removes_it = folder.keep();
        let lab = TemporaryLab { lab, janitor };
        lab.keeping_logs_on_error(adjust(&lab).and_then(|()| lab.start_everything()))?;
        Ok(lab)
    }

    /// Has the folder kept, without the nodes' disks, after the lab goes down.
    pub fn keep_logs(&self) {
        if let Some(mut pipe) = self.janitor.stdin.as_ref() {
            // If the janitor is gone, nothing is removed anyway.
            let _ = pipe.write_all(KEEP);
        }
    }

    pub fn keeping_logs_on_error<T>(&self, result: Result<T>) -> Result<T> {
        result
            .inspect_err(|_| self.keep_logs())
            .with_context(|| format!("in the lab whose logs are kept in {}", self.logs().display()))
    }
}

impl Deref for TemporaryLab {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.lab
    }
}

impl Drop for TemporaryLab {
    fn drop(&mut self) {
        if thread::panicking() {
            self.keep_logs();
        }
        // Taking it down here too reaps the nodes, which are this process's children.
        if let Err(error) = self.lab.down() {
            self.keep_logs();
            eprintln!("cannot take down the lab in {}: {error:#}", self.dir().display());
        }
        // Waiting closes the pipe first.
        let _ = self.janitor.wait();
    }
}

pub fn run_janitor(dir: &Path) -> Result<()> {
    let mut message = Vec::new();
    io::stdin().read_to_end(&mut message)?;
    let lab = Lab::open(dir)?;
    lab.down()?;
    let doomed = if message.starts_with(KEEP) { dir.join(state::DISKS) } else { dir.to_owned() };
    Ok(fs::remove_dir_all(doomed)?)
}
