//! Reading and changing the bytes of open files.
//!
//! The kernel's write-back cache is off: it would report a full disk only at `close`, where most
//! programs ignore errors.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FallocateFlags, FileHandle, INodeNo};
use rushes_drive::{Drive, HandleId, Now, ProcessId, Stat, Touch};
use rushes_programs::family;
use rushes_programs::forget_ended_threads;
use rushes_staging::Draft;

use super::loading::Overwrite;
use super::{Handle, Volume, Writer};
use crate::body::Body;
use crate::failure::Result;
use crate::process::{self, Sender};
use crate::read_mode::SAMBA;
use crate::sqlite;
use crate::stale_pages::edges;

const CACHE_LINE_BYTES: usize = 64;
/// A look at a process can wait for the very read that has failed.
const MAX_WAIT_FOR_READER: Duration = Duration::from_secs(2);

type TellOfWrite = fn(&mut Drive, Now, HandleId, Option<ProcessId>);

impl Volume {
    pub async fn read(
        &self,
        sender: Sender,
        handle: FileHandle,
        offset: u64,
        len: u32,
        is_call: bool,
    ) -> Result<Vec<Bytes>> {
        let handle = self.handle_to_read(sender, handle).await?;
        let opener = handle.opener;
        let read = self.read_handle(sender.thread, handle, offset, len, is_call).await;
        // No program hears of a failed read-ahead. Linux asks again for the one page that it needs.
        let may_be_shown = is_call || len as usize <= rustix::param::page_size();
        if read.is_err() && may_be_shown {
            self.note_failed_read(sender, opener).await;
        }
        read
    }

    /// Call it before the program hears of the failure, and closes what it was writing.
    pub(super) async fn note_failed_read(&self, sender: Sender, opener: ProcessId) {
        if self.workstation.with_drive(|drive, _| drive.has_open_replacements()) {
            let reader = tokio::time::timeout(MAX_WAIT_FOR_READER, self.callers.identify(sender));
            let mut processes = reader.await.map_or(Vec::new(), |it| family(&it));
            processes.push(opener);
            self.workstation.with_drive(|drive, now| drive.note_failed_read(now, &processes));
        }
    }

    async fn read_handle(
        &self,
        thread: u32,
        handle: Arc<Handle>,
        offset: u64,
        len: u32,
        is_call: bool,
    ) -> Result<Vec<Bytes>> {
        let _fill = (!is_call).then(|| self.begin_fill(&handle, thread));
        match is_call {
            true => self.note_read(&handle, offset, len.into(), true),
            false => self.note_fill(&handle, thread, offset, len.into()).await,
        }
        let end = offset.saturating_add(len.into());
        let ends = |stat: &mut Stat| stat.content().is_some_and(|it| it.size() <= end);
        if let Some(stat) = handle.unfinished_read.lock().take_if(ends) {
            self.workstation.note_read_to_end(&stat);
            self.walks.lock().handle_read_to_end((thread, stat.parent), stat.node.inode_number());
        }
        if let Some(reads) = handle.direct_reads.get() {
            self.read_modes.note_read(reads, len);
        }
        self.move_on(&handle, end).await?;
        let followed = handle.followed.lock().clone();
        let reader = followed.as_deref().unwrap_or(&handle.reader);
        if is_call {
            reader.note_caller(thread);
        }
        if let (false, Body::Draft(draft)) = (is_call, &reader.body) {
            let _no_writes = draft.filling.write().await;
            draft.stale_pages.lock().note_fill(offset..end);
        }
        let parts = match reader.read(self.workstation.readers(), offset, len.into()).await {
            // SQLite would report a damaged database, which programs then delete or rebuild.
            Err(Errno::EIO) if handle.is_sqlites.load(Ordering::Relaxed) => {
                return Err(Errno::from_i32(libc::EREMOTEIO));
            }
            read => read?,
        };
        self.note_served(&handle, parts.iter().map(|it| it.len() as u64).sum());
        match is_call {
            true => self.note_delivered(&handle, offset, len.into()),
            false => self.note_fetched(&handle, thread, offset, len.into()).await,
        }
        // Before Linux 6.6 a writer's reads go through the cache, which hides their sizes.
        let is_hidden = handle.writer.is_some() && handle.direct_reads.get().is_none();
        if (is_call && (offset, len) == sqlite::FIRST_READ) || (is_hidden && offset == 0) {
            let head = parts.iter().flatten().take(sqlite::DATABASE_MAGIC.len());
            let is_database = head.eq(sqlite::DATABASE_MAGIC);
            handle.is_sqlites.fetch_or(is_database, Ordering::Relaxed);
            if is_database && is_call && !self.is_stranger_open(handle.node) {
                // It may never take a lock. If it does, that meets any other failure and reports it.
                if self.hide_foreign_journals(handle.node).await == Err(Errno::ESTALE) {
                    return Err(Errno::ESTALE);
                }
            }
        }
        Ok(parts)
    }

