//! Takes the proof from a save that undoes all that a colleague changed, so that they are told.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use rushes_drive::{Comparison, compare_blocks};
use rushes_ledger::{Entry, Query, Submission};
use rushes_staging::{Snapshot, StoredFiles};
use tokio::task::spawn_blocking;

use crate::publish::blocks::Fetcher;
use crate::{Parts, ask};

/// For a whole batch. A save that has not been compared by then is told of quietly.
const MAX_WAIT: Duration = Duration::from_secs(5);
const AT_ONCE: usize = 8;

pub(crate) async fn review(parts: &Parts, batch: &mut [Submission]) {
    let replaced = parts.local.peek(|drive| {
        let all = batch.iter().enumerate();
        Vec::from_iter(
            all.filter_map(|(at, it)| Some((at, drive.replaced_in_silence(it)?, it.clone()))),
        )
    });
    let mut undecided = BTreeSet::from_iter(replaced.iter().map(|it| it.0));
    let compare = |(at, theirs, sent)| async move { (at, undoes(parts, &sent, &theirs).await) };
    let mut verdicts = futures::stream::iter(replaced).map(compare).buffer_unordered(AT_ONCE);
    let deadline = tokio::time::Instant::now() + MAX_WAIT;
    while let Ok(Some((at, verdict))) = tokio::time::timeout_at(deadline, verdicts.next()).await {
        undecided.retain(|it| *it != at || verdict.is_none());
        if verdict == Some(true) {
            let proof = &mut batch[at].proof;
            proof.loaded.clear();
            proof.is_blind |= proof.overwrites;
        }
    }
    for at in undecided {
        let proof = &mut batch[at].proof;
        proof.second_hand = proof.loaded.clone();
    }
}

/// `None` if that could not be found out.
async fn undoes(parts: &Parts, sent: &Submission, theirs: &Entry) -> Option<bool> {
    let history = ask::pages(parts, |from| Query::History { file: theirs.id, from }).await.ok()?;
    let files = parts.local.peek(|drive| drive.versions_to_compare(sent, theirs, &history));
    let Some(files) = files else { return Some(false) };
    let fetcher = Fetcher(&parts.swarm, rushes_wire::Due::Save);
    let stored = StoredFiles::new(&fetcher);
    let mut layouts = files.map(|it| (it.size, Vec::new()));
    for (file, layout) in files.into_iter().zip(&mut layouts) {
        layout.1 = stored.blocks(file).await.ok()?;
    }
    let (ranges, common_bytes) =
        match spawn_blocking(move || compare_blocks(&layouts)).await.ok()? {
            Comparison::Undoes(undoes) => return Some(undoes),
            Comparison::Differ { parts, common_bytes } => (parts, common_bytes),
        };
    let mut all = [Vec::new(), Vec::new(), Vec::new()];
    for ((file, ranges), bytes) in files.into_iter().zip(ranges).zip(&mut all) {
        for range in ranges {
            bytes.extend(Snapshot::stored(file).fetch(range, &stored).await.ok()?);
        }
    }
    let compare = move || rushes_drive::undoes(all.each_ref().map(Vec::as_slice), common_bytes);
    spawn_blocking(compare).await.ok()
}
