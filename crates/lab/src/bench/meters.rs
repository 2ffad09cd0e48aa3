//! What the kernel says that a process, the machine or a plain connection did.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::net::sockopt;
use socket2::{Domain, Socket, Type};

use super::Report;
use crate::units::{KIB, MIB, Rate, show_size};
use crate::{Lab, Node, parallel};

/// The kernel's usual 4 MiB would hold one stream to a third of 1 Gbit/s at 80 ms, and a slow floor
/// flatters what is measured against it. The nodes get no such help.
const SOCKET_BUFFER_BYTES: usize = 64 << 20;
const SILENCE: Option<Duration> = Some(Duration::from_secs(30));

/// One plain TCP stream from the store's machine into an office.
#[derive(Clone, Copy)]
pub struct Floor {
    pub seconds: f64,
    /// With headers, by the counter that also judges the drive.
    pub uplink_bytes: u64,
}

pub fn floor(lab: &Lab, receiver: &Node, size_bytes: u64) -> Result<Floor> {
    let office = receiver.office.as_deref().context("the floor is measured into an office")?;
    let store = lab.node("store-1")?;
    let listener = lab.inside(&store.name, || Ok(TcpListener::bind((*store.address.ip(), 0))?))?;
    let address = listener.local_addr()?;
    let before = lab.traffic(office)?;
    let incoming =
        lab.inside(&receiver.name, || Ok(Socket::new(Domain::IPV4, Type::STREAM, None)?))?;
    sockopt::set_socket_recv_buffer_size_force(&incoming, SOCKET_BUFFER_BYTES)?;
    sockopt::set_socket_send_buffer_size_force(&listener, SOCKET_BUFFER_BYTES)?;
    let began = Instant::now();
    incoming.connect(&address.into())?;
    let mut incoming = TcpStream::from(incoming);
    incoming.set_read_timeout(SILENCE)?;
    let sender = thread::spawn(move || {
        let (mut outgoing, _) = listener.accept()?;
        let chunk = vec![0; MIB as usize];
        let mut lengths = (0..size_bytes).step_by(chunk.len()).map(|at| (size_bytes - at).min(MIB));
        lengths.try_for_each(|length| outgoing.write_all(&chunk[..length as usize]))
    });
    let (mut buffer, mut received) = (vec![0; MIB as usize], 0);
    while received < size_bytes {
        let count = incoming.read(&mut buffer).context("the plain stream stalled")?;
        ensure!(count > 0, "the plain stream ended early: {:?}", sender.join());
        received += count as u64;
    }
    let seconds = began.elapsed().as_secs_f64();
    Ok(Floor { seconds, uplink_bytes: (lab.traffic(office)? - before).rx_bytes })
}

/// Machines that have just started prime their connections. A floor measured beside that would be
/// too kind, and the bytes would be counted as a reader's.
pub fn wait_for_quiet_uplink(lab: &Lab, office: &str) -> Result<()> {
    const QUIET_TIME: Duration = Duration::from_secs(1);
    const MAX_QUIET_BYTES: u64 = MIB / 4;
    const MAX_WAITS: u32 = 120;
    for _ in 0..MAX_WAITS {
        let before = lab.traffic(office)?;
        thread::sleep(QUIET_TIME);
        if (lab.traffic(office)? - before).rx_bytes < MAX_QUIET_BYTES {
            return Ok(());
        }
    }
    anyhow::bail!("the uplink of {office} is busy, though nothing is being read")
}

/// What the first store has sent to all offices. Needs the nodes' metrics, as do the next two.
pub fn pulled_bytes(lab: &Lab) -> Result<f64> {
    lab.metric("store-1", "rushes_store_sent_bytes_total")
}

/// What these machines have fetched from their office in order to keep it, since each started.
pub fn copied_bytes(lab: &Lab, machines: &[Node]) -> Result<f64> {
    let copied = |node: &Node| lab.metric(&node.name, "rushes_swarm_copied_bytes_total");
    Ok(parallel::each(machines, copied)?.into_iter().sum())
}

/// Returns [`copied_bytes`] once it has stopped rising.
pub fn wait_for_copying(lab: &Lab, machines: &[Node]) -> Result<f64> {
    const QUIET_TIME: Duration = Duration::from_secs(3);
    const MAX_WAITS: u32 = 100;
    let mut bytes = copied_bytes(lab, machines)?;
    for _ in 0..MAX_WAITS {
        thread::sleep(QUIET_TIME);
        if std::mem::replace(&mut bytes, copied_bytes(lab, machines)?) == bytes {
            return Ok(bytes);
        }
    }
    anyhow::bail!("the office goes on copying, though nothing is being read")
}

