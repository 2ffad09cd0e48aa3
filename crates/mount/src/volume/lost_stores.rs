//! Writable mappings that a crash has ended.
//!
//! No program hears that a write-back has failed, unless it syncs. So the kernel is made to drop their
//! pages at once: those that were stored to are kept as an unfinished save, and the next touch gives SIGBUS.
//! The record has those pages until the disk does, since the next crash may be only a moment away.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use fuser::{FileHandle, INodeNo};
use parking_lot::Mutex;
use rushes_drive::{DraftId, NodeId};
use rushes_staging::{Draft, Snapshot};

use super::{Locked, Volume};
use crate::takeover::{Entry, Held};

/// The record is in memory. Past this, a second crash leaves only the notice.
const MAX_RECORDED_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct LostStores {
    /// By lost handle that could write, until its inode's pages are dropped.
    by_handle: HashMap<u64, u64>,
    by_inode: Mutex<HashMap<u64, Mapped>>,
    /// How many of those inodes are still to be seen to.
    left: AtomicUsize,
    recorded_bytes: AtomicUsize,
}

struct Mapped {
    node: NodeId,
    /// What the file held at the crash, as far as that was recovered.
    base: Snapshot,
    stored: Option<Draft>,
}

impl Volume {
    /// `carried` go on.
    pub(super) fn expect_lost_stores(
        &self,
        locked: &Locked,
        held: &mut Held,
        is_carried: impl Fn(u64) -> bool,
    ) -> LostStores {
        let writers = held.handles.iter().filter(|it| it.1.is_writer && !is_carried(*it.0));
        let ended = Vec::from_iter(writers.map(|(_, it)| Entry::Unmapping(it.inode, it.node)));
        ended.into_iter().for_each(|it| held.apply(it));
        let mapped = |node| {
            let content = locked.drive.last_content_of(node);
            let base = content.and_then(|it| self.workstation.bytes_of(&it).ok());
            Mapped { node, base: base.unwrap_or_default(), stored: None }
        };
        let handles = held.handles.iter().filter(|it| held.unmapping.contains_key(&it.1.inode));
        let inodes = held.unmapping.iter().map(|(inode, it)| (*inode, mapped(it.node)));
        LostStores {
            by_handle: handles.map(|(number, it)| (*number, it.inode)).collect(),
            by_inode: Mutex::new(inodes.collect()),
            left: held.unmapping.len().into(),
            recorded_bytes: 0.into(),
        }
    }

    pub(super) fn end_lost_mappings(self: &Arc<Self>, held: &Held) {
        for (&inode, unmapping) in &held.unmapping {
            unmapping.stored.iter().for_each(|it| self.add_to_lost_stores(inode, it.0, &it.1));
            let volume = self.clone();
            tokio::spawn(async move {
                volume.kernel().drop_pages(INodeNo(inode)).await;
                tokio::task::spawn_blocking(move || volume.save_lost_stores(inode));
            });
        }
    }

    pub fn awaits_lost_stores(&self) -> bool {
        self.past.get().is_some_and(|it| it.lost_stores.left.load(Ordering::SeqCst) > 0)
    }

    /// For a write-back through a lost handle, which is refused all the same.
    pub fn keep_lost_stores(&self, number: FileHandle, offset: u64, data: &[u8]) {
        let Some(lost) = self.past.get().map(|it| &it.lost_stores) else { return };
        let Some(&inode) = lost.by_handle.get(&number.0) else { return };
        if lost.recorded_bytes.fetch_add(data.len(), Ordering::Relaxed) < MAX_RECORDED_BYTES {
            self.record.add(|| Entry::Stored(inode, offset, data.to_vec().into()));
        }
        self.add_to_lost_stores(inode, offset, data);
    }

    fn add_to_lost_stores(&self, inode: u64, offset: u64, data: &[u8]) {
        let Some(lost) = self.past.get().map(|it| &it.lost_stores) else { return };
        let new_id = self.workstation.with_drive(|drive, _| drive.new_draft_id());
        let mut all = lost.by_inode.lock();
        let Some(Mapped { base, stored, .. }) = all.get_mut(&inode) else { return };
        let draft = stored.get_or_insert_with(|| self.workstation.loose_draft(new_id, base));
        if let Err(error) = draft.write(offset, data) {
            tracing::error!("stores through a mapping cannot be kept: {error}");
        }
    }

    /// It blocks.
    fn save_lost_stores(&self, inode: u64) {
        let Some(lost) = self.past.get().map(|it| &it.lost_stores) else { return };
        let mapped = lost.by_inode.lock().remove(&inode);
        if let Some(Mapped { node, stored: Some(draft), .. }) = mapped {
            match draft.snapshot().and_then(|it| self.workstation.stage(DraftId(draft.id()), &it)) {
                Ok(it) => {
                    self.workstation.with_drive(|drive, now| drive.keep_lost_stores(now, node, it))
                }
                Err(error) => tracing::error!("stores through a mapping cannot be kept: {error}"),
            }
            self.workstation.commit_blocking();
        }
        self.record.add(|| Entry::Unmapped(inode));
        lost.left.fetch_sub(1, Ordering::SeqCst);
    }
}
