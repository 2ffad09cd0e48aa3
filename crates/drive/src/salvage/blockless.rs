//! Lost saves whose blocks nobody has for now.
//!
//! They leave the queue, so that they hold nothing up, and are remembered: a machine that is switched
//! off may have the only copy. One that is found returns under a name of its own, so it never
//! follows a later save as the current version.

use std::collections::BTreeSet;
use std::time::Duration;

use rushes_format::FileRef;
use rushes_ledger::{OpId, SaveKind};

use super::remembered::{Deed, Remembered};
use crate::state::queue::{Action, Filling, Turn};
use crate::{Content, Drive, Now};

const SEARCH_DAYS: u64 = 30;
pub(super) const SEARCH_TIME: Duration = Duration::from_secs(SEARCH_DAYS * 24 * 3600);

impl Drive {
    /// Nobody has the blocks of the recovered save at `turn`. The next version takes its place.
    pub(crate) fn give_up_recovering(&mut self, now: Now, turn: Turn) {
        let op = &self.queue.ops[&turn];
        let (Some(lost), Some(way)) = (op.put().cloned(), op.recovers.clone()) else { return };
        let (id, made) = (op.id, Now { wall_ns: op.queued_ns, ..now }.wall());
        let proof = op.proof.clone();
        self.observing(now.wall_ns, vec![lost.at.clone()], |drive| {
            drive.queue.remove(turn);
            let is_next = |it: &Turn| {
                drive.queue.ops[it].put().is_some_and(|put| put.base.version() == Some(id))
            };
            let next = drive.queue.index.names.all(&lost.at.spot()).find(is_next);
            let Some(next) = next else { return };
            drive.queue.rewrite(next, |op| {
                if op.proof.keeps == Some(id) && !op.proof.loaded.contains(&id) {
                    op.proof.keeps = proof.keeps.filter(|it| !proof.loaded.contains(it));
                }
                if let Action::Put(put) = &mut op.action {
                    (put.base, put.is_creation) = (lost.base, lost.is_creation);
                    put.attributes_seen = lost.attributes_seen;
                }
            });
        });
        if self.shown_at(&lost.at.spot()).is_none() && lost.kind == Some(SaveKind::Ordinary) {
            self.miss_name(now, way.clone(), None);
        }
        let saved = Now { wall_ns: lost.filling.attributes.modified_ns, ..now }.wall();
        let text = format!(
            "has lost its save of {saved} with the hub's history: its blocks are neither in the \
             store nor in this office. Every office is being asked, and it comes back if they \
             appear within {SEARCH_DAYS} days"
        );
        self.tell(now, way.path(), text);
        let Filling { content, attributes, .. } = lost.filling;
        let deed =
            Deed::Save { content, attributes, kind: lost.kind.unwrap_or(SaveKind::Ordinary) };
        let (from, base) = (None, None);
        self.salvage.blockless.push(Remembered { id, made, way, deed, proof, from, base });
        self.salvage.blockless.make_room(now.wall());
    }

    /// The saves that were named as lost, and whose blocks are still worth looking for.
    pub fn poll_blockless_saves(&mut self, now: Now) -> Vec<(OpId, FileRef)> {
        let (mut sought, mut expired) = (Vec::new(), BTreeSet::new());
        for (_, Remembered { id, made, deed, .. }) in self.salvage.blockless.all() {
            let is_recent = now.wall().since(made) < SEARCH_TIME;
            match deed {
                Deed::Save { content: Content::Blocks(file), .. } if is_recent => {
                    sought.push((id, file))
                }
                _ => _ = expired.insert(id),
            }
        }
        if !expired.is_empty() {
            self.salvage.blockless.take(&expired);
        }
        sought
    }

    /// All the blocks of these have appeared.
    pub fn handle_blocks_found(&mut self, now: Now, saves: &BTreeSet<OpId>) {
        let mut found = self.salvage.blockless.take(saves);
        // They were queued in order, and given up in any.
        found.changes.sort_by_key(|it| (it.made, it.id.sequence));
        self.recover_saves(now, found);
    }
}
