//! How far this machine's programs have read into each large file or sequence.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::{Duration, Instant};

use rushes_drive::{Content, NodeId, Stat};
use rushes_hub_api::activity::{Coverage, Job, MAX_JOBS, Purpose, Subject};
use rushes_ledger::{FileId, Name};
use rushes_reader::{FileReads, sequence_name};

use crate::{Parts, scopes};

/// Less than this between two updates is browsing, and starts no reading.
const MIN_FIRST_BYTES: u64 = 128 << 10;
/// A player with a full buffer, or one that waits for a slow uplink, is quiet for a while.
const ACTIVE_TIME: Duration = Duration::from_secs(8);
/// A program that goes on within this time has not started again.
const MEMORY_TIME: Duration = Duration::from_secs(120);
/// A sequence that is still being rendered is listed again no more often than this.
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(5);
/// Programs wait for the drive during a listing, so watching takes only a small share of its time.
const REST_PER_LISTING_TIME: u32 = 20;
/// Further ones push out those that were read longest ago.
const MAX_READINGS: usize = 4 * MAX_JOBS;

#[derive(Default)]
pub(super) struct Readings {
    /// By folder and sequence name.
    all: HashMap<(u128, Vec<u8>), Reading>,
    next_listing: Option<Instant>,
}

struct Reading {
    folder: FileId,
    layout: Layout,
    covered: Coverage,
    listed_at: Instant,
    read_at: Instant,
    pulled_at: Option<Instant>,
    /// As it was last heard of.
    is_waiting: bool,
}

/// Files laid end to end, in the order of their names.
#[derive(Default)]
struct Layout {
    first_name: Vec<u8>,
    /// Each name's digest, and where its file starts. A reel has 100,000. By digest, once it is whole.
    starts: Vec<(u64, u64)>,
    total_bytes: u64,
}

impl Layout {
    fn push(&mut self, name: &[u8], size: u64) {
        if self.starts.is_empty() {
            self.first_name = name.into();
        }
        self.starts.push((digest(name), self.total_bytes));
        self.total_bytes = self.total_bytes.saturating_add(size);
    }

    fn start_of(&self, digest: u64) -> Option<u64> {
        self.starts.binary_search_by_key(&digest, |it| it.0).ok().map(|at| self.starts[at].1)
    }
}

fn digest(name: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(name)
}

impl Readings {
    pub async fn update(&mut self, parts: &Parts) {
        let now = Instant::now();
        self.all.retain(|_, reading| now - reading.read_at < MEMORY_TIME);
        let mut groups = HashMap::<_, Vec<FileReads>>::new();
        for reads in parts.readers.take_reads() {
            groups.entry((reads.folder, sequence_name(&reads.name))).or_default().push(reads);
        }
        let bytes = |reads: &[FileReads]| -> u64 {
            reads.iter().flat_map(|it| &it.ranges).map(|range| range.end - range.start).sum()
        };
        let mut groups = Vec::from_iter(groups);
        groups.retain(|(key, reads)| {
            self.all.contains_key(key) || bytes(reads) >= MIN_FIRST_BYTES || is_waiting(reads)
        });
        groups.sort_by_cached_key(|(_, reads)| std::cmp::Reverse(bytes(reads)));

        for (key, reads) in groups.into_iter().take(MAX_JOBS) {
            let node = NodeId(key.0);
            let Some(folder) = parts.local.peek(|drive| drive.file_id(node)) else { continue };
            let first = || Reading::of_one_file(now, folder, &reads[0]);
            let reading = self.all.entry(key.clone()).or_insert_with(first);
            let mut layout = Layout::default();
            let lay = |it: Stat| {
                if sequence_name(it.name.as_bytes()) == key.1 {
                    layout.push(it.name.as_bytes(), it.content().map_or(0, Content::size));
                }
            };
            if reading.needs_listing(now, &reads)
                && self.next_listing <= Some(now)
                && let Ok(asked_hub) = scopes::visit(parts, node, lay).await
            {
                reading.lay_out(now, layout);
                let busy = asked_hub.unwrap_or_else(Instant::now) - now;
                self.next_listing = Some(now + busy * REST_PER_LISTING_TIME);
            }
            reading.add(now, reads);
        }
        while self.all.len() > MAX_READINGS
            && let Some(oldest) =
                self.all.iter().min_by_key(|(_, it)| it.read_at).map(|(key, _)| key.clone())
        {
            self.all.remove(&oldest);
        }
    }

