//! One episode: a fresh project, load and faults together, a recovery, and a reading of the result.

use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Child;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;

use super::aftermath::{self, Histories};
use super::audit::{Audit, Verdict};
use super::bucket::Bucket;
use super::dailies::Dailies;
use super::plays_on::{Machine, plays_on};
use super::purges;
use super::saboteur::{self, Fault};
use super::screening::{Reel, Viewer};
use super::timeline::{Reading, Timeline, What, now};
use super::years::Years;
use crate::parallel::{self, retry};
use crate::{Lab, Node, Role};

/// Once every fault is undone, the studio has this long to finish what it was doing.
pub const RECOVERY_PATIENCE: Duration = Duration::from_secs(120);
/// Longer than recovery's, so that a step that can say why it gave up does so first.
const STEP_PATIENCE: Duration = Duration::from_secs(180);

struct Desk {
    name: String,
    recorder: Mutex<Option<Child>>,
}

/// An item of the audit's `losses.json`.
#[derive(Serialize)]
struct DiskLoss {
    machine: String,
    disk: usize,
    kept_s: f64,
    lost_s: f64,
}

pub struct Episode<'a> {
    pub lab: &'a Lab,
    pub project: String,
    pub length: Duration,
    pub reel: &'a Reel,
    pub dailies: Dailies,
    /// `None` if the bucket is a folder.
    pub bucket: Option<&'a Bucket>,
    /// It takes the place of the recorders, whose checks go by one true clock.
    pub years: Option<&'a Years>,
    pub timeline: Timeline,
    /// Faults that struck while some workstation protected a block that the store lacked.
    pub faults_while_unarchived: AtomicU32,
    pub descriptors_ran_out: AtomicU32,
    pub over: AtomicBool,
    audit: &'a Audit,
    seed: u64,
    desks: Vec<Desk>,
    losses: Mutex<Vec<DiskLoss>>,
}

impl<'a> Episode<'a> {
    pub fn new(
        lab: &'a Lab,
        audit: &'a Audit,
        bucket: Option<&'a Bucket>,
        reel: &'a Reel,
        number: u64,
        length: Duration,
        random: &mut StdRng,
    ) -> Result<Self> {
        let desk = |name: &String| Desk { name: name.clone(), recorder: Mutex::default() };
        Ok(Episode {
            desks: lab.state()?.with_role(Role::Workstation).map(|node| desk(&node.name)).collect(),
            lab,
            project: format!("chaos-{number}"),
            length,
            reel,
            dailies: Dailies::plan(lab, format!("dailies-{number}").into(), random)?,
            bucket,
            years: None,
            descriptors_ran_out: AtomicU32::default(),
            timeline: Timeline::default(),
            faults_while_unarchived: AtomicU32::default(),
            over: AtomicBool::default(),
            audit,
            seed: random.random(),
            losses: Mutex::default(),
        })
    }

    /// Returns the verdict, and what the project must hold from now on.
    pub fn run(&self, faults: &[Fault], random: &mut StdRng) -> Result<(Verdict, Histories)> {
        self.unless_it_hangs(|| self.create_project(random)).context("creating the project")?;
        let worked = self.work_under(faults);
        self.write("timeline.json", &self.timeline.events())?;
        self.write("losses.json", &*self.losses.lock())?;
        let purged = worked?;
        self.check_nodes()?;
        self.unless_it_hangs(|| self.drain()).context("the studio did not recover")?;
        let mut verdict = Verdict::default();
        if self.years.is_none() {
            self.unless_it_hangs(|| self.survey(random)).context("reading the result")?;
            verdict = self.audit.judge()?;
        }
        let mount = self.lab.mount(&self.any_desk(random)?.name)?;
        if let Some(years) = self.years {
            verdict.counts = self.unless_it_hangs(|| years.check(self, &mount))?;
        }
        let saved_again = self.unless_it_hangs(|| purges::check(self.lab, &mount))?;
        verdict.counts.extend([
            ("purges".into(), purged),
            ("reads_of_takes_saved_again".into(), saved_again),
        ]);
        let events = [self.timeline.events(), verdict.failed_reads.clone()].concat();
        let machine = |Node { name, role, office, .. }| Machine { name, role, office };
        let machines = Vec::from_iter(self.lab.state()?.nodes.into_iter().map(machine));
        verdict.violations.extend(plays_on(&machines, &events));
        for event in &events {
            let name = match &event.what {
                What::PlayedOut => "streams_played_out",
                What::ReadWarmed => "warmed_takes_read",
                What::FailedRead { reading: Reading::Stream { .. }, .. } => "excused_in_streams",
                What::FailedRead { reading: Reading::Warmed { .. }, .. } => {
                    "excused_in_warmed_takes"
                }
                What::FailedRead { .. } => "excused_in_other_reads",
                What::Fault(_) => continue,
            };
            *verdict.counts.entry(name.to_owned()).or_default() += 1;
        }
        self.unless_it_hangs(|| self.dailies.unpin(self.lab))?;

        // The survey resolves conflicts, and moves files.
        self.unless_it_hangs(|| self.drain()).context("after the survey")?;
        let histories = self.histories(&self.project, random)?;
        let compare = |desk: &Desk| {
            let shown = aftermath::contents(&self.project_on(desk)?)?;
            Ok(aftermath::disagreements(&histories, &desk.name, &shown))
        };
        let disagreements = self.unless_it_hangs(|| parallel::each(&self.desks, compare))?;
        verdict.violations.extend(disagreements.concat());
        Ok((verdict, histories))
    }

