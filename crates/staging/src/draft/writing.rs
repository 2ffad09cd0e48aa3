//! How a write's bytes get into a spool.
//!
//! A write that cannot run out of space may be *held* in memory first, so that its program need not
//! wait for the spool: a small draft fits in its snapshot's record, and a stream of appends has had
//! its space set aside. Reads and snapshots include what is held, and a crash loses it.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::MutexGuard;
use rustix::fs::{FallocateFlags, fallocate};

use super::{Draft, MAX_INLINE_BYTES, State, checked_range};
use crate::change_log::{Change, LogRoom};
use crate::extents::{Extent, Source};
use crate::spool::{Spool, SpoolName};

/// Each is an extent of its own in a record.
const MAX_HELD_WRITES: usize = 64;

/// Shorter appends start no stream: answering them early saves less than setting space aside costs.
const MIN_STREAMED_BYTES: usize = 128 << 10;

/// A file's first write may be all of it, unless it fills a request of the kernel's, less a page.
const MIN_FIRST_STREAMED_BYTES: usize = 1020 << 10;

/// How far a stream's program may run ahead of its spool.
const RESERVED_BYTES: u64 = 4 << 20;

/// Recovery without a change log reads gaps as data, so it must not meet a huge one.
const MAX_UNLOGGED_GAP_BYTES: u64 = 64 << 20;

/// What is left to do after [`Draft::accept`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Spooling {
    /// It is done, or has been asked for already.
    Arranged,
    /// Call [`Draft::spool_small`] in a moment. A snapshot may well come first, and spare the work.
    Soon,
    /// Call [`Draft::spool_held`] while the program prepares its next write.
    Now,
}

/// The spool that writes go to.
#[derive(Clone)]
pub(super) struct Top {
    spool: Arc<Spool>,
    file: Arc<File>,
    /// Snapshots may refer to bytes below this.
    frozen_below: u64,
    /// The disk has set space aside for these bytes.
    reserved: Range<u64>,
    /// Of writes that were long, followed on or filled a gap. Scattered rewrites must stay in place,
    /// or each spool would linger for its last few bytes.
    streamed_bytes: u64,
    last_write_end: u64,
}

