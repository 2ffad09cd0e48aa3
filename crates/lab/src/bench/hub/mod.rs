//! `bench hub`: commit rate, failover and latency of a large hub.
//!
//! The replicas are real processes. The workstations are not: each is an enrolment of its own with
//! the shipped hub client and a feed, inside this process, and saves files that have no blocks in
//! the store. The same load is measured on a small tree and again on the large one.

pub(super) mod clients;
mod searching;
mod tree;

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rushes_hub_api::Enrolment;
use tracing::subscriber::NoSubscriber;
use walkdir::WalkDir;

use self::clients::{Clients, Pace};
use super::meters::{self, MachineLoad};
use super::storage::Storage;
use super::{Report, Settings};
use crate::parallel::retry;
use crate::units::MIB;
use crate::{Lab, Role, Spec, TemporaryLab};

const SMALL_TREE_FILES: u64 = 100_000;
/// What a file takes in one replica's folder, with room to spare.
const DISK_BYTES_PER_FILE: u64 = 800;
const RECOVERY_PATIENCE: Duration = Duration::from_secs(1800);
const FAILOVER_WINDOW: Duration = Duration::from_secs(6);

#[derive(clap::Args)]
pub struct Arguments {
    /// Files in the large tree; each takes about 500 bytes on each replica, under TMPDIR
    #[arg(long, default_value_t = 1_000_000)]
    files: u64,
    /// Workstations, each with its own connection
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u64).range(1..=20_000))]
    connections: u64,
    /// Commits a second while latency is measured; a twentieth as many folders are listed
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(20..))]
    rate: u32,
    /// How long each measurement lasts
    #[arg(long = "for", default_value = "15s", value_parser = humantime::parse_duration)]
    time: Duration,
    /// Time `usage` and `find` on the large tree instead
    #[arg(long)]
    search: bool,
    #[command(flatten)]
    storage: Storage,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let spec = arguments.settings.apply(arguments.storage.apply(Spec::new(&[])));
    meters::check_disk(arguments.files * DISK_BYTES_PER_FILE * spec.hubs as u64)?;
    let lab = TemporaryLab::up(&spec)?;
    let _bucket = lab.keeping_logs_on_error(arguments.storage.start(&lab))?;
    // Thousands of clients would each log every change of leader.
    let silence = || std::mem::forget(tracing::subscriber::set_default(NoSubscriber::new()));
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .enable_all()
        .on_thread_start(silence)
        .build()?;
    let measured = runtime.block_on(measure(&lab, &arguments, seed));
    arguments.settings.finish(&lab, measured)
}

/// The lab's own calls block. That holds up nothing, since the clients run on the runtime's threads.
async fn measure(lab: &Lab, arguments: &Arguments, seed: u64) -> Result<Report> {
    let mut report = Report::default();
    report.add("connections", arguments.connections);
    announce(format!("enrolling {} workstations", arguments.connections));
    let clients = Clients::enrol(lab, arguments.connections, seed).await?;
    if arguments.search {
        announce(format!("importing {} files", arguments.files));
        report.add("import_files_per_second", clients.fill(arguments.files).await?);
        let section = searching::measure(&clients, arguments.rate, arguments.time).await?;
        report.add_section("search", section);
        return Ok(report);
    }
    for (name, files) in [("small", SMALL_TREE_FILES), ("large", arguments.files)] {
        announce(format!("importing up to {files} files"));
        let mut section = Report::default();
        section.add("import_files_per_second", clients.fill(files).await?);
        section.add("files", clients.files_at_hub().await?);
        measure_load(lab, &clients, arguments, &mut section).await?;
        report.add_section(name, section);
    }
    report.add_section("recovery", measure_recovery(lab, &clients, arguments).await?);
    let (found, saved) = (clients.files_at_hub().await?, clients.files_saved());
    if found != saved {
        report.fail(format!("the hub has {found} files, and {saved} were committed"));
    }
    Ok(report)
}

