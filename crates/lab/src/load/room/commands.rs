//! `rushes lab room`: a seeded room on any folder, with each person on a machine of their own.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use super::{Brief, Diary, Outside, Room};
use crate::load::start::Start;
use crate::units::show_size;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the room's project into a folder
    Write {
        folder: PathBuf,
        #[command(flatten)]
        brief: Brief,
    },
    /// Do one person's work, checking every byte, and print a line of JSON
    Play {
        /// Where `rushes lab room write` put the project
        folder: PathBuf,
        #[command(flatten)]
        brief: Brief,
        /// Which of the people, counted from 0
        #[arg(long)]
        person: usize,
        #[command(flatten)]
        start: Start,
    },
    /// Sum up the lines that `play` printed, from standard input
    Sum {
        #[command(flatten)]
        brief: Brief,
        #[command(flatten)]
        outside: Outside,
        #[arg(long)]
        json: bool,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Write { folder, brief } => {
            let room = Room::draw(brief);
            room.write(&folder)?;
            let read = show_size(room.distinct_bytes(0..room.people()));
            let (written, people) = (show_size(room.project_bytes()), room.people());
            println!("Wrote {written}, of which {people} people will read {read}.");
        }
        Command::Play { folder, brief, person, start } => {
            let diary = Room::draw(brief).play(person, &folder, start.wait()?)?;
            println!("{}", serde_json::to_string(&diary)?);
        }
        Command::Sum { brief, outside, json } => {
            let room = Room::draw(brief);
            let diaries = read_diaries(&room)?;
            let mut report = room.summarise(&diaries, outside);
            report.add("people_missing", room.people() - diaries.len());
            report.print(brief.seed, json)?;
        }
    }
    Ok(())
}

fn read_diaries(room: &Room) -> Result<Vec<Diary>> {
    let diaries = serde_json::Deserializer::from_reader(io::stdin().lock()).into_iter();
    let diaries: Vec<Diary> = diaries
        .collect::<Result<_, _>>()
        .context("standard input must hold what `rushes lab room play` printed")?;
    ensure!(!diaries.is_empty(), "standard input is empty");
    let mut awaited: BTreeSet<usize> = (0..room.people()).collect();
    for Diary { room: flags, person, .. } in &diaries {
        ensure!(*flags == room.brief.flags().join(" "), "person {person} played with {flags}");
        ensure!(awaited.remove(person), "person {person} is there twice, or is not of this room");
    }
    Ok(diaries)
}
