//! What the commands that run a node have in common.

use std::path::PathBuf;

use anyhow::Result;
use rushes_format::Role;
use rushes_hub_api::{Enrolment, default_data_folder};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub struct DataFolder {
    /// The folder with this node's keys and state [default: ~/.local/share/rushes/ROLE]
    #[arg(long, env = "RUSHES_DATA", value_name = "DIR")]
    pub data: Option<PathBuf>,
}

impl DataFolder {
    pub fn path(&self, role: Role) -> Result<PathBuf> {
        Ok(self.data.clone().map_or_else(|| default_data_folder(role), Ok)?)
    }

    pub fn load(&self, role: Role) -> Result<Enrolment> {
        Ok(Enrolment::load_as(role, self.data.as_deref())?)
    }
}

/// A node keeps a connection to hundreds of machines, and the usual soft limit is 1,024.
pub fn raise_open_file_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// Starts listening for SIGTERM and SIGINT at once; the future returns at the first. From now on
/// SIGHUP ends nothing: it comes when a terminal closes, or a log is rotated.
pub fn stop_signal() -> Result<impl Future<Output = ()>> {
    // Its handler stays. Unlike an ignored signal, it is not passed on to children.
    drop(signal(SignalKind::hangup())?);
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
