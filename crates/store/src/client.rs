//! The studio's stores as other machines use them: as one. A request whose store fails is sent to
//! the next. With none left, only an upload waits.

mod leaving;
mod log;
mod seeking;
mod transfers;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quick_cache::sync::Cache;
use rushes_format::{BlockId, MachineId, Receipt, VerifiedBlock};
use rushes_wire::{Due, Identity, Message, Priority};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::Hindrance;
use crate::connections::Connections;
use crate::line::Line;
use crate::protocol::{MAX_IDS, Referral, Request, Response, Rigour, SurveyId};
use crate::reach::{Choice, Reach, Stores};
use crate::unfinished::Unfinished;
use leaving::Leaving;
use transfers::{pull, put};

/// A block this small is sent at once: asking first would cost more than sending it.
const MAX_UNOFFERED_BYTES: usize = 160 << 10;
/// One packet, which an offer would take too.
const MAX_UNOFFERED_AGAIN_BYTES: usize = 1400;
/// Every request is safe to repeat, and is repeated if its connection breaks or its bytes are wrong.
const MAX_TRIES: usize = 3;
/// Stores may take turns to answer pings and stall.
const MAX_STORES_ABANDONED: usize = 3;
/// An upload waits out an outage this long, because its failure would start a whole save again.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(30);
/// A request that a store's bucket has failed is repeated for this long: time to move to another.
const AILING_PATIENCE: Duration = Duration::from_secs(2);
/// A program may not survive a failed read.
const REFUSED_PULL_PATIENCE: Duration = Duration::from_secs(15);
const AILING_RETRY_DELAY: Duration = Duration::from_millis(200);
const FIRST_ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// The kernel and the office each repeat a read that has failed, and must not start its wait again.
const FAILED_PULL_REMEMBERED: Duration = Duration::from_secs(10);
const FAILED_PULLS_REMEMBERED: usize = 4096;
const REPEATED_PULL_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the store cannot be reached")]
    Unreachable,
    #[error("the store has no sound copy of it")]
    NotFound,
    #[error("the store failed: {0}")]
    Failed(String),
    /// Other requests may work.
    #[error("a request to the bucket came to nothing: {0}")]
    Hindered(Hindrance),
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
    failed_pulls: Arc<Cache<BlockId, (Instant, StoreError)>>,
    /// Held by the upload that is trying another store: see [`Leaving`].
    scout: Arc<tokio::sync::Mutex<()>>,
    _maintenance: Arc<AbortOnDropHandle<()>>,
}

enum Failure {
    /// It gave up its place before any bytes had moved, for a better connection or an earlier turn.
    Moved,
    TryAgain(StoreError),
    /// The store's bucket failed, and is worth asking for this long.
    Ailing(Hindrance, Duration),
    Final(StoreError),
}

impl From<rushes_wire::Error> for Failure {
    fn from(error: rushes_wire::Error) -> Self {
        use rushes_wire::Error::{Busy, LargePacketsLost, Lost, Unreachable};
        Self::TryAgain(match error {
            Unreachable { .. } | LargePacketsLost { .. } | Lost(_) | Busy => {
                StoreError::Unreachable
            }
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
            Response::Ailing(cause) => return Self::Ailing(cause, AILING_PATIENCE),
            Response::NotFound => StoreError::NotFound,
            Response::Failed(cause) => StoreError::Failed(cause),
            _ => StoreError::Failed("it gave an answer of the wrong kind".into()),
        })
    }
}

impl StoreClient {
    /// `addresses` are the studio's stores as `HOST:PORT`, in the same order on every machine of an office.
    pub fn start(identity: Identity, addresses: watch::Receiver<Vec<String>>) -> Self {
        let stores = Arc::new(Stores::new());
        let maintained = stores.clone();
        let task = tokio::spawn(async move { maintained.maintain(identity, addresses).await });
        Self {
            stores,
            unfinished: Arc::default(),
            failed_pulls: Cache::new(FAILED_PULLS_REMEMBERED).into(),
            scout: Arc::default(),
            _maintenance: Arc::new(AbortOnDropHandle::new(task)),
        }
    }

    pub fn reach(&self) -> watch::Receiver<Reach> {
        self.stores.reach.subscribe()
    }

    pub fn is_reachable(&self) -> bool {
        !self.stores.reach.borrow().is_out()
    }

    /// For a new client: returns once every store has answered or failed, or has had a moment to.
    pub async fn first_answers(&self) {
        let are_in = |Choice { lines, .. }: &Choice| {
            !lines.is_empty() && lines.iter().all(|line| line.standing().0 != Reach::Doubtful)
        };
        let mut choices = self.stores.choice.subscribe();
        let _ = tokio::time::timeout(FIRST_ANSWER_PATIENCE, choices.wait_for(are_in)).await;
    }

