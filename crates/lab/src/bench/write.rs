//! `bench write`: what a large save costs in time, in local disk and in requests to the bucket.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::footage::{self, AUTHOR, ELSEWHERE, Footage, ROOM};
use super::storage::Storage;
use super::{Report, Settings, meters};
use crate::load::{Content, Sequence, Source, Viewer};
use crate::pictures::{self, Amount};
use crate::studio::check_memory;
use crate::units::{GIB, MIB, Rate, parse_duration, parse_size};
use crate::{Lab, Links, Spec, TemporaryLab};

/// How many times the free disk is written.
const OVERFILL: u64 = 10;
const FRAME_BYTES: u64 = 12 * MIB;
/// What a recorder writes between two syncs.
const TAKE_BYTES: u64 = 16 * MIB;
/// Enough for a save to commit LAN-first.
const OFFICE_MACHINES: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    /// The parts to run [default: all]
    #[arg(long = "case", value_delimiter = ',')]
    cases: Vec<Case>,
    /// How much each part writes at a time
    #[arg(long = "size", default_value = "1GiB", value_parser = parse_size, value_name = "SIZE")]
    size_bytes: u64,
    /// How many times speed is measured, in turn with the bare disk
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..100))]
    rounds: u64,
    /// For the window
    #[arg(long, default_value = "1gbit", value_name = "RATE")]
    uplink: Rate,
    /// Add this round trip to that uplink
    #[arg(long, default_value = "20ms", value_parser = parse_duration, value_name = "TIME")]
    rtt: Duration,
    #[command(flatten)]
    pictures: pictures::Arguments,
    #[command(flatten)]
    settings: Settings,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Case {
    /// A movie of noise, or --pictures, until the store has it. The servers' disks are in memory
    Speed,
    /// A movie and a card of frames, each ten times the free disk
    Window,
    /// S3 requests for one changed byte, a recording that syncs, and `admin verify` (needs `minio`)
    Requests,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let (all, mut report) = (<Case as clap::ValueEnum>::value_variants(), Report::default());
    for case in if arguments.cases.is_empty() { all } else { &arguments.cases } {
        let (name, figures) = match case {
            Case::Speed => ("speed", speed(&arguments, seed)),
            Case::Window => ("window", window(&arguments, seed)),
            Case::Requests => ("requests", requests(&arguments, seed)),
        };
        report.add_section(name, figures.context(name)?);
    }
    Ok(report)
}

/// Reads it all in another office, which has only the store to get it from.
fn check(lab: &Lab, project: &str, source: &dyn Source) -> Result<()> {
    let room = lab.workstations(ROOM)?;
    footage::catch_up(lab, &room[..1])?;
    Viewer::default().view(source, &lab.mount(&room[0].name)?.join(project)).map(drop)
}

fn speed(arguments: &Arguments, seed: u64) -> Result<Report> {
    let &Arguments { size_bytes, rounds, .. } = arguments;
    let bucket_bytes = size_bytes.saturating_mul(rounds).saturating_add(GIB);
    meters::check_disk(size_bytes.saturating_mul(4)).and(check_memory(1, bucket_bytes))?;
    let spec = Spec { cache_bytes: size_bytes, ..Spec::new(&[(ROOM, 1), (ELSEWHERE, 1)]) };
    let lab = TemporaryLab::up_after(&arguments.settings.apply(spec), |lab| {
        let mut servers = lab.state()?.nodes.into_iter().filter(|node| node.mount.is_none());
        servers.try_for_each(|server| lab.limit_disk(&server.name, bucket_bytes))
    })?;
    let round = |number| {
        let (project, seed) = (format!("take-{number}"), seed.wrapping_add(number));
        match arguments.pictures.open(seed)? {
            Some(it) => time(&lab, &project, &it.footage(Amount::Bytes(Some(size_bytes)), None)?),
            None => time(&lab, &project, &Sequence::movie(seed, size_bytes)),
        }
    };
    let mut report = Report::default();
    let measured = (0..rounds).map(round).collect::<Result<_>>().map(|it| report.add_rounds(it));
    arguments.settings.finish(&lab, measured.map(|()| report))
}

