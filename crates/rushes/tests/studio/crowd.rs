//! The main job: a room reads one cold sequence, and the uplink carries it once.
//!
//! These tests count bytes with the kernel's counters. Speed is for `rushes lab bench`.

use std::fs::{self, File};
use std::io::Read;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use crate::support::*;

pub const FILE: &str = "show/reel.mov";

/// An office of `readers` behind a shaped uplink, and an author elsewhere.
pub fn room(readers: usize) -> (Studio, Workstation, Vec<Workstation>) {
    let mut spec = Studio::spec(&[("soho", readers), ("leith", 1)]);
    spec.links.uplink = Some("400mbit".parse().unwrap());
    let studio = Studio::up(&spec);
    let room = (1..=readers).map(|n| studio.workstation(&format!("soho-{n}"))).collect();
    let author = studio.workstation("leith-1");
    (studio, author, room)
}

pub fn publish(author: &Workstation, files: &[(String, Vec<u8>)], readers: &[Workstation]) {
    files.iter().for_each(|(name, bytes)| author.write(name, bytes));
    author.rushes(&["sync", ".", "--archived"]);
    readers.iter().for_each(Workstation::sync);
}

pub fn frames(count: u64, bytes: u64) -> Vec<(String, Vec<u8>)> {
    let frame = |n| (format!("show/shot.{}.dpx", 990 + n), random_bytes(n, bytes + n * 4099));
    (0..count).map(frame).collect()
}

pub fn total_bytes(files: &[(String, Vec<u8>)]) -> f64 {
    files.iter().map(|(_, bytes)| bytes.len() as f64).sum()
}

/// What came down the readers' uplink during `work`.
pub fn pulled_during(studio: &Studio, work: impl FnOnce()) -> f64 {
    let before = studio.traffic("soho").unwrap().rx_bytes;
    work();
    (studio.traffic("soho").unwrap().rx_bytes - before) as f64
}

pub fn read_together(readers: &[Workstation], files: &[(String, Vec<u8>)]) {
    std::thread::scope(|scope| {
        for reader in readers {
            scope.spawn(move || {
                for (name, bytes) in files {
                    assert!(reader.read(name) == *bytes, "{} read {name} wrong", reader.name);
                }
            });
        }
    });
}

#[test]
fn a_room_pulls_a_file_and_a_frame_sequence_once_and_shares_the_serving() {
    let (studio, author, readers) = room(8);
    for files in [vec![(FILE.to_owned(), random_bytes(1, 96 * MIB))], frames(30, 3 * MIB)] {
        publish(&author, &files, &readers);
        let sent = || readers.iter().map(|reader| studio.traffic(&reader.name).unwrap().tx_bytes);
        let sent_before: Vec<u64> = sent().collect();
        let pulled = pulled_during(&studio, || read_together(&readers, &files));
        let busiest = sent().zip(sent_before).map(|(after, before)| after - before).max().unwrap();
        assert!(pulled / total_bytes(&files) < 1.10, "pulled {pulled} bytes");
        assert!(busiest as f64 / total_bytes(&files) < 3.0, "one machine sent {busiest} bytes");
    }
}

#[test]
fn a_header_scan_leaves_the_rest_of_each_frame_in_the_store() {
    let (studio, author, readers) = room(2);
    let files = frames(40, 2 * MIB);
    publish(&author, &files, &readers);
    let pulled = pulled_during(&studio, || {
        for (name, bytes) in &files {
            let mut header = [0; 4096];
            File::open(readers[0].path(name)).unwrap().read_exact(&mut header).unwrap();
            assert!(header == bytes[..4096]);
        }
    });
    assert!(pulled / 40.0 < 128.0 * 1024.0, "pulled {pulled} bytes");
}

/// Reads on while `fault` is done, never waiting longer than `gap` for the next mebibyte.
pub fn read_through(readers: &[Workstation], content: &[u8], gap: Duration, fault: impl FnOnce()) {
    let underway = Barrier::new(readers.len() + 1);
    let (before, after) = content.split_at(40 * MIB as usize);
    let read = |reader: &Workstation| {
        let mut file = File::open(reader.path(FILE)).unwrap();
        let mut reads_next = |expected: &[u8]| {
            let mut bytes = vec![0; expected.len()];
            file.read_exact(&mut bytes).map(|()| bytes == expected)
        };
        let first_part = reads_next(before);
        underway.wait();
        assert!(first_part.unwrap(), "{} read wrong bytes", reader.name);
        for expected in after.chunks(MIB as usize) {
            let began = Instant::now();
            assert!(reads_next(expected).unwrap(), "{} read wrong bytes", reader.name);
            assert!(began.elapsed() <= gap, "{} waited {:?}", reader.name, began.elapsed());
        }
    };
    std::thread::scope(|scope| {
        readers.iter().for_each(|reader| _ = scope.spawn(|| read(reader)));
        underway.wait();
        fault();
    });
}

