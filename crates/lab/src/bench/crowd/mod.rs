//! `bench crowd`: a room reads one cold sequence, against one plain TCP stream on the same uplink.

mod bystander;
mod case;
mod hiccups;
mod material;
mod outage;
mod round;

use std::net::TcpListener;
use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{SeedableRng, rngs::StdRng};

use self::case::Case;
use self::material::Material;
use self::outage::Outage;
use self::round::Round;
use super::footage::{ELSEWHERE, ROOM};
use super::storage::Storage;
use super::{Caches, Report, Settings, meters};
use crate::load::Viewer;
use crate::studio::check_memory;
use crate::studio::mounts::set_fast_tmpfs;
use crate::studio::s3::{Proxy, S3, Treatment};
use crate::units::{MIB, Rate, parse_duration, parse_size};
use crate::{Lab, Links, Role, Spec, TemporaryLab, Wiring, pictures};

/// What a workstation's disk holds besides its cache.
const DISK_OVERHEAD_BYTES: u64 = 128 * MIB;
/// The most copies of the sequence that the idle machines hold between them.
const IDLE_COPIES: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    /// Workstations that read, each through its own mount
    #[arg(long, default_value_t = 16)]
    readers: usize,
    /// Further workstations in the office, which read nothing. Slow ports go to these first
    #[arg(long, default_value_t = 0, value_name = "N")]
    idle: usize,
    /// The size of the sequence [default: 1GiB, or all of ready footage]
    #[arg(long = "size", value_parser = parse_size, value_name = "SIZE")]
    size_bytes: Option<u64>,
    /// The mean size of a frame
    #[arg(long = "frame-size", default_value = "12MB", value_parser = parse_size, value_name = "SIZE")]
    frame_bytes: u64,
    /// With --pictures: make this many frames of 4K, in place of --size
    #[arg(long = "4k-frames", requires = "paths", conflicts_with = "size_bytes", value_name = "N")]
    frames_of_4k: Option<NonZeroU32>,
    /// What to measure. Join words with +: file or frames; staggered (readers arrive over three
    /// quarters of the floor's time); bystander; churn (5% of the office are killed, frozen or cut off); warm
    /// (`rushes warm` first); failover (the hub's leader is killed); download (a plain TCP stream of
    /// the same size starts beside the crowd); hiccups (the office and the store keep freezing for a
    /// moment); and one outage: restart (of the stores), uplink (cut),
    /// throttle (the bucket; needs `minio`), store-lost or store-frozen (one of two), or for a quarter
    /// of the readers cables (cut), starved (frozen) or congested (ports a hundredth as fast)
    ///
    /// With --pictures, their format decides between file and frames, and one more word has the room
    /// read a second version, with the first in the office: v2-shot (one in ten is changed), v2-trim,
    /// v2-title (a longer header), v2-faststart, or v2-given (see --second-version)
    ///
    /// [default: file,frames,frames+staggered,file+bystander; with --pictures, frames or file]
    #[arg(long = "case", value_delimiter = ',')]
    cases: Vec<Case>,
    /// How long an outage lasts
    #[arg(long, default_value = "2s", value_parser = parse_duration, value_name = "TIME")]
    outage: Duration,
    /// How many times to measure each case, with fresh footage
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    rounds: u16,
    #[arg(long, default_value = "1gbit", value_name = "RATE")]
    uplink: Rate,
    #[arg(long, default_value = "10gbit", value_name = "RATE")]
    lan: Rate,
    /// Add this round trip to each uplink
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    rtt: Option<Duration>,
    /// Each workstation's cache [default: a quarter more than the sequence]
    #[arg(long = "cache", value_parser = parse_size, value_name = "SIZE")]
    cache_bytes: Option<u64>,
    /// Keep the room's caches in memory, when one disk cannot stand in for all of theirs
    // Gains a run that one shared disk does not limit; that was not measured for a crowd. Off
    // because every cache takes memory. Turn it on for large rooms. See journal/measurements.md.
    #[arg(long)]
    tmpfs: bool,
    /// Hold each reader and its workstation to an equal share of the cores, as on a machine of their own
    // Gains blocks that stay in one group of cores' cache. Off because a share cannot borrow idle
    // cores. Turn it on for a few fast readers on a large server. See journal/ten-gigabits.md.
    #[arg(long)]
    own_cores: bool,
    #[command(flatten)]
    viewer: Viewer,
    #[command(flatten)]
    wiring: Wiring,
    #[command(flatten)]
    caches: Caches,
    #[command(flatten)]
    storage: Storage,
    /// Run one round of the collector after another meanwhile
    // Gains nothing: it shows what collecting costs a crowd. Off because a studio has one round a
    // day. Turn it on after changing the collector. See journal/collector.md.
    #[arg(long)]
    collecting: bool,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    pictures: pictures::Arguments,
}

