//! The hub's search of the bucket for every kept version, once the bucket may have gone back.

use std::fmt;

use rushes_format::BlockId;
use serde::{Deserialize, Serialize};

use crate::{Cursor, DrivePath, VersionId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stocktaking {
    /// As in [`crate::Answer::Setback`].
    pub setback: u64,
    /// The page of [`crate::Query::Appraisals`] that is next. `None` once all have been looked for.
    pub next: Option<Cursor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StockStep {
    /// The store has not found all the blocks of these.
    Lacking(Vec<Shortfall>),
    /// It has now, or they are no longer kept.
    Cleared(Vec<VersionId>),
    /// Every version before this page is whole, or on record as lacking.
    Reached(Option<Cursor>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    pub id: VersionId,
    pub root: BlockId,
}

/// A shortfall, as people are told of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lacking {
    pub version: Shortfall,
    /// `None` if only a snapshot still has the file.
    pub path: Option<DrivePath>,
    /// Whether it is what a live file holds, or one of its conflict's sides.
    pub is_current: bool,
}

/// What to say after the path.
impl fmt::Display for Lacking {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let which = match self.is_current {
            true => "its current version".into(),
            false => format!("version {}", self.version.id.1),
        };
        write!(
            f,
            "has blocks of {which} that cannot be found since the bucket went back. Every office \
             is being asked for them; switch on any machine that may have read it"
        )
    }
}
