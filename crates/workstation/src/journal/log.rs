//! The journal's newest writes: checksummed frames in two files that are used in turn.
//!
//! Most commits are one write over space that the file has, and one sync. Generation `n` is in
//! file `n % 2`, and overwrites generation `n - 2`, which the database has taken in by then.
//!
//! ```text
//! generation u64 | body length u40 | check of the length u24 | checksum u64 | body
//! ```
//! The checksum is salted, so that neither an older frame nor a saved file's bytes can pass for one.
//!
//! Each frame is written with an end mark after it, which the next frame overwrites. So a last
//! frame that the disk has wiped does not look like the end of the log. A file that has had no
//! frame starts with an end mark, so that a wiped file does not look unused.
//!
//! Frames go only where blanks have been written and synced. A crash leaves each sector old or new,
//! and no damage makes a blank. So a last frame with a blank in it was never acknowledged, and any
//! other that is not whole is damaged.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rushes_format::codec;
use rustix::io::Errno;

use super::Write;
use super::database::{MAX_WRITE_BYTES, checksum};
use super::headroom::reserve;

const HEADER_BYTES: usize = 24;

/// The rest of its eight bytes are its check, which earlier releases left zero.
const LENGTH_MASK: u64 = (1 << 40) - 1;

/// The size of an end mark and of a blank. They and frames start at multiples of it, so that no
/// mark, and no frame's generation and length, is in two sectors.
const CELL_BYTES: usize = 16;

/// Blanks cost a sync of their own, so they are written in steps.
const GROWTH_BYTES: u64 = 256 << 10;

/// The kernel caches a file in pieces as large as the writes that made it, and a small commit
/// makes it scan the whole piece.
const PIECE_BYTES: usize = 16 << 10;

/// Each file keeps this many blocks, so that commits go on when the disk is full.
const ROOM_BYTES: u64 = 4 << 20;

/// A file that one huge commit has stretched past this is cut back at its next use.
const MAX_KEPT_BYTES: u64 = 16 << 20;

/// What is given up around a sector that cannot be read.
const PAGE_BYTES: usize = 4096;

pub(super) struct LogFiles {
    folder: PathBuf,
    salt: u64,
}

/// One generation, as a start finds it.
pub(super) struct Replay {
    /// Those of every whole commit, in order.
    pub writes: Vec<Write>,
    /// The file, if a commit that may have been acknowledged is not whole.
    pub damaged: Option<Vec<u8>>,
}

