//! The lab's wires: namespaces, shaping, cuts and byte counters.
//!
//! ```text
//! hub-1 ─┐                                   ┌─ soho-1
//! store-1┴─ core router ══ uplink ══ soho router ┴─ soho-2
//! ```
//!
//! The first office may also have switches, each with a trunk to its router.
//!
//! Sites are routed, not bridged. A bridge would need a neighbour entry for every pair of machines,
//! which overflows the kernel's shared table long before 1,000 workstations. No namespace has a
//! route to anything outside the lab.

use std::fmt::Write;
use std::fs::{self, File};
use std::os::fd::AsFd;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::thread::LinkNameSpaceType;
use serde::Serialize;

use super::addresses::MAX_MACHINES_PER_SITE;
use super::state::{Node, State};
use super::{Lab, process};
use crate::parallel;
use crate::units::{KIB, MIB, Rate};

pub const PORT_INTERFACE: &str = "eth0";
pub const UPLINK_INTERFACE: &str = "uplink";
const TRUNK_INTERFACE: &str = "trunk";
/// The site whose cables follow [`Wiring`](super::Wiring): the first office.
pub const WIRED_SITE: usize = 1;
const NAMESPACES: &str = "/run/netns";

/// Both ends of every cable share this address, so frames arrive without ARP.
const CABLE_END: &str = "address 02:00:00:00:00:01";

/// A shaper must pass a whole offloaded packet, or it spends CPU cutting each into 45.
const SMALLEST_BURST_BYTES: u64 = 128 * KIB;
/// Enough to ride out a late timer, too little to hide a block's time on the wire.
const BURST: Duration = Duration::from_micros(500);
const SMALLEST_QUEUE_BYTES: u64 = MIB;
/// About what a deep-buffered switch and a leased line's router hold.
const PORT_QUEUE: Duration = Duration::from_millis(10);
const UPLINK_QUEUE: Duration = Duration::from_millis(50);
/// Packets that may wait for a delay line to be scheduled.
const DELAY_LINE_RING_PACKETS: u32 = 10_000;

const TOOL_PATIENCE: Duration = Duration::from_secs(300);

/// The kernel's count of what has entered and left a machine or an office.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Traffic {
    pub rx_bytes: u64,
    pub tx_bytes: u64,
}

impl std::ops::Sub for Traffic {
    type Output = Traffic;

    fn sub(self, earlier: Traffic) -> Traffic {
        Traffic {
            rx_bytes: self.rx_bytes - earlier.rx_bytes,
            tx_bytes: self.tx_bytes - earlier.tx_bytes,
        }
    }
}

/// Runs `work` in a network namespace, which its sockets and children keep. Mounts stay shared
/// with the caller, unlike under `ip netns exec`.
pub fn inside<T: Send>(netns: Option<&str>, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let Some(name) = netns else { return work() };
    let enter_and_work = || {
        let namespace = File::open(Path::new(NAMESPACES).join(name))
            .with_context(|| format!("network namespace {name} is gone; is the lab up?"))?;
        rustix::thread::move_into_link_name_space(
            namespace.as_fd(),
            Some(LinkNameSpaceType::Network),
        )
        .with_context(|| format!("cannot enter network namespace {name}, which needs root"))?;
        work()
    };
    std::thread::scope(|scope| parallel::join(scope.spawn(enter_and_work)))
}

pub fn traffic(netns: Option<&str>, interface: Option<&str>) -> Result<Traffic> {
    let interface = interface.context("a loopback lab has no byte counters: use --namespaces")?;
    let table = inside(netns, || Ok(fs::read_to_string("/proc/thread-self/net/dev")?))?;
    let label = format!("{interface}:");
    let row = table.lines().find_map(|line| line.trim_start().strip_prefix(&label));
    let mut counters = row.with_context(|| format!("{interface} is gone"))?.split_whitespace();
    let mut counter = |skip| anyhow::Ok(counters.nth(skip).context("too few counters")?.parse()?);
    Ok(Traffic { rx_bytes: counter(0)?, tx_bytes: counter(7)? })
}

fn router(state: &State, site: usize) -> String {
    match site.checked_sub(1).and_then(|office| state.offices[office].netns.clone()) {
        Some(office_router) => office_router,
        None => format!("{}core", state.addresses.prefix()),
    }
}

fn switches(state: &State) -> impl Iterator<Item = (usize, String)> {
    (1..=state.spec.wiring.switch_count()).map(|number| (number, switch(state, number)))
}

fn switch(state: &State, number: usize) -> String {
    format!("{}.switch{number}", router(state, WIRED_SITE))
}

/// Every namespace that is not a machine's.
fn forwarders(state: &State) -> impl Iterator<Item = String> {
    let routers = (0..=state.offices.len()).map(|site| router(state, site));
    routers.chain(switches(state).map(|(_, switch)| switch))
}

