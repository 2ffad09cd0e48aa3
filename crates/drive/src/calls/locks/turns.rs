//! The hub gives a lock to those who wait for it in turn, so it is told who is asking.
//!
//! A release that waits for saves is taken back by the next lock here, so a busy workstation would
//! never let go. Once in a turn, it lets the release through if a colleague is waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use rushes_ledger::limits::{MAX_LISTED_IDS, bound};
use rushes_ledger::{FileId, LockMode, LockWait, OpId, Refusal, Verdict};

use super::stand_ins::Renaming;
use crate::{Drive, Need, NodeId, Now, Stop};

const TURN: Duration = Duration::from_secs(1);
/// For a lock that had to be waited for. The hub then says when the turn is over, by how many wait.
const CONTESTED_TURN: Duration = Duration::from_millis(50);
/// By then a lock that was promised to a colleague has usually been taken.
const PROMISE_TIME: Duration = Duration::from_millis(50);
/// Forgetting one makes a turn longer, or a request sooner.
const MAX_CONTESTED: usize = 1024;

#[derive(Default)]
pub(super) struct Turns {
    /// For the next call.
    pub asker: Option<LockWait>,
    /// The renames to locks' names whose calls are under way.
    pub renames: BTreeMap<OpId, Renaming>,
    /// The locks that were lately refused, each with when it may be asked for again.
    contested: BTreeMap<FileId, Duration>,
}

impl Turns {
    pub fn note_verdict(&mut self, now: Now, file: FileId, verdict: &Verdict) {
        let pause = match verdict {
            Verdict::Refused(Refusal::Promised) => PROMISE_TIME,
            Verdict::Refused(Refusal::Locked(_)) => Duration::ZERO,
            _ => return,
        };
        if self.contested.len() >= bound(MAX_CONTESTED) {
            self.contested.clear();
        }
        self.contested.insert(file, now.steady + pause);
    }

    /// Nobody has that lock yet, so even a call that must not block waits to see who gets it.
    pub fn await_promise(&self, now: Now, file: FileId) -> Result<(), Need> {
        let until = self.contested.get(&file).copied().filter(|it| now.steady < *it);
        until.map_or(Ok(()), |until| Err(Need::Pause { until }))
    }

    fn length(&self, now: Now, file: FileId) -> Duration {
        let is_contested = self.contested.get(&file).is_some_and(|it| now.steady < *it + 2 * TURN);
        if is_contested { CONTESTED_TURN } else { TURN }
    }
}

impl Drive {
    /// Call it just before [`Self::lock_for`]. `waiter` is set if the call may block, and `holds` are the locks here
    /// that cannot end while it does.
    pub fn name_asker(&mut self, waiter: Option<u64>, holds: &[(NodeId, LockMode)]) {
        let leased =
            |&(node, mode): &(NodeId, LockMode)| Some((self.locks.holders.last_of(node)?, mode));
        let holds = holds.iter().filter_map(leased).take(MAX_LISTED_IDS).collect();
        self.locks.turns.asker =
            Some(LockWait { id: waiter.unwrap_or(0), may_block: waiter.is_some(), holds });
    }

    pub(super) fn note_asker(
        &mut self,
        file: FileId,
        asker: Option<LockWait>,
        answer: &Result<(), Stop>,
    ) {
        if let Err(Stop::Need(Need::Decision(request))) = answer
            && let Some(lock) = self.locks.files.get_mut_untracked(&file)
            && lock.asking == Some(*request)
        {
            lock.wait = asker.map(Box::new);
        }
    }

    /// Call it before a node's first lock. If it gives a file, ask the hub whether its lock is wanted,
    /// wait a while for [`Self::is_releasing`] to end if so, and then call [`Self::begin_turn`].
    pub fn lock_to_offer(&self, now: Now, node: NodeId) -> Option<FileId> {
        let file = self.lockable(node)?;
        let lock = self.locks.files.get(&file).filter(|it| it.held.is_none())?;
        let release = self.queue.turn_of(lock.unlocking?)?;
        let is_over =
            now.steady >= lock.granted_at.max(lock.turn_began) + self.locks.turns.length(now, file);
        (is_over && !self.queue.is_stuck(release)).then_some(file)
    }

    pub fn is_releasing(&self, file: FileId) -> bool {
        self.locks.files.get(&file).is_some_and(|it| it.unlocking.is_some())
    }

    pub fn begin_turn(&mut self, now: Now, file: FileId) {
        self.locks.files.entry(file).and_modify(|it| it.turn_began = now.steady);
    }
}
