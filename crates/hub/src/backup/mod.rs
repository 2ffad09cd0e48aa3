//! Backups of the hub, kept in the store.
//!
//! The hub holds the only keys to the blocks, so without it the store is noise. The leader
//! therefore exports its whole state whenever it has changed, sealed under the [`RecoveryKey`].
//! The log follows between backups, and workstations resubmit what was committed after that.

mod catching_up;
mod key;
mod registers;
mod restore;
mod schedule;
mod shelf;
mod shipping;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::Role;
use rushes_hub_api::{BackupStatus, Enrolment, Secrets};
use rushes_ledger::{Member, Position, Time, knows, loss_noted_at, members};
use rushes_store::{Reach, StoreClient};
use rushes_wire::{Connection, Expect, Identity, Priority, Protocol, Server};
use tokio::sync::watch;

pub use catching_up::{catch_up_if_alone, catch_up_to_override};
pub use key::RecoveryKey;
pub use restore::{Recovery, Restored, Source};
use schedule::{CHECK_INTERVAL, Covered};
pub use shelf::Manifest;
use shelf::{Access, Shelf};
use shipping::Shipping;

use crate::replica::{Replica, store_addresses};

const RETRY_INTERVAL: Duration = Duration::from_secs(10);
const STORE_CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const FOLLOWER_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// How long an answer to an admin waits for the bucket.
const PATIENCE: Duration = Duration::from_secs(3);
const NOT_FOLLOWED: &str = "no store has attached to this hub since it was restored or overridden";
const NO_STORE: &str = "the studio has no store; join one with `rushes invite --role store`";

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
    registering: tokio::sync::Mutex<()>,
    shipping: Shipping,
    has_compared: AtomicBool,
    status: Mutex<BackupStatus>,
}

impl Backups {
    pub fn new(replica: Replica, identity: Identity, secrets: Secrets) -> Arc<Self> {
        let key = RecoveryKey(secrets);
        Arc::new(Self {
            replica,
            identity,
            key,
            one_at_a_time: Default::default(),
            registering: Default::default(),
            shipping: Shipping::default(),
            has_compared: AtomicBool::default(),
            status: Mutex::default(),
        })
    }

    pub fn add_to(self: &Arc<Self>, server: Server) -> Server {
        let backups = self.clone();
        server.serve::<BackupProtocol, _>(move |_, _, responder| {
            let backups = backups.clone();
            async move { responder.finish(backups.back_up().await, Bytes::new(), Priority::Waiting) }
        })
    }

    pub fn status(&self) -> BackupStatus {
        let status = self.status.lock().clone();
        let failure = status.failure.or_else(|| self.shipping.failure());
        BackupStatus { failure, is_log_behind: self.shipping.is_behind(), ..status }
    }

