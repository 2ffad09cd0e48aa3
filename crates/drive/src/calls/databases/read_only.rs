//! SQLite reads a WAL database only if `-wal` and `-shm` are beside it, or can be made there. Versions
//! and snapshots take no files, so a connection is shown empty ones.

use rushes_ledger::{Attributes, Name, OpId, Place};

use super::stem_of;
use crate::state::read_only::{ReadOnlyFile, VERSIONS_FOLDER, node_named};
use crate::{Content, Drive, NodeId, Saved, Stat};

const SUFFIXES: [&[u8]; 2] = [b"-wal", b"-shm"];

impl Drive {
    /// The file in a read-only folder whose connections would want this name.
    pub fn read_only_stem(&self, folder: NodeId, name: &Name) -> Option<NodeId> {
        let folder = self.nodes.file(folder).filter(|it| self.mirror.read_only.has_folder(*it))?;
        Some(self.stat_at(&stem_of(&Place { folder, name: name.clone() }, &SUFFIXES)?)?.node)
    }

    /// What to show them at that name. Every database shares it, and no listing has it.
    pub fn blank_log(&mut self, name: &Name) -> Option<Stat> {
        let suffix = SUFFIXES.into_iter().find(|it| name.as_bytes().ends_with(it))?;
        let node = node_named(VERSIONS_FOLDER, suffix);
        let file = ReadOnlyFile {
            place: Place { folder: VERSIONS_FOLDER, name: Name::new(suffix).ok()? },
            saved: Saved { version: OpId::NONE, content: Content::Empty },
            attributes: Attributes { mode: 0o444, ..Attributes::default() },
            side_of: None,
            stands_in_for: None,
            version: None,
        };
        self.mirror.read_only.by_node.insert(node, file);
        self.read_only_stat(node)
    }
}
