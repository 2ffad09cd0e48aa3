//! Stretches of the committed log, which carry a restored backup on.

use anyhow::Result;
use openraft::RaftLogReader;
use rushes_format::codec;
use rushes_ledger::{Position, position_at};
use serde::{Deserialize, Serialize};

use super::Replica;
use super::proposer::MAX_PROPOSAL_BYTES;
use super::state::State;
use super::types::LogEntry;

/// It ends with the entry that takes it past the size of one append message.
const MAX_BYTES: usize = 4 * MAX_PROPOSAL_BYTES;
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
pub struct Excerpt {
    /// Each with the position before it, so that it is applied to no other history.
    entries: Vec<(Position, LogEntry)>,
    pub end: Position,
}

impl Excerpt {
    pub fn pack(&self) -> Result<Vec<u8>> {
        Ok(zstd::bulk::compress(&codec::encode(self), COMPRESSION_LEVEL)?)
    }

    pub fn unpack(packed: &[u8]) -> Result<Self> {
        Ok(codec::decode(&zstd::bulk::decompress(packed, MAX_BYTES)?)?)
    }

    /// Applies those of its entries that follow on from `state`.
    pub(super) fn apply_to(self, state: &State) -> Result<()> {
        for (before, entry) in self.entries {
            if before == state.view().position() {
                state.apply(entry)?;
            }
        }
        state.flush()
    }
}

impl Replica {
    /// Some of what has been applied since `after`. `None` if the log no longer goes back to there.
    pub async fn excerpt(&self, after: Position) -> Result<Option<Excerpt>> {
        let (view, mut log) = (self.local_view(), self.shared.log.clone());
        let read = log.limited_get_log_entries(after.index + 1, view.position().index + 1).await?;
        let (mut entries, mut end) = (Vec::new(), after);
        for entry in read {
            let index = entry.log_id.index;
            let Some(next) = position_at(&view, index).filter(|_| index == end.index + 1) else {
                break;
            };
            entries.push((std::mem::replace(&mut end, next), entry));
        }
        let follows = !entries.is_empty() && rushes_ledger::knows(&view, after);
        Ok(follows.then_some(Excerpt { entries, end }))
    }
}