pub fn run(mut arguments: Arguments, seed: u64) -> Result<Report> {
    let pictures = arguments.pictures.open(seed)?;
    let material = Material::prepare(pictures.as_ref(), &arguments)?;
    if arguments.cases.is_empty() {
        arguments.cases = material.default_cases();
    }
    let rounds_of = |case| (1..=arguments.rounds).map(move |round| (case, round));
    let turns: Vec<Turn> = arguments.cases.iter().flat_map(rounds_of).collect();
    // Equal bytes are equal blocks in any project, so pictures are cold only once in a lab.
    let turns_per_lab = if matches!(material, Material::Noise { .. }) { turns.len() } else { 1 };
    let mut random = StdRng::seed_from_u64(seed);
    let (mut first, mut rounds) = (None, Vec::new());
    for turns in turns.chunks(turns_per_lab) {
        let conditions = in_one_lab(&arguments, &material, turns, &mut random, &mut rounds)?;
        if conditions.has_failed() {
            return Ok(conditions);
        }
        first.get_or_insert(conditions);
    }
    let mut report = first.unwrap_or_default();
    for case in &arguments.cases {
        let mut section = Report::default();
        section.add_rounds(rounds.drain(..usize::from(arguments.rounds)).collect());
        report.add_section(&case.name, section);
    }
    Ok(report)
}

/// A case, and which of its rounds.
type Turn<'a> = (&'a Case, u16);

