//! Getting disk space back: after a long queue has been sent, and while the disk is full.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Parts;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Fewer saves than this leave too little in the journal to be worth holding commits up for.
const LONG_QUEUE_SAVES: usize = 64;

pub(crate) async fn run(parts: Arc<Parts>) {
    let journal = &parts.local.journal;
    // A queue that was recovered may be sent before the first check.
    let mut was_long = parts.local.staged.snapshot_count() >= LONG_QUEUE_SAVES;
    loop {
        sleep(CHECK_INTERVAL).await;
        let saves = parts.local.staged.snapshot_count();
        let (has_emptied, is_full) = (was_long && saves == 0, journal.headroom().is_spent());
        was_long = saves >= LONG_QUEUE_SAVES || (was_long && saves > 0);
        if has_emptied || is_full {
            journal.durable(journal.mark()).await;
            let journal = journal.clone();
            // A program whose writes were refused may have no further open to notice the room.
            let work =
                spawn_blocking(move || (journal.reclaim(), journal.headroom().ensure().is_ok()));
            let (has_reclaimed, has_room) = work.await.unwrap_or_default();
            was_long |= has_emptied && !has_reclaimed;
            if has_room && is_full {
                tracing::info!("the disk has room again");
            }
        }
    }
}
