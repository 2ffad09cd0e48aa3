//! Telling a workstation's data folder from a copy of it.

use serde::{Deserialize, Serialize};

/// Where a data folder runs. A restart or a reboot leaves it the same, and a copy has another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    /// A hash of the system's id and the folder's path, which a disk image carries along.
    pub folder: u64,
    /// Hashes of its built-in network cards' addresses, which tell it from its clones.
    pub hardware: [Option<u64>; 4],
    /// A hash of the mainboard's id, if that can be read. A container sees no card, but sees this.
    #[serde(default)]
    pub board: Option<u64>,
}

impl Home {
    /// A card may be changed, or be switched off, so one in common is enough.
    pub fn is_same(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| Vec::from_iter(it.hardware.iter().flatten()));
        self.folder == other.folder
            && self.board.zip(other.board).is_none_or(|(own, others)| own == others)
            && (own.is_empty() || others.is_empty() || own.iter().any(|it| others.contains(it)))
    }
}
