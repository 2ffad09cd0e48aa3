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
}

impl Person {
    pub fn is(self, other: Self) -> bool {
        self.machine == other.machine && self.uid.zip(other.uid).is_none_or(|(a, b)| a == b)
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
}

impl Proof {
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
