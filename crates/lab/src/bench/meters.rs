//! What the kernel says that a process, the machine or a plain connection did.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::net::sockopt;
use socket2::{Domain, SockRef, Socket, Type};

use super::Report;
use crate::units::{KIB, MIB, Rate, show_size};
use crate::{Lab, Node, parallel};

/// The kernel's usual 4 MiB would hold one stream to a third of 1 Gbit/s at 80 ms, and a slow floor
/// flatters what is measured against it. The nodes get no such help.
pub(crate) const SOCKET_BUFFER_BYTES: usize = 64 << 20;
pub(crate) const SILENCE: Option<Duration> = Some(Duration::from_secs(30));
/// Twice what TCP takes to reach 10 Gbit/s.
const RUN_UP_ROUND_TRIPS: u32 = 30;
const MAX_UNSENT_BYTES: u32 = 4 << 20;

/// One plain TCP stream from the store's machine into an office.
#[derive(Clone, Copy)]
pub struct Floor {
    pub seconds: f64,
    /// For as many bytes from the stream's very start.
    pub cold_seconds: f64,
    /// With headers, by the counter that also judges the drive.
    pub uplink_bytes: u64,
}

/// Timed once the stream is at its full rate. Its slow start is nothing to a sequence of real size,
/// but at 10 Gbit/s it would add a third to the floor of a gigabyte.
pub fn floor(lab: &Lab, receiver: &Node, size_bytes: u64) -> Result<Floor> {
    let round_trip = lab.state()?.spec.links.rtt.unwrap_or_default();
    plain_stream(lab, receiver, size_bytes, round_trip * RUN_UP_ROUND_TRIPS)
}

pub fn plain_stream(
    lab: &Lab,
    receiver: &Node,
    size_bytes: u64,
    run_up: Duration,
) -> Result<Floor> {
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
    let run_up_bytes = Arc::new(OnceLock::new());
    let sent_first = run_up_bytes.clone();
    let sender = thread::spawn(move || {
        let (mut outgoing, _) = listener.accept()?;
        SockRef::from(&outgoing).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        let (chunk, mut sent) = (vec![0; MIB as usize], 0);
        while began.elapsed() < run_up {
            sent += outgoing.write(&chunk)? as u64;
        }
        sent_first.get_or_init(|| sent);
        let mut lengths = (0..size_bytes).step_by(chunk.len()).map(|at| (size_bytes - at).min(MIB));
        lengths.try_for_each(|length| outgoing.write_all(&chunk[..length as usize]))
    });
    let (mut buffer, mut received) = (vec![0; MIB as usize], 0);
    let mut progress = vec![(0, 0.0)];
    while run_up_bytes.get().is_none_or(|bytes| received < bytes + size_bytes) {
        let count = incoming.read(&mut buffer).context("the plain stream stalled")?;
        ensure!(count > 0, "the plain stream ended early: {:?}", sender.join());
        received += count as u64;
        progress.push((received, began.elapsed().as_secs_f64()));
    }
    let seconds_at = |bytes| progress[progress.partition_point(|point| point.0 < bytes)].1;
    let counted_bytes = (lab.traffic(office)? - before).rx_bytes as f64;
    Ok(Floor {
        seconds: seconds_at(received) - seconds_at(received - size_bytes),
        cold_seconds: seconds_at(size_bytes),
        uplink_bytes: (counted_bytes * size_bytes as f64 / received as f64) as u64,
    })
}

/// Machines that have just started prime their connections. A floor measured beside that would be
/// too kind, and the bytes would be counted as a reader's.
pub fn wait_for_quiet_uplink(lab: &Lab, office: &str) -> Result<()> {
    const QUIET_TIME: Duration = Duration::from_secs(1);
    /// Twice what an idle machine hears from the hub and the store.
    const MAX_QUIET_BYTES_PER_MACHINE: u64 = 2048;
    const MAX_WAITS: u32 = 120;
    let machine_count = lab.workstations(office)?.len() as u64;
    let max_quiet_bytes = (MIB / 4).max(machine_count * MAX_QUIET_BYTES_PER_MACHINE);
    for _ in 0..MAX_WAITS {
        let before = lab.traffic(office)?;
        thread::sleep(QUIET_TIME);
        if (lab.traffic(office)? - before).rx_bytes < max_quiet_bytes {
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

/// The name and value of each of a node's Prometheus series.
pub fn series(address: impl Into<SocketAddr>, patience: Duration) -> Result<Vec<(String, f64)>> {
    let mut connection = TcpStream::connect_timeout(&address.into(), patience)?;
    connection.set_read_timeout(Some(patience))?;
    connection.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    let page = std::io::read_to_string(connection)?;
    let series = page.lines().filter(|line| line.starts_with("rushes_")).map(|line| {
        let name = line.split(['{', ' ']).next().unwrap_or_default();
        Ok((name.to_owned(), line.rsplit(' ').next().unwrap_or_default().parse()?))
    });
    series.collect()
}

fn with_pid<T>(node: &Node, meter: impl FnOnce(u32) -> Result<T>) -> Result<T> {
    let pid = node.pid.with_context(|| format!("{} is not running", node.name))?;
    meter(pid).with_context(|| format!("{} has died: see {}", node.name, node.log.display()))
}

/// User and system time so far.
pub fn cpu_seconds(node: &Node) -> Result<f64> {
    with_pid(node, cpu_seconds_of)
}

pub fn cpu_seconds_of(pid: u32) -> Result<f64> {
    const UTIME_AFTER_NAME: usize = 11;
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let ticks: u64 =
        fields.skip(UTIME_AFTER_NAME).take(2).map(str::parse::<u64>).sum::<Result<_, _>>()?;
    Ok(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

pub fn memory_mib(node: &Node) -> Result<f64> {
    with_pid(node, memory_mib_of)
}

pub fn memory_mib_of(pid: u32) -> Result<f64> {
    status_mib(pid, "VmRSS:")
}

/// Without the pages of its program, which all share.
pub fn own_memory_mib(node: &Node) -> Result<f64> {
    with_pid(node, |pid| status_mib(pid, "RssAnon:"))
}

/// The most resident memory since the start, or since [`forget_peak_memory`].
pub fn peak_memory_mib(node: &Node) -> Result<f64> {
    with_pid(node, |pid| status_mib(pid, "VmHWM:"))
}

pub fn forget_peak_memory(node: &Node) -> Result<()> {
    with_pid(node, |pid| Ok(fs::write(format!("/proc/{pid}/clear_refs"), "5")?))
}

fn status_mib(pid: u32, label: &str) -> Result<f64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let row =
        status.lines().find_map(|line| line.strip_prefix(label)).context("it has no memory")?;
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
