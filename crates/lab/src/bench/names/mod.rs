//! `bench names`: a desk that meets millions of names. It scans a tree, opens frames in one very wide
//! folder, keeps a large pin while people save in it, and hears of a farm's frames.

mod planting;
mod watching;

use std::fs;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use rushes_ledger::FileId;

use self::planting::{Planter, frame_bytes, frame_name};
use super::footage::{AUTHOR, ELSEWHERE, ROOM, catch_up};
use super::{Report, Samples, Settings, meters};
use crate::parallel::{self, retry};
use crate::{Lab, Node, Spec, TemporaryLab};

const DISK_BYTES_PER_NAME: u64 = 3000;
const BYSTANDER_PAUSE: Duration = Duration::from_millis(5);
const PLAYED_FRAMES: u64 = 1000;
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Arguments {
    /// Files in the tree. The wide folder has a twentieth as many, and the pin three twentieths
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(100..))]
    names: u64,
    /// What to measure
    #[arg(long = "case", value_delimiter = ',', default_value = "wide,pin,scan,farm,watch")]
    cases: Vec<Case>,
    /// How many saves to make in the pin, one a second, and how many watchers to time
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    saves: u64,
    #[command(flatten)]
    settings: Settings,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Case {
    Wide,
    Pin,
    Scan,
    Farm,
    Watch,
}

struct Bench<'a> {
    lab: &'a Lab,
    desk: &'a Node,
    planter: &'a mut Planter,
    report: Report,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    meters::check_disk(arguments.names.saturating_mul(DISK_BYTES_PER_NAME))?;
    let spec = Spec::new(&[(ROOM, 1), (ELSEWHERE, 1)]);
    let spec = Spec { hubs: 1, node_metrics: true, cache_bytes: 64 << 30, ..spec };
    let lab = TemporaryLab::up(&arguments.settings.apply(spec))?;
    arguments.settings.finish(&lab, measure(&lab, &arguments, seed))
}

fn measure(lab: &Lab, arguments: &Arguments, seed: u64) -> Result<Report> {
    let (planter, mut report) = (&mut Planter::new(lab, seed)?, Report::default());
    let (desk, names) = (&lab.workstations(ROOM)?[0], arguments.names);
    for case in &arguments.cases {
        let desk = &lab.node(&desk.name)?;
        let mut bench = Bench { lab, desk, planter, report: Report::default() };
        let name = match case {
            Case::Wide => bench.wide(names / 20).map(|()| "wide"),
            Case::Pin => bench.pin(names * 3 / 20, arguments.saves).map(|()| "pin"),
            Case::Scan => bench.scan(names).map(|()| "scan"),
            Case::Farm => bench.farm(names / 20, false).map(|()| "farm"),
            Case::Watch => bench.watch(arguments.saves, names / 20).map(|()| "watch"),
        };
        report.add_section(name?, bench.report);
        lab.wipe(&[&desk.name])?;
        lab.start(&[&desk.name])?;
    }
    Ok(report)
}

