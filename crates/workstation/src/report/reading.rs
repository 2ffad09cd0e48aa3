//! How far this machine's programs have read into each large file or sequence.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use rushes_drive::NodeId;
use rushes_hub_api::activity::{Coverage, Job, MAX_JOBS, Purpose, Subject};
use rushes_ledger::{FileId, Name};
use rushes_reader::{FileReads, sequence_name};

use crate::{Parts, scopes};

/// Less than this between two updates starts no reading, so that browsing lists no folders.
const MIN_FIRST_BYTES: u64 = 128 << 10;
/// A player with a full buffer, or one that waits for a slow uplink, is quiet for a while.
const ACTIVE_TIME: Duration = Duration::from_secs(8);
/// A program that goes on within this time has not started again.
const MEMORY_TIME: Duration = Duration::from_secs(120);
/// A sequence that is still being rendered is listed again no more often than this.
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(5);

/// By folder and sequence name.
#[derive(Default)]
pub(super) struct Readings(HashMap<(u128, Vec<u8>), Reading>);

struct Reading {
    folder: FileId,
    layout: Layout,
    covered: Coverage,
    listed_at: Instant,
    read_at: Instant,
    pulled_at: Option<Instant>,
}

/// Files laid end to end, in the order of their names.
#[derive(Default)]
struct Layout {
    starts: BTreeMap<Vec<u8>, u64>,
    total_bytes: u64,
}

impl Readings {
    pub async fn update(&mut self, parts: &Parts) {
        let now = Instant::now();
        self.0.retain(|_, reading| now - reading.read_at < MEMORY_TIME);
        let mut groups = HashMap::<_, Vec<FileReads>>::new();
        for reads in parts.readers.take_reads() {
            groups.entry((reads.folder, sequence_name(&reads.name))).or_default().push(reads);
        }
        let bytes = |reads: &[FileReads]| -> u64 {
            reads.iter().flat_map(|it| &it.ranges).map(|range| range.end - range.start).sum()
        };
        let mut groups = Vec::from_iter(groups);
        groups.retain(|(key, reads)| self.0.contains_key(key) || bytes(reads) >= MIN_FIRST_BYTES);
        groups.sort_by_cached_key(|(_, reads)| std::cmp::Reverse(bytes(reads)));

        for (key, reads) in groups.into_iter().take(MAX_JOBS) {
            let node = NodeId(key.0);
            let Some(folder) = parts.local.peek(|drive| drive.file_id(node)) else { continue };
            let reading = self.0.entry(key.clone()).or_insert_with(|| Reading::new(now, folder));
            if reading.needs_listing(now, &reads)
                && let Ok((listed, _)) = scopes::list(parts, node, &|_| {}, Duration::ZERO).await
            {
                let files = listed.iter().map(|stat| {
                    (stat.name.as_bytes().to_vec(), stat.content().map_or(0, |it| it.size()))
                });
                let files = files.filter(|(name, _)| sequence_name(name) == key.1);
                reading.lay_out(now, files.collect(), &reads);
            }
            reading.add(now, reads);
        }
    }

    /// Those that wait for the uplink first.
    pub fn jobs(&self) -> Vec<Job> {
        let active = self.0.iter().filter(|(_, reading)| reading.read_at.elapsed() < ACTIVE_TIME);
        let mut jobs = Vec::from_iter(active.filter_map(|((_, name), it)| it.job(name)));
        jobs.sort_by_key(|job| (!job.is_pulling, std::cmp::Reverse(job.total_bytes)));
        jobs
    }
}

impl Reading {
    fn new(now: Instant, folder: FileId) -> Self {
        let (layout, covered) = Default::default();
        Self { folder, layout, covered, listed_at: now, read_at: now, pulled_at: None }
    }

    fn needs_listing(&self, now: Instant, reads: &[FileReads]) -> bool {
        let is_due = self.layout.starts.len() < 2 || now - self.listed_at >= MIN_LISTING_INTERVAL;
        is_due && reads.iter().any(|reads| !self.layout.starts.contains_key(&reads.name))
    }

    /// Numbered clips look like frames, so the rest count only once a second one has been read.
    fn lay_out(&mut self, now: Instant, mut sizes: BTreeMap<Vec<u8>, u64>, reads: &[FileReads]) {
        let mut names = self.layout.starts.keys().chain(reads.iter().map(|reads| &reads.name));
        if let Some(only) = names.next().filter(|first| names.all(|name| name == *first)) {
            sizes.retain(|name, _| name == only);
        }
        let mut layout = Layout::default();
        let mut by_start = BTreeMap::new();
        for (name, size) in sizes {
            by_start.insert(layout.total_bytes, self.layout.starts.get(&name).copied());
            layout.starts.insert(name, layout.total_bytes);
            layout.total_bytes = layout.total_bytes.saturating_add(size);
        }
        let was_covered = |byte: u64| match by_start.range(..=byte).next_back() {
            Some((start, Some(old_start))) => {
                self.covered.has(old_start.saturating_add(byte - start), self.layout.total_bytes)
            }
            _ => false,
        };
        self.covered = Coverage::of(layout.total_bytes, was_covered);
        (self.layout, self.listed_at) = (layout, now);
    }

    fn add(&mut self, now: Instant, reads: Vec<FileReads>) {
        self.read_at = now;
        for FileReads { name, ranges, was_pulled, .. } in reads {
            self.pulled_at = was_pulled.then_some(now).or(self.pulled_at);
            let Some(start) = self.layout.starts.get(&name) else { continue };
            for range in ranges {
                let bytes = start.saturating_add(range.start)..start.saturating_add(range.end);
                self.covered.add(bytes, self.layout.total_bytes);
            }
        }
    }

    fn job(&self, sequence: &[u8]) -> Option<Job> {
        let (first, _) = self.layout.starts.first_key_value()?;
        let files = Name::new(if self.layout.starts.len() == 1 { first } else { sequence }).ok();
        Some(Job {
            subject: Subject { purpose: Purpose::Reading, scope: self.folder, files },
            total_bytes: self.layout.total_bytes,
            covered: self.covered.clone(),
            is_pulling: self.pulled_at.is_some_and(|at| at.elapsed() < ACTIVE_TIME),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_clip_stands_alone_until_a_second_shows_that_it_is_a_sequence() {
        let now = Instant::now();
        let mut reading = Reading::new(now, FileId::ROOT);
        let mut read = |name: &str, bytes: u64| {
            let ranges = Vec::from_iter(Some(0..bytes));
            let reads = vec![FileReads { folder: 0, name: name.into(), ranges, was_pulled: true }];
            let sizes = (1..=4).map(|n| (format!("a{n}.mov").into(), 4096));
            reading.lay_out(now, sizes.collect(), &reads);
            reading.add(now, reads);
            let Job { subject, total_bytes, covered, .. } = reading.job(b"a#.mov").unwrap();
            (subject.files.unwrap().to_string(), covered.done_bytes(total_bytes), total_bytes)
        };
        assert_eq!(read("a2.mov", 2048), ("a2.mov".into(), 2048, 4096));
        assert_eq!(read("a3.mov", 4096), ("a#.mov".into(), 6144, 16384));
    }
}
