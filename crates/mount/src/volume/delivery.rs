//! Finds out how much of what has left the mount has reached the program.

use rushes_programs::{Evidence, Meter};

use super::loading::look_at_process;
use super::{Handle, Volume};
use crate::process::read_text;

impl Volume {
    pub(super) fn note_delivered(&self, handle: &Handle, offset: u64, len: u64) {
        let Some((offset, len)) = handle.as_programs(offset, len) else { return };
        self.with_load(handle, |it| it.note_delivered(offset, len));
    }

    pub(super) async fn note_fetched(&self, handle: &Handle, thread: u32, offset: u64, len: u64) {
        let is_direct = handle.direct_reads.get().is_some();
        if handle.may_fill_to_store() {
            return;
        }
        let Evidence { is_first, may_be_mapped } =
            self.with_load(handle, |it| it.note_fetched(offset, len));
        if is_first {
            let meter = meter_of(handle, is_direct.then_some(thread)).await;
            self.with_load(handle, |it| self.judge(|judge, _| it.begin_fetching(judge, meter)));
        }
        if let Some(file) = self.open_file(handle, libc::O_RDONLY).filter(|_| may_be_mapped) {
            let is_unmapped = look_at_process(move || file.is_unmapped_by(thread)).await;
            self.with_load(handle, |it| it.note_mapping(is_unmapped == Some(false)));
        }
    }

    /// At a `close`, asks Linux how much the calls that went through the page cache have taken.
    pub(super) async fn read_meter(&self, handle: &Handle) {
        if let Some(before) = self.with_load(handle, |it| it.meter_to_read())
            && let Some(now) = meter_of(handle, before.thread).await
        {
            self.with_load(handle, |it| it.note_metered(before, now));
        }
    }
}

async fn meter_of(handle: &Handle, thread: Option<u32>) -> Option<Meter> {
    let path = match thread {
        Some(thread) => format!("/proc/{thread}/task/{thread}/io"),
        None => format!("/proc/{}/io", handle.opener.pid),
    };
    look_at_process(move || read_meter_at(&path, thread)).await?
}

/// It waits while that process is inside `execve`.
pub(super) fn read_meter_at(path: &str, thread: Option<u32>) -> Option<Meter> {
    let text = read_text(path)?;
    let field = |name| text.lines().find_map(|it| it.strip_prefix(name))?.parse().ok();
    Some(Meter { thread, read: field("rchar: ")?, written: field("wchar: ")? })
}
