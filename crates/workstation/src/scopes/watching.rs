//! Whether a scope's blocks are still where its last review left them. Disks lose them, people
//! delete caches, and offices evict, and none of that is news in the feed.

use std::collections::HashSet;
use std::time::Duration;

use rushes_format::BlockId;
use rushes_swarm::Swarm;
use tokio::time::{Instant, sleep_until};

const REST: Duration = Duration::from_secs(3);
/// A check takes this many blocks, or as many more as get through the scope in so many checks.
const MIN_BLOCKS_PER_CHECK: usize = 2048;
const MAX_CHECKS_PER_ROUND: usize = 200;
const BLOCKS_PER_CALL: usize = 1024;

/// Goes round a scope's blocks. It outlasts reviews, or a scope that keeps changing would have none.
#[derive(Default)]
pub(super) struct Checks {
    due: Option<Instant>,
    unchecked: Vec<Vec<BlockId>>,
}

impl Checks {
    /// Waits, and gives the next blocks to check, of those that `all` gave when the round began.
    pub async fn next(&mut self, all: impl FnOnce() -> Vec<BlockId>) -> Vec<BlockId> {
        sleep_until(*self.due.get_or_insert_with(|| Instant::now() + REST)).await;
        self.due = None;
        if self.unchecked.is_empty() {
            let all = all();
            let each = MIN_BLOCKS_PER_CHECK.max(all.len().div_ceil(MAX_CHECKS_PER_ROUND));
            self.unchecked = all.chunks(each).map(Vec::from).collect();
        }
        self.unchecked.pop().unwrap_or_default()
    }
}

/// Those of `ids` that this machine's disk does not show.
pub(super) async fn not_here(swarm: &Swarm, ids: &[BlockId]) -> HashSet<BlockId> {
    let mut lacking = HashSet::new();
    for ids in ids.chunks(BLOCKS_PER_CALL) {
        let asked = ids.to_vec();
        let gone = swarm.on_disk(|cache| {
            Vec::from_iter(asked.into_iter().filter(|id| cache.confirm(*id).is_none()))
        });
        lacking.extend(gone.await.unwrap_or_else(|| ids.to_vec()));
    }
    lacking
}

/// Those of `ids` that no machine of the office has. Its keepers' word that one has is taken.
pub(super) async fn not_in_office(swarm: &Swarm, ids: &[BlockId]) -> HashSet<BlockId> {
    let listed = swarm.in_office(ids.iter().copied()).await;
    let unlisted = Vec::from_iter(ids.iter().copied().filter(|id| !listed.contains(id)));
    uncopied(swarm, &unlisted).await.into_iter().collect()
}

/// The same, on the word of the holders themselves.
pub(super) async fn uncopied(swarm: &Swarm, ids: &[BlockId]) -> Vec<BlockId> {
    let copies = ids.iter().zip(swarm.copies(ids).await);
    copies.filter(|(_, count)| *count == 0).map(|(id, _)| *id).collect()
}
