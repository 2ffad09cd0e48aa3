//! The server that workstations, stores and administrators talk to.
//!
//! It decides nothing that lasts. It names the sender from its certificate, checks receipts, and
//! hands the rest to the ledger through the replica. What it keeps (subscriptions, who is
//! attached, their reports) is in memory, and clients bring it back after a crash.

mod activity;
mod archiving;
mod chores;
mod colleagues;
mod copies;
mod credentials;
mod directory;
mod fanout;
mod feed;
pub(crate) mod founding;
mod gauges;
mod lost_members;
pub(crate) mod node;
mod requests;
mod sign_in;
mod unknown_stores;
mod unrecorded;
mod unvouched;

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::FutureExt;
use rushes_format::{MachineId, ReceiptKey};
use rushes_hub_api::fate::FateProtocol;
use rushes_hub_api::join::JoinProtocol;
use rushes_hub_api::protocol::{HubProtocol, Reply, Request, pack};
use rushes_hub_api::release::ReleaseProtocol;
use rushes_hub_api::{HubError, Secrets};
use rushes_ledger::News;
use rushes_wire::{Authority, Identity, Priority, Responder, Server};
use tokio::sync::Semaphore;
use tokio::sync::broadcast::error::RecvError;

use self::directory::Directory;
use self::fanout::Fanout;
use self::feed::Feeds;
pub use self::node::{Hub, found_studio, replica_folder, seat_of};
use self::sign_in::OpenCodes;
use crate::backup::Backups;
use crate::replica::{Replica, Unavailable, View};

/// Reads may wait for the disk, so each takes a thread. Further ones queue.
const MAX_CONCURRENT_READS: usize = 32;

/// Strangers can apply to join, and each application costs a round among the replicas.
const MAX_CONCURRENT_APPLICATIONS: usize = 256;

struct Service {
    id: MachineId,
    replica: Replica,
    backups: Arc<Backups>,
    secrets: Secrets,
    authority: Authority,
    receipts: ReceiptKey,
    /// Not `receipts`, which stores have too.
    revocations: ReceiptKey,
    directory: Directory,
    fanout: Fanout,
    feeds: Feeds,
    codes: OpenCodes,
    /// Stores that are not enrolled, and have no history that this replica lacks.
    heard_out: parking_lot::Mutex<std::collections::BTreeSet<MachineId>>,
    in_doubt: unvouched::InDoubt,
    read_slots: Semaphore,
    application_slots: Semaphore,
}

impl Service {
    fn new(
        replica: Replica,
        backups: Arc<Backups>,
        identity: &Identity,
        secrets: &Secrets,
    ) -> Result<Arc<Self>> {
        let lacking = "this enrolment lacks a hub's keys; join with `rushes invite --role hub`";
        let view = replica.local_view();
        let authority = secrets.authority.clone().context(lacking)?;
        let directory = Directory::new(identity.clone(), authority.derive_key("rushes gossip 1"));
        directory.reload(&replica.applied_view());
        Ok(Arc::new(Self {
            id: identity.id(),
            secrets: secrets.clone(),
            revocations: ReceiptKey(authority.derive_key("rushes revocations 1")),
            authority,
            receipts: secrets.receipts.clone().context(lacking)?,
            directory,
            fanout: Fanout::new(view.position()),
            feeds: Feeds::default(),
            codes: OpenCodes::default(),
            heard_out: Default::default(),
            in_doubt: Default::default(),
            read_slots: Semaphore::new(MAX_CONCURRENT_READS),
            application_slots: Semaphore::new(MAX_CONCURRENT_APPLICATIONS),
            replica,
            backups,
        }))
    }

