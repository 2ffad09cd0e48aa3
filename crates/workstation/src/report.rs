//! What this machine tells the console and Prometheus about itself.

use std::sync::Arc;

use rushes_hub_api::{REPORT_INTERVAL, Report};
use rushes_ledger::FileId;
use tokio::time::sleep;

use crate::Parts;
use crate::scopes::Owner;

pub(crate) async fn run(parts: Arc<Parts>) {
    loop {
        let (queue, now) =
            (parts.local.peek(|drive| drive.status(FileId::ROOT)), parts.local.now());
        let (traffic, cache) = (parts.swarm.traffic(), parts.swarm.cache());
        let warming =
            parts.scopes.all().into_iter().filter(|(owner, ..)| matches!(owner, Owner::Warm(_)));
        let upkeep = parts.swarm.status();
        let report = Report {
            pulled_bytes_total: traffic.pulled.bytes(),
            uploaded_bytes_total: upkeep.uploaded_bytes_total,
            served_bytes_total: traffic.served.bytes(),
            cache_bytes: cache.usage().bytes,
            cache_capacity_bytes: cache.capacity_bytes(),
            kept_blocks_by_copies: upkeep.kept_blocks_by_copies,
            repairs_waiting: upkeep.repairs_waiting,
            repaired_blocks_total: upkeep.repaired_blocks_total,
            queued_saves: queue.queued,
            held_saves: queue.held,
            oldest_unsent_s: queue.oldest_queued.map(|queued| now.wall().since(queued).as_secs()),
            warmed_bytes_total: parts.scopes.automatic.warmed_bytes(),
            warming_bytes_left: warming
                .map(|(.., s)| s.progress.total_bytes - s.progress.done_bytes)
                .sum(),
        };
        metrics::gauge!("rushes_online").set(u8::from(queue.online));
        metrics::gauge!("rushes_queued_changes").set(queue.queued as f64);
        metrics::gauge!("rushes_queued_bytes").set(queue.queued_bytes as f64);
        metrics::gauge!("rushes_held_changes").set(queue.held as f64);
        metrics::gauge!("rushes_oldest_queued_seconds")
            .set(report.oldest_unsent_s.unwrap_or(0) as f64);
        metrics::gauge!("rushes_unarchived_saves").set(parts.archive.committed().len() as f64);
        parts.hub.report(report);
        sleep(REPORT_INTERVAL).await;
    }
}