/// The namespace that a node's cable leads to.
fn plugged_into(state: &State, node: &Node) -> Result<String> {
    let site = state.site(node.office.as_deref())?;
    Ok(node.switch.map_or_else(|| router(state, site), |number| switch(state, number)))
}

/// The router's end of a node's cable.
fn switch_port(state: &State, node: &Node) -> String {
    let neighbours = state.nodes.iter().filter(|other| other.office == node.office);
    format!("port{}", 1 + neighbours.take_while(|other| other.name != node.name).count())
}

fn shaper(device: &str, rate: Option<Rate>, queue: Duration) -> String {
    let Some(rate) = rate else { return String::new() };
    format!(
        "qdisc replace dev {device} root tbf rate {}bit burst {} limit {}\n",
        rate.bits_per_second,
        rate.bytes_in(BURST).max(SMALLEST_BURST_BYTES),
        rate.bytes_in(queue).max(SMALLEST_QUEUE_BYTES),
    )
}

fn bring_up(device: &str) -> String {
    format!("link set {device} arp off addrgenmode none\nlink set {device} up\n")
}

impl Lab {
    /// Feeds `script` to `ip` or `tc` in a namespace.
    pub(super) fn batch(&self, tool: &str, netns: Option<&str>, script: &str) -> Result<()> {
        if script.is_empty() {
            return Ok(());
        }
        let mut command = Command::new(tool);
        command.args(["-batch", "-"]);
        inside(netns, || process::run(&mut command, script, &self.logs(), TOOL_PATIENCE)).map(drop)
    }

    /// Makes every site's router and every uplink.
    pub(super) fn build_backbone(&self, state: &State) -> Result<()> {
        if !state.addresses.in_namespaces {
            return Ok(());
        }
        for name in forwarders(state) {
            self.batch("ip", None, &format!("netns add {name}"))?;
            // The kernel accepts no gateway until the namespace has an address of its own.
            self.batch("ip", Some(&name), "link set lo up")?;
            inside(Some(&name), || Ok(fs::write("/proc/sys/net/ipv4/ip_forward", "1")?))?;
        }
        (1..=state.offices.len()).try_for_each(|site| self.build_uplink(state, site))?;
        switches(state).try_for_each(|(number, switch)| self.build_trunk(state, number, &switch))
    }

    fn build_trunk(&self, state: &State, number: usize, switch: &str) -> Result<()> {
        let (router, device) = (router(state, WIRED_SITE), format!("{TRUNK_INTERFACE}{number}"));
        let rate = state.spec.wiring.trunk.or(state.spec.links.port_rate());
        let cable = format!(
            "link add {device} {CABLE_END} type veth \
             peer name {TRUNK_INTERFACE} {CABLE_END} netns {switch}\n"
        );
        self.batch("ip", Some(&router), &(cable + &bring_up(&device)))?;
        self.batch("tc", Some(&router), &shaper(&device, rate, PORT_QUEUE))?;
        let gateway = state.addresses.host(WIRED_SITE, 0);
        let route = format!("route add default via {gateway} dev {TRUNK_INTERFACE} onlink");
        self.batch("ip", Some(switch), &(bring_up(TRUNK_INTERFACE) + &route))?;
        self.batch("tc", Some(switch), &shaper(TRUNK_INTERFACE, rate, PORT_QUEUE))
    }

    /// The bytes that have entered and left each switch over its trunk so far.
    pub fn trunk_traffic(&self) -> Result<Vec<Traffic>> {
        let state = self.state()?;
        switches(&state).map(|(_, switch)| traffic(Some(&switch), Some(TRUNK_INTERFACE))).collect()
    }

    fn build_uplink(&self, state: &State, site: usize) -> Result<()> {
        let links = state.spec.links;
        let (core, office) = (router(state, 0), router(state, site));
        let core_device = format!("office{site}");
        let ends = [
            (&core, core_device.as_str(), state.addresses.site_range(site), site),
            (&office, UPLINK_INTERFACE, "default".to_owned(), 0),
        ];
        if let Some(rtt) = links.delay() {
            for (netns, device, ..) in &ends {
                let script = format!(
                    "tuntap add {device} mode tun vnet_hdr\n\
                     link set {device} txqueuelen {DELAY_LINE_RING_PACKETS}"
                );
                self.batch("ip", Some(netns), &script)?;
            }
            self.start_delay_line(
                state,
                [(&core, &core_device), (&office, UPLINK_INTERFACE)],
                rtt,
            )?;
        } else {
            let script = format!(
                "link add {core_device} {CABLE_END} type veth \
                 peer name {UPLINK_INTERFACE} {CABLE_END} netns {office}"
            );
            self.batch("ip", Some(&core), &script)?;
        }
        for (netns, device, range, far_site) in ends {
            let gateway = state.addresses.host(far_site, 0);
            let route = format!("route add {range} via {gateway} dev {device} onlink");
            self.batch("ip", Some(netns), &(bring_up(device) + &route))?;
            self.batch("tc", Some(netns), &shaper(device, links.uplink, UPLINK_QUEUE))?;
        }
        Ok(())
    }

