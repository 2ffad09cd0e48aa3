//! Shows a workstation's drive to programs, through FUSE.
//!
//! This crate owns what the kernel holds: inodes, open handles, locks within this machine, and
//! the kernel's caches. It tells `programs` what each process does. Every byte is in staging or
//! behind a reader, so a crash loses nothing here.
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
mod turns;
mod volume;

use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result};
use fuser::{Config, MountOption, Session, SessionACL, SessionUnmounter};
use rushes_workstation::Workstation;
use tokio_util::sync::CancellationToken;

pub use crate::echo::{ECHO_COMMAND, make_echoes};
use crate::passthrough::Passthrough;
pub use crate::passthrough::{BACKINGS_COMMAND, PassedStreams, serve_backings};
use crate::requests::Requests;
use crate::solo::Solo;
use crate::turns::Turns;
use crate::volume::Volume;

/// One thread may be syncing the journal for its own request.
const MIN_THREADS: usize = 2;
/// The kernel wakes the threads in turn, so each further one makes every request find colder caches.
const MAX_THREADS: usize = 4;

#[derive(Clone, Debug)]
pub struct MountOptions {
    /// Lets every local user who can reach the mount point act as this workstation's user.
    pub allow_other: bool,
    /// How many threads should take requests from the kernel, within this crate's own bounds.
    pub threads: usize,
    /// The data folder of the gateway that runs this mount beside others.
    pub gateway_data: Option<PathBuf>,
    pub passed_streams: PassedStreams,
}

/// For [`Workstation::start`]: makes whole the databases that the last run left half done.
pub async fn recover_databases(workstation: &Workstation) {
    foreign_commits::settle_prepared_commits(workstation).await;
    foreign_journals::fold_queued_journals(workstation).await;
}

/// A mounted drive.
pub struct Mount {
    unmounter: SessionUnmounter,
    ended: CancellationToken,
}

impl Mount {
    /// Says why this process cannot use FUSE, changing nothing.
    pub fn check_device() -> Result<()> {
        mount_point::check_device()
    }

    /// Says why `folder` cannot be mounted on, before anything slower is started. It makes the
    /// folder if need be, and removes a mount that a killed process left there.
    pub fn check(folder: &Path, allow_other: bool) -> Result<()> {
        if allow_other {
            mount_point::check_right_to_inspect()?;
        }
        mount_point::check_device()?;
        mount_point::prepare(folder)
    }

    /// Mounts on a folder that has passed [`check`](Self::check): directly for root, and through
    /// `fusermount3` for other users. Call it inside a Tokio runtime.
    pub fn start(workstation: Workstation, folder: &Path, options: &MountOptions) -> Result<Self> {
        let mut config = Config::default();
        config.mount_options = vec![
            MountOption::FSName("rushes".into()),
            MountOption::Subtype("rushes".into()),
            MountOption::NoAtime,
            MountOption::NoDev,
            MountOption::NoSuid,
        ];
        config.acl = if options.allow_other { SessionACL::All } else { SessionACL::Owner };
        config.n_threads = Some(options.threads.clamp(MIN_THREADS, MAX_THREADS));
        config.clone_fd = true;

        // It must start on a full disk too.
        let turns = options.gateway_data.as_deref().and_then(|it| {
            Turns::open(it)
                .inspect_err(|error| {
                    tracing::warn!("cannot wait for the gateway's other mounts: {error}")
                })
                .ok()
        });
        let passthrough = Passthrough::new(options.passed_streams, workstation.readers());
        let volume = Arc::new(Volume::new(workstation.clone(), turns, passthrough));
        let solo = Arc::new(Solo::default());
        let mut session =
            Session::new(Requests::new(volume.clone(), solo.clone()), folder, &config)
                .with_context(|| {
                    format!(
                        "cannot mount on {}; a user other than root needs the fuse3 package",
                        folder.display()
                    )
                })?;
        solo.device.set(session.as_fd().try_clone_to_owned()?).ok();
        let has_passthrough = volume.passthrough.as_ref().map(|it| it.start(session.as_fd()));
        if let Some(Ok(())) = has_passthrough {
            tracing::info!("the kernel may serve whole frames by itself");
        }
        volume.device.get_or_init(|| descriptors::device_of(folder));
        invalidation::start(volume.clone(), session.notifier())?;

        let mount = Self { unmounter: session.unmount_callable(), ended: CancellationToken::new() };
        tokio::spawn(mount.ended.clone().run_until_cancelled_owned(pruning::run(workstation)));
        let echoing = echo::start(volume, folder.to_owned());
        tokio::spawn(mount.ended.clone().run_until_cancelled_owned(echoing));
        let ended = mount.ended.clone().drop_guard();
        thread::Builder::new().name("fuse".into()).spawn(move || {
            if let Err(error) = session.run() {
                tracing::error!("the mount has stopped: {error}");
            }
            drop(ended);
        })?;
        Ok(mount)
    }

    /// Returns once someone has unmounted the drive, and no program uses it any more.
    pub async fn ended(&self) {
        self.ended.cancelled().await;
    }

    /// Takes the drive out of its folder. Files that are still open work until the process ends,
    /// and their unsaved bytes are recovered at the next start.
    pub async fn unmount(mut self) -> Result<()> {
        self.ended.cancel();
        tokio::task::spawn_blocking(move || self.unmounter.unmount())
            .await?
            .context("cannot unmount the drive; remove it with `fusermount3 -uz`")
    }
}
