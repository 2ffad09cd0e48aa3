//! What can be done to a running lab. Each call checks all its names before it does anything.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::state::Node;
use super::{COMMAND_PATIENCE, EXIT_PATIENCE, Lab, mounts, process, state};
use crate::parallel::{self, retry};

impl AsRef<str> for Node {
    fn as_ref(&self) -> &str {
        &self.name
    }
}

impl Lab {
    pub(super) fn nodes_named(&self, names: &[impl AsRef<str>]) -> Result<Vec<Node>> {
        let state = self.state()?;
        let mut nodes: Vec<Node> =
            names.iter().map(|name| state.node(name.as_ref()).cloned()).collect::<Result<_>>()?;
        nodes.sort_by_key(|node| node.address);
        nodes.dedup_by_key(|node| node.address);
        Ok(nodes)
    }

    /// SIGKILL. A workstation's mount stays, dead, so that nothing is written beneath it by mistake.
    pub fn kill(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.end(names, &[Signal::KILL])
    }

    /// SIGKILL for the process that does the work. A mount's launcher starts another, which this waits for.
    pub fn crash(&self, names: &[impl AsRef<str>]) -> Result<()> {
        let nodes = self.nodes_named(names)?;
        parallel::each(&nodes, |node| {
            let Some(worker) = node.worker() else { return self.kill(&[node]) };
            node.note_crash()?;
            worker.signal(Signal::KILL)?;
            worker.wait(EXIT_PATIENCE)?;
            self.wait_until_answering(&self.state()?, node)?;
            self.update(|state| state.node_mut(&node.name).map(|it| it.paused = false))
        })
        .map(drop)
    }

    /// A clean shutdown, even of a paused node.
    pub fn stop(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.end(names, &[Signal::TERM, Signal::CONT])
    }

    fn end(&self, names: &[impl AsRef<str>], signals: &[Signal]) -> Result<()> {
        let nodes = self.nodes_named(names)?;
        let running: Vec<_> =
            nodes.iter().filter_map(|node| Some((node, node.process()?, node.worker()))).collect();
        // Another thread may be the first to see them end, and must know by then who ended them.
        let lock = state::Lock::take(&self.dir)?;
        for (_, process, worker) in &running {
            signals.iter().try_for_each(|&signal| process.signal(signal))?;
            // It hears of a stop from its launcher.
            for &signal in signals.iter().filter(|it| **it != Signal::TERM) {
                worker.iter().try_for_each(|it| it.signal(signal))?;
            }
        }
        let mut state = self.state()?;
        for (node, ..) in &running {
            state.node_mut(&node.name)?.ending_by.extend(signals.iter().map(|it| it.as_raw()));
        }
        state.save(&self.dir)?;
        drop(lock);
        let ended = running.iter().try_for_each(|(node, process, worker)| {
            let worker = worker.iter().try_for_each(|it| it.wait(EXIT_PATIENCE).map(drop));
            // That is a fault, and is reported. But its programs must not hang past the test.
            if signals.contains(&Signal::KILL) && worker.is_err() {
                node.mount.iter().for_each(|it| mounts::abort(it));
            }
            let fatal = worker.and_then(|()| process.wait(EXIT_PATIENCE)).with_context(|| {
                format!("{} has not ended: see {}, or kill it", node.name, node.log.display())
            })?;
            if signals.contains(&Signal::KILL) {
                node.mount.iter().for_each(|it| mounts::await_end_of_connection(it));
            }
            let unsent = fatal.filter(|&fatal| signals.iter().all(|sent| sent.as_raw() != fatal));
            unsent.map_or(Ok(()), |signal| node.note_unsent_signal(signal))
        });
        self.update(|_| ended)
    }

    /// SIGSTOP: the node freezes with its connections open.
    pub fn pause(&self, names: &[impl AsRef<str>]) -> Result<()> {
        for pid in self.set_paused(names, true)? {
            // The signal takes effect only when one of the node's threads next runs.
            retry(EXIT_PATIENCE, || {
                let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
                ensure!(status.contains("State:\tT"), "process {pid} has not frozen");
                Ok(())
            })?;
        }
        Ok(())
    }

    pub fn resume(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.set_paused(names, false).map(drop)
    }

