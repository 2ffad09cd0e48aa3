//! Messages as frames on a byte stream.
//!
//! Each priority is a lane that carries one message at a time. A message's body, its head and
//! then its payload, is cut into chunks, and chunks of different lanes interleave:
//!
//! ```text
//! frame   = lane:u8  chunk_bytes:u32  [opening]  chunk
//! opening = kind:u8  call:u64  head_bytes:u32  payload_bytes:u32     (first frame of a message)
//! ```
//!
//! Numbers are big-endian. A receiver holds at most one partial message a lane, and checks its
//! size before it allocates.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::{Buf, BufMut, Bytes};
use rushes_format::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::protocol::Limits;
use crate::{Error, Message, Priority, Result};

/// Two milliseconds of a 1 Gbit/s link: the longest that an urgent message waits for its turn. With
/// TLS's overhead it just fits four of the kernel's 64 KiB bursts, and leaves no runt packet.
pub(crate) const MAX_CHUNK_BYTES: usize = 253 << 10;
/// Replies that a server may send to one call before the caller has taken any.
pub(crate) const REPLY_WINDOW: usize = 64;
/// Replies that one [`Kind::Credit`] allows.
pub(crate) const CREDIT_REPLIES: usize = REPLY_WINDOW / 2;

/// After the priorities' lanes, so that a goodbye need not wait for a half-sent message.
pub(crate) const GOODBYE_LANE: u8 = Priority::ALL.len() as u8;

const FRAME_HEADER_BYTES: usize = 5;
const OPENING_BYTES: usize = 17;

pub(crate) type CallId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Request = 1,
    /// A request that wants no reply.
    Notification,
    Cancel,
    Credit,
    Reply,
    LastReply,
    /// The call is over, with no further reply.
    End,
    /// The sender is closing the connection. The head says why, in UTF-8.
    Goodbye,
}

impl Kind {
    fn from_byte(byte: u8) -> Result<Self> {
        use Kind::*;
        [Request, Notification, Cancel, Credit, Reply, LastReply, End, Goodbye]
            .into_iter()
            .find(|kind| *kind as u8 == byte)
            .ok_or_else(|| Error::Malformed(format!("there is no message kind {byte}")))
    }
}

/// A whole message with its head still encoded.
pub(crate) struct Packet {
    pub kind: Kind,
    pub call: CallId,
    pub head: Bytes,
    pub payload: Bytes,
}

impl Packet {
    pub fn signal(kind: Kind, call: CallId) -> Self {
        Self { kind, call, head: Bytes::new(), payload: Bytes::new() }
    }

    pub fn encode(
        kind: Kind,
        call: CallId,
        head: &impl Serialize,
        payload: Bytes,
        limits: Limits,
    ) -> Result<Self> {
        let head = Bytes::from(codec::encode(head));
        limits.check(head.len(), payload.len())?;
        Ok(Self { kind, call, head, payload })
    }

    pub fn decode<T: DeserializeOwned>(self) -> Result<Message<T>> {
        let head =
            codec::decode(&self.head).map_err(|error| Error::Malformed(error.to_string()))?;
        Ok(Message { head, payload: self.payload })
    }

    pub fn body_bytes(&self) -> usize {
        self.head.len() + self.payload.len()
    }

    /// Takes the next frame off this packet. The frame is what this appends to `out`, followed by
    /// the returned slice of the payload, which is not copied.
    pub fn cut_frame(&mut self, lane: u8, is_first: bool, out: &mut Vec<u8>) -> Bytes {
        let chunk_bytes = self.body_bytes().min(MAX_CHUNK_BYTES);
        out.put_u8(lane);
        out.put_u32(chunk_bytes as u32);
        if is_first {
            out.put_u8(self.kind as u8);
            out.put_u64(self.call);
            out.put_u32(self.head.len() as u32);
            out.put_u32(self.payload.len() as u32);
        }
        let from_head = chunk_bytes.min(self.head.len());
        out.put(self.head.split_to(from_head));
        self.payload.split_to(chunk_bytes - from_head)
    }

    pub fn unexpected(&self) -> Error {
        Error::Malformed(format!("a {:?} message does not travel in this direction", self.kind))
    }
}

/// Puts messages back together. Each chunk is read straight into its place in the final buffer.
pub(crate) struct PacketReader<R> {
    stream: R,
    limits: Limits,
    lanes: [Option<Partial>; GOODBYE_LANE as usize + 1],
    /// What the partial messages lack between them, for the socket to see.
    promised_bytes: Arc<AtomicUsize>,
}

struct Partial {
    kind: Kind,
    call: CallId,
    head_bytes: usize,
    missing_bytes: usize,
    body: Vec<u8>,
}

impl<R: AsyncRead + Unpin> PacketReader<R> {
    pub fn new(stream: R, limits: Limits, promised_bytes: Arc<AtomicUsize>) -> Self {
        Self { stream, limits, lanes: Default::default(), promised_bytes }
    }

    pub fn into_inner(self) -> R {
        self.stream
    }

    /// Not cancel-safe: after an error or a dropped call, the stream is out of step.
    pub async fn next(&mut self) -> Result<Packet> {
        loop {
            let mut header = [0; FRAME_HEADER_BYTES];
            self.stream.read_exact(&mut header).await?;
            let mut header = header.as_slice();
            let (lane, chunk_bytes) = (usize::from(header.get_u8()), header.get_u32() as usize);
            let mut partial = match self.lanes.get_mut(lane).map(Option::take) {
                Some(Some(partial)) => partial,
                Some(None) => self.read_opening().await?,
                None => return Err(Error::Malformed(format!("there is no lane {lane}"))),
            };
            partial.missing_bytes = (partial.missing_bytes.checked_sub(chunk_bytes))
                .ok_or_else(|| Error::Malformed("a frame runs past its message's end".into()))?;

            let mut chunk = (&mut partial.body).limit(chunk_bytes);
            while chunk.has_remaining_mut() {
                let bytes = self.stream.read_buf(&mut chunk).await?;
                if bytes == 0 {
                    return Err(std::io::Error::from(std::io::ErrorKind::UnexpectedEof).into());
                }
                self.promised_bytes.fetch_sub(bytes, Relaxed);
            }
            if partial.missing_bytes == 0 {
                let mut payload = Bytes::from(partial.body);
                let head = payload.split_to(partial.head_bytes);
                return Ok(Packet { kind: partial.kind, call: partial.call, head, payload });
            }
            self.lanes[lane] = Some(partial);
        }
    }

    async fn read_opening(&mut self) -> Result<Partial> {
        let mut opening = [0; OPENING_BYTES];
        self.stream.read_exact(&mut opening).await?;
        let mut opening = opening.as_slice();
        let (kind, call) = (Kind::from_byte(opening.get_u8())?, opening.get_u64());
        let (head_bytes, payload_bytes) = (opening.get_u32() as usize, opening.get_u32() as usize);
        self.limits.check(head_bytes, payload_bytes)?;
        let missing_bytes = head_bytes + payload_bytes;
        self.promised_bytes.fetch_add(missing_bytes, Relaxed);
        let body = Vec::with_capacity(missing_bytes);
        Ok(Partial { kind, call, head_bytes, missing_bytes, body })
    }
}
