//! `bench day`: an office with full caches works, empties for the night, renders, and fills at nine.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use jiff::Timestamp;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::footage::{self, ELSEWHERE, Footage, ROOM};
use super::{Report, Settings, disks, meters};
use crate::load::Sequence;
use crate::units::{Rate, parse_duration, parse_size};
use crate::{Lab, Links, Node, Spec, TemporaryLab, parallel};

/// Three copies of it then take a tenth of the caches.
const CACHES_PER_WORK: u64 = 30;
const WORK_PER_RENDER: u64 = 8;
/// How long the office has to notice a new version, and warm it.
const SMALL_HOURS: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// The office's workstations. One in ten stays on overnight
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u16).range(10..))]
    machines: u16,
    /// Each workstation's cache
    #[arg(long = "cache", default_value = "128MiB", value_parser = parse_size, value_name = "SIZE")]
    cache_bytes: u64,
    /// What the office reads, warms and writes by day [default: a thirtieth of all its caches]
    #[arg(long = "work", value_parser = parse_size, value_name = "SIZE")]
    work_bytes: Option<u64>,
    /// The mean size of a frame
    #[arg(long = "frame-size", default_value = "1MB", value_parser = parse_size, value_name = "SIZE")]
    frame_bytes: u64,
    /// The time between one shutdown and the next, and between starts in the morning
    #[arg(long, default_value = "1s", value_parser = parse_duration, value_name = "TIME")]
    gap: Duration,
    #[arg(long, default_value = "10gbit", value_name = "RATE")]
    lan: Rate,
    #[command(flatten)]
    settings: Settings,
}

impl Arguments {
    fn work_bytes(&self) -> u64 {
        let caches_bytes = self.cache_bytes.saturating_mul(self.machines.into());
        self.work_bytes.unwrap_or(caches_bytes / CACHES_PER_WORK)
    }
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let spec = arguments.settings.apply(Spec {
        cache_bytes: arguments.cache_bytes,
        full_caches: true,
        auto_warm: true,
        node_metrics: true,
        links: Links { lan: Some(arguments.lan), ..Links::default() },
        ..Spec::new(&[(ROOM, arguments.machines.into()), (ELSEWHERE, 1)])
    });
    // Each machine that leaves takes copies with it, which are made again.
    meters::check_disk(arguments.work_bytes().saturating_mul(20))?;
    let lab = TemporaryLab::up(&spec)?;
    arguments.settings.finish(&lab, measure(&lab, &arguments, seed))
}

fn measure(lab: &Lab, arguments: &Arguments, seed: u64) -> Result<Report> {
    let (mut random, mut desks) = (StdRng::seed_from_u64(seed), lab.workstations(ROOM)?);
    desks.shuffle(&mut random);
    let (staying, leaving) = desks.split_at(desks.len() / 10);
    let (shots, work) = Default::default();
    let mut day = Day { lab, arguments, random, desks: &desks, staying, leaving, shots, work };
    let mut report = Report::default();
    report.add("machines", desks.len());
    report.add("cache_bytes", arguments.cache_bytes);
    report.add("work_bytes", arguments.work_bytes());
    report.add_section("work", day.work()?);
    report.add_section("lunch", day.lunch()?);
    report.add_section("evening", day.evening()?);
    report.add_section("night", day.night()?);
    let new_version = day.small_hours()?;
    report.add_section("nine", day.nine(&new_version)?);
    Ok(report)
}

struct Day<'a> {
    lab: &'a Lab,
    arguments: &'a Arguments,
    random: StdRng,
    desks: &'a [Node],
    staying: &'a [Node],
    leaving: &'a [Node],
    shots: Vec<Footage>,
    /// The blocks that were used by day.
    work: BTreeSet<String>,
}

