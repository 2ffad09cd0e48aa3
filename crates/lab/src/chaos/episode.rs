//! One episode: a fresh project, load and faults together, a recovery, and a reading of the result.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::{Mutex, RwLock};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::Deserialize;

use super::artist::Artist;
use super::record::{Digest, Histories, Kind, Record, Recorder, Version, What, digest};
use super::saboteur::{self, Fault};
use super::screening::{Reel, Viewer};
use crate::load::{Content, SaveStyle};
use crate::parallel::{self, retry};
use crate::{Lab, Role};

pub const SHARED_FILES: usize = 24;
/// Large saves in each episode.
pub const RENDERS: usize = 2;
const FOLDERS: [&str; 4] = ["reel", "reel-old", "titles", "renders"];
/// Once every fault is undone, the studio has this long to finish what it was doing.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(120);
/// Longer than recovery's, so that a step that can say why it gave up does so first.
const STEP_PATIENCE: Duration = Duration::from_secs(180);

pub fn shared_file(index: usize) -> String {
    format!("{}/scene-{index}.nk", FOLDERS[index % (FOLDERS.len() - 1)])
}

/// What a workstation's artist and the saboteur know of each other.
pub struct Desk {
    pub name: String,
    /// Read during a save that empties the name for a moment, and written during a local fault.
    pub undisturbed: RwLock<()>,
    pub disk_losses: AtomicU32,
}

pub struct Episode<'a> {
    pub lab: &'a Lab,
    pub project: String,
    pub length: Duration,
    pub render_bytes: u64,
    pub reel: Reel,
    pub desks: Vec<Desk>,
    pub recorder: Recorder,
    /// The latest large save.
    pub render: Mutex<Option<String>>,
    /// Faults that struck while some workstation protected a block that the store lacked.
    pub faults_while_unarchived: AtomicU32,
    pub over: AtomicBool,
}

#[derive(Deserialize)]
struct HistoryItem {
    kind: Kind,
    workstation: String,
    file: Option<PathBuf>,
}

impl<'a> Episode<'a> {
    pub fn new(lab: &'a Lab, number: u64, length: Duration, render_bytes: u64) -> Result<Self> {
        let desk = |name: &String| Desk {
            name: name.clone(),
            undisturbed: RwLock::default(),
            disk_losses: AtomicU32::default(),
        };
        Ok(Episode {
            desks: lab.state()?.with_role(Role::Workstation).map(|node| desk(&node.name)).collect(),
            lab,
            project: format!("chaos-{number}"),
            reel: Reel::of_episode(number, render_bytes),
            length,
            render_bytes,
            recorder: Recorder::start(),
            render: Mutex::default(),
            faults_while_unarchived: AtomicU32::default(),
            over: AtomicBool::default(),
        })
    }

    pub fn project_on(&self, workstation: &str) -> Result<PathBuf> {
        Ok(self.lab.mount(workstation)?.join(&self.project))
    }

    pub fn run(&self, faults: &[Fault], random: &mut StdRng) -> Result<Record> {
        self.unless_it_hangs(|| self.create_project(random)).context("creating the project")?;
        self.work_under(faults, random)?;
        self.check_nodes()?;
        self.unless_it_hangs(|| self.drain()).context("the studio did not recover")?;
        self.unless_it_hangs(|| self.read_result(random)).context("reading the result")
    }

    /// For a step that runs while every node is up.
    pub fn unless_it_hangs<T: Send>(&self, step: impl FnOnce() -> Result<T> + Send) -> Result<T> {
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
        let author = &self.desks.choose(random).context("chaos needs workstations")?.name;
        let project = self.project_on(author)?;
        FOLDERS.iter().try_for_each(|folder| fs::create_dir_all(project.join(folder)))?;
        for file in (0..SHARED_FILES).map(shared_file) {
            let (bytes, style) = (Content::new(random.random()).bytes(1000), SaveStyle::Truncate);
            let began = self.recorder.now();
            style.save(&project.join(&file), &bytes)?;
            let save = What::Save { file, content: digest(&bytes), base: None, style, errno: None };
            self.recorder.record(author, began, save);
        }
        let reel = self.lab.mount(author)?.join(&self.reel.project);
        if !reel.exists() {
            self.reel.sequence.write(&reel)?;
        }
        self.drain()
    }

