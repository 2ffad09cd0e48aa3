//! One try at pulling a block, or at putting one, over one store's connections.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use rushes_format::{BlockId, MAX_BLOCK_BYTES, Receipt, VerifiedBlock};
use rushes_wire::{Due, Message, Priority};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::{Failure, Pulled, REFUSED_PULL_PATIENCE, StoreError};
use crate::connections::Connections;
use crate::protocol::{Referral, Request, Response};
use crate::unfinished::Prefix;

pub(super) async fn pull(
    connections: Arc<Connections>,
    id: BlockId,
    mut prefix: Prefix<'_>,
    mut urgency: watch::Receiver<Due>,
    referral: Referral,
    abandoned: &CancellationToken,
) -> Result<Pulled, Failure> {
    let due = *urgency.borrow();
    let mut warmed = connections.is_warm.subscribe();
    let Some(lane) = abandoned.run_until_cancelled(connections.for_pull(due)).await else {
        return Err(Failure::Final(StoreError::NotFound));
    };
    let (connection, load) = lane?;
    let mut abandoning = std::pin::pin!(abandoned.cancelled().fuse());
    let (transfer, due) = (rand::random(), *urgency.borrow_and_update());
    let tell = |request| connection.notify(request, Bytes::new(), Priority::Waiting);
    let (skipped_bytes, received) = (prefix.bytes.len(), &mut prefix.bytes);
    let mut call = connection.call(
        Request::Pull { transfer, id, due, referral, skipped_bytes },
        Bytes::new(),
        Priority::Waiting,
    );
    let bytes = loop {
        let Message { head, payload } = tokio::select! {
            reply = call.next() => reply?,
            () = &mut abandoning => {
                tell(Request::Abandon { transfer })?;
                continue;
            }
            Ok(()) = warmed.changed(), if received.is_empty() => {
                if connections.is_crowded(&load) && !urgency.borrow().is_pressing() {
                    return Err(Failure::Moved);
                }
                continue;
            }
            Ok(()) = urgency.changed() => {
                tell(Request::Hasten { transfer, due: *urgency.borrow_and_update() })?;
                continue;
            }
        };
        let block_bytes = match head {
            Response::Piece { block_bytes } => block_bytes,
            Response::SentTo(holder) => return Ok(Pulled::SentTo(holder)),
            Response::Ailing(cause) if cause.is_refusal_that_may_pass() => {
                return Err(Failure::Ailing(cause, REFUSED_PULL_PATIENCE));
            }
            other => return Err(other.into()),
        };
        tell(Request::Received { transfer, bytes: payload.len() as u64 })?;
        let block_bytes = MAX_BLOCK_BYTES.min(block_bytes as usize);
        if received.is_empty() && payload.len() >= block_bytes {
            break payload;
        }
        received.reserve_exact(block_bytes.saturating_sub(received.len()));
        received.extend_from_slice(&payload);
        if received.len() >= block_bytes {
            break std::mem::take(received).into();
        }
    };
    VerifiedBlock::verify(id, bytes)
        .map(Pulled::Block)
        .map_err(|error| Failure::TryAgain(StoreError::Failed(error.to_string())))
}

pub(super) async fn put(
    connections: Arc<Connections>,
    block: &VerifiedBlock,
    mut urgency: watch::Receiver<Due>,
    max_unoffered_bytes: usize,
    held_since: Instant,
    wants_receipt: bool,
) -> Result<Option<Receipt>, Failure> {
    let (transfer, id, bytes) = (rand::random(), block.id(), block.bytes().len());
    let due = *urgency.borrow_and_update();
    let offer =
        Request::Offer { transfer, id, bytes: bytes as u64, due, held_for: held_since.elapsed() };
    let is_small = bytes <= max_unoffered_bytes;
    let (connection, _load) = if is_small {
        (connections.first().clone(), None)
    } else {
        let (connection, load) = connections.for_upload().await?;
        (connection, Some(load))
    };
    // The open offer holds this block's share of the uplink until the block has arrived.
    let mut offer = (!is_small).then(|| connection.call(offer, Bytes::new(), Priority::Waiting));
    if let Some(offer) = &mut offer {
        let answer = tokio::select! {
            biased;
            answer = offer.next() => answer?,
            Ok(()) = urgency.changed() => return Err(Failure::Moved),
        };
        match answer.head {
            Response::Send => {}
            Response::Stored => return Ok(None),
            other => return Err(other.into()),
        }
    }
    let lane = if is_small { Priority::Streaming } else { Priority::Save };
    let request = Request::Put { transfer, id, wants_receipt: wants_receipt && is_small };
    match connection.ask(request, block.bytes().clone(), lane).await?.head {
        Response::Stored => Ok(None),
        Response::Receipt(receipt) => Ok(Some(receipt)),
        Response::Failed(why) if is_small && why == crate::protocol::NO_ROOM => {
            Box::pin(put(connections, block, urgency, 0, held_since, false)).await
        }
        other => Err(other.into()),
    }
}
