//! Machines that return to a hub that has been restored, or whose disk has gone back.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::process::Command;

use super::later_log::lose_hub;
use super::{restore, save_recovery_key, start_before_the_store};
use crate::hub_faults::{commit, hub_command};
use crate::support::*;

/// Returns what loses the hub, and restores this backup.
fn back_up(studio: &Studio) -> impl Fn() {
    let key_file = save_recovery_key(studio, "hub-1");
    let written = succeed(&mut hub_command(studio, "hub-1", &["backup"]));
    move || {
        studio.wipe(&["hub-1"]).unwrap();
        succeed(&mut restore(studio, &key_file, &["--backup", written.split(' ').nth(2).unwrap()]));
        studio.start(&["hub-1"]).unwrap();
    }
}

#[test]
fn h5_turns_at_one_file_come_back_in_order_whoever_returns_first() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    let key_file = save_recovery_key(&studio, "hub-1");
    for (desk, text) in [(&a, "v2"), (&b, "v3"), (&a, "v4"), (&b, "v5")] {
        desk.sync();
        desk.read("film/cut");
        desk.write("film/cut", text);
        desk.sync();
    }
    let history = b.history("film/cut");
    studio.kill(&[&a.name]).unwrap();
    lose_hub(&studio, &key_file, &[]);
    b.sync();
    assert_eq!(b.history("film/cut"), history);
    assert_eq!(b.text("film/cut"), "v5");
    studio.start(&[&a.name]).unwrap();
    [&a, &b, &a].iter().for_each(|desk| desk.sync());
    assert_eq!((b.history("film/cut"), a.text("film/cut")), (history, "v5".into()));
}

#[test]
fn h3_a_machine_that_joined_after_the_backup_says_so_exports_and_joins_again() {
    let (studio, a, _) = Studio::pair();
    commit(&a, "film/old");
    let lose_hub = back_up(&studio);
    let node = studio.add(Role::Workstation, Some("leith")).unwrap();
    studio.start(&[&node.name]).unwrap();
    let new = studio.workstation(&node.name);
    commit(&new, "film/cut");
    let invite = || {
        studio
            .administer(&["invite", "--office", "leith", "--user", &new.user, "--all-projects"])
            .unwrap()
    };
    let join = |token: String| {
        let mut command = rushes(&["join", token.trim(), "--data"]);
        command.arg(&node.data);
        command
    };
    let early = invite();
    assert!(fail(&mut join(invite())).contains("already enrolled"));
    lose_hub();
    wait_until("it says why", || new.status()["notices"].to_string().contains("rushes join"));
    assert_eq!(new.status()["safe_to_shut_down"], false);

    studio.kill(&[&node.name]).unwrap();
    let out = studio.scratch().join("out");
    succeed(rushes(&["export-queue"]).arg(&out).arg("--data").arg(&node.data));
    assert_eq!(fs::read_to_string(out.join("film/cut")).unwrap(), "film/cut");
    assert!(fail(&mut join(early)).contains("invitation"));
    succeed(&mut join(invite()));
    studio.start(&[&node.name]).unwrap();
    sync(&new, &a);
    let back = crate::salvage::recovered(&a, "film/cut");
    assert_eq!(Vec::from_iter(back.iter().map(|it| a.text(it))), ["film/cut"]);
}

#[test]
fn a6_any_machine_that_knew_of_a_revocation_brings_it_back() {
    let (studio, a, b) = Studio::pair();
    let lose_hub = back_up(&studio);
    let is_enrolled = || studio.administer(&["admin", "machines"]).unwrap().contains(&b.name);
    studio.administer(&["admin", "revoke", &b.name]).unwrap();
    let has_heard = |name| studio.node(name).unwrap().data.join("revocations").exists();
    wait_until("both have heard", || has_heard(&a.name) && has_heard("store-1"));
    studio.kill(&[&a.name]).unwrap();
    lose_hub();
    wait_until("the store has told the hub", || !is_enrolled());

    studio.kill(&["hub-1", "store-1"]).unwrap();
    fs::remove_file(studio.node("store-1").unwrap().data.join("revocations")).unwrap();
    studio.start(&["store-1"]).unwrap();
    lose_hub();
    studio.start(&[&a.name]).unwrap();
    wait_until("a workstation has told the hub", || !is_enrolled());
}

#[test]
fn a6_a_revoked_machine_that_is_first_to_the_restored_hub_stays_out() {
    let (studio, a, b) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    let written = succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    studio.kill(&[&b.name]).unwrap();
    studio.administer(&["admin", "revoke", &b.name]).unwrap();
    studio.wipe(&["hub-1"]).unwrap();
    succeed(&mut restore(&studio, &key_file, &["--backup", written.split(' ').nth(2).unwrap()]));
    studio.kill(&[&a.name, "store-1"]).unwrap();
    // The store must not be what tells the hub.
    drop(fs::remove_file(studio.node("store-1").unwrap().data.join("revocations")));
    studio.start(&["hub-1", "store-1"]).unwrap();
    let machines = studio.administer(&["admin", "machines"]).unwrap();
    assert!(!machines.contains(&b.name), "the hub has let it back in");
}

