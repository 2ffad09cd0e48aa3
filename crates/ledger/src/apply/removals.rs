//! What the first step of a slow save took from its name.
//!
//! Others can fill the name before the second step comes, so the version that the first one removed
//! need not be the name's last. If the save had missed it, it is a side of the save's conflict too.

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use super::fifth_notices::is_news;
use super::folders::Site;
use super::{Op, Step};
use crate::limits::{MAX_REMOVALS, MAX_SIDES, bound};
use crate::rows::{Rows, RowsMut};
use crate::tree::{Stored, Tree};
use crate::{
    Access, Base, Change, ConflictReason, Content, Entry, FileId, OpId, Place, Put, TablesMut,
    Version, VersionKind, keys,
};

#[derive(Serialize, Deserialize)]
struct Removal {
    by: MachineId,
    file: FileId,
    /// Its number in that file's history.
    version: u64,
    /// How long that history was then. Sides can come after the version.
    history_length: u64,
    /// As in [`crate::Submission`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    outdated_base: Option<OpId>,
}

pub fn forget_removals_of(tables: &mut impl TablesMut, at: &Place, file: FileId) {
    let key = keys::removals(at.folder, &at.name);
    let Some(mut removals) = tables.row::<Vec<Removal>>(&key) else { return };
    removals.retain(|it| it.file != file);
    if removals.is_empty() { tables.delete(&key) } else { tables.put_row(&key, &removals) }
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn note_removal(&mut self, op: &Op, stored: &Stored) {
        let (entry, history_length) = (&stored.entry, stored.history_length);
        if entry.content == Content::Empty {
            return;
        }
        let key = keys::removals(entry.parent, &entry.name);
        let mut removals: Vec<Removal> = self.tables.row(&key).unwrap_or_default();
        let (by, outdated_base) = (op.caller.author.machine, None);
        removals.push(Removal {
            by,
            file: entry.id,
            version: entry.version,
            history_length,
            outdated_base,
        });
        // A machine's last may be the first step of a save, however many others have come since.
        let is_superseded =
            |at: &usize| removals[at + 1..].iter().any(|it| it.by == removals[*at].by);
        if let Some(oldest) =
            (0..removals.len().saturating_sub(bound(MAX_REMOVALS))).find(is_superseded)
        {
            removals.remove(oldest);
        }
        self.tables.put_row(&key, &removals);
    }

    /// If `change` has just removed the version that it saw, its program's base was `base`.
    pub(super) fn note_outdated_base(
        &mut self,
        op: &Op,
        change: &Change,
        base: OpId,
    ) -> Option<()> {
        let seen = match change {
            Change::Clear(from) | Change::Move { from, .. } => from,
            Change::Put(put) => put.from.as_ref()?,
            _ => return None,
        };
        let key = keys::removals(self.site(seen.at.folder).ok()?.folder(), &seen.at.name);
        let mut removals: Vec<Removal> = self.tables.row(&key)?;
        let last = removals.last_mut().filter(|it| it.by == op.caller.author.machine)?;
        self.tables.version(last.file, last.version).filter(|it| it.op == seen.version)?;
        last.outdated_base = Some(base);
        self.tables.put_row(&key, &removals);
        Some(())
    }

    /// A save at `at` has followed its file away, so whoever moved that has taken this version too.
    pub(super) fn note_followed(&mut self, at: &Place, stored: &Stored) {
        let key = keys::removals(at.folder, &at.name);
        let mut removals: Vec<Removal> = self.tables.row(&key).unwrap_or_default();
        if let Some(removal) = removals.iter_mut().rfind(|it| it.file == stored.entry.id) {
            removal.version = stored.entry.version;
            removal.history_length = stored.history_length;
            self.tables.put_row(&key, &removals);
        }
    }

    /// The versions that the sender has taken from the save's path unread, each with its file.
    pub(super) fn removed_unread(
        &mut self,
        op: &Op,
        site: &Site,
        put: &Put,
    ) -> Vec<(Entry, Version)> {
        let Some(base) = put.base.version() else { return Vec::new() };
        let present = self.file_at(site, &put.at.name);
        if present.as_ref().is_some_and(|it| it.entry.made_by == base) {
            return Vec::new();
        }
        let row = |folder| self.tables.row::<Vec<Removal>>(&keys::removals(folder, &put.at.name));
        let removals = row(site.folder()).or_else(|| row(put.at.folder)).unwrap_or_default();
        let is_own = |it: &&Removal| it.by == op.caller.author.machine;
        let since = match self.first_removal_from(&removals, base) {
            Some(first) => first,
            None if present.is_some_and(|it| self.tables.version_made_by(&it, base).is_some()) => {
                removals.len()
            }
            // The base is a miss, or was read elsewhere, so only the last can be this save's doing.
            None => removals.iter().rposition(|it| is_own(&it)).unwrap_or(removals.len()),
        };
        let mut missed = Vec::new();
        let resent = removals[..since].iter().filter(|it| it.outdated_base == Some(base));
        for removal in resent.chain(&removals[since..]).filter(is_own) {
            let file = self.tables.stored(removal.file).map(|it| it.entry);
            let file = file.filter(|it| op.caller.may(Access::Viewer, self.project(it)));
            missed.extend(file.zip(self.tables.version(removal.file, removal.version)));
        }
        missed.retain(|(_, it)| it.op != base || put.base.is_unread());
        let former =
            put.replaced.and_then(|it| self.missed_in(op, it, &put.at.name, base, &put.content));
        missed.extend(former.map(|last| (last.file.entry, last.version)));
        missed.retain(|(_, it)| it.expired.is_none());
        missed
    }

    /// The first that took the file of `base`, once that had been saved.
    fn first_removal_from(&self, removals: &[Removal], base: OpId) -> Option<usize> {
        removals.iter().position(|removal| {
            let Some(file) = self.tables.stored(removal.file) else { return false };
            // A conflict that has shown it again since has not made it any newer.
            let is_version = |it: &Version| {
                it.op == base && it.content.is_some() && !matches!(it.kind, VersionKind::Side(_))
            };
            let base = (self.tables.history_backwards(&file).find(is_version))
                .or_else(|| self.tables.version_made_by(&file, base));
            base.is_some_and(|it| it.number <= removal.history_length)
        })
    }

    /// `new` has become part of the conflict of `file`.
    pub(super) fn show_removed(
        &mut self,
        op: &Op,
        file: FileId,
        removed: Vec<(Entry, Version)>,
        base: Base,
        new: &Version,
    ) {
        for (origin, old) in removed.into_iter().filter(|(_, old)| is_news(op, old, new)) {
            let Some(stored) = self.tables.stored(file) else { return };
            if self.has_offered(&stored, &old) {
                continue;
            }
            // A program that meant to replace it unread has missed nothing.
            let was_meant = base.is_unread() && base.version() == Some(old.op);
            let project = self.project(&stored.entry);
            let side = self.bring(origin.id, old.clone(), project);
            if let Some(side) = side.filter(|_| !was_meant && stored.entry.sides.len() < MAX_SIDES)
            {
                self.add_side(op, &stored, None, side, ConflictReason::OutdatedBase);
            } else if self.has_fifth_notices() {
                self.tell_of_replacement(op, &origin, &old, new);
            } else {
                self.note_refill(&origin, &old, false);
            }
        }
    }

    /// Whether this conflict shows `item`, or an earlier one did.
    fn has_offered(&self, stored: &Stored, item: &Version) -> bool {
        let earlier = self.tables.version_made_by(stored, item.op);
        item.content.as_ref() == Some(&stored.entry.content)
            || stored.entry.sides.iter().any(|side| side.content == item.content)
            || earlier.is_some_and(|it| matches!(it.kind, VersionKind::Side(_)))
    }
}
