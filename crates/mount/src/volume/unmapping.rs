//! Stores through a mapping that has outlived its descriptor, on an ephemeral workstation.
//!
//! No `close` follows them, and no program waits for the release. But `munmap` and an exit wait for
//! every page that is being written back. Nothing tells whether more stores will follow, so the last
//! write-back of each burst is answered only once the save is committed.

use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, FileHandle};
use rushes_drive::Subject;
use rushes_workstation::{Gathered, NotCommitted};
use tokio::time::{sleep, timeout};

use super::{Handle, Volume};
use crate::failure::Result;
use crate::process::signals_of;

/// Nothing marks the last write-back. One that comes later than this makes a further version.
const MAX_GAP: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

impl Volume {
    /// Whether a write-back through it must go by [`Self::commit_if_last_write_back`].
    pub fn is_only_mapped_on_a_node(&self, number: FileHandle) -> bool {
        let Ok(handle) = self.handle(number) else { return false };
        handle.writer.as_ref().is_some_and(|writer| {
            handle.has_been_closed.load(Ordering::Relaxed)
                && *writer.is_with_opener.lock() != Some(true)
                && self.workstation.with_drive(|drive, _| {
                    drive.settings().is_ephemeral && !drive.is_local_draft(writer.draft.id)
                })
                && !self.may_be_database(handle.node)
        })
    }

    /// After a write-back, and before its answer. `munmap` can give no error, so this waits out any
    /// outage or hold, unless the program is killed.
    pub async fn commit_if_last_write_back(&self, number: FileHandle) -> Result<()> {
        let handle = self.handle(number)?;
        let writer = handle.writer()?;
        writer.written_back.notify_waiters();
        if timeout(MAX_GAP, writer.written_back.notified()).await.is_ok() {
            return Ok(());
        }
        let mapper = writer.mapper.lock().as_ref().map(|(flush, _)| flush.process.pid);
        let is_killed = || writer.death_of_mapper().is_some() || mapper.is_some_and(is_doomed);
        while !is_killed() {
            match self.commit_stores(&handle, is_killed).await {
                Ok(()) => break,
                Err(NotCommitted::Yet) => sleep(RETRY_INTERVAL).await,
                Err(NotCommitted::Refused) => return Err(Errno::EIO),
            }
        }
        Ok(())
    }

    async fn commit_stores(
        &self,
        handle: &Handle,
        is_killed: impl Fn() -> bool,
    ) -> Result<(), NotCommitted> {
        let saving = async {
            Gathered::add(Subject::Content(handle.node));
            self.publish(handle).await?;
            self.durable().await
        };
        let (saved, gathered) = self.workstation.gather(saving).await;
        let Some(gathered) = gathered.filter(|_| saved.is_ok()) else {
            return Err(NotCommitted::Yet);
        };
        let killed = async {
            while !is_killed() {
                sleep(RETRY_INTERVAL).await;
            }
        };
        tokio::select! {
            committed = self.workstation.await_commit(&gathered) => committed,
            () = killed => Err(NotCommitted::Yet),
        }
    }
}

fn is_doomed(process: u32) -> bool {
    ["SigPnd:", "ShdPnd:"]
        .iter()
        .any(|it| signals_of(process, it).is_some_and(|it| it.has(libc::SIGKILL)))
}