/// What some machines' ports had received at one moment.
pub struct Ports<'a> {
    lab: &'a Lab,
    machines: &'a [Node],
    received_bytes: Vec<u64>,
    at: Instant,
}

impl<'a> Ports<'a> {
    pub fn now(lab: &'a Lab, machines: &'a [Node]) -> Result<Self> {
        let received_bytes = parallel::each(machines, |it| Ok(lab.traffic(&it.name)?.rx_bytes))?;
        Ok(Self { lab, machines, received_bytes, at: Instant::now() })
    }

    /// For machines that read nothing meanwhile, so that all their traffic was upkeep.
    pub fn add_since(self, report: &mut Report, port: Rate) -> Result<()> {
        let now = Self::now(self.lab, self.machines)?;
        let each = now.received_bytes.iter().zip(&self.received_bytes).map(|(to, from)| to - from);
        let port_bytes = (now.at - self.at).as_secs_f64() * port.bits_per_second as f64 / 8.0;
        let bytes: u64 = each.clone().sum();
        report.add("upkeep_bytes", bytes);
        report.add("upkeep_share_of_port", bytes as f64 / each.len() as f64 / port_bytes);
        report.add("upkeep_share_of_busiest_port", each.max().unwrap_or(0) as f64 / port_bytes);
        Ok(())
    }
}

fn process_file(node: &Node, name: &str) -> Result<String> {
    let pid = node.pid.with_context(|| format!("{} is not running", node.name))?;
    Ok(format!("/proc/{pid}/{name}"))
}

fn read_process_file(node: &Node, name: &str) -> Result<String> {
    fs::read_to_string(process_file(node, name)?)
        .with_context(|| format!("{} has died: see {}", node.name, node.log.display()))
}

/// User and system time so far.
pub fn cpu_seconds(node: &Node) -> Result<f64> {
    const UTIME_AFTER_NAME: usize = 11;
    let stat = read_process_file(node, "stat")?;
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let ticks: u64 =
        fields.skip(UTIME_AFTER_NAME).take(2).map(str::parse::<u64>).sum::<Result<_, _>>()?;
    Ok(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

pub fn memory_mib(node: &Node) -> Result<f64> {
    status_mib(node, "VmRSS:")
}

/// The most resident memory since the start, or since [`forget_peak_memory`].
pub fn peak_memory_mib(node: &Node) -> Result<f64> {
    status_mib(node, "VmHWM:")
}

pub fn forget_peak_memory(node: &Node) -> Result<()> {
    Ok(fs::write(process_file(node, "clear_refs")?, "5")?)
}

fn status_mib(node: &Node, label: &str) -> Result<f64> {
    let status = read_process_file(node, "status")?;
    let row = status.lines().find_map(|line| line.strip_prefix(label));
    let row = row.with_context(|| format!("{} has died: see {}", node.name, node.log.display()))?;
    Ok(row.trim_end_matches("kB").trim().parse::<f64>()? / KIB as f64)
}

/// All cores' time so far. A figure taken while they were nearly full measures the test machine.
#[derive(Clone, Copy)]
pub struct MachineLoad {
    idle_ticks: u64,
    all_ticks: u64,
}

impl MachineLoad {
    pub fn now() -> Result<MachineLoad> {
        let stat = fs::read_to_string("/proc/stat")?;
        let ticks: Vec<u64> =
            stat.split_whitespace().skip(1).take(8).map(str::parse).collect::<Result<_, _>>()?;
        let [_, _, _, idle, iowait, ..] = ticks[..] else {
            anyhow::bail!("/proc/stat is too short")
        };
        Ok(MachineLoad { idle_ticks: idle + iowait, all_ticks: ticks.iter().sum() })
    }

    pub fn busy_fraction_since(self) -> Result<f64> {
        let now = MachineLoad::now()?;
        let idle = now.idle_ticks.saturating_sub(self.idle_ticks) as f64;
        Ok(1.0 - idle / (now.all_ticks - self.all_ticks).max(1) as f64)
    }
}

/// Refuses a run that could fill the disk under `TMPDIR`.
pub fn check_disk(needed_bytes: u64) -> Result<()> {
    let folder = std::env::temp_dir();
    let disk = rustix::fs::statvfs(&folder)?;
    let spare = disk.f_bavail * disk.f_frsize / 4 * 3;
    ensure!(
        needed_bytes <= spare,
        "this run could write {} to {}, which can spare {}: make it smaller, or set TMPDIR",
        show_size(needed_bytes),
        folder.display(),
        show_size(spare),
    );
    Ok(())
}
