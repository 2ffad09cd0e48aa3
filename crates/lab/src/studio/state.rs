//! `lab.json`: the one record of a lab, read by outside scripts and by every lab command.
//!
//! It is written before anything is started and replaced atomically, so `down` can clean up after
//! a crash at any point.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rushes_launcher::CRASHED;
use serde::{Deserialize, Serialize};

use super::addresses::{Addresses, MAX_MACHINES_PER_SITE, METRICS_PORT, NODE_PORT};
use super::network::{PORT_INTERFACE, UPLINK_INTERFACE, WIRED_SITE};
use super::process::Process;
use super::spec::Spec;
use crate::units::Rate;

const VERSION: u32 = 1;
pub const FILE: &str = "lab.json";
pub const DISKS: &str = "disks";
pub const MOUNTS: &str = "mounts";
pub const LOGS: &str = "logs";
const CRASHING: &str = "lab: crashing this node";
const UNSENT_SIGNAL: &str = "lab: this node died of a signal that the lab did not send: ";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Hub,
    Store,
    Workstation,
    /// An office machine with a cache and no mount.
    Peer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub office: Option<String>,
    /// The process that does its work.
    pub pid: Option<u32>,
    /// The process that the lab started, which for a mount is the parent of that.
    #[serde(default)]
    pub launcher: Option<u32>,
    pub mount: Option<PathBuf>,
    pub data: PathBuf,
    pub netns: Option<String>,
    pub interface: Option<String>,
    /// Its switch, from 1, in an office that has several.
    #[serde(default)]
    pub switch: Option<usize>,
    /// The rate of its port, if that is not the lab's usual one.
    #[serde(default)]
    pub slow_port: Option<Rate>,
    pub user: Option<String>,
    pub address: SocketAddrV4,
    pub metrics: Option<SocketAddrV4>,
    pub log: PathBuf,
    /// Added to the node's command line at its next start.
    pub arguments: Vec<String>,
    /// The signals that the lab has sent to end this run of it.
    #[serde(default)]
    pub(super) ending_by: Vec<i32>,
    pub paused: bool,
    pub cut: bool,
    /// Whether the hub knows this name, so that an empty disk must come as a replacement.
    pub enrolled: bool,
}

impl Node {
    /// The folder, or tmpfs, that holds `data`.
    pub fn disk(&self) -> &Path {
        self.data.parent().expect("a data folder is inside its disk")
    }

    /// Where a store keeps its blocks. It stands for storage that outlasts the machine, so it is
    /// beside `data`, and `wipe` spares it.
    pub fn bucket(&self) -> PathBuf {
        self.disk().join("bucket")
    }

    pub(crate) fn process(&self) -> Option<Process> {
        Process::logging_to(self.launcher.or(self.pid)?, &self.log)
    }

    /// `None` if it has no launcher, or is between two workers.
    pub(crate) fn worker(&self) -> Option<Process> {
        self.mount.as_ref()?;
        Process::logging_to(self.process()?.last_twin()?, &self.log)
    }

    pub(super) fn note_ended(&mut self) {
        (self.pid, self.launcher, self.paused) = (None, None, false);
        self.ending_by.clear();
    }

    pub fn is_running(&self) -> bool {
        self.process().is_some()
    }

    /// Whether its log shows a panic, in this run of it or an earlier one.
    pub fn has_panicked(&self) -> bool {
        fs::read(&self.log).is_ok_and(|log| String::from_utf8_lossy(&log).contains(" panicked at "))
    }

    /// The signals that have ended runs of it, and that the lab did not send. Only the process that
    /// started a node learns how it ended.
    pub fn unsent_signals(&self) -> Vec<i32> {
        let log = fs::read(&self.log).unwrap_or_default();
        let (log, mut is_sent) = (String::from_utf8_lossy(&log), false);
        let signal = |line: &str| {
            is_sent |= line.ends_with(CRASHING);
            let workers = line.split_once(CRASHED).filter(|_| !std::mem::take(&mut is_sent));
            workers.map(|it| it.1).or(line.strip_prefix(UNSENT_SIGNAL))?.parse().ok()
        };
        log.lines().filter_map(signal).collect()
    }

