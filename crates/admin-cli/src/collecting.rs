//! Runs the collector in a store. Every store watches for a round to be due, and the hub lets one open it.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rushes_collector::{Round, Scratch, World, collection};
use rushes_format::bars::ObjectName;
use rushes_format::{BlockId, Child};
use rushes_hub_api::HubClient;
use rushes_ledger::{
    Action, Answer, Collection, Keeping, Position, Query, RoundId, RoundReport, RoundStep, Time,
};
use rushes_store::{Bucket, Pulled, Referral, StoreClient};
use rushes_wire::{Due, Identity};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::claiming::patiently;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// After a round could not be opened, unless an administrator is waiting for it.
const OPENING_REST: Duration = Duration::from_secs(60);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// Another store takes over from a collector that has been silent for this long.
pub const MAX_SILENCE: Duration = Duration::from_secs(30);
const WANTED_AT_ONCE: usize = 64;
const WANTED_PATIENCE: Duration = Duration::from_secs(10);

/// Ends only when it is dropped. `folder` is for the collector's own files.
pub async fn run(
    (hub, identity): (HubClient, Identity),
    bucket: Arc<Bucket>,
    folder: PathBuf,
) -> Result<()> {
    let stopped = CancellationToken::new();
    let _stop = stopped.clone().drop_guard();
    let (position, report, pulled) = Default::default();
    let studio = Studio { hub, identity, bucket, position, report, pulled };
    // It sorts for minutes at a time, so it has a thread to itself.
    let work = move || {
        Handle::current().block_on(async {
            tokio::select! {
                biased;
                () = stopped.cancelled() => {}
                () = studio.keep_collecting(folder) => {}
            }
        })
    };
    Ok(tokio::task::spawn_blocking(work).await?)
}

struct Studio {
    hub: HubClient,
    identity: Identity,
    bucket: Arc<Bucket>,
    position: Cell<Position>,
    report: watch::Sender<RoundReport>,
    /// Indexes that the last wait brought, which a full bucket may not have taken.
    pulled: RefCell<HashMap<BlockId, Vec<Child>>>,
}

impl Studio {
    async fn keep_collecting(&self, folder: PathBuf) {
        let (mut known, mut known_since, mut rest_until) = (None, Instant::now(), Instant::now());
        loop {
            sleep(CHECK_INTERVAL).await;
            // The hub may have been restored since the last round.
            self.position.take();
            let Ok(Some(state)) = collection(self).await else { continue };
            if std::mem::replace(&mut known, state.0.running.clone()) != known {
                known_since = Instant::now();
            }
            let is_due = match &known {
                Some(round) => {
                    round.store == self.identity.id() || known_since.elapsed() > MAX_SILENCE
                }
                None => state.0.next_due() <= jiff::Timestamp::now().into(),
            };
            if is_due
                && (state.0.is_asked_for || rest_until <= Instant::now())
                && let Err(error) = self.collect(&state, folder.clone()).await
            {
                tracing::info!("this store has not finished a round of the collector: {error:#}");
                rest_until = Instant::now() + OPENING_REST;
                sleep(REPORT_INTERVAL).await;
            }
        }
    }

    async fn collect(&self, state: &(Collection, u64), folder: PathBuf) -> Result<()> {
        if let Err(error) = std::fs::create_dir_all(&folder) {
            tracing::warn!(
                "cannot make {}, so this round sorts in memory: {error}",
                folder.display()
            );
        }
        let scratch = Scratch { room_in: Bucket::room_beside, ..Scratch::in_folder(folder) };
        let round = Round::open(self, &scratch, state).await?;
        self.report.send_replace(RoundReport::default());
        let reporting = keep_reporting(self.hub.clone(), round.id(), self.report.subscribe());
        let _reporting = AbortOnDropHandle::new(tokio::spawn(reporting));
        let report = round.run().await?;
        metrics::counter!("rushes_store_collected_bytes_total").increment(report.deleted_bytes);
        match &report.problem {
            Some(problem) => tracing::warn!("the collector has stopped early: {problem}"),
            None => tracing::info!(report.deleted_objects, report.deleted_bytes, "collected"),
        }
        Ok(())
    }
}

