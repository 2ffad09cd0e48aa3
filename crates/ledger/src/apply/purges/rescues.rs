//! Files that were moved out of a project before it was purged. A late save still follows them, unless
//! it would get a new reader.

use crate::apply::gate::Known;
use crate::apply::{Op, Step};
use crate::rows::{Rows, RowsMut, decode};
use crate::tenure::is_purged;
use crate::tree::{Departed, Tree};
use crate::{FileId, Purpose, Put, Rules, SaveKind, TablesMut, keys};

impl<T: TablesMut> Step<'_, T> {
    /// `row`, of `folder`, is being erased.
    pub(super) fn keep_trail(&mut self, folder: FileId, key: &[u8], row: &[u8]) {
        if self.rules >= Rules::Eighth && key.starts_with(&keys::departures(folder)) {
            let row: Departed = decode(row);
            if self.tables.stored(row.leads_to.unwrap_or(row.file)).is_some_and(|it| it.is_live()) {
                self.tables.put_row(&keys::rescued(key), &row);
            }
        }
    }

    pub(in crate::apply) fn purged_among(&self, known: Known) -> Option<FileId> {
        known.projects().iter().copied().find(|it| is_purged(self.tables, *it))
    }

    /// `put` at its file's present name, if nothing can land at its own any more.
    pub(in crate::apply) fn as_following_out_of_purged(
        &mut self,
        op: &Op,
        put: &Put,
        known: Known,
    ) -> Option<Put> {
        let follows = self.rules >= Rules::Eighth
            && put.kind == SaveKind::Ordinary
            && put.purpose != Purpose::Placeholder
            && put.base.may_follow()
            && put.replaced.is_none();
        (follows && self.site(put.at.folder).is_err()).then_some(())?;
        let key = keys::departed(put.at.folder, &put.at.name);
        let row = self.tables.row(&key).or_else(|| self.tables.row(&keys::rescued(&key)))?;
        let last = self.last_by(row, &put.at.name)?;
        let is_open = last.file.is_live() && !self.is_out_of_reach(op, &last);
        let (from, to) = (self.purged_among(known), self.project(&last.file.entry));
        (is_open
            && !last.is_emptied_by(op)
            && !self.would_expose(from.unwrap_or(put.at.folder), to))
        .then(|| Put { at: last.file.entry.place(), ..put.clone() })
    }
}
