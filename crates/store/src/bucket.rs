//! Where the blocks rest: a local folder or an S3 bucket. Every durable write of the store is here.
//!
//! ```text
//! v1/id                 a random name for this bucket
//! v1/blocks/ab/abcd…    one sealed block, under its id
//! v1/whole/ab/abcd…     empty: every block under this index block is present
//! v1/objects/NAME       the hub's backups
//! ```

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rushes_format::{BlockId, MAX_BLOCK_BYTES, VerifiedBlock};

/// Spares a receipt from asking the bucket about blocks that were written a moment ago.
const BLOCKS_REMEMBERED: usize = 1 << 20;
const MAX_DAMAGED_REMEMBERED: usize = 100_000;
/// The library's own limits would leave a program's read hanging for three minutes with S3 down.
const S3_TIMEOUT: Duration = Duration::from_secs(15);
const S3_RETRIES: usize = 5;
const MAX_OBJECT_NAME_BYTES: usize = 200;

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

pub struct Bucket {
    objects: Arc<dyn ObjectStore>,
    id: String,
    present: Cache<BlockId, ()>,
    damaged: Mutex<BTreeSet<BlockId>>,
    /// A file shows in its folder just before the folder is synced, and must not count until then.
    writing: Mutex<HashMap<BlockId, usize>>,
}

impl Bucket {
    /// Fails unless the bucket can be read and written.
    pub async fn open(backend: &Backend) -> Result<Self> {
        let (objects, place): (Result<Arc<dyn ObjectStore>>, _) = match backend {
            Backend::Folder(folder) => {
                (open_folder(folder), format!("folder {}", folder.display()))
            }
            Backend::S3(s3) => (open_s3(s3), format!("bucket {} at {}", s3.bucket, s3.endpoint)),
        };
        let opening = async {
            let objects = objects?;
            Ok::<_, anyhow::Error>((name_bucket(&objects).await?, objects))
        };
        let (id, objects) = opening.await.with_context(|| format!("cannot use the {place}"))?;
        let present = Cache::new(BLOCKS_REMEMBERED);
        Ok(Self { objects, id, present, damaged: Mutex::default(), writing: Mutex::default() })
    }

    /// The same for every store over this bucket, and different for any other bucket.
    pub fn id(&self) -> &str {
        &self.id
    }

    /// Returns once the block is on stable storage. Replaces a damaged copy.
    pub async fn put(&self, block: &VerifiedBlock) -> Result<()> {
        let id = block.id();
        *self.writing.lock().entry(id).or_default() += 1;
        let written = self.objects.put(&path("blocks", id), block.bytes().clone().into()).await;
        // After a failure the file may be there unsynced, so it is treated as damaged.
        self.record_health(id, written.is_ok());
        self.writing.lock().retain(|other, writers| {
            *writers -= usize::from(*other == id);
            *writers > 0
        });
        written.map(drop).with_context(|| format!("cannot store block {id}"))
    }

    /// `None` if there is no sound copy.
    pub async fn get(&self, id: BlockId) -> Result<Option<VerifiedBlock>> {
        let Some(bytes) = self.read(&path("blocks", id)).await? else {
            self.present.remove(&id);
            return Ok(None);
        };
        let block = VerifiedBlock::verify(id, bytes).ok();
        if block.is_none() {
            tracing::error!(%id, "a stored block is damaged; asking the offices for a copy");
            metrics::counter!("rushes_store_damaged_blocks_total").increment(1);
            self.record_health(id, false);
        }
        Ok(block)
    }

    /// Whether the block is on stable storage and not known to be damaged.
    pub async fn has(&self, id: BlockId) -> Result<bool> {
        if self.present.contains_key(&id) {
            return Ok(true);
        }
        Ok(self.exists(&path("blocks", id)).await? && self.is_settled(id))
    }

    /// Like [`Self::has`], but reads and hashes the block.
    pub async fn has_sound(&self, id: BlockId) -> Result<bool> {
        Ok(self.get(id).await?.is_some() && self.is_settled(id))
    }

    pub fn is_settled(&self, id: BlockId) -> bool {
        let is_unsynced = self.writing.lock().contains_key(&id) && !self.present.contains_key(&id);
        !is_unsynced && !self.damaged.lock().contains(&id)
    }

    /// Asks the offices for a block that a reader did not find, unless it has just been stored.
    pub fn record_absent(&self, id: BlockId) {
        if !self.present.contains_key(&id) {
            self.record_health(id, false);
        }
    }

