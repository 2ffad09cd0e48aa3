//! Answers the store's protocol.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rushes_format::{BlockId, MAX_BLOCK_BYTES, MachineId, ReceiptKey, Role, VerifiedBlock, codec};
use rushes_wire::{Due, Message, Peer, Place, Priority, Responder, RoundTrip, Server};
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::bucket::Arrival;
use crate::crossings::{Claim, Crossing};
use crate::meter::Meter;
use crate::protocol::{Condition, MAX_IDS, Referral, Request, Response, Store, TransferId};
use crate::uplink::{Direction, Turn, Uplink};
use crate::walk::Walk;
use crate::wanted::Wanted;
use crate::{Bucket, Siblings, siblings};

/// Nothing is ever deleted, so no receipt has been voided.
const RECEIPT_EPOCH: u64 = 0;
/// With two round trips added, how long a silent machine may hold part of the window.
const MAX_RECEIVER_SILENCE: Duration = Duration::from_millis(30);
const MAX_SENDER_SILENCE: Duration = Duration::from_millis(500);
/// How long a transfer that has begun holds back others of the same block. A program may be waiting
/// for a pull, whose machine is replaced after 400 ms of silence.
const MAX_PULL_CLAIM_TIME: Duration = Duration::from_millis(300);
const MAX_UPLOAD_CLAIM_TIME: Duration = Duration::from_secs(5);
const DAMAGED_PER_PING: usize = 16;
/// Most of TCP's slow start. With more, BBR would take its share of the link while others were being
/// primed for the link's rate, and the connection would stay that slow.
static PADDING: [u8; 256 << 10] = [0; 256 << 10];

/// Adds the store's protocol to `server`.
pub fn serve(
    server: Server,
    bucket: Bucket,
    receipt_key: ReceiptKey,
    meter: Meter,
    siblings: Option<Siblings>,
) -> Server {
    let (bucket, wanted) = (Arc::new(bucket), Arc::<Wanted>::default());
    let following = siblings.map(|it| tokio::spawn(it.follow(bucket.clone(), wanted.clone())));
    let service = Arc::new(Service {
        bucket,
        receipt_key,
        meter,
        wanted,
        _following: following.map(AbortOnDropHandle::new),
        uplinks: Mutex::default(),
        transfers: Mutex::default(),
    });
    server.serve(move |peer, request, responder| service.clone().handle(peer, request, responder))
}

struct Service {
    bucket: Arc<Bucket>,
    receipt_key: ReceiptKey,
    meter: Meter,
    wanted: Arc<Wanted>,
    _following: Option<AbortOnDropHandle<()>>,
    uplinks: Mutex<HashMap<String, Arc<Uplink>>>,
    transfers: Mutex<HashMap<(MachineId, TransferId), Reports>>,
}

/// Where to put what the other end says about a transfer after it has asked for it.
struct Reports {
    urgency: watch::Sender<Due>,
    delivered_bytes: watch::Sender<u64>,
    fate: Arc<Fate>,
}

struct Progress {
    urgency: watch::Receiver<Due>,
    delivered_bytes: watch::Receiver<u64>,
    fate: Arc<Fate>,
}

#[derive(Default)]
struct Fate {
    abandoned: CancellationToken,
    /// Every byte has been given its turn, so abandoning it would save nothing.
    is_sent: AtomicBool,
}

/// One `Pull` or `Offer` in progress.
struct Transfer<'a> {
    progress: Progress,
    responder: &'a Responder<Store>,
    uplink: Arc<Uplink>,
}

