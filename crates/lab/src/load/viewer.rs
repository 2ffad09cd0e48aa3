//! A reader that plays a [`Source`] through ordinary calls, checks every byte and times itself.

use std::fs::File;
use std::num::NonZeroU8;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::sequence::Frame;
use super::source::{HEADER_BYTES, Source, parts};
use super::ways::{Piece, Way};
use crate::parallel;
use crate::pictures::word;
use crate::units::{MIB, parse_duration, parse_size};

const MAX_READ_BYTES: u64 = 1024 * MIB;
/// What counts as a frame of a movie.
const STRETCH_BYTES: u64 = 32 * MIB;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Viewer {
    /// How to read each frame
    #[arg(long, default_value = "reads", ignore_case = true)]
    pub way: Way,
    /// How many threads read. Each takes the next frame, or the next 32 MiB of a movie
    #[arg(long, default_value = "1", value_name = "N")]
    pub threads: NonZeroU8,
    /// The size of each `read` call
    #[arg(long = "read-size", default_value = "1MiB", value_parser = parse_size, value_name = "SIZE")]
    pub read_bytes: u64,
    /// Take the frames last to first
    #[arg(long)]
    pub backwards: bool,
    /// Read only the header of each frame
    #[arg(long)]
    pub headers: bool,
    /// Play at this many frames a second, and count late frames [default: flat out]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub fps: Option<u32>,
    /// With --fps: how long before it is shown each frame is asked for
    #[arg(long, default_value = "500ms", value_parser = parse_duration)]
    pub buffer: Duration,
}

impl Default for Viewer {
    fn default() -> Viewer {
        Viewer {
            way: Way::Reads,
            threads: NonZeroU8::MIN,
            read_bytes: MIB,
            backwards: false,
            headers: false,
            fps: None,
            buffer: Duration::from_millis(500),
        }
    }
}

/// How a whole, correct read went.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Viewing {
    pub bytes: u64,
    pub seconds: f64,
    pub first_byte_seconds: f64,
    pub first_frame_seconds: f64,
    /// The longest wait for an open and a read, or for a read.
    pub longest_gap_seconds: f64,
    pub late_frames: u64,
    /// With a frame rate: the longest that a frame took, from when it was due to be asked for.
    pub slowest_frame_seconds: f64,
}

impl Viewing {
    fn add_read(&mut self, bytes: u64, gap: Duration, began: Instant) {
        self.longest_gap_seconds = self.longest_gap_seconds.max(gap.as_secs_f64());
        if self.bytes == 0 {
            self.first_byte_seconds = began.elapsed().as_secs_f64();
        }
        self.bytes += bytes;
    }

    pub fn gigabytes_per_second(&self) -> f64 {
        self.bytes as f64 / 1e9 / self.seconds
    }
}

impl Viewer {
    pub fn view(&self, sequence: &dyn Source, folder: &Path) -> Result<Viewing> {
        self.view_since(Instant::now(), sequence, folder, |_| ())
    }

    /// Counts time from `began`, and tells `progress` the size of each read.
    pub fn view_since(
        &self,
        began: Instant,
        sequence: &dyn Source,
        folder: &Path,
        progress: impl Fn(u64) + Sync,
    ) -> Result<Viewing> {
        ensure!(
            (1..=MAX_READ_BYTES).contains(&self.read_bytes),
            "--read-size must be 1 B to 1 GiB"
        );
        let frames = self.frames(sequence, folder);
        let longest_bytes = frames.iter().map(|(_, range)| range.end - range.start).max();
        let (frames, viewing) = (Mutex::new((0..).zip(frames)), Mutex::new(Viewing::default()));
        let threads = usize::from(self.threads.get());
        let play = |(): &()| {
            let mut buffer = self.way.buffer(self.read_bytes, longest_bytes.unwrap_or(0))?;
            let mut movie = None;
            for (step, (index, range)) in std::iter::from_fn(|| frames.lock().next()) {
                let (path, size_bytes) = sequence.file(folder, index);
                let asked_for = self.fps.map(|fps| began + Duration::from_secs(step) / fps);
                thread::sleep(asked_for.map_or(Duration::ZERO, |at| at - Instant::now()));

                let last = Mutex::new(Instant::now());
                let on_read = |count: u64| {
                    let gap = std::mem::replace(&mut *last.lock(), Instant::now()).elapsed();
                    viewing.lock().add_read(count, gap, began);
                    progress(count);
                };
                let piece = Piece { source: sequence, index, range, on_read: &on_read };
                let mut read = || {
                    let file = movie.take().map_or_else(|| self.open(&path, size_bytes), Ok)?;
                    self.way.read(&file, &piece, &mut buffer, threads).map(|()| file)
                };
                let file = read().with_context(|| format!("reading {}", path.display()))?;
                movie = Some(file).filter(|_| sequence.file_count() == 1);

                let took = asked_for.map_or(Duration::ZERO, |at| at.elapsed());
                let mut viewing = viewing.lock();
                if step == 0 {
                    viewing.first_frame_seconds = began.elapsed().as_secs_f64();
                }
                viewing.late_frames += u64::from(took > self.buffer);
                viewing.slowest_frame_seconds =
                    viewing.slowest_frame_seconds.max(took.as_secs_f64());
            }
            Ok(())
        };
        parallel::at_once(&vec![(); if self.way == Way::Mapping { 1 } else { threads }], play)?;
        Ok(Viewing { seconds: began.elapsed().as_secs_f64(), ..viewing.into_inner() })
    }

