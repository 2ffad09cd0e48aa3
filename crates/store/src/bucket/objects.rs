//! Single requests to a folder or an S3 service. Every durable write of the store is here, and a
//! crash loses only those that have not returned.
//!
//! S3 throttles, drops and stalls requests as a matter of course, so each is repeated until it
//! works, and raced against a second once it is late. All are safe to repeat.

use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    ClientOptions, Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
};
use rushes_format::MAX_BLOCK_BYTES;
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::flow::Flow;
use super::folder::{Folder, Unreadable};
use super::health::{Health, Latency};
use super::stamps::{self, Stamp, StampFile, Stamps};

pub const ID_PATH: &str = "v1/id";
pub const WRONG_ID: &str = "its v1/id is gone or changed; check that its disk is mounted";
/// A wrong address or key is reported this soon.
const OPENING_PATIENCE: Duration = Duration::from_secs(10);
/// Longer than two stores that both find a bucket unnamed take to name it.
const NAMING_TIME: Duration = Duration::from_secs(1);
/// As long as a program waits for a read.
const REQUEST_PATIENCE: Duration = Duration::from_secs(30);
/// A store that has just started hears from the hub sooner than this, if the hub is there.
const HUB_PATIENCE: Duration = Duration::from_secs(2);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(15);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(25);
/// The end of an outage is noticed this late, at worst.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A bucket that is slow because it is overloaded must not be asked for twice as much.
const MAX_HEDGES: usize = 24;
/// How long a hedge may keep its place before another is tried, and the wait before the first of a
/// kind that has not been timed.
const HEDGE_LIFE: Duration = Duration::from_millis(500);

pub enum Backend {
    Folder(PathBuf),
    S3(S3Settings),
}

/// All are required: given no keys, the S3 library would ask a cloud metadata address for some.
pub struct S3Settings {
    pub endpoint: String,
    pub bucket: String,
    pub region: String,
    pub access_key: String,
    pub secret_key: String,
}

/// A request failed for the bucket's sake, and may work at another store, or later.
#[derive(Debug, thiserror::Error)]
#[error("the bucket failed")]
pub struct Ailing;

/// Where a folder's bytes may come from. The page cache can hide rot until the next restart.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    PageCache,
    Disk,
}

/// What a lookup shows of an object. It changes whenever the object is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Outside {
    pub bytes: u64,
    version: u64,
}

impl Outside {
    pub fn new(bytes: u64, version: impl Hash) -> Self {
        Self { bytes, version: BuildHasherDefault::<DefaultHasher>::new().hash_one(version) }
    }
}

pub struct Objects {
    store: Arc<dyn ObjectStore>,
    /// `None` for S3.
    folder: Option<PathBuf>,
    id: OnceLock<String>,
    pub stamps: Stamps,
    /// What receipts carry. `None` until the hub has named its stamp.
    pub epoch: watch::Sender<Option<u64>>,
    /// When the last check began that found this to be the bucket.
    confirmed_at: Mutex<Instant>,
    pub health: Health,
    hedges: Semaphore,
    reads: Latency,
    writes: Latency,
    /// Empty writes, which are quicker than a block's and slower than a lookup.
    stampings: Latency,
    lookups: Latency,
}

impl Objects {
    /// With `may_create`, it gives the bucket an id if it has none.
    pub async fn open(
        backend: &Backend,
        stamp_file: Option<StampFile>,
        may_create: bool,
    ) -> Result<Self> {
        let (store, folder, place) = match backend {
            Backend::Folder(folder) => (
                open_folder(folder, may_create),
                Some(folder.clone()),
                format!("folder {}", folder.display()),
            ),
            Backend::S3(s3) => {
                (open_s3(s3), None, format!("bucket {} at {}", s3.bucket, s3.endpoint))
            }
        };
        let opening = async {
            let (id, stamps, health, reads, writes, stampings, lookups) = Default::default();
            let mut objects = Self {
                store: store?,
                folder,
                id,
                stamps,
                epoch: watch::Sender::new(stamp_file.is_none().then_some(0)),
                confirmed_at: Instant::now().into(),
                health,
                hedges: Semaphore::new(MAX_HEDGES),
                reads,
                writes,
                stampings,
                lookups,
            };
            let named = timeout(OPENING_PATIENCE, objects.name(may_create)).await;
            let id = named.map_err(|_| anyhow!(objects.health.cause()))??;
            objects.stamps = Stamps::load(stamp_file, objects.id.get_or_init(|| id));
            objects.check_identity().await?;
            anyhow::Ok(objects)
        };
        opening.await.with_context(|| format!("cannot use the {place}"))
    }

