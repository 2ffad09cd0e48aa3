//! The bucket as the hub's witness: nothing is answered or shown until its log entry is in the
//! bucket, in a segment whose number can be written only once.
//!
//! Each number has one content, so there is one history, and all that was ever shown is in it. The
//! leader writes one segment at a time, with all that is waiting. It keeps nothing about them: a
//! segment that it finds in its way is either part of its own log, or the end of this hub.

mod patrol;
mod rationing;
mod segment;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use rushes_format::Role;
use rushes_ledger::{Event, News, has_bucket};
use rushes_store::{Logged, Reach, StoreClient};
use rushes_wire::Identity;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

pub(crate) use rationing::Rationing;
pub use segment::{Bookmark, Segment, SegmentKey};

use crate::backup::{Backups, RecoveryKey};
use crate::replica::{Doubt, Replica, Stall};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// An administrator may yet put the right bucket back.
const FENCED_RETRY_DELAY: Duration = Duration::from_secs(10);
const ADDRESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// While a segment has taken longer than this, changes stay with their senders.
const SLOW_SEGMENT: Duration = Duration::from_secs(3);
/// A store that takes a request and never answers must not stop the next attempt.
const APPEND_TIMEOUT: Duration = Duration::from_secs(90);

pub const NO_STORE: &str =
    "the studio to have a store; join one with `rushes invite --role store`, and run it";

pub struct Witness {
    replica: Replica,
    backups: Arc<Backups>,
    key: Arc<SegmentKey>,
    /// Followers keep theirs connected too, so that a failover waits for no handshake.
    store: StoreClient,
    addresses: watch::Sender<Vec<String>>,
    /// Since it last lost touch with the bucket.
    has_looked_back: AtomicBool,
}

/// The bucket's log is not this hub's.
#[derive(Debug, thiserror::Error)]
#[error(
    "an administrator: the bucket has history that this replica lacks, as {0}. If the hub runs \
     elsewhere, erase this replica and join it again; if not, see `rushes hub override --help`"
)]
struct Fenced(String);

impl Witness {
    pub fn new(
        replica: Replica,
        backups: Arc<Backups>,
        identity: Identity,
        key: &RecoveryKey,
    ) -> Result<Self> {
        let addresses = watch::Sender::new(replica.store_addresses());
        let store = StoreClient::start(identity, addresses.subscribe());
        let (key, has_looked_back) = (Arc::new(SegmentKey::new(key)?), false.into());
        Ok(Self { replica, backups, key, store, addresses, has_looked_back })
    }

    pub async fn run(self) {
        tokio::join!(
            self.keep_recording(),
            self.follow_stores(),
            self.tell_of_reach(),
            self.keep_gauging(),
            self.keep_patrolling()
        );
    }

    async fn tell_of_reach(&self) {
        let mut reach = self.store.reach();
        reach.mark_changed();
        while reach.changed().await.is_ok() {
            self.has_looked_back.store(false, Relaxed);
            self.replica.set_reaches_store(*reach.borrow() == Reach::Reachable);
        }
    }

    async fn follow_stores(&self) {
        let mut news = self.replica.subscribe_early();
        loop {
            let now = self.replica.store_addresses();
            self.addresses.send_if_modified(|known| std::mem::replace(known, now) != *known);
            let is_of_store =
                |it: &Event| matches!(&it.news, News::Member(it) if it.role == Role::Store);
            let of_a_store = async {
                while news.recv().await.is_ok_and(|events| !events.iter().any(is_of_store)) {}
            };
            drop(timeout(ADDRESS_CHECK_INTERVAL, of_a_store).await);
        }
    }

    async fn keep_recording(&self) {
        loop {
            let doubt = self.replica.doubt().filter(|_| has_bucket(&self.replica.applied_view()));
            let is_due = doubt.is_some()
                || timeout(CHECK_INTERVAL, self.replica.segment_due()).await.is_ok();
            if !self.replica.is_leader() {
                sleep(CHECK_INTERVAL).await;
            } else if !is_due {
                self.replica.set_stall(self.outage().map(Stall::Away));
            } else if let Err(error) = self.record_or_say_slow(doubt).await {
                self.handle_failure(error).await;
            } else {
                self.replica.set_stall(None);
            }
        }
    }

    fn outage(&self) -> Option<String> {
        let addresses = self.addresses.borrow().join(" or ");
        let reach = *self.store.reach().borrow();
        match reach {
            _ if addresses.is_empty() => Some(NO_STORE.into()),
            Reach::Reachable | Reach::Doubtful => None,
            Reach::Away => {
                Some("the bucket, which no store can use; a store's log says why".into())
            }
            Reach::Unreachable => {
                let cause =
                    self.store.link_trouble().map(|it| format!(" ({it})")).unwrap_or_default();
                Some(format!("a store: none answers the hub at {addresses}{cause}"))
            }
        }
    }

    async fn handle_failure(&self, error: anyhow::Error) {
        self.has_looked_back.store(false, Relaxed);
        if error.is::<Fenced>() {
            self.replica.set_stall(Some(Stall::Fenced(error.to_string())));
            // Its stopped files may name no store yet.
            let store = self.replica.store_addresses().pop();
            if let Err(error) = self.replica.restart_if_alone(store.as_deref()).await {
                tracing::warn!("cannot restart to take the bucket's history: {error:#}");
            }
            return sleep(FENCED_RETRY_DELAY).await;
        }
        let what = self.outage().unwrap_or_else(|| format!("the bucket: {error:#}"));
        self.replica.set_stall(Some(Stall::Away(what)));
        sleep(RETRY_DELAY).await;
    }

