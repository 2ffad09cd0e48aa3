//! A file being written.
//!
//! Writes go to the draft's top spool, in place. Once a snapshot refers to that spool, a write
//! over those bytes starts a new one instead, so a snapshot never copies a large file. So does a
//! long stream of writes, so that its disk can be given back a part at a time.

mod freeing;
mod gathering;
mod growth;
mod taking_in;
mod writing;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::area::Folder;
use crate::change_log::{Change, ChangeLog, LogRoom};
use crate::cutting::Content;
use crate::extents::{Extent, Extents, Piece, Source};
use crate::held::Share;
use crate::memo::Memo;
use crate::snapshot::Snapshot;
use crate::spool::Spool;
pub use taking_in::StoredPart;
pub use writing::Spooling;
use writing::Top;

/// A spool must be able to hold any offset, and ext4 stops just short of twice this.
pub const MAX_FILE_BYTES: u64 = 8 << 40;

/// A save's record lists its extents, and must fit in memory and in the journal. Each write that
/// does not go on from another makes one or two.
pub(crate) const MAX_EXTENTS: usize = 1 << 21;

/// Up to this many unsynced bytes ride in the snapshot's record, so a small save costs one sync.
pub const MAX_INLINE_BYTES: u64 = 256 << 10;

/// A cheap handle: clones share one content. Calls block on the local disk and nothing else.
#[derive(Clone)]
pub struct Draft(Arc<Shared>);

struct Shared {
    id: u64,
    folder: Arc<Folder>,
    /// The turn to write to a spool, or to freeze one. It is taken before `state`.
    spooling: Mutex<()>,
    state: Mutex<State>,
    memo: Arc<Memo>,
    staged_since: Instant,
}

#[derive(Default)]
struct State {
    extents: Extents,
    revision: u64,
    written_bytes: u64,
    /// Writes that are in `extents`, and as yet in no spool and no log. Oldest first.
    held: VecDeque<(u64, Bytes)>,
    /// A caller has been asked to spool them, and no snapshot has taken them since.
    is_spooling_due: bool,
    /// How much of its base was in that snapshot's record, and is in no spool either.
    inherited_bytes: u64,
    /// Covers both, from the first change on. A stream's held writes have room on the disk instead.
    share: Share,
    /// How many of its records have carried bytes since it was last synced.
    carriers: u64,
    top: Option<Top>,
    next_layer: u64,
    log: Option<ChangeLog>,
    log_room: Option<LogRoom>,
    /// The first spool alone is the content, so recovery needs no log.
    is_plain: bool,
    growth: growth::Growth,
}

impl Draft {
    pub(crate) fn new(
        folder: &Arc<Folder>,
        id: u64,
        extents: Extents,
        revision: u64,
        staged_since: Option<Instant>,
    ) -> Self {
        let mut state = State::default();
        (state.inherited_bytes, state.share) = (inline_bytes(&extents), folder.held.sibling());
        (state.is_plain, state.extents, state.revision) = (extents.len() == 0, extents, revision);
        let (folder, state) = (folder.clone(), Mutex::new(state));
        Self(Arc::new(Shared {
            id,
            folder,
            spooling: Mutex::default(),
            state,
            memo: Arc::default(),
            staged_since: staged_since.unwrap_or_else(Instant::now),
        }))
    }

    pub fn id(&self) -> u64 {
        self.0.id
    }