impl Service {
    /// The first half runs in order of arrival, so that no word about a transfer overtakes it.
    fn handle(
        self: Arc<Self>,
        peer: Arc<Peer>,
        request: Message<Request>,
        responder: Responder<Store>,
    ) -> impl Future<Output = ()> {
        let started = self.track(peer.id, &request);
        async move {
            let key = started.as_ref().map(|(transfer, _)| (peer.id, *transfer));
            let progress = started.map(|(_, progress)| progress);
            let answer = self.answer(&peer, request, progress, &responder).await;
            if let Some(key) = key {
                self.transfers.lock().remove(&key);
            }
            match answer {
                Ok(Some((response, payload))) => {
                    responder.finish(response, payload, Priority::Waiting)
                }
                Ok(None) => {}
                Err(_) if responder.is_cancelled() => {}
                Err(error) => {
                    tracing::warn!(from = peer.name, "a request failed: {error:#}");
                    let response = Response::Failed(format!("{error:#}"));
                    responder.finish(response, Bytes::new(), Priority::Waiting);
                }
            }
        }
    }

    /// Starts a transfer's record, or adds to it.
    fn track(&self, from: MachineId, request: &Message<Request>) -> Option<(TransferId, Progress)> {
        let mut transfers = self.transfers.lock();
        let mut start = |transfer, due| {
            let (urgency, fate) = (watch::Sender::new(due), Arc::<Fate>::default());
            let reports =
                Reports { urgency, delivered_bytes: Default::default(), fate: fate.clone() };
            let (urgency, delivered_bytes) =
                (reports.urgency.subscribe(), reports.delivered_bytes.subscribe());
            transfers.insert((from, transfer), reports);
            Some((transfer, Progress { urgency, delivered_bytes, fate }))
        };
        let (transfer, bytes) = match request.head {
            Request::Pull { transfer, due, .. } | Request::Offer { transfer, due, .. } => {
                return start(transfer, due);
            }
            Request::Prime { transfer } => return start(transfer, Due::Warming),
            Request::Hasten { transfer, due } => {
                transfers
                    .get(&(from, transfer))?
                    .urgency
                    .send_modify(|old| *old = due.sooner(*old));
                return None;
            }
            Request::Abandon { transfer } => {
                let fate = &transfers.get(&(from, transfer))?.fate;
                if !fate.is_sent.load(Relaxed) {
                    fate.abandoned.cancel();
                }
                return None;
            }
            Request::Received { transfer, bytes } => (transfer, bytes),
            Request::Put { transfer, .. } => (transfer, request.payload.len() as u64),
            _ => return None,
        };
        let delivered_bytes = &transfers.get(&(from, transfer))?.delivered_bytes;
        delivered_bytes.send_modify(|sum| *sum = sum.saturating_add(bytes));
        None
    }

    async fn answer(
        &self,
        peer: &Peer,
        Message { head, payload }: Message<Request>,
        progress: Option<Progress>,
        responder: &Responder<Store>,
    ) -> Result<Option<(Response, Bytes)>> {
        let transfer = || {
            let progress = progress.expect("every transfer is tracked");
            Transfer { progress, responder, uplink: self.uplink(peer, responder) }
        };
        let response = match head {
            Request::Received { .. } | Request::Hasten { .. } | Request::Abandon { .. } => None,
            Request::Pull { id, referral, skipped_bytes, .. } => {
                let transfer = transfer();
                let abandoned = transfer.progress.fate.abandoned.clone();
                let pulling = abandoned.run_until_cancelled(self.pull(
                    peer,
                    (id, skipped_bytes),
                    referral,
                    transfer,
                ));
                let pulling = async { pulling.await.unwrap_or(Ok(Some(Response::NotFound))) };
                unless_cancelled(responder, Box::pin(pulling)).await?
            }
            Request::Prime { .. } => unless_cancelled(responder, prime(transfer())).await?,
            Request::Offer { id, bytes, .. } => {
                unless_cancelled(responder, Box::pin(self.offer(peer, id, bytes, transfer())))
                    .await?
            }
            Request::Put { id, .. } => {
                let uplink = self.uplink(peer, responder);
                self.meter.count_received(peer, &uplink, payload.len());
                Box::pin(self.bucket.put(&VerifiedBlock::verify(id, payload)?)).await?;
                self.wanted.handle_stored(id);
                uplink.uploads.of(id).handle_carried(peer.id);
                Some(Response::Stored)
            }
            Request::Missing { ids } => {
                ensure!(ids.len() <= MAX_IDS, "{} ids is over the limit of {MAX_IDS}", ids.len());
                Some(Response::Blocks(Walk::new(&self.bucket, false).lacking(ids).await?))
            }
            Request::Walk { root, thorough } => {
                unless_cancelled(responder, Box::pin(self.walk(root, thorough))).await?
            }
            Request::Wanted => {
                let listing = async { Ok(Some(Response::Blocks(self.wanted.list().await))) };
                unless_cancelled(responder, listing).await?
            }
            Request::Ping => return Ok(Some(self.pong())),
            Request::Follow { bucket } => {
                let is_sibling = peer.role == Role::Store && bucket == self.bucket.id();
                ensure!(is_sibling, "only a store over the same bucket may follow this one");
                match siblings::tell(responder, &self.bucket, &self.wanted).await? {}
            }
            _ if peer.role != Role::Hub => bail!("only the hub may use the store's named objects"),
            Request::PutObject { name } => {
                Box::pin(self.bucket.put_object(&name, payload)).await?;
                Some(Response::Stored)
            }
            Request::GetObject { name } => match Box::pin(self.bucket.get_object(&name)).await? {
                Some(bytes) => return Ok(Some((Response::Object, bytes))),
                None => Some(Response::NotFound),
            },
            Request::ListObjects => {
                Some(Response::Objects(Box::pin(self.bucket.list_objects()).await?))
            }
        };
        Ok(response.map(|response| (response, Bytes::new())))
    }

