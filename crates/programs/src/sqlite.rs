//! What SQLite's journals say of their database, and the bytes that it locks.
//!
//! The formats are those of <https://sqlite.org/fileformat2.html>. As in SQLite, a journal ends at
//! the first record that fails its checksum, so any bytes at all can be read as one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// In the database. Nothing else locks just these, so a lock within them marks a connection.
pub const LOCK_BYTES: RangeInclusive<u64> = 0x4000_0000..=0x4000_01ff;
/// In the `-shm` file: held for a writing transaction.
pub const WRITE_LOCK_BYTES: RangeInclusive<u64> = 120..=120;
/// Likewise: one of them is taken, shared, as any transaction begins.
pub const READ_LOCK_BYTES: RangeInclusive<u64> = 123..=127;

/// Those of a rollback journal and of a write-ahead log.
pub const JOURNAL_SUFFIXES: [&[u8]; 2] = [b"-journal", b"-wal"];

/// The offset and length of a connection's first read, which it makes before it takes any lock.
pub const FIRST_READ: (u64, u32) = (0, 100);

/// How many of its first bytes tell a journal or a log from another file.
pub const JOURNAL_HEAD_BYTES: u64 = LOG_HEADER_BYTES;
/// A magic number's, or the zeros that stand for one.
const JOURNAL_MARK_BYTES: u64 = 8;

const ROLLBACK_MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
const ROLLBACK_HEADER_BYTES: u64 = 28;
/// After the path of a super-journal: that path's length and checksum, and the magic.
pub const SUPER_JOURNAL_TAIL_BYTES: u64 = 16;
/// `-mj` and nine hexadecimal digits, most of them random.
pub const SUPER_JOURNAL_SUFFIX_BYTES: usize = 12;
const MAX_PATH_BYTES: u64 = 4096;
/// Its lowest bit is set if the checksums take words as big-endian.
const LOG_MAGIC: u32 = 0x377f_0682;
const LOG_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;

pub const MIN_PAGE_BYTES: u32 = 512;

/// What a database begins with.
pub const DATABASE_MAGIC: &[u8] = b"SQLite format 3\0";

/// A transaction over several databases has one, and commits by removing it. It is known by the end
/// of its name, as its connection may know the drive by any path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SuperJournal([u8; SUPER_JOURNAL_SUFFIX_BYTES]);

impl SuperJournal {
    pub fn named(name: &[u8]) -> Option<Self> {
        let suffix: &[u8; SUPER_JOURNAL_SUFFIX_BYTES] = name.last_chunk()?;
        suffix.strip_prefix(b"-mj")?.iter().all(u8::is_ascii_hexdigit).then_some(Self(*suffix))
    }
}

/// The pages of a journal that make its database whole.
#[derive(Clone, Default)]
pub struct Patch {
    pub page_bytes: u64,
    database_pages: u32,
    /// Where the journal has each page, by its number from one.
    pages: BTreeMap<u32, u64>,
}

impl Patch {
    pub fn database_bytes(&self) -> u64 {
        u64::from(self.database_pages) * self.page_bytes
    }

    /// The offset of each page in the journal, and in the database.
    pub fn runs(&self) -> impl Iterator<Item = (u64, u64)> {
        let pages = self.pages.range(..=self.database_pages);
        pages.map(|(page, at)| (*at, u64::from(page - 1) * self.page_bytes))
    }

