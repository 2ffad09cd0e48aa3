//! Equal new files are each their author's work: whoever keeps theirs still has it at the end, whatever
//! the others did with their own.
//!
//! The hub makes one file of them. Someone who may have seen that can change it as any colleague's
//! file, and then the keeper must have been told, unless it has only moved.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::MachineId;
use rushes_ledger::{Notice, OpId, VersionKind};

use super::require;
use crate::editing::HubFile;
use crate::editing::hub::user_of;

/// Everyone who makes a file in one round gives it that round's name and content.
pub fn path_of(round: u32) -> String {
    format!("/steady/{round}-")
}

pub fn mark_of(round: u32) -> u32 {
    u32::MAX - round
}

#[derive(Default)]
pub struct Twins {
    /// The round, the version, and the path at which its author means to keep it.
    kept: Vec<(MachineId, u32, OpId, String)>,
    /// What the hub had decided when each author had finished deleting, renaming or replacing theirs.
    /// `None` until then.
    changes: BTreeMap<(u32, OpId), Option<BTreeSet<OpId>>>,
    told: BTreeSet<(String, String)>,
}

impl Twins {
    pub fn note_kept(&mut self, by: MachineId, round: u32, version: OpId, path: String) {
        self.kept.push((by, round, version, path));
    }

    pub fn note_change(&mut self, round: u32, version: OpId, decided: Option<BTreeSet<OpId>>) {
        self.changes.insert((round, version), decided);
    }

    pub fn note_notices(&mut self, notices: &[Notice]) {
        self.told.extend(notices.iter().map(|it| (it.user.clone(), it.path.to_string())));
    }

    pub fn check(&self, files: &[HubFile]) -> Result<(), String> {
        for (author, round, version, path) in &self.kept {
            let content = Some(vec![mark_of(*round); 2]);
            let mut homes = files.iter().filter(|file| {
                let mut sides =
                    file.history.iter().filter(|it| matches!(it.0.kind, VersionKind::Side(_)));
                file.is_live && (file.content == content || sides.any(|it| it.1 == content))
            });
            let is_told = self.told.iter().any(|(user, about)| {
                *user == user_of(*author) && about.starts_with(&path_of(*round))
            });
            let may_be_seen = self.changes.iter().any(|((of, changed), decided)| {
                let has_both = |it: &BTreeSet<OpId>| it.contains(changed) && it.contains(version);
                of == round && decided.as_ref().is_none_or(has_both)
            });
            // The hub refuses to rename a file in conflict, and says so.
            let may_be_elsewhere = may_be_seen || (is_told && *path != path_of(*round));
            require!(
                homes.any(|it| it.path == *path || may_be_elsewhere) || (may_be_seen && is_told),
                "workstation {} kept its file at {path}, and that has gone",
                author.0
            );
        }
        Ok(())
    }
}
