//! Folders that show where they were, since what the hub says of them would hide work done here.

use std::collections::BTreeMap;

use rushes_ledger::{Attributes, FileId, Name, Place, Spot};
use rushes_rows::Table;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeptPlace {
    pub place: Place,
    pub attributes: Attributes,
    pub changed_ns: i64,
    /// What it shows as, once the hub has given its name to something else.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spare_name: Option<Name>,
    /// The hub has said that it is deleted, or out of this user's sight.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_gone: bool,
}

impl KeptPlace {
    pub fn shown_place(&self) -> Place {
        let name = self.spare_name.as_ref().unwrap_or(&self.place.name).clone();
        Place { folder: self.place.folder, name }
    }
}

#[derive(Default)]
pub(crate) struct KeptPlaces {
    pub all: Table<b'V', FileId, KeptPlace>,
    pub by_spot: BTreeMap<Spot, FileId>,
}

impl KeptPlaces {
    pub fn rebuild(&mut self) {
        self.by_spot =
            self.all.iter().map(|(folder, it)| (it.shown_place().spot(), *folder)).collect();
    }

    pub fn insert(&mut self, folder: FileId, kept: KeptPlace) {
        self.remove(folder);
        self.by_spot.insert(kept.shown_place().spot(), folder);
        self.all.insert(folder, kept);
    }

    pub fn remove(&mut self, folder: FileId) {
        if let Some(spot) = self.all.remove(&folder).map(|it| it.shown_place().spot())
            && self.by_spot.get(&spot) == Some(&folder)
        {
            self.by_spot.remove(&spot);
        }
    }
}
