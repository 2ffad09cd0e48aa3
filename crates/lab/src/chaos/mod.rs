//! `rushes lab chaos`: uneven load through real mounts while nodes fail, checked against each promise.
//!
//! A run is a series of short [`episode`]s on one studio, so that a violation comes with a small
//! record, while the studio ages as it would in use. Every disk is a tmpfs, so that it can be filled.
//! The seed fixes the faults and each artist's choices, but not how they interleave.

mod artist;
mod check;
mod episode;
mod record;
mod saboteur;
mod screening;

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use rand::{SeedableRng, rngs::StdRng};

use self::episode::{Episode, RENDERS};
use self::record::{Histories, Kind, Record, What};
use crate::bench::{Report, Settings};
use crate::studio::{OfficeSize, check_memory};
use crate::units::{MIB, parse_duration, parse_size};
use crate::{Lab, Links, Node, Role, Spec, TemporaryLab};

/// Small enough that eviction is constant.
const CACHE_RENDERS: u64 = 5;
const NODE_DISK_BYTES: u64 = 512 * MIB;
/// A generous bound on what one workstation's small saves add to the store in a second.
const SAVED_BYTES_PER_SECOND: u64 = MIB / 8;
const VIOLATIONS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Chooses the faults and the load
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long to go on starting episodes
    #[arg(long = "for", default_value = "2m", value_parser = parse_duration, value_name = "TIME")]
    duration: Duration,
    /// How long each spell of faults lasts, before the studio is healed and checked
    #[arg(long, default_value = "20s", value_parser = parse_duration, value_name = "TIME")]
    episode: Duration,
    #[arg(long, value_delimiter = ',', default_value = "soho=6,leith=2", value_name = "NAME=N")]
    offices: Vec<OfficeSize>,
    #[arg(long, default_value_t = 3)]
    hubs: usize,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    stores: u8,
    /// The size of each episode's large saves
    #[arg(long = "render", default_value = "24MiB", value_parser = parse_size, value_name = "SIZE")]
    render_bytes: u64,
    #[command(flatten)]
    links: Links,
    #[command(flatten)]
    settings: Settings,
    /// Print the totals as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    ensure!(arguments.episode >= Duration::from_secs(1), "--episode must be 1s or more");
    ensure!(arguments.render_bytes <= 1024 * MIB, "--render must be 1GiB or less");
    let spec = arguments.settings.apply(Spec {
        offices: arguments.offices.clone(),
        hubs: arguments.hubs,
        stores: arguments.stores.into(),
        cache_bytes: (CACHE_RENDERS * arguments.render_bytes).max(64 * MIB),
        links: Links { namespaces: true, ..arguments.links },
        ..Spec::new(&[])
    });
    let lab = TemporaryLab::up_after(&spec, |lab| give_disks(lab, &arguments, &spec))?;
    let report = arguments.settings.finish(&lab, run_episodes(&lab, &arguments))?;
    report.print(arguments.seed, arguments.json)
}

fn give_disks(lab: &Lab, arguments: &Arguments, spec: &Spec) -> Result<()> {
    let state = lab.state()?;
    let seconds = arguments.duration.saturating_add(arguments.episode).as_secs();
    let workstations = state.with_role(Role::Workstation).count() as u64;
    let bytes_per_second = workstations * SAVED_BYTES_PER_SECOND
        + RENDERS as u64 * arguments.render_bytes / arguments.episode.as_secs();
    let reels_bytes = screening::REELS * screening::RENDERS_PER_REEL * arguments.render_bytes;
    let size_of = |node: &Node| match node.role {
        // The first store's disk has the bucket.
        Role::Store if node.name == "store-1" => {
            bytes_per_second.saturating_mul(seconds).saturating_add(NODE_DISK_BYTES + reels_bytes)
        }
        Role::Hub | Role::Store => NODE_DISK_BYTES,
        Role::Workstation | Role::Peer => {
            NODE_DISK_BYTES + spec.cache_bytes + arguments.render_bytes
        }
    };
    let total_bytes = state.nodes.iter().map(size_of).fold(0, u64::saturating_add);
    check_memory(1, total_bytes).context("shorten --for, or lower --render")?;
    state.nodes.iter().try_for_each(|node| lab.limit_disk(&node.name, size_of(node)))
}

fn run_episodes(lab: &Lab, arguments: &Arguments) -> Result<Report> {
    let nodes = lab.state()?.nodes;
    let mut random = StdRng::seed_from_u64(arguments.seed);
    let mut totals: BTreeMap<String, u64> = BTreeMap::new();
    let mut past: Vec<(String, Histories)> = Vec::new();
    let began = Instant::now();
    for number in 1.. {
        let faults = saboteur::plan(&nodes, arguments.episode, &mut random)?;
        let episode = Episode::new(lab, number, arguments.episode, arguments.render_bytes)?;
        let outcome = episode.run(&faults, &mut random);
        let events_only = Record { events: episode.recorder.events(), ..Record::default() };
        let record_path = lab.logs().join("record.json");
        fs::write(
            &record_path,
            serde_json::to_vec_pretty(outcome.as_ref().unwrap_or(&events_only))?,
        )?;
        let record = outcome.with_context(|| format!("episode {number}"))?;

        let mut violations = check::check(&record);
        if let Some((project, histories)) = past.choose(&mut random) {
            let now = episode.unless_it_hangs(|| episode.histories(project, &mut random));
            let now = now.context("rereading an old project")?;
            violations.extend(check::unchanged(histories, &now));
        }
        violations.iter().take(VIOLATIONS_SHOWN).for_each(|violation| eprintln!("{violation}"));
        ensure!(
            violations.is_empty(),
            "episode {number} broke promises {} times: see {}",
            violations.len(),
            record_path.display()
        );

        let fault_names = faults.iter().map(|fault| {
            format!("faults_{}", serde_json::json!(fault.kind).as_str().unwrap_or_default())
        });
        for name in fault_names.chain(tally(&record).map(str::to_owned)) {
            *totals.entry(name).or_default() += 1;
        }
        *totals.entry("of_those_faults_during_a_lan_first_save".to_owned()).or_default() +=
            u64::from(episode.faults_while_unarchived.load(Ordering::Relaxed));
        totals.insert("episodes".to_owned(), number);
        eprintln!(
            "episode {number} kept every promise: {} faults, {} events",
            faults.len(),
            record.events.len()
        );
        past.push((episode.project, record.histories));
        if began.elapsed() >= arguments.duration {
            break;
        }
    }
    let mut report = Report::default();
    report.add("seconds", began.elapsed().as_secs());
    totals.iter().for_each(|(name, count)| report.add(name, count));
    report.add("violations", 0);
    Ok(report)
}

/// Names one counter for each thing that happened, to show that the run was not idle.
fn tally(record: &Record) -> impl Iterator<Item = &'static str> {
    let events = record.events.iter().filter_map(|event| match &event.what {
        What::Save { errno: None, .. } => Some("saves_acknowledged"),
        What::Save { .. } => Some("saves_refused_or_cut_short"),
        What::Read { result: Ok(_), .. } => Some("reads_checked"),
        What::Read { .. } => Some("reads_failed"),
        What::Stream { errno: None, .. } => Some("streams_played_out"),
        What::Stream { .. } => Some("streams_ended_by_an_excusing_fault"),
        What::Reserve { .. } => Some("reservations_granted"),
        _ => None,
    });
    events.chain(record.histories.values().flatten().map(|version| match version.kind {
        Kind::Side => "conflict_sides",
        Kind::Unfinished => "unfinished_saves",
        _ => "versions",
    }))
}
