//! The maps and acceptances that people here have given for each project's cuts.
//!
//! Pins go by these. A warm order carries a copy, so that whichever desk carries it out finds the
//! same media. Each project's are one row of the journal, which is on the disk before its command ends.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::ensure;
use parking_lot::Mutex;
use rushes_drive::Stat;
use rushes_format::codec;
use rushes_ledger::{DrivePath, Name, Relinks};
use rushes_timeline::WrittenPath;

use super::{Owner, cut};
use crate::Parts;
use crate::journal::{Table, Write};

/// Past this the oldest are forgotten, and so are doubted again.
const MAX_ACCEPTED: usize = 8192;

/// By the project's folded name.
#[derive(Default)]
pub(super) struct Remembered(Mutex<BTreeMap<Vec<u8>, Arc<Relinks>>>);

fn key_of(project: Option<&Name>) -> Vec<u8> {
    project.map(|it| it.key().0).unwrap_or_default()
}

pub(super) fn load(parts: &Parts) -> anyhow::Result<()> {
    for (key, value) in parts.local.journal.rows(Table::Relinks)? {
        parts.scopes.relinks.0.lock().insert(key, Arc::new(codec::decode(&value)?));
    }
    Ok(())
}

pub(crate) fn remembered(parts: &Parts, project: Option<&Name>) -> Option<Arc<Relinks>> {
    parts.scopes.relinks.0.lock().get(&key_of(project)).cloned()
}

pub(super) fn of(parts: &Parts, owner: Owner, project: Option<&Name>) -> Arc<Relinks> {
    match owner {
        Owner::Warm(scope) | Owner::Listings(scope) => parts.scopes.orders.relinks(scope),
        Owner::Pin(_) | Owner::Reservation(_) => remembered(parts, project),
    }
    .unwrap_or_default()
}

/// A map to no folder is forgotten.
pub(crate) async fn map(
    parts: &Parts,
    timeline: &DrivePath,
    maps: Vec<(String, Option<DrivePath>)>,
) -> anyhow::Result<()> {
    let edit = |relinks: &mut Relinks| {
        for (from, folder) in maps {
            let from = WrittenPath::key_of_folder(&from);
            match folder {
                Some(folder) => relinks.maps.insert(from, folder),
                None => relinks.maps.remove(&from),
            };
        }
    };
    change(parts, timeline, edit).await
}

/// Accepts the guesses that the cut now needs about files at or under the paths `checked`.
pub(crate) async fn accept(
    parts: &Parts,
    (timeline, file): (&DrivePath, Stat),
    checked: &[DrivePath],
) -> anyhow::Result<()> {
    let known = remembered(parts, timeline.0.first()).unwrap_or_default();
    let case = rushes_ledger::FileId::from(file.parent).case();
    let doubts = cut::doubts_of(parts, (timeline, file), &known).await?;
    let accepted = doubts.filter(|(path, _)| checked.iter().any(|it| path.is_within(it, case)));
    let mut accepted = HashSet::<u64>::from_iter(accepted.map(|(_, digest)| digest));
    let edit = |relinks: &mut Relinks| {
        relinks.accepted.retain(|it| !accepted.contains(it));
        relinks.accepted.extend(accepted.drain());
        relinks.accepted.drain(..relinks.accepted.len().saturating_sub(MAX_ACCEPTED));
    };
    change(parts, timeline, edit).await
}

async fn change(
    parts: &Parts,
    timeline: &DrivePath,
    edit: impl FnOnce(&mut Relinks),
) -> anyhow::Result<()> {
    let mark = {
        let (key, mut all) = (key_of(timeline.0.first()), parts.scopes.relinks.0.lock());
        let mut relinks = all.get(&key).map(|it| Relinks::clone(it)).unwrap_or_default();
        edit(&mut relinks);
        ensure!(
            !relinks.is_too_large(),
            "its project has too many maps; forget some with --map FROM="
        );
        let value = Some(codec::encode(&relinks));
        all.insert(key.clone(), Arc::new(relinks));
        parts.local.journal.append([Write::Row { table: Table::Relinks, key, value }])
    };
    review_cuts(parts, Owner::is_pinning);
    parts.local.journal.durable(mark).await;
    Ok(())
}

pub(super) fn review_cuts(parts: &Parts, is_affected: impl Fn(Owner) -> bool) {
    let mut followed = parts.scopes.followed.lock();
    let cuts = followed.iter_mut().filter(|(owner, it)| it.cut.is_some() && is_affected(**owner));
    cuts.for_each(|(_, it)| it.request_walk());
}
