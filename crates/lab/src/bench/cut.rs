//! `bench cut`: what pinning a cut pulls over the uplink, and whether ffmpeg then renders it offline.

use std::fs;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::footage::{self, AUTHOR, ELSEWHERE, ROOM};
use super::{Report, Settings, meters};
use crate::load::cut::{FRAMES_PER_S, Format, Shot, timeline};
use crate::units::{GIB, Rate};
use crate::{Lab, Links, Spec, TemporaryLab};

/// A clip is this many times as long as what the cut uses of it.
const SHOOTING_RATIO: u32 = 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// The formats to cut [default: all]
    #[arg(long = "case", value_delimiter = ',')]
    formats: Vec<Format>,
    /// Of the movies. Frames of DPX are always 480x270, to spare the disk
    #[arg(long, default_value = "1920x1080", value_name = "WxH")]
    picture: String,
    /// How long each shot lasts
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..100))]
    seconds: u32,
    #[arg(long, default_value = "1gbit", value_name = "RATE")]
    uplink: Rate,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let (all, mut report) = (<Format as clap::ValueEnum>::value_variants(), Report::default());
    let mut random = StdRng::seed_from_u64(seed);
    for &format in if arguments.formats.is_empty() { all } else { &arguments.formats } {
        let spec = Spec {
            cache_bytes: GIB,
            links: Links { uplink: Some(arguments.uplink), ..Links::default() },
            ..Spec::new(&[(ROOM, 1), (ELSEWHERE, 1)])
        };
        let lab = TemporaryLab::up(&arguments.settings.apply(spec))?;
        let figures =
            arguments.settings.finish(&lab, measure(&lab, &arguments, format, &mut random));
        let name = format!("{format:?}").to_lowercase();
        report.add_section(&name, figures.context(name.clone())?);
    }
    Ok(report)
}

fn measure(
    lab: &Lab,
    arguments: &Arguments,
    format: Format,
    random: &mut StdRng,
) -> Result<Report> {
    let (used, project) = (arguments.seconds * FRAMES_PER_S, lab.mount(AUTHOR)?.join("film"));
    let first = random.random_range(0..used * (SHOOTING_RATIO - 1));
    let (shots, before) = ([Shot { format, frames: first..first + used }], lab.traffic(ELSEWHERE)?);
    format.make(&project, &picture(arguments, format), used * SHOOTING_RATIO, random.random())?;
    fs::write(
        project.join("cut.otio"),
        timeline(&shots, "/Volumes/Rushes/film/", used * SHOOTING_RATIO),
    )?;
    lab.artist("sync", &project, &["--archived"])?;
    // As they are stored, so that compression earns nothing.
    let used_bytes = (lab.traffic(ELSEWHERE)? - before).tx_bytes / u64::from(SHOOTING_RATIO);

    let room = lab.workstations(ROOM)?;
    footage::catch_up(lab, &room)?;
    meters::wait_for_quiet_uplink(lab, ROOM)?;
    let (here, mut report) = (lab.mount(&room[0].name)?.join("film"), Report::default());
    let (before, began) = (lab.traffic(ROOM)?, Instant::now());
    lab.artist("pin", &here.join("cut.otio"), &["--cut"])?;
    report.add("seconds", began.elapsed().as_secs_f64());
    report.add("used_mb", used_bytes as f64 / 1e6);
    report
        .add("pulled_over_used", (lab.traffic(ROOM)? - before).rx_bytes as f64 / used_bytes as f64);
    lab.cut(&[ROOM])?;
    ensure!(
        shots[0].render(&here)? == shots[0].render(&project)?,
        "it renders differently offline"
    );
    Ok(report)
}

fn picture(arguments: &Arguments, format: Format) -> String {
    if format == Format::Dpx { "480x270".into() } else { arguments.picture.clone() }
}
