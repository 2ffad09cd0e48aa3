//! A new file at the path of one that its author removed is judged by what they knew of that one.
//!
//! Otherwise a program that saves in two slow steps, or by replacing a folder, would put a
//! colleague's version in the trash without anyone having seen it. A colleague's save that
//! comes afterwards belongs to the path as well, and must not follow the old file into a backup.

use super::{Op, Step, Stop};
use crate::limits::MAX_SUCCESSORS;
use crate::rows::{Rows, RowsMut};
use crate::tree::{Node, Tree};
use crate::{
    Access, ConflictReason, Content, FileId, Hold, Place, Predecessor, Save, SaveKind, TablesMut,
    Verdict, Version, VersionKind, keys,
};

impl<T: TablesMut> Step<'_, T> {
    /// The predecessor's content, if another workstation has changed that since the base and
    /// `successor` would bury it. What a workstation did to its own saves is its own affair.
    pub(super) fn unseen_content(
        &mut self,
        op: &Op,
        predecessor: Predecessor,
        successor: &Content,
    ) -> Option<Version> {
        let node = self.tables.target(predecessor.file)?;
        let is_visible = op.caller.may(Access::Viewer, self.project(&node.entry));
        if !is_visible || node.entry.is_folder() || node.entry.content == *successor {
            return None;
        }
        let is_unseen = (self.tables.history_backwards(&node))
            .filter(|item| item.kind.took_effect() && item.content.is_some())
            .take_while(|item| item.op != predecessor.base)
            .any(|item| item.author.machine != op.caller.author.machine);
        self.brought_back(&node).filter(|_| is_unseen)
    }

    /// The file's last content, as a history item that still names its author and operation.
    pub(super) fn brought_back(&self, node: &Node) -> Option<Version> {
        let last = self.tables.version(node.entry.id, node.entry.version)?;
        Some(Version { kind: VersionKind::Restored(last.number), ..last })
    }

    /// What was last shown at `place`, if that was another file than `earlier`. A conflict that brought
    /// back the earlier file's content there would take the name back in time.
    pub(super) fn shown_since(
        &mut self,
        op: &Op,
        earlier: FileId,
        place: &Place,
    ) -> Option<Version> {
        let last =
            self.tables.target(self.tables.row(&keys::departed(place.folder, &place.name))?)?;
        let is_visible = op.caller.may(Access::Viewer, self.project(&last.entry));
        self.brought_back(&last).filter(|_| is_visible && last.entry.id != earlier)
    }

    pub(super) fn note_successor(&mut self, predecessor: Predecessor, successor: FileId) {
        if let Some(old) = self.tables.target(predecessor.file) {
            self.tables.put_row(&keys::successor(old.entry.id), &successor);
        }
    }

    /// The file that has taken `old`'s place where the save's program opened it.
    pub(super) fn successor_for(&mut self, save: &Save, old: &Node) -> Option<Node> {
        let place = save.opened_at.as_ref().unwrap_or(&save.place);
        let has_stayed = old.is_live() && old.entry.place() == *place;
        if has_stayed || save.kind != SaveKind::Ordinary {
            return None;
        }
        let mut file = old.entry.id;
        for _ in 0..MAX_SUCCESSORS {
            let next = self.tables.target(self.tables.row(&keys::successor(file))?)?;
            if next.is_live() && !next.entry.is_folder() && self.is_at(&next, place) {
                return Some(next);
            }
            file = next.entry.id;
        }
        None
    }

    pub(super) fn succeed(
        &mut self,
        op: &Op,
        file: FileId,
        predecessor: Predecessor,
    ) -> Result<Verdict, Stop> {
        let old = self.live(op.caller, file, Access::Editor)?;
        let (file, reason) = (old.entry.id, ConflictReason::OutdatedBase);
        let unseen = self.unseen_content(op, predecessor, &old.entry.content);
        let Some(unseen) = unseen.filter(|_| !old.entry.is_folder()) else {
            self.note_successor(predecessor, file);
            return Ok(Verdict::Committed { file });
        };
        self.require_unreserved_file(op.caller, &old.entry).map_err(Hold::Reserved)?;
        self.require_room_for_side(op, &old, None)?;
        self.note_successor(predecessor, file);
        // No version is made while a conflict is open.
        let Some(own) = self.brought_back(&old).filter(|_| !old.entry.is_conflicted()) else {
            return Ok(self.add_side(op, &old, None, unseen, reason));
        };
        let mut node = old.clone();
        self.add_version(&mut node, unseen);
        self.store(Some(&old), &node);
        Ok(self.add_side(op, &node, None, own, reason))
    }
}
