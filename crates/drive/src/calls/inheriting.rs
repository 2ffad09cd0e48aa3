//! For a mount that carries on with the files that programs opened under an earlier process.

use rushes_ledger::Name;

use crate::state::nodes::is_spare;
use crate::state::spot_of;
use crate::{Drive, NodeId, Now, Stat};

impl Drive {
    /// What shows as a node of that process, or else what is at the name that it had. This goes by
    /// what is on the disk, and never waits.
    pub fn inherited(&self, node: NodeId, place: Option<&(NodeId, Name)>) -> Option<Stat> {
        // Each process numbers its spares afresh.
        let own = self.shown_as(node).filter(|_| !is_spare(node));
        let own = own.map(|shown| Stat { node, ..self.stat_of(shown) });
        own.or_else(|| self.read_only_stat(node)).or_else(|| {
            let (folder, name) = place?;
            self.stat_at(&spot_of(self.nodes.file(*folder)?, name))
        })
    }

    pub fn tell_of_lost_lock(&mut self, now: Now, node: NodeId) {
        let Some(shown) = self.shown_as(node) else { return };
        let text = "could not be locked again after the mount had restarted, so the program that held \
                    its lock gets errors until it opens the file again";
        self.tell(now, self.path_to(&shown.place), text);
    }
}
