//! What a lab should look like: the flags of `lab up`, also built by tests and benchmarks.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::RangedU64ValueParser;
use serde::{Deserialize, Serialize};

use super::addresses::{MAX_MACHINES_PER_SITE, MAX_OFFICES};
use super::wiring::Wiring;
use crate::units::{GIB, Rate, parse_duration, parse_size};

const MAX_HUBS: usize = 7;
const MAX_STORES: usize = 8;
const MAX_OFFICE_NAME_BYTES: usize = 24;
const MAX_RTT: Duration = Duration::from_secs(2);
const DEFAULT_LAN: Rate = Rate::mbit(10_000);

#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
pub struct Spec {
    /// Offices and how many workstations each has
    #[arg(long, value_delimiter = ',', default_value = "soho=16,leith=2", value_name = "NAME=N")]
    pub offices: Vec<OfficeSize>,
    /// Machines with a cache and no mount, by office
    #[arg(long, value_delimiter = ',', value_name = "NAME=N")]
    pub peers: Vec<OfficeSize>,
    /// Hub replicas
    #[arg(long, default_value_t = 3)]
    pub hubs: usize,
    /// Store processes, all over one bucket
    #[arg(long, default_value_t = 1, value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
    #[serde(default)]
    pub stores: usize,
    /// Give the stores to the offices in turn, so that each office uses its own before the others
    // Gains offices that do not share one store's port and processors. Off because tests count what the
    // first store sends. Turn it on for several busy offices. See journal/several-stores.md.
    #[arg(long)]
    #[serde(default)]
    pub own_stores: bool,
    /// Each workstation's block cache
    #[arg(long = "cache", default_value = "2GiB", value_parser = parse_size, value_name = "SIZE")]
    pub cache_bytes: u64,
    /// Start with every cache full of blocks that were last used two months ago
    // Gains the evictions and repairs of a real office, for a page of disk a block. Off because
    // tests count what is cached. Benchmarks of an office turn it on. See journal/working-set.md.
    #[arg(long)]
    #[serde(default)]
    pub full_caches: bool,
    #[command(flatten)]
    pub links: Links,
    #[command(flatten)]
    #[serde(default)]
    pub wiring: Wiring,
    /// The default TCP congestion control of the lab's namespaces, such as reno [default: this machine's]
    #[arg(long, value_name = "NAME")]
    pub congestion: Option<String>,
    /// With --rtt, hold packets for up to this much longer each way, at random and in order
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    pub jitter: Option<Duration>,
    /// Give each workstation a tmpfs of this size in place of a folder on disk (needs root)
    // Gains disks that can be filled, and that do not share one device; this flag's gain was not
    // measured. Off because it takes memory and cannot show a missing sync. Turn it on for full
    // disks or many machines. See journal/chaos.md.
    #[arg(long = "tmpfs", value_parser = parse_size, value_name = "SIZE")]
    pub tmpfs_bytes: Option<u64>,
    /// Let offices warm new versions by themselves
    // Gains what a real mount does by default; that was not measured. Off because its fetches would
    // make cold reads warm and add to the bytes counted. Turn it on to test warming.
    // journal/pins-and-warming.md has how warming works.
    #[arg(long)]
    pub auto_warm: bool,
    /// Have each node serve Prometheus metrics, at the address given in lab.json
    // Gains each node's own counters; neither gain nor cost was measured. Off because a real node
    // serves none unasked. Turn it on when a run reads them. No journal entry covers it.
    #[arg(long)]
    pub node_metrics: bool,
    /// An extra argument for every `rushes mount`, such as --mount-arg=--lan-first=off
    #[arg(long = "mount-arg", allow_hyphen_values = true, value_name = "ARGUMENT")]
    pub mount_arguments: Vec<String>,
    /// An extra argument for every `rushes hub run`
    #[arg(long = "hub-arg", allow_hyphen_values = true, value_name = "ARGUMENT")]
    pub hub_arguments: Vec<String>,
    /// An extra argument for every `rushes store run`
    #[arg(long = "store-arg", allow_hyphen_values = true, value_name = "ARGUMENT")]
    pub store_arguments: Vec<String>,
    /// Extra environment variables for every node
    #[arg(skip)]
    pub environment: Vec<(String, String)>,
    /// Servers are known by name, and workstations use whichever address they are given. The
    /// names resolve for as long as the process that started the lab lives.
    // Gains tests of servers that move and of silent DNS; there is no figure to measure. Off
    // because the names last only as long as that process. Turn it on in such tests. See
    // journal/names-and-addresses.md.
    #[arg(skip)]
    #[serde(default)]
    pub dns_and_dhcp: bool,
    /// The `rushes` that the nodes run [default: this one]
    #[arg(long, value_name = "FILE")]
    pub binary: Option<PathBuf>,
    /// The `rushes` that runs the delay lines, if another: builds are compared over the same links.
    #[arg(skip)]
    pub cable_binary: Option<PathBuf>,
}

