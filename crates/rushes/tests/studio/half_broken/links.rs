//! Links that drop large packets, some packets, or those of one direction; and merely slow ones.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rushes_lab::studio::{Loss, Way};

use super::*;
use crate::hub_faults::{commit, studio_with_three_hubs};

const READ: &str = "cat show/reel.mov > /dev/null";
const LIST: &str = "ls show/unvisited";
/// A change that needs no block, and more than one packet.
const LONG_LINK: &str = "ln -s $(head -c 2000 /dev/urandom | base32 -w0) show/link";
const SAVE_AND_LOCK: &str = "head -c 50000 /dev/urandom > show/cut && flock -n show/log true";
const SAVE_AND_CLAIM: &str = "head -c 50000 /dev/urandom > show/bin && touch show/bin.lck";

/// `soho-1` knows of a reel and a large folder, and has the content of neither.
fn with_cold_files(links: Links, reel_bytes: u64) -> (Studio, Workstation, Workstation) {
    let studio = Studio::up(&Spec { links, ..Studio::spec(&[("soho", 3), ("leith", 1)]) });
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    author.write("show/reel.mov", random_bytes(1, reel_bytes));
    author.shell("echo x > show/log; mkdir show/unvisited");
    for number in 0..300 {
        let target = blake3::hash(&random_bytes(number, 8)).to_string();
        std::os::unix::fs::symlink(&target, author.path("show/unvisited").join(&target)).unwrap();
    }
    sync(&author, &desk);
    names_in(desk.path("show"));
    (studio, desk, author)
}

fn uplink(mbit: u64) -> Links {
    Links { uplink: Some(Rate::mbit(mbit)), ..Links::default() }
}

/// Every call ends, `status` has these words, and all is well once the link is mended.
fn check_spoilt(name: &str, loss: Loss, way: Way, words: &str) {
    let (studio, desk, author) = with_cold_files(uplink(400), 4 * MIB);
    studio.spoil_link(name, loss, way).unwrap();
    outcomes(&desk, [READ, LIST, SAVE_AND_LOCK, SAVE_AND_CLAIM]);
    wait_until_status_says(&desk, words);
    let doctor = || Ok(rushes(&["doctor", "--data"]).arg(&desk.data).output()?.stdout);
    let findings = String::from_utf8(studio.inside("soho-1", doctor).unwrap()).unwrap();
    let expected = if loss == Loss::Large { 2 } else { 0 };
    assert_eq!(findings.matches("MTU").count(), expected, "{findings}");

    studio.mend_link(name).unwrap();
    desk.wait_for_status("online", true);
    desk.wait_for_status("store_reachable", true);
    sync(&desk, &author);
    assert!(author.read("show/cut") == desk.read("show/cut"));
    assert!(desk.read("show/reel.mov") == random_bytes(1, 4 * MIB));
    assert!(!desk.rushes(&["status"]).contains(words));
}

#[test]
fn b5_an_uplink_that_drops_large_packets_hangs_no_call_and_is_named() {
    check_spoilt("soho", Loss::Large, Way::Both, "MTU");
}

#[test]
fn b5_so_it_is_if_they_are_dropped_only_coming_in() {
    check_spoilt("soho", Loss::Large, Way::In, "MTU");
}

#[test]
fn b5_so_it_is_if_they_are_dropped_only_going_out() {
    check_spoilt("soho", Loss::Large, Way::Out, "MTU");
}

#[test]
fn b5_so_it_is_if_the_machines_own_cable_drops_them() {
    check_spoilt("soho-1", Loss::Large, Way::Both, "MTU");
}

#[test]
fn b5_an_uplink_that_works_in_one_direction_is_an_outage() {
    check_spoilt("soho", Loss::All, Way::In, "Offline");
    check_spoilt("soho", Loss::All, Way::Out, "Offline");
}

/// The hub's pulses go on arriving.
#[test]
fn b5_a_machine_whose_commits_cannot_leave_soon_says_that_it_is_offline() {
    let (studio, desk, _) = with_cold_files(uplink(400), KIB);
    studio.spoil_link("soho", Loss::Large, Way::Out).unwrap();
    let began = Instant::now();
    desk.shell(LONG_LINK);
    desk.wait_for_status("online", false);
    assert!(began.elapsed() < Duration::from_secs(10), "it took {:?}", began.elapsed());
}

#[test]
fn b5_a_half_broken_peer_fails_none_of_its_colleagues_reads_or_saves() {
    // Enough machines for a LAN-first save.
    let spec = Spec { links: uplink(400), ..Studio::spec(&[("soho", 5), ("leith", 1)]) };
    let studio = Studio::up(&spec);
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let faults = [Loss::Large, Loss::All].map(|loss| [(loss, Way::In), (loss, Way::Out)]);
    for (seed, (loss, way)) in (2..).zip(faults.concat()) {
        author.write("show/reel.mov", random_bytes(seed, 12 * MIB));
        sync(&author, &desk);
        studio.wait_for_offices().unwrap();
        studio.spoil_link("soho-3", loss, way).unwrap();
        let save = format!("head -c 12M /dev/urandom > show/cut && {RUSHES} sync . --archived");
        let began = Instant::now();
        assert_eq!(outcomes(&desk, [READ, &save]), [true; 2], "{loss:?} {way:?}");
        assert!(began.elapsed() < BOUND / 2, "{loss:?} {way:?} took {:?}", began.elapsed());
        studio.mend_link("soho-3").unwrap();
    }
}

