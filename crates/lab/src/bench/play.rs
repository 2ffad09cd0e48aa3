//! `bench play`: one artist plays frames from a warm office and from a cold one, and scans headers.

use std::time::Duration;

use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::cores::Cores;
use super::desk::{make_players, warm};
use super::footage::{ELSEWHERE, Footage, ROOM, catch_up};
use super::meters::{self, MachineLoad};
use super::{Report, Settings};
use crate::load::{Manifest, Sequence, Source, Viewer, Viewing};
use crate::pictures::{self, Amount};
use crate::units::{KIB, MIB, Rate, parse_duration, parse_size};
use crate::{Lab, Links, Spec, TemporaryLab};

const FPS: u32 = 24;
/// One for each warm pass, so that none finds a frame in its own cache.
const PLAYERS: usize = 4;
const FEW_CORES: usize = 4;
const PLAYER_CACHE_BYTES: u64 = 512 * MIB;
const HOLDERS: usize = 6;
/// Cold frames are sized to fill this much of the uplink.
const COLD_SHARE_OF_UPLINK: f64 = 0.7;
const SCANNED_FRAME_BYTES: u64 = MIB;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many frames each pass plays
    #[arg(long, default_value_t = 72, value_parser = clap::value_parser!(u32).range(2..))]
    frames: u32,
    /// The mean size of a warm frame; the default is a 4K DPX
    #[arg(long = "frame-size", default_value = "35MB", value_parser = parse_size, value_name = "SIZE")]
    frame_bytes: u64,
    /// How many frames' headers to scan
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(2..))]
    headers: u32,
    #[arg(long, default_value = "1gbit", value_name = "RATE")]
    uplink: Rate,
    #[arg(long, default_value = "10gbit", value_name = "RATE")]
    lan: Rate,
    #[arg(long, default_value = "20ms", value_parser = parse_duration, value_name = "TIME")]
    rtt: Duration,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    pictures: pictures::Arguments,
}

impl Arguments {
    fn warm_bytes(&self) -> u64 {
        self.frame_bytes.saturating_mul(self.frames.into())
    }

    fn cold_bytes(&self) -> u64 {
        self.uplink
            .bytes_in((Duration::from_secs(self.frames.into()) / FPS).mul_f64(COLD_SHARE_OF_UPLINK))
    }

    fn scanned_bytes(&self) -> u64 {
        u64::from(self.headers) * SCANNED_FRAME_BYTES
    }
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let pictures = arguments.pictures.open(seed)?;
    let amount = Amount::FramesOf4k(arguments.frames);
    let footage = pictures.as_ref().map(|pictures| pictures.footage(amount, None)).transpose()?;
    let all_bytes = footage
        .as_ref()
        .map_or(arguments.warm_bytes(), Source::total_bytes)
        .saturating_add(2 * arguments.cold_bytes() + arguments.scanned_bytes());
    // Three copies in the room, one in the store, and the author's.
    meters::check_disk(all_bytes.saturating_mul(5))?;
    let Arguments { uplink, lan, rtt, .. } = arguments;
    let spec = arguments.settings.apply(Spec {
        cache_bytes: all_bytes,
        links: Links { uplink: Some(uplink), lan: Some(lan), rtt: Some(rtt), namespaces: true },
        ..Spec::new(&[(ROOM, PLAYERS + HOLDERS), (ELSEWHERE, 1)])
    });
    let lab = TemporaryLab::up_after(&spec, |lab| {
        make_players(lab, &spec, &lab.workstations(ROOM)?[..PLAYERS], PLAYER_CACHE_BYTES)
    })?;
    arguments.settings.finish(&lab, measure(&lab, &arguments, footage, seed))
}

fn measure(
    lab: &Lab,
    arguments: &Arguments,
    pictures: Option<Manifest>,
    seed: u64,
) -> Result<Report> {
    let mut random = StdRng::seed_from_u64(seed);
    let room = lab.workstations(ROOM)?;
    let mut publish = |project: &str, size_bytes: u64, frames: u32| {
        eprintln!("saving {project}");
        let sequence = Sequence { seed: random.random(), size_bytes, frames: frames.into() };
        let footage = Footage::publish(lab, project, sequence)?;
        catch_up(lab, &room).map(|()| footage)
    };
    let forwards = Viewer { fps: Some(FPS), ..Viewer::default() };
    let backwards = Viewer { backwards: true, ..forwards };
    let mut report = Report::default();

    let scanned = publish("scanned", arguments.scanned_bytes(), arguments.headers)?;
    meters::wait_for_quiet_uplink(lab, ROOM)?;
    let before = lab.traffic(ROOM)?;
    let scanner = Viewer { headers: true, ..Viewer::default() };
    let scan = scanner.view(&scanned.sequence, &scanned.folder(&room[0]))?;
    let moved_kib = (lab.traffic(ROOM)? - before).rx_bytes as f64 / KIB as f64;
    report.add("header_scan_frames_per_second", f64::from(arguments.headers) / scan.seconds);
    report.add("header_scan_kib_per_frame", moved_kib / f64::from(arguments.headers));

    report.add("frames", arguments.frames);
    report.add("cold_frame_bytes", arguments.cold_bytes() / u64::from(arguments.frames));
    for (name, viewer) in [("cold_forwards", forwards), ("cold_backwards", backwards)] {
        let cold = publish(name, arguments.cold_bytes(), arguments.frames)?;
        let viewing = viewer.view(&cold.sequence, &cold.folder(&room[0]))?;
        add_lateness(&mut report, name, &viewing);
    }

    pictures.iter().for_each(|footage| pictures::describe(&mut report, footage));
    let (size_bytes, frames) = (arguments.warm_bytes(), arguments.frames.into());
    let sequence: Box<dyn Source> = match pictures {
        Some(footage) => Box::new(footage),
        None => Box::new(Sequence { seed: random.random(), size_bytes, frames }),
    };
    let warm = warm(lab, "warm", sequence)?;
    let (before, load) = (lab.traffic(ROOM)?, MachineLoad::now()?);
    let cpu_seconds = meters::cpu_seconds(&room[0])?;
    let flat_out = Viewer::default().view(&*warm.sequence, &warm.folder(&room[0]))?;
    let cpu_seconds = meters::cpu_seconds(&room[0])? - cpu_seconds;
    report.add("warm_frame_bytes", flat_out.bytes / warm.sequence.file_count());
    report.add("warm_gb_per_second", flat_out.gigabytes_per_second());
    report.add("warm_cpu_seconds_per_gb", cpu_seconds / (flat_out.bytes as f64 / 1e9));
    let (cores, _) = Cores::split(FEW_CORES)?;
    cores.confine(&room[3])?;
    let confined = cores.run(|| Viewer::default().view(&*warm.sequence, &warm.folder(&room[3])))?;
    report.add("warm_four_cores_gb_per_second", confined.gigabytes_per_second());
    for (name, viewer, player) in
        [("warm_forwards", forwards, &room[1]), ("warm_backwards", backwards, &room[2])]
    {
        let viewing = viewer.view(&*warm.sequence, &warm.folder(player))?;
        add_lateness(&mut report, name, &viewing);
    }
    report.add("warm_uplink_bytes", (lab.traffic(ROOM)? - before).rx_bytes);
    report.add("machine_busy_fraction", load.busy_fraction_since()?);
    Ok(report)
}

fn add_lateness(report: &mut Report, pass: &str, viewing: &Viewing) {
    report.add(&format!("{pass}_late_frames"), viewing.late_frames);
    report.add(&format!("{pass}_slowest_frame_seconds"), viewing.slowest_frame_seconds);
}
