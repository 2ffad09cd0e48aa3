//! The one way to recover a hub: rebuild its latest state, and append to the bucket's log.
//!
//! A restore starts from nothing but the recovery key, and an override from a replica's folder. The
//! segment that either appends takes the number that the old hub needs next, so that confirms nothing
//! more. A lone replica that is behind the bucket does only the first half.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, bail, ensure};
use rushes_format::{MachineId, Role};
use rushes_hub_api::{Enrolment, Standing};
use rushes_ledger::{self as ledger, Applicant, Member, Position, Register, Time};
use rushes_store::Logged;
use rushes_wire::{Credentials, Identity, Peer};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::access::{Access, Outage, Source};
use super::history::{History, Latest, Progress};
use super::{Manifest, RecoveryKey, Shelf, parting, released, wait_for};
use crate::replica::{Export, Rebuilt, Seat, Stopped};
use crate::service::founding::Founding;
use crate::service::{replica_folder, seat_of};
use crate::witness::Segment;

/// A log that grows in each of these is in use. One segment may land after its hub has died.
const QUIET_TIMES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(3)];
/// The hub must come back promptly with no store.
const START_PATIENCE: Duration = Duration::from_secs(1);
const GROWING: &str = "the hub's log in the bucket is growing, so a hub is at work, and this would stop \
    it for good. Stop its replicas first, or test a restore with `rushes hub restore --drill`";

/// A replica, or one to be, in reach of the bucket.
pub struct Recovery {
    id: MachineId,
    history: History,
}

/// A replica that a restore will enrol, since any of the old ones may have been revoked.
pub struct Newcomer {
    key: RecoveryKey,
    peer: Peer,
    credentials: Credentials,
}

/// A rebuilt state. Neither the log nor the replica has been changed yet.
pub struct Plan {
    id: MachineId,
    /// `None` for an override that goes on without the bucket.
    history: Option<History>,
    rebuilt: Rebuilt,
    stopped: Stopped,
    registers: Vec<Register>,
    /// The backup that it started from, if not from the replica's own disk.
    pub base: Option<Manifest>,
    /// Why confirmed changes are missing from it, unless that was asked for.
    pub loss: Option<Error>,
}

impl Newcomer {
    pub fn new(key: RecoveryKey, name: &str) -> Result<Self> {
        let id = MachineId(rand::random());
        let peer = Peer { id, role: Role::Hub, name: name.into(), office: String::new() };
        Ok(Self { credentials: key.authority()?.issue(&peer)?, key, peer })
    }

    pub fn identity(&self) -> Result<Identity> {
        Ok(Identity::new(&self.credentials)?)
    }

    pub async fn connect(&self, source: Source, progress: Progress) -> Result<Recovery> {
        let recovery = Recovery::connect(&self.identity()?, &self.key, source, progress).await?;
        recovery.backups().first().map_or(Ok(()), require_no_upgrade).map(|()| recovery)
    }

    /// Makes the folder of `founding`, in which `plan` was made, that of the hub's only replica.
    pub async fn take_over(
        self,
        plan: Plan,
        founding: Founding,
        (listen, address): (SocketAddr, String),
    ) -> Result<()> {
        let Self { key, peer: Peer { id, name, .. }, credentials } = self;
        let seat = Seat { name: name.clone(), address: address.clone(), replaces: None };
        let public_key = credentials.key.public()?.0.to_vec().into();
        let applicant = Applicant { id, name, address: Some(address.clone()), public_key };
        let enrolment = Enrolment {
            folder: founding.path().into(),
            member: spawn_blocking(|| plan.take_over(seat, Some(applicant))).await??,
            credentials,
            secrets: key.0,
            hubs: vec![address.clone()],
            listen,
            advertise: Some(address),
        };
        founding.finish(&enrolment)
    }
}

/// The newest program that is installed runs in a new folder, and would take the studio with it.
fn require_no_upgrade(newest: &Manifest) -> Result<()> {
    let first = (newest.rules == Some(rushes_ledger::Rules::Eighth)).then_some(1);
    let own = rushes_release::number();
    let earlier = newest.release.or(first).filter(|it| *it < own);
    match earlier.and_then(|it| Some((it, rushes_release::program_of(it)?))) {
        Some((release, program)) => bail!(
            "the studio ran release {release} at its last backup, and this is release {own}. Restore \
             it with {}. If it had already moved to release {own}, remove the package rushes-{release} first",
            program.display()
        ),
        // Every release must open what earlier ones stored, and this machine has no other.
        None => {
            if let Some(release) = earlier {
                tracing::warn!(
                    "the studio ran release {release} at its last backup, so a restore moves it to \
                     release {own} for good. To stay, interrupt this and install rushes-{release}"
                );
            }
            Ok(())
        }
    }
}

impl Recovery {
    async fn connect(
        identity: &Identity,
        key: &RecoveryKey,
        source: Source,
        progress: Progress,
    ) -> Result<Self> {
        let shelf = Arc::new(Shelf::new(Access::open(identity, source).await?, key)?);
        Ok(Self { id: identity.id(), history: History::read(shelf, progress).await? })
    }

