//! `bench farm`: what `--wait-for-hub` gains and costs.
//!
//! Each task starts on the other node the moment that the last has closed its last frame.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::footage::{ROOM, catch_up};
use super::{Caches, Report, Samples, Settings};
use crate::load::{Content, SaveStyle};
use crate::units::{MIB, Rate};
use crate::{Lab, Links, Spec, TemporaryLab, parallel};

const FRAMES_PER_TASK: u64 = 4;
const FRAME_BYTES: usize = 8 << 20;
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many tasks to run with each setting
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=200))]
    tasks: u64,
    /// The round trip to the hub and the store, over 1 Gbit/s
    #[arg(long, default_value = "20ms", value_parser = humantime::parse_duration, value_name = "TIME")]
    rtt: Duration,
    #[command(flatten)]
    caches: Caches,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(Arguments { tasks, rtt, caches, settings }: Arguments, seed: u64) -> Result<Report> {
    let mut report = Report::default();
    for level in ["off", "saves", "all"] {
        let lab = TemporaryLab::up(&settings.apply(Spec {
            cache_bytes: 512 * MIB,
            full_caches: caches.are_full(),
            links: Links { uplink: Some(Rate::mbit(1000)), rtt: Some(rtt), ..Links::default() },
            mount_arguments: vec![format!("--wait-for-hub={level}")],
            ..Spec::new(&[(ROOM, 2)])
        }))?;
        report.add_section(level, settings.finish(&lab, measure(&lab, tasks, seed))?);
    }
    Ok(report)
}

fn measure(lab: &Lab, tasks: u64, seed: u64) -> Result<Report> {
    let nodes = lab.workstations(ROOM)?;
    let folder = |task: u64| lab.mount(&nodes[task as usize % 2].name).map(|it| it.join("render"));
    fs::create_dir(folder(0)?)?;
    lab.artist("sync", &folder(0)?, &[])?;
    catch_up(lab, &nodes)?;
    let ([mut saves, mut opens], mut failed) = (<[Samples; 2]>::default(), 0);
    for task in 0..tasks {
        let frames =
            Vec::from_iter((task * FRAMES_PER_TASK..(task + 1) * FRAMES_PER_TASK).map(|it| {
                (format!("shot.{it:04}.exr"), Content::new(seed).part(it).bytes(FRAME_BYTES))
            }));
        let (here, there) = (folder(task)?, folder(task + 1)?);
        for (name, bytes) in &frames {
            let began = Instant::now();
            SaveStyle::Truncate.save(&here.join(name), bytes)?;
            saves.push(began.elapsed());
        }
        failed += u64::from(!frames.iter().rev().all(|(name, _)| there.join(name).exists()));
        for (name, bytes) in &frames {
            let found = parallel::retry(PATIENCE, || Ok(fs::read(there.join(name))?))?;
            ensure!(found == *bytes, "{name} is wrong");
            let began = Instant::now();
            fs::File::open(there.join(name))?;
            opens.push(began.elapsed());
        }
    }
    let mut report = Report::default();
    report.add("tasks_that_missed_a_frame", failed);
    report.add_latencies("save_of_a_frame", &saves);
    report.add_latencies("open", &opens);
    Ok(report)
}
