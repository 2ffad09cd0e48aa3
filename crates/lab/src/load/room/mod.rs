//! A room of people at work, drawn from a seed: its project, what each person does, and how it went.
//!
//! A [`Brief`] gives every name, byte and movement, on any machine. So people can be played by
//! processes that share nothing but the drive and a clock.

pub(crate) mod commands;
mod draw;
mod person;
mod pool;
mod screen;
mod shot;
mod summary;
mod tool;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;

pub use self::person::Diary;
use self::person::{Person, Visit};
use self::shot::Shot;
pub use self::summary::Outside;
use crate::parallel;
use crate::units::Rate;

/// The link that the rooms' times, and their goals, are stated for.
const USUAL_UPLINK: Rate = Rate::mbit(1000);
const MAX_PEOPLE: i64 = 4000;
const LENGTHS: std::ops::RangeInclusive<f64> = 0.01..=100.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Case {
    /// One scrubs to cold 8 MB frames while seven load the sequence
    Scrub,
    /// Ten play timelines that cut between long clips, one copies and one seeks
    Timeline,
    /// Eight load one sequence, each from a different frame
    Spread,
    /// One reads 200 files at once
    Streams,
    /// Twelve do whatever the seed says, on a few busy shots and many quiet ones
    Mixed,
    /// One scrubs and one or two play, while the rest read flat out with any program
    Strangers,
    /// Eight pools of threads load one sequence, each in an order of its own
    Loaders,
    /// One reads a single part of each multi-part frame
    Layers,
    /// One jumps about, and steps through a few frames at each place
    Steps,
    /// One scrubs beside five players, which fit the link
    Screening,
    /// One scrubs and one plays, beside cp, rsync, rclone, oiiotool and a pool
    Copies,
    /// One scrubs, one plays and one steps, beside parallel copies
    Farm,
    /// Four scrub and one plays, beside three of rsync
    Scrubbers,
    /// One scrubs, and a player that needs 30% of the link joins six that read flat out
    Latecomer,
    /// One scrubs and two play, beside five players that the link cannot carry
    Overloaded,
}

impl Case {
    pub fn name(self) -> String {
        format!("{self:?}").to_ascii_lowercase()
    }

    /// Whether the seed chooses people's programs too.
    pub fn draws_programs(self) -> bool {
        !matches!(self, Self::Scrub | Self::Timeline | Self::Spread | Self::Streams | Self::Mixed)
    }
}

/// How large a room is, whatever its case.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scale {
    /// How many people [default: the case's own number]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=MAX_PEOPLE))]
    pub people: Option<u16>,
    /// The office's uplink. People slow down in step with it, so their demand still fits
    #[arg(long, default_value_t = USUAL_UPLINK, value_name = "RATE")]
    pub uplink: Rate,
    /// Multiplies how much footage there is, and how long people work
    #[arg(long, default_value_t = 1.0, value_parser = parse_length, value_name = "FACTOR")]
    pub length: f64,
}

fn parse_length(text: &str) -> Result<f64, String> {
    let length = text.trim().parse().ok().filter(|length| LENGTHS.contains(length));
    length.ok_or_else(|| format!("give a number from {} to {}", LENGTHS.start(), LENGTHS.end()))
}

impl Scale {
    /// A time that is stated for the usual uplink, on this one.
    fn stretch(&self, seconds: f64) -> Duration {
        let slowness = USUAL_UPLINK.bits_per_second as f64 / self.uplink.bits_per_second as f64;
        Duration::from_secs_f64(seconds * slowness)
    }

    fn count(&self, usual: u64) -> u64 {
        (usual as f64 * self.length).ceil() as u64
    }
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Brief {
    #[arg(long, value_enum, default_value_t = Case::Mixed)]
    pub case: Case,
    /// Chooses the project, and what everyone does
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Have a quarter of the people also run ffmpeg or oiiotool
    // Gains real programs' reads in the load; their effect was not measured alone. Off because both
    // must be installed. Turn it on where they are. See journal/rooms.md.
    #[arg(long)]
    pub tools: bool,
    #[command(flatten)]
    pub scale: Scale,
}

impl Brief {
    /// The flags that describe this room to `rushes lab room`.
    pub fn flags(&self) -> Vec<String> {
        let Scale { people, uplink, length } = self.scale;
        let mut flags = vec![
            format!("--case={}", self.case.name()),
            format!("--seed={}", self.seed),
            format!("--uplink={uplink}"),
            format!("--length={length}"),
        ];
        flags.extend(people.map(|people| format!("--people={people}")));
        flags.extend(self.tools.then(|| "--tools".to_owned()));
        flags
    }
}

pub struct Room {
    pub brief: Brief,
    shots: Vec<Shot>,
    people: Vec<Person>,
}

impl Room {
    pub fn people(&self) -> usize {
        self.people.len()
    }

    pub fn project_bytes(&self) -> u64 {
        self.shots.iter().map(Shot::size_bytes).sum()
    }

    /// What these people read, counting each byte once: the least that the uplink can carry.
    pub fn distinct_bytes(&self, people: impl Iterator<Item = usize>) -> u64 {
        let tasks = people.flat_map(|person| &self.people[person].tasks);
        let visits: BTreeSet<_> = tasks.flat_map(|task| &task.visits).collect();
        let wanted = |visit: &Visit| self.shots[visit.shot].wanted(Path::new(""), visit.frame);
        visits.into_iter().map(|visit| wanted(visit).length_bytes).sum()
    }

    /// When the room is busiest: most people have come in, and few have left.
    pub fn peak(&self) -> Range<Duration> {
        let last = self.people.iter().map(|person| person.arrives).max().unwrap_or_default();
        last / 2..last + self.brief.scale.stretch(2.0 * self.brief.scale.length)
    }

    /// Writes the project into `folder`, and returns when the last `close` has.
    pub fn write(&self, folder: &Path) -> Result<()> {
        parallel::each(&self.shots, |shot| shot.write(folder)).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::Instant;

    use super::*;

    #[test]
    fn only_the_right_bytes_pass_whoever_reads_them() {
        for case in [Case::Mixed, Case::Screening, Case::Copies, Case::Farm, Case::Layers] {
            only_the_right_bytes_pass_in(case);
        }
    }

    fn only_the_right_bytes_pass_in(case: Case) {
        let tools = case == Case::Mixed;
        let scale = Scale { people: tools.then_some(5), uplink: Rate::mbit(40_000), length: 0.01 };
        let room = Room::draw(Brief { case, seed: 3, tools, scale });
        let folder = tempfile::tempdir().unwrap();
        room.write(folder.path()).unwrap();
        let play = |person| room.play(person, folder.path(), Instant::now());
        for (index, person) in room.people.iter().enumerate() {
            let diary = play(index).unwrap();
            assert!(!tools || (diary.converted_frames > 0) == (index % 4 == 0));
            let last = person.tasks.last().unwrap().visits.last().unwrap();
            let span = room.shots[last.shot].wanted(folder.path(), last.frame);
            let right = fs::read(&span.path).unwrap();
            let mut wrong = right.clone();
            wrong[(span.offset + span.length_bytes - 1) as usize] ^= 1;
            fs::write(&span.path, wrong).unwrap();
            assert!(format!("{:#}", play(index).unwrap_err()).contains("is wrong"));
            fs::write(&span.path, right).unwrap();
        }
    }
}
