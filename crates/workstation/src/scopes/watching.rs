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

/// Blocks of which the office has fewer copies than warming makes.
#[derive(Default)]
pub(super) struct Scarce {
    pub uncopied: HashSet<BlockId>,
    /// They have one at least.
    pub short: HashSet<BlockId>,
}

/// Their keepers' word that there are enough is taken.
pub(super) async fn scarce(swarm: &Swarm, ids: &[BlockId]) -> Scarce {
    let (listed, wanted) = (swarm.listed_copies(ids.iter().copied()).await, swarm.wanted_copies());
    let doubted = ids.iter().copied().filter(|id| listed.get(id).is_none_or(|it| *it < wanted));
    counted(swarm, &Vec::from_iter(doubted)).await
}

/// The same, on the word of the holders themselves.
pub(super) async fn counted(swarm: &Swarm, ids: &[BlockId]) -> Scarce {
    let (mut scarce, wanted) = (Scarce::default(), swarm.wanted_copies());
    for (id, count) in ids.iter().zip(swarm.copies(ids).await) {
        match count {
            0 => _ = scarce.uncopied.insert(*id),
            _ => scarce.short.extend((count < wanted).then_some(*id)),
        }
    }
    scarce
}