    /// Whether applying it would change nothing.
    pub async fn is_in<J: JournalFile>(&self, database: &J, journal: &J) -> Result<bool, J::Error> {
        if database.size() != self.database_bytes() {
            return Ok(false);
        }
        for (at, offset) in self.runs() {
            let there = database.read(offset, self.page_bytes);
            if there.await? != journal.read(at, self.page_bytes).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// A file that may be one of SQLite's.
#[expect(async_fn_in_trait, reason = "callers know the type, and so whether it can be sent")]
pub trait JournalFile {
    type Error;

    fn size(&self) -> u64;

    /// `None` if the file ends first.
    async fn read(&self, offset: u64, len: u64) -> Result<Option<Vec<u8>>, Self::Error>;

    async fn rollback_header(&self, offset: u64) -> Result<Option<Vec<u8>>, Self::Error> {
        let header = self.read(offset, ROLLBACK_HEADER_BYTES).await?;
        Ok(header.filter(|it| it.starts_with(&ROLLBACK_MAGIC)))
    }

    /// Whether it is neither empty nor begins as a journal does.
    async fn is_foreign(&self) -> Result<bool, Self::Error> {
        let head = self.read(0, self.size().min(JOURNAL_MARK_BYTES)).await?;
        Ok(head.is_some_and(|it| is_foreign_to_journals(0, &it)))
    }

    async fn has_header(&self) -> Result<bool, Self::Error> {
        Ok(self.read(0, JOURNAL_HEAD_BYTES).await?.is_some_and(|it| is_journal_header(&it)))
    }

    /// For a rollback journal: the random number of the transaction that it would undo, if any.
    async fn open_transaction(&self) -> Result<Option<u32>, Self::Error> {
        let header = self.rollback_header(0).await?;
        Ok(header.filter(|it| has_sound_sizes(it)).map(|it| word(&it, 12)))
    }

    /// For a rollback journal whose transaction spans several databases, once that begins to commit.
    async fn super_journal(&self) -> Result<Option<SuperJournal>, Self::Error> {
        let len = SUPER_JOURNAL_SUFFIX_BYTES as u64 + SUPER_JOURNAL_TAIL_BYTES;
        let Some(offset) = self.size().checked_sub(len) else { return Ok(None) };
        let end = self.read(offset, len).await?.filter(|it| it.ends_with(&ROLLBACK_MAGIC));
        Ok(end.and_then(|it| SuperJournal::named(&it[..SUPER_JOURNAL_SUFFIX_BYTES])))
    }

    /// Where its connection knows that super-journal to be. There must be one.
    async fn super_journal_path(&self) -> Result<Option<Vec<u8>>, Self::Error> {
        let end = self.size() - SUPER_JOURNAL_TAIL_BYTES;
        let len = self.read(end, 4).await?.map_or(0, |it| word(&it, 0).into());
        match end.checked_sub(len).filter(|_| len <= MAX_PATH_BYTES) {
            Some(start) => self.read(start, len).await,
            None => Ok(None),
        }
    }

    /// What a connection that found it would write to its database.
    async fn patch(&self) -> Result<Option<Patch>, Self::Error>
    where
        Self: Sized,
    {
        if self.open_transaction().await?.is_some() {
            return self.rollback().await.map(Some);
        }
        let mut log = Log::default();
        Ok(log.catch_up(self).await?.map(|_| log.patch))
    }

    /// The pages as they were before that transaction. There must be one.
    async fn rollback(&self) -> Result<Patch, Self::Error> {
        let (mut patch, mut offset, mut sector_bytes) = (Patch::default(), 0, 1);
        while let Some(header) = self.rollback_header(offset).await? {
            if offset == 0 {
                (patch.database_pages, patch.page_bytes) =
                    (word(&header, 16), word(&header, 24).into());
                sector_bytes = word(&header, 20).into();
            }
            offset += sector_bytes;
            for _ in 0..word(&header, 8) {
                let record = self.read(offset, patch.page_bytes + 8).await?;
                let Some(page) = record.and_then(|it| undone_page(&it, word(&header, 12))) else {
                    return Ok(patch);
                };
                patch.pages.insert(page, offset + 4);
                offset += patch.page_bytes + 8;
            }
            offset = offset.next_multiple_of(sector_bytes);
        }
        Ok(patch)
    }
}

/// The number of the page in a rollback journal's record, if its checksum is right.
fn undone_page(record: &[u8], seed: u32) -> Option<u32> {
    let page = &record[4..record.len() - 4];
    let samples = page[1..].iter().rev().skip(199).step_by(200);
    let sum = samples.fold(seed, |sum, byte| sum.wrapping_add((*byte).into()));
    Some(word(record, 0)).filter(|number| *number > 0 && sum == word(record, record.len() - 4))
}

/// The committed part of a write-ahead log. It is kept, so that each frame is read once.
#[derive(Default)]
pub struct Log {
    header: Vec<u8>,
    /// The place and header of the last frame that commits. Its checksum covers all before it.
    last_commit: Option<(u64, Vec<u8>)>,
    pub patch: Patch,
}

/// Which logs can be applied to a database's last save after a crash. Any other may be older than
/// that save, as a power cut can leave it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogReach {
    /// The last commit that the save has from a log.
    pub saved: Option<LogPosition>,
    /// The salt of the latest log, which began when all earlier commits had been saved.
    pub latest: Option<[u32; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub salt: [u32; 2],
    pub offset: u64,
}

impl LogReach {
    /// Whether a log that ends with this commit goes on from the save.
    pub fn is_passed_by(&self, last: LogPosition) -> bool {
        match self.saved.filter(|it| it.salt == last.salt) {
            Some(saved) => last.offset > saved.offset,
            None => self.latest == Some(last.salt),
        }
    }
}

/// For a write that starts a log, perhaps over an earlier one.
pub fn salt_of_new_log(offset: u64, data: &[u8]) -> Option<[u32; 2]> {
    let is_header = offset == 0 && data.len() as u64 == LOG_HEADER_BYTES && is_log_header(data);
    is_header.then(|| pair(data, 16))
}

impl Log {
    /// That of its last commit.
    pub fn position(&self) -> Option<LogPosition> {
        self.last_commit
            .as_ref()
            .map(|(offset, _)| LogPosition { salt: self.salt(), offset: *offset })
    }

    /// It changes whenever the log starts again. There must be a commit.
    pub fn salt(&self) -> [u32; 2] {
        pair(&self.header, 16)
    }

    /// Reads on, and returns the checksum of the last commit if there is one.
    pub async fn catch_up<J: JournalFile>(
        &mut self,
        log: &J,
    ) -> Result<Option<[u32; 2]>, J::Error> {
        let header = log.read(0, LOG_HEADER_BYTES).await?.unwrap_or_default();
        let is_intact = match &self.last_commit {
            Some((at, frame)) => log.read(*at, FRAME_HEADER_BYTES).await?.as_ref() == Some(frame),
            None => true,
        };
        if header != self.header || !is_intact {
            *self = Self { header, ..Self::default() };
        }
        let header = &self.header;
        if header.is_empty() || !is_log_header(header) {
            return Ok(None);
        }
        let is_big_endian = word(header, 0) & 1 == 1;
        if checksum([0, 0], &header[..24], is_big_endian) != pair(header, 24) {
            return Ok(None);
        }
        self.patch.page_bytes = word(header, 8).into();
        let frame_bytes = FRAME_HEADER_BYTES + self.patch.page_bytes;
        let (mut offset, mut sum) = match &self.last_commit {
            Some((at, frame)) => (at + frame_bytes, pair(frame, 16)),
            None => (LOG_HEADER_BYTES, pair(header, 24)),
        };
        let mut uncommitted = Vec::new();
        while let Some(frame) = log.read(offset, frame_bytes).await? {
            let (head, page) = frame.split_at(FRAME_HEADER_BYTES as usize);
            sum = checksum(checksum(sum, &head[..8], is_big_endian), page, is_big_endian);
            if word(head, 0) == 0 || pair(head, 8) != pair(header, 16) || pair(head, 16) != sum {
                break;
            }
            uncommitted.push((word(head, 0), offset + FRAME_HEADER_BYTES));
            if let database_pages @ 1.. = word(head, 4) {
                self.patch.pages.extend(uncommitted.drain(..));
                self.patch.database_pages = database_pages;
                self.last_commit = Some((offset, head.to_vec()));
            }
            offset += frame_bytes;
        }
        Ok(self.last_commit.as_ref().map(|(_, frame)| pair(frame, 16)))
    }
}

/// Whether a write to a log is the header of a transaction's last frame. Its page is written next, or
/// has been already if the transaction had to rewrite its checksums.
pub fn is_commit_header(data: &[u8]) -> bool {
    data.len() as u64 == FRAME_HEADER_BYTES && word(data, 4) != 0
}

/// Whether this is a connection's first read, of a file that is a whole number of pages.
pub fn is_first_read(offset: u64, len: u64, file_bytes: u64) -> bool {
    (offset, len) == (FIRST_READ.0, FIRST_READ.1.into())
        && file_bytes.is_multiple_of(MIN_PAGE_BYTES.into())
}

/// Whether SQLite would never write this to a journal. It writes a header's first bytes in one
/// piece, and leaves them plain in an encrypted database too.
pub fn is_foreign_to_journals(offset: u64, data: &[u8]) -> bool {
    let is_header =
        |it: &[u8; 8]| *it == ROLLBACK_MAGIC || *it == [0; 8] || word(it, 0) & !1 == LOG_MAGIC;
    let is_at_head = offset < JOURNAL_MARK_BYTES && !data.is_empty();
    is_at_head && !(offset == 0 && data.first_chunk().is_some_and(is_header))
}

/// Whether it begins with what SQLite writes to a journal before anything else. A rollback journal's
/// header gets its magic only when it is synced.
pub fn is_journal_header(data: &[u8]) -> bool {
    let is_rollback = || data.starts_with(&ROLLBACK_MAGIC) || data.starts_with(&[0; 12]);
    data.len() as u64 >= JOURNAL_HEAD_BYTES
        && (is_log_header(data) || (is_rollback() && has_sound_sizes(data)))
}

/// Whether this write to a rollback journal ends its transaction, by wiping its header.
pub fn wipes_journal_header(offset: u64, data: &[u8]) -> bool {
    offset == 0 && data == [0; ROLLBACK_HEADER_BYTES as usize]
}

/// Whether this write to a rollback journal may be the last piece of its super-journal's name.
pub fn ends_super_journal_name(offset: u64, data: &[u8]) -> bool {
    offset > 0 && data == ROLLBACK_MAGIC
}

fn has_sound_sizes(rollback_header: &[u8]) -> bool {
    is_size(word(rollback_header, 20), 32..=65536) && is_page_size(word(rollback_header, 24))
}

fn is_log_header(header: &[u8]) -> bool {
    word(header, 0) & !1 == LOG_MAGIC && is_page_size(word(header, 8))
}

fn checksum(start: [u32; 2], bytes: &[u8], is_big_endian: bool) -> [u32; 2] {
    let decode = if is_big_endian { u32::from_be_bytes } else { u32::from_le_bytes };
    bytes.as_chunks::<4>().0.as_chunks::<2>().0.iter().fold(start, |[first, second], [a, b]| {
        let first = first.wrapping_add(decode(*a)).wrapping_add(second);
        [first, second.wrapping_add(decode(*b)).wrapping_add(first)]
    })
}

fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_be_bytes(*bytes[at..].first_chunk().expect("within what was read"))
}

fn pair(bytes: &[u8], at: usize) -> [u32; 2] {
    [word(bytes, at), word(bytes, at + 4)]
}

fn is_page_size(bytes: u32) -> bool {
    is_size(bytes, MIN_PAGE_BYTES..=65536)
}

fn is_size(bytes: u32, bounds: RangeInclusive<u32>) -> bool {
    bytes.is_power_of_two() && bounds.contains(&bytes)
}
