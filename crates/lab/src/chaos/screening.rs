//! The room that streams throughout an episode: one viewer on every workstation, all playing the
//! same archived reel of coded pictures at a pace that makes it last.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, Result, ensure};

use super::audit::Audit;
use super::episode::Episode;
use super::timeline::{Reading, What, now};
use crate::load::Program;
use crate::load::program::Handle;
use crate::units::MIB;

/// Episodes take turns among reels in these formats. What is saved and read in between overflows
/// the offices' caches, so each is cold again when its turn comes.
pub const REELS: [&str; 8] = ["v210", "dpx", "v210", "exr", "v210", "dpx", "v210", "exr"];
const READ_BYTES: usize = MIB as usize / 2;
/// Well within the second after which a reader no longer counts as streaming.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

pub struct Reel {
    /// In playing order.
    pieces: Vec<Piece>,
    has_frames: bool,
}

/// What one read must return.
struct Piece {
    /// From the top of the drive.
    file: PathBuf,
    offset: u64,
    length: usize,
    hash: blake3::Hash,
}

impl Reel {
    /// Writes one of [`REELS`] as a project of its own.
    pub fn write(audit: &Audit, mount: &Path, index: usize, size_bytes: u64) -> Result<Reel> {
        // The expected bytes must not come from the drive.
        let (plain, project) = (tempfile::tempdir()?, PathBuf::from(format!("reel-{index}")));
        audit.shoot(plain.path(), REELS[index], size_bytes, index as u64)?;
        fs::create_dir(mount.join(&project))?;
        let mut pieces = Vec::new();
        for entry in walkdir::WalkDir::new(&plain).min_depth(1).sort_by_file_name() {
            let entry = entry?;
            let (file, bytes) = (project.join(entry.file_name()), fs::read(entry.path())?);
            fs::write(mount.join(&file), &bytes)?;
            pieces.extend(bytes.chunks(READ_BYTES).enumerate().map(|(number, chunk)| Piece {
                file: file.clone(),
                offset: (number * READ_BYTES) as u64,
                length: chunk.len(),
                hash: blake3::hash(chunk),
            }));
        }
        let has_frames = pieces.iter().filter(|piece| piece.offset == 0).count() > 1;
        Ok(Reel { pieces, has_frames })
    }
}

pub struct Viewer<'a> {
    episode: &'a Episode<'a>,
    workstation: &'a str,
    program: Program,
    next_piece: usize,
    open: Option<Handle>,
}

impl<'a> Viewer<'a> {
    pub fn new(episode: &'a Episode<'a>, workstation: &'a str) -> Result<Self> {
        let program = Program::start(&std::env::current_exe()?)?;
        Ok(Self { episode, workstation, program, next_piece: 0, open: None })
    }

    /// Records each read that fails, and a stream that lasts until the episode's end.
    pub fn watch(mut self) -> Result<()> {
        let Episode { timeline, reel, length, over, .. } = self.episode;
        let pause = LONGEST_PAUSE.min(*length / reel.pieces.len() as u32);
        let mut streaming_since = None;
        while !over.load(Ordering::Relaxed) {
            let began = now();
            match self.read_on()? {
                Ok(()) => _ = streaming_since.get_or_insert(now()),
                Err((error, was_open)) => {
                    let errno = error.raw_os_error().context("a viewer died")?;
                    let reading = match streaming_since.take() {
                        Some(since) => Reading::Stream {
                            since,
                            was_opening_frame: reel.has_frames && !was_open,
                        },
                        None => Reading::Once { unarchived_by: Vec::new(), had_bytes: false },
                    };
                    timeline.record(self.workstation, began, What::FailedRead { errno, reading });
                }
            }
            thread::sleep(pause);
        }
        streaming_since.inspect(|&since| timeline.record(self.workstation, since, What::PlayedOut));
        Ok(())
    }

    /// The inner error is the drive's answer, with whether the file had opened.
    fn read_on(&mut self) -> Result<Result<(), (io::Error, bool)>> {
        let pieces = &self.episode.reel.pieces;
        let Piece { file, offset, length, hash } = &pieces[self.next_piece];
        let path = self.episode.lab.mount(self.workstation)?.join(file);
        let opened = self.open.take().map_or_else(|| self.program.open(&path, libc::O_RDONLY), Ok);
        let Ok(file) = opened else { return Ok(opened.map(drop).map_err(|error| (error, false))) };
        let read = self.program.read_at(file, *offset, *length);
        if let Ok(bytes) = &read {
            let is_right = blake3::hash(bytes) == *hash;
            ensure!(is_right, "whole-reads: wrong bytes at {offset} of {}", path.display());
            self.next_piece = (self.next_piece + 1) % pieces.len();
        }
        // A movie stays open as it loops: a new open need not wait on a machine that hears nobody.
        if read.is_ok() && !self.episode.reel.has_frames {
            self.open = Some(file);
        } else {
            // Its mount may be gone.
            let _ = self.program.close(file);
        }
        Ok(read.map(drop).map_err(|error| (error, true)))
    }
}
