//! Compares a save with the colleague's version that it replaces, and with those before that. If it
//! undoes all that they changed, it goes to the hub as an outdated one.

mod unpacking;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::StreamExt;
use rushes_drive::{Comparison, Precedents, Replacement, Suspicion, compare_blocks, undoes};
use rushes_format::FileRef;
use rushes_ledger::{Cursor, Query, Submission};
use rushes_staging::{Snapshot, StoredFiles};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use self::unpacking::{MAGIC_BYTES, MAX_PACKED_BYTES, is_packed, unpack};
use crate::publish::blocks::Fetcher;
use crate::{Parts, ask};

/// For the next comparison of a batch to end. The owners of what is left then are only told.
const MAX_WAIT: Duration = Duration::from_secs(15);
const AT_ONCE: usize = 8;

/// Unpacked files are large, so only one comparison has any.
static UNPACKING: Semaphore = Semaphore::const_new(1);

pub(crate) async fn review(parts: &Parts, batch: &mut [Submission]) {
    let all = parts.local.peek(|drive| {
        let all = batch.iter().enumerate();
        Vec::from_iter(all.filter_map(|(at, it)| Some((at, drive.replacement(it, batch)?))))
    });
    let mut undecided = BTreeSet::from_iter(0..all.len());
    let all = &all;
    let compare = |at: usize| async move { (at, suspicion(parts, &all[at].1).await) };
    let mut found = futures::stream::iter(0..all.len()).map(compare).buffer_unordered(AT_ONCE);
    let mut judge = |at: usize, suspicion: Option<Suspicion>| {
        let (at, replacement) = &all[at];
        replacement.judge(&mut batch[*at], suspicion.unwrap_or(Suspicion::Unknown));
    };
    while let Ok(Some((at, suspicion))) = tokio::time::timeout(MAX_WAIT, found.next()).await {
        undecided.remove(&at);
        judge(at, suspicion);
    }
    undecided.into_iter().for_each(|at| judge(at, None));
}

/// `None` if nothing could be found out.
async fn suspicion(parts: &Parts, of: &Replacement) -> Option<Suspicion> {
    let query = |from: Cursor| {
        let from = if from == Cursor::default() { of.history_from.clone() } else { from };
        Query::History { file: of.file, from }
    };
    let history = ask::pages(parts, query).await.ok()?;
    let Precedents { suspicion: mut strongest, theirs, earlier } =
        parts.local.peek(|it| it.precedents(of, &history))?;
    let fetcher = Fetcher(&parts.swarm, rushes_wire::Due::Save);
    let stored = StoredFiles::new(&fetcher);
    for (earlier, is_own) in earlier {
        if strongest >= Suspicion::Strong {
            break;
        }
        let files = [earlier, theirs, of.content];
        let mut found = compare(&stored, files, is_own).await.unwrap_or(Suspicion::Unknown);
        // People may undo a colleague's work in steps. An outdated save undoes their own with it.
        if let Some(own) = of.own.filter(|_| found >= Suspicion::Likely) {
            let had_theirs = compare(&stored, [earlier, theirs, own], true).await;
            let undoes_own = compare(&stored, [earlier, own, of.content], is_own).await;
            let undoes_own = undoes_own.filter(|_| had_theirs == Some(Suspicion::None));
            found = found.min(undoes_own.unwrap_or(Suspicion::None));
        }
        strongest = strongest.max(found);
    }
    Some(strongest)
}

async fn compare(
    stored: &StoredFiles<'_, Fetcher<'_>>,
    files @ [earlier, theirs, new]: [FileRef; 3],
    is_own: bool,
) -> Option<Suspicion> {
    if new == earlier && new != theirs {
        return Some(Suspicion::Return);
    } else if let Some(suspicion) = compare_unpacked(stored, files, is_own).await {
        return Some(suspicion);
    }
    let mut layouts = files.map(|it| (it.size, Vec::new()));
    for (file, layout) in files.into_iter().zip(&mut layouts) {
        layout.1 = stored.blocks(file).await.ok()?;
    }
    match spawn_blocking(move || compare_blocks(&layouts)).await.ok()? {
        Comparison::Shows(suspicion) => Some(suspicion),
        Comparison::Differ { parts, common_bytes } => {
            let all = read(stored, files, parts).await?;
            let compare = move || undoes(all.each_ref().map(Vec::as_slice), common_bytes, is_own);
            spawn_blocking(compare).await.ok()
        }
    }
}

/// `None` unless one of them is compressed, and all can be unpacked.
async fn compare_unpacked(
    stored: &StoredFiles<'_, Fetcher<'_>>,
    files: [FileRef; 3],
    is_own: bool,
) -> Option<Suspicion> {
    files.iter().all(|it| it.size <= MAX_PACKED_BYTES).then_some(())?;
    let starts = |most: u64| files.map(|it| Vec::from_iter(Some(0..it.size.min(most))));
    read(stored, files, starts(MAGIC_BYTES)).await?.iter().find(|it| is_packed(it))?;
    let turn = UNPACKING.acquire().await.ok()?;
    let packed = read(stored, files, starts(MAX_PACKED_BYTES)).await?;
    let compare = move || {
        let _turn = turn;
        let [earlier, theirs, new] = packed.map(|it| unpack(&it));
        Some(undoes([&earlier?, &theirs?, &new?], 0, is_own))
    };
    spawn_blocking(compare).await.ok()?
}

async fn read(
    stored: &StoredFiles<'_, Fetcher<'_>>,
    files: [FileRef; 3],
    parts: [Vec<Range<u64>>; 3],
) -> Option<[Vec<u8>; 3]> {
    let mut all = [Vec::new(), Vec::new(), Vec::new()];
    for ((file, ranges), bytes) in files.into_iter().zip(parts).zip(&mut all) {
        for range in ranges {
            bytes.extend(Snapshot::stored(file).fetch(range, stored).await.ok()?);
        }
    }
    Some(all)
}
