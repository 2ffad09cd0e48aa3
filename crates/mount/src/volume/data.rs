//! Reading and changing the bytes of open files.
//!
//! The kernel's write-back cache is off: it would report a full disk only at `close`, where most
//! programs ignore errors.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use fuser::{Errno, FallocateFlags, FileHandle, INodeNo};
use rushes_drive::{ProcessId, Stat};

use super::loading::Overwrite;
use super::{Volume, Writer};
use crate::failure::{Result, disk_errno};
use crate::process::{self, Sender};

const MAX_THREADS_PER_HANDLE: usize = 64;

impl Volume {
    pub async fn read(
        &self,
        handle: FileHandle,
        offset: u64,
        len: u32,
        is_call: bool,
    ) -> Result<Vec<Bytes>> {
        let handle = self.handle(handle)?;
        self.note_read(&handle, offset, len.into(), is_call);
        let end = offset.saturating_add(len.into());
        let ends = |stat: &mut Stat| stat.content().is_some_and(|it| it.size() <= end);
        if let Some(stat) = handle.unfinished_read.lock().take_if(ends) {
            self.workstation.note_read_to_end(&stat);
        }
        if let Some(reads) = handle.direct_reads.get() {
            self.read_modes.note_read(reads, len);
        }
        handle.reader.read(self.workstation.readers(), offset, len.into()).await
    }

    /// No `offset` appends. No `sender` is the kernel, writing mapped pages back. Once the program
    /// has its answer, the caller must run what this returns.
    pub fn write(
        &self,
        sender: Option<Sender>,
        handle: FileHandle,
        offset: Option<u64>,
        data: &[u8],
    ) -> Result<impl FnOnce()> {
        let handle = self.handle(handle)?;
        let writer = handle.writer()?;
        let len = data.len() as u64;
        let overwrite = offset.map(|offset| match sender {
            Some(_) => Overwrite::Written { offset, len },
            None => Overwrite::Stored { offset, len },
        });
        let appending = offset.is_none().then(|| writer.draft.appending.lock());
        // The kernel's idea of the end may date from before the draft.
        let offset = offset.unwrap_or_else(|| writer.draft.bytes.len());
        let finish =
            self.workstation.write(&writer.draft.bytes, offset, data).map_err(disk_errno)?;
        drop(appending);
        overwrite.into_iter().for_each(|it| self.note_overwrite(writer, it));
        self.note_write(sender, writer);
        Ok(finish)
    }

    pub(super) fn truncate(&self, handle: FileHandle, size: u64) -> Result<()> {
        let handle = self.handle(handle)?;
        let writer = handle.writer()?;
        writer.draft.bytes.set_len(size).map_err(disk_errno)?;
        // The drive itself asks about emptying, which is no change to an empty file.
        if size > 0 {
            self.note_overwrite(writer, Overwrite::CutTo(size));
        }
        self.workstation.with_drive(|drive, now| drive.truncated(now, writer.id, size));
        Ok(())
    }

    /// `truncate(2)` is a whole save.
    pub(super) async fn truncate_by_path(
        &self,
        sender: Sender,
        number: INodeNo,
        size: u64,
    ) -> Result<()> {
        let (handle, _) = self.open(sender, number, libc::O_WRONLY).await?;
        let truncated = self.truncate(handle, size);
        truncated.and(self.close(sender, handle).await)
    }

    /// Sets no space aside: a draft's holes take none, and staging shares its disk.
    pub fn allocate(
        &self,
        sender: Sender,
        handle: FileHandle,
        offset: u64,
        len: u64,
        mode: FallocateFlags,
    ) -> Result<()> {
        let open = self.handle(handle)?;
        let writer = open.writer()?;
        let end = offset.checked_add(len).ok_or(Errno::EFBIG)?;
        if mode
            .intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE)
        {
            writer.draft.bytes.punch_hole(offset, len).map_err(disk_errno)?;
            self.note_overwrite(writer, Overwrite::Written { offset, len });
            self.note_write(Some(sender), writer);
        }
        if !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE) && end > writer.draft.bytes.len() {
            self.truncate(handle, end)?;
        }
        Ok(())
    }

    /// Copies references to blocks, so nothing is fetched. Returns how many bytes that covered.
    pub fn copy_range(
        &self,
        sender: Sender,
        from: (FileHandle, u64),
        to: (FileHandle, u64),
        len: u64,
    ) -> Result<u64> {
        let (source, target) = (self.handle(from.0)?, self.handle(to.0)?);
        let writer = target.writer()?;
        self.note_read(&source, from.1, len, true);
        let (excerpt, offset) = source.reader.body.excerpt(from.1, len);
        let copied =
            writer.draft.bytes.copy_from(&excerpt, offset, to.1, len).map_err(disk_errno)?;
        if copied > 0 {
            self.note_overwrite(writer, Overwrite::Written { offset: to.1, len: copied });
            self.note_write(Some(sender), writer);
        }
        Ok(copied)
    }

    fn note_write(&self, sender: Option<Sender>, writer: &Writer) {
        writer.has_written.store(true, Ordering::Relaxed);
        let process = sender.and_then(|sender| writer.process_of(sender.thread));
        self.workstation.with_drive(|drive, now| drive.wrote(now, writer.id, process));
    }
}

impl Writer {
    fn process_of(&self, thread: u32) -> Option<ProcessId> {
        let mut threads = self.threads.lock();
        if let Some(&(_, process)) = threads.iter().find(|(known, _)| *known == thread) {
            return Some(process);
        }
        let process = process::process_of(thread)?;
        if threads.len() == MAX_THREADS_PER_HANDLE {
            // The first is the opener's.
            threads.remove(1);
        }
        threads.push((thread, process));
        Some(process)
    }
}
