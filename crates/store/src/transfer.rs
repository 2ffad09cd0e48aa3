//! One block crossing an office's uplink, as the schedule grants it room.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rushes_wire::{Due, Place, Priority, Responder, RoundTrip};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::attendance::Attendee;
use crate::crossings::{Claim, Crossing};
use crate::protocol::{Response, Store};
use crate::uplink::{Direction, Turn, Uplink};

/// With two round trips added, how long a silent machine may hold part of the window.
const MAX_RECEIVER_SILENCE: Duration = Duration::from_millis(30);

pub struct Progress {
    pub urgency: watch::Receiver<Due>,
    pub delivered_bytes: watch::Receiver<u64>,
    pub fate: Arc<Fate>,
}

#[derive(Default)]
pub struct Fate {
    pub abandoned: CancellationToken,
    /// Every byte has been given its turn, so abandoning it would save nothing.
    pub is_sent: AtomicBool,
}

/// One `Pull` or `Offer` in progress.
pub struct Transfer<'a> {
    pub progress: Progress,
    pub responder: &'a Responder<Store>,
    pub uplink: Arc<Uplink>,
    pub caller: Attendee,
}

impl Transfer<'_> {
    pub fn due(&self) -> Due {
        *self.progress.urgency.borrow()
    }

    pub fn queue<'a>(&self, direction: &'a Direction, place: Place, bytes: u64) -> Turn<'a> {
        direction.request(self.responder.remote_address(), self.path(), place, bytes)
    }

    pub fn path(&self) -> RoundTrip {
        self.responder.round_trip().unwrap_or_default()
    }

    /// Waits for a turn that comes while the block can be claimed. Claiming it sooner would leave the
    /// block waiting behind the backlog of a slow machine.
    pub async fn claim<'a>(
        &mut self,
        direction: &'a Direction,
        mut place: Place,
        bytes: u64,
        crossing: &Crossing,
        claim: impl Fn() -> Option<Claim<'a>>,
    ) -> (Turn<'a>, Claim<'a>) {
        loop {
            let mut turn = self.queue(direction, place, bytes);
            loop {
                tokio::select! {
                    biased;
                    () = turn.begun() => break,
                    Ok(()) = self.progress.urgency.changed() => turn.hasten(self.due()),
                }
            }
            if let Some(claim) = claim() {
                return (turn, claim);
            }
            drop(turn);
            crossing.unclaimed().await;
            place = place.min(direction.place(self.due()));
        }
    }

    /// Sends the bytes in pieces, as the office's uplink has room for them.
    pub async fn send(
        &mut self,
        turn: Turn<'_>,
        mut unsent: Bytes,
        block_bytes: u64,
    ) -> Result<()> {
        let total_bytes = unsent.len() as u64;
        let fate = self.progress.fate.clone();
        let piece = |bytes: u64| {
            fate.is_sent.store(bytes as usize == unsent.len(), Relaxed);
            (Response::Piece { block_bytes }, unsent.split_to(bytes as usize))
        };
        self.run(turn, total_bytes, MAX_RECEIVER_SILENCE, piece).await
    }

    /// Sends `reply` for each grant, and tells the schedule how the transfer fares, until it is done.
    pub async fn run(
        &mut self,
        mut turn: Turn<'_>,
        total_bytes: u64,
        max_silence: Duration,
        mut reply: impl FnMut(u64) -> (Response, Bytes),
    ) -> Result<()> {
        let mut delivered_bytes = *self.progress.delivered_bytes.borrow();
        let final_bytes = delivered_bytes.saturating_add(total_bytes);
        let mut delay = self.path();
        // Pieces stay in one lane of the connection, so that they arrive in order.
        let lane = if matches!(self.due(), Due::Now { .. }) {
            Priority::Waiting
        } else {
            Priority::Streaming
        };
        while delivered_bytes < final_bytes {
            let patience = turn.patience(max_silence, delay);
            tokio::select! {
                biased;
                bytes = turn.granted() => {
                    let (response, payload) = reply(bytes);
                    let mut sending = std::pin::pin!(self.responder.send(response, payload, lane));
                    loop {
                        match timeout(patience, &mut sending).await {
                            Ok(sent) => break sent?,
                            Err(_) => turn.silent(patience),
                        }
                    }
                }
                changed = self.progress.delivered_bytes.changed() => {
                    changed?;
                    let sum = *self.progress.delivered_bytes.borrow_and_update();
                    delay = self.path();
                    turn.delivered(sum - std::mem::replace(&mut delivered_bytes, sum), delay);
                }
                Ok(()) = self.progress.urgency.changed() => turn.hasten(self.due()),
                () = sleep(patience) => turn.silent(patience),
            }
        }
        Ok(())
    }
}
