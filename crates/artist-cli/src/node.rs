//! `rushes mount` and `rushes peer`: a workstation's process, from start to clean stop.

use std::convert::Infallible;
use std::fs::TryLockError;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rushes_format::Role;
use rushes_hub_api::{Enrolment, release};
use rushes_launcher::Link;
use rushes_mount::{Mount, MountOptions, MountPoint};
use rushes_terminal::{DataFolder, stop_signal};
use rushes_workstation::{Config, Workstation};

use crate::settings::Settings;

/// More threads than this only contend, even at 10 Gbit/s.
const MAX_DEFAULT_THREADS: usize = 8;

/// Disk calls at once, of which a cache that hangs must leave some for saves. Each thread that is in
/// use keeps a stack, and a share of the allocator.
const MAX_BLOCKING_THREADS: usize = 64 + rushes_swarm::MAX_DISK_THREADS;

/// While a mount is too busy to follow its studio to a new release. Each attempt holds its writers up.
const HAND_OVER_INTERVAL: Duration = Duration::from_secs(15);

/// The default cache takes one part in this many of its disk.
const CACHE_SHARE_DIVISOR: u64 = 4;

#[derive(clap::Args)]
pub struct MountCommand {
    /// An empty folder, made if need be. Use the same one on every workstation
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// Let every local user use the drive as this workstation's user, as Samba must. Needs root
    // Gains a mount that Samba can share; there is no figure to measure. Off because every local
    // user could then act as this workstation's. Turn it on for a gateway. See journal/samba.md.
    #[arg(long)]
    allow_other: bool,
    #[command(flatten)]
    node: NodeFlags,
}

#[derive(clap::Args)]
pub struct NodeFlags {
    #[command(flatten)]
    data: DataFolder,
    #[command(flatten)]
    settings: Settings,
}

impl MountCommand {
    /// A gateway starts its own mounts again, and has Samba's clients reconnect.
    pub fn is_launched(&self) -> bool {
        self.node.settings.gateway_data.is_none()
    }

    pub fn run(self, launcher: Option<Link>) -> Result<()> {
        self.node.run(Some((&self.folder, self.allow_other, launcher)))
    }

    /// Fails as a start would over its settings, without touching the drive or its queue.
    pub fn rehearse(self) -> Result<()> {
        let enrolment = self.node.data.load(Role::Workstation)?;
        let settings = self.node.settings.or_file_in(&enrolment.folder)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(release::check_own(&enrolment)).map_err(anyhow::Error::msg)?;
        check_cache(&config(enrolment, settings, std::path::absolute(self.folder)?)?.cache_folder)
    }
}

/// For a rehearsal, whose parent is the process that serves the drive.
fn check_cache(cache: &Path) -> Result<()> {
    std::fs::create_dir_all(cache).with_context(|| format!("cannot make {}", cache.display()))?;
    let cache = cache.canonicalize()?;
    let parents = std::fs::read_dir(format!("/proc/{}/fd", std::os::unix::process::parent_id()));
    // The lock may be its own.
    let Ok(parents) = parents else { return Ok(()) };
    let mut open = parents.flatten().flat_map(|it| it.path().read_link());
    let is_taken = || {
        matches!(
            std::fs::File::open(&cache).map(|it| it.try_lock()),
            Ok(Err(TryLockError::WouldBlock))
        )
    };
    ensure!(
        open.any(|it| it == cache) || !is_taken(),
        "another process is using the cache in {}; choose another cache-folder",
        cache.display()
    );
    Ok(())
}

/// With the bytes of their file. A successor that cannot use that must not end the drive, so it goes
/// on with the last process's. Only the first one after a restart tries the file.
fn settings_for(
    flags: Settings,
    data: &Path,
    at: Option<&MountPoint>,
) -> Result<(Settings, Vec<u8>)> {
    let with = |bytes: Vec<u8>| Ok((flags.clone().or_bytes(bytes.clone(), data)?, bytes));
    let from_file = || Settings::bytes_in(data).and_then(with);
    match at.and_then(MountPoint::last_settings) {
        None => from_file(),
        Some(last) if at.is_some_and(MountPoint::is_restarted) => from_file().or_else(|error| {
            tracing::error!("going on with the last settings: {error:#}");
            with(last)
        }),
        Some(last) => with(last).or_else(|_| from_file()),
    }
}

