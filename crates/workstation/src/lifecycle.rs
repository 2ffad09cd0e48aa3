//! Starting a workstation, with or without a hub, and stopping it.

use std::fs::{self, File, Permissions, TryLockError};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use rushes_drive::{Handover, Notice, Task};
use rushes_format::Sealer;
use rushes_hub_api::gossip::Keyring;
use rushes_hub_api::{Enrolment, HubClient};
use rushes_ledger::FileId;
use rushes_reader::Readers;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::colleagues::{self, Colleagues, Door};
use crate::commands::ShownConflicts;
use crate::follow::{self, Following};
use crate::local::{Errand, Local};
use crate::publish::archive::{self, Archive};
use crate::publish::{self, Publisher};
use crate::scopes::{self, Scopes};
use crate::{Parts, Workstation, control, desktop, neighbours, network, report, space, submit};

/// In the data folder. The process that is using the folder holds it locked.
pub const LOCK_FILE: &str = "lock";

/// A process that was killed has it until it has ended, and so has a child that it was just starting.
const MAX_WAIT_FOR_LOCK: Duration = Duration::from_secs(2);
const LOCK_CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// At a clean stop, the last small saves get this long to reach the hub. The rest stay queued.
const LAST_SAVES_TIMEOUT: Duration = Duration::from_secs(2);
const LAST_SAVES_CHECK_INTERVAL: Duration = Duration::from_millis(10);

pub struct Config {
    pub enrolment: Enrolment,
    /// Absolute, with no symlinks. Empty for a machine with no mount.
    pub mount: PathBuf,
    pub cache_bytes: u64,
    pub cache_folder: PathBuf,
    /// This machine's share of its office's copies. By default it follows the cache's size.
    pub weight: Option<u32>,
    /// The name of its switch. By default the office learns who is near.
    pub switch: Option<String>,
    /// The name of the computer that it runs on, which a virtual machine cannot find out.
    pub computer: Option<String>,
    pub auto_warm: bool,
    pub list_ahead: bool,
    pub wait_for_hub: crate::WaitForHub,
    pub drive: rushes_drive::Settings,
    pub swarm: rushes_swarm::Settings,
    /// What the last process has handed over.
    pub carried: Vec<crate::CarriedDraft>,
    pub handover: Handover,
}

