//! Sends the queue to the hub. Whatever is saved while batches are in flight joins the next one.

use std::sync::Arc;
use std::time::Duration;

use rushes_ledger::Submission;
use tokio::task::JoinSet;

use crate::Parts;

/// Enough that a save seldom waits a round trip for another's reply.
const MAX_BATCHES_IN_FLIGHT: usize = 4;

const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(crate) async fn run(parts: Arc<Parts>) {
    let mut in_flight = JoinSet::new();
    loop {
        while in_flight.len() < MAX_BATCHES_IN_FLIGHT {
            let batch = parts.local.with_drive(|drive, now| drive.poll_batch(now));
            if batch.is_empty() {
                break;
            }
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
            tokio::time::sleep(RETRY_DELAY).await;
            local.with_drive(|drive, now| drive.handle_unanswered(now, ids));
        }
    }
}
