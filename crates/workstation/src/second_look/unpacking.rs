//! The content of a file that is compressed as a whole, for comparing it with its other versions.
//! Checksums are ignored: the bytes have been verified as blocks, and go to no program.

use std::io::Read;

use miniz_oxide::inflate::stream::{InflateState, inflate};
use miniz_oxide::{DataFormat, MZFlush, MZStatus};

pub(super) const MAX_PACKED_BYTES: u64 = 32 << 20;
const MAX_UNPACKED_BYTES: usize = 64 << 20;
/// What [`is_packed`] needs of a file's start.
pub(super) const MAGIC_BYTES: u64 = 4;

const GZIP: &[u8] = b"\x1f\x8b\x08";
const ZSTANDARD: &[u8] = b"\x28\xb5\x2f\xfd";
const ZIP: &[u8] = b"PK\x03\x04";

pub(super) fn is_packed(start: &[u8]) -> bool {
    [GZIP, ZSTANDARD, ZIP].iter().any(|it| start.starts_with(it))
}

/// Any other file stays as it is. `None` if it is damaged, encrypted or too large.
pub(super) fn unpack(file: &[u8]) -> Option<Vec<u8>> {
    let mut out = Vec::new();
    match file {
        _ if file.starts_with(GZIP) => gunzip(file, &mut out)?,
        _ if file.starts_with(ZSTANDARD) => unzstd(file, &mut out)?,
        _ if file.starts_with(ZIP) => unzip(file, &mut out)?,
        _ => append(&mut out, file)?,
    }
    Some(out)
}

fn append(out: &mut Vec<u8>, bytes: &[u8]) -> Option<()> {
    (out.len() + bytes.len() <= MAX_UNPACKED_BYTES).then(|| out.extend(bytes))
}

/// A little-endian number.
fn number(bytes: &[u8], at: usize, len: usize) -> Option<usize> {
    Some(bytes.get(at..)?.get(..len)?.iter().rev().fold(0, |sum, it| sum << 8 | usize::from(*it)))
}

/// Returns what follows the stream.
fn inflate_into<'a>(mut packed: &'a [u8], out: &mut Vec<u8>) -> Option<&'a [u8]> {
    let (mut state, mut buffer) = (InflateState::new_boxed(DataFormat::Raw), vec![0; 32 << 10]);
    loop {
        let step = inflate(&mut state, packed, &mut buffer, MZFlush::None);
        append(out, &buffer[..step.bytes_written])?;
        packed = &packed[step.bytes_consumed..];
        if step.status.ok()? == MZStatus::StreamEnd {
            return Some(packed);
        }
        (step.bytes_consumed + step.bytes_written > 0).then_some(())?;
    }
}

fn gunzip(mut file: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let [has_checksum, has_extra, has_name, has_comment] = [2, 4, 8, 16];
    while file.starts_with(GZIP) {
        let (flags, mut rest) = (*file.get(3)?, file.get(10..)?);
        if flags & has_extra != 0 {
            rest = rest.get(2 + number(rest, 0, 2)?..)?;
        }
        for _ in [has_name, has_comment].into_iter().filter(|it| flags & it != 0) {
            rest = &rest[rest.iter().position(|it| *it == 0)? + 1..];
        }
        if flags & has_checksum != 0 {
            rest = rest.get(2..)?;
        }
        file = inflate_into(rest, out)?.get(8..)?;
    }
    Some(())
}

fn unzstd(packed: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let room = MAX_UNPACKED_BYTES.checked_sub(out.len())?;
    let decoder = zstd::Decoder::with_buffer(packed).ok()?;
    (decoder.take(room as u64 + 1).read_to_end(out).ok()? <= room).then_some(())
}

/// Each member's name and content, on lines of their own.
fn unzip(file: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let end = file.windows(4).rposition(|it| it == b"PK\x05\x06")?;
    let mut listing = file.get(number(file, end + 16, 4)?..end)?;
    // Members may overlap, so that a small file would be read over and over.
    let mut unread = file.len();
    for _ in 0..number(file, end + 10, 2)? {
        let field = |at, len| number(listing, at, len);
        let is_encrypted = field(8, 2)? & 1 != 0;
        (listing.starts_with(b"PK\x01\x02") && !is_encrypted).then_some(())?;
        let member = file.get(field(42, 4)?..)?;
        let start = 30 + number(member, 26, 2)? + number(member, 28, 2)?;
        let packed = member.get(start..)?.get(..field(20, 4)?)?;
        unread = unread.checked_sub(packed.len())?;
        append(out, listing.get(46..46 + field(28, 2)?)?)?;
        append(out, b"\n")?;
        match field(10, 2)? {
            0 => append(out, packed)?,
            8 => _ = inflate_into(packed, out)?,
            93 => unzstd(packed, out)?,
            _ => return None,
        }
        append(out, b"\n")?;
        listing = listing.get(46 + field(28, 2)? + field(30, 2)? + field(32, 2)?..)?;
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deflate(bytes: &[u8]) -> Vec<u8> {
        miniz_oxide::deflate::compress_to_vec(bytes, 1)
    }

    fn gzip(bytes: &[u8]) -> Vec<u8> {
        [GZIP, b"\x08\0\0\0\0\0\x03name\0", &deflate(bytes), &[0; 8]].concat()
    }

    fn zip(bytes: &[u8]) -> Vec<u8> {
        let packed = deflate(bytes);
        let member = [ZIP, &[0; 22], b"\x01\0\0\0f", &packed].concat();
        let [size, start] = [packed.len(), member.len()].map(|it| (it as u32).to_le_bytes());
        let head =
            [&b"PK\x01\x02\0\0\0\0\0\0\x08\0"[..], &[0; 8], &size, &[0; 4], b"\x01"].concat();
        let end = [&b"PK\x05\x06\0\0\0\0\x01\0\x01\0\0\0\0\0"[..], &start, &[0; 2]].concat();
        [&member[..], &head, &[0; 17], b"f", &end].concat()
    }

    fn zstandard(bytes: &[u8]) -> Vec<u8> {
        zstd::encode_all(bytes, 1).unwrap()
    }

    #[test]
    fn u5_each_format_gives_its_content() {
        let text = b"a line\n".repeat(20_000);
        for pack in [gzip, zstandard] {
            assert_eq!(unpack(&[pack(&text), pack(b"end")].concat()).unwrap().len(), 140_003);
            assert_eq!(unpack(&pack(&text)).unwrap(), text);
        }
        assert_eq!(unpack(&zip(b"text")).unwrap(), b"f\ntext\n");
    }

    #[test]
    fn u5_a_file_that_is_damaged_or_too_large_gives_nothing_and_no_panic() {
        for pack in [gzip, zstandard, zip] {
            assert_eq!(unpack(&pack(&vec![0; MAX_UNPACKED_BYTES + 1])), None);
            let file = pack(&b"a line\n".repeat(20));
            for at in 0..file.len() {
                unpack(&file[..at]);
                unpack(&[&file[..at], &[0xff], &file[at + 1..]].concat());
            }
        }
    }
}
