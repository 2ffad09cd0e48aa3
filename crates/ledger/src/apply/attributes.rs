//! Modes, times and extended attributes. They make no version, and the last writer wins.

use serde::{Deserialize, Serialize};

use super::{Op, Step, Stop, invalid};
use crate::rows::{Rows, RowsMut};
use crate::tree::{Stored, Tree};
use crate::{
    Access, AttributePatch, Attributes, Entry, FileId, Hold, OpId, Refusal, Seen, TablesMut, Time,
    Verdict, Version, keys,
};

/// When an attribute was last set.
#[derive(Serialize, Deserialize)]
struct Setting {
    /// In any history.
    earliest: Time,
    /// In this one, if it is not known whether a lost one had it.
    undated: Option<Time>,
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn set_attributes(
        &mut self,
        op: &Op,
        of: &Seen,
        patch: &AttributePatch,
    ) -> Result<Verdict, Stop> {
        let site = self.site(of.at.folder)?;
        op.caller.require(Access::Viewer, site.file_project())?;
        let moved = || Some(self.last_at(&site, &of.at)?.file);
        let stored = self.file_at(&site, &of.at.name).or_else(moved).ok_or(Refusal::NotFound)?;
        self.patch(op, stored.entry.id, Some(of.version), patch)
    }

    /// `seen` is the version or the side that the patch was meant for, if it is for a file.
    pub(super) fn patch(
        &mut self,
        op: &Op,
        id: FileId,
        seen: Option<OpId>,
        patch: &AttributePatch,
    ) -> Result<Verdict, Stop> {
        let old = self.live(op.caller, id, Access::Editor)?;
        self.require_unreserved_file(op.caller, &old.entry).map_err(Hold::Reserved)?;
        Ok(self.patch_unchecked(&old, seen, patch)?)
    }

    pub(super) fn patch_unchecked(
        &mut self,
        old: &Stored,
        seen: Option<OpId>,
        patch: &AttributePatch,
    ) -> Result<Verdict, Refusal> {
        let mut stored = old.clone();
        let entry = &mut stored.entry;
        let side = entry.sides.iter_mut().find(|side| Some(side.op) == seen);
        let number = side.as_ref().map_or(entry.version, |side| side.version);
        let mut item = self.tables.version(entry.id, number).ok_or(Refusal::Conflicted)?;
        let modified_ns = item.attributes.modified_ns;
        item.attributes.patch(&self.not_superseded(entry.id, patch));
        if !item.attributes.is_within_limits() {
            return Err(invalid("the file's extended attributes would be too large"));
        }
        match side {
            Some(side) => side.modified_ns = item.attributes.modified_ns,
            None => {
                if !entry.is_folder() && seen.is_some_and(|seen| seen != entry.made_by) {
                    item.attributes.modified_ns = modified_ns;
                }
                entry.attributes = item.attributes.clone();
            }
        }
        self.note_set(stored.entry.id, patch);
        self.tables.put_row(&keys::history(stored.entry.id, number), &item);
        self.store(Some(old), &stored);
        Ok(Verdict::Committed { file: stored.entry.id })
    }

    /// A lost change can return after a newer one, which is still the last writer's.
    fn not_superseded(&self, file: FileId, patch: &AttributePatch) -> AttributePatch {
        // What was sent twice is new, unless a lost change has shown that it followed that.
        let is_new =
            |time| time >= self.recovery().began && Some(time) > self.undated_followed(file);
        let is_last = |name: &[u8]| {
            !self.tables.row(&keys::attribute_set(file, name)).is_some_and(|it: Setting| {
                self.was_before(it.undated.filter(|time| is_new(*time)).unwrap_or(it.earliest))
            })
        };
        let mut patch =
            AttributePatch { mode: patch.mode.filter(|_| is_last(b"")), ..patch.clone() };
        patch.xattrs.retain(|name, _| is_last(name));
        patch
    }

    pub(super) fn note_set(&mut self, file: FileId, patch: &AttributePatch) {
        if self.recovery().began != Time::ZERO {
            let patch = self.not_superseded(file, patch);
            // No trace shows what followed an earlier release's changes.
            let is_undated = self.is_undated() && !self.recovery().spans_upgrade;
            let undated = is_undated.then(|| self.op_time());
            let setting = Setting { earliest: self.earliest_time(), undated };
            let names = patch.xattrs.keys().map(|it| &it[..]).chain(patch.mode.map(|_| &b""[..]));
            names.for_each(|name| self.tables.put_row(&keys::attribute_set(file, name), &setting));
        }
    }

    fn undated_followed(&self, file: FileId) -> Option<Time> {
        let own = self.footprint.as_ref().and_then(|it| it.follows_undated);
        own.max(self.tables.row(&keys::undated_followed(file)))
    }

    pub(super) fn note_undated_followed(&mut self, file: FileId) {
        if self.footprint.as_ref().is_some_and(|it| it.follows_undated.is_some())
            && let Some(time) = self.undated_followed(file)
        {
            self.tables.put_row(&keys::undated_followed(file), &time);
        }
    }

    /// A save that replaces `entry` sets the attributes in which it differs, as a patch would.
    pub(super) fn with_last_attributes(&mut self, entry: &Entry, item: Version) -> Version {
        if self.recovery().began == Time::ZERO {
            return item;
        }
        let (old, new) = (&entry.attributes, &item.attributes);
        let names = old.xattrs.keys().chain(new.xattrs.keys());
        let changed = names.filter(|name| old.xattrs.get(*name) != new.xattrs.get(*name));
        let patch = AttributePatch {
            mode: Some(new.mode).filter(|it| *it != old.mode),
            modified_ns: Some(new.modified_ns),
            xattrs: changed.map(|name| (name.clone(), new.xattrs.get(name).cloned())).collect(),
        };
        let mut attributes = old.clone();
        attributes.patch(&self.not_superseded(entry.id, &patch));
        self.note_set(entry.id, &patch);
        if attributes.is_within_limits() { Version { attributes, ..item } } else { item }
    }
}

/// A save of a file that its author saw with the attributes `seen`, and that has `now`.
pub(super) fn with_changes_since(item: Version, seen: &Attributes, now: &Attributes) -> Version {
    let mut attributes = item.attributes.clone();
    attributes.take_changes(seen, now);
    if attributes.is_within_limits() { Version { attributes, ..item } } else { item }
}
