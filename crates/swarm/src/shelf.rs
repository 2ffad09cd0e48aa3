//! The blocks on this machine: the latest in memory, the rest in the disk cache.
//!
//! A read never waits for its own cache fill, so writes queue here, and a crash loses the queue.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rushes_cache::{Cache, Class};
use rushes_format::{BlockId, VerifiedBlock};
use rushes_wire::Due;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::lane::{LAST_CHANCE, Lane, Late};
use crate::{Recent, Swarm};

/// Covers the time that a block takes to pass through a room.
const RECENT_BYTES: usize = 16 << 20;
/// What a short block counts for. Thousands of them would leave the heap of small records that large.
const MIN_RECENT_BYTES: usize = 32 << 10;
/// When the disk falls this far behind, copies that were merely read are not kept. Copies kept for
/// the office may queue twice as deep.
const MAX_UNWRITTEN_BYTES: usize = 24 << 20;
const WRITES_AT_ONCE: usize = 4;
/// A further writer is woken only once the others are this far behind.
const UNWRITTEN_BYTES_PER_WRITER: usize = 6 << 20;
/// A writer that has caught up sleeps this long, so that a stream wakes it once for several blocks.
const WRITER_REST: Duration = Duration::from_millis(2);
/// Each kind of reader has its own share of the disk, so that neither read-ahead nor serving the
/// office stands between a waiting program and its block.
const READS_AT_ONCE: usize = 4;
/// A read of the disk that takes longer is raced against the office and the store.
const READ_PATIENCE: Duration = Duration::from_secs(1);
/// How long the disk is waited for when nobody else has the block: as long as a program waits.
const LAST_PATIENCE: Duration = Duration::from_secs(30);
/// For this long after a read for a peer, its slab is read with no other thread's help.
const OPEN_SLAB_TIME: Duration = Duration::from_millis(500);

pub const MAX_THREADS: usize = 3 * READS_AT_ONCE + WRITES_AT_ONCE;

pub struct Shelf {
    pub cache: Cache,
    memory: Mutex<Memory>,
    readers: [Lane; 3],
}

struct Memory {
    recent: Recent<BlockId, VerifiedBlock>,
    unwritten: HashMap<BlockId, VerifiedBlock>,
    unwritten_bytes: usize,
    /// Those of the unwritten that no writer has taken yet.
    queue: VecDeque<(VerifiedBlock, Class)>,
    writer_count: usize,
}

impl Memory {
    fn remember(&mut self, block: &VerifiedBlock) {
        self.recent.insert(block.id(), block.clone(), block.bytes().len().max(MIN_RECENT_BYTES));
    }
}

#[derive(Clone, Copy)]
pub enum Reader {
    Program,
    ReadAhead,
    Peer,
}

impl From<Due> for Reader {
    fn from(due: Due) -> Self {
        if due.is_pressing() { Self::Program } else { Self::ReadAhead }
    }
}

impl Swarm {
    /// Whether somebody on this machine holds a [`Fetch`](crate::Fetch) of the block.
    pub fn is_coming(&self, id: BlockId) -> bool {
        self.0.flights.get(id).is_some()
    }

    /// Whether a fetch of the block would need neither the disk nor the network.
    pub fn is_in_memory(&self, id: BlockId) -> bool {
        self.0.shelf.in_memory(id).is_some()
    }

    /// The memory of the blocks that are waiting for the disk.
    pub fn unwritten_bytes(&self) -> u64 {
        self.0.shelf.memory.lock().unwritten_bytes as u64
    }
}

/// Gives a late disk its last chance.
pub async fn wait_out<T>(read: Late<Option<T>>) -> Option<T> {
    timeout(LAST_PATIENCE, read).await.ok().flatten()
}

impl Shelf {
    pub fn new(cache: Cache) -> Arc<Self> {
        let recent = Recent::new(RECENT_BYTES);
        Arc::new(Self {
            cache,
            memory: Mutex::new(Memory {
                recent,
                unwritten: HashMap::new(),
                unwritten_bytes: 0,
                queue: VecDeque::new(),
                writer_count: 0,
            }),
            readers: std::array::from_fn(|_| Lane::new(READS_AT_ONCE, READ_PATIENCE)),
        })
    }

    pub fn in_memory(&self, id: BlockId) -> Option<VerifiedBlock> {
        let mut memory = self.memory.lock();
        memory.recent.get(&id).cloned().or_else(|| memory.unwritten.get(&id).cloned())
    }

