//! A guess at the rows that a command will read. A wrong guess costs only time.

use super::waiting::places;
use crate::access::Caller;
use crate::forgetting::verdicts::verdict_of;
use crate::tree::Tree;
use crate::{Change, Command, Tables, keys};

/// Reads most of what applying `command` will, for tables that have a cache to warm.
pub fn read_ahead(tables: &impl Tables, command: &Command) {
    let Command::Submit { actor, submissions } = command else { return };
    let _ = Caller::identify(tables, actor);
    for operation in submissions.iter().map(|submission| &submission.operation) {
        verdict_of(tables, actor.machine, operation.id);
        for place in places(&operation.change) {
            tables.lineage(place.folder);
            if let Some(folder) = tables.stored(place.folder) {
                tables.get(&keys::tally(folder.entry.parent, place.folder));
            }
            if tables.get(&keys::child(place.folder, &place.name)).is_some() {
                tables.get(&keys::backup(place.folder, &place.name));
            }
        }
        if let Change::Put(put) = &operation.change {
            tables.get(&keys::file(put.new_file));
            for version in put.base.version().into_iter().chain([operation.id]) {
                tables.get(&keys::owners(version));
            }
        }
    }
}
