//! Shows a workstation's drive to programs, through FUSE.
//!
//! This crate owns what the kernel holds: inodes, open handles, locks within this machine, and
//! the kernel's caches. It tells `programs` what each process does. Every byte is in staging or
//! behind a reader, and `takeover` lets another process go on after a crash.
//!
//! A request is decoded in `requests` and carried out in `volume`. `inodes` explains why a file
//! has one kernel inode for each open version.

mod body;
mod calls;
mod capabilities;
mod descriptors;
mod echo;
mod failure;
mod foreign_commits;
mod foreign_journals;
mod inode_order;
mod inodes;
mod invalidation;
mod jobs;
mod kernel_waits;
mod lock_table;
mod mount;
mod mount_point;
mod passthrough;
mod process;
mod pruning;
mod read_mode;
mod requests;
mod savers;
mod smb_answers;
mod smb_clients;
mod smb_names;
mod solo;
mod splicing;
mod sqlite;
mod stale_pages;
mod strays;
mod takeover;
mod turns;
mod volume;
mod winding_up;

use std::path::PathBuf;

use rushes_workstation::Workstation;

pub use crate::echo::{ECHO_COMMAND, make_echoes};
pub use crate::mount::{Mount, MountPoint};
pub use crate::passthrough::{BACKINGS_COMMAND, PassedStreams, serve_backings};
pub use crate::takeover::RESTART_XATTR;

#[derive(Clone, Debug)]
pub struct MountOptions {
    /// Lets every local user who can reach the mount point act as this workstation's user.
    pub allow_other: bool,
    /// How many threads should take requests from the kernel, within this crate's own bounds.
    pub threads: usize,
    /// The data folder of the gateway that runs this mount beside others.
    pub gateway_data: Option<PathBuf>,
    pub passed_streams: PassedStreams,
    /// What the settings file held, for a successor that cannot use it as it is by then.
    pub settings_file: Vec<u8>,
}

/// For [`Workstation::start`]: makes whole the databases that the last run left half done.
pub async fn recover_databases(workstation: &Workstation) {
    foreign_commits::settle_prepared_commits(workstation).await;
    foreign_journals::fold_queued_journals(workstation).await;
}
