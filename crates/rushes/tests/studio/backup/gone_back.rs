//! A hub goes back to a time when its backups, its replicas or its stores were not as they are now.

use std::time::Duration;

use rushes_lab::studio::s3::{AT_ONCE, S3, Treatment};

use super::later_log::{back_up, lose_hub, start_before_the_store};
use super::save_recovery_key;
use crate::hub_faults::{assert_has, commit, hub_command};
use crate::support::*;

#[test]
fn h68_the_last_backup_of_a_lost_history_outlasts_the_backups_that_follow() {
    let (studio, a, b) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    let first = back_up(&studio);
    commit(&a, "film/only-there");
    back_up(&studio);
    studio.wipe(&[&a.name, "hub-1"]).unwrap();
    // If the log has had anything since, such as a store's stamp, going back makes one more.
    let listing = succeed(&mut super::restore(&studio, &key_file, &["--list"]));
    let newest: u64 = listing.split(' ').nth(1).unwrap().parse().unwrap();
    let last = &(newest + u64::from(listing.contains("the log carries the newest on"))).to_string();
    lose_hub(&studio, &key_file, &["--backup", &first]);
    b.sync();
    for round in 0..4 {
        commit(&b, &format!("film/{round}"));
        back_up(&studio);
    }
    lose_hub(&studio, &key_file, &["--backup", last]);
    b.sync();
    assert_has(&b, &["film/cut", "film/only-there"]);
}

