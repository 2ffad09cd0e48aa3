//! A guess at the rows that a command will read. A wrong guess costs only time.

use super::waiting::subjects;
use crate::access::Caller;
use crate::tree::Tree;
use crate::{Command, Tables, keys};

/// Reads most of what applying `command` will, for tables that have a cache to warm.
pub fn read_ahead(tables: &impl Tables, command: &Command) {
    let Command::Submit { actor, submissions } = command else { return };
    let _ = Caller::identify(tables, actor);
    for operation in submissions.iter().map(|submission| &submission.operation) {
        tables.get(&keys::verdict(actor.machine, operation.id));
        for (file, place) in subjects(&operation.change) {
            match (tables.node(file), place) {
                (Some(node), _) => drop(tables.lineage(node.entry.parent)),
                (None, Some(place)) => {
                    tables.node(place.folder);
                    tables.get(&keys::child(place.folder, &place.name));
                }
                (None, None) => {}
            }
        }
    }
}
