//! `fleet desks`: one machine's workstations, each with a thread that works, leaves and returns.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use memmap2::MmapMut;
use rand::{Rng, SeedableRng, rngs::StdRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::copies::Copies;
use super::desk::{Desk, rushes};
use super::record::{Absence, Clock, Day, Departure, Machine, Role};
use super::reel::Reel;
use super::{gauges, saves};
use crate::parallel;
use crate::studio::aged;
use crate::units::{MIB, parse_duration, parse_size};

const FIRST_PORT: u16 = 7800;
const FIRST_METRICS_PORT: u16 = 8800;
const DESKS_PER_SAVER: u32 = 10;
const SAVES_PER_TIMED_COMMIT: usize = 4;
const SAVE_SECONDS: std::ops::Range<f32> = 2.5..7.5;
const SCRUB_SECONDS: std::ops::Range<f32> = 1.0..3.0;
const ABSENCE_SECONDS: std::ops::Range<f32> = 15.0..45.0;
const DEPARTURES: [Departure; 3] = [Departure::Killed, Departure::Wiped, Departure::Frozen];

#[derive(clap::Args)]
pub struct Arguments {
    /// An empty folder for the workstations' disks, drives and logs
    folder: PathBuf,
    /// An administrator's data folder, or a copy of one, which invites these workstations
    #[arg(long, value_name = "DIR")]
    inviter: PathBuf,
    /// A name that the studio has not had. Workstations are NAME-0, NAME-1 and so on
    #[arg(long)]
    name: String,
    /// This machine's address. Workstations listen from port 7800 up, with metrics from 8800
    #[arg(long, value_name = "IP")]
    address: IpAddr,
    #[arg(long)]
    office: String,
    #[arg(long, ignore_case = true)]
    role: Role,
    /// How many workstations it runs
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..1000))]
    count: u16,
    /// Each one's cache, which starts full of old blocks that take almost no disk
    #[arg(long = "cache", default_value = "4GiB", value_parser = parse_size, value_name = "SIZE")]
    cache_bytes: u64,
    /// The percentage of them that leave each minute
    #[arg(long, default_value_t = 0.0)]
    leaving: f32,
    /// List their caches twice a second, to time repairs. Give it to all of an office or to none
    #[arg(long)]
    count_copies: bool,
    /// How long they stay after the morning, for the last saves and repairs
    #[arg(long, default_value = "60s", value_parser = parse_duration, value_name = "TIME")]
    linger: Duration,
    #[command(flatten)]
    reel: Reel,
    #[command(flatten)]
    clock: Clock,
}

pub fn run(arguments: &Arguments) -> Result<Machine> {
    let Arguments { folder, inviter, name, office, address, clock, .. } = arguments;
    clock.end_on_signal()?;
    let desks = Vec::from_iter((0..arguments.count).map(|number| Desk {
        name: format!("{name}-{number}"),
        office,
        folder: folder.join(format!("{name}-{number}")),
        inviter,
        address: SocketAddr::new(*address, FIRST_PORT + number),
        metrics: SocketAddr::new(*address, FIRST_METRICS_PORT + number),
        cache_bytes: arguments.cache_bytes,
        child: None.into(),
    }));
    let ready = parallel::on_threads(thread::available_parallelism()?.get(), &desks, |desk| {
        desk.enrol(false)?;
        aged::fill_alone(&desk.data(), &desk.name, desk.cache_bytes)?;
        desk.start().with_context(|| desk.name.clone()).map(|()| clock.now())
    })?;
    eprintln!("{} workstations are up, {:.0} s before the start", desks.len(), -clock.now());

    let (copies, linger) = (Copies::new(*clock), arguments.linger.as_secs_f32());
    let (gauges, days) = thread::scope(|scope| {
        if arguments.count_copies {
            scope.spawn(|| copies.watch(&desks, linger));
        }
        let metrics = (desks.len() == 1).then(|| desks[0].metrics);
        let pids = || desks.iter().filter_map(Desk::pid).collect();
        let gauges = scope.spawn(move || gauges::sample(name, *clock, linger, pids, metrics));
        let days =
            parallel::at_once(&Vec::from_iter(desks.iter().zip(ready)), |&(desk, ready_at)| {
                let mut day = Day { ready_at, name: desk.name.clone(), ..Day::default() };
                day.failures
                    .extend((ready_at > 0.0).then(|| format!("it was {ready_at:.0} s late")));
                let worked = work(arguments, desk, &copies, &mut day);
                day.failures.extend(worked.err().map(|error| format!("{error:#}")));
                clock.reaches(f32::INFINITY, linger);
                day.failures.extend(desk.kill().err().map(|error| format!("{error:#}")));
                Ok(day)
            });
        (parallel::join(gauges), days)
    });
    let (role, office, cache_bytes) = (arguments.role, office.clone(), arguments.cache_bytes);
    Ok(Machine { role, office, cache_bytes, gauges, desks: days?, copies: copies.into_changes() })
}

