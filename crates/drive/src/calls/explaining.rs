//! Reasons for the refusals that programs often expect, and go round. They are listed, and raise no popup.

use rushes_ledger::{FileId, Name, Place};

use crate::view::same_spelling;
use crate::{Drive, NodeId, Now, Stop};

impl Drive {
    /// A change to `node`, or to `name` in that folder, has been refused. With no `reason`, it is
    /// listed only if the name is read-only or is taken in another spelling.
    pub fn note_refusal(
        &mut self,
        now: Now,
        node: NodeId,
        name: Option<&Name>,
        reason: Option<&str>,
    ) {
        let Ok(stat) = self.stat(now, node) else { return };
        let (folder, name) = name.map_or((stat.parent, &stat.name), |name| (node, name));
        let folder = self.file_id(folder).unwrap_or(FileId::ROOT);
        let place = Place { folder, name: name.clone() };
        let own_reason = match self.check_not_read_only(node).and(self.changeable_occupant(&place))
        {
            Err(Stop::Refused(refusal)) => Some(refusal.reason.into_owned()),
            Ok(Some(taken)) if !same_spelling(&taken.place.name, name) => {
                Some(format!("its name is taken by {}, in another spelling", taken.place.name))
            }
            _ => None,
        };
        let path = self.path_to(&place);
        if let Some(reason) = reason.or(own_reason.as_deref()) {
            self.list_refusal(now, path, reason);
        }
    }

    /// The change to `name` that was refused for `reason` has been made in another way.
    pub fn note_way_round(&mut self, folder: NodeId, name: Name, reason: &str) {
        let folder = self.file_id(folder).unwrap_or(FileId::ROOT);
        self.unlist_refusal(&self.path_to(&Place { folder, name }), reason);
    }
}
