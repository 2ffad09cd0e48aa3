//! What was deleted in one project, and lies in another since its folder has moved there.
//!
//! A purge erases by walking its project's folders. So it first fetches its own strays, and sends those
//! of other projects home. Each goes to the top of its project's trash.

use super::ROWS_PER_STEP;
use crate::apply::Step;
use crate::forgetting::forget_places;
use crate::rows::{Rows, decode};
use crate::tree::{Stored, Tree};
use crate::{ByteBuf, Cursor, FileId, TablesMut, keys};

/// A purge's cursor starts with this while it looks for strays, and so sorts before every key.
const LOOKING: u8 = 0;
/// Each mark costs several reads.
const MARKS_PER_STEP: usize = ROWS_PER_STEP / 4;

impl<T: TablesMut> Step<'_, T> {
    /// Returns where to go on, or `None` if `from` is past this part of the purge.
    pub(super) fn sort_strays(&mut self, project: FileId, from: &Cursor) -> Option<Cursor> {
        let from = if from.0.is_empty() { &[] } else { from.0.strip_prefix(&[LOOKING])? };
        let marks = self.tables.raw_rows(keys::TRASH, from, MARKS_PER_STEP);
        for (_, file) in &marks {
            if let Some(stored) = self.tables.stored(decode(file)).filter(|it| !it.is_live())
                && let Some(parent) = self.tables.stored(stored.entry.parent)
            {
                let [own, around] = [&stored, &parent].map(|it| self.tables.keeper_of(it));
                if own != around && [own, around].contains(&project) {
                    self.send_home(&stored, own);
                }
            }
        }
        let next = marks.last().map(|(key, _)| [&[LOOKING], &key[..], b"\0"].concat());
        Some(Cursor(ByteBuf::from(next.unwrap_or(vec![LOOKING + 1]))))
    }

    fn send_home(&mut self, old: &Stored, project: FileId) {
        forget_places(self.tables, &old.entry);
        let mut new = Stored { deleted_in: Some(project), ..old.clone() };
        new.entry.parent = project;
        self.rewrite(old, &new);
        self.lineages.clear();
        self.mark_trash(&new.entry);
    }
}
