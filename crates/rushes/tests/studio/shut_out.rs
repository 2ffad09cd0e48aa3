//! Revoked machines, withdrawn rights and copied data folders stay out, whatever else is down.

use std::fs;
use std::process::Command;

use rushes_hub_api::{Enrolment, Roster};

use crate::backup::{restore, save_recovery_key};
use crate::hub_faults::{commit, hub_command};
use crate::support::*;

fn is_revoked(desk: &Workstation) -> bool {
    desk.status()["offline_reason"].to_string().contains("has been revoked")
}

#[test]
fn a6_a_restore_gives_back_neither_a_machine_nor_a_right_with_nobody_left_to_tell_it() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    let key_file = save_recovery_key(&studio, "hub-1");
    let written = succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    studio.kill(&[&a.name, &b.name]).unwrap();
    studio.administer(&["admin", "user", &a.user, "--all-projects", "false"]).unwrap();
    studio.administer(&["admin", "revoke", &b.name]).unwrap();
    studio.wipe(&["hub-1"]).unwrap();
    succeed(&mut restore(&studio, &key_file, &["--backup", written.split(' ').nth(2).unwrap()]));
    studio.kill(&["store-1"]).unwrap();
    _ = fs::remove_file(studio.node("store-1").unwrap().data.join("revocations"));
    studio.start(&["hub-1", "store-1", &a.name, &b.name]).unwrap();
    assert!(!studio.administer(&["admin", "machines"]).unwrap().contains(&b.name));
    wait_until("it is refused", || is_revoked(&b));
    wait_until("the project has gone", || names_in(a.path("")).is_empty());
}

#[test]
fn a6_an_override_keeps_a_revocation_that_only_the_bucket_knows() {
    let (studio, a, b) = Studio::pair();
    let (data, copy) = (studio.node("hub-1").unwrap().data, studio.scratch().join("snapshot"));
    studio.kill(&["hub-1", &a.name, &b.name]).unwrap();
    succeed(Command::new("cp").arg("-a").arg(&data).arg(&copy));
    studio.start(&["hub-1"]).unwrap();
    studio.administer(&["admin", "revoke", &b.name]).unwrap();
    studio.kill(&["hub-1", "store-1"]).unwrap();
    fs::remove_dir_all(&data).unwrap();
    succeed(Command::new("cp").arg("-a").arg(&copy).arg(&data));
    // Only the bucket knows.
    _ = fs::remove_file(studio.node("store-1").unwrap().data.join("revocations"));
    let mut alone = hub_command(&studio, "hub-1", &crate::hub_faults::ALONE);
    assert!(fail(&mut alone).contains("name the bucket"));
    succeed(alone.arg("--folder").arg(studio.node("store-1").unwrap().bucket()));
    studio.start(&["hub-1", &a.name, &b.name]).unwrap();
    wait_until("it is refused", || {
        assert_eq!(b.status()["online"], false);
        is_revoked(&b)
    });
    studio.start(&["store-1"]).unwrap();
    commit(&a, "film/cut");
}

#[test]
fn a27_a_right_stays_withdrawn_though_a_backup_from_before_that_is_restored() {
    let (studio, a, _) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    studio.administer(&["admin", "grant", "guest", "film", "editor"]).unwrap();
    let written = succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    studio.administer(&["admin", "grant", "guest", "film", "none"]).unwrap();
    succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    studio.wipe(&["hub-1"]).unwrap();
    succeed(&mut restore(&studio, &key_file, &["--backup", written.split(' ').nth(2).unwrap()]));
    studio.start(&["hub-1"]).unwrap();
    let users = studio.administer(&["admin", "users"]).unwrap();
    assert!(users.contains("guest") && !users.contains("film"), "{users}");
}

#[test]
fn a11_gossip_leaves_out_a_revoked_machine_and_takes_in_one_that_missed_the_news() {
    let studio = Studio::with_offices(&[("soho", 3)]);
    let [a, away, revoked] = ["soho-1", "soho-2", "soho-3"].map(|name| studio.workstation(name));
    revoked.wait_for_status("office_machines", 3);
    studio.kill(&[&away.name]).unwrap();
    studio.administer(&["admin", "revoke", &revoked.name]).unwrap();
    revoked.wait_for_status("office_machines", 1);
    a.wait_for_status("office_machines", 1);

    studio.kill(&["hub-1"]).unwrap();
    studio.start(&[&away.name]).unwrap();
    a.wait_for_status("office_machines", 2);
    revoked.wait_for_status("office_machines", 1);
}

#[test]
fn a22_the_new_key_passes_from_hand_to_hand_and_never_to_the_revoked_machine() {
    let studio = Studio::with_offices(&[("soho", 4)]);
    let [first, second, third, revoked] =
        ["soho-1", "soho-2", "soho-3", "soho-4"].map(|name| studio.workstation(name));
    studio.kill(&[&second.name, &third.name, &revoked.name]).unwrap();
    studio.administer(&["admin", "revoke", &revoked.name]).unwrap();
    wait_until("it has the key", || roster_of(&first).gossip.is_some_and(|it| it.number == 1));
    studio.kill(&["hub-1"]).unwrap();
    first.wait_for_status("office_machines", 1);
    studio.start(&[&second.name]).unwrap();
    second.wait_for_status("office_machines", 2);
    studio.kill(&[&first.name]).unwrap();
    second.wait_for_status("office_machines", 1);

    studio.start(&[&third.name, &revoked.name]).unwrap();
    [&second, &third].iter().for_each(|desk| desk.wait_for_status("office_machines", 2));
    revoked.wait_for_status("office_machines", 1);
    third.wait_for_status("office_machines", 2);
}

