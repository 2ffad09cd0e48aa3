//! How much of its file one open has read.
//!
//! A *look* moves bases, and may include what the kernel has only read ahead. A *delivery* is known to
//! have reached the program, and only that is proof of a load. A `read` that bypasses the page cache,
//! or a `copy_file_range`, shows it exactly. Requests for that cache count only with other evidence.

use std::ops::Range;
use std::sync::Arc;

use rushes_ledger::OpId;

use super::ranges::Ranges;
use crate::{BytesRead, Caller, HandleId, Judge, Now, Reading, Watch};

/// More than the kernel fetches beyond what a program has touched.
const READ_AHEAD_BYTES: u64 = 512 << 10;

/// What precedes a resource fork in its AppleDouble file.
pub const FORK_HEADER_BYTES: u64 = 82;

#[derive(Default)]
pub struct Load {
    /// `None` for a handle that can write, whose reads are those of its draft.
    reader: Option<(Arc<Caller>, Reading)>,
    /// For a draft, the one that it grew from when `taken` was begun.
    version: Option<OpId>,
    file_bytes: u64,
    is_exact: bool,
    /// What goes to the page cache counts only once the file is known to be mapped.
    pub doubts_fills: bool,
    /// A call has taken an unknown part through that cache. Later ones are not looked into.
    pub is_spliced_blindly: bool,
    /// Samba has it open as a Mac's resource fork.
    pub is_fork: bool,
    /// How many bytes the last look was of.
    told: Option<u64>,
    /// That was a [`Finding::Open`].
    is_bare: bool,
    taken: Taken,
    /// Each writes a row, so few reads make one.
    unreported: Vec<Finding>,
}

#[derive(Default)]
struct Taken {
    read: Ranges,
    /// What has gone straight to other files.
    copied: Ranges,
    delivered: Ranges,
    /// What has gone to the page cache.
    fetched: Ranges,
    /// As it stood when the first of that was asked for.
    meter: Option<Meter>,
    /// There has been a look at most.
    is_over: bool,
    proven_bytes: u64,
    is_mapped: Option<bool>,
    /// It has gone to a backup, which may have been closed by the time that this is.
    is_backup: bool,
}

/// The bytes that the system has counted for the calls of a process, or of one thread.
#[derive(Clone, Copy)]
pub struct Meter {
    /// Set for a handle whose `read` calls bypass the page cache.
    pub thread: Option<u32>,
    pub read: u64,
    pub written: u64,
}

enum Finding {
    /// A look that has read nothing.
    Open(BytesRead),
    Look(BytesRead),
    Delivery(BytesRead),
}

/// What a fetch makes it worth finding out.
#[derive(Default)]
pub struct Evidence {
    /// It is the first: answer with [`Load::begin_fetching`].
    pub is_first: bool,
    /// Answer with [`Load::note_mapping`].
    pub may_be_mapped: bool,
}

impl Load {
    /// `is_exact` if its calls bypass the page cache.
    pub fn new(reader: Option<(Arc<Caller>, Reading)>, file_bytes: u64, is_exact: bool) -> Self {
        let version = reader.as_ref().map(|(_, it)| it.version);
        Self { reader, version, file_bytes, is_exact, ..Self::default() }
    }

    /// For an open to read. If the page cache may answer all its reads, the open itself is a look.
    pub fn open(
        by: Arc<Caller>,
        reading: Reading,
        watch: Watch,
        file_bytes: u64,
        is_direct: bool,
    ) -> Self {
        let file_bytes = if watch == Watch::Trusting && !is_direct { 0 } else { file_bytes };
        let mut load = Self::new(Some((by, reading)), file_bytes, is_direct);
        load.doubts_fills = is_direct && watch == Watch::Exact;
        if file_bytes == 0 || (!is_direct && watch != Watch::Exact) {
            load.look();
        }
        load
    }