    fn pong(&self) -> (Response, Bytes) {
        let own = self.bucket.damaged(DAMAGED_PER_PING).into_iter();
        let damaged = own.chain(self.wanted.damaged_elsewhere());
        let damaged = damaged.choose_multiple(&mut rand::rng(), DAMAGED_PER_PING);
        let is_away = self.bucket.trouble().borrow().is_some();
        let condition = Condition { is_away, lead_time: self.bucket.lead_time() };
        (Response::Blocks(damaged), codec::encode(&condition).into())
    }

    fn uplink(&self, peer: &Peer, responder: &Responder<Store>) -> Arc<Uplink> {
        let new = || Arc::new(Uplink::new(responder.round_trip().unwrap_or_default().minimum));
        self.uplinks.lock().entry(peer.office.clone()).or_insert_with(new).clone()
    }

    async fn walk(&self, root: BlockId, thorough: bool) -> Result<Option<Response>> {
        let missing = Walk::new(&self.bucket, thorough).missing(root).await?;
        if missing.is_empty() {
            return Ok(Some(Response::Receipt(self.receipt_key.issue(root, RECEIPT_EPOCH))));
        }
        Ok(Some(Response::Blocks(missing)))
    }

    async fn pull(
        &self,
        peer: &Peer,
        wanted @ (id, _): (BlockId, usize),
        referral: Referral,
        transfer: Transfer<'_>,
    ) -> Result<Option<Response>> {
        let crossing = transfer.uplink.pulls.of(id);
        let doubted = match referral {
            Referral::Welcome { doubted } => doubted,
            Referral::Relieving if crossing.is_awaited() => Vec::new(),
            Referral::Relieving => return Ok(Some(Response::NotFound)),
            Referral::Refused => {
                return self.send_block(peer, wanted, (&crossing, |_| false), transfer).await;
            }
        };
        let waits_for = |carrier| !doubted.contains(&carrier);
        tokio::select! {
            biased;
            holder = crossing.holder(peer.id, &doubted) => {
                metrics::counter!("rushes_store_referrals_total").increment(1);
                Ok(Some(Response::SentTo(holder)))
            }
            answer = self.send_block(peer, wanted, (&crossing, waits_for), transfer) => answer,
        }
    }

