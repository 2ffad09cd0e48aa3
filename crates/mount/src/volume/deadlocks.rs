//! Finds programs on this machine that would wait for each other's `fcntl` locks for ever. The hub finds
//! those on several machines, from what each waiter holds up.

use std::collections::{BTreeMap, BTreeSet};

use fuser::Errno;
use parking_lot::Mutex;
use rushes_drive::NodeId;
use rushes_ledger::LockMode;

use super::locks::Locks;
use crate::failure::Result;
use crate::lock_table::{Family, Lock, Owner};

/// What each waiting call wants, by its owner and a number. There is one for each such request.
pub(super) type Waits = Mutex<BTreeMap<(u64, u64), (NodeId, Lock)>>;

/// The wait ends when this is dropped.
pub(super) struct Waiting<'a>(&'a Waits, Option<(u64, u64)>);

impl Locks {
    /// The locks of a waiter, and of all who wait for it here.
    pub(super) fn held_up_by(&self, waiter: Owner) -> Vec<(NodeId, LockMode)> {
        if waiter.family == Family::Flock {
            return Vec::new();
        }
        let waits = Vec::from_iter(self.waits.lock().values().copied());
        let mut behind = BTreeMap::<u64, Vec<u64>>::new();
        for (node, wanted) in waits {
            for obstacle in self.obstacles(node, &wanted) {
                behind.entry(obstacle.owner.id).or_default().push(wanted.owner.id);
            }
        }
        let (mut stuck, mut next) = (BTreeSet::new(), vec![waiter.id]);
        while let Some(owner) = next.pop() {
            stuck.insert(owner);
            next.extend(behind.remove(&owner).unwrap_or_default());
        }
        let held = self.all_posix().into_iter().filter(|it| stuck.contains(&it.1.owner.id));
        let mode = |it: Lock| if it.exclusive { LockMode::Exclusive } else { LockMode::Shared };
        Vec::from_iter(BTreeSet::from_iter(held.map(|(node, it)| (node, mode(it)))))
    }

    /// `EDEADLK` if those in the way are themselves waiting, in the end, for this lock's owner. As
    /// on a local disk, `flock` is not checked.
    pub(super) fn begin_waiting(&self, node: NodeId, wanted: Lock) -> Result<Waiting<'_>> {
        if wanted.owner.family == Family::Flock {
            return Ok(Waiting(&self.waits, None));
        }
        let (mut waits, owner) = (self.waits.lock(), wanted.owner.id);
        let (mut blocked, mut seen) = (vec![(node, wanted)], BTreeSet::new());
        while let Some((node, lock)) = blocked.pop() {
            for holder in self.obstacles(node, &lock).into_iter().map(|it| it.owner.id) {
                if holder == owner {
                    return Err(Errno::EDEADLK);
                } else if seen.insert(holder) {
                    blocked.extend(waits.range((holder, 0)..=(holder, u64::MAX)).map(|it| *it.1));
                }
            }
        }
        let last = waits.range((owner, 0)..=(owner, u64::MAX)).next_back();
        let key = (owner, last.map_or(0, |((_, number), _)| number + 1));
        waits.insert(key, (node, wanted));
        Ok(Waiting(&self.waits, Some(key)))
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.1.map(|key| self.0.lock().remove(&key));
    }
}
