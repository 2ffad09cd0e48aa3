//! The room that streams throughout an episode: one viewer on every workstation, all playing the
//! same archived reel at a pace that makes it last.

use std::io;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::episode::Episode;
use super::record::What;
use crate::load::program::Handle;
use crate::load::{Program, Sequence};
use crate::units::MIB;

/// Episodes take turns among this many reels. Together they overflow the offices' caches, so each is
/// cold again when its turn comes, and the store does not grow with the length of a run.
pub const REELS: u64 = 8;
pub const RENDERS_PER_REEL: u64 = 4;
const READ_BYTES: u64 = MIB / 2;
/// Well within the second after which a reader no longer counts as streaming.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

pub struct Reel {
    pub project: String,
    pub sequence: Sequence,
}

impl Reel {
    /// Movies and numbered frames alternate.
    pub fn of_episode(number: u64, render_bytes: u64) -> Reel {
        let (seed, size_bytes) = (number % REELS, RENDERS_PER_REEL * render_bytes);
        let sequence = match seed % 2 {
            1 => Sequence::movie(seed, size_bytes),
            _ => Sequence::of_frames(seed, size_bytes, 2 * MIB),
        };
        Reel { project: format!("reel-{seed}"), sequence }
    }
}

pub struct Viewer<'a> {
    episode: &'a Episode<'a>,
    workstation: &'a str,
    program: Program,
    /// Which frame is being read, and from where.
    position: (u64, u64),
    open: Option<Handle>,
}

impl<'a> Viewer<'a> {
    pub fn new(episode: &'a Episode<'a>, workstation: &'a str) -> Result<Self> {
        let program = Program::start(&std::env::current_exe()?)?;
        Ok(Self { episode, workstation, program, position: (0, 0), open: None })
    }

    /// Records each unbroken stream, from its first byte to the episode's end or to an error.
    pub fn watch(mut self) -> Result<()> {
        let Episode { recorder, reel, length, over, .. } = self.episode;
        let share = READ_BYTES as f64 / reel.sequence.size_bytes as f64;
        let pause = LONGEST_PAUSE.min(length.mul_f64(share));
        while !over.load(Ordering::Relaxed) {
            let (mut began, mut errno) = (None, None);
            while errno.is_none() && !over.load(Ordering::Relaxed) {
                match self.read_on()? {
                    Ok(()) => _ = began.get_or_insert(recorder.now()),
                    Err(error) => errno = Some(error.raw_os_error().context("a viewer died")?),
                }
                thread::sleep(pause);
            }
            let stream = What::Stream { has_frames: reel.sequence.frames > 1, errno };
            began.inspect(|&began| recorder.record(self.workstation, began, stream));
        }
        Ok(())
    }

    /// The inner error is the drive's answer.
    fn read_on(&mut self) -> Result<io::Result<()>> {
        let Reel { project, sequence } = &self.episode.reel;
        let (index, offset) = self.position;
        let frame = sequence.frame(&self.episode.lab.mount(self.workstation)?.join(project), index);
        let opened =
            self.open.take().map_or_else(|| self.program.open(&frame.path, libc::O_RDONLY), Ok);
        let Ok(file) = opened else { return Ok(opened.map(drop)) };
        let length = READ_BYTES.min(frame.size_bytes - offset);
        let read = self.program.read_at(file, offset, length as usize);
        if let Ok(bytes) = &read {
            let is_right = bytes.len() as u64 == length
                && frame.content.first_difference(offset, bytes).is_none();
            ensure!(is_right, "whole-reads: wrong bytes at {offset} of {}", frame.path.display());
            self.position = match offset + length {
                end if end == frame.size_bytes => ((index + 1) % sequence.frames, 0),
                end => (index, end),
            };
        }
        if read.is_ok() && self.position.1 > 0 {
            self.open = Some(file);
        } else {
            // Its mount may be gone.
            let _ = self.program.close(file);
        }
        Ok(read.map(drop))
    }
}
