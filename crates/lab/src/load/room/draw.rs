//! Drawing a room from its brief. Times here are for the usual uplink; `Scale` stretches them.

mod programs;

use std::ops::Range;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::person::{Manner, Person, Task, Visit};
use super::shot::{Layout, Naming, Shot};
use super::tool::Tool;
use super::{Brief, Case, Room, Scale};
use crate::load::Content;
use crate::units::MIB;

const MB: u64 = 1_000_000;
const FRAMES_A_SECOND: f64 = 24.0;
pub const BUFFER_SECONDS: f64 = 0.5;
/// All the players of a room together ask for this much at most, which leaves half of the link.
const PLAYERS_BYTES_A_SECOND: f64 = 65e6;
const CUT_FRAMES: Range<u64> = 48..144;
const STREAMS: usize = 200;

impl Room {
    pub fn draw(brief: Brief) -> Room {
        let random =
            StdRng::seed_from_u64(Content::new(brief.seed).part(brief.case as u64).number());
        let mut draft = Draft { random, scale: brief.scale, shots: Vec::new() };
        let people = |usual| brief.scale.people.map_or(usual, u64::from);
        let mut people = match brief.case {
            Case::Scrub => draft.scrub(people(8)),
            Case::Timeline => draft.timelines(people(12)),
            Case::Spread => draft.spread(people(8)),
            Case::Streams => draft.streams(people(1)),
            Case::Mixed => draft.mixed(people(12)),
            Case::Strangers => draft.strangers(people(8)),
            Case::Loaders => draft.loaders(people(8)),
            Case::Layers => draft.layers(),
            Case::Steps => draft.steps(),
            Case::Screening => draft.screening(),
            Case::Copies => draft.copies(),
            Case::Farm => draft.farm(),
            Case::Scrubbers => draft.scrubbers(),
            Case::Latecomer => draft.latecomer(),
            Case::Overloaded => draft.overloaded(),
        };
        people.truncate(brief.scale.people.map_or(usize::MAX, usize::from));
        if brief.tools {
            draft.give_tools(&mut people);
        }
        Room { brief, shots: draft.shots, people }
    }
}

struct Draft {
    random: StdRng,
    scale: Scale,
    shots: Vec<Shot>,
}

/// The cases.
impl Draft {
    /// The scrubber keeps to the head of the sequence, which nobody loads or runs on into.
    fn scrub(&mut self, people: u64) -> Vec<Person> {
        const ARRIVAL_GAP_SECONDS: f64 = 0.35;
        let (loaded, scrubs) = (self.scale.count(112), self.scale.count(20));
        let shot = self.add_sequence(loaded + 2 * scrubs, 8 * MB);
        let mut frames: Vec<u64> = (0..scrubs).map(|scrub| 2 * scrub).collect();
        frames.shuffle(&mut self.random);
        let task = Task { manner: self.scrubbing(0.15), visits: visits(shot, frames) };
        let mut room = vec![self.person(1.0, task)];
        // They come one by one, as the link cannot bring several first frames at once in time.
        for (turn, start) in self.starts(people - 1, loaded).into_iter().enumerate() {
            let frames = around(start, loaded).map(|frame| 2 * scrubs + frame);
            let task = Task { manner: Manner::Load, visits: visits(shot, frames) };
            room.push(self.person(turn as f64 * ARRIVAL_GAP_SECONDS, task));
        }
        room
    }

    fn timelines(&mut self, people: u64) -> Vec<Person> {
        let players = people.saturating_sub(2).max(1);
        let frame_bytes = (PLAYERS_BYTES_A_SECOND / FRAMES_A_SECOND) as u64 / players;
        let clip_frames = self.scale.count(60 * players).max(CUT_FRAMES.end);
        let clips: Vec<usize> = (0..12)
            .map(|_| {
                let frame_bytes =
                    self.random.random_range(frame_bytes * 3 / 4..frame_bytes * 5 / 4);
                self.add_clip(clip_frames, frame_bytes)
            })
            .collect();
        let seeks = (0..self.scale.count(60)).map(|_| {
            let shot = *clips.choose(&mut self.random).expect("there are clips");
            Visit { shot, frame: self.random.random_range(0..clip_frames) }
        });
        let seeking = Task { visits: seeks.collect(), manner: self.scrubbing(0.2) };
        let reel = self.add_clip(self.scale.count(400), MIB);
        let copying = self.whole(reel, Manner::Copy);
        let copy_seconds = self.random.random_range(2.0..6.0) * self.scale.length;
        let mut room = vec![self.person(1.0, seeking), self.person(copy_seconds, copying)];
        for _ in 0..players {
            let task = self.timeline(&clips, self.scale.count(390), self.playing(FRAMES_A_SECOND));
            let arrives = self.random.random_range(0.0..3.0);
            room.push(self.person(arrives, task));
        }
        room
    }

