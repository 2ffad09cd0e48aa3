//! Kept a lost change of attributes from undoing a newer one.

use serde::{Deserialize, Serialize};

use super::keys;
use crate::apply::Step;
use crate::rows::{Rows, RowsMut};
use crate::{AttributePatch, Entry, FileId, TablesMut, Time, Version};

/// When an attribute was last set.
#[derive(Serialize, Deserialize)]
struct Setting {
    /// In any history.
    earliest: Time,
    /// In this one, if it is not known whether a lost one had it.
    undated: Option<Time>,
}

impl<T: TablesMut> Step<'_, T> {
    /// A lost change can return after a newer one, which is still the last writer's.
    pub(in crate::apply) fn not_superseded(
        &self,
        file: FileId,
        patch: &AttributePatch,
    ) -> AttributePatch {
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

    pub(in crate::apply) fn note_set(&mut self, file: FileId, patch: &AttributePatch) {
        if self.is_fifth() && self.recovery().began != Time::ZERO {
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
    pub(in crate::apply) fn with_last_attributes(
        &mut self,
        entry: &Entry,
        item: Version,
    ) -> Version {
        if !self.is_fifth() || self.recovery().began == Time::ZERO {
            return item;
        }
        let (old, new) = (&entry.attributes, &item.attributes);
        let names = old.xattrs.keys().chain(new.xattrs.keys());
        let changed = names.filter(|name| old.xattrs.get(*name) != new.xattrs.get(*name));
        let patch = AttributePatch {
            mode: Some(new.mode).filter(|it| *it != old.mode),
            modified_ns: Some(new.modified_ns),
            ends_growth: false,
            xattrs: changed.map(|name| (name.clone(), new.xattrs.get(name).cloned())).collect(),
        };
        let mut attributes = old.clone();
        attributes.patch(&self.not_superseded(entry.id, &patch));
        self.note_set(entry.id, &patch);
        if attributes.is_within_limits() { Version { attributes, ..item } } else { item }
    }
}