    async fn record_or_say_slow(&self, doubt: Option<Doubt>) -> Result<()> {
        let mut recording = std::pin::pin!(async {
            match doubt {
                Some(doubt) => self.vouch(doubt).await,
                None => self.record().await,
            }
        });
        if let Ok(outcome) = timeout(SLOW_SEGMENT, &mut recording).await {
            return outcome;
        }
        if self.replica.stall().is_none() {
            let what = "the bucket, which is slow to take the hub's log";
            self.replica.set_stall(Some(Stall::Away(what.into())));
        }
        recording.await
    }

    /// Reads the log to its end. It writes nothing, so a full bucket can vouch too.
    async fn vouch(&self, doubt: Doubt) -> Result<()> {
        self.replica.catch_up_with_raft().await?;
        let mut last = self.replica.recorded_end();
        self.look_back(last).await?;
        loop {
            let next = last.segment + 1;
            match self.store.read_segment(next).await? {
                Logged::Found(sealed) => last = self.recognise(next, sealed).await?,
                Logged::Absent | Logged::Gap => break self.require_own_end().await?,
                Logged::Gone => Err(Fenced(format!("segment {next} is long past")))?,
                Logged::Written => Err(anyhow!("the store answered another question"))?,
            }
            self.replica.record(last);
        }
        self.replica.settle(doubt);
        Ok(())
    }

    async fn record(&self) -> Result<()> {
        let (began, segment) = (Instant::now(), self.replica.next_segment().await?);
        let mut end = segment.end();
        let last = Bookmark { segment: end.segment - 1, position: segment.before };
        if !self.has_looked_back.swap(true, Relaxed) {
            self.look_back(last).await?;
        }
        if end.segment == 1 && self.store.fetch_segment(1).await?.is_none() {
            self.require_own_end().await?;
            self.back_up().await?;
        }
        match self.append(segment).await? {
            Logged::Written => metrics::counter!("rushes_hub_segments_total").increment(1),
            Logged::Found(sealed) => end = self.recognise(end.segment, sealed).await?,
            Logged::Gap => return self.bridge(last).await,
            Logged::Gone => Err(Fenced(format!("segment {} is long past", end.segment)))?,
            Logged::Absent => Err(anyhow!("the store answered another question"))?,
        }
        if self.replica.rationing().is_on() {
            self.gauge().await;
        }
        self.replica.record(end);
        metrics::histogram!("rushes_hub_segment_seconds").record(began.elapsed());
        Ok(())
    }

    /// While this replica was away, a recovery from an older bucket may have used its numbers again,
    /// or be yet to reach them.
    async fn look_back(&self, last: Bookmark) -> Result<()> {
        let Some(sealed) = self.store.fetch_segment(last.segment).await? else {
            return self.require_own_end().await;
        };
        if self.open(last.segment, sealed).await.is_ok_and(|it| it.end() != last) {
            Err(Fenced(format!("segment {} is not in this replica's log", last.segment)))?;
        }
        Ok(())
    }

    async fn append(&self, segment: Segment) -> Result<Logged> {
        let (key, number) = (self.key.clone(), segment.number);
        let sealed = spawn_blocking(move || key.seal(&segment)).await??;
        let appended = timeout(APPEND_TIMEOUT, self.store.append_segment(number, sealed)).await;
        Ok(appended.context("it does not answer")??)
    }

    /// The end of a segment that this hub wrote: through an earlier leader, or in an attempt that
    /// seemed to fail.
    async fn recognise(&self, number: u64, sealed: Bytes) -> Result<Bookmark> {
        let segment = self.open(number, sealed).await.map_err(|it| Fenced(format!("{it:#}")))?;
        if !self.replica.has_applied(&segment).await? {
            // This replica may have been deposed, and not have heard.
            self.replica.catch_up_with_raft().await?;
            if !self.replica.has_applied(&segment).await? {
                Err(Fenced(format!("segment {number} is not in this replica's log")))?;
            }
        }
        Ok(segment.end())
    }

    async fn open(&self, number: u64, sealed: Bytes) -> Result<Segment> {
        let key = self.key.clone();
        spawn_blocking(move || key.open(number, &sealed)).await?
    }

    /// A free number proves nothing: its segment may have vanished, or another hub gone on beyond it.
    async fn require_own_end(&self) -> Result<()> {
        let last = self.store.survey_log().await?.last;
        if last > 0 {
            let sealed = self.store.fetch_segment(last).await?.context("its log is changing")?;
            // The patrol backs up past one of this hub's own that has rotted.
            let is_own = last <= self.replica.recorded_end().segment;
            if !(is_own && self.open(last, sealed.clone()).await.is_err()) {
                self.recognise(last, sealed).await?;
            }
        }
        Ok(())
    }

    /// The bucket has lost the segment that ended at `last`, or is a new one. A backup takes the
    /// place of all before it, and an empty segment its number. The store has checked its stamps,
    /// so this is no older copy, unless an operator has accepted it.
    async fn bridge(&self, Bookmark { segment: number, position }: Bookmark) -> Result<()> {
        self.require_own_end().await?;
        tracing::warn!("the bucket lacks segment {number} of the hub's log; backing up past it");
        self.back_up().await?;
        let before = Bookmark { segment: number - 1, position };
        self.append(Segment::following(before, Vec::new(), position)).await.map(drop)
    }

    async fn back_up(&self) -> Result<()> {
        let written = self.backups.back_up().await;
        written.map(drop).map_err(|cause| anyhow!("cannot back the hub up: {cause}"))
    }
}
