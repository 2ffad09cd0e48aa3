//! Rooms in which the seed also chooses each person's program, so that none can be tuned to.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Draft, FRAMES_A_SECOND, MB, around, visits};
use crate::load::room::person::{Manner, Person, Task};
use crate::load::room::pool::{Playback, Pool};
use crate::load::room::screen::Screen;
use crate::load::room::shot::{PICTURE_WIDTH, Part};
use crate::load::room::tool::Tool;
use crate::units::KIB;

/// What the usual uplink carries, less its headers.
const LINK_BYTES_A_SECOND: f64 = 119e6;
/// How long people work.
const SECONDS: f64 = 5.0;

/// The cases. In most, the first person scrubs while the others fill the link.
impl Draft {
    pub(super) fn strangers(&mut self, people: u64) -> Vec<Person> {
        let mut room = vec![self.scrubber()];
        // Players need under their machines' shares, or else under half the link beside copies.
        let are_copies = self.random.random_bool(0.5);
        let players = self.random.random_range(1..=2);
        for _ in 0..players {
            let most = if are_copies { 0.45 / players as f64 } else { 0.9 / people as f64 };
            let share = self.random.random_range(most / 2.0..most);
            let screen = self.pick(&[Some(Screen::Ffmpeg), Some(Screen::Mpv), None]);
            room.push(self.player(screen, share));
        }
        let others = 0..people.saturating_sub(1 + players);
        let tools = Vec::from_iter(others.map(|_| {
            let xargs = Tool::Xargs(self.random.random_range(2..=16));
            let copier = self.pick(&[Tool::Cp, Tool::CpFolder, xargs, Tool::Rsync, Tool::Rclone]);
            let other =
                self.pick(&[Some(Tool::Ffmpeg), Some(Tool::OiiotoolToDpx), None, None, None]);
            if are_copies || self.random.random_bool(0.3) { Some(copier) } else { other }
        }));
        room.extend(self.bulk_readers(&tools));
        room
    }

    pub(super) fn screening(&mut self) -> Vec<Person> {
        self.players(&[(Some(Screen::Mpv), 0.1), (None, 0.12), (None, 0.12), (None, 0.12)])
    }

    pub(super) fn copies(&mut self) -> Vec<Person> {
        let tools = [Tool::Cp, Tool::CpFolder, Tool::Rsync, Tool::Rclone, Tool::OiiotoolToDpx];
        let mut room = self.players(&[]);
        room.extend(self.bulk_readers(&[&tools.map(Some)[..], &[None]].concat()));
        room
    }

    pub(super) fn farm(&mut self) -> Vec<Person> {
        let tools = [Tool::CpFolder, Tool::OiiotoolToDpx, Tool::Xargs(8), Tool::Xargs(8)];
        let mut room = self.players(&[]);
        room.extend(self.bulk_readers(&tools.map(Some)));
        room.push(self.stepper(MB));
        room
    }

    pub(super) fn scrubbers(&mut self) -> Vec<Person> {
        let mut room = self.players(&[]);
        room.extend((0..3).map(|_| self.scrubber()));
        room.extend(self.bulk_readers(&[Some(Tool::Rsync); 3]));
        room
    }

    pub(super) fn latecomer(&mut self) -> Vec<Person> {
        let arrives = self.scale.stretch(self.scale.length);
        let player = Person { arrives, ..self.player(Some(Screen::Ffmpeg), 0.3) };
        let mut room = vec![self.scrubber(), player];
        room.extend(self.bulk_readers(&[[Some(Tool::Cp); 3], [None; 3]].concat()));
        room
    }

    pub(super) fn overloaded(&mut self) -> Vec<Person> {
        let mut room = self.players(&[(Some(Screen::Mpv), 0.1)]);
        room.extend((0..5).map(|_| Person { is_greedy: true, ..self.player(None, 0.25) }));
        room.push(self.bulk_reader(Some(Tool::Cp), 0.1));
        room
    }

    pub(super) fn loaders(&mut self, people: u64) -> Vec<Person> {
        let frame_bytes = self.random.random_range(2 * MB..12 * MB);
        let frames = self.scale.count(700 * MB / frame_bytes);
        let shot = self.add_sequence(frames, frame_bytes);
        let starts = self.starts(people, frames);
        let load = |start| {
            let task = self.loading(shot, start);
            self.person(0.0, task)
        };
        starts.into_iter().map(load).collect()
    }

    pub(super) fn layers(&mut self) -> Vec<Person> {
        let count = self.random.random_range(3..=6);
        let frame_bytes = count * self.random.random_range(4 * MB..8 * MB);
        let shot = self.add_sequence(self.scale.count(24), frame_bytes);
        self.shots[shot].part = Some(Part { index: self.random.random_range(0..count), count });
        let pool = Pool { threads: self.pick(&[1, 1, 2, 4]), ..self.pool() };
        vec![self.person(0.0, self.whole(shot, Manner::Pool(pool)))]
    }

    pub(super) fn steps(&mut self) -> Vec<Person> {
        let frame_bytes = self.random.random_range(MB..4 * MB);
        vec![self.stepper(frame_bytes)]
    }
}

