//! One process's time as the server of a mount: making it or taking it over, and ending it.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result};
use fuser::{Config, InitFlags, MountOption, Session, SessionACL, SessionUnmounter};
use rushes_drive::Handover;
use rushes_launcher::Link;
use rushes_workstation::{CarriedDraft, Workstation};
use tokio_util::sync::CancellationToken;

use crate::descriptors::device_of;
use crate::passthrough::Passthrough;
use crate::requests::Requests;
use crate::solo::Solo;
use crate::takeover::{Held, Record, Terms, connection};
use crate::turns::Turns;
use crate::volume::Volume;
use crate::{MountOptions, echo, invalidation, mount_point, pruning, strays, winding_up};

/// One thread may be syncing the journal for its own request.
const MIN_THREADS: usize = 2;
/// The kernel wakes the threads in turn, so each further one makes every request find colder caches.
const MAX_THREADS: usize = 4;

/// A folder that is free to be mounted on, or whose mount is waiting for this process.
pub struct MountPoint {
    /// Absolute, with no symlinks.
    pub folder: PathBuf,
    data: PathBuf,
    launcher: Option<Link>,
    inherited: Option<(OwnedFd, Terms, Held)>,
}

impl MountPoint {
    /// Says why `folder` cannot be mounted on, before anything slower is started. It makes the
    /// folder if need be.
    pub fn check(
        folder: &Path,
        data: &Path,
        allow_other: bool,
        mut launcher: Option<Link>,
    ) -> Result<Self> {
        // Any call on that folder would wait for this very process.
        if let Some(kept) = launcher.as_mut().and_then(|it| it.inherited.take()) {
            let unreadable = "cannot read which files programs have open";
            let held = Record::read(kept.record).context(unreadable)?;
            if let Some(launcher) = launcher.as_ref().filter(|it| it.is_winding_up())
                && !held.has_unsaved_work()
            {
                winding_up::leave(launcher);
            }
            let terms = held.terms.clone().context(unreadable)?;
            let folder = terms.folder.clone().into();
            return Ok(Self {
                folder,
                data: data.into(),
                launcher,
                inherited: Some((kept.device, terms, held)),
            });
        }
        if allow_other {
            mount_point::check_right_to_inspect()?;
        }
        mount_point::check_device()?;
        mount_point::abort_abandoned(folder, data);
        mount_point::prepare(folder)?;
        Ok(Self {
            folder: mount_point::resolve(folder)?,
            data: data.into(),
            launcher,
            inherited: None,
        })
    }

    /// The workstation must start with these.
    pub fn carried_drafts(&self) -> impl Iterator<Item = CarriedDraft> {
        self.inherited.iter().flat_map(|it| &it.2.carried).map(|it| it.draft.clone())
    }

    pub fn last_settings(&self) -> Option<Vec<u8>> {
        Some(self.inherited.as_ref()?.1.settings_file.as_ref()?.to_vec())
    }

    /// Whether the last process has made way for this very one.
    pub fn is_restarted(&self) -> bool {
        self.inherited.as_ref().is_some_and(|it| it.2.is_drained && !it.2.is_claimed)
    }

    /// The workstation must start with this too.
    pub fn handover(&self) -> Handover {
        self.inherited.as_ref().map(|it| it.2.handover()).unwrap_or_default()
    }
}

/// A mounted drive.
pub struct Mount {
    volume: Arc<Volume>,
    folder: PathBuf,
    /// `None` if another process mounted it, or it covers a dead mount.
    unmounter: Option<SessionUnmounter>,
    ended: CancellationToken,
}

impl Mount {
    /// Says why this process cannot use FUSE, changing nothing.
    pub fn check_device() -> Result<()> {
        mount_point::check_device()
    }

    /// Mounts directly for root, and through `fusermount3` for other users. Call it inside a Tokio runtime.
    pub fn start(workstation: Workstation, at: MountPoint, options: &MountOptions) -> Result<Self> {
        let MountPoint { folder, data, launcher, inherited } = at;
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
        let (requests, config) = (Requests::new(volume.clone(), solo.clone()), config(options));
        let had_handover = inherited.as_ref().is_some_and(|it| it.1.has_handover);
        let mut bare = None;
        let (session, unmounter, mut held) = match inherited {
            Some((device, terms, held)) => {
                let session = connection::resume(requests, &device, &terms, config)?;
                let terms =
                    Some(Terms { generation: terms.generation + 1, has_handover: true, ..terms });
                (session, None, Held { terms, ..held })
            }
            None => 'mounted: {
                if mount_point::is_dead(&folder)
                    && let Ok(device) = mount_point::cover(&folder, options.allow_other)
                {
                    let session = Session::from_fd(requests, device, config.acl, config)?;
                    let terms = Some(first_terms(&volume, &folder));
                    break 'mounted (session, None, Held { terms, ..Held::default() });
                }
                mount_point::remove_dead(&folder)?;
                bare = File::open(&folder).ok();
                let mut session = Session::new(requests, &folder, &config).with_context(|| {
                    let folder = folder.display();
                    format!(
                        "cannot mount on {folder}; a user other than root needs the fuse3 package"
                    )
                })?;
                let (unmounter, terms) =
                    (session.unmount_callable(), first_terms(&volume, &folder));
                (session, Some(unmounter), Held { terms: Some(terms), ..Held::default() })
            }
        };
        let terms = held.terms.as_mut().expect("it was just set");
        terms.settings_file = Some(options.settings_file.clone().into());
        let Terms { device, offered, generation, .. } = *terms;
        if generation == 0 {
            mount_point::note_mounted(&folder, &data);
        }
        volume.device.get_or_init(|| device);
        solo.device.set(session.as_fd().try_clone_to_owned()?).ok();
        let has_passthrough = volume.passthrough.as_ref().map(|it| it.start(session.as_fd()));
        if let Some(Ok(())) = has_passthrough {
            tracing::info!("the kernel may serve whole frames by itself");
        }

