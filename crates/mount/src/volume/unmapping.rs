//! Stores through a mapping that has outlived its descriptor.
//!
//! No `close` follows them, and no program waits for the release. So a call that must follow their save
//! looks whether the mapping has gone.
//!
//! `munmap` and an exit do wait for every page that is being written back. Nothing tells whether more
//! stores will follow, so an ephemeral workstation answers the last write-back of each burst only once
//! the save is committed.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, FileHandle};
use rushes_drive::{Drive, Need, Now, Subject};
use rushes_ledger::FileId;
use rushes_workstation::{Gathered, NotCommitted};
use tokio::time::{sleep, timeout};

use super::closers::look;
use super::{Handle, Volume};
use crate::failure::Result;
use crate::jobs::children_of;
use crate::process::{Closer, signals_of, status_of};

/// Nothing marks the last write-back. One that comes later than this makes a further version.
const MAX_GAP: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Only a process that is out of sight can still have a file whose mapping has gone.
const MAX_WAIT_FOR_RELEASE: Duration = Duration::from_secs(5);
/// A look at a process can wait for a thread that is waiting for this very request.
const MAX_WAIT_FOR_LOOK: Duration = Duration::from_secs(1);

impl Volume {
    /// Before a call that promises to follow the saves that `find` gives.
    pub(super) async fn await_late_saves(&self, find: impl Fn(&Drive, Now) -> Vec<Need>) {
        self.expect_releases(&find).await;
        self.workstation.await_late_saves(find).await;
    }

    /// A command is about to be given, which may be `rushes sync`.
    pub async fn expect_all_releases(&self) {
        self.expect_releases(|drive, now| drive.late_saves_under(now, FileId::ROOT)).await;
    }

    /// Has those saves waited for whose mappings have gone, however long ago their stores came.
    async fn expect_releases(&self, find: impl Fn(&Drive, Now) -> Vec<Need>) {
        let drafts = self.workstation.with_drive(|it, now| it.saves_left_to_releases(now, find));
        for draft in drafts {
            let is_its = |it: &&Arc<Handle>| it.writer().is_ok_and(|it| it.draft.id == draft);
            let mut has_gone = true;
            let handles = Vec::from_iter(self.handles.read().values().filter(is_its).cloned());
            for handle in handles {
                has_gone &=
                    timeout(MAX_WAIT_FOR_LOOK, self.has_mapping_gone(&handle)).await == Ok(true);
            }
            if has_gone {
                self.judge(|it, now| {
                    it.keep_readers_waiting(draft, now.steady + MAX_WAIT_FOR_RELEASE)
                });
            }
        }
    }

    /// A fork may still have the file. And the release of a process that is exiting comes only after
    /// its last `close`, which may be the very call that would wait.
    async fn has_mapping_gone(&self, handle: &Handle) -> bool {
        let Some(writer) = &handle.writer else { return false };
        let mapper = writer.mapper.lock().as_ref().map(|(flush, _)| flush.process.pid);
        let Some((pid, file)) = mapper.zip(self.open_file(handle, writer.access)) else {
            return false;
        };
        let has_let_go = move |pid| {
            let has_ended = status_of(pid, "State:").is_none_or(|it| it.starts_with('Z'));
            has_ended
                || (!Closer::inspect(pid, Some(pid)).is_exiting
                    && file.is_unmapped_by(pid)
                    && file.opens_of(pid, usize::MAX).is_some_and(|it| it.most == 0))
        };
        look(move || has_let_go(pid) && children_of(pid).into_iter().all(has_let_go)).await
    }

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