impl Workstation {
    /// Recovers whatever the last run left, and returns without waiting for the network.
    /// `prepare` sees the drive as that run left it, before anything is sent or heard.
    pub async fn start(config: Config, prepare: impl AsyncFnOnce(&Self)) -> anyhow::Result<Self> {
        let config = crate::ephemeral::confine(config);
        let enrolment = &config.enrolment;
        let data = enrolment.folder.canonicalize()?;
        let closes_wait = config.wait_for_hub > crate::WaitForHub::Off;
        let is_ephemeral = enrolment.member.ephemeral.is_some();
        let settings = rushes_drive::Settings { closes_wait, is_ephemeral, ..config.drive.clone() };
        let (data_lock, local, tasks, archive) =
            recover(enrolment, &data, settings, (&config.carried, &config.handover))?;
        if let Some(owner) = crate::revoked::other_user(&local, enrolment) {
            local.close();
            anyhow::bail!(
                "{} holds {owner}'s saves, and has since joined for another user. Revoke {}, join \
                 again with `rushes invite --user {owner}`, mount it and run `rushes sync`. For anyone \
                 else, name a new folder with --data",
                data.display(),
                enrolment.member.name
            );
        }

        let secret =
            enrolment.secrets.studio.clone().context("the enrolment has no studio secret")?;
        let identity = enrolment.identity()?;
        let hub = HubClient::for_node(enrolment, &identity);
        let feed = hub.follow(local.peek(|drive| drive.position()));
        let keyring = tokio::sync::watch::Sender::new(Keyring::of(&hub.roster().borrow()));
        let door = Door::default();
        let (swarm, stores) =
            network::join_swarm(&config, identity.clone(), keyring.subscribe(), &door)?;
        let control_socket = data.join(control::SOCKET_NAME);
        let listener = control::server::bind(&control_socket)
            .with_context(|| format!("cannot listen on {}", control_socket.display()))?;

        let watched_hub = hub.clone();
        let hub_lost_at = Box::new(move || watched_hub.offline_since());
        let (small_reads, small_read_receiver) = mpsc::channel(neighbours::MAX_WAITING_READS);
        let parts = Arc::new(Parts {
            member: enrolment.member.clone(),
            mount: config.mount.clone(),
            gate: crate::holds::gate::Gate::new(&data),
            data,
            control_socket,
            shown_conflicts: ShownConflicts::load(&local.journal)?,
            colleagues: Colleagues::load(&local.journal, identity.clone())?,
            shown_versions: Default::default(),
            to_release: Default::default(),
            local,
            hub,
            following: Following::new(&feed),
            waiting: crate::waiting::Waiting::new(config.wait_for_hub),
            readers: Readers::new(swarm.clone(), hub_lost_at),
            swarm,
            small_reads,
            publisher: Publisher::new(Sealer::new(secret)),
            archive,
            scopes: Scopes::new(config.auto_warm, config.list_ahead),
            knows_its_fate: Default::default(),
            other_release: Default::default(),
            stopped: Default::default(),
            _data_lock: data_lock,
        });
        complete_checksums(&parts);
        prepare(&Self(parts.clone())).await;
        crate::revoked::start(&parts, enrolment).await;
        let (notices, notice_receiver) = mpsc::channel(desktop::MAX_WAITING_NOTICES);
        scopes::start(&parts)?;
        colleagues::start(&parts, &door);
        parts.spawn(run_tasks(parts.clone(), tasks, notices));
        parts.spawn(follow::run(parts.clone(), feed));
        parts.spawn(neighbours::run(parts.clone(), small_read_receiver));
        parts.spawn(submit::run(parts.clone(), (enrolment.clone(), identity.clone())));
        parts.spawn(follow::watch_enrolment(parts.clone()));
        parts.spawn(publish::early::run(parts.clone()));
        parts.spawn(publish::freeing::run(parts.clone()));
        parts.spawn(publish::blockless::run(parts.clone()));
        parts.spawn(crate::holds::run(parts.clone()));
        parts.spawn(crate::tokens::run(parts.clone()));
        parts.spawn(archive::run(parts.clone()));
        parts.spawn(publish::setbacks::run(parts.clone()));
        parts.spawn(network::follow_roster(parts.clone(), stores));
        parts.spawn(network::follow_address(parts.clone(), enrolment.clone()));
        parts.spawn(crate::gossip_key::follow(parts.clone(), enrolment.clone(), identity, keyring));
        parts.spawn(crate::waiting::run(parts.clone()));
        parts.spawn(crate::other_release::watch(parts.clone(), enrolment.clone()));
        parts.spawn(report::run(parts.clone()));
        parts.spawn(space::run(parts.clone()));
        parts.spawn(desktop::run(notice_receiver));
        parts.spawn(control::server::serve(parts.clone(), listener));
        let timed = parts.clone();
        parts.spawn(async move { timed.local.run_timers().await });
        Ok(Self(parts))
    }

    /// Hands this machine's unarchived blocks over, leaves the office and closes the journal.
    pub async fn stop(&self) {
        let Parts { local, swarm, .. } = &*self.0;
        local.with_drive(|drive, _| drive.end_waits());
        let mark = local.with_drive(|drive, now| drive.hurry(now, FileId::ROOT));
        let last_saves = async {
            while self.0.hub.is_online()
                && local.peek(|drive| drive.progress(FileId::ROOT, mark)) == Ok(false)
            {
                sleep(LAST_SAVES_CHECK_INTERVAL).await;
            }
        };
        let _ = timeout(LAST_SAVES_TIMEOUT, last_saves).await;
        crate::tokens::raise(&self.0).await;
        self.0.stopped.cancel();
        self.0.publisher.cancel_all();
        report::last(&self.0).await;
        self.0.scopes.stop();
        swarm.shut_down().await;
        local.close();
        let _ = fs::remove_file(&self.0.control_socket);
        let queued = local.peek(|drive| drive.status(FileId::ROOT).queued);
        tracing::info!(queued, "stopped");
    }
}

