//! Someone in the room who opens small files and scrubs another movie while the crowd reads.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rand::seq::SliceRandom;
use rand::{Rng, rngs::StdRng};

use crate::bench::footage::Footage;
use crate::bench::{Report, Samples};
use crate::load::Sequence;
use crate::units::{KIB, MIB};
use crate::{Lab, Node};

const SMALL_FILE_BYTES: u64 = 100_000;
const SMALL_FILES: u64 = 120;
/// Each seek moves a whole block, so they are rarer, to take little from the crowd.
const SMALL_FILES_PER_SEEK: usize = 6;
const SEEKS: u64 = SMALL_FILES / SMALL_FILES_PER_SEEK as u64;
const SEEK_SPACING_BYTES: u64 = 8 * MIB;
const SEEK_BYTES: u64 = 4 * KIB;

pub const DATA_BYTES: u64 = SMALL_FILES * SMALL_FILE_BYTES + SEEKS * SEEK_SPACING_BYTES;

pub struct Bystander {
    small_files: Footage,
    movie: Footage,
    /// Shuffled, so that reading ahead cannot warm the next one.
    file_order: Vec<u64>,
    seek_order: Vec<u64>,
}

impl Bystander {
    pub fn prepare(lab: &Lab, project: &str, random: &mut StdRng) -> Result<Bystander> {
        let size_bytes = SMALL_FILES * SMALL_FILE_BYTES;
        let small_files = Sequence { seed: random.random(), size_bytes, frames: SMALL_FILES };
        let movie = Sequence::movie(random.random(), SEEKS * SEEK_SPACING_BYTES);
        let mut shuffled = |count: u64| {
            let mut order: Vec<u64> = (0..count).collect();
            order.shuffle(random);
            order
        };
        Ok(Bystander {
            small_files: Footage::publish(lab, &format!("{project}-notes"), small_files)?,
            movie: Footage::publish(lab, &format!("{project}-other"), movie)?,
            file_order: shuffled(SMALL_FILES),
            seek_order: shuffled(SEEKS),
        })
    }

    /// Spreads its reads over `span`, and stops early once the crowd is `done`.
    pub fn work(&self, node: &Node, span: Duration, done: &AtomicBool) -> Result<Report> {
        let movie = self.movie.sequence.frame(&self.movie.folder(node), 0);
        let (mut files, mut seeks) = (Samples::default(), Samples::default());
        let mut seek_order = self.seek_order.iter();
        for (step, &index) in self.file_order.iter().enumerate() {
            thread::sleep(span / SMALL_FILES as u32);
            if done.load(Ordering::Relaxed) {
                break;
            }
            let file = self.small_files.sequence.frame(&self.small_files.folder(node), index);
            files.push(file.sample(0, file.size_bytes)?);
            if let Some(place) =
                (step % SMALL_FILES_PER_SEEK == 0).then(|| seek_order.next()).flatten()
            {
                seeks.push(
                    movie
                        .sample(place * SEEK_SPACING_BYTES + SEEK_SPACING_BYTES / 2, SEEK_BYTES)?,
                );
            }
        }
        let mut report = Report::default();
        report.add("bystander_reads", files.count() + seeks.count());
        report.add_latencies("bystander_small_file", &files);
        report.add_latencies("bystander_seek", &seeks);
        Ok(report)
    }
}