#[test]
fn h68_an_override_takes_the_buckets_history_after_the_files_that_were_set_aside() {
    let (studio, a, b) = Studio::pair();
    studio.stop(&["hub-1", &b.name]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    studio.start(&["hub-1"]).unwrap();
    let second = studio.add(Role::Hub, None).unwrap().name;
    studio.start(&[&second]).unwrap();
    wait_until("both vote", || {
        studio.hub_status().is_ok_and(|it| it["voters"].as_array().is_some_and(|it| it.len() == 2))
    });
    commit(&a, "film/cut");
    back_up(&studio);
    studio.wipe(&[&a.name, &second]).unwrap();
    studio.roll_back_disk("hub-1").unwrap();
    studio.start(&["hub-1"]).unwrap();
    wait_until("it has set its files aside", || {
        let log = std::fs::read_to_string(studio.node("hub-1").unwrap().log).unwrap();
        log.contains("set its files aside")
    });
    studio.kill(&["hub-1"]).unwrap();
    succeed(&mut hub_command(&studio, "hub-1", &["override", "--alone", "--others-are-gone"]));
    studio.start(&["hub-1", &b.name]).unwrap();
    assert_has(&b, &["film/cut"]);
}

/// Only the bucket has `film/only-there`.
fn backed_up_work_outlasts_a_disk_that_went_back(start: fn(&Studio)) {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    studio.stop(&["hub-1", &b.name]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    studio.start(&["hub-1"]).unwrap();
    commit(&a, "film/only-there");
    back_up(&studio);
    studio.wipe(&[&a.name]).unwrap();
    studio.roll_back_disk("hub-1").unwrap();
    start(&studio);
    studio.start(&[&b.name]).unwrap();
    assert_has(&b, &["film/cut"]);
    assert_eq!(names_in(b.path("film")), ["cut", "only-there"], "backed-up work is missing");
}

#[test]
fn h68_a_lone_replica_whose_disk_went_back_takes_what_only_a_backup_has() {
    backed_up_work_outlasts_a_disk_that_went_back(|studio| studio.start(&["hub-1"]).unwrap());
}

#[test]
fn h68_so_it_does_if_it_starts_before_any_store() {
    backed_up_work_outlasts_a_disk_that_went_back(start_before_the_store);
}

#[test]
fn h68_and_if_it_has_started_so_often_that_its_log_is_the_longer() {
    backed_up_work_outlasts_a_disk_that_went_back(|studio| {
        studio.stop(&["store-1"]).unwrap();
        for _ in 0..8 {
            crate::hub_faults::start_without_bucket(studio, "hub-1");
            studio.stop(&["hub-1"]).unwrap();
        }
        studio.start(&["store-1"]).unwrap();
        start_before_the_store(studio);
    });
}

#[test]
fn h69_a_replacement_that_never_ran_neither_stops_a_restore_nor_outlasts_it() {
    for (name, is_override) in [("hub-1", true), ("hub-1", false), ("other", false)] {
        let (studio, a, _) = Studio::pair();
        let key_file = save_recovery_key(&studio, "hub-1");
        let token = studio.administer(&["invite", "--role", "hub", "--replace", "hub-1"]).unwrap();
        let mut join = rushes(&["join", token.trim(), "--name", name, "--listen", "127.0.0.1:1"]);
        succeed(join.arg("--data").arg(studio.scratch().join("never-run")));
        back_up(&studio);
        if is_override {
            studio.stop(&["hub-1"]).unwrap();
            let alone = ["override", "--alone", "--others-are-gone"];
            succeed(&mut hub_command(&studio, "hub-1", &alone));
            studio.start(&["hub-1"]).unwrap();
        } else {
            lose_hub(&studio, &key_file, &[]);
        }
        commit(&a, "film/cut");
        let machines = studio.administer(&["admin", "machines", "--json"]).unwrap();
        let machines: Vec<serde_json::Value> = serde_json::from_str(&machines).unwrap();
        let replicas = machines.iter().filter(|it| it["role"] == "hub").map(|it| &it["name"]);
        assert_eq!(Vec::from_iter(replicas), ["hub-1"], "{name} {is_override}");
    }
}

#[test]
fn h70_a_store_that_has_moved_since_the_backup_says_so_again() {
    let (studio, a, _) = Studio::pair();
    let (key_file, store) = (save_recovery_key(&studio, "hub-1"), studio.node("store-1").unwrap());
    let backup = back_up(&studio);
    let mut address = store.address;
    address.set_port(address.port() + 1);
    let address = address.to_string();
    studio.stop(&["store-1"]).unwrap();
    succeed(rushes(&["admin", "readdress", "--listen", &address, "--data"]).arg(&store.data));
    let mut run = rushes(&["store", "run", "--data"]);
    run.arg(&store.data).arg("--folder").arg(store.bucket());
    let mut moved = studio.spawn_on(&store, &mut run, "moved-store").unwrap();
    commit(&a, "film/cut");
    studio.wipe(&["hub-1"]).unwrap();
    let hub = studio.node("hub-1").unwrap().address.to_string();
    let restore = ["restore", "--store", &address, "--listen", &hub, "--backup", &backup];
    succeed(hub_command(&studio, "hub-1", &restore).arg("--key-file").arg(key_file));
    studio.start(&["hub-1"]).unwrap();
    wait_until("the hub has its address", || {
        studio.administer(&["admin", "machines", "--json"]).unwrap().contains(&address)
    });
    commit(&a, "film/next");
    moved.kill().and_then(|()| moved.wait()).unwrap();
}

#[test]
fn h68_a_lone_replica_waits_for_a_slow_bucket_that_it_knows_to_go_further() {
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", 2)]).over_s3(s3.proxy.address));
    let [a, b] = ["soho-1", "soho-2"].map(|name| studio.workstation(name));
    commit(&a, "film/cut");
    studio.stop(&["hub-1", &b.name]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    studio.start(&["hub-1"]).unwrap();
    commit(&a, "film/only-there");
    back_up(&studio);
    studio.wipe(&[&a.name]).unwrap();
    studio.roll_back_disk("hub-1").unwrap();
    s3.proxy.set(|request| match request.starts_with("GET") && request.contains("-manifest") {
        true => Treatment::Delay(Duration::from_secs(6)),
        false => AT_ONCE,
    });
    studio.start(&["hub-1"]).unwrap();
    wait_until("it has the bucket's history", || {
        let log = std::fs::read_to_string(studio.node("hub-1").unwrap().log).unwrap();
        log.contains("the bucket has brought it")
    });
    s3.proxy.set(|_| AT_ONCE);
    studio.start(&[&b.name]).unwrap();
    assert_has(&b, &["film/cut", "film/only-there"]);
}
