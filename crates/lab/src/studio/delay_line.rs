//! A long cable: a process that holds each packet between two TUN devices for a fixed time.
//!
//! It stands in for netem, which not every kernel has. The devices pass TCP's 64 KiB offloaded
//! packets whole, so 1 Gbit/s is only about 2,000 packets a second. Those that come close together
//! travel as one train, because waking a thread costs more than copying a packet.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};

use super::state::State;
use super::{Lab, network, process};

const MAX_PACKET_BYTES: usize = 1 << 17;
const MAX_TRAIN_BYTES: usize = 4 * MAX_PACKET_BYTES;
/// Past this the device's own ring fills, and drops.
const MAX_TRAINS_IN_FLIGHT: usize = 1 << 14;
/// The most that a busy line adds to a packet's delay, besides the timer's slack.
const TRAIN_INTERVAL: Duration = Duration::from_micros(150);
/// A cable does not slow down when the machine is busy.
const NICENESS: i32 = -20;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_parser = humantime::parse_duration)]
    one_way: Duration,
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    jitter: Duration,
    /// A namespace and its device, then the same for the other end
    #[arg(num_args = 4, required = true)]
    ends: Vec<String>,
}

impl Lab {
    /// Returns once the line has attached to both ends, each a namespace and a TUN device.
    pub(super) fn start_delay_line(
        &self,
        state: &State,
        ends: [(&str, &str); 2],
        rtt: Duration,
    ) -> Result<()> {
        let mut command = Command::new(state.spec.cable_binary.as_ref().unwrap_or(&state.binary));
        command.args(["lab", "delay-line", &format!("--one-way={}ns", (rtt / 2).as_nanos())]);
        command.args(state.spec.jitter.map(|jitter| format!("--jitter={}ns", jitter.as_nanos())));
        command.args(ends.iter().flat_map(|&(netns, device)| [netns, device]));
        let log = self.logs().join("delay-lines.log");
        let mut child = process::spawn_logging_to(
            process::silenced(&mut command).stdout(Stdio::piped()),
            &log,
        )?;
        let stdout = child.stdout.take().context("no pipe from the delay line")?;
        let attached = BufReader::new(stdout).lines().next().is_some();
        ensure!(attached, "the delay line for --rtt did not start: {}", process::log_tail(&log));
        Ok(())
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    rustix::process::setpriority_process(None, NICENESS)?;
    let open = |end: &[String]| network::inside(Some(&end[0]), || attach(&end[1]));
    let (near, far) = (open(&arguments.ends[..2])?, open(&arguments.ends[2..])?);
    println!("attached");
    thread::scope(|scope| {
        scope.spawn(|| carry(&near, &far, &arguments));
        carry(&far, &near, &arguments)
    })
    .context("a delay line's device went away")
}

/// Packets that entered the line together.
struct Train {
    bytes: Vec<u8>,
    packets: Vec<Range<usize>>,
}

impl Train {
    fn new() -> Self {
        Self { bytes: Vec::with_capacity(MAX_TRAIN_BYTES), packets: Vec::new() }
    }

    /// Replaces its packets with those that are waiting. Returns whether it had room for them all.
    fn load(&mut self, device: &File) -> io::Result<bool> {
        self.bytes.clear();
        self.packets.clear();
        while self.bytes.len() + MAX_PACKET_BYTES <= MAX_TRAIN_BYTES {
            let start = self.bytes.len();
            match rustix::io::read(device, spare_capacity(&mut self.bytes)) {
                Err(Errno::AGAIN) => return Ok(true),
                length => self.packets.push(start..start + length?),
            }
        }
        Ok(false)
    }
}

fn carry(from: &File, mut to: &File, line: &Arguments) -> io::Result<()> {
    rustix::io::ioctl_fionbio(from, true)?;
    let (departures, in_flight) = mpsc::sync_channel::<(Instant, Train)>(MAX_TRAINS_IN_FLIGHT);
    let (returns, spares) = mpsc::channel();
    thread::scope(move |scope| {
        scope.spawn(move || {
            for (due, train) in in_flight {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                for packet in &train.packets {
                    // A device that is down loses the packet, as a cable would.
                    let _ = to.write(&train.bytes[packet.clone()]);
                }
                let _ = returns.send(train);
            }
        });
        loop {
            retry_on_intr(|| poll(&mut [PollFd::new(from, PollFlags::IN)], None))?;
            let mut train = spares.try_recv().unwrap_or_else(|_| Train::new());
            let took_all = train.load(from)?;
            let delay = line.one_way + line.jitter.mul_f64(rand::random());
            if departures.send((Instant::now() + delay, train)).is_err() {
                return Ok(());
            }
            if took_all {
                thread::sleep(TRAIN_INTERVAL);
            }
        }
    })
}

#[allow(unsafe_code)]
fn attach(device: &str) -> Result<File> {
    let file = File::options().read(true).write(true).open("/dev/net/tun")?;
    ensure!(device.len() < libc::IFNAMSIZ, "device name {device:?} is too long");
    let mut request = [0u8; size_of::<libc::ifreq>()];
    request[..device.len()].copy_from_slice(device.as_bytes());
    let flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as u16;
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
    let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4 | libc::TUN_F_TSO_ECN);
    // SAFETY: TUNSETIFF touches one `ifreq`, which `request` has room for, and TUNSETOFFLOAD
    // takes its argument by value.
    let failed = unsafe {
        libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) < 0
            || libc::ioctl(file.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) < 0
    };
    ensure!(!failed, "cannot attach to {device}: {}", io::Error::last_os_error());
    Ok(file)
}
