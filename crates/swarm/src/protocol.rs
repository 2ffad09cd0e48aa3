//! What the machines of an office say to each other.
//!
//! ```text
//! reader                  keeper                  source
//!   Ask ------------------> (pulls, if it must)
//!       <------------------ From(source)
//!   Get ------------------------------------------>
//!       <------------------------------------------ Block
//!   Got ------------------> (may now name the reader to others)
//! ```
//!
//! A keeper that has a short block names itself and encloses it, and then nothing more is said.

use std::net::SocketAddr;

use rushes_format::{BlockId, MAX_BLOCK_BYTES, MachineId, Role};
use rushes_wire::{Due, Protocol};
use serde::{Deserialize, Serialize};

use crate::rules::spread::Avoided;
use crate::{Cause, upkeep};

pub(crate) struct Peers;

impl Protocol for Peers {
    const NAME: &'static str = "rushes-peers/5";
    const MAX_PAYLOAD_BYTES: usize = MAX_BLOCK_BYTES;
    const CALLERS: &'static [Role] = &[Role::Workstation];
    type Request = Request;
    type Response = Response;
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Where can this block be had, other than where the caller avoids? The answer waits for any pull.
    Ask {
        id: BlockId,
        due: Due,
        avoided: Avoided,
    },
    Hasten {
        id: BlockId,
        due: Due,
    },
    Got {
        id: BlockId,
        block_bytes: usize,
    },
    /// Answered from this machine's memory or disk, or from a pull that is just ending.
    Get {
        id: BlockId,
        due: Due,
    },
    /// A canvass: the asker will pull the block unless somebody has it, or has it coming.
    Has {
        id: BlockId,
    },
    Ping,
    Upkeep(upkeep::Request),
    /// The sender has been cut off or stalled, and can be counted on again.
    Back {
        was_cut: bool,
    },
    /// How fast is your port? Any payload is there only to be timed.
    PortRate,
    /// Answered by `Yes` or `No`.
    Knows {
        duty: BlockId,
    },
    /// Answered by `Yes` once this machine has done its own part of it, or by `No`.
    DoPart {
        duty: BlockId,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    /// Any payload is the block.
    From {
        id: MachineId,
        address: SocketAddr,
        /// The block has only just come over the uplink.
        #[serde(default)]
        was_pulled: bool,
    },
    /// The keeper tried the office and the store.
    Unobtainable(Cause),
    /// The payload is the block.
    Block,
    Yes,
    No,
    Upkeep(upkeep::Response),
    /// This machine is pulling the block, or is about to. `Ask` it.
    Coming,
    /// 0 if it has not been measured.
    PortRate {
        bytes_per_s: u64,
    },
}

impl Response {
    pub fn naming(Contact { id, address }: Contact, was_pulled: bool) -> Self {
        Self::From { id, address, was_pulled }
    }
}

/// A keeper may name a machine that the reader's gossip has not heard of yet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Contact {
    pub id: MachineId,
    pub address: SocketAddr,
}

impl From<&rushes_office::Member> for Contact {
    fn from(member: &rushes_office::Member) -> Self {
        Self { id: member.id, address: member.address }
    }
}
