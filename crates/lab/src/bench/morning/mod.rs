//! `bench morning`: rooms drawn from a seed, each person on a workstation of their own.

mod losses;

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;

use self::losses::Losses;
use super::footage::{self, AUTHOR, ELSEWHERE, ROOM};
use super::meters::{self, MachineLoad};
use super::{Caches, Report, Settings};
use crate::load::room::{Brief, Case, Diary, Outside, Room, Scale};
use crate::studio::log_tail;
use crate::units::{MIB, Rate, parse_duration, parse_size};
use crate::{Lab, Links, Node, Spec, TemporaryLab, Wiring, parallel};

const PROJECT: &str = "morning";
/// What a workstation's disk holds besides its cache.
const DISK_OVERHEAD_BYTES: u64 = 128 * MIB;
/// The most copies of the project that the idle machines hold between them.
const IDLE_COPIES: usize = 3;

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
    /// Further workstations, at which nobody sits [default: twice the people in `mixed`, else none]
    #[arg(long, value_name = "N")]
    idle: Option<u16>,
    /// Kill, freeze or cut off this many machines at the peak [default: 5% in `mixed`, else none]
    #[arg(long, value_name = "N")]
    lose: Option<usize>,
    /// Do without ffmpeg and oiiotool, which some people in `mixed` run
    // Gains a run that needs neither program; its effect on the figures was not measured. Off
    // because they are part of a real room's load. Turn it on where they are missing. See
    // journal/rooms.md.
    #[arg(long)]
    no_tools: bool,
    /// How many times to measure each case, each time with the next seed [default: 10 where the
    /// seed chooses the programs, else 1]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    rounds: Option<u16>,
    #[arg(long, default_value = "10gbit", value_name = "RATE")]
    lan: Rate,
    /// The round trip of each uplink
    #[arg(long, default_value = "20ms", value_parser = parse_duration, value_name = "TIME")]
    rtt: Duration,
    /// Each workstation's cache
    #[arg(long = "cache", default_value = "1GiB", value_parser = parse_size, value_name = "SIZE")]
    cache_bytes: u64,
    /// Keep the room's caches in memory, when one disk cannot stand in for all of theirs
    // Gains a run that one shared disk does not limit; that was not measured for a morning. Off
    // because every cache takes memory. Turn it on for large rooms. See journal/rooms.md.
    #[arg(long)]
    tmpfs: bool,
    /// Give slow disks to the last N workstations: idle ones first, if there are any
    #[arg(long, default_value_t = 0, value_name = "N")]
    slow_disks: usize,
    /// The rate of those disks. Each seek takes 10 ms besides
    #[arg(long, default_value = "160mbit", value_name = "RATE", requires = "slow_disks")]
    slow_disk_rate: Rate,
    #[command(flatten)]
    wiring: Wiring,
    #[command(flatten)]
    caches: Caches,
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
    report.add("slow_disks", arguments.slow_disks);
    for &case in &arguments.cases {
        let rounds = arguments.rounds.unwrap_or(if case.draws_programs() { 10 } else { 1 });
        let rounds = (0..rounds).map(|round| {
            let seed = seed.wrapping_add(round.into());
            eprintln!("{}, seed {seed}", case.name());
            let tools = case == Case::Mixed && !arguments.no_tools;
            in_fresh_lab(
                &arguments,
                &Room::draw(Brief { case, seed, tools, scale: arguments.scale }),
            )
        });
        let mut section = Report::default();
        section.add_rounds(rounds.collect::<Result<_>>()?);
        report.add_section(&case.name(), section);
    }
    Ok(report)
}

fn in_fresh_lab(arguments: &Arguments, room: &Room) -> Result<Report> {
    let is_mixed = usize::from(room.brief.case == Case::Mixed);
    let idle = arguments.idle.map_or(2 * room.people() * is_mixed, usize::from);
    let machines = room.people() + idle;
    let losses =
        Losses::draw(room, machines, arguments.lose.unwrap_or(machines.div_ceil(20) * is_mixed))?;
    let spec = arguments.settings.apply(Spec {
        cache_bytes: arguments.cache_bytes,
        full_caches: arguments.caches.are_full(),
        links: Links {
            uplink: Some(arguments.scale.uplink),
            lan: Some(arguments.lan),
            rtt: Some(arguments.rtt),
            ..Links::default()
        },
        wiring: arguments.wiring.clone(),
        ..Spec::new(&[(ROOM, machines), (ELSEWHERE, 1)])
    });
    let disk_bytes = spec.cache_bytes.saturating_add(DISK_OVERHEAD_BYTES);
    let caches = room.people() + idle.min(IDLE_COPIES);
    let held_bytes = disk_bytes.min(room.project_bytes());
    let cached_bytes = if arguments.tmpfs { 0 } else { held_bytes.saturating_mul(caches as u64) };
    meters::check_disk(cached_bytes.saturating_add(2 * room.project_bytes()))?;
    let fast_count = machines.checked_sub(arguments.slow_disks);
    let fast_count = fast_count
        .with_context(|| format!("--slow-disks is more than the room's {machines} machines"))?;
    // Declared first, so that they work until the lab is down.
    let mut slow_disks = Vec::new();
    let lab = TemporaryLab::up_after(&spec, |lab| {
        let desks = lab.workstations(ROOM)?;
        let (fast, slow) = desks.split_at(fast_count);
        if arguments.tmpfs {
            crate::studio::check_memory(caches, held_bytes)?;
            fast.iter().try_for_each(|node| lab.limit_disk(&node.name, disk_bytes))?;
        }
        for node in slow {
            let size_bytes = disk_bytes.saturating_add(DISK_OVERHEAD_BYTES);
            slow_disks.push(lab.slow_disk(&node.name, size_bytes, arguments.slow_disk_rate)?);
        }
        Ok(())
    })?;
    arguments.settings.finish(&lab, measure(&lab, room, &losses, fast_count, arguments.rtt))
}

