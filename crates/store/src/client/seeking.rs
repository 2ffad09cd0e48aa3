//! Has a store ask every office for the blocks that some files lack.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use rushes_format::BlockId;
use tokio::time::{Instant, sleep};

use super::{StoreClient, StoreError, Walked};
use crate::protocol::Rigour;

/// Workstations hear what is wanted about twice a second. The store goes on asking afterwards.
const PATIENCE: Duration = Duration::from_secs(10);
const MIN_REST: Duration = Duration::from_millis(500);
const WALKS_AT_ONCE: usize = 8;

impl StoreClient {
    /// What was last found of each, once all are whole or nothing more is arriving. They are walked
    /// again and again, as what lies under a missing index block cannot be asked for yet.
    pub async fn seek(
        &self,
        mut roots: BTreeSet<BlockId>,
    ) -> BTreeMap<BlockId, Result<Walked, StoreError>> {
        let (mut found, mut moved_at) = (BTreeMap::new(), Instant::now());
        loop {
            let (began, survey) = (Instant::now(), Some(rand::random()));
            let walk = |root| async move {
                (root, self.walk(root, Rigour::Sought, survey, Duration::ZERO).await)
            };
            let mut walks = stream::iter(roots.clone()).map(walk).buffer_unordered(WALKS_AT_ONCE);
            while let Some((root, walked)) = walks.next().await {
                match (&walked, found.get(&root)) {
                    (Ok(Walked::Missing(now)), Some(Ok(Walked::Missing(then)))) if now == then => {}
                    (Ok(Walked::Missing(_)), None | Some(Ok(_))) => moved_at = Instant::now(),
                    (Ok(Walked::Whole(_)), _) => {
                        roots.remove(&root);
                        moved_at = Instant::now();
                    }
                    _ => {}
                }
                found.insert(root, walked);
            }
            if roots.is_empty() || began > moved_at + PATIENCE {
                return found;
            }
            sleep(MIN_REST.max(began.elapsed())).await;
        }
    }
}
