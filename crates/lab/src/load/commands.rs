//! `rushes lab write` and `rushes lab read`: footage on any folder, on any machine.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};

use super::start::Start;
use super::{Manifest, Sequence, Source, Viewer};
use crate::units::show_size;

#[derive(clap::Args)]
pub struct Write {
    /// Where the sequence goes
    folder: PathBuf,
    #[command(flatten)]
    footage: Choice,
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Read {
    /// Where `rushes lab write` put the sequence
    folder: PathBuf,
    #[command(flatten)]
    footage: Choice,
    #[command(flatten)]
    viewer: Viewer,
    #[command(flatten)]
    start: Start,
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
struct Choice {
    #[command(flatten)]
    sequence: Sequence,
    /// Use what `rushes lab footage` made in this folder; a reader needs only its manifest.json
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["seed", "size_bytes", "frames"])]
    footage: Option<PathBuf>,
}

impl Choice {
    fn open(self) -> Result<Box<dyn Source>> {
        Ok(match self.footage {
            Some(folder) => Box::new(Manifest::open(&folder)?),
            None => Box::new(self.sequence.checked()?),
        })
    }
}

pub fn write(Write { folder, footage, json }: Write) -> Result<()> {
    let sequence = footage.open()?;
    let began = Instant::now();
    sequence.copy_to(&folder)?;
    let (bytes, seconds) = (sequence.total_bytes(), began.elapsed().as_secs_f64());
    if json {
        println!("{}", serde_json::json!({ "bytes": bytes, "seconds": seconds }));
    } else {
        println!("Wrote {} in {seconds:.2} s.", show_size(bytes));
    }
    Ok(())
}

pub fn read(Read { folder, footage, viewer, start, json }: Read) -> Result<()> {
    let sequence = footage.open()?;
    let began = start.wait()?;
    let bar = if json { ProgressBar::hidden() } else { byte_bar(sequence.total_bytes())? };
    let viewing = viewer.view_since(began, &*sequence, &folder, |count| bar.inc(count))?;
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
