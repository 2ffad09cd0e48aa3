//! `rushes lab demo`: the main job, shown live on a small studio that then stays up to explore.

use std::io::{self, IsTerminal};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::{MultiProgress, ProgressBar};

use crate::bench::footage::{self, AUTHOR, ELSEWHERE, Footage, ROOM};
use crate::load::commands::byte_bar;
use crate::load::{Sequence, Viewer};
use crate::units::{MIB, Rate, parse_size, show_size};
use crate::{Lab, Links, Node, Spec, TemporaryLab, parallel};

const FRAME_BYTES: u64 = 8 * MIB;
const UPLINK: Rate = Rate::mbit(1_000);
const CONSOLE_HUB: &str = "hub-1";
const PROJECT: &str = "feature";
const STORE_SENT_BYTES: &str = "rushes_store_sent_bytes_total";

#[derive(clap::Args)]
pub struct Arguments {
    /// Artists in the room
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    readers: u16,
    /// The size of the sequence
    #[arg(long = "size", default_value = "512MiB", value_parser = parse_size, value_name = "SIZE")]
    size_bytes: u64,
    /// Take the studio down at the end, instead of waiting for Ctrl-C
    #[arg(long)]
    exit: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let machines = usize::from(arguments.readers) + 1;
    crate::bench::meters::check_disk(arguments.size_bytes.saturating_mul(machines as u64 + 3))?;
    // Only root can shape a link. Anyone else gets loopback, and the store's own count of bytes.
    let shaped = rustix::process::geteuid().is_root();
    let spec = Spec {
        links: Links { uplink: shaped.then_some(UPLINK), ..Links::default() },
        node_metrics: !shaped,
        ..Spec::new(&[(ROOM, machines), (ELSEWHERE, 1)])
    };
    let link = if shaped {
        format!("a {UPLINK} uplink")
    } else {
        "an unshaped uplink (shaping needs root)".to_owned()
    };
    println!(
        "Starting a studio: 3 hub replicas, a store, 1 workstation in {ELSEWHERE}, and {machines} in {ROOM} behind {link}."
    );
    let doorway = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let console = doorway.local_addr()?;
    // In a namespace the hub has a loopback of its own, and is reached through ours.
    let doorway = Some(doorway).filter(|_| shaped);
    let lab = TemporaryLab::up_after(&spec, |lab| {
        lab.set_arguments(CONSOLE_HUB, &["--console", &console.to_string()])
    })?;
    if let Some(doorway) = doorway {
        let lab = Lab::clone(&lab);
        thread::spawn(move || {
            doorway.incoming().flatten().for_each(|browser| _ = relay(&lab, browser, console))
        });
    }
    let url = format!("http://{console}");
    let link = lab.administer(&["admin", "sign-in", "--url", &url, "--for=12h"])?;
    println!("The console is at {url}. This link signs in once:\n  {link}");
    lab.keeping_logs_on_error(show(&lab, &arguments))?;
    if !arguments.exit {
        invite_to_explore(&lab)?;
        // Ctrl-C ends this process, and the lab's janitor then takes the studio down.
        loop {
            thread::park();
        }
    }
    Ok(())
}

fn show(lab: &Lab, arguments: &Arguments) -> Result<()> {
    let sequence = Sequence::of_frames(1, arguments.size_bytes, FRAME_BYTES);
    println!(
        "{AUTHOR} saves {} frames, {} in all.",
        sequence.frames,
        show_size(sequence.size_bytes)
    );
    let footage = Footage::publish(lab, PROJECT, sequence)?;
    let mut room = lab.workstations(ROOM)?;
    footage::catch_up(lab, &room)?;
    let victim = room.pop().context("the room is empty")?;

    println!("{} artists in {ROOM} open it at once. No machine there has any of it.", room.len());
    let bars = MultiProgress::new();
    let mut readers: Vec<(Node, ProgressBar)> = Vec::new();
    for node in room {
        let bar = bars.add(byte_bar(sequence.size_bytes)?.with_prefix(node.name.clone()));
        readers.push((node, bar));
    }
    let (before, began) = (uplink_bytes(lab)?, Instant::now());
    let viewings = thread::scope(|scope| {
        let reading = scope.spawn(|| {
            parallel::at_once(&readers, |(node, bar)| {
                let viewing = Viewer::default().view_since(
                    began,
                    &sequence,
                    &footage.folder(node),
                    |count| bar.inc(count),
                );
                bar.abandon();
                viewing
            })
        });
        while readers[0].1.position() < sequence.size_bytes / 3 && !reading.is_finished() {
            thread::sleep(Duration::from_millis(5));
        }
        lab.kill(&[&victim])?;
        bars.suspend(|| {
            println!("Killed {}, which was serving its share of the blocks.", victim.name)
        });
        parallel::join(reading)
    })?;
    if io::stderr().is_terminal() {
        eprintln!();
    }

    let (pulled, read) =
        (uplink_bytes(lab)? - before, viewings.iter().map(|viewing| viewing.bytes).sum());
    let longest_gap =
        viewings.iter().map(|viewing| viewing.longest_gap_seconds).fold(0.0, f64::max);
    println!(
        "Read, with every byte checked: {} in {:.1} s",
        show_size(read),
        began.elapsed().as_secs_f64()
    );
    println!(
        "Over the uplink:               {} ({:.2} copies)",
        show_size(pulled),
        pulled as f64 / sequence.size_bytes as f64
    );
    println!("Longest wait for a read:       {:.0} ms", longest_gap * 1e3);
    Ok(())
}

fn relay(lab: &Lab, browser: TcpStream, console: SocketAddr) -> Result<()> {
    let hub = lab.inside(CONSOLE_HUB, || Ok(TcpStream::connect(console)?))?;
    for (mut from, mut to) in [(browser.try_clone()?, hub.try_clone()?), (hub, browser)] {
        thread::spawn(move || {
            io::copy(&mut from, &mut to).map(drop).and(to.shutdown(Shutdown::Write))
        });
    }
    Ok(())
}

fn uplink_bytes(lab: &Lab) -> Result<u64> {
    match lab.node("store-1")?.metrics {
        Some(_) => Ok(lab.metric("store-1", STORE_SENT_BYTES)? as u64),
        None => Ok(lab.traffic(ROOM)?.rx_bytes),
    }
}

fn invite_to_explore(lab: &Lab) -> Result<()> {
    let (binary, dir) = (lab.state()?.binary, lab.dir().display());
    let (rushes, here, there) = (binary.display(), lab.mount("soho-1")?, lab.mount(AUTHOR)?);
    println!("\nThe studio stays up until Ctrl-C. In another terminal, try:");
    println!("  ls -l {}/{PROJECT}", here.display());
    println!("  echo hello > {}/{PROJECT}/note.txt", here.display());
    println!("  {rushes} sync {} && {rushes} sync {}", here.display(), there.display());
    println!("  cat {}/{PROJECT}/note.txt", there.display());
    println!("  {rushes} status {}", here.display());
    println!("  {rushes} lab kill --dir {dir} hub-2");
    Ok(())
}
