//! `bench everyday`: work that is made of many small things, over an uplink with a round trip.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::footage::{AUTHOR, ELSEWHERE, ROOM, catch_up};
use super::meters::{self, MachineLoad};
use super::{Report, Settings};
use crate::load::Content;
use crate::units::{MIB, Rate, parse_duration};
use crate::{Lab, Links, Node, Spec, TemporaryLab, parallel};

const FILES_PER_FOLDER: usize = 10;
const PROJECT_FILES_READ: usize = 2_000;
const SMALL_FILES: usize = 300;
/// Sequences, shots, tasks and versions.
const MOST_SUBFOLDERS: [usize; 4] = [8, 16, 4, 3];
const FRAMES_IN_FOLDER: usize = 120;
const QUERIES: usize = 100;
const LOG_BYTES: usize = 1_500_000;
const LOG_LINES: usize = 300;

#[derive(clap::Args)]
pub struct Arguments {
    /// The parts to run [default: all]
    #[arg(long = "case", value_delimiter = ',')]
    cases: Vec<Case>,
    /// The files of the project, in a tenth as many folders
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(10..=1_000_000))]
    files: u32,
    /// The files that are listed before memory is measured
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(10..=1_000_000))]
    listed: u32,
    #[arg(long, default_value = "1gbit", value_name = "RATE")]
    uplink: Rate,
    /// Add this round trip to each uplink
    #[arg(long, default_value = "20ms", value_parser = parse_duration, value_name = "TIME")]
    rtt: Duration,
    #[command(flatten)]
    settings: Settings,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Case {
    /// `rsync` copies a project in, and `find` walks it on a machine that has just started
    Project,
    /// Cold small files are read one after another
    Small,
    /// Frames are found at the ends of long paths that were never listed
    Path,
    /// Memory after listing many files
    Memory,
    /// SQLite queries
    Sqlite,
    /// Lines are appended to a log, each as a version
    Append,
}

struct Bench<'a> {
    lab: &'a Lab,
    /// One for each case that needs a machine with nothing listed.
    desks: Vec<Node>,
    random: StdRng,
    report: Report,
}

/// Paths and contents.
type Tree = Vec<(PathBuf, Vec<u8>)>;

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let (uplink, rtt) = (Some(arguments.uplink), Some(arguments.rtt));
    let lab = TemporaryLab::up(&arguments.settings.apply(Spec {
        links: Links { uplink, rtt, ..Links::default() },
        ..Spec::new(&[(ROOM, 3), (ELSEWHERE, 1)])
    }))?;
    arguments.settings.finish(&lab, measure(&lab, &arguments, seed))
}

fn measure(lab: &Lab, arguments: &Arguments, seed: u64) -> Result<Report> {
    let (desks, random) = (lab.workstations(ROOM)?, StdRng::seed_from_u64(seed));
    let mut bench = Bench { lab, desks, random, report: Report::default() };
    let load = MachineLoad::now()?;
    let all = <Case as clap::ValueEnum>::value_variants();
    for case in if arguments.cases.is_empty() { all } else { &arguments.cases } {
        match case {
            Case::Project => bench.project(arguments.files as usize).context("the project"),
            Case::Small => bench.small_files().context("small files"),
            Case::Path => bench.paths().context("cold paths"),
            Case::Memory => bench.memory(arguments.listed as usize).context("many files"),
            Case::Sqlite => bench.sqlite().context("SQLite"),
            Case::Append => bench.append().context("the log"),
        }?;
    }
    bench.report.add("machine_busy_fraction", load.busy_fraction_since()?);
    Ok(bench.report)
}