    /// Call it after [`Self::open`] if no `read` can be answered unseen by the page cache.
    pub fn expect_every_read(&mut self) {
        if let [Finding::Look(read @ BytesRead { file_bytes: 1.., .. })] = self.unreported[..] {
            (self.unreported[0], self.is_bare) = (Finding::Open(read), true);
        }
    }

    pub fn has_findings(&self) -> bool {
        !self.unreported.is_empty()
    }

    pub fn report(&mut self, judge: &mut Judge, now: Now, writer: Option<HandleId>) {
        for finding in self.unreported.drain(..) {
            match (finding, &self.reader, writer) {
                (Finding::Open(read), Some((by, of)), _) => {
                    judge.note_look(now, by, &Reading { is_bare: true, ..of.clone() }, read)
                }
                (Finding::Look(read), Some((by, of)), _) => judge.note_look(now, by, of, read),
                (Finding::Delivery(read), Some((by, of)), _) => {
                    judge.note_delivery(now, by, of, read)
                }
                (Finding::Look(read), _, Some(id)) => judge.note_look_through(now, id, read),
                (Finding::Delivery(read), _, Some(id)) => {
                    judge.note_delivery_through(now, id, read)
                }
                (_, None, None) | (Finding::Open(_), None, _) => {}
            }
        }
    }

    pub fn knows_its_version(&self) -> bool {
        self.version.is_some()
    }

    /// Those who share a draft save it in turn. Each save is a version, with a size of its own, and
    /// an open that began before it can load it.
    pub fn follow(&mut self, reading: Reading, file_bytes: u64) {
        if self.version.replace(reading.version) != Some(reading.version) {
            (self.file_bytes, self.taken) = (file_bytes, Taken::default());
            // Having looked before, it sees the others' writes as on a local disk. That is no peek.
            self.told = self.told.map(|_| u64::MAX);
            self.reader.iter_mut().for_each(|(_, it)| *it = reading.clone());
        }
    }

    /// The offset and length that a read counts as. Samba reads a fork's file from its start whenever it
    /// parses the header, and from after that for a client.
    pub fn as_programs(&self, offset: u64, len: u64) -> Option<(u64, u64)> {
        match offset {
            0 if self.is_fork => None,
            FORK_HEADER_BYTES if self.is_fork => Some((0, len.saturating_add(offset))),
            _ => Some((offset, len)),
        }
    }

    /// Those bytes have been asked for. Even none are a peek.
    pub fn note_read(&mut self, offset: u64, len: u64) {
        if self.taken.is_over {
            return;
        }
        self.taken.read.add(self.within(offset, len));
        let bytes = self.taken.read.bytes();
        if self.told.is_none_or(|told| bytes > told.saturating_mul(2)) || self.part(bytes).is_most()
        {
            self.look();
        }
    }

    /// For the source of a `copy_file_range`.
    pub fn note_copied(&mut self, offset: u64, len: u64) {
        let before = self.part(self.taken.copied.bytes());
        self.taken.copied.add(self.within(offset, len));
        let copied = self.part(self.taken.copied.bytes());
        if !self.taken.is_over && (before.bytes == 0 || copied.is_most() != before.is_most()) {
            self.unreported.push(Finding::Look(BytesRead { is_copied: true, ..copied }));
            self.told = self.told.or(Some(0));
        }
    }

    /// The kernel may be filling a cache that the program does not read from, as after `posix_fadvise`.
    pub fn doubts_next_fill(&self) -> bool {
        self.doubts_fills && !self.taken.is_over
    }

    /// The target of a `sendfile` may cut it short unseen, so that is only a peek.
    pub fn note_spliced(&mut self) {
        (self.is_exact, self.is_spliced_blindly) = (false, true);
    }

    /// A call has been given those bytes.
    pub fn note_delivered(&mut self, offset: u64, len: u64) {
        if !self.is_proven() {
            self.taken.delivered.add(self.within(offset, len));
            self.deliver(self.taken.delivered.bytes());
        }
    }