    /// Some services ignore the condition on a write, so an id that exists is never written over,
    /// and a new one counts only once any rival's has landed.
    async fn name(&self, may_create: bool) -> Result<String> {
        if let Some(id) = self.read_id().await? {
            return Ok(id);
        }
        ensure!(may_create, "it has no {ID_PATH}, so it is no studio's bucket");
        let (path, fresh) = (Path::from(ID_PATH), format!("{:032x}", rand::random::<u128>()));
        let create = || async {
            match self.store.put_opts(&path, fresh.clone().into(), PutMode::Create.into()).await {
                Ok(_) | Err(Error::AlreadyExists { .. }) => Ok(()),
                Err(error) => Err(error.into()),
            }
        };
        self.request(&self.lookups, create).await?;
        if !self.is_folder() {
            sleep(NAMING_TIME).await;
        }
        self.read_id().await?.context("it lost what was written to it")
    }

    async fn read_id(&self) -> Result<Option<String>> {
        let path = Path::from(ID_PATH);
        let id = self.request(&self.lookups, || self.read_once(&path)).await?;
        Ok(id.map(|id| String::from_utf8_lossy(&id).into()))
    }

    pub fn id(&self) -> &str {
        self.id.get().expect("it is named as it is opened")
    }

    pub async fn watch_health(&self) -> ! {
        let probe = || async {
            if self.is_folder() && self.health.doubts_disk() {
                self.request(&self.lookups, || self.in_folder(Folder::reach_disk)).await?;
            }
            self.check_identity().await
        };
        self.health.watch(&self.lookups, probe).await
    }

    /// Fails unless this is still the studio's bucket, by a check that begins after the call. Whatever
    /// was written or found before that is therefore in it. Callers share checks.
    pub async fn confirm(&self) -> Result<()> {
        let asked_at = Instant::now();
        let checking = async {
            let mut confirmed_at = self.confirmed_at.lock().await;
            if *confirmed_at <= asked_at {
                let began = Instant::now();
                self.check_identity().await?;
                *confirmed_at = began;
            }
            Ok(())
        };
        let checked = timeout(REQUEST_PATIENCE, checking).await;
        self.blame(checked.unwrap_or_else(|_| Err(anyhow!(self.health.cause()))))
    }

    async fn check_identity(&self) -> Result<()> {
        let check = async |stamp| match self.has_stamp(stamp).await? {
            true => Ok(()),
            false => Err(self.stamps.refusal(stamp)),
        };
        let stamped = try_join_all(self.stamps.expected().into_iter().map(check));
        let (id, stamped) = tokio::join!(self.read_id(), stamped);
        ensure!(id?.is_some_and(|found| found == self.id()), WRONG_ID);
        stamped.map(drop)
    }

    async fn has_stamp(&self, stamp: Stamp) -> Result<bool> {
        let path = stamps::path(stamp);
        Ok(self.request(&self.lookups, || self.look_up_once(&path)).await?.is_some())
    }

    /// Keeps a sibling's latest stamp, if it is in this bucket.
    pub async fn witness(self: &Arc<Self>) -> Result<()> {
        let (heard, objects) = (*self.stamps.heard.lock(), self.clone());
        if let Some(stamp) = heard
            && self.has_stamp(stamp).await?
        {
            spawn_blocking(move || objects.stamps.seen.record(objects.id(), stamp)).await??;
        }
        Ok(())
    }

    /// Leaves a new stamp, and keeps it.
    pub async fn stamp(self: &Arc<Self>) -> Result<()> {
        let (stamp, objects) = (self.leave_stamp().await?, self.clone());
        Ok(spawn_blocking(move || objects.stamps.own.record(objects.id(), stamp)).await??)
    }

