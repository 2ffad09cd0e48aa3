//! What programs have lately read, for people to watch. Nothing is decided by it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::Place;
use crate::pattern::{FrameName, REORDER_BYTES};

/// Between two calls of [`crate::Readers::take_reads`]. Further ones go unrecorded.
const MAX_FILES: usize = 4096;
const MAX_RANGES_PER_FILE: usize = 64;
/// A read is recorded as waiting each time that it has taken this much longer.
const WAITING_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct FileReads {
    pub folder: u128,
    pub name: Vec<u8>,
    pub size: u64,
    pub ranges: Vec<Range<u64>>,
    /// Some of it had only just come over the office's uplink, to this machine or another.
    pub was_pulled: bool,
    /// A read has long gone unanswered.
    pub is_waiting: bool,
}

/// `shot.#.exr` for `shot.1001.exr`, and the name itself for one with no frame number.
pub fn sequence_name(name: &[u8]) -> Vec<u8> {
    FrameName::readings(name)
        .next()
        .map_or_else(|| name.into(), |frame| frame.pattern.with_number(b"#"))
}

/// The tallies that have something to tell.
#[derive(Default)]
pub(crate) struct Activity(Mutex<Vec<Tally>>);

/// One open file's reads.
#[derive(Clone)]
pub(crate) struct Tally(Arc<Mutex<FileReads>>);

impl Tally {
    pub fn new(place: &Place, size: u64) -> Self {
        let (folder, name) = (place.folder, place.name.clone());
        Self(Arc::new(Mutex::new(FileReads {
            folder,
            name,
            size,
            ranges: Vec::new(),
            was_pulled: false,
            is_waiting: false,
        })))
    }
}

impl Activity {
    pub fn record(&self, tally: &Tally, read: Range<u64>, was_pulled: bool) {
        let mut reads = tally.0.lock();
        if reads.ranges.is_empty() {
            let mut tallies = self.0.lock();
            if tallies.len() == MAX_FILES {
                return;
            }
            tallies.push(tally.clone());
        }
        reads.was_pulled |= was_pulled;
        let has_room = reads.ranges.len() < MAX_RANGES_PER_FILE;
        let is_near = |last: &Range<u64>| {
            read.start <= last.end + REORDER_BYTES && last.start <= read.end + REORDER_BYTES
        };
        match reads.ranges.last_mut().filter(|last| is_near(last)) {
            Some(last) => *last = last.start.min(read.start)..last.end.max(read.end),
            None => reads.ranges.extend(has_room.then_some(read)),
        }
    }

    /// Run it beside a read at `offset`.
    pub async fn record_waiting(&self, tally: Option<&Tally>, offset: u64) -> ! {
        loop {
            tokio::time::sleep(WAITING_TIME).await;
            if let Some(tally) = tally {
                tally.0.lock().is_waiting = true;
                self.record(tally, offset..offset, true);
            }
        }
    }

    pub fn take(&self) -> Vec<FileReads> {
        let tallies = std::mem::take(&mut *self.0.lock());
        let take = |tally: Tally| {
            let mut reads = tally.0.lock();
            let taken = reads.clone();
            (reads.ranges, reads.was_pulled, reads.is_waiting) = (Vec::new(), false, false);
            taken
        };
        tallies.into_iter().map(take).collect()
    }
}