        // Otherwise a request that a crash had cut short would never end.
        let can_resend = InitFlags::from_bits_retain(offered).contains(InitFlags::FUSE_HAS_RESEND);
        let launcher = launcher.map(Arc::new);
        let keeper = launcher.clone().filter(|_| can_resend);
        let provided = can_resend.then(|| match &keeper {
            Some(launcher) => launcher.provide_for_ending(session.as_fd()),
            None => rushes_launcher::provide_for_ending(session.as_fd()),
        });
        if let Some(Err(error)) = provided {
            tracing::warn!("programs may hang when this process ends: {error}");
        }
        let kept_device = can_resend.then(|| session.as_fd().as_raw_fd());
        invalidation::start(volume.clone(), session.notifier(), kept_device)?;
        if generation > 0 {
            volume.inherit(&mut held, generation, had_handover);
            tracing::info!(open_files = held.handles.len(), "taking the drive over");
        }
        if let Some(keeper) = keeper {
            volume.begin_record(keeper, session.as_fd().try_clone_to_owned()?, &mut held)?;
        }
        if generation > 0 {
            volume.resume(&held, had_handover);
            // It fails if the drive has been unmounted meanwhile, which the session will find.
            session.notifier().resend().ok();
        }

        if let Some(launcher) = launcher.as_ref().filter(|it| it.is_winding_up()) {
            winding_up::run(&volume, session.as_fd(), launcher);
        }
        if let Some(bare) = bare {
            strays::rescue(workstation.clone(), bare, folder.clone());
        }
        let ended = CancellationToken::new();
        let mount = Self { volume: volume.clone(), folder: folder.clone(), unmounter, ended };
        tokio::spawn(mount.ended.clone().run_until_cancelled_owned(pruning::run(workstation)));
        tokio::spawn(
            mount.ended.clone().run_until_cancelled_owned(volume.clone().watch_folder_locks()),
        );
        let echoing = echo::start(volume.clone(), folder);
        tokio::spawn(mount.ended.clone().run_until_cancelled_owned(echoing));
        let ended = mount.ended.clone().drop_guard();
        thread::Builder::new().name("fuse".into()).spawn(move || {
            if let Err(error) = session.run() {
                tracing::error!("the mount has stopped: {error}");
            }
            volume.record.end();
            drop(ended);
        })?;
        launcher.map(|it| it.note_serving()).transpose()?;
        Ok(mount)
    }

    /// Ends this process, leaving the mount to a successor. It returns only if it cannot, and says why.
    pub async fn hand_over(&self) -> String {
        self.volume.restart().await
    }

    /// Returns once someone has unmounted the drive, and no program uses it any more.
    pub async fn ended(&self) {
        self.ended.cancelled().await;
        self.remove_covered();
    }

    fn is_in_its_folder(&self) -> bool {
        self.volume.device.get() == Some(&device_of(&self.folder))
    }

    /// The dead mount that this one was made over.
    fn remove_covered(&self) {
        if !self.is_in_its_folder() {
            mount_point::remove_dead(&self.folder).unwrap_or_else(|it| tracing::warn!("{it:#}"));
        }
    }

    /// Takes the drive out of its folder. Files that are still open work until the process ends,
    /// and their unsaved bytes are recovered at the next start.
    pub async fn unmount(mut self) -> Result<()> {
        self.ended.cancel();
        self.volume.record.end();
        self.volume.save_all_commits().await;
        let unmount = move || match self.unmounter.take() {
            Some(mut unmounter) => unmounter.unmount(),
            None if self.is_in_its_folder() => {
                mount_point::detach(&self.folder).map(|()| self.remove_covered())
            }
            None => Ok(()),
        };
        tokio::task::spawn_blocking(unmount)
            .await?
            .context("cannot unmount the drive; remove it with `fusermount3 -uz`")
    }
}

/// The threads share one descriptor. With one each, a crash would fail the requests that they had taken.
fn config(options: &MountOptions) -> Config {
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
    config
}

fn first_terms(volume: &Volume, folder: &Path) -> Terms {
    let (protocol, offered) = volume.offer.get().expect("the session has shaken hands");
    Terms {
        folder: folder.into(),
        device: device_of(folder),
        protocol: (protocol.0, protocol.1),
        offered: offered.bits(),
        generation: 0,
        has_handover: true,
        settings_file: None,
    }
}