    /// The flags that describe this viewer to `rushes lab read`.
    pub fn flags(&self) -> Vec<String> {
        let Self { way, threads, read_bytes, backwards, headers, fps, buffer } = self;
        let mut flags = vec![
            format!("--way={}", word(way)),
            format!("--threads={threads}"),
            format!("--read-size={read_bytes}"),
            format!("--buffer={}ms", buffer.as_millis()),
        ];
        flags.extend(fps.map(|fps| format!("--fps={fps}")));
        flags.extend(backwards.then(|| "--backwards".into()));
        flags.extend(headers.then(|| "--headers".into()));
        flags
    }

    /// What is read of which file, in order.
    fn frames(&self, sequence: &dyn Source, folder: &Path) -> Vec<(u64, Range<u64>)> {
        let size = |index| sequence.file(folder, index).1;
        let files = 0..sequence.file_count();
        let mut frames: Vec<_> = match sequence.file_count() {
            _ if self.headers => files.map(|at| (at, 0..size(at).min(HEADER_BYTES))).collect(),
            1 => parts(size(0), STRETCH_BYTES).map(|range| (0, range)).collect(),
            _ => files.map(|index| (index, 0..size(index))).collect(),
        };
        if self.backwards {
            frames.reverse();
        }
        frames
    }

    fn open(&self, path: &Path, size_bytes: u64) -> Result<File> {
        let file = self.way.open(path)?;
        let length = file.metadata()?.len();
        ensure!(length == size_bytes, "it has {length} bytes, not {size_bytes}");
        Ok(file)
    }
}

impl Frame {
    /// Opens the frame, reads one range and checks it. Returns how long that took.
    pub fn sample(&self, offset: u64, length_bytes: u64) -> Result<Duration> {
        let mut bytes = vec![0; length_bytes as usize];
        let began = Instant::now();
        File::open(&self.path)
            .and_then(|file| file.read_exact_at(&mut bytes, offset))
            .with_context(|| format!("reading {}", self.path.display()))?;
        let took = began.elapsed();
        self.check(offset, &bytes).with_context(|| format!("reading {}", self.path.display()))?;
        Ok(took)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use clap::ValueEnum;

    use super::*;
    use crate::load::Sequence;

    #[test]
    fn only_the_right_bytes_pass_however_they_are_read() {
        for (frames, size_bytes) in [(3, 5 * MIB + 3), (1, STRETCH_BYTES + MIB + 3)] {
            let folder = tempfile::tempdir().unwrap();
            let sequence = Sequence { seed: 5, size_bytes, frames };
            sequence.write(folder.path()).unwrap();
            let views = || {
                let viewers = Way::value_variants().iter().flat_map(|&way| {
                    [1, 3].map(|n| Viewer {
                        way,
                        threads: n.try_into().unwrap(),
                        ..Viewer::default()
                    })
                });
                viewers.map(|viewer| viewer.view(&sequence, folder.path()))
            };
            let all_say =
                |words| views().all(|it| format!("{:#}", it.unwrap_err()).contains(words));
            assert!(views().all(|view| view.unwrap().bytes == size_bytes));

            let last = sequence.frame(folder.path(), frames - 1).path;
            let mut bytes = fs::read(&last).unwrap();
            fs::write(&last, &bytes[..bytes.len() - 1]).unwrap();
            assert!(all_say("bytes, not"));
            bytes[MIB as usize] ^= 1;
            fs::write(&last, &bytes).unwrap();
            assert!(all_say("byte 1048576 is wrong"));
        }
    }
}
