//! Enrolling and starting nodes with an administrator's commands, and waiting until they answer.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use rushes_launcher::AFTER_RESTART;
use serde_json::Value;
use socket2::{Domain, Socket, Type};

use super::state::{Node, Role, State};
use super::{Lab, dns, mounts, network, process};
use crate::parallel::{self, retry};

/// For one command that only talks to the hub or a mount.
const ANSWER_PATIENCE: Duration = Duration::from_secs(30);
/// For a node, a hub or an office to become ready, on a machine that is starting a thousand.
const READY_PATIENCE: Duration = Duration::from_secs(120);
/// Hundreds starting at once starve each other until they miss their peers' probes, and the
/// suspicions that follow cost more than the start.
const NODES_PER_WAVE: usize = 48;
/// Above this many machines, each gets few threads, or they would exhaust the process ids.
const CROWDED_MACHINES: usize = 128;
const THREADS_WHEN_CROWDED: &str = "2";

impl Lab {
    pub(super) fn start_everything(&self) -> Result<()> {
        let state = self.state()?;
        let (machines, services): (Vec<Node>, Vec<Node>) =
            state.nodes.iter().cloned().partition(|node| node.office.is_some());
        if let Some(each_bytes) = state.spec.tmpfs_bytes {
            mounts::check_memory(machines.len(), each_bytes)?;
        }
        let style = ProgressStyle::with_template("{spinner} {msg} ({elapsed})")?;
        let progress = ProgressBar::new_spinner().with_style(style);
        progress.enable_steady_tick(Duration::from_millis(200));

        progress.set_message("laying cables");
        self.build_backbone(&state)?;
        self.install(&state, &state.nodes)?;

        progress.set_message("starting the hub and the store");
        let (first, others) = services.split_first().context("a lab needs a hub")?;
        let mut init = Command::new(&state.binary);
        init.arg("init").args(identity_arguments(&state, first));
        self.run_on(first, &mut init, ANSWER_PATIENCE)?;
        self.update(|state| state.node_mut(&first.name).map(|node| node.enrolled = true))?;
        self.start(&[first])?;
        self.start(others)?;
        self.wait_for_voters()?;

        if state.spec.full_caches {
            progress.set_message("filling the caches");
            self.enrol_all(&machines)?;
            self.fill_caches(&state)?;
        }
        progress.set_message(format!("starting {} office machines", machines.len()));
        self.start(&machines)?;
        // They come online with the studio's first store.
        if state.spec.stores == 0 {
            return Ok(());
        }
        progress.set_message("waiting for each office's machines to find each other");
        self.wait_for_offices()
    }

    /// Gives new nodes their disks and cables.
    fn install(&self, state: &State, nodes: &[Node]) -> Result<()> {
        for node in nodes {
            fs::create_dir_all(node.disk())?;
            node.mount.iter().try_for_each(fs::create_dir_all)?;
            if let Some(size_bytes) = state.spec.tmpfs_bytes.filter(|_| node.office.is_some()) {
                mounts::set_tmpfs(node.disk(), size_bytes)?;
            }
        }
        self.plug_in(state, nodes)?;
        nodes.iter().filter(|_| state.spec.dns_and_dhcp).try_for_each(|node| self.serve_dns(node))
    }

    /// Adds a machine, with the next free name, that is not started yet.
    pub fn add(&self, role: Role, office: Option<&str>) -> Result<Node> {
        let node = self.update(|state| state.add_node(&self.dir, role, office))?;
        self.install(&self.state()?, std::slice::from_ref(&node))?;
        Ok(node)
    }

    /// Sets the extra arguments that a node gets from its next start on.
    pub fn set_arguments(&self, name: &str, arguments: &[&str]) -> Result<()> {
        let arguments = arguments.iter().map(|&argument| argument.to_owned()).collect();
        self.update(|state| state.node_mut(name).map(|node| node.arguments = arguments))
    }

    /// Starts those of these nodes that are not running, and waits until they answer. One with an
    /// empty disk enrols first, which needs the hub.
    pub fn start(&self, names: &[impl AsRef<str>]) -> Result<()> {
        let (empty, intact): (Vec<Node>, Vec<Node>) =
            self.nodes_named(names)?.into_iter().partition(|node| !node.data.exists());
        // The intact ones may be the very replicas that the others need in order to enrol.
        self.launch(&intact)?;
        self.enrol_all(&empty)?;
        self.launch(&empty)
    }

    fn enrol_all(&self, nodes: &[Node]) -> Result<()> {
        let state = self.state()?;
        let enrolled = parallel::each(nodes, |node| self.enrol(&state, node));
        self.update(|state| {
            state.nodes.iter_mut().for_each(|node| node.enrolled |= node.data.exists());
            Ok(())
        })?;
        enrolled.map(drop)
    }

