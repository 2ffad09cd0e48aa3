//! What a restore has done to the purge that its project was waiting for.

use std::fmt;

use rushes_ledger::Purge;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PurgeChange {
    Cancelled,
    Suspended,
}

impl PurgeChange {
    /// Takes the project's purge as it stood before the restore, and after it.
    pub fn between(before: Option<&Purge>, after: Option<&Purge>) -> Option<Self> {
        match after {
            None => before.map(|_| Self::Cancelled),
            Some(it) => it.is_suspended().then_some(Self::Suspended),
        }
    }
}

impl fmt::Display for PurgeChange {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Cancelled => "The project was to be purged. That has been cancelled.",
            Self::Suspended => {
                "The project was to be purged. That is suspended until a studio admin orders it again."
            }
        })
    }
}