    /// Reads every version of every file in a project, on a workstation chosen at random.
    pub fn histories(&self, project: &str, random: &mut StdRng) -> Result<Histories> {
        let folder = self.lab.mount(&self.any_desk(random)?.name)?.join(project);
        self.unless_it_hangs(|| aftermath::histories(self.lab, &folder))
            .with_context(|| format!("rereading {project}"))
    }

    /// Runs `lose`, after which a node's disk holds what it held at `kept_s`. A workstation's
    /// recorder starts again, because the drive's memory of what it read went with the disk.
    pub fn lose_disk(&self, node: &str, kept_s: f64, lose: impl Fn() -> Result<()>) -> Result<()> {
        let lost_s = now();
        lose()?;
        self.without_recorder(node, || {
            let loss = DiskLoss { machine: node.into(), disk: self.disk_of(node), kept_s, lost_s };
            self.losses.lock().push(loss);
            Ok(())
        })
    }

    /// Kills the node's recorder, if it has one, and starts another after `step`.
    pub fn without_recorder<T>(&self, node: &str, step: impl FnOnce() -> Result<T>) -> Result<T> {
        let Some(desk) = self.desks.iter().find(|desk| desk.name == node) else { return step() };
        if let Some(mut recorder) = desk.recorder.lock().take() {
            ensure!(recorder.try_wait()?.is_none(), "the recorder failed: see {node}-recorder.log");
            recorder.kill()?;
            retry(RECOVERY_PATIENCE, || recorder.try_wait()?.context("a call hangs"))?;
        }
        let result = step()?;
        self.start_recorder(desk)?;
        Ok(result)
    }

    fn any_desk(&self, random: &mut StdRng) -> Result<&Desk> {
        self.desks.choose(random).context("chaos needs workstations")
    }

    fn project_on(&self, desk: &Desk) -> Result<PathBuf> {
        Ok(self.lab.mount(&desk.name)?.join(&self.project))
    }

    pub fn disk_of(&self, node: &str) -> usize {
        self.losses.lock().iter().filter(|loss| loss.machine == node).count()
    }

    /// What each of the audit's scripts for one workstation takes.
    fn arguments_on(&self, desk: &Desk) -> Result<[PathBuf; 5]> {
        Ok([
            self.project_on(desk)?,
            self.audit.records(),
            desk.name.clone().into(),
            format!("--disk={}", self.disk_of(&desk.name)).into(),
            format!("--seed={}", self.seed).into(),
        ])
    }

    fn write(&self, name: &str, value: &impl Serialize) -> Result<()> {
        Ok(fs::write(self.audit.records().join(name), serde_json::to_vec_pretty(value)?)?)
    }

    /// For a step that runs while every node is up.
    fn unless_it_hangs<T: Send>(&self, step: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        thread::scope(|scope| {
            let worker = scope.spawn(step);
            self.free_programs_unless(retry(STEP_PATIENCE, || {
                ensure!(worker.is_finished(), "a call hangs");
                Ok(())
            }))?;
            parallel::join(worker)
        })
    }

    /// Nothing but the end of its mount frees a program that is stuck inside it.
    fn free_programs_unless(&self, finished: Result<()>) -> Result<()> {
        if finished.is_err() {
            self.lab.kill(&self.lab.state()?.nodes)?;
        }
        finished
    }

    fn create_project(&self, random: &mut StdRng) -> Result<()> {
        let (author, records) = (self.any_desk(random)?, self.audit.records());
        if records.exists() {
            fs::remove_dir_all(&records)?;
        }
        fs::create_dir(&records)?;
        self.audit.run("prepare.py", &[self.project_on(author)?])?;
        if let Some(years) = self.years {
            years.prepare(self.lab, &self.lab.mount(&author.name)?)?;
        }
        self.dailies.write_and_warm(self.lab, &author.name)?;
        self.drain()
    }

