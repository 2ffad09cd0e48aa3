//! `bench handoff`: how soon a colleague can read a fresh render, store-first against LAN-first.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::footage::{self, AUTHOR as REMOTE, ELSEWHERE, Footage, ROOM};
use super::storage::Storage;
use super::{Report, Settings, meters};
use crate::load::{Sequence, Source, Viewer};
use crate::pictures::{self, Amount};
use crate::studio::check_memory;
use crate::units::{MIB, Rate, parse_size};
use crate::{Lab, Links, Spec, TemporaryLab, parallel};

const HANDOFF: &str = "colleague_has_read_it_seconds";

#[derive(clap::Args)]
pub struct Arguments {
    /// The size of the render
    #[arg(long = "size", default_value = "2GiB", value_parser = parse_size, value_name = "SIZE")]
    size_bytes: u64,
    /// How many numbered frames to cut it into; 1 makes one movie file
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..100_000))]
    frames: u64,
    /// Workstations in the author's office
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(4..))]
    machines: u16,
    /// How many times to measure each way, alternately
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    rounds: u16,
    /// Meanwhile, the rest of the office reads a cold file of this size
    #[arg(long = "crowd", value_parser = parse_size, value_name = "SIZE")]
    crowd_bytes: Option<u64>,
    #[arg(long, default_value = "1gbit", value_name = "RATE")]
    uplink: Rate,
    #[arg(long, default_value = "10gbit", value_name = "RATE")]
    lan: Rate,
    /// Add this round trip to each uplink
    #[arg(long, value_parser = humantime::parse_duration, value_name = "TIME")]
    rtt: Option<Duration>,
    /// Keep the office's disks in memory, when one disk cannot stand in for all of theirs
    // Gains a handover that one shared disk does not limit: a movie took 4.83 to 4.89 s, against
    // 8.50 s. Off because every copy takes memory. Turn it on when one disk holds every node. See
    // journal/measurements.md.
    #[arg(long)]
    tmpfs: bool,
    #[command(flatten)]
    storage: Storage,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    pictures: pictures::Arguments,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let pictures = arguments.pictures.open(seed)?;
    let amount = Amount::Bytes(Some(arguments.size_bytes));
    let footage = pictures.as_ref().map(|pictures| pictures.footage(amount, None)).transpose()?;
    let size_bytes = footage.as_ref().map_or(arguments.size_bytes, Source::total_bytes);
    let mut rounds = [Vec::new(), Vec::new()];
    for round in 0..u64::from(arguments.rounds) {
        for (lan_first, reports) in ["off", "on"].into_iter().zip(&mut rounds) {
            eprintln!("LAN-first {lan_first}, round {} of {}", round + 1, arguments.rounds);
            let seed = seed.wrapping_add(round);
            let noise = Sequence { seed, size_bytes, frames: arguments.frames }.checked()?;
            let render = footage.as_ref().map_or(noise.as_ref(), |footage| footage as &dyn Source);
            let dailies = arguments.crowd_bytes.map(|bytes| Sequence::movie(!seed, bytes));
            let lab = start_lab(&arguments, size_bytes, lan_first)?;
            let _bucket = lab.keeping_logs_on_error(arguments.storage.start(&lab))?;
            let report = measure_with_crowd(&lab, render, dailies);
            reports.push(arguments.settings.finish(&lab, report)?);
        }
    }
    let mut report = Report::default();
    report.add("size_bytes", size_bytes);
    footage.iter().for_each(|footage| pictures::describe(&mut report, footage));
    report.add("machines", arguments.machines);
    report.add("disks_in_memory", arguments.tmpfs);
    let mut handoffs = Vec::new();
    for (name, rounds) in ["store_first", "lan_first"].into_iter().zip(rounds) {
        let mut section = Report::default();
        section.add_rounds(rounds);
        handoffs.push(section.get(HANDOFF).and_then(|seconds| seconds.as_f64()).context(HANDOFF)?);
        report.add_section(name, section);
    }
    report.add("times_sooner", handoffs[0] / handoffs[1]);
    Ok(report)
}

