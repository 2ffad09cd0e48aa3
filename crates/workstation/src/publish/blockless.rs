//! Goes on looking for the blocks of the saves that were lost with the hub's history, in every office.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::way_changes;
use crate::Parts;

/// After the store's reach or the office's machines have changed. It doubles until they do again.
const FIRST_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INTERVAL: Duration = Duration::from_secs(3600);
/// Machines come and go all day, and thousands of saves may be gone for good.
const REST_PER_SAVE: Duration = Duration::from_millis(100);
const SEARCHES_AT_ONCE: usize = 8;

pub(crate) async fn run(parts: Arc<Parts>) {
    let (swarm, mut interval) = (&parts.swarm, FIRST_INTERVAL);
    loop {
        let news = way_changes(&parts);
        let saves = parts.local.with_drive(|drive, now| drive.poll_blockless_saves(now));
        if saves.is_empty() {
            parts.publisher.blocks_lost.notified().await;
            interval = FIRST_INTERVAL;
            continue;
        }
        let rest = REST_PER_SAVE * saves.len() as u32;
        swarm.store().seek(saves.iter().map(|(_, file)| file.root).collect()).await;
        let searches = stream::iter(saves).map(|(id, file)| async move {
            swarm.store().is_reachable().then_some(())?;
            swarm.publication(0).finish(file.root, None).await.ok().map(|_| id)
        });
        let found: BTreeSet<_> =
            searches.buffer_unordered(SEARCHES_AT_ONCE).filter_map(ready).collect().await;
        if !found.is_empty() {
            parts.local.with_drive(|drive, now| drive.handle_blocks_found(now, &found));
        }
        sleep(rest).await;
        interval = match timeout(interval, news).await {
            Ok(()) => FIRST_INTERVAL,
            Err(_) => MAX_INTERVAL.min(2 * interval),
        };
    }
}
