//! Finds programs on this machine that would wait for each other's `fcntl` locks for ever.

use std::collections::{BTreeMap, BTreeSet};

use fuser::Errno;
use parking_lot::Mutex;
use rushes_drive::NodeId;

use super::locks::Locks;
use crate::failure::Result;
use crate::lock_table::{Family, Lock};

/// What each waiting call wants, by its owner and a number. There is one for each such request.
pub(super) type Waits = Mutex<BTreeMap<(u64, u64), (NodeId, Lock)>>;

/// The wait ends when this is dropped.
pub(super) struct Waiting<'a>(&'a Waits, Option<(u64, u64)>);

impl Locks {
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
