//! What a refused move has left where it was.
//!
//! Its sender has gone on as if the name were empty. What it puts there next must not take the place
//! of the file, or merge with the folder, that it meant to keep.

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use super::folders::Site;
use super::{Op, Step};
use crate::rows::{Rows, RowsMut};
use crate::{Base, Entry, FileId, Name, OpId, Put, TablesMut, keys};

#[derive(Serialize, Deserialize)]
struct Unmoved {
    file: FileId,
    /// The version that the mover saw, if it is a file.
    version: Option<OpId>,
    /// The folder that the mover made in its place, and that got a spare name.
    successor: Option<FileId>,
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn note_unmoved(&mut self, op: &Op, entry: &Entry, version: Option<OpId>) {
        let key = keys::unmoved(entry.parent, &entry.name, op.caller.author.machine);
        self.tables.put_row(&key, &Unmoved { file: entry.id, version, successor: None });
    }

    /// `put` on no base, if its program found the name empty only because of a refused move.
    pub(super) fn as_refill_of_unmoved(&self, op: &Op, site: &Site, put: &Put) -> Option<Put> {
        let base = put.base.version().filter(|_| !put.base.may_follow() && !put.is_cut_short)?;
        let row = self.unmoved(op.caller.author.machine, site.folder(), &put.at.name)?;
        let is_there = self.file_at(site, &put.at.name)?.entry.id == row.file;
        (is_there && row.version == Some(base)).then(|| Put { base: Base::Nothing, ..put.clone() })
    }

    /// Whether the new folder `id` was made to take the place of `twin`, and so must stay apart.
    pub(super) fn succeeds_unmoved(&mut self, op: &Op, twin: &Entry, id: FileId) -> bool {
        let mover = op.caller.author.machine;
        let row = self.unmoved(mover, twin.parent, &twin.name);
        let Some(row) = row.filter(|it| it.file == twin.id) else { return false };
        let key = keys::unmoved(twin.parent, &twin.name, mover);
        self.tables.put_row(&key, &Unmoved { successor: Some(id), ..row });
        true
    }

    /// The folder that the sender knows by that name, though the hub never gave it to that one.
    pub(super) fn successor_at(&self, op: &Op, folder: FileId, name: &Name) -> Option<FileId> {
        self.unmoved(op.caller.author.machine, folder, name)?.successor
    }

    fn unmoved(&self, mover: MachineId, folder: FileId, name: &Name) -> Option<Unmoved> {
        self.tables.row(&keys::unmoved(folder, name, mover))
    }
}
