//! Locks that programs hold and the hub does not know of. They are asked for as soon as they can be.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_ledger::{FileId, LockMode, OpId, Outcome, Verdict};

pub(super) use crate::OwedBecause as Cause;
use crate::state::tracked::Tracked;
use crate::{Drive, NodeId, Now, ProcessId};

/// Each waits for its file's own saves, and then for the hub's answer.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const WITHHELD_RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Owed {
    pub nodes: Tracked<NodeId, Debt>,
    /// The leases of theirs that the hub has lost, each with when it may next be asked for.
    pub lost: BTreeMap<FileId, Duration>,
    pub due: Option<Duration>,
    /// The makings of the lock files that the hub has lost.
    pub remade: BTreeSet<OpId>,
}

#[derive(Clone)]
pub(super) struct Debt {
    /// Who opened the handles that hold it exclusively.
    takers: Vec<ProcessId>,
    cause: Cause,
    /// It was last asked for on this version, which its unsaved draft is to replace. That passes no
    /// colleague's lock, so after a refusal it is asked for again with the save.
    beneath: Option<OpId>,
    is_refused: bool,
}

impl Owed {
    pub fn add(&mut self, node: NodeId, cause: Cause, takers: &[ProcessId]) {
        self.nodes.insert(
            node,
            Debt { takers: takers.to_vec(), cause, beneath: None, is_refused: false },
        );
        self.due = Some(Duration::ZERO);
    }

    pub fn remove(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }

    pub fn share(&mut self, node: NodeId) {
        self.nodes.entry(node).and_modify(|it| it.takers.clear());
    }

    pub fn takers(&self) -> impl Iterator<Item = &ProcessId> {
        self.nodes.values().flat_map(|it| &it.takers)
    }

    pub fn cause(&self, node: NodeId) -> Option<Cause> {
        self.nodes.get(&node).map(|it| it.cause)
    }

    pub fn is_renamed(&self, node: NodeId) -> bool {
        self.cause(node) == Some(Cause::Renamed)
    }
}

impl super::Locks {
    pub(crate) fn note_reclaim(&mut self, making: OpId) {
        self.owed.remade.insert(making);
    }

    pub(super) fn is_reclaiming(&self, file: FileId) -> bool {
        self.owed.lost.contains_key(&file)
            && self.holders(file).any(|it| self.owed.cause(it).is_some())
    }

    /// Returns whether the hub is withholding a lock that it has lost. Its holder must not give up on that.
    pub(super) fn note_reclaims_outcome(
        &mut self,
        now: Now,
        file: FileId,
        outcome: Option<&Outcome>,
    ) -> bool {
        let is_withheld = matches!(outcome, Some(Outcome::Held(_))) && self.is_reclaiming(file);
        if is_withheld {
            self.owed.lost.insert(file, now.steady + WITHHELD_RETRY_INTERVAL);
        } else if let Some(Outcome::Decided { verdict: Verdict::Refused(_), .. }) = outcome {
            self.owed.lost.remove(&file);
        }
        is_withheld
    }
}

impl Drive {
    /// The node is now `file`. It keeps its old lock too, which may be that of a name in mid-save.
    pub(crate) fn carry_lock(&mut self, node: NodeId, file: FileId) {
        let held = self.locks.files_of(node).into_iter().find(|it| self.locks.is_held(*it));
        let Some(old) = held.filter(|it| *it != file && !self.locks.lingering.contains_key(&node))
        else {
            return;
        };
        self.locks.owed.add(node, Cause::Renamed, &self.locks.files[&old].takers);
        // Whoever has locked the file that was replaced may let go next.
        if self.locks.is_held(file) {
            self.locks.bind(node, file);
        }
    }

    /// A colleague has changed the file, perhaps by renaming a locked one over it.
    pub(crate) fn doubt_lock(&mut self, file: FileId) {
        if self.locks.files.contains_key(&file) {
            let drawn = self.new_op_id();
            self.locks.files.entry(file).and_modify(|it| it.overtaken = Some(drawn));
        }
    }

    /// Call it before each batch too, so that a renamed file and its lock reach the hub together.
    pub(crate) fn ask_for_owed_locks(&mut self, now: Now) {
        if self.online {
            self.end_stand_ins(now);
            for (node, debt) in BTreeMap::clone(&self.locks.owed.nodes) {
                if self.settle_debt(now, node, debt) {
                    self.locks.owed.remove(node);
                }
            }
        }
        if self.locks.owed.is_empty() {
            self.locks.owed.lost.clear();
        }
        let is_waiting = self.online && !self.locks.owed.nodes.is_empty();
        self.locks.owed.due = is_waiting.then(|| now.steady + RETRY_INTERVAL);
    }

    /// Returns whether it is over.
    fn settle_debt(&mut self, now: Now, node: NodeId, debt: Debt) -> bool {
        let Debt { takers, cause, beneath, is_refused: was_refused } = debt;
        let asked = self.locks.holders.last_of(node);
        let is_refused = self.take_refusal(node).is_some();
        // Nobody else can lock a file that has gone, or that stays here.
        let Some(shown) = self.shown_as(node).filter(|it| !it.is_local) else {
            self.leave_names(now, node, None);
            return true;
        };
        let ids = [shown.file, shown.place.spot().lock_id()];
        if ids.iter().any(|it| self.locks.owed.lost.get(it).is_some_and(|at| now.steady < *at)) {
            return false;
        } else if is_refused && ids.map(Some).contains(&asked) {
            if cause != Cause::Lost {
                let text = "is locked on this workstation only: a colleague had locked or saved it \
                            by the time that the hub could be asked";
                self.tell(now, self.path_to(&shown.place), text);
            }
            self.locks.owed.nodes.entry(node).and_modify(|it| it.is_refused = true);
            return beneath.is_none();
        } else if was_refused && beneath == shown.version() {
            return false;
        }
        let is_unsaved = self.drafts.of(node).any(|(_, it)| it.live.is_refill && it.dirty);
        let is_asking = self.locks.files.get(&shown.file).is_some_and(|it| it.asking.is_some());
        if let Some(debt) = self.locks.owed.nodes.get_mut_untracked(&node).filter(|_| !is_asking) {
            debt.beneath = shown.version().filter(|_| cause == Cause::Renamed && is_unsaved);
            debt.is_refused = false;
        }
        // The rename may be half of a save, which a lock would hurry.
        let last = self.queue.last_at(&shown.place.spot()).map(|turn| &self.queue.ops[&turn]);
        if cause == Cause::Renamed && last.is_some_and(|it| it.progress.not_before.is_some()) {
            return false;
        }
        let is_exclusive = self.locks.exclusive.contains_key(&node);
        let mode = if is_exclusive { LockMode::Exclusive } else { LockMode::Shared };
        let is_held = self.lock_on_hub(now, &shown, mode).is_ok() && self.locks.is_held(shown.file);
        if is_held {
            self.note_takers(node, takers);
            self.share_if_unwanted(now, shown.file);
        }
        is_held
    }
}
