//! The changes made here that the hub has not decided, in the order in which they were made.
//!
//! The queue is also the overlay on the hub's entries: what a name shows here is found through
//! its last operations, so queueing, cancelling or deciding one costs the same however many wait.
//! A crash loses no change, only requests, receipts and timers.

mod awaited;
mod backups;
mod index;
mod lost;
mod markers;
mod missing;
mod op;
mod parting;
mod sending;
mod taking_back;
mod uploads;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use awaited::Awaited;
use index::{Index, Indexes};
use lost::Lost;
use rushes_ledger::{FileId, OpId, Place, Spot};
use rushes_rows::Table;
use uploads::Uploads;

use super::tracked::Tracked;
use crate::{Content, NodeId, ProcessId};

pub(crate) use lost::LostName;
pub(crate) use markers::{Marked, Marker};
pub(crate) use missing::Missing;
pub(crate) use op::{Action, Filling, Op, Progress, Put};
pub(crate) use parting::CarriedProgress;

/// An operation's place in the order.
pub(crate) type Turn = u64;

#[derive(Default)]
pub(crate) struct Queue {
    pub ops: Table<b'Q', Turn, Box<Op>>,
    /// Steps that were taken back, each with the name whose next change will say so.
    pub taken_back: Table<b'T', OpId, Spot>,
    /// The versions that those had removed unloaded, and by which Unix users.
    pub removers: Table<b'R', OpId, (Spot, Vec<u32>)>,
    by_name: taking_back::ByName,
    /// Requests that the hub may yet get, each with its file.
    pub unanswered: Table<b'7', OpId, FileId>,
    /// By the node of the file that is kept for each.
    pub missing: Table<b'M', NodeId, Missing>,
    pub index: Indexes,
    pub uploads: Uploads,
    pub next_turn: Turn,
    turns: BTreeMap<OpId, Turn>,
    /// Operations that may have become ready to send.
    candidates: BTreeSet<Turn>,
    /// For each operation, those found to be waiting for it.
    waiters: Index<Turn>,
    waiting_markers: BTreeSet<Turn>,
    timers: BTreeSet<(Duration, Turn)>,
    pub held: BTreeSet<Turn>,
    pub requests: BTreeSet<Turn>,
    /// The first turn under each exclusive lock, until the hub has had its release.
    pub locked_since: BTreeMap<FileId, Turn>,
    /// The same for each lock's name that was made or removed here. A restart does not end those.
    pub claimed_since: Table<b'L', Spot, Turn>,
    /// How many of those outlasted their last clearing.
    pub claims_kept: usize,
    /// The leases that stand in for queued lock files.
    pub stand_ins: Table<b'I', FileId, Place>,
    pub lost: Lost,
    /// The processes that are being followed, by the first steps of their saves.
    pub savers: Tracked<OpId, ProcessId>,
    pub awaited: Awaited,
    /// Moves of folders to other projects that a release before the first has queued.
    pub early_crossings: BTreeSet<OpId>,
}

impl Queue {
    pub fn rebuild(&mut self) {
        // Rewriting one stores it. Nobody awaits it now, and its old answer would pass for news.
        let requests = self.ops.iter().filter(|(_, op)| op.is_request()).map(|(turn, _)| *turn);
        Vec::from_iter(requests).iter().for_each(|turn| _ = self.ops.remove(turn));
        self.index_taken_back();
        let turns: Vec<_> = self.ops.keys().copied().collect();
        self.next_turn = turns.last().map_or(0, |last| last + 1);
        turns.into_iter().for_each(|turn| self.admit(turn));
        // The turns of decided operations are about to be used again.
        let ahead = self.claimed_since.iter().filter(|(_, since)| **since > self.next_turn);
        for spot in Vec::from_iter(ahead.map(|(spot, _)| spot.clone())) {
            self.claimed_since.insert(spot, self.next_turn);
        }
    }

    pub fn push(&mut self, mut op: Op) {
        self.add_taken_back(&mut op);
        if op.is_request() {
            self.overtake_unanswered(&mut op);
        }
        if op.taken().is_some() {
            self.retry_held(|hold| *hold == rushes_ledger::Hold::Purged);
        }
        if let Some(put) = op.put().filter(|put| put.filling.content.size() > 0) {
            self.unmark(&put.at.spot());
        }
        let turn = self.next_turn;
        self.next_turn += 1;
        self.insert(turn, Box::new(op));
    }

