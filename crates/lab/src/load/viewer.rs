//! A reader that plays a [`Source`] through ordinary calls, checks every byte and times itself.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use memmap2::MmapMut;
use serde::{Deserialize, Serialize};

use super::sequence::Frame;
use super::source::{Checker, HEADER_BYTES, Source};
use crate::units::{MIB, parse_duration, parse_size};

const MAX_READ_BYTES: u64 = 1024 * MIB;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Viewer {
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
        let buffer = Duration::from_millis(500);
        Viewer { read_bytes: MIB, backwards: false, headers: false, fps: None, buffer }
    }
}

/// How a whole, correct read went.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Viewing {
    pub bytes: u64,
    pub seconds: f64,
    pub first_byte_seconds: f64,
    /// The longest wait for an open and a read, or for a read.
    pub longest_gap_seconds: f64,
    pub late_frames: u64,
    /// With a frame rate: the longest that a frame took, from when it was due to be asked for.
    pub slowest_frame_seconds: f64,
}

impl Viewing {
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
        progress: impl Fn(u64),
    ) -> Result<Viewing> {
        ensure!(
            (1..=MAX_READ_BYTES).contains(&self.read_bytes),
            "--read-size must be 1 B to 1 GiB"
        );
        let mut viewing = Viewing::default();
        // Page-aligned, as in `dd` and `cp`. The kernel cuts an unaligned MiB into two requests.
        let mut buffer = MmapMut::map_anon(self.read_bytes as usize)?;
        for step in 0..sequence.file_count() {
            let index = if self.backwards { sequence.file_count() - 1 - step } else { step };
            let (path, size_bytes) = sequence.file(folder, index);
            let asked_for = self.fps.map(|fps| began + Duration::from_secs(step) / fps);
            thread::sleep(
                asked_for.map_or(Duration::ZERO, |at| at.saturating_duration_since(Instant::now())),
            );

            let mut last = Instant::now();
            let on_read = |count: u64| {
                let gap = std::mem::replace(&mut last, Instant::now()).elapsed().as_secs_f64();
                viewing.longest_gap_seconds = viewing.longest_gap_seconds.max(gap);
                if viewing.bytes == 0 {
                    viewing.first_byte_seconds = began.elapsed().as_secs_f64();
                }
                viewing.bytes += count;
                progress(count);
            };
            self.read_frame(&path, size_bytes, sequence.checker(index), &mut buffer, on_read)
                .with_context(|| format!("reading {}", path.display()))?;
            let took = asked_for.map_or(Duration::ZERO, |at| at.elapsed());
            viewing.late_frames += u64::from(took > self.buffer);
            viewing.slowest_frame_seconds = viewing.slowest_frame_seconds.max(took.as_secs_f64());
        }
        viewing.seconds = began.elapsed().as_secs_f64();
        Ok(viewing)
    }

    fn read_frame(
        &self,
        path: &Path,
        size_bytes: u64,
        mut check: Checker,
        buffer: &mut [u8],
        mut on_read: impl FnMut(u64),
    ) -> Result<()> {
        let mut file = File::open(path)?;
        let mut offset = 0;
        loop {
            let aligned = self.read_bytes - offset % self.read_bytes;
            let wanted = if offset == 0 { aligned.min(HEADER_BYTES) } else { aligned };
            let count = file.read(&mut buffer[..wanted as usize])?;
            if count == 0 {
                break;
            }
            check(offset, &buffer[..count])?;
            offset += count as u64;
            on_read(count as u64);
            if self.headers {
                return Ok(());
            }
        }
        ensure!(offset == size_bytes, "it has {offset} bytes, not {size_bytes}");
        Ok(())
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

    use super::*;
    use crate::load::Sequence;

    #[test]
    fn only_the_right_bytes_pass() {
        let folder = tempfile::tempdir().unwrap();
        let sequence = Sequence { seed: 5, size_bytes: 5 * MIB + 3, frames: 3 };
        sequence.write(folder.path()).unwrap();
        let view = || Viewer::default().view(&sequence, folder.path());
        assert_eq!(view().unwrap().bytes, sequence.size_bytes);

        let last = sequence.frame(folder.path(), 2).path;
        let mut bytes = fs::read(&last).unwrap();
        fs::write(&last, &bytes[..bytes.len() - 1]).unwrap();
        assert!(format!("{:#}", view().unwrap_err()).contains("bytes, not"));
        bytes[MIB as usize] ^= 1;
        fs::write(&last, &bytes).unwrap();
        assert!(format!("{:#}", view().unwrap_err()).contains("byte 1048576 is wrong"));
    }
}