impl Bench<'_> {
    fn path(&self, node: &str, project: &str) -> Result<PathBuf> {
        Ok(self.lab.mount(node)?.join(project))
    }

    fn settle(&self) -> Result<()> {
        self.lab.artist("sync", &self.lab.mount(AUTHOR)?, &["--archived"])?;
        catch_up(self.lab, &self.desks)
    }

    fn word(&mut self) -> String {
        (0..self.random.random_range(6..14)).map(|_| self.random.random_range('a'..='z')).collect()
    }

    /// Folders of uneven depth and size. No name has a number, which read-ahead would follow.
    fn tree(&mut self, folder_count: usize, file_count: usize, max_bytes: usize) -> Tree {
        let mut folders = vec![PathBuf::new()];
        while folders.len() < folder_count {
            let parent = (folders.len() as f64 * self.random.random::<f64>().powi(2)) as usize;
            folders.push(folders[parent].join(self.word()));
        }
        let file = |index: usize| {
            let busy = (folders.len() as f64 * self.random.random::<f64>().powi(2)) as usize;
            let path = folders.get(index).unwrap_or(&folders[busy]).join(self.word() + ".usda");
            let length = self.random.random_range(max_bytes / 16..=max_bytes);
            (path, Content::new(self.random.random()).bytes(length))
        };
        let mut tree: Tree = (0..file_count).map(file).collect();
        tree.sort();
        tree
    }

    fn project(&mut self, files: usize) -> Result<()> {
        let tree = self.tree(files / FILES_PER_FOLDER, files, 4_000);
        let local = self.lab.node(AUTHOR)?.data.with_file_name("project");
        write(&local, &tree)?;
        let rsync = |to: &Path| timed(Command::new("rsync").arg("-a").arg(local.join("")).arg(to));
        self.report.add("rsync_locally_seconds", rsync(&local.with_extension("copy"))?.0);
        let began = Instant::now();
        self.report.add("rsync_in_seconds", rsync(&self.path(AUTHOR, "project")?)?.0);
        self.settle()?;
        self.report.add("rsync_until_archived_seconds", began.elapsed().as_secs_f64());

        let desk = &self.desks[0].name;
        self.lab.stop(&[desk])?;
        self.lab.start(&[desk])?;
        let (there, expected) = (self.path(desk, "project")?, find(&local)?.1);
        for name in ["cold_find_seconds", "warm_find_seconds"] {
            let (seconds, found) = find(&there)?;
            ensure!(found == expected, "find showed {} of {} names", found.len(), expected.len());
            self.report.add(name, seconds);
        }
        let began = Instant::now();
        read(&there, &tree[..tree.len().min(PROJECT_FILES_READ)])?;
        self.report.add("cold_read_of_2000_files_seconds", began.elapsed().as_secs_f64());
        Ok(())
    }

    fn small_files(&mut self) -> Result<()> {
        for (name, folders, is_shuffled, share_read) in [
            ("in_order", 1, false, 1),
            ("shuffled", 1, true, 1),
            ("in_a_tree", SMALL_FILES / FILES_PER_FOLDER, false, 1),
            ("one_in_ten", 1, true, 10),
        ] {
            let mut tree = self.tree(folders, SMALL_FILES * share_read, 16_000);
            write(&self.path(AUTHOR, name)?, &tree)?;
            self.settle()?;
            if is_shuffled {
                tree.shuffle(&mut self.random);
            }
            tree.truncate(SMALL_FILES);
            meters::wait_for_quiet_uplink(self.lab, ROOM)?;
            let (before, began) = (self.lab.traffic(ROOM)?, Instant::now());
            read(&self.path(&self.desks[1].name, name)?, &tree)?;
            self.report.add(&format!("small_files_{name}_seconds"), began.elapsed().as_secs_f64());
            meters::wait_for_quiet_uplink(self.lab, ROOM)?;
            let allowed = 2 * tree.iter().map(|(_, bytes)| bytes.len() as u64).sum::<u64>() + MIB;
            let fetched = (self.lab.traffic(ROOM)? - before).rx_bytes;
            let figure = format!("small_files_{name}_uplink_over_allowance");
            self.report.add(&figure, fetched as f64 / allowed as f64);
        }
        Ok(())
    }

    fn paths(&mut self) -> Result<()> {
        let mut folders = vec![PathBuf::new()];
        for most in MOST_SUBFOLDERS {
            let mut below = Vec::new();
            for folder in folders {
                let count = self.random.random_range(most.div_ceil(2)..=most);
                below.extend((0..count).map(|_| folder.join(self.word())));
            }
            folders = below;
        }
        let top = self.path(AUTHOR, "show")?;
        folders.iter().try_for_each(|folder| fs::create_dir_all(top.join(folder)))?;
        folders.shuffle(&mut self.random);
        let frames = self.tree(1, FRAMES_IN_FOLDER, 200);
        let (shot, (name, bytes)) = (folders[0].join("frames"), &frames[0]);
        write(&top.join(&shot), &frames)?;
        self.settle()?;
        let (frame, began) =
            (self.path(&self.desks[1].name, "show")?.join(shot).join(name), Instant::now());
        ensure!(fs::metadata(&frame)?.len() == bytes.len() as u64, "{frame:?} has a wrong size");
        self.report.add("cold_path_of_6_folders_ms", began.elapsed().as_secs_f64() * 1e3);
        Ok(())
    }

    fn memory(&mut self, files: usize) -> Result<()> {
        let tree = self.tree(files.div_ceil(1_000), files, 200);
        write(&self.path(AUTHOR, "many")?, &tree)?;
        self.settle()?;
        let desk = &self.desks[2];
        let listing = timed(Command::new("ls").arg("-lR").arg(self.path(&desk.name, "many")?))?;
        let listed = listing.1.matches(".usda").count();
        ensure!(listed == files, "ls showed {listed} of {files} files");
        self.report.add("cold_ls_seconds", listing.0);
        self.report.add("memory_after_listing_mib", meters::memory_mib(desk)?);
        self.report.add("memory_after_writing_mib", meters::memory_mib(&self.lab.node(AUTHOR)?)?);
        Ok(())
    }

    fn sqlite(&mut self) -> Result<()> {
        let folder = self.path(AUTHOR, "database")?;
        fs::create_dir(&folder)?;
        let sqlite =
            |sql: &str| timed(Command::new("sqlite3").arg(folder.join("shots.db")).arg(sql));
        sqlite("create table shots(name); insert into shots values ('opening')")?;
        self.settle()?;
        let (seconds, rows) = sqlite(&"select name from shots;".repeat(QUERIES))?;
        ensure!(rows == "opening\n".repeat(QUERIES), "SQLite answered {rows}");
        self.report.add("sqlite_100_selects_seconds", seconds);
        Ok(())
    }

    fn append(&mut self) -> Result<()> {
        let mut log =
            vec![("render.log".into(), Content::new(self.random.random()).bytes(LOG_BYTES))];
        let folder = self.path(AUTHOR, "logs")?;
        write(&folder, &log)?;
        self.settle()?;
        let blocks = self.lab.node("store-1")?.data.with_file_name("bucket/v1/blocks");
        let stored = || {
            let sizes =
                timed(Command::new("find").arg(&blocks).args(["-type", "f", "-printf", "%s "]))?;
            Ok::<u64, anyhow::Error>(sizes.1.split_whitespace().flat_map(str::parse::<u64>).sum())
        };
        let before = stored()?;
        for _ in 0..LOG_LINES {
            let line = format!("{:<79}\n", self.word());
            File::options()
                .append(true)
                .open(folder.join(&log[0].0))?
                .write_all(line.as_bytes())?;
            log[0].1.extend(line.bytes());
        }
        self.settle()?;
        self.report.add("300_appends_stored_mb", (stored()? - before) as f64 / 1e6);
        read(&self.path(&self.desks[1].name, "logs")?, &log)
    }
}

