//! The calls by which players get at a frame.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Result, ensure};
use memmap2::{MmapMut, MmapOptions};
use nix::fcntl::{FcntlArg, fcntl};

use super::aio;
use super::source::{HEADER_BYTES, Source, parts};
use crate::parallel;
use crate::units::{KIB, MIB};

const PAGE_BYTES: u64 = 4 * KIB;
/// Of a 4K frame of 10 bits.
const ROW_BYTES: u64 = 16 * KIB;
/// GNU `cp` reads this much at a time, and twice as much since version 9.5.
const COPY_BYTES: u64 = 128 * KIB;
/// Where in its page the C library puts a large buffer.
const ALLOCATION_OFFSET: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Way {
    /// The header, and then --read-size at a time
    #[default]
    Reads,
    /// The header, and then the rest in one call
    Whole,
    /// One call, with O_DIRECT
    Direct,
    /// Sixteen reads of 1 MiB submitted together, with O_DIRECT
    Aio,
    /// 128 KiB at a time, as `cp` does
    Copy,
    /// 16 KiB at a time
    Rows,
    /// A mapping, which the threads share
    Mapping,
    /// `sendfile` into a pipe
    Sendfile,
}

/// A frame, or a stretch of a movie.
pub struct Piece<'a> {
    pub source: &'a dyn Source,
    pub index: u64,
    pub range: Range<u64>,
    /// Is told of bytes once they have been checked.
    pub on_read: &'a (dyn Fn(u64) + Sync),
}

impl Way {
    pub fn open(self, path: &Path) -> Result<File> {
        let flags = if matches!(self, Self::Direct | Self::Aio) { libc::O_DIRECT } else { 0 };
        Ok(File::options().read(true).custom_flags(flags).open(path)?)
    }

    /// Page-aligned, as in `dd` and `cp`. The kernel cuts an unaligned MiB into two requests.
    pub fn buffer(self, read_bytes: u64, longest_piece_bytes: u64) -> Result<MmapMut> {
        let bytes = match self {
            Self::Reads | Self::Mapping => read_bytes,
            Self::Whole | Self::Direct | Self::Aio => longest_piece_bytes + PAGE_BYTES,
            Self::Copy => COPY_BYTES,
            Self::Rows => ROW_BYTES,
            Self::Sendfile => MIB,
        };
        Ok(MmapMut::map_anon(bytes as usize)?)
    }

    pub fn read(self, file: &File, piece: &Piece, buffer: &mut [u8], threads: usize) -> Result<()> {
        let read_at = |buffer: &mut [u8], length, at| Ok(file.read_at(&mut buffer[..length], at)?);
        match self {
            Self::Reads | Self::Rows => {
                let step = buffer.len();
                piece.take(buffer, |buffer, length, at| {
                    let aligned = step - (at % step as u64) as usize;
                    read_at(buffer, header_first(length.min(aligned), at), at)
                })
            }
            Self::Whole => piece.take(&mut buffer[ALLOCATION_OFFSET..], |buffer, length, at| {
                read_at(buffer, header_first(length, at), at)
            }),
            Self::Direct => piece.take(buffer, |buffer, length, at| {
                read_at(buffer, length.next_multiple_of(PAGE_BYTES as usize), at)
            }),
            Self::Aio => piece.take(buffer, |buffer, length, at| {
                let length = length.next_multiple_of(PAGE_BYTES as usize);
                Ok(aio::read_at(file, &mut buffer[..length], at)?)
            }),
            Self::Copy => piece.take(buffer, read_at),
            Self::Mapping => piece.map(file, threads),
            Self::Sendfile => {
                let (mut outlet, inlet) = std::io::pipe()?;
                fcntl(&inlet, FcntlArg::F_SETPIPE_SZ(buffer.len().try_into()?))?;
                piece.take(buffer, |buffer, length, mut at| {
                    let count = rustix::fs::sendfile(&inlet, file, Some(&mut at), length)?;
                    outlet.read_exact(&mut buffer[..count])?;
                    Ok(count)
                })
            }
        }
    }
}

fn header_first(length: usize, offset: u64) -> usize {
    if offset == 0 { length.min(HEADER_BYTES as usize) } else { length }
}

impl Piece<'_> {
    /// `call` is given the buffer, the most that is wanted in it, and the offset in the file.
    fn take(
        &self,
        buffer: &mut [u8],
        mut call: impl FnMut(&mut [u8], usize, u64) -> Result<usize>,
    ) -> Result<()> {
        let (mut check, Range { start: mut offset, end }) =
            (self.source.checker(self.index), self.range.clone());
        while offset < end {
            let count = call(buffer, buffer.len().min((end - offset) as usize), offset)?;
            ensure!(count > 0, "it ends at byte {offset}");
            check(offset, &buffer[..count])?;
            offset += count as u64;
            (self.on_read)(count as u64);
        }
        Ok(())
    }

    /// Each thread takes a band of the picture.
    #[allow(unsafe_code)]
    fn map(&self, file: &File, threads: usize) -> Result<()> {
        let (start, length) = (self.range.start, self.range.end - self.range.start);
        // SAFETY: nobody changes footage while it is read, and its bytes are only compared.
        let mapping = unsafe { MmapOptions::new().offset(start).len(length as usize).map(file)? };
        let bands = Vec::from_iter(parts(length, length.div_ceil(threads as u64)));
        parallel::at_once(&bands, |band| {
            let mut check = self.source.checker(self.index);
            let bytes = mapping[band.start as usize..band.end as usize].chunks(MIB as usize);
            bytes.zip((start + band.start..).step_by(MIB as usize)).try_for_each(|(bytes, at)| {
                check(at, bytes).map(|()| (self.on_read)(bytes.len() as u64))
            })
        })
        .map(drop)
    }
}
