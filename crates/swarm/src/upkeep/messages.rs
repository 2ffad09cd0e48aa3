//! What machines say to each other about copies, and how a request is sent and answered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use rushes_cache::{Cache, Standing};
use rushes_format::{BlockId, DiskId, MachineId};
use rushes_office::Member;
use rushes_wire::{Due, Message, Peer, Priority, Responder};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::placement::{Announcement, Order, Outcome};
use crate::Swarm;
use crate::protocol::{self, Contact, Peers};

/// The most ids in one request. A longer list is cut short.
const MAX_IDS: usize = 8192;
const MACHINES_ASKED_AT_ONCE: usize = 64;

/// A machine that is dead is given up on sooner, when it leaves the roster.
const QUESTION_TIMEOUT: Duration = Duration::from_secs(5);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
const ORDER_TIMEOUT: Duration = Duration::from_secs(30);
/// Warming yields the uplink to everything else, so it may wait a long time.
const WARMING_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// To a keeper. Answered by `Noted`, or by `Early`.
    Announce(Announcement),
    /// To a keeper. Answered by `Holders`.
    Where(Vec<BlockId>),
    /// To a keeper: bring this block into the office. Answered by `Warmed`.
    Warm { id: BlockId, is_guess: bool },
    /// Answered by `Outcome`. A protected copy is synced first. An author says for how long it has
    /// had the block staged.
    Hold(Order, Due, Option<Duration>),
    /// Answered by `Block`, from this machine alone, or by `Noted` if it has none.
    Give(BlockId, Due),
    /// Answered by `Checked`. It has the receipts' epoch, as the asker knows it.
    Check(Vec<BlockId>, u64),
    /// To a keeper: the sender is shutting down. Answered by `Noted`, or by `Early` if it should wait.
    Leaving,
    /// Answered by `Note`, or by `Early`.
    Note(Bytes),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Noted,
    Holders(Vec<Vec<MachineId>>),
    Warmed(Result<(), super::WarmError>),
    Outcome(Outcome),
    Block,
    Checked(Checked),
    Note(Bytes),
    /// Ask again soon. An announcement may name a generation that the keeper has not heard of yet.
    Early,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Checked {
    pub disk: DiskId,
    pub is_leaving: bool,
    pub reaches_store: bool,
    /// Rises while it is archiving.
    pub archived_count: u64,
    /// It has blocks in hand, and is waiting for its upload limit.
    pub is_paced: bool,
    /// One for each id asked about, or none if its disk is stuck.
    pub standings: Vec<Option<Standing>>,
}

/// Which blocks to ask each machine about.
pub(super) type Questions = BTreeMap<MachineId, Vec<BlockId>>;

impl Swarm {
    pub(crate) async fn handle_upkeep(
        self,
        peer: Arc<Peer>,
        request: Request,
        _payload: Bytes,
        responder: Responder<Peers>,
    ) {
        // The most urgent lane stays free of blocks, so that probes are never behind one.
        let lane = match request {
            Request::Give(_, due) => due.lane(),
            _ => Priority::Waiting,
        };
        let Message { head, payload } = tokio::select! {
            biased;
            answer = self.answer_upkeep(peer.id, request) => answer,
            () = responder.cancelled() => return,
        };
        self.0.traffic.served.add(payload.len());
        responder.finish(protocol::Response::Upkeep(head), payload, lane);
    }

    /// `None` if the machine does not answer in time, or leaves the roster first. It may be this one.
    pub(super) async fn ask(&self, to: MachineId, request: Request) -> Option<Message<Response>> {
        if to == self.id() {
            return Some(self.answer_upkeep(to, request).await);
        }
        let patience = match request {
            Request::Warm { .. } => WARMING_TIMEOUT,
            Request::Hold(..) => ORDER_TIMEOUT,
            Request::Give(..) => TRANSFER_TIMEOUT,
            Request::Announce(_)
            | Request::Where(_)
            | Request::Check(..)
            | Request::Leaving
            | Request::Note(_) => QUESTION_TIMEOUT,
        };
        let mut rosters = self.0.office.watch();
        let member: Member = *rosters.borrow().member(to)?;
        let request = protocol::Request::Upkeep(request);
        let asking =
            self.0.links.ask(Contact::from(&member), request, Bytes::new(), Priority::Streaming);
        let reply = tokio::select! {
            reply = timeout(patience, asking) => reply,
            _ = rosters.wait_for(|roster| roster.member(to) != Some(&member)) => return None,
        };
        match reply {
            Ok(Ok(Message { head: protocol::Response::Upkeep(head), payload })) => {
                Some(Message { head, payload })
            }
            _ => {
                self.0.office.suspect(to);
                // The probe replaces the connection, if that is what has stalled.
                self.0.links.silence(to, Some(Duration::ZERO));
                None
            }
        }
    }

