//! A writer's open that was refused with `ESTALE`, and that the kernel makes once more.
//!
//! That attempt must not fail. So the file is opened when its path is looked up again, which is
//! also when a local disk decides which file an open gets. Only truncating is left to the open.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::FileHandle;
use rushes_drive::{Caller, Stat};
use tokio::sync::oneshot;

use super::attributes::check_permission;
use super::opening::wanted_access;
use super::{KernelName, Locked, Volume};
use crate::body::Body;
use crate::failure::{Failure, Result};
use crate::inodes::{BegunOpen, MAX_RETRY_WAIT, Shows};
use crate::process::Sender;

impl Volume {
    /// Answers the second lookup with the inode of a draft that is open for this thread.
    pub(super) fn begin_open(
        self: &Arc<Self>,
        locked: &mut Locked,
        sender: Sender,
        caller: &Caller,
        stat: &Stat,
        flags: i32,
    ) -> Result<KernelName, Failure> {
        check_permission(sender, stat.attributes.mode, wanted_access(flags))?;
        // What will be truncated extends no version.
        let deferred = if flags & libc::O_TRUNC == 0 { 0 } else { libc::O_TRUNC | libc::O_APPEND };
        if deferred != 0 {
            locked.admit_emptying(sender, stat.node)?;
        }
        let writer = self.join_draft(locked, sender, caller, stat, flags & !deferred)?;
        writer.must_empty.store(deferred != 0, Ordering::Relaxed);
        let (shows, body) = (Shows::Draft(writer.draft.id), Body::Draft(writer.draft.clone()));
        let attributes = self.describe(locked, stat, shows);
        let number = locked.inodes.look_up(stat.node, shows, attributes);
        let handle = self.add_handle(locked, caller, number, stat.node, body, Some(writer));
        let (claim, claimed) = oneshot::channel();
        locked.inodes.direct(sender.thread, number, None);
        locked.inodes.begin_open(sender.thread, BegunOpen { handle, claim });
        tokio::spawn(self.clone().release_unless_claimed(handle, claimed));
        Ok(locked.kernel_name(number, attributes, false))
    }

    /// The thread may have been killed, or a further lookup may have begun another open.
    async fn release_unless_claimed(
        self: Arc<Self>,
        handle: FileHandle,
        mut claimed: oneshot::Receiver<()>,
    ) {
        let is_claimed = match tokio::time::timeout(MAX_RETRY_WAIT, &mut claimed).await {
            Ok(claim) => claim.is_ok(),
            Err(_) => {
                claimed.close();
                claimed.try_recv().is_ok()
            }
        };
        if !is_claimed {
            self.release(handle).await;
        }
    }
}