impl Bench<'_> {
    /// Reels of shots, most of them short. Returns the shots' paths in the project.
    fn plant_show(&mut self, project: &str, mut files: u64, is_read: bool) -> Result<Vec<String>> {
        let (planter, mut shots) = (&mut *self.planter, Vec::new());
        let (top, mut reel) = (planter.folder(FileId::ROOT, project)?, FileId::ROOT);
        while files > 0 {
            let [reel_name, name] = [shots.len() / 50, shots.len()].map(|it| format!("{it:04}"));
            if shots.len() % 50 == 0 {
                reel = planter.folder(top, &reel_name)?;
            }
            let frames = files.min(2f64.powf(planter.random.random_range(4.0..12.0)) as u64);
            let shot = planter.folder(reel, &name)?;
            planter.frames(shot, 1..=frames, is_read.then_some(&name))?;
            shots.push(format!("{project}/{reel_name}/{name}"));
            files -= frames;
        }
        self.finish_planting().map(|()| shots)
    }

    fn finish_planting(&mut self) -> Result<()> {
        self.planter.flush()?;
        catch_up(self.lab, &[self.desk.clone(), self.lab.node(AUTHOR)?])
    }

    fn scan(&mut self, files: u64) -> Result<()> {
        self.plant_show("tree", files, false)?;
        let (lab, desk, mount) = (self.lab, self.desk, self.lab.mount(&self.desk.name)?);
        let mut waits = Samples::default();
        self.report.add("files", files);
        for pass in ["first", "second"] {
            self.time(&format!("{pass}_find"), || {
                find_beside_bystander(&mount, files, &mut waits)
            })?;
        }
        self.report.add_latencies("bystander", &waits);
        self.report.add("memory_mib", meters::memory_mib(desk)?);
        self.report.add("peak_memory_mib", meters::peak_memory_mib(desk)?);
        lab.stop(&[&desk.name])?;
        let began = Instant::now();
        lab.start(&[&desk.name])?;
        ensure!(fs::read_dir(mount.join("tree"))?.count() > 0, "the tree has gone");
        self.report.add("restart_seconds", began.elapsed().as_secs_f64());
        self.report.add("restarted_memory_mib", meters::memory_mib(&lab.node(&desk.name)?)?);
        Ok(())
    }

    fn wide(&mut self, frames: u64) -> Result<()> {
        let project = self.planter.folder(FileId::ROOT, "wide")?;
        let shot = self.planter.folder(project, "shot")?;
        self.planter.frames(shot, 1..=frames, Some("shot"))?;
        self.finish_planting()?;
        let (lab, desk) = (self.lab, &self.desk.name);
        let folder = lab.mount(desk)?.join("wide/shot");
        let received = || lab.metric(desk, "rushes_wire_received_bytes_total");
        let read = |number| {
            let found = fs::read(folder.join(frame_name(number)))?;
            ensure!(found == frame_bytes("shot", number), "frame {number} is wrong");
            Ok(())
        };
        let (first, before) = (self.planter.random.random_range(1..=frames / 2), received()?);
        self.report.add("frames", frames);
        self.time("first_frame", || read(first))?;
        // Whatever that has set going in the background counts too.
        thread::sleep(Duration::from_secs(2));
        self.report.add("first_frame_mb", (received()? - before) / 1e6);
        self.time("next_frames", || {
            (first..=frames.min(first + PLAYED_FRAMES)).try_for_each(read)
        })?;
        self.time("ls_l", || {
            let all = fs::read_dir(&folder)?.map(|it| it?.metadata());
            let count = all.collect::<Result<Vec<_>, _>>()?.len();
            ensure!(count as u64 == frames, "{count} of {frames} frames are listed");
            Ok(())
        })
    }

    fn pin(&mut self, files: u64, saves: u64) -> Result<()> {
        let shots = self.plant_show("pinned", files, true)?;
        let (lab, desk) = (self.lab, self.desk);
        let pinned = lab.mount(&desk.name)?.join("pinned");
        self.report.add("files", files);
        self.time("pinning", || lab.artist("pin", &pinned, &[]).map(drop))?;
        let mut saved = Vec::new();
        for (whose, saver) in [("colleagues", AUTHOR), ("own", &desk.name)] {
            let (began, cpu_seconds) = (Instant::now(), meters::cpu_seconds(desk)?);
            for number in 0..saves {
                let shot = &shots[self.planter.random.random_range(..shots.len())];
                let name = format!("{shot}/{whose}-{number}.nk");
                fs::write(lab.mount(saver)?.join(&name), &name)?;
                saved.push(name);
                thread::sleep(Duration::from_secs(number + 1).saturating_sub(began.elapsed()));
            }
            let spent = meters::cpu_seconds(desk)? - cpu_seconds;
            self.report.add(&format!("{whose}_saves_cores"), spent / began.elapsed().as_secs_f64());
            let began = Instant::now();
            catch_up(lab, &[lab.node(saver)?])?;
            catch_up(lab, std::slice::from_ref(desk))?;
            retry(PATIENCE, || {
                let pin = &lab.report("status", &pinned)?["pins"][0];
                ensure!(pin["ready"] == true, "the pin is behind: {pin}");
                Ok(())
            })?;
            self.report.add(&format!("{whose}_saves_lag_seconds"), began.elapsed().as_secs_f64());
        }
        self.report.add("memory_mib", meters::memory_mib(desk)?);
        lab.stop(&["store-1"])?;
        for name in saved {
            let found = fs::read_to_string(lab.mount(&desk.name)?.join(&name));
            ensure!(found.is_ok_and(|it| it == name), "the pin lacks {name}");
        }
        lab.start(&["store-1"])
    }

    fn time(&mut self, name: &str, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let (cpu_seconds, began) = (meters::cpu_seconds(self.desk)?, Instant::now());
        work()?;
        self.report.add(&format!("{name}_seconds"), began.elapsed().as_secs_f64());
        let spent = meters::cpu_seconds(self.desk)? - cpu_seconds;
        self.report.add(&format!("{name}_cpu_seconds"), spent);
        Ok(())
    }
}

/// The bystander asks for names that the kernel cannot answer for.
fn find_beside_bystander(mount: &Path, files: u64, waits: &mut Samples) -> Result<()> {
    thread::scope(|scope| {
        let finding = scope.spawn(|| {
            Command::new("find")
                .arg(mount.join("tree"))
                .args(["-type", "f", "-printf", "."])
                .output()
        });
        while !finding.is_finished() {
            let began = Instant::now();
            ensure!(!mount.join("absent").try_exists()?, "a file has appeared");
            waits.push(began.elapsed());
            thread::sleep(BYSTANDER_PAUSE);
        }
        let output = parallel::join(finding)?;
        let (found, errors) = (output.stdout.len(), String::from_utf8_lossy(&output.stderr));
        ensure!(found as u64 == files, "`find` found {found} of {files} files: {errors}");
        Ok(())
    })
}
