//! The waits of a machine that has `--wait-for-hub`. On any other they return at once.

use fuser::{FileHandle, INodeNo};
use rushes_drive::NodeId;

use super::Volume;
use crate::failure::Result;
use crate::process::{Sender, unless_doomed};

impl Volume {
    pub async fn await_news(&self, sender: Sender) -> Result<()> {
        await_unless_doomed(sender, self.workstation.await_news()).await
    }

    pub(super) async fn await_commit(&self, sender: Sender, node: NodeId) -> Result<()> {
        await_unless_doomed(sender, self.workstation.await_commit(node)).await
    }

    /// After a `close` or an `fsync` that ended as `saved`.
    pub async fn await_save(
        &self,
        by: Sender,
        handle: FileHandle,
        saved: Result<()>,
    ) -> Result<()> {
        match saved.and(self.handle(handle))? {
            handle if handle.writer.is_some() => self.await_commit(by, handle.node).await,
            _ => Ok(()),
        }
    }

    pub(super) async fn await_change(&self, sender: Sender, inode: INodeNo) -> Result<()> {
        let node = self.inodes.lock().node(inode)?;
        self.await_commit(sender, node).await
    }
}

async fn await_unless_doomed(sender: Sender, wait: impl Future<Output = ()>) -> Result<()> {
    unless_doomed(sender.thread, async {
        wait.await;
        Ok(())
    })
    .await
}
