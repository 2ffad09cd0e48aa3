//! Stores through a mapping that has outlived its descriptor, on an ephemeral workstation.
//!
//! No `close` follows them, and no program waits for the release. But `munmap` and an exit wait for
//! the pages that they write back, so the last of those is answered once the save is committed.

use std::time::Duration;

use fuser::FileHandle;
use tokio::time::{sleep, timeout};

use super::closers::look;
use super::{Handle, Volume, Writer};
use crate::jobs::children_of;

/// Nothing marks the last write-back. One that comes later than this makes a further version.
const MAX_GAP: Duration = Duration::from_millis(500);
/// A look at a process can wait for a thread that is waiting for this very write-back.
const MAX_WAIT_FOR_LOOK: Duration = Duration::from_secs(10);

impl Volume {
    /// Whether a write-back through it must go by [`Self::save_if_unmapped`].
    pub fn is_only_mapped_on_a_node(&self, number: FileHandle) -> bool {
        let Ok(handle) = self.handle(number) else { return false };
        handle.writer.as_ref().is_some_and(|writer| {
            writer.mapper.lock().is_some()
                && *writer.is_with_opener.lock() == Some(false)
                && self.workstation.with_drive(|drive, _| {
                    drive.settings().is_ephemeral && !drive.is_local_draft(writer.draft.id)
                })
                && !self.may_be_database(handle.node)
        })
    }

    /// After a write-back, and before its answer. No program would hear of a failure.
    pub async fn save_if_unmapped(&self, number: FileHandle) {
        let Ok(handle) = self.handle(number) else { return };
        let Some(writer) = &handle.writer else { return };
        writer.written_back.notify_waiters();
        let is_last = async {
            let has_gone = timeout(MAX_WAIT_FOR_LOOK, self.has_mapping_gone(&handle, writer)).await;
            if has_gone == Ok(true) {
                sleep(MAX_GAP).await;
            }
            has_gone == Ok(true)
        };
        let is_last = tokio::select! {
            biased;
            () = writer.written_back.notified() => false,
            is_last = is_last => is_last,
        };
        if is_last
            && writer.death_of_mapper().is_none()
            && self.publish(&handle).await.is_ok()
            && self.durable().await.is_ok()
        {
            self.workstation.await_commit(handle.node).await.ok();
        }
    }

    /// Linux takes it out of `/proc` before it writes the pages back. A fork may still have the file.
    async fn has_mapping_gone(&self, handle: &Handle, writer: &Writer) -> bool {
        let mapper = writer.mapper.lock().as_ref().map(|(flush, _)| flush.process.pid);
        let Some((pid, file)) = mapper.zip(self.open_file(handle, writer.access)) else {
            return false;
        };
        let has_let_go = move |pid| {
            file.is_unmapped_by(pid)
                && file.opens_of(pid, usize::MAX).is_some_and(|it| it.most == 0)
        };
        look(move || has_let_go(pid) && children_of(pid).into_iter().all(has_let_go)).await
    }
}
