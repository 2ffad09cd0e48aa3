//! The people who keep working: in each office, players of its own footage, a saver of small files
//! and renders, and a viewer of the next office's renders, which are cold and often unarchived.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::story::{Story, Wait};
use crate::bench::Report;
use crate::load::{Content, SaveStyle, Sequence};
use crate::units::{KIB, MIB};
use crate::{Lab, Node, parallel};

const SAVER: usize = 0;
const VIEWER: usize = 1;
const PLAYERS: std::ops::Range<usize> = 2..5;
pub const WORKING_MACHINES: usize = PLAYERS.end;

const FRAME_BYTES: u64 = 4 * MIB;
const FRAME_INTERVAL: Duration = Duration::from_millis(125);
/// One frame in this many is followed by a jump to another part of the footage.
const FRAMES_PER_SEEK: u32 = 12;

const SAVE_INTERVAL: Duration = Duration::from_millis(500);
const SMALL_SAVE_BYTES: u64 = 100 * KIB;
const RENDER_BYTES: u64 = 12 * MIB;
const SAVES_PER_RENDER: u64 = 40;

const MAX_FAILURES_SHOWN: usize = 10;

/// About what one office saves in this time.
pub fn saved_bytes(duration: Duration) -> u64 {
    duration.div_duration_f64(SAVE_INTERVAL) as u64
        * (SMALL_SAVE_BYTES + RENDER_BYTES / SAVES_PER_RENDER)
}

pub struct Crew<'a> {
    lab: &'a Lab,
    offices: Vec<Office>,
    tally: Mutex<Tally>,
    lan_first_commits_before: u64,
}

struct Office {
    project: String,
    names: Vec<String>,
    mounts: Vec<PathBuf>,
    footage: Sequence,
    /// Numbers of the saves that have returned.
    saved: Mutex<Vec<u64>>,
}

#[derive(Default)]
struct Tally {
    warm_reads: Vec<Wait>,
    cold_reads: Vec<Wait>,
    cold_bytes: u64,
    failures: Vec<String>,
}

impl Office {
    /// Where a save is on `mount`, and what it holds.
    fn save(&self, mount: &Path, number: u64) -> (PathBuf, Content, u64) {
        let is_render = number.is_multiple_of(SAVES_PER_RENDER);
        // Not numbered like frames, or reading one would fetch the next ahead of time.
        let name = format!("{}/{number:x}-take.bin", if is_render { "renders" } else { "notes" });
        let size_bytes = if is_render { RENDER_BYTES } else { SMALL_SAVE_BYTES };
        (
            mount.join(&self.project).join(name),
            Content::new(!self.footage.seed).part(number),
            size_bytes,
        )
    }

    fn footage_folder(&self, machine: usize) -> PathBuf {
        self.mounts[machine].join(&self.project).join("footage")
    }
}

impl<'a> Crew<'a> {
    pub fn prepare(
        lab: &'a Lab,
        offices: &[Vec<Node>],
        working_set_bytes: u64,
        seed: u64,
    ) -> Result<Self> {
        let numbered: Vec<_> = (0..).zip(offices).collect();
        let offices = parallel::at_once(&numbered, |&(number, nodes)| {
            let office = Office {
                project: format!("show-{number}"),
                names: nodes[..WORKING_MACHINES].iter().map(|node| node.name.clone()).collect(),
                mounts: nodes[..WORKING_MACHINES]
                    .iter()
                    .map(|node| lab.mount(&node.name))
                    .collect::<Result<_>>()?,
                footage: Sequence::of_frames(
                    Content::new(seed).part(number).number(),
                    working_set_bytes,
                    FRAME_BYTES,
                ),
                saved: Mutex::default(),
            };
            office.footage.write(&office.footage_folder(SAVER))?;
            for folder in ["renders", "notes"] {
                fs::create_dir(office.mounts[SAVER].join(&office.project).join(folder))?;
            }
            lab.artist("sync", &office.mounts[SAVER], &["--archived"])?;
            Ok(office)
        })?;
        let mounts: Vec<_> = offices.iter().flat_map(|office| &office.mounts).collect();
        parallel::each(&mounts, |mount| lab.artist("sync", mount, &[]))?;
        let crew = Self { lab, offices, tally: Mutex::default(), lan_first_commits_before: 0 };
        Ok(Self { lan_first_commits_before: crew.lan_first_commits()?, ..crew })
    }