async fn keep_reporting(hub: HubClient, round: RoundId, report: watch::Receiver<RoundReport>) {
    loop {
        sleep(REPORT_INTERVAL).await;
        let step = RoundStep::Report(report.borrow().clone());
        drop(hub.manage(Action::Keep(Keeping::Collect { round, step })).await);
    }
}

impl World for Studio {
    fn nonce(&self) -> u64 {
        rand::random()
    }

    async fn tell_hub(&self, keeping: Keeping) -> Result<()> {
        let position = patiently(|| self.hub.manage(Action::Keep(keeping.clone()))).await?;
        self.position.update(|known| known.max(position));
        Ok(())
    }

    async fn ask_hub(&self, query: Query) -> Result<Answer> {
        let answered = patiently(|| self.hub.query(query.clone(), self.position.get())).await?;
        self.position.update(|known| known.max(answered.position));
        Ok(answered.value)
    }

    async fn discard_unfinished(&self, folder: &str, before: Time) -> Result<()> {
        self.bucket.sweeping().discard_unfinished(folder, before.timestamp().into()).await
    }

    /// An unmounted folder would seem empty, so the bucket is checked before and after.
    fn list(&self, folder: String) -> impl Stream<Item = Result<(String, Time)>> {
        let bucket = self.bucket.sweeping();
        let check = || stream::once(bucket.confirm()).try_filter_map(async |()| Ok(None));
        let objects = bucket
            .list(&folder)
            .and_then(async |it| Ok((it.path, jiff::Timestamp::try_from(it.written)?.into())));
        check().chain(objects).chain(check())
    }

    async fn read(&self, path: &str) -> Result<Option<Bytes>> {
        self.bucket.sweeping().read(path).await
    }

    async fn write(&self, path: &str, bytes: Bytes) -> Result<()> {
        self.bucket.sweeping().write(path, &bytes).await
    }

    async fn delete(&self, paths: &[String]) -> Result<()> {
        self.bucket.sweeping().delete_once(paths).await
    }

    async fn bytes_of(&self, name: ObjectName) -> Result<Option<u64>> {
        self.bucket.sweeping().bytes_of(name).await
    }

    async fn children(&self, id: BlockId) -> Result<Option<Vec<Child>>> {
        let pulled = self.pulled.borrow_mut().remove(&id);
        if pulled.is_some() { Ok(pulled) } else { self.bucket.sweeping().children(id).await }
    }

    /// It pulls them as a reader would, since holders send first what readers wait for.
    /// It asks every store: only the one that a holder uses has what the bucket would not take.
    async fn wait_for(&self, ids: Vec<BlockId>) {
        let addresses = self.hub.roster().borrow().store_addresses().into_iter();
        let addresses = Vec::from_iter(addresses.map(|it| watch::Sender::new(vec![it])));
        let start =
            |it: &watch::Sender<_>| StoreClient::start(self.identity.clone(), it.subscribe());
        let (stores, never) = (Vec::from_iter(addresses.iter().map(start)), Default::default());
        let pull = async |id| {
            let pulls = stores
                .iter()
                .map(|it| it.pull(id, watch::channel(Due::Save).1, Referral::Refused, &never));
            let mut pulls = stream::FuturesUnordered::from_iter(pulls);
            while let Some(pulled) = pulls.next().await {
                if let Ok(Pulled::Block(block)) = pulled {
                    return self.pulled.borrow_mut().extend(block.children().map(|it| (id, it)));
                }
            }
        };
        let pulls = stream::iter(ids).for_each_concurrent(WANTED_AT_ONCE, pull);
        let _ = timeout(WANTED_PATIENCE, pulls).await;
    }

    fn handle_lost(&self, id: BlockId) {
        self.bucket.sweeping().ask_offices_for(id);
    }

    fn handle_progress(&self, report: &RoundReport) {
        self.report.send_replace(report.clone());
    }
}