    fn start_recorder(&self, desk: &Desk) -> Result<()> {
        if self.years.is_some() {
            return Ok(());
        }
        let (node, log) = (self.lab.node(&desk.name)?, format!("{}-recorder", desk.name));
        let mut command = self.audit.command("recorder.py")?;
        let recorder = self.lab.spawn_on(&node, command.args(self.arguments_on(desk)?), &log)?;
        *desk.recorder.lock() = Some(recorder);
        Ok(())
    }

    /// Returns how many projects were purged meanwhile.
    fn work_under(&self, faults: &[Fault]) -> Result<u64> {
        let viewers = self.desks.iter().map(|desk| Viewer::new(self, &desk.name));
        let viewers: Vec<Viewer> = viewers.collect::<Result<_>>()?;
        self.desks.iter().try_for_each(|desk| self.start_recorder(desk))?;
        let began = Instant::now();
        thread::scope(|scope| {
            let viewers = viewers.into_iter().map(|viewer| scope.spawn(|| viewer.watch()));
            let reviewers = self.desks.iter().zip(0..).map(|(desk, number)| {
                let random = StdRng::seed_from_u64(self.seed ^ number);
                scope.spawn(|| self.dailies.review(self, &self.lab.node(&desk.name)?, random))
            });
            let viewers = Vec::from_iter(viewers.chain(reviewers));
            let purging =
                scope.spawn(|| Ok(purges::keep_purging(self, StdRng::seed_from_u64(!self.seed))));
            let passing = self.years.map(|years| {
                for (desk, number) in self.desks.iter().zip(1..) {
                    let random = StdRng::seed_from_u64(self.seed.rotate_left(number));
                    scope.spawn(|| years.keep_saving(self, &desk.name, random));
                }
                scope.spawn(|| years.keep_passing(self))
            });
            let struck = saboteur::strike(self, faults);
            thread::sleep(self.length.saturating_sub(began.elapsed()));
            self.over.store(true, Ordering::Relaxed);
            let finished = struck.and_then(|()| self.stop_recorders()).and_then(|()| {
                retry(RECOVERY_PATIENCE, || {
                    viewers.iter().zip(self.desks.iter().cycle()).try_for_each(|(viewer, desk)| {
                        ensure!(viewer.is_finished(), "a read of footage hangs on {}", desk.name);
                        Ok(())
                    })
                })
            });
            self.free_programs_unless(finished)?;
            viewers
                .into_iter()
                .chain(passing)
                .try_for_each(parallel::join)
                .and(parallel::join(purging))
        })
    }

    fn stop_recorders(&self) -> Result<()> {
        parallel::at_once(&self.desks, |Desk { name, recorder }| {
            let Some(mut recorder) = recorder.lock().take() else { return Ok(()) };
            kill_process(Pid::from_child(&recorder), Signal::TERM)?;
            let status = retry(RECOVERY_PATIENCE, || {
                recorder.try_wait()?.with_context(|| format!("a call hangs on {name}"))
            })?;
            // One that has only just started has no handler yet, and has made no call.
            let is_clean = status.success() || status.signal() == Some(libc::SIGTERM);
            ensure!(is_clean, "the recorder failed: see {name}-recorder.log");
            Ok(())
        })
        .map(drop)
    }

    fn check_nodes(&self) -> Result<()> {
        for node in &self.lab.state()?.nodes {
            ensure!(!node.has_panicked(), "{} panicked: see {}", node.name, node.log.display());
            ensure!(
                node.is_running() && node.unsent_signals().is_empty(),
                "{} exited by itself: see {}",
                node.name,
                node.log.display()
            );
        }
        Ok(())
    }

    /// Waits until every save is decided and archived, and every workstation has seen them all.
    fn drain(&self) -> Result<()> {
        self.lab.wait_for_voters()?;
        // The first pass sends everything, and the second receives what the first sent.
        for _ in 0..2 {
            parallel::each(&self.desks, |desk| {
                let mount = self.lab.mount(&desk.name)?;
                retry(RECOVERY_PATIENCE, || {
                    self.lab.artist("sync", &mount, &["--archived", "--timeout=20s"])?;
                    let status = self.lab.report("status", &mount)?;
                    ensure!(status["safe_to_shut_down"] == true, "not safe to shut down: {status}");
                    Ok(())
                })
                .with_context(|| desk.name.clone())
            })?;
        }
        Ok(())
    }

    /// Completes the records: what each workstation shows, and what the hub and the store hold.
    fn survey(&self, random: &mut StdRng) -> Result<()> {
        parallel::each(&self.desks, |desk| self.audit.run("view.py", &self.arguments_on(desk)?))?;
        let project = self.project_on(self.any_desk(random)?)?;
        self.audit.run("survey.py", &[project, self.audit.records()])?;
        let scope = format!("/{}", self.project);
        let verified = self.lab.administer(&["admin", "verify", &scope, "--json"])?;
        Ok(fs::write(self.audit.records().join("verify.json"), verified)?)
    }
}
