//! Takes a long connection through TCP's slow start while nobody is waiting, and the office's schedule
//! through its own. Otherwise a room's first read would, at seven round trips for a block.
//!
//! BBR keeps an idle connection's window, and so does the receiving kernel, so once is enough.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rushes_wire::{Connection, Priority};

use crate::protocol::{Request, Response, Store};
use crate::transfer::Transfer;
use crate::uplink::{FIRST_PADDING_BYTES, MAX_PADDING_BYTES};

/// Over a shorter path than this, TCP's slow start costs too little to be worth priming for.
pub const MIN_PRIMED_ROUND_TRIP: Duration = Duration::from_millis(10);

/// A store that `is_spare` sends only the first round.
pub async fn ask(connection: &Connection<Store>, is_spare: bool) -> rushes_wire::Result<()> {
    if connection.round_trip().is_none_or(|path| path.minimum < MIN_PRIMED_ROUND_TRIP) {
        return Ok(());
    }
    let transfer = rand::random();
    let request = Request::Prime { transfer, is_spare };
    let mut call = connection.call(request, Bytes::new(), Priority::Waiting);
    loop {
        let bytes = match call.next().await {
            Ok(piece) => piece.payload.len() as u64,
            Err(rushes_wire::Error::Ended) => return Ok(()),
            Err(error) => return Err(error),
        };
        let received = Request::Received { transfer, bytes };
        connection.notify(received, Bytes::new(), Priority::Waiting)?;
    }
}

/// Sends padding in rounds, each as long as all before it, which is what TCP's window then holds.
/// The pause after each keeps BBR from taking this connection's share of the link for the path's rate.
pub async fn answer(mut transfer: Transfer<'_>, is_spare: bool) -> Result<Option<Response>> {
    let uplink = transfer.uplink.clone();
    let _room = uplink.room_to_prime.acquire().await?;
    let (mut bytes, mut sent_bytes) = (FIRST_PADDING_BYTES, 0);
    while bytes > 0 {
        let turn = transfer.queue(&uplink.down, uplink.down.place(transfer.due()), bytes as u64);
        if bytes > FIRST_PADDING_BYTES {
            turn.try_link();
        }
        transfer.send(turn, Bytes::from_static(&PADDING[..bytes]), bytes as u64).await?;
        metrics::counter!("rushes_store_padding_bytes_total").increment(bytes as u64);
        sent_bytes += bytes;
        bytes = if is_spare { 0 } else { uplink.more_padding(sent_bytes, transfer.path()) };
    }
    Ok(None)
}

static PADDING: [u8; MAX_PADDING_BYTES / 2] = [0; _];
