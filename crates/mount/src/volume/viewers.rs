//! Read-only connections to a database that has a write-ahead log.
//!
//! They share the log and its index with the writers, who move pages from there into the database.
//! A handle that kept its version would then read a mix. So as each transaction begins, such a
//! handle is moved to the writers' bytes, and its inode is given to nobody else.

use std::sync::Arc;

use fuser::{Errno, FileHandle, INodeNo};
use rushes_drive::NodeId;

use super::{Handle, Locked, Volume};
use crate::body::BodyReader;
use crate::failure::{Failure, Result, found};
use crate::inodes::Shows;
use crate::lock_table::Owner;
use crate::takeover::Entry;

impl Volume {
    /// `owner` is beginning a transaction, by a lock in the `-shm` file `index`.
    pub(super) async fn refresh_viewer(&self, index: NodeId, owner: Owner) -> Result<()> {
        let moved = self.ask(|locked| {
            let Some(node) = locked.drive.database_of_index(index) else { return Ok(None) };
            let locks = self.locks.on(node);
            let own = locks.iter().filter(|it| it.owner == owner);
            let own = Vec::from_iter(own.filter_map(|it| self.handle(FileHandle(it.handle)).ok()));
            // A process's further connections take no lock of their own on the database.
            let writers = own.iter().filter_map(|it| it.writer.as_ref());
            writers.for_each(|writer| locked.drive.trust_connection(writer.id));
            let Some(viewer) = own.iter().find(|it| it.writer.is_none()) else { return Ok(None) };
            let connections = Vec::from_iter(locks.iter().map(|it| FileHandle(it.handle)));
            self.follow(locked, viewer, &connections)
        });
        if let Some(inode) = moved.await? {
            self.kernel().drop_pages(inode).await;
        }
        Ok(())
    }

    /// Returns the viewer's inode if its pages may be out of date.
    fn follow(
        &self,
        locked: &mut Locked,
        viewer: &Handle,
        connections: &[FileHandle],
    ) -> Result<Option<INodeNo>, Failure> {
        let Some(stat) = found(locked.drive.stat(locked.now, viewer.node))? else {
            return Ok(None);
        };
        let newest = match locked.drive.draft_of_database(viewer.node) {
            Some(draft) => Shows::Draft(draft),
            None if locked.drive.is_journals_version(&stat) => {
                Shows::last_save(&stat).ok_or(Errno::EIO)?
            }
            None => return Err(Errno::ESTALE.into()),
        };
        if locked.inodes.get(viewer.inode)?.shows == newest {
            // On the writers' own inode, the kernel keeps the pages right.
            let follows = viewer.followed.lock().is_some() && matches!(newest, Shows::Draft(_));
            return Ok(follows.then_some(viewer.inode));
        }
        let (body, handles) = (self.body(&stat, newest)?, self.handles.read());
        let sharers = Vec::from_iter(handles.iter().filter(|(_, it)| it.inode == viewer.inode));
        // Any other reader keeps its version.
        if sharers.iter().any(|(number, _)| !connections.contains(number)) {
            return Err(Errno::EAGAIN.into());
        }
        for (number, handle) in sharers {
            locked.inodes.record(|| Entry::Moved(number.0, None));
            *handle.followed.lock() = Some(Arc::new(BodyReader::new(body.clone())));
        }
        locked.inodes.set_aside(viewer.inode, newest);
        Ok(Some(viewer.inode))
    }
}