    /// For a person, if a store answers and its bucket is away, or has lately failed or been slow.
    pub fn bucket_trouble(&self) -> Option<String> {
        let Choice { lines, used, .. } = self.stores.choice.borrow().clone();
        let complaint = used.iter().chain(&lines).find_map(|line| {
            let state = line.state.borrow();
            Some((
                &line.address,
                state.reach,
                state.connections.as_ref().and(state.complaint.clone())?,
            ))
        });
        complaint.map(|(address, reach, cause)| match reach {
            Reach::Away => {
                format!("the store at {address} answers, but cannot use its bucket: {cause}")
            }
            _ => format!("the store at {address} has trouble with its bucket: {cause}"),
        })
    }

    /// For a person: why no store can be reached, if more is known than that none answers.
    pub fn link_trouble(&self) -> Option<String> {
        let is_cut_off = *self.stores.reach.borrow() == Reach::Unreachable;
        let choice = self.stores.choice.borrow();
        let failures = choice.lines.iter().filter_map(|line| Some(line.failure()?.to_string()));
        failures.reduce(|all, next| format!("{all}; {next}")).filter(|_| is_cut_off)
    }

    /// How long before it is needed a block must be asked for, on an idle uplink: the shortest round
    /// trip seen to the store in use, and its bucket's. Zero if unknown.
    pub fn round_trip(&self) -> Duration {
        self.trip_to_bucket(|path| path.minimum)
    }

    /// As [`Self::round_trip`], but lately. The kernel times it, so a busy process does not lengthen it.
    pub fn recent_round_trip(&self) -> Duration {
        self.trip_to_bucket(|path| path.smoothed)
    }

    fn trip_to_bucket(&self, of: fn(rushes_wire::RoundTrip) -> Duration) -> Duration {
        let Some(line) = self.stores.choice.borrow().used.clone() else { return Duration::ZERO };
        let path = line.open_connections().and_then(|open| open.first().round_trip());
        of(path.unwrap_or_default()) + line.state.borrow().lead_time
    }

    /// What the link into this office carries, once the store in use has seen it full.
    pub fn uplink_bytes_per_s(&self) -> Option<u64> {
        self.stores.choice.borrow().used.as_ref()?.state.borrow().uplink_bytes_per_s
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
        let pulling = self.exchange(Duration::ZERO, |connections| {
            let prefix = self.unfinished.resume(id);
            pull(connections, id, prefix, urgency.clone(), referral.clone(), abandoned)
        });
        match self.failed_pulls.get(&id).filter(|(at, _)| at.elapsed() < FAILED_PULL_REMEMBERED) {
            Some((_, error)) => {
                let patience = REPEATED_PULL_PATIENCE + self.round_trip();
                tokio::time::timeout(patience, pulling).await.unwrap_or(Err(error))
            }
            None => pulling.await.inspect_err(|error| {
                if matches!(error, StoreError::Hindered(_)) {
                    self.failed_pulls.insert(id, (Instant::now(), error.clone()));
                }
            }),
        }
    }

    /// Returns once the store holds a sound, synced copy. A large block that it already has is not
    /// sent again, and one that it lacks waits for its turn on the office's uplink.
    pub async fn put(&self, block: &VerifiedBlock, due: Due) -> Result<(), StoreError> {
        self.upload(block, watch::channel(due).1, None, false).await.map(drop)
    }

    /// As [`Self::put`], for a block that may become urgent. `held_since` is for one that the store is
    /// likely to have: it need not read a copy that it has written or read since then. If the caller
    /// `wants_receipt`, and the block is a whole small file, that may come with the answer.
    pub async fn upload(
        &self,
        block: &VerifiedBlock,
        urgency: watch::Receiver<Due>,
        held_since: Option<std::time::Instant>,
        wants_receipt: bool,
    ) -> Result<Option<Receipt>, StoreError> {
        let unoffered = held_since.map_or(MAX_UNOFFERED_BYTES, |_| MAX_UNOFFERED_AGAIN_BYTES);
        let since = held_since.unwrap_or_else(std::time::Instant::now);
        let upload =
            |connections| put(connections, block, urgency.clone(), unoffered, since, wants_receipt);
        let bulk = (block.bytes().len() > MAX_UNOFFERED_BYTES).then(|| urgency.clone());
        self.exchange_leaving(Leaving::new(self, bulk), UPLOAD_PATIENCE, upload).await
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
        self.receipt_over(root, None).await
    }

