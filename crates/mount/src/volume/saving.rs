//! `close`, `fsync` and the last release. The drive says which of them is a save; this takes the
//! snapshot, and answers only once it is on disk.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo, LockOwner};
use rushes_drive::{Drive, Ending, HandleId, Hold, NodeId, Now, SnapshotTicket, Subject};
use rushes_ledger::OpId;
use rushes_workstation::Gathered;
use tokio::time::{sleep, timeout};

use super::locks::Unlocking;
use super::{Handle, Locked, Volume, Writer};
use crate::body::{OpenDraft, unreadable};
use crate::failure::{Result, disk_errno};
use crate::inodes::Shows;
use crate::lock_table::Lock;
use crate::process::{Closer, Sender, unless_doomed};
use crate::smb_answers::Answer;
use crate::takeover::Entry;

/// A snapshot of a draft this small only reads it, which is quicker than changing threads.
const MAX_INLINE_SNAPSHOT_BYTES: u64 = 256 << 10;

const MAX_CLOSE_TIME: Duration = Duration::from_secs(3600);

const MAX_WAIT_FOR_TRANSACTION: Duration = Duration::from_secs(5);
const TRANSACTION_CHECK_INTERVAL: Duration = Duration::from_millis(10);

impl Volume {
    /// One `close` of one descriptor, of which an open file may have many.
    pub async fn flush(
        &self,
        sender: Sender,
        number: FileHandle,
        owner: Option<LockOwner>,
    ) -> Result<()> {
        let handle = self.any_handle(number)?;
        handle.has_been_closed.store(true, Ordering::Relaxed);
        self.note_close(&handle);
        self.note_failed_close(sender, &handle);
        self.read_meter(&handle).await;
        let (mut saved, killed) = match &handle.writer {
            Some(writer) => self.flush_writer(sender, &handle, writer).await,
            None => (self.handle(number).map(drop), false),
        };
        let Some(owner) = owner else { return saved };
        self.undo_abandoned_transaction(handle.node, sender.thread, owner).await;
        saved = saved.and(self.flush_before_exit(sender, handle.node, owner).await);
        saved.and(self.unlock_on_close(&handle, owner, killed).await)
    }

    /// Also returns whether the process was killed.
    pub(super) async fn flush_writer(
        &self,
        sender: Sender,
        handle: &Handle,
        writer: &Writer,
    ) -> (Result<()>, bool) {
        self.follow_saves_if_marker(handle.node).await;
        let flush = self.describe_flush(handle, writer, sender).await;
        let killed = flush.ending != Ending::None;
        if flush.process == writer.opener.process {
            self.check_journal_close(writer);
        }
        let doubt_for = |wait| {
            if writer.answer_to_close.lock().is_some() {
                self.workstation
                    .with_drive(|it, now| it.judge_mut().doubt_ending(now, writer.id, wait));
            }
        };
        // Before the save, or `rushes sync` could send that while this waits for the disk.
        doubt_for(MAX_CLOSE_TIME);
        let mut saved = self.save(handle, |drive, now| drive.flush(now, writer.id, flush)).await;
        self.conflict_if_unasked(handle, writer).await;
        saved = saved.and(self.save_commit_made_elsewhere(handle.node, writer).await);
        // A client that has gone hears nothing, and one that only seems to have must not hear "saved".
        let ends_failed_copy = !matches!(flush.hold, Hold::Descriptor | Hold::Unknown)
            && self.judge(|it, _| it.has_failed_source(writer.id));
        if flush.ending == Ending::Disconnected || ends_failed_copy {
            saved = saved.and(self.require_whole(writer));
        }
        saved = saved.and(self.durable().await);
        let is_last = flush.process == writer.opener.process && flush.hold != Hold::Descriptor;
        if is_last && !killed && self.workstation.has_lost_freed_bytes(&writer.draft.bytes).await {
            saved = Err(Errno::EIO);
        }
        if saved.is_ok() && !killed {
            self.record_save(handle, Some(flush));
        }
        // It must outlast the release's own wait.
        doubt_for(2 * Answer::MAX_WAIT);
        (saved, killed)
    }

    /// An exit closes descriptors by number, so it may end an `fcntl` lock on `node` before it closes
    /// what was written under that. Those are flushed now, and their own flushes are as a duplicate's.
    async fn flush_before_exit(
        &self,
        sender: Sender,
        node: NodeId,
        owner: LockOwner,
    ) -> Result<()> {
        let is_ending = |it: &Lock| it.exclusive && it.owner.id == owner.0;
        if !self.locks.on(node).iter().any(is_ending) || self.may_be_database(node) {
            return Ok(());
        }
        let closer = Closer::inspect(sender.thread, None);
        if !closer.is_exiting {
            return Ok(());
        }
        let mut own = Vec::from_iter(self.handles.read().iter().map(|(at, it)| (at.0, it.clone())));
        own.retain(|(_, it)| it.opener.pid == closer.pid);
        own.sort_by_key(|(number, _)| *number);
        let mut saved = Ok(());
        for (_, handle) in own {
            let Some(writer) = &handle.writer else { continue };
            let is_held = writer.is_still_its_openers();
            let is_sqlites =
                self.may_be_database(handle.node) || writer.draft.as_journal.lock().has_name;
            if is_held && writer.has_written.load(Ordering::Relaxed) && !is_sqlites {
                saved = saved.and(self.flush_writer(sender, &handle, writer).await.0);
            }
        }
        saved
    }