    /// Every store that a stopped replica knows of.
    pub async fn stores_of(enrolment: &Enrolment) -> Result<Vec<String>> {
        let (dir, id) = (replica_folder(&enrolment.folder), enrolment.member.id);
        let roster = enrolment.last_roster();
        spawn_blocking(move || Ok(Stopped::open(&dir, id)?.stores(&roster))).await?
    }

    pub async fn of_replica(
        enrolment: &Enrolment,
        source: Source,
        progress: Progress,
    ) -> Result<Self> {
        let key = RecoveryKey(enrolment.secrets.clone());
        let recovery = Self::connect(&enrolment.identity()?, &key, source, progress).await?;
        let is_foreign = recovery.backups().is_empty() && recovery.end_of_log().await?.is_none();
        ensure!(recovery.history.log.last == 0 || !is_foreign, "that bucket is another studio's");
        Ok(recovery)
    }

    /// Newest first.
    pub fn backups(&self) -> &[Manifest] {
        &self.history.backups
    }

    pub async fn end_of_log(&self) -> Result<Option<Position>> {
        Ok(self.history.shelf.segment(self.history.log.last).await?.map(|it| it.after))
    }

    /// Whether two hubs could each take the log's next number at the same moment.
    pub fn cannot_fence(&self) -> bool {
        self.history.log.keeps_conditions == Some(false)
    }

    /// Fails if a hub is still appending.
    pub async fn require_quiet(&mut self) -> Result<()> {
        let History { shelf, log, .. } = &mut self.history;
        for time in QUIET_TIMES {
            tokio::time::sleep(time).await;
            if std::mem::replace(log, shelf.access.survey_log().await?).last == log.last {
                return Ok(());
            }
        }
        bail!(GROWING)
    }

    /// Rebuilds the latest state for the data folder `folder`.
    pub async fn plan(self, folder: &Path) -> Result<Plan> {
        let dir = replica_folder(folder);
        spawn_blocking(move || Stopped::open(&dir, self.id).and_then(|it| self.plan_for(it)))
            .await?
    }

    fn plan_for(self, stopped: Stopped) -> Result<Plan> {
        let Self { id, history } = self;
        let Latest { rebuilt, base, loss } = history.rebuild(&stopped)?;
        let registers = match history.is_released() {
            true => wait_for(released::registers(&history.shelf))?,
            false => Vec::new(),
        };
        Ok(Plan { id, history: Some(history), rebuilt, stopped, registers, base, loss })
    }
}

impl Plan {
    /// For an override that has only the replica's own disk.
    pub async fn without_bucket(enrolment: &Enrolment) -> Result<Self> {
        let (dir, id) = (replica_folder(&enrolment.folder), enrolment.member.id);
        let planning = move || {
            let stopped = Stopped::open(&dir, id)?;
            let (rebuilt, registers) = (stopped.copy_state()?, Vec::new());
            Ok(Self { id, history: None, rebuilt, stopped, registers, base: None, loss: None })
        };
        spawn_blocking(planning).await?
    }

    /// Gives up all that followed `backup`, except what took rights away. If it `keeps_latest`, that
    /// is backed up first, so that there is a way back.
    pub async fn go_back_to(self, backup: Manifest, keeps_latest: bool) -> Result<Self> {
        let going_back = move || {
            let Self { id, history, rebuilt, stopped, mut registers, loss, .. } = self;
            let history = history.expect("the backup is from a bucket");
            let latest = rebuilt.state.view();
            let mut pages = ledger::register(&latest);
            let has_parted = !ledger::knows(&latest, backup.position);
            let trail = has_parted.then(|| parting::trail(&latest));
            drop(latest);
            if keeps_latest && history.backups[0].position != rebuilt.state.view().position() {
                back_up(&history, &rebuilt, id)?;
            }
            drop(rebuilt);
            let (rebuilt, history) = (history.import(&stopped, &backup)?, Some(history));
            if let Some(trail) = trail {
                parting::spare_untouched_users(&mut pages, trail, &rebuilt.state.view());
            }
            registers.extend(pages);
            registers.extend(loss.map(|_| Register::of_unread_history()));
            Ok(Self { id, history, rebuilt, stopped, registers, base: Some(backup), loss: None })
        };
        spawn_blocking(going_back).await?
    }

    /// Those who will have less than in the backup, as a later history took it away.
    pub fn confined_users(&self) -> Vec<String> {
        parting::confined_users(&self.registers, &self.rebuilt.state.view())
    }

    pub fn position(&self) -> Position {
        self.rebuilt.state.view().position()
    }

    /// When its last change was made.
    pub fn time(&self) -> Time {
        ledger::time(&self.rebuilt.state.view())
    }

    /// Where machines look for the hub.
    pub fn hub_addresses(&self) -> Vec<String> {
        self.rebuilt.state.view().replica_addresses()
    }

    /// Makes the stopped replica of `enrolment` the only one. The others can never rejoin with their disks.
    pub async fn continue_alone(self, enrolment: &Enrolment) -> Result<()> {
        ensure!(
            self.member().is_some(),
            "this replica has been revoked, or the hub has been recovered without it; see `rushes hub restore --help`"
        );
        let seat = seat_of(enrolment)?;
        spawn_blocking(|| self.take_over(seat, None)).await?.map(drop)
    }

