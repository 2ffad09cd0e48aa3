//! The blocks that a keeper has work to do for, and whose turn it is.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_cache::Stamp;
use rushes_format::{BlockId, MachineId};

use super::plan::Goal;

const MAX_ORDERS_AT_ONCE: usize = 24;

/// The least goes first: unarchived blocks, then repairs, then no first copy, then fewest copies, then the newest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Urgency {
    pub is_archived: bool,
    pub goal: Reverse<Goal>,
    pub has_first: bool,
    pub copy_count: u8,
    pub used: Reverse<Stamp>,
}

#[derive(Clone, Copy)]
pub(super) enum Stage {
    Delayed { until: Duration },
    Ready(Urgency),
    Ordered,
}

pub(super) struct Job {
    pub goal: Goal,
    /// When it first fell due.
    pub since: Duration,
    pub passed_over: Vec<MachineId>,
    pub has_failed: bool,
    pub retries: u8,
}

#[derive(Default)]
pub(super) struct Jobs {
    jobs: BTreeMap<BlockId, (Job, Stage)>,
    delayed: BTreeSet<(Duration, BlockId)>,
    ready: BTreeSet<(Urgency, BlockId)>,
    ordered: BTreeSet<BlockId>,
}

impl Job {
    pub fn new(goal: Goal, since: Duration) -> Self {
        Self { goal, since, passed_over: Vec::new(), has_failed: false, retries: 0 }
    }
}

impl Jobs {
    pub fn count(&self) -> usize {
        self.jobs.len()
    }

    pub fn get(&self, id: BlockId) -> Option<&(Job, Stage)> {
        self.jobs.get(&id)
    }

    /// The job, if it is waiting for an order's answer.
    pub fn ordered(&mut self, id: BlockId) -> Option<&mut Job> {
        self.jobs.get_mut(&id).filter(|it| matches!(it.1, Stage::Ordered)).map(|it| &mut it.0)
    }

    pub fn next_delayed(&self) -> Option<(Duration, BlockId)> {
        self.delayed.first().copied()
    }

    /// `None` also while enough orders are under way.
    pub fn next_ready(&self) -> Option<BlockId> {
        self.ready.first().filter(|_| self.ordered.len() < MAX_ORDERS_AT_ONCE).map(|it| it.1)
    }

    /// The block must have no job.
    pub fn put(&mut self, id: BlockId, job: Job, stage: Stage) {
        match stage {
            Stage::Delayed { until } => self.delayed.insert((until, id)),
            Stage::Ready(urgency) => self.ready.insert((urgency, id)),
            Stage::Ordered => self.ordered.insert(id),
        };
        self.jobs.insert(id, (job, stage));
    }

    pub fn take(&mut self, id: BlockId) -> Option<Job> {
        let (job, stage) = self.jobs.remove(&id)?;
        match stage {
            Stage::Delayed { until } => self.delayed.remove(&(until, id)),
            Stage::Ready(urgency) => self.ready.remove(&(urgency, id)),
            Stage::Ordered => self.ordered.remove(&id),
        };
        Some(job)
    }
}