    fn spread(&mut self, people: u64) -> Vec<Person> {
        let frame_bytes = self.random.random_range(6 * MB..14 * MB);
        let frames = self.scale.count(900 * MB / frame_bytes);
        let shot = self.add_sequence(frames, frame_bytes);
        let load =
            |start| Task { manner: Manner::Load, visits: visits(shot, around(start, frames)) };
        self.starts(people, frames).into_iter().map(|start| self.person(0.0, load(start))).collect()
    }

    /// The first half of each file is read, a piece of each in turn, so all have more to predict.
    fn streams(&mut self, people: u64) -> Vec<Person> {
        let pieces = self.scale.count(8);
        let clips: Vec<usize> = (0..STREAMS).map(|_| self.add_clip(2 * pieces, MIB / 2)).collect();
        let turn = |frame| clips.iter().map(move |&shot| Visit { shot, frame });
        let task = || Task { manner: Manner::Copy, visits: (0..pieces).flat_map(turn).collect() };
        (0..people).map(|_| self.person(0.0, task())).collect()
    }

    fn mixed(&mut self, people: u64) -> Vec<Person> {
        const TASKS_EACH: Range<u32> = 2..4;
        let sequences: Vec<usize> = (0..6)
            .map(|_| {
                let frame_bytes = (50f64.powf(self.random.random()) * MB as f64) as u64;
                let size_bytes = self.random.random_range(150 * MB..400 * MB);
                self.add_sequence(self.scale.count(size_bytes / frame_bytes).max(2), frame_bytes)
            })
            .collect();
        let clips: Vec<usize> = (0..5)
            .map(|_| {
                let frame_bytes = self.random.random_range(MB / 8..MB / 2);
                let frames = self.scale.count(150 * MB / frame_bytes).max(CUT_FRAMES.end);
                self.add_clip(frames, frame_bytes)
            })
            .collect();
        (0..people)
            .map(|_| {
                let arrives = self.random.random_range(0.0..10.0) * self.scale.length;
                let tasks = 0..self.random.random_range(TASKS_EACH);
                let tasks = tasks.map(|_| self.any_task(&sequences, &clips, people)).collect();
                Person { arrives: self.scale.stretch(arrives), tasks, is_greedy: false }
            })
            .collect()
    }
}

/// What people do.
impl Draft {
    /// Has every fourth person end by converting one plate, with each tool in turn.
    fn give_tools(&mut self, people: &mut [Person]) {
        let (width, height) = *[(1280, 720), (1920, 1080), (2048, 1556)]
            .choose(&mut self.random)
            .expect("there are sizes");
        let plate = self.add_plate(self.scale.count(50 * MB / (width * height)), (width, height));
        let tools = [Tool::Ffmpeg, Tool::Oiiotool].into_iter().cycle();
        for (person, tool) in people.iter_mut().step_by(4).zip(tools) {
            person.tasks.push(self.whole(plate, Manner::Convert(tool)));
        }
    }

    fn any_task(&mut self, sequences: &[usize], clips: &[usize], people: u64) -> Task {
        let shot = self.popular(sequences);
        let Shot { frames, mean_frame_bytes, .. } = self.shots[shot];
        let start = self.random.random_range(0..frames);
        // Large frames are played as slowly as a busy link allows, but for a few seconds only.
        let share = 2.0 * PLAYERS_BYTES_A_SECOND / (people as f64).clamp(2.0, 12.0);
        let rate = (share / mean_frame_bytes as f64).min(FRAMES_A_SECOND);
        let played = self.scale.count((5.0 * rate).ceil() as u64) as usize;
        let (manner, frames): (Manner, Vec<u64>) = match self.random.random_range(0..10) {
            0 => (Manner::Load, (0..frames).collect()),
            1 => (Manner::Load, around(start, frames).collect()),
            2 => {
                let stride = self.random.random_range(2..=5);
                (Manner::Load, (start % stride..frames).step_by(stride as usize).collect())
            }
            3 => (self.playing(rate), around(start, frames).take(played).collect()),
            4 => (self.playing(rate), around(start, frames).rev().take(played).collect()),
            5 | 6 => {
                let scrubs = 0..self.scale.count(8);
                (self.scrubbing(0.3), scrubs.map(|_| self.random.random_range(0..frames)).collect())
            }
            7 => {
                let shot = self.popular(&[clips, sequences].concat());
                return self.whole(shot, Manner::Copy);
            }
            _ => return self.timeline(clips, self.scale.count(144), self.playing(FRAMES_A_SECOND)),
        };
        Task { manner, visits: visits(shot, frames) }
    }

