//! Backups of the hub, kept in the store.
//!
//! The hub holds the only keys to the blocks, so without it the store is noise. The bucket has the
//! hub's log, and about once a day the leader adds its whole state, sealed under the [`RecoveryKey`].
//! A backup and the log after it have everything that was ever confirmed.

mod access;
mod history;
mod key;
mod parting;
mod released;
mod restore;
mod schedule;
mod shelf;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::Role;
use rushes_hub_api::{BackupStatus, Enrolment, Secrets};
use rushes_ledger::rows::Rows;
use rushes_ledger::{self as ledger, Action, Command, Reply, Time, knows, members};
use rushes_wire::{Connection, Expect, Identity, Priority, Protocol, Server};

pub use access::Source;
use access::{Access, STORE_CONNECT_TIMEOUT};
pub use history::Progress;
pub(crate) use key::Cipher;
pub use key::RecoveryKey;
pub use restore::{Newcomer, Plan, Recovery, catch_up_if_alone};
pub use shelf::Manifest;
use shelf::Shelf;

use crate::replica::{Replica, View};
pub use crate::service::founding::Founding;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// How often the leader lists the backups, in case one has gone, and trims the log.
const REVIEW_INTERVAL: Duration = Duration::from_secs(60 * 60);
const FOLLOWER_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const NOT_FOLLOWED: &str = "no store has attached to this hub since it was restored or overridden";
const NO_STORE: &str = "the studio has no store; join one with `rushes invite --role store`";
const OUTDATED: &str = "the bucket has a later history than this replica's";

/// Asks a replica to back up now.
struct BackupProtocol;

impl Protocol for BackupProtocol {
    const NAME: &'static str = "rushes-backup/1";
    const MAX_PAYLOAD_BYTES: usize = 0;
    const CALLERS: &'static [Role] = &[Role::Hub];

    type Request = ();
    type Response = Result<Manifest, String>;
}

pub struct Backups {
    replica: Replica,
    identity: Identity,
    key: RecoveryKey,
    one_at_a_time: tokio::sync::Mutex<()>,
    /// As this replica last saw them, newest first.
    listed: Mutex<Vec<Manifest>>,
    status: Mutex<BackupStatus>,
    /// The last backup failed, and only another ends that report.
    is_owed: AtomicBool,
}

impl Backups {
    pub fn new(replica: Replica, identity: Identity, secrets: Secrets) -> Arc<Self> {
        let key = RecoveryKey(secrets);
        Arc::new(Self {
            replica,
            identity,
            key,
            one_at_a_time: Default::default(),
            listed: Mutex::default(),
            status: Mutex::default(),
            is_owed: AtomicBool::new(false),
        })
    }

    pub fn add_to(self: &Arc<Self>, server: Server) -> Server {
        let backups = self.clone();
        server.serve::<BackupProtocol, _>(move |_, _, responder| {
            let backups = backups.clone();
            async move {
                let outcome = match backups.replica.catch_up().await.map(drop) {
                    Ok(()) => backups.back_up().await,
                    Err(unavailable) => Err(unavailable.to_string()),
                };
                responder.finish(outcome, Bytes::new(), Priority::Waiting)
            }
        })
    }

    pub fn status(&self) -> BackupStatus {
        let (purged_at, listed) = (last_purge(&self.replica.local_view()), self.listed.lock());
        let newest = listed.first().map(|newest| newest.taken);
        let oldest = listed.iter().map(|it| it.position.index).min().unwrap_or(0);
        drop(listed);
        BackupStatus { newest, has_purged_rows: oldest < purged_at, ..self.status.lock().clone() }
    }

    /// A restore needs every segment after this one. Only the leader knows, once it has asked.
    pub fn newest_segment(&self) -> Option<u64> {
        self.listed.lock().first()?.segment
    }

