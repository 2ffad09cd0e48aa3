//! A desk that has lost the hub hears of no change of rights. So while it shows its saves, it asks
//! for a later list: of each reader, and of its other colleagues in turn.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rushes_format::MachineId;

use crate::Parts;
use crate::colleagues::protocol::{Request, Response};
use crate::colleagues::{greeting, links, list};

/// An answer is good for this long.
const INTERVAL: Duration = Duration::from_secs(1);
const MAX_OTHERS_AT_ONCE: usize = 8;

#[derive(Default)]
pub(super) struct Vetting {
    readers: Mutex<HashMap<MachineId, Instant>>,
    /// When others were last asked, and the last of them.
    others: Mutex<Option<(Instant, MachineId)>>,
}

/// Returns once this desk's list gives `reader` no right that its own workstation knows it has lost.
pub(super) async fn vet(parts: &Arc<Parts>, reader: MachineId) -> Result<()> {
    if parts.hub.is_online() || !parts.colleagues.list().desks.contains_key(&reader) {
        return Ok(());
    }
    let vetting = &parts.colleagues.desks.vetting;
    for other in next_others(parts, vetting).into_iter().filter(|it| *it != reader) {
        let own = parts.clone();
        parts.spawn(async move { _ = learn_from(&own, other).await });
    }
    if vetting.readers.lock().get(&reader).is_none_or(|it| it.elapsed() >= INTERVAL) {
        ensure!(learn_from(parts, reader).await, "that desk cannot check your rights");
        vetting.readers.lock().insert(reader, Instant::now());
    }
    Ok(())
}

fn next_others(parts: &Parts, vetting: &Vetting) -> Vec<MachineId> {
    let mut last = vetting.others.lock();
    if last.is_some_and(|(time, _)| time.elapsed() < INTERVAL) {
        return Vec::new();
    }
    let mut all = Vec::from_iter(links::in_reach(parts));
    let asked = all.partition_point(|it| Some(*it) <= last.map(|it| it.1));
    all.rotate_left(asked);
    all.truncate(MAX_OTHERS_AT_ONCE);
    *last = all.last().map(|it| (Instant::now(), *it));
    all
}

/// Returns whether it has answered.
async fn learn_from(parts: &Arc<Parts>, colleague: MachineId) -> bool {
    let greeted = links::call(parts, colleague, greeting::request(parts)).await;
    let Ok(Response::Greeting(theirs)) = greeted else { return false };
    if theirs.issue.may_know_more_than(parts.colleagues.list().issue) {
        let answer = links::call(parts, colleague, Request::List).await;
        let Ok(Response::List(later)) = answer else { return false };
        list::strike_by(parts, colleague, &later);
    }
    true
}
