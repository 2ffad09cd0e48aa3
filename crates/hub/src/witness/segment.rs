//! The pieces in which the bucket holds the hub's log.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rushes_format::codec;
use rushes_ledger::Position;
use serde::{Deserialize, Serialize};

use crate::backup::{Cipher, RecoveryKey};
use crate::replica::{LogEntry, State};

/// Unpacked. Twice the largest log entry.
const MAX_BYTES: usize = 32 << 20;
const COMPRESSION_LEVEL: i32 = 1;

/// Where a segment ends. Every state file and every backup is at one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bookmark {
    /// It is compared first, since numbers go back if a recovery finds that the bucket has.
    pub position: Position,
    /// Zero before the first.
    pub segment: u64,
}

/// The log entries that lead from one position to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    pub number: u64,
    pub before: Position,
    pub after: Position,
    pub(crate) entries: Vec<LogEntry>,
}

impl Segment {
    pub fn following(last: Bookmark, entries: Vec<LogEntry>, after: Position) -> Self {
        Self { number: last.segment + 1, before: last.position, after, entries }
    }

    pub fn follows(&self, last: Bookmark) -> bool {
        (self.number, self.before) == (last.segment + 1, last.position)
    }

    pub fn end(&self) -> Bookmark {
        Bookmark { segment: self.number, position: self.after }
    }

    fn unpack(packed: &[u8]) -> Result<Self> {
        let size = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
        let size = size.filter(|it| *it <= MAX_BYTES as u64).context("its size is wrong")?;
        Ok(codec::decode(&zstd::bulk::decompress(packed, size as usize)?)?)
    }

    /// Carries on a stopped replica's `state`, which must have applied nothing beyond the segment
    /// before. It does not flush.
    pub fn replay(self, state: &State) -> Result<()> {
        let (number, end) = (self.number, self.end());
        ensure!(self.follows(state.view().bookmark()), "segment {number} is of another history");
        for entry in self.entries {
            state.apply(entry)?;
        }
        state.record(end);
        ensure!(state.shown().bookmark() == end, "segment {number} does not end where it says");
        Ok(())
    }
}

/// Seals a segment together with its number, so that none can pass for another.
pub struct SegmentKey(Cipher);

impl SegmentKey {
    pub fn new(key: &RecoveryKey) -> Result<Self> {
        key.cipher().map(Self)
    }

    pub fn seal(&self, segment: &Segment) -> Result<Bytes> {
        let packed = zstd::bulk::compress(&codec::encode(segment), COMPRESSION_LEVEL)?;
        self.0.seal(&label(segment.number), &packed)
    }

    pub fn open(&self, number: u64, sealed: &[u8]) -> Result<Segment> {
        let packed = self.0.open(&label(number), sealed);
        let packed = packed.with_context(|| format!("segment {number} is damaged"))?;
        Segment::unpack(&packed).with_context(|| format!("cannot read segment {number}"))
    }
}

fn label(number: u64) -> String {
    format!("hub segment {number}")
}
