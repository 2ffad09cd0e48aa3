//! Disks that stall, or nearly, under a running node.

use std::path::Path;

use rushes_lab::studio::Stall;

use super::*;
use crate::hub_faults::{assert_has, commit};

const CRAWL: Stall = Stall::Pauses(Duration::from_secs(1));

/// The disks are in memory, so that other tests' syncs cannot make them all slow.
fn with_stallable_hubs(hubs: usize) -> (Studio, Workstation) {
    let studio = Studio::up_after(&Spec { hubs, ..Studio::spec(&[("soho", 1)]) }, |lab| {
        lab.state()?.with_role(Role::Hub).try_for_each(|hub| {
            lab.limit_disk(&hub.name, 128 * MIB)?;
            lab.make_disk_stallable(&hub.name)
        })
    });
    let desk = studio.workstation("soho-1");
    commit(&desk, "show/first");
    (studio, desk)
}

fn leader_of(studio: &Studio) -> Option<String> {
    hub_status_on(studio, "soho-1")["leader"].as_str().map(String::from)
}

fn check_leader_with(stall: Stall) {
    let (studio, desk) = with_stallable_hubs(3);
    let [ill, ..] = replicas(&studio);
    let meanwhile = || {
        let began = Instant::now();
        let successor = wait_for("another leads", || leader_of(&studio).filter(|it| it != ill));
        assert!(began.elapsed() < Duration::from_secs(5), "it took {:?}", began.elapsed());
        assert!(can_work(&desk));
        wait_until_a_replica_is_said_to(&studio, "soho-1", "its disk");
        while began.elapsed() < Duration::from_secs(12) {
            assert!(can_work(&desk));
            assert_eq!(leader_of(&studio), Some(successor.clone()));
        }
        commit(&desk, "show/second");
        successor
    };
    let successor = studio.stall_disk(ill, stall, meanwhile).unwrap();

    wait_until("it is well", || !hub_status_on(&studio, ill).to_string().contains("its disk"));
    studio.kill(&[successor]).unwrap();
    commit(&desk, "show/third");
    assert_has(&desk, &["show/first", "show/second", "show/third"]);
}

#[test]
fn b5_a_leader_whose_disk_stalls_hands_over_within_five_seconds() {
    check_leader_with(Stall::Whole);
}

#[test]
fn b5_so_does_one_whose_disk_crawls() {
    check_leader_with(CRAWL);
}

#[test]
fn b5_a_followers_stalled_disk_is_named_and_holds_nobody_up() {
    let (studio, desk) = with_stallable_hubs(3);
    let [leader, ill, _] = replicas(&studio);
    let meanwhile = || {
        assert!(can_work(&desk));
        wait_until_a_replica_is_said_to(&studio, leader, "its disk");
        assert!(can_work(&desk));
        assert_eq!(leader_of(&studio).as_deref(), Some(leader));
    };
    studio.stall_disk(ill, Stall::Whole, meanwhile).unwrap();
}

/// The follower still answers heartbeats, so the leader goes on pulsing.
#[test]
fn b5_a_leader_whose_only_follower_cannot_write_hangs_no_lock() {
    let (studio, desk) = with_stallable_hubs(3);
    let [leader, ill, dead] = replicas(&studio);
    studio.kill(&[dead]).unwrap();
    let meanwhile = || {
        assert_eq!(outcomes(&desk, ["flock -n show/first true", "touch show/bin.lck"]), [true; 2]);
        wait_until_status_says(&desk, "Offline: the hub is not ready");
        wait_until_a_replica_is_said_to(&studio, leader, "its disk");
        desk.write("show/second", "show/second");
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(3) {
            assert_eq!(desk.status()["online"], false);
        }
    };
    studio.stall_disk(ill, Stall::Whole, meanwhile).unwrap();
    desk.wait_for_status("online", true);
    commit(&desk, "show/third");
    assert_has(&desk, &["show/first", "show/second", "show/third"]);
}

#[test]
fn b5_a_lone_replica_serves_from_a_slow_disk_and_turns_clients_away_from_a_stalled_one() {
    let (studio, desk) = with_stallable_hubs(1);
    let slow = || {
        wait_until("`admin status` names the disk", || {
            commit(&desk, "show/slow");
            hub_status_on(&studio, "soho-1")["replicas"][0]["has_slow_disk"] == true
        });
        commit(&desk, "show/second");
    };
    studio.stall_disk("hub-1", CRAWL, slow).unwrap();
    let stalled = || {
        outcomes(&desk, ["printf show/third > show/third && touch show/bin.lck"]);
        wait_until_status_says(&desk, "its disk");
    };
    studio.stall_disk("hub-1", Stall::Whole, stalled).unwrap();
    assert_has(&desk, &["show/second", "show/third"]);
}

#[test]
fn b5_a_workstations_stalled_disk_is_named_and_holds_up_only_its_own_saves() {
    let spec = Studio::spec(&[("soho", 3), ("leith", 1)]);
    let studio = Studio::up_after(&spec, |lab| lab.make_disk_stallable("soho-2"));
    let [desk, ill, author] = ["soho-1", "soho-2", "leith-1"].map(|it| studio.workstation(it));
    author.write("show/reel.mov", random_bytes(1, 24 * MIB));
    sync(&author, &desk);
    sync(&author, &ill);
    thread::scope(|scope| {
        let meanwhile = || {
            scope.spawn(|| commit(&ill, "show/late"));
            let save = format!("head -c 12M /dev/urandom > show/big && {RUSHES} sync . --archived");
            assert_eq!(outcomes(&desk, ["cat show/reel.mov > /dev/null", &save]), [true; 2]);
            let names_it = |command: &str, path: &Path| {
                format!("{RUSHES} {command} {} 2>&1 | grep -q 'has stalled'", path.display())
            };
            let asked = [&*names_it("status", &ill.mount), &names_it("doctor --data", &ill.data)];
            assert_eq!(outcomes(&desk, asked), [true; 2]);
        };
        studio.stall_disk("soho-2", Stall::Whole, meanwhile).unwrap();
    });
    assert_has(&desk, &["show/late"]);
}

#[test]
fn b5_a_stores_stalled_disk_is_named_and_hangs_no_read() {
    let spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    let studio = Studio::up_after(&spec, |lab| lab.make_disk_stallable("store-1"));
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    author.write("show/reel.mov", random_bytes(1, 4 * MIB));
    author.write("show/log", "x");
    sync(&author, &desk);
    let meanwhile = || {
        let calls = ["cat show/reel.mov", "flock -n show/log true", "touch show/bin.lck"];
        assert!(!outcomes(&desk, calls)[0]);
        wait_until_status_says(&desk, "bucket");
    };
    studio.stall_disk("store-1", Stall::Whole, meanwhile).unwrap();
    desk.wait_for_status("store_reachable", true);
    assert!(desk.read("show/reel.mov") == random_bytes(1, 4 * MIB));
}
