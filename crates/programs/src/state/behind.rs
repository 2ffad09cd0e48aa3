//! Who has yet to load a colleague's version of a file that they knew. `calls::guard` has the rule.

use rushes_ledger::OpId;
use serde::{Deserialize, Serialize};

use super::bases::{Extent, Memory, Origin, Owner, PathKey, Record};
use crate::Reach;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Behind {
    pub owner: Owner,
    /// The version that it had, or [`OpId::NONE`] for a miss.
    pub knew: OpId,
    pub had_read: Extent,
    /// It had read the file, and not only written it.
    pub is_reader: bool,
    /// As in [`Record`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_only_read_back: bool,
    /// It has read a little of the last version that it missed.
    pub has_peeked: bool,
    /// That version is a render.
    pub missed_render: bool,
    /// Or a symlink.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub missed_link: bool,
    /// Or empty.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub missed_empty: bool,
    /// It has missed a save by another party at this workstation, whoever has saved since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub missed_user: bool,
    /// This workstation has taken the file from its name, so the empty name is no fresh start.
    pub is_removed_here: bool,
    /// The version that it took, if that was by a rename.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved: Option<OpId>,
    /// It has missed only its own party's saves, so its next save ends this.
    #[serde(default)]
    pub is_local: bool,
    /// It changed the version that it `knew` without loading it, and so has missed that one too.
    /// Or it has saved since another party here did. Either way it may no longer replace that version.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unloaded: bool,
    /// What it missed came here as a copy, so this file's history does not say whose that was.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_copied: bool,
    /// As in [`Record`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inherited_at: Option<PathKey>,
}

impl Behind {
    pub fn of(record: &Record) -> Self {
        Self {
            owner: record.owner,
            knew: record.base.version().unwrap_or(OpId::NONE),
            had_read: record.had_read.unwrap_or(record.extent),
            is_reader: record.origin == Origin::Reading,
            has_only_read_back: record.has_only_read_back,
            has_peeked: false,
            missed_render: false,
            missed_link: false,
            missed_empty: false,
            missed_user: false,
            is_removed_here: false,
            moved: None,
            is_local: false,
            is_unloaded: false,
            is_copied: false,
            inherited_at: record.inherited_at,
        }
    }

    /// Whether it has read anything there that the reading process had not written.
    pub fn has_read_others(&self) -> bool {
        self.is_reader && !self.has_only_read_back
    }

    /// The only version that it may still replace, if there is any.
    pub fn base(&self) -> OpId {
        if self.is_unloaded { OpId::NONE } else { self.knew }
    }
}

impl Memory {
    pub fn behind_of(&self, owner: Owner) -> Option<Behind> {
        self.behind.iter().copied().find(|it| it.owner == owner)
    }

    /// One that is behind already stays as far behind as it was.
    pub fn put_behind(&mut self, behind: Behind) {
        if self.behind_of(behind.owner).is_none() {
            self.behind.push(behind);
        }
    }

    /// As [`Self::put_behind`], for a version of which it has seen nothing.
    pub fn fall_behind(&mut self, behind: Behind) {
        self.put_behind(behind);
        let own = self.behind.iter_mut().filter(|it| it.owner == behind.owner);
        for it in own {
            (it.has_peeked, it.is_local) = (false, false);
            let has_read_others = it.has_read_others() || behind.has_read_others();
            it.is_reader |= behind.is_reader;
            it.has_only_read_back = it.is_reader && !has_read_others;
            it.had_read = it.had_read.max(behind.had_read);
            it.missed_user |= behind.missed_user;
        }
    }

    /// Returns whether it was behind.
    pub fn catch_up(&mut self, owner: Owner) -> bool {
        self.behind.extract_if(.., |it| it.owner == owner).count() > 0
    }
}

/// What the guard keeps of one open to write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Guarded {
    /// The version that it opened, or last read.
    pub opened: Option<OpId>,
    pub appends: bool,
    /// The furthest for which the guard has been asked.
    pub reach: Reach,
}

impl Guarded {
    /// The guard was asked when the file was created.
    pub const CREATED: Self = Self { opened: None, appends: false, reach: Reach::Whole };
}
