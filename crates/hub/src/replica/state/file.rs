//! The ledger's rows on disk, written only in whole, synced steps.

use std::ops::RangeBounds;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use itertools::{Itertools, Position};
use lsm_tree::table::filter::standard_bloom::Builder as Filter;
use lsm_tree::{AbstractTree, InternalValue, SeqNo, Slice, Tree};
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use rushes_disk::stalls::{USUAL_ACCESS, timed};

use super::engine::{Engine, explain};
use super::folders;

/// Enough for the filters and indexes of some thirty million files. The kernel caches the rows.
const BLOCK_CACHE_BYTES: u64 = 384 << 20;
/// A write ends with eight syncs, and may wait for as many of a merge.
const USUAL_ENDING: Duration = USUAL_ACCESS.saturating_mul(16);
/// Keeps the tables of a whole state as small as merged ones.
const BYTES_PER_APPEND: usize = 32 << 20;
/// Rows that were read ahead, and those that every commit needs: members, users and folders.
const ROW_CACHE_BYTES: u64 = 32 << 20;
const TYPICAL_CACHED_ROW_BYTES: u64 = 256;
/// The rest is for rows that were read only once, as those read ahead are until they are applied.
const OFTEN_READ_SHARE: f64 = 0.5;
const EMPTY_RANGES_KEPT: usize = 256;

pub type Row = (Slice, Slice);
type RowCache = Cache<Box<[u8]>, Option<Vec<u8>>, RowBytes>;
type Bounds<'a> = (std::ops::Bound<&'a [u8]>, std::ops::Bound<&'a [u8]>);
type Found = lsm_tree::Result<InternalValue>;
type Find = dyn Fn(&[u8]) -> Option<Found> + Send + Sync;
type Scan = dyn Fn(Bounds) -> Box<dyn Iterator<Item = Found>> + Send + Sync;

/// One synced version of the rows. It stays readable while later versions are written, and its
/// tables stay on the disk until it is dropped.
#[derive(Clone)]
pub struct StateFile {
    version: Arc<Version>,
    engine: Arc<Engine>,
    path: Arc<PathBuf>,
}

/// The tree's own reads wait for a lock that it holds while it syncs. These hold the tables instead,
/// in types that the library does not name.
struct Version {
    find: Box<Find>,
    scan: Box<Scan>,
    lately_read: RowCache,
    /// Rules ask with each command about kinds of row that few studios have, and no filter answers that.
    empty_ranges: Cache<Vec<u8>, ()>,
}

impl StateFile {
    /// It is empty if there is none.
    pub fn open(path: &Path) -> Result<Self> {
        Self::open_with(path, BLOCK_CACHE_BYTES)
    }

    pub fn open_with(path: &Path, cache_bytes: u64) -> Result<Self> {
        let named = folders::named_by(path)?;
        let folder = named.clone().unwrap_or_else(|| folders::unused(path));
        let engine = Engine::open(&folder, cache_bytes)?;
        match named {
            None => folders::give_name(&folder, path)?,
            Some(_) => folders::sync_folder_of(path)?,
        }
        Self::latest(Arc::new(engine), Arc::new(path.to_owned()))
    }

    /// Fills a new one, in place of any at `path`. A failure leaves none.
    pub fn build(path: &Path, fill: impl FnOnce(Self) -> Result<Self>) -> Result<Self> {
        folders::remove(path)?;
        Self::open(path).and_then(fill).inspect_err(|_| drop(folders::remove(path)))
    }

    fn latest(engine: Arc<Engine>, path: Arc<PathBuf>) -> Result<Self> {
        // A merge may come between these two. It changes no row.
        let levels = engine.tree.current_version();
        let whole = engine.tree.get_version_history_lock().latest_version();
        let find = move |key: &[u8]| {
            let (runs, hash) =
                (levels.iter_levels().flat_map(|it| it.iter()), Filter::get_hash(key));
            let mut newest_first = runs.filter_map(|run| run.get_for_key(key));
            newest_first.find_map(|table| table.get(key, SeqNo::MAX, hash).transpose())
        };
        let scan = move |(from, to): Bounds| {
            let keys = (from.map(Slice::from), to.map(Slice::from));
            Box::new(Tree::create_internal_range(whole.clone(), &keys, SeqNo::MAX, None)) as _
        };
        let (find, scan, lately_read) = (Box::new(find), Box::new(scan), empty_row_cache()?);
        let empty_ranges = Cache::new(EMPTY_RANGES_KEPT);
        let version = Arc::new(Version { find, scan, lately_read, empty_ranges });
        Ok(Self { version, engine, path })
    }

    /// Syncs `changes`, which are in order, and returns the version that has them. No value means a removal.
    pub fn write<'a>(
        &self,
        changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Result<Self> {
        self.engine.wait_for_merges()?;
        let write = || {
            let mut tables = self.engine.tree.ingestion()?;
            for (key, value) in changes {
                match value {
                    Some(value) => tables.write(key, value)?,
                    None => tables.write_tombstone(key)?,
                }
            }
            timed(&self.engine.folder, USUAL_ENDING, || tables.finish())
        };
        self.checked(write())?;
        self.engine.read_back()?;
        let latest = Self::latest(self.engine.clone(), self.path.clone())?;
        self.engine.merge_in_background().map(|()| latest)
    }

