//! The studio's stores as other machines use them: as one. A request whose store fails is sent to
//! the next. With none left, only an upload waits.

mod transfers;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rushes_format::{BlockId, MachineId, Receipt, VerifiedBlock};
use rushes_wire::{Due, Identity, Message, Priority};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::connections::Connections;
use crate::line::Line;
use crate::protocol::{MAX_IDS, Referral, Request, Response, Rigour};
use crate::reach::{Choice, Reach, Stores};
use crate::unfinished::Unfinished;
use transfers::{pull, put};

/// A block this small is sent at once: asking first would cost more than sending it.
const MAX_UNOFFERED_BYTES: usize = 160 << 10;
/// One packet, which an offer would take too.
const MAX_UNOFFERED_AGAIN_BYTES: usize = 1400;
/// Every request is safe to repeat, and is repeated if its connection breaks or its bytes are wrong.
const MAX_TRIES: usize = 3;
/// Stores may take turns to answer pings and stall, as when the path drops large packets.
const MAX_STORES_ABANDONED: usize = 3;
/// An upload waits out an outage this long, because its failure would start a whole save again.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(30);
/// A request that a store's bucket has failed is repeated for this long: time to move to another.
const AILING_PATIENCE: Duration = Duration::from_secs(2);
const AILING_RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the store cannot be reached")]
    Unreachable,
    #[error("the store has no sound copy of it")]
    NotFound,
    #[error("the store failed: {0}")]
    Failed(String),
}

/// What the store found when it walked a file's tree.
#[derive(Debug)]
pub enum Walked {
    Whole(Receipt),
    /// Some of the missing blocks: send them and ask again.
    Missing(Vec<BlockId>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Pulled {
    Block(VerifiedBlock),
    /// This machine of the same office has just been sent it.
    SentTo(MachineId),
}

/// Cheap to clone. The connection closes with the last clone.
#[derive(Clone)]
pub struct StoreClient {
    stores: Arc<Stores>,
    unfinished: Arc<Unfinished>,
    _maintenance: Arc<AbortOnDropHandle<()>>,
}

enum Failure {
    /// It gave up its place before any bytes had moved, for a better connection or an earlier turn.
    Moved,
    TryAgain(StoreError),
    /// The store's bucket failed.
    Ailing(String),
    Final(StoreError),
}

impl From<rushes_wire::Error> for Failure {
    fn from(error: rushes_wire::Error) -> Self {
        use rushes_wire::Error::{Busy, Lost, Unreachable};
        Self::TryAgain(match error {
            Unreachable { .. } | Lost(_) | Busy => StoreError::Unreachable,
            error => StoreError::Failed(error.to_string()),
        })
    }
}

/// Counts a request as open until it is dropped.
struct OpenRequest<'a>(&'a watch::Sender<usize>);

impl<'a> OpenRequest<'a> {
    fn new(count: &'a watch::Sender<usize>) -> Self {
        count.send_modify(|count| *count += 1);
        Self(count)
    }
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl From<Response> for Failure {
    fn from(response: Response) -> Self {
        Self::Final(match response {
            Response::Ailing(cause) => return Self::Ailing(cause),
            Response::NotFound => StoreError::NotFound,
            Response::Failed(cause) => StoreError::Failed(cause),
            _ => StoreError::Failed("it gave an answer of the wrong kind".into()),
        })
    }
}

impl StoreClient {
    /// `addresses` are the studio's stores as `HOST:PORT`, in the same order on every machine.
    pub fn start(identity: Identity, addresses: watch::Receiver<Vec<String>>) -> Self {
        let stores = Arc::new(Stores::new());
        let maintained = stores.clone();
        let task = tokio::spawn(async move { maintained.maintain(identity, addresses).await });
        Self {
            stores,
            unfinished: Arc::default(),
            _maintenance: Arc::new(AbortOnDropHandle::new(task)),
        }
    }

    pub fn reach(&self) -> watch::Receiver<Reach> {
        self.stores.reach.subscribe()
    }

    pub fn is_reachable(&self) -> bool {
        !self.stores.reach.borrow().is_out()
    }

    /// For a person, if a store answers and requests fail all the same.
    pub fn bucket_trouble(&self) -> Option<&'static str> {
        (*self.stores.reach.borrow() == Reach::Away).then_some(
            "the store answers, but cannot use its bucket; its log, or the console's machines page, says why",
        )
    }

    /// How long before it is needed a block must be asked for, on an idle uplink: the shortest round
    /// trip seen to the store in use, and its bucket's. Zero if unknown.
    pub fn round_trip(&self) -> Duration {
        let Some(line) = self.stores.choice.borrow().used.clone() else { return Duration::ZERO };
        let path = line.open_connections().and_then(|open| open.first().round_trip());
        path.unwrap_or_default().minimum + line.state.borrow().lead_time
    }

