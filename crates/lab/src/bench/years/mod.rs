//! `bench years`: what the bucket holds after months of work under a retention, and what a round
//! of the collector takes in a huge studio.

mod made_up;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rushes_format::BlockId;
use rushes_format::bars::ObjectName;
use serde_json::Value;
use walkdir::WalkDir;

use super::footage::{AUTHOR, ELSEWHERE, ROOM};
use super::{Report, Settings};
use crate::load::Content;
use crate::studio::calendar::Calendar;
use crate::units::MIB;
use crate::{Lab, Spec, TemporaryLab, parallel};

const ORPHANS_PER_ROUND: usize = 5_000;
const NAMES_PER_SAVE: f64 = 5.0;
const MAX_FILE_BYTES: u64 = 3 * MIB;

#[derive(clap::Args)]
pub struct Arguments {
    /// Days of work, each ended by a round. Versions and the trash are kept for a week
    #[arg(long, default_value_t = 100)]
    days: u32,
    /// Saves a day
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..=1000))]
    saves: u32,
    /// The blocks of the made-up studio. Each takes about 150 bytes of temporary files
    #[arg(long, default_value_t = 10_000_000, value_parser = clap::value_parser!(u64).range(..=10_000_000_000))]
    blocks: u64,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let mut report = Report::default();
    if arguments.blocks > 0 {
        report.add_section("made_up", made_up::run(arguments.blocks, seed)?);
    }
    if arguments.days > 0 {
        let mut spec =
            arguments.settings.apply(Spec { hubs: 1, ..Spec::new(&[(ROOM, 1), (ELSEWHERE, 1)]) });
        spec.cache_bytes = 256 * MIB;
        let calendar = Calendar::for_hubs_of(&mut spec)?;
        let lab = TemporaryLab::up(&spec)?;
        let worked = work(&lab, &calendar, &arguments, StdRng::seed_from_u64(seed));
        report.extend(arguments.settings.finish(&lab, worked)?);
    }
    Ok(report)
}

/// Every save has fresh bytes, so the sizes of the unexpired versions are what they need.
fn work(
    lab: &Lab,
    calendar: &Calendar,
    arguments: &Arguments,
    mut random: StdRng,
) -> Result<Report> {
    let project = retained_project(lab)?;
    let figure = |task, name: &str| {
        let report: Value = serde_json::from_str(&lab.administer(&["admin", task, "--json"])?)?;
        report[name].as_u64().with_context(|| format!("`admin {task}` gave no {name}"))
    };
    let (mut written_bytes, mut most_read) = (0, 0);
    for _ in 0..arguments.days {
        calendar.pass(1)?;
        let mut paths = BTreeSet::new();
        while paths.len() < arguments.saves as usize {
            let names = NAMES_PER_SAVE * f64::from(arguments.saves);
            paths.insert(project.join(format!("{}.mov", names.powf(random.random()) as u32)));
        }
        for path in &paths {
            let size = random.random_range(1..MAX_FILE_BYTES);
            fs::write(path, Content::new(random.random()).bytes(size as usize))?;
            written_bytes += size;
        }
        lab.artist("sync", &project, &["--archived"])?;
        paths.iter().filter(|_| random.random_bool(0.1)).try_for_each(fs::remove_file)?;
        most_read = most_read.max(figure("collect", "indexes_read")?);
    }
    let files = WalkDir::new(lab.node("store-1")?.bucket()).into_iter().flatten();
    let sizes = files.filter_map(|it| it.metadata().ok().filter(|it| it.is_file()));
    let (bucket_bytes, needed_bytes) =
        (sizes.map(|it| it.len()).sum::<u64>(), figure("verify", "bytes")?);
    let mut report = Report::default();
    report.add("written_mib", written_bytes / MIB);
    report.add("unexpired_mib", needed_bytes / MIB);
    report.add("bucket_over_unexpired", bucket_bytes as f64 / needed_bytes as f64);
    report.add_goal("bucket_over_unexpired", 1.1);
    report
        .add("most_reads_in_a_round_for_each_save", most_read as f64 / f64::from(arguments.saves));
    Ok(report)
}

fn retained_project(lab: &Lab) -> Result<std::path::PathBuf> {
    let project = lab.mount(AUTHOR)?.join("show");
    fs::create_dir_all(&project)?;
    lab.artist("sync", &project, &[])?;
    lab.administer(&["admin", "retain", "show", "--versions=7d", "--trash=7d"]).map(|_| project)
}

/// Measures while one round follows another over a folder, each with old orphans to delete.
pub fn while_collecting(lab: &Lab, measure: impl FnOnce() -> Result<Report>) -> Result<Report> {
    retained_project(lab)?;
    let (bucket, is_over) = (lab.node("store-1")?.bucket(), AtomicBool::new(false));
    let collect = || {
        for _ in 0..ORPHANS_PER_ROUND {
            let path = bucket.join(ObjectName::from(BlockId(rand::random())).to_string());
            fs::create_dir_all(path.with_file_name(""))?;
            File::create(path)?.set_modified(SystemTime::UNIX_EPOCH)?;
        }
        lab.administer(&["admin", "collect"]).map(|_| 1)
    };
    std::thread::scope(|scope| {
        let rounds =
            || std::iter::from_fn(|| (!is_over.load(Relaxed)).then(collect)).sum::<Result<u64>>();
        let (rounds, report) = (scope.spawn(rounds), measure());
        is_over.store(true, Relaxed);
        let mut report = report?;
        report.add("rounds_of_the_collector", parallel::join(rounds)?);
        Ok(report)
    })
}