/// One generation, being written.
pub(super) struct Log {
    pub generation: u64,
    pub len: u64,
    file: File,
    /// How far the disk has this generation's blanks, or frames in their place.
    blanked_len: u64,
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
            reserve(&File::options().append(true).open(self.path(file))?, ROOM_BYTES)
        })
    }

    /// It changes nothing on disk, where the file may still hold a generation that is needed.
    pub fn start(&self, generation: u64) -> io::Result<Log> {
        let file = File::options().write(true).open(self.path(generation))?;
        Ok(Log { generation, len: 0, blanked_len: 0, file, salt: self.salt })
    }

    /// Gives a sound start to each file that lacks one. The database must hold all that they do.
    pub fn mark_unused(&self) -> io::Result<()> {
        for generation in 0..2 {
            if !self.starts_soundly(&self.read(generation)?) {
                let file = File::options().write(true).open(self.path(generation))?;
                file.write_all_at(&end_mark(self.salt, 0, 0), 0)?;
                file.sync_data()?;
            }
        }
        Ok(())
    }

    /// `version` is that of the queue's format.
    pub fn replay(&self, generation: u64, version: u32) -> anyhow::Result<Replay> {
        let bytes = self.read(generation)?;
        let (mut writes, mut end, mut is_whole) = (Vec::<Write>::new(), 0, true);
        while let Some((start, body)) =
            (end..bytes.len()).find_map(|at| Some((at, self.frame_at(&bytes, at, generation)?)))
        {
            writes.append(&mut codec::decode(body)?);
            is_whole &= start <= end.next_multiple_of(CELL_BYTES);
            end = start + HEADER_BYTES + body.len();
        }
        // Earlier releases logged records that the database cannot take.
        is_whole &= writes.extract_if(.., |write| write.bytes() > MAX_WRITE_BYTES).count() == 0;
        is_whole &= match self.marked_end(&bytes, end, generation) {
            Some(marked_end) if marked_end <= end.next_multiple_of(CELL_BYTES) => true,
            _ if self.is_torn(&bytes, end.next_multiple_of(CELL_BYTES), generation) => true,
            Some(_) => false,
            None if version >= 4 => end == 0 && self.starts_soundly(&bytes),
            None => {
                (version == 1 || end == 0)
                    && !bytes[end..].starts_with(&generation.to_le_bytes())
                    && self.body_at(&bytes, end, generation).is_none()
            }
        };
        Ok(Replay { writes, damaged: (!is_whole).then_some(bytes) })
    }

    /// SQLite drops a damaged or missing part of its own log without a word. Only this shows that
    /// the database has gone back, past generations that have since been overwritten.
    pub fn newest_generation(&self) -> io::Result<u64> {
        (0..2).try_fold(0, |newest, file| {
            Ok(self.first_generation(&self.read(file)?).unwrap_or(0).max(newest))
        })
    }

    fn marked_end(&self, bytes: &[u8], from: usize, generation: u64) -> Option<usize> {
        (from..bytes.len()).find(|&at| {
            bytes[at..].starts_with(&(!generation).to_le_bytes())
                && bytes[at..].starts_with(&end_mark(self.salt, generation, at as u64))
        })
    }

    /// Whether what follows the last whole frame, at `start`, is a write that a crash cut short.
    fn is_torn(&self, bytes: &[u8], start: usize, generation: u64) -> bool {
        let blanks = Blanks::new(self.salt, generation);
        let is_blank = |at| bytes.get(at..at + CELL_BYTES) == Some(&blanks.at(at as u64));
        // Only its own blanks count. Those beyond are of a later commit, or follow every log.
        let stated_end = || {
            let field =
                bytes.get(start..)?.strip_prefix(&generation.to_le_bytes())?.first_chunk()?;
            let len = u64::from_le_bytes(*field) & LENGTH_MASK;
            let is_sound = *field == length_field(self.salt, generation, start as u64, len)
                && len < bytes.len() as u64;
            is_sound.then(|| (start + HEADER_BYTES + len as usize).next_multiple_of(CELL_BYTES))
        };
        (start..=stated_end().unwrap_or(start)).step_by(CELL_BYTES).any(is_blank)
    }

    fn starts_soundly(&self, bytes: &[u8]) -> bool {
        self.first_generation(bytes).is_some()
    }

    fn first_generation(&self, bytes: &[u8]) -> Option<u64> {
        let named = u64::from_le_bytes(*bytes.first_chunk()?);
        if bytes.starts_with(&end_mark(self.salt, !named, 0)) {
            return Some(!named);
        }
        (self.frame_at(bytes, 0, named).is_some() || self.is_torn(bytes, 0, named)).then_some(named)
    }

    /// With zeros for what the disk cannot read.
    fn read(&self, generation: u64) -> io::Result<Vec<u8>> {
        let is_unreadable = |error: &io::Error| Errno::from_io_error(error) == Some(Errno::IO);
        match fs::read(self.path(generation)) {
            Err(error) if is_unreadable(&error) => {
                let file = File::open(self.path(generation))?;
                let mut bytes = vec![0; file.metadata()?.len() as usize];
                for (number, page) in bytes.chunks_mut(PAGE_BYTES).enumerate() {
                    let _ = file.read_exact_at(page, (number * PAGE_BYTES) as u64);
                }
                Ok(bytes)
            }
            read => read,
        }
    }

    fn frame_at<'a>(&self, bytes: &'a [u8], offset: usize, generation: u64) -> Option<&'a [u8]> {
        bytes.get(offset..)?.strip_prefix(&generation.to_le_bytes())?;
        self.body_at(bytes, offset, generation)
    }

    /// Goes by the checksum alone, whichever generation the frame names.
    fn body_at<'a>(&self, bytes: &'a [u8], offset: usize, generation: u64) -> Option<&'a [u8]> {
        let (len, rest) = bytes.get(offset + size_of_val(&generation)..)?.split_first_chunk()?;
        let (expected, rest) = rest.split_first_chunk()?;
        let body = rest.get(..(u64::from_le_bytes(*len) & LENGTH_MASK) as usize)?;
        (frame_checksum(self.salt, generation, offset as u64, body) == *expected).then_some(body)
    }

    fn path(&self, generation: u64) -> PathBuf {
        self.folder.join(format!("queue.log{}", generation % 2))
    }
}

