//! Sends the queue to the hub. Whatever is saved while batches are in flight joins the next one.

use std::sync::Arc;
use std::time::Duration;

use rushes_ledger::Submission;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::Parts;

/// Enough that a save seldom waits a round trip for another's reply.
const MAX_BATCHES_IN_FLIGHT: usize = 4;

/// A stream of saves would otherwise cost a sync here, and a log entry at the hub, for each one.
/// Batches go at once until they have run this far ahead of one in each interval.
const STEADY_INTERVAL: Duration = Duration::from_millis(4);
const BURST_ALLOWANCE: Duration = Duration::from_millis(64);

const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(crate) async fn run(parts: Arc<Parts>) {
    let (mut in_flight, mut paid_until) = (JoinSet::new(), Instant::now());
    loop {
        while in_flight.len() < MAX_BATCHES_IN_FLIGHT {
            if let Some(wait) = paid_until.checked_duration_since(Instant::now() + BURST_ALLOWANCE)
            {
                sleep(wait).await;
            }
            let batch = parts.local.with_drive(|drive, now| drive.poll_batch(now));
            if batch.is_empty() {
                break;
            }
            paid_until = paid_until.max(Instant::now()) + STEADY_INTERVAL;
            in_flight.spawn(send(parts.clone(), batch));
        }
        tokio::select! {
            Some(_) = in_flight.join_next() => {}
            () = parts.local.has_batch.notified(), if in_flight.len() < MAX_BATCHES_IN_FLIGHT => {}
        }
    }
}

async fn send(parts: Arc<Parts>, batch: Vec<Submission>) {
    let Parts { local, hub, .. } = &*parts;
    // An operation that the hub may have seen must come back unaltered after a crash.
    local.journal.durable(local.journal.mark()).await;
    let ids: Vec<_> = batch.iter().map(|submission| submission.operation.id).collect();
    match hub.submit(batch, local.peek(|drive| drive.position())).await {
        Ok(answered) => {
            metrics::counter!("rushes_operations_submitted_total").increment(ids.len() as u64);
            let outcomes = ids.into_iter().zip(answered.value);
            local.with_drive(|drive, now| drive.handle_outcomes(now, answered.position, outcomes));
        }
        Err(error) => {
            if !error.is_transient() {
                tracing::warn!(%error, "the hub did not take this machine's changes");
            }
            sleep(RETRY_DELAY).await;
            local.with_drive(|drive, now| drive.handle_unanswered(now, ids));
        }
    }
}
