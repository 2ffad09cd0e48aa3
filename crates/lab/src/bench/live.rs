//! `bench live`: a recorder writes at a steady rate and never syncs, and two colleagues follow it.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::footage::{AUTHOR as REMOTE, ELSEWHERE, ROOM};
use super::{Caches, Report, Samples, Settings, meters};
use crate::load::{Content, save};
use crate::units::{MIB, Rate};
use crate::{Lab, Links, Spec, TemporaryLab, parallel};

/// As ffmpeg writes.
const WRITE_BYTES: u64 = 256 << 10;
const POLL: Duration = Duration::from_millis(5);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// The recording's rate
    #[arg(long, default_value = "50mbit", value_name = "RATE")]
    rate: Rate,
    /// How many seconds it lasts
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    #[arg(long, default_value = "1gbit", value_name = "RATE")]
    uplink: Rate,
    /// The round trip on each uplink
    #[arg(long, default_value = "20ms", value_parser = humantime::parse_duration, value_name = "TIME")]
    rtt: Duration,
    /// Record into a folder that is not live, to compare
    // Gains the figures of a build that has no live folders. Off because it then measures only the
    // recording's length. See journal/growing-files.md.
    #[arg(long)]
    plain_folder: bool,
    #[command(flatten)]
    caches: Caches,
    #[command(flatten)]
    settings: Settings,
}

/// What is written, and when.
#[derive(Clone, Copy)]
struct Take {
    content: Content,
    began: Instant,
    length: Duration,
    writes: u64,
}

impl Take {
    fn due(self, write: u64) -> Instant {
        self.began + self.length.mul_f64(write as f64 / self.writes as f64)
    }
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let Arguments { uplink, rtt, .. } = arguments;
    let size_bytes = arguments.rate.bytes_in(Duration::from_secs(arguments.seconds));
    meters::check_disk(size_bytes.saturating_mul(2))?;
    let lab = TemporaryLab::up(&arguments.settings.apply(Spec {
        cache_bytes: 256 * MIB,
        full_caches: arguments.caches.are_full(),
        links: Links { uplink: Some(uplink), rtt: Some(rtt), ..Links::default() },
        ..Spec::new(&[(ROOM, 4), (ELSEWHERE, 1)])
    }))?;
    arguments
        .settings
        .finish(&lab, measure(&lab, &arguments, size_bytes.div_ceil(WRITE_BYTES), seed))
}

fn measure(lab: &Lab, arguments: &Arguments, writes: u64, seed: u64) -> Result<Report> {
    let room = lab.workstations(ROOM)?;
    let file_on = |name: &str| lab.mount(name).map(|mount| mount.join("ingest/feed.ts"));
    let (recorder, folder) = (&room[0], lab.mount(&room[0].name)?.join("ingest"));
    fs::create_dir(&folder)?;
    lab.artist(if arguments.plain_folder { "sync" } else { "live" }, &folder, &[])?;

    let (length, uplink) = (Duration::from_secs(arguments.seconds), lab.traffic(ROOM)?);
    let take = Take { content: Content::new(seed), began: Instant::now(), length, writes };
    let mut report = Report::default();
    thread::scope(|scope| {
        let followers = [("next_desk", &*room[1].name, 2e3), ("other_office", REMOTE, 3e3)].map(
            |(label, name, goal)| (label, goal, scope.spawn(move || follow(&file_on(name)?, take))),
        );
        let (mut file, mut stalls) = (File::create(file_on(&recorder.name)?)?, Samples::default());
        for (half, writes) in [("first", 0..writes / 2), ("second", writes / 2..writes)] {
            let before = meters::cpu_seconds(recorder)?;
            writes
                .into_iter()
                .try_for_each(|it| write(&mut file, take, it).map(|took| stalls.push(took)))?;
            report.add(
                &format!("recorder_{half}_half_cpu_seconds"),
                meters::cpu_seconds(recorder)? - before,
            );
        }
        save::close(file)?;
        report.add_latencies("write", &stalls);
        for (label, goal_ms, follower) in followers {
            report.add_latencies(&format!("{label}_lag"), &parallel::join(follower)?);
            report.add_goal(&format!("{label}_lag_max_ms"), goal_ms);
        }
        anyhow::Ok(())
    })?;
    lab.artist("sync", &folder, &["--archived"])?;
    let sent_bytes = (lab.traffic(ROOM)? - uplink).tx_bytes;
    report.add("uplink_out_over_size", sent_bytes as f64 / (writes * WRITE_BYTES) as f64);
    report.add("versions", lab.report("history", &file_on(REMOTE)?)?.as_array().map(Vec::len));
    Ok(report)
}

/// Returns how long the call took.
fn write(file: &mut File, take: Take, number: u64) -> Result<Duration> {
    let mut bytes = vec![0; WRITE_BYTES as usize];
    take.content.fill(number * WRITE_BYTES, &mut bytes);
    thread::sleep(take.due(number).saturating_duration_since(Instant::now()));
    let began = Instant::now();
    file.write_all(&bytes)?;
    Ok(began.elapsed())
}

/// Reads it all through one handle. Returns how long after it was due each write had been read.
fn follow(path: &Path, take: Take) -> Result<Samples> {
    let wait = || {
        ensure!(take.began.elapsed() < take.length + PATIENCE, "{} fell behind", path.display());
        thread::sleep(POLL);
        Ok(())
    };
    while !path.exists() {
        wait()?;
    }
    let (mut file, mut bytes) = (File::open(path)?, vec![0; MIB as usize]);
    let (mut lags, mut offset) = (Samples::default(), 0);
    while offset < take.writes * WRITE_BYTES {
        let len = file.read(&mut bytes)?;
        let wrong = take.content.first_difference(offset, &bytes[..len]);
        ensure!(wrong.is_none(), "{} is wrong at {wrong:?}", path.display());
        let finished = offset / WRITE_BYTES..(offset + len as u64) / WRITE_BYTES;
        finished.for_each(|it| lags.push(take.due(it).elapsed()));
        offset += len as u64;
        if len == 0 {
            wait()?;
        }
    }
    Ok(lags)
}
