//! The messages between replicas.

use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use rushes_format::Role;
use rushes_hub_api::Standing;
use rushes_ledger::Command;
use serde::{Deserialize, Serialize};

use super::recording::Recorded;
use super::types::{Decided, LogId, ReplicaId, Seat, Types, Vote};
use super::{Claim, Ruling, log_store, proposer, restart_rule, state};
use crate::witness::Bookmark;

pub type Floor = restart_rule::Floor<Vote, LogId>;
pub type Testimony = restart_rule::Testimony<Vote, LogId>;

pub struct ReplicaProtocol;

impl rushes_wire::Protocol for ReplicaProtocol {
    /// Raise it with [`rushes_ledger::Rules`]: a replica that judged by older ones would drift.
    const NAME: &'static str = "rushes-replica/8";
    const MAX_PAYLOAD_BYTES: usize = state::MAX_CHUNK_BYTES;
    /// The largest append, twice over for its framing.
    const MAX_HEAD_BYTES: usize =
        2 * (log_store::APPEND_BYTES + proposer::BATCH_BYTES + proposer::MAX_PROPOSAL_BYTES);
    const CALLERS: &'static [Role] = &[Role::Hub];

    type Request = Call;
    type Response = Answer;
}

/// TLS says who is at each end, so a blank machine at an old address is never taken for a voter.
#[derive(Serialize, Deserialize)]
pub struct Call {
    pub(super) generation: Option<u64>,
    /// Where the caller listens. A replica with an old disk may know no current address.
    pub(super) address: String,
    pub(super) request: Request,
}

#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub(super) clock_ms: u64,
    /// The error is a sentence for the operator.
    pub(super) response: Result<Response, String>,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// The payload is the next chunk. A new `transfer` abandons the one before.
    SnapshotChunk {
        transfer: u64,
    },
    InstallSnapshot {
        transfer: u64,
        vote: Vote,
    },
    ReadIndex(super::Errand),
    /// Answered once the bucket has more than this, or after a moment.
    RecordedAfter(Bookmark),
    Ping,
    Testify(Option<Standing>),
    /// From a follower, for a caller that has not reached the leader.
    Propose(Vec<Command>),
    /// Likewise.
    Claim(Claim),
    /// Asks the leader for a floor, and to be made a learner if the caller is no member yet.
    Admit(Seat),
    /// The operator's word that the voters with these names are gone for good.
    DeclareLost(Vec<String>),
    /// From a replica that the bucket has not vouched for, to any other.
    Vouch,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Appended(Option<LogId>),
    AppendConflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
    Vote(VoteResponse<Types>),
    TransferLeader(TransferLeaderResponse<Types>),
    Done,
    Pong { is_fit: bool, reaches_store: bool, offer: Option<super::nearness::Offer> },
    SnapshotInstalled(SnapshotResponse<Types>),
    ReadIndex(u64, Recorded),
    Recorded(Recorded),
    Witness(Witness),
    Decided(Decided),
    Ruling(Ruling),
    Admitted { generation: u64, rank: u64, floor: Floor },
    Vouched(Bookmark),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Witness {
    pub testimony: Testimony,
    pub seats: Vec<(ReplicaId, Seat)>,
    pub is_leader: bool,
    pub standing: Option<Standing>,
}

impl From<AppendResult<Types>> for Response {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(matching) => Self::Appended(matching),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::AppendConflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
        }
    }
}

impl Response {
    pub fn into_append_result(self) -> Option<AppendResult<Types>> {
        match self {
            Self::Appended(matching) => Some(Ok(matching)),
            Self::HigherVote(vote) => Some(Err(AppendError::HigherVote(vote))),
            Self::AppendConflict { log_id, hint } => {
                Some(Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) }))
            }
            _ => None,
        }
    }
}