/// The network between the nodes. With nothing set, they use loopback addresses.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, clap::Args)]
pub struct Links {
    /// Shape each office's uplink to this rate, in network namespaces (needs root)
    #[arg(long, value_name = "RATE")]
    pub uplink: Option<Rate>,
    /// Shape each machine's port to this rate [default with --uplink: 10gbit]
    #[arg(long, value_name = "RATE")]
    pub lan: Option<Rate>,
    /// Add this round trip to each uplink
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    pub rtt: Option<Duration>,
    /// Use network namespaces even if nothing is shaped, to count each machine's bytes
    // Gains each machine's byte counts; there is no figure to measure. Off because it needs root.
    // Turn it on to count traffic on links that are not shaped. See journal/lab-network.md.
    #[arg(long)]
    pub namespaces: bool,
}

impl Links {
    pub fn need_namespaces(&self) -> bool {
        self.namespaces || self.uplink.is_some() || self.lan.is_some() || self.rtt.is_some()
    }

    pub fn port_rate(&self) -> Option<Rate> {
        self.lan.or(self.uplink.map(|_| DEFAULT_LAN))
    }

    /// The round trip that a delay line must add, if any.
    pub fn delay(&self) -> Option<Duration> {
        self.rtt.filter(|rtt| !rtt.is_zero())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfficeSize {
    pub name: String,
    pub machines: usize,
}

impl FromStr for OfficeSize {
    type Err = String;

    fn from_str(text: &str) -> Result<OfficeSize, String> {
        let invalid = || format!("{text:?} is not an office and a count, such as soho=16");
        let (name, count) = text.split_once('=').ok_or_else(invalid)?;
        let machines = count.trim().parse().map_err(|_| invalid())?;
        Ok(OfficeSize { name: name.trim().to_owned(), machines })
    }
}

impl Spec {
    /// Three hub replicas, a store and these offices, on loopback addresses.
    pub fn new(offices: &[(&str, usize)]) -> Spec {
        Spec {
            offices: offices
                .iter()
                .map(|&(name, machines)| OfficeSize { name: name.to_owned(), machines })
                .collect(),
            peers: Vec::new(),
            hubs: 3,
            stores: 1,
            own_stores: false,
            cache_bytes: 2 * GIB,
            full_caches: false,
            links: Links::default(),
            wiring: Wiring::default(),
            congestion: None,
            jitter: None,
            tmpfs_bytes: None,
            auto_warm: false,
            node_metrics: false,
            mount_arguments: Vec::new(),
            hub_arguments: Vec::new(),
            store_arguments: Vec::new(),
            environment: Vec::new(),
            dns_and_dhcp: false,
            binary: None,
            cable_binary: None,
        }
    }

    pub(super) fn needs_namespaces(&self) -> bool {
        self.links.need_namespaces() || self.wiring.is_uneven() || self.dns_and_dhcp
    }

    pub(super) fn peers_in(&self, office: &str) -> usize {
        let peers = self.peers.iter().filter(|peers| peers.name == office);
        peers.fold(0, |total, peers| total.saturating_add(peers.machines))
    }

    pub(super) fn check(&self) -> Result<()> {
        ensure!((1..=MAX_HUBS).contains(&self.hubs), "--hubs must be from 1 to {MAX_HUBS}");
        ensure!(self.stores <= MAX_STORES, "--stores must be {MAX_STORES} or fewer");
        ensure!(self.offices.len() <= MAX_OFFICES, "a lab has at most {MAX_OFFICES} offices");
        ensure!(self.links.rtt <= Some(MAX_RTT), "--rtt must be {MAX_RTT:?} or less");
        ensure!(self.jitter <= self.links.delay(), "--jitter needs an --rtt at least as long");
        ensure!(self.tmpfs_bytes != Some(0), "--tmpfs 0 would have no limit: give a size");
        self.wiring.check(self.links.port_rate())?;
        ensure!(
            self.congestion.is_none() || self.links.need_namespaces(),
            "--congestion is set in the lab's namespaces: add --namespaces"
        );
        let mut names = BTreeSet::new();
        for OfficeSize { name, machines } in &self.offices {
            ensure!(
                name.len() <= MAX_OFFICE_NAME_BYTES
                    && name.starts_with(|c: char| c.is_ascii_alphabetic())
                    && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c)),
                "office {name:?}: use up to {MAX_OFFICE_NAME_BYTES} letters, digits and dashes, \
                 starting with a letter"
            );
            ensure!(names.insert(name), "office {name} is listed twice");
            ensure!(
                machines.saturating_add(self.peers_in(name)) <= MAX_MACHINES_PER_SITE,
                "office {name}: a lab office has at most {MAX_MACHINES_PER_SITE} machines"
            );
        }
        for OfficeSize { name, .. } in &self.peers {
            ensure!(names.contains(name), "--peers names {name:?}, which is not in --offices");
        }
        ensure!(
            rustix::process::geteuid().is_root()
                || !(self.needs_namespaces() || self.tmpfs_bytes.is_some()),
            "shaped links, namespaces and --tmpfs need root: use sudo"
        );
        Ok(())
    }
}
