//! Each row of "Recovering, by what was lost" in `docs/hub.md`, followed while people work.

use std::fs;

use rushes_lab::studio::s3::{self, S3};

use super::load::{spec, under_load};
use super::*;
use crate::backup::{restore, save_recovery_key, start_before_the_store};

/// Copies its disk while it runs, as a snapshot of a virtual machine does.
fn snapshot(studio: &Studio, hub: &str) {
    studio.pause(&[hub]).unwrap();
    studio.back_up_disk(hub).unwrap();
    studio.resume(&[hub]).unwrap();
}

fn add_two_replicas(studio: &Studio) {
    for _ in 0..2 {
        start_and_wait(studio, &studio.add(Role::Hub, None).unwrap().name);
    }
    wait_for_voters(studio, &["hub-1", "hub-4", "hub-5"]);
}

#[test]
fn power_everywhere_but_at_the_desks() {
    let (studio, all) = (Studio::up(&spec(3)), ["hub-1", "hub-2", "hub-3", "store-1"]);
    under_load(&studio, |load| {
        load.go_on();
        studio.kill(&all).unwrap();
        studio.start(&all).unwrap();
    });
}

#[test]
fn one_replicas_disk_went_back() {
    let studio = Studio::up(&spec(3));
    under_load(&studio, |load| {
        snapshot(&studio, "hub-1");
        load.go_on();
        studio.roll_back_disk("hub-1").unwrap();
        start_and_wait(&studio, "hub-1");
        studio.kill(&["hub-2"]).unwrap();
    });
}

fn lone_disk_goes_back(is_overridden: bool, has_store: bool) {
    let studio = Studio::up(&spec(1));
    under_load(&studio, |load| {
        snapshot(&studio, "hub-1");
        load.go_on();
        studio.roll_back_disk("hub-1").unwrap();
        if !has_store {
            studio.stop(&["store-1"]).unwrap();
        }
        if is_overridden {
            let mut alone = hub_command(&studio, "hub-1", &ALONE);
            if !has_store {
                alone.arg("--folder").arg(studio.node("store-1").unwrap().bucket());
            }
            succeed(&mut alone);
        }
        match has_store {
            true => studio.start(&["hub-1"]).unwrap(),
            false => start_before_the_store(&studio),
        }
    });
}

#[test]
fn the_only_replicas_disk_went_back() {
    lone_disk_goes_back(true, true);
}

#[test]
fn the_only_replicas_disk_went_back_and_nobody_knew() {
    lone_disk_goes_back(false, true);
}

#[test]
fn the_only_replicas_disk_went_back_while_the_store_was_down() {
    lone_disk_goes_back(true, false);
}

#[test]
fn the_only_replicas_disk_went_back_while_the_store_was_down_and_nobody_knew() {
    lone_disk_goes_back(false, false);
}

#[test]
fn one_replicas_disk_is_full() {
    let studio = Studio::up(&spec(3));
    studio.stop(&["hub-2"]).unwrap();
    studio.limit_disk("hub-2", 32 * MIB).unwrap();
    start_and_wait(&studio, "hub-2");
    under_load(&studio, |load| {
        load.go_on();
        let full = studio.node("hub-2").unwrap();
        let filler = full.disk().join("filler");
        assert_eq!(errno(fs::write(&filler, vec![1; 32 * MIB as usize])), libc::ENOSPC);
        wait_until("hub-2 has stopped", || !full.is_running());
        assert!(fs::read_to_string(&full.log).unwrap().contains("No space left"));
        load.take_turns();
        fs::remove_file(filler).unwrap();
        start_and_wait(&studio, "hub-2");
        studio.kill(&["hub-1"]).unwrap();
    });
}

#[test]
fn one_replicas_disk_is_gone() {
    let studio = Studio::up(&spec(3));
    under_load(&studio, |load| {
        load.go_on();
        studio.wipe(&["hub-1"]).unwrap();
        start_and_wait(&studio, "hub-1");
        wait_for_voters(&studio, &HUBS);
        studio.kill(&["hub-2"]).unwrap();
    });
}

#[test]
fn a_minority_is_gone_and_the_rest_have_restarted() {
    let studio = Studio::up(&spec(3));
    under_load(&studio, |load| {
        load.go_on();
        studio.kill(&HUBS).unwrap();
        studio.wipe(&["hub-3"]).unwrap();
        studio.start(&HUBS[..2]).unwrap();
        wait_until_hub_waits_for(&studio, "hub-3");
        succeed(&mut hub_command(&studio, "hub-1", &["override", "--lost", "hub-3"]));
        load.take_turns();
        start_and_wait(&studio, "hub-3");
        wait_for_voters(&studio, &HUBS);
    });
}

#[test]
fn a_majority_is_gone_and_the_survivor_was_behind() {
    let studio = Studio::up(&spec(3));
    under_load(&studio, |load| {
        studio.stop(&["hub-1"]).unwrap();
        load.go_on();
        studio.wipe(&HUBS[1..]).unwrap();
        succeed(&mut hub_command(&studio, "hub-1", &ALONE));
        start_and_wait(&studio, "hub-1");
        add_two_replicas(&studio);
    });
}

#[test]
fn every_replica_is_gone() {
    let studio = Studio::up(&spec(3));
    let key_file = save_recovery_key(&studio, "hub-2");
    under_load(&studio, |load| {
        load.go_on();
        studio.wipe(&HUBS).unwrap();
        succeed(&mut restore(&studio, &key_file, &[]));
        start_and_wait(&studio, "hub-1");
        add_two_replicas(&studio);
    });
}

#[test]
fn the_last_store_is_gone() {
    let studio = Studio::up(&spec(3));
    under_load(&studio, |load| {
        load.go_on();
        studio.wipe(&["store-1"]).unwrap();
        studio.start(&["store-1"]).unwrap();
    });
}

#[test]
fn every_replica_and_store_is_gone_and_the_bucket_is_on_s3() {
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&spec(3).over_s3(s3.proxy.address));
    let key_file = save_recovery_key(&studio, "hub-2");
    under_load(&studio, |load| {
        load.go_on();
        studio.wipe(&["hub-1", "hub-2", "hub-3", "store-1"]).unwrap();
        let address = studio.node("hub-1").unwrap().address.to_string();
        let mut restore = hub_command(&studio, "hub-1", &["restore", "--listen", &address]);
        restore.arg("--key-file").arg(&key_file).envs(s3::environment());
        succeed(restore.args(s3::store_arguments(s3.proxy.address)));
        studio.start(&["hub-1"]).unwrap();
        studio.start(&["store-1"]).unwrap();
        add_two_replicas(&studio);
    });
}