impl Draft {
    pub fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let (_turn, mut state) = self.lock_to_change()?;
        self.write_locked(&mut state, offset, data)
    }

    /// As [`write`](Self::write), but it may leave the bytes held.
    pub fn accept(&self, offset: u64, data: &[u8]) -> io::Result<Spooling> {
        if let Some(spooling) = self.hold(&mut self.0.state.lock(), offset, data)? {
            return Ok(spooling);
        }
        // A stream that had run too far ahead has room again after this.
        let (_turn, mut state) = self.lock_to_change()?;
        match self.hold(&mut state, offset, data)? {
            Some(spooling) => Ok(spooling),
            None => self.write_locked(&mut state, offset, data).map(|()| Spooling::Arranged),
        }
    }

    /// Puts held bytes where a crash of this process does not lose them, unless a snapshot has.
    pub fn spool_held(&self) {
        let (_turn, mut state) = (self.0.spooling.lock(), self.0.state.lock());
        if state.is_spooling_due {
            self.spool_or_keep_held(&mut state);
        }
    }

    /// As [`spool_held`](Self::spool_held), but it never waits for a stream.
    pub fn spool_small(&self) {
        if self.0.state.lock().top.is_none() {
            self.spool_held();
        }
    }

    /// Nothing is held once this returns.
    pub(super) fn lock_to_change(&self) -> io::Result<(MutexGuard<'_, ()>, MutexGuard<'_, State>)> {
        let (turn, mut state) = (self.0.spooling.lock(), self.0.state.lock());
        self.spool_all_held(&mut state)?;
        let inherited_bytes = state.inherited_bytes;
        if !state.share.resize(inherited_bytes) {
            self.spool_inherited(&mut state)?;
        }
        Ok((turn, state))
    }

    fn spool_inherited(&self, state: &mut State) -> io::Result<()> {
        for extent in state.extents.clone().iter() {
            if let Source::Inline(bytes) = &extent.source {
                self.spool(state, extent.start, bytes)?;
            }
        }
        state.inherited_bytes = 0;
        state.share.resize(0);
        Ok(())
    }

    pub(super) fn write_locked(
        &self,
        state: &mut State,
        offset: u64,
        data: &[u8],
    ) -> io::Result<()> {
        let range = checked_range(offset, data.len() as u64)?;
        if range.is_empty() {
            return Ok(());
        }
        self.note_change(state, offset);
        self.note_write(state, &range)?;
        self.spool(state, offset, data)
    }

    pub(super) fn spool(&self, state: &mut State, offset: u64, data: &[u8]) -> io::Result<()> {
        // Nothing counts space that is set aside, and a gap in it may never be filled.
        if let Some(top) = state.top.as_mut().filter(|top| offset > top.spool.len()) {
            top.give_back();
        }
        let reserved = self.top_for(state, offset)?.write(offset, data)?;
        self.note_spooled(state, offset..offset + data.len() as u64, reserved)
    }

    /// Their programs have been answered, so a failure is left for the next change to meet.
    pub(super) fn spool_or_keep_held(&self, state: &mut MutexGuard<State>) {
        if let Err(error) = self.spool_all_held(state) {
            tracing::debug!(%error, "a draft's last writes stay in memory");
        }
    }

    /// `None` if the write cannot be held.
    fn hold(&self, state: &mut State, offset: u64, data: &[u8]) -> io::Result<Option<Spooling>> {
        let range = checked_range(offset, data.len() as u64)?;
        let held_bytes = state.held.iter().map(|(_, bytes)| bytes.len() as u64).sum::<u64>();
        let (fits, spooling) = match &state.top {
            None => (held_bytes + data.len() as u64 <= MAX_INLINE_BYTES, Spooling::Soon),
            Some(Top { spool, reserved, .. }) => {
                let is_append = offset == spool.len().max(state.held_end());
                (is_append && reserved.start <= offset && range.end <= reserved.end, Spooling::Now)
            }
        };
        if !fits
            || state.growth.has_shown(offset)
            || range.is_empty()
            || state.held.len() == MAX_HELD_WRITES
        {
            return Ok(None);
        }
        let share_bytes = state.inherited_bytes + held_bytes + data.len() as u64;
        if spooling == Spooling::Soon && !state.share.resize(share_bytes) {
            return Ok(None);
        }
        self.note_write(state, &range)?;
        // A small draft's bytes may stay for as long as its save is queued.
        let bytes = match spooling {
            Spooling::Now => Bytes::copy_from_slice(data),
            _ => Bytes::copy_from_slice(data),
        };
        state.extents.put(Extent::inline(offset, bytes.clone()));
        state.held.push_back((offset, bytes));
        let was_due = std::mem::replace(&mut state.is_spooling_due, true);
        Ok(Some(if was_due { Spooling::Arranged } else { spooling }))
    }

    /// Call it before the bytes change, so that a block sealed meanwhile is not remembered.
    fn note_write(&self, state: &mut State, range: &Range<u64>) -> io::Result<()> {
        self.0.folder.check_room()?;
        state.check_room_for(1)?;
        state.is_plain &= range.start <= state.extents.len() + MAX_UNLOGGED_GAP_BYTES;
        // Counting bytes keeps a plain draft's revision at or above the length of its spool,
        // which is the revision that recovery gives it.
        let grown_by = range.end.saturating_sub(state.extents.len());
        state.revision += grown_by.max(1);
        state.written_bytes += range.end - range.start;
        self.0.memo.note_write(range, state.revision);
        Ok(())
    }

    /// The caller has the turn. More may be held meanwhile, and is spooled too.
    fn spool_all_held(&self, state: &mut MutexGuard<State>) -> io::Result<()> {
        let mut spool_each = || {
            while let Some((offset, bytes)) = state.held.front().cloned() {
                let (top, range) =
                    (self.top_for(state, offset)?, offset..offset + bytes.len() as u64);
                let reserved = MutexGuard::unlocked(state, || top.write(offset, &bytes))?;
                self.note_spooled(state, range.clone(), reserved)?;
                state.held.pop_front();
                let State { held, extents, .. } = &mut **state;
                // An older write must not show over a newer one.
                for (start, newer) in held.iter().skip_while(|(start, _)| *start >= range.end) {
                    extents.put(Extent::inline(*start, newer.clone()));
                }
            }
            Ok(())
        };
        let spooled = spool_each();
        state.is_spooling_due = false;
        if spooled.is_ok() {
            let inherited_bytes = state.inherited_bytes;
            state.share.resize(inherited_bytes);
        }
        spooled
    }

    fn top_for(&self, state: &mut State, offset: u64) -> io::Result<Top> {
        if let Some(top) = state.top.as_ref().filter(|top| offset >= top.frozen_below)
            && (top.streamed_bytes < top.spool.limit_bytes() || top.reserved.contains(&offset))
        {
            return Ok(top.clone());
        }
        if state
            .top
            .as_ref()
            .is_some_and(|top| top.streamed_bytes >= RESERVED_BYTES.min(top.spool.limit_bytes()))
        {
            LogRoom::keep(&mut state.log_room, &self.0.folder, self.0.id, &state.extents);
        }
        // Recovery takes a layer 0 with no log for the whole content, so only a plain draft has one.
        let layer = state.next_layer.max((!state.is_plain).into());
        let (spool, file) = Spool::create(&self.0.folder, SpoolName { draft: self.0.id, layer })?;
        state.is_plain &= layer == 0;
        state.next_layer = layer + 1;
        state.leave_top();
        let (frozen_below, reserved, streamed_bytes, last_write_end) = Default::default();
        let top = Top { spool, file, frozen_below, reserved, streamed_bytes, last_write_end };
        Ok(state.top.insert(top).clone())
    }

    fn note_spooled(
        &self,
        state: &mut State,
        range: Range<u64>,
        reserved: Range<u64>,
    ) -> io::Result<()> {
        let top = state.top.as_mut().expect("only the holder of the turn replaces it");
        top.reserved = reserved;
        let follows_on = std::mem::replace(&mut top.last_write_end, range.end) == range.start;
        let is_new = || state.extents.within(range.clone()).next().is_none();
        if follows_on || is_new() || range.end - range.start >= MIN_STREAMED_BYTES as u64 {
            top.streamed_bytes += range.end - range.start;
        }
        let source = Source::Spooled { spool: top.spool.clone(), offset: range.start };
        let extent = Extent { start: range.start, len: range.end - range.start, source };
        if !state.is_plain {
            self.log(state, Change::Put(extent.to_record()))?;
        }
        state.extents.put(extent);
        Ok(())
    }
}

