//! Sends a backup in one batch with the save that made it, so that the hub shows both in one step.
//!
//! The backup is moved behind the save, and so waits for it like any later operation. The save
//! waits only for the backup's receipt, and not for long: old content may be out of reach.

use std::time::Duration;

use rushes_ledger::Spot;

use super::{Op, Queue, Turn};

const MAX_WAIT_FOR_RECEIPTS: Duration = Duration::from_secs(2);

impl Queue {
    /// Queues a save, and behind it the backups that have been waiting for one at its name.
    pub fn push_save(&mut self, save: Op) {
        let mut moving =
            save.filling().map_or(Vec::new(), |(at, ..)| self.awaiting_save(&at.spot()));
        self.push(save);
        while let Some(turn) = moving.pop() {
            // Programs that keep several backups shift each along: the backup has one of its own.
            let older = self.backups_behind(turn);
            self.hasten(turn);
            if self.can_move(turn)
                && let Some(backup) = self.remove(turn)
            {
                moving.extend(older);
                self.push(*backup);
            }
        }
    }

    /// The writer has gone without saving.
    pub fn stop_awaiting_save(&mut self, spot: &Spot) {
        self.awaiting_save(spot).into_iter().for_each(|turn| self.hasten(turn));
    }

    fn awaiting_save(&self, spot: &Spot) -> Vec<Turn> {
        let is_waiting = |op: &Op| op.progress.never_sent && op.progress.not_before.is_some();
        self.index.backups.all(spot).filter(|turn| is_waiting(&self.ops[turn])).collect()
    }

    /// Nothing later depends on its place in the order.
    fn can_move(&self, turn: Turn) -> bool {
        let op = &self.ops[&turn];
        op.progress.never_sent
            && op.places().all(|place| self.index.names.last(&place.spot()) == Some(turn))
    }

    /// The backups that directly follow the save at `turn`.
    fn backups_behind(&self, turn: Turn) -> Vec<Turn> {
        let Some(spot) = self.ops[&turn].put().map(|put| put.at.spot()) else { return Vec::new() };
        let follows = |it: &Turn| self.index.names.before(&spot, *it).next_back() == Some(turn);
        self.index.backups.all(&spot).filter(follows).collect()
    }

    /// Whether the save at `turn`, which is otherwise ready, waits for a backup's receipt.
    pub(super) fn awaits_backups(&mut self, turn: Turn, now: Duration) -> bool {
        let (mut backups, mut is_waiting) = (self.backups_behind(turn), false);
        while let Some(backup) = backups.pop() {
            backups.extend(self.backups_behind(backup));
            if let Some(content) = self.ops[&backup].content() {
                is_waiting |= self.uploads.evidence(content, turn, now).is_none();
            }
        }
        let Some(op) = self.ops.edit_volatile(&turn).filter(|_| is_waiting) else { return false };
        let due = *op.progress.backups_due.get_or_insert(now + MAX_WAIT_FOR_RECEIPTS);
        self.timers.extend((now < due).then_some((due, turn)));
        now < due
    }
}
