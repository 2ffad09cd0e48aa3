//! The load on one workstation: one program that reads, saves, reserves and resolves.
//!
//! A few files are far more popular than the rest, a few artists far busier, and sizes run from
//! bytes to megabytes. Saves often build on a read made long before.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use jiff::Timestamp;
use rand::seq::IndexedRandom;
use rand::{Rng, rngs::StdRng};

use super::episode::{Desk, Episode, SHARED_FILES, shared_file};
use super::record::{Digest, What, digest};
use crate::load::{Content, Program, SaveStyle};

const MEAN_PAUSE_SECONDS: std::ops::Range<f64> = 0.03..0.4;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Saves are 2 to the power of this many bytes: mostly small, sometimes a few blocks.
const SMALL_SAVE_BITS: std::ops::Range<f64> = 5.0..16.0;
const MEDIUM_SAVE_BITS: std::ops::Range<f64> = 16.0..21.5;
const MEDIUM_SAVE_CHANCE: f64 = 0.06;
const RESERVATION_SECONDS: std::ops::Range<u64> = 2..6;
const SYNC_PATIENCE: &str = "--timeout=2s";

/// These never leave the name empty, so a crash in the middle cannot move the file's history away.
const ATOMIC_STYLES: [SaveStyle; 3] =
    [SaveStyle::InPlace, SaveStyle::Truncate, SaveStyle::RenameOver];

#[derive(Clone, Copy)]
enum Action {
    Read,
    Edit,
    SaveFromMemory,
    ReadRender,
    Resolve,
    Sync,
    ReserveOrRelease,
}

const ACTIONS: [(Action, u32); 7] = [
    (Action::Read, 45),
    (Action::Edit, 25),
    (Action::SaveFromMemory, 8),
    (Action::ReadRender, 2),
    (Action::Resolve, 3),
    (Action::Sync, 3),
    (Action::ReserveOrRelease, 3),
];

pub struct Artist<'a> {
    episode: &'a Episode<'a>,
    desk: &'a Desk,
    project: PathBuf,
    program: Program,
    random: StdRng,
    /// What the program last read or saved at each name, where that is certain.
    loaded: BTreeMap<String, Digest>,
    in_mount: bool,
    disk_losses: u32,
    reserved: Option<String>,
}

