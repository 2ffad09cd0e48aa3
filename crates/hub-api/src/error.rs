//! Why a request to the hub failed.

use rushes_ledger::Refusal;
use serde::{Deserialize, Serialize};

/// After one that is transient, a command may still have been applied. Every command is safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum HubError {
    #[error("the hub is out of reach: {0}")]
    Offline(String),
    /// The hub will not talk to this machine: it was revoked, or its certificate has expired.
    #[error("{0}")]
    ShutOut(String),
    #[error("the hub is not ready: {0}")]
    Unavailable(String),
    /// The hub serves, but the bucket is not taking its log.
    #[error("the hub can commit nothing, as it is waiting for {0}")]
    Unrecorded(String),
    /// With the leader's address, if the replica knows one.
    #[error("the hub has no leader; check that a majority of its replicas are running")]
    NotLeader(Option<String>),
    /// The position that was given is not in the hub's history.
    #[error("the hub has lost changes that this machine has seen; it was restored or overridden")]
    HistoryLost,
    #[error(
        "the hub was restored from before this machine joined; get a new invitation, and run \
         `rushes join` in this machine's own data folder"
    )]
    Forgotten,
    #[error(
        "another computer is running from a copy of this data folder; saves stay queued here until \
         it stops. Each computer needs its own `rushes join`, into an empty folder"
    )]
    Copied,
    #[error(
        "this data folder was copied or moved from another place, or put back to an earlier time, \
         and this machine holds a reservation or a lock that is not this folder's; saves stay queued \
         here until that ends. If it was moved or put back, run `rushes admin break` on each \
         reservation. A copy needs its own `rushes join`, into an empty folder"
    )]
    HeldElsewhere,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("the request or its answer is too large; send less at a time")]
    TooLarge,
    #[error("{0}")]
    Failed(String),
    /// A command was sent, and no verdict came. With the cause.
    #[error(
        "the outcome is unknown: {0}. It may have taken effect, or may yet; check before you repeat it"
    )]
    Unknown(String),
}

impl HubError {
    /// Whether the same request may work later.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Offline(_)
                | Self::Unavailable(_)
                | Self::Unrecorded(_)
                | Self::NotLeader(_)
                | Self::Unknown(_)
        )
    }

    /// Whether the hub answers, and will not serve this machine.
    pub fn is_shut_out(&self) -> bool {
        matches!(self, Self::ShutOut(_)) || self.is_for_a_copy()
    }

    pub fn is_for_a_copy(&self) -> bool {
        matches!(self, Self::Copied | Self::HeldElsewhere)
    }

    pub fn wrong_reply() -> Self {
        Self::Failed("the hub answered another question; check that it runs this release".into())
    }
}

impl From<rushes_wire::Error> for HubError {
    fn from(error: rushes_wire::Error) -> Self {
        match error {
            rushes_wire::Error::TooLarge { .. } => Self::TooLarge,
            rushes_wire::Error::Refused(reason) => Self::ShutOut(reason),
            rushes_wire::Error::NotOffered => Self::Unavailable(error.to_string()),
            rushes_wire::Error::Malformed(_) => Self::Failed(error.to_string()),
            _ => Self::Offline(error.to_string()),
        }
    }
}