    pub fn remove(&mut self, turn: Turn) -> Option<Box<Op>> {
        let op = self.ops.remove(&turn)?;
        self.index.set(turn, &op, false);
        self.turns.remove(&op.id);
        self.candidates.remove(&turn);
        self.waiting_markers.remove(&turn);
        self.held.remove(&turn);
        self.requests.remove(&turn);
        for time in op.progress.not_before.into_iter().chain(op.progress.backups_due) {
            self.timers.remove(&(time, turn));
        }
        if let Some(content) = op.content() {
            self.uploads.let_go(content);
        }
        self.wake_waiters(turn);
        Some(op)
    }

    /// Changes an operation in any way, keeping its turn.
    pub fn rewrite(&mut self, turn: Turn, change: impl FnOnce(&mut Op)) {
        if let Some(mut op) = self.remove(turn) {
            change(&mut op);
            self.insert(turn, op);
        }
    }

    pub fn turn_of(&self, id: OpId) -> Option<Turn> {
        self.turns.get(&id).copied()
    }

    pub fn last_of(&self, file: FileId) -> Option<(Turn, &Op)> {
        self.index.files.last(&file).map(|turn| (turn, &*self.ops[&turn]))
    }

    /// The last operation to fill or empty a name.
    pub fn last_at(&self, spot: &Spot) -> Option<Turn> {
        self.index.names.all(spot).rev().find(|turn| self.ops[turn].is_shown())
    }

    /// The turn of the operation that creates `folder`.
    pub fn making(&self, folder: FileId) -> Option<Turn> {
        let mut placements = self.index.placements.all(&folder);
        placements.find(|turn| matches!(self.ops[turn].action, Action::MakeFolder { .. }))
    }

    pub fn follow_alias(&mut self, from: FileId, into: FileId) {
        let local = self.local_files_in(from);
        let turns: BTreeSet<_> = self.index.under.all(&from).chain(local).collect();
        for turn in turns {
            self.rewrite(turn, |op| op.follow_alias(from, into));
        }
        let merged = self.missing.iter().filter(|(_, it)| it.at.folder == from);
        for kept in Vec::from_iter(merged.map(|(kept, _)| *kept)) {
            self.missing.edit(&kept).into_iter().for_each(|it| it.at.folder = into);
        }
        let merged = self.stand_ins.iter().filter(|(_, at)| at.folder == from);
        for lease in Vec::from_iter(merged.map(|(lease, _)| *lease)) {
            self.stand_ins.edit(&lease).into_iter().for_each(|at| at.folder = into);
        }
        self.lost.follow_alias(from, into);
    }

    pub fn local_files_in(&self, folder: FileId) -> Vec<Turn> {
        self.index.local.all(&folder).collect()
    }

    pub fn insert(&mut self, turn: Turn, op: Box<Op>) {
        if op.is_request() {
            self.ops.insert_volatile(turn, op);
        } else {
            self.ops.insert(turn, op);
        }
        self.admit(turn);
    }

    fn admit(&mut self, turn: Turn) {
        let op = &self.ops[&turn];
        self.index.set(turn, op, true);
        self.turns.insert(op.id, turn);
        if let Some(content) = op.content() {
            self.uploads.hold(content);
            // New bytes move at once, whatever their save waits for. Blocks that exist already
            // need only a receipt, which can wait until the save is sure to be sent. Those of
            // recovered saves may be gone, and finding that out takes too long to do in turn.
            let is_sent = op.put().is_some_and(|put| put.kind.is_some());
            if is_sent && (matches!(content, Content::Staged { .. }) || op.recovers.is_some()) {
                self.uploads.start(content);
            }
        }
        if op.is_request() {
            self.requests.insert(turn);
        }
        if op.progress.hold.is_some() {
            self.held.insert(turn);
        }
        if let Some(time) = op.progress.not_before {
            self.timers.insert((time, turn));
        } else if !op.is_local() {
            self.candidates.insert(turn);
        }
    }

    fn wake_waiters(&mut self, turn: Turn) {
        for waiter in self.waiters.all(&turn).collect::<Vec<_>>() {
            self.waiters.set(turn, waiter, false);
            self.candidates.insert(waiter);
        }
    }
}
