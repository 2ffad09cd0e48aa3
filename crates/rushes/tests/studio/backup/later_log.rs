//! What came after the last backup is in the bucket's log.

use std::path::Path;
use std::time::Duration;

use rushes_lab::studio::s3::{AT_ONCE, S3, Treatment};

use super::{restore, save_recovery_key};
use crate::hub_faults::{assert_has, commit, hub_command, studio_with_three_hubs};
use crate::support::*;

pub fn back_up(studio: &Studio) -> String {
    succeed(&mut hub_command(studio, "hub-1", &["backup"])).split(' ').nth(2).unwrap().into()
}

pub fn lose_hub(studio: &Studio, key_file: &Path, more: &[&str]) -> String {
    studio.wipe(&["hub-1"]).unwrap();
    let said = succeed(&mut restore(studio, key_file, more));
    studio.start(&["hub-1"]).unwrap();
    said
}

/// It is asked for an invitation meanwhile, which it must not confirm.
pub fn start_before_the_store(studio: &Studio) {
    studio.stop(&["store-1"]).unwrap();
    studio.start(&["hub-1"]).unwrap();
    assert!(!confirms_an_invitation(studio), "the hub has confirmed a change without the bucket");
    studio.start(&["store-1"]).unwrap();
}

/// Whether hub-1 does, within three seconds.
pub fn confirms_an_invitation(studio: &Studio) -> bool {
    let mut invite = std::process::Command::new("timeout");
    invite.args(["3", RUSHES, "invite", "--office", "meanwhile", "--data"]);
    let output = invite.arg(studio.node("hub-1").unwrap().data).output().unwrap();
    assert_ne!(output.status.code(), Some(2), "the hub was never asked: {output:?}");
    output.status.success()
}

pub fn users(studio: &Studio) -> String {
    studio.administer(&["admin", "users"]).unwrap()
}

#[test]
fn h42_grants_breaks_and_warm_orders_come_back_whichever_replica_recorded_them() {
    let (studio, a, b) = studio_with_three_hubs();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    a.rushes(&["reserve", "film", "--for", "1h"]);
    back_up(&studio);
    commit(&a, "advert/cut");
    studio.administer(&["admin", "grant", "guest", "advert", "viewer"]).unwrap();
    let leader = studio.hub_status().unwrap()["leader"].take();
    studio.stop(&[leader.as_str().unwrap()]).unwrap();
    studio.start(&[leader.as_str().unwrap()]).unwrap();
    studio.administer(&["admin", "grant", "guest", "film", "editor"]).unwrap();
    studio.administer(&["admin", "break", "film"]).unwrap();
    b.sync();
    b.rushes(&["warm", "advert"]);
    let before = users(&studio);
    studio.wipe(&["hub-2", "hub-3", &a.name]).unwrap();
    studio.kill(&[&b.name]).unwrap();
    lose_hub(&studio, &key_file, &[]);

    assert_eq!(users(&studio), before);
    assert!(!studio.administer(&["admin", "reservations"]).unwrap().contains("film"));
    studio.start(&[&b.name]).unwrap();
    assert_has(&b, &["advert/cut"]);
    b.rushes(&["unwarm", "advert"]);
}

#[test]
fn h42_a_broken_reservation_stays_broken_whatever_is_restored() {
    let (studio, a, b) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    ["film", "advert"].iter().for_each(|it| commit(&a, &format!("{it}/cut")));
    a.rushes(&["reserve", "film", "--for", "1h"]);
    let backup = back_up(&studio);
    a.rushes(&["reserve", "advert", "--for", "1h"]);
    // It hears of neither break.
    studio.kill(&[&a.name]).unwrap();
    for scope in ["film", "advert"] {
        studio.administer(&["admin", "break", scope]).unwrap();
    }
    lose_hub(&studio, &key_file, &["--backup", &backup]);
    studio.start(&[&a.name]).unwrap();
    [&a, &b].iter().for_each(|desk| desk.sync());
    assert_eq!(b.json(&["reservations"]), json!([]));
    a.wait_for_status("reservations", json!([]));
}