    fn add_to(self: &Arc<Self>, server: Server) -> Server {
        let (service, doorman) = (self.clone(), self.clone());
        let (clerk, crier) = (self.clone(), self.clone());
        server
            .serve::<HubProtocol, _>(move |peer, message, responder| {
                let service = service.clone();
                // Orders for a feed are queued before this closure returns, to keep their order.
                match message.head {
                    Request::Follow { feed, after, folders, unlisted, reset } => {
                        let follower =
                            feed::Follower::open(service, peer.id, feed, unlisted, responder);
                        follower.run(after, folders, reset).boxed()
                    }
                    Request::Steer { feed, order } => {
                        service.feeds.steer(peer.id, feed, order);
                        async {}.boxed()
                    }
                    request => {
                        async move { service.handle(&peer, request, responder).await }.boxed()
                    }
                }
            })
            .serve_at_once::<ReleaseProtocol>(move |peer, message, responder| {
                crier.directory.record_releases(&peer, message.head);
                let serves =
                    crier.replica.is_leader() && crier.replica.status().waiting_for.is_none();
                let release = serves.then(rushes_release::number);
                responder.finish(release, bytes::Bytes::new(), Priority::Waiting);
            })
            .serve_applicants::<FateProtocol, _>(move |message, responder| {
                responder.finish(
                    clerk.revoked_at(message.head),
                    bytes::Bytes::new(),
                    Priority::Waiting,
                );
                async {}
            })
            .serve_applicants::<JoinProtocol, _>(move |message, responder| {
                let doorman = doorman.clone();
                async move {
                    doorman.await_first_store(&message.head).await;
                    let admission = match doorman.require_vouched_to_admit(&message.head) {
                        Ok(()) => doorman.admit(MachineId(rand::random()), message.head).await,
                        Err(reason) => Err(reason),
                    };
                    responder.finish(admission, bytes::Bytes::new(), Priority::Waiting);
                }
            })
    }

    /// Keeps the directory and the feeds in step with the replica.
    async fn run(self: Arc<Self>, identity: Identity) {
        tokio::join!(
            self.relay_changes(),
            self.relay_early_news(),
            self.directory.keep_beacon_lit(&self.replica),
            self.keep_colleagues_listed(),
            self.do_chores(identity.id()),
            self.keep_gauges(identity.id()),
            self.notice_archived(&identity)
        );
    }

    async fn relay_changes(&self) {
        let mut changes = self.replica.subscribe();
        self.start_afresh();
        loop {
            match changes.recv().await {
                Ok(applied) if applied.after == self.fanout.position() => {
                    self.fanout.publish(applied)
                }
                Ok(applied) if applied.position.index <= self.fanout.position().index => {}
                Ok(_) | Err(RecvError::Lagged(_)) => self.start_afresh(),
                Err(RecvError::Closed) => return,
            }
        }
    }

    /// A revocation takes effect, and a lock's waiters are woken, without waiting for the bucket.
    async fn relay_early_news(&self) {
        let mut news = self.replica.subscribe_early();
        loop {
            self.directory.reload(&self.replica.applied_view());
            while let Ok(events) = news.recv().await {
                self.directory.apply(&events);
                let releases = events.iter().filter(|it| matches!(it.news, News::Unlocked(_)));
                self.fanout.hint(releases.cloned().collect());
            }
        }
    }

    /// After a gap in the changes, as when the replica has installed a snapshot.
    fn start_afresh(&self) {
        self.directory.reload(&self.replica.applied_view());
        self.fanout.restart_at(self.replica.local_view().position());
    }

    /// Runs `read` where waiting for the disk holds up nobody else.
    async fn read<T: Send + 'static>(
        &self,
        view: &View,
        read: impl FnOnce(&View) -> T + Send + 'static,
    ) -> Result<T, HubError> {
        let (_slot, view) = (self.read_slots.acquire().await, view.clone());
        let read = tokio::task::spawn_blocking(move || read(&view)).await;
        read.map_err(|_| HubError::Unavailable("the replica is stopping".into()))
    }
}

/// Sends one reply of a stream.
async fn send(
    responder: &Responder<HubProtocol>,
    reply: &Reply,
    priority: Priority,
) -> Result<(), HubError> {
    let (packing, payload) = pack(reply);
    Ok(responder.send(packing, payload, priority).await?)
}

fn finish(responder: Responder<HubProtocol>, reply: &Reply, priority: Priority) {
    let (packing, payload) = pack(reply);
    responder.finish(packing, payload, priority);
}

impl From<Unavailable> for HubError {
    fn from(reason: Unavailable) -> Self {
        match reason {
            Unavailable::NotLeader(address) => Self::NotLeader(address),
            Unavailable::Waiting(what) => Self::Unavailable(format!("it is waiting for {what}")),
            Unavailable::Unrecorded(what) => Self::Unrecorded(what),
            Unavailable::TooLarge => Self::TooLarge,
        }
    }
}