    /// Draws into this core's cache whatever of a coming read is in memory.
    pub fn warm_up(&self, handle: FileHandle, range: Range<u64>) {
        let Ok(handle) = self.handle(handle) else { return };
        for bytes in handle.reader.at_hand(&range) {
            std::hint::black_box(
                bytes.iter().step_by(CACHE_LINE_BYTES).fold(0, |all, it| all ^ it),
            );
        }
    }

    /// No `offset` appends. No `sender` is the kernel, writing mapped pages back. Once the program
    /// has its answer, the caller must run what this returns.
    pub fn write(
        &self,
        sender: Option<Sender>,
        handle: FileHandle,
        offset: Option<u64>,
        data: &[u8],
        replaced: Option<&[u8]>,
    ) -> Result<impl FnOnce() + use<>> {
        let handle = self.handle_to_change(handle).inspect_err(|_| {
            if let (None, Some(offset)) = (sender, offset) {
                self.keep_lost_stores(handle, offset, data);
            }
        })?;
        let writer = handle.writer()?;
        if let Some(child) = sender.and_then(|it| writer.new_child(it.thread)) {
            self.callers.jobs.note_writer(child);
        }
        match (sender, offset) {
            (Some(_), Some(offset)) => self.admit_write(writer, offset)?,
            (Some(_), None) => {}
            (None, _) => self.workstation.with_drive(|it, now| it.admit_stores(now, writer.id)),
        }
        // Half a transaction is no database.
        if data.starts_with(sqlite::DATABASE_MAGIC) && offset == Some(0) {
            writer.draft.bytes.stop_growing();
        }
        let len = data.len() as u64;
        let overwrite = offset.map(|offset| match sender {
            Some(_) => Overwrite::Written { offset, len },
            None => Overwrite::Stored { offset, len },
        });
        let turn = self.take_turn(writer, |len| Touch::at(offset.unwrap_or(len), len));
        // The kernel's idea of the end may date from before the draft.
        let start = |bytes: &Draft| offset.unwrap_or_else(|| bytes.len());
        let range = start(&writer.draft.bytes)..start(&writer.draft.bytes).saturating_add(len);
        let data = &*match sender {
            Some(_) => data.into(),
            None => writer.draft.stale_pages.lock().mend(range.start, data),
        };
        let is_padding = range.start >= writer.draft.bytes.len() && data.iter().all(|it| *it == 0);
        let write = |bytes: &Draft| self.workstation.write(bytes, start(bytes), data);
        let end = writer.draft.bytes.len();
        let written = turn.as_ref().map_err(|errno| *errno).and_then(|turn| turn.change(write));
        if written.is_err() {
            // Part of it may have been made.
            writer.draft.note_former_end(end);
        } else if sender.is_some() && offset.is_some() {
            writer.draft.former_ends.lock().iter_mut().for_each(|it| *it = range.end.max(*it));
        }
        if written.is_ok() {
            replaced
                .inspect(|it| writer.draft.stale_pages.lock().note_write(range.start, it, data));
            self.check_journal_write(writer, range.start, data);
            overwrite.into_iter().for_each(|it| self.note_overwrite(writer, it));
        } else if sender.is_none() {
            writer.draft.has_stray_pages.store(true, Ordering::Relaxed);
        }
        let taken = if is_padding { Drive::padded } else { Drive::wrote };
        self.note_write(sender, writer, range, written.is_ok().then_some(taken));
        self.record_change(&handle, sender);
        let (finish, finish_aside) = written?;
        Ok(move || [Some(finish), finish_aside].into_iter().flatten().for_each(|finish| finish()))
    }

