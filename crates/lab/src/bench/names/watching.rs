//! How soon a watcher hears of colleagues' saves, and what a farm's frames cost a desk.

use std::fs;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::inotify::{AddWatchFlags, InitFlags, Inotify};
use rand::Rng;
use rushes_ledger::FileId;

use super::planting::frame_name;
use super::{AUTHOR, Bench, PATIENCE, Samples, meters, parallel};

/// A thousand frames a second.
const FARM_STEP_FRAMES: u64 = 50;
const FARM_STEP: Duration = Duration::from_millis(50);
const SAVES_PER_WATCHER: u64 = 10;

struct Watcher(Inotify);

impl Watcher {
    fn on(folder: &PathBuf) -> Result<Self> {
        let inotify = Inotify::init(InitFlags::IN_CLOEXEC)?;
        inotify.add_watch(folder, AddWatchFlags::IN_CLOSE_WRITE)?;
        Ok(Self(inotify))
    }

    /// The next files that are closed, sorted.
    fn hear(&self, count: u64) -> Result<Vec<String>> {
        let mut names = Vec::new();
        while (names.len() as u64) < count {
            let mut events = [PollFd::new(self.0.as_fd(), PollFlags::POLLIN)];
            let ready = poll(&mut events, PollTimeout::try_from(PATIENCE)?)?;
            ensure!(ready > 0, "the watcher has heard of {} of {count} files", names.len());
            let events = self.0.read_events()?.into_iter();
            names.extend(events.filter_map(|it| it.name?.into_string().ok()));
        }
        names.sort();
        Ok(names)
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
            let (watcher, source) = (Watcher::on(&folder)?, self.lab.mount(AUTHOR)?.join(&name));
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
            let hearing = watcher.map(|it| scope.spawn(move || it.hear(frames)));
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
