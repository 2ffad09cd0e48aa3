//! Tells the drive how much each open has read and written over, which decides what a save is
//! based on.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use rushes_drive::{BytesRead, Caller, Reach, Reading};
use rushes_ledger::OpId;

use super::delivery::Delivery;
use super::{Handle, Volume, Writer};
use crate::body::{Body, OpenDraft};
use crate::descriptors::OpenFile;
use crate::failure::Result;
use crate::kernel_waits;
use crate::process::{Sender, lack_of_descriptors};
use crate::ranges::Ranges;
use crate::read_mode::DirectReads;
use crate::splicing::is_copying;
use crate::sqlite;

/// A look at a process's mappings can wait for the very read that asks for it.
const MAX_WAIT_FOR_MAPPINGS: Duration = Duration::from_secs(2);

/// The reads of one open, until they amount to all of its file.
pub(super) struct Load {
    /// `None` for a handle that can write, whose reads are those of its draft.
    pub reader: Option<(Arc<Caller>, Reading)>,
    pub file_bytes: u64,
    pub delivery: Delivery,
    is_exact: bool,
    read: Ranges,
    /// What has gone straight to other files.
    copied: Ranges,
    /// How many bytes the drive last heard of.
    told: Option<u64>,
    /// What goes to the page cache counts only once the file is known to be mapped.
    pub doubts_fills: bool,
    /// A call has taken an unknown part through that cache. Later ones are not looked into.
    is_spliced_blindly: bool,
    /// For a draft, the version that it grew from when `read` was begun.
    grown_from: Option<OpId>,
    /// The drive has heard of most.
    is_over: bool,
}

impl Load {
    pub fn new(reader: Option<(Arc<Caller>, Reading)>, file_bytes: u64, is_exact: bool) -> Self {
        Self {
            grown_from: reader.as_ref().map(|(_, it)| it.version),
            reader,
            file_bytes,
            is_exact,
            delivery: Delivery::default(),
            copied: Ranges::default(),
            read: Ranges::default(),
            told: None,
            doubts_fills: false,
            is_spliced_blindly: false,
            is_over: false,
        }
    }
}

/// The reads for the page cache that are under way, each with its thread.
pub(super) type Fills = Arc<Mutex<Vec<(u32, INodeNo)>>>;

/// One of those, until it is dropped.
pub(super) struct Fill<'a>(&'a Fills, (u32, INodeNo));

impl Drop for Fill<'_> {
    fn drop(&mut self) {
        let mut all = self.0.lock();
        if let Some(at) = all.iter().position(|it| *it == self.1) {
            all.swap_remove(at);
        }
    }
}

/// What a writer has left of the bytes that it opened.
pub(super) struct Remains {
    bytes: u64,
    /// Those that it has read, written over or cut off.
    met: Ranges,
    /// How many of them had gone before it read them.
    lost_unread: u64,
    is_appender: bool,
    /// It has called `read`, as opposed to touching a mapped page.
    has_read: bool,
    /// It has made SQLite's first read, of a file that is a whole number of pages. A new or
    /// encrypted database has no header to be known by.
    pub may_be_sqlites: bool,
    /// The drive has heard that most are lost.
    is_over: bool,
}

impl Remains {
    pub fn new(bytes: u64, is_appender: bool) -> Self {
        let met = Ranges::default();
        let (has_read, may_be_sqlites, is_over) = (false, false, false);
        Self { bytes, met, lost_unread: 0, is_appender, has_read, may_be_sqlites, is_over }
    }

    /// Returns how many of those bytes it had not met before.
    fn meet(&mut self, offset: u64, len: u64) -> u64 {
        let before = self.met.bytes();
        self.met.add(offset..offset.saturating_add(len).min(self.bytes));
        self.met.bytes().saturating_sub(before)
    }
}

/// What is about to be done to a writer's bytes.
pub(super) enum Overwrite {
    Written {
        offset: u64,
        len: u64,
    },
    /// Through a mapping, by whole pages.
    Stored {
        offset: u64,
        len: u64,
    },
    CutTo(u64),
}

impl Volume {
    /// A save is checked against what its program has read, so a program that cannot be told from
    /// others may change nothing.
    pub(super) async fn identify_writer(&self, sender: Sender) -> Result<Arc<Caller>> {
        let caller = self.callers.identify(sender).await;
        if caller.process.pid != 0 {
            return Ok(caller);
        }
        if let Some(errno) = lack_of_descriptors(sender) {
            return Err(errno);
        }
        self.workstation.with_drive(|drive, now| drive.tell_of_unknown_program(now));
        Err(Errno::EPERM)
    }

