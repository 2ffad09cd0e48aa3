//! Queue format 4 noted a save that was set aside in the row of the file that is kept for it.

use std::io;

use rushes_format::codec;
use rushes_ledger::Place;
use rushes_rows::row_key;
use serde::Deserialize;

use crate::state::queue::{Missing, Turn};
use crate::{Drive, StoredRows};

#[derive(Deserialize)]
struct Kept {
    /// The names that have lacked the save, each since a turn.
    #[serde(default)]
    missing_at: Vec<(Place, Turn)>,
}

impl Drive {
    pub(super) fn convert_missing_saves(&mut self, disk: &dyn StoredRows) -> io::Result<()> {
        let local = self.queue.ops.iter().filter(|(_, op)| op.is_local());
        let local = local.filter_map(|(turn, op)| Some((*turn, op.file, op.filling()?.2.node)));
        for (turn, own, node) in Vec::from_iter(local) {
            let Some(row) = disk.get(&row_key(b'Q', &turn))? else { continue };
            let Kept { missing_at } = codec::decode(&row).map_err(io::Error::other)?;
            if let Some(((_, since), (at, _))) = missing_at.first().zip(missing_at.last()) {
                self.queue.missing.insert(node, Missing::new(*since, own, at.spot()));
                // Writing the row again drops the old field.
                self.queue.ops.edit(&turn);
            }
        }
        Ok(())
    }
}
