//! Who made a change, and what they can show that they had loaded.

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use crate::{OpId, Time};

/// A Unix user of one machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Person {
    pub machine: MachineId,
    /// `None` in the work of a release that did not say. It passes for any user of its machine.
    pub uid: Option<u32>,
    #[serde(default, skip_serializing_if = "Ownership::is_plain")]
    pub ownership: Ownership,
}

/// How a person came to own a version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// The file server's client through which they worked, if that is known.
    pub client: Option<u64>,
    /// Whoever built on their work had loaded it, though only at second hand.
    pub was_seen: bool,
}

impl Ownership {
    fn is_plain(&self) -> bool {
        *self == Self::default()
    }
}

impl Person {
    pub fn is(self, other: Self) -> bool {
        self.machine == other.machine && self.uid.zip(other.uid).is_none_or(|(a, b)| a == b)
    }

    /// One person's two clients may each hold another version.
    pub fn is_at_client_of(self, other: Self) -> bool {
        self.is(other)
            && self.ownership.client.zip(other.ownership.client).is_none_or(|(a, b)| a == b)
    }

    pub(crate) fn seen_if(mut self, was_seen: bool) -> Self {
        self.ownership.was_seen |= was_seen;
        self
    }
}

/// The default shows nothing, which can only add a notice. Only a save on a side needs it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Proof {
    /// The Unix users whose programs made the change.
    pub uids: Vec<u32>,
    /// Versions that each of them had loaded.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub loaded: Vec<OpId>,
    /// The version that it only appends to, patches or renames.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keeps: Option<OpId>,
    /// It may have written over some of that unseen.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_blind: bool,
    /// The first operation of the piece of work that it belongs to, such as one `rsync` or `rm -r`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub work: Option<OpId>,
    /// Those of `loaded` that only another program had loaded, or one that had held another version.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub second_hand: Vec<OpId>,
    /// It writes over a part of a colleague's version, which it `keeps`, and is no database's commit.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub overwrites: bool,
    /// The file server's clients that made the change.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub clients: Vec<u64>,
    /// Its process has moved its base aside, unread. That counts as replaced, though it is still there.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub refills_own_move: bool,
    /// It was saved under a lock on its file. Or its process had any lock or lock file, and had had
    /// no version but its base.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub holds_lock: bool,
    /// Its base was read under a lock or a lock file, or a person has ordered it. So no content can
    /// show it to be outdated.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_deliberate: bool,
    /// It was made before its workstation knew what had become of the version that it goes on from.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub precedes_verdict: bool,
    /// It is an edit that may not follow a rename, only because its name looks like a temporary one.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_edit_at_temporary_name: bool,
    /// Its base is a save of this workstation's that followed a colleague's, and another process made it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub over_own_save: Option<Holding>,
}

/// What a saving process has had of its file. Only its workstation looks at this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    OnlyItsBase,
    Anything,
}

impl Proof {
    /// Whether the process that made the change, or an ancestor, had loaded `version` and no other.
    pub fn has_own_load(&self, version: OpId) -> bool {
        self.loaded.contains(&version) && !self.second_hand.contains(&version)
    }

    /// How many users, clients and versions it names.
    pub(crate) fn listed_ids(&self) -> usize {
        self.uids.len() + self.loaded.len() + self.second_hand.len() + self.clients.len()
    }

    pub fn is_blank(&self) -> bool {
        *self == Self::default()
    }
}

/// Lets a workstation show the notices of one piece of work as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartOfWork {
    /// As in [`Proof`].
    pub work: OpId,
    /// When the version that went had been committed.
    pub committed: Time,
}
