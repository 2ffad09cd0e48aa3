//! What each machine prints, as one line of JSON. Times are seconds from the agreed start.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};

use crate::load::parse_moment;
use crate::units::parse_duration;

/// When this process was told to end the morning early.
static STOPPED_AT: OnceLock<f32> = OnceLock::new();
const NAP_SECONDS: f32 = 1.0;

#[derive(Clone, Copy, clap::Args)]
pub struct Clock {
    /// When the room opens the sequence: Unix seconds, or as 2027-01-04T09:00:00Z
    #[arg(long, value_parser = parse_moment, value_name = "TIME")]
    start_at: Timestamp,
    /// How long the morning lasts. Allow plenty for the slowest reader: SIGUSR1 ends it early
    #[arg(long = "for", value_parser = parse_duration, value_name = "TIME")]
    length: Duration,
}

impl Clock {
    pub fn now(self) -> f32 {
        self.start_at.duration_until(Timestamp::now()).as_secs_f32()
    }

    pub fn end(self) -> f32 {
        STOPPED_AT.get().map_or(f32::INFINITY, |at| *at).min(self.length.as_secs_f32())
    }

    pub fn end_on_signal(self) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let mut signals = runtime.block_on(async { signal(SignalKind::user_defined1()) })?;
        thread::spawn(move || {
            runtime.block_on(signals.recv()).map(|()| STOPPED_AT.set(self.now()))
        });
        Ok(())
    }

    /// Returns false if the morning, and `linger` seconds after it, ended before `time`.
    pub fn reaches(self, time: f32, linger: f32) -> bool {
        let until = || time.min(self.end() + linger);
        while self.now() < until() {
            self.sleep_until(until().min(self.now() + NAP_SECONDS));
        }
        time.max(self.now()) < self.end() + linger
    }

    pub fn sleep_until(self, time: f32) {
        thread::sleep(Duration::from_secs_f32((time - self.now()).max(0.0)));
    }
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    Written(Written),
    /// Bytes a second.
    Floor(f64),
    Server(Gauges),
    Machine(Machine),
    RightSaves(Vec<String>),
}

#[derive(Serialize, Deserialize)]
pub struct Written {
    pub seconds: f32,
    pub picture_hashes: Vec<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Gauges {
    pub name: String,
    pub cores: usize,
    pub times: Vec<f32>,
    /// Each has a value for every time.
    pub series: BTreeMap<String, Vec<f32>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Role {
    /// Reads the sequence from start to end
    Reader,
    /// Jumps to frames of it at random
    Scrubber,
    /// Keeps blocks for the office. One such workstation in ten also saves
    Other,
}

#[derive(Serialize, Deserialize)]
pub struct Machine {
    pub role: Role,
    pub office: String,
    pub cache_bytes: u64,
    pub gauges: Gauges,
    pub desks: Vec<Day>,
    pub copies: Vec<CopyChange>,
}

/// One workstation's.
#[derive(Default, Serialize, Deserialize)]
pub struct Day {
    pub name: String,
    pub ready_at: f32,
    pub absences: Vec<Absence>,
    pub reading: Reading,
    /// Each save whose `close` returned, and how long it took.
    pub saves: Vec<(String, f32)>,
    /// From a save's return until its commit, for some of them.
    pub commit_seconds: Vec<f32>,
    pub failures: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Departure {
    Killed,
    Wiped,
    Frozen,
}

#[derive(Serialize, Deserialize)]
pub struct Absence {
    pub how: Departure,
    pub left_at: f32,
    pub due_at: f32,
    pub back_at: f32,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Reading {
    pub bytes: u64,
    /// A frame's number, when it was opened, and when all of it had been checked.
    pub frames: Vec<(u32, f32, f32)>,
    pub longest_gap_seconds: f32,
    /// A frame's number, when a long wait for one of its reads began, and its length.
    pub gaps: Vec<(u32, f32, f32)>,
    /// By the scheduler's count for the reading thread.
    pub running_seconds: f32,
    pub runnable_seconds: f32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CopyChange(pub f32, pub u64, pub Cause);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    Gained,
    Dropped,
    Departed,
}
