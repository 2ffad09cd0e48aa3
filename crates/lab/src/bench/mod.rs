//! `rushes lab bench`: each benchmark starts its own lab, measures through real mounts, and
//! returns a [`Report`].

mod churn;
mod handoff;
mod hub;
mod reconnect;
mod report;

use anyhow::Result;

pub use self::report::{Report, Samples};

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
    /// Commit rate, failover and latency of a large hub
    Hub(hub::Arguments),
    /// Reads, saves and repair while machines keep leaving
    Churn(churn::Arguments),
    /// How soon a colleague can read a fresh render
    Handoff(handoff::Arguments),
    /// Many workstations replay their queues when the hub returns
    Reconnect(reconnect::Arguments),
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { benchmark, seed, json } = arguments;
    let report = match benchmark {
        Benchmark::Hub(arguments) => hub::run(arguments, seed),
        Benchmark::Churn(arguments) => churn::run(arguments, seed),
        Benchmark::Handoff(arguments) => handoff::run(arguments, seed),
        Benchmark::Reconnect(arguments) => reconnect::run(arguments, seed),
    }?;
    report.print(seed, json)
}
