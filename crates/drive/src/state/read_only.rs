//! Files that exist only to be read: the sides of conflicts, versions from history, snapshots, and
//! colleagues' desks.
//!
//! Sides are rebuilt from their entries at a start. Versions are forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_format::codec;
use rushes_ledger::limits::bound;
use rushes_ledger::{
    self as ledger, Attributes, Entry, FileId, Name, OpId, Place, Side, Spot, VersionId,
};
use rushes_programs::{spot_of, start_of};

use crate::desks::{Desks, OFFICE_FOLDER, OFFICE_NAME};
use crate::hub::frozen::{Frozen, SNAPSHOTS_FOLDER, SNAPSHOTS_NAME};
use crate::{NodeId, Saved};

/// The unlisted folder in the root that holds versions from history.
pub(crate) const VERSIONS_FOLDER: FileId = FileId(*b"\0\0\0\0\0\0\0\0versions");
pub(crate) const VERSIONS_NAME: &str = ".rushes-versions";
/// Past this, the paths that no command has given for [`MIN_PATH_LIFE`] stop opening.
const MAX_VERSIONS_SHOWN: usize = 100_000;
const MIN_PATH_LIFE: Duration = Duration::from_hours(24);

pub(crate) struct ReadOnlyFile {
    pub place: Place,
    pub saved: Saved,
    pub attributes: Attributes,
    /// The conflicted file, if this is a side.
    pub side_of: Option<FileId>,
    /// It shows only while a real file has this name, which is the side's own.
    pub stands_in_for: Option<Spot>,
    /// Set in [`VERSIONS_FOLDER`], whose paths outlast their holds.
    pub version: Option<VersionId>,
}

#[derive(Default)]
pub(crate) struct ReadOnlyFiles {
    pub by_node: BTreeMap<NodeId, ReadOnlyFile>,
    pub by_name: BTreeMap<Spot, NodeId>,
    /// When each was last given, by name and in that order.
    versions: BTreeMap<Spot, Duration>,
    version_order: BTreeSet<(Duration, Spot)>,
    pub frozen: Frozen,
    pub desks: Desks,
}

impl ReadOnlyFile {
    pub fn plain(place: Place, saved: Saved, attributes: Attributes) -> Self {
        Self { place, saved, attributes, side_of: None, stands_in_for: None, version: None }
    }
}

impl ReadOnlyFiles {
    pub fn add_sides(&mut self, entry: &Entry) {
        for side in &entry.sides {
            let Some(content) = &side.content else { continue };
            let [own, spare] =
                side_names(entry, side).map(|name| Place { folder: entry.parent, name });
            let saved = Saved { version: side.op, content: content.clone().into() };
            self.add(spare, saved.clone(), side.modified_ns, Some(entry.id), Some(own.spot()));
            self.add(own, saved, side.modified_ns, Some(entry.id), None);
        }
    }

    pub fn remove_sides(&mut self, entry: &Entry) {
        for name in entry.sides.iter().flat_map(|side| side_names(entry, side)) {
            self.remove(&spot_of(entry.parent, &name));
        }
    }

    /// Returns its name in [`VERSIONS_FOLDER`], which keeps the file's extension.
    pub fn add_version(
        &mut self,
        now: Duration,
        name: &Name,
        (id, version): (VersionId, OpId),
        content: ledger::Content,
        modified_ns: i64,
    ) -> Name {
        // One operation can be a deletion in one file's history, and a save in another's.
        let digest = blake3::hash(&codec::encode(&content)).to_hex();
        let note = format!("{:x}-{}-{}", version.incarnation, version.sequence, &digest[..6]);
        let name = name.with_note(&note);
        let place = Place { folder: VERSIONS_FOLDER, name: name.clone() };
        let spot = place.spot();
        if !self.by_name.contains_key(&spot) {
            self.add(place, Saved { version, content: content.into() }, modified_ns, None, None);
        }
        self.by_node.entry(self.by_name[&spot]).and_modify(|file| file.version = Some(id));
        if let Some(before) = self.versions.insert(spot.clone(), now) {
            self.version_order.remove(&(before, spot.clone()));
        }
        self.version_order.insert((now, spot));
        // More than it adds, so that an excess shrinks.
        for _ in 0..2 {
            if self.versions.len() > bound(MAX_VERSIONS_SHOWN)
                && self.version_order.first().is_some_and(|it| it.0 + MIN_PATH_LIFE < now)
                && let Some((_, oldest)) = self.version_order.pop_first()
            {
                self.versions.remove(&oldest);
                self.remove(&oldest);
            }
        }
        name
    }

