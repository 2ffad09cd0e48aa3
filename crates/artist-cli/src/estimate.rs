//! `rushes estimate`: what a folder would take in the drive, by sealing it as a save would.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use rayon::prelude::*;
use rushes_format::{BlockId, Sealer, StudioSecret};
use rushes_terminal::{print, print_json, print_table, typed};
use serde::Serialize;
use walkdir::WalkDir;

/// A sample takes only the start of a larger file. Any one frame is smaller.
const MAX_SAMPLED_FILE_BYTES: u64 = 512 << 20;

#[derive(clap::Args)]
pub struct Estimate {
    /// A folder or a file, anywhere. It is only read
    path: PathBuf,
    /// An earlier version, which the drive would already hold. Both are then read in full
    #[arg(long, value_name = "PATH")]
    after: Option<PathBuf>,
    /// Read about this much of each format, spread over its files
    #[arg(long, default_value = "2GiB", value_parser = typed::size, value_name = "SIZE")]
    sample: u64,
    /// The link to give times for
    #[arg(long, default_value = "1gbit", value_parser = typed::bits_per_second, value_name = "RATE")]
    uplink: u64,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct Report {
    formats: BTreeMap<String, Tally>,
    total: Tally,
    uplink_bits_per_second: u64,
    unreadable: Vec<String>,
}

#[derive(Default, Serialize)]
struct Tally {
    files: u64,
    plain_bytes: u64,
    /// Less than `plain_bytes` if this is a sample.
    read_bytes: u64,
    stored_bytes: u64,
    plain_seconds: f64,
    stored_seconds: f64,
}

type Files = Vec<(PathBuf, u64)>;

/// The start of a file, and how many of its format's bytes that stands for.
struct Sample<'a> {
    path: &'a Path,
    read_bytes: u64,
    stands_for_bytes: u64,
}

/// Seals files, and counts only the blocks that it has not seen.
struct Scales {
    sealer: Sealer,
    seen: Mutex<HashSet<BlockId>>,
    bar: ProgressBar,
}

impl Estimate {
    pub fn run(self) -> Result<()> {
        ensure!(self.uplink > 0, "--uplink must be more than nothing");
        let mut report = Report { uplink_bits_per_second: self.uplink, ..Report::default() };
        let formats = list(&self.path, &mut report.unreadable)?;
        let earlier = self.after.as_ref().map(|path| list(path, &mut report.unreadable));
        let earlier: Files =
            earlier.transpose()?.unwrap_or_default().into_values().flatten().collect();
        let earlier = choose(&earlier, u64::MAX);
        let budget = if self.after.is_some() { u64::MAX } else { self.sample };
        let samples: Vec<_> = formats.values().map(|files| choose(files, budget)).collect();

        let all_bytes = samples.iter().flatten().chain(&earlier).map(|one| one.read_bytes).sum();
        let style = ProgressStyle::with_template("{bar:40} {bytes} of {total_bytes}, {eta} left")?;
        let scales = Scales {
            sealer: Sealer::new(StudioSecret([0; 32])),
            seen: Mutex::default(),
            bar: ProgressBar::new(all_bytes).with_style(style),
        };
        scales.weigh(&earlier, &mut report.unreadable);
        for ((format, files), samples) in formats.iter().zip(&samples) {
            let stored_bytes = scales.weigh(samples, &mut report.unreadable);
            for tally in [report.formats.entry(format.clone()).or_default(), &mut report.total] {
                tally.files += files.len() as u64;
                tally.plain_bytes += files.iter().map(|(_, size)| size).sum::<u64>();
                tally.read_bytes += samples.iter().map(|one| one.read_bytes).sum::<u64>();
                tally.stored_bytes += stored_bytes;
                tally.plain_seconds = tally.plain_bytes as f64 * 8.0 / self.uplink as f64;
                tally.stored_seconds = tally.stored_bytes as f64 * 8.0 / self.uplink as f64;
            }
        }
        scales.bar.finish_and_clear();
        if self.json { print_json(&report) } else { self.show(&report) }?;
        let count = report.unreadable.len();
        ensure!(
            count == 0,
            "the estimate is incomplete: {count} files or folders could not be read"
        );
        Ok(())
    }

    fn show(&self, report: &Report) -> Result<()> {
        let size = |bytes| ByteSize(bytes).to_string();
        let time = |seconds: f64| match seconds < 60.0 {
            true => format!("{seconds:.1}s"),
            false => humantime::format_duration(Duration::from_secs(seconds as u64)).to_string(),
        };
        let formats = report.formats.iter().map(|(format, tally)| (&**format, tally));
        let rows = formats.chain([("(all)", &report.total)]).map(|(format, tally)| {
            let share = 100.0 * tally.stored_bytes as f64 / tally.plain_bytes.max(1) as f64;
            [
                format.to_owned(),
                tally.files.to_string(),
                size(tally.plain_bytes),
                size(tally.stored_bytes),
                format!("{share:.0}%"),
                time(tally.plain_seconds),
                time(tally.stored_seconds),
            ]
        });
        let stored = if self.after.is_some() { "new" } else { "stored" };
        print_table(&["format", "files", "plain", stored, "share", "plain copy", "rushes"], rows)?;
        print(&format!("Times are for a full link of {} Mbit/s.\n", self.uplink as f64 / 1e6))?;
        let Tally { read_bytes, plain_bytes, .. } = report.total;
        if read_bytes < plain_bytes {
            print(&format!(
                "This is from a sample of {}; --sample reads more.\n",
                size(read_bytes)
            ))?;
        }
        report
            .unreadable
            .iter()
            .for_each(|why| rushes_terminal::complain(&rushes_terminal::inert(why)));
        Ok(())
    }
}

