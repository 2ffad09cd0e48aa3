//! The waits of a machine that has `--wait-for-hub`. On any other they return at once, and at most
//! tell a gateway's other mounts what to wait for.

use fuser::{Errno, FileHandle, INodeNo};
use rushes_drive::{Drive, NodeId};
use rushes_workstation::WaitForHub;

use super::Volume;
use crate::failure::Result;
use crate::process::{Sender, unless_doomed};

impl Volume {
    pub async fn await_news(&self, sender: Sender) -> Result<()> {
        self.answers.look_at(sender.thread).await;
        let news = async {
            self.workstation.await_news(sender.thread).await;
            Ok(())
        };
        unless_doomed(sender.thread, news).await
    }

    pub(super) async fn await_commit(&self, sender: Sender, node: NodeId) -> Result<()> {
        self.hold_turn(node);
        let commit = async { self.workstation.await_commit(node).await.map_err(|_| Errno::EIO) };
        unless_doomed(sender.thread, commit).await
    }

    /// After a `close` or an `fsync` that ended as `saved`.
    pub async fn await_save(
        &self,
        by: Sender,
        handle: FileHandle,
        saved: Result<()>,
    ) -> Result<()> {
        let handle = saved.and(self.handle(handle))?;
        let Some(writer) = &handle.writer else { return Ok(()) };
        let is_scratch = |it: &mut Drive, _| {
            it.has_temporary_name(handle.node) && !it.is_local_draft(writer.draft.id)
        };
        // Its rename would wait instead, and Linux lets nobody list the folder meanwhile.
        if self.workstation.waits_for_hub() != WaitForHub::Off
            && self.workstation.with_drive(is_scratch)
        {
            let outage = async {
                self.workstation.await_end_of_outage().await;
                Ok(())
            };
            unless_doomed(by.thread, outage).await?;
        }
        self.await_commit(by, handle.node).await
    }

    pub(super) async fn await_change(&self, sender: Sender, inode: INodeNo) -> Result<()> {
        let node = self.inodes.lock().node(inode)?;
        self.await_commit(sender, node).await
    }
}
