//! Messages waiting to be written to one connection, most urgent first.

use std::collections::VecDeque;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::Priority;
use crate::frame::{CallId, Kind, MAX_CHUNK_BYTES, Packet};

/// Shorter slices are copied, so that many small messages leave in one write.
const MIN_BORROWED_BYTES: usize = 8 << 10;

pub(crate) struct Outgoing {
    pub packet: Packet,
    /// Fired when the last frame has been taken for writing.
    pub taken: Option<oneshot::Sender<()>>,
    /// Room in whatever budgets bound this kind of message, given back when it has gone.
    pub _room: Vec<OwnedSemaphorePermit>,
}

impl From<Packet> for Outgoing {
    fn from(packet: Packet) -> Self {
        Self { packet, taken: None, _room: Vec::new() }
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    lanes: [Lane; Priority::ALL.len()],
}

#[derive(Default)]
struct Lane {
    /// Partly written, so it must be finished.
    started: Option<Outgoing>,
    waiting: VecDeque<Outgoing>,
}

impl Outbox {
    pub fn push(&mut self, priority: Priority, message: Outgoing) {
        self.lanes[priority as usize].waiting.push_back(message);
    }

    /// Drops the messages of `call` that have not started. Returns whether its request was among
    /// them, in which case the other side will never hear of the call.
    pub fn withdraw(&mut self, call: CallId) -> bool {
        let mut request_withdrawn = false;
        for lane in &mut self.lanes {
            lane.waiting.retain(|Outgoing { packet, .. }| {
                request_withdrawn |= packet.call == call && packet.kind == Kind::Request;
                packet.call != call
            });
        }
        request_withdrawn
    }

    /// The frames for one write: copied bytes, then one slice of a payload. `None` when idle.
    pub fn next_write(&mut self) -> Option<(Vec<u8>, Bytes)> {
        let mut copied = Vec::new();
        for (priority, lane) in Priority::ALL.into_iter().zip(&mut self.lanes) {
            while let Some(slice) = lane.cut_frame(priority, &mut copied) {
                if slice.len() >= MIN_BORROWED_BYTES || copied.len() >= MAX_CHUNK_BYTES {
                    return Some((copied, slice));
                }
                copied.extend_from_slice(&slice);
            }
        }
        (!copied.is_empty()).then(|| (copied, Bytes::new()))
    }
}

impl Lane {
    fn cut_frame(&mut self, priority: Priority, out: &mut Vec<u8>) -> Option<Bytes> {
        let is_first = self.started.is_none();
        let mut message = self.started.take().or_else(|| self.waiting.pop_front())?;
        let slice = message.packet.cut_frame(priority as u8, is_first, out);
        if message.packet.body_bytes() > 0 {
            self.started = Some(message);
        } else if let Some(taken) = message.taken {
            // The sender may have stopped waiting.
            let _ = taken.send(());
        }
        Some(slice)
    }
}