/// The people.
impl Draft {
    fn scrubber(&mut self) -> Person {
        const LOOK_SECONDS: f64 = 0.25;
        let frame_bytes = self.random.random_range(2 * MB..8 * MB);
        let scrubs = self.scale.count(12);
        let shot = self.add_sequence(3 * scrubs, frame_bytes);
        let frames = (0..scrubs).map(|scrub| 3 * scrub + self.random.random_range(0..2));
        let mut frames = Vec::from_iter(frames);
        frames.shuffle(&mut self.random);
        self.early(Task { manner: self.scrubbing(LOOK_SECONDS), visits: visits(shot, frames) })
    }

    /// Jumps to a frame, steps a few either way, and looks.
    fn stepper(&mut self, frame_bytes: u64) -> Person {
        const FRAMES_APART: u64 = 24;
        let count = self.scale.count(8);
        let shot = self.add_sequence(count * FRAMES_APART, frame_bytes);
        let mut places = Vec::from_iter(0..count);
        places.shuffle(&mut self.random);
        let mut frames = Vec::new();
        for place in places {
            let first = place * FRAMES_APART + self.random.random_range(8..16);
            let (step, steps) = (self.pick(&[1, 1, -1]), 0..self.random.random_range(2..=6));
            frames.extend(steps.map(|taken| first.wrapping_add_signed(taken * step)));
        }
        let pause = self.scale.stretch(self.random.random_range(0.01..0.1));
        let manner = Manner::Step { pause, look: self.scale.stretch(0.4) };
        self.early(Task { manner, visits: visits(shot, frames) })
    }

    /// A scrubber, ffmpeg, and these.
    fn players(&mut self, others: &[(Option<Screen>, f64)]) -> Vec<Person> {
        let mut room = vec![self.scrubber(), self.player(Some(Screen::Ffmpeg), 0.08)];
        room.extend(others.iter().map(|&(screen, share)| self.player(screen, share)));
        room
    }

    /// A real player or a pool, that needs this `share` of the link.
    fn player(&mut self, screen: Option<Screen>, share: f64) -> Person {
        let height = picture_height((share * LINK_BYTES_A_SECOND / FRAMES_A_SECOND) as u64);
        let frames = self.scale.count((SECONDS * FRAMES_A_SECOND) as u64);
        let shot = match self.random.random_bool(0.5) {
            true => self.add_clip(frames, 3 * PICTURE_WIDTH * height),
            false => self.add_plate(frames, (PICTURE_WIDTH, height)),
        };
        let period = self.scale.stretch(1.0 / FRAMES_A_SECOND);
        let cached = self.scale.stretch(self.random.random_range(0.1..2.0));
        let pool = Pool { playback: Some(Playback { period, cached }), ..self.pool() };
        let manner = screen.map_or(Manner::Pool(pool), |screen| Manner::Watch { screen, period });
        self.early(self.whole(shot, manner))
    }

    /// Between them they would keep most of the link busy for as long as people work.
    fn bulk_readers(&mut self, tools: &[Option<Tool>]) -> Vec<Person> {
        tools.iter().map(|tool| self.bulk_reader(*tool, 0.9 / tools.len() as f64)).collect()
    }

    /// A real program or a pool, that reads a sequence of its own flat out.
    fn bulk_reader(&mut self, tool: Option<Tool>, share: f64) -> Person {
        let frame_bytes = (8f64.powf(self.random.random()) * 0.75 * MB as f64) as u64;
        let frames = self.scale.count((share * SECONDS * LINK_BYTES_A_SECOND) as u64 / frame_bytes);
        let shot = self.add_plate(frames.max(2), (PICTURE_WIDTH, picture_height(frame_bytes)));
        let task = self.loading(shot, 0);
        self.early(match tool {
            Some(tool @ Tool::Xargs(_)) => Task { manner: Manner::Convert(tool), ..task },
            Some(tool) => self.whole(shot, Manner::Convert(tool)),
            None => task,
        })
    }

    /// A pool that reads every frame: forwards or backwards from `start`, a stretch to each thread,
    /// every few and then those between, or in no order.
    fn loading(&mut self, shot: usize, start: u64) -> Task {
        let (pool, count) = (self.pool(), self.shots[shot].frames);
        let mut frames = Vec::from_iter(around(start, count));
        let from_start = |frame: &u64| (frame + count - start) % count;
        let (stretch, stride) = (count.div_ceil(pool.threads as u64), self.pick(&[2, 4, 10]));
        match self.random.random_range(0..6) {
            0 => frames.reverse(),
            1 => frames.sort_by_key(|frame| from_start(frame) % stretch),
            2 => frames.sort_by_key(|frame| from_start(frame) % stride),
            3 => frames.shuffle(&mut self.random),
            _ => {}
        }
        Task { manner: Manner::Pool(pool), visits: visits(shot, frames) }
    }

    fn pool(&mut self) -> Pool {
        let threads = 17f64.powf(self.random.random()) as usize;
        Pool { threads, read_bytes: (64 * KIB) << self.random.random_range(0..8), playback: None }
    }

    /// Somebody who comes in at about the same time as the others.
    fn early(&mut self, task: Task) -> Person {
        let arrives = self.random.random_range(0.0..0.5) * self.scale.length;
        self.person(arrives, task)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).expect("there are choices")
    }
}

fn picture_height(frame_bytes: u64) -> u64 {
    (frame_bytes / (3 * PICTURE_WIDTH)).max(2)
}