    fn member(&self) -> Option<Member> {
        ledger::member(&self.rebuilt.state.view(), self.id).filter(|it| it.revoked.is_none())
    }

    fn take_over(mut self, seat: Seat, applicant: Option<Applicant>) -> Result<Member> {
        let reached = self.rebuilt.state.view().bookmark().segment;
        let rank = self.history.as_ref().map_or(0, History::highest_rank);
        let mut registers = std::mem::take(&mut self.registers);
        if self.loss.is_some() || self.history.is_none() {
            registers.push(Register::of_unread_history());
        }
        self.stopped.take_over(&mut self.rebuilt, (seat, applicant), registers, rank)?;
        if let Some(history) = &self.history {
            // What does not follow on from the log's end still goes there, to stop the old hub. No
            // replay can pass it, so the new history needs a backup of its own.
            let mut needs_backup =
                reached != history.log.last || reached == 0 || self.loss.is_some();
            let backed_up = history.backups.iter().filter_map(|it| it.segment).max().unwrap_or(0);
            let end = history.log.last.max(history.log.reached);
            self.rebuilt.record(reached.max(end).max(backed_up), |segment| {
                let sealed = history.shelf.segments.seal(segment)?;
                match wait_for(history.shelf.access.append_segment(segment.number, sealed))? {
                    Logged::Written => {}
                    Logged::Gap => needs_backup = true,
                    _ => bail!(GROWING),
                }
                Ok(())
            })?;
            if needs_backup {
                back_up(history, &self.rebuilt, self.id)?;
            }
        } else if self.rebuilt.state.shown().position() != self.position() {
            // The running hub will find a gap in the log, and back itself up past that.
            self.rebuilt.record(reached, |_| Ok(()))?;
        }
        let member = self.member().context("the replica was not enrolled")?;
        self.stopped.install(self.rebuilt).map(|_| member)
    }
}

fn back_up(history: &History, rebuilt: &Rebuilt, writer: MachineId) -> Result<()> {
    rebuilt.state.flush()?;
    let view = rebuilt.state.flushed()?;
    let draft = Manifest {
        writer: Some(writer),
        taken: ledger::time(&view),
        rank: rebuilt.rank().unwrap_or(history.highest_rank()),
        hub_addresses: view.replica_addresses(),
        ..Manifest::default()
    };
    let existing = wait_for(history.shelf.list())?;
    let putting = history.shelf.put(draft, Export::of(view), (&existing, Vec::new()));
    wait_for(putting).map(drop).context("cannot back the hub up")
}

/// For a start. The only voter has no leader to bring it what the bucket has beyond its own disk.
pub async fn catch_up_if_alone(enrolment: &Enrolment) {
    let last = timeout(START_PATIENCE, last_segment_if_alone(enrolment)).await;
    let (enrolment, last) = (enrolment.clone(), last.ok().and_then(|it| it.ok()?));
    let caught_up = spawn_blocking(move || catch_up(&enrolment, last)).await;
    if let Err(error) = caught_up.map_err(Error::from).flatten() {
        tracing::warn!("this replica cannot take the bucket's history: {error:#}");
    }
}

/// Without this look, a disk that has gone back would serve old listings until its first append.
async fn last_segment_if_alone(enrolment: &Enrolment) -> Result<Option<Segment>> {
    let roster = enrolment.last_roster();
    let stores = roster.store_addresses();
    let is_alone = |it: Standing| it.voters.iter().all(|voter| voter.id == enrolment.member.id);
    if stores.is_empty() || !roster.standing.is_none_or(is_alone) {
        return Ok(None);
    }
    let access = Access::open(&enrolment.identity()?, Source::Stores(stores)).await?;
    Shelf::new(access, &RecoveryKey(enrolment.secrets.clone()))?.last_segment().await
}

fn catch_up(enrolment: &Enrolment, last: Option<Segment>) -> Result<()> {
    let (dir, id) = (replica_folder(&enrolment.folder), enrolment.member.id);
    let Some(stopped) = Stopped::open_if_short(&dir, id, last)? else { return Ok(()) };
    let stores = Source::Stores(stopped.stores(&enrolment.last_roster()));
    let recovery = wait_for(Recovery::of_replica(enrolment, stores, Box::new(|_, _| ())));
    let latest = recovery.context(Outage).and_then(|Recovery { history, .. }| {
        ensure!(history.highest_rank() <= stopped.rank(), "the hub has been recovered since");
        history.rebuild(&stopped)
    });
    if latest.as_ref().is_err_and(|error| error.is::<Outage>()) {
        stopped.forget_being_short()?;
    }
    let Latest { rebuilt, loss, .. } = latest?;
    loss.map_or(Ok(()), Err)?;
    ensure!(rebuilt.state.view().is_only_voter(id), "it is not the only voter there");
    let index = stopped.install(rebuilt)?.index;
    tracing::warn!("this disk had gone back; the bucket has brought it to position {index}");
    Ok(())
}
