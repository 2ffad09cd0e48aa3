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
use super::draw::BUFFER_SECONDS;
use super::pool::Pool;
use super::screen::Screen;
use super::shot::Span;
use super::tool::Tool;
use crate::units::{KIB, MIB};

const COPY_READ_BYTES: u64 = 128 * KIB;

pub struct Person {
    pub arrives: Duration,
    pub tasks: Vec<Task>,
    /// Plays more than the link can give it, so it is bound to be late.
    pub is_greedy: bool,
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

#[derive(Clone, Copy, Debug)]
pub enum Manner {
    /// Flat out, by someone who waits to see the first frame.
    Load,
    /// Flat out, in the small reads of `cp`.
    Copy,
    /// A frame is asked for every `period`, and shown `buffer` later.
    Play {
        period: Duration,
        buffer: Duration,
    },
    /// Each frame is wanted at once, and then looked at.
    Scrub {
        look: Duration,
    },
    /// A real program takes the whole shot, in its own way.
    Convert(Tool),
    /// A scrub, but with only a `pause` before a neighbouring frame.
    Step {
        pause: Duration,
        look: Duration,
    },
    Pool(Pool),
    /// A real player shows the whole shot.
    Watch {
        screen: Screen,
        period: Duration,
    },
}

/// How one person's work went. Every byte of it was right.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Diary {
    /// The flags of the room, so that diaries of different rooms are never added up.
    pub room: String,
    /// Counted from 0.
    pub person: usize,
    /// What this person ran.
    pub programs: String,
    pub bytes: u64,
    /// From arriving to leaving.
    pub seconds: f64,
    pub first_frame_seconds: Vec<f64>,
    pub scrub_seconds: Vec<f64>,
    /// The size of each of those frames.
    pub scrub_bytes: Vec<u64>,
    /// How far a pool or a real player fell behind its first frame's clock, beyond its buffer.
    pub late_seconds: Option<f64>,
    /// From when it was started until that first frame.
    pub start_seconds: f64,
    /// From the room's opening until a pool or a real program had read everything, flat out.
    pub loaded_seconds: f64,
    pub played_frames: u64,
    pub late_frames: u64,
    /// The longest that a played frame took, from when it was due to be asked for.
    pub slowest_frame_seconds: f64,
    /// The longest wait for a MiB or less, with its `open`, while reading flat out.
    pub longest_wait_seconds: f64,
    /// Frames that real programs wrote out again.
    pub converted_frames: u64,
}

impl Room {
    /// Does one person's work, in a room that opened at `began`.
    pub fn play(&self, person: usize, project: &Path, began: Instant) -> Result<Diary> {
        let Person { arrives, tasks, .. } = self.people.get(person).with_context(|| {
            format!("the people of this room are numbered 0 to {}", self.people() - 1)
        })?;
        let programs = format!("{:?}", Vec::from_iter(tasks.iter().map(|task| task.manner)));
        let diary =
            Diary { room: self.brief.flags().join(" "), person, programs, ..Diary::default() };
        // Page-aligned, as in `dd` and `cp`. The kernel cuts an unaligned MiB into two requests.
        let buffer = MmapMut::map_anon(MIB as usize)?;
        let mut desk = Desk { room: self, project, began, buffer, clips: HashMap::new(), diary };
        let arrived = began + *arrives;
        wait_until(arrived);
        tasks.iter().try_for_each(|task| desk.work(task))?;
        Ok(Diary { seconds: arrived.elapsed().as_secs_f64(), ..desk.diary })
    }
}

pub fn wait_until(moment: Instant) {
    thread::sleep(moment.saturating_duration_since(Instant::now()));
}

struct Desk<'a> {
    room: &'a Room,
    project: &'a Path,
    began: Instant,
    buffer: MmapMut,
    /// By shot. An editor keeps its clips open; a frame's file is closed once it is read.
    clips: HashMap<usize, File>,
    diary: Diary,
}

impl Desk<'_> {
    fn work(&mut self, Task { manner, visits }: &Task) -> Result<()> {
        let (shot, began) = (&self.room.shots[visits[0].shot], Instant::now());
        let (times, period) = match *manner {
            Manner::Convert(tool) => {
                self.diary.converted_frames += shot.frames;
                (vec![tool.run(shot, self.project, visits)?], None)
            }
            Manner::Pool(pool) => {
                (pool.read(self.room, self.project, visits)?, pool.playback.map(|it| it.period))
            }
            Manner::Watch { screen, period } => {
                (screen.play(shot, self.project, period)?, Some(period))
            }
            _ => return self.work_frame_by_frame(manner, visits),
        };
        let wanted = visits.iter().map(|visit| shot.wanted(self.project, visit.frame));
        self.diary.bytes += wanted.map(|span| span.length_bytes).sum::<u64>();
        if let Some(period) = period {
            let first_shown = times[0] + self.room.brief.scale.stretch(BUFFER_SECONDS);
            let late = (0..).zip(&times).map(|(step, time)| *time - (first_shown + period * step));
            self.diary.late_seconds = late.max().map(|late| late.as_secs_f64());
            self.diary.start_seconds = (times[0] - began).as_secs_f64();
        } else if let Some(last) = times.into_iter().max() {
            self.diary.loaded_seconds = (last - self.began).as_secs_f64();
        }
        Ok(())
    }

    fn work_frame_by_frame(&mut self, manner: &Manner, visits: &[Visit]) -> Result<()> {
        if self.room.brief.case.draws_programs() {
            // A program knows a sequence's frames before anybody can scrub in it.
            let folder = self.project.join(&self.room.shots[visits[0].shot].folder);
            std::fs::read_dir(folder)?.try_for_each(|entry| entry.map(drop))?;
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
                Manner::Convert(_) | Manner::Pool(_) | Manner::Watch { .. } => {
                    unreachable!("they take a whole shot")
                }
                Manner::Load | Manner::Copy => {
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
                Manner::Scrub { look: pause @ look } | Manner::Step { pause, look } => {
                    diary.scrub_seconds.push(took.as_secs_f64());
                    diary.scrub_bytes.push(span.length_bytes);
                    let is_beside = |next: &Visit| next.frame.abs_diff(visit.frame) == 1;
                    let steps_on = visits.get(step + 1).is_some_and(is_beside);
                    thread::sleep(if steps_on { pause } else { look });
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
        span.read(&file, &mut self.buffer[..read_bytes as usize], |done| {
            longest = longest.max(since.elapsed());
            if done.is_multiple_of(MIB) {
                since = Instant::now();
            }
        })?;
        let done = span.length_bytes;
        if shot.is_clip() {
            self.clips.insert(visit.shot, file);
        } else {
            ensure!(file.read_at(&mut [0], done)? == 0, "it has more than {done} bytes");
        }
        Ok(longest)
    }
}
