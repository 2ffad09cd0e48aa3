//! Single requests to a folder or an S3 service. Every durable write of the store is here, and a
//! crash loses only those that have not returned.

pub mod ballots;
mod deleting;
mod once;

use std::fs::File;
use std::future::pending;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{Error, ListResult, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
pub use once::Creation;
use rushes_format::MAX_BLOCK_BYTES;
use rushes_format::bars::ended_path;
use rushes_wire::Due;
use tokio::sync::{Mutex, OnceCell, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::barring::Barring;
use super::flow::Flow;
use super::folder::Folder;
use super::health::{Health, Latency};
use super::log::LOG_PATH;
use super::requests::{REQUEST_PATIENCE, Requests, Room, Terms, Urgency};
use super::s3::{S3, S3Settings};
use super::stamps::{self, Stamp, StampFile, Stamps};
use crate::{Fullness, Hindrance, HindranceKind};

pub const ID_PATH: &str = "v1/id";
/// Below `v1`, as in `blocks/ab`.
const FOLDER_LEVELS: usize = 2;
pub const WRONG_ID: &str = "its v1/id is gone or changed; check that its disk is mounted";
/// A wrong address or key is reported this soon.
const OPENING_PATIENCE: Duration = Duration::from_secs(10);
/// Longer than two stores that both find a bucket unnamed take to name it.
const NAMING_TIME: Duration = Duration::from_secs(1);
/// A store that has just started hears from the hub sooner than this, if the hub is there.
const HUB_PATIENCE: Duration = Duration::from_secs(2);
/// A probe shares its link with uploads, which show no progress until they end.
const MAX_PROBE_ALLOWANCE: Duration = Duration::from_secs(2);

const CHECK_BELIEVED: Duration = Duration::from_secs(1);

/// What S3 lists in one request.
const PAGE_OBJECTS: usize = 1000;

pub enum Backend {
    Folder(PathBuf),
    S3(S3Settings),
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

/// When a write makes sure that this is still the studio's bucket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Check {
    After,
    /// This saves S3 a round trip. It is for a write that counts only once the hub's log has followed it.
    Beside,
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
    s3: Option<Arc<S3>>,
    id: OnceLock<String>,
    pub stamps: Stamps,
    pub barring: Barring,
    /// What receipts carry. `None` until the hub has named its stamp.
    pub epoch: watch::Sender<Option<u64>>,
    /// When the last check began that found this to be the bucket.
    confirmed_at: Mutex<Instant>,
    pub health: Health,
    requests: Requests,
    reads: Latency,
    writes: Latency,
    /// Empty writes, which are quicker than a block's and slower than a lookup.
    stampings: Latency,
    lookups: Latency,
    creations: Latency,
    keeps_conditions: OnceCell<bool>,
    /// What the bucket last said when it was asked to delete, if that was no.
    deletion_refusal: parking_lot::Mutex<Option<Hindrance>>,
}

impl Objects {
    /// With `may_create`, it gives the bucket an id if it has none.
    pub async fn open(
        backend: &Backend,
        stamp_file: Option<StampFile>,
        may_create: bool,
    ) -> Result<Self> {
        let place = match backend {
            Backend::Folder(folder) => format!("folder {}", folder.display()),
            Backend::S3(s3) => format!("bucket {} at {}", s3.bucket, s3.endpoint),
        };
        let opening = async {
            let (store, folder, s3) = match backend {
                Backend::Folder(folder) => {
                    (open_folder(folder, may_create)?, Some(folder.clone()), None)
                }
                Backend::S3(settings) => {
                    let s3 = S3::open(settings)?;
                    (s3.plain.clone() as _, None, Some(s3))
                }
            };
            let (id, stamps, health, reads, writes, stampings, lookups) = Default::default();
            let mut objects = Self {
                store,
                folder,
                requests: Requests::new(s3.is_some()),
                s3,
                id,
                stamps,
                barring: Barring::default(),
                epoch: watch::Sender::new(stamp_file.is_none().then_some(0)),
                confirmed_at: Instant::now().into(),
                health,

                reads,
                writes,
                stampings,
                lookups,
                creations: Latency::default(),
                keeps_conditions: OnceCell::new(),
                deletion_refusal: None.into(),
            };
            let named = timeout(OPENING_PATIENCE, objects.name(may_create)).await;
            let id = named.map_err(|_| anyhow!(objects.health.cause()))??;
            objects.stamps = Stamps::load(stamp_file, objects.id.get_or_init(|| id));
            objects.check_identity().await?;
            anyhow::Ok(objects)
        };
        opening.await.with_context(|| format!("cannot use the {place}"))
    }

    /// Some services ignore or refuse the condition on a write, so an id that exists is never written over,
    /// and a new one counts only once any rival's has landed.
    async fn name(&self, may_create: bool) -> Result<String> {
        if let Some(id) = self.read_id().await? {
            return Ok(id);
        }
        ensure!(may_create, "it has no {ID_PATH}, so it is no studio's bucket");
        let (path, fresh) = (Path::from(ID_PATH), format!("{:032x}", rand::random::<u128>()));
        let fresh = Bytes::from(fresh);
        let create = || async {
            if self.is_folder() {
                // The other calls on a folder need its id.
                return Creation::of(
                    self.store
                        .put_opts(&path, fresh.clone().into(), PutMode::Create.into())
                        .await
                        .map_err(Into::into),
                );
            }
            match self.create_once(&path, &fresh, None).await? {
                Creation::Refused => self.write_if_absent(&path, &fresh, None).await,
                creation => Ok(creation),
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
        let id = self.request(&self.lookups, || self.read_once(&path, None)).await?;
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
        let allowance = || self.requests.up.drain_time().min(MAX_PROBE_ALLOWANCE);
        self.health.watch(&self.lookups, allowance, probe).await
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

    /// As [`Self::confirm`], for a caller that must not wait for another's check to end.
    pub async fn confirm_alone(&self) -> Result<()> {
        self.blame(self.check_identity().await)
    }

    async fn check_identity(&self) -> Result<()> {
        let check = async |stamp| match self.has(stamps::path(stamp)).await? {
            true => Ok(()),
            false => Err(self.stamps.refusal(stamp)),
        };
        let stamped = try_join_all(self.stamps.expected().into_iter().map(check));
        let list = self.barring.number();
        let (id, stamped, has_ended) =
            tokio::join!(self.read_id(), stamped, self.has(ended_path(list).into()));
        ensure!(id?.is_some_and(|found| found == self.id()), WRONG_ID);
        if stamped.and(has_ended)? {
            self.barring.handle_ended(list);
        }
        Ok(())
    }

    async fn has(&self, path: Path) -> Result<bool> {
        Ok(self.request(&self.lookups, || self.look_up_once(&path)).await?.is_some())
    }

    /// Keeps a sibling's latest stamp, if it is in this bucket.
    pub async fn witness(self: &Arc<Self>) -> Result<()> {
        let (heard, objects) = (*self.stamps.heard.lock(), self.clone());
        if let Some(stamp) = heard
            && self.has(stamps::path(stamp)).await?
        {
            spawn_blocking(move || objects.stamps.seen.record(objects.id(), stamp)).await??;
        }
        Ok(())
    }

    /// Leaves a new stamp, and keeps it.
    pub async fn stamp(self: &Arc<Self>) -> Result<()> {
        let (stamp, objects) = (self.leave_stamp().await?, self.clone());
        let keep = move || {
            let saved = objects.stamps.latest.save();
            objects.stamps.own.record(objects.id(), stamp).and(saved)
        };
        Ok(spawn_blocking(keep).await??)
    }

    pub async fn leave_stamp(&self) -> Result<Stamp> {
        let stamp = rand::random();
        self.write_on(
            Terms::small(&self.stampings),
            &stamps::path(stamp),
            &Bytes::new(),
            pending(),
            Check::After,
        )
        .await?;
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

    /// What is wrong with real requests, even if the bucket answers its probes.
    pub fn impairment(&self) -> Option<String> {
        self.health.impairment(self.requests.up.drain_time())
    }

    /// For a person: whatever holds requests up, or has lately.
    pub fn complaint(&self) -> Option<String> {
        let links = [("to", &self.requests.up), ("from", &self.requests.down)];
        let slowness = links.into_iter().find_map(|(way, window)| {
            let mbit_per_s = window.bottleneck()? * 8e-6;
            let cause = format!("blocks are queueing for the link {way} it, which carries about {mbit_per_s:.1} Mbit/s");
            Some(Hindrance { kind: HindranceKind::Slow, cause }.to_string())
        });
        let trouble = self.health.trouble.borrow().clone();
        let pressing = trouble.or_else(|| self.health.setback()).or(slowness);
        pressing.or_else(|| self.impairment()).or_else(|| self.deletion_complaint())
    }

    /// An S3 service does not say.
    pub async fn fullness(&self) -> Result<Fullness> {
        match self.is_folder() {
            true => self.in_folder(|folder| Ok(folder.fullness()?)).await,
            false => Ok(Fullness::Roomy),
        }
    }

    pub fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    /// How long before it is needed a block should be asked for: time for a request to prove late,
    /// and for its hedge.
    pub fn lead_time(&self) -> Duration {
        3 * self.lookups.unloaded()
    }

    /// A folder's thread runs `check` too, while the bytes are in its processor's cache.
    pub async fn read<T: Send + 'static>(
        &self,
        path: &Path,
        depth: Depth,
        urgency: Urgency,
        check: impl Fn(Bytes) -> T + Copy + Send + 'static,
    ) -> Result<Option<T>> {
        tracing::trace!("GET {path}");
        let read = |room| async move {
            let name = name_of(path);
            let read = move |folder: &Folder| {
                if depth == Depth::Disk {
                    folder.drop_cached(&name);
                }
                Ok(folder.read(&name)?.map(check))
            };
            match self.is_folder() {
                true => self.in_folder(read).await,
                false => Ok(self.read_once(path, room).await?.map(check)),
            }
        };
        let terms = self.requests.download(&self.reads, urgency);
        self.counted(&self.health.reading, self.transfer(&terms, read)).await
    }

    async fn read_once(&self, path: &Path, room: Room) -> Result<Option<Bytes>> {
        let Some(object) = found(self.store.get(path).await)? else { return Ok(None) };
        // Nothing so large was ever written, so any bytes that fail verification will do.
        if object.meta.size > max_bytes(&name_of(path)) {
            return Ok(Some(Bytes::new()));
        }
        let Some(share) = room else { return Ok(Some(object.bytes().await?)) };
        let (began, size) = (Instant::now(), object.meta.size);
        let pieces = object.into_stream().inspect_ok(|_| {
            share.handle_moved();
            self.health.handle_answer();
            self.health.reading.handle_progress();
        });
        let bytes = object_store::collect_bytes(pieces, Some(size)).await?;
        share.handle_delivered(began.elapsed(), Duration::ZERO);
        Ok(Some(bytes))
    }

    /// `None` if there is no such object.
    pub async fn look_up(&self, path: &Path) -> Result<Option<Outside>> {
        tracing::trace!("HEAD {path}");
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
        self.write_by(watch::channel(Due::Save).1, path, bytes, pending(), Check::After).await
    }

    /// As [`Self::write`]. If it becomes `unwanted` while it waits for its turn, it fails unsent.
    pub async fn write_by(
        &self,
        urgency: watch::Receiver<Due>,
        path: &Path,
        bytes: &Bytes,
        unwanted: impl Future<Output = ()>,
        check: Check,
    ) -> Result<Outside> {
        let terms = self.requests.upload(&self.writes, bytes.len(), Some(urgency));
        self.write_on(terms, path, bytes, unwanted, check).await
    }

    async fn write_on(
        &self,
        terms: Terms<'_>,
        path: &Path,
        bytes: &Bytes,
        unwanted: impl Future<Output = ()>,
        check: Check,
    ) -> Result<Outside> {
        let writing = async {
            let room = tokio::select! {
                biased;
                room = terms.room() => room?,
                () = unwanted => return Ok(None),
            };
            let write = |room| self.write_once(path, bytes, room);
            self.requests.run(&self.health, &terms, room, write).await.map(Some)
        };
        // The bucket might come back between a write to its stand-in and the check that follows.
        if self.is_away() {
            self.confirm().await?;
        }
        let writing = self.counted(&self.health.writing, writing);
        let (written, early) = match check {
            Check::Beside => self.beside(writing, self.confirm()).await?,
            Check::After => (writing.await?, None),
        };
        let written = written.context("its sender has gone")?;
        if early.is_none() {
            self.confirm().await?;
        }
        Ok(written)
    }

    /// On S3 a check goes beside a write, and what it found is returned if that still counts. A write that
    /// was slow may have waited while the bucket was trimmed or put back, and must be checked again.
    pub async fn beside<W, C>(
        &self,
        write: impl Future<Output = Result<W>>,
        check: impl Future<Output = Result<C>>,
    ) -> Result<(W, Option<C>)> {
        let began = (Instant::now(), SystemTime::now());
        let early = async { Ok(if self.is_folder() { None } else { check.await.ok() }) };
        let (written, early) = tokio::try_join!(write, early)?;
        // The steady clock stops while a machine is suspended.
        let took = began.0.elapsed().max(began.1.elapsed().unwrap_or_default());
        Ok((written, early.filter(|_| took < CHECK_BELIEVED)))
    }

    async fn write_once(&self, path: &Path, bytes: &Bytes, room: Room) -> Result<Outside> {
        let Some(s3) = &self.s3 else {
            let (name, bytes) = (name_of(path), bytes.clone());
            return self.in_folder(move |folder| folder.write(&name, &bytes)).await;
        };
        let put = s3.put((path, bytes, PutMode::Overwrite), room, self.delay()).await?;
        Ok(Outside::new(bytes.len() as u64, put.e_tag))
    }

    /// What a request that carries nothing takes at present.
    fn delay(&self) -> Duration {
        self.stampings.usual().max(self.lookups.usual())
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

    /// For a folder that has few objects.
    pub async fn paths_under(&self, folder: &str) -> Result<Vec<String>> {
        let list = || async {
            Ok(self
                .stream_under(folder)
                .map_ok(|it| it.location.into())
                .try_collect::<Vec<String>>()
                .await?)
        };
        self.counted(&self.health.reading, self.request(&Latency::default(), list)).await
    }

    pub fn stream_under(&self, folder: &str) -> BoxStream<'static, Result<ObjectMeta, Error>> {
        self.store.list(Some(&folder.into()))
    }

    /// As [`Self::stream_under`], for a listing of any length: each page is a request that is repeated.
    pub fn pages_under(self: &Arc<Self>, folder: &str) -> BoxStream<'static, Result<ObjectMeta>> {
        if self.is_folder() {
            return self.stream_under(folder).err_into().boxed();
        }
        let next = |(objects, folder, after): (Arc<Self>, Path, Option<Path>)| async move {
            let Some(after) = after else { return anyhow::Ok(None) };
            let list = || async {
                let rest = objects.store.list_with_offset(Some(&folder), &after);
                Ok(rest.take(PAGE_OBJECTS).try_collect().await?)
            };
            let page: Vec<ObjectMeta> = objects.request(&Latency::default(), list).await?;
            // Otherwise the next page would repeat this one for ever, or leave objects out.
            let names = || page.iter().map(|it| &it.location);
            ensure!(
                names().all(|it| *it > after) && (page.len() < PAGE_OBJECTS || names().is_sorted()),
                "the bucket does not list {folder} in order of name, from `start-after`; use a \
                 kind of bucket that does"
            );
            let after = page.get(PAGE_OBJECTS - 1).map(|it| it.location.clone());
            Ok(Some((futures::stream::iter(page).map(Ok), (objects, folder, after))))
        };
        let first = (self.clone(), folder.into(), Some(folder.into()));
        futures::stream::try_unfold(first, next).try_flatten().boxed()
    }

    /// It goes round [`Requests`], which would send it again, and the S3 client retries nothing.
    pub async fn delete_once(&self, paths: Vec<Path>) -> Result<()> {
        if self.is_folder() {
            let names = Vec::from_iter(paths.iter().map(name_of));
            return self.in_folder(move |it| Ok(it.delete_all(&names)?)).await;
        }
        self.delete_all(paths).await
    }

    /// As [`Self::delete_once`], but repeated like any other request.
    pub async fn delete_for_good(&self, paths: Vec<Path>) -> Result<()> {
        self.request(&Latency::default(), || self.delete_once(paths.clone())).await
    }

    async fn delete_all(&self, paths: Vec<Path>) -> Result<()> {
        if let Some(s3) = &self.s3 {
            return s3.delete(&paths).await;
        }
        let deleted = self.store.delete_stream(futures::stream::iter(paths).map(Ok).boxed());
        Ok(deleted.map(found).try_for_each(async |_| Ok(())).await?)
    }

    /// The objects and the folders that are directly in `folder`.
    pub async fn list_level(&self, folder: &Path) -> Result<ListResult> {
        let list = || async { Ok(self.store.list_with_delimiter(Some(folder)).await?) };
        let listed = self.blame(self.request(&Latency::default(), list).await)?;
        self.confirm().await.map(|()| listed)
    }

    /// A bucket that forbids this is in good health all the same.
    pub async fn delete_level(&self, folder: &Path) -> Result<()> {
        let paths = self.list_level(folder).await?.objects.into_iter().map(|it| it.location);
        self.delete_all(paths.collect()).await
    }

    pub(super) async fn in_folder<T: Send + 'static>(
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
        if let Err(error) = &result {
            self.health.handle_setback(Hindrance::of(error), Duration::MAX);
        }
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
        self.transfer(&Terms::small(latency), |_| send()).await
    }

    async fn transfer<T, F: Future<Output = Result<T>>>(
        &self,
        terms: &Terms<'_>,
        send: impl Fn(Room) -> F,
    ) -> Result<T> {
        self.requests.run(&self.health, terms, terms.room().await?, send).await
    }
}

/// Nothing longer was ever written under this name.
pub fn max_bytes(name: &std::path::Path) -> u64 {
    let may_be_segment = [LOG_PATH, ballots::BALLOTS_PATH].iter().any(|it| name.starts_with(it));
    (if may_be_segment { crate::MAX_SEGMENT_BYTES } else { MAX_BLOCK_BYTES }) as u64
}

fn name_of(path: &Path) -> PathBuf {
    path.as_ref().into()
}

/// Syncing the whole disk instead would wait for every other program's writes too.
fn sync_folders(top: &std::path::Path, levels_below: usize) -> std::io::Result<()> {
    if levels_below > 0 {
        for item in std::fs::read_dir(top)? {
            let item = item?;
            let synced = item.file_type().and_then(|kind| match kind.is_dir() {
                true => sync_folders(&item.path(), levels_below - 1),
                false => Ok(()),
            });
            match synced {
                // Another store has just deleted it.
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                synced => synced?,
            }
        }
    }
    File::open(top)?.sync_all()
}

fn open_folder(folder: &std::path::Path, may_create: bool) -> Result<Arc<dyn ObjectStore>> {
    if may_create && !folder.join(ID_PATH).exists() {
        std::fs::create_dir_all(folder)?;
        rustix::fs::syncfs(File::open(folder)?)?;
    }
    // A store that was killed may have left folders that it had made but not yet synced.
    if let Some(top) = folder.join(ID_PATH).parent().filter(|it| it.exists()) {
        sync_folders(top, FOLDER_LEVELS)?;
    }
    Ok(Arc::new(
        LocalFileSystem::new_with_prefix(folder)?.with_fsync(true).with_automatic_cleanup(true),
    ))
}

fn found<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn h144_a_folder_opens_while_another_store_deletes_in_it() {
        let folder = tempfile::tempdir().unwrap();
        let spares =
            Vec::from_iter((0..2000).map(|it| folder.path().join(format!("v1/spare/{it}"))));
        spares.iter().for_each(|it| std::fs::create_dir_all(it).unwrap());
        let sweep = std::thread::spawn(move || spares.iter().try_for_each(std::fs::remove_dir));
        while !sweep.is_finished() {
            super::open_folder(folder.path(), false).unwrap();
        }
        sweep.join().unwrap().unwrap();
    }
}
