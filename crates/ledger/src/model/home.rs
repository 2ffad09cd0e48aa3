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
    /// One hash of all its built-in disks' serial numbers, unless it is a virtual machine.
    #[serde(default)]
    pub disks: Option<u64>,
}

impl Home {
    /// A card may be changed, or be switched off, so one in common is enough. The very same disks
    /// hold no copy, whatever else has been replaced.
    pub fn is_same(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| Vec::from_iter(it.hardware.iter().flatten()));
        let is_same_computer = self
            .board
            .zip(other.board)
            .is_none_or(|(own, others)| own == others)
            && (own.is_empty() || others.is_empty() || own.iter().any(|it| others.contains(it)));
        let has_same_disks = self.disks.is_some() && self.disks == other.disks;
        self.folder == other.folder && (is_same_computer || has_same_disks)
    }

    /// What to remember of it. A part that does not show now may only be switched off.
    pub fn after(&self, last: Option<Self>) -> Self {
        let Some(last) = last.filter(|last| last.is_same(self)) else { return *self };
        let gone = last.hardware.into_iter().filter(|it| !self.hardware.contains(it));
        let mut cards = self.hardware.into_iter().chain(gone).flatten();
        Self {
            folder: self.folder,
            hardware: std::array::from_fn(|_| cards.next()),
            board: self.board.or(last.board),
            disks: self.disks.or(last.disks),
        }
    }
}
