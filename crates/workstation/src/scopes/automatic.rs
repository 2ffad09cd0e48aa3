//! Warms new versions in the folders that programs here have lately read from.
//!
//! It is a guess, so it uses only idle uplink and spare cache, and forgets everything at a restart.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rushes_format::{FileRef, MachineId};
use rushes_ledger::{FileId, Update};
use rushes_wire::Due;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::Parts;

/// Spans a weekend, so that Friday's folders are ready on Monday.
const LATELY: Duration = Duration::from_secs(3 * 24 * 60 * 60);
const MAX_FOLDERS: usize = 10_000;
const MAX_WAITING_FILES: usize = 100_000;

/// Lets a burst of saves of one file end, so that only the last is fetched.
const GATHER_TIME: Duration = Duration::from_secs(1);
const FILES_AT_ONCE: usize = 4;

pub(crate) struct Automatic {
    is_on: bool,
    last_read: Mutex<HashMap<FileId, Instant>>,
    waiting: Mutex<HashMap<FileId, FileRef>>,
    has_work: Notify,
    warmed_bytes: AtomicU64,
}

impl Automatic {
    pub(super) fn new(is_on: bool) -> Self {
        let (last_read, waiting) = (Mutex::default(), Mutex::default());
        Self { is_on, last_read, waiting, has_work: Notify::new(), warmed_bytes: 0.into() }
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    pub fn note_read(&self, folder: FileId) {
        let mut last_read = self.last_read.lock();
        last_read.insert(folder, Instant::now());
        if last_read.len() > MAX_FOLDERS {
            let mut times: Vec<_> = last_read.values().copied().collect();
            let (_, &mut median, _) = times.select_nth_unstable(MAX_FOLDERS / 2);
            last_read.retain(|_, read| *read > median);
        }
    }

    /// By order or automatically, since this process started.
    pub fn warmed_bytes(&self) -> u64 {
        self.warmed_bytes.load(Relaxed)
    }

    pub(super) fn count_warmed(&self, bytes: u64) {
        self.warmed_bytes.fetch_add(bytes, Relaxed);
    }

    pub(super) fn wants(&self, update: &Update) -> bool {
        self.last_read.lock().get(&update.folder()).is_some_and(|read| read.elapsed() < LATELY)
    }

    /// What this machine saved is in its office already.
    pub(super) fn handle(&self, update: &Update, me: MachineId) {
        let mut waiting = self.waiting.lock();
        waiting.remove(&update.file());
        if let Update::Present(entry) = update
            && let Some(file) = entry.content.blocks()
            && entry.author.machine != me
            && waiting.len() < MAX_WAITING_FILES
            && self.wants(update)
        {
            waiting.insert(entry.id, file);
            self.has_work.notify_one();
        }
    }
}

pub(super) async fn run(parts: Arc<Parts>) {
    let automatic = &parts.scopes.automatic;
    loop {
        automatic.has_work.notified().await;
        sleep(GATHER_TIME).await;
        // Ids made together sort in the order of their making, so frames come in order.
        let mut files: Vec<_> = automatic.waiting.lock().keys().copied().collect();
        files.sort_unstable();
        stream::iter(files).for_each_concurrent(FILES_AT_ONCE, |id| warm(&parts, id)).await;
    }
}

async fn warm(parts: &Parts, id: FileId) {
    let Some(file) = parts.scopes.automatic.waiting.lock().remove(&id) else { return };
    let warming = async {
        let blocks = parts.readers.blocks(file, Due::Warming).await?;
        anyhow::Ok(parts.swarm.warm(&blocks, true).await?)
    };
    match warming.await {
        Ok(()) => parts.scopes.automatic.count_warmed(file.size),
        Err(error) => tracing::debug!(%error, "did not warm a new version"),
    }
}
