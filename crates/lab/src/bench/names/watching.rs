//! How soon a watcher hears of colleagues' saves, and what a farm's frames cost a desk.

use std::fs;
use std::io::{BufRead, BufReader, Lines};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rushes_ledger::FileId;

use super::planting::frame_name;
use super::{AUTHOR, Bench, PATIENCE, Samples, meters, parallel};

/// A thousand frames a second.
const FARM_STEP_FRAMES: u64 = 50;
const FARM_STEP: Duration = Duration::from_millis(50);
const SAVES_PER_WATCHER: u64 = 10;

struct Watcher {
    process: Child,
    names: Lines<BufReader<ChildStdout>>,
}

impl Watcher {
    fn on(folder: &Path) -> Result<Self> {
        let mut command = Command::new("inotifywait");
        command.args(["-m", "-eclose_write", "--format=%f", &format!("-t{}", PATIENCE.as_secs())]);
        command.arg(folder).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut process =
            command.spawn().context("cannot run inotifywait; install inotify-tools")?;
        let said = BufReader::new(process.stderr.take().expect("it is piped")).lines();
        let names = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        let watcher = Self { process, names };
        let is_ready = said.map_while(Result::ok).any(|it| it.contains("established"));
        ensure!(is_ready, "inotifywait cannot watch {}", folder.display());
        Ok(watcher)
    }

    /// The next files that are closed, sorted. There are fewer if it has lost patience.
    fn hear(&mut self, count: u64) -> Result<Vec<String>> {
        let mut names = self.names.by_ref().take(count as usize).collect::<Result<Vec<_>, _>>()?;
        names.sort();
        Ok(names)
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl Bench<'_> {
    fn listed_folder(&mut self, name: &str) -> Result<(FileId, PathBuf)> {
        let id = self.planter.folder(FileId::ROOT, name)?;
        self.finish_planting()?;
        let path = self.lab.mount(&self.desk.name)?.join(name);
        ensure!(fs::read_dir(&path)?.count() == 0, "{name} is not empty");
        Ok((id, path))
    }

    /// Each time runs from the start of the save.
    pub(super) fn watch(&mut self, watchers: u64, frames: u64) -> Result<()> {
        let (mut firsts, mut others) = (Samples::default(), Samples::default());
        for name in (0..watchers).map(|it| format!("ingest-{it}")) {
            let (_, folder) = self.listed_folder(&name)?;
            let (mut watcher, source) =
                (Watcher::on(&folder)?, self.lab.mount(AUTHOR)?.join(&name));
            for number in 0..SAVES_PER_WATCHER {
                let (began, name) = (Instant::now(), format!("{name}-{number}.xml"));
                fs::write(source.join(&name), &name)?;
                ensure!(watcher.hear(1)? == [&*name], "the watcher has not heard of {name}");
                if number == 0 { &mut firsts } else { &mut others }.push(began.elapsed());
                ensure!(fs::read_to_string(folder.join(&name))? == name, "{name} is not whole");
                thread::sleep(Duration::from_millis(self.planter.random.random_range(0..100)));
            }
        }
        self.report.add_latencies("first_event", &firsts);
        self.report.add_latencies("later_event", &others);
        self.farm(frames, true)
    }

    pub(super) fn farm(&mut self, frames: u64, is_watched: bool) -> Result<()> {
        let (id, folder) = self.listed_folder(if is_watched { "watched" } else { "unwatched" })?;
        let watcher = is_watched.then(|| Watcher::on(&folder)).transpose()?;
        let (began, cpu_seconds) = (Instant::now(), meters::cpu_seconds(self.desk)?);
        thread::scope(|scope| {
            let hearing = watcher.map(|mut it| scope.spawn(move || it.hear(frames)));
            for (first, step) in (1..=frames).step_by(FARM_STEP_FRAMES as usize).zip(0..) {
                thread::sleep((FARM_STEP * step).saturating_sub(began.elapsed()));
                self.planter.frames(id, first..=frames.min(first + FARM_STEP_FRAMES - 1), None)?;
                self.planter.flush()?;
            }
            let (Some(hearing), ended) = (hearing, Instant::now()) else { return Ok(()) };
            let is_whole = parallel::join(hearing)?.into_iter().eq((1..=frames).map(frame_name));
            self.report.add("last_frame_lag_seconds", ended.elapsed().as_secs_f64());
            ensure!(is_whole, "the watcher has not heard of each frame once");
            Ok(())
        })?;
        self.finish_planting()?;
        self.report.add("frames", frames);
        self.report.add("frames_seconds", began.elapsed().as_secs_f64());
        self.report.add("frames_cpu_seconds", meters::cpu_seconds(self.desk)? - cpu_seconds);
        Ok(())
    }
}
