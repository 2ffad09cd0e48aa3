//! A version is *open* while the writer that saved it, as by `fsync`, still has its file. Only watchers
//! care: they hear of a write then, and of a close when it ends.

use super::{Op, Step};
use crate::tree::{Stored, Tree};
use crate::{FileId, Seen, TablesMut};

impl<T: TablesMut> Step<'_, T> {
    /// `op` has been committed to the file.
    pub(super) fn open_version(&mut self, op: &Op, file: FileId) {
        if let Some(old) = self.tables.stored(file).filter(|it| it.entry.made_by == op.id) {
            self.set_open(&old, true);
        }
    }

    /// Ends the sender's own open version at that name, or wherever it has been moved from there.
    /// That changes no content, so no reservation holds it up. False if the file is a recording.
    pub(super) fn close_version(&mut self, op: &Op, of: &Seen) -> bool {
        let Ok(site) = self.site(of.at.folder) else { return true };
        let moved = self.last_at(&site, &of.at).map(|it| it.file);
        let seen = self.find_seen(&site, &of.at, of.version).map(|it| it.0);
        let files =
            Vec::from_iter([seen, self.file_at(&site, &of.at.name), moved].into_iter().flatten());
        let is_own = |it: &&Stored| it.entry.author.machine == op.caller.author.machine;
        if let Some(old) = files.iter().filter(is_own).find(|it| it.entry.is_open() && it.is_live())
        {
            self.set_open(old, false);
        }
        !files.iter().any(|it| it.entry.is_growing())
    }

    fn set_open(&mut self, old: &Stored, is_open: bool) {
        let mut stored = old.clone();
        stored.entry.set_open(is_open);
        self.store(Some(old), &stored);
    }
}