    pub async fn run(self: Arc<Self>) {
        let mut reviewed = None;
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if !self.replica.is_leader() || self.replica.view().is_err() {
                reviewed = None;
            } else if self.replica.store_addresses().is_empty() {
                self.status.lock().failure = Some(NO_STORE.into());
            } else if self.keep_up(&mut reviewed).await.is_err() {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// `reviewed` says when this leader last did that, and in which of the bucket's epochs.
    async fn keep_up(&self, reviewed: &mut Option<(Instant, u64)>) -> Result<(), String> {
        let epoch = ledger::bucket_record(&self.replica.local_view()).epoch;
        if reviewed.is_none_or(|(at, then)| then != epoch || at.elapsed() >= REVIEW_INTERVAL) {
            let outcome = self.review().await;
            if outcome.is_err() || !self.is_owed.load(Relaxed) {
                self.report(outcome)?;
            }
            *reviewed = Some((Instant::now(), epoch));
        }
        // A failure is tried again even if nothing has changed, so that its report ends.
        if self.is_due() || self.status.lock().failure.is_some() {
            self.back_up().await?;
        }
        let outcome = self.erase_purged().await.map_err(|error| format!("{error:#}"));
        self.status.lock().erasing_failure = outcome.clone().err();
        outcome
            .inspect_err(|cause| tracing::warn!("old backups still have a purged project: {cause}"))
    }

    /// Once enough backups are from after the last purge, destroys those from before them.
    async fn erase_purged(&self) -> Result<()> {
        let _one_at_a_time = self.one_at_a_time.lock().await;
        let (own, rank) = (self.own_backups(), self.rank());
        let first = own.iter().map(|it| it.number).min().unwrap_or(0);
        let is_older = |it: &Manifest| it.number < first && it.rank <= rank;
        let purged_at = last_purge(&self.replica.local_view());
        let has_it = |it: &Manifest| is_older(it) && it.position.index < purged_at;
        if own.len() >= schedule::MIN_BACKUPS && self.listed.lock().iter().any(has_it) {
            let shelf = self.open_shelf().await?;
            let (older, kept): (Vec<_>, Vec<_>) = shelf
                .list_whole(Time(self.replica.now_ms()))
                .await?
                .into_iter()
                .partition(is_older);
            ensure!(
                own[..schedule::MIN_BACKUPS].iter().all(|it| kept.contains(it)),
                "a new backup has gone"
            );
            shelf.erase(&older, &kept).await?;
            self.note(kept);
        }
        Ok(())
    }

    fn is_due(&self) -> bool {
        let (own, segment) = (self.own_backups(), self.replica.local_view().bookmark().segment);
        schedule::is_due(&Vec::from_iter(&own), segment, Time(self.replica.now_ms()))
    }

    /// Those of this generation and history, since the last purge.
    fn own_backups(&self) -> Vec<Manifest> {
        let (view, rank, listed) =
            (self.replica.local_view(), self.rank(), self.listed.lock().clone());
        let is_own =
            |it: &Manifest| it.segment.is_some() && it.rank == rank && knows(&view, it.position);
        listed
            .into_iter()
            .filter(|it| is_own(it) && it.position.index >= last_purge(&view))
            .collect()
    }

    async fn review(&self) -> Result<()> {
        let shelf = self.open_shelf().await?;
        self.heed_released_registers(&shelf).await?;
        let keeps_conditions = shelf.access.survey_log().await?.keeps_conditions;
        self.status.lock().cannot_fence = keeps_conditions == Some(false);
        let mut existing = shelf.list_whole(Time(self.replica.now_ms())).await?;
        self.note(existing.clone());
        self.take_stranded(&mut existing, &self.replica.local_view());
        let surplus = shelf::surplus(&existing);
        let kept = existing.iter().filter(|it| !surplus.contains(it));
        let oldest = kept.filter_map(|it| it.segment).min().unwrap_or(0);
        if let Err(error) = shelf.access.trim_log(oldest).await {
            tracing::warn!("the hub's old log stays in the bucket: {error:#}");
        }
        Ok(())
    }

    /// For a hub that 01544c6b overrode, and that was upgraded before it reached a store.
    async fn heed_released_registers(&self, shelf: &Shelf) -> Result<()> {
        if !ledger::awaits_registers(&self.replica.local_view()) {
            return Ok(());
        }
        let registers = released::registers(shelf).await?.into_iter();
        for action in registers.map(Action::Heed).chain([Action::StopAwaitingRegisters]) {
            let command = Command::Manage { actor: self.identity.id().into(), action };
            if let (_, Reply::Refused(refusal)) = self.replica.propose(command).await? {
                bail!(refusal);
            }
        }
        Ok(())
    }

    /// Backs up what this replica shows. It waits for no commit, so the gate may wait for it.
    pub(crate) async fn back_up(&self) -> Result<Manifest, String> {
        let _one_at_a_time = self.one_at_a_time.lock().await;
        let outcome = self.write_backup().await;
        self.is_owed.store(outcome.is_err(), Relaxed);
        self.report(outcome)
    }

    fn report<T>(&self, outcome: Result<T>) -> Result<T, String> {
        let outcome = outcome.map_err(|error| format!("{error:#}"));
        let failure = outcome.as_ref().err();
        let previous = std::mem::replace(&mut self.status.lock().failure, failure.cloned());
        if let Some(cause) = failure.filter(|it| previous.as_ref() != Some(it)) {
            tracing::warn!("the hub is not being backed up: {cause}");
        }
        outcome
    }

    fn note(&self, listed: Vec<Manifest>) {
        if let Some(newest) = listed.first() {
            metrics::gauge!("rushes_hub_last_backup_timestamp_seconds")
                .set(newest.taken.0 as f64 / 1e3);
        }
        *self.listed.lock() = listed;
    }

    async fn write_backup(&self) -> Result<Manifest> {
        let shelf = self.open_shelf().await?;
        // Replicas that were given up must not bury the real backups.
        let followed = async {
            while !self.replica.is_followed_by(&self.replica.store_addresses()).await {
                tokio::time::sleep(FOLLOWER_CHECK_INTERVAL).await;
            }
        };
        let followed = tokio::time::timeout(STORE_CONNECT_TIMEOUT, followed).await;
        ensure!(followed.is_ok(), NOT_FOLLOWED);
        let (mut existing, export) =
            (shelf.list_whole(Time(self.replica.now_ms())).await?, self.replica.export().await?);
        let (rank, next) = (self.rank(), shelf.segment(export.segment + 1).await?);
        ensure!(next.is_none_or(|it| it.before == export.position), OUTDATED);
        ensure!(existing.iter().all(|it| it.segment.is_none() || it.rank <= rank), OUTDATED);

        let (me, view) = (self.identity.id(), self.replica.local_view());
        let (members, stranded) = (members(&view), self.take_stranded(&mut existing, &view));
        let draft = Manifest {
            writer: Some(me),
            taken: Time(self.replica.now_ms()),
            rank,
            hub_addresses: view.replica_addresses(),
            ..Manifest::default()
        };
        drop(view);
        let idle = members.iter().filter(|it| it.id == me || it.revoked.is_some());
        let idle = Vec::from_iter(idle.map(|it| it.id));
        let tidying = async {
            for old in shelf::surplus(&existing) {
                shelf.retire(old).await?;
            }
            shelf.sweep(&idle).await
        };
        if let Err(error) = tidying.await {
            tracing::warn!("old backups stay in the bucket: {error:#}");
        }
        let manifest = shelf.put(draft, export, (&existing, stranded)).await?;
        tracing::debug!("backup {} took {} bytes", manifest.number, manifest.bytes);
        self.note([vec![manifest.clone()], existing].concat());
        Ok(manifest)
    }

    fn take_stranded(&self, existing: &mut Vec<Manifest>, view: &View) -> Vec<Manifest> {
        let (lost_at, now) = (ledger::loss_noted_at(view), Time(self.replica.now_ms()));
        shelf::take_stranded(existing, |it| knows(view, it), lost_at, now)
    }

    pub(crate) async fn last_segment_at(
        &self,
        store: &str,
    ) -> Result<Option<crate::witness::Segment>> {
        let access = Access::open(&self.identity, Source::Stores(vec![store.into()])).await?;
        Shelf::new(access, &self.key)?.last_segment().await
    }

    async fn open_shelf(&self) -> Result<Shelf> {
        ensure!(!self.replica.store_addresses().is_empty(), NO_STORE);
        Shelf::new(
            Access::open(&self.identity, Source::Stores(self.replica.store_addresses())).await?,
            &self.key,
        )
    }

    fn rank(&self) -> u64 {
        self.replica.standing().map_or(0, |standing| standing.rank)
    }
}

fn last_purge(view: &View) -> u64 {
    view.row(ledger::keys::LAST_PURGE).unwrap_or(0)
}

/// Has the running replica of this enrolment back up everything that is committed.
pub async fn back_up_now(enrolment: &Enrolment) -> Result<Manifest> {
    let (address, identity) = (enrolment.advertised_address().await?, enrolment.identity()?);
    let replica =
        Connection::<BackupProtocol>::connect(&*address, &identity, Expect::Machine(identity.id()))
            .await
            .context("this folder's replica must be running; start it with `rushes hub run`")?;
    let outcome = replica.ask((), Bytes::new(), Priority::Waiting).await?.head;
    outcome.map_err(|cause| anyhow!("cannot back up the hub: {cause}"))
}

/// For a thread that may block, as one that builds a state does.
fn wait_for<T>(request: impl Future<Output = T>) -> T {
    tokio::runtime::Handle::current().block_on(request)
}