    /// Remembers that a sound copy exists, or that one is needed.
    fn record_health(&self, id: BlockId, is_sound: bool) {
        let mut damaged = self.damaged.lock();
        if is_sound {
            damaged.remove(&id);
            self.present.insert(id, ());
        } else {
            self.present.remove(&id);
            if damaged.len() < MAX_DAMAGED_REMEMBERED {
                damaged.insert(id);
            }
        }
    }

    /// Up to `limit` blocks that need a sound copy, from a random place so that each gets a turn.
    pub fn damaged(&self, limit: usize) -> Vec<BlockId> {
        let (damaged, from) = (self.damaged.lock(), BlockId(rand::random()));
        damaged.range(from..).chain(damaged.range(..from)).take(limit).copied().collect()
    }

    pub async fn is_whole(&self, index: BlockId) -> Result<bool> {
        self.exists(&path("whole", index)).await
    }

    pub async fn mark_whole(&self, index: BlockId) -> Result<()> {
        self.objects.put(&path("whole", index), Bytes::new().into()).await?;
        Ok(())
    }

    pub async fn put_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.objects.put(&object_path(name)?, bytes.into()).await?;
        Ok(())
    }

    pub async fn get_object(&self, name: &str) -> Result<Option<Bytes>> {
        self.read(&object_path(name)?).await
    }

    pub async fn list_objects(&self) -> Result<Vec<String>> {
        let objects: Vec<_> = self.objects.list(Some(&"v1/objects".into())).try_collect().await?;
        let names = objects.iter().filter_map(|object| object.location.filename());
        Ok(names.map(str::to_owned).collect::<BTreeSet<_>>().into_iter().collect())
    }

    async fn read(&self, path: &Path) -> Result<Option<Bytes>> {
        match found(self.objects.get(path).await)? {
            // Nothing so large was ever written, so any bytes that fail verification will do.
            Some(object) if object.meta.size > MAX_BLOCK_BYTES as u64 => Ok(Some(Bytes::new())),
            Some(object) => Ok(Some(object.bytes().await?)),
            None => Ok(None),
        }
    }

    async fn exists(&self, path: &Path) -> Result<bool> {
        Ok(found(self.objects.head(path).await)?.is_some())
    }
}

fn open_folder(folder: &std::path::Path) -> Result<Arc<dyn ObjectStore>> {
    std::fs::create_dir_all(folder)?;
    // A store that was killed may have left files that it had renamed but not yet synced.
    nix::unistd::syncfs(std::fs::File::open(folder)?)?;
    Ok(Arc::new(LocalFileSystem::new_with_prefix(folder)?.with_fsync(true)))
}

fn open_s3(settings: &S3Settings) -> Result<Arc<dyn ObjectStore>> {
    let builder = AmazonS3Builder::new()
        .with_endpoint(&settings.endpoint)
        // Blocks are encrypted, so a bucket on the studio's own network may speak plain HTTP.
        .with_client_options(ClientOptions::new().with_allow_http(true).with_timeout(S3_TIMEOUT))
        .with_retry(RetryConfig {
            max_retries: S3_RETRIES,
            retry_timeout: S3_TIMEOUT,
            ..Default::default()
        })
        .with_bucket_name(&settings.bucket)
        .with_region(&settings.region)
        .with_access_key_id(&settings.access_key)
        .with_secret_access_key(&settings.secret_key);
    Ok(Arc::new(builder.build()?))
}

async fn name_bucket(objects: &Arc<dyn ObjectStore>) -> Result<String> {
    let (path, fresh) = (Path::from("v1/id"), format!("{:032x}", rand::random::<u128>()));
    match objects.put_opts(&path, fresh.into(), PutMode::Create.into()).await {
        Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => {}
        Err(error) => return Err(error.into()),
    }
    Ok(String::from_utf8(objects.get(&path).await?.bytes().await?.into())?)
}

fn found<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => Ok(Some(result?)),
    }
}

fn path(shelf: &str, id: BlockId) -> Path {
    format!("v1/{shelf}/{:02x}/{id}", id.0[0]).into()
}

fn object_path(name: &str) -> Result<Path> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    let fits = (1..=MAX_OBJECT_NAME_BYTES).contains(&name.len()) && !name.starts_with('.');
    ensure!(is_plain && fits, "{name:?} is not an object name; use letters, digits, - _ and .");
    Ok(format!("v1/objects/{name}").into())
}
