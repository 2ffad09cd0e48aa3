//! Reading timelines and movies' indexes, with no read-ahead.

use std::io;
use std::ops::Range;

use anyhow::ensure;
use bytesize::ByteSize;
use rushes_drive::{Content, NodeId};
use rushes_format::FileRef;
use rushes_ledger::Handles;
use rushes_movie::{Index, merged};
use rushes_staging::{Snapshot, StoredFiles};
use rushes_timeline::{Cut, MAX_BYTES, Use};
use rushes_wire::Due;

use super::{Guess, Trimmed};
use crate::Parts;
use crate::publish::blocks::Fetcher;

struct Opened<'a> {
    bytes: Snapshot,
    stored: StoredFiles<'a, Fetcher<'a>>,
}

impl rushes_movie::Source for Opened<'_> {
    fn size(&self) -> u64 {
        self.bytes.len()
    }

    async fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.bytes.fetch(range, &self.stored).await
    }
}

pub(crate) async fn timeline(parts: &Parts, file: NodeId) -> anyhow::Result<Cut> {
    let local = &parts.local;
    let bytes = local.privately(|drive, now| {
        Ok(local.bytes_of(drive.stat(now, file)?.content().unwrap_or(&Content::Empty)))
    });
    let bytes = bytes.await??;
    ensure!(bytes.len() <= MAX_BYTES, "a timeline may have {} at most", ByteSize(MAX_BYTES));
    let fetcher = Fetcher(&parts.swarm, Due::Pinning);
    let text = bytes.fetch(0..bytes.len(), &StoredFiles::new(&fetcher)).await?;
    Ok(tokio::task::spawn_blocking(move || rushes_timeline::read(&text)).await??)
}

pub(super) async fn movie(
    parts: &Parts,
    file: FileRef,
    uses: Vec<Use>,
    handles: Handles,
    due: Due,
) -> io::Result<Trimmed> {
    let fetcher = Fetcher(&parts.swarm, due);
    let opened = Opened { bytes: Snapshot::stored(file), stored: StoredFiles::new(&fetcher) };
    let Some(index) = Index::read(&opened).await? else {
        let is_reference = rushes_movie::is_reference(&opened).await?;
        let doubted = uses.iter().filter(|_| is_reference);
        let doubted = doubted.map(|it| (it.media.address.clone(), Guess::Reference)).collect();
        return Ok(Trimmed { uses, ranges: None, doubted });
    };
    let outrunning = uses.iter().filter(|it| it.outruns(&index));
    let doubted = outrunning.map(|it| (it.media.address.clone(), Guess::Short)).collect();
    let spans =
        uses.iter().flat_map(|it| it.spans_in(&index, handles.seconds(it.media.frames_per_s)));
    let ranges = index.bytes_for(&Vec::from_iter(spans));
    // The kernel asks for whole pages.
    let page = rustix::param::page_size() as u64;
    let paged =
        |it: Range<u64>| it.start / page * page..it.end.next_multiple_of(page).min(file.size);
    let ranges = Some(merged(ranges.into_iter().map(paged).collect()).into());
    Ok(Trimmed { uses, ranges, doubted })
}