#[test]
fn a22_a_machine_that_was_never_told_of_a_key_or_of_its_neighbour_joins_it() {
    let studio = Studio::with_offices(&[("soho", 3)]);
    let [a, away] = ["soho-1", "soho-2"].map(|name| studio.workstation(name));
    studio.kill(&[&away.name, "soho-3"]).unwrap();
    studio.administer(&["admin", "revoke", "soho-3"]).unwrap();
    wait_until("it has the key", || roster_of(&a).gossip.is_some_and(|it| it.number == 1));
    studio.kill(&["hub-1"]).unwrap();
    // As 87b3e4c leaves it, in an office whose first peers are all off.
    let roster = Roster { gossip: None, peers: Vec::new(), ..roster_of(&away) };
    Enrolment::load(&away.data).unwrap().save_roster(&roster).unwrap();
    studio.start(&[&away.name]).unwrap();
    away.wait_for_status("office_machines", 2);
}

fn roster_of(desk: &Workstation) -> Roster {
    Enrolment::load(&desk.data).unwrap().last_roster()
}

/// Gives a stopped machine the identity of another, and nothing of its own but its address.
fn make_copy(of: &Workstation, on: &Workstation) {
    let Enrolment { folder, listen, advertise, .. } = Enrolment::load(&on.data).unwrap();
    let original = Enrolment::load(&of.data).unwrap();
    let roster = roster_of(on);
    fs::remove_dir_all(&folder).unwrap();
    Enrolment::prepare_folder(&folder).unwrap();
    let copy = Enrolment { folder, listen, advertise, ..original };
    copy.save().and_then(|()| copy.save_roster(&roster)).unwrap();
}

#[test]
fn a19_a_copy_neither_takes_a_reservation_nor_gossips_while_the_original_is_off() {
    let studio = Studio::with_offices(&[("soho", 3)]);
    let [a, b, copy] = ["soho-1", "soho-2", "soho-3"].map(|name| studio.workstation(name));
    commit(&a, "film/cut");
    succeed(rushes(&["reserve", "--for", "1h"]).arg(a.path("film")));
    studio.kill(&[&a.name, &copy.name]).unwrap();
    b.wait_for_status("office_machines", 1);
    make_copy(&a, &copy);
    studio.start(&[&copy.name]).unwrap();
    wait_until("it is turned away", || {
        let status = copy.status();
        assert_eq!(status["online"], false);
        status["offline_reason"].to_string().contains("copied or moved")
    });
    [&copy, &b].iter().for_each(|desk| desk.wait_for_status("office_machines", 1));

    studio.start(&[&a.name]).unwrap();
    a.read("film/cut");
    a.write("film/cut", "v2");
    [&a, &b].iter().for_each(|desk| desk.sync());
    assert_eq!(b.text("film/cut"), "v2");
    b.wait_for_status("office_machines", 2);
}

#[test]
fn a25_a_folder_with_a_new_home_gets_back_in_by_breaking_its_own_reservation() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    a.rushes(&["reserve", "film", "--for", "1h"]);
    studio.stop(&["store-1"]).unwrap();
    a.read("film/cut");
    a.write("film/cut", "queued");
    a.write("film/new", "new");
    studio.kill(&[&a.name]).unwrap();
    // The path is hashed with the system's id, so this is what a new `machine-id` shows the hub.
    let moved = a.data.with_file_name("moved");
    fs::rename(&a.data, &moved).unwrap();
    std::os::unix::fs::symlink(&moved, &a.data).unwrap();
    studio.start(&["store-1", &a.name]).unwrap();
    wait_until("it says what to do", || {
        a.status()["offline_reason"].to_string().contains("rushes admin break")
    });
    succeed(rushes(&["admin", "break", "film", "--data"]).arg(&a.data));
    a.wait_for_status("online", true);
    sync(&a, &b);
    assert_eq!(story(&b, "film/cut"), ["film/cut", "side:queued"]);
    assert!(b.history("film/new").len() == 1);
    a.rushes(&["reserve", "film", "--for", "1h"]);
}

/// The revocation is in force, and the command fails because the bucket lacks it.
#[track_caller]
pub fn revoke_unrecorded(studio: &Studio, machine: &str) {
    let hub = studio.node(&studio.leader().unwrap()).unwrap();
    let said = fail(rushes(&["admin", "revoke", machine, "--data"]).arg(hub.data));
    assert!(said.contains("no store has recorded this yet"), "{said}");
    assert_eq!(studio.hub_status().unwrap()["unrecorded_revocation"], true);
}

/// What survives is the same, byte for byte, whether or not the revocation was made.
#[test]
fn limit_a6_a_revocation_that_only_the_lost_hub_had_is_lost_and_was_never_confirmed() {
    let (studio, a, b) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    studio.kill(&[&a.name, &b.name, "store-1"]).unwrap();
    let survivors = || {
        let disks = [&a.name, &b.name, "store-1"].map(|it| studio.node(it).unwrap().data);
        let mut sums = std::process::Command::new("find");
        sums.args(disks.iter().map(|it| it.parent().unwrap()));
        succeed(sums.args(["-type", "f", "-size", "-9000k", "-exec", "cksum", "{}", "+"]))
    };
    let before = survivors();
    revoke_unrecorded(&studio, &b.name);
    assert!(before.contains("/v1/log/") && survivors() == before);

    studio.wipe(&["hub-1"]).unwrap();
    studio.start(&["store-1"]).unwrap();
    succeed(&mut restore(&studio, &key_file, &[]));
    studio.start(&["hub-1"]).unwrap();
    assert!(studio.administer(&["admin", "machines"]).unwrap().contains(&b.name));
    studio.administer(&["admin", "revoke", &b.name]).unwrap();
}
