//! Spreads an office's interests: each machine swaps its changes with the same two.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rushes_format::{MachineId, codec};
use rushes_ledger::FileId;
use rushes_office::Roster;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::interests::Interest;
use super::record;
use crate::Parts;

const CENTRE_COUNT: usize = 2;
const MAX_CHANGES_PER_NOTE: usize = 1024;
/// A program that reads in many folders is told of once in this time.
const MIN_REST: Duration = Duration::from_millis(200);
/// With nothing to tell, a machine asks seldom enough that a centre is seldom woken.
const REST_PER_MACHINE: Duration = Duration::from_millis(300);

#[derive(Serialize, Deserialize)]
struct Note {
    changes: Vec<(FileId, Interest)>,
    /// Among the centre's changes: where the asker has got to, and in an answer, where it now has.
    cursor: u64,
}

#[derive(Default)]
struct Cursors {
    told: u64,
    heard: u64,
}

pub(super) fn answer(parts: &Parts, note: &[u8]) -> Option<Vec<u8>> {
    let Note { changes, mut cursor } = codec::decode(note).ok()?;
    record(parts, changes.into_iter().take(MAX_CHANGES_PER_NOTE));
    let interests = parts.scopes.automatic.interests.lock();
    let changes = interests.changes(&mut cursor, MAX_CHANGES_PER_NOTE);
    Some(codec::encode(&Note { changes, cursor }))
}

pub(super) async fn run(parts: Arc<Parts>) {
    // A centre that has restarted numbers its changes afresh, and has a new generation.
    let mut centres = HashMap::<(MachineId, u64), Cursors>::new();
    loop {
        let roster = parts.swarm.office().roster();
        let current = centres_of(&roster);
        let others = current.iter().filter(|it| it.0 != parts.member.id);
        centres = others.map(|it| (*it, centres.remove(it).unwrap_or_default())).collect();
        let swaps = centres.iter_mut().map(|(centre, cursors)| swap(&parts, centre.0, cursors));
        let has_more = join_all(swaps).await.contains(&Some(true));
        sleep(MIN_REST).await;
        if !has_more {
            let rest = REST_PER_MACHINE * (CENTRE_COUNT + roster.members().len()) as u32;
            let mut rosters = parts.swarm.office().watch();
            tokio::select! {
                _ = timeout(rest, parts.scopes.automatic.has_news.notified()) => {}
                Ok(_) = rosters.wait_for(|roster| centres_of(roster) != current) => {}
            }
        }
    }
}

fn centres_of(roster: &Roster) -> Vec<(MachineId, u64)> {
    roster.ranked(0.into()).take(CENTRE_COUNT).map(|it| (it.id, it.generation)).collect()
}

/// Returns whether either has more to tell.
async fn swap(parts: &Parts, centre: MachineId, cursors: &mut Cursors) -> Option<bool> {
    let mut told = cursors.told;
    let changes = parts.scopes.automatic.interests.lock().changes(&mut told, MAX_CHANGES_PER_NOTE);
    let (told_count, note) =
        (changes.len(), codec::encode(&Note { changes, cursor: cursors.heard }));
    let Note { changes, cursor } =
        codec::decode(&parts.swarm.pass_note(centre, note).await?).ok()?;
    let has_more = told_count.max(changes.len()) == MAX_CHANGES_PER_NOTE;
    record(parts, changes);
    *cursors = Cursors { told, heard: cursor };
    Some(has_more)
}
