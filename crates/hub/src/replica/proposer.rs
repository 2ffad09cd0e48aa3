//! Turns concurrent proposals into few log entries.
//!
//! A lone proposal becomes an entry at once. While enough entries are in flight, new proposals
//! wait and then share one, so batches grow with the load and nothing waits for a timer.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rushes_format::codec;
use rushes_ledger::Command;
use tokio::sync::{mpsc, oneshot};

use super::types::{Batch, Decided, Raft};
use super::{Shared, Unavailable};

/// A batch ends with the proposal that takes it past this.
pub const BATCH_BYTES: usize = 256 << 10;
pub const MAX_PROPOSAL_BYTES: usize = 16 << 20;
/// Further callers wait for room.
pub const MAX_WAITING_PROPOSALS: usize = 16_384;
/// Enough to keep the disk, the network and the ledger busy at once, over long links too.
const MAX_BATCHES_IN_FLIGHT: usize = 8;

pub struct Proposal {
    commands: Vec<Bytes>,
    bytes: usize,
    outcome: oneshot::Sender<Result<Decided, Unavailable>>,
}

pub async fn propose(shared: &Shared, commands: &[Command]) -> Result<Decided, Unavailable> {
    let started = Instant::now();
    let commands: Vec<Bytes> =
        commands.iter().map(|command| codec::encode(command).into()).collect();
    let bytes = commands.iter().map(Bytes::len).sum();
    if bytes > MAX_PROPOSAL_BYTES {
        return Err(Unavailable::TooLarge);
    }
    let (outcome, decided) = oneshot::channel();
    shared
        .proposals
        .send(Proposal { commands, bytes, outcome })
        .await
        .map_err(|_| shared.not_leader())?;
    let replies = decided.await.map_err(|_| shared.not_leader())??;
    metrics::histogram!("rushes_hub_commit_seconds").record(started.elapsed());
    Ok(replies)
}

pub async fn run(shared: Arc<Shared>, mut waiting: mpsc::Receiver<Proposal>) -> anyhow::Result<()> {
    let raft = shared.raft.wait().await;
    let mut in_flight = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(()) = in_flight.next() => {}
            Some(first) = waiting.recv(), if in_flight.len() < MAX_BATCHES_IN_FLIGHT => {
                let mut bytes = first.bytes;
                let mut proposals = vec![first];
                while bytes < BATCH_BYTES && let Ok(next) = waiting.try_recv() {
                    bytes += next.bytes;
                    proposals.push(next);
                }
                in_flight.push(commit(&shared, raft, proposals));
            }
            else => return Ok(()),
        }
    }
}

async fn commit(shared: &Shared, raft: &Raft, proposals: Vec<Proposal>) {
    let commands = proposals.iter().flat_map(|proposal| proposal.commands.clone()).collect();
    let recorded = Some(shared.state.backlog().shown).filter(|it| it.segment > 0);
    let batch = Batch { recorded, ..Batch::new(shared.next_log_time().0, commands) };
    metrics::histogram!("rushes_hub_batch_commands").record(batch.commands.len() as f64);
    // A leader that is cut off would otherwise keep its callers from trying another replica.
    let written = tokio::select! {
        written = raft.client_write(batch) => written.ok(),
        () = shared.quorum_lost() => None,
    };
    let mut replies = written.map(|written| (written.data.0, written.data.1.into_iter()));
    for proposal in proposals {
        let own = replies.as_mut().map(|(position, replies)| {
            (*position, replies.take(proposal.commands.len()).collect())
        });
        let _caller_left = proposal.outcome.send(own.ok_or_else(|| shared.not_leader()));
    }
}
