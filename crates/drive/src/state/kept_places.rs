//! Folders that show where they were, since what the hub says of them would hide work done here.

use std::collections::BTreeMap;

use rushes_ledger::{Attributes, FileId, Place, Spot};
use rushes_rows::Table;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct KeptPlace {
    pub place: Place,
    pub attributes: Attributes,
    pub changed_ns: i64,
}

#[derive(Default)]
pub(crate) struct KeptPlaces {
    pub all: Table<b'V', FileId, KeptPlace>,
    pub by_spot: BTreeMap<Spot, FileId>,
}

impl KeptPlaces {
    pub fn rebuild(&mut self) {
        self.by_spot = self.all.iter().map(|(folder, it)| (it.place.spot(), *folder)).collect();
    }

    pub fn insert(&mut self, folder: FileId, kept: KeptPlace) {
        self.remove(folder);
        self.by_spot.insert(kept.place.spot(), folder);
        self.all.insert(folder, kept);
    }

    pub fn remove(&mut self, folder: FileId) {
        if let Some(spot) = self.all.remove(&folder).map(|it| it.place.spot())
            && self.by_spot.get(&spot) == Some(&folder)
        {
            self.by_spot.remove(&spot);
        }
    }
}
