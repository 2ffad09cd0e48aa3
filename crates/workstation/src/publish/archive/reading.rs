//! The last step in archiving a copy or an edit: the store reads what it has not read lately.
//!
//! That can take hours, so each save goes at its own pace, apart from the walks that find blocks.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rushes_format::{BlockId, FileRef, Receipt};
use rushes_ledger::limits::MAX_LISTED_IDS;
use rushes_store::StoreError;
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::time::timeout;

use crate::Parts;

const FILES_AT_ONCE: usize = 32;
/// Before the bucket is asked again for a block that it would not give.
const REST_AFTER_REFUSAL: Duration = Duration::from_secs(60);
/// Of all the files that are read beside their receipts, and for how long a commit waits for that.
const MAX_PROMPT_BYTES: u32 = 32 << 20;
const PROMPT_PATIENCE: Duration = Duration::from_millis(500);

/// How far the store is with reading a save. After a restart it is asked again.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Reading {
    #[default]
    Due,
    Running,
    /// It found a fault, and is asked again after this time, once it has every block.
    Failed(Instant),
    Done,
}

pub(super) struct Reader {
    /// Each save is here once at most, with the store's receipt for all its blocks.
    pub wanted: mpsc::UnboundedSender<(BlockId, Receipt)>,
    waiting: Mutex<mpsc::UnboundedReceiver<(BlockId, Receipt)>>,
    prompt_bytes: Semaphore,
}

impl Reader {
    pub fn new() -> Self {
        let (wanted, waiting) = mpsc::unbounded_channel();
        let prompt_bytes = Semaphore::new(MAX_PROMPT_BYTES as usize);
        Self { wanted, waiting: waiting.into(), prompt_bytes }
    }
}

/// Whether the store finds a small file sound at once, so that it can be archived as it commits.
pub(crate) async fn is_promptly_read(parts: &Parts, file: FileRef) -> bool {
    let bytes = file.size.min(u64::from(MAX_PROMPT_BYTES) + 1) as u32;
    let Ok(_room) = parts.archive.reader.prompt_bytes.try_acquire_many(bytes) else { return false };
    let store = parts.swarm.store();
    let reading = timeout(PROMPT_PATIENCE, store.unsound(file.root, true));
    store.is_reachable() && matches!(reading.await, Ok(Ok(unsound)) if unsound.is_empty())
}

pub(super) async fn run(parts: &Parts) {
    let mut waiting = parts.archive.reader.waiting.lock().await;
    let read = |(root, receipt)| async move {
        let reading = match parts.swarm.store().unsound(root, false).await {
            Ok(unsound) if unsound.is_empty() => return Some((root, receipt)),
            Ok(_) => Reading::Failed(Instant::now()),
            Err(StoreError::Unreachable) => Reading::Due,
            Err(_) => Reading::Failed(Instant::now() + REST_AFTER_REFUSAL),
        };
        parts.archive.set_reading([root], reading);
        None
    };
    let reads = stream::poll_fn(|it| waiting.poll_recv(it)).map(read);
    let mut reads = reads.buffer_unordered(FILES_AT_ONCE).ready_chunks(MAX_LISTED_IDS);
    while let Some(read) = reads.next().await {
        let sound = Vec::from_iter(read.into_iter().flatten());
        let roots = Vec::from_iter(sound.iter().map(|it| it.0));
        super::finish(parts, sound).await;
        parts.archive.set_reading(roots, Reading::Done);
    }
}