    /// Gives each node a namespace and a cable to its site's router.
    pub(super) fn plug_in(&self, state: &State, nodes: &[Node]) -> Result<()> {
        if !state.addresses.in_namespaces {
            return Ok(());
        }
        parallel::each(nodes, |node| {
            let rate = node.slow_port.or(state.spec.links.port_rate());
            let netns = node.netns.as_deref().context("a node has no namespace")?;
            let (router, port) = (plugged_into(state, node)?, switch_port(state, node));
            let router_side = format!(
                "netns add {netns}\n\
                 link add {port} {CABLE_END} type veth \
                 peer name {PORT_INTERFACE} {CABLE_END} netns {netns}\n{}",
                bring_up(&port)
            );
            self.batch("ip", Some(&router), &router_side)?;
            self.batch("tc", Some(&router), &shaper(&port, rate, PORT_QUEUE))?;
            self.batch(
                "ip",
                Some(netns),
                &format!("link set lo up\n{}", bring_up(PORT_INTERFACE)),
            )?;
            self.set_address(state, node, "add")?;
            if let Some(name) = &state.spec.congestion {
                let set = || Ok(fs::write("/proc/sys/net/ipv4/tcp_congestion_control", name)?);
                inside(Some(netns), set).with_context(|| {
                    format!("{name:?} is not in net.ipv4.tcp_allowed_congestion_control")
                })?;
            }
            self.batch("tc", Some(netns), &shaper(PORT_INTERFACE, rate, PORT_QUEUE))
        })
        .map(drop)
    }

    /// Gives a node its address and the routes to it (`add`), or takes them away (`del`).
    fn set_address(&self, state: &State, node: &Node, verb: &str) -> Result<()> {
        let site = state.site(node.office.as_deref())?;
        let (ip, gateway) = (node.address.ip(), state.addresses.host(site, 0));
        if let Some(number) = node.switch {
            let route =
                format!("route {verb} {ip} via {gateway} dev {TRUNK_INTERFACE}{number} onlink");
            self.batch("ip", Some(&router(state, site)), &route)?;
        }
        let route = format!("route {verb} {ip} dev {}", switch_port(state, node));
        self.batch("ip", Some(&plugged_into(state, node)?), &route)?;
        let own = format!(
            "address {verb} {ip}/32 dev {PORT_INTERFACE}\n\
             route replace default via {gateway} dev {PORT_INTERFACE} onlink"
        );
        self.batch("ip", node.netns.as_deref(), &own)
    }

    /// Takes a workstation's address away, and gives it another after `meanwhile`, as DHCP might.
    /// That may be one that a neighbour has had.
    pub fn move_address(&self, name: &str, meanwhile: impl FnOnce()) -> Result<()> {
        let state = self.state()?;
        anyhow::ensure!(state.spec.dns_and_dhcp, "this lab's machines have fixed addresses");
        self.set_address(&state, state.node(name)?, "del")?;
        meanwhile();
        self.update(|state| {
            let site = state.site(state.node(name)?.office.as_deref())?;
            // From the top, which machines that are added later reach last.
            let free = (1..=MAX_MACHINES_PER_SITE)
                .rev()
                .map(|host| state.addresses.host(site, host))
                .find(|ip| state.nodes.iter().all(|node| node.address.ip() != ip));
            state.node_mut(name)?.address.set_ip(free.context("no address is free")?);
            self.set_address(state, state.node(name)?, "add")
        })
    }

    /// Plugs a workstation in at another office, with an address there, until `meanwhile` returns.
    pub fn visit<T>(&self, name: &str, office: &str, meanwhile: impl FnOnce() -> T) -> Result<T> {
        let state = self.state()?;
        anyhow::ensure!(state.spec.dns_and_dhcp, "this lab's machines have fixed addresses");
        let (at_home, site) = (state.node(name)?, state.site(Some(office))?);
        let mut away = Node { office: Some(office.into()), switch: None, ..at_home.clone() };
        away.address.set_ip(state.addresses.host(site, MAX_MACHINES_PER_SITE));
        let carry = |from: &Node, to: &Node| {
            self.set_address(&state, from, "del")?;
            let (old, new) = (switch_port(&state, from), switch_port(&state, to));
            let router = plugged_into(&state, to)?;
            let replug = format!("link set {old} down\nlink set {old} netns {router} name {new}");
            self.batch("ip", Some(&plugged_into(&state, from)?), &replug)?;
            self.batch("ip", Some(&router), &bring_up(&new))?;
            self.set_address(&state, to, "add")
        };
        carry(at_home, &away)?;
        let result = meanwhile();
        carry(&away, at_home).map(|()| result)
    }

