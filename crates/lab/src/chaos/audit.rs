//! The independent audit's scripts, which make the load and judge its records.
//!
//! They are carried inside the binary, so that chaos runs where there is no source.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::timeline::Event;
use crate::Lab;
use crate::studio::process;

const SCRIPTS: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/scripts.rs"));
const BRIDGE: (&str, &str) = ("bridge.py", include_str!("bridge.py"));
/// Longer than a step's, whose limit also frees a script that is stuck in a mount.
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Default, Deserialize)]
pub struct Verdict {
    pub violations: Vec<String>,
    /// How often each thing happened, to show that the run was not idle.
    pub counts: BTreeMap<String, u64>,
    /// Only the faults' times can say which of these break a promise.
    pub failed_reads: Vec<Event>,
}

pub struct Audit {
    folder: PathBuf,
    logs: PathBuf,
}

pub fn check_python() -> Result<()> {
    let is_recent = "import sys; sys.exit(sys.version_info < (3, 11))";
    let status = Command::new("python3").args(["-c", is_recent]).status();
    ensure!(
        status.is_ok_and(|status| status.success()),
        "chaos needs python3, 3.11 or later, on the PATH: apt install python3"
    );
    Ok(())
}

impl Audit {
    pub fn unpack(lab: &Lab) -> Result<Audit> {
        let folder = lab.dir().join("audit");
        fs::create_dir_all(folder.join("checks"))?;
        for (name, text) in SCRIPTS.iter().chain([&BRIDGE]) {
            fs::write(folder.join(name), text)?;
        }
        symlink(lab.state()?.binary, folder.join("rushes"))?;
        Ok(Audit { folder, logs: lab.logs() })
    }

    /// The current episode's. They are kept with the logs after a failure.
    pub fn records(&self) -> PathBuf {
        self.logs.join("records")
    }

    pub fn command(&self, script: &str) -> Result<Command> {
        let inherited = env::var_os("PATH").unwrap_or_default();
        let path = [self.folder.clone()].into_iter().chain(env::split_paths(&inherited));
        let mut command = Command::new("python3");
        command.arg(self.folder.join(script)).env("PATH", env::join_paths(path)?);
        Ok(command)
    }

    pub fn run(&self, script: &str, arguments: &[impl AsRef<OsStr>]) -> Result<String> {
        process::run(self.command(script)?.args(arguments), "", &self.logs, PATIENCE)
    }

    /// Fills a folder with uncompressed pictures, in the format that `suffix` names.
    pub fn shoot(&self, folder: &Path, suffix: &str, size_bytes: u64, seed: u64) -> Result<()> {
        let (folder, size, seed) =
            (folder.to_string_lossy(), size_bytes.to_string(), seed.to_string());
        self.run(BRIDGE.0, &["shoot", &folder, suffix, &size, &seed]).map(drop)
    }

    pub fn judge(&self) -> Result<Verdict> {
        let answer = self.run(BRIDGE.0, &[Path::new("judge"), &self.records()])?;
        Ok(serde_json::from_str(&answer)?)
    }
}
