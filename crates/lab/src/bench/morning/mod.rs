//! `bench morning`: rooms drawn from a seed, each person on a workstation of their own.

use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;

use super::footage::{self, AUTHOR, ELSEWHERE, ROOM};
use super::meters::{self, MachineLoad};
use super::{Report, Settings};
use crate::load::room::{Brief, Case, Diary, Outside, Room, Scale};
use crate::studio::log_tail;
use crate::units::{MIB, Rate, parse_duration, parse_size};
use crate::{Lab, Links, Node, Spec, TemporaryLab, parallel};

const PROJECT: &str = "morning";
/// What a workstation's disk holds besides its cache.
const DISK_OVERHEAD_BYTES: u64 = 128 * MIB;

#[derive(clap::Args)]
pub struct Arguments {
    /// Which rooms to measure, each in a fresh lab
    #[arg(
        long = "case",
        value_delimiter = ',',
        default_value = "scrub,timeline,spread,streams,mixed"
    )]
    cases: Vec<Case>,
    #[command(flatten)]
    scale: Scale,
    /// How many times to measure each case, each time with the next seed
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    rounds: u16,
    #[arg(long, default_value = "10gbit", value_name = "RATE")]
    lan: Rate,
    /// The round trip of each uplink
    #[arg(long, default_value = "20ms", value_parser = parse_duration, value_name = "TIME")]
    rtt: Duration,
    /// Each workstation's cache
    #[arg(long = "cache", default_value = "1GiB", value_parser = parse_size, value_name = "SIZE")]
    cache_bytes: u64,
    /// Keep the room's caches in memory, when one disk cannot stand in for all of theirs
    #[arg(long)]
    tmpfs: bool,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let mut report = Report::default();
    report.add("uplink", arguments.scale.uplink.to_string());
    report.add("lan", arguments.lan.to_string());
    report.add("rtt_ms", arguments.rtt.as_millis());
    report.add("cache_bytes", arguments.cache_bytes);
    report.add("caches_in_memory", arguments.tmpfs);
    for &case in &arguments.cases {
        let rounds = (0..arguments.rounds).map(|round| {
            let seed = seed.wrapping_add(round.into());
            eprintln!("{}, seed {seed}", case.name());
            in_fresh_lab(&arguments, &Room::draw(Brief { case, seed, scale: arguments.scale }))
        });
        let mut section = Report::default();
        section.add_rounds(rounds.collect::<Result<_>>()?);
        report.add_section(&case.name(), section);
    }
    Ok(report)
}

fn in_fresh_lab(arguments: &Arguments, room: &Room) -> Result<Report> {
    let machines = room.people();
    let spec = arguments.settings.apply(Spec {
        cache_bytes: arguments.cache_bytes,
        links: Links {
            uplink: Some(arguments.scale.uplink),
            lan: Some(arguments.lan),
            rtt: Some(arguments.rtt),
            ..Links::default()
        },
        ..Spec::new(&[(ROOM, machines), (ELSEWHERE, 1)])
    });
    let disk_bytes = spec.cache_bytes.saturating_add(DISK_OVERHEAD_BYTES);
    let caches = if arguments.tmpfs { 0 } else { machines as u64 };
    let cached_bytes = disk_bytes.min(room.project_bytes()).saturating_mul(caches);
    meters::check_disk(cached_bytes.saturating_add(2 * room.project_bytes()))?;
    let lab = TemporaryLab::up_after(&spec, |lab| {
        if arguments.tmpfs {
            crate::studio::check_memory(machines, disk_bytes)?;
            lab.workstations(ROOM)?
                .iter()
                .try_for_each(|node| lab.limit_disk(&node.name, disk_bytes))?;
        }
        Ok(())
    })?;
    arguments.settings.finish(&lab, measure(&lab, room))
}

fn measure(lab: &Lab, room: &Room) -> Result<Report> {
    let folder = lab.mount(AUTHOR)?.join(PROJECT);
    room.write(&folder)?;
    lab.artist("sync", &folder, &["--archived"])?;
    let desks = lab.workstations(ROOM)?;
    footage::catch_up(lab, &desks)?;
    meters::wait_for_quiet_uplink(lab, ROOM)?;
    let floor = (room.brief.case == Case::Spread)
        .then(|| meters::floor(lab, &desks[0], room.project_bytes()))
        .transpose()?;

    desks.iter().try_for_each(meters::forget_peak_memory)?;
    let cpu_seconds = || desks.iter().map(meters::cpu_seconds).sum::<Result<f64>>();
    let (traffic, cpu_before, load) = (lab.traffic(ROOM)?, cpu_seconds()?, MachineLoad::now()?);
    let start = footage::starting_time(room.people());
    let people: Vec<_> = desks.iter().enumerate().collect();
    let diaries =
        parallel::at_once(&people, |&(person, desk)| play(lab, room, person, desk, start))?;
    let busy = load.busy_fraction_since()?;
    // What was asked for ahead, and is still on its way, is waste too.
    meters::wait_for_quiet_uplink(lab, ROOM)?;

    let peaks = desks.iter().map(meters::peak_memory_mib).collect::<Result<Vec<_>>>()?;
    let outside = Outside {
        floor_seconds: floor.map(|floor| floor.seconds),
        uplink_bytes: Some((lab.traffic(ROOM)? - traffic).rx_bytes),
        peak_memory_mib: peaks.into_iter().reduce(f64::max),
    };
    let mut report = room.summarise(&diaries, outside);
    let gigabytes = diaries.iter().map(|diary| diary.bytes).sum::<u64>() as f64 / 1e9;
    report.add("cpu_seconds_per_gb_read", (cpu_seconds()? - cpu_before) / gigabytes);
    report.add("machine_busy_fraction", busy);
    Ok(report)
}

fn play(lab: &Lab, room: &Room, person: usize, desk: &Node, start: Timestamp) -> Result<Diary> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["lab", "room", "play"]).arg(lab.mount(&desk.name)?.join(PROJECT));
    command
        .args(room.brief.flags())
        .args([format!("--person={person}"), format!("--start-at={start}")]);
    let log_name = format!("{}.person", desk.name);
    let child =
        lab.spawn_on(desk, command.stdin(Stdio::null()).stdout(Stdio::piped()), &log_name)?;
    let output = child.wait_with_output()?;
    let log = lab.logs().join(format!("{log_name}.log"));
    ensure!(output.status.success(), "the person at {} failed: {}", desk.name, log_tail(&log));
    serde_json::from_slice(&output.stdout).context("a person's diary")
}