    pub fn len(&self) -> u64 {
        self.0.state.lock().extents.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Zero until the first change, and greater after each.
    pub fn revision(&self) -> u64 {
        self.0.state.lock().revision
    }

    /// The length of all its writes together.
    pub fn written_bytes(&self) -> u64 {
        self.0.state.lock().written_bytes
    }

    /// Up to `len` bytes from `offset`; fewer only at the end of the file.
    pub fn read(&self, offset: u64, len: u64) -> io::Result<Vec<Piece>> {
        self.slice(offset, len).read(Spool::read)
    }

    /// The committed contents that it takes bytes from.
    pub fn stored_files(&self) -> std::collections::HashSet<rushes_format::FileRef> {
        Snapshot::detached(self.slice(0, self.len())).stored_files()
    }

    pub fn set_len(&self, len: u64) -> io::Result<()> {
        checked_range(0, len)?;
        let (_turn, state) = &mut self.lock_to_change()?;
        self.note_cut(state, len);
        self.record(state, Change::SetLen(len))?;
        self.0.memo.forget(len..state.extents.len());
        state.extents.set_len(len);
        if len == 0 {
            state.leave_top();
            state.inherited_bytes = 0;
        }
        Ok(())
    }

    /// Makes it a fresh draft of `base`, unless it has changed since `revision`. Returns the new one.
    pub fn start_over(&self, revision: u64, base: &Snapshot) -> Option<u64> {
        let (_turn, mut state) = (self.0.spooling.lock(), self.0.state.lock());
        if state.revision != revision {
            return None;
        }
        state.growth = Default::default();
        // They need no room, which a full disk would not have.
        state.held.clear();
        self.0.memo.forget(0..MAX_FILE_BYTES);
        state.leave_top();
        // The next change starts a log from these extents.
        (state.extents, state.log, state.is_plain) = (base.extents.as_ref().clone(), None, false);
        state.inherited_bytes = inline_bytes(&state.extents);
        state.revision += 1;
        Some(state.revision)
    }

    /// Zeroes a range without changing the length.
    pub fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()> {
        let (_turn, state) = &mut self.lock_to_change()?;
        state.check_room_for(1)?;
        self.clear(state, offset..offset.saturating_add(len))
    }

    /// Copies by reference, as far as `source` goes, and returns how many bytes that was.
    pub fn copy_from(&self, source: &Snapshot, from: u64, to: u64, len: u64) -> io::Result<u64> {
        let slice = source.extents.slice(from, len);
        let range = checked_range(to, slice.len())?;
        if range.is_empty() {
            return Ok(0);
        }
        self.0.folder.check_room()?;
        let (_turn, state) = &mut self.lock_to_change()?;
        state.check_room_for(slice.count())?;
        if range.start < state.extents.len() {
            self.clear(state, range.clone())?;
        }
        for extent in slice.iter() {
            let extent = Extent { start: to + extent.start, ..extent.clone() };
            if let Source::Inline(bytes) = &extent.source {
                // Spooling these keeps every record's inline bytes within their bound.
                self.write_locked(state, extent.start, bytes)?;
            } else {
                self.record(state, Change::Put(extent.to_record()))?;
                self.0.memo.forget(extent.start..extent.end());
                state.extents.put(extent);
            }
        }
        if state.extents.len() < range.end {
            self.record(state, Change::SetLen(range.end))?;
            state.extents.set_len(range.end);
        }
        Ok(slice.len())
    }

    /// A range as it is now, as a file of its own, for [`copy_from`](Self::copy_from). Unlike a
    /// [`snapshot`](Self::snapshot) it is not synced.
    pub fn excerpt(&self, offset: u64, len: u64) -> Snapshot {
        let (_turn, mut state) = (self.0.spooling.lock(), self.0.state.lock());
        state.freeze();
        Snapshot::detached(state.extents.slice(offset, len))
    }

    /// The content as it is now. It survives a power cut once its record does.
    pub fn snapshot(&self) -> io::Result<Snapshot> {
        self.snapshot_with(MAX_INLINE_BYTES, false)
    }

    /// The journal has the snapshot's record, so until its next change the draft needs no room there.
    pub fn note_recorded(&self, revision: u64) {
        let mut state = self.0.state.lock();
        if state.revision == revision {
            state.share.resize(0);
        }
    }

    /// As [`Self::snapshot`], with a limit to the spooled bytes that its record carries.
    /// If it `is_checkpoint`, it leaves out the room at the end that a growing draft has yet to fill.
    pub fn snapshot_with(
        &self,
        max_inline_bytes: u64,
        is_checkpoint: bool,
    ) -> io::Result<Snapshot> {
        let (turn, mut state) = (self.0.spooling.lock(), self.0.state.lock());
        let loose_bytes: u64 = state.extents.iter().filter(|e| is_loose(e)).map(|e| e.len).sum();
        let is_repetitive = state.would_repeat_too_much(loose_bytes);
        let is_carried = loose_bytes <= max_inline_bytes && !is_repetitive;
        state.carriers = if is_carried { state.carriers + 1 } else { 0 };
        if !is_carried {
            self.spool_or_keep_held(&mut state);
        }
        if is_repetitive && let Err(error) = self.gather(&mut state) {
            tracing::debug!(%error, "a draft's small pieces stay apart");
        }
        let (mut extents, revision) = (state.extents.clone(), state.revision);
        if let Some(end) = state.end_of_growth().filter(|_| is_checkpoint) {
            extents.set_len(end);
        }
        let run = state.growth.note_shown(extents.len());
        // From here on a change must be logged, or recovery could not tell that there was one.
        state.is_plain = false;
        state.is_spooling_due = false;
        if is_carried {
            for extent in state.extents.iter().filter(|it| is_loose(it)) {
                let Some((spool, range)) = extent.spooled() else { continue };
                let synced_bytes = spool.durable_below().saturating_sub(range.start);
                for rest in state.extents.within(extent.start + synced_bytes..extent.end()) {
                    if let Piece::Bytes(bytes) = rest.read(Spool::read)? {
                        extents.put(Extent::inline(rest.start, bytes));
                    }
                }
            }
        } else {
            state.freeze();
            drop((turn, state));
            sync_spools(&extents)?;
        }
        Ok(Snapshot { run, ..self.snapshot_of(extents, revision) })
    }

    fn snapshot_of(&self, extents: Extents, revision: u64) -> Snapshot {
        let (memo, staged_since) = (Some(self.0.memo.clone()), Some(self.0.staged_since));
        Snapshot { revision, memo, staged_since, ..Snapshot::detached(extents) }
    }

    fn slice(&self, offset: u64, len: u64) -> Extents {
        self.0.state.lock().extents.slice(offset, len)
    }

    /// The bytes of `range` as they are now, which may be later than `revision`.
    pub(crate) fn content(&self, range: Range<u64>, revision: u64) -> Content {
        let extents = self.0.state.lock().extents.only(range).into();
        Content { extents, head: Bytes::new(), memo: Some(self.0.memo.clone()), revision }
    }

    pub(crate) fn memo(&self) -> &Memo {
        &self.0.memo
    }

    fn clear(&self, state: &mut State, range: Range<u64>) -> io::Result<()> {
        self.note_change(state, range.start);
        self.record(state, Change::Clear { start: range.start, end: range.end })?;
        self.0.memo.forget(range.clone());
        state.extents.clear(range);
        Ok(())
    }

    /// Logs a change that is about to be made.
    fn record(&self, state: &mut State, change: Change) -> io::Result<()> {
        state.revision += 1;
        self.log(state, change)
    }

    fn log(&self, state: &mut State, change: Change) -> io::Result<()> {
        state.is_plain = false;
        let Shared { folder, id, .. } = &*self.0;
        let log = match &mut state.log {
            log if log.as_ref().is_some_and(ChangeLog::is_overgrown) => {
                ChangeLog::replace(log, (folder, *id), &state.extents, state.revision)?
            }
            Some(log) => log,
            none => none.insert(ChangeLog::start(folder, *id, &state.extents, state.revision)?),
        };
        log.append(state.revision, &change)
    }
}

impl State {
    fn check_room_for(&self, more_extents: usize) -> io::Result<()> {
        match self.extents.count() + more_extents > MAX_EXTENTS {
            true => Err(io::Error::from_raw_os_error(libc::EFBIG)),
            false => Ok(()),
        }
    }
}

/// Whether a power cut could lose these bytes unless the snapshot's record carries them.
fn is_loose(extent: &Extent) -> bool {
    match &extent.source {
        Source::Stored { .. } => false,
        Source::Inline(_) => true,
        Source::Spooled { spool, offset } => !spool.is_durable_below(offset + extent.len),
    }
}

fn inline_bytes(extents: &Extents) -> u64 {
    extents.iter().filter(|it| matches!(it.source, Source::Inline(_))).map(|it| it.len).sum()
}

fn sync_spools(extents: &Extents) -> io::Result<()> {
    let mut ends = BTreeMap::new();
    for (spool, range) in extents.iter().filter(|e| is_loose(e)).filter_map(Extent::spooled) {
        let (_, end) = ends.entry(spool.name).or_insert((spool, 0));
        *end = range.end.max(*end);
    }
    ends.values().try_for_each(|(spool, end)| spool.make_durable_below(*end))
}

fn checked_range(offset: u64, len: u64) -> io::Result<Range<u64>> {
    let end = offset.checked_add(len).filter(|&end| end <= MAX_FILE_BYTES);
    end.map(|end| offset..end).ok_or_else(|| io::Error::from_raw_os_error(libc::EFBIG))
}
