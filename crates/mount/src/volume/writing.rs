//! What one part of a `write` waits for, and what follows it if it is synchronous.

use std::sync::atomic::Ordering;

use fuser::FileHandle;
use rushes_workstation::Admission;
use tokio::sync::{OwnedMutexGuard, OwnedRwLockReadGuard};

use super::closers::look;
use super::{Volume, Writer};
use crate::calls::bytes_being_written;
use crate::failure::Result;
use crate::process::{Sender, unless_doomed};

/// Leave to make a write. Keep it until the bytes are on the disk.
pub(crate) struct Ready {
    _room: Option<Admission>,
    _no_saves: Option<OwnedMutexGuard<()>>,
    _no_fills: Option<OwnedRwLockReadGuard<()>>,
    /// The bytes that it will replace, if the kernel may have them in a page.
    pub replaced: Option<Vec<u8>>,
}

impl Volume {
    /// The arguments are those of [`Self::write`].
    pub async fn prepare_write(
        &self,
        sender: Option<Sender>,
        handle: FileHandle,
        offset: Option<u64>,
        len: u64,
    ) -> Result<Ready> {
        if sender.is_none() && self.is_inherited(handle) && self.handle(handle).is_err() {
            // `write` keeps its bytes, and refuses it.
            self.tell_if_stores_are_lost(handle);
            return Ok(Ready { _room: None, _no_saves: None, _no_fills: None, replaced: None });
        }
        let handle = self.handle_to_change(handle)?;
        let writer @ Writer { draft, .. } = handle.writer()?;
        let room = self.workstation.room_for(&draft.bytes, len, sender.is_none());
        let Some(sender) = sender else {
            return Ok(Ready {
                _room: Some(room.await),
                _no_saves: None,
                _no_fills: None,
                replaced: None,
            });
        };
        unless_doomed(sender.thread, async {
            self.note_traffic(&handle, writer).await;
            let _room = Some(room.await);
            let _no_saves = self.await_others_snapshots(writer).await;
            let _no_fills = Some(draft.filling.clone().read_owned().await);
            let start = offset.unwrap_or_else(|| draft.bytes.len());
            let may_be_missed = handle.direct_reads.get().is_some()
                && draft.stale_pages.lock().may_have(start..start.saturating_add(len));
            let mut replaced = None;
            if may_be_missed {
                // Offline, a write must go on over bytes that are not here.
                let old = handle.reader.read(self.workstation.readers(), start, len).await;
                replaced = old.ok().map(|it| it.concat());
            }
            Ok(Ready { _room, _no_saves, _no_fills, replaced })
        })
        .await
    }

    /// Before a write, a copy or a hole. A writer that is filling a draft goes over what others put there,
    /// so it waits for the snapshots that they have asked for. Keep the guard until it has its turn.
    pub(super) async fn await_others_snapshots(
        &self,
        Writer { id, draft, .. }: &Writer,
    ) -> Option<OwnedMutexGuard<()>> {
        let may_wipe =
            draft.is_shared.load(Ordering::SeqCst) && self.judge(|it, _| it.is_filling(*id));
        if may_wipe { Some(draft.saving.clone().lock_owned().await) } else { None }
    }

    /// Linux fails an `fsync` itself if it has a refused write-back to report. So the program of
    /// one that comes here has heard of them all, and asks for what is left to be saved.
    pub fn note_fsync(&self, handle: FileHandle) {
        if let Some(writer) = self.handle(handle).ok().as_ref().and_then(|it| it.writer.as_ref()) {
            self.judge(|it, _| it.note_told_of_stores(writer.id));
        }
    }

    /// All that an `fsync` would do, for a write or a copy with `O_DSYNC`.
    pub(super) async fn sync_write(&self, sender: Sender, number: FileHandle) -> Result<()> {
        self.confirmed(sender, self.sync_and_vouch(sender, number)).await
    }

    /// After a part of a write with `O_DSYNC`, for which the kernel sends no `fsync`. The call is
    /// saved with its last part, or with one that fails, as it then returns what was written before.
    pub async fn sync_call(
        &self,
        sender: Sender,
        number: FileHandle,
        written: Result<u32>,
    ) -> Result<u32> {
        let handle = self.handle(number)?;
        let writer = handle.writer()?;
        let begun = writer.synchronous_call.lock().take().filter(|it| it.0 == sender.thread);
        let Ok(len) = written else {
            if begun.is_some() {
                self.sync_write(sender, number).await.ok();
            }
            return written;
        };
        let due = look(move || {
            // A call that ended early has been followed by another, unless that is as long.
            let goes_on = |due: &u64| bytes_being_written(sender.thread, u64::MAX) > Some(*due);
            let rest = begun.map(|(_, due)| due).filter(goes_on);
            rest.or_else(|| bytes_being_written(sender.thread, len.into()))
        });
        match due.await.unwrap_or(0).saturating_sub(len.into()) {
            rest @ 1.. if self.keep_part(writer).await.is_ok() => {
                *writer.synchronous_call.lock() = Some((sender.thread, rest))
            }
            _ => self.sync_write(sender, number).await?,
        }
        Ok(len)
    }

    /// Another thread can still take the buffer away, and so end the call with this part. After a
    /// crash nothing shows whether it did, so the part is then a conflict.
    async fn keep_part(&self, writer: &Writer) -> Result<()> {
        let _saving = writer.draft.saving.lock().await;
        let content = self.stage(&writer.draft).await?;
        self.workstation.with_drive(|drive, _| drive.prepare_replacement(writer.draft.id, content));
        self.durable().await
    }
}
