//! A studio on one machine: its nodes, its wires, and the faults that can be done to them.
//!
//! A [`Lab`] is only a handle on a folder. Everything else is in that folder's `lab.json`, so any
//! number of threads and processes may work on one lab.

mod addresses;
pub(crate) mod aged;
pub mod calendar;
pub(crate) mod delay_line;
pub mod dns;
mod faults;
pub mod folder_s3;
mod gateway;
pub(crate) mod hung_disk;
mod lossy_link;
pub(crate) mod mounts;
mod network;
pub(crate) mod process;
pub mod s3;
mod slow_disk;
mod spec;
mod stalled_disk;
mod start;
mod state;
pub(crate) mod temporary;
mod wiring;

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

pub use self::gateway::Gateway;
pub use self::lossy_link::{Loss, Way};
pub use self::mounts::{check_memory, is_mounted};
pub use self::network::Traffic;
use self::process::Process;
pub use self::process::log_tail;
pub use self::spec::{Links, OfficeSize, Spec};
pub use self::stalled_disk::Stall;
pub use self::state::{Node, Office, Role, State};
pub use self::temporary::TemporaryLab;
pub use self::wiring::Wiring;
use crate::bench::meters;
use crate::parallel;

/// Long enough for `sync` or `warm` to move many gigabytes over a shaped link.
const COMMAND_PATIENCE: Duration = Duration::from_secs(1800);
const EXIT_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct Lab {
    dir: PathBuf,
}

impl Lab {
    /// Starts a studio in `dir`, and returns when it is whole. The nodes outlive this process.
    pub fn up(dir: &Path, spec: &Spec) -> Result<Lab> {
        let lab = Lab::prepare(dir, spec)?;
        match lab.start_everything() {
            Ok(()) => Ok(lab),
            Err(error) => {
                lab.down().with_context(|| format!("while cleaning up after: {error:#}"))?;
                Err(error.context(format!("the lab did not start; see {}", lab.logs().display())))
            }
        }
    }

    pub fn exists(dir: &Path) -> bool {
        dir.join(state::FILE).exists()
    }

    pub fn open(dir: &Path) -> Result<Lab> {
        State::load(dir)?;
        Ok(Lab { dir: dir.canonicalize()? })
    }

    /// Writes `lab.json`, clearing away a previous lab that is down.
    fn prepare(dir: &Path, spec: &Spec) -> Result<Lab> {
        spec.check()?;
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let dir = dir.canonicalize()?;
        let _lock = state::Lock::take(&dir)?;
        let reused = Lab::exists(&dir);
        ensure!(
            !reused || !State::load(&dir)?.up,
            "a lab is already up in {0}: run `rushes lab down --dir {0}` first",
            dir.display()
        );
        let folders = [state::DISKS, state::MOUNTS, state::LOGS].map(|name| dir.join(name));
        for folder in folders.iter().filter(|folder| folder.exists()) {
            ensure!(reused, "{} is not a lab's: choose an empty --dir", folder.display());
            fs::remove_dir_all(folder)?;
        }
        addresses::claim(&dir, |number| State::plan(&dir, spec, number)?.save(&dir))?;
        folders.iter().try_for_each(fs::create_dir)?;
        Ok(Lab { dir })
    }

    /// Ends every process and removes every mount and namespace, however the lab was left.
    /// Logs, and disks that are not in memory, stay in the folder.
    pub fn down(&self) -> Result<()> {
        let _lock = state::Lock::take(&self.dir)?;
        let mut state = self.state()?;
        if !state.up {
            return Ok(());
        }
        fs::create_dir_all(self.logs())?;
        loop {
            let processes = Process::all_logging_to(&self.logs())?;
            if processes.is_empty() {
                break;
            }
            // All are signalled before any is awaited: one may be stuck inside another's mount.
            processes.iter().try_for_each(|process| process.signal(Signal::KILL))?;
            state.nodes.iter().flat_map(|it| &it.mount).for_each(|it| mounts::abort(it));
            processes.iter().try_for_each(|process| process.wait(EXIT_PATIENCE).map(drop))?;
        }
        parallel::each(&state.nodes, |node| {
            let covered = node.covered_disk();
            let mut paths = node.mount.as_deref().into_iter().chain([node.disk(), &covered]);
            paths.try_for_each(|path| mounts::unmount(path, &self.logs()))
        })?;
        self.gateway_mounts().try_for_each(|path| mounts::unmount(&path, &self.logs()))?;
        self.remove_network(&state)?;
        state.up = false;
        state.nodes.iter_mut().for_each(Node::note_ended);
        state.save(&self.dir)?;
        addresses::release(state.addresses.number, &self.dir)
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn logs(&self) -> PathBuf {
        self.dir.join(state::LOGS)
    }

    /// The current content of `lab.json`.
    pub fn state(&self) -> Result<State> {
        State::load(&self.dir)
    }

    /// Changes `lab.json`. What `change` did is kept even if it then fails.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> Result<T>) -> Result<T> {
        let _lock = state::Lock::take(&self.dir)?;
        let mut state = self.state()?;
        ensure!(state.up, "the lab in {} is down: run `rushes lab up`", self.dir.display());
        for node in state.nodes.iter_mut().filter(|node| !node.is_running()) {
            let fatal = node.launcher.and_then(Process::fatal_signal_of);
            if let Some(signal) = fatal.filter(|it| !node.ending_by.contains(it)) {
                node.note_unsent_signal(signal)?;
            }
            node.note_ended();
        }
        for node in &mut state.nodes {
            node.pid = node.worker().map(|it| it.pid).or(node.pid);
        }
        let result = change(&mut state);
        state.save(&self.dir)?;
        result
    }