    /// A write at the end is an append, and a change of size to that changes nothing.
    fn admit_write(&self, writer: &Writer, offset: u64) -> Result<()> {
        if offset == writer.draft.bytes.len() {
            return Ok(());
        }
        let admitted = self.workstation.with_drive(|it, now| it.admit_patch(now, writer.id));
        admitted.map_err(|it| Errno::from_i32(it.code()))
    }

    pub(super) async fn truncate(
        &self,
        sender: Sender,
        handle: FileHandle,
        size: u64,
    ) -> Result<()> {
        let handle = self.handle_to_change(handle)?;
        let writer = handle.writer()?;
        let by = writer.process_of(sender.thread);
        match size {
            0 => {
                self.locks.follow_unlocks(handle.node).await;
                self.locked(|locked| locked.admit_emptying(sender, handle.node))?;
                self.empty(writer, |drive, now| drive.truncated(now, writer.id, by, 0)).await?;
                self.record_emptying(&handle);
                Ok(())
            }
            _ => {
                self.admit_write(writer, size)?;
                let len = writer.draft.bytes.len();
                if size < len {
                    self.save_others(&handle).await?;
                }
                // Room that was refused is a gap, as a refused write is.
                let resized = self
                    .resize(writer, by, size)
                    .inspect_err(|_| self.note_write(Some(sender), writer, len..size, None));
                self.record_change(&handle, Some(sender));
                resized
            }
        }
    }

    /// Before a cut that may take what other writers have not saved, and no reader has seen.
    async fn save_others(&self, handle: &Handle) -> Result<()> {
        let own = handle.writer()?;
        if !own.draft.is_shared.load(Ordering::SeqCst) {
            return Ok(());
        }
        for other in self.writers_of(handle.node) {
            let Writer { id, draft, .. } = other.writer()?;
            let is_another = *id != own.id && draft.id == own.draft.id;
            if is_another
                && self.workstation.with_drive(|drive, _| drive.judge().has_unsaved_edits(*id))
            {
                self.publish(&other).await?;
            }
        }
        Ok(())
    }

    /// Waits for a snapshot that another writer's `close` has asked for, which must not be of nothing.
    pub(super) async fn empty(
        &self,
        writer: &Writer,
        tell: impl FnOnce(&mut Drive, Now),
    ) -> Result<()> {
        let _saving = writer.draft.saving.lock().await;
        let turn = self.take_turn(writer, |_| Touch::Emptying)?;
        turn.change(|bytes| bytes.set_len(0))?;
        writer.draft.stale_pages.lock().forget(0..u64::MAX);
        self.workstation.with_drive(tell);
        Ok(())
    }

    fn resize(&self, writer: &Writer, by: Option<ProcessId>, size: u64) -> Result<()> {
        let turn = self.take_turn(writer, |len| Touch::at(size, len))?;
        turn.change(|bytes| bytes.set_len(size))?;
        writer.draft.stale_pages.lock().forget(size..u64::MAX);
        self.note_overwrite(writer, Overwrite::CutTo(size));
        self.workstation.with_drive(|drive, now| drive.truncated(now, writer.id, by, size));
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
        let truncated = self.truncate(sender, handle, size).await;
        truncated.and(self.close(sender, handle).await)
    }

