//! Single requests to a folder or an S3 service. Every durable write of the store is here, and a
//! crash loses only those that have not returned.
//!
//! S3 throttles, drops and stalls requests as a matter of course, so each is repeated until it
//! works, and raced against a second once it is late. All are safe to repeat.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    ClientOptions, Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
};
use rushes_format::MAX_BLOCK_BYTES;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::health::{Health, Latency};

const ID_PATH: &str = "v1/id";
/// A wrong address or key is reported this soon.
const OPENING_PATIENCE: Duration = Duration::from_secs(10);
/// Longer than two stores that both find a bucket unnamed take to name it.
const NAMING_TIME: Duration = Duration::from_secs(1);
/// As long as a program waits for a read.
const REQUEST_PATIENCE: Duration = Duration::from_secs(30);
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

pub struct Objects {
    store: Arc<dyn ObjectStore>,
    /// `None` for S3.
    folder: Option<PathBuf>,
    pub health: Health,
    hedges: Semaphore,
    reads: Latency,
    writes: Latency,
    /// Empty writes, which are quicker than a block's and slower than a lookup.
    marks: Latency,
    lookups: Latency,
}

impl Objects {
    /// Also returns the bucket's id, and gives it one if it has none.
    pub async fn open(backend: &Backend) -> Result<(Self, String)> {
        let (store, folder, place) = match backend {
            Backend::Folder(folder) => {
                (open_folder(folder), Some(folder.clone()), format!("folder {}", folder.display()))
            }
            Backend::S3(s3) => {
                (open_s3(s3), None, format!("bucket {} at {}", s3.bucket, s3.endpoint))
            }
        };
        let opening = async {
            let (health, reads, writes, marks, lookups) = Default::default();
            let hedges = Semaphore::new(MAX_HEDGES);
            let objects =
                Self { store: store?, folder, health, hedges, reads, writes, marks, lookups };
            let named = timeout(OPENING_PATIENCE, objects.name()).await;
            let id = named.map_err(|_| anyhow!(objects.health.cause()))??;
            anyhow::Ok((objects, id))
        };
        opening.await.with_context(|| format!("cannot use the {place}"))
    }

    /// Some services ignore the condition on a write, so an id that exists is never written over,
    /// and a new one counts only once any rival's has landed.
    async fn name(&self) -> Result<String> {
        if let Some(id) = self.read_id().await? {
            return Ok(id);
        }
        let (path, fresh) = (Path::from(ID_PATH), format!("{:032x}", rand::random::<u128>()));
        let create = || async {
            match self.store.put_opts(&path, fresh.clone().into(), PutMode::Create.into()).await {
                Ok(_) | Err(Error::AlreadyExists { .. }) => Ok(()),
                Err(error) => Err(error),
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

    pub async fn watch_health(&self, id: &str) -> ! {
        let probe = || async {
            let is_same = self.read_id().await?.is_some_and(|found| found == id);
            ensure!(is_same, "its {ID_PATH} is gone or changed; check that its disk is mounted");
            Ok(())
        };
        self.health.watch(&self.lookups, probe).await
    }

    pub fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    /// How long before it is needed a block should be asked for: time for a request to prove late,
    /// and for its hedge.
    pub fn lead_time(&self) -> Duration {
        3 * self.lookups.unloaded()
    }

    pub async fn read(&self, path: &Path) -> Result<Option<Bytes>> {
        self.request(&self.reads, || self.read_once(path)).await
    }

    async fn read_once(&self, path: &Path) -> object_store::Result<Option<Bytes>> {
        match found(self.store.get(path).await)? {
            // Nothing so large was ever written, so any bytes that fail verification will do.
            Some(object) if object.meta.size > MAX_BLOCK_BYTES as u64 => Ok(Some(Bytes::new())),
            Some(object) => Ok(Some(object.bytes().await?)),
            None => Ok(None),
        }
    }

    /// `None` if there is no such object.
    pub async fn size(&self, path: &Path) -> Result<Option<u64>> {
        let head = || async { found(self.store.head(path).await) };
        Ok(self.request(&self.lookups, head).await?.map(|object| object.size))
    }

    /// Returns once the object is on stable storage.
    pub async fn write(&self, path: &Path, bytes: &Bytes) -> Result<()> {
        let latency = if bytes.is_empty() { &self.marks } else { &self.writes };
        self.request(latency, || self.store.put(path, bytes.clone().into())).await.map(drop)
    }

    /// Makes an object that was found as safe as one that was written. A file shows in its folder
    /// just before the folder is synced, and its writer may be another store.
    pub async fn settle(&self, path: &Path) -> Result<()> {
        let Some(root) = &self.folder else { return Ok(()) };
        let folder = root.join(path.as_ref()).with_file_name("");
        Ok(tokio::task::spawn_blocking(|| File::open(folder)?.sync_all()).await??)
    }

    pub async fn list(&self, prefix: &Path) -> Result<Vec<ObjectMeta>> {
        self.request(&Latency::default(), || self.store.list(Some(prefix)).try_collect()).await
    }

    async fn request<T, F: Future<Output = object_store::Result<T>>>(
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
                    Err(Error::Generic { .. }) if is_remote => count_repeat("retry"),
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
            result = retrying => Ok(result?),
            answer = hedging, if is_remote => Ok(answer),
            () = sleep(REQUEST_PATIENCE), if is_remote => Err(anyhow!(self.health.cause())),
            never = self.health.worry() => never,
        }
    }
}

fn count_repeat(kind: &'static str) {
    metrics::counter!("rushes_store_repeated_requests_total", "kind" => kind).increment(1);
}

fn open_folder(folder: &std::path::Path) -> Result<Arc<dyn ObjectStore>> {
    std::fs::create_dir_all(folder)?;
    // A store that was killed may have left folders that it had made but not yet synced.
    nix::unistd::syncfs(File::open(folder)?)?;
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