    /// The page cache is about to be given them, so the call that wants them has yet to be counted.
    pub fn note_fetched(&mut self, offset: u64, len: u64) -> Evidence {
        if self.is_proven() {
            return Evidence::default();
        }
        let is_first = self.taken.fetched.bytes() == 0;
        self.taken.fetched.add(self.within(offset, len));
        self.taken.is_mapped.into_iter().for_each(|it| self.note_mapping(it));
        // One touch fetches all of a small file.
        let is_telling =
            self.file_bytes > 2 * READ_AHEAD_BYTES && self.part(self.wanted()).is_most();
        Evidence { is_first, may_be_mapped: is_telling && self.taken.is_mapped.is_none() }
    }

    pub fn begin_fetching(&mut self, judge: &Judge, meter: Option<Meter>) {
        self.taken.meter = meter;
        let Some((caller, reading)) = &self.reader else { return };
        self.taken.is_backup = judge.is_making_backup(caller, &reading.place.name);
        if judge.settings().is_mapper(&caller.program) {
            self.taken.is_mapped = Some(true);
            self.deliver(self.wanted());
        }
    }

    pub fn note_mapping(&mut self, is_mapped: bool) {
        if *self.taken.is_mapped.get_or_insert(is_mapped) {
            self.deliver(self.wanted());
        }
    }

    /// The meter as it was, if reading it again could prove anything.
    pub fn meter_to_read(&self) -> Option<Meter> {
        self.taken.meter.filter(|_| {
            !self.is_proven() && !self.taken.is_backup && self.part(self.wanted()).is_most()
        })
    }

    pub fn note_metered(&mut self, before: Meter, now: Meter) {
        let (read, written) =
            (now.read.saturating_sub(before.read), now.written.saturating_sub(before.written));
        if now.thread.is_none() {
            self.deliver(self.wanted().min(read));
        } else if [self.wanted(), read] == [self.file_bytes; 2] && written >= read {
            // Its `read` calls bypass the cache, so this was a `sendfile` of just the whole file.
            self.unreported.push(Finding::Look(BytesRead { is_copied: true, ..self.part(read) }));
            self.deliver(read);
        }
    }

    /// `sendfile` may have read cached pages unseen. That is a first base, as any open through the cache is.
    pub fn note_close(&mut self, may_have_spliced: bool) {
        if may_have_spliced && (self.told.is_none() || self.is_bare) && !self.doubts_fills {
            self.is_exact = false;
            self.look();
        } else if self.told.is_some_and(|told| told < self.taken.read.bytes()) {
            self.look();
        }
    }

    /// The file has been locked, so the next read is news, whatever came before it.
    pub fn note_locked(&mut self) {
        (self.told, self.taken.is_over) = (self.told.map(|_| 0), false);
    }

    pub fn look(&mut self) {
        let read = self.part(self.taken.read.bytes());
        self.unreported.push(Finding::Look(read));
        self.is_bare = false;
        (self.told, self.taken.is_over) = (Some(read.bytes), read.is_most());
    }

    /// There is one at half and one at the end.
    fn deliver(&mut self, bytes: u64) {
        let (read, proven) = (self.part(bytes), self.part(self.taken.proven_bytes));
        if read.is_most() && (!proven.is_most() || bytes >= self.file_bytes) {
            self.taken.proven_bytes = bytes;
            self.unreported.push(Finding::Delivery(read));
        }
    }

    pub fn is_proven(&self) -> bool {
        self.taken.proven_bytes >= self.file_bytes
    }

    /// What has been fetched, less what may only have been read ahead.
    fn wanted(&self) -> u64 {
        match self.taken.fetched.bytes() {
            all if all == self.file_bytes => all,
            part => part.saturating_sub(READ_AHEAD_BYTES),
        }
    }

    fn within(&self, offset: u64, len: u64) -> Range<u64> {
        offset..offset.saturating_add(len).min(self.file_bytes)
    }

    fn part(&self, bytes: u64) -> BytesRead {
        BytesRead { bytes, file_bytes: self.file_bytes, is_exact: self.is_exact, is_copied: false }
    }
}
