//! What a user of this crate defines: message types, their limits and their urgency.

use bytes::Bytes;
use rushes_format::Role;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// One family of requests and responses. Several protocols can share a port.
pub trait Protocol: 'static {
    /// Chosen during the TLS handshake (ALPN). An incompatible change needs a new name.
    const NAME: &'static str;
    /// Whether only machines of one release may speak it, whatever its name.
    const IS_PER_RELEASE: bool = false;
    const MAX_PAYLOAD_BYTES: usize;
    /// The limit on an encoded request or response.
    const MAX_HEAD_BYTES: usize = 4 << 20;
    /// Machines in other roles are turned away before they can send anything.
    const CALLERS: &'static [Role] = &[Role::Hub, Role::Store, Role::Workstation];
    /// Whether a hub that has been revoked may still call, and be called, for a short exchange.
    const ADMITS_FORMER_HUBS: bool = false;

    type Request: Serialize + DeserializeOwned + Send + 'static;
    type Response: Serialize + DeserializeOwned + Send + 'static;
}

/// What a handshake calls it.
pub(crate) fn offered_name<P: Protocol>() -> String {
    match P::IS_PER_RELEASE {
        true => format!("{}@{}", P::NAME, rushes_release::number()),
        false => P::NAME.into(),
    }
}

/// A request or response, with bulk bytes beside it that are never encoded.
#[derive(Debug)]
pub struct Message<T> {
    pub head: T,
    pub payload: Bytes,
}

/// Most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// A program is blocked on this: a first byte or a seek.
    Waiting,
    /// A program that is playing or copying has caught up with its read-ahead.
    Streaming,
    Save,
    ReadAhead,
    Repair,
    Warming,
}

impl Priority {
    pub const ALL: [Self; 6] =
        [Self::Waiting, Self::Streaming, Self::Save, Self::ReadAhead, Self::Repair, Self::Warming];
}

/// A protocol's name and limits, for the code that need not know its types.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub protocol: &'static str,
    head_bytes: usize,
    payload_bytes: usize,
}

impl Limits {
    pub fn of<P: Protocol>() -> Self {
        Self {
            protocol: P::NAME,
            head_bytes: P::MAX_HEAD_BYTES,
            payload_bytes: P::MAX_PAYLOAD_BYTES,
        }
    }

    pub fn check(&self, head_bytes: usize, payload_bytes: usize) -> crate::Result<()> {
        [("message", head_bytes, self.head_bytes), ("payload", payload_bytes, self.payload_bytes)]
            .into_iter()
            .find(|(_, bytes, limit)| bytes > limit)
            .map_or(Ok(()), |(part, bytes, limit)| {
                Err(crate::Error::TooLarge { protocol: self.protocol, part, bytes, limit })
            })
    }
}
