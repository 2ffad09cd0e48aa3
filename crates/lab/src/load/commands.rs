//! `rushes lab write` and `rushes lab read`: seeded footage on any folder, on any machine.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use jiff::Timestamp;

use super::{Sequence, Viewer};
use crate::units::show_size;

#[derive(clap::Args)]
pub struct Write {
    /// Where the sequence goes
    folder: PathBuf,
    #[command(flatten)]
    sequence: Sequence,
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Read {
    /// Where `rushes lab write` put the sequence
    folder: PathBuf,
    #[command(flatten)]
    sequence: Sequence,
    #[command(flatten)]
    viewer: Viewer,
    /// Wait for this moment and count from it: Unix seconds, or as 2027-01-04T09:00:00Z
    #[arg(long, value_parser = parse_moment, value_name = "TIME")]
    start_at: Option<Timestamp>,
    #[arg(long)]
    json: bool,
}

fn parse_moment(text: &str) -> Result<Timestamp, jiff::Error> {
    match text.parse::<f64>() {
        Ok(seconds) => Timestamp::from_microsecond((seconds * 1e6) as i64),
        Err(_) => text.parse(),
    }
}

pub fn write(Write { folder, sequence, json }: Write) -> Result<()> {
    let began = Instant::now();
    sequence.write(&folder)?;
    let (bytes, seconds) = (sequence.size_bytes, began.elapsed().as_secs_f64());
    if json {
        println!("{}", serde_json::json!({ "bytes": bytes, "seconds": seconds }));
    } else {
        println!("Wrote {} in {seconds:.2} s.", show_size(bytes));
    }
    Ok(())
}

pub fn read(Read { folder, sequence, viewer, start_at, json }: Read) -> Result<()> {
    let mut began = Instant::now();
    if let Some(moment) = start_at {
        // A reader that starts late is charged for it, or a crowd could seem faster than it was.
        let ahead = Timestamp::now().duration_until(moment);
        thread::sleep(Duration::try_from(ahead).unwrap_or_default());
        began = match ahead.is_negative() {
            true => began.checked_sub(ahead.unsigned_abs()).context("--start-at is long past")?,
            false => began + ahead.unsigned_abs(),
        };
    }
    let bar = if json { ProgressBar::hidden() } else { byte_bar(sequence.size_bytes)? };
    let viewing = viewer.view_since(began, &sequence, &folder, |count| bar.inc(count))?;
    bar.finish_and_clear();
    if json {
        println!("{}", serde_json::to_string(&viewing)?);
    } else {
        println!(
            "Read and checked {} in {:.2} s. First byte after {:.0} ms, longest gap {:.0} ms, {} late frames.",
            show_size(viewing.bytes),
            viewing.seconds,
            viewing.first_byte_seconds * 1e3,
            viewing.longest_gap_seconds * 1e3,
            viewing.late_frames,
        );
    }
    Ok(())
}

pub fn byte_bar(total_bytes: u64) -> Result<ProgressBar> {
    let template = "{prefix:>10} {bar:40} {bytes:>11} {bytes_per_sec:>13} {msg}";
    Ok(ProgressBar::new(total_bytes).with_style(ProgressStyle::with_template(template)?))
}
