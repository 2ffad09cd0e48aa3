//! Takes the proof from a save that undoes all that a colleague changed, so that they are told.

use std::time::Duration;

use futures::StreamExt;
use rushes_ledger::{Entry, Query, Submission};
use rushes_staging::{Snapshot, StoredFiles};

use crate::publish::blocks::Fetcher;
use crate::{Parts, ask};

/// For a whole batch. A save that has not been compared by then goes with the proof that it has.
const MAX_WAIT: Duration = Duration::from_secs(5);
const AT_ONCE: usize = 8;

pub(crate) async fn review(parts: &Parts, batch: &mut [Submission]) {
    let replaced = parts.local.peek(|drive| {
        let all = batch.iter().enumerate();
        Vec::from_iter(
            all.filter_map(|(at, it)| Some((at, drive.replaced_in_silence(it)?, it.clone()))),
        )
    });
    let compare = |(at, theirs, sent)| async move { (at, undoes(parts, &sent, &theirs).await) };
    let mut verdicts = futures::stream::iter(replaced).map(compare).buffer_unordered(AT_ONCE);
    let deadline = tokio::time::Instant::now() + MAX_WAIT;
    while let Ok(Some((at, verdict))) = tokio::time::timeout_at(deadline, verdicts.next()).await {
        if verdict == Some(true) {
            batch[at].proof.loaded.clear();
        }
    }
}

async fn undoes(parts: &Parts, sent: &Submission, theirs: &Entry) -> Option<bool> {
    let history = ask::pages(parts, |from| Query::History { file: theirs.id, from }).await.ok()?;
    let files = parts.local.peek(|drive| drive.versions_to_compare(sent, theirs, &history))?;
    let fetcher = Fetcher(&parts.swarm, rushes_wire::Due::Save);
    let (stored, mut all) = (StoredFiles::new(&fetcher), Vec::new());
    for file in files {
        all.push(Snapshot::stored(file).fetch(0..file.size, &stored).await.ok()?);
    }
    tokio::task::spawn_blocking(move || rushes_drive::undoes(&all[0], &all[1], &all[2])).await.ok()
}
