//! Reports what each open has read and written over. [`Load`] and [`Remains`] say what that comes to.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use rushes_drive::{Caller, Now};
use rushes_programs::Judge;

use super::{Handle, Volume, Writer};
use crate::body::Body;
use crate::failure::Result;
use crate::process::{Sender, lack_of_descriptors};
use crate::read_mode::DirectReads;
use crate::splicing::is_copying;
use crate::{kernel_waits, sqlite};

pub(super) use rushes_programs::{Load, Overwrite, Remains};

/// A look at a process's mappings can wait for the very read that asks for it.
const MAX_WAIT_FOR_MAPPINGS: Duration = Duration::from_secs(2);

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

impl Volume {
    /// A save is checked against what its program has read, so a program that cannot be told from
    /// others may change nothing.
    pub(super) async fn identify_writer(&self, sender: Sender) -> Result<Arc<Caller>> {
        let caller = self.admit(sender).await?;
        if caller.process.pid != 0 {
            return self.admit_shell(&caller).map(|()| caller);
        }
        if let Some(errno) = lack_of_descriptors(sender) {
            return Err(errno);
        }
        self.workstation.with_drive(|drive, now| drive.tell_of_unknown_program(now));
        Err(Errno::EPERM)
    }

    pub(super) fn begin_load(&self, handle: &Handle, mut load: Load) {
        let stat = || self.workstation.with_drive(|drive, now| drive.stat(now, handle.node));
        load.is_fork = handle.is_sambas && stat().is_ok_and(|it| it.name.is_fork());
        *handle.load.lock() = Some(load);
    }

    pub(super) fn begin_fill(&self, handle: &Handle, thread: u32) -> Fill<'_> {
        if let Ok(inode) = self.inodes.lock().get(handle.inode) {
            inode.has_pages = true;
        }
        self.fills.lock().push((thread, handle.inode));
        Fill(&self.fills, (thread, handle.inode))
    }

    /// A later mapping of a handle whose fills are doubted starts with the page cache empty.
    pub(super) async fn note_fill(&self, handle: &Handle, thread: u32, offset: u64, len: u64) {
        self.look_for_writers_mapping(handle, thread).await;
        let is_doubted = self.with_load(handle, |it| it.doubts_next_fill());
        let Some(file) = self.open_file(handle, libc::O_RDONLY).filter(|_| is_doubted) else {
            return self.note_read(handle, offset, len, false);
        };
        if look_at_process(move || file.is_unmapped_by(thread)).await != Some(true) {
            self.with_load(handle, |it| it.doubts_fills = false);
            return self.note_read(handle, offset, len, false);
        }
        let (fills, inode) = (self.fills.clone(), handle.inode);
        let has_other_fills = move || fills.lock().iter().any(|it| it.0 == thread && it.1 != inode);
        if !self.with_load(handle, |it| it.is_spliced_blindly)
            && look_at_process(move || is_copying(thread, file, has_other_fills)).await
                == Some(true)
        {
            self.with_load(handle, |it| it.note_spliced());
            self.note_read(handle, 0, 0, false);
        }
    }

    /// Before Linux 6.6 a writer's `read` fills the page cache, with just the requests that a fault makes.
    async fn look_for_writers_mapping(&self, handle: &Handle, thread: u32) {
        if let Some(writer) = handle.writer.as_ref().filter(|_| !handle.may_fill_to_store())
            && self.with_load(handle, |it| !it.is_proven())
            && let Some(file) = self.open_file(handle, libc::O_RDONLY)
            && look_at_process(move || file.is_unmapped_by(thread)).await != Some(true)
        {
            writer.may_be_mapped.store(true, Ordering::Relaxed);
        }
    }

    /// For the source of a `copy_file_range`.
    pub(super) fn note_copied(&self, handle: &Handle, offset: u64, len: u64) {
        handle.writer.iter().for_each(|it| it.remains.lock().note_read(offset, len));
        self.with_load(handle, |load| {
            self.follow_saves(handle, load);
            load.note_copied(offset, len);
        });
    }

    /// `is_call` is false where the kernel is filling its cache.
    pub(super) fn note_read(&self, handle: &Handle, offset: u64, len: u64, is_call: bool) {
        let Some((offset, len)) = handle.as_programs(offset, len) else { return };
        let is_fault = !is_call && handle.may_fill_to_store();
        if let Some(writer) = handle.writer.as_ref().filter(|_| !is_fault) {
            let mut remains = writer.remains.lock();
            remains.may_be_sqlites |=
                is_call && sqlite::is_first_read(offset, len, writer.draft.bytes.len());
            remains.note_read(offset, len);
        }
        self.with_load(handle, |load| {
            self.follow_saves(handle, load);
            load.note_read(offset, if is_fault { 0 } else { len });
        });
    }

    fn follow_saves(&self, handle: &Handle, load: &mut Load) {
        if let Body::Draft(draft) = &handle.reader.body
            && (!load.knows_its_version() || draft.is_shared.load(Ordering::SeqCst))
            && let Some(reading) = self.judge(|it, _| it.reading_of_draft(draft.id))
        {
            load.follow(reading, draft.bytes.len());
        }
    }

    pub(super) fn note_close(&self, handle: &Handle) {
        handle.backing.get().inspect(|_| handle.reader.note_close());
        let may_splice =
            handle.writer.is_none() && !handle.direct_reads.get().is_none_or(DirectReads::is_samba);
        let has_pages =
            may_splice && self.inodes.lock().get(handle.inode).is_ok_and(|it| it.has_pages);
        self.with_load(handle, |it| it.note_close(has_pages));
    }

    /// Call it before the drive hears of the change.
    pub(super) fn note_overwrite(&self, writer: &Writer, overwrite: Overwrite) {
        let reach = writer.remains.lock().note_overwrite(overwrite);
        let lost = writer.remains.lock().take_lost();
        lost.inspect(|lost| self.judge(|it, _| it.note_lost_unread(writer.id, *lost)));
        reach.inspect(|reach| self.judge(|it, now| it.guard_change(now, writer.id, *reach)));
    }

    pub(super) fn with_load<T: Default>(
        &self,
        handle: &Handle,
        note: impl FnOnce(&mut Load) -> T,
    ) -> T {
        let mut load = handle.load.lock();
        let Some(load) = load.as_mut() else { return T::default() };
        let answer = note(load);
        if load.has_findings() {
            self.judge(|judge, now| {
                load.report(judge, now, handle.writer.as_ref().map(|it| it.id))
            });
        }
        answer
    }

    pub(super) fn judge<T>(&self, call: impl FnOnce(&mut Judge, Now) -> T) -> T {
        self.workstation.with_drive(|drive, now| call(drive.judge_mut(), now))
    }
}

impl Handle {
    /// A store into a mapped page fetches the page too, so such a fill is at most a peek.
    pub(super) fn may_fill_to_store(&self) -> bool {
        self.writer.as_ref().is_some_and(|it| {
            self.direct_reads.get().is_some() || it.may_be_mapped.load(Ordering::Relaxed)
        })
    }
}

impl Handle {
    /// See [`Load::as_programs`].
    pub(super) fn as_programs(&self, offset: u64, len: u64) -> Option<(u64, u64)> {
        self.load.lock().as_ref().map_or(Some((offset, len)), |it| it.as_programs(offset, len))
    }
}

/// `None` if it takes too long.
pub(super) async fn look_at_process<T: Send + 'static>(
    look: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    tokio::time::timeout(MAX_WAIT_FOR_MAPPINGS, kernel_waits::PROCESSES.run(look)).await.ok()?.ok()
}