impl Day<'_> {
    /// Half of the work is read cold, a quarter warmed, and a quarter written here.
    fn work(&mut self) -> Result<Report> {
        let (lab, quarter_bytes) = (self.lab, self.arguments.work_bytes() / 4);
        for project in ["alone/v001", "together", "warmed"] {
            let shot = Footage::publish(lab, project, self.sequence(quarter_bytes))?;
            self.shots.push(shot);
        }
        footage::catch_up(lab, self.desks)?;
        self.read(&self.shots[0], &self.leaving[..1])?;
        self.read(&self.shots[1], &self.leaving[1..5])?;
        for verb in ["warm", "unwarm"] {
            lab.artist(verb, &self.shots[2].folder(&self.leaving[5]), &[])?;
        }
        let copied_bytes = meters::wait_for_copying(lab, self.desks)?;
        let mut report = Report::default();
        report.add("copied_over_pulled", copied_bytes / meters::pulled_bytes(lab)?);

        self.write("written", quarter_bytes, &self.leaving[6])?;
        meters::wait_for_copying(lab, self.desks)?;
        let aged = lab.aged_blocks()?;
        self.work = holders(self.desks).into_keys().filter(|id| !aged.contains(id)).collect();
        report.add("blocks", self.work.len());
        self.add_census(&mut report, self.desks);
        Ok(report)
    }

    /// One machine shuts down, and returns with its disk.
    fn lunch(&self) -> Result<Report> {
        let (lab, aged) = (self.lab, self.lab.aged_blocks()?);
        let (others, one) = self.desks.split_at(self.desks.len() - 1);
        let (before, copied_bytes) = (holders(others), meters::copied_bytes(lab, others)?);
        lab.stop(one)?;
        let repaired_bytes = meters::wait_for_copying(lab, others)?;
        let (mut made, mut made_of_aged) = (0, 0);
        for (id, names) in holders(others) {
            let is_new = |name: &&String| before.get(&id).is_none_or(|had| !had.contains(name));
            let count = names.iter().filter(is_new).count();
            made += count;
            made_of_aged += count * usize::from(aged.contains(&id));
        }
        lab.start(one)?;
        lab.wait_for_offices()?;
        let mut report = Report::default();
        report.add("repaired_bytes", repaired_bytes - copied_bytes);
        report.add("repair_outside_working_set_percent", percent(made_of_aged, made));
        let returned_bytes = meters::wait_for_copying(lab, self.desks)?;
        report.add("copied_on_return_bytes", returned_bytes - repaired_bytes);
        Ok(report)
    }

    fn evening(&self) -> Result<Report> {
        let lab = self.lab;
        let (ports, shutdowns) = (meters::Ports::now(lab, self.staying)?, self.in_turn(Lab::stop)?);
        meters::wait_for_copying(lab, self.staying)?;
        let mut report = Report::default();
        ports.add_since(&mut report, self.arguments.lan)?;
        report.add_latencies("shutdown", &shutdowns.into_iter().collect());
        self.add_census(&mut report, self.staying);
        Ok(report)
    }

    /// One of the machines that stayed reads new plates, and writes a render of the same size.
    fn night(&mut self) -> Result<Report> {
        let (lab, size_bytes) = (self.lab, self.arguments.work_bytes() / WORK_PER_RENDER);
        let plates = Footage::publish(lab, "plates", self.sequence(size_bytes))?;
        footage::catch_up(lab, self.staying)?;
        let before = (meters::copied_bytes(lab, self.staying)?, meters::pulled_bytes(lab)?);
        self.read(&plates, &self.staying[..1])?;
        let copied_bytes = meters::wait_for_copying(lab, self.staying)? - before.0;
        let mut report = Report::default();
        report.add("copied_over_pulled", copied_bytes / (meters::pulled_bytes(lab)? - before.1));
        self.write("render", size_bytes, &self.staying[0])?;
        meters::wait_for_copying(lab, self.staying)?;
        self.add_census(&mut report, self.staying);
        Ok(report)
    }

    /// The other office renders a new version of what one machine, now off, has read.
    fn small_hours(&mut self) -> Result<Footage> {
        let (lab, size_bytes) = (self.lab, self.arguments.work_bytes() / WORK_PER_RENDER);
        let all_pulled_bytes = meters::pulled_bytes(lab)? + size_bytes as f64;
        let version = Footage::publish(lab, "alone/v002", self.sequence(size_bytes))?;
        let began = Instant::now();
        while began.elapsed() < SMALL_HOURS && meters::pulled_bytes(lab)? < all_pulled_bytes {
            thread::sleep(SMALL_HOURS / 100);
        }
        meters::wait_for_copying(lab, self.staying).map(|_| version)
    }

    /// Everyone returns, and one of them plays all of yesterday's work, the render and the new version.
    fn nine(&self, new_version: &Footage) -> Result<Report> {
        let (lab, mut report) = (self.lab, Report::default());
        let copied_bytes = meters::copied_bytes(lab, self.staying)?;
        self.in_turn(Lab::start)?;
        lab.wait_for_offices()?;
        let returned_bytes = meters::wait_for_copying(lab, self.desks)?;
        report.add("copied_on_return_bytes", returned_bytes - copied_bytes);
        self.add_census(&mut report, self.desks);
        let (reader, pulled_bytes) = (&self.leaving[7..8], meters::pulled_bytes(lab)?);
        footage::catch_up(lab, reader)?;
        self.shots.iter().try_for_each(|shot| self.read(shot, reader))?;
        report.add("pulled_again_bytes", meters::pulled_bytes(lab)? - pulled_bytes);
        let pulled_bytes = meters::pulled_bytes(lab)?;
        self.read(new_version, reader)?;
        let share =
            (meters::pulled_bytes(lab)? - pulled_bytes) / new_version.sequence.size_bytes as f64;
        report.add("new_version_pulled_percent", 100.0 * share);
        Ok(report)
    }

    fn sequence(&mut self, size_bytes: u64) -> Sequence {
        Sequence::of_frames(self.random.random(), size_bytes, self.arguments.frame_bytes)
    }

    fn write(&mut self, project: &str, size_bytes: u64, author: &Node) -> Result<()> {
        let shot = Footage::publish_from(self.lab, author, project, self.sequence(size_bytes))?;
        self.shots.push(shot);
        Ok(())
    }

    fn read(&self, shot: &Footage, desks: &[Node]) -> Result<()> {
        let read = |desk: &Node| {
            let viewing = shot.start_reader(self.lab, desk, Timestamp::now())?.finish()?;
            ensure!(viewing.bytes == shot.sequence.size_bytes, "{} read too little", desk.name);
            Ok(())
        };
        parallel::at_once(desks, read).map(drop)
    }

    /// Stops or starts the machines that leave, a gap apart however long each takes, and times that.
    fn in_turn(&self, act: fn(&Lab, &[Node]) -> Result<()>) -> Result<Vec<Duration>> {
        parallel::at_once(&Vec::from_iter((0..).zip(self.leaving.chunks(1))), |&(turn, desk)| {
            thread::sleep(self.arguments.gap * turn);
            let began = Instant::now();
            act(self.lab, desk).map(|()| began.elapsed())
        })
    }

    fn add_census(&self, report: &mut Report, running: &[Node]) {
        let holders = holders(running);
        for (name, copies) in [("work_on_no_machine_percent", 1), ("work_under_three_percent", 3)] {
            let short = self.work.iter().filter(|id| holders.get(*id).map_or(0, Vec::len) < copies);
            report.add(name, percent(short.count(), self.work.len()));
        }
    }
}

fn holders(desks: &[Node]) -> BTreeMap<String, Vec<String>> {
    disks::holders(desks, |_| true)
}

fn percent(part: usize, whole: usize) -> f64 {
    100.0 * part as f64 / whole.max(1) as f64
}
