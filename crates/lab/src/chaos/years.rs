//! Days pass, and versions expire, throughout an episode. Every workstation saves from one stock of
//! takes, so bytes are saved again before, while and after they are deleted.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};
use serde_json::Value;

use super::episode::Episode;
use super::purges::run_in_mount;
use crate::Lab;
use crate::load::Content;
use crate::studio::calendar::Calendar;

const PROJECT: &str = "years";
const TAKES: u64 = 64;
const TAKE_BYTES: usize = 2 << 20;
/// An edit in place changes only these, and inherits the rest.
const HEADER_BYTES: usize = 4096;
const NAMES_PER_DESK: u64 = 2;
const DAYS_PER_ROUND: u32 = 4;
/// Only the hub's clock moves, so no other machine renews its certificate, which lasts a year.
const DAYS_PER_STUDIO: u32 = 270;
const REST_MS: std::ops::Range<u64> = 100..1000;

pub struct Years {
    pub calendar: Calendar,
    /// By workstation and name: the take that was last saved there, where that is certain.
    saved: Mutex<BTreeMap<(String, String), u64>>,
    counts: Mutex<BTreeMap<String, u64>>,
}

impl Years {
    pub fn new(calendar: Calendar) -> Self {
        Self { calendar, saved: Mutex::default(), counts: Mutex::default() }
    }

    pub fn is_spent(&self) -> bool {
        self.calendar.days() >= DAYS_PER_STUDIO
    }

    /// Deletes the last episode's files, so that those expire too.
    pub fn prepare(&self, lab: &Lab, mount: &Path) -> Result<()> {
        (0..TAKES).try_for_each(|take| fs::write(take_path(lab, take), bytes_of(take)))?;
        fs::create_dir_all(mount.join(PROJECT))?;
        for file in fs::read_dir(mount.join(PROJECT))? {
            let _is_conflicted = fs::remove_file(file?.path());
        }
        lab.artist("sync", mount, &[])?;
        lab.administer(&["admin", "retain", PROJECT, "--versions=7d", "--trash=7d"]).map(drop)
    }

    pub fn keep_passing(&self, episode: &Episode) -> Result<()> {
        while !episode.over.load(Relaxed) {
            self.calendar.pass(DAYS_PER_ROUND)?;
            if let Ok(printed) = episode.lab.administer(&["admin", "collect", "--json"]) {
                let report: Value = serde_json::from_str(&printed)?;
                self.count("rounds", 1);
                for name in ["expired_versions", "deleted_objects"] {
                    self.count(name, report[name].as_u64().unwrap_or(0));
                }
            }
            thread::sleep(Duration::from_millis(REST_MS.end));
        }
        Ok(())
    }

    pub fn keep_saving(&self, episode: &Episode, desk: &str, mut random: StdRng) {
        while !episode.over.load(Relaxed) {
            let (take, number) =
                (random.random_range(0..TAKES), random.random_range(0..NAMES_PER_DESK));
            let name = format!("{PROJECT}/{}-{desk}-{number}", episode.project);
            let key = (desk.to_owned(), name.clone());
            let before = self.saved.lock().remove(&key);
            let edit = format!("bs={HEADER_BYTES} count=1 conv=notrunc,nocreat");
            let (script, after) = match random.random_range(0..6) {
                0 => (format!("rm {name}"), None),
                1 | 2 => (format!("dd if=/dev/urandom of={name} {edit}"), before),
                _ => (format!(r#"cp "$2" {name}.part && mv {name}.part {name}"#), Some(take)),
            };
            if run_in_mount(episode.lab, desk, &script, &take_path(episode.lab, take)).is_ok() {
                self.saved.lock().extend(after.map(|take| (key, take)));
                self.count("save", 1);
            }
            thread::sleep(Duration::from_millis(random.random_range(REST_MS)));
        }
    }

    fn count(&self, name: &str, count: u64) {
        *self.counts.lock().entry(name.into()).or_default() += count;
    }

    /// Once the studio has recovered. Returns what was done since the last check.
    pub fn check(&self, episode: &Episode, mount: &Path) -> Result<BTreeMap<String, u64>> {
        let verified = episode.lab.administer(&["admin", "verify", PROJECT]);
        verified.context("two-losses: the collector took a live block")?;
        for ((desk, name), take) in std::mem::take(&mut *self.saved.lock()) {
            if episode.disk_of(&desk) == 0 {
                let read = fs::read(mount.join(&name))
                    .with_context(|| format!("never-dropped: {name}"))?;
                let is_right = read.get(HEADER_BYTES..) == bytes_of(take).get(HEADER_BYTES..);
                ensure!(is_right, "never-dropped: {name} is not its last save");
            }
        }
        Ok(std::mem::take(&mut self.counts.lock()))
    }
}

fn take_path(lab: &Lab, take: u64) -> PathBuf {
    lab.dir().join(format!("take-{take}"))
}

fn bytes_of(take: u64) -> Vec<u8> {
    Content::new(take).bytes(TAKE_BYTES)
}
