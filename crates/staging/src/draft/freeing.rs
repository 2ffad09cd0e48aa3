//! Giving a draft's disk back while its program is still writing.
//!
//! Its start is sealed as a file of its own, and the draft then takes those bytes from that stored
//! file. No spool is ever altered: one goes, as always, when nothing refers to it any more. So a
//! save that is already queued keeps its bytes, and a read under way cannot meet a hole.

use std::collections::BTreeSet;
use std::io;

use rushes_format::FileRef;

use super::{Draft, State};
use crate::change_log::{ChangeLog, LogRoom};
use crate::extents::{Extent, Source};
use crate::snapshot::Snapshot;

impl Draft {
    /// Whether [`oldest_part`](Self::oldest_part) would give one.
    pub fn can_free(&self) -> bool {
        self.0.state.lock().retired(self.0.id).next().is_some()
    }

    /// The file as it is now, from its start to the last byte in its oldest spool, or in later ones
    /// that are sealed already. It is not synced.
    pub fn oldest_part(&self) -> Option<Snapshot> {
        let (_turn, mut state) = (self.0.spooling.lock(), self.0.state.lock());
        let (memo, retired) = (&self.0.memo, || state.retired(self.0.id));
        let (oldest, _) = retired().min()?;
        let sealed_below = memo.early().map_or(0, |it| it.offset());
        let due = retired().filter(|&(layer, end)| layer == oldest || end <= sealed_below);
        // Any other end would move the cuts after it, and those blocks would be sent twice.
        let end = memo.end_of_piece_at(due.map(|(_, end)| end).max()?);
        state.freeze();
        let part = Snapshot::detached(state.extents.slice(0, end));
        Some(Snapshot { revision: state.revision, memo: Some(memo.clone()), ..part })
    }

    /// `file` is what `part` was sealed as, and its blocks are safe. Whatever has not changed since
    /// is taken from there from now on, after a power cut too.
    /// Their disk is free once `part` is dropped, unless another snapshot needs it.
    pub fn take_from_store(&self, part: &Snapshot, file: FileRef) -> io::Result<()> {
        self.refer_to_store(part, file)?;
        let state = self.0.state.lock();
        let kept =
            BTreeSet::from_iter(state.extents.iter().filter_map(|it| Some(it.spooled()?.0.name)));
        drop(state);
        for extent in part.extents.iter() {
            if let Some((spool, _)) = extent.spooled().filter(|it| !kept.contains(&it.0.name)) {
                spool.wait_for_write_back();
            }
        }
        Ok(())
    }

    fn refer_to_store(&self, part: &Snapshot, file: FileRef) -> io::Result<()> {
        let (_turn, state) = (self.0.spooling.lock(), &mut *self.0.state.lock());
        let mut extents = state.extents.clone();
        for then in part.extents.iter() {
            let overlapping = state.extents.within(then.start..then.end());
            for Extent { start, len, .. } in overlapping.filter(|now| then.has_source_of(now)) {
                extents.put(Extent { start, len, source: Source::Stored { file, offset: start } });
            }
        }
        ChangeLog::replace(&mut state.log, (&self.0.folder, self.0.id), &extents, state.revision)?;
        (state.extents, state.is_plain) = (extents, false);
        LogRoom::keep(&mut state.log_room, &self.0.folder, self.0.id, &state.extents);
        let first_staged = part.extents.iter().find(|it| it.spooled().is_some());
        self.0.memo.note_freed(first_staged.map_or(0, |it| it.start)..part.len());
        Ok(())
    }
}

impl State {
    /// The end of each extent in a spool that takes no more of the draft's writes, and its layer
    /// unless it is an earlier draft's.
    fn retired(&self, draft: u64) -> impl Iterator<Item = (Option<u64>, u64)> {
        let spooled = self.extents.iter().filter_map(|it| Some((it.spooled()?.0.name, it.end())));
        spooled.map(move |(name, end)| ((name.draft == draft).then_some(name.layer), end)).filter(
            |(layer, _)| layer.map_or(self.written_bytes > 0, |it| it + 1 < self.next_layer),
        )
    }
}