    pub async fn run(self: Arc<Self>) {
        let mut covered: Option<Covered> = None;
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let Some(view) = self.replica.view().ok().filter(|_| self.replica.is_leader()) else {
                continue;
            };
            // A failure is tried again even if nothing has changed, so that its report ends.
            covered = covered.filter(|_| self.status.lock().failure.is_none());
            let position = view.position();
            if covered
                .as_ref()
                .is_some_and(|last| last.position == position || Instant::now() < last.rested_at())
            {
                continue;
            }
            let members = members(&view);
            drop(view);
            let can_wait =
                |last: &Covered| last.members == members && Instant::now() < last.due_at();
            if store_addresses(&members).is_empty() {
                self.status.lock().failure = Some(NO_STORE.into());
                continue;
            }
            if covered.as_ref().is_some_and(can_wait) {
                continue;
            }
            let began = Instant::now();
            match self.back_up().await {
                Ok(Manifest { position, bytes, .. }) => {
                    let finished = Instant::now();
                    covered = Some(Covered { position, members, began, finished, bytes });
                }
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }

    async fn back_up(&self) -> Result<Manifest, String> {
        let _one_at_a_time = self.one_at_a_time.lock().await;
        let began = Instant::now();
        let outcome = self.write_backup().await.map_err(|error| format!("{error:#}"));
        let mut status = self.status.lock();
        let previous = std::mem::replace(&mut status.failure, outcome.clone().err());
        match &outcome {
            Ok(manifest) => {
                (status.newest, status.covered) = (Some(manifest.taken), manifest.position);
                self.shipping.note_level(manifest.position, began);
                metrics::gauge!("rushes_hub_last_backup_timestamp_seconds")
                    .set(manifest.taken.0 as f64 / 1e3);
                tracing::debug!("backup {} took {} bytes", manifest.number, manifest.bytes);
            }
            Err(cause) if previous.as_ref() != Some(cause) => {
                tracing::warn!("the hub is not being backed up: {cause}")
            }
            Err(_) => {}
        }
        outcome
    }

    async fn write_backup(&self) -> Result<Manifest> {
        let stores = store_addresses(&members(&self.replica.catch_up().await?));
        ensure!(!stores.is_empty(), NO_STORE);
        let shelf = self.shelf_at(stores.clone()).await?;
        // Replicas that were given up, or a restore that is only a drill, must not bury the real backups.
        let followed = async {
            while !self.replica.is_followed_by(&stores).await {
                tokio::time::sleep(FOLLOWER_CHECK_INTERVAL).await;
            }
        };
        let followed = tokio::time::timeout(STORE_CONNECT_TIMEOUT, followed).await;
        ensure!(followed.is_ok(), NOT_FOLLOWED);
        // The bucket may have lost it, and its older backups need it.
        self.update_register(PATIENCE).await;
        let mut existing = shelf.list_to_follow().await?;
        self.status.lock().newest = existing.first().map(|newest| newest.taken);
        // After the listing, so that this backup has all that those do, and knows their writers.
        let view = self.replica.catch_up().await?;
        let (me, taken) = (self.identity.id(), Time(self.replica.now_ms()));
        let (members, number) = (members(&view), existing.first().map_or(1, |it| it.number + 1));
        let stranded =
            shelf::take_stranded(&mut existing, |it| knows(&view, it), loss_noted_at(&view), taken);
        drop(view);
        for old in shelf::surplus(&existing) {
            let is_writer = |it: &Member| Some(it.id) == old.writer && it.revoked.is_none();
            let is_abandoned = !members.iter().any(is_writer);
            if is_abandoned || old.writer == Some(me) {
                shelf.retire(old, is_abandoned).await?;
            }
        }
        let mut manifest = Manifest {
            number,
            writer: Some(me),
            slot: shelf.free_slot(&existing, stranded, me, taken).await?,
            attempt: rand::random(),
            taken,
            position: Position::default(),
            rank: self.replica.standing().map_or(0, |standing| standing.rank),
            parts: 0,
            bytes: 0,
            hub_addresses: self
                .replica
                .status()
                .replicas
                .into_iter()
                .map(|it| it.address)
                .collect(),
        };

        let mut export = self.replica.export().await?;
        manifest.position = export.position;
        while let Some(part) = export.chunks.recv().await {
            shelf.put_part(&mut manifest, &part?).await?;
        }
        shelf.finish(&manifest).await?;
        Ok(manifest)
    }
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

async fn open_shelf(identity: &Identity, stores: Vec<String>, key: &RecoveryKey) -> Result<Shelf> {
    let unreachable = format!("cannot reach a store of this studio at {}", stores.join(" or "));
    let store = StoreClient::start(identity.clone(), watch::channel(stores).1);
    let mut reach = store.reach();
    let connected = reach.wait_for(|reach| *reach == Reach::Reachable);
    ensure!(tokio::time::timeout(STORE_CONNECT_TIMEOUT, connected).await.is_ok(), unreachable);
    Shelf::new(Access::Store(store), key)
}