    fn timeline(&mut self, clips: &[usize], frames: u64, manner: Manner) -> Task {
        let mut all = Vec::new();
        while all.len() < frames as usize {
            let (clip, length) = (self.popular(clips), self.random.random_range(CUT_FRAMES));
            let start = self.random.random_range(0..=self.shots[clip].frames - length);
            all.extend(visits(clip, start..start + length));
        }
        all.truncate(frames as usize);
        Task { manner, visits: all }
    }

    fn whole(&self, shot: usize, manner: Manner) -> Task {
        Task { manner, visits: visits(shot, 0..self.shots[shot].frames) }
    }

    /// By Zipf's law: the second is chosen half as often as the first, and so on.
    fn popular(&mut self, shots: &[usize]) -> usize {
        let ranks: Vec<usize> = (0..shots.len()).collect();
        let rank = ranks.choose_weighted(&mut self.random, |rank| 1.0 / (rank + 1) as f64);
        shots[*rank.expect("there are shots")]
    }

    /// One frame from each of `count` equal stretches, in any order.
    fn starts(&mut self, count: u64, frames: u64) -> Vec<u64> {
        let start = |turn| (turn * frames + self.random.random_range(0..frames)) / count;
        let mut starts: Vec<u64> = (0..count).map(start).collect();
        starts.shuffle(&mut self.random);
        starts
    }

    /// A player holds a few frames at least, however slow its rate.
    fn playing(&self, frames_a_second: f64) -> Manner {
        let period = self.scale.stretch(1.0 / frames_a_second);
        Manner::Play { period, buffer: self.scale.stretch(BUFFER_SECONDS).max(2 * period) }
    }

    fn scrubbing(&self, look_seconds: f64) -> Manner {
        Manner::Scrub { look: self.scale.stretch(look_seconds) }
    }

    fn person(&self, arrives_seconds: f64, task: Task) -> Person {
        Person { arrives: self.scale.stretch(arrives_seconds), tasks: vec![task], is_greedy: false }
    }
}

/// The project.
impl Draft {
    fn add_sequence(&mut self, frames: u64, mean_frame_bytes: u64) -> usize {
        let shot = format!("sh{:03}0", self.shots.len() + 1);
        let (before, first, digits, after) = match self.random.random_range(0..6) {
            0 => (format!("{shot}."), 1001, 4, ".dpx"),
            1 => (format!("{shot}_comp_v012."), 990, 4, ".exr"),
            2 => (format!("A003C007_{shot}_"), 86_400, 7, ".ari"),
            3 => (format!("{shot} frame "), 1, 1, ".tif"),
            4 => (format!("{shot}."), 1, 4, "_v2.4k.exr"),
            _ => (String::new(), 0, 6, ".DPX"),
        };
        let naming = Naming { before, first, digits, after: after.to_owned() };
        self.add(format!("shots/{shot}"), Layout::Sequence(naming), frames, mean_frame_bytes)
    }

    /// A sequence of PPM pictures, which real programs can open.
    fn add_plate(&mut self, frames: u64, (width, height): (u64, u64)) -> usize {
        let header = format!("P6\n{width} {height}\n255\n");
        let frame_bytes = header.len() as u64 + 3 * width * height;
        let naming =
            Naming { before: "plate.".into(), first: 1001, digits: 4, after: ".ppm".into() };
        let folder = format!("plates/pl{:03}0", self.shots.len() + 1);
        let plate = self.add(folder, Layout::Sequence(naming), frames, frame_bytes);
        self.shots[plate].header = header;
        plate
    }

    /// Cameras number their clips, which must not be taken for frames.
    fn add_clip(&mut self, frames: u64, frame_bytes: u64) -> usize {
        let name = format!("A001_C{:03}.mov", self.shots.len() + 1);
        self.add("clips".to_owned(), Layout::Clip { name }, frames, frame_bytes)
    }

    fn add(&mut self, folder: String, layout: Layout, frames: u64, mean_frame_bytes: u64) -> usize {
        let content = Content::new(self.random.random());
        self.shots.push(Shot {
            folder,
            layout,
            frames,
            mean_frame_bytes,
            content,
            header: String::new(),
            part: None,
        });
        self.shots.len() - 1
    }
}

fn visits(shot: usize, frames: impl IntoIterator<Item = u64>) -> Vec<Visit> {
    frames.into_iter().map(|frame| Visit { shot, frame }).collect()
}

/// Every frame, from `start` to the end and then from the beginning.
fn around(start: u64, frames: u64) -> impl DoubleEndedIterator<Item = u64> {
    (start..frames).chain(0..start)
}
