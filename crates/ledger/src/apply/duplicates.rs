//! Two new files with one name and the same bytes are two versions of one file, and each is its
//! author's work.
//!
//! Until the next version, the file stands for all of those *twins*. A change that was made without
//! knowing of the others may touch only its own: a save conflicts, a deletion leaves the file to the
//! rest, and a rename makes a copy.
//!
//! The eighth edition only noted the second in history, and took either operation for a base.

use super::conflicts::{objection, shown_again};
use super::folders::Site;
use super::{Op, Step, Stop};
use crate::tree::{Stored, Tree};
use crate::{
    Access, Attributes, Base, Case, Change, FileId, Name, OpId, Place, Purpose, Put, Refusal,
    Rules, Seen, TablesMut, Verdict, Version, VersionKind,
};

/// A file's next twin is a conflict.
const MAX_TWINS: usize = 1024;

impl<T: TablesMut> Step<'_, T> {
    /// Whether `item`, saved on `base` at `name`, is a new file that `stored` already is.
    pub(super) fn is_duplicate(
        &self,
        op: &Op,
        stored: &Stored,
        (name, base): (&Name, Base),
        item: &Version,
    ) -> bool {
        let entry = &stored.entry;
        let is_spelt_alike = || name.key_as(Case::Sensitive) == entry.name.key_as(Case::Sensitive);
        op.may_be_duplicate
            && base == Base::Nothing
            && item.content.as_ref() == Some(&entry.content)
            && entry.purpose != Purpose::Placeholder
            && !entry.is_growing()
            && objection(op, stored, None).is_none()
            && (self.rules < Rules::Ninth
                || (is_spelt_alike() && self.twins_of(entry).len() < MAX_TWINS))
    }

    /// Two who make the same rename have one file between them, and either goes on from it.
    pub(super) fn note_if_repeated_rename(&mut self, op: &Op, change: &Change) {
        let from = match change {
            _ if self.rules < Rules::Ninth || !op.may_be_duplicate => None,
            Change::Put(put) => put.from.as_ref(),
            Change::Move { from, .. } => Some(from),
            _ => None,
        };
        let has_left = from.is_some_and(|from| {
            self.source(from).is_none_or(|it| {
                it.entry.made_by != from.version
                    && !self.twins_of(&it.entry).contains(&from.version)
            })
        });
        self.traffic.iter_mut().for_each(|it| it.repeats_rename = has_left);
    }

    pub(super) fn add_twin(&mut self, old: &Stored, item: Version) -> Verdict {
        if self.repeats_rename() {
            let mut stored = old.clone();
            let item = self.record(&mut stored, Version { kind: VersionKind::Yielded, ..item });
            self.store(Some(old), &stored);
            return Verdict::Kept { file: old.entry.id, version: item.number };
        }
        let (mut stored, mut twins) = (old.clone(), self.take_twins(&old.entry));
        twins.push(old.entry.made_by);
        twins.retain(|it| *it != item.op);
        let attributes = with_those_of_twin(item.attributes.clone(), &old.entry.attributes);
        self.add_version(&mut stored, Version { attributes, ..item });
        self.set_twins(&stored.entry, twins);
        self.store(Some(old), &stored);
        Verdict::Committed { file: stored.entry.id }
    }

    /// Whether `seen` is one of the file's twins, and the operation in hand knows of no other.
    pub(super) fn is_one_twin(&self, stored: &Stored, seen: OpId) -> bool {
        let may_be =
            self.rules >= Rules::Ninth && (seen != stored.entry.made_by || self.precedes_verdict());
        let twins = if may_be { self.twins_of(&stored.entry) } else { Vec::new() };
        twins.contains(&seen) || (seen == stored.entry.made_by && !twins.is_empty())
    }

    /// Whether `seen` was one, until a colleague deleted it or saved the same again. Its rename still takes no other.
    pub(super) fn is_dropped_twin(&self, op: &Op, stored: &Stored, seen: &Version) -> bool {
        let entry = &stored.entry;
        let numbers = (seen.number + 1..=entry.version).rev().take(MAX_TWINS);
        let later = numbers.filter_map(|it| self.tables.version(entry.id, it));
        let mut alike =
            later.filter(|it| it.kind.took_effect()).take_while(|it| it.content == seen.content);
        self.rules >= Rules::Ninth
            && seen.op != entry.made_by
            && seen.kind.took_effect()
            && seen.content.as_ref() == Some(&entry.content)
            && objection(op, stored, None).is_none()
            && alike.any(|it| self.twins_if_duplicate(entry.id, it.op).is_some())
    }

    /// The file no longer stands for that twin.
    pub(super) fn drop_twin(&mut self, old: &Stored, twin: OpId) {
        let (mut stored, mut twins) = (old.clone(), self.take_twins(&old.entry));
        twins.retain(|it| *it != twin);
        let last = twins.last().filter(|_| twin == old.entry.made_by);
        let last = last.and_then(|it| self.tables.version_made_by(old, *it));
        if let Some(last) = last.filter(|it| it.expired.is_none()) {
            twins.pop();
            let attributes = with_those_of_twin(last.attributes.clone(), &old.entry.attributes);
            self.add_version(&mut stored, Version { attributes, ..shown_again(last) });
            self.store(Some(old), &stored);
        }
        self.set_twins(&stored.entry, twins);
    }

    /// A rename of the twin `seen` to a free name.
    pub(super) fn move_twin(
        &mut self,
        op: &Op,
        (from, stored): (&Seen, &Stored),
        seen: &Version,
        (site, to): (&Site, &Place),
    ) -> Result<Verdict, Stop> {
        op.caller.require(Access::Editor, site.file_project())?;
        self.require_own_name(site.folder(), &to.name)?;
        let id = FileId::new(op.id.incarnation, op.id.sequence);
        let content = seen.content.clone().filter(|_| seen.expired.is_none());
        let content = content.ok_or(Refusal::NotFound)?;
        let put = Put::new(id, Base::Nothing, to.clone(), content, seen.attributes.clone());
        self.require_free(op, site, &put, None)?;
        self.require_clearable(op, from)?;
        let item = self.item_like(op, VersionKind::Saved, seen);
        let item = Version { op: seen.op, purpose: seen.purpose, ..item };
        let verdict = self.put_afresh(op, site, &put, None, item);
        self.drop_twin(stored, from.version);
        Ok(verdict)
    }

    /// Whether `seen` was a duplicate of the current version, as the eighth edition made them.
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

/// What the other's author can run stays so, and their extended attributes stay unless these differ.
fn with_those_of_twin(own: Attributes, other: &Attributes) -> Attributes {
    let mut both = own.clone();
    both.mode |= other.mode & (own.mode >> 2) & 0o111;
    for (name, value) in &other.xattrs {
        both.xattrs.entry(name.clone()).or_insert_with(|| value.clone());
    }
    if both.is_within_limits() { both } else { own }
}
