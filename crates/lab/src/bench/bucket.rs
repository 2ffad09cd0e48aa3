//! `bench bucket`: what an S3 bucket's latency costs a read, a save and a receipt.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::footage::{self, AUTHOR, ELSEWHERE, Footage, ROOM};
use super::storage::Storage;
use super::{Report, Settings, meters};
use crate::load::{Sequence, Viewer};
use crate::studio::s3::{Proxy, Treatment};
use crate::units::{MIB, Rate, parse_duration, parse_size};
use crate::{Lab, Links, Spec, TemporaryLab};

/// Enough for a save to commit LAN-first.
const MACHINES: usize = 5;
const STALL: Duration = Duration::from_secs(2);
const STALLED_SHARE: f64 = 0.01;

#[derive(clap::Args)]
pub struct Arguments {
    /// The size of each movie that is read, and of the one that is saved
    #[arg(long = "size", default_value = "1GiB", value_parser = parse_size, value_name = "SIZE")]
    size_bytes: u64,
    /// The size of the sparse file whose receipt is timed
    #[arg(long = "huge", default_value = "200GB", value_parser = parse_size, value_name = "SIZE")]
    huge_bytes: u64,
    /// What every request to the bucket takes. One read in a hundred takes two seconds
    #[arg(long, default_value = "50ms", value_parser = parse_duration, value_name = "TIME")]
    latency: Duration,
    /// How many movies to read
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..100))]
    rounds: u64,
    #[arg(long, default_value = "1gbit", value_name = "RATE")]
    uplink: Rate,
    /// Add this round trip to each uplink
    #[arg(long, default_value = "20ms", value_parser = parse_duration, value_name = "TIME")]
    rtt: Duration,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let Arguments { size_bytes, uplink, rtt, rounds, .. } = arguments;
    meters::check_disk(size_bytes.saturating_mul(rounds + 2 * MACHINES as u64))?;
    let storage = Storage { bucket_latency: Some(arguments.latency) };
    let lab = TemporaryLab::up(&arguments.settings.apply(storage.apply(Spec {
        cache_bytes: size_bytes.saturating_mul(3).max(512 * MIB) / 2,
        links: Links { uplink: Some(uplink), rtt: Some(rtt), ..Links::default() },
        ..Spec::new(&[(ROOM, MACHINES), (ELSEWHERE, 1)])
    })))?;
    arguments.settings.finish(&lab, measure(&lab, &storage, &arguments, seed))
}

fn measure(lab: &Lab, storage: &Storage, arguments: &Arguments, seed: u64) -> Result<Report> {
    let s3 = storage.start(lab)?.context("no bucket")?;
    let (proxy, latency) = (&s3.proxy, arguments.latency);
    let mut report = Report::default();
    let movie = |number| Sequence::movie(seed.wrapping_add(number), arguments.size_bytes);

    let (render, began) =
        (lab.mount(&lab.workstations(ROOM)?[0].name)?.join("render"), Instant::now());
    movie(0).write(&render)?;
    lab.artist("sync", &render, &["--archived"])?;
    report.add("save_archived_seconds", began.elapsed().as_secs_f64());
    let answered = proxy.take_answered();
    let blocks = answered.iter().filter(|it| it.request.contains("/blocks/") && !it.is_absent);
    report.add("save_read_back_bytes", blocks.map(|answer| answer.bytes).sum::<usize>());
    report
        .add("save_requests_per_mib", answered.len() as f64 / (arguments.size_bytes / MIB) as f64);

    let mut rng = StdRng::seed_from_u64(seed);
    proxy.set(move |request| {
        let is_stalled = request.starts_with("GET") && rng.random_bool(STALLED_SHARE);
        Treatment::Delay(if is_stalled { STALL } else { latency })
    });
    let reads = (1..=arguments.rounds).map(|round| read(lab, proxy, movie(round)));
    report.add_rounds(reads.collect::<Result<_>>()?);

    proxy.set(move |_| Treatment::Delay(latency));
    report.extend(receipts(lab, proxy, "store-1", arguments.huge_bytes)?);
    Ok(report)
}

fn read(lab: &Lab, proxy: &Proxy, movie: Sequence) -> Result<Report> {
    let footage = Footage::publish(lab, &format!("dailies-{}", movie.seed), movie)?;
    let room = lab.workstations(ROOM)?;
    footage::catch_up(lab, &room)?;
    meters::wait_for_quiet_uplink(lab, ROOM)?;
    let floor = meters::floor(lab, &room[0], movie.size_bytes)?;
    proxy.take_answered();
    let viewing = Viewer::default().view(&movie, &footage.folder(&room[0]))?;
    let bucket_bytes: usize = proxy.take_answered().iter().map(|answer| answer.bytes).sum();
    let mut report = Report::default();
    report.add("read_share_of_link", floor.seconds / viewing.seconds);
    report.add("read_longest_gap_seconds", viewing.longest_gap_seconds);
    report.add("read_from_bucket_over_size", bucket_bytes as f64 / movie.size_bytes as f64);
    Ok(report)
}

/// The file has every index block of a full one, no two alike, but its data blocks repeat.
fn receipts(lab: &Lab, proxy: &Proxy, store: &str, size_bytes: u64) -> Result<Report> {
    let folder = lab.mount(AUTHOR)?.join("masters");
    fs::create_dir(&folder)?;
    let open =
        || File::options().create(true).truncate(false).write(true).open(folder.join("huge"));
    let file = open()?;
    for mib in (0..size_bytes / MIB).step_by(4) {
        let text = if mib % 128 == 4 { mib.to_string() } else { "x".into() };
        file.write_all_at(text.as_bytes(), mib * MIB + MIB / 2)?;
    }
    drop(file);
    lab.artist("sync", &folder, &[])?;
    let answered = proxy.take_answered();
    let last = answered
        .iter()
        .rfind(|it| it.request.starts_with("PUT") && it.request.contains("/blocks/"));
    let mut report = Report::default();
    report.add(
        "commit_after_last_block_seconds",
        last.context("no block was stored")?.at.elapsed().as_secs_f64(),
    );

    for (name, restarts, offset) in
        [("", false, size_bytes / 3), ("_after_restart", true, size_bytes / 2)]
    {
        if restarts {
            lab.stop(&[store])?;
            lab.start(&[store])?;
            Footage::publish(lab, "store-is-back", Sequence::movie(0, 1))?;
        }
        let began = Instant::now();
        open()?.write_all_at(b"y", offset)?;
        lab.artist("sync", &folder, &[])?;
        report.add(&format!("one_byte_commit{name}_seconds"), began.elapsed().as_secs_f64());
    }
    Ok(report)
}
