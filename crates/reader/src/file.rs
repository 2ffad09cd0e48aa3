//! One open file: answers its reads, and keeps its read-ahead following them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::{FileRef, IndexEntry, Target};
use rushes_wire::Due;

use crate::activity::Tally;
use crate::lookahead::{Lookahead, Span};
use crate::outage::Stream;
use crate::pattern::Runs;
use crate::sequence::Frame;
use crate::tree::{self, Part};
use crate::{Blocks, ReadError};

/// Enough that decrypting a block takes less time than the program needs to reach it.
const OPENED_AHEAD_BYTES: u64 = 2 << 20;
/// More streams than this already keep several cores busy, and would push out each other's blocks.
const MAX_STREAMS_OPENED_AHEAD: usize = 2;

static ZEROS: [u8; 1 << 20] = [0; 1 << 20];

/// Reads one content of a file. Dropping it cancels its read-ahead.
pub struct FileReader {
    blocks: Arc<Blocks>,
    file: FileRef,
    frame: Option<Frame>,
    tally: Option<Tally>,
    stream: Arc<Stream>,
    ahead: Mutex<(Runs, Lookahead)>,
}

impl FileReader {
    pub(crate) fn new(
        blocks: Arc<Blocks>,
        file: FileRef,
        frame: Option<Frame>,
        stream: Arc<Stream>,
        tally: Option<Tally>,
    ) -> Self {
        let ahead = Mutex::new((Runs::default(), Lookahead::new(blocks.clone())));
        Self { blocks, file, frame, stream, tally, ahead }
    }

    pub fn file(&self) -> FileRef {
        self.file
    }

    /// The bytes at `offset`, in order. They total `length`, unless the file ends first.
    pub async fn read(&self, offset: u64, length: usize) -> Result<Vec<Bytes>, ReadError> {
        let range = offset..offset.saturating_add(length as u64).min(self.file.size);
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let due = self.follow(&range);
        if due != Due::NOW {
            self.open_ahead(range.end);
        }
        let bytes = self.stream.ride_out(&self.blocks, || self.gather(&range, due)).await?;
        self.stream.handle_served(&self.blocks);
        Ok(bytes)
    }

    async fn gather(&self, range: &Range<u64>, due: Due) -> Result<Vec<Bytes>, ReadError> {
        let parts = self.blocks.parts(self.file, range, due).await?;
        let last_block = match parts.last() {
            Some((_, Part::Entry(IndexEntry { target: Target::Data { id, .. }, .. }))) => *id,
            _ => self.file.root,
        };
        let pieces = parts.into_iter().map(|(at, part)| self.slice(at, part, range, due));
        let bytes = futures::future::try_join_all(pieces).await?.concat();
        if let Some(tally) = &self.tally {
            let was_pulled = self.blocks.swarm.traffic().was_just_pulled(last_block);
            self.blocks.activity.record(tally, range.clone(), was_pulled);
        }
        Ok(bytes)
    }

    /// Moves the read-ahead on. A read that was foreseen belongs to a stream, which always has one
    /// waiting and must not crowd out other people's first bytes and seeks.
    fn follow(&self, read: &Range<u64>) -> Due {
        let (runs, lookahead) = &mut *self.ahead.lock();
        let mut was_foreseen = lookahead.foresaw(self.file, read.start);
        runs.handle_read(read.clone());
        let mut spans = runs.predict(lookahead.budget());
        if self.frame.as_ref().is_some_and(|frame| frame.handle_read(read)) {
            was_foreseen = true;
            spans.clear();
        }
        lookahead.follow(spans.into_iter().map(|range| Span { file: self.file, range }).collect());
        if was_foreseen { Due::NEXT } else { Due::NOW }
    }

    /// Decrypts the next blocks on other cores, if they are here, while the program takes this one.
    fn open_ahead(&self, offset: u64) {
        if self.blocks.streams.load(Relaxed) > MAX_STREAMS_OPENED_AHEAD {
            return;
        }
        let range = offset..(offset + OPENED_AHEAD_BYTES).min(self.file.size);
        for (_, part) in
            tree::parts(self.file, &range, |reference| self.blocks.cached_index(reference))
        {
            if let Part::Entry(entry @ IndexEntry { target: Target::Data { id, key }, length }) =
                part
                && self.blocks.opened.lock().get(&(key, length)).is_none()
                && self.blocks.swarm.has_arrived(id)
            {
                let opening = self.blocks.data(entry, id, key, Due::Share { behind: 16 << 20 });
                tokio::spawn(opening);
            }
        }
    }

    /// The bytes of `range` that the part starting at `at` holds.
    async fn slice(
        &self,
        at: u64,
        part: Part,
        range: &Range<u64>,
        due: Due,
    ) -> Result<Vec<Bytes>, ReadError> {
        let within = |length: u64| {
            range.start.saturating_sub(at) as usize..(range.end - at).min(length) as usize
        };
        Ok(match part {
            Part::Head(head) => vec![head.slice(within(head.len() as u64))],
            Part::Entry(entry @ IndexEntry { target: Target::Data { id, key }, length }) => {
                vec![self.blocks.data(entry, id, key, due).await?.slice(within(length))]
            }
            Part::Entry(IndexEntry { target: Target::Hole, length }) => {
                let hole = within(length);
                let zeros = |start: usize| &ZEROS[..ZEROS.len().min(hole.end - start)];
                hole.clone().step_by(ZEROS.len()).map(zeros).map(Bytes::from_static).collect()
            }
            Part::Entry(_) | Part::Unread(_) => unreachable!("every subtree was entered"),
        })
    }
}