    /// Asks many machines at once, and passes on each answer with the ids that it is about.
    pub(super) async fn ask_each(
        &self,
        questions: Questions,
        request: impl Fn(Vec<BlockId>) -> Request + Copy,
        mut heard: impl FnMut(MachineId, Vec<BlockId>, Response),
    ) {
        let mut asking = Vec::new();
        for (machine, ids) in questions {
            for ids in ids.chunks(MAX_IDS).map(<[_]>::to_vec) {
                asking.push(async move {
                    (machine, self.ask(machine, request(ids.clone())).await, ids)
                });
            }
        }
        let mut answers = stream::iter(asking).buffer_unordered(MACHINES_ASKED_AT_ONCE);
        while let Some((machine, reply, ids)) = answers.next().await {
            if let Some(reply) = reply {
                heard(machine, ids, reply.head);
            }
        }
    }

    /// Passes on each copy that the machines asked say they have now.
    pub(super) async fn check(
        &self,
        questions: Questions,
        mut found: impl FnMut(BlockId, Standing, MachineId, &Checked),
    ) {
        let heard = |machine, ids: Vec<BlockId>, response| {
            let Response::Checked(checked) = response else { return };
            for (id, standing) in ids.into_iter().zip(&checked.standings) {
                standing.inspect(|&standing| found(id, standing, machine, &checked));
            }
        };
        self.ask_each(questions, |ids| Request::Check(ids, self.receipt_epoch()), heard).await;
    }

    /// `None` if the disk is stuck, although it may still answer for names from memory.
    async fn confirm_copies(&self, ids: Vec<BlockId>, epoch: u64) -> Option<Vec<Option<Standing>>> {
        let confirm =
            |cache: &Cache| ids.into_iter().take(MAX_IDS).map(|id| cache.confirm(id)).collect();
        (!self.is_disk_stuck()).then_some(())?;
        self.0.upkeep.epochs.vouch_at(epoch).await;
        self.on_disk(confirm).await
    }

    /// Boxed, because obeying an order makes requests of its own.
    fn answer_upkeep(&self, from: MachineId, request: Request) -> BoxFuture<'_, Message<Response>> {
        let answering = async move {
            let mut payload = Bytes::new();
            let head = match request {
                Request::Announce(announcement) => {
                    match self.take_announcement(from, announcement).await {
                        true => Response::Noted,
                        false => Response::Early,
                    }
                }
                Request::Where(ids) => Response::Holders(
                    ids.iter().take(MAX_IDS).map(|&id| self.0.upkeep.holders(id)).collect(),
                ),
                Request::Warm { id, is_guess } => {
                    Response::Warmed(self.warm_as_keeper(id, is_guess).await)
                }
                Request::Hold(order, due, staged_for) => {
                    let since = staged_for.and_then(|time| Instant::now().checked_sub(time));
                    Response::Outcome(self.hold(order, due, since).await)
                }
                Request::Leaving => {
                    self.direct(true, move |it, now| it.handle_leaving(from, now)).await;
                    match self.direct(true, move |it, _| it.is_rescuing(from)).await {
                        true => Response::Early,
                        false => Response::Noted,
                    }
                }
                Request::Note(note) => {
                    let answer = self.0.upkeep.answerer.get().and_then(|answer| answer(&note));
                    answer.map_or(Response::Early, |it| Response::Note(it.into()))
                }
                Request::Give(id, _) => match self.own_copy(id).await {
                    Some(block) => {
                        payload = block.bytes().clone();
                        Response::Block
                    }
                    None => Response::Noted,
                },
                Request::Check(ids, epoch) => Response::Checked(Checked {
                    disk: self.cache().disk_id(),
                    is_leaving: self.0.upkeep.is_leaving.load(Relaxed),
                    reaches_store: self.0.store.is_reachable(),
                    is_paced: self.0.upkeep.archive.is_paced(),
                    archived_count: self.0.upkeep.archive.archived_count.load(Relaxed),
                    standings: self.confirm_copies(ids, epoch).await.unwrap_or_default(),
                }),
            };
            Message { head, payload }
        };
        answering.boxed()
    }
}