/// Takes the data folder over from the last run, however that ended.
pub(crate) fn recover(
    enrolment: &Enrolment,
    data: &Path,
    settings: rushes_drive::Settings,
    (carried, handover): (&[crate::CarriedDraft], &Handover),
) -> anyhow::Result<(File, Local, mpsc::UnboundedReceiver<Errand>, Archive)> {
    let data_lock = lock_data_folder(data)?;
    let (local, errands) = Local::open(data, enrolment.member.id, settings)?;
    let archive = Archive::load(&local.journal)?;
    local.with_drive(|drive, now| drive.take_over(now, handover));
    carried.iter().for_each(|it| local.take_up(it));
    local
        .finish_recovery(&archive.snapshots())
        .with_context(|| format!("cannot recover the saves in {}", data.display()))?;
    local.with_drive(|drive, _| drive.keep_shells_files(handover));
    local.with_drive(|drive, now| drive.resume_leases(now, handover));
    Ok((data_lock, local, errands, archive))
}

/// Call it before any new save is made: it is for those that the last run left.
fn complete_checksums(parts: &Arc<Parts>) {
    let (saves, parts) = (parts.local.staged.spooled_snapshots(), parts.clone());
    std::thread::spawn(move || {
        for id in saves {
            if let Err(error) = parts.local.staged.complete_checksums(id) {
                tracing::debug!(%error, "a recovered save has gone, or cannot be read");
            }
        }
    });
}

/// Makes the folder private, and this process its only user until the file is dropped.
pub(crate) fn lock_data_folder(data: &Path) -> anyhow::Result<File> {
    let open = || {
        fs::set_permissions(data, Permissions::from_mode(0o700))?;
        File::options().write(true).create(true).truncate(false).open(data.join(LOCK_FILE))
    };
    let lock =
        open().with_context(|| format!("cannot use {}; run this as its owner", data.display()))?;
    let began = Instant::now();
    while matches!(lock.try_lock(), Err(TryLockError::WouldBlock))
        && began.elapsed() < MAX_WAIT_FOR_LOCK
    {
        std::thread::sleep(LOCK_CHECK_INTERVAL);
    }
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!(
                "another Rushes process is using {}; stop it, or name another folder with --data",
                data.display()
            )
        }
        locked => locked.map(|()| lock).with_context(|| format!("cannot lock {}", data.display())),
    }
}

/// Starts what the drive asks for, in the order asked.
async fn run_tasks(
    parts: Arc<Parts>,
    mut tasks: mpsc::UnboundedReceiver<Errand>,
    notices: mpsc::Sender<Notice>,
) {
    while let Some(errand) = tasks.recv().await {
        let Errand::Start(task) = errand else { continue };
        match task {
            Task::CatchUp(position) => parts.following.reach(position),
            Task::List(folder) => parts.following.list(folder),
            Task::Locate(file) => parts.spawn(follow::locate(parts.clone(), file)),
            Task::ListFrozen(id, folder) => {
                parts.spawn(crate::commands::snapshots::list_for_drive(parts.clone(), id, folder))
            }
            Task::Unwatch(folder) => parts.following.unwatch(folder),
            Task::Publish { source, size } => publish::start(&parts, source, size),
            Task::Committed { file, content, is_checkpoint } => {
                archive::note_committed(&parts, file, content, is_checkpoint);
                parts.scopes.note_commit();
            }
            Task::DropSnapshot(id) => {
                parts.publisher.cancel(id);
                archive::release(&parts, id);
            }
            Task::AskColleague { asked, question } => {
                parts.spawn(colleagues::locks::ask(parts.clone(), asked, question))
            }
            Task::AskDesk { desk, number, question } => {
                parts.spawn(colleagues::desks::ask(parts.clone(), desk, number, question))
            }
            Task::Notify(notice) => {
                tracing::info!("{} {}", notice.path, notice.text);
                let _ = notices.try_send(notice);
            }
            Task::Invalidate(_) | Task::Changed(_) | Task::DropDraft(_) | Task::Answer { .. } => {
                unreachable!("`Local` does these at once")
            }
        }
    }
}