    /// `fsync` covers the whole file, even through a descriptor that cannot write. But a replacement
    /// is only its own program's to save.
    pub async fn sync(&self, sender: Sender, number: FileHandle) -> Result<()> {
        let handle = self.handle(number)?;
        if let Some(writer) = &handle.writer {
            self.follow_saves_if_marker(handle.node).await;
            if self.sync_database(&handle).await? {
                self.publish(&handle).await?;
            }
            self.durable().await?;
            self.record_save(&handle, None);
            return self.require_whole(writer);
        }
        for other in self.writers_of(handle.node) {
            let writer = other.writer()?;
            if self.workstation.with_drive(|drive, _| drive.judge().is_replacing(writer.id)) {
                let (caller, opener) = (self.callers.identify(sender).await, writer.opener.process);
                if caller.process != opener && !caller.ancestors.contains(&opener) {
                    continue;
                }
            }
            let mut awaited = None;
            let save = |drive: &mut Drive, now| {
                awaited = drive.awaited_transaction(writer.id);
                awaited.is_none().then(|| drive.sync(now, writer.id))?
            };
            self.save(&other, save).await?;
            if awaited.is_some() {
                unless_doomed(sender.thread, self.await_transaction(writer, awaited)).await?;
            }
        }
        self.durable().await
    }

    /// With no journal, nothing could take half a transaction out of a save.
    async fn await_transaction(&self, writer: &Writer, save: Option<OpId>) -> Result<()> {
        let saved = async {
            while self.workstation.with_drive(|it, _| it.awaited_transaction(writer.id)) == save {
                sleep(TRANSACTION_CHECK_INTERVAL).await;
            }
        };
        timeout(MAX_WAIT_FOR_TRANSACTION, saved).await.map_err(|_| Errno::EBUSY)
    }

    fn require_whole(&self, writer: &Writer) -> Result<()> {
        let is_unsaved =
            self.workstation.with_drive(|drive, _| drive.judge().is_cut_short(writer.id));
        if is_unsaved { Err(Errno::EIO) } else { Ok(()) }
    }

    pub(super) async fn follow_saves_if_marker(&self, node: NodeId) {
        let find = |drive: &Drive, now| drive.late_saves_before_marking(now, node);
        self.await_late_saves(find).await;
    }

    pub(super) fn writers_of(&self, node: NodeId) -> Vec<Arc<Handle>> {
        let handles = self.handles.read();
        handles.values().filter(|it| it.node == node && it.writer.is_some()).cloned().collect()
    }

    /// Makes what has been written through the handle a version.
    pub(super) async fn publish(&self, handle: &Handle) -> Result<()> {
        let Some(writer) = &handle.writer else { return Ok(()) };
        self.save(handle, |drive, now| drive.sync(now, writer.id)).await
    }

    /// The end of an open file, after its last descriptor and mapping. No program waits for this.
    pub async fn release(&self, number: FileHandle) {
        self.await_second_open(number).await;
        let Some(handle) = self.handles.write().remove(&number) else { return };
        // First, so that the inode is free for the next writer by the time the draft has gone.
        self.inodes.lock().released(handle.inode);
        if handle.is_lost.load(Ordering::Relaxed) {
            self.workstation.with_drive(|drive, now| drive.end_shells_file(now, handle.node));
        }
        if let Some(writer) = handle.writer.as_ref().filter(|it| it.lose_handle()) {
            // A failure has been logged, and the drive knows of it.
            if let Some(death) = self.late_ending(writer).await.or_else(|| writer.death_of_mapper())
            {
                self.save(&handle, |drive, now| drive.flush(now, writer.id, death)).await.ok();
            } else if writer.is_closed_short.load(Ordering::Relaxed) {
                let cause = "it is short, as if its program had been killed";
                self.workstation.with_drive(|drive, now| drive.doubt_close(now, writer.id, cause));
            }
            self.withdraw(&handle, writer).await;
            self.check_open_journals(handle.node);
            self.save(&handle, |drive, now| drive.release(now, writer.id)).await.ok();
            self.locked(|locked| self.retire(locked, handle.inode, &writer.draft));
            self.drop_former_bytes_soon(handle.inode);
        }
        if self.locks.on(handle.node).iter().any(|it| it.exclusive && it.handle == number.0) {
            // A failure has been logged, and the drive knows of it.
            self.end_turn(&handle, Unlocking::Released).await.ok();
        }
        self.unlock_on_release(handle.node, number);
        self.workstation.with_drive(|drive, _| {
            drive.keep_file(handle.node, false);
            handle.growing.get().inspect(|it| drive.follow(**it, false));
        });
        self.record.add(|| Entry::Released(number.0));
        self.handle_released.notify_waiters();
    }