/// A workstation leaves between two frames or saves, and carries on when it is back.
fn work(arguments: &Arguments, desk: &Desk, copies: &Copies, day: &mut Day) -> Result<()> {
    let Arguments { role, reel, clock, leaving, .. } = *arguments;
    let mut random = StdRng::seed_from_u64(xxh3_64_with_seed(desk.name.as_bytes(), reel.seed));
    let mut fate = StdRng::from_rng(&mut random);
    // As when machines fail independently.
    let stay = |fate: &mut StdRng| -(1.0 - fate.random::<f32>()).ln() * 60.0 * 100.0 / leaving;
    let (drive, mut buffer) = (desk.drive(), MmapMut::map_anon(MIB as usize)?);
    let mut leaves_at = if leaving > 0.0 { stay(&mut fate) } else { f32::INFINITY };
    let mut works_at = match role {
        Role::Reader => 0.0,
        Role::Scrubber => random.random_range(SCRUB_SECONDS),
        Role::Other if random.random_ratio(1, DESKS_PER_SAVER) => random.random_range(SAVE_SECONDS),
        Role::Other => f32::INFINITY,
    };
    while clock.reaches(works_at.min(leaves_at), 0.0) {
        if leaves_at <= clock.now() {
            let how = DEPARTURES[fate.random_range(0..DEPARTURES.len())];
            // Only a commit is promised to outlast the disk.
            if matches!(how, Departure::Wiped) && !day.saves.is_empty() {
                rushes(&[&"sync", &drive])?;
            }
            let left_at = copies.handle_departure(&desk.name);
            desk.leave(how)?;
            let due_at = left_at + fate.random_range(ABSENCE_SECONDS);
            clock.sleep_until(due_at);
            desk.come_back(how).with_context(|| format!("returning after being {how:?}"))?;
            copies.handle_return(&desk.name);
            day.absences.push(Absence { how, left_at, due_at, back_at: clock.now() });
            leaves_at += due_at - left_at + stay(&mut fate);
            continue;
        }
        let reading = &mut day.reading;
        match role {
            Role::Reader => {
                reel.read(&drive, reading.frames.len() as u32, &mut buffer, clock, reading)?;
                if reading.frames.len() == reel.frames as usize {
                    (reading.running_seconds, reading.runnable_seconds) = gauges::thread_seconds()?;
                    eprintln!("{} has read it all, in {:.1} s", desk.name, clock.now());
                    works_at = f32::INFINITY;
                }
            }
            Role::Scrubber => {
                reel.read(
                    &drive,
                    random.random_range(0..reel.frames),
                    &mut buffer,
                    clock,
                    reading,
                )?;
                works_at = clock.now() + random.random_range(SCRUB_SECONDS);
            }
            Role::Other => {
                let began = clock.now();
                let name = saves::save(&reel.project(&drive), &desk.name, day.saves.len())?;
                let saved_at = clock.now();
                day.saves.push((name, saved_at - began));
                if day.saves.len().is_multiple_of(SAVES_PER_TIMED_COMMIT) {
                    rushes(&[&"sync", &drive])?;
                    day.commit_seconds.push(clock.now() - saved_at);
                }
                works_at = began + random.random_range(SAVE_SECONDS);
            }
        }
    }
    let frames = day.reading.frames.len();
    ensure!(role != Role::Reader || frames == reel.frames as usize, "it read only {frames} frames");
    if !day.saves.is_empty() {
        rushes(&[&"sync", &"--archived", &"--timeout=60s", &drive])?;
    }
    Ok(())
}