/// Adds each turn's figures to `rounds`, and returns the conditions that they were measured in.
fn in_one_lab(
    arguments: &Arguments,
    material: &Material,
    turns: &[Turn],
    random: &mut StdRng,
    rounds: &mut Vec<Report>,
) -> Result<Report> {
    let size_bytes = material.size_bytes(None);
    let churn = arguments.cases.iter().any(|case| case.churn);
    ensure!(arguments.readers > usize::from(churn), "too few --readers: none would be left");
    let with_bystander = arguments.cases.iter().any(|case| case.bystander);
    let machines = arguments
        .readers
        .saturating_add(usize::from(with_bystander))
        .saturating_add(arguments.idle);
    let outages = || arguments.cases.iter().filter_map(|case| case.outage);
    let stores = 1 + usize::from(outages().any(Outage::needs_second_store));
    let mut spec = arguments.settings.apply(Spec {
        stores,
        cache_bytes: arguments.cache_bytes.unwrap_or(size_bytes.saturating_add(size_bytes / 4)),
        node_metrics: true,
        full_caches: arguments.caches.are_full(),
        links: Links {
            uplink: Some(arguments.uplink),
            lan: Some(arguments.lan),
            rtt: arguments.rtt,
            namespaces: true,
        },
        wiring: arguments.wiring.clone(),
        ..Spec::new(&[(ROOM, machines), (ELSEWHERE, 1)])
    });

    let disk_bytes = spec.cache_bytes.saturating_add(DISK_OVERHEAD_BYTES);
    let round_bytes = size_bytes
        .saturating_mul(material.versions())
        .saturating_add(bystander::DATA_BYTES * u64::from(with_bystander));
    let written_bytes = round_bytes.saturating_mul(turns.len() as u64);
    let disks = if arguments.tmpfs { 2 } else { machines as u64 + 2 };
    meters::check_disk(
        disk_bytes.min(written_bytes).saturating_mul(disks).saturating_add(written_bytes),
    )?;
    let latency = arguments.storage.bucket_latency;
    let needs_s3 = latency.is_some() || outages().any(|outage| outage == Outage::Throttle);
    let s3 = needs_s3.then(S3::start).transpose()?;
    let bucket = s3.as_ref().map(|s3| &s3.proxy);
    if let Some(bucket) = bucket {
        spec = Spec { stores: 0, ..spec.over_s3(bucket.address) };
    }
    let lab = TemporaryLab::up_after(&spec, |lab| {
        if arguments.tmpfs {
            // Idle machines hold little but their share of the office's copies.
            check_memory(machines - arguments.idle + IDLE_COPIES.min(arguments.idle), disk_bytes)?;
            lab.workstations(ROOM)?
                .iter()
                .try_for_each(|node| set_fast_tmpfs(node.disk(), disk_bytes))?;
        }
        Ok(())
    })?;
    let started =
        bucket.map_or(Ok(()), |bucket| (0..stores).try_for_each(|_| add_store(&lab, bucket)));
    let report = started.and_then(|()| {
        let (conditions, floor) = conditions(&lab, arguments, material, &spec, turns[0].0)?;
        for (number, &(case, round)) in turns.iter().enumerate() {
            eprintln!("{}, round {round} of {}", case.name, arguments.rounds);
            if let Some((bucket, latency)) = bucket.zip(latency) {
                bucket.set(move |_| Treatment::Delay(latency));
            }
            let (lab, project) = (&*lab, format!("crowd-{number}"));
            let round = Round { lab, arguments, material, case, bucket, floor, project };
            rounds.push(match arguments.collecting {
                true => super::years::while_collecting(lab, || round.run(random))?,
                false => round.run(random)?,
            });
        }
        Ok(conditions)
    });
    arguments.settings.finish(&lab, report)
}

/// A store's network must exist before the bucket can listen in it.
fn add_store(lab: &Lab, bucket: &Proxy) -> Result<()> {
    let store = lab.add(Role::Store, None)?;
    bucket.serve(lab.inside(&store.name, || Ok(TcpListener::bind(bucket.address)?))?)?;
    lab.start(&[store])?;
    lab.wait_for_offices()
}

fn conditions(
    lab: &Lab,
    arguments: &Arguments,
    material: &Material,
    spec: &Spec,
    case: &Case,
) -> Result<(Report, meters::Floor)> {
    let room = lab.workstations(ROOM)?;
    meters::wait_for_quiet_uplink(lab, ROOM)?;
    let priming_bytes = lab.traffic(ROOM)?.rx_bytes;
    let size_bytes = material.size_bytes(case.revision);
    let floor = meters::floor(lab, &room[0], size_bytes)?;
    let mut report = Report::default();
    report.add("readers", arguments.readers);
    report.add("idle_machines", arguments.idle);
    report.add("size_bytes", size_bytes);
    material.describe(&mut report);
    report.add("cache_bytes", spec.cache_bytes);
    report.add("caches_in_memory", arguments.tmpfs);
    report.add("uplink", arguments.uplink.to_string());
    report.add("lan", arguments.lan.to_string());
    report.add("rtt_ms", arguments.rtt.unwrap_or_default().as_millis());
    report.add("uplink_bytes_before_reading", priming_bytes);
    report.add("floor_seconds", floor.seconds);
    report.add("cold_stream_seconds", floor.cold_seconds);
    // Headers take 4%. Much less than that, and the floor is too kind.
    let wire_seconds = size_bytes as f64 * 8.0 / arguments.uplink.bits_per_second as f64;
    report.add("floor_share_of_uplink", wire_seconds / floor.seconds);
    Ok((report, floor))
}
