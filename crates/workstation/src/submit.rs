//! Sends the queue to the hub. Whatever is saved while batches are in flight joins the next one.

mod renewing;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rushes_drive::Drive;
use rushes_hub_api::{Answered, Enrolment, HubError};
use rushes_ledger::{OpId, Outcome, Submission};
use rushes_wire::Identity;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use self::renewing::Leases;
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

const MAX_SYNC_PATIENCE: Duration = Duration::from_millis(8);

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// As long as a read waits for the store.
const STALL_PATIENCE: Duration = Duration::from_secs(30);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// When the first batch set out that the hub could not record, until it can again.
type StalledSince = Arc<watch::Sender<Option<Instant>>>;

pub(crate) async fn run(parts: Arc<Parts>, machine: (Enrolment, Identity)) {
    let (stalled, granted) = (StalledSince::default(), Arc::default());
    tokio::join!(
        keep_sending(&parts, &stalled, &granted),
        follow_stalls(&parts, &stalled),
        renewing::run(&parts, &granted, machine),
    );
}

/// Tells the drive once a stall has lasted, so that nobody waits for a commit any longer.
async fn follow_stalls(parts: &Parts, stalled: &StalledSince) {
    let mut changes = stalled.subscribe();
    while let Ok(Some(since)) = changes.wait_for(Option::is_some).await.map(|since| *since) {
        let is_over = async {
            while !parts.hub.status().await.is_ok_and(|it| it.commits_wait_for.is_none()) {
                sleep(STALL_CHECK_INTERVAL).await;
            }
        };
        let giving_up = async {
            sleep_until(since + STALL_PATIENCE).await;
            parts.local.with_drive(|drive, now| {
                drive.handle_stall(now, true);
                parts.local.requests.lock().clear();
            });
            std::future::pending().await
        };
        tokio::select! {
            () = is_over => {}
            () = giving_up => {}
            _ = changes.wait_for(Option::is_none) => {}
        }
        stalled.send_replace(None);
        parts.local.with_drive(|drive, now| drive.handle_stall(now, false));
    }
}

/// Leases have places of their own, as changes may hold theirs for as long as the bucket is away.
async fn keep_sending(parts: &Arc<Parts>, stalled: &StalledSince, granted: &Arc<Mutex<Leases>>) {
    let (mut changes, mut leases, mut paid_until) =
        (JoinSet::new(), JoinSet::new(), Instant::now());
    loop {
        loop {
            let wait = paid_until.checked_duration_since(Instant::now() + BURST_ALLOWANCE);
            if let Some(wait) = wait {
                sleep(wait).await;
            }
            let polls = [Drive::poll_leases, Drive::poll_batch];
            let lanes = [&mut leases, &mut changes].into_iter().zip(polls);
            let open = lanes.filter(|(in_flight, _)| in_flight.len() < MAX_BATCHES_IN_FLIGHT);
            let (next, history) = parts.local.with_drive(|drive, now| {
                let mut batches = open.map(|(in_flight, poll)| (in_flight, poll(drive, now)));
                (batches.find(|(_, batch)| !batch.is_empty()), (drive.position(), drive.losses()))
            });
            let Some((in_flight, batch)) = next else { break };
            let rest = match parts.local.staged.resident_bytes() {
                ..=MAX_RESTING_BYTES => (REST_PER_OPERATION * batch.len() as u32).min(MAX_REST),
                _ => REST_PER_OPERATION,
            };
            paid_until = paid_until.max(Instant::now()) + rest;
            // In a stream the next `close` syncs the journal, and would queue behind a sync made here.
            let patience = wait.map_or(Duration::ZERO, |_| MAX_SYNC_PATIENCE);
            in_flight.spawn(send(
                parts.clone(),
                stalled.clone(),
                granted.clone(),
                batch,
                history,
                patience,
            ));
        }
        tokio::select! {
            Some(_) = changes.join_next() => {}
            Some(_) = leases.join_next() => {}
            () = parts.local.has_batch.notified(), if changes.len() < MAX_BATCHES_IN_FLIGHT => {}
            () = parts.local.has_leases.notified(), if leases.len() < MAX_BATCHES_IN_FLIGHT => {}
        }
    }
}

/// `position` and `losses` are the drive's when it gave out the batch.
async fn send(
    parts: Arc<Parts>,
    stalled: StalledSince,
    granted: Arc<Mutex<Leases>>,
    mut batch: Vec<Submission>,
    (position, losses): (rushes_ledger::Position, u64),
    patience: Duration,
) {
    let Parts { local, hub, following, .. } = &*parts;
    // An operation that the hub may have seen must come back unaltered after a crash.
    local.journal.durable_within(local.journal.mark(), patience).await;
    crate::second_look::review(&parts, &mut batch).await;
    crate::publish::archive::mark_unread(&parts, &mut batch);
    let (sent, is_of_leases) =
        (Instant::now(), batch.iter().all(|it| it.operation.change.is_lease()));
    let note = |answer: &Result<_, _>| {
        stalled.send_if_modified(|since| match answer {
            Err(HubError::Unrecorded(_)) => *since.get_or_insert(sent) == sent,
            Ok(_) if !is_of_leases => since.take().is_some(),
            _ => false,
        });
    };
    let submit = |part: &[Submission]| hub.submit(part.to_vec(), position).inspect(note);
    let deliver = |part: &[Submission], answered: Answered<Vec<Outcome>>| {
        metrics::counter!("rushes_operations_submitted_total").increment(part.len() as u64);
        following.expect(answered.position);
        parts.waiting.note_verdicts();
        for (submission, outcome) in part.iter().zip(&answered.value) {
            granted.lock().note(sent.into_std(), &submission.operation.change, outcome);
            if matches!(outcome, Outcome::Held(rushes_ledger::Hold::NoReceipt)) {
                crate::publish::archive::note_refused(&parts, submission);
            }
        }
        let outcomes = ids(part).zip(answered.value);
        local.with_drive(|drive, now| match drive.losses() == losses {
            true => drive.handle_outcomes(now, answered.position, outcomes),
            false => drive.handle_unanswered(now, ids(part)),
        });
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
            _ => Outcome::Decided { verdict: Verdict::Done, updates: Vec::new() },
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
