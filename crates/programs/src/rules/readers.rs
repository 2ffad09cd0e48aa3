//! Programs that have read or saved a file keep that base when a colleague renames it. Otherwise a link at the
//! old name would lead their saves to a file that they seemed never to have known.

use rushes_ledger::{FileId, OpId, Place, Update};
use rushes_rows::DiskTable;
use serde::{Deserialize, Serialize};

use crate::Judge;
use crate::state::bases::{Memory, Origin, Owner, Record};
use crate::state::behind::Behind;
use crate::state::party::Party;

/// The readers of files that have left their names, and have not been seen at another. Most are deleted
/// files, which never arrive anywhere, so these are kept and pruned as the bases are.
pub(crate) type DepartedReaders = DiskTable<b'^', (), FileId, Departed>;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Departed {
    from: Place,
    /// Their records, and which of them are behind.
    pub readers: Memory,
    /// Whose work a version made here holds, which the hub's entry does not show: see [`Memory`].
    saved_by: Option<Party>,
    copy: Option<OpId>,
}

impl Judge {
    /// Call it before `updates` are taken in.
    pub fn note_departing_readers(&mut self, updates: &[Update]) {
        let moved = updates.iter().flat_map(|update| match update {
            Update::Present(entry) => {
                let spot = entry.place().spot();
                let occupant = self.file_at(&spot);
                [Some(entry.id), occupant].map(|it| it.filter(|_| occupant != Some(entry.id)))
            }
            Update::Absent { file, .. } => [Some(*file), None],
        });
        let entries = moved.flatten().filter_map(|it| self.entry(it));
        let files = entries.filter(|it| !it.is_folder()).map(|it| (it.id, it.place()));
        for (file, from) in Vec::from_iter(files) {
            self.note_readers(file, from);
        }
    }

    /// A save made at `from` has been decided. If it has followed `file` elsewhere, so do its readers,
    /// who were left behind while it was queued.
    pub fn carry_readers_after_save(&mut self, file: FileId, from: &Place) {
        if self.file_at(&from.spot()).is_none() {
            self.note_readers(file, from.clone());
            self.note_arriving_readers(file);
            self.fall_behind(file);
        }
    }

    fn note_readers(&mut self, file: FileId, from: Place) {
        let (spot, mut readers) = (from.spot(), Memory::default());
        if self.last_queued_at(&spot).is_some() || self.bases.get(&spot, &[]) == Default::default()
        {
            return;
        }
        let is_own = self.entry(file).is_none_or(|it| it.author.machine == self.machine());
        let Memory { saved_by, copy, .. } = self.bases.get(&spot, &[]);
        for memory in self.bases.parts(&spot) {
            let has_content = |it: &Record| match it.owner {
                Owner::Process(_) => {
                    matches!(it.origin, Origin::Reading | Origin::Saving) && !it.is_preview
                }
                // It has saved the version, or added to a colleague's work unread.
                Owner::User(uid) => {
                    is_own
                        && (saved_by.map(Party::uid) == Some(uid)
                            || memory.behind_of(it.owner).is_some())
                }
            };
            for record in memory.records.iter().copied().filter(has_content) {
                readers.records.push(record);
                readers.behind.extend(memory.behind_of(record.owner));
            }
        }
        if !readers.records.is_empty() {
            self.departed_readers
                .set(&((), file), Some(Departed { from, readers, saved_by, copy }));
        }
    }

    /// The hub has said where `file` is.
    pub fn note_arriving_readers(&mut self, file: FileId) {
        let Some(entry) = self.entry(file) else { return };
        let (to, is_own) = (entry.place(), entry.author.machine == self.machine());
        let version = entry.made_by;
        let Some(departed) = self.departed_readers.remove(&((), file)) else { return };
        let Departed { from, readers, saved_by, copy } = departed;
        // Anyone may replace a backup.
        let is_backup = to.name.is_backup_of(&from.name) || self.settings().is_temporary(&to.name);
        let has_moved = from.spot() != to.spot() && !is_backup;
        for readers in readers.in_parts().into_iter().filter(|_| has_moved) {
            self.bases.update(&to.spot(), &readers.processes(), |memory| {
                if is_own {
                    (memory.saved_by, memory.copy) = (saved_by, copy.or(memory.copy));
                }
                for &record in &readers.records {
                    // Its user's earlier save may have come this way too.
                    let is_savers = saved_by.map(|it| Owner::User(it.uid())) == Some(record.owner)
                        && record.base.version() == Some(version);
                    if is_savers || memory.records.iter().all(|it| it.owner != record.owner) {
                        memory.set(record);
                    }
                    if let Some(behind) = readers.behind_of(record.owner) {
                        memory.put_behind(Behind { is_removed_here: false, moved: None, ..behind });
                    }
                }
            });
        }
    }
}
