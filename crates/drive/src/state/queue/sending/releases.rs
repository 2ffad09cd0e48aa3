//! What the release of a lock waits for.
//!
//! The next holder must find what was saved under the lock, so a release follows every earlier
//! change in its folder. It passes only those that were made before the lock was taken and are
//! held: a reservation can last for weeks.

use rushes_ledger::{Change, Place};

use crate::calls::databases::journal_places;
use crate::state::queue::{Action, Op, Queue, Turn};

impl Queue {
    /// The latest change that the release at `turn` still waits for.
    pub(super) fn undrained(
        &self,
        turn: Turn,
        op: &Op,
        is_stuck: impl Fn(Turn) -> bool,
    ) -> Option<Turn> {
        let since = std::cell::LazyCell::new(|| self.locked_at(op));
        let mut earlier = self.index.within.before(&op.drains?, turn);
        earlier.rfind(|it| !is_stuck(*it) || *it >= *since)
    }

    /// The first turn under the lock that `release` ends. If that is not known, all may have been.
    pub fn locked_at(&self, release: &Op) -> Turn {
        let mut places = release.places();
        let claimed = places.next().and_then(|it| self.claimed_since.get(&it.spot()));
        let since = claimed.into_iter().chain(self.locked_since.get(&release.file)).min();
        // What is renamed, and was not made here, may only be named like a lock, as `yarn.lock` is.
        since.copied().unwrap_or(if places.next().is_some() { Turn::MAX } else { 0 })
    }

    /// What must come first for a lock's sake, or a database's, whatever lies between.
    pub(super) fn earlier_releases(&self, turn: Turn, op: &Op) -> Vec<Turn> {
        match &op.action {
            // The last operation on the file may go by name, and so have passed its requests.
            Action::Request(Change::Lock { .. } | Change::Unlock { .. }) => {
                let mut on_file = self.index.files.before(&op.file, turn);
                Vec::from_iter(on_file.rfind(|it| self.ops[it].is_request()))
            }
            // A journal that is being taken from the hub must never lie beside a later version.
            Action::Put(put) => {
                let journals = journal_places(&put.at).into_iter().flatten();
                let adoption = |it: Place| {
                    self.index
                        .names
                        .before(&it.spot(), turn)
                        .find(|it| self.ops[it].drains.is_some())
                };
                journals.filter_map(adoption).collect()
            }
            _ => Vec::new(),
        }
    }
}
