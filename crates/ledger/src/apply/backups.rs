//! The old content that a program renames away as it saves.
//!
//! Names only suggest what is a backup. One may replace nothing but an earlier backup of its file,
//! and is left out only if its content is in that file's history. Otherwise it is an ordinary save.

use serde::{Deserialize, Serialize};

use super::Step;
use super::copies::originals;
use super::folders::Site;
use super::spots::Last;
use crate::rows::{Rows, RowsMut};
use crate::tree::{Stored, Tree};
use crate::{
    Base, Deletion, Entry, Name, NameKey, OpId, Place, Purpose, Put, SaveKind, Seen, TablesMut,
    Verdict, keys,
};

/// The last backup that was made at a name.
#[derive(Serialize, Deserialize)]
struct Backup {
    of: NameKey,
    version: OpId,
}

/// `from`, if renaming it to `to` makes a backup of it.
pub(super) fn backed_up<'a>(from: &'a Seen, to: &Place) -> Option<&'a Seen> {
    (from.at.folder == to.folder && to.name.is_backup_of(&from.at.name)).then_some(from)
}

/// The version that `put` claims to be a backup of.
pub(super) fn original(put: &Put) -> Option<&Seen> {
    put.backup_of.as_ref().or_else(|| backed_up(put.from.as_ref()?, &put.at))
}

impl<T: TablesMut> Step<'_, T> {
    /// `put` as it is to be judged, if it claims to be a backup.
    pub(super) fn as_backup(&self, site: &Site, put: &Put) -> Option<Put> {
        let original = original(put);
        (original.is_some() || put.kind == SaveKind::Backup).then_some(())?;
        let is_kept = original
            .and_then(|it| self.find_seen(site, &it.at, it.version))
            .is_some_and(|(_, version)| version.content.as_ref() == Some(&put.content));
        let kind = match put.kind {
            SaveKind::Backup if !is_kept => SaveKind::Ordinary,
            kind => kind,
        };
        // A name that merely looks temporary may be a colleague's work.
        let named = original.filter(|of| backed_up(of, &put.at).is_some());
        let over_earlier = named.and_then(|of| match self.file_at(site, &put.at.name) {
            _ if put.purpose == Purpose::Placeholder => None,
            Some(stored) => self.base_over_backup(site, &stored, &of.at, put.base),
            None => {
                let last = self.last_at(site, &put.at)?.version.op;
                self.backup_at(site, &put.at.name, last).map(|_| Base::Nothing)
            }
        });
        // A backup never follows a rename.
        let is_empty = self.file_at(site, &put.at.name).is_none();
        let base = if is_empty && named.is_some() { put.base.staying() } else { put.base };
        Some(Put { kind, base: over_earlier.unwrap_or(base), ..put.clone() })
    }

    /// A base that replaces `stored`, if that is a backup of the file at `of`.
    pub(super) fn base_over_backup(
        &self,
        site: &Site,
        stored: &Stored,
        of: &Place,
        base: Base,
    ) -> Option<Base> {
        let entry = &stored.entry;
        // A copy, one that was shifted along before it was sent, or one that an earlier release
        // recorded, is known only by its content. If `of` is a backup too, that is in its file's history.
        let is_copy = || {
            let file = self.file_at(site, &of.name).or_else(|| Some(self.last_at(site, of)?.file));
            let shifted = originals(&of.name).filter(|it| entry.name.is_backup_of(it));
            let files = file.into_iter().chain(shifted.filter_map(|it| self.file_at(site, &it)));
            files.filter(|it| it.entry.id != entry.id).any(|file| {
                let mut history = self.tables.history_backwards(&file);
                history.any(|it| it.content.as_ref() == Some(&entry.content))
            })
        };
        let is_backup = match self.tables.row::<Backup>(&keys::backup(site.folder(), &entry.name)) {
            Some(row) if row.version == entry.made_by => {
                row.of == of.name.key_in(site.folder()) || is_copy()
            }
            row => (row.is_none() || base.version() == Some(entry.made_by)) && is_copy(),
        };
        is_backup.then_some(Base::Refilled(entry.made_by))
    }

    /// Whether the file's present version was made as a backup.
    pub(super) fn is_backup(&self, entry: &Entry) -> bool {
        let row = self.tables.row::<Backup>(&keys::backup(entry.parent, &entry.name));
        row.is_some_and(|it| it.version == entry.made_by)
    }

    /// And its name says so. One that merely looks temporary may be meant to stay.
    pub(super) fn is_named_backup(&self, entry: &Entry) -> bool {
        self.original_of(entry, entry.made_by).is_some_and(|of| entry.name.is_backup_of(&of))
    }

    /// And it is more than its file, renamed by the author with nothing saved in its place.
    pub(super) fn is_superseded_backup(&self, entry: &Entry) -> bool {
        let of = self.original_of(entry, entry.made_by).filter(|of| entry.name.is_backup_of(of));
        of.is_some_and(|of| {
            let is_itself = |Last { version, emptied_by, .. }| {
                version.content.as_ref() == Some(&entry.content)
                    && emptied_by == Some(version.author.machine)
            };
            self.tables.child(entry.parent, &of).is_some()
                || !self.last_in(entry.parent, &of).is_some_and(is_itself)
        })
    }

    fn original_of(&self, entry: &Entry, version: OpId) -> Option<Name> {
        let row = self.tables.row::<Backup>(&keys::backup(entry.parent, &entry.name));
        row.filter(|it| it.version == version).and_then(|it| Name::new(it.of.0).ok())
    }

    /// Whether `seen` was made a backup by a move that brought a colleague's newer version instead,
    /// and the save's conflict now shows that one at its own name.
    pub(super) fn is_redundant_backup(&self, entry: &Entry, seen: OpId) -> bool {
        let of = self.original_of(entry, seen);
        of.and_then(|name| self.tables.child(entry.parent, &name)).is_some_and(|file| {
            let shown = self.tables.version_made_by(&file, entry.made_by);
            shown.is_some_and(|it| it.content.as_ref() == Some(&entry.content))
        })
    }

    /// Whether a file left the name `of` by being renamed to its backup's.
    pub(super) fn has_made_backup(&self, deletion: &Deletion, of: &Name) -> bool {
        let verdict =
            self.tables.row::<Verdict>(&keys::verdict(deletion.author.machine, deletion.op));
        let made = verdict.and_then(|it| self.tables.stored(it.file()?));
        made.is_some_and(|it| it.entry.name.is_backup_of(of))
    }

    fn backup_at(&self, site: &Site, name: &Name, version: OpId) -> Option<Backup> {
        let row = self.tables.row::<Backup>(&keys::backup(site.folder(), name));
        row.filter(|it| it.version == version)
    }

    /// `version` is the backup of the file at `of`. If a move has brought a newer one, which its
    /// program never saw, that one is still someone's work.
    pub(super) fn note_backup(&mut self, site: &Site, name: &Name, of: &Place, version: OpId) {
        let row = Backup { of: of.name.key_in(site.folder()), version };
        self.tables.put_row(&keys::backup(site.folder(), name), &row);
    }
}