fn start_lab(arguments: &Arguments, size_bytes: u64, lan_first: &str) -> Result<TemporaryLab> {
    let Arguments { uplink, lan, rtt, .. } = *arguments;
    let crowd_bytes = arguments.crowd_bytes.unwrap_or(0);
    // What any one machine, and all of them, may come to hold.
    let most_bytes = size_bytes.saturating_add(crowd_bytes);
    let office_bytes = size_bytes
        .saturating_mul(6)
        .saturating_add(crowd_bytes.saturating_mul(arguments.machines.into()));
    let mut spec = arguments.settings.apply(Spec {
        cache_bytes: most_bytes.saturating_mul(3) / 2,
        links: Links { uplink: Some(uplink), lan: Some(lan), rtt, namespaces: true },
        ..Spec::new(&[(ROOM, arguments.machines.into()), (ELSEWHERE, 1)])
    });
    spec.mount_arguments.push(format!("--lan-first={lan_first}"));
    // The store and the other office have a copy too.
    let elsewhere_bytes = most_bytes.saturating_mul(2);
    meters::check_disk(elsewhere_bytes.saturating_add(if arguments.tmpfs {
        0
    } else {
        office_bytes
    }))?;
    TemporaryLab::up_after(&arguments.storage.apply(spec), |lab| {
        if arguments.tmpfs {
            check_memory(1, office_bytes)?;
            let disk_bytes = 3 * most_bytes + 128 * MIB;
            lab.workstations(ROOM)?
                .iter()
                .try_for_each(|node| lab.limit_disk(&node.name, disk_bytes))?;
        }
        Ok(())
    })
}

fn measure_with_crowd(lab: &Lab, render: &dyn Source, dailies: Option<Sequence>) -> Result<Report> {
    // A store that has only just started is not timed.
    Footage::publish(lab, "store-is-up", Sequence::movie(0, MIB))?;
    let Some(dailies) = dailies else { return measure(lab, render) };
    let crowd = &lab.workstations(ROOM)?[2..];
    let floor = meters::floor(lab, &crowd[0], dailies.size_bytes)?;
    let footage = Footage::publish(lab, "dailies", dailies)?;
    footage::catch_up(lab, crowd)?;
    let at = footage::starting_time(crowd.len());
    let readers: Vec<_> =
        crowd.iter().map(|node| footage.start_reader(lab, node, at)).collect::<Result<_>>()?;
    parallel::sleep_until(at);
    let mut report = measure(lab, render)?;
    let slowest = readers
        .into_iter()
        .try_fold(0.0, |slowest, reader| anyhow::Ok(reader.finish()?.seconds.max(slowest)))?;
    report.add("crowd_slowest_over_floor", slowest / floor.seconds);
    Ok(report)
}

/// Every time counts from the first byte written.
fn measure(lab: &Lab, render: &dyn Source) -> Result<Report> {
    let room = lab.workstations(ROOM)?;
    let folder = |name: &str| lab.mount(name).map(|mount| mount.join("render"));
    let sent_on_lan =
        || room.iter().map(|node| Ok(lab.traffic(&node.name)?.tx_bytes)).sum::<Result<u64>>();
    let (author, colleague) = (&room[0].name, &room[1].name);
    let (written_to, uplink_before, lan_before) =
        (folder(author)?, lab.traffic(ROOM)?, sent_on_lan()?);
    let author_before = lab.traffic(author)?;
    let (load, began) = (meters::MachineLoad::now()?, Instant::now());
    let seconds = || began.elapsed().as_secs_f64();
    let read_on = |name: &str| {
        lab.artist("sync", &lab.mount(name)?, &[])?;
        let opened = seconds();
        Ok::<_, anyhow::Error>((opened, Viewer::default().view(render, &folder(name)?)?))
    };

    let mut report = Report::default();
    render.copy_to(&written_to)?;
    report.add("closed_seconds", seconds());
    lab.artist("sync", &written_to, &[])?;
    report.add("committed_seconds", seconds());
    report.add("author_may_shut_down", &lab.report("status", &written_to)?["safe_to_shut_down"]);
    thread::scope(|scope| {
        let remote = scope.spawn(|| read_on(REMOTE));
        let (opened, viewing) = read_on(colleague)?;
        report.add(HANDOFF, opened + viewing.seconds);
        report.add("machine_busy_fraction", load.busy_fraction_since()?);
        lab.artist("sync", &written_to, &["--archived"])?;
        report.add("archived_seconds", seconds());
        let (opened, viewing) = parallel::join(remote)?;
        report.add("other_office_first_byte_seconds", opened + viewing.first_byte_seconds);
        report.add("other_office_has_read_it_seconds", opened + viewing.seconds);
        anyhow::Ok(())
    })?;

    let over_size = |bytes: u64| bytes as f64 / render.total_bytes() as f64;
    let uplink = lab.traffic(ROOM)? - uplink_before;
    report.add("uplink_out_over_size", over_size(uplink.tx_bytes));
    report.add("uplink_in_over_size", over_size(uplink.rx_bytes));
    report.add(
        "lan_over_size",
        over_size((sent_on_lan()? - lan_before).saturating_sub(uplink.tx_bytes)),
    );
    report.add("author_sent_over_size", over_size((lab.traffic(author)? - author_before).tx_bytes));
    Ok(report)
}
