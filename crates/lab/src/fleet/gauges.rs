//! What a machine's processors, disks and memory are doing, and what its nodes have counted.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};

use super::record::{Clock, Gauges};
use crate::bench::meters;

const SAMPLE_SECONDS: f32 = 2.0;
const METRICS_PATIENCE: Duration = Duration::from_millis(500);
/// The columns of `/proc/stat`.
pub const CORE_STATES: [&str; 8] =
    ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"];
const METRICS: [&str; 5] = ["swarm", "wire", "store", "office_members", "hub_is_leader"];

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long)]
    name: String,
    /// The node's process
    #[arg(long)]
    pid: u32,
    /// Where it serves its metrics
    #[arg(long, value_name = "IP:PORT")]
    scrape: Option<SocketAddr>,
    #[command(flatten)]
    clock: Clock,
}

pub fn watch(Arguments { name, pid, scrape, clock }: &Arguments) -> Result<Gauges> {
    clock.end_on_signal()?;
    Ok(sample(name, *clock, 0.0, || vec![*pid], *scrape))
}

/// From the start until `linger` seconds after the end. What cannot be read keeps its last value.
pub fn sample(
    name: &str,
    clock: Clock,
    linger: f32,
    pids: impl Fn() -> Vec<u32>,
    metrics: Option<SocketAddr>,
) -> Gauges {
    let cores = std::thread::available_parallelism().map_or(1, Into::into);
    let mut gauges = Gauges { name: name.to_owned(), cores, ..Gauges::default() };
    let (mut values, mut cpu_seconds) = (BTreeMap::new(), HashMap::new());
    for turn in (0u32..).take_while(|turn| clock.reaches(*turn as f32 * SAMPLE_SECONDS, linger)) {
        gauges.times.push(clock.now());
        let pids = pids();
        cpu_seconds.extend(pids.iter().flat_map(|&it| meters::cpu_seconds_of(it).map(|s| (it, s))));
        let memory = pids.iter().filter_map(|&pid| meters::memory_mib_of(pid).ok());
        let own = meters::cpu_seconds_of(std::process::id()).unwrap_or_default();
        values.extend([
            ("nodes_cpu".to_owned(), cpu_seconds.values().sum()),
            ("lab_cpu".to_owned(), own),
            ("largest_node_mib".to_owned(), memory.clone().fold(0.0, f64::max)),
            ("nodes_mib".to_owned(), memory.sum()),
        ]);
        values.extend(machine());
        values.extend(metrics.and_then(|address| counters(address).ok()).unwrap_or_default());
        for (name, value) in &values {
            let before = || vec![0.0; turn as usize];
            gauges.series.entry(name.clone()).or_insert_with(before).push(*value as f32);
        }
    }
    gauges
}

/// Seconds, but for the bytes through each interface.
fn machine() -> Vec<(String, f64)> {
    let read = |path: &str| fs::read_to_string(path).unwrap_or_default();
    let numbers = |line: &str| Vec::from_iter(line.split_whitespace().flat_map(str::parse::<f64>));
    let ticks = numbers(read("/proc/stat").lines().next().unwrap_or_default());
    let seconds = ticks.iter().map(|it| it / rustix::param::clock_ticks_per_second() as f64);
    let mut values = Vec::from_iter(CORE_STATES.map(str::to_owned).into_iter().zip(seconds));
    for resource in ["cpu", "io", "memory"] {
        let pressure = read(&format!("/proc/pressure/{resource}"));
        let total =
            pressure.lines().next().and_then(|it| it.rsplit('=').next()?.parse::<f64>().ok());
        values.extend(total.map(|micros| (format!("stalled_on_{resource}"), micros / 1e6)));
    }
    for (name, row) in read("/proc/net/dev").lines().filter_map(|line| line.split_once(':')) {
        if let [received, _, _, _, _, _, _, _, sent, ..] = numbers(row)[..]
            && received > 0.0
        {
            let name = name.trim();
            values.extend([(format!("rx_{name}"), received), (format!("tx_{name}"), sent)]);
        }
    }
    values
}

/// The sum of each metric's series.
fn counters(address: SocketAddr) -> Result<BTreeMap<String, f64>> {
    let mut sums = BTreeMap::new();
    for (name, value) in meters::series(address, METRICS_PATIENCE)? {
        let name = name.trim_start_matches("rushes_");
        if METRICS.iter().any(|start| name.starts_with(start)) {
            *sums.entry(name.to_owned()).or_default() += value;
        }
    }
    Ok(sums)
}

/// How long the calling thread has run, and how long it has waited for a core.
pub fn thread_seconds() -> Result<(f32, f32)> {
    let text = fs::read_to_string("/proc/thread-self/schedstat")?;
    let mut seconds = text.split(' ').flat_map(str::parse::<f32>).map(|nanos| nanos / 1e9);
    seconds.next().zip(seconds.next()).context("schedstat is too short")
}

impl Gauges {
    /// A series from the start until `end`.
    pub fn until(&self, name: &str, end: f32) -> &[f32] {
        let count = (self.times.partition_point(|time| *time < end) + 1).min(self.times.len());
        self.series.get(name).map_or(&[], |values| &values[..count])
    }

    /// How far a counter rose meanwhile. One that fell has been restarted.
    pub fn rise(&self, name: &str, end: f32) -> f64 {
        self.until(name, end).windows(2).map(|it| f64::from(it[1] - it[0]).max(0.0)).sum()
    }
}