    fn add(
        &mut self,
        place: Place,
        saved: Saved,
        modified_ns: i64,
        side_of: Option<FileId>,
        stands_in_for: Option<Spot>,
    ) {
        let node = node_named(place.folder, place.name.as_bytes());
        let attributes = Attributes { mode: 0o444, modified_ns, ..Attributes::default() };
        self.insert(
            node,
            ReadOnlyFile { place, saved, attributes, side_of, stands_in_for, version: None },
        );
    }

    pub fn insert(&mut self, node: NodeId, file: ReadOnlyFile) {
        self.by_name.insert(file.place.spot(), node);
        self.by_node.insert(node, file);
    }

    pub fn empty(&mut self, folder: FileId, goes: impl Fn(&ReadOnlyFile) -> bool) {
        let inside = self.by_name.range(start_of(folder)..).take_while(|it| it.0.folder == folder);
        let gone = inside
            .filter(|(_, node)| self.by_node.get(node).is_none_or(&goes))
            .map(|it| it.0.clone());
        Vec::from_iter(gone).iter().for_each(|spot| self.remove(spot));
    }

    /// Whether nothing may be made in it.
    pub fn has_folder(&self, folder: FileId) -> bool {
        folder == VERSIONS_FOLDER || self.frozen.has(folder) || self.desks.has(folder)
    }

    pub fn remove(&mut self, spot: &Spot) {
        if let Some(node) = self.by_name.remove(spot) {
            self.by_node.remove(&node);
        }
    }
}

pub(crate) fn node_named(folder: FileId, name: &[u8]) -> NodeId {
    let mut id = [0; 16];
    blake3::Hasher::new().update(&folder.0).update(name).finalize_xof().fill(&mut id);
    NodeId(u128::from_be_bytes(id))
}

/// The unlisted folder that has this name in the root.
pub(crate) fn unlisted_folder(name: &[u8]) -> Option<FileId> {
    let all = [
        (VERSIONS_NAME, VERSIONS_FOLDER),
        (SNAPSHOTS_NAME, SNAPSHOTS_FOLDER),
        (OFFICE_NAME, OFFICE_FOLDER),
    ];
    all.into_iter().find(|it| it.0.as_bytes() == name).map(|it| it.1)
}

/// The name of the read-only file that shows a conflict's side beside its file.
///
/// The time is UTC, so that every workstation gives the same name, and has no colons, which Windows
/// forbids.
pub fn side_name(entry: &Entry, side: &Side) -> Name {
    let [own, _] = side_names(entry, side);
    own
}

/// That, and the one that it has while a real file has that.
pub(crate) fn side_names(entry: &Entry, side: &Side) -> [Name; 2] {
    let second = |side: &Side| side.saved_at().0 / 1000;
    let has_twin = entry.sides.iter().any(|other| {
        other.version < side.version
            && other.author.user == side.author.user
            && second(other) == second(side)
    });
    let number = if has_twin { format!(" #{}", side.version) } else { String::new() };
    let time = side.saved_at().timestamp().strftime("%Y-%m-%d %H.%M.%S");
    let note = format!("conflict, {}, {time}{number}", side.author.user);
    [entry.name.with_distinct_note(&note), entry.name.with_distinct_note(&format!("{note}, side"))]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn y37_every_path_of_a_long_listing_opens_for_a_day() {
        let (mut files, name) = (ReadOnlyFiles::default(), Name::new("f").unwrap());
        let mut add = |now, sequence| {
            let version = (VersionId(FileId::ROOT, sequence), OpId { incarnation: 1, sequence });
            files.add_version(now, &name, version, ledger::Content::Empty, 0);
            files.by_name.len()
        };
        let count = MAX_VERSIONS_SHOWN + 10;
        assert_eq!((0..count).map(|it| add(Duration::ZERO, it as u64)).max(), Some(count));
        assert_eq!(add(2 * MIN_PATH_LIFE, u64::MAX), count - 1);
    }
}
