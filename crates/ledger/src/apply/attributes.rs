//! Modes, times and extended attributes. They make no version, and the last writer wins.

use super::{Op, Step, Stop, invalid};
use crate::rows::RowsMut;
use crate::tree::{Stored, Tree};
use crate::{
    Access, AttributePatch, Attributes, FileId, Hold, OpId, Refusal, Seen, TablesMut, Verdict,
    Version, keys,
};

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn set_attributes(
        &mut self,
        op: &Op,
        of: &Seen,
        patch: &AttributePatch,
    ) -> Result<Verdict, Stop> {
        // A drive may have folded other changes into an ending.
        if patch.ends_growth
            && self.rules >= crate::Rules::Eighth
            && self.close_version(op, of)
            && *patch == AttributePatch::ending()
        {
            return Ok(Verdict::Done);
        }
        let site = self.site(of.at.folder)?;
        op.caller.require(Access::Viewer, site.file_project())?;
        let stays_private =
            |it: &Stored| self.would_expose(site.file_project(), self.tables.project_of_stored(it));
        let moved = || Some(self.last_at(&site, &of.at)?.file).filter(|it| !stays_private(it));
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
        if self.rules >= crate::Rules::Eighth && crate::Links::is_set_by(patch) {
            return Err(Refusal::Forbidden.into());
        }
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
                if patch.ends_growth && seen == Some(entry.made_by) {
                    entry.end_growth();
                }
            }
        }
        self.note_set(stored.entry.id, patch);
        self.tables.put_row(&keys::history(stored.entry.id, number), &item);
        self.store(Some(old), &stored);
        Ok(Verdict::Committed { file: stored.entry.id })
    }
}

/// A save of a file that its author saw with the attributes `seen`, and that has `now`.
pub(super) fn with_changes_since(item: Version, seen: &Attributes, now: &Attributes) -> Version {
    let mut attributes = item.attributes.clone();
    attributes.take_changes(seen, now);
    if attributes.is_within_limits() { Version { attributes, ..item } } else { item }
}