    /// For when there is reason to think that the network is back: until one fresh attempt to reach
    /// the store has ended, requests wait for it instead of failing.
    pub fn try_again(&self) {
        if *self.stores.reach.borrow() == Reach::Unreachable {
            self.stores.choice.borrow().lines.iter().for_each(|line| line.try_again());
            self.stores.choose();
        }
    }

    /// Changes whenever the store names blocks of which it needs a sound copy.
    pub fn damaged(&self) -> watch::Receiver<Vec<BlockId>> {
        self.stores.board.damaged.subscribe()
    }

    /// Fetches a block, by whatever time `urgency` has come to. Once `abandoned`, it fails unless the
    /// store has sent the whole block.
    pub async fn pull(
        &self,
        id: BlockId,
        urgency: watch::Receiver<Due>,
        referral: Referral,
        abandoned: &CancellationToken,
    ) -> Result<Pulled, StoreError> {
        // To a reader, a bucket that fails is an outage, which it may wait out.
        self.exchange(
            Duration::ZERO,
            |_| StoreError::Unreachable,
            |connections| {
                pull(
                    connections,
                    id,
                    self.unfinished.resume(id),
                    urgency.clone(),
                    referral.clone(),
                    abandoned,
                )
            },
        )
        .await
    }

    /// Returns once the store holds a sound, synced copy. A large block that it already has is not
    /// sent again, and one that it lacks waits for its turn on the office's uplink.
    pub async fn put(&self, block: &VerifiedBlock, due: Due) -> Result<(), StoreError> {
        let (urgency, now) = (watch::channel(due).1, std::time::Instant::now());
        let upload =
            |connections| put(connections, block, urgency.clone(), MAX_UNOFFERED_BYTES, now);
        self.exchange(UPLOAD_PATIENCE, StoreError::Failed, upload).await
    }

    /// As [`Self::put`], for a block that the store is likely to have, and that may become urgent.
    /// The store need not read a copy that it has written or read since `held_since`.
    pub async fn put_again(
        &self,
        block: &VerifiedBlock,
        urgency: watch::Receiver<Due>,
        held_since: std::time::Instant,
    ) -> Result<(), StoreError> {
        let upload = |connections| {
            put(connections, block, urgency.clone(), MAX_UNOFFERED_AGAIN_BYTES, held_since)
        };
        self.exchange(UPLOAD_PATIENCE, StoreError::Failed, upload).await
    }

    /// Which of `ids` the store lacks. It does not reread the others, so whoever is about to
    /// discard the only other copy should `put` it instead.
    pub async fn missing(&self, ids: &[BlockId]) -> Result<Vec<BlockId>, StoreError> {
        let mut missing = Vec::new();
        for ids in ids.chunks(MAX_IDS) {
            missing.extend(
                self.ask(|| Request::Missing { ids: ids.to_vec() }, Bytes::new(), blocks).await?,
            );
        }
        Ok(missing)
    }

    /// A receipt, if the store finds every block of the file in its bucket now.
    pub async fn receipt(&self, root: BlockId) -> Result<Walked, StoreError> {
        self.walk(root, Rigour::Present, Duration::ZERO).await
    }

    /// As [`Self::receipt`], but it waits out an outage as the uploads before it did.
    /// Their last answers can arrive before the news that the outage is over.
    pub async fn receipt_of_upload(&self, root: BlockId) -> Result<Walked, StoreError> {
        self.walk(root, Rigour::Present, UPLOAD_PATIENCE).await
    }

    /// Like [`Self::receipt`], but the store reads and hashes every block.
    pub async fn verify(&self, root: BlockId) -> Result<Walked, StoreError> {
        self.walk(root, Rigour::Sound, Duration::ZERO).await
    }

    async fn walk(
        &self,
        root: BlockId,
        rigour: Rigour,
        patience: Duration,
    ) -> Result<Walked, StoreError> {
        self.ask_within(patience, || Request::Walk { root, rigour }, Bytes::new(), walked).await
    }

    /// Waits until readers want blocks that the store lacks, and lists them, most urgent first.
    /// The store paces its answers, so this may be called in a loop.
    pub async fn wanted(&self) -> Result<Vec<BlockId>, StoreError> {
        self.ask(|| Request::Wanted, Bytes::new(), blocks).await
    }

    pub async fn put_object(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.ask(|| Request::PutObject { name: name.into() }, bytes, stored).await
    }

    pub async fn get_object(&self, name: &str) -> Result<Bytes, StoreError> {
        let object = |reply: Message<Response>| match reply.head {
            Response::Object => Ok(reply.payload),
            other => Err(other),
        };
        self.ask(|| Request::GetObject { name: name.into() }, Bytes::new(), object).await
    }