    pub fn has(&self, id: BlockId) -> bool {
        self.in_memory(id).is_some() || self.cache.contains(id)
    }

    /// Whether some kind of read has made no progress for `time`.
    pub fn is_stuck_for(&self, time: Duration) -> bool {
        self.readers.iter().any(|lane| lane.is_stuck_for(time))
    }

    /// This machine's copy, if it has one. If the disk is late, the rest of the read is the error.
    pub async fn get(
        self: &Arc<Self>,
        id: BlockId,
        reader: Reader,
    ) -> Result<Option<VerifiedBlock>, Late<Option<VerifiedBlock>>> {
        if let Some(block) = self.in_memory(id) {
            return Ok(Some(block));
        }
        if !self.may_be_on_disk(id) {
            return Ok(None);
        }
        let cache = self.cache.clone();
        self.readers[reader as usize].call(move || cache.get(id)).await
    }

    /// As [`Self::get`] from the disk, but unverified.
    pub async fn get_for_peer(
        self: &Arc<Self>,
        id: BlockId,
    ) -> Result<Option<Bytes>, Late<Option<Bytes>>> {
        if !self.may_be_on_disk(id) {
            return Ok(None);
        }
        let (shelf, began) = (self.clone(), Instant::now());
        let read = move || {
            let bytes = shelf.cache.get_for_peer(id)?;
            // It may have been given up, and the peer asks again when nobody else has it.
            if began.elapsed() >= LAST_CHANCE {
                let block = VerifiedBlock::verify(id, bytes.clone()).ok()?;
                shelf.memory.lock().remember(&block);
            } else if shelf.cache.open_slab_of(id) {
                tokio::spawn(async move {
                    sleep(OPEN_SLAB_TIME).await;
                    let cache = shelf.cache.clone();
                    let closing =
                        shelf.readers[Reader::Peer as usize].call(move || cache.close_slabs());
                    if let Err(late) = closing.await {
                        late.await;
                    }
                });
            }
            Some(bytes)
        };
        self.readers[Reader::Peer as usize].call(read).await
    }

    fn may_be_on_disk(&self, id: BlockId) -> bool {
        !self.cache.is_listed() || self.cache.contains(id)
    }

    /// The copy on disk, for upkeep: it does not count as used. `None` also if the disk is late.
    pub async fn peek(&self, id: BlockId) -> Option<VerifiedBlock> {
        let cache = self.cache.clone();
        self.readers[Reader::Peer as usize].call(move || cache.peek(id)).await.ok().flatten()
    }

    /// Keeps a block that has just arrived. Returns at once.
    pub fn keep(self: &Arc<Self>, block: &VerifiedBlock, class: Class) {
        let (id, bytes) = (block.id(), block.bytes().len());
        let mut memory = self.memory.lock();
        memory.remember(block);
        let limit = MAX_UNWRITTEN_BYTES * if class == Class::Read { 1 } else { 2 };
        if memory.unwritten_bytes + bytes > limit {
            metrics::counter!("rushes_cache_fills_skipped_total").increment(1);
        } else if memory.unwritten.insert(id, block.clone()).is_none() {
            memory.unwritten_bytes += bytes;
            memory.queue.push_back((block.clone(), class));
            let is_backlog =
                memory.unwritten_bytes > UNWRITTEN_BYTES_PER_WRITER * memory.writer_count;
            if is_backlog && memory.writer_count < WRITES_AT_ONCE {
                memory.writer_count += 1;
                drop(memory);
                let shelf = self.clone();
                spawn_blocking(move || shelf.write_queue());
            }
        }
    }

    fn write_queue(&self) {
        let _batch = self.cache.begin_batch();
        let mut memory = self.memory.lock();
        while let Some((block, class)) = memory.queue.pop_front() {
            if let Err(error) = MutexGuard::unlocked(&mut memory, || self.cache.put(&block, class))
            {
                tracing::debug!(id = %block.id(), %error, "a block was not cached");
            }
            memory.unwritten.remove(&block.id());
            memory.unwritten_bytes -= block.bytes().len();
            MutexGuard::unlocked(&mut memory, || drop(block));
            if memory.queue.is_empty() && memory.writer_count == 1 {
                MutexGuard::unlocked(&mut memory, || std::thread::sleep(WRITER_REST));
            }
        }
        memory.writer_count -= 1;
    }
}