    pub async fn leave_stamp(&self) -> Result<Stamp> {
        let stamp = rand::random();
        self.write_timed(&self.stampings, &stamps::path(stamp), &Bytes::new()).await?;
        Ok(stamp)
    }

    /// Fails unless the hub has named its stamp. That counts against this store's health.
    pub async fn epoch(&self) -> Result<u64> {
        if let Some(epoch) = *self.epoch.borrow() {
            return Ok(epoch);
        }
        let mut epochs = self.epoch.subscribe();
        let waiting = async {
            let epoch = timeout(HUB_PATIENCE, epochs.wait_for(Option::is_some)).await;
            let epoch = epoch.ok().and_then(|epoch| *epoch.ok()?);
            epoch.context("the hub has not confirmed that this is the studio's bucket")
        };
        self.counted(&self.health.writing, waiting).await
    }

    pub fn is_away(&self) -> bool {
        self.health.trouble.borrow().is_some()
    }

    pub fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    /// How long before it is needed a block should be asked for: time for a request to prove late,
    /// and for its hedge.
    pub fn lead_time(&self) -> Duration {
        3 * self.lookups.unloaded()
    }

    pub async fn read(&self, path: &Path, depth: Depth) -> Result<Option<Bytes>> {
        let read = || async {
            let name = name_of(path);
            let read = move |folder: &Folder| {
                if depth == Depth::Disk {
                    folder.drop_cached(&name);
                }
                folder.read(&name)
            };
            match self.is_folder() {
                true => self.in_folder(read).await,
                false => self.read_once(path).await,
            }
        };
        let began = Instant::now();
        let read = self.counted(&self.health.reading, self.request(&self.reads, read)).await;
        // One object that never reads, in a bucket that is otherwise well, is as good as lost.
        if let Err(error) = &read
            && began.elapsed() >= REQUEST_PATIENCE
            && !self.is_away()
            && self.confirm().await.is_ok()
        {
            return self.blame(Err(Unreadable(format!("{error:#}")).into()));
        }
        read
    }

    async fn read_once(&self, path: &Path) -> Result<Option<Bytes>> {
        match found(self.store.get(path).await)? {
            // Nothing so large was ever written, so any bytes that fail verification will do.
            Some(object) if object.meta.size > MAX_BLOCK_BYTES as u64 => Ok(Some(Bytes::new())),
            Some(object) => Ok(Some(object.bytes().await?)),
            None => Ok(None),
        }
    }

    /// `None` if there is no such object.
    pub async fn look_up(&self, path: &Path) -> Result<Option<Outside>> {
        self.counted(&self.health.reading, self.request(&self.lookups, || self.look_up_once(path)))
            .await
    }

    async fn look_up_once(&self, path: &Path) -> Result<Option<Outside>> {
        let name = name_of(path);
        match self.is_folder() {
            true => self.in_folder(move |folder| folder.look_up(&name)).await,
            false => {
                Ok(found(self.store.head(path).await)?.map(|it| Outside::new(it.size, it.e_tag)))
            }
        }
    }

    /// Returns once the object is on stable storage, in the studio's bucket.
    pub async fn write(&self, path: &Path, bytes: &Bytes) -> Result<Outside> {
        self.write_timed(&self.writes, path, bytes).await
    }

    async fn write_timed(&self, latency: &Latency, path: &Path, bytes: &Bytes) -> Result<Outside> {
        let write = || async {
            let (name, bytes) = (name_of(path), bytes.clone());
            match self.is_folder() {
                true => self.in_folder(move |folder| folder.write(&name, &bytes)).await,
                false => {
                    let length = bytes.len() as u64;
                    Ok(Outside::new(length, self.store.put(path, bytes.into()).await?.e_tag))
                }
            }
        };
        // The bucket might come back between a write to its stand-in and the check that follows.
        if self.is_away() {
            self.confirm().await?;
        }
        let written = self.counted(&self.health.writing, self.request(latency, write)).await?;
        self.confirm().await.map(|()| written)
    }

    /// Makes an object that was found as safe as one that was written. A file shows in its folder
    /// just before the folder is synced, and its writer may be another store.
    pub async fn settle(&self, path: &Path) -> Result<()> {
        if !self.is_folder() {
            return Ok(());
        }
        let settle = || {
            let name = name_of(path);
            self.in_folder(move |folder| Ok(folder.settle(&name)?))
        };
        self.counted(&self.health.writing, self.request(&self.stampings, settle)).await
    }

