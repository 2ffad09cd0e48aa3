//! The journal's newest writes: checksummed frames in two files that are used in turn.
//!
//! A commit is one write over space that the file already has, and one sync. Generation `n` is in
//! file `n % 2`, and overwrites generation `n - 2`, which the database has taken in by then.
//!
//! ```text
//! generation u64 | body length u64 | checksum u64 | body
//! ```
//! The checksum is salted, so that neither an older frame nor a saved file's bytes can pass for one.
//!
//! Each frame is written with an end mark after it, which the next frame overwrites. So a last
//! frame that the disk has wiped does not look like the end of the log.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use rushes_format::codec;

use super::Write;
use super::database::checksum;
use super::headroom::reserve;

const HEADER_BYTES: usize = 24;

/// Syncing a file that has grown costs twice as much, so it grows in steps.
const GROWTH_BYTES: u64 = 256 << 10;

/// The kernel caches a file in pieces as large as the writes that made it, and a small commit
/// makes it scan the whole piece.
static ZEROS: [u8; 16 << 10] = [0; 16 << 10];

/// Each file keeps this many blocks, so that commits go on when the disk is full.
const ROOM_BYTES: u64 = 4 << 20;

/// A file that one huge commit has stretched past this is cut back before its next use.
const MAX_KEPT_BYTES: u64 = 16 << 20;

pub(super) struct LogFiles {
    folder: PathBuf,
    salt: u64,
}

/// One generation, being written.
pub(super) struct Log {
    pub generation: u64,
    pub len: u64,
    file: File,
    file_len: u64,
    salt: u64,
}

impl LogFiles {
    /// The caller syncs the folder.
    pub fn create(folder: &Path, salt: u64) -> io::Result<Self> {
        let files = Self { folder: folder.into(), salt };
        for generation in 0..2 {
            File::options().append(true).create(true).open(files.path(generation))?;
        }
        Ok(files)
    }

    pub fn reserve_room(&self) -> io::Result<()> {
        (0..2).try_for_each(|file| {
            reserve(&File::options().write(true).open(self.path(file))?, ROOM_BYTES)
        })
    }

    pub fn start(&self, generation: u64) -> io::Result<Log> {
        let file = File::options().write(true).open(self.path(generation))?;
        if file.metadata()?.len() > MAX_KEPT_BYTES {
            file.set_len(ROOM_BYTES)?;
        }
        Ok(Log { generation, len: 0, file_len: file.metadata()?.len(), file, salt: self.salt })
    }

    /// Every write of a generation, in order. A crash may have torn its last frame, and no other.
    pub fn read(&self, generation: u64) -> anyhow::Result<Vec<Write>> {
        let bytes = fs::read(self.path(generation))?;
        let (mut writes, mut offset) = (Vec::new(), 0);
        while let Some(body) = self.frame_at(&bytes, offset, generation) {
            writes.append(&mut codec::decode(body)?);
            offset += HEADER_BYTES + body.len();
        }
        let goes_on =
            (offset..bytes.len()).any(|later| self.frame_at(&bytes, later, generation).is_some());
        ensure!(!goes_on, "{} is damaged at byte {offset}", self.path(generation).display());
        Ok(writes)
    }

    /// The file, if the generation does not end as a whole commit leaves it. Nothing tells whether
    /// a crash tore the last commit, or the disk damaged it afterwards.
    pub fn with_broken_end(
        &self,
        generation: u64,
        has_end_marks: bool,
    ) -> io::Result<Option<Vec<u8>>> {
        let (bytes, mut offset) = (fs::read(self.path(generation))?, 0);
        while let Some(body) = self.frame_at(&bytes, offset, generation) {
            offset += HEADER_BYTES + body.len();
        }
        let is_marked = |at: usize| {
            bytes[at..].starts_with(&(!generation).to_le_bytes())
                && bytes[at..].starts_with(&end_mark(self.salt, generation, at as u64))
        };
        let is_broken = match (offset..bytes.len()).find(|&at| is_marked(at)) {
            Some(marked_end) => marked_end > offset,
            None => {
                (has_end_marks && offset > 0)
                    || bytes[offset..].starts_with(&generation.to_le_bytes())
                    || self.body_at(&bytes, offset, generation).is_some()
            }
        };
        Ok(is_broken.then_some(bytes))
    }

    /// SQLite drops a damaged or missing part of its own log without a word. Only this shows that
    /// the database has gone back, past generations that have since been overwritten.
    pub fn newest_generation(&self) -> io::Result<u64> {
        let mut newest = 0;
        for file in 0..2 {
            let bytes = fs::read(self.path(file))?;
            let named = bytes.first_chunk().map_or(0, |start| u64::from_le_bytes(*start));
            if self.frame_at(&bytes, 0, named).is_some() {
                newest = newest.max(named);
            }
        }
        Ok(newest)
    }

    fn frame_at<'a>(&self, bytes: &'a [u8], offset: usize, generation: u64) -> Option<&'a [u8]> {
        bytes.get(offset..)?.strip_prefix(&generation.to_le_bytes())?;
        self.body_at(bytes, offset, generation)
    }

    /// Goes by the checksum alone, whichever generation the frame names.
    fn body_at<'a>(&self, bytes: &'a [u8], offset: usize, generation: u64) -> Option<&'a [u8]> {
        let (len, rest) = bytes.get(offset + size_of_val(&generation)..)?.split_first_chunk()?;
        let (expected, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u64::from_le_bytes(*len) as usize)?;
        (frame_checksum(self.salt, generation, offset as u64, body) == *expected).then_some(body)
    }

    fn path(&self, generation: u64) -> PathBuf {
        self.folder.join(format!("queue.log{}", generation % 2))
    }
}

impl Log {
    /// After a failure it may be called again, with the same writes.
    pub fn write(&mut self, writes: &[Write]) -> io::Result<()> {
        let body = codec::encode(writes);
        let checksum = frame_checksum(self.salt, self.generation, self.len, &body);
        let end = self.len + (HEADER_BYTES + body.len()) as u64;
        let frame = [
            &self.generation.to_le_bytes()[..],
            &(body.len() as u64).to_le_bytes(),
            &checksum,
            &body,
            &end_mark(self.salt, self.generation, end),
        ]
        .concat();
        while self.file_len < (self.len + frame.len() as u64).next_multiple_of(GROWTH_BYTES) {
            self.file.write_all_at(&ZEROS, self.file_len)?;
            self.file_len += ZEROS.len() as u64;
        }
        self.file.write_all_at(&frame, self.len)?;
        self.len = end;
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

/// Its first byte is never that of a frame of the same generation.
fn end_mark(salt: u64, generation: u64, offset: u64) -> Vec<u8> {
    [(!generation).to_le_bytes(), frame_checksum(salt, !generation, offset, &[])].concat()
}

fn frame_checksum(salt: u64, generation: u64, offset: u64, body: &[u8]) -> [u8; 8] {
    checksum([salt, generation, offset].map(u64::to_le_bytes).as_flattened(), body).to_le_bytes()
}