/// The first `fast_count` machines have ordinary disks.
fn measure(
    lab: &Lab,
    room: &Room,
    losses: &Losses,
    fast_count: usize,
    rtt: Duration,
) -> Result<Report> {
    let folder = lab.mount(AUTHOR)?.join(PROJECT);
    room.write(&folder)?;
    lab.artist("sync", &folder, &["--archived"])?;
    let desks = lab.workstations(ROOM)?;
    footage::catch_up(lab, &desks)?;
    meters::wait_for_quiet_uplink(lab, ROOM)?;
    let floor =
        matches!(room.brief.case, Case::Spread | Case::Loaders | Case::Layers | Case::Steps)
            .then(|| meters::floor(lab, &desks[0], room.distinct_bytes(0..room.people())))
            .transpose()?;

    let staying =
        || desks.iter().enumerate().filter(|(at, _)| !losses.includes(*at)).map(|(_, desk)| desk);
    staying().try_for_each(meters::forget_peak_memory)?;
    let cpu_seconds = || staying().map(meters::cpu_seconds).sum::<Result<f64>>();
    let (traffic, trunks, cpu_before) = (lab.traffic(ROOM)?, lab.trunk_traffic()?, cpu_seconds()?);
    let (start, load) = (footage::starting_time(room.people()), MachineLoad::now()?);
    let players =
        (0..room.people()).map(|person| Player::start(lab, room, person, &desks[person], start));
    let (stranded, finishing): (Vec<_>, Vec<_>) = players
        .collect::<Result<Vec<_>>>()?
        .into_iter()
        .partition(|player| losses.includes(player.person));
    let diaries = thread::scope(|scope| {
        let striking = scope.spawn(|| losses.strike(lab, &desks, start));
        let diaries = finishing.into_iter().map(Player::finish).collect::<Result<Vec<_>>>();
        parallel::join(striking).and(diaries)
    })?;
    let busy = load.busy_fraction_since()?;
    std::fs::write(lab.logs().join("diaries.json"), serde_json::to_vec(&diaries)?)?;
    losses.end(lab, &desks)?;
    stranded.into_iter().try_for_each(Player::abandon)?;
    // What was asked for ahead, and is still on its way, is waste too.
    meters::wait_for_quiet_uplink(lab, ROOM)?;

    let peaks = staying().map(meters::peak_memory_mib).collect::<Result<Vec<_>>>()?;
    let outside = Outside {
        floor_seconds: floor.map(|floor| floor.seconds),
        floor_bytes: floor.map(|floor| floor.uplink_bytes),
        rtt: Some(rtt),
        uplink_bytes: Some((lab.traffic(ROOM)? - traffic).rx_bytes),
        peak_memory_mib: peaks.into_iter().reduce(f64::max),
    };
    let mut report = room.summarise(&diaries, outside);
    if fast_count < desks.len() {
        let fast = diaries.iter().filter(|diary| diary.person < fast_count);
        let worst = |figure: fn(&Diary) -> f64| fast.clone().map(figure).reduce(f64::max);
        report.add("fast_disks_slowest_seconds", worst(|diary| diary.seconds));
        report.add("fast_disks_longest_wait_seconds", worst(|diary| diary.longest_wait_seconds));
    }
    report.add("machines", desks.len());
    report.add("machines_lost", desks.len() - staying().count());
    let trunks = lab.trunk_traffic()?.into_iter().zip(trunks).map(|(after, before)| after - before);
    if let Some(bytes) = trunks.map(|trunk| trunk.rx_bytes.max(trunk.tx_bytes)).max() {
        report.add("busiest_trunk_bytes", bytes);
    }
    let gigabytes = diaries.iter().map(|diary| diary.bytes).sum::<u64>() as f64 / 1e9;
    report.add("cpu_seconds_per_gb_read", (cpu_seconds()? - cpu_before) / gigabytes);
    report.add("machine_busy_fraction", busy);
    Ok(report)
}

/// The process that plays one person.
struct Player {
    person: usize,
    child: Child,
    log: PathBuf,
}

impl Player {
    fn start(lab: &Lab, room: &Room, person: usize, desk: &Node, at: Timestamp) -> Result<Player> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["lab", "room", "play"]).arg(lab.mount(&desk.name)?.join(PROJECT));
        command.args(room.brief.flags());
        command.args([format!("--person={person}"), format!("--start-at={at}")]);
        // What a tool has written goes with the lab, even if its person is killed.
        command.env("TMPDIR", lab.dir()).stdin(Stdio::null()).stdout(Stdio::piped());
        let log_name = format!("{}.person", desk.name);
        let child = lab.spawn_on(desk, &mut command, &log_name)?;
        Ok(Player { person, child, log: lab.logs().join(format!("{log_name}.log")) })
    }

    fn finish(self) -> Result<Diary> {
        let output = self.child.wait_with_output()?;
        ensure!(output.status.success(), "person {} failed: {}", self.person, log_tail(&self.log));
        serde_json::from_slice(&output.stdout).context("a person's diary")
    }

    fn abandon(mut self) -> Result<()> {
        Ok(self.child.kill().and_then(|()| self.child.wait()).map(drop)?)
    }
}