    pub async fn list(&self, prefix: &Path, offset: &Path) -> Result<Vec<ObjectMeta>> {
        let list =
            || async { Ok(self.store.list_with_offset(Some(prefix), offset).try_collect().await?) };
        let objects = self.blame(self.request(&Latency::default(), list).await)?;
        self.confirm().await.map(|()| objects)
    }

    async fn in_folder<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Folder) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (path, id) = (self.folder.clone().expect("it is a folder"), self.id().to_owned());
        spawn_blocking(move || call(&Folder::open(&path, &id)?)).await?
    }

    /// Runs a request that somebody is waiting for. These, and not only probes, decide the health.
    async fn counted<T>(&self, flow: &Flow, request: impl Future<Output = Result<T>>) -> Result<T> {
        let open = flow.open();
        let result = Box::pin(request).await;
        open.end(&result);
        self.blame(result)
    }

    fn blame<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|_| self.health.suspect()).context(Ailing)
    }

    async fn request<T, F: Future<Output = Result<T>>>(
        &self,
        latency: &Latency,
        send: impl Fn() -> F,
    ) -> Result<T> {
        let attempt = || async {
            let began = Instant::now();
            let result = Box::pin(send()).await;
            match &result {
                Ok(_) => {
                    latency.record(began.elapsed());
                    self.health.handle_answer();
                }
                Err(error) => self.health.handle_failure(error.to_string()),
            }
            result
        };
        // A disk that is slow or has failed gains nothing from being asked again.
        let is_remote = !self.is_folder();
        let retrying = async {
            let mut delay = FIRST_RETRY_DELAY;
            loop {
                match attempt().await {
                    Err(error) if is_remote && may_pass(&error) => count_repeat("retry"),
                    result => break result,
                }
                sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
                delay = MAX_RETRY_DELAY.min(2 * delay);
            }
        };
        let hedging = async {
            loop {
                let late = latency.late().unwrap_or(HEDGE_LIFE);
                sleep(late).await;
                let _place = self.hedges.acquire().await;
                count_repeat("hedge");
                match timeout(HEDGE_LIFE.max(2 * late), attempt()).await {
                    Ok(Ok(answer)) => break answer,
                    Ok(Err(_)) => sleep(MAX_RETRY_DELAY).await,
                    Err(_) => {}
                }
            }
        };
        tokio::select! {
            biased;
            result = retrying => result,
            answer = hedging, if is_remote => Ok(answer),
            () = sleep(REQUEST_PATIENCE) => Err(anyhow!(self.health.cause())),
            never = self.health.worry() => never,
        }
    }
}

fn name_of(path: &Path) -> PathBuf {
    path.as_ref().into()
}

fn may_pass(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Generic { .. }))
}

fn count_repeat(kind: &'static str) {
    metrics::counter!("rushes_store_repeated_requests_total", "kind" => kind).increment(1);
}

fn open_folder(folder: &std::path::Path, may_create: bool) -> Result<Arc<dyn ObjectStore>> {
    if may_create {
        std::fs::create_dir_all(folder)?;
    }
    // A store that was killed may have left folders that it had made but not yet synced.
    rustix::fs::syncfs(File::open(folder)?)?;
    Ok(Arc::new(LocalFileSystem::new_with_prefix(folder)?.with_fsync(true)))
}

fn open_s3(settings: &S3Settings) -> Result<Arc<dyn ObjectStore>> {
    // Blocks are encrypted, so a bucket on the studio's own network may speak plain HTTP.
    let client = ClientOptions::new().with_allow_http(true).with_timeout(ATTEMPT_TIMEOUT);
    let builder = AmazonS3Builder::new()
        .with_endpoint(&settings.endpoint)
        .with_client_options(client)
        // The library's retries would hide a bucket that is away, and be timed as one request.
        .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
        .with_bucket_name(&settings.bucket)
        .with_region(&settings.region)
        .with_access_key_id(&settings.access_key)
        .with_secret_access_key(&settings.secret_key);
    Ok(Arc::new(builder.build()?))
}

fn found<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}