    /// Syncs rows that are in order, in several steps.
    pub fn append(self, rows: impl Iterator<Item = Result<Row>>) -> Result<Self> {
        let (mut file, mut step, mut bytes) = (self, Vec::new(), 0);
        for (place, row) in rows.with_position() {
            let (key, value) = row?;
            bytes += key.len() + value.len();
            step.push((key, value));
            if bytes >= BYTES_PER_APPEND || matches!(place, Position::Last | Position::Only) {
                file = file.write(step.iter().map(|(key, value)| (&**key, Some(&**value))))?;
                (step, bytes) = (Vec::new(), 0);
            }
        }
        Ok(file)
    }

    /// Atomically takes the place of `old`, whose open versions stay readable.
    pub fn replace(self, old: &Self) -> Result<Self> {
        old.engine.stop_merging();
        folders::replace(&self.path, &old.path)?;
        Ok(Self { path: old.path.clone(), ..self })
    }

    pub fn stop_merging(&self) {
        self.engine.stop_merging();
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        if let Some(known) = self.version.lately_read.get(key) {
            return Ok(known);
        }
        let found = timed(&self.engine.folder, USUAL_ACCESS, || (self.version.find)(key));
        let found = self.checked(found.transpose())?.filter(|it| !it.is_tombstone());
        let value = found.map(|it| it.value.to_vec());
        self.version.lately_read.insert(key.into(), value.clone());
        Ok(value)
    }

    /// In order.
    pub fn rows<'a>(&self, keys: impl RangeBounds<&'a [u8]>) -> impl Iterator<Item = Result<Row>> {
        // The tree panics at a longer bound, and every key is far shorter.
        let cut = |key: &&'a [u8]| &key[..key.len().min(u16::MAX.into())];
        let mut rows =
            (self.version.scan)((keys.start_bound().map(cut), keys.end_bound().map(cut)));
        let first = timed(&self.engine.folder, USUAL_ACCESS, || rows.next());
        let rest = first.is_some().then_some(rows).into_iter().flatten();
        first
            .into_iter()
            .chain(rest)
            .map(|row| self.checked(row).map(|it| (it.key.user_key, it.value)))
    }

    /// As [`Self::rows`], but quick to find the same range empty again.
    pub fn rows_between<'a>(
        &self,
        from: &'a [u8],
        to: &'a [u8],
    ) -> impl Iterator<Item = Result<Row>> {
        let (range, empty) =
            ([&from.len().to_le_bytes(), from, to].concat(), &self.version.empty_ranges);
        let mut rows = empty.get(&range).is_none().then(|| self.rows(from..to).peekable());
        if rows.as_mut().is_some_and(|it| it.peek().is_none()) {
            empty.insert(range, ());
        }
        rows.into_iter().flatten()
    }

    fn checked<T>(&self, result: lsm_tree::Result<T>) -> Result<T> {
        result.map_err(|error| explain(&self.engine.folder, error))
    }
}

fn empty_row_cache() -> Result<RowCache> {
    let options = OptionsBuilder::new()
        .estimated_items_capacity((ROW_CACHE_BYTES / TYPICAL_CACHED_ROW_BYTES) as usize)
        .weight_capacity(ROW_CACHE_BYTES)
        .hot_allocation(OFTEN_READ_SHARE)
        .build()?;
    Ok(Cache::with_options(options, RowBytes, Default::default(), Default::default()))
}

#[derive(Clone)]
struct RowBytes;

impl Weighter<Box<[u8]>, Option<Vec<u8>>> for RowBytes {
    fn weight(&self, key: &Box<[u8]>, value: &Option<Vec<u8>>) -> u64 {
        const OVERHEAD_BYTES: usize = 96;
        (OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Vec::len)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bytes_read_by_this_thread() -> u64 {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.split_whitespace().nth(1).unwrap().parse().unwrap()
    }

    #[test]
    fn a_lookup_reads_a_few_pages_even_if_its_tables_filter_is_larger_than_the_cache() {
        const ROWS: u32 = 200_000;
        let dir = tempfile::tempdir().unwrap();
        let keys = Vec::from_iter((0..ROWS).map(|row| (2 * row).to_be_bytes()));
        let empty = StateFile::open_with(&dir.path().join("state"), 64 << 10).unwrap();
        let file = empty.write(keys.iter().map(|key| (&key[..], Some(&key[..])))).unwrap();
        let before = bytes_read_by_this_thread();
        // Each row, so that those at the ends of a filter's parts are among them.
        for number in (0..2 * ROWS).filter(|it| it % 2 == 0 || it % 101 == 0) {
            let key = number.to_be_bytes();
            assert_eq!(file.get(&key).unwrap(), (number % 2 == 0).then(|| key.to_vec()));
            assert!(bytes_read_by_this_thread() - before < (u64::from(number) + 2) * (32 << 10));
        }
    }

    #[test]
    fn rows_that_were_read_ahead_stay_in_a_full_cache_until_they_are_needed() {
        const ROWS_AHEAD: usize = 10_000;
        let dir = tempfile::tempdir().unwrap();
        let file = StateFile::open(&dir.path().join("state")).unwrap();
        let keys: Vec<_> = (0..200_000u64).map(|row| [row.to_be_bytes(); 20].concat()).collect();
        let mut lost = 0;
        for (ahead, needed) in keys[ROWS_AHEAD..].iter().zip(&keys) {
            file.get(ahead).unwrap();
            lost += usize::from(!file.version.lately_read.contains_key(&**needed));
            file.get(needed).unwrap();
        }
        // The first were never read ahead.
        assert_eq!(lost, ROWS_AHEAD);
    }
}
