//! `bench desk`: one workstation with a few cores reads from a warm office, in each way that players do.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use jiff::Timestamp;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::cores::Cores;
use super::footage::{AUTHOR, ELSEWHERE, Footage, ROOM, catch_up, lateness};
use super::{Report, Settings, meters};
use crate::load::{Sequence, Source, Viewer, Way};
use crate::pictures::{self, Amount};
use crate::units::{Rate, parse_size};
use crate::{Lab, Links, Node, Spec, TemporaryLab};

const HOLDERS: usize = 4;
/// For the reader's process to start.
const START_TIME: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many frames to read
    #[arg(long, default_value_t = 72, value_parser = clap::value_parser!(u32).range(2..))]
    frames: u32,
    /// The mean size of a frame of noise; the default is a 4K DPX
    #[arg(long = "frame-size", default_value = "35MB", value_parser = parse_size, value_name = "SIZE")]
    frame_bytes: u64,
    /// Make the noise one movie. For pictures, choose a movie's --format
    #[arg(long, conflicts_with = "paths")]
    movie: bool,
    /// How to read: reads, whole, direct, aio, copy, rows, mapping or sendfile, as `lab read --help`
    /// describes them. Add a number of threads as in reads:4
    #[arg(
        long = "case",
        value_delimiter = ',',
        default_value = "reads,reads:4,whole,direct,rows,mapping:8,sendfile"
    )]
    cases: Vec<Case>,
    /// How many cores the workstation and its reader share. The office has the rest
    #[arg(long, value_delimiter = ',', default_value = "4", value_name = "N")]
    cores: Vec<NonZeroUsize>,
    /// Play at this many frames a second, and count late frames [default: flat out]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    fps: Option<u32>,
    /// How many times to measure each case
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    rounds: u16,
    /// The rate of each port [default: unshaped]
    #[arg(long, value_name = "RATE")]
    lan: Option<Rate>,
    /// The workstation's cache, which is full of other footage when it starts to read
    #[arg(long = "cache", default_value = "256MiB", value_parser = parse_size, value_name = "SIZE")]
    cache_bytes: u64,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    pictures: pictures::Arguments,
}

#[derive(Clone)]
struct Case {
    name: String,
    viewer: Viewer,
}

impl std::str::FromStr for Case {
    type Err = String;

    fn from_str(text: &str) -> Result<Case, String> {
        let name = text.trim().to_ascii_lowercase();
        let (way, threads) = name.split_once(':').unwrap_or((&name, "1"));
        let way = Way::from_str(way, false)
            .map_err(|_| format!("{way:?} is no way of reading; --help lists them"))?;
        let threads =
            threads.parse().map_err(|_| format!("{threads:?} is not 1 to 255 threads"))?;
        Ok(Case { name, viewer: Viewer { way, threads, ..Viewer::default() } })
    }
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let (mut random, mut report) = (StdRng::seed_from_u64(seed), Report::default());
    let pictures = arguments.pictures.open(seed)?;
    let source: Box<dyn Source> = match &pictures {
        Some(pictures) => {
            let footage = pictures.footage(Amount::FramesOf4k(arguments.frames), None)?;
            pictures::describe(&mut report, &footage);
            Box::new(footage)
        }
        None => Box::new(Sequence {
            seed: random.random(),
            size_bytes: arguments.frame_bytes.saturating_mul(arguments.frames.into()),
            frames: if arguments.movie { 1 } else { arguments.frames.into() },
        }),
    };
    report.add("size_bytes", source.total_bytes());
    let all_bytes = source.total_bytes().saturating_add(arguments.cache_bytes);
    // Three copies in the room, one in the store, and the author's.
    meters::check_disk(all_bytes.saturating_mul(5))?;
    let spec = arguments.settings.apply(Spec {
        cache_bytes: 2 * all_bytes,
        links: Links { uplink: None, lan: arguments.lan, rtt: None, namespaces: true },
        ..Spec::new(&[(ROOM, 1 + HOLDERS), (ELSEWHERE, 1)])
    });
    let lab = TemporaryLab::up_after(&spec, |lab| {
        make_players(lab, &spec, &lab.workstations(ROOM)?[..1], arguments.cache_bytes)?;
        let cache = format!("--cache={}", arguments.cache_bytes);
        lab.set_arguments(AUTHOR, &[&cache])
    })?;
    let measure = || {
        let filler = Box::new(Sequence::movie(random.random(), arguments.cache_bytes));
        let (filler, footage) = (warm(&lab, "filler", filler)?, warm(&lab, "warm", source)?);
        let office = Office { lab: &lab, filler, footage };
        for &cores in &arguments.cores {
            for Case { name, viewer } in &arguments.cases {
                let (name, mut section) = (format!("{name} on {cores} cores"), Report::default());
                eprintln!("{name}");
                let pass = |_| office.pass(Viewer { fps: arguments.fps, ..*viewer }, cores.get());
                section.add_rounds((0..arguments.rounds).map(pass).collect::<Result<_>>()?);
                report.add_section(&name, section);
            }
        }
        Ok(report)
    };
    arguments.settings.finish(&lab, measure())
}

