//! What every desk of an office does about a warm order: it keeps the scope's listings, which hold
//! the files' keys. Without them, the office's copies are of no use once the uplink is down.
//!
//! Hundreds of desks hear of an order at once, so they take turns, and each keeps a bounded number
//! of entries.

use std::time::Duration;

use super::Owner;
use super::walk::Manner;
use crate::Parts;

/// For all of an office's orders together. It is a quarter of what a workstation's view may hold.
pub(super) const MAX_ENTRIES: usize = 250_000;

/// The feed keeps listed folders current, so only the bound needs a recount as files arrive.
pub(super) const FILE_CHANGES_PER_REVIEW: usize = 10_000;

/// An office's desks start this far apart, on average.
const START_GAP: Duration = Duration::from_millis(50);

/// A few round trips, in which a desk lists an ordinary shot.
const LISTING_ALLOWANCE: Duration = Duration::from_millis(500);

/// A whole office then asks the hub for about 50,000 entries a second, for each folder at once.
const REST_PER_ENTRY_AND_DESK: Duration = Duration::from_micros(20);
const FOLDERS_AT_ONCE: usize = 2;

fn other_desks(parts: &Parts) -> u32 {
    parts.swarm.office().roster().members().len().saturating_sub(1) as u32
}

pub(super) fn start_delay(parts: &Parts) -> Duration {
    (START_GAP * other_desks(parts)).mul_f64(rand::random())
}

/// How long after an order the last desk of the office has had its turn.
pub(crate) fn spreading_time(parts: &Parts) -> Duration {
    match other_desks(parts) {
        0 => Duration::ZERO,
        desks => START_GAP * desks + LISTING_ALLOWANCE,
    }
}

pub(super) fn manner(parts: &Parts, owner: Owner) -> Manner {
    let rest_per_fetched_entry = REST_PER_ENTRY_AND_DESK * other_desks(parts);
    let followed = parts.scopes.followed.lock();
    let others =
        followed.iter().filter(|(it, _)| matches!(it, Owner::Listings(_)) && **it != owner);
    Manner {
        folders_at_once: FOLDERS_AT_ONCE,
        max_entries: MAX_ENTRIES.saturating_sub(others.map(|(_, it)| it.entries).sum()),
        rest_per_fetched_entry,
    }
}