    fn work_under(&self, faults: &[Fault], random: &mut StdRng) -> Result<()> {
        let renderers: [usize; RENDERS] =
            std::array::from_fn(|_| random.random_range(0..self.desks.len()));
        let artists =
            self.desks.iter().map(|desk| Artist::new(self, desk, StdRng::from_rng(random)));
        let artists: Vec<Artist> = artists.collect::<Result<_>>()?;
        let viewers = self.desks.iter().map(|desk| Viewer::new(self, &desk.name));
        let viewers: Vec<Viewer> = viewers.collect::<Result<_>>()?;
        thread::scope(|scope| {
            let workers = artists.into_iter().enumerate();
            let workers: Vec<_> = workers
                .map(|(index, artist)| scope.spawn(move || artist.work(renderers.contains(&index))))
                .chain(viewers.into_iter().map(|viewer| scope.spawn(|| viewer.watch())))
                .collect();
            let struck = saboteur::strike(self, faults);
            thread::sleep(self.length.saturating_sub(Duration::from_secs_f64(self.recorder.now())));
            self.over.store(true, Ordering::Relaxed);
            let finished = struck.and_then(|()| {
                retry(RECOVERY_PATIENCE, || {
                    let stuck = workers.iter().position(|worker| !worker.is_finished());
                    stuck.map_or(Ok(()), |index| {
                        Err(anyhow!(
                            "a call hangs on {}",
                            self.desks[index % self.desks.len()].name
                        ))
                    })
                })
            });
            self.free_programs_unless(finished)?;
            workers.into_iter().try_for_each(parallel::join)
        })
    }

    fn check_nodes(&self) -> Result<()> {
        for node in &self.lab.state()?.nodes {
            ensure!(!node.has_panicked(), "{} panicked: see {}", node.name, node.log.display());
            ensure!(
                node.is_running(),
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
                let (mount, began) = (self.lab.mount(&desk.name)?, self.recorder.now());
                retry(RECOVERY_PATIENCE, || {
                    self.lab.artist("sync", &mount, &["--archived", "--timeout=20s"])?;
                    let status = self.lab.report("status", &mount)?;
                    ensure!(status["safe_to_shut_down"] == true, "not safe to shut down: {status}");
                    Ok(())
                })
                .with_context(|| desk.name.clone())?;
                self.recorder.record(&desk.name, began, What::Synced);
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Reads every version of every file in a project, on a workstation chosen at random.
    pub fn histories(&self, name: &str, random: &mut StdRng) -> Result<Histories> {
        let reader = self.desks.choose(random).context("chaos needs workstations")?;
        let project = self.lab.mount(&reader.name)?.join(name);
        let histories = parallel::each(&self.files_in(&project)?, |file| {
            let items: Vec<HistoryItem> =
                serde_json::from_value(self.lab.report("history", &project.join(file))?)?;
            let version = |item: HistoryItem| Version {
                kind: item.kind,
                workstation: item.workstation,
                content: item.file.as_deref().map(digest_of),
            };
            Ok((file.clone(), items.into_iter().map(version).collect()))
        })?;
        Ok(Histories::from_iter(histories))
    }

    fn read_result(&self, random: &mut StdRng) -> Result<Record> {
        let histories = self.histories(&self.project, random)?;
        let final_reads = parallel::each(&self.desks, |desk| {
            let project = self.project_on(&desk.name)?;
            // Temporary files and backups count too, and so does a name that only one machine shows.
            let live = histories
                .iter()
                .filter(|(_, history)| is_live(history))
                .map(|(file, _)| file.clone());
            let files = live.chain(names_of(listing(&project)?, &project));
            let reads = BTreeSet::from_iter(files)
                .into_iter()
                .map(|file| (file.clone(), digest_of(&project.join(file))));
            Ok((desk.name.clone(), reads.collect()))
        })?;
        Ok(Record {
            events: self.recorder.events(),
            histories,
            final_reads: BTreeMap::from_iter(final_reads),
        })
    }

    /// Every name in the project or its trash.
    fn files_in(&self, project: &Path) -> Result<Vec<String>> {
        let trash = self.lab.report("trash", project)?;
        let trashed =
            trash.as_array().into_iter().flatten().filter_map(|item| item["path"].as_str());
        Ok(names_of(trashed.map(PathBuf::from).chain(listing(project)?), project))
    }
}

fn listing(project: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for folder in FOLDERS {
        for entry in fs::read_dir(project.join(folder))? {
            paths.push(entry?.path());
        }
    }
    Ok(paths)
}

fn is_live(history: &[Version]) -> bool {
    history.iter().rfind(|version| version.took_effect()).is_some_and(|last| last.content.is_some())
}

fn digest_of(path: &Path) -> Result<Digest, String> {
    fs::read(path)
        .map(|bytes| digest(&bytes))
        .map_err(|error| format!("{}: {error}", path.display()))
}

/// Paths as the record names them, without the views of conflicts' sides.
fn names_of(paths: impl IntoIterator<Item = PathBuf>, project: &Path) -> Vec<String> {
    let paths = Vec::from_iter(paths);
    let marker = format!("/{}/", project.file_name().unwrap_or_default().display());
    let names =
        paths.iter().filter_map(|path| Some(path.to_str()?.rsplit_once(&marker)?.1.to_owned()));
    let mut names: Vec<String> = names.filter(|name| !name.contains("(conflict")).collect();
    names.sort();
    names.dedup();
    names
}
