//! Turns a [`FileRef`] into bytes, and has the next bytes ready before they are asked for.
//!
//! `pattern` predicts, `lookahead` fetches the prediction, and `file` answers reads, which
//! `outage` may hold until the network is back. This crate does not know where blocks come from, nor
//! anything of FUSE, drafts or versions.

mod activity;
mod batch;
mod file;
mod lookahead;
mod outage;
mod pattern;
mod sequence;
mod tree;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rushes_format::{BlockError, BlockId, BlockKey, FileRef, Index, IndexEntry, Target};
use rushes_swarm::{FetchError, Recent, Swarm};
use rushes_wire::Due;
use tokio::sync::OnceCell;

use activity::{Activity, Tally};
pub use activity::{FileReads, sequence_name};
pub use file::FileReader;
pub use outage::HubAnswers;
use outage::Streams;
use sequence::Sequences;
pub use sequence::{Place, Siblings};
use tree::{IndexRef, Part};

const INDEX_CACHE_BYTES: usize = 4 << 20;
/// Holds a block while the reads that it is cut into arrive.
const OPENED_CACHE_BYTES: usize = 8 << 20;
const INDEXES_FETCHED_AT_ONCE: usize = 32;

#[derive(Clone, Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error(transparent)]
    Block(#[from] BlockError),
}

/// What all the open files of one machine share. Cheap to clone.
#[derive(Clone)]
pub struct Readers {
    blocks: Arc<Blocks>,
    sequences: Arc<Sequences>,
    streams: Arc<Streams>,
}

type Opening = Arc<OnceCell<Bytes>>;

/// Opened blocks, and the swarm that they come from.
struct Blocks {
    swarm: Swarm,
    hub_answers: HubAnswers,
    indexes: Mutex<Recent<IndexRef, Arc<Index>>>,
    opened: Mutex<Recent<(BlockKey, u64), Opening>>,
    /// How many lookaheads share the machine's read-ahead budget.
    streams: AtomicUsize,
    activity: Activity,
}

impl Readers {
    pub fn new(swarm: Swarm, hub_answers: HubAnswers) -> Self {
        let blocks = Arc::new(Blocks {
            swarm,
            hub_answers,
            indexes: Mutex::new(Recent::new(INDEX_CACHE_BYTES)),
            opened: Mutex::new(Recent::new(OPENED_CACHE_BYTES)),
            streams: AtomicUsize::new(0),
            activity: Activity::default(),
        });
        Self { blocks, sequences: Arc::default(), streams: Arc::new(Streams::new()) }
    }

    /// Waits for nothing while the store answers. Otherwise it fetches the root first, so that a
    /// file which is not here fails at `open`, where programs report errors best.
    pub async fn open(&self, file: FileRef, place: Option<Place>) -> Result<FileReader, ReadError> {
        let stream = self.streams.join(&self.blocks, file.root, place.as_ref());
        if file.size > 0 && !self.blocks.swarm.store().is_reachable() {
            let root = || self.blocks.index(IndexRef::Root(file), Due::NOW);
            stream.ride_out(&self.blocks, root).await?;
        }
        let tally = place.as_ref().map(|place| Tally::new(place, file.size));
        let frame = place.and_then(|place| self.sequences.open(&self.blocks, file, place));
        Ok(FileReader::new(self.blocks.clone(), file, frame, stream, tally))
    }

    /// What programs have read since the last call.
    pub fn take_reads(&self) -> Vec<FileReads> {
        self.blocks.activity.take()
    }

    /// Every block of the file: its index blocks from the root down, then its data in file order.
    /// Fetches only the index blocks.
    pub async fn blocks(&self, file: FileRef, due: Due) -> Result<Vec<BlockId>, ReadError> {
        let (mut indexes, mut data) = (Vec::new(), Vec::new());
        let mut level = vec![IndexRef::Root(file)];
        while !level.is_empty() {
            indexes.extend(level.iter().map(IndexRef::id));
            let opened = self.blocks.indexes(std::mem::take(&mut level), due).await?;
            for entry in opened.iter().flat_map(|(_, index)| &index.entries) {
                match entry.target {
                    Target::Hole | Target::Inline { .. } => {}
                    Target::Data { id, .. } => data.push(id),
                    Target::Index { .. } => level.extend(IndexRef::subtree(entry)),
                }
            }
            // A file may repeat one subtree any number of times.
            let mut seen = std::collections::HashSet::new();
            level.retain(|reference| seen.insert(reference.id()));
        }
        indexes.append(&mut data);
        let mut seen = std::collections::HashSet::new();
        indexes.retain(|id| seen.insert(*id));
        Ok(indexes)
    }
}

impl Blocks {
    fn cached_index(&self, reference: &IndexRef) -> Option<Arc<Index>> {
        self.indexes.lock().get(reference).cloned()
    }

    async fn index(&self, reference: IndexRef, due: Due) -> Result<Arc<Index>, ReadError> {
        if let Some(index) = self.cached_index(&reference) {
            return Ok(index);
        }
        let block = self.swarm.fetch(reference.id(), due).await?;
        let index = Arc::new(reference.open(&block)?);
        self.indexes.lock().insert(
            reference,
            index.clone(),
            2 * block.bytes().len() + index.head.len() + index.inline.len(),
        );
        Ok(index)
    }

    async fn indexes(
        &self,
        references: Vec<IndexRef>,
        due: Due,
    ) -> Result<Vec<(IndexRef, Arc<Index>)>, ReadError> {
        let open = |reference| async move { Ok((reference, self.index(reference, due).await?)) };
        futures::stream::iter(references)
            .map(open)
            .buffered(INDEXES_FETCHED_AT_ONCE)
            .try_collect()
            .await
    }

    /// What makes up `range`. Nothing is left unread.
    async fn parts(
        &self,
        file: FileRef,
        range: &Range<u64>,

        due: Due,
    ) -> Result<Vec<(u64, Part)>, ReadError> {
        let mut fetched = HashMap::new();
        loop {
            let lookup = |reference: &IndexRef| {
                fetched.get(reference).cloned().or_else(|| self.cached_index(reference))
            };
            let parts = tree::parts(file, range, lookup);
            let unread: Vec<IndexRef> =
                parts.iter().filter_map(|(_, part)| part.unread()).collect();
            if unread.is_empty() {
                return Ok(parts);
            }
            fetched.extend(self.indexes(unread, due).await?);
        }
    }

    /// The content of a data block, decrypted once however many reads want it together.
    fn data(
        self: &Arc<Self>,
        entry: IndexEntry,
        id: BlockId,
        key: BlockKey,
        due: Due,
    ) -> impl Future<Output = Result<Bytes, ReadError>> + use<> {
        let cell = {
            let mut opened = self.opened.lock();
            opened.get(&(key, entry.length)).cloned().unwrap_or_else(|| {
                let cell = Arc::<OnceCell<Bytes>>::default();
                opened.insert((key, entry.length), cell.clone(), entry.length as usize);
                cell
            })
        };
        let blocks = self.clone();
        async move {
            let open = || async { Ok(entry.open_data(&blocks.swarm.fetch(id, due).await?)?) };
            cell.get_or_try_init(open).await.cloned()
        }
    }
}
