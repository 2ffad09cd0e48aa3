//! How much of a version is known to have reached the program that opened it. Only that is proof
//! of a load, without which the version's owners are told when it is replaced.
//!
//! A `read` that bypasses the page cache, or a `copy_file_range`, shows it exactly. The kernel's
//! requests for its cache do not, as it reads ahead. They count only with other evidence.

use rushes_drive::BytesRead;

use super::loading::{Load, look_at_process};
use super::{Handle, Volume};
use crate::process::read_text;
use crate::ranges::Ranges;

/// More than the kernel fetches beyond what a program has touched.
const READ_AHEAD_BYTES: u64 = 512 << 10;

#[derive(Default)]
pub(super) struct Delivery {
    counted: Ranges,
    /// What has gone to the page cache.
    fetched: Ranges,
    /// As it stood when the first of that was asked for.
    meter: Option<Meter>,
    is_mapped: Option<bool>,
    /// How many bytes the drive last heard of.
    told: u64,
    /// It has gone to a backup, which may have been closed by the time that this is.
    is_backup: bool,
}

impl Delivery {
    /// What has been fetched, less what may only have been read ahead.
    fn wanted(&self, file_bytes: u64) -> u64 {
        match self.fetched.bytes() {
            all if all == file_bytes => all,
            part => part.saturating_sub(READ_AHEAD_BYTES),
        }
    }
}

/// The bytes that Linux has counted for the calls of a process or a thread.
#[derive(Clone)]
struct Meter {
    path: String,
    read: u64,
    written: u64,
}

impl Meter {
    async fn at(path: String) -> Option<Self> {
        let look = move || {
            let text = read_text(&path)?;
            let field = |name| text.lines().find_map(|it| it.strip_prefix(name))?.parse().ok();
            Some(Self { read: field("rchar: ")?, written: field("wchar: ")?, path })
        };
        look_at_process(look).await?
    }
}

impl Load {
    pub fn is_proven(&self) -> bool {
        self.delivery.told >= self.file_bytes
    }

    fn part(&self, bytes: u64) -> BytesRead {
        BytesRead { bytes, file_bytes: self.file_bytes, ..BytesRead::ALL }
    }
}

impl Volume {
    /// A call has been given those bytes.
    pub(super) fn note_delivered(&self, handle: &Handle, offset: u64, len: u64) {
        let mut load = handle.load.lock();
        let Some(it) = load.as_mut().filter(|it| !it.is_proven()) else { return };
        it.delivery.counted.add(offset..offset.saturating_add(len).min(it.file_bytes));
        self.tell_of_delivery(handle, it, it.delivery.counted.bytes());
    }

    /// The page cache is about to be given them, so the call that wants them has yet to be counted.
    pub(super) async fn note_fetched(&self, handle: &Handle, thread: u32, offset: u64, len: u64) {
        let is_direct = handle.direct_reads.get().is_some();
        let (is_first, may_be_mapped) = {
            let mut load = handle.load.lock();
            let Some(it) = load.as_mut().filter(|it| !it.is_proven()) else { return };
            // A store into a mapped page fetches it too.
            if is_direct && handle.writer.is_some() {
                return;
            }
            let is_first = it.delivery.fetched.bytes() == 0;
            it.delivery.fetched.add(offset..offset.saturating_add(len).min(it.file_bytes));
            if let Some((caller, reading)) = it.reader.as_ref().filter(|_| is_first) {
                self.workstation.with_drive(|drive, _| {
                    it.delivery.is_backup = drive.judge().is_backing_up(caller, reading);
                    it.delivery.is_mapped =
                        drive.settings().is_mapper(&caller.program).then_some(true);
                });
            }
            // One touch fetches all of a small file.
            let is_telling = it.file_bytes > 2 * READ_AHEAD_BYTES
                && it.part(it.delivery.wanted(it.file_bytes)).is_most();
            (is_first, is_telling && it.delivery.is_mapped.is_none())
        };
        let meter = match (is_first, is_direct) {
            (false, _) => None,
            (_, true) => Meter::at(format!("/proc/{thread}/task/{thread}/io")).await,
            (_, false) => Meter::at(format!("/proc/{}/io", handle.opener.pid)).await,
        };
        let is_mapped = match self.as_open_file(handle).filter(|_| may_be_mapped) {
            Some(file) => {
                Some(look_at_process(move || file.is_unmapped_by(thread)).await == Some(false))
            }
            None => None,
        };
        let mut load = handle.load.lock();
        let Some(it) = load.as_mut() else { return };
        it.delivery.meter = it.delivery.meter.take().or(meter);
        it.delivery.is_mapped = it.delivery.is_mapped.or(is_mapped);
        if it.delivery.is_mapped == Some(true) {
            self.tell_of_delivery(handle, it, it.delivery.wanted(it.file_bytes));
        }
    }

    /// At a `close`, asks Linux how much the calls that went through the page cache have taken.
    pub(super) async fn read_meter(&self, handle: &Handle) {
        let before = (handle.load.lock().as_ref())
            .filter(|it| !it.is_proven() && !it.delivery.is_backup)
            .filter(|it| it.part(it.delivery.wanted(it.file_bytes)).is_most())
            .and_then(|it| it.delivery.meter.clone());
        let Some(before) = before else { return };
        let Some(now) = Meter::at(before.path).await else { return };
        let (read, written) =
            (now.read.saturating_sub(before.read), now.written.saturating_sub(before.written));
        let mut load = handle.load.lock();
        let Some(it) = load.as_mut() else { return };
        let wanted = it.delivery.wanted(it.file_bytes);
        if handle.direct_reads.get().is_none() {
            self.tell_of_delivery(handle, it, wanted.min(read));
        } else if [wanted, read] == [it.file_bytes; 2] && written >= read {
            // Its `read` calls bypass the cache, so this was a `sendfile` of just the whole file.
            self.tell_of(handle, it, BytesRead { is_copied: true, ..it.part(read) });
            self.tell_of_delivery(handle, it, read);
        }
    }

    /// Each telling writes a row, so there is one at half and one at the end.
    fn tell_of_delivery(&self, handle: &Handle, load: &mut Load, bytes: u64) {
        let (read, told) = (load.part(bytes), load.part(load.delivery.told));
        if !read.is_most() || (told.is_most() && bytes < load.file_bytes) {
            return;
        }
        load.delivery.told = bytes;
        self.workstation.with_drive(|drive, now| match (&load.reader, &handle.writer) {
            (Some((caller, reading)), _) => {
                drive.judge_mut().note_delivery(now, caller, reading, read)
            }
            (None, Some(writer)) => drive.judge_mut().note_delivery_through(now, writer.id, read),
            (None, None) => {}
        });
    }
}