impl Top {
    /// Returns what is reserved afterwards.
    fn write(&self, offset: u64, data: &[u8]) -> io::Result<Range<u64>> {
        let (end, is_append) = (offset + data.len() as u64, offset == self.spool.len());
        self.spool.write(&self.file, offset, data)?;
        let min_bytes = if offset == 0 { MIN_FIRST_STREAMED_BYTES } else { MIN_STREAMED_BYTES };
        let is_stream = is_append && data.len() >= min_bytes;
        let needs_more = self.reserved.end < end + RESERVED_BYTES * 3 / 4
            && self.streamed_bytes + RESERVED_BYTES < self.spool.limit_bytes();
        let reserve = || fallocate(&*self.file, FallocateFlags::KEEP_SIZE, end, RESERVED_BYTES);
        let can_spare = || rushes_disk::may_have_room(&self.file, 2 * RESERVED_BYTES);
        Ok(match is_stream && needs_more && can_spare() && reserve().is_ok() {
            true => end..end + RESERVED_BYTES,
            false => self.reserved.clone(),
        })
    }

    fn give_back(&mut self) {
        if std::mem::take(&mut self.reserved).end > self.spool.len() {
            // A failure loses only space.
            let _ = self.file.set_len(self.spool.len());
        }
    }
}

impl State {
    /// The caller has the turn.
    pub(super) fn freeze(&mut self) {
        if let Some(top) = &mut self.top {
            top.frozen_below = top.spool.freeze();
        }
    }

    pub(super) fn leave_top(&mut self) {
        self.freeze();
        if let Some(mut top) = self.top.take() {
            top.give_back();
        }
    }

    fn held_end(&self) -> u64 {
        self.held.back().map_or(0, |(offset, bytes)| offset + bytes.len() as u64)
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.leave_top();
    }
}