#[test]
fn b2_an_override_after_the_only_replicas_disk_went_back_brings_reservations_and_saves() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    let (data, copy) = (studio.node("hub-1").unwrap().data, studio.scratch().join("snapshot"));
    studio.kill(&["hub-1"]).unwrap();
    succeed(Command::new("cp").arg("-a").arg(data.join("replica")).arg(&copy));
    studio.start(&["hub-1"]).unwrap();
    b.sync();
    b.read("film/cut");
    b.write("film/cut", "v2");
    [&b, &a].iter().for_each(|desk| desk.sync());
    succeed(rushes(&["reserve", "--for", "1h"]).arg(a.path("film")));
    a.read("film/cut");
    a.write("film/cut", "v3");
    [&a, &b].iter().for_each(|desk| desk.sync());
    let history = b.history("film/cut");

    studio.kill(&["hub-1", &b.name]).unwrap();
    fs::remove_dir_all(data.join("replica")).unwrap();
    fs::rename(copy, data.join("replica")).unwrap();
    succeed(&mut hub_command(&studio, "hub-1", &["override", "--alone", "--others-are-gone"]));
    start_before_the_store(&studio);
    a.sync();
    assert_eq!(story(&a, "film/cut"), ["film/cut", "v2", "v3"]);
    studio.start(&[&b.name]).unwrap();
    [&b, &a, &b].iter().for_each(|desk| desk.sync());
    assert_eq!(b.history("film/cut"), history);
    assert_eq!(fs::write(b.path("film/cut"), "v4").unwrap_err().kind(), ErrorKind::ResourceBusy);
}

#[test]
fn h12_a_reservation_granted_after_a_restore_is_pinned_and_a_save_after_its_end_is_a_conflict() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    let lose_hub = back_up(&studio);
    let lost = a.json(&["reserve", "film", "--for", "3d"]);
    a.rushes(&["release", "film"]);
    lose_hub();
    assert_told(&a, "lost part");
    [&a, &b].iter().for_each(|desk| desk.sync());
    super::roll_call::wait_until_all_have_reported(&studio);

    let granted = a.json(&["reserve", "film", "--for", "8s"]);
    let mut file = fs::File::options().read(true).write(true).open(a.path("film/cut")).unwrap();
    assert_eq!(a.status()["reservations"].as_array().unwrap().len(), 1);
    assert!(granted["number"].as_u64().unwrap() > lost["number"].as_u64().unwrap());
    assert_eq!(granted["not_ready_offline"], Value::Null);
    file.read_to_end(&mut Vec::new()).unwrap();
    file.write_all(b"late").unwrap();
    assert_told(&a, "no longer reserved");
    drop(file);
    sync(&a, &b);
    assert_eq!(story(&b, "film/cut"), ["film/cut", "side:film/cutlate"]);
}

#[test]
fn h32_a_lone_replica_that_went_back_unknowingly_recovers_as_if_overridden() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    let token = studio.administer(&["invite", "--office", "leith", "--user", "ben"]).unwrap();
    let join = |folder: &str| {
        let mut join = rushes(&["join", token.trim(), "--name", folder, "--listen", "127.0.0.1:1"]);
        join.arg("--data").arg(studio.scratch().join(folder));
        join
    };
    // With anything reserved, log time goes on from the copy's until workstations are heard.
    commit(&b, "trailer/cut");
    b.rushes(&["reserve", "trailer", "--for", "1h"]);
    studio.stop(&["hub-1"]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    studio.start(&["hub-1"]).unwrap();
    b.sync();
    succeed(&mut join("first"));
    b.read("film/cut");
    b.write("film/cut", "v2");
    sync(&b, &a);
    let held = a.json(&["reserve", "film", "--for", "1h"])["number"].take();
    a.read("film/cut");
    a.write("film/cut", "v3");
    sync(&a, &b);

    studio.kill(&[&b.name]).unwrap();
    studio.roll_back_disk("hub-1").unwrap();
    start_before_the_store(&studio);
    a.sync();
    assert_eq!(story(&a, "film/cut"), ["film/cut", "v2", "v3"]);
    studio.start(&[&b.name]).unwrap();
    [&b, &a, &b].iter().for_each(|desk| desk.sync());
    assert_eq!(story(&b, "film/cut"), ["film/cut", "v2", "v3"]);
    assert_eq!(b.json(&["reservations", "film"])[0]["number"], held);
    assert!(fail(&mut join("second")).contains("invitation"));
}

#[test]
fn h32_so_it_does_if_no_machine_has_a_milestone_of_what_it_lacks() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    studio.stop(&["hub-1"]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    let machines = [&*a.name, &*b.name, "store-1"];
    let rosters = machines.map(|name| studio.node(name).unwrap().data.join("roster"));
    let rosters = rosters.map(|path| (fs::read(&path).unwrap(), path));
    studio.start(&["hub-1"]).unwrap();
    b.sync();
    b.read("film/cut");
    b.write("film/cut", "v2");
    sync(&b, &a);
    let held = a.json(&["reserve", "film", "--for", "1h"])["number"].take();
    a.read("film/cut");
    a.write("film/cut", "v3");
    sync(&a, &b);

    // A power cut, before any machine has saved its roster again.
    studio.kill(&[&machines[..], &["hub-1"]].concat()).unwrap();
    rosters.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    studio.roll_back_disk("hub-1").unwrap();
    start_before_the_store(&studio);
    studio.start(&[&a.name]).unwrap();
    wait_until("the reservation is back", || {
        studio.administer(&["admin", "audit"]).is_ok_and(|it| it.contains("reserve"))
    });
    studio.start(&[&b.name]).unwrap();
    [&b, &a, &b].iter().for_each(|desk| desk.sync());
    assert_eq!(story(&b, "film/cut"), ["film/cut", "v2", "v3"]);
    assert_eq!(b.json(&["reservations", "film"])[0]["number"], held);
}