/// Stops two of six machines, as `fault` does: in a crowd's first read, and once the office has
/// the file.
fn the_room_reads_on(fault: impl Fn(&Studio, &[&str])) {
    const VICTIMS: [&str; 2] = ["soho-5", "soho-6"];
    let files = [(FILE.to_owned(), random_bytes(7, 160 * MIB))];
    {
        let (studio, author, machines) = room(6);
        publish(&author, &files, &machines);
        let pulled = pulled_during(&studio, || {
            let gap = Duration::from_secs(1);
            read_through(&machines[..4], &files[0].1, gap, || fault(&studio, &VICTIMS));
        });
        assert!(pulled / total_bytes(&files) < 1.10, "pulled {pulled} bytes");
    }

    // The reader keeps no copies, and its slow port makes the read outlast the fault.
    let mut spec = Studio::spec(&[("soho", 6), ("leith", 1)]);
    spec.links.lan = Some("1gbit".parse().unwrap());
    let studio = Studio::up_after(&spec, |lab| lab.set_arguments("soho-1", &["--weight", "0"]));
    let reader = [studio.workstation("soho-1")];
    publish(&studio.workstation("leith-1"), &files, &reader);
    studio.workstation("soho-2").rushes(&["warm", FILE]);
    let pulled = pulled_during(&studio, || {
        let gap = Duration::from_millis(250);
        read_through(&reader, &files[0].1, gap, || fault(&studio, &VICTIMS));
    });
    assert!(pulled < MIB as f64, "pulled {pulled} bytes that the office had");
}

#[test]
fn r7_a_room_reads_on_when_serving_peers_are_killed() {
    the_room_reads_on(|studio, victims| studio.kill(victims).unwrap());
}

#[test]
fn r7_a_room_reads_on_when_serving_peers_are_frozen() {
    the_room_reads_on(|studio, victims| studio.pause(victims).unwrap());
}

#[test]
fn r7_a_room_reads_on_when_serving_peers_are_cut_off() {
    the_room_reads_on(|studio, victims| studio.cut(victims).unwrap());
}

#[test]
fn r7_a_room_reads_on_when_serving_peers_are_very_slow() {
    the_room_reads_on(|studio, victims| {
        for victim in victims {
            let node = studio.node(victim).unwrap();
            let mut throttle = std::process::Command::new("tc");
            throttle.args(["qdisc", "replace", "dev", node.interface.as_ref().unwrap(), "root"]);
            throttle.args(["tbf", "rate", "500kbit", "burst", "70k", "latency", "100ms"]);
            studio.run_on(&node, &mut throttle, PATIENCE).unwrap();
        }
    });
}

#[test]
fn a_room_shares_one_pull_with_the_hub_down() {
    let (studio, author, readers) = room(4);
    let files = [(FILE.to_owned(), random_bytes(9, 48 * MIB))];
    publish(&author, &files, &readers);
    readers.iter().for_each(|reader| _ = fs::metadata(reader.path(FILE)).unwrap());
    studio.kill(&["hub-1"]).unwrap();
    let pulled = pulled_during(&studio, || read_together(&readers, &files));
    assert!(pulled / total_bytes(&files) < 1.10, "pulled {pulled} bytes");
}

/// What two machines behind a long uplink are sent, once that has come to `least_bytes` and stopped.
fn padding_bytes(uplink: Option<&str>, least_bytes: u64) -> u64 {
    let mut spec = Spec { node_metrics: true, ..Studio::spec(&[("soho", 2)]) };
    spec.links.rtt = Some(Duration::from_millis(30));
    spec.links.uplink = uplink.map(|rate| rate.parse().unwrap());
    let studio = Studio::up(&spec);
    let store_has_sent = || studio.traffic("store-1").unwrap().tx_bytes;
    wait_until("the connections are primed", || store_has_sent() >= least_bytes);
    wait_until("the padding stops", || {
        let before = store_has_sent();
        std::thread::sleep(Duration::from_secs(1));
        store_has_sent() - before < 64 * KIB
    });
    studio.metric("store-1", "rushes_store_padding_bytes_total").unwrap() as u64
}

#[test]
fn connections_over_a_long_uplink_are_primed_before_anything_is_read() {
    // Each machine has from five with 256 KiB to twelve with 2 MiB.
    let bytes = padding_bytes(None, 10 * 256 * KIB);
    assert!(bytes <= 2 * 12 * 2 * MIB, "{bytes} bytes");
}

#[test]
fn a_slow_uplink_is_sent_only_the_first_round_of_padding() {
    let bytes = padding_bytes(Some("4mbit"), 10 * 256 * KIB);
    assert_eq!(bytes, 10 * 256 * KIB);
}
