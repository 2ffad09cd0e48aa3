//! The POSIX and `flock` locks on one file within this machine.
//!
//! The kernel would keep these per node, and a file has one node for each open version, so it
//! would grant a second exclusive lock after every save.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// `fcntl` and `flock` locks never conflict with each other on Linux.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Family {
    Posix,
    Flock,
}

/// Who holds a lock: a process for `fcntl`, an open file for `flock` and OFD locks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub family: Family,
    pub id: u64,
}

/// A lock on the bytes from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lock {
    pub owner: Owner,
    pub first: u64,
    pub last: u64,
    pub exclusive: bool,
    pub pid: u32,
    /// The handle it was taken through. The kernel sends no unlock for an OFD lock, so the
    /// handle's release has to end it.
    pub handle: u64,
}

impl Lock {
    /// Whether it is an `fcntl` lock on some of these bytes, and on no others.
    pub fn is_within(&self, bytes: RangeInclusive<u64>) -> bool {
        self.owner.family == Family::Posix
            && bytes.contains(&self.first)
            && bytes.contains(&self.last)
    }

    /// Whether granting it would leave nothing of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        self.owner == other.owner && self.first <= other.first && other.last <= self.last
    }

    fn overlaps(&self, first: u64, last: u64) -> bool {
        self.first <= last && first <= self.last
    }
}

#[derive(Debug, Default)]
pub(crate) struct LockTable {
    locks: Vec<Lock>,
}

impl LockTable {
    pub fn len(&self) -> usize {
        self.locks.len()
    }

    pub fn is_empty(&self) -> bool {
        self.locks.is_empty()
    }

    pub fn is_held_by(&self, owner: Owner) -> bool {
        self.locks.iter().any(|lock| lock.owner == owner)
    }

    pub fn all(&self) -> &[Lock] {
        &self.locks
    }

    pub fn obstacle(&self, wanted: &Lock) -> Option<Lock> {
        self.obstacles(wanted).next()
    }

    /// Other owners' locks that stand in the way of `wanted`.
    pub fn obstacles(&self, wanted: &Lock) -> impl Iterator<Item = Lock> {
        self.locks.iter().copied().filter(|held| {
            held.owner != wanted.owner
                && held.owner.family == wanted.owner.family
                && held.overlaps(wanted.first, wanted.last)
                && (held.exclusive || wanted.exclusive)
        })
    }

    /// Replaces whatever the lock's owner held in its range, and joins it with like neighbours.
    pub fn grant(&mut self, mut lock: Lock) {
        self.unlock(lock.owner, lock.first, lock.last);
        let (before, after) = (lock.first.saturating_sub(1), lock.last.saturating_add(1));
        self.locks.retain(|held| {
            let joins = held.owner == lock.owner
                && held.exclusive == lock.exclusive
                && held.overlaps(before, after);
            if joins {
                lock.first = lock.first.min(held.first);
                lock.last = lock.last.max(held.last);
            }
            !joins
        });
        self.locks.push(lock);
    }

    pub fn unlock(&mut self, owner: Owner, first: u64, last: u64) {
        let cut: Vec<Lock> = self
            .locks
            .extract_if(.., |held| held.owner == owner && held.overlaps(first, last))
            .collect();
        for held in cut {
            if held.first < first {
                self.locks.push(Lock { last: first - 1, ..held });
            }
            if held.last > last {
                self.locks.push(Lock { first: last + 1, ..held });
            }
        }
    }

    pub fn release_handle(&mut self, handle: u64) {
        self.locks.retain(|held| held.handle != handle);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn posix(id: u64, first: u64, last: u64, exclusive: bool) -> Lock {
        let owner = Owner { family: Family::Posix, id };
        Lock { owner, first, last, exclusive, pid: 1, handle: id }
    }

    #[test]
    fn shared_locks_admit_each_other_but_no_writer() {
        let mut table = LockTable::default();
        table.grant(posix(1, 0, 9, false));
        assert_eq!(table.obstacle(&posix(2, 5, 20, false)), None);
        assert_eq!(table.obstacle(&posix(2, 9, 20, true)), Some(posix(1, 0, 9, false)));
        assert_eq!(table.obstacle(&posix(2, 10, 20, true)), None);
        assert_eq!(table.obstacle(&posix(1, 0, 9, true)), None);
    }

    #[test]
    fn unlocking_the_middle_leaves_both_ends_and_relocking_joins_them() {
        let mut table = LockTable::default();
        let whole = posix(1, 0, u64::MAX, true);
        table.grant(whole);
        table.unlock(whole.owner, 10, 19);
        assert_eq!(table.obstacle(&posix(2, 10, 19, true)), None);
        assert_eq!(table.obstacle(&posix(2, 0, 19, true)), Some(posix(1, 0, 9, true)));
        assert_eq!(table.obstacle(&posix(2, 10, 20, true)), Some(posix(1, 20, u64::MAX, true)));
        table.grant(posix(1, 10, 19, true));
        assert_eq!(table.locks, [whole]);
    }

    #[test]
    fn flock_and_fcntl_do_not_conflict() {
        let mut table = LockTable::default();
        table.grant(posix(1, 0, u64::MAX, true));
        let owner = Owner { family: Family::Flock, id: 2 };
        assert_eq!(table.obstacle(&Lock { owner, ..posix(2, 0, u64::MAX, true) }), None);
    }
}