    pub(super) fn begin_fill(&self, handle: &Handle, thread: u32) -> Fill<'_> {
        if let Ok(inode) = self.inodes.lock().get(handle.inode) {
            inode.has_pages = true;
        }
        self.fills.lock().push((thread, handle.inode));
        Fill(&self.fills, (thread, handle.inode))
    }

    /// The kernel may be filling a cache that the program does not read from, as after `posix_fadvise`,
    /// or serving a `sendfile`, which its target may cut short unseen. So that is only a peek. A later
    /// mapping of such a handle starts with that cache empty.
    pub(super) async fn note_fill(&self, handle: &Handle, thread: u32, offset: u64, len: u64) {
        let is_doubted =
            handle.load.lock().as_ref().is_some_and(|it| it.doubts_fills && !it.is_over);
        let Some(file) = self.as_open_file(handle).filter(|_| is_doubted) else {
            return self.note_read(handle, offset, len, false);
        };
        if look_at_process(move || file.is_unmapped_by(thread)).await != Some(true) {
            handle.load.lock().iter_mut().for_each(|it| it.doubts_fills = false);
            return self.note_read(handle, offset, len, false);
        }
        if handle.load.lock().as_ref().is_none_or(|it| it.is_spliced_blindly) {
            return;
        }
        let (fills, inode) = (self.fills.clone(), handle.inode);
        let has_other_fills = move || fills.lock().iter().any(|it| it.0 == thread && it.1 != inode);
        if look_at_process(move || is_copying(thread, file, has_other_fills)).await != Some(true) {
            return;
        }
        if let Some(it) = handle.load.lock().as_mut() {
            (it.is_exact, it.is_spliced_blindly) = (false, true);
        }
        self.note_read(handle, 0, 0, false);
    }

    pub(super) fn as_open_file(&self, handle: &Handle) -> Option<OpenFile> {
        let numbers = [handle.inode.0, handle.node.inode_number()];
        Some(OpenFile { device: (*self.device.get()?)?, numbers, access: libc::O_RDONLY })
    }

    /// For the source of a `copy_file_range`.
    pub(super) fn note_copied(&self, handle: &Handle, offset: u64, len: u64) {
        if let Some(writer) = &handle.writer {
            let mut remains = writer.remains.lock();
            remains.has_read = true;
            remains.meet(offset, len);
        }
        let mut load = handle.load.lock();
        let Some(it) = load.as_mut() else { return };
        if let Body::Draft(draft) = &handle.reader.body {
            self.follow_saves(draft, it);
        }
        let before = it.copied.bytes();
        it.copied.add(offset..offset.saturating_add(len).min(it.file_bytes));
        let copied = BytesRead { bytes: it.copied.bytes(), is_copied: true, ..it.bytes_read() };
        let was_most = BytesRead { bytes: before, ..copied }.is_most();
        if !it.is_over && (before == 0 || copied.is_most() != was_most) {
            self.tell_of(handle, it, copied);
            it.told = it.told.or(Some(0));
        }
    }

    /// `is_call` is false where the kernel is filling its cache.
    pub(super) fn note_read(&self, handle: &Handle, offset: u64, len: u64, is_call: bool) {
        // A store into a mapped page fetches the page too, so that is at most a peek.
        let is_fault = !is_call && handle.writer.is_some() && handle.direct_reads.get().is_some();
        if let Some(writer) = handle.writer.as_ref().filter(|_| !is_fault) {
            let mut remains = writer.remains.lock();
            remains.may_be_sqlites |= is_call
                && (offset, len) == (sqlite::FIRST_READ.0, sqlite::FIRST_READ.1.into())
                && writer.draft.bytes.len().is_multiple_of(sqlite::MIN_PAGE_BYTES.into());
            remains.has_read = true;
            remains.meet(offset, len);
        }
        let mut load = handle.load.lock();
        let Some(it) = load.as_mut() else { return };
        if let Body::Draft(draft) = &handle.reader.body {
            self.follow_saves(draft, it);
        }
        if it.is_over {
            return;
        }
        if !is_fault {
            it.read.add(offset..offset.saturating_add(len).min(it.file_bytes));
        }
        // Each telling writes a row.
        let bytes = it.read.bytes();
        if it.told.is_none_or(|told| bytes > told.saturating_mul(2)) || it.bytes_read().is_most() {
            self.tell_of_load(handle, &mut load);
        }
    }

    /// Those who share a draft save it in turn. Each save is a version, with a size of its own, and
    /// an open that began before it can load it.
    fn follow_saves(&self, draft: &OpenDraft, load: &mut Load) {
        if load.grown_from.is_some() && !draft.is_shared.load(Ordering::SeqCst) {
            return;
        }
        let Some(reading) =
            self.workstation.with_drive(|it, _| it.judge().reading_of_draft(draft.id))
        else {
            return;
        };
        if load.grown_from.replace(reading.version) != Some(reading.version) {
            (load.file_bytes, load.read) = (draft.bytes.len(), Ranges::default());
            (load.copied, load.delivery) = Default::default();
            // Having looked before, it sees the others' writes as on a local disk. That is no peek.
            (load.told, load.is_over) = (load.told.map(|_| u64::MAX), false);
            load.reader.iter_mut().for_each(|(_, it)| *it = reading.clone());
        }
    }

    /// For an open whose reads may all come from the page cache.
    pub(super) fn note_open(&self, handle: &Handle) {
        self.tell_of_load(handle, &mut handle.load.lock());
    }

    pub(super) fn note_close(&self, handle: &Handle) {
        let may_splice =
            handle.writer.is_none() && !handle.direct_reads.get().is_none_or(DirectReads::is_samba);
        let has_pages =
            may_splice && self.inodes.lock().get(handle.inode).is_ok_and(|it| it.has_pages);
        let mut load = handle.load.lock();
        // `sendfile` may have read it unseen. That is a first base, as any open through the cache is.
        if let Some(it) =
            load.as_mut().filter(|it| has_pages && it.told.is_none() && !it.doubts_fills)
        {
            it.is_exact = false;
            self.tell_of_load(handle, &mut load);
        } else if load.as_ref().is_some_and(|it| it.told.is_some_and(|told| told < it.read.bytes()))
        {
            self.tell_of_load(handle, &mut load);
        }
    }

    fn tell_of_load(&self, handle: &Handle, load: &mut Option<Load>) {
        let Some(it) = load else { return };
        let read = it.bytes_read();
        self.tell_of(handle, it, read);
        (it.told, it.is_over) = (Some(read.bytes), read.is_most());
        // A draft's is kept, as that can be saved again.
        load.take_if(|it| {
            it.is_over && it.is_proven() && matches!(handle.reader.body, Body::Version(_))
        });
    }

    pub(super) fn tell_of(&self, handle: &Handle, load: &Load, read: BytesRead) {
        self.workstation.with_drive(|drive, now| match (&load.reader, &handle.writer) {
            (Some((caller, reading)), _) => drive.judge_mut().note_look(now, caller, reading, read),
            (None, Some(writer)) => drive.judge_mut().note_look_through(now, writer.id, read),
            (None, None) => {}
        });
    }

    /// Call it before the drive hears of the change.
    pub(super) fn note_overwrite(&self, writer: &Writer, overwrite: Overwrite) {
        let mut remains = writer.remains.lock();
        if remains.is_over {
            return;
        }
        remains.lost_unread += match overwrite {
            Overwrite::Written { offset, len } | Overwrite::Stored { offset, len } => {
                remains.meet(offset, len)
            }
            Overwrite::CutTo(bytes) if bytes < remains.bytes => remains.meet(bytes, u64::MAX),
            Overwrite::CutTo(_) => return,
        };
        let is_blind_store = matches!(overwrite, Overwrite::Stored { .. }) && !remains.has_read;
        let is_most = remains.lost_unread > remains.bytes / 2 || remains.bytes == 0;
        let reach = if is_blind_store || is_most {
            remains.is_over = true;
            Reach::Whole
        } else if std::mem::take(&mut remains.is_appender) {
            Reach::Part
        } else {
            return;
        };
        drop(remains);
        self.workstation
            .with_drive(|drive, now| drive.judge_mut().guard_change(now, writer.id, reach));
    }
}

/// `None` if it takes too long.
pub(super) async fn look_at_process<T: Send + 'static>(
    look: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    tokio::time::timeout(MAX_WAIT_FOR_MAPPINGS, kernel_waits::PROCESSES.run(look)).await.ok()?.ok()
}

impl Load {
    fn bytes_read(&self) -> BytesRead {
        BytesRead {
            bytes: self.read.bytes(),
            file_bytes: self.file_bytes,
            is_exact: self.is_exact,
            is_copied: false,
        }
    }
}
