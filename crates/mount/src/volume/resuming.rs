//! An SMB client that empties a file, closes it, and opens it again to fill it, as Finder does. The
//! second open takes over the first one's writer, so the two are one replacement.

use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{FileHandle, INodeNo};
use rushes_drive::Caller;
use tokio::time::{Instant, sleep};

use super::{Locked, Volume, Writer};
use crate::body::Body;
use crate::process::Sender;

/// As long as the drive gives any other step of a save.
const MAX_WAIT_FOR_OPEN: Duration = Duration::from_secs(2);
const INTERVAL: Duration = Duration::from_millis(5);

impl Volume {
    /// Puts off the release of such a first open, until the file is being filled.
    pub(super) async fn await_second_open(&self, number: FileHandle) {
        let Some(handle) = self.handle(number).ok().filter(|it| it.is_sambas) else { return };
        let Some(writer) = &handle.writer else { return };
        let is_awaited =
            || self.judge(|it, _| it.emptying_client(writer.draft.id)) == Some(writer.id);
        if !is_awaited() {
            return;
        }
        if writer.handles.load(Ordering::SeqCst) == 1
            && self.judge(|it, _| it.may_be_resumed(writer.id))
            && let Some(death) = self.late_ending(writer).await
        {
            // A failure has been logged, and the drive knows of it.
            self.save(&handle, |drive, now| drive.flush(now, writer.id, death)).await.ok();
            return writer.is_closed_short.store(false, Ordering::Relaxed);
        }
        self.judge(|it, now| {
            if it.may_be_resumed(writer.id) {
                it.doubt_ending(now, writer.id, Duration::ZERO);
            }
        });
        let end = Instant::now() + MAX_WAIT_FOR_OPEN;
        while is_awaited() && Instant::now() < end {
            sleep(INTERVAL).await;
        }
        self.workstation.with_drive(|drive, now| drive.stop_awaiting_filling(now, writer.draft.id));
    }

    pub(super) fn resume_replacement(
        &self,
        locked: &mut Locked,
        sender: Sender,
        caller: &Caller,
        number: INodeNo,
        flags: i32,
    ) -> Option<FileHandle> {
        if !caller.process.is_client() {
            return None;
        }
        let first = self
            .handles
            .read()
            .values()
            .find(|handle| {
                let is_own = handle.inode == number && handle.opener == caller.process;
                handle.writer.as_ref().filter(|_| is_own).is_some_and(|it| {
                    // The first handle's release is then never the last.
                    locked.drive.judge().may_be_resumed(it.id)
                        && it
                            .handles
                            .compare_exchange(1, 2, Ordering::SeqCst, Ordering::SeqCst)
                            .is_ok()
                })
            })
            .cloned()?;
        let Writer { id, draft, .. } = first.writer.as_ref()?;
        locked.drive.judge_mut().resume(*id);
        let writer = Writer::new(*id, draft.clone(), sender.thread, caller, flags);
        let body = Body::Draft(draft.clone());
        Some(self.add_handle(locked, caller, number, first.node, body, Some(writer)))
    }
}
