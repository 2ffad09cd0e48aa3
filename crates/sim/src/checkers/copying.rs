//! Progress: an office copies only its working set, keeps today's work, and then stops.

use std::collections::BTreeSet;
use std::time::Duration;

use rushes_format::BlockId;

use super::require;
use super::two_losses::Disk;

/// `overrun` is how long orders went on changing copies after they should all have been carried out.
pub fn check_ended(overrun: Duration, copies: usize, max_copies: usize) -> Result<(), String> {
    require!(overrun.is_zero(), "an idle office went on changing its copies, {overrun:?} too long");
    require!(copies <= max_copies, "{copies} copies were made, where {max_copies} would do");
    Ok(())
}

pub fn check_copy(id: BlockId, aged: &BTreeSet<BlockId>) -> Result<(), String> {
    require!(!aged.contains(&id), "block {id:?} is outside the working set, and was copied");
    Ok(())
}

pub fn check_work_stays(work: &[BlockId], running: &[Disk]) -> Result<(), String> {
    let gone = work.iter().find(|id| running.iter().all(|disk| !disk.contains_key(id)));
    gone.map_or(Ok(()), |id| Err(format!("block {id:?} of today's work is on no running machine")))
}
