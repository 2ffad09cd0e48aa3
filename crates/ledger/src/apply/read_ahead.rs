//! A guess at the rows that a command will read. A wrong guess costs only time.

use super::waiting::places;
use crate::access::Caller;
use crate::tree::Tree;
use crate::{Command, Tables, keys};

/// Reads most of what applying `command` will, for tables that have a cache to warm.
pub fn read_ahead(tables: &impl Tables, command: &Command) {
    let Command::Submit { actor, submissions } = command else { return };
    let _ = Caller::identify(tables, actor);
    for operation in submissions.iter().map(|submission| &submission.operation) {
        tables.get(&keys::verdict(actor.machine, operation.id));
        for place in places(&operation.change) {
            tables.lineage(place.folder);
            tables.stored(place.folder);
            tables.get(&keys::child(place.folder, &place.name));
        }
    }
}
