//! What this machine tells the console and Prometheus about itself.

mod reading;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rushes_hub_api::activity::WorkingSet;
use rushes_hub_api::activity::{Coverage, Job, MAX_JOBS, MAX_UNMET_ORDERS, Purpose, Subject};
use rushes_hub_api::{REPORT_INTERVAL, Report};
use rushes_ledger::FileId;
use tokio::time::{sleep, timeout};

use self::reading::Readings;
use crate::Parts;
use crate::journal::set_aside;
use crate::scopes::Owner;

const LAST_REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// Readings are followed apart from reports, which must never wait for a folder to be listed.
pub(crate) async fn run(parts: Arc<Parts>) {
    let reading_jobs = Mutex::new(Vec::new());
    let following = async {
        let mut readings = Readings::default();
        loop {
            readings.update(&parts).await;
            *reading_jobs.lock() = readings.jobs();
            sleep(REPORT_INTERVAL / 4).await;
        }
    };
    let reporting = parts.hub.keep_reporting(|| report(&parts, reading_jobs.lock().clone()));
    tokio::join!(following, reporting);
}

/// Call it once nothing more is sent, so that the hub shows the queue that is left.
pub(crate) async fn last(parts: &Parts) {
    if parts.hub.is_online() {
        _ = timeout(LAST_REPORT_TIMEOUT, parts.hub.report_last(report(parts, Vec::new()))).await;
    }
}

fn report(parts: &Parts, mut jobs: Vec<Job>) -> Report {
    let (queue, now) = (parts.local.peek(|drive| drive.status(FileId::ROOT)), parts.local.now());
    let (traffic, cache, upkeep) =
        (parts.swarm.traffic(), parts.swarm.cache(), parts.swarm.status());
    let (mut warming_bytes_left, mut unmet_orders) = (0, Vec::new());
    for (owner, _, standing) in parts.scopes.all() {
        if let (Owner::Warm(scope), Some(Err(_))) = (owner, &standing.result) {
            unmet_orders.push(scope);
        }
        let Some((done_bytes, total_bytes)) = standing.unfinished() else { continue };
        let (purpose, scope) = match owner {
            Owner::Warm(scope) => (Purpose::Warming, scope),
            Owner::Pin(scope) => (Purpose::Pinning, scope),
            _ => continue,
        };
        if purpose == Purpose::Warming {
            warming_bytes_left += total_bytes - done_bytes;
        }
        let covered = Coverage::of(total_bytes, |byte| byte < done_bytes);
        let subject = Subject { purpose, scope, files: None };
        jobs.push(Job { subject, total_bytes, covered, is_pulling: true, is_waiting: true });
    }
    jobs.sort_by_key(|job| !job.is_pulling);
    jobs.truncate(MAX_JOBS);
    unmet_orders.truncate(MAX_UNMET_ORDERS);

    let oldest_unsent_s = queue.oldest_queued.map(|queued| now.wall().since(queued).as_secs());
    let not_sent_saves = parts.local.peek(|drive| drive.saves_kept_here().len() as u64)
        + u64::from(parts.data.join(set_aside::FOLDER).exists());
    metrics::gauge!("rushes_online").set(u8::from(queue.online));
    metrics::gauge!("rushes_queued_changes").set(queue.queued as f64);
    metrics::gauge!("rushes_queued_bytes").set(queue.queued_bytes as f64);
    metrics::gauge!("rushes_held_changes").set(queue.held as f64);
    metrics::gauge!("rushes_oldest_queued_seconds").set(oldest_unsent_s.unwrap_or(0) as f64);
    metrics::gauge!("rushes_unarchived_saves").set(parts.archive.committed().len() as f64);
    Report {
        followed: parts.following.applied(),
        pulled_bytes_total: traffic.pulled.bytes(),
        uploaded_bytes_total: upkeep.uploaded_bytes_total,
        served_bytes_total: traffic.served.bytes(),
        cache_bytes: cache.usage().bytes,
        cache_capacity_bytes: cache.capacity_bytes(),
        working_set: (upkeep.census.span)
            .map(|span| WorkingSet { bytes: upkeep.census.bytes, span_s: span.as_secs() }),
        kept_blocks_by_copies: upkeep.census.blocks_by_copies,
        repairs_waiting: upkeep.census.repairs_waiting,
        repaired_blocks_total: upkeep.census.repair_count,
        queued_saves: queue.queued,
        held_saves: queue.held,
        not_sent_saves,
        oldest_unsent_s,
        warmed_bytes_total: parts.scopes.automatic.warmed_bytes(),
        warming_bytes_left,
        is_cut_off_from_store: !parts.swarm.store().is_reachable(),
        jobs,
        unmet_orders,
        ..Report::default()
    }
}
