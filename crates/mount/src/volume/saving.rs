//! `close`, `fsync` and the last release. The drive says which of them is a save; this takes the
//! snapshot, and answers only once it is on disk.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle, INodeNo, LockOwner};
use rushes_drive::{Drive, Flush, HandleId, NodeId, Now, ProcessId, SnapshotTicket};

use super::{Handle, Locked, Volume, Writer};
use crate::body::OpenDraft;
use crate::failure::{Result, disk_errno};
use crate::inodes::Shows;
use crate::process::{Closer, Sender};

/// A snapshot of a draft this small only reads it, which is quicker than changing threads.
const MAX_INLINE_SNAPSHOT_BYTES: u64 = 256 << 10;

impl Volume {
    /// One `close` of one descriptor, of which an open file may have many.
    pub async fn flush(
        &self,
        sender: Sender,
        number: FileHandle,
        owner: Option<LockOwner>,
    ) -> Result<()> {
        let handle = self.handle(number)?;
        handle.has_been_closed.store(true, Ordering::Relaxed);
        self.note_close(&handle);
        let mut saved = Ok(());
        let mut killed = false;
        if let Some(writer) = &handle.writer {
            let flush = writer.flush_by(sender.thread);
            killed = flush.killed;
            saved = self.save(&handle, |drive, now| drive.flush(now, writer.id, flush)).await;
            saved = saved.and(self.durable().await);
        }
        match owner {
            Some(owner) => saved.and(self.unlock_on_close(&handle, owner, killed).await),
            None => saved,
        }
    }

    /// `fsync` covers the whole file, even through a descriptor that cannot write.
    pub async fn sync(&self, number: FileHandle) -> Result<()> {
        let handle = self.handle(number)?;
        let writers = match handle.writer {
            Some(_) => vec![handle],
            None => self.writers_of(handle.node),
        };
        for writer in writers {
            self.publish(&writer).await?;
        }
        self.durable().await
    }

    fn writers_of(&self, node: NodeId) -> Vec<Arc<Handle>> {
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
        let Some(handle) = self.handles.write().remove(&number) else { return };
        // First, so that the inode is free for the next writer by the time the draft has gone.
        self.inodes.lock().released(handle.inode);
        if let Some(writer) = &handle.writer {
            // A failure has been logged, and the drive knows of it.
            self.save(&handle, |drive, now| drive.release(now, writer.id)).await.ok();
            self.locked(|locked| self.retire(locked, handle.inode, &writer.draft));
        }
        self.unlock_on_release(handle.node, number).await;
        self.handle_released.notify_waiters();
    }

    /// Ends a handle that this mount opened for itself.
    pub async fn close(&self, sender: Sender, number: FileHandle) -> Result<()> {
        let flushed = self.flush(sender, number, None).await;
        self.release(number).await;
        flushed
    }

    /// Tells the drive of an event, and gives it a snapshot if it asks for one.
    async fn save(
        &self,
        handle: &Handle,
        event: impl FnOnce(&mut Drive, Now) -> Option<SnapshotTicket>,
    ) -> Result<()> {
        let draft = &handle.writer()?.draft;
        let _saving = draft.saving.lock().await;
        let Some(ticket) = self.workstation.with_drive(event) else { return Ok(()) };

        let (workstation, revision) = (self.workstation.clone(), draft.bytes.revision());
        let saved = match draft.bytes.len() <= MAX_INLINE_SNAPSHOT_BYTES {
            true => workstation.save(ticket),
            false => {
                let save =
                    move || workstation.save(ticket).inspect(|_| workstation.commit_blocking());
                tokio::task::spawn_blocking(save).await.map_err(|_| Errno::EIO)?
            }
        };
        let content = saved.map_err(disk_errno)?;
        let stat = self.workstation.with_drive(|drive, now| drive.stat(now, handle.node));
        if let Some(saved) =
            stat.ok().and_then(|stat| stat.saved).filter(|saved| saved.content == content)
        {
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
            inode.shows = draft.version().map_or(inode.shows, Shows::Version);
        }
    }
}

impl Writer {
    fn flush_by(&self, thread: u32) -> Flush {
        let threads = self.threads.lock().clone();
        let has_written = threads.iter().find(|(known, _)| *known == thread);
        let closer = Closer::inspect(thread, has_written.map(|(_, process)| process.pid));
        let known =
            threads.iter().map(|&(_, process)| process).rfind(|process| process.pid == closer.pid);
        // A process that only inherited the descriptor has no say in the save.
        let process = known.unwrap_or(ProcessId { pid: closer.pid, started: 0 });
        Flush { process, killed: closer.killed }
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