    async fn send_block(
        &self,
        peer: &Peer,
        (id, skipped_bytes): (BlockId, usize),
        (crossing, waits_for): (&Crossing, impl Fn(MachineId) -> bool),
        mut transfer: Transfer<'_>,
    ) -> Result<Option<Response>> {
        let uplink = transfer.uplink.clone();
        let (place, urgency) = (uplink.down.place(transfer.due()), &transfer.progress.urgency);
        let _room = uplink.room_to_load(urgency.clone()).await;
        let loading = uplink.read_in_turn(urgency.clone(), self.load(id, urgency.clone()));
        let Some(block) = loading.await? else {
            return Ok(Some(Response::NotFound));
        };
        // Even a caller with too many bytes is sent one, and so finds that its own are wrong.
        let rest = block.bytes().slice(skipped_bytes.min(block.bytes().len().saturating_sub(1))..);
        let (bytes, claim) = (rest.len() as u64, || crossing.claim(peer.id, &waits_for));
        let (turn, claim) = transfer.claim(&uplink.down, place, bytes, crossing, claim).await;
        let sending = transfer.send(turn, rest, block.bytes().len() as u64);
        claim.lapsing(sleep(MAX_PULL_CLAIM_TIME), sending).await?;
        crossing.handle_carried(peer.id);
        self.meter.count_sent(peer, &transfer.uplink, bytes as usize);
        Ok(None)
    }

    /// Reads the block, or waits a while for an office to send it.
    async fn load(
        &self,
        id: BlockId,
        mut urgency: watch::Receiver<Due>,
    ) -> Result<Option<VerifiedBlock>> {
        let mut arrivals = self.bucket.arrivals();
        if let Some(block) = self.bucket.get(id).await? {
            return Ok(Some(block));
        }
        let want = self.wanted.add(id, *urgency.borrow());
        // It may have been lost and not merely be on its way, so every office is asked for it.
        self.bucket.ask_offices_for(id);
        let mut despair = std::pin::pin!(self.wanted.despair());
        loop {
            tokio::select! {
                arrival = arrivals.recv() => match arrival {
                    Ok(Arrival::Here(other) | Arrival::ThroughSibling(other)) if other != id => {}
                    _ => if let Some(block) = self.bucket.get(id).await? {
                        return Ok(Some(block));
                    },
                },
                Ok(()) = urgency.changed() => want.hasten(*urgency.borrow()),
                // It may have come through a store that this one cannot hear.
                () = &mut despair => return self.bucket.get(id).await,
            }
        }
    }

    async fn offer(
        &self,
        peer: &Peer,
        id: BlockId,
        bytes: u64,
        mut transfer: Transfer<'_>,
    ) -> Result<Option<Response>> {
        ensure!((1..=MAX_BLOCK_BYTES as u64).contains(&bytes), "no block has {bytes} bytes");
        let (uplink, responder) = (transfer.uplink.clone(), transfer.responder);
        let crossing = uplink.uploads.of(id);
        let stored = crossing.next_carried();
        let is_needed = self.wanted.damaged_elsewhere().contains(&id);
        if !is_needed && self.bucket.has_sound(id, bytes).await? {
            return Ok(Some(Response::Stored));
        }
        self.wanted.handle_offered(transfer.due());
        let receiving = async {
            let (place, claim) =
                (uplink.up.place(transfer.due()), || crossing.claim(peer.id, |_| true));
            let (turn, claim) = transfer.claim(&uplink.up, place, bytes, &crossing, claim).await;
            let lapse = timeout(MAX_UPLOAD_CLAIM_TIME, silence_of(responder));
            let send = |_| (Response::Send, Bytes::new());
            claim.lapsing(lapse, transfer.run(turn, bytes, MAX_SENDER_SILENCE, send)).await?;
            // The claim stands while the block is written. If that fails, the sender ends the offer.
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = stored => Ok(Some(Response::Stored)),
            failed = receiving => failed,
        }
    }
}

