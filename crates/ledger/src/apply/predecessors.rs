//! A new file at the path of one that its author removed is judged by what they knew of that one.
//!
//! Otherwise a program that saves in two slow steps, or by replacing a folder, would put a
//! colleague's version in the trash without anyone having seen it.

use super::{Op, Step, Stop};
use crate::tree::{Node, Tree};
use crate::{
    Access, ConflictReason, Content, FileId, Hold, Predecessor, TablesMut, Verdict, Version,
    VersionKind,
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
            return Ok(Verdict::Committed { file });
        };
        self.require_unreserved_file(op.caller, &old.entry).map_err(Hold::Reserved)?;
        self.require_room_for_side(op, &old, None)?;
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
