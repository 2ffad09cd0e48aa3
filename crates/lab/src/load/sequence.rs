//! Seeded footage: one large file or a run of numbered frames, and a writer for it.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};

use super::Content;
use super::source::{Checker, Filler, Source};
use crate::units::parse_size;

const FIRST_FRAME_NUMBER: u64 = 1001;
const MAX_FRAMES: u64 = 10_000_000;
/// Each cut between frames moves by up to this part of a frame, so that sizes differ.
const UNEVENNESS: u64 = 8;

/// These three numbers give every name, size and byte, on any machine.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Sequence {
    /// Chooses the bytes
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The size of the whole sequence
    #[arg(long = "size", default_value = "1GiB", value_parser = parse_size, value_name = "SIZE")]
    pub size_bytes: u64,
    /// How many numbered frames to cut it into; 1 makes one movie file
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=MAX_FRAMES))]
    pub frames: u64,
}

pub struct Frame {
    pub path: PathBuf,
    pub size_bytes: u64,
    pub content: Content,
}

impl Sequence {
    pub fn movie(seed: u64, size_bytes: u64) -> Sequence {
        Sequence { seed, size_bytes, frames: 1 }
    }

    pub fn of_frames(seed: u64, size_bytes: u64, frame_bytes: u64) -> Sequence {
        Sequence {
            seed,
            size_bytes,
            frames: (size_bytes / frame_bytes.max(1)).clamp(2, MAX_FRAMES),
        }
    }

    pub fn frame(&self, folder: &Path, index: u64) -> Frame {
        let name = match self.frames {
            1 => "shot.mov".to_owned(),
            _ => format!("shot.{}.dpx", FIRST_FRAME_NUMBER + index),
        };
        Frame {
            path: folder.join(name),
            size_bytes: self.start_of(index + 1) - self.start_of(index),
            content: Content::new(self.seed).part(index),
        }
    }

    fn start_of(&self, index: u64) -> u64 {
        let even =
            (u128::from(self.size_bytes) * u128::from(index) / u128::from(self.frames)) as u64;
        let slack = self.size_bytes / self.frames / UNEVENNESS;
        if index == 0 || index == self.frames || slack == 0 {
            return even;
        }
        even + Content::new(!self.seed).part(index).number() % slack
    }

    /// Writes every frame into `folder`, and returns when the last `close` has.
    pub fn write(&self, folder: &Path) -> Result<()> {
        self.checked()?.copy_to(folder)
    }

    pub fn checked(self) -> Result<Sequence> {
        ensure!(self.size_bytes >= self.frames, "a sequence needs a byte for each frame at least");
        Ok(self)
    }
}

impl Source for Sequence {
    fn total_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn file_count(&self) -> u64 {
        self.frames
    }

    fn file(&self, folder: &Path, index: u64) -> (PathBuf, u64) {
        let frame = self.frame(folder, index);
        (frame.path, frame.size_bytes)
    }

    fn filler(&self, index: u64) -> Result<Filler> {
        let content = self.frame(Path::new(""), index).content;
        Ok(Box::new(move |offset, buffer| {
            content.fill(offset, buffer);
            Ok(())
        }))
    }

    fn checker(&self, index: u64) -> Checker<'_> {
        let frame = self.frame(Path::new(""), index);
        Box::new(move |offset, bytes| frame.check(offset, bytes))
    }

    fn flags(&self) -> Vec<OsString> {
        let Sequence { seed, size_bytes, frames } = self;
        [format!("--seed={seed}"), format!("--size={size_bytes}"), format!("--frames={frames}")]
            .map(OsString::from)
            .into()
    }
}

impl AsRef<dyn Source> for Sequence {
    fn as_ref(&self) -> &(dyn Source + 'static) {
        self
    }
}

impl Frame {
    pub fn check(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        match self.content.first_difference(offset, bytes) {
            Some(at) => {
                bail!("byte {at} is wrong (or --seed, --size or --frames differ from the writer's)")
            }
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_differ_in_size_and_add_up() {
        let sequence = Sequence { seed: 3, size_bytes: 1_000_003, frames: 17 };
        let sizes: Vec<u64> =
            (0..17).map(|i| sequence.frame(Path::new(""), i).size_bytes).collect();
        assert_eq!(sizes.iter().sum::<u64>(), 1_000_003);
        assert!(sizes.iter().max().unwrap() - sizes.iter().min().unwrap() > 1_000);
    }
}