/// Regular files, by extension. Links under `root` are not followed, as in an import.
fn list(root: &Path, unreadable: &mut Vec<String>) -> Result<BTreeMap<String, Files>> {
    let root = root.canonicalize().with_context(|| format!("cannot read {}", root.display()))?;
    let mut formats: BTreeMap<String, Files> = BTreeMap::new();
    let spinner = ProgressBar::new_spinner()
        .with_style(ProgressStyle::with_template("Listing: {human_pos} files")?);
    for entry in spinner.wrap_iter(WalkDir::new(root).sort_by_file_name().into_iter()) {
        match entry.and_then(|entry| Ok((entry.metadata()?, entry.into_path()))) {
            Ok((metadata, path)) if metadata.is_file() => {
                let extension = path.extension().unwrap_or_default().to_string_lossy();
                // A frame number after the last dot is no format.
                let is_named = extension.contains(char::is_alphabetic);
                let format = if is_named { extension.to_lowercase() } else { "(none)".to_owned() };
                formats.entry(format).or_default().push((path, metadata.len()));
            }
            Ok(_) => {}
            Err(error) => unreadable.push(error.to_string()),
        }
    }
    spinner.finish_and_clear();
    Ok(formats)
}

/// Every file if they fit the budget. Otherwise, the files under evenly spaced points of all
/// their bytes, so that a file's chance follows its size.
fn choose(files: &Files, budget_bytes: u64) -> Vec<Sample<'_>> {
    let total: u64 = files.iter().map(|(_, size)| size).sum();
    if total <= budget_bytes {
        let whole = files.iter().map(|(path, size)| (path, *size));
        return whole
            .map(|(path, size)| Sample { path, read_bytes: size, stands_for_bytes: size })
            .collect();
    }
    let cost = |size: u64| size.min(MAX_SAMPLED_FILE_BYTES);
    let weighted: f64 = files.iter().map(|&(_, size)| size as f64 * cost(size) as f64).sum();
    let points = ((budget_bytes as f64 * total as f64 / weighted) as u64).max(1);
    let spacing = (total / points).max(1);
    let points_before = |offset: u64| (offset + spacing / 2) / spacing;
    let (mut samples, mut start) = (Vec::new(), 0);
    for (path, size) in files {
        let hits = points_before(start + size) - points_before(start);
        if hits > 0 {
            let stands_for_bytes =
                (hits as f64 * total as f64 / points_before(total) as f64) as u64;
            samples.push(Sample { path, read_bytes: cost(*size), stands_for_bytes });
        }
        start += size;
    }
    samples
}

impl Scales {
    /// What the bytes that the samples stand for would add to the store. A file that cannot be
    /// read counts at its plain size.
    fn weigh(&self, samples: &[Sample], unreadable: &mut Vec<String>) -> u64 {
        let results: Vec<_> = samples.par_iter().map(|sample| self.new_bytes(sample)).collect();
        let scaled = samples.iter().zip(results).map(|(sample, result)| match result {
            Ok(bytes) if sample.read_bytes == sample.stands_for_bytes => bytes,
            Ok(bytes) => {
                (bytes as f64 * sample.stands_for_bytes as f64 / sample.read_bytes as f64) as u64
            }
            Err(error) => {
                unreadable.push(format!("{}: {error}", sample.path.display()));
                sample.stands_for_bytes
            }
        });
        scaled.sum()
    }

    fn new_bytes(&self, sample: &Sample) -> std::io::Result<u64> {
        let mut bytes = 0;
        let file = Watched { file: File::open(sample.path)?, bar: &self.bar, end: 0.into() };
        rushes_cutter::seal_source(&self.sealer, &file, sample.read_bytes, |block| {
            if self.seen.lock().expect("no thread panics").insert(block.id()) {
                bytes += block.bytes().len() as u64;
            }
        })?;
        Ok(bytes)
    }
}

/// A file that moves the progress bar as it is read through.
struct Watched<'a> {
    file: File,
    bar: &'a ProgressBar,
    end: std::cell::Cell<u64>,
}

impl rushes_cutter::Source for Watched<'_> {
    fn read(&self, range: std::ops::Range<u64>) -> std::io::Result<Vec<u8>> {
        // A look far ahead, at a movie's index, is not progress.
        if range.contains(&self.end.get()) {
            self.bar.inc(range.end - self.end.replace(range.end));
        }
        rushes_cutter::Source::read(&self.file, range)
    }
}