#[test]
fn h43_a_log_of_many_megabytes_comes_back() {
    let (studio, a, b) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    studio.kill(&[&b.name]).unwrap();
    for round in 0..2 {
        back_up(&studio);
        for number in 0..700 {
            let link = a.path(format!("film/{round}-{number}"));
            std::os::unix::fs::symlink("x".repeat(4000), link).unwrap();
        }
        a.sync();
        studio
            .administer(&["admin", "grant", &format!("guest-{round}"), "film", "viewer"])
            .unwrap();
    }
    studio.wipe(&[&a.name]).unwrap();
    lose_hub(&studio, &key_file, &[]);
    studio.start(&[&b.name]).unwrap();
    b.sync();
    assert_eq!(names_in(b.path("film")).len(), 1401);
    assert!(users(&studio).contains("guest-1"));
}

#[test]
fn h43_a_commit_reaches_the_bucket_though_a_whole_backup_takes_for_ever() {
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", 2)]).over_s3(s3.proxy.address));
    let [a, b] = ["soho-1", "soho-2"].map(|name| studio.workstation(name));
    let key_file = save_recovery_key(&studio, "hub-1");
    back_up(&studio);
    s3.proxy.set(|request| match request.starts_with("PUT") && request.contains("-recent-") {
        true => Treatment::Delay(Duration::from_secs(600)),
        false => AT_ONCE,
    });
    studio.kill(&[&b.name]).unwrap();
    commit(&a, "film/cut");
    studio.wipe(&[&a.name]).unwrap();
    let position = studio.hub_status().unwrap()["position"].as_u64();
    wait_until("the bucket has it", || {
        let listing = succeed(&mut restore(&studio, &key_file, &["--list"]));
        let last = listing.split("up to position ").nth(1);
        last.and_then(|rest| rest.trim().parse().ok()) >= position
    });
    lose_hub(&studio, &key_file, &[]);
    studio.start(&[&b.name]).unwrap();
    assert_has(&b, &["film/cut"]);
}

#[test]
fn h41_a_reservation_that_only_absent_workstations_know_is_not_granted_again() {
    let (studio, a, b) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    studio.kill(&[&b.name]).unwrap();
    back_up(&studio);
    a.rushes(&["reserve", "film", "--for", "1h"]);
    studio.kill(&[&a.name]).unwrap();
    lose_hub(&studio, &key_file, &[]);
    studio.start(&[&b.name]).unwrap();
    b.sync();
    let refusal = fail(rushes(&["reserve", "--for", "1h"]).arg(b.path("film")));
    assert!(refusal.contains(&a.user), "{refusal}");
}

#[test]
fn h42_an_override_takes_what_the_bucket_has_beyond_its_replica() {
    for is_backed_up_since in [false, true] {
        let (studio, a, b) = Studio::pair();
        commit(&a, "film/cut");
        back_up(&studio);
        studio.stop(&["hub-1"]).unwrap();
        studio.back_up_disk("hub-1").unwrap();
        studio.start(&["hub-1"]).unwrap();
        studio.kill(&[&b.name]).unwrap();
        commit(&a, "advert/cut");
        if is_backed_up_since {
            back_up(&studio);
        }
        studio.administer(&["admin", "grant", "guest", "advert", "viewer"]).unwrap();
        studio.wipe(&[&a.name]).unwrap();
        studio.roll_back_disk("hub-1").unwrap();
        succeed(&mut hub_command(&studio, "hub-1", &["override", "--alone", "--others-are-gone"]));
        studio.start(&["hub-1", &b.name]).unwrap();
        assert!(users(&studio).contains("guest"), "the grant is lost");
        assert_has(&b, &["advert/cut"]);
        commit(&b, "advert/next");
    }
}

fn grant_outlasts_a_disk_that_went_back(start: fn(&Studio)) {
    let (studio, a, _) = Studio::pair();
    commit(&a, "film/cut");
    studio.stop(&["hub-1"]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    studio.start(&["hub-1"]).unwrap();
    studio.administer(&["admin", "grant", "guest", "film", "viewer"]).unwrap();
    commit(&a, "film/later");
    studio.roll_back_disk("hub-1").unwrap();
    start(&studio);
    a.sync();
    assert!(users(&studio).contains("guest"), "the grant is lost");
    studio.kill(&["hub-1"]).unwrap();
    studio.start(&["hub-1"]).unwrap();
    commit(&a, "film/last");
    assert_has(&a, &["film/cut", "film/later", "film/last"]);
}

#[test]
fn h42_a_grant_comes_back_to_a_replica_whose_disk_went_back() {
    grant_outlasts_a_disk_that_went_back(|studio| studio.start(&["hub-1"]).unwrap());
}

#[test]
fn h42_so_it_does_if_that_starts_before_any_store() {
    grant_outlasts_a_disk_that_went_back(start_before_the_store);
}
