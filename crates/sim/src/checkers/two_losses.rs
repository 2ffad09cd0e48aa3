//! two-losses: any committed block stays readable after any two office machines are lost.

use std::collections::{BTreeMap, BTreeSet};

use rushes_cache::{Class, Held, Standing};
use rushes_format::BlockId;

use super::require;

pub type Disk = BTreeMap<BlockId, Held>;

/// Each committed block is in the store, or synced on at least `disk_count` disks.
pub fn check(
    versions: &[Vec<BlockId>],
    store: &BTreeSet<BlockId>,
    disks: &[Disk],
    disk_count: usize,
) -> Result<(), String> {
    for id in versions.iter().flatten().filter(|id| !store.contains(id)) {
        let count = count(disks, id, |copy| copy.protected);
        require!(
            count >= disk_count,
            "block {id:?} is committed, not in the store, and protected on {count} disks"
        );
    }
    Ok(())
}

/// The office could lose two machines and its uplink, and still read these blocks.
pub fn check_office_copies(working_set: &[BlockId], disks: &[Disk]) -> Result<(), String> {
    for id in working_set {
        let count = count(disks, id, |copy| copy.class > Class::Read);
        require!(count == 3, "the office keeps block {id:?} of its working set {count} times");
    }
    Ok(())
}

pub fn check_nothing_protected(disks: &[Disk]) -> Result<(), String> {
    let stuck = disks.iter().flatten().find(|(_, copy)| copy.standing.protected);
    stuck.map_or(Ok(()), |(id, _)| Err(format!("block {id:?} is still protected")))
}

fn count(disks: &[Disk], id: &BlockId, counts: impl Fn(&Standing) -> bool) -> usize {
    disks.iter().filter(|disk| disk.get(id).is_some_and(|copy| counts(&copy.standing))).count()
}