/// With no weight a player holds no share of the warm copies: every byte crosses its port.
pub fn make_players(lab: &Lab, spec: &Spec, players: &[Node], cache_bytes: u64) -> Result<()> {
    let cache = format!("--cache={cache_bytes}");
    let mut flags = vec!["--weight=0", &cache];
    flags.extend(spec.mount_arguments.iter().map(String::as_str));
    players.iter().try_for_each(|node| lab.set_arguments(&node.name, &flags))
}

/// Saves footage elsewhere, and has the room's last machine warm it.
pub fn warm(lab: &Lab, project: &str, source: Box<dyn Source>) -> Result<Footage<Box<dyn Source>>> {
    eprintln!("saving {project}");
    let (footage, room) = (Footage::publish(lab, project, source)?, lab.workstations(ROOM)?);
    catch_up(lab, &room)?;
    lab.artist("warm", &footage.folder(&room[room.len() - 1]), &[])?;
    Ok(footage)
}

struct Office<'a> {
    lab: &'a Lab,
    /// As large as the desk's cache.
    filler: Footage<Box<dyn Source>>,
    footage: Footage<Box<dyn Source>>,
}

impl Office<'_> {
    /// The desk starts afresh, so that it knows its cores, and nothing of the reader or the footage.
    fn pass(&self, viewer: Viewer, core_count: usize) -> Result<Report> {
        let (lab, (cores, other_cores)) = (self.lab, Cores::split(core_count)?);
        lab.state()?.nodes.iter().try_for_each(|node| other_cores.confine(node))?;
        let stopped = &lab.workstations(ROOM)?[..1];
        lab.stop(stopped)?;
        std::fs::remove_dir_all(stopped[0].data.join("cache"))?;
        cores.run(|| lab.start(stopped))?;
        lab.wait_for_offices()?;
        let room = lab.workstations(ROOM)?;
        let (desk, holders) = (&room[0], &room[1..]);
        Viewer::default().view(&*self.filler.sequence, &self.filler.folder(desk))?;

        let counters = || {
            anyhow::Ok([
                meters::cpu_seconds(desk)?,
                holders.iter().map(meters::cpu_seconds).sum::<Result<f64>>()?,
                lab.traffic(&desk.name)?.rx_bytes as f64 / 1e9,
                lab.traffic(ROOM)?.rx_bytes as f64 / 1e9,
            ])
        };
        meters::forget_peak_memory(desk)?;
        let (before, at) = (counters()?, Timestamp::now() + START_TIME);
        let viewing = cores.run(|| self.footage.start_viewer(lab, desk, viewer, at)?.finish())?;
        let mut report = Report::default();
        report.add("gb_per_second", viewing.gigabytes_per_second());
        let names = [
            "cpu_seconds_per_gb",
            "peers_cpu_seconds_per_gb",
            "port_over_size",
            "uplink_over_size",
        ];
        for (name, (after, before)) in names.into_iter().zip(counters()?.into_iter().zip(before)) {
            report.add(name, (after - before) / (viewing.bytes as f64 / 1e9));
        }
        report.add("cores", cores.count());
        report.add("peak_memory_mib", meters::peak_memory_mib(desk)?);
        report.add("longest_gap_seconds", viewing.longest_gap_seconds);
        if viewer.fps.is_some() {
            report.extend(lateness(&[viewing]));
        }
        Ok(report)
    }
}
