//! Sends the queue to the hub. Whatever is saved while batches are in flight joins the next one.

use std::sync::Arc;
use std::time::Duration;

use rushes_hub_api::{Answered, HubError};
use rushes_ledger::{OpId, Outcome, Submission};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::Parts;

/// Enough that a save seldom waits a round trip for another's reply.
const MAX_BATCHES_IN_FLIGHT: usize = 4;

/// A stream of saves would otherwise cost a sync here, and a log entry at the hub, for each one.
/// So each batch earns a rest, by its size, and they go at once until they owe the allowance.
const REST_PER_OPERATION: Duration = Duration::from_millis(4);
const MAX_REST: Duration = Duration::from_millis(20);
const BURST_ALLOWANCE: Duration = Duration::from_millis(64);

/// Saves that wait in the journal's log are copied into its database, so many bytes get no long rest.
const MAX_RESTING_BYTES: usize = 256 << 10;

const MAX_SYNC_PATIENCE: Duration = Duration::from_millis(2);

const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(crate) async fn run(parts: Arc<Parts>) {
    let (mut in_flight, mut paid_until) = (JoinSet::new(), Instant::now());
    loop {
        while in_flight.len() < MAX_BATCHES_IN_FLIGHT {
            let wait = paid_until.checked_duration_since(Instant::now() + BURST_ALLOWANCE);
            if let Some(wait) = wait {
                sleep(wait).await;
            }
            let (batch, position) =
                parts.local.with_drive(|drive, now| (drive.poll_batch(now), drive.position()));
            if batch.is_empty() {
                break;
            }
            let rest = match parts.local.staged.resident_bytes() {
                ..=MAX_RESTING_BYTES => (REST_PER_OPERATION * batch.len() as u32).min(MAX_REST),
                _ => REST_PER_OPERATION,
            };
            paid_until = paid_until.max(Instant::now()) + rest;
            // In a stream the next `close` syncs the journal, and would queue behind a sync made here.
            let patience = wait.map_or(Duration::ZERO, |_| MAX_SYNC_PATIENCE);
            in_flight.spawn(send(parts.clone(), batch, position, patience));
        }
        tokio::select! {
            Some(_) = in_flight.join_next() => {}
            () = parts.local.has_batch.notified(), if in_flight.len() < MAX_BATCHES_IN_FLIGHT => {}
        }
    }
}

/// `position` is the drive's when it gave out the batch. A hub that has been restored since then
/// refuses it, so the batch cannot overtake the earlier changes that are sent again.
async fn send(
    parts: Arc<Parts>,
    batch: Vec<Submission>,
    position: rushes_ledger::Position,
    patience: Duration,
) {
    let Parts { local, hub, following, .. } = &*parts;
    // An operation that the hub may have seen must come back unaltered after a crash.
    local.journal.durable_within(local.journal.mark(), patience).await;
    let submit = |part: &[Submission]| hub.submit(part.to_vec(), position);
    let deliver = |part: &[Submission], answered: Answered<Vec<Outcome>>| {
        metrics::counter!("rushes_operations_submitted_total").increment(part.len() as u64);
        following.expect(answered.position);
        let outcomes = ids(part).zip(answered.value);
        local.with_drive(|drive, now| drive.handle_outcomes(now, answered.position, outcomes));
    };
    let unanswered = send_in_parts(&batch, submit, deliver).await;
    if !unanswered.is_empty() {
        sleep(RETRY_DELAY).await;
        local.with_drive(|drive, now| drive.handle_unanswered(now, ids(unanswered)));
    }
}

/// Sends all of `batch` at once, unless it or its answer is too large: every outcome carries its
/// file's entry, with all its sides and attributes. Returns what has not been answered.
async fn send_in_parts<T, F: Future<Output = Result<Answered<Vec<Outcome>>, HubError>>>(
    mut batch: &[T],
    submit: impl Fn(&[T]) -> F,
    mut deliver: impl FnMut(&[T], Answered<Vec<Outcome>>),
) -> &[T] {
    let mut part_len = batch.len();
    while !batch.is_empty() {
        let (part, rest) = batch.split_at(part_len.min(batch.len()));
        match submit(part).await {
            Ok(answered) => {
                let is_held =
                    answered.value.iter().any(|outcome| matches!(outcome, Outcome::Held(_)));
                deliver(part, answered);
                batch = rest;
                // Only within one request does the hub keep later operations behind a held one.
                if is_held {
                    break;
                }
            }
            Err(HubError::TooLarge) if part.len() > 1 => part_len = part.len() / 2,
            Err(error) => {
                if !error.is_transient() {
                    tracing::warn!(%error, "the hub did not take this machine's changes");
                }
                break;
            }
        }
    }
    batch
}

fn ids(batch: &[Submission]) -> impl Iterator<Item = OpId> {
    batch.iter().map(|submission| submission.operation.id)
}

#[cfg(test)]
mod tests {
    use rushes_ledger::{Hold, Position, Verdict};

    use super::*;

    #[tokio::test]
    async fn a_batch_that_is_too_large_goes_in_order_and_nothing_overtakes_a_held_operation() {
        let outcome = |&number: &u8| match number {
            7 => Outcome::Held(Hold::NoReceipt),
            _ => Outcome::Decided { verdict: Verdict::Done, updates: Vec::new(), trace: None },
        };
        let submit = |part: &[u8]| {
            let answered = Answered {
                position: Position::default(),
                value: part.iter().map(outcome).collect(),
            };
            std::future::ready(if part.len() > 3 { Err(HubError::TooLarge) } else { Ok(answered) })
        };
        let (batch, mut delivered) = (Vec::from_iter(0..12), Vec::new());
        let unanswered =
            send_in_parts(&batch, submit, |part, _| delivered.extend_from_slice(part)).await;
        assert_eq!((&delivered[..], unanswered), batch.split_at(9));
    }
}