    /// Ends a handle that this mount opened for itself.
    pub async fn close(&self, sender: Sender, number: FileHandle) -> Result<()> {
        let flushed = self.flush(sender, number, None).await;
        self.release(number).await;
        flushed
    }

    /// Tells the drive of an event, and gives it the snapshots that it asks for.
    pub(super) async fn save(
        &self,
        handle: &Handle,
        event: impl FnOnce(&mut Drive, Now) -> Option<SnapshotTicket>,
    ) -> Result<()> {
        let writer = handle.writer()?;
        let _saving = writer.draft.saving.lock().await;
        self.take_snapshots(handle, self.ask_for_save(writer, event)).await
    }

    /// Hold the draft's `saving` from before this until the drive has its snapshots.
    pub(super) fn ask_for_save(
        &self,
        writer: &Writer,
        event: impl FnOnce(&mut Drive, Now) -> Option<SnapshotTicket>,
    ) -> Option<SnapshotTicket> {
        let _changing = writer.draft.changing.lock();
        self.workstation.with_drive(event)
    }

    pub(super) async fn take_snapshots(
        &self,
        handle: &Handle,
        mut next: Option<SnapshotTicket>,
    ) -> Result<()> {
        let mut saved = Ok(());
        if next.is_some() {
            Gathered::add(Subject::Change(handle.node));
        }
        while let Some(mut ticket) = next {
            let equal_at = self.revision_equal_to_aside(handle, &ticket).await;
            next = ticket.next.take().map(|it| *it);
            saved = saved.and(self.snapshot(handle, ticket).await);
            if let (Some(revision), Ok(()), Ok(writer)) = (equal_at, saved, handle.writer())
                && let Some(repeat) = next.take()
            {
                let version = self.workstation.with_drive(|it, now| it.handle_repeat(now, repeat));
                *writer.draft.equal_to.lock() = version.map(|it| (it, revision));
            }
        }
        saved
    }

    async fn snapshot(&self, handle: &Handle, ticket: SnapshotTicket) -> Result<()> {
        if let Err(error) = self.workstation.make_whole(ticket.draft).await {
            self.workstation.with_drive(|drive, now| drive.handle_snapshot(now, ticket, None));
            return Err(unreadable(error));
        }
        let Some(ticket) = self.snapshot_database(handle, ticket).await? else { return Ok(()) };
        let draft = &handle.writer()?.draft;
        let (workstation, revision) = (self.workstation.clone(), draft.bytes.revision());
        let is_aside = ticket.draft != draft.id;
        let saved = match !is_aside && draft.bytes.len() <= MAX_INLINE_SNAPSHOT_BYTES {
            true => workstation.save(ticket),
            false => {
                let save =
                    move || workstation.save(ticket).inspect(|_| workstation.commit_blocking());
                tokio::task::spawn_blocking(Gathered::along(save)).await.map_err(|_| Errno::EIO)?
            }
        };
        let content = saved.map_err(disk_errno)?;
        let stat = self.workstation.with_drive(|drive, now| drive.stat(now, handle.node));
        if let Some(saved) = stat.ok().and_then(|stat| stat.saved).filter(|saved| {
            !is_aside && saved.content == content && content.size() == draft.bytes.len()
        }) {
            *draft.equal_to.lock() = Some((saved.version, revision));
        }
        Ok(())
    }

    /// Once its last writer has gone, a draft's inode goes on as that of the version that it made.
    fn retire(&self, locked: &mut Locked, number: INodeNo, draft: &OpenDraft) {
        if locked.drive.draft_attributes(draft.id).is_some() {
            return;
        }
        self.drafts.lock().remove(&draft.id);
        if let Ok(inode) = locked.inodes.get(number)
            && inode.shows == Shows::Draft(draft.id)
        {
            inode.attributes.size = draft.bytes.len();
            inode.may_end_elsewhere |=
                draft.former_ends.lock().iter().any(|it| *it != draft.bytes.len());
            let is_clean = !draft.has_stray_pages.load(Ordering::Relaxed);
            inode.shows = draft.version().filter(|_| is_clean).map_or(inode.shows, Shows::Version);
            locked.inodes.record_shown(number);
        }
        if let Ok(node) = locked.inodes.node(number)
            && locked.inodes.of_node(node).len() > 1
            && let Ok(stat) = locked.drive.stat(locked.now, node)
        {
            self.echoes.add_own_save(stat, draft.has_former_name.load(Ordering::Relaxed));
        }
    }
}

impl Locked<'_> {
    /// Takes back an open that the drive allowed and the disk did not.
    pub(super) fn abandon(&mut self, handle: HandleId) {
        if let Some(ticket) = self.drive.release(self.now, handle) {
            self.drive.handle_snapshot(self.now, ticket, None);
        }
    }
}
