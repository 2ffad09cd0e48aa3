//! A SQLite database beside which someone has put a journal. Nothing in either names the other: the
//! journal may complete the database, or write old pages over its new ones. So a person chooses.

use super::conflicts::shown_again;
use super::{Op, Step};
use crate::tree::{Stored, Tree};
use crate::{ConflictReason, Put, TablesMut, Verdict, Version, VersionKind};

impl<T: TablesMut> Step<'_, T> {
    /// `item` has the journal applied. A version that was copied in may be malformed without it, so
    /// that becomes a side too, and the one from before it is current again.
    pub(super) fn add_readings(
        &mut self,
        op: &Op,
        old: &Stored,
        put: &Put,
        item: Version,
    ) -> Verdict {
        let reason = ConflictReason::ForeignJournal;
        let Some((copied, before)) = self.copy_and_version_before(old, put) else {
            return self.add_side(op, old, None, item, reason);
        };
        let mut stored = old.clone();
        self.add_version(&mut stored, shown_again(before));
        self.store(Some(old), &stored);
        self.add_side(op, &stored, None, copied, reason);
        let stored = self.tables.stored(old.entry.id).expect("it has just been stored");
        self.add_side(op, &stored, None, item, reason)
    }

    fn copy_and_version_before(&self, file: &Stored, put: &Put) -> Option<(Version, Version)> {
        let entry = &file.entry;
        let may_need_journal = put.base.version() == Some(entry.made_by)
            && !entry.purpose.is_whole_database()
            && !entry.is_conflicted();
        let copied = self.tables.version(entry.id, entry.version).filter(|_| may_need_journal)?;
        let before = self.tables.history_backwards(file).find(|it| {
            it.number < copied.number
                && it.kind.took_effect()
                && !matches!(it.kind, VersionKind::Checkpoint | VersionKind::Superseded)
                && it.expired.is_none()
                && it.content.as_ref().is_some_and(|it| it.blocks().is_some())
        })?;
        (before.content != copied.content).then_some((copied, before))
    }
}
