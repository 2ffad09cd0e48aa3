//! One person at work: reads frames through ordinary calls, checks every byte and keeps the times.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use memmap2::MmapMut;
use serde::{Deserialize, Serialize};

use super::Room;
use super::shot::Span;
use super::tool::Tool;
use crate::units::{KIB, MIB};

/// What a decoder reads of a frame's file before it asks for the picture.
const HEADER_BYTES: u64 = 4 * KIB;
const COPY_READ_BYTES: u64 = 128 * KIB;

pub struct Person {
    pub arrives: Duration,
    pub tasks: Vec<Task>,
}

pub struct Task {
    pub manner: Manner,
    pub visits: Vec<Visit>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Visit {
    pub shot: usize,
    pub frame: u64,
}

#[derive(Clone, Copy)]
pub enum Manner {
    /// Flat out, by someone who waits to see the first frame.
    Load,
    /// Flat out, in the small reads of `cp`.
    Copy,
    /// A frame is asked for every `period`, and shown `buffer` later.
    Play { period: Duration, buffer: Duration },
    /// Each frame is wanted at once, and then looked at.
    Scrub { look: Duration },
    /// A real program takes the whole shot, in its own way.
    Convert(Tool),
}

/// How one person's work went. Every byte of it was right.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Diary {
    /// The flags of the room, so that diaries of different rooms are never added up.
    pub room: String,
    /// Counted from 0.
    pub person: usize,
    pub bytes: u64,
    /// From arriving to leaving.
    pub seconds: f64,
    pub first_frame_seconds: Vec<f64>,
    pub scrub_seconds: Vec<f64>,
    pub played_frames: u64,
    pub late_frames: u64,
    /// The longest that a played frame took, from when it was due to be asked for.
    pub slowest_frame_seconds: f64,
    /// The longest wait for a MiB or less, with its `open`, while reading flat out.
    pub longest_wait_seconds: f64,
    /// Frames that ffmpeg and oiiotool read.
    pub converted_frames: u64,
}

impl Room {
    /// Does one person's work, in a room that opened at `began`.
    pub fn play(&self, person: usize, project: &Path, began: Instant) -> Result<Diary> {
        let Person { arrives, tasks } = self.people.get(person).with_context(|| {
            format!("the people of this room are numbered 0 to {}", self.people() - 1)
        })?;
        let diary = Diary { room: self.brief.flags().join(" "), person, ..Diary::default() };
        // Page-aligned, as in `dd` and `cp`. The kernel cuts an unaligned MiB into two requests.
        let buffer = MmapMut::map_anon(MIB as usize)?;
        let mut desk = Desk { room: self, project, buffer, clips: HashMap::new(), diary };
        let arrived = began + *arrives;
        wait_until(arrived);
        tasks.iter().try_for_each(|task| desk.work(task))?;
        Ok(Diary { seconds: arrived.elapsed().as_secs_f64(), ..desk.diary })
    }
}

fn wait_until(moment: Instant) {
    thread::sleep(moment.saturating_duration_since(Instant::now()));
}

struct Desk<'a> {
    room: &'a Room,
    project: &'a Path,
    buffer: MmapMut,
    /// By shot. An editor keeps its clips open; a frame's file is closed once it is read.
    clips: HashMap<usize, File>,
    diary: Diary,
}

impl Desk<'_> {
    fn work(&mut self, Task { manner, visits }: &Task) -> Result<()> {
        if let Manner::Convert(tool) = manner {
            let shot = &self.room.shots[visits[0].shot];
            self.diary.bytes += shot.size_bytes();
            self.diary.converted_frames += shot.frames;
            return tool.convert(shot, self.project);
        }
        let began = Instant::now();
        for (step, &visit) in visits.iter().enumerate() {
            let asked = match *manner {
                Manner::Play { period, .. } => began + period * step as u32,
                _ => Instant::now(),
            };
            wait_until(asked);
            let read_bytes = if matches!(manner, Manner::Copy) { COPY_READ_BYTES } else { MIB };
            let span = self.room.shots[visit.shot].span(self.project, visit.frame);
            let wait = self
                .read(visit, &span, read_bytes)
                .with_context(|| format!("reading {}", span.path.display()))?;
            let (took, diary) = (asked.elapsed(), &mut self.diary);
            diary.bytes += span.length_bytes;
            match *manner {
                Manner::Load | Manner::Copy | Manner::Convert(_) => {
                    diary.longest_wait_seconds = diary.longest_wait_seconds.max(wait.as_secs_f64());
                    if step == 0 && matches!(manner, Manner::Load) {
                        diary.first_frame_seconds.push(took.as_secs_f64());
                    }
                }
                Manner::Play { buffer, .. } => {
                    diary.played_frames += 1;
                    diary.late_frames += u64::from(took > buffer);
                    diary.slowest_frame_seconds =
                        diary.slowest_frame_seconds.max(took.as_secs_f64());
                }
                Manner::Scrub { look } => {
                    diary.scrub_seconds.push(took.as_secs_f64());
                    thread::sleep(look);
                }
            }
        }
        self.clips.clear();
        Ok(())
    }

    /// Returns the longest wait for one MiB of the frame.
    fn read(&mut self, visit: Visit, span: &Span, read_bytes: u64) -> Result<Duration> {
        let shot = &self.room.shots[visit.shot];
        let (mut since, mut longest) = (Instant::now(), Duration::ZERO);
        let file = self.clips.remove(&visit.shot).map_or_else(|| File::open(&span.path), Ok)?;
        let mut done = 0;
        while done < span.length_bytes {
            let is_header = done == 0 && !shot.is_clip();
            let wanted = if is_header { HEADER_BYTES } else { read_bytes - done % read_bytes };
            let bytes = &mut self.buffer[..wanted.min(span.length_bytes - done) as usize];
            file.read_exact_at(bytes, span.offset + done)?;
            span.check(span.offset + done, bytes)?;
            done += bytes.len() as u64;
            longest = longest.max(since.elapsed());
            if done.is_multiple_of(MIB) {
                since = Instant::now();
            }
        }
        if shot.is_clip() {
            self.clips.insert(visit.shot, file);
        } else {
            ensure!(file.read_at(&mut [0], done)? == 0, "it has more than {done} bytes");
        }
        Ok(longest)
    }
}
