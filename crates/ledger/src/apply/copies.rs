//! Backups that a program makes by copying, as vim does with `backupcopy`.
//!
//! Nothing says that such a save is a backup, so only content can show it. One copy of a file's
//! version may replace another, whatever its base, since both stay in that file's history.

use super::Step;
use super::folders::Site;
use crate::limits::{MAX_HISTORY_SEARCH, bound};
use crate::tree::Tree;
use crate::{Base, Content, Name, Put, SaveKind, TablesMut};

/// That of `.backup`.
const MAX_ENDING_BYTES: usize = 7;

/// The names that give `name` when a backup's ending is added, longest first.
pub(super) fn originals(name: &Name) -> impl Iterator<Item = Name> {
    let bytes = name.as_bytes();
    let ends = (bytes.len().saturating_sub(MAX_ENDING_BYTES)..bytes.len()).rev();
    ends.filter_map(|end| Name::new(&bytes[..end]).ok()).filter(|it| name.is_backup_of(it))
}

impl<T: TablesMut> Step<'_, T> {
    /// `put` on a base that commits, if it and what it has missed are such copies.
    pub(super) fn as_copy(&self, site: &Site, put: &Put) -> Option<Put> {
        let name = &put.at.name;
        let known = put.base.version().filter(|_| put.kind == SaveKind::Ordinary)?;
        let original = originals(name).find_map(|it| self.file_at(site, &it))?;
        let (last, old, base) = match self.file_at(site, name).map(|it| it.entry) {
            Some(entry) => (entry.made_by, entry.content, Base::Refilled(entry.made_by)),
            None => {
                let last = self.last_at(site, &put.at)?.version;
                (last.op, last.content?, Base::Nothing)
            }
        };
        let is_copy = |content: &Content| {
            let mut history =
                self.tables.history_backwards(&original).take(bound(MAX_HISTORY_SEARCH));
            content.size() > 0 && history.any(|it| it.content.as_ref() == Some(content))
        };
        let has_missed = known != last || put.base.is_unread();
        (has_missed && is_copy(&put.content) && is_copy(&old)).then(|| Put { base, ..put.clone() })
    }
}
