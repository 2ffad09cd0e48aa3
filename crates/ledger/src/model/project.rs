//! What a project's admins choose for it.

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::{AttributePatch, Attributes, FileId, Name};

/// Whether names that differ only in letter case are two names.
///
/// It is part of a folder's id, so everyone agrees on the folder's keys for as long as it exists:
/// offline, in a snapshot, and on a hub that has lost it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Case {
    Insensitive,
    Sensitive,
}

/// What `link` does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Links {
    Refuse,
    /// It makes a new file with the same blocks.
    Copy,
}

/// `None` leaves a setting as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProjectChange {
    pub name: Name,
    /// Drawn at random, for a project that is new or gets another [`Case`].
    pub new_id: FileId,
    pub case: Option<Case>,
    pub links: Option<Links>,
}

impl FileId {
    /// The bytes of a case-sensitive folder's id, by position. No workstation has drawn an id with
    /// both of the last two, as one or the other was always the top byte of a counter.
    const SENSITIVE: [(usize, u8); 4] = [(0, 0xca), (1, 0x5e), (4, 0xff), (8, 0xff)];

    /// That of the names in this folder.
    pub fn case(self) -> Case {
        match Self::SENSITIVE.iter().all(|&(at, byte)| self.0[at] == byte) {
            true => Case::Sensitive,
            false => Case::Insensitive,
        }
    }

    /// For a new folder.
    pub fn with_case(mut self, case: Case) -> Self {
        match (self.case(), case) {
            (Case::Insensitive, Case::Sensitive) => {
                Self::SENSITIVE.iter().for_each(|&(at, byte)| self.0[at] = byte)
            }
            (Case::Sensitive, Case::Insensitive) => self.0[0] = 0,
            _ => {}
        }
        self
    }
}

impl Links {
    /// An extended attribute of the project's folder, which programs can neither see nor set. So
    /// workstations have the setting wherever they have the project, and follow it in the feed.
    pub const XATTR: &[u8] = b"rushes.links";

    pub fn of(project: &Attributes) -> Self {
        if project.xattrs.contains_key(Bytes::new(Self::XATTR)) { Self::Copy } else { Self::Refuse }
    }

    pub(crate) fn patch(self) -> AttributePatch {
        let value = (self == Self::Copy).then(|| b"copy".to_vec().into());
        AttributePatch {
            xattrs: [(Self::XATTR.to_vec().into(), value)].into(),
            ..Default::default()
        }
    }

    pub(crate) fn is_set_by(patch: &AttributePatch) -> bool {
        patch.xattrs.contains_key(Bytes::new(Self::XATTR))
    }
}