fn time(lab: &Lab, project: &str, source: &dyn Source) -> Result<Report> {
    let (author, gigabytes) = (lab.node(AUTHOR)?, source.total_bytes() as f64 / 1e9);
    let rate_since = |began: Instant| gigabytes / began.elapsed().as_secs_f64();
    let settle = || anyhow::Ok(rustix::fs::syncfs(File::open(&author.data)?)?);
    settle()?;
    let (bare, began) = (author.data.with_file_name("floor"), Instant::now());
    source.copy_to(&bare)?;
    (0..source.file_count()).try_for_each(|at| File::open(source.file(&bare, at).0)?.sync_all())?;
    let bare_rate = rate_since(began);
    fs::remove_dir_all(bare)?;
    settle()?;

    meters::forget_peak_memory(&author)?;
    let (folder, cpu) = (lab.mount(AUTHOR)?.join(project), meters::cpu_seconds(&author)?);
    let began = Instant::now();
    source.copy_to(&folder)?;
    let closed_rate = rate_since(began);
    lab.artist("sync", &folder, &["--archived"])?;
    let (sent_rate, mut report) = (rate_since(began), Report::default());
    report.add("bare_disk_gb_per_second", bare_rate);
    report.add("until_closed_gb_per_second", closed_rate);
    report.add("until_sent_gb_per_second", sent_rate);
    report.add("until_sent_over_bare_disk", sent_rate / bare_rate);
    report.add("cpu_seconds_per_gb", (meters::cpu_seconds(&author)? - cpu) / gigabytes);
    report.add("peak_memory_mib", meters::peak_memory_mib(&author)?);
    check(lab, project, source).map(|()| report)
}

fn window(arguments: &Arguments, seed: u64) -> Result<Report> {
    /// What an idle workstation keeps on its disk.
    const OWN_BYTES: u64 = 24 * MIB;
    let &Arguments { size_bytes, uplink, rtt, .. } = arguments;
    meters::check_disk(size_bytes.saturating_mul(3))?;
    let free_bytes = size_bytes / OVERFILL;
    let lab = TemporaryLab::up(&arguments.settings.apply(Spec {
        cache_bytes: free_bytes / 2,
        tmpfs_bytes: Some(free_bytes + free_bytes / 2 + OWN_BYTES),
        links: Links { uplink: Some(uplink), rtt: Some(rtt), ..Links::default() },
        ..Spec::new(&[(ROOM, 1), (ELSEWHERE, 1)])
    }))?;
    let measure = || {
        let mut report = Report::default();
        Footage::publish(&lab, "cached", Sequence::movie(!seed, free_bytes / 2))?;
        meters::wait_for_quiet_uplink(&lab, ELSEWHERE)?;
        let floor = meters::floor(&lab, &lab.node(AUTHOR)?, size_bytes.min(GIB))?;
        let floor_seconds = floor.seconds * size_bytes as f64 / size_bytes.min(GIB) as f64;
        let card = Sequence::of_frames(seed.wrapping_add(1), size_bytes, FRAME_BYTES);
        for (name, sequence) in [("movie", Sequence::movie(seed, size_bytes)), ("card", card)] {
            report.add_section(name, overfill(&lab, name, &sequence, floor_seconds)?);
        }
        Ok(report)
    };
    arguments.settings.finish(&lab, measure())
}