    /// Sets no space aside: a draft's holes take none, and staging shares its disk.
    pub async fn allocate(
        &self,
        sender: Sender,
        handle: FileHandle,
        offset: u64,
        len: u64,
        mode: FallocateFlags,
    ) -> Result<()> {
        let open = self.handle_to_change(handle)?;
        let writer = open.writer()?;
        let end = offset.checked_add(len).ok_or(Errno::EFBIG)?;
        if mode
            .intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE)
        {
            self.admit_write(writer, offset)?;
            self.punch_hole(sender, &open, offset..end).await?;
        }
        if !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE) && end > writer.draft.bytes.len() {
            self.admit_write(writer, offset)?;
            self.resize(writer, writer.process_of(sender.thread), end)?;
        }
        self.record_change(&open, Some(sender));
        Ok(())
    }

    /// Linux zeroes its own pages only after the answer. Until then, one at an end of the hole can be
    /// written back with the old bytes.
    async fn punch_hole(&self, sender: Sender, open: &Handle, hole: Range<u64>) -> Result<()> {
        let (writer, offset, len) = (open.writer()?, hole.start, hole.end - hole.start);
        let (draft, mut replaced) = (&writer.draft, Vec::new());
        let wait = async || (self.await_others_snapshots(writer).await, draft.filling.read().await);
        let mut ready = wait().await;
        if open.may_be_beside_mapping() && edges(hole.clone()).next().is_some() {
            // A page may still lack an earlier write.
            drop(ready);
            self.kernel().drop_pages(open.inode).await;
            ready = wait().await;
            for edge in edges(hole.clone()) {
                let old =
                    open.reader.read(self.workstation.readers(), edge.start, edge.end - edge.start);
                replaced.extend(old.await.map(|it| (edge.start, it.concat())));
            }
        }
        {
            let turn = self.take_turn(writer, |len| Touch::at(offset, len))?;
            turn.change(|bytes| bytes.punch_hole(offset, len))?;
            let mut pages = draft.stale_pages.lock();
            pages.forget(hole.clone());
            replaced.iter().for_each(|(at, old)| pages.note_write(*at, old, &vec![0; old.len()]));
            drop(pages);
            self.note_overwrite(writer, Overwrite::Written { offset, len });
            self.note_write(Some(sender), writer, hole.clone(), Some(Drive::wrote));
        }
        drop(ready);
        if !replaced.is_empty() {
            self.kernel().drop_pages(open.inode).await;
            draft.stale_pages.lock().forget(hole);
        }
        Ok(())
    }

    /// Copies references to blocks, so nothing is fetched. Returns how many bytes that covered.
    pub async fn copy_range(
        &self,
        sender: Sender,
        from: (FileHandle, u64),
        to: (FileHandle, u64),
        len: u64,
    ) -> Result<u64> {
        // Its holds may end long before the program closes the copy.
        let is_ephemeral = self.workstation.with_drive(|drive, _| drive.settings().is_ephemeral);
        self.refer(sender, from, to, len, !is_ephemeral).await
    }

    pub(super) async fn refer(
        &self,
        sender: Sender,
        from: (FileHandle, u64),
        to: (FileHandle, u64),
        len: u64,
        is_allowed: bool,
    ) -> Result<u64> {
        let (source, target) =
            (self.handle_to_read(sender, from.0).await?, self.handle_to_change(to.0)?);
        let writer = target.writer()?;
        let excerpt = source.reader.body.excerpt(from.1, len);
        let left = match &excerpt {
            Some((excerpt, offset)) => excerpt.len().saturating_sub(*offset),
            None => source.reader.body.len().saturating_sub(from.1),
        };
        let (asked, len) = (len, len.min(left));
        if len > 0 {
            self.admit_write(writer, to.1)?;
        }
        // On this answer Linux copies the bytes, and the target hears nothing of a read that fails.
        // So they are a gap until they have been written, unless each write is to be a save.
        let decline = || {
            if !writer.is_synchronous && len > 0 {
                self.note_write(Some(sender), writer, to.1..to.1.saturating_add(len), None);
            }
            Errno::EOPNOTSUPP
        };
        // Even the blocks at a colleague's desk may never be committed, or have expired. Nor is it
        // known where an earlier process found a file.
        let may_refer = is_allowed && !source.node.is_in_office() && !self.is_inherited(from.0);
        let Some((excerpt, offset)) = excerpt.filter(|_| may_refer) else {
            return Err(decline());
        };
        // Nothing may refer to a checkpoint's blocks. And after a copy Linux throws the target's pages
        // away, with whatever has been stored to them meanwhile.
        if source.growing.get().is_some() || target.may_be_beside_mapping() {
            return Err(decline());
        }
        self.note_copied(&source, from.1, asked);
        if len == 0 {
            return Ok(0);
        }
        self.workstation
            .leave_to_refer(&excerpt, source.node, target.node)
            .await
            .map_err(|_| decline())?;
        let mut head = Vec::new();
        if self.workstation.with_drive(|it, _| it.database_of_journal(target.node)).is_some() {
            let (readers, len) = (self.workstation.readers(), len.min(sqlite::JOURNAL_HEAD_BYTES));
            head = source.reader.read(readers, from.1, len).await?.concat();
        }
        {
            let _no_saves = self.await_others_snapshots(writer).await;
            let turn = self.take_turn(writer, |len| Touch::at(to.1, len));
            let copy = |bytes: &Draft| bytes.copy_from(&excerpt, offset, to.1, len);
            let copied = turn.as_ref().map_err(|errno| *errno).and_then(|turn| turn.change(copy));
            if copied.is_ok() {
                self.check_journal_write(writer, to.1, &head);
                self.note_overwrite(writer, Overwrite::Written { offset: to.1, len });
            }
            self.note_write(
                Some(sender),
                writer,
                to.1..to.1.saturating_add(len),
                copied.is_ok().then_some(Drive::wrote),
            );
            self.record_change(&target, Some(sender));
            copied?;
        }
        self.note_delivered(&source, from.1, len);
        if writer.is_synchronous {
            self.sync_write(sender, to.0).await?;
        }
        Ok(len)
    }

    /// `taken` tells the drive of it, unless the disk has refused it.
    fn note_write(
        &self,
        sender: Option<Sender>,
        writer: &Writer,
        range: Range<u64>,
        taken: Option<TellOfWrite>,
    ) {
        let is_taken = taken.is_some();
        writer.has_written.fetch_or(is_taken, Ordering::Relaxed);
        if is_taken {
            writer
                .written_bytes
                .fetch_add(range.end.saturating_sub(range.start), Ordering::Relaxed);
        }
        let process = sender.and_then(|sender| writer.process_of(sender.thread));
        if sender.is_none() {
            writer.note_stores();
        }
        self.workstation.with_drive(|drive, now| {
            drive.note_attempt(writer.id, range, is_taken);
            if let Some(tell) = taken {
                tell(drive, now, writer.id, process);
            } else if sender.is_none() {
                drive.note_lost_stores(now, writer.id);
            }
        });
    }
}

impl Handle {
    /// Whether it is a writer whose draft some program may have mapped.
    fn may_be_beside_mapping(&self) -> bool {
        self.writer.as_ref().is_some_and(|it| {
            (self.direct_reads.get().is_some() || it.may_be_mapped.load(Ordering::Relaxed))
                && it.draft.stale_pages.lock().has_given_any
        })
    }
}

impl Writer {
    /// The thread's process, if that is not the opener and has not written yet.
    fn new_child(&self, thread: u32) -> Option<ProcessId> {
        if self.threads.lock().iter().any(|(known, _)| *known == thread) {
            return None;
        }
        self.process_of(thread).filter(|it| *it != self.opener.process)
    }

    fn process_of(&self, thread: u32) -> Option<ProcessId> {
        let mut threads = self.threads.lock();
        if let Some(&(_, process)) = threads.iter().find(|(known, _)| *known == thread) {
            return Some(process);
        }
        let (process, opener) = (process::process_of(thread)?, self.opener.process);
        let process = if self.opener.program == SAMBA && process.pid == opener.pid {
            opener
        } else {
            process
        };
        forget_ended_threads(&mut threads, opener, process::has_ended);
        threads.push((thread, process));
        Some(process)
    }
}
