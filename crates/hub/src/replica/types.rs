//! What the Raft log holds, and short names for openraft's types.

use std::fmt;
use std::io;

use bytes::Bytes;
use openraft::type_config::alias;
use rushes_format::MachineId;
use rushes_ledger::{Position, Reply, Rules};
use serde::{Deserialize, Serialize};

use crate::witness::Bookmark;

openraft::declare_raft_types!(
    pub Types:
        D = Batch,
        R = Decided,
        Node = Seat,
);

/// One reply for each command, and the position at which they hold.
pub type Decided = (Position, Vec<Reply>);

/// A replica's id in Raft is its [`MachineId`], so no id is ever used for two enrolments.
pub type ReplicaId = u64;
pub type LogEntry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = alias::MembershipOf<Types>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Raft = openraft::Raft<Types, super::state::StateMachine>;

/// A replica's place in the hub, as the membership records it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub name: String,
    /// `host:port`, as other replicas and clients reach it.
    pub address: String,
    /// The replica that leaves when this one has caught up.
    pub replaces: Option<MachineId>,
}

/// One log entry: the commands that were waiting together, and the log time they are judged at.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub time_ms: u64,
    /// Encoded once, by the leader, so that every replica hashes the same bytes.
    pub commands: Vec<Bytes>,
    #[serde(default, skip_serializing_if = "is_first")]
    pub rules: Rules,
    /// How far the bucket had got, so that a replica can show and flush as it works through a backlog.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recorded: Option<Bookmark>,
}

impl Batch {
    pub fn new(time_ms: u64, commands: Vec<Bytes>) -> Self {
        Self { time_ms, commands, rules: Rules::LATEST, recorded: None }
    }
}

/// An entry of the first release keeps its bytes when it is copied to another replica.
fn is_first(rules: &Rules) -> bool {
    *rules == Rules::First
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} commands", self.commands.len())
    }
}

/// Roughly what an entry takes in memory, on disk and on the wire.
pub fn entry_bytes(entry: &LogEntry) -> usize {
    const OVERHEAD_BYTES: usize = 128;
    match &entry.payload {
        openraft::EntryPayload::Normal(batch) => {
            OVERHEAD_BYTES + batch.commands.iter().map(Bytes::len).sum::<usize>()
        }
        _ => OVERHEAD_BYTES,
    }
}

/// Runs disk work off the async threads, with the error type that openraft expects.
pub async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?.map_err(io_error)
}

pub fn io_error(error: anyhow::Error) -> io::Error {
    io::Error::other(format!("{error:#}"))
}