    /// Those that wait for the uplink first.
    pub fn jobs(&self) -> Vec<Job> {
        let active = self.all.iter().filter(|(_, reading)| reading.read_at.elapsed() < ACTIVE_TIME);
        let mut jobs = Vec::from_iter(active.filter_map(|((_, name), it)| it.job(name)));
        jobs.sort_by_key(|job| (!job.is_pulling, std::cmp::Reverse(job.total_bytes)));
        jobs
    }
}

fn is_waiting(reads: &[FileReads]) -> bool {
    reads.iter().any(|it| it.is_waiting)
}

impl Reading {
    /// Numbered clips look like frames, so the rest count only once a second one has been read.
    fn of_one_file(now: Instant, folder: FileId, file: &FileReads) -> Self {
        let mut layout = Layout::default();
        layout.push(&file.name, file.size);
        Self {
            folder,
            layout,
            covered: Coverage::default(),
            listed_at: now,
            read_at: now,
            pulled_at: None,
            is_waiting: false,
        }
    }

    fn needs_listing(&self, now: Instant, reads: &[FileReads]) -> bool {
        let is_due = self.layout.starts.len() < 2 || now - self.listed_at >= MIN_LISTING_INTERVAL;
        is_due && reads.iter().any(|reads| self.layout.start_of(digest(&reads.name)).is_none())
    }

    /// Keeps what was covered of each file.
    fn lay_out(&mut self, now: Instant, mut layout: Layout) {
        let was_covered = |byte: u64| {
            let begun = &layout.starts[..layout.starts.partition_point(|it| it.1 <= byte)];
            let old_byte = begun.last().and_then(|&(digest, start)| {
                Some(self.layout.start_of(digest)?.saturating_add(byte - start))
            });
            old_byte.is_some_and(|it| self.covered.has(it, self.layout.total_bytes))
        };
        self.covered = Coverage::of(layout.total_bytes, was_covered);
        layout.starts.sort_unstable();
        (self.layout, self.listed_at) = (layout, now);
    }

    fn add(&mut self, now: Instant, reads: Vec<FileReads>) {
        (self.read_at, self.is_waiting) = (now, is_waiting(&reads));
        for FileReads { name, ranges, was_pulled, .. } in reads {
            self.pulled_at = was_pulled.then_some(now).or(self.pulled_at);
            let Some(start) = self.layout.start_of(digest(&name)) else { continue };
            for range in ranges {
                let bytes = start.saturating_add(range.start)..start.saturating_add(range.end);
                self.covered.add(bytes, self.layout.total_bytes);
            }
        }
    }

    fn job(&self, sequence: &[u8]) -> Option<Job> {
        let first = self.layout.starts.first().map(|_| &self.layout.first_name)?;
        let files = Name::new(if self.layout.starts.len() == 1 { first } else { sequence }).ok();
        Some(Job {
            subject: Subject { purpose: Purpose::Reading, scope: self.folder, files },
            total_bytes: self.layout.total_bytes,
            covered: self.covered.clone(),
            is_pulling: self.pulled_at.is_some_and(|at| at.elapsed() < ACTIVE_TIME),
            is_waiting: self.is_waiting,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_clip_stands_alone_until_a_second_shows_that_it_is_a_sequence() {
        let now = Instant::now();
        let reads_of = |name: &str, bytes: u64| {
            let ranges = Vec::from_iter(Some(0..bytes));
            FileReads {
                folder: 0,
                name: name.into(),
                size: 4096,
                ranges,
                was_pulled: true,
                is_waiting: false,
            }
        };
        let mut reading = Reading::of_one_file(now, FileId::ROOT, &reads_of("a2.mov", 0));
        let mut read = |name: &str, bytes: u64| {
            let reads = vec![reads_of(name, bytes)];
            if reading.needs_listing(now, &reads) {
                let mut layout = Layout::default();
                (1..=4).for_each(|n| layout.push(format!("a{n}.mov").as_bytes(), 4096));
                reading.lay_out(now, layout);
            }
            reading.add(now, reads);
            let Job { subject, total_bytes, covered, .. } = reading.job(b"a#.mov").unwrap();
            (subject.files.unwrap().to_string(), covered.done_bytes(total_bytes), total_bytes)
        };
        assert_eq!(read("a2.mov", 2048), ("a2.mov".into(), 2048, 4096));
        assert_eq!(read("a3.mov", 4096), ("a#.mov".into(), 6144, 16384));
    }
}
