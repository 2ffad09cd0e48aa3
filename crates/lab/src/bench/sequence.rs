//! `bench sequence`: whether anything grows with a sequence.
//!
//! One workstation writes the frames, and another then reads them. Both caches are small and full.

use std::fs;
use std::time::Instant;

use anyhow::{Result, ensure};

use super::footage::{ROOM, catch_up};
use super::{Report, Settings, meters};
use crate::load::Content;
use crate::units::MIB;
use crate::{Lab, Node, Spec, TemporaryLab};

const FRAME_BYTES: usize = 16_000;
/// Enough to fill the caches twice.
const FRAMES_PER_STAGE: u64 = 5000;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many frames of 16 KB, rounded up to a multiple of 5,000
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    frames: u64,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(Arguments { frames, settings }: Arguments, seed: u64) -> Result<Report> {
    meters::check_disk(2 * frames * FRAME_BYTES as u64)?;
    let spec = Spec { cache_bytes: 32 * MIB, ..Spec::new(&[(ROOM, 3)]) };
    let lab = TemporaryLab::up(&settings.apply(spec))?;
    settings.finish(&lab, measure(&lab, frames.div_ceil(FRAMES_PER_STAGE), seed))
}

fn measure(lab: &Lab, stages: u64, seed: u64) -> Result<Report> {
    let nodes = lab.workstations(ROOM)?;
    let (writer, reader) = (&nodes[0], &nodes[1]);
    let folder = |node: &Node| lab.mount(&node.name).map(|it| it.join("shot"));
    let (here, there) = (folder(writer)?, folder(reader)?);
    let name = |frame: u64| format!("shot.{frame:07}.dpx");
    let bytes = |frame| Content::new(seed).part(frame).bytes(FRAME_BYTES);
    fs::create_dir(&here)?;

    let mut report = Report::default();
    let write = |frame| Ok(fs::write(here.join(name(frame)), bytes(frame))?);
    let archive = || lab.artist("sync", &here, &["--archived"]).map(drop);
    report.add_section("writer", in_stages(writer, stages, write, archive)?);
    catch_up(lab, &nodes)?;
    let read = |frame| {
        ensure!(fs::read(there.join(name(frame)))? == bytes(frame), "{} is wrong", name(frame));
        Ok(())
    };
    report.add_section("reader", in_stages(reader, stages, read, || Ok(()))?);
    report.add("idle_peer_memory_mib", meters::own_memory_mib(&nodes[2])?);
    Ok(report)
}

fn in_stages(
    node: &Node,
    stages: u64,
    do_frame: impl Fn(u64) -> Result<()>,
    end_stage: impl Fn() -> Result<()>,
) -> Result<Report> {
    let (mut memory, mut rates, mut costs) = (Vec::new(), Vec::new(), Vec::new());
    for stage in 0..stages {
        let (began, cpu_before) = (Instant::now(), meters::cpu_seconds(node)?);
        (stage * FRAMES_PER_STAGE..(stage + 1) * FRAMES_PER_STAGE).try_for_each(&do_frame)?;
        end_stage()?;
        let frames = FRAMES_PER_STAGE as f64;
        rates.push((frames / began.elapsed().as_secs_f64()) as u64);
        costs.push(((meters::cpu_seconds(node)? - cpu_before) * 1e6 / frames) as u64);
        memory.push(meters::own_memory_mib(node)?.round());
    }
    let mut report = Report::default();
    report.add("last_memory_over_first", memory[memory.len() - 1] / memory[0]);
    report.add("memory_mib", memory);
    report.add("frames_per_second", rates);
    report.add("cpu_microseconds_per_frame", costs);
    Ok(report)
}