    pub fn start<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        is_over: &'scope AtomicBool,
    ) {
        let repeat =
            |interval: Duration, mut step: Box<dyn FnMut() -> Result<()> + Send + 'scope>| {
                scope.spawn(move || {
                    while !is_over.load(Ordering::Relaxed) {
                        let began = Instant::now();
                        if let Err(error) = step() {
                            self.tally.lock().failures.push(format!("{error:#}"));
                        }
                        thread::sleep(interval.saturating_sub(began.elapsed()));
                    }
                });
            };
        for (office, next) in self.with_next_office() {
            repeat(SAVE_INTERVAL, Box::new(self.saver(office)));
            repeat(SAVE_INTERVAL, Box::new(self.viewer(office, next)));
            PLAYERS
                .for_each(|machine| repeat(FRAME_INTERVAL, Box::new(self.player(office, machine))));
        }
    }

    pub fn cold_bytes(&self) -> u64 {
        self.tally.lock().cold_bytes
    }

    /// Reads every save back in another office, and adds the figures.
    pub fn finish(self, report: &mut Report, story: &Story) -> Result<()> {
        parallel::at_once(&self.offices, |office| {
            self.lab.artist("sync", &office.mounts[SAVER], &["--archived"])
        })?;
        let (mut saves, mut lost) = (0, Vec::new());
        for (office, next) in self.with_next_office() {
            self.lab.artist("sync", &office.mounts[VIEWER], &[])?;
            for &number in next.saved.lock().iter() {
                let (path, content, size_bytes) = next.save(&office.mounts[VIEWER], number);
                saves += 1;
                lost.extend(
                    read(&office.names[VIEWER], &path, content, size_bytes)
                        .err()
                        .map(|error| format!("a lost save: {error:#}")),
                );
            }
        }
        let tally = self.tally.lock();
        story.add_waits(report, "read_in_office", tally.warm_reads.clone());
        story.add_waits(report, "cold_read", tally.cold_reads.clone());
        report.add("failed_or_wrong_calls", tally.failures.len());
        report.add("saves", saves);
        let renders = |office: &Office| {
            office.saved.lock().iter().filter(|n| n.is_multiple_of(SAVES_PER_RENDER)).count()
        };
        report.add("renders", self.offices.iter().map(renders).sum::<usize>());
        report.add("lan_first_commits", self.lan_first_commits()? - self.lan_first_commits_before);
        report.add("lost_saves", lost.len());
        lost.iter()
            .chain(&tally.failures)
            .take(MAX_FAILURES_SHOWN)
            .for_each(|reason| report.fail(reason));
        Ok(())
    }

    fn lan_first_commits(&self) -> Result<u64> {
        let savers = self.offices.iter().map(|office| &office.names[SAVER]);
        savers.map(|name| Ok(self.lab.metric(name, "rushes_lan_first_commits_total")? as u64)).sum()
    }

    fn saver(&self, office: &Office) -> impl FnMut() -> Result<()> {
        let mut number = 0;
        move || {
            number += 1;
            let (path, content, size_bytes) = office.save(&office.mounts[SAVER], number);
            let saved = SaveStyle::Truncate.save(&path, &content.bytes(size_bytes as usize));
            saved.with_context(|| format!("saving {}", path.display()))?;
            office.saved.lock().push(number);
            Ok(())
        }
    }

    fn viewer(&self, office: &Office, author: &Office) -> impl FnMut() -> Result<()> {
        let mut number = SAVES_PER_RENDER;
        move || {
            let (path, content, size_bytes) = author.save(&office.mounts[VIEWER], number);
            if path.try_exists()? {
                number += SAVES_PER_RENDER;
                let waits = read(&office.names[VIEWER], &path, content, size_bytes)?;
                let mut tally = self.tally.lock();
                tally.cold_bytes += size_bytes;
                tally.cold_reads.extend(waits);
            }
            Ok(())
        }
    }

    fn player(&self, office: &Office, machine: usize) -> impl FnMut() -> Result<()> {
        let mut random = StdRng::seed_from_u64(office.footage.seed ^ machine as u64);
        let (folder, mut index) = (office.footage_folder(machine), 0);
        move || {
            let frames = office.footage.frames;
            index = if random.random_ratio(1, FRAMES_PER_SEEK) {
                random.random_range(0..frames)
            } else {
                (index + 1) % frames
            };
            let frame = office.footage.frame(&folder, index);
            let waits = read(&office.names[machine], &frame.path, frame.content, frame.size_bytes)?;
            self.tally.lock().warm_reads.extend(waits);
            Ok(())
        }
    }

    fn with_next_office(&self) -> impl Iterator<Item = (&Office, &Office)> {
        self.offices.iter().zip(self.offices.iter().cycle().skip(1))
    }
}

/// Reads and checks a whole file. Returns each read's wait; the first includes the `open`.
fn read(machine: &str, path: &Path, content: Content, size_bytes: u64) -> Result<Vec<Wait>> {
    let attempt = || {
        let mut began = Instant::now();
        let (file, mut buffer, mut waits) = (File::open(path)?, vec![0; MIB as usize], Vec::new());
        ensure!(file.metadata()?.len() == size_bytes, "its size is wrong");
        for offset in (0..size_bytes).step_by(buffer.len()) {
            let buffer = &mut buffer[..(size_bytes - offset).min(MIB) as usize];
            file.read_exact_at(buffer, offset)?;
            waits.push(Wait::ending_now(began.elapsed(), machine, None));
            ensure!(
                content.first_difference(offset, buffer).is_none(),
                "wrong bytes after {offset}"
            );
            began = Instant::now();
        }
        // Or the kernel would serve the next play, and the office would not be measured.
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(waits)
    };
    attempt().with_context(|| format!("reading {}", path.display()))
}
