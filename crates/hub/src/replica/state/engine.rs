//! A log-structured tree in one folder, and the thread that merges its tables.
//!
//! Each write or merge syncs new tables and a new list of them, and then renames a file that names that
//! list. A crash leaves the last list, and files that the next start deletes. Every block has a checksum
//! that is checked as it is read. That does not cover its place, so each table is also read back whole
//! from the disk, at the start and once it has been written.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use lsm_tree::compaction::Leveled;
use lsm_tree::config::{BlockSizePolicy, CompressionPolicy, PinningPolicy};
use lsm_tree::file::CURRENT_VERSION_FILE;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, SeqNo, SequenceNumberCounter,
};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::folders::{sync_folder_of, unless_absent};
use crate::replica::checksum;

const BLOCK_BYTES: u32 = 8 << 10;
/// A sync of the log may wait behind one of a table.
const TABLE_BYTES: u64 = 16 << 20;
/// Every lookup asks each write that is not merged yet, so beyond this many a write waits.
const MAX_UNMERGED: usize = 12;
const MERGE_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const READ_BACK_BYTES: usize = 1 << 20;

pub struct Engine {
    pub tree: AnyTree,
    pub folder: Arc<Path>,
    merging: Mutex<Option<JoinHandle<lsm_tree::Result<()>>>>,
    is_closing: Arc<AtomicBool>,
    sound: SoundTables,
}

/// The ids of those that have been read back.
#[derive(Clone, Default)]
struct SoundTables(Arc<Mutex<BTreeSet<u64>>>);

impl SoundTables {
    /// A disk that drops a write shows what it had there before, which may be another table's block.
    fn check_new(&self, tree: &AnyTree) -> lsm_tree::Result<()> {
        let version = tree.current_version();
        for table in version.iter_tables().filter(|it| !self.0.lock().contains(&it.id())) {
            rushes_disk::read_afresh(&table.path)?;
            let mut file = BufReader::with_capacity(READ_BACK_BYTES, File::open(&*table.path)?);
            let mut hasher = Xxh3Default::new();
            while let bytes @ [_, ..] = file.fill_buf()? {
                hasher.update(bytes);
                let len = bytes.len();
                file.consume(len);
            }
            if hasher.digest128() != table.checksum().into_u128() {
                return Err(lsm_tree::Error::Unrecoverable);
            }
        }
        *self.0.lock() = version.iter_tables().map(|it| it.id()).collect();
        Ok(())
    }
}

impl Engine {
    pub fn open(folder: &Path, cache_bytes: u64) -> Result<Self> {
        if folder.try_exists()? {
            ensure!(has_sound_list(folder)?, checksum::damaged(folder));
        }
        let numbers = SequenceNumberCounter::default();
        let config = Config::new(folder, numbers.clone(), Default::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(cache_bytes)))
            // Tables stay open, so that a view outlives their folder.
            .use_descriptor_table(None)
            // A whole filter can be too large for the cache, and is then read again for each lookup.
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            // This applies only to whole ones, which an earlier release has left.
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .data_block_size_policy(BlockSizePolicy::all(BLOCK_BYTES))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4));
        let tree = config.open().map_err(|error| explain(folder, error))?;
        numbers.set(tree.get_highest_seqno().map_or(0, |last| last + 1));
        let (merging, is_closing, sound) = Default::default();
        let engine = Self { tree, folder: folder.into(), merging, is_closing, sound };
        engine.read_back().map(|()| engine)
    }

    /// Call it after each write.
    pub fn read_back(&self) -> Result<()> {
        self.sound.check_new(&self.tree).map_err(|error| explain(&self.folder, error))
    }

    /// Call it before each write. It fails if a merge has.
    pub fn wait_for_merges(&self) -> Result<()> {
        let mut merging = self.merging.lock();
        while merging.as_ref().is_some_and(|it| !it.is_finished()) {
            if self.tree.l0_run_count() < MAX_UNMERGED {
                return Ok(());
            }
            thread::sleep(MERGE_CHECK_INTERVAL);
        }
        let Some(ended) = merging.take() else { return Ok(()) };
        let merged = ended.join().map_err(|_| anyhow!(checksum::damaged(&self.folder)))?;
        merged.map_err(|error| explain(&self.folder, error)).context("cannot merge its tables")
    }

    /// Call it once each write has been read back.
    pub fn merge_in_background(&self) -> Result<()> {
        let (tree, is_closing, sound) =
            (self.tree.clone(), self.is_closing.clone(), self.sound.clone());
        let merge = move || {
            let strategy = Arc::new(Leveled::default().with_table_target_size(TABLE_BYTES));
            let mut last = None;
            while !is_closing.load(Relaxed) && last != Some(tree.current_version().id()) {
                last = Some(tree.current_version().id());
                // Each view holds its own tables, so no old row needs to be carried over.
                tree.compact(strategy.clone(), SeqNo::MAX)?;
                sound.check_new(&tree)?;
            }
            Ok(())
        };
        if let idle @ None = &mut *self.merging.lock() {
            *idle = Some(thread::Builder::new().name("hub-merge".into()).spawn(merge)?);
        }
        Ok(())
    }

    /// Afterwards nothing is added to its folder unasked.
    pub fn stop_merging(&self) {
        self.is_closing.store(true, Relaxed);
        let _changed_no_row = self.merging.lock().take().map(JoinHandle::join);
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.stop_merging();
    }
}

/// The library writes a checksum of its list of tables, and never checks it. It would delete a table
/// that damage had taken off the list, and take a folder with no list for a new one.
fn has_sound_list(folder: &Path) -> Result<bool> {
    let read = |name: &str| {
        rushes_disk::read_afresh(&folder.join(name))?;
        unless_absent(fs::read(folder.join(name))).map(Option::unwrap_or_default)
    };
    // The last run may have ended just after its rename.
    sync_folder_of(&folder.join(CURRENT_VERSION_FILE))?;
    let current = read(CURRENT_VERSION_FILE)?;
    let Some((number, sum)) = current.split_first_chunk() else { return Ok(false) };
    let list = read(&format!("v{}", u64::from_le_bytes(*number)))?;
    Ok(sum.starts_with(&xxh3_128(&list).to_le_bytes()))
}

/// Only a call that failed is an [`std::io::Error`]. All else is damage, as is a file that ends early.
pub fn explain(folder: &Path, error: lsm_tree::Error) -> anyhow::Error {
    match error {
        lsm_tree::Error::Io(failed)
            if failed.raw_os_error().is_some_and(|it| it != libc::EINVAL) =>
        {
            failed.into()
        }
        damage => anyhow!("{damage}").context(checksum::damaged(folder)),
    }
}
