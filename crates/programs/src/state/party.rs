//! Who count as each other's colleagues, though the hub takes them for one author.

use serde::{Deserialize, Serialize};

use super::bases::{Owner, Record};
use crate::{Caller, ProcessId};

/// One user at one machine. It is untagged, as earlier releases stored a bare uid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Party {
    Here(u32),
    /// A file server's client is a machine of its own.
    Client(u32, ProcessId),
}

impl Party {
    pub fn of(caller: &Caller) -> Self {
        match caller.process.is_client() {
            true => Self::Client(caller.uid, caller.process),
            false => Self::Here(caller.uid),
        }
    }

    pub fn uid(self) -> u32 {
        let (Self::Here(uid) | Self::Client(uid, _)) = self;
        uid
    }
}

impl Record {
    /// Whether what `party` does is a colleague's doing to its owner. A user's record is all its machines'.
    pub fn is_apart_from(&self, party: Party) -> bool {
        match self.owner {
            Owner::User(uid) => uid != party.uid(),
            Owner::Process(own) if own.is_client() => {
                !matches!(party, Party::Client(_, it) if it == own)
            }
            Owner::Process(_) => self.uid.is_some_and(|uid| Party::Here(uid) != party),
        }
    }
}