async fn measure_load(
    lab: &Lab,
    clients: &Clients,
    arguments: &Arguments,
    report: &mut Report,
) -> Result<()> {
    announce("committing at a steady rate");
    let alone = clients.clone().commit(Pace::PerSecond(100), arguments.time / 5).await?;
    report.add_latencies("lone_commit", &alone.latencies);

    let (commits, listings) = tokio::try_join!(
        clients.clone().commit(Pace::PerSecond(arguments.rate), arguments.time),
        clients.clone().list(arguments.rate / 20, arguments.time),
    )?;
    report.add_latencies("commit", &commits.latencies);
    report.add_latencies("listing_of_1000", &listings.latencies);

    announce("committing flat out");
    let leader = lab.node(&lab.leader()?)?;
    let (load, cpu_seconds) = (MachineLoad::now()?, meters::cpu_seconds(&leader)?);
    let flat_out = clients.clone().commit(Pace::FlatOut, arguments.time).await?;
    let seconds = flat_out.elapsed.as_secs_f64();
    report.add("commits_per_second", (flat_out.latencies.count() as f64 / seconds).round());
    report.add_latencies("flat_out_commit", &flat_out.latencies);
    report.add("leader_cores", (meters::cpu_seconds(&leader)? - cpu_seconds) / seconds);
    report.add("machine_busy_fraction", load.busy_fraction_since()?);
    report.add("leader_changed", lab.leader()? != leader.name);
    let peaks: Result<Vec<_>> =
        lab.state()?.with_role(Role::Hub).map(meters::peak_memory_mib).collect();
    report.add("replica_peak_memory_mib", peaks?.into_iter().fold(0.0, f64::max));
    // Tables come and go as they are merged.
    let files = WalkDir::new(leader.data.join("replica")).into_iter().flatten();
    let bytes: u64 = files.filter_map(|it| Some(it.metadata().ok()?.blocks() * 512)).sum();
    report.add("replica_disk_mib", bytes / MIB);
    report.add("replica_bytes_per_file", bytes / clients.files_saved());
    Ok(())
}

async fn measure_recovery(lab: &Lab, clients: &Clients, arguments: &Arguments) -> Result<Report> {
    let mut report = Report::default();
    let victim = lab.leader()?;
    let load = |time| tokio::spawn(clients.clone().commit(Pace::PerSecond(arguments.rate), time));

    announce("killing the leader");
    let commits = load(FAILOVER_WINDOW);
    tokio::time::sleep(FAILOVER_WINDOW / 6).await;
    lab.kill(&[&victim])?;
    let commits = commits.await??;
    report.add("failover_gap_seconds", commits.longest_gap.as_secs_f64());
    report.add_latencies("failover_commit", &commits.latencies);

    announce("restarting it");
    report.add("restart_seconds", start_and_wait(lab, &victim)?.as_secs_f64());

    announce("replacing it");
    lab.wipe(&[&victim])?;
    let commits = load(arguments.time);
    report.add("replacement_seconds", start_and_wait(lab, &victim)?.as_secs_f64());
    report.add_latencies("commit_during_replacement", &commits.await??.latencies);
    Ok(report)
}

/// How long a replica takes from its start until it has caught up and is one of three voters.
fn start_and_wait(lab: &Lab, name: &str) -> Result<Duration> {
    let (node, started) = (lab.node(name)?, Instant::now());
    let log_bytes = std::fs::metadata(&node.log)?.len() as usize;
    lab.start(&[name])?;
    retry(RECOVERY_PATIENCE, || {
        let log = std::fs::read(&node.log)?;
        ensure!(
            String::from_utf8_lossy(&log[log_bytes..]).contains("serves clients"),
            "{name} is not serving"
        );
        let status = lab.hub_status()?;
        ensure!(
            status["learners"].as_array().is_some_and(Vec::is_empty),
            "{name} does not vote: {status}"
        );
        Ok(())
    })?;
    Ok(started.elapsed())
}

/// A full-size run takes many minutes, and progress bars show only on a terminal.
fn announce(step: impl std::fmt::Display) {
    eprintln!("{} {step}", humantime::format_rfc3339_seconds(std::time::SystemTime::now()));
}

/// The bench stands in for the store, which also has this key.
pub(super) fn receipt_key(lab: &Lab) -> Result<rushes_format::ReceiptKey> {
    Enrolment::load(&lab.node("store-1")?.data)?
        .secrets
        .receipts
        .context("the store has no receipt key")
}
