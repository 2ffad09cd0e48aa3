//! Whether a scope's blocks are still where its last review left them. Disks lose them, people
//! delete caches, and offices evict, and none of that is news in the feed.

use std::collections::HashSet;
use std::time::Duration;

use rushes_format::BlockId;
use rushes_swarm::Swarm;
use tokio::time::{Instant, sleep_until};

const MIN_REST: Duration = Duration::from_secs(3);
const REST_PER_CHECKING_TIME: u32 = 50;
const MAX_REST: Duration = Duration::from_secs(120);
const BLOCKS_PER_CALL: usize = 1024;

/// When the next check is due. It outlasts reviews, or a scope that keeps changing would have none.
#[derive(Default)]
pub(super) struct Checks(Option<Instant>);

impl Checks {
    /// Repeats `check` until it finds something.
    pub async fn until<T, F: Future<Output = Option<T>>>(&mut self, check: impl Fn() -> F) -> T {
        loop {
            sleep_until(*self.0.get_or_insert_with(|| Instant::now() + MIN_REST)).await;
            let began = Instant::now();
            self.0 = None;
            if let Some(found) = check().await {
                return found;
            }
            let rest = (began.elapsed() * REST_PER_CHECKING_TIME).clamp(MIN_REST, MAX_REST);
            self.0 = Some(Instant::now() + rest);
        }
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

/// How many of `ids` no machine of the office has. Its keepers' word that one has is taken.
pub(super) async fn count_not_in_office(swarm: &Swarm, ids: &[BlockId]) -> usize {
    let listed = swarm.in_office(ids.iter().copied()).await;
    let unlisted = Vec::from_iter(ids.iter().copied().filter(|id| !listed.contains(id)));
    uncopied(swarm, &unlisted).await.len()
}

/// Which they are, on the word of the holders themselves.
pub(super) async fn uncopied(swarm: &Swarm, ids: &[BlockId]) -> Vec<BlockId> {
    let copies = ids.iter().zip(swarm.copies(ids).await);
    copies.filter(|(_, count)| *count == 0).map(|(id, _)| *id).collect()
}