    /// Looks for nodes that have ended by themselves, or have a new worker. See [`Node::unsent_signals`].
    pub fn notice_deaths(&self) -> Result<()> {
        self.update(|_| Ok(()))
    }

    pub fn node(&self, name: &str) -> Result<Node> {
        self.state()?.node(name).cloned()
    }

    pub fn workstations(&self, office: &str) -> Result<Vec<Node>> {
        let state = self.state()?;
        let in_office = |node: &&Node| node.office.as_deref() == Some(office);
        Ok(state.with_role(Role::Workstation).filter(in_office).cloned().collect())
    }

    /// Where a workstation's drive is mounted.
    pub fn mount(&self, name: &str) -> Result<PathBuf> {
        self.node(name)?.mount.with_context(|| format!("{name} is not a workstation"))
    }

    /// Runs `work` on a node's network, for sockets and commands that need it.
    pub fn inside<T: Send>(
        &self,
        name: &str,
        work: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        network::inside(self.node(name)?.netns.as_deref(), work)
    }

    /// Runs a `rushes` command on a node's network and returns what it printed.
    pub fn rushes<A: AsRef<OsStr>>(&self, name: &str, arguments: &[A]) -> Result<String> {
        let state = self.state()?;
        let mut command = Command::new(&state.binary);
        self.run_on(state.node(name)?, command.args(arguments), COMMAND_PATIENCE)
    }

    /// Runs an artist's command, such as `sync` or `status`, on a path in a mount.
    pub fn artist(&self, verb: &str, path: &Path, flags: &[&str]) -> Result<String> {
        let mut command = Command::new(self.state()?.binary);
        process::run(command.arg(verb).arg(path).args(flags), "", &self.logs(), COMMAND_PATIENCE)
    }

    /// As [`Lab::artist`], for a command that reports.
    pub fn report(&self, verb: &str, path: &Path) -> Result<serde_json::Value> {
        Ok(serde_json::from_str(&self.artist(verb, path, &["--json"])?)?)
    }

    /// Runs any command to its end on a node's network, and returns what it printed.
    pub fn run_on(&self, node: &Node, command: &mut Command, patience: Duration) -> Result<String> {
        network::inside(node.netns.as_deref(), || process::run(command, "", &self.logs(), patience))
    }

    /// Starts a process on a node's network. It logs to `logs/LOG_NAME.log`, and `down` ends it.
    pub fn spawn_on(&self, node: &Node, command: &mut Command, log_name: &str) -> Result<Child> {
        let log = self.logs().join(format!("{log_name}.log"));
        network::inside(node.netns.as_deref(), || process::spawn_logging_to(command, &log))
    }

    /// The sum of a node's Prometheus series of this name, which is 0 until one exists.
    pub fn metric(&self, node: &str, name: &str) -> Result<f64> {
        let address =
            self.node(node)?.metrics.context("this lab was made without --node-metrics")?;
        let series = self.inside(node, || meters::series(address, EXIT_PATIENCE))?;
        Ok(series.iter().filter(|series| series.0 == name).map(|series| series.1).sum())
    }

    /// The bytes through a node's port or an office's uplink so far. Needs namespaces.
    pub fn traffic(&self, node_or_office: &str) -> Result<Traffic> {
        let state = self.state()?;
        match state.offices.iter().find(|office| office.name == node_or_office) {
            Some(office) => network::traffic(office.netns.as_deref(), office.interface.as_deref()),
            None => {
                let node = state.node(node_or_office)?;
                network::traffic(node.netns.as_deref(), node.interface.as_deref())
            }
        }
    }
}