    /// The names that start with `prefix`, sorted.
    pub async fn list_objects(&self, prefix: &str) -> Result<Vec<String>, StoreError> {
        let names = |reply: Message<Response>| match reply.head {
            Response::Objects(names) => Ok(names),
            other => Err(other),
        };
        self.ask(|| Request::ListObjects { prefix: prefix.into() }, Bytes::new(), names).await
    }

    async fn ask<T>(
        &self,
        request: impl Fn() -> Request,
        payload: Bytes,
        read: fn(Message<Response>) -> Result<T, Response>,
    ) -> Result<T, StoreError> {
        self.ask_within(Duration::ZERO, request, payload, read).await
    }

    async fn ask_within<T>(
        &self,
        patience: Duration,
        request: impl Fn() -> Request,
        payload: Bytes,
        read: fn(Message<Response>) -> Result<T, Response>,
    ) -> Result<T, StoreError> {
        self.exchange(patience, StoreError::Failed, |connections| {
            let mut call =
                connections.first().call(request(), payload.clone(), Priority::Streaming);
            async move { Ok(read(call.next().await?)?) }
        })
        .await
    }

    /// Fails once no store has served for `patience`, or with `ailment` if buckets keep failing it.
    async fn exchange<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        patience: Duration,
        ailment: fn(String) -> StoreError,
        attempt: impl Fn(Arc<Connections>) -> F,
    ) -> Result<T, StoreError> {
        let _open = OpenRequest::new(&self.stores.board.open_requests);
        let tries = async {
            let (mut tries_left, mut ailing_since) = (MAX_TRIES, None);
            let (asked_at, mut abandoned_count) = (Instant::now(), 0);
            loop {
                let began = Instant::now();
                let (line, connections) = self.line_in_use().await;
                let result = tokio::select! {
                    biased;
                    result = attempt(connections) => result,
                    () = self.abandonment_of(&line) => {
                        abandoned_count += 1;
                        if abandoned_count >= MAX_STORES_ABANDONED && asked_at.elapsed() >= patience {
                            return Err(StoreError::Unreachable);
                        }
                        continue;
                    }
                };
                match result {
                    Err(Failure::Moved) => {}
                    Err(Failure::Ailing(cause)) => {
                        if !self.is_reachable() {
                            // That is an outage, which has its own limit.
                            let _ = self.reach().wait_for(|reach| !reach.is_out()).await;
                            ailing_since = None;
                        } else if ailing_since.get_or_insert(began).elapsed() > AILING_PATIENCE {
                            return Err(ailment(cause));
                        }
                        sleep(AILING_RETRY_DELAY).await;
                    }
                    Err(Failure::TryAgain(_)) if tries_left > 1 => tries_left -= 1,
                    Err(Failure::TryAgain(error) | Failure::Final(error)) => return Err(error),
                    Ok(answer) => return Ok(answer),
                }
            }
        };
        tokio::select! {
            biased;
            () = self.outage_of(patience) => Err(StoreError::Unreachable),
            answer = tries => answer,
        }
    }

    async fn line_in_use(&self) -> (Arc<Line>, Arc<Connections>) {
        let mut choices = self.stores.choice.subscribe();
        loop {
            if let Some(line) = choices.borrow_and_update().used.clone()
                && let Some(connections) = line.open_connections()
            {
                return (line, connections);
            }
            let _ = choices.changed().await;
        }
    }

    /// Returns once another store is used because this one ails. One that is left in good health
    /// finishes what it was asked.
    async fn abandonment_of(&self, line: &Arc<Line>) {
        let is_abandoned = |choice: &Choice| {
            let is_used = choice.used.as_ref().is_some_and(|used| Arc::ptr_eq(used, line));
            !is_used && !line.is_well()
        };
        let _ = self.stores.choice.subscribe().wait_for(is_abandoned).await;
    }

    async fn outage_of(&self, length: Duration) {
        let mut reach = self.reach();
        loop {
            let _ = reach.wait_for(|reach| reach.is_out()).await;
            let lasted = self.stores.choice.borrow().out_since.map(|since| since.elapsed());
            let left = length.saturating_sub(lasted.unwrap_or_default());
            let end = reach.wait_for(|reach| !reach.is_out());
            if left.is_zero() || tokio::time::timeout(left, end).await.is_err() {
                return;
            }
        }
    }
}

fn stored(reply: Message<Response>) -> Result<(), Response> {
    match reply.head {
        Response::Stored => Ok(()),
        other => Err(other),
    }
}

fn blocks(reply: Message<Response>) -> Result<Vec<BlockId>, Response> {
    match reply.head {
        Response::Blocks(mut ids) => {
            ids.truncate(MAX_IDS);
            Ok(ids)
        }
        other => Err(other),
    }
}

fn walked(reply: Message<Response>) -> Result<Walked, Response> {
    match reply.head {
        Response::Receipt(receipt) => Ok(Walked::Whole(receipt)),
        _ => blocks(reply).map(Walked::Missing),
    }
}