    /// Slows what the switch passes to these nodes, as if it were full. `None` undoes that.
    pub fn limit_ports(&self, names: &[impl AsRef<str>], rate: Option<Rate>) -> Result<()> {
        let state = self.state()?;
        anyhow::ensure!(state.addresses.in_namespaces, "a loopback lab has no ports to slow");
        for node in self.nodes_named(names)? {
            let port = switch_port(&state, &node);
            let script = match rate.or(node.slow_port).or(state.spec.links.port_rate()) {
                None => format!("qdisc del dev {port} root"),
                rate => shaper(&port, rate, PORT_QUEUE),
            };
            self.batch("tc", Some(&plugged_into(&state, &node)?), &script)?;
        }
        Ok(())
    }

    /// Makes the network drop what `after` says is cut, given that it drops what `before` says.
    pub(super) fn apply_cuts(&self, before: &State, after: &State) -> Result<()> {
        let (was, is) = (cuts(before)?, cuts(after)?);
        if !after.addresses.in_namespaces {
            return self.set_firewall(after, &is);
        }
        for (verb, these, those) in [("add", &is, &was), ("del", &was, &is)] {
            for Cut { range, router } in these.iter().filter(|cut| !those.contains(cut)) {
                let script =
                    format!("rule {verb} from {range} blackhole\nrule {verb} to {range} blackhole");
                self.batch("ip", router.as_deref(), &script)?;
            }
        }
        Ok(())
    }

    /// Loopback has no router to drop in. Dropping on arrival keeps the sender unaware.
    fn set_firewall(&self, state: &State, cuts: &[Cut]) -> Result<()> {
        let mut rules = String::new();
        for Cut { range, .. } in cuts {
            writeln!(rules, "ip saddr {range} ip daddr != {range} drop")?;
            writeln!(rules, "ip daddr {range} ip saddr != {range} drop")?;
        }
        self.set_rules(None, &format!("{}cuts", state.addresses.prefix()), &rules)
    }

    /// Replaces a firewall table's rules for arriving packets. With none, the table goes.
    pub(super) fn set_rules(&self, netns: Option<&str>, table: &str, rules: &str) -> Result<()> {
        let mut script = format!("add table ip {table}\ndelete table ip {table}\n");
        if !rules.is_empty() {
            let hook = if netns.is_some() { "forward" } else { "input" };
            writeln!(script, "table ip {table} {{\nchain drops {{")?;
            writeln!(script, "type filter hook {hook} priority 0\n{rules}}}\n}}")?;
        }
        let mut command = Command::new("nft");
        command.args(["-f", "-"]);
        inside(netns, || process::run(&mut command, &script, &self.logs(), TOOL_PATIENCE))
            .context("dropping packets uses nftables")
            .map(drop)
    }

    pub(super) fn remove_network(&self, state: &State) -> Result<()> {
        if !state.addresses.in_namespaces {
            state.spoilt_links.iter().try_for_each(|name| self.stop_dropping(state, name))?;
            return if state.ever_cut { self.set_firewall(state, &[]) } else { Ok(()) };
        }
        let names =
            state.nodes.iter().filter_map(|node| node.netns.clone()).chain(forwarders(state));
        let present: Vec<String> =
            names.filter(|name| Path::new(NAMESPACES).join(name).exists()).collect();
        parallel::each(&present, |name| self.batch("ip", None, &format!("netns delete {name}")))
            .map(drop)
    }
}

/// Addresses that can reach only each other, and the router that enforces it.
#[derive(PartialEq)]
struct Cut {
    range: String,
    router: Option<String>,
}

/// The addresses of a node or an office and, unless on loopback, the router that all their traffic
/// with others goes through.
pub(super) fn edge_of(state: &State, node_or_office: &str) -> Result<(String, Option<String>)> {
    let (range, router) = match state.site(Some(node_or_office)) {
        Ok(site) => (state.addresses.site_range(site), router(state, 0)),
        Err(_) => {
            let node = state.node(node_or_office)?;
            (node.address.ip().to_string(), plugged_into(state, node)?)
        }
    };
    Ok((range, state.addresses.in_namespaces.then_some(router)))
}

fn cuts(state: &State) -> Result<Vec<Cut>> {
    let offices = state.offices.iter().filter(|office| office.cut).map(|office| &office.name);
    let nodes = state.nodes.iter().filter(|node| node.cut).map(|node| &node.name);
    let cut = |name: &String| edge_of(state, name).map(|(range, router)| Cut { range, router });
    offices.chain(nodes).map(cut).collect()
}
