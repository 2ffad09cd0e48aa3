//! The content of data blocks, from just before a program reads them until it has.
//!
//! Read-ahead queues blocks for a few *openers*, which take one after another without sleeping in
//! between. A read that gets to a block first opens it itself, so it never waits behind a guess.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rushes_format::{BlockError, BlockId, BlockKey, IndexEntry, Target, VerifiedBlock};
use rushes_swarm::{Fetch, Recent, Swarm};
use tokio_util::task::AbortOnDropHandle;

use crate::budget::{Pool, opened_bytes};
use crate::whole::Stretch;

/// A further opener is woken only once the others are this far behind.
const QUEUED_PER_OPENER: usize = 2;

/// Decoding a block is twice the work of fetching it.
const OPENERS_PER_NETWORK_THREAD: usize = 2;

/// A data block, with all that its index says of it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct DataRef {
    pub id: BlockId,
    pub key: BlockKey,
    pub length: u64,
}

/// Opened once, however many want it together.
pub(crate) struct Opening {
    data: DataRef,
    content: OnceLock<Result<Bytes, BlockError>>,
    served_bytes: AtomicU64,
    /// Its part of a whole frame, until it is opened into that.
    place: Mutex<Option<Stretch>>,
}

pub(crate) struct Opened {
    recent: Mutex<Recent<DataRef, Arc<Opening>>>,
    openers: Arc<Openers>,
    swarm: Swarm,
    /// How far ahead read-ahead may open blocks.
    lead: Pool,
}

struct Openers {
    max_count: usize,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    blocks: VecDeque<(Weak<Opening>, Fetch)>,
    opener_count: usize,
}

impl Opening {
    pub fn new(data: DataRef, place: Option<Stretch>) -> Arc<Self> {
        let (content, served_bytes) = Default::default();
        Arc::new(Self { data, content, served_bytes, place: place.into() })
    }

    pub fn content(&self) -> Option<&Bytes> {
        self.content.get()?.as_ref().ok()
    }

    /// Waits for a thread that has begun it, which takes no longer than starting afresh.
    pub fn open(&self, block: &VerifiedBlock) -> Result<&Bytes, BlockError> {
        let DataRef { id, key, length } = self.data;
        let entry = IndexEntry { length, target: Target::Data { id, key } };
        let open = || match self.place.lock().take().and_then(Stretch::get_pages) {
            Some(place) => place.fill(|plain| entry.open_data_into(block, plain)),
            None => entry.open_data(block),
        };
        self.content.get_or_init(open).as_ref().map_err(Clone::clone)
    }
}

impl Opened {
    pub fn new(swarm: Swarm, lead: Pool) -> Self {
        let network_threads = tokio::runtime::Handle::current().metrics().num_workers();
        let max_count = OPENERS_PER_NETWORK_THREAD * network_threads;
        let openers = Arc::new(Openers { max_count, queue: Mutex::default() });
        Self { recent: Mutex::new(Recent::new(0)), openers, swarm, lead }
    }

    pub fn peek(&self, data: DataRef) -> Option<Bytes> {
        self.recent.lock().get(&data)?.content().cloned()
    }

    pub fn join(&self, data: DataRef) -> Arc<Opening> {
        let mut recent = self.recent.lock();
        recent.get(&data).cloned().unwrap_or_else(|| {
            let opening = Opening::new(data, None);
            let room_bytes = opened_bytes(self.lead.granted(), self.swarm.unwritten_bytes());
            recent.set_capacity(room_bytes as usize);
            recent.insert(data, opening.clone(), data.length as usize);
            opening
        })
    }

    /// Has the block opened as soon as it is here. Returns the task that waits for it, if it is not.
    /// The read that needs it reports any error.
    pub fn open_ahead(&self, data: DataRef, fetch: Fetch) -> Option<AbortOnDropHandle<()>> {
        self.open_when_here(&self.join(data), fetch)
    }

    /// The same, for an opening that its caller keeps.
    pub fn open_when_here(
        &self,
        opening: &Arc<Opening>,
        fetch: Fetch,
    ) -> Option<AbortOnDropHandle<()>> {
        let (opening, openers) = (Arc::downgrade(opening), self.openers.clone());
        if let Some(Ok(_)) = fetch.outcome() {
            openers.push(opening, fetch);
            return None;
        }
        Some(AbortOnDropHandle::new(tokio::spawn(async move {
            if fetch.block().await.is_ok() {
                openers.push(opening, fetch);
            }
        })))
    }

    /// A block that has been read through goes at once, so its buffer is reused while it is warm.
    pub fn handle_served(&self, opening: &Opening, bytes: u64) {
        if opening.served_bytes.fetch_add(bytes, Relaxed) + bytes >= opening.data.length {
            self.recent.lock().remove(&opening.data);
        }
    }
}

impl Openers {
    fn push(self: Arc<Self>, opening: Weak<Opening>, fetch: Fetch) {
        let mut queue = self.queue.lock();
        // While the openers get no processor, programs read on past them.
        queue.blocks.retain(|(opening, _)| opening.strong_count() > 0);
        queue.blocks.push_back((opening, fetch));
        let is_backlog = queue.blocks.len() > QUEUED_PER_OPENER * queue.opener_count;
        if is_backlog && queue.opener_count < self.max_count {
            queue.opener_count += 1;
            drop(queue);
            crate::background::spawn(move || self.open_queue());
        }
    }

    fn open_queue(&self) {
        let mut queue = self.queue.lock();
        while let Some((opening, fetch)) = queue.blocks.pop_front() {
            MutexGuard::unlocked(&mut queue, move || {
                if let Some((opening, Ok(block))) = opening.upgrade().zip(fetch.outcome()) {
                    let _ = opening.open(&block);
                }
                // With every core at work, the program would wait for the end of a time slice.
                std::thread::yield_now();
            });
        }
        queue.opener_count -= 1;
    }
}