    /// As [`Self::receipt`], but what is also under `base` is not looked for.
    pub async fn receipt_over(
        &self,
        root: BlockId,
        base: Option<BlockId>,
    ) -> Result<Walked, StoreError> {
        self.walk(root, base.map_or(Rigour::Present, Rigour::BroughtTo), None, Duration::ZERO).await
    }

    /// As [`Self::receipt_over`], but it waits out an outage as the uploads before it did.
    /// Their last answers can arrive before the news that the outage is over.
    pub async fn receipt_of_upload(
        &self,
        root: BlockId,
        base: Option<BlockId>,
    ) -> Result<Walked, StoreError> {
        self.walk(root, base.map_or(Rigour::Present, Rigour::BroughtTo), None, UPLOAD_PATIENCE)
            .await
    }

    /// As [`Self::receipt`], for one of many files that share blocks.
    pub async fn receipt_in(&self, survey: SurveyId, root: BlockId) -> Result<Walked, StoreError> {
        self.walk(root, Rigour::Present, Some(survey), Duration::ZERO).await
    }

    /// Like [`Self::receipt_in`], but the store reads and hashes every block.
    pub async fn verify(&self, survey: SurveyId, root: BlockId) -> Result<Walked, StoreError> {
        self.walk(root, Rigour::Sound, Some(survey), Duration::ZERO).await
    }

    /// The file's damaged and absent blocks. The store reads those that it has not read lately.
    pub async fn unsound(
        &self,
        root: BlockId,
        is_urgent: bool,
    ) -> Result<Vec<BlockId>, StoreError> {
        self.ask(|| Request::Unsound { root, is_urgent }, Bytes::new(), blocks).await
    }

    async fn walk(
        &self,
        root: BlockId,
        rigour: Rigour,
        survey: Option<SurveyId>,
        patience: Duration,
    ) -> Result<Walked, StoreError> {
        let request = || Request::Walk { root, rigour, survey };
        self.ask_within(patience, request, Bytes::new(), walked).await
    }

    /// Waits until readers want blocks that the store lacks, and lists them, most urgent first.
    /// The store paces its answers, so this may be called in a loop.
    pub async fn wanted(&self) -> Result<Vec<BlockId>, StoreError> {
        self.ask(|| Request::Wanted, Bytes::new(), blocks).await
    }

    pub async fn put_object(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.ask(|| Request::PutObject { name: name.into() }, bytes, stored).await
    }

    pub async fn delete_objects(&self, names: &[String]) -> Result<(), StoreError> {
        self.ask(|| Request::DeleteObjects(names.into()), Bytes::new(), stored).await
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
        let mut all = Vec::<String>::new();
        loop {
            let request =
                || Request::ListObjects { prefix: prefix.into(), after: all.last().cloned() };
            let page = self.ask(request, Bytes::new(), names).await?;
            let is_last = page.len() < crate::protocol::OBJECT_NAMES_PER_PAGE;
            all.extend(page);
            if is_last {
                return Ok(all);
            }
        }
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
        self.exchange(patience, |connections| {
            let mut call =
                connections.first().call(request(), payload.clone(), Priority::Streaming);
            async move { Ok(read(call.next().await?)?) }
        })
        .await
    }

    async fn exchange<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        patience: Duration,
        attempt: impl Fn(Arc<Connections>) -> F,
    ) -> Result<T, StoreError> {
        self.exchange_leaving(Leaving::new(self, None), patience, attempt).await
    }

    /// Fails once no store has served for `patience`, or if buckets keep failing it.
    async fn exchange_leaving<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        mut leaving: Leaving<'_>,
        patience: Duration,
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
                    () = leaving.abandonment_of(&line, abandoned_count == 0) => {
                        abandoned_count += 1;
                        if abandoned_count >= MAX_STORES_ABANDONED && asked_at.elapsed() >= patience {
                            return Err(StoreError::Unreachable);
                        }
                        continue;
                    }
                };
                match result {
                    Err(Failure::Moved) => {}
                    Err(Failure::Ailing(cause, limit)) => {
                        if !self.is_reachable() {
                            // That is an outage, which has its own limit.
                            let _ = self.reach().wait_for(|reach| !reach.is_out()).await;
                            ailing_since = None;
                        } else if ailing_since.get_or_insert(began).elapsed() > limit {
                            return Err(StoreError::Hindered(cause));
                        }
                        let ailed = ailing_since.map(|since| since.elapsed()).unwrap_or_default();
                        sleep(AILING_RETRY_DELAY.max(ailed / 10)).await;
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
