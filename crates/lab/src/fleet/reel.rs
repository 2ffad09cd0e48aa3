//! A sequence too large for any one disk: 10-bit DPX frames that are made as they are written.
//!
//! They are laid out as ffmpeg's are. Each header names its frame and has a hash of its picture, so
//! a reader can check every byte with no list.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

use super::desk::rushes;
use super::record::{Clock, Reading, Written};
use crate::load::{Content, SaveStyle};
use crate::parallel;
use crate::pictures::{self, Camera, Slate, to_log};

const HEADER_BYTES: usize = 1664;
/// The header's field for a project's name.
const HASH_AT: usize = 260;
const HASH_DIGITS: usize = 16;
/// What a decoder reads before it asks for the picture.
const FIRST_READ_BYTES: usize = 4096;
const FRAMES_PER_SHOT: u32 = 240;
/// A thread waits for the store after so many, which bounds its writer's disk.
const FRAMES_PER_BATCH: usize = 24;
const LONG_GAP_SECONDS: f32 = 0.25;

#[derive(Clone, Copy, clap::Args)]
pub struct Reel {
    /// Chooses the frames, the saves and the departures. Each seed has a project of its own
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The length of the sequence
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub frames: u32,
}

#[derive(clap::Args)]
pub struct Write {
    /// A mounted drive, which has the project `morning-SEED`
    drive: PathBuf,
    /// What `fleet stills` made
    #[arg(long, value_name = "FILE")]
    stills: PathBuf,
    #[command(flatten)]
    reel: Reel,
    /// Which writer this is, counting from 0
    #[arg(long, default_value_t = 0)]
    writer: usize,
    /// How many share the work
    #[arg(long, default_value = "1")]
    writers: std::num::NonZeroUsize,
    /// Fill frames of the same size with noise, which cannot be compressed
    #[arg(long)]
    noise: bool,
}

impl Reel {
    pub fn project(self, drive: &Path) -> PathBuf {
        drive.join(format!("morning-{}", self.seed))
    }

    fn path(self, drive: &Path, frame: u32) -> PathBuf {
        self.project(drive).join(format!("reel/reel.{:06}.dpx", frame + 1001))
    }

    fn header(self, frame: u32, (width, height): (u32, u32), hash: u64) -> Vec<u8> {
        let mut header = vec![0; HEADER_BYTES];
        let mut put = |at: usize, it: &[u8]| header[at..at + it.len()].copy_from_slice(it);
        let start = HEADER_BYTES as u32;
        let size = width.wrapping_mul(height).wrapping_mul(4).wrapping_add(start);
        let words = [(4, start), (16, size), (20, 1), (24, start), (660, u32::MAX), (768, 1 << 16)];
        let more = [(772, width), (776, height), (804, 1), (808, start), (1628, 1), (1632, 1)];
        words.into_iter().chain(more).for_each(|(at, word)| put(at, &word.to_le_bytes()));
        put(0, b"XPDS");
        put(8, b"V1.0");
        put(800, &[50, 2, 2, 10]);
        put(HASH_AT, format!("{hash:016x} seed {} frame {frame}", self.seed).as_bytes());
        header
    }

    /// Also returns the picture's hash.
    fn dpx(self, frame: u32, size: (u32, u32), light: &[f32]) -> (Vec<u8>, u64) {
        let code = |light: &f32| (to_log(*light) * 1023.0 + 0.5) as u32;
        let (green, rest) = light.split_at(light.len() / 3);
        let (blue, red) = rest.split_at(green.len());
        let pixels = red.iter().zip(green).zip(blue);
        let words = pixels.map(|((r, g), b)| code(r) << 22 | code(g) << 12 | code(b) << 2);
        self.framed(frame, size, Vec::from_iter(words.map(u32::to_le_bytes)).into_flattened())
    }

    fn noise(self, frame: u32, size: (u32, u32)) -> (Vec<u8>, u64) {
        let content = Content::new(xxh3_64_with_seed(&frame.to_le_bytes(), self.seed));
        self.framed(frame, size, content.bytes(size.0 as usize * size.1 as usize * 4))
    }

    fn framed(self, frame: u32, size: (u32, u32), picture: Vec<u8>) -> (Vec<u8>, u64) {
        let hash = xxh3_64(&picture);
        ([self.header(frame, size, hash), picture].concat(), hash)
    }

