//! This machine's archived saves that `sync --archived` asks the store about again.
//!
//! A bucket can be swapped for a copy whenever its store is out of reach, and a copy that was made
//! file by file can have the latest stamp without the latest blocks. So the saves from before such a
//! break are looked for once more. The store that wrote them notices that too, but it may be gone.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rushes_format::BlockId;
use rushes_hub_api::HubError;
use rushes_ledger::{DrivePath, FileId, OpId};
use rushes_store::Walked;

use super::setbacks::still_kept;
use crate::Parts;

const WALKS_AT_ONCE: usize = 32;

pub(crate) struct StoredSave {
    number: u64,
    op: OpId,
    pub root: BlockId,
}

#[derive(Default)]
pub(crate) struct Doubts(Mutex<SinceBreak>);

#[derive(Default)]
struct SinceBreak {
    breaks: u64,
    /// The saves with lower numbers may be from before the last break.
    first_undoubted: u64,
    found_again: BTreeSet<u64>,
}

/// A start counts as a break.
pub(super) async fn note_breaks(parts: &Parts) {
    let mut reach = parts.swarm.store().reach();
    loop {
        let first_undoubted = parts.local.peek(|drive| drive.saves_so_far());
        {
            let mut since = parts.publisher.doubts.0.lock();
            *since = SinceBreak { breaks: since.breaks + 1, first_undoubted, ..Default::default() };
        }
        if reach.changed().await.is_err() {
            return;
        }
    }
}

/// The saves that may be at a `wanted` path and are still kept, each with its file.
pub(crate) async fn doubted(
    parts: &Parts,
    wanted: impl Fn(&DrivePath) -> bool,
) -> Result<Vec<(StoredSave, FileId)>, HubError> {
    let is_doubted = |number| {
        let since = parts.publisher.doubts.0.lock();
        number < since.first_undoubted && !since.found_again.contains(&number)
    };
    let archiving = BTreeSet::from_iter(parts.archive.committed().into_iter().map(|it| it.0));
    let (mut saves, mut next) = (Vec::new(), Some(0));
    while let Some(first) = next {
        let mut page = Vec::new();
        next = parts.local.peek(|drive| {
            drive.visit_stored_saves(first, |number, (op, root), way| {
                if is_doubted(number) && !archiving.contains(&root) {
                    page.push((StoredSave { number, op, root }, drive.paths_of_save(way)));
                }
            })
        });
        page.retain(|(_, paths)| paths.as_ref().is_none_or(|all| all.iter().any(&wanted)));
        saves.extend(page.into_iter().map(|(save, _)| save));
        tokio::task::yield_now().await;
    }
    let asked = Vec::from_iter(saves.iter().map(|it| (it.op, it.root)));
    let files: BTreeMap<_, _> = still_kept(parts, &asked).await?;
    let mut since = parts.publisher.doubts.0.lock();
    since
        .found_again
        .extend(saves.iter().filter(|it| !files.contains_key(&it.op)).map(|it| it.number));
    Ok(saves.into_iter().filter_map(|it| files.get(&it.op).map(|file| (it, *file))).collect())
}

/// Returns those that the store has not found whole.
pub(crate) async fn look_for(
    parts: &Parts,
    saves: Vec<(StoredSave, FileId)>,
) -> Vec<(StoredSave, FileId)> {
    let (store, survey, doubts) = (parts.swarm.store(), rand::random(), &parts.publisher.doubts.0);
    let breaks = doubts.lock().breaks;
    let look = |(save, file): (StoredSave, FileId)| async move {
        if !matches!(store.receipt_in(survey, save.root).await, Ok(Walked::Whole(_))) {
            return Some((save, file));
        }
        let mut since = doubts.lock();
        if since.breaks == breaks {
            since.found_again.insert(save.number);
        }
        None
    };
    let looks = stream::iter(saves).map(look).buffer_unordered(WALKS_AT_ONCE);
    looks.filter_map(std::future::ready).collect().await
}
