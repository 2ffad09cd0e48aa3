//! `bench cache`: a workstation whose cache lists as many blocks as several terabytes have.
//!
//! No test machine has room for their bytes, so the made-up blocks are listed with none. Only the
//! scrub reads them, and discards a few a second. What the colleague reads is real.

use std::fs::{self, File};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rushes_cache::Stamp;
use rushes_cache::inspection::list_without_bytes;
use rushes_format::BlockId;

use super::footage::{ROOM, catch_up};
use super::{Report, Samples, Settings, meters};
use crate::load::Content;
use crate::units::{KIB, MIB, parse_duration};
use crate::{Lab, Spec, TemporaryLab, parallel};

const BLOCK_BYTES: std::ops::Range<u32> = 512 << 10..1 << 20;
const FILE_BYTES: usize = 60 * KIB as usize;
/// What listing one block takes of the disk, at most.
const LISTED_BYTES: u64 = 200;
const READ_INTERVAL: Duration = Duration::from_millis(20);
const LISTING_PATIENCE: Duration = Duration::from_secs(300);
/// ext4 allows a file 65,000 names.
const NAMES_PER_FILE: usize = 60_000;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many blocks the cache lists
    #[arg(long, default_value_t = 8_000_000, value_parser = clap::value_parser!(u64).range(1..=50_000_000))]
    blocks: u64,
    /// How long a colleague reads from it, and how long it then idles
    #[arg(long, default_value = "10s", value_parser = parse_duration, value_name = "TIME")]
    time: Duration,
    /// Give each block a file, as a cache of version 1 left it
    #[arg(long)]
    upgraded: bool,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    meters::check_disk(arguments.blocks * LISTED_BYTES)?;
    let cache_bytes = (arguments.blocks + 1024) * MIB;
    let spec = Spec { hubs: 1, cache_bytes, node_metrics: true, ..Spec::new(&[(ROOM, 2)]) };
    let lab = TemporaryLab::up_after(&arguments.settings.apply(spec), |lab| {
        lab.set_arguments(&lab.workstations(ROOM)?[1].name, &["--weight", "0"])
    })?;
    arguments.settings.finish(&lab, measure(&lab, &arguments, seed))
}

fn measure(lab: &Lab, arguments: &Arguments, seed: u64) -> Result<Report> {
    let (room, mut random) = (lab.workstations(ROOM)?, StdRng::seed_from_u64(seed));
    let (holder, colleague) = (&room[0].name, &room[1].name);
    let content = |number| Content::new(seed).part(number).bytes(FILE_BYTES);
    let mut numbers = Vec::from_iter(0..=arguments.time.div_duration_f64(READ_INTERVAL) as u64);
    lab.stop(&[colleague])?;
    let show = lab.mount(holder)?.join("show");
    fs::create_dir(&show)?;
    numbers.iter().try_for_each(|&it| fs::write(show.join(format!("{it}-a")), content(it)))?;
    lab.artist("sync", &show, &["--archived"])?;
    lab.stop(&[holder])?;

    let now = Stamp::now();
    let made_up = Vec::from_iter((0..arguments.blocks).map(|_| {
        let used = now.before(random.random_range(10 * DAY..60 * DAY));
        (BlockId(random.random()), random.random_range(BLOCK_BYTES), used)
    }));
    let cache = room[0].data.join("cache");
    match cache.join("blocks/v2").exists() && !arguments.upgraded {
        true => list_without_bytes(&cache, &made_up)?,
        false => plant_files(&cache, &made_up)?,
    }
    let planted_bytes: u64 = made_up.into_iter().map(|(_, length, _)| u64::from(length)).sum();

    let (mut report, began) = (Report::default(), Instant::now());
    report.add("blocks", arguments.blocks);
    lab.start(&[holder])?;
    report.add("mounted_seconds", began.elapsed().as_secs_f64());
    parallel::retry(LISTING_PATIENCE, || {
        let bytes = lab.report("status", &show)?["cache_bytes"].as_u64();
        // The scrub begins with the listing's end, and rightly discards each made-up block that it reads.
        let scrubbed_count = lab.metric(holder, "rushes_cache_scrubbed_total")? as u64;
        let least_bytes = planted_bytes.saturating_sub(scrubbed_count * u64::from(BLOCK_BYTES.end));
        ensure!(bytes >= Some(least_bytes), "the cache holds {bytes:?} of {least_bytes} bytes");
        Ok(())
    })?;
    report.add("listed_seconds", began.elapsed().as_secs_f64());

    lab.start(&[colleague])?;
    lab.wait_for_offices()?;
    catch_up(lab, &room[1..])?;
    numbers.shuffle(&mut random);
    let (show, mut waits) = (lab.mount(colleague)?.join("show"), Samples::default());
    for number in numbers {
        let began = Instant::now();
        let read = fs::read(show.join(format!("{number}-a")))?;
        waits.push(began.elapsed());
        ensure!(read == content(number), "file {number} has wrong bytes");
        thread::sleep(READ_INTERVAL);
    }
    report.add_latencies("colleague_read", &waits);

    let holder = lab.node(holder)?;
    let spent = meters::cpu_seconds(&holder)?;
    thread::sleep(arguments.time);
    let spent = meters::cpu_seconds(&holder)? - spent;
    report.add("idle_share_of_a_core", spent / arguments.time.as_secs_f64());
    report.add("memory_mib", meters::memory_mib(&holder)?);
    report.add("peak_memory_mib", meters::peak_memory_mib(&holder)?);
    Ok(report)
}

/// Gives each block a name, as a cache of version 1 does. Many names share one empty file.
fn plant_files(cache: &Path, blocks: &[(BlockId, u32, Stamp)]) -> Result<()> {
    let digits = Vec::from_iter(0..16);
    parallel::each(&digits, |digit| {
        let shelf = cache.join(format!("blocks/{digit:x}"));
        let blocks = Vec::from_iter(blocks.iter().filter(|(id, ..)| id.0[0] >> 4 == *digit));
        let path = |&(id, length, used): &(BlockId, u32, Stamp)| {
            shelf.join(format!("{id}.{length}.l.{}", used.unix_time().as_secs() / DAY.as_secs()))
        };
        for sharing in blocks.chunks(NAMES_PER_FILE) {
            let first = path(sharing[0]);
            File::create(&first)?;
            sharing[1..].iter().try_for_each(|block| fs::hard_link(&first, path(block)))?;
        }
        Ok(File::open(&shelf)?.sync_all()?)
    })
    .map(drop)
}
