//! A handle that is open to read and write, while its draft is still the version that it opened.
//!
//! A crash takes nothing from it, so it is recorded as a reader of that version. The next process has
//! no draft for it, so it is lost at its first change, or when Linux asks it for a page: a mapping
//! could store to that, and no program would hear that its stores were refused.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::FileHandle;
use rushes_drive::Caller;

use super::{Handle, Volume, Writer};
use crate::body::OpenDraft;
use crate::failure::Result;
use crate::takeover::{Entry, OpenFile};

impl Volume {
    /// As its open ends. A connection to a database needs more than its bytes.
    pub(super) fn record_unchanged(&self, handle: &Handle, writer: &Writer, by: &Caller) {
        if writer.access != libc::O_RDWR || writer.is_opened_as_database || handle.is_sambas {
            return;
        }
        let _changing = writer.draft.changing.lock();
        let Some(id) = writer.draft.version() else { return };
        let bytes = writer.draft.bytes.excerpt(0, writer.draft.bytes.len());
        let version = self.describe_version(handle, by, id, bytes.as_stored(), bytes.len());
        let mut unchanged = writer.draft.unchanged.lock();
        unchanged.insert(handle.number.0);
        self.record.add(|| {
            Entry::Opened(handle.number.0, Box::new(OpenFile { version, ..handle.to_record() }))
        });
    }

    /// Call it before the draft changes, or Linux is given a page that a mapping could store to.
    pub(super) fn record_change(&self, draft: &OpenDraft) {
        let mut unchanged = draft.unchanged.lock();
        for number in std::mem::take(&mut *unchanged) {
            self.record.add(|| Entry::Moved(number, None));
        }
    }

    /// Its `close` must fail too, as its program may ignore this error.
    pub(super) fn handle_to_change(&self, number: FileHandle) -> Result<Arc<Handle>> {
        let handle = self.handle(number)?;
        if !handle.could_write {
            return Ok(handle);
        }
        handle.is_lost.store(true, Ordering::Relaxed);
        self.record.add(|| Entry::Moved(number.0, None));
        self.handle(number)
    }
}