    fn enrol(&self, state: &State, node: &Node) -> Result<()> {
        let role = match node.role {
            Role::Hub => "hub",
            Role::Store => "store",
            Role::Workstation | Role::Peer => "workstation",
        };
        let mut invite = vec!["invite", "--role", role];
        if let (Some(office), Some(user)) = (&node.office, &node.user) {
            invite.extend(["--office", office, "--user", user, "--all-projects"]);
        }
        let mut dealt = state.with_role(Role::Store).zip(state.offices.iter().cycle());
        if let Some((_, office)) = dealt.find(|it| state.spec.own_stores && it.0.name == node.name)
        {
            invite.extend(["--office", &office.name]);
        }
        if node.enrolled {
            invite.extend(["--replace", &node.name]);
        }
        let attempt = || {
            let token = self.administer_with(state, &invite)?;
            let mut join = Command::new(&state.binary);
            join.args(["join", &token]).args(identity_arguments(state, node));
            self.run_on(node, &mut join, ANSWER_PATIENCE).inspect_err(|_| {
                // An empty disk is how the next attempt knows to enrol.
                let _ = fs::remove_dir_all(&node.data);
            })
        };
        retry(ANSWER_PATIENCE, attempt)
            .with_context(|| format!("{} has an empty disk and cannot enrol", node.name))
            .map(drop)
    }

    fn launch(&self, nodes: &[Node]) -> Result<()> {
        nodes.chunks(NODES_PER_WAVE).try_for_each(|wave| self.launch_wave(wave))
    }

    fn launch_wave(&self, nodes: &[Node]) -> Result<()> {
        let started = self.update(|state| {
            let mut stopped = Vec::new();
            for node in nodes {
                stopped.extend(
                    Some(state.node(&node.name)?).filter(|node| node.pid.is_none()).cloned(),
                );
            }
            let pids = parallel::each(&stopped, |node| Ok(self.spawn_node(state, node)))?;
            let mut failure = None;
            for (node, pid) in stopped.iter_mut().zip(pids) {
                node.pid = pid.map_err(|error| failure = Some(error)).ok();
                node.launcher = node.pid;
                *state.node_mut(&node.name)? = node.clone();
            }
            failure.map_or(Ok(stopped), Err)
        })?;
        let state = self.state()?;
        parallel::each(&started, |node| self.wait_until_answering(&state, node))?;
        self.notice_deaths()
    }

