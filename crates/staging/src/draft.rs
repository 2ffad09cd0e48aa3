//! A file being written.
//!
//! Writes go to the draft's top spool, in place. Once a snapshot refers to that spool, a write
//! over those bytes starts a new one instead, so a snapshot never copies a large file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::area::Folder;
use crate::change_log::{Change, ChangeLog};
use crate::extents::{Extent, Extents, Piece, Source};
use crate::memo::Memo;
use crate::snapshot::Snapshot;
use crate::spool::{Spool, SpoolName};

/// A spool must be able to hold any offset, and ext4 stops just short of twice this.
pub const MAX_FILE_BYTES: u64 = 8 << 40;

/// Up to this many unsynced bytes ride in the snapshot's record, so a small save costs one sync.
pub(crate) const MAX_INLINE_BYTES: u64 = 256 << 10;

/// Recovery without a change log reads gaps as data, so it must not meet a huge one.
const MAX_UNLOGGED_GAP_BYTES: u64 = 64 << 20;

/// A cheap handle: clones share one content. Calls block on the local disk and nothing else.
#[derive(Clone)]
pub struct Draft(Arc<Shared>);

struct Shared {
    id: u64,
    folder: Arc<Folder>,
    state: Mutex<State>,
    memo: Arc<Memo>,
}

struct State {
    extents: Extents,
    revision: u64,
    top: Option<Top>,
    next_layer: u64,
    log: Option<ChangeLog>,
    /// The first spool alone is the content, so recovery needs no log.
    is_plain: bool,
}

struct Top {
    spool: Arc<Spool>,
    file: Arc<File>,
    /// Snapshots may refer to bytes below this.
    frozen_below: u64,
}

impl Draft {
    pub(crate) fn new(folder: &Arc<Folder>, id: u64, extents: Extents, revision: u64) -> Self {
        let is_plain = extents.len() == 0;
        let state = State { extents, revision, top: None, next_layer: 0, log: None, is_plain };
        let (folder, state) = (folder.clone(), Mutex::new(state));
        Self(Arc::new(Shared { id, folder, state, memo: Arc::default() }))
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

    /// Up to `len` bytes from `offset`; fewer only at the end of the file.
    pub fn read(&self, offset: u64, len: u64) -> io::Result<Vec<Piece>> {
        self.slice(offset, len).read()
    }

    pub fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_locked(&mut self.0.state.lock(), offset, data)
    }

    pub fn set_len(&self, len: u64) -> io::Result<()> {
        checked_range(0, len)?;
        let state = &mut *self.0.state.lock();
        self.record(state, Change::SetLen(len))?;
        self.0.memo.forget(len..state.extents.len());
        state.extents.set_len(len);
        if len == 0 {
            state.top = None;
        }
        Ok(())
    }

    /// Zeroes a range without changing the length.
    pub fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()> {
        self.clear(&mut self.0.state.lock(), offset..offset.saturating_add(len))
    }

    /// Copies by reference, as far as `source` goes, and returns how many bytes that was.
    pub fn copy_from(&self, source: &Snapshot, from: u64, to: u64, len: u64) -> io::Result<u64> {
        let slice = source.extents.slice(from, len);
        let range = checked_range(to, slice.len())?;
        if range.is_empty() {
            return Ok(0);
        }
        self.0.folder.check_room()?;
        let state = &mut *self.0.state.lock();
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
        let state = &mut *self.0.state.lock();
        state.freeze();
        Snapshot::detached(state.extents.slice(offset, len))
    }

    /// The content as it is now. It survives a power cut once its record does.
    pub fn snapshot(&self) -> io::Result<Snapshot> {
        let mut state = self.0.state.lock();
        let (mut extents, revision) = (state.extents.clone(), state.revision);
        // From here on a change must be logged, or recovery could not tell that there was one.
        state.is_plain = false;
        let loose_bytes: u64 = extents.iter().filter(|e| is_loose(e)).map(|e| e.len).sum();
        if loose_bytes <= MAX_INLINE_BYTES {
            for extent in extents.iter_mut().filter(|extent| is_loose(extent)) {
                extent.check()?;
                if let Piece::Bytes(bytes) = extent.read()? {
                    extent.source = Source::Inline(bytes);
                }
            }
        } else {
            state.freeze();
            drop(state);
            sync_spools(&extents)?;
        }
        Ok(Snapshot { extents: extents.into(), revision, memo: Some(self.0.memo.clone()) })
    }

    pub(crate) fn slice(&self, offset: u64, len: u64) -> Extents {
        self.0.state.lock().extents.slice(offset, len)
    }

    pub(crate) fn memo(&self) -> &Memo {
        &self.0.memo
    }

    fn write_locked(&self, state: &mut State, offset: u64, data: &[u8]) -> io::Result<()> {
        let range = checked_range(offset, data.len() as u64)?;
        if range.is_empty() {
            return Ok(());
        }
        self.0.folder.check_room()?;
        if state.top.as_ref().is_none_or(|top| offset < top.frozen_below) {
            // Recovery takes a layer 0 with no log for the whole content, so only a plain draft has one.
            let layer = state.next_layer.max((!state.is_plain).into());
            let name = SpoolName { draft: self.0.id, layer };
            let (spool, file) = Spool::create(&self.0.folder, name)?;
            state.is_plain &= layer == 0;
            state.next_layer = layer + 1;
            state.freeze();
            state.top = Some(Top { spool, file, frozen_below: 0 });
        }
        state.is_plain &= offset <= state.extents.len() + MAX_UNLOGGED_GAP_BYTES;
        // Counting bytes keeps a plain draft's revision at or above the length of its spool,
        // which is the revision that recovery gives it.
        let grown_by = range.end.saturating_sub(state.extents.len());
        state.revision += grown_by.max(1);
        // Before the bytes change, so that a block sealed meanwhile is not remembered.
        self.0.memo.note_write(&range, state.revision);

        let top = state.top.as_ref().expect("created just above");
        top.spool.write(&top.file, offset, data)?;
        let source = Source::Spooled { spool: top.spool.clone(), offset };
        let extent = Extent { start: offset, len: data.len() as u64, source };
        if !state.is_plain {
            self.record(state, Change::Put(extent.to_record()))?;
        }
        state.extents.put(extent);
        Ok(())
    }

    fn clear(&self, state: &mut State, range: Range<u64>) -> io::Result<()> {
        self.record(state, Change::Clear { start: range.start, end: range.end })?;
        self.0.memo.forget(range.clone());
        state.extents.clear(range);
        Ok(())
    }

    /// Logs a change that is about to be made.
    fn record(&self, state: &mut State, change: Change) -> io::Result<()> {
        state.is_plain = false;
        state.log.take_if(|log| log.is_overgrown());
        let log = match &mut state.log {
            Some(log) => log,
            none => {
                let Shared { folder, id, .. } = &*self.0;
                none.insert(ChangeLog::start(folder, *id, &state.extents, state.revision)?)
            }
        };
        state.revision += 1;
        log.append(state.revision, &change)
    }
}

impl State {
    fn freeze(&mut self) {
        if let Some(top) = &mut self.top {
            top.frozen_below = top.spool.freeze();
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
