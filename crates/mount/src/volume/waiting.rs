//! The waits of a machine that has `--wait-for-hub`. On any other they return at once, and at most
//! tell a gateway's other mounts what to wait for.

use std::time::Instant;

use fuser::{Errno, FileHandle, INodeNo};
use rushes_drive::{Drive, NodeId, Subject};
use rushes_workstation::{Gathered, NoNews, NotCommitted, WaitForHub};

use super::Volume;
use crate::failure::Result;
use crate::process::{Sender, unless_doomed};

/// With an outage or a hold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Patience {
    Limited,
    Endless,
}

impl Volume {
    pub async fn await_news(&self, sender: Sender) -> Result<()> {
        self.answers.look_at(sender.thread).await;
        let news =
            async { self.workstation.await_news(sender.thread).await.map_err(|NoNews| Errno::EIO) };
        let began = self.waits_for_commits().then(Instant::now);
        let news = unless_doomed(sender.thread, news).await;
        began.into_iter().for_each(|it| self.note_wait(it));
        news
    }

    /// Carries out a request whose success tells its program that a change has been made. It succeeds
    /// only once the hub has all that it has queued or vouches for. A change that fails may stay queued,
    /// which is safe as the kernel caches no names on such a machine.
    pub async fn confirmed<T>(
        &self,
        sender: Sender,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.confirmed_with(Patience::Limited, sender, request).await
    }

    pub(super) async fn confirmed_with<T>(
        &self,
        patience: Patience,
        sender: Sender,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (result, gathered) = self.workstation.gather(Box::pin(request)).await;
        if let Some(gathered) = gathered.filter(|_| result.is_ok()) {
            let commit = async {
                loop {
                    match self.workstation.await_commit(&gathered).await {
                        Err(NotCommitted::Yet) if patience == Patience::Endless => {
                            self.workstation.sit_out_a_moment_of_outage().await;
                        }
                        committed => return committed.map_err(|_| Errno::EIO),
                    }
                }
            };
            let began = Instant::now();
            let committed = unless_doomed(sender.thread, commit).await;
            self.note_wait(began);
            committed?;
        }
        result
    }

    pub(super) fn waits_for_commits(&self) -> bool {
        self.workstation.waits_for_hub() != WaitForHub::Off
    }

    /// The request has changed the node, perhaps only by joining an earlier change.
    pub(super) fn vouch_for(&self, node: NodeId) {
        self.hold_turn(node);
        Gathered::add(Subject::Change(node));
    }

    pub(super) fn vouch_for_inode(&self, inode: INodeNo) -> Result<()> {
        let node = self.inodes.lock().node(inode)?;
        self.vouch_for(node);
        Ok(())
    }

    /// After a `close`.
    pub async fn vouch_for_close(&self, by: Sender, handle: FileHandle) -> Result<()> {
        let handle = self.handle(handle)?;
        let Some(writer) = &handle.writer else { return Ok(()) };
        let is_scratch = |it: &mut Drive, _| {
            it.has_temporary_name(handle.node) && !it.is_local_draft(writer.draft.id)
        };
        // Its rename would wait instead, and Linux lets nobody list the folder meanwhile.
        if self.waits_for_commits() && self.workstation.with_drive(is_scratch) {
            let outage = async {
                self.workstation.await_end_of_outage().await;
                Ok(())
            };
            unless_doomed(by.thread, outage).await?;
        }
        self.vouch_for(handle.node);
        Ok(())
    }

    /// An earlier process may have ended the lock and queued its save, or lost what was written under it.
    pub fn vouch_for_unlock(&self, handle: FileHandle, is_resent: bool) -> Result<()> {
        if self.waits_for_commits() && (is_resent || self.is_inherited(handle)) {
            let node = self.handle(handle)?.node;
            is_resent.then(|| Gathered::add(Subject::Content(node)));
        }
        Ok(())
    }

    /// `fsync`, through any descriptor, vouches for all of the file's saves.
    pub async fn sync_and_vouch(&self, by: Sender, handle: FileHandle) -> Result<()> {
        self.sync(by, handle).await?;
        Gathered::add(Subject::Content(self.handle(handle)?.node));
        self.vouch_for_close(by, handle).await
    }

    pub async fn sync_folder(&self, folder: INodeNo) -> Result<()> {
        // One that has been removed has no names.
        if let Ok(folder) = self.inodes.lock().node(folder) {
            Gathered::add(Subject::Names(folder));
        }
        self.durable().await
    }
}