    /// Reads a frame as a player does, checks it, and adds it to `reading`.
    pub fn read(
        self,
        drive: &Path,
        frame: u32,
        buffer: &mut [u8],
        clock: Clock,
        reading: &mut Reading,
    ) -> Result<()> {
        let (path, began) = (self.path(drive, frame), clock.now());
        let mut last = began;
        let on_read = |count: usize| {
            let since = std::mem::replace(&mut last, clock.now());
            reading.bytes += count as u64;
            reading.longest_gap_seconds = reading.longest_gap_seconds.max(last - since);
            reading.gaps.extend((last - since > LONG_GAP_SECONDS).then_some((
                frame,
                since,
                last - since,
            )));
        };
        let checked = File::open(&path).map_err(Into::into);
        let checked = checked.and_then(|file| self.check(frame, file, buffer, on_read));
        checked.with_context(|| format!("reading {} at {began} s", path.display()))?;
        reading.frames.push((frame, began, clock.now()));
        Ok(())
    }

    fn check(
        self,
        frame: u32,
        mut file: impl Read,
        buffer: &mut [u8],
        mut on_read: impl FnMut(usize),
    ) -> Result<()> {
        let (mut first, mut hash) = ([0; FIRST_READ_BYTES], Xxh3::new());
        file.read_exact(&mut first)?;
        hash.update(&first[HEADER_BYTES..]);
        let (mut count, mut offset) = (first.len(), first.len());
        while count > 0 {
            on_read(count);
            let room = buffer.len() - offset % buffer.len();
            count = file.read(&mut buffer[..room])?;
            hash.update(&buffer[..count]);
            offset += count;
        }
        let word =
            |at: usize| u32::from_le_bytes(*first[at..].first_chunk().expect("it is longer"));
        let right = self.header(frame, (word(772), word(776)), hash.digest());
        let digits = HASH_AT..HASH_AT + HASH_DIGITS;
        ensure!(first[digits.clone()] == right[digits], "its picture is wrong");
        ensure!(first.starts_with(&right) && word(16) as usize == offset, "its header is wrong");
        Ok(())
    }
}

pub fn write(Write { drive, stills, reel, writer, writers, noise }: &Write) -> Result<Written> {
    let (stills, began) = (pictures::load_stills(stills)?, Instant::now());
    let camera = Camera::new(&stills, reel.seed, false);
    let size = (camera.width as u32, camera.height as u32);
    fs::create_dir_all(reel.path(drive, 0).with_file_name(""))?;
    let frames = Vec::from_iter(0..reel.frames);
    let batches = frames.chunks(FRAMES_PER_BATCH).skip(*writer).step_by(writers.get());
    let threads = std::thread::available_parallelism()?.get();
    let hashes = parallel::on_threads(threads, &Vec::from_iter(batches), |batch| {
        let mut hashes = Vec::new();
        for &frame in *batch {
            let shot = (frame / FRAMES_PER_SHOT).into();
            let (bytes, hash) = match noise {
                true => reel.noise(frame, size),
                false => reel.dpx(
                    frame,
                    size,
                    &camera.shoot(Slate { shot, take: 0, frame: frame.into() }),
                ),
            };
            SaveStyle::Truncate.save(&reel.path(drive, frame), &bytes)?;
            hashes.push(hash);
        }
        rushes(&[&"sync", &"--archived", &reel.path(drive, batch[0])]).map(|_| hashes)
    })?;
    rushes(&[&"sync", &"--archived", drive])?;
    Ok(Written { seconds: began.elapsed().as_secs_f32(), picture_hashes: hashes.concat() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_with_any_byte_changed_or_in_another_place_is_refused() {
        let reel = Reel { seed: 3, frames: 9 };
        let light = Vec::from_iter((0..40 * 30 * 3).map(|at| at as f32 / 999.0));
        let (bytes, _) = reel.dpx(5, (40, 30), &light);
        let passes = |frame, bytes: &[u8]| reel.check(frame, bytes, &mut [0; 512], drop).is_ok();
        assert!(passes(5, &bytes) && !passes(6, &bytes) && !passes(5, &bytes[..bytes.len() - 4]));
        for at in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[at] ^= 1;
            assert!(!passes(5, &changed), "byte {at}");
        }
    }
}
