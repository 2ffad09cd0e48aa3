//! `rushes lab chaos --cut-office`: editors take turns at bins and read each other's desks, while their
//! office loses the hub or the bucket. In every other episode it is also split, and desks restart.
//!
//! `editors` is the load, `faults` strikes, and `checker` judges the [`record`] that both leave.

mod checker;
mod editors;
mod faults;
mod record;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, RwLock};
use rand::{Rng, SeedableRng, rngs::StdRng};

use self::record::{Bin, Ending, Record};
use super::VIOLATIONS_SHOWN;
use super::episode::RECOVERY_PATIENCE;
use crate::bench::Report;
use crate::parallel::{self, retry};
use crate::{Lab, Node};

struct Desk {
    node: Node,
    mount: PathBuf,
    /// Shared by its programs' steps, so that it is killed only between them.
    steps: RwLock<()>,
}

struct Episode<'a> {
    lab: &'a Lab,
    desks: &'a [Desk],
    project: String,
    may_split: bool,
    record: Mutex<Record>,
    is_over: AtomicBool,
}

pub fn run(lab: &Lab, office: &str, seed: u64, [all, each]: [Duration; 2]) -> Result<Report> {
    let desk =
        |node: Node| Ok(Desk { mount: lab.mount(&node.name)?, node, steps: RwLock::new(()) });
    let desks = lab.workstations(office)?.into_iter().map(desk).collect::<Result<Vec<_>>>()?;
    ensure!(desks.len() >= 2, "the first office needs two workstations or more");
    let (began, mut random) = (Instant::now(), StdRng::seed_from_u64(seed));
    let (mut number, mut totals) = (0, BTreeMap::<_, u64>::new());
    while number == 0 || began.elapsed() < all {
        number += 1;
        let (project, may_split) = (format!("turns-{number}"), number % 2 == 0);
        let (record, is_over) = Default::default();
        let episode = Episode { lab, desks: &desks, project, may_split, record, is_over };
        let played = episode.play(each, &mut random);
        let record = episode.record.into_inner();
        fs::write(lab.logs().join("turns.json"), serde_json::to_vec_pretty(&record)?)?;
        played.with_context(|| format!("episode {number}"))?;
        let verdict = checker::judge(&record);
        let broken = &verdict.violations;
        broken.iter().take(VIOLATIONS_SHOWN).for_each(|it| eprintln!("{it}"));
        ensure!(broken.is_empty(), "promises broke {} times: see turns.json", broken.len());
        eprintln!("episode {number} kept every promise: {} turns", record.turns.len());
        verdict.counts.into_iter().for_each(|(name, it)| *totals.entry(name).or_default() += it);
    }
    let mut report = Report::default();
    report.add("seconds", began.elapsed().as_secs());
    report.add("episodes", number);
    totals.iter().for_each(|(name, count)| report.add(name, count));
    report.add("violations", 0);
    Ok(report)
}

impl Episode<'_> {
    fn play(&self, length: Duration, random: &mut StdRng) -> Result<()> {
        self.prepare()?;
        let mut seeded = || StdRng::seed_from_u64(random.random());
        thread::scope(|scope| {
            let mut threads = Vec::new();
            for desk in self.desks {
                let randoms = [seeded(), seeded(), seeded()];
                let programs = [Self::take_turns, Self::save_takes, Self::read_takes];
                for (program, random) in programs.into_iter().zip(randoms) {
                    threads.push(scope.spawn(move || self.repeat(desk, program, random)));
                }
            }
            let (first, second) = (seeded(), seeded());
            threads.push(scope.spawn(|| self.keep_cutting(first)));
            threads.extend(self.may_split.then(|| scope.spawn(|| self.keep_splitting(second))));
            thread::sleep(length);
            self.is_over.store(true, Ordering::Relaxed);
            let have_ended = retry(RECOVERY_PATIENCE, || {
                ensure!(threads.iter().all(|it| it.is_finished()), "a call hangs");
                Ok(())
            });
            // Nothing but the end of its mount frees a program that is stuck inside it.
            if have_ended.is_err() {
                self.lab.kill(&self.lab.state()?.nodes)?;
            }
            have_ended.and(threads.into_iter().try_for_each(parallel::join))
        })?;
        self.drain().context("the studio did not recover")?;
        self.survey()
    }

    fn is_over(&self) -> bool {
        self.is_over.load(Ordering::Relaxed)
    }

    fn path(&self, desk: &Desk, file: &str) -> PathBuf {
        desk.mount.join(&self.project).join(file)
    }

    /// Every desk has read every bin, and knows its colleagues.
    fn prepare(&self) -> Result<()> {
        let (author, bins) = (&self.desks[0], Bin::all());
        fs::create_dir(self.path(author, ""))?;
        bins.iter().try_for_each(|it| fs::write(self.path(author, &it.file()), "new\n"))?;
        self.drain()?;
        for desk in self.desks {
            bins.iter().try_for_each(|it| fs::read(self.path(desk, &it.file())).map(drop))?;
            self.save_take(desk)?;
        }
        self.drain()?;
        self.wait_for_colleagues()
    }

    /// The first pass sends everything, and the second receives what the first sent.
    fn drain(&self) -> Result<()> {
        let sync = |desk: &Desk| {
            retry(RECOVERY_PATIENCE, || self.lab.artist("sync", &desk.mount, &["--timeout=20s"]))
        };
        (0..2).try_for_each(|_| parallel::each(self.desks, sync).map(drop))
    }

    fn wait_for_status(
        &self,
        what: &str,
        is_so: impl Fn(&serde_json::Value) -> bool,
    ) -> Result<()> {
        self.desks.iter().try_for_each(|desk| {
            retry(RECOVERY_PATIENCE, || {
                let status = self.lab.report("status", &desk.mount)?;
                ensure!(is_so(&status), "{} {what}", desk.node.name);
                Ok(())
            })
        })
    }

    fn wait_for_colleagues(&self) -> Result<()> {
        self.wait_for_status("lacks a colleague", |status| {
            // An earlier release knows none.
            status["colleagues"].as_array().is_none_or(|it| it.len() + 1 == self.desks.len())
        })
    }

    /// Records what each bin has come to, and which names have conflicts.
    fn survey(&self) -> Result<()> {
        let desk = &self.desks[0];
        let conflicts = self.lab.report("conflicts", &self.path(desk, ""))?;
        let conflicts = conflicts.as_array().context("conflicts are a list")?;
        let is_at = |name: &str| {
            let path = self.path(desk, name);
            conflicts.iter().any(|it| it["path"].as_str() == path.to_str())
        };
        for bin in Bin::all() {
            let (file, lock) = (bin.file(), bin.lock_name());
            let history = self.lab.report("history", &self.path(desk, &file))?;
            let kept =
                history.as_array().into_iter().flatten().filter_map(|it| it["file"].as_str());
            let ending = Ending {
                bin,
                current: editors::read_lines(&self.path(desk, &file))?,
                kept: kept.map(|it| editors::read_lines(it.as_ref())).collect::<Result<_, _>>()?,
                has_conflict: is_at(&file),
                is_lock_left: is_at(&lock) || self.path(desk, &lock).exists(),
            };
            self.record.lock().endings.push(ending);
        }
        Ok(())
    }
}
