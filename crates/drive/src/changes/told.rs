//! The hub's tree as `rushes changes` has told it so far. That is the mirror, but for a few names.

use std::collections::BTreeMap;

use rushes_ledger::limits::MAX_FOLDER_DEPTH;
use rushes_ledger::{Entry, FileId, Name, Spot};

use super::Comparison;
use crate::state::mirror::Mirror;

/// A folder, and a name as it is spelt.
pub(super) type At = (FileId, Name);

pub(super) fn at_of(entry: &Entry) -> At {
    (entry.parent, entry.name.clone())
}

#[derive(Default)]
pub(super) struct Told {
    /// Where the mirror may differ, each with the order in which it was last touched.
    names: BTreeMap<At, (u64, Option<Entry>)>,
    /// Of the files in `names`.
    places: BTreeMap<FileId, At>,
    touches: u64,
}

impl Told {
    pub fn held_names(&self) -> usize {
        self.names.len()
    }

    pub fn at<'a>(&'a self, mirror: &'a Mirror, at: &At) -> Option<&'a Entry> {
        self.names.get(at).map_or_else(|| committed_at(mirror, at), |it| it.1.as_ref())
    }

    pub fn place_of(&self, mirror: &Mirror, file: FileId) -> Option<At> {
        let mirrored = || mirror.entry(file).map(at_of).filter(|it| !self.names.contains_key(it));
        self.places.get(&file).cloned().or_else(mirrored)
    }

    /// From the root down to the folder, if there is one.
    pub fn way_to(&self, mirror: &Mirror, mut folder: FileId) -> Option<Vec<At>> {
        let mut way = Vec::new();
        while folder != FileId::ROOT {
            let at = self.place_of(mirror, folder).filter(|_| way.len() <= MAX_FOLDER_DEPTH)?;
            folder = at.0;
            way.push(at);
        }
        way.reverse();
        Some(way)
    }

    /// Oldest first.
    pub fn entries_in(&self, mirror: &Mirror, folder: FileId) -> Vec<Entry> {
        let mirrored = mirror.entries_in(folder).filter(|it| it.has_version());
        let mirrored = mirrored.filter(|it| !self.names.contains_key(&at_of(it)));
        let held = self.names.values().flat_map(|it| &it.1).filter(|it| it.parent == folder);
        let mut entries = Vec::from_iter(mirrored.chain(held).cloned());
        entries.sort_by_key(|it| (it.committed, it.made_by));
        entries
    }

    /// Call it before the mirror changes there.
    pub fn hold(&mut self, mirror: &Mirror, at: At) {
        let entry = self.at(mirror, &at).cloned();
        self.set(at, entry);
    }

    pub fn set(&mut self, at: At, entry: Option<Entry>) {
        self.touches += 1;
        let new = entry.as_ref().map(|it| it.id);
        if let Some((_, Some(old))) = self.names.insert(at.clone(), (self.touches, entry))
            && self.places.get(&old.id) == Some(&at)
        {
            self.places.remove(&old.id);
        }
        self.places.extend(new.map(|it| (it, at)));
    }

    pub fn forget_agreements(&mut self, mirror: &Mirror) {
        self.names.retain(|at, (_, told)| told.as_ref() != committed_at(mirror, at));
        self.places.retain(|_, at| self.names.contains_key(at));
    }

    pub fn differs_in(&self, mirror: &Mirror, folder: FileId) -> bool {
        self.names
            .iter()
            .any(|(at, it)| at.0 == folder && it.1.as_ref() != committed_at(mirror, at))
    }

    /// What has been told, against the mirror.
    pub fn differences(&self, mirror: &Mirror) -> Vec<Comparison<At, Entry>> {
        let mut names = Vec::from_iter(&self.names);
        // So a marker is told after the saves that it follows.
        names.sort_by_key(|(_, (touched, _))| *touched);
        let names = names.into_iter();
        names
            .map(|(at, it)| (at.clone(), it.1.clone(), committed_at(mirror, at).cloned()))
            .collect()
    }
}

fn committed_at<'a>(mirror: &'a Mirror, (folder, name): &At) -> Option<&'a Entry> {
    let entry = mirror.entry(mirror.at(&Spot { folder: *folder, key: name.key_in(*folder) })?)?;
    (entry.name == *name && entry.has_version()).then_some(entry)
}