    /// Before the lab kills its worker.
    pub(super) fn note_crash(&self) -> Result<()> {
        self.note(CRASHING)
    }

    pub(super) fn note_unsent_signal(&self, signal: i32) -> Result<()> {
        self.note(&format!("{UNSENT_SIGNAL}{signal}"))
    }

    fn note(&self, line: &str) -> Result<()> {
        let mut log = File::options().append(true).create(true).open(&self.log)?;
        Ok(log.write_all(format!("\n{line}\n").as_bytes())?)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Office {
    pub name: String,
    pub netns: Option<String>,
    pub interface: Option<String>,
    pub cut: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct State {
    version: u32,
    /// False once `down` has finished.
    pub up: bool,
    pub nodes: Vec<Node>,
    pub offices: Vec<Office>,
    pub(super) addresses: Addresses,
    /// Set before the first cut is made, so that `down` knows to look for a firewall table.
    pub(super) ever_cut: bool,
    /// The nodes and offices whose links drop some packets.
    #[serde(default)]
    pub(super) spoilt_links: BTreeSet<String>,
    #[serde(default)]
    pub(super) dns_is_silent: bool,
    pub binary: PathBuf,
    pub spec: Spec,
}

impl State {
    pub(super) fn plan(dir: &Path, spec: &Spec, number: u8) -> Result<State> {
        let addresses = Addresses { number, in_namespaces: spec.needs_namespaces() };
        let offices = spec.offices.iter().map(|office| Office {
            name: office.name.clone(),
            netns: addresses.namespace(&format!("{}.router", office.name)),
            interface: addresses.in_namespaces.then(|| UPLINK_INTERFACE.to_owned()),
            cut: false,
        });
        let binary = match &spec.binary {
            Some(path) => path.canonicalize().with_context(|| format!("cannot find {path:?}"))?,
            None => std::env::current_exe()?,
        };
        let mut state = State {
            version: VERSION,
            up: true,
            nodes: Vec::new(),
            offices: offices.collect(),
            addresses,
            ever_cut: false,
            spoilt_links: BTreeSet::new(),
            dns_is_silent: false,
            binary,
            spec: spec.clone(),
        };
        let mut groups = vec![(Role::Hub, None, spec.hubs), (Role::Store, None, spec.stores)];
        for office in &spec.offices {
            groups.push((Role::Workstation, Some(office.name.as_str()), office.machines));
            groups.push((Role::Peer, Some(office.name.as_str()), spec.peers_in(&office.name)));
        }
        for (role, office, count) in groups {
            for _ in 0..count {
                state.add_node(dir, role, office)?;
            }
        }
        let mut names = BTreeSet::new();
        let offices = state.offices.iter().map(|office| &office.name);
        for name in state.nodes.iter().map(|node| &node.name).chain(offices) {
            ensure!(names.insert(name), "two things would be named {name}: rename that office");
        }
        Ok(state)
    }

    pub(super) fn add_node(
        &mut self,
        dir: &Path,
        role: Role,
        office: Option<&str>,
    ) -> Result<Node> {
        let (stem, mut arguments) = match (role, office) {
            (Role::Hub, None) => ("hub".to_owned(), self.spec.hub_arguments.clone()),
            (Role::Store, None) => ("store".to_owned(), self.spec.store_arguments.clone()),
            (Role::Workstation, Some(office)) => {
                (office.to_owned(), self.spec.mount_arguments.clone())
            }
            (Role::Peer, Some(office)) => (format!("{office}-peer"), Vec::new()),
            _ => bail!("workstations and peers belong to an office; hubs and stores do not"),
        };
        let neighbours = || self.nodes.iter().filter(|node| node.office.as_deref() == office);
        let host = neighbours().count() + 1;
        ensure!(host <= MAX_MACHINES_PER_SITE, "there is no address left for another {stem}");
        let name = format!("{stem}-{}", neighbours().filter(|node| node.role == role).count() + 1);
        let site = self.site(office)?;
        let ip = self.addresses.host(site, host);
        let (mut switch, mut slow_port) = (None, None);
        if site == WIRED_SITE {
            let (wiring, workstations) = (&self.spec.wiring, self.spec.offices[0].machines);
            switch = wiring.switch_of(host - 1);
            if workstations.checked_sub(host).is_some_and(|after| after < wiring.slow_ports) {
                slow_port = wiring.slow_port_rate(self.spec.links.port_rate());
            }
            let named = switch.filter(|_| wiring.name_switches);
            arguments.extend(named.map(|switch| format!("--switch=switch-{switch}")));
        }
        let node = Node {
            role,
            office: office.map(str::to_owned),
            pid: None,
            launcher: None,
            mount: (role == Role::Workstation).then(|| dir.join(MOUNTS).join(&name)),
            data: dir.join(DISKS).join(&name).join("data"),
            netns: self.addresses.namespace(&name),
            interface: self.addresses.in_namespaces.then(|| PORT_INTERFACE.to_owned()),
            switch,
            slow_port,
            user: office.map(|_| format!("user-{name}")),
            address: SocketAddrV4::new(ip, NODE_PORT),
            metrics: self.spec.node_metrics.then_some(SocketAddrV4::new(ip, METRICS_PORT)),
            log: dir.join(LOGS).join(format!("{name}.log")),
            arguments,
            ending_by: Vec::new(),
            paused: false,
            cut: false,
            enrolled: false,
            name,
        };
        self.nodes.push(node.clone());
        Ok(node)
    }

    pub(super) fn site(&self, office: Option<&str>) -> Result<usize> {
        let Some(name) = office else { return Ok(0) };
        let index = self.offices.iter().position(|office| office.name == name);
        Ok(1 + index.with_context(|| format!("this lab has no office {name:?}: see its {FILE}"))?)
    }

    fn index_of(&self, name: &str) -> Result<usize> {
        let index = self.nodes.iter().position(|node| node.name == name);
        index.with_context(|| format!("this lab has no node {name:?}: its {FILE} lists them"))
    }

    pub fn node(&self, name: &str) -> Result<&Node> {
        Ok(&self.nodes[self.index_of(name)?])
    }

    pub(super) fn node_mut(&mut self, name: &str) -> Result<&mut Node> {
        let index = self.index_of(name)?;
        Ok(&mut self.nodes[index])
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub(super) fn load(dir: &Path) -> Result<State> {
        let path = dir.join(FILE);
        let text = fs::read(&path).with_context(|| {
            format!("no lab in {}; `rushes lab up --dir` makes one", dir.display())
        })?;
        let state: State = serde_json::from_slice(&text)
            .with_context(|| format!("{} was not written by `rushes lab`", path.display()))?;
        ensure!(
            state.version == VERSION,
            "{} has version {}: use the rushes that made it",
            path.display(),
            state.version
        );
        Ok(state)
    }

    pub(super) fn save(&self, dir: &Path) -> Result<()> {
        let draft = dir.join(format!(".{FILE}.new"));
        fs::write(&draft, serde_json::to_vec_pretty(self)?)
            .and_then(|()| fs::rename(&draft, dir.join(FILE)))
            .with_context(|| format!("cannot write {FILE} in {}", dir.display()))
    }
}

/// Keeps other lab commands from changing `lab.json` until dropped.
pub struct Lock(File);

impl Lock {
    pub fn take(dir: &Path) -> Result<Lock> {
        let folder = File::open(dir).with_context(|| format!("cannot open {}", dir.display()))?;
        folder.lock()?;
        Ok(Lock(folder))
    }
}

impl Drop for Lock {
    /// Closing is not enough while a child that has not yet called `exec` shares the descriptor.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}
