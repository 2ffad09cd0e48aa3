//! `bench turns`: how soon one workstation can go on from another's work, on unshaped links.
//!
//! The two take strict turns, so each turn waits for the one before to be committed.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::footage::{AUTHOR, ELSEWHERE, ROOM, catch_up};
use super::storage::Storage;
use super::{Report, Samples, Settings};
use crate::load::{Content, SaveStyle};
use crate::{Lab, Spec, TemporaryLab};

const PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_micros(200);
const COUNTER: &str = "counter.txt";
const GUARD: &str = "guard";

#[derive(clap::Args)]
pub struct Arguments {
    /// How many saves, and turns of each kind, to time
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    turns: u64,
    #[command(flatten)]
    storage: Storage,
    #[command(flatten)]
    settings: Settings,
}

/// Adds one to the counter in a folder, and returns its new value.
type Turn = fn(&Path) -> Result<u64>;

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let spec = arguments.storage.apply(Spec::new(&[(ROOM, 1), (ELSEWHERE, 1)]));
    let lab = TemporaryLab::up(&arguments.settings.apply(spec))?;
    let _bucket = lab.keeping_logs_on_error(arguments.storage.start(&lab))?;
    arguments.settings.finish(&lab, measure(&lab, arguments.turns, seed))
}

fn measure(lab: &Lab, turns: u64, seed: u64) -> Result<Report> {
    let room = lab.workstations(ROOM)?;
    let project = |name: &str| {
        let folders = [lab.mount(AUTHOR)?.join(name), lab.mount(&room[0].name)?.join(name)];
        fs::create_dir(&folders[0])?;
        fs::write(folders[0].join(COUNTER), "0")?;
        fs::write(folders[0].join(GUARD), GUARD)?;
        sqlite(&folders[0], "create table counter(n); insert into counter values (0)")?;
        lab.artist("sync", &folders[0], &["--archived"])?;
        catch_up(lab, &room).map(|()| folders)
    };

    let mut report = Report::default();
    for (name, len) in [("save_1kb", 1_000), ("save_100kb", 100_000)] {
        let saves = (0..turns).map(|save| Content::new(seed).part(save).bytes(len));
        let times = hand_over(&project(name)?.map(|folder| folder.join("scene.nk")), saves)?;
        report.add_latencies(&format!("{name}_until_readable_elsewhere"), &times);
    }
    let kinds: [(_, Turn); 3] =
        [("flock", under_flock), ("lock_file", under_lock_file), ("sqlite", in_sqlite)];
    for (name, turn) in kinds {
        let (folders, mut times) = (project(name)?, Samples::default());
        for (count, folder) in (1..=turns).zip(folders.iter().rev().cycle()) {
            let began = Instant::now();
            let found = turn(folder).context(name)?;
            times.push(began.elapsed());
            ensure!(found == count, "with {name}, turn {count} counted {found}");
        }
        report.add_latencies(&format!("{name}_turn"), &times);
    }
    Ok(report)
}

/// Times each save, from its start `here` until it is read `there`.
pub fn hand_over(
    [here, there]: &[PathBuf; 2],
    saves: impl Iterator<Item = Vec<u8>>,
) -> Result<Samples> {
    let time = |bytes: Vec<u8>| {
        let began = Instant::now();
        SaveStyle::Truncate.save(here, &bytes)?;
        wait_for(there, || Ok(fs::read(there).is_ok_and(|found| found == bytes)))?;
        Ok(began.elapsed())
    };
    saves.map(time).collect()
}

fn wait_for(path: &Path, mut is_ready: impl FnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !is_ready()? {
        ensure!(began.elapsed() < PATIENCE, "waited over {PATIENCE:?} for {}", path.display());
        thread::sleep(POLL);
    }
    Ok(())
}

fn add_one(folder: &Path) -> Result<u64> {
    let count = fs::read_to_string(folder.join(COUNTER))?.parse::<u64>()? + 1;
    SaveStyle::Truncate.save(&folder.join(COUNTER), count.to_string().as_bytes())?;
    Ok(count)
}

fn under_flock(folder: &Path) -> Result<u64> {
    let guard = File::open(folder.join(GUARD))?;
    rustix::fs::flock(&guard, rustix::fs::FlockOperation::LockExclusive)?;
    add_one(folder)
}

fn under_lock_file(folder: &Path) -> Result<u64> {
    let lock = folder.join("counter.lock");
    wait_for(&lock, || match File::create_new(&lock) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        made => Ok(made.map(|_| true)?),
    })?;
    let count = add_one(folder)?;
    fs::remove_file(lock)?;
    Ok(count)
}

fn in_sqlite(folder: &Path) -> Result<u64> {
    let sql = "begin immediate; update counter set n = n + 1; select n from counter; commit";
    let mut printed = String::new();
    wait_for(folder, || match sqlite(folder, sql) {
        // A connection from before the colleague's commit must be opened again.
        Err(error) if error.to_string().contains("disk I/O error") => Ok(false),
        answer => {
            printed = answer?;
            Ok(true)
        }
    })?;
    Ok(printed.trim().parse()?)
}

fn sqlite(folder: &Path, sql: &str) -> Result<String> {
    let mut command = Command::new("sqlite3");
    command.arg("-cmd").arg(format!(".timeout {}", PATIENCE.as_millis()));
    let output = command.arg(folder.join("counter.db")).arg(sql).output();
    let output = output.context("cannot run `sqlite3`")?;
    ensure!(output.status.success(), "sqlite3: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