    fn set_paused(&self, names: &[impl AsRef<str>], paused: bool) -> Result<Vec<u32>> {
        let nodes = self.nodes_named(names)?;
        self.update(|state| {
            let mut pids = Vec::new();
            for node in &nodes {
                let node = state.node_mut(&node.name)?;
                if let Some(process) = node.worker().or_else(|| node.process()) {
                    process.signal(if paused { Signal::STOP } else { Signal::CONT })?;
                    node.paused = paused;
                    pids.push(process.pid);
                }
            }
            Ok(pids)
        })
    }

    /// Kills nodes and erases their disks. `start` then enrols each as its own replacement.
    pub fn wipe(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.kill(names)?;
        parallel::each(&self.nodes_named(names)?, erase).map(drop)
    }

    /// Silently drops all traffic to and from nodes, or over offices' uplinks.
    pub fn cut(&self, nodes_or_offices: &[impl AsRef<str>]) -> Result<()> {
        self.set_cut(nodes_or_offices, true)
    }

    pub fn heal(&self, nodes_or_offices: &[impl AsRef<str>]) -> Result<()> {
        self.set_cut(nodes_or_offices, false)
    }

    fn set_cut(&self, names: &[impl AsRef<str>], cut: bool) -> Result<()> {
        ensure!(rustix::process::geteuid().is_root(), "cutting and healing need root: use sudo");
        self.update(|state| {
            state.ever_cut = true;
            let mut after = state.clone();
            for name in names.iter().map(AsRef::as_ref) {
                match after.offices.iter_mut().find(|office| office.name == name) {
                    Some(office) => office.cut = cut,
                    None => after.node_mut(name)?.cut = cut,
                }
            }
            state.save(&self.dir)?;
            self.apply_cuts(state, &after)?;
            *state = after;
            Ok(())
        })
    }

    /// Copies a stopped or paused node's disk aside, as a backup would.
    pub fn back_up_disk(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        ensure!(node.paused || !node.is_running(), "pause or stop {name} before copying its disk");
        let backup = self.backup_of(&node);
        if backup.exists() {
            fs::remove_dir_all(&backup)?;
        }
        self.copy_tree(&node.data, &backup)
    }

    /// Kills a node and puts its disk back to what [`Lab::back_up_disk`] copied.
    pub fn roll_back_disk(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        let backup = self.backup_of(&node);
        ensure!(backup.exists(), "{name} has no backup to roll back to");
        self.wipe(&[name])?;
        self.copy_tree(&backup, &node.data)
    }

    fn backup_of(&self, node: &Node) -> PathBuf {
        self.dir.join(super::state::DISKS).join(format!("{}.backup", node.name))
    }

    fn copy_tree(&self, from: &Path, to: &Path) -> Result<()> {
        let mut command = Command::new("cp");
        command.args(["--archive", "--sparse=always"]).args([from, to]);
        process::run(&mut command, "", &self.logs(), COMMAND_PATIENCE).map(drop)
    }

    /// Makes a node's disk a tmpfs of this size, to let it fill. The first call needs the node
    /// stopped, and carries its files over; later calls resize the disk under the running node.
    pub fn limit_disk(&self, name: &str, size_bytes: u64) -> Result<()> {
        let node = self.node(name)?;
        if mounts::is_mounted(&node.covered_disk()) {
            return mounts::set_tmpfs(&node.covered_disk(), size_bytes);
        }
        if mounts::is_mounted(node.disk()) || !node.data.exists() {
            return mounts::set_tmpfs(node.disk(), size_bytes);
        }
        ensure!(!node.is_running(), "stop {name} before moving its disk into memory");
        let aside = self.backup_of(&node).with_extension("moving");
        fs::rename(node.disk(), &aside)?;
        mounts::set_tmpfs(node.disk(), size_bytes)?;
        self.copy_tree(&aside.join("."), node.disk())?;
        Ok(fs::remove_dir_all(aside)?)
    }
}

fn erase(node: &Node) -> Result<()> {
    if node.data.exists() {
        fs::remove_dir_all(&node.data).with_context(|| format!("cannot erase {}", node.name))?;
    }
    Ok(())
}