impl NodeFlags {
    pub fn run(self, mount: Option<(&Path, bool, Option<Link>)>) -> Result<()> {
        let enrolment = self.data.load(Role::Workstation)?;
        let allow_other = mount.as_ref().is_some_and(|it| it.1);
        let check = |(given, allow_other, launcher)| {
            MountPoint::check(given, &enrolment.folder, allow_other, launcher)
        };
        let mount_point = mount.map(check).transpose()?;
        let (settings, settings_file) =
            settings_for(self.settings, &enrolment.folder, mount_point.as_ref())?;
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let threads = settings.threads.map_or(cores.min(MAX_DEFAULT_THREADS), |n| n.get().into());
        // Each further one is mostly woken for nothing.
        let network_threads = settings.threads.map_or(threads.div_ceil(2).max(2), |_| threads);
        let folder = mount_point.as_ref().map(|it| it.folder.clone()).unwrap_or_default();
        let gateway_data = settings.gateway_data.clone();
        let passed_streams = settings.passthrough.unwrap_or_default();
        let options =
            MountOptions { allow_other, threads, gateway_data, passed_streams, settings_file };
        let carried = mount_point.iter().flat_map(MountPoint::carried_drafts).collect();
        let handover = mount_point.as_ref().map(MountPoint::handover).unwrap_or_default();
        let config = Config { carried, handover, ..config(enrolment, settings, folder)? };

        rushes_terminal::raise_open_file_limit()?;

        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime
            .worker_threads(network_threads)
            .max_blocking_threads(MAX_BLOCKING_THREADS)
            .enable_all()
            .build()?;
        let result = runtime.block_on(serve(config, mount_point.zip(Some(options))));
        // A name lookup that is stuck must not hold up the exit.
        runtime.shutdown_background();
        result
    }
}

fn config(enrolment: Enrolment, settings: Settings, mount: PathBuf) -> Result<Config> {
    let cache_folder = settings.cache_folder_or_default(&enrolment.folder)?;
    let is_mounted = !mount.as_os_str().is_empty();
    let mut way = cache_folder.ancestors().flat_map(|it| it.canonicalize());
    ensure!(
        !(is_mounted && way.any(|it| it.starts_with(&mount))),
        "the cache cannot be on the drive itself; choose another --cache-folder"
    );
    let disk = cache_folder.ancestors().find_map(|folder| rustix::fs::statvfs(folder).ok());
    let disk =
        disk.with_context(|| format!("cannot find the disk of {}", cache_folder.display()))?;
    let bytes_per_second = |bits: Option<u64>| bits.map(|bits| bits / 8);
    Ok(Config {
        enrolment,
        mount,
        cache_bytes: settings.cache.unwrap_or(disk.f_blocks * disk.f_frsize / CACHE_SHARE_DIVISOR),
        cache_folder,
        weight: settings.weight,
        switch: settings.switch,
        computer: settings.computer,
        auto_warm: settings.auto_warm.unwrap_or(true),
        list_ahead: settings.list_ahead.unwrap_or(true),
        wait_for_hub: settings.wait_for_hub.unwrap_or_default(),
        drive: settings.drive,
        carried: Vec::new(),
        handover: Default::default(),
        swarm: rushes_swarm::Settings {
            is_weight_fixed: settings.weight.is_some(),
            lan_first: settings.lan_first.unwrap_or(true),
            upload_bytes_per_second: bytes_per_second(settings.upload_limit),
            background_bytes_per_second: bytes_per_second(settings.background_limit),
        },
    })
}

async fn serve(config: Config, mount: Option<(MountPoint, MountOptions)>) -> Result<()> {
    let stop = stop_signal()?;
    release::require_own(&config.enrolment).await.map_err(anyhow::Error::msg)?;
    let (folder, name) = (config.mount.clone(), config.enrolment.member.name.clone());
    let data = config.enrolment.folder.clone();
    let workstation = Workstation::start(config, rushes_mount::recover_databases).await?;
    let served = async {
        let Some((mount_point, options)) = mount else {
            workstation.answer_colleagues();
            tracing::info!(name, "serving the office");
            tokio::select! {
                () = stop => return Ok(()),
                () = workstation.superseded() => workstation.stop().await,
            }
            let program = rushes_release::other_program_for(&data);
            return Err(rushes_release::exec(&program.context("its new release has gone")?).into());
        };
        let mount = Mount::start(workstation.clone(), mount_point, &options)?;
        workstation.answer_colleagues();
        tracing::info!(name, "the drive is at {}", folder.display());
        tokio::select! {
            () = mount.ended() => Ok(()),
            () = stop => mount.unmount().await,
            never = follow_the_studio(&workstation, &mount) => match never {},
        }
    };
    let result = served.await;
    result.and(workstation.stop_for_good().await)
}

/// The launcher starts the release that the data folder names.
async fn follow_the_studio(workstation: &Workstation, mount: &Mount) -> Infallible {
    loop {
        workstation.superseded().await;
        workstation.note_obstacle_to_following(mount.hand_over().await);
        tokio::time::sleep(HAND_OVER_INTERVAL).await;
    }
}