    fn spawn_node(&self, state: &State, node: &Node) -> Result<u32> {
        let mut command = Command::new(&state.binary);
        let mut defaults: Vec<(&str, String)> = Vec::new();
        let is_given =
            |flag| node.arguments.iter().any(|given| given.split('=').next() == Some(flag));
        match (node.role, &node.mount) {
            (Role::Hub, _) => command.args(["hub", "run"]),
            (Role::Store, _) => {
                if !is_given("--s3-bucket") {
                    let bucket = state.node("store-1")?.bucket();
                    fs::create_dir_all(&bucket)?;
                    defaults.push(("--folder", bucket.display().to_string()));
                }
                command.args(["store", "run"])
            }
            (_, None) => command.arg("peer"),
            (_, Some(mount)) => {
                mounts::unmount(mount, &self.logs())?;
                let auto_warm = if state.spec.auto_warm { "on" } else { "off" };
                defaults.push(("--auto-warm", auto_warm.to_owned()));
                if state.nodes.len() > CROWDED_MACHINES {
                    defaults.push(("--threads", THREADS_WHEN_CROWDED.to_owned()));
                }
                command.arg("mount").arg(mount)
            }
        };
        defaults
            .extend(node.office.as_ref().map(|_| ("--cache", state.spec.cache_bytes.to_string())));
        defaults.extend(node.metrics.map(|address| ("--metrics", address.to_string())));
        for (flag, value) in defaults {
            if !is_given(flag) {
                command.args([flag, &value]);
            }
        }
        command.arg("--data").arg(&node.data).args(&node.arguments);
        // Each namespace stands for a computer.
        command.envs(node.netns.as_ref().map(|name| ("RUSHES_COMPUTER", name)));
        // So that `lab.json` has each new worker.
        command.env(AFTER_RESTART, r#"exec "$RUSHES_LAB" lab notice --dir "$RUSHES_LAB_DIR""#);
        command.env("RUSHES_LAB", &state.binary).env("RUSHES_LAB_DIR", &self.dir);
        command.envs(state.spec.environment.iter().cloned());
        Ok(self.spawn_on(node, process::silenced(&mut command), &node.name)?.id())
    }

    pub(super) fn wait_until_answering(&self, state: &State, node: &Node) -> Result<()> {
        let answers = || match &node.mount {
            Some(mount) => {
                ensure!(mounts::is_mounted(mount), "{} is not mounted", mount.display());
                self.workstation_status(state, mount).map(drop)
            }
            None => network::inside(node.netns.as_deref(), || connect_from_itself(node.address)),
        };
        let running = retry(READY_PATIENCE, || match node.is_running() {
            true => answers().map(|()| true),
            false => Ok(false),
        });
        let log = || process::log_tail(&node.log);
        let running = running
            .with_context(|| format!("{} does not answer; its log ends:\n{}", node.name, log()))?;
        ensure!(running, "{} exited as it started; its log ends:\n{}", node.name, log());
        Ok(())
    }

    fn workstation_status(&self, state: &State, mount: &Path) -> Result<Value> {
        let mut command = Command::new(&state.binary);
        command.args(["status", "--json"]).arg(mount);
        Ok(serde_json::from_str(&process::run(&mut command, "", &self.logs(), ANSWER_PATIENCE)?)?)
    }

    /// Runs an administrator's command, such as `["admin", "status"]`, from the data folder of
    /// the first healthy hub replica on which it works.
    pub fn administer(&self, arguments: &[&str]) -> Result<String> {
        self.administer_with(&self.state()?, arguments)
    }

    fn administer_with(&self, state: &State, arguments: &[&str]) -> Result<String> {
        let mut result = Err(anyhow!("no hub replica is running and reachable: start or heal one"));
        for hub in
            state.with_role(Role::Hub).filter(|hub| hub.is_running() && !hub.paused && !hub.cut)
        {
            let mut command = Command::new(&state.binary);
            command.args(arguments).arg("--data").arg(&hub.data);
            result = self.run_on(hub, &mut command, ANSWER_PATIENCE);
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// What `rushes admin status --json` says.
    pub fn hub_status(&self) -> Result<Value> {
        Ok(serde_json::from_str(&self.administer(&["admin", "status", "--json"])?)?)
    }

    /// Waits for the hub to have a leader that is running, and names it.
    pub fn leader(&self) -> Result<String> {
        retry(READY_PATIENCE, || {
            let status = self.hub_status()?;
            let name = status["leader"].as_str().with_context(|| format!("no leader: {status}"))?;
            let node = self.node(name)?;
            ensure!(node.is_running() && !node.paused && !node.cut, "leader {name} is away");
            Ok(node.name)
        })
    }

    /// Waits until the hub has a leader, and every replica in the lab votes.
    pub fn wait_for_voters(&self) -> Result<()> {
        let hubs = self.state()?.with_role(Role::Hub).count();
        retry(READY_PATIENCE, || {
            let status = self.hub_status()?;
            let voters = status["voters"].as_array().map_or(0, Vec::len);
            ensure!(
                status["leader"].is_string() && voters == hubs,
                "the hub is not whole: {status}"
            );
            Ok(())
        })
    }

    /// Waits until every running workstation is online and knows its office's running machines.
    pub fn wait_for_offices(&self) -> Result<()> {
        let state = self.state()?;
        let running: Vec<&Node> = state.nodes.iter().filter(|node| node.is_running()).collect();
        parallel::each(&running, |node| {
            let Some(mount) = &node.mount else { return Ok(()) };
            let expected =
                running.iter().filter(|other| other.office == node.office).count() as u64;
            retry(READY_PATIENCE, || {
                let status = self.workstation_status(&state, mount)?;
                let known = status["office_machines"].as_u64().unwrap_or(0);
                ensure!(status["online"] == true, "{} is not online", node.name);
                ensure!(known == expected, "{} knows {known} of {expected} machines", node.name);
                Ok(())
            })
        })
        .map(drop)
    }
}

fn identity_arguments(state: &State, node: &Node) -> Vec<std::ffi::OsString> {
    let (mut listen, mut advertise) = (node.address, None);
    match (state.spec.dns_and_dhcp, node.role) {
        (false, _) => {}
        (true, Role::Workstation) => listen.set_ip(Ipv4Addr::UNSPECIFIED),
        (true, _) => advertise = Some(dns::host_name(*listen.ip())),
    }
    let flags = [format!("--name={}", node.name), format!("--listen={listen}")].into_iter();
    let flags = flags.chain(advertise.map(|host| format!("--advertise={host}:{}", listen.port())));
    ["--data".into(), node.data.clone().into()].into_iter().chain(flags.map(Into::into)).collect()
}

/// Connects from the node's own address, which works even while the node is cut off.
fn connect_from_itself(address: SocketAddrV4) -> Result<()> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::from((*address.ip(), 0)).into())?;
    Ok(socket.connect_timeout(&address.into(), ANSWER_PATIENCE)?)
}