#[test]
fn b5_an_uplink_that_loses_one_packet_in_twenty_fails_no_read_or_save() {
    let (studio, desk, _) = with_cold_files(uplink(400), 8 * MIB);
    studio.spoil_link("soho", Loss::Percent(5), Way::Both).unwrap();
    let save = format!("head -c 4M /dev/urandom > show/cut && {RUSHES} sync . --archived");
    assert_eq!(outcomes(&desk, [READ, &save]), [true; 2]);
}

/// A ping waits for seconds behind the upload.
#[test]
fn b5_a_slow_and_full_uplink_is_not_taken_for_a_dead_one() {
    let (studio, desk, _) = with_cold_files(uplink(1), KIB);
    let (before, bytes) = (studio.traffic("soho").unwrap(), 2 * MIB);
    desk.write("show/cut", random_bytes(2, bytes));
    wait_until("the save is committed", || {
        let status = desk.status();
        assert_eq!((&status["online"], &status["store_reachable"]), (&json!(true), &json!(true)));
        status["queued"] == 0
    });
    let sent_bytes = (studio.traffic("soho").unwrap() - before).tx_bytes;
    assert!(sent_bytes < bytes * 3 / 2, "it sent {sent_bytes} bytes");
}

#[test]
fn d64_a_neighbours_upload_is_not_taken_for_an_outage() {
    let offices = Studio::spec(&[("soho", 2), ("leith", 1)]);
    let studio = Studio::up(&Spec { links: uplink(1), ..offices });
    let [desk, uploader, author] = ["soho-1", "soho-2", "leith-1"].map(|it| studio.workstation(it));
    let notes =
        Vec::from_iter((0..15).map(|it| (format!("show/{it}/a"), random_bytes(it, 30_000))));
    notes.iter().for_each(|(name, bytes)| author.write(name, bytes));
    share(&author, &desk, ["show/log"]);
    let held = std::fs::File::open(author.path("show/log")).unwrap();
    held.lock().unwrap();
    uploader.sync();
    uploader.write("show/reel.mov", random_bytes(99, 6 * MIB));
    for (name, bytes) in notes {
        assert_eq!(desk.shell("flock -w 1 show/log echo both hold it || true"), "");
        assert!(desk.read(name) == bytes);
    }
}

#[test]
fn b5_a_flapping_uplink_hangs_no_call_and_loses_no_save() {
    let (studio, desk, author) = with_cold_files(uplink(20), 8 * MIB);
    let (began, is_over) = (Instant::now(), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) && began.elapsed() < PATIENCE {
                studio.cut(&["soho"]).unwrap();
                thread::sleep(Duration::from_millis(1300));
                studio.heal(&["soho"]).unwrap();
                thread::sleep(Duration::from_millis(400));
            }
        });
        outcomes(&desk, ["head -c 1M show/reel.mov", LIST, SAVE_AND_LOCK, SAVE_AND_CLAIM]);
        is_over.store(true, Relaxed);
    });
    sync(&desk, &author);
    assert!(author.read("show/cut") == desk.read("show/cut"));
}

fn check_leader_behind(loss: Loss, way: Way) {
    let (studio, desk, _) = studio_with_three_hubs();
    commit(&desk, "show/first");
    let [leader, other, _] = replicas(&studio);
    studio.spoil_link(leader, loss, way).unwrap();
    let began = Instant::now();
    wait_until("another replica leads", || {
        hub_status_on(&studio, other)["leader"].as_str().is_some_and(|it| it != leader)
    });
    assert!(began.elapsed() < Duration::from_secs(9), "it took {:?}", began.elapsed());
    desk.shell(LONG_LINK);
    assert!(can_work(&desk));
    if loss == Loss::Large {
        wait_until_a_replica_is_said_to(&studio, other, "MTU");
    }
}

#[test]
fn b5_a_leader_that_large_packets_cannot_reach_or_leave_is_replaced() {
    check_leader_behind(Loss::Large, Way::In);
    check_leader_behind(Loss::Large, Way::Out);
}

#[test]
fn b5_a_leader_that_is_deaf_or_mute_is_replaced() {
    check_leader_behind(Loss::All, Way::In);
    check_leader_behind(Loss::All, Way::Out);
}

/// Nothing commits until the leader has put it in the bucket.
#[test]
fn b5_a_leader_with_a_bad_path_to_the_store_gives_way_to_a_replica_with_a_good_one() {
    let studio = Studio::up(&Spec { hubs: 3, links: uplink(400), ..Studio::spec(&[("soho", 1)]) });
    let desk = studio.workstation("soho-1");
    commit(&desk, "show/first");
    let leader = studio.node(&studio.leader().unwrap()).unwrap();
    let rules = format!(
        "table ip mtu {{ chain in {{ type filter hook input priority 0; \
         ip saddr {} meta length > 1400 drop; }}; }}",
        leader.address.ip()
    );
    let store = studio.node("store-1").unwrap();
    assert!(store.netns.is_some());
    studio.run_on(&store, Command::new("nft").arg(rules), PATIENCE).unwrap();
    desk.shell(LONG_LINK);
    assert!(can_work(&desk));
}
