//! `rushes lab bench`: each benchmark starts its own lab, measures through real mounts, and
//! returns a [`Report`].

mod bucket;
mod cache;
mod churn;
mod cores;
mod crowd;
mod cut;
mod day;
mod desk;
pub mod disks;
mod everyday;
mod farm;
pub(crate) mod footage;
mod gateway;
mod handoff;
mod hub;
mod live;
pub mod meters;
mod morning;
mod names;
mod play;
mod reconnect;
mod report;
mod sequence;
mod single;
mod storage;
mod turns;
mod write;
mod years;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;

pub use self::report::{Report, Samples};
use crate::units::parse_duration;
use crate::{Spec, TemporaryLab};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// Chooses the data, the traffic and the faults
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
    /// Print the figures as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// A room reads one cold sequence at once
    Crowd(crowd::Arguments),
    /// Rooms drawn from a seed, where people load, play, scrub and copy
    Morning(morning::Arguments),
    /// One artist plays frames and scans headers
    Play(play::Arguments),
    /// One workstation with a few cores reads from a warm office, in each way that players do
    Desk(desk::Arguments),
    /// One workstation's speed, latency and memory
    Single(single::Arguments),
    /// Rate and memory over a very long sequence, through small caches
    Sequence(sequence::Arguments),
    /// What a large save costs in time, local disk and bucket requests
    Write(write::Arguments),
    /// Opening a project, copying small files in, a database and a log, over a real uplink
    Everyday(everyday::Arguments),
    /// What pinning a cut pulls, and whether it then renders offline (needs `ffmpeg`)
    Cut(cut::Arguments),
    /// Two workstations take turns at a file, a lock and a database (needs `sqlite3`)
    Turns(turns::Arguments),
    /// Starting, idling and serving with millions of blocks in the cache
    Cache(cache::Arguments),
    /// One desk scans a huge tree, opens a very wide folder and keeps a large pin
    Names(names::Arguments),
    /// Saves and reads over SMB, and the memory that fifty people take (needs Samba and libnss-wrapper)
    Gateway(gateway::Arguments),
    /// Commit rate, failover and latency of a large hub
    Hub(hub::Arguments),
    /// Reads, saves and repair while machines keep leaving
    Churn(churn::Arguments),
    /// An office with full caches works, empties for the night, and fills again at nine
    Day(day::Arguments),
    /// How soon a colleague can read a fresh render
    Handoff(handoff::Arguments),
    /// How far behind a recording its followers are, at the next desk and in another office
    Live(live::Arguments),
    /// Two farm nodes run tasks in turn, each on the frames of the last, with and without --wait-for-hub
    Farm(farm::Arguments),
    /// Reads, saves and receipts over an S3 bucket that is slow (needs `minio`)
    Bucket(bucket::Arguments),
    /// Many workstations replay their queues when the hub returns
    Reconnect(reconnect::Arguments),
    /// The bucket after months under a retention, and a huge round of the collector (needs libfaketime)
    Years(years::Arguments),
}

/// Flags for trying variants of the product under one benchmark.
#[derive(clap::Args)]
pub struct Settings {
    /// An extra argument for every `rushes mount`, such as --mount-arg=--threads=4
    #[arg(long = "mount-arg", allow_hyphen_values = true, value_name = "ARGUMENT")]
    mount_arguments: Vec<String>,
    /// The `rushes` that the nodes run, to measure another build [default: this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// The default TCP congestion control of the lab's machines, such as reno [default: this machine's]
    #[arg(long, value_name = "NAME")]
    congestion: Option<String>,
    /// Hold the uplinks' packets for up to this much longer each way, at random and in order
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    jitter: Option<Duration>,
    /// Keep the nodes' logs, as after a failure
    #[arg(long)]
    keep_logs: bool,
}

/// For the runs whose caches start full.
#[derive(clap::Args)]
pub struct Caches {
    /// Start with empty caches [default: full of blocks that were last used two months ago]
    // Gains a comparison with a new office. Off because a real one's caches are always full. Turn
    // it on to see what that costs. See journal/working-set.md.
    #[arg(long)]
    empty_caches: bool,
}

impl Caches {
    pub(crate) fn are_full(&self) -> bool {
        !self.empty_caches
    }
}

impl Settings {
    pub(crate) fn apply(&self, mut spec: Spec) -> Spec {
        spec.mount_arguments.extend(self.mount_arguments.iter().cloned());
        spec.jitter = self.jitter;
        spec.cable_binary = std::env::current_exe().ok();
        Spec { binary: self.binary.clone(), congestion: self.congestion.clone(), ..spec }
    }

    pub(crate) fn finish(&self, lab: &TemporaryLab, result: Result<Report>) -> Result<Report> {
        let mut report = lab.keeping_logs_on_error(result)?;
        // The others cover for a machine that dies, so no figure would show it.
        for node in lab.state()?.nodes.iter().filter(|node| node.has_panicked()) {
            report.fail(format!("{} panicked", node.name));
        }
        if self.keep_logs || report.has_failed() {
            lab.keep_logs();
            eprintln!("logs are kept in {}", lab.logs().display());
        }
        Ok(report)
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { benchmark, seed, json } = arguments;
    let report = match benchmark {
        Benchmark::Crowd(arguments) => crowd::run(arguments, seed),
        Benchmark::Morning(arguments) => morning::run(arguments, seed),
        Benchmark::Play(arguments) => play::run(arguments, seed),
        Benchmark::Desk(arguments) => desk::run(arguments, seed),
        Benchmark::Single(arguments) => single::run(arguments, seed),
        Benchmark::Sequence(arguments) => sequence::run(arguments, seed),
        Benchmark::Write(arguments) => write::run(arguments, seed),
        Benchmark::Everyday(arguments) => everyday::run(arguments, seed),
        Benchmark::Cut(arguments) => cut::run(arguments, seed),
        Benchmark::Turns(arguments) => turns::run(arguments, seed),
        Benchmark::Cache(arguments) => cache::run(arguments, seed),
        Benchmark::Names(arguments) => names::run(arguments, seed),
        Benchmark::Gateway(arguments) => gateway::run(arguments, seed),
        Benchmark::Hub(arguments) => hub::run(arguments, seed),
        Benchmark::Churn(arguments) => churn::run(arguments, seed),
        Benchmark::Day(arguments) => day::run(arguments, seed),
        Benchmark::Handoff(arguments) => handoff::run(arguments, seed),
        Benchmark::Live(arguments) => live::run(arguments, seed),
        Benchmark::Farm(arguments) => farm::run(arguments, seed),
        Benchmark::Bucket(arguments) => bucket::run(arguments, seed),
        Benchmark::Years(arguments) => years::run(arguments, seed),
        Benchmark::Reconnect(arguments) => reconnect::run(arguments, seed),
    }?;
    report.print(seed, json)
}