fn overfill(lab: &Lab, project: &str, sequence: &Sequence, floor_seconds: f64) -> Result<Report> {
    let (author, mount, mut report) = (lab.node(AUTHOR)?, lab.mount(AUTHOR)?, Report::default());
    let cache_mib =
        || anyhow::Ok(lab.report("status", &mount)?["cache_bytes"].as_u64().map(|it| it / MIB));
    let disk = rustix::fs::statvfs(&author.data)?;
    report.add("free_disk_mib", disk.f_bavail * disk.f_frsize / MIB);
    report.add("cache_before_mib", cache_mib()?);
    meters::forget_peak_memory(&author)?;
    let (traffic, began) = (lab.traffic(ELSEWHERE)?, Instant::now());
    let written = sequence.write(&mount.join(project));
    report.add("cache_after_mib", cache_mib()?);
    let sent = lab.artist("sync", &mount, &["--archived"]);
    // That is a figure, and no wrong answer.
    if let Err(error) = written {
        report.add("refused", error.root_cause().to_string());
        return Ok(report);
    }
    sent?;
    report.add("until_sent_over_floor", began.elapsed().as_secs_f64() / floor_seconds);
    let sent_bytes = (lab.traffic(ELSEWHERE)? - traffic).tx_bytes;
    report.add("uplink_bytes_over_size", sent_bytes as f64 / sequence.size_bytes as f64);
    report.add("peak_memory_mib", meters::peak_memory_mib(&author)?);
    check(lab, project, sequence).map(|()| report)
}

fn requests(arguments: &Arguments, seed: u64) -> Result<Report> {
    meters::check_disk(arguments.size_bytes.saturating_mul(6))?;
    let storage = Storage { bucket_latency: Some(Duration::ZERO) };
    let lab = TemporaryLab::up(&arguments.settings.apply(storage.apply(Spec {
        cache_bytes: 256 * MIB,
        ..Spec::new(&[(ROOM, OFFICE_MACHINES), (ELSEWHERE, 1)])
    })))?;
    arguments.settings.finish(&lab, count_requests(&lab, &storage, arguments.size_bytes, seed))
}

fn count_requests(lab: &Lab, storage: &Storage, size_bytes: u64, seed: u64) -> Result<Report> {
    let (s3, mut report) = (storage.start(lab)?.context("no bucket")?, Report::default());
    let movie = Sequence::movie(seed, size_bytes);
    let folder = Footage::publish(lab, "master", movie)?.folder(&lab.node(AUTHOR)?);
    s3.proxy.take_answered();
    let path = movie.frame(&folder, 0).path;
    File::options().write(true).open(path)?.write_all_at(b"x", size_bytes / 3)?;
    for (until, flags) in [("committed", &[][..]), ("then_archived", &["--archived"])] {
        lab.artist("sync", &folder, flags)?;
        report.add(&format!("one_byte_{until}"), s3.proxy.take_answered().len());
    }
    let in_office = lab.workstations(ROOM)?.remove(0).name;
    for (number, (name, desk)) in [("alone", AUTHOR), ("lan_first", &in_office)].iter().enumerate()
    {
        let folder = lab.mount(desk)?.join(name);
        record(lab, &folder, Content::new(seed).part(number as u64 + 1), size_bytes)?;
        let per_mib = s3.proxy.take_answered().len() as f64 / (size_bytes / MIB) as f64;
        report.add(&format!("recording_{name}_per_mib"), per_mib);
    }
    let data = format!("--data={}", lab.node("hub-1")?.data.display());
    lab.rushes("hub-1", &["admin", "verify", "/alone", &data])?;
    let read_bytes: usize = s3.proxy.take_answered().iter().map(|it| it.bytes).sum();
    report.add("verify_of_recording_read_over_size", read_bytes as f64 / size_bytes as f64);
    Ok(report)
}

/// Each sync commits before the next, as it would at a camera's pace.
fn record(lab: &Lab, folder: &Path, content: Content, size_bytes: u64) -> Result<()> {
    fs::create_dir(folder)?;
    let file = File::create(folder.join("take.mxf"))?;
    for number in 0..size_bytes / TAKE_BYTES {
        file.write_all_at(&content.part(number).bytes(TAKE_BYTES as usize), number * TAKE_BYTES)?;
        file.sync_all()?;
        lab.artist("sync", folder, &[])?;
    }
    drop(file);
    lab.artist("sync", folder, &["--archived"]).map(drop)
}
