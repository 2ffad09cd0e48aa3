//! A SQLite connection that waits for a colleague's transaction to end must then see it, or its timeout
//! would be of no use. It holds no lock meanwhile, and afterwards trusts its cache only if the header is unchanged.

use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_drive::NodeId;

use crate::sqlite;
use crate::volume::{Handle, Volume};

/// SQLite tries again at least once a second.
const MAX_PAUSE: Duration = Duration::from_secs(10);
/// The counter of changes, and what SQLite compares with it.
const STAMP: (u64, u64) = (24, 16);

/// When each database was last refused because of a colleague.
#[derive(Default)]
pub(super) struct Refusals(Mutex<HashMap<NodeId, Instant>>);

impl Refusals {
    pub fn note(&self, handle: &Handle) {
        let mut all = self.0.lock();
        all.retain(|_, it| it.elapsed() < MAX_PAUSE);
        all.insert(handle.node, Instant::now());
    }

    pub fn is_waiting(&self, handle: &Handle) -> bool {
        self.0.lock().get(&handle.node).is_some_and(|it| it.elapsed() < MAX_PAUSE)
    }
}

impl Volume {
    /// For a connection that is beginning a transaction. Returns whether it now has a newer version.
    pub(super) async fn move_connection(&self, handle: &Handle) -> bool {
        let (Some(writer), readers) = (&handle.writer, self.workstation.readers()) else {
            return false;
        };
        let look = async || {
            let stamp = handle.reader.read(readers, STAMP.0, STAMP.1).await.ok()?.concat();
            (!sqlite::is_logged(&handle.reader, readers).await)
                .then(|| (stamp, writer.draft.bytes.len()))
        };
        let Some(old) = look().await else { return false };
        if !self.move_to_newest(handle, true).await {
            return false;
        }
        // Linux cannot be told of a shorter file.
        let can_follow = look().await.is_some_and(|new| new.0 != old.0 && new.1 >= old.1);
        let can_follow =
            can_follow && !self.workstation.with_drive(|it, _| it.has_shared_journal(handle.node));
        handle.is_lost.fetch_or(!can_follow, Ordering::Relaxed);
        can_follow
    }
}
