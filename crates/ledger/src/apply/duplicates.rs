//! Two new files with one name and the same bytes are one file.
//!
//! The second is only noted in history. Until the file's next version, the operation of either is a
//! base, so both authors can go on, and the second of their edits conflicts as usual.

use super::conflicts::objection;
use super::{Op, Step};
use crate::tree::{Stored, Tree};
use crate::{Base, OpId, Purpose, Rules, TablesMut, Version, VersionKind};

/// Whether `item`, saved on `base`, is a new file that `stored` already is.
pub(super) fn is_duplicate(op: &Op, stored: &Stored, base: Base, item: &Version) -> bool {
    let entry = &stored.entry;
    op.may_be_duplicate
        && base == Base::Nothing
        && item.content.as_ref() == Some(&entry.content)
        && entry.purpose != Purpose::Placeholder
        && !entry.is_growing()
        && objection(op, stored, None).is_none()
}

impl<T: TablesMut> Step<'_, T> {
    /// Whether `seen` was a duplicate of the current version.
    pub(super) fn stands_for_current(&self, stored: &Stored, seen: OpId) -> bool {
        let entry = &stored.entry;
        self.rules >= Rules::Eighth
            && seen != entry.made_by
            && self.tables.version_made_by(stored, seen).is_some_and(|it| {
                (it.kind == VersionKind::Yielded && it.purpose != Purpose::Placeholder)
                    && it.number > entry.version
                    && it.content.as_ref() == Some(&entry.content)
            })
    }
}