impl Transfer<'_> {
    fn due(&self) -> Due {
        *self.progress.urgency.borrow()
    }

    fn queue<'a>(&self, direction: &'a Direction, place: Place, bytes: u64) -> Turn<'a> {
        direction.request(self.responder.remote_address(), self.path(), place, bytes)
    }

    fn path(&self) -> RoundTrip {
        self.responder.round_trip().unwrap_or_default()
    }

    /// Waits for a turn that comes while the block can be claimed. Claiming it sooner would leave the
    /// block waiting behind the backlog of a slow machine.
    async fn claim<'a>(
        &mut self,
        direction: &'a Direction,
        mut place: Place,
        bytes: u64,
        crossing: &Crossing,
        claim: impl Fn() -> Option<Claim<'a>>,
    ) -> (Turn<'a>, Claim<'a>) {
        loop {
            let mut turn = self.queue(direction, place, bytes);
            loop {
                tokio::select! {
                    biased;
                    () = turn.begun() => break,
                    Ok(()) = self.progress.urgency.changed() => turn.hasten(self.due()),
                }
            }
            if let Some(claim) = claim() {
                return (turn, claim);
            }
            drop(turn);
            crossing.unclaimed().await;
            place = place.min(direction.place(self.due()));
        }
    }

    /// Sends the bytes in pieces, as the office's uplink has room for them.
    async fn send(&mut self, turn: Turn<'_>, mut unsent: Bytes, block_bytes: u64) -> Result<()> {
        let total_bytes = unsent.len() as u64;
        let fate = self.progress.fate.clone();
        let piece = |bytes: u64| {
            fate.is_sent.store(bytes as usize == unsent.len(), Relaxed);
            (Response::Piece { block_bytes }, unsent.split_to(bytes as usize))
        };
        self.run(turn, total_bytes, MAX_RECEIVER_SILENCE, piece).await
    }

    /// Sends `reply` for each grant, and tells the schedule how the transfer fares, until it is done.
    async fn run(
        &mut self,
        mut turn: Turn<'_>,
        total_bytes: u64,
        max_silence: Duration,
        mut reply: impl FnMut(u64) -> (Response, Bytes),
    ) -> Result<()> {
        let mut delivered_bytes = 0;
        let mut delay = self.path();
        // Pieces stay in one lane of the connection, so that they arrive in order.
        let lane = if matches!(self.due(), Due::Now { .. }) {
            Priority::Waiting
        } else {
            Priority::Streaming
        };
        while delivered_bytes < total_bytes {
            let patience = turn.patience(max_silence, delay);
            tokio::select! {
                biased;
                bytes = turn.granted() => {
                    let (response, payload) = reply(bytes);
                    let mut sending = std::pin::pin!(self.responder.send(response, payload, lane));
                    loop {
                        match timeout(patience, &mut sending).await {
                            Ok(sent) => break sent?,
                            Err(_) => turn.silent(patience),
                        }
                    }
                }
                changed = self.progress.delivered_bytes.changed() => {
                    changed?;
                    let sum = *self.progress.delivered_bytes.borrow_and_update();
                    delay = self.path();
                    turn.delivered(sum - std::mem::replace(&mut delivered_bytes, sum), delay);
                }
                Ok(()) = self.progress.urgency.changed() => turn.hasten(self.due()),
                () = sleep(patience) => turn.silent(patience),
            }
        }
        Ok(())
    }
}

async fn prime(mut transfer: Transfer<'_>) -> Result<Option<Response>> {
    let uplink = transfer.uplink.clone();
    let _room = uplink.room_to_prime.acquire().await?;
    let place = uplink.down.place(transfer.due());
    let turn = transfer.queue(&uplink.down, place, PADDING.len() as u64);
    transfer.send(turn, Bytes::from_static(&PADDING), PADDING.len() as u64).await.map(|()| None)
}

/// Completes when a machine that has just been told to send has sent nothing for too long.
async fn silence_of(sender: &Responder<Store>) {
    let patience = MAX_SENDER_SILENCE + 2 * sender.round_trip().unwrap_or_default().smoothed;
    sleep(patience).await;
    while sender.last_heard().elapsed() < patience {
        sleep_until((sender.last_heard() + patience).into()).await;
    }
}

async fn unless_cancelled(
    responder: &Responder<Store>,
    work: impl Future<Output = Result<Option<Response>>>,
) -> Result<Option<Response>> {
    tokio::select! {
        biased;
        response = work => response,
        () = responder.cancelled() => Ok(None),
    }
}