fn write(top: &Path, tree: &Tree) -> Result<()> {
    fs::create_dir(top)?;
    for (path, _) in tree {
        fs::create_dir_all(top.join(path).parent().unwrap_or(top))?;
    }
    let shares = Vec::from_iter(tree.chunks(tree.len().div_ceil(8)));
    let write_one = |(path, bytes): &(PathBuf, Vec<u8>)| Ok(fs::write(top.join(path), bytes)?);
    parallel::each(&shares, |share| share.iter().try_for_each(write_one)).map(drop)
}

fn read(top: &Path, tree: &[(PathBuf, Vec<u8>)]) -> Result<()> {
    for (path, bytes) in tree {
        ensure!(fs::read(top.join(path))? == *bytes, "{} has wrong bytes", path.display());
    }
    Ok(())
}

/// How long `find` took, and the paths that it printed, sorted.
fn find(top: &Path) -> Result<(f64, Vec<String>)> {
    let (seconds, text) = timed(Command::new("find").arg(top).args(["-printf", "%P\\n"]))?;
    let mut paths = Vec::from_iter(text.lines().map(str::to_owned));
    paths.sort();
    Ok((seconds, paths))
}

/// The seconds that a program took, and what it printed.
fn timed(command: &mut Command) -> Result<(f64, String)> {
    let (began, program) = (Instant::now(), command.get_program().display().to_string());
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    let seconds = began.elapsed().as_secs_f64();
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    Ok((seconds, String::from_utf8(output.stdout)?))
}
