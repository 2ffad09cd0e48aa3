//! R10: several stores over one bucket. B3, for every place that keeps blocks, is in the modules.

mod false_comfort;
mod huge_files;
mod lost_blocks;
mod rot;
mod used_buckets;

use std::fs::File;
use std::io::Read;
use std::process::Command;
use std::time::{Duration, Instant};

use rushes_lab::studio::s3::{Proxy, S3, Treatment, store_arguments};

use crate::support::*;

const ROOM: [&str; 3] = ["soho-1", "soho-2", "soho-3"];
/// The benchmark holds the target. This only tells a move from waiting for the store to return.
const MAX_GAP: Duration = Duration::from_secs(5);

fn two_stores(spec: Spec) -> Spec {
    Spec { stores: 2, node_metrics: true, ..spec }
}

fn sent_bytes(studio: &Studio, store: &str) -> u64 {
    studio.metric(store, "rushes_store_sent_bytes_total").unwrap() as u64
}

/// Has the room read a new file, with `fault` done early on.
fn play_through(studio: &Studio, seed: u64, size: u64, fault: impl FnOnce()) {
    let (author, name) = (studio.workstation("leith-1"), format!("show/{seed}.mov"));
    let content = random_bytes(seed, size);
    author.write(&name, &content);
    author.rushes(&["sync", ".", "--archived"]);
    let mut files = ROOM.map(|reader| {
        let reader = studio.workstation(reader);
        reader.sync();
        File::open(reader.path(&name)).unwrap()
    });
    let (mut fault, mut piece) = (Some(fault), vec![0; 64 * KIB as usize]);
    for expected in content.chunks(piece.len()) {
        for file in &mut files {
            let began = Instant::now();
            file.read_exact(&mut piece).unwrap();
            assert!(piece == expected && began.elapsed() < MAX_GAP, "after {:?}", began.elapsed());
        }
        fault.take().into_iter().for_each(|fault| fault());
    }
}

/// The store that serves all of a room's read, once there is one.
fn store_in_use(studio: &Studio, seeds: &mut impl Iterator<Item = u64>) -> &'static str {
    wait_for("the whole office uses one store", || {
        let sent = || ["store-1", "store-2"].map(|store| sent_bytes(studio, store));
        let before = sent();
        play_through(studio, seeds.next()?, 12 * MIB, || ());
        match std::array::from_fn(|place| sent()[place] > before[place]) {
            [true, false] => Some("store-1"),
            [false, true] => Some("store-2"),
            _ => None,
        }
    })
}

#[test]
fn r10_an_office_leaves_a_frozen_or_lost_store_together_and_comes_back() {
    let studio = Studio::up(&two_stores(Studio::spec(&[("soho", 3), ("leith", 1)])));
    let mut seeds = 10..;
    // The stores start at once, so the office may not have settled on the first in the list.
    std::thread::sleep(MAX_GAP);
    let first = store_in_use(&studio, &mut seeds);
    play_through(&studio, 1, 96 * MIB, || studio.pause(&[first]).unwrap());
    studio.resume(&[first]).unwrap();
    wait_until("the office is back on the first store", || {
        std::thread::sleep(Duration::from_secs(2));
        store_in_use(&studio, &mut seeds) == first
    });
    play_through(&studio, 2, 96 * MIB, || studio.kill(&[first]).unwrap());
}

#[test]
fn r10_a_store_whose_bucket_is_away_is_left() {
    let s3 = S3::start().unwrap();
    let second = Proxy::before(s3.service).unwrap();
    let spec = two_stores(Studio::spec(&[("soho", 3), ("leith", 1)]).over_s3(s3.proxy.address));
    let arguments = store_arguments(second.address);
    let studio = Studio::up_after(&spec, |lab| {
        lab.set_arguments("store-2", &arguments.each_ref().map(String::as_str))
    });
    let is_first = store_in_use(&studio, &mut (10..)) == "store-1";
    let proxy = if is_first { &s3.proxy } else { &second };
    play_through(&studio, 1, 96 * MIB, || proxy.set(|_| Treatment::Delay(10 * PATIENCE)));
}

#[test]
fn an_unarchived_render_is_read_by_an_office_that_uses_another_store() {
    let mut spec = two_stores(Studio::spec(&[("soho", 4), ("leith", 1)]));
    spec.links.namespaces = true;
    spec.mount_arguments.push("--upload-limit=20mbit".into());
    let studio = Studio::up(&spec);
    for (office, hidden) in [("soho", "store-1"), ("leith", "store-2")] {
        let hidden = studio.node(hidden).unwrap().address.ip().to_string();
        for machine in studio.workstations(office).unwrap() {
            let mut hide = Command::new("ip");
            hide.args(["route", "add", "blackhole", &hidden]);
            studio.run_on(&machine, &mut hide, PATIENCE).unwrap();
        }
    }
    let (author, reader) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let render = random_bytes(1, 160 * MIB);
    author.write("show/render.mov", &render);
    sync(&author, &reader);
    // The end would be archived last, long after a pull has given up, if nobody asked for it.
    let (mut end, file) = (vec![0; 8 * MIB as usize], File::open(reader.path("show/render.mov")));
    let offset = render.len() - end.len();
    std::os::unix::fs::FileExt::read_exact_at(&file.unwrap(), &mut end, offset as u64).unwrap();
    assert!(end == render[offset..]);
    assert_eq!(author.status()["unarchived"], 1);
    assert_eq!(sent_bytes(&studio, "store-2"), 0);
}

#[test]
fn a_keeper_that_gets_no_large_packets_from_either_store_does_not_hang_its_colleagues() {
    let mut spec = two_stores(Studio::spec(&[("soho", 3), ("leith", 1)]));
    spec.links.uplink = Some("400mbit".parse().unwrap());
    let studio = Studio::up(&spec);
    let (reader, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let reel = random_bytes(1, 16 * MIB);
    author.write("show/reel.mov", &reel);
    sync(&author, &reader);
    let deaf = studio.node("soho-3").unwrap();
    assert!(deaf.netns.is_some());
    let rules = "add table inet mtu; add chain inet mtu in { type filter hook input priority 0; }; \
        add rule inet mtu in iif != lo meta length > 1400 drop";
    studio.run_on(&deaf, Command::new("nft").arg(rules), PATIENCE).unwrap();
    std::thread::scope(|scope| {
        let reading = scope.spawn(|| reader.read("show/reel.mov"));
        let ended = rushes_lab::parallel::retry(PATIENCE, || {
            anyhow::ensure!(reading.is_finished());
            Ok(())
        });
        studio.kill(&["soho-3"]).unwrap();
        assert!(ended.is_ok(), "the read hangs");
        assert!(reading.join().unwrap() == reel);
    });
}