impl<'a> Artist<'a> {
    pub fn new(episode: &'a Episode<'a>, desk: &'a Desk, random: StdRng) -> Result<Artist<'a>> {
        Ok(Artist {
            project: episode.project_on(&desk.name)?,
            program: Program::start(&std::env::current_exe()?)?,
            episode,
            desk,
            random,
            loaded: BTreeMap::new(),
            in_mount: false,
            disk_losses: 0,
            reserved: None,
        })
    }

    /// Works until the episode is over. One that `renders` also makes one large save.
    pub fn work(mut self, renders: bool) -> Result<()> {
        let mean_pause = self.random.random_range(MEAN_PAUSE_SECONDS);
        let render_at = self.random.random_range(0.0..self.episode.length.as_secs_f64());
        let mut render_due = renders;
        while !self.episode.over.load(Ordering::Relaxed) {
            if !self.enter_mount() {
                thread::sleep(RETRY_PAUSE);
                continue;
            }
            if render_due && self.episode.recorder.now() >= render_at {
                render_due = false;
                self.render()?;
            }
            self.act()?;
            thread::sleep(Duration::from_secs_f64(self.random.random_range(0.0..2.0 * mean_pause)));
        }
        self.release();
        Ok(())
    }

    fn enter_mount(&mut self) -> bool {
        self.in_mount = self.in_mount || self.program.enter_mount(&self.project).is_ok();
        // The drive's memory of what was read went with the disk.
        let disk_losses = self.desk.disk_losses.load(Ordering::SeqCst);
        if std::mem::replace(&mut self.disk_losses, disk_losses) != disk_losses {
            self.loaded.clear();
        }
        self.in_mount
    }

    fn act(&mut self) -> Result<()> {
        let file =
            shared_file((self.random.random::<f64>().powi(2) * SHARED_FILES as f64) as usize);
        match ACTIONS.choose_weighted(&mut self.random, |(_, weight)| *weight)?.0 {
            Action::Read => self.read(&file)?,
            Action::Edit => {
                self.read(&file)?;
                self.edit(&file)?;
            }
            Action::SaveFromMemory => self.edit(&file)?,
            Action::ReadRender => {
                let render = self.episode.render.lock().clone();
                render.iter().try_for_each(|render| self.read(render))?;
            }
            Action::Resolve => self.resolve("."),
            Action::Sync => self.sync(),
            Action::ReserveOrRelease if self.reserved.is_some() => self.release(),
            Action::ReserveOrRelease => self.reserve(&file)?,
        }
        Ok(())
    }

    /// Splits the drive's answers, which are recorded, from the harness's own failures.
    fn outcome<T>(&mut self, result: io::Result<T>) -> Result<Result<T, i32>> {
        self.in_mount &= result.is_ok();
        match result {
            Ok(value) => Ok(Ok(value)),
            Err(error) => {
                error.raw_os_error().map(Err).ok_or(error).context("an artist's program died")
            }
        }
    }

    fn read(&mut self, file: &str) -> Result<()> {
        let began = self.episode.recorder.now();
        let bytes = self.program.read(file);
        let result = self.outcome(bytes)?.map(|bytes| digest(&bytes));
        self.loaded.remove(file);
        self.loaded.extend(result.iter().map(|content| (file.to_owned(), content.clone())));
        self.record(began, What::Read { file: file.to_owned(), result });
        Ok(())
    }

    fn edit(&mut self, file: &str) -> Result<()> {
        if !self.loaded.contains_key(file) {
            return Ok(());
        }
        let medium = self.random.random_bool(MEDIUM_SAVE_CHANCE);
        let bits =
            self.random.random_range(if medium { MEDIUM_SAVE_BITS } else { SMALL_SAVE_BITS });
        let undisturbed = self.desk.undisturbed.try_read();
        let styles: &[SaveStyle] =
            if undisturbed.is_some() { &SaveStyle::ALL } else { &ATOMIC_STYLES };
        let style = *styles.choose(&mut self.random).expect("there are styles");
        let undisturbed = undisturbed.filter(|_| !ATOMIC_STYLES.contains(&style));
        let errno = self.save(file, bits.exp2() as usize, style)?;
        drop(undisturbed);
        if errno == Some(libc::EBUSY) {
            self.resolve(".");
        }
        Ok(())
    }

    fn render(&mut self) -> Result<()> {
        let file = format!("renders/{}.mov", self.desk.name);
        if self.save(&file, self.episode.render_bytes as usize, SaveStyle::Truncate)?.is_none() {
            *self.episode.render.lock() = Some(file);
            self.sync();
        }
        Ok(())
    }

    fn save(&mut self, file: &str, size_bytes: usize, style: SaveStyle) -> Result<Option<i32>> {
        let bytes = Content::new(self.random.random()).bytes(size_bytes);
        let (content, began) = (digest(&bytes), self.episode.recorder.now());
        let saved = self.program.save(file, &bytes, style);
        let errno = self.outcome(saved)?.err();
        let base = self.loaded.remove(file);
        if errno.is_none() {
            self.loaded.insert(file.to_owned(), content.clone());
        }
        self.record(began, What::Save { file: file.to_owned(), content, base, style, errno });
        Ok(errno)
    }

    fn sync(&mut self) {
        let began = self.episode.recorder.now();
        if self.command("sync", ".", &[SYNC_PATIENCE]).is_some() {
            self.record(began, What::Synced);
        }
    }

    fn resolve(&mut self, path: &str) {
        let keep = if self.random.random_bool(0.7) { "--keep=current" } else { "--keep=mine" };
        self.command("resolve", path, &[keep]);
    }

    fn reserve(&mut self, file: &str) -> Result<()> {
        let whole_folder = self.random.random_bool(0.3);
        let scope =
            file.split_once('/').filter(|_| whole_folder).map_or(file, |(folder, _)| folder);
        let term = format!("--for={}s", self.random.random_range(RESERVATION_SECONDS));
        let began = self.episode.recorder.now();
        let Some(grant) = self.command("reserve", scope, &[&term, "--json"]) else { return Ok(()) };
        let grant: serde_json::Value = serde_json::from_str(&grant)?;
        let until: Timestamp =
            grant["until"].as_str().context("a reservation has no end")?.parse()?;
        let until =
            self.episode.recorder.now() + Timestamp::now().duration_until(until).as_secs_f64();
        self.record(began, What::Reserve { scope: scope.to_owned(), until });
        self.reserved = Some(scope.to_owned());
        // What the holder sees first is what any later intrusion is measured from.
        self.read(file)
    }

    fn release(&mut self) {
        if let Some(scope) = self.reserved.take() {
            self.record(self.episode.recorder.now(), What::Release { scope: scope.clone() });
            self.command("release", &scope, &[]);
        }
    }

    /// Commands are expected to fail under faults, so a failure is only noted.
    fn command(&self, verb: &str, path: &str, flags: &[&str]) -> Option<String> {
        let began = self.episode.recorder.now();
        let result = self.episode.lab.artist(verb, &self.project.join(path), flags);
        let outcome =
            result.as_ref().map_or_else(|error| format!("{error:#}"), |_| "done".to_owned());
        self.record(began, What::Note(format!("{verb} {path} {}: {outcome}", flags.join(" "))));
        result.ok()
    }

    fn record(&self, began: f64, what: What) {
        self.episode.recorder.record(&self.desk.name, began, what);
    }
}
