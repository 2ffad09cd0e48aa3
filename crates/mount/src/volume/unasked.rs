//! A `close` by Samba that no client can have asked for.
//!
//! A machine that waits for the hub commits a replacement before Samba can show, by its answer, that it
//! was whole. So it first looks whether a request has come at all. If not, the save is a conflict.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use super::closers::look;
use super::{Handle, Volume, Writer};
use crate::smb_answers::Traffic;

/// Samba acts on a request within this time, unless the mount holds it up.
const MAX_SILENCE: Duration = Duration::from_secs(5);
const MAX_HARMLESS_WAIT: Duration = Duration::from_secs(1);

impl Volume {
    /// Before a write. Its client hears of it before it asks to close the file.
    pub(super) async fn note_traffic(&self, handle: &Handle, writer: &Writer) {
        if handle.is_sambas
            && self.waits_for_commits()
            && self.judge(|it, _| it.is_replacing(writer.id))
        {
            let (pid, earlier) = (handle.opener.pid, writer.traffic_at_write.lock().clone());
            *writer.traffic_at_write.lock() = look(move || Traffic::of(pid, earlier)).await;
        }
    }

    /// A request that `began` to wait for the hub has done so.
    pub(super) fn note_wait(&self, began: Instant) {
        if began.elapsed() > MAX_HARMLESS_WAIT {
            *self.answers.last_held_up.lock() = Some(Instant::now());
        }
    }

    /// After a `close` has made its save, and before that is sent.
    pub(super) async fn conflict_if_unasked(&self, handle: &Handle, writer: &Writer) {
        if !self.waits_for_commits()
            || writer.answer_to_close.lock().is_none()
            || !writer.has_written.load(Ordering::Relaxed)
        {
            return;
        }
        let pid = handle.opener.pid;
        let Some(now) = look(move || Traffic::of(pid, None)).await else { return };
        let was_held_up =
            self.answers.last_held_up.lock().is_some_and(|it| it.elapsed() < MAX_SILENCE);
        let has_only_answered =
            writer.traffic_at_write.lock().as_ref().is_some_and(|it| now.only_answers_since(it));
        if has_only_answered || (now.silence > MAX_SILENCE && !was_held_up) {
            writer.answer_to_close.lock().take();
            self.workstation.with_drive(|drive, now| drive.give_up_on_close(now, writer.id));
        }
    }
}
