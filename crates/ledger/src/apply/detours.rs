//! A writer whose saves have gone to a stand-in, and who then hears where its folder is, goes on in
//! the file that has moved. It has missed nothing there by that.

use serde::{Deserialize, Serialize};

use super::{Op, Step};
use crate::rows::{Rows, RowsMut};
use crate::{Base, Change, OpId, Place, Put, Rules, TablesMut, keys};

#[derive(Serialize, Deserialize)]
struct Detour {
    /// That of the first save to go to the stand-in.
    base: Base,
    last: OpId,
}

/// Beside the folder's former places, so that a purge erases it with them.
fn key(op: &Op, at: &Place) -> Vec<u8> {
    let (folder, machine) = (keys::former_places(at.folder), op.caller.author.machine);
    [&folder[..], b"d", &machine.0.to_be_bytes(), &at.key().0].concat()
}

impl<T: TablesMut> Step<'_, T> {
    /// `sent` has committed as `judged`.
    pub(super) fn note_detour(&mut self, op: &Op, sent: &Change, judged: &Change) {
        if let (Change::Put(sent), Change::Put(judged)) = (sent, judged)
            && self.rules >= Rules::Ninth
            && sent.at != judged.at
        {
            let base = self.base_before_detour(op, sent).unwrap_or(sent.base);
            let key = key(op, &sent.at);
            self.tables.put_row(&key, &Detour { base, last: op.id });
        }
    }

    pub(super) fn as_back_from_detour(&self, op: &Op, change: &Change) -> Option<Change> {
        let Change::Put(put) = change else { return None };
        Some(Put { base: self.base_before_detour(op, put)?, ..(**put).clone() }.into())
    }

    fn base_before_detour(&self, op: &Op, put: &Put) -> Option<Base> {
        let base = put.base.version()?;
        let key = key(op, &put.at);
        self.tables.row::<Detour>(&key).filter(|it| it.last == base).map(|it| it.base)
    }
}
