//! What 01544c6b kept in the bucket beside its backups: stretches of its log, and registers of
//! revocations and rights. They are only read, and only to carry on one of its backups.

use std::cmp::Reverse;

use anyhow::Result;
use rushes_format::codec;
use rushes_ledger::{Position, Register};
use serde::Deserialize;

use super::access::Outage;
use super::{Manifest, Shelf, wait_for};
use crate::replica::{LogEntry, State};

const MAX_EXCERPT_BYTES: usize = 64 << 20;

/// Log entries from `after` up to the position of their manifest.
#[derive(Deserialize)]
struct Stretch {
    after: Position,
    manifest: Manifest,
}

/// What a stretch's parts hold.
#[derive(Deserialize)]
struct Excerpt {
    /// Each with the position before it.
    entries: Vec<(Position, LogEntry)>,
}

impl Stretch {
    /// Whether it has the entry after `state`'s last, of that history or of another.
    fn spans(&self, state: &State) -> bool {
        (self.after.index..self.manifest.position.index).contains(&state.view().position().index)
    }

    fn read(&self, shelf: &Shelf) -> Result<Excerpt> {
        let parts = (0..self.manifest.parts).map(|it| wait_for(shelf.part(&self.manifest, it)));
        let packed = parts.collect::<Result<Vec<_>>>()?.concat();
        Ok(codec::decode(&zstd::bulk::decompress(&packed, MAX_EXCERPT_BYTES)?)?)
    }
}

/// Carries `state` on with the log of the generation of `rank`. It fails if damage stops it.
pub fn replay(shelf: &Shelf, rank: u64, state: &State) -> Result<()> {
    let names = wait_for(shelf.access.list("hub-log-"))?;
    let mut stretches: Vec<Stretch> = wait_for(shelf.records(names))?;
    stretches.retain(|it| it.manifest.rank == rank);
    // Where the log has forked, the later history is the one to follow.
    stretches.sort_by_key(|it| Reverse(it.manifest.taken));
    let mut unread = Vec::new();
    while let Some(at) = stretches.iter().position(|it| it.spans(state)) {
        let stretch = stretches.remove(at);
        match stretch.read(shelf) {
            Ok(excerpt) => {
                for (before, entry) in excerpt.entries {
                    if before == state.view().position() {
                        state.apply(entry)?;
                    }
                }
                state.flush()?;
            }
            Err(error) if error.is::<Outage>() => return Err(error),
            Err(damage) => unread.push((stretch, damage)),
        }
    }
    unread.into_iter().find(|(it, _)| it.spans(state)).map_or(Ok(()), |(_, damage)| Err(damage))
}

pub async fn registers(shelf: &Shelf) -> Result<Vec<Register>> {
    shelf.records(shelf.access.list("hub-register-").await?).await
}