impl Log {
    /// After a failure it may be called again, with the same writes.
    pub fn write(&mut self, writes: &[Write]) -> io::Result<()> {
        let (body, start) = (codec::encode(writes), self.len.next_multiple_of(CELL_BYTES as u64));
        let end = start + (HEADER_BYTES + body.len()) as u64;
        let marked_end = end.next_multiple_of(CELL_BYTES as u64);
        let frame = [
            &self.generation.to_le_bytes()[..],
            &length_field(self.salt, self.generation, start, body.len() as u64),
            &frame_checksum(self.salt, self.generation, start, &body),
            &body,
            &[0; CELL_BYTES][..(marked_end - end) as usize],
            &end_mark(self.salt, self.generation, marked_end),
        ]
        .concat();
        self.blank_through(start + frame.len() as u64)?;
        self.file.write_all_at(&frame, start)?;
        self.len = end;
        Ok(())
    }

    /// After a failure it writes all of them again, so a failed sync leaves nothing in doubt.
    pub(super) fn blank_through(&mut self, end: u64) -> io::Result<()> {
        if end <= self.blanked_len {
            return Ok(());
        }
        if self.blanked_len == 0 {
            // The file must start soundly while its last generation is being overwritten.
            self.file.write_all_at(&end_mark(self.salt, self.generation, 0), 0)?;
            self.sync()?;
            self.blanked_len = CELL_BYTES as u64;
            if self.file.metadata()?.len() > MAX_KEPT_BYTES {
                self.file.set_len(ROOM_BYTES)?;
            }
        }
        let blanks = Blanks::new(self.salt, self.generation);
        let (mut at, end) = (self.blanked_len, end.next_multiple_of(GROWTH_BYTES));
        while at < end {
            let next = (at + 1).next_multiple_of(PIECE_BYTES as u64);
            let piece = Vec::from_iter((at..next).step_by(CELL_BYTES).map(|at| blanks.at(at)));
            self.file.write_all_at(piece.as_flattened(), at)?;
            at = next;
        }
        self.sync()?;
        self.blanked_len = end;
        Ok(())
    }

    pub fn blank_all(&mut self) -> io::Result<()> {
        self.blank_through(self.file.metadata()?.len().min(MAX_KEPT_BYTES))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

/// What one generation's space holds until a frame is written there. Each depends on its offset, so
/// a saved copy of the log cannot pass for blanks.
struct Blanks(u128);

impl Blanks {
    fn new(salt: u64, generation: u64) -> Self {
        let half = |part: &[u8]| frame_checksum(salt, generation, u64::MAX, part);
        Self(u128::from_le_bytes(
            [half(b"low"), half(b"high")].concat().try_into().expect("16 bytes"),
        ))
    }

    fn at(&self, offset: u64) -> [u8; CELL_BYTES] {
        (self.0 ^ u128::from(offset) << 64).to_le_bytes()
    }
}

/// Its first byte is never that of a frame of the same generation.
fn end_mark(salt: u64, generation: u64, offset: u64) -> Vec<u8> {
    [(!generation).to_le_bytes(), frame_checksum(salt, !generation, offset, &[])].concat()
}

/// A torn frame fails its checksum, so its length needs one of its own.
fn length_field(salt: u64, generation: u64, offset: u64, len: u64) -> [u8; 8] {
    let check = u64::from_le_bytes(frame_checksum(salt, generation, offset, &len.to_le_bytes()));
    (check & !LENGTH_MASK | len).to_le_bytes()
}

fn frame_checksum(salt: u64, generation: u64, offset: u64, body: &[u8]) -> [u8; 8] {
    checksum([salt, generation, offset].map(u64::to_le_bytes).as_flattened(), body).to_le_bytes()
}
