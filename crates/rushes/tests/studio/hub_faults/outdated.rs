//! Replicas of an earlier generation or membership, which come back.

use std::fs;

use super::*;
use crate::backup::{confirms_an_invitation, save_recovery_key};

#[track_caller]
fn wait_until_logged(studio: &Studio, name: &str, words: &str) {
    let log = studio.node(name).unwrap().log;
    wait_until(&format!("{name} logs {words:?}"), || {
        fs::read_to_string(&log).unwrap().contains(words)
    });
}

#[test]
fn replicas_that_were_overridden_stop_serving_once_a_store_tells_them() {
    let (studio, a, b) = studio_with_three_hubs();
    commit(&a, "film/cut");
    studio.stop(&["hub-1"]).unwrap();
    assert_has(&b, &["film/cut"]);
    studio.pause(&["hub-2", "hub-3", &b.name]).unwrap();
    succeed(&mut hub_command(&studio, "hub-1", &ALONE));
    studio.start(&["hub-1"]).unwrap();
    commit(&a, "film/grade");
    // A store takes backups only from the generation that it knows.
    succeed(&mut hub_command(&studio, "hub-1", &["backup"]));

    studio.stop(&["hub-1", &a.name]).unwrap();
    studio.resume(&["hub-2", "hub-3", &b.name]).unwrap();
    for hub in ["hub-2", "hub-3"] {
        wait_until_logged(&studio, hub, "was restored or overridden without");
        wait_until_logged(&studio, hub, "see `rushes hub restore --help`");
    }
    // They remember it with nobody left to tell them.
    studio.kill(&["hub-2", "hub-3", "store-1"]).unwrap();
    studio.start(&["hub-2", "hub-3"]).unwrap();
    b.write("film/sound", "film/sound");
    b.rushes_fails(&["sync", ".", "--timeout", &format!("{}s", SEVERAL_ELECTIONS.as_secs())]);
    assert_eq!(b.status()["online"], false);

    studio.start(&["hub-1", "store-1", &a.name]).unwrap();
    assert_has(&b, &["film/cut", "film/grade"]);
    assert_has(&a, &["film/sound"]);
}

#[test]
fn a_revoked_replica_that_is_overridden_does_not_stop_the_hub() {
    let (studio, a, b) = studio_with_three_hubs();
    studio.stop(&["hub-3"]).unwrap();
    studio.administer(&["admin", "revoke", "hub-3"]).unwrap();
    wait_for_voters(&studio, &HUBS[..2]);
    commit(&a, "film/cut");
    assert_has(&b, &["film/cut"]);
    let refusal = fail(&mut hub_command(&studio, "hub-3", &ALONE));
    assert!(refusal.contains("--accept-loss"), "{refusal}");
    succeed(hub_command(&studio, "hub-3", &ALONE).arg("--accept-loss"));
    studio.start(&["hub-3"]).unwrap();
    wait_until_logged(&studio, "hub-1", "a revoked replica runs as a hub");
    commit(&a, "film/grade");
    assert_has(&b, &["film/grade"]);
}

/// Leaves hub-1 with its disk of the first day, and every replica stopped.
fn studio_whose_founder_went_back() -> (Studio, Workstation, Workstation) {
    let (studio, a, b) = Studio::pair();
    studio.stop(&["hub-1"]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    start_and_wait(&studio, "hub-1");
    for _ in 0..2 {
        start_and_wait(&studio, &studio.add(Role::Hub, None).unwrap().name);
    }
    wait_for_voters(&studio, &HUBS);
    commit(&a, "film/cut");
    assert_has(&b, &["film/cut"]);
    studio.wipe(&[&a.name]).unwrap();
    studio.kill(&HUBS).unwrap();
    studio.roll_back_disk("hub-1").unwrap();
    (studio, a, b)
}

#[test]
fn a_founder_put_back_to_its_first_day_is_stopped_by_one_workstation() {
    let (studio, _, b) = studio_whose_founder_went_back();
    studio.kill(&["store-1"]).unwrap();
    studio.start(&["hub-1"]).unwrap();
    wait_until_logged(&studio, "hub-1", "when it was the only voter");
    assert!(b.path("film/cut").exists());

    // Two of three, one of them now with nothing, are enough once the third is given up.
    studio.start(&["hub-2", "store-1"]).unwrap();
    wait_until("the override is taken", || {
        let mut lost = hub_command(&studio, "hub-2", &["override", "--lost", "hub-3"]);
        lost.output().unwrap().status.success()
    });
    commit(&b, "film/grade");
    assert_has(&b, &["film/cut"]);
}

#[test]
fn a_founder_that_nobody_could_stop_gives_up_its_history_for_the_majoritys() {
    let (studio, _, b) = studio_whose_founder_went_back();
    studio.stop(&["store-1", &b.name]).unwrap();
    start_without_bucket(&studio, "hub-1");
    for _ in 0..40 {
        succeed(
            rushes(&["invite", "--role", "store", "--data"])
                .arg(studio.node("hub-1").unwrap().data),
        );
    }
    studio.start(&["hub-2", "hub-3"]).unwrap();
    wait_until_logged(&studio, "hub-1", "when it was the only voter");
    studio.start(&["store-1", &b.name]).unwrap();
    assert_has(&b, &["film/cut"]);
    wait_until("all three serve", || {
        let replicas = studio.hub_status().unwrap()["replicas"].take();
        let serves = |it: &&Value| it["state"] == "leading" || it["state"] == "following";
        replicas.as_array().unwrap().iter().filter(serves).count() == 3
    });
    studio.kill(&["hub-3"]).unwrap();
    commit(&b, "film/grade");
}

#[test]
fn a_first_days_disk_that_is_all_there_is_can_still_go_on_alone() {
    let (studio, _, b) = studio_whose_founder_went_back();
    studio.start(&["hub-1"]).unwrap();
    wait_until_logged(&studio, "hub-1", "set its files aside");
    studio.kill(&["hub-1"]).unwrap();
    succeed(&mut hub_command(&studio, "hub-1", &ALONE));
    start_and_wait(&studio, "hub-1");
    wait_for_voters(&studio, &["hub-1"]);
    b.wait_for_status("online", true);
}

#[test]
fn a_replacement_that_is_itself_replaced_leaves_no_dead_voter() {
    let (studio, a, _) = studio_with_three_hubs();
    studio.wipe(&["hub-3"]).unwrap();
    let token = wait_for("the hub has a leader", || {
        studio.administer(&["invite", "--role", "hub", "--replace", "hub-3"]).ok()
    });
    let mut join = rushes(&["join", token.trim(), "--name", "hub-3", "--listen", "127.0.0.1:1"]);
    succeed(join.arg("--data").arg(studio.scratch().join("never-run")));
    start_and_wait(&studio, "hub-3");
    wait_for_voters(&studio, &HUBS);
    studio.kill(&["hub-2"]).unwrap();
    commit(&a, "film/cut");
}

#[derive(PartialEq)]
enum Store {
    Up,
    /// It answers only after several ordinary rounds of asking would have given up.
    Slow,
    Down,
}

/// The only replica freezes with a save in its socket, and is restored elsewhere. It then thaws
/// with only the store to tell it, if that. Returns whether it logged the save.
fn confirms_on_thawing(store_is: Store) -> bool {
    let (studio, a, b) = Studio::pair();
    let (key_file, data) = (save_recovery_key(&studio, "hub-1"), studio.scratch().join("restored"));
    // Machines look for the hub at the address of a replica that has joined.
    let spare = studio.add(Role::Hub, None).unwrap();
    let (address, token) =
        (spare.address.to_string(), studio.administer(&["invite", "--role", "hub"]).unwrap());
    succeed(rushes(&["join", token.trim(), "--listen", &address, "--data"]).arg(&spare.data));
    b.write("film/cut", "film/cut");
    b.rushes(&["sync", ".", "--archived"]);
    studio.kill(&[&a.name]).unwrap();
    succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    let position = || studio.hub_status().unwrap()["position"].take();
    let before = position();

    studio.pause(&["hub-1", "store-1"]).unwrap();
    studio.back_up_disk("store-1").unwrap();
    studio.resume(&["store-1"]).unwrap();
    fs::create_dir(b.path("film/sound")).unwrap();
    b.wait_for_status("online", false);
    studio.pause(&[&b.name]).unwrap();
    let store = studio.node("store-1").unwrap().address.to_string();
    let mut restore = rushes(&["hub", "restore", "--store", &store, "--listen", &address]);
    succeed(restore.arg("--key-file").arg(key_file).arg("--data").arg(&data));
    let restored = Outsider::run(&studio, rushes(&["hub", "run", "--data"]).arg(&data));
    wait_until("the store follows the restored hub", || {
        rushes(&["hub", "backup", "--data"]).arg(&data).output().unwrap().status.success()
    });
    drop(restored);
    match store_is {
        Store::Up => {}
        Store::Slow => studio.pause(&["store-1"]).unwrap(),
        Store::Down => studio.kill(&["store-1"]).unwrap(),
    }
    // A replica that has been still for longer than this asks before it confirms.
    std::thread::sleep(SEVERAL_ELECTIONS);
    studio.resume(&["hub-1"]).unwrap();
    if store_is == Store::Slow {
        std::thread::sleep(Duration::from_secs(3));
        studio.resume(&["store-1"]).unwrap();
    } else if store_is == Store::Down {
        std::thread::sleep(SEVERAL_ELECTIONS);
        let has_confirmed = position() != before;
        // It comes back knowing nothing of the restore, so only the bucket can tell.
        studio.roll_back_disk("store-1").unwrap();
        studio.start(&["store-1"]).unwrap();
        studio.resume(&[&b.name]).unwrap();
        wait_until_logged(&studio, "hub-1", "cannot take the bucket's history");
        return has_confirmed || try_sync(&b) || b.status()["queued"] != 1;
    }
    let log = studio.node("hub-1").unwrap().log;
    wait_until("it has confirmed the save, or been told", || {
        fs::read_to_string(&log).unwrap().contains("overridden without") || position() != before
    });
    position() != before
}

#[test]
fn h9_a_replica_that_was_frozen_asks_the_stores_before_it_confirms_anything() {
    assert!(!confirms_on_thawing(Store::Up));
}

#[test]
fn h9_a_replica_that_was_frozen_waits_for_a_slow_store() {
    assert!(!confirms_on_thawing(Store::Slow));
}

#[test]
fn h9_an_outdated_replica_that_reaches_nobody_who_knows_confirms_nothing() {
    assert!(!confirms_on_thawing(Store::Down), "an outdated replica has confirmed a change");
}

#[test]
fn h10_a_first_days_disk_that_reaches_nobody_who_knows_confirms_nothing() {
    let (studio, _, b) = studio_whose_founder_went_back();
    studio.stop(&["store-1", &b.name]).unwrap();
    start_without_bucket(&studio, "hub-1");
    assert!(!confirms_an_invitation(&studio), "an outdated replica has confirmed a change");
}

#[test]
fn h10_an_outdated_replica_that_reaches_nobody_who_knows_gives_no_old_answer() {
    let (studio, _, b) = studio_whose_founder_went_back();
    studio.stop(&["store-1", &b.name]).unwrap();
    start_without_bucket(&studio, "hub-1");
    let data = studio.node("hub-1").unwrap().data;
    let refusal = fail(rushes(&["admin", "machines", "--data"]).arg(data));
    assert!(refusal.contains(UNVOUCHED), "{refusal}");
}

#[test]
fn h10_an_old_disk_shows_a_user_nothing_that_was_withdrawn_and_catches_up_when_the_store_is_back() {
    let (studio, a, b) = Studio::pair();
    studio.stop(&[&b.name]).unwrap();
    commit(&a, "film/cut");
    studio.stop(&["hub-1"]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    start_and_wait(&studio, "hub-1");
    studio.administer(&["admin", "user", "user-leith-1", "--all-projects", "off"]).unwrap();
    studio.stop(&[&a.name, "store-1", "hub-1"]).unwrap();
    studio.roll_back_disk("hub-1").unwrap();

    start_without_bucket(&studio, "hub-1");
    studio.start(&[&b.name]).unwrap();
    wait_until_turned_away(&b);
    assert!(fs::read_dir(b.path("film")).is_err());
    studio.start(&["store-1"]).unwrap();
    b.wait_for_status("online", true);
    assert!(fs::read_dir(b.path("film")).is_err());
}

#[test]
fn h9_a_replica_that_was_frozen_answers_nothing_until_the_store_is_back() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["locks/held"]);
    commit(&a, "unseen/reel/plate");
    studio.pause(&["hub-1"]).unwrap();
    studio.kill(&["store-1"]).unwrap();
    std::thread::sleep(SEVERAL_ELECTIONS);
    studio.resume(&["hub-1"]).unwrap();
    wait_until_turned_away(&b);
    assert!(fs::read_dir(b.path("unseen/reel")).is_err());
    let state = studio.hub_status().unwrap()["replicas"][0]["state"].take();
    assert!(state.to_string().contains("waiting for the bucket"), "{state}");

    studio.start(&["store-1"]).unwrap();
    b.wait_for_status("online", true);
    assert_eq!(names_in(b.path("unseen/reel")), ["plate"]);
}

/// Overrides a stopped replica that has no roster, while no store is up.
fn override_without_bucket(studio: &Studio, hub: &str) {
    fs::remove_file(studio.node(hub).unwrap().data.join("roster")).unwrap();
    studio.stop(&["store-1"]).unwrap();
    let refusal = fail(&mut hub_command(studio, hub, &ALONE));
    assert!(refusal.contains("--accept-loss"), "{refusal}");
    succeed(hub_command(studio, hub, &ALONE).arg("--accept-loss"));
    studio.start(&["store-1", hub]).unwrap();
}

#[test]
fn h153_a_lone_replica_that_was_overridden_without_its_bucket_takes_the_buckets_history() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    studio.stop(&["hub-1", &b.name]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    start_and_wait(&studio, "hub-1");
    commit(&a, "film/grade");
    studio.wipe(&[&a.name]).unwrap();
    studio.kill(&["hub-1"]).unwrap();
    studio.roll_back_disk("hub-1").unwrap();
    override_without_bucket(&studio, "hub-1");
    studio.start(&[&b.name]).unwrap();
    assert_has(&b, &["film/cut", "film/grade"]);
}

#[test]
fn h153_a_mistaken_override_without_the_bucket_loses_nothing_that_the_others_confirmed() {
    let (studio, a, b) = studio_with_three_hubs();
    commit(&a, "film/cut");
    studio.stop(&["hub-3", &b.name]).unwrap();
    commit(&a, "film/grade");
    studio.wipe(&[&a.name]).unwrap();
    override_without_bucket(&studio, "hub-3");
    wait_until_logged(&studio, "hub-3", "it is not the only voter there");

    studio.kill(&HUBS).unwrap();
    succeed(&mut hub_command(&studio, "hub-3", &ALONE));
    studio.start(&["hub-3", &b.name]).unwrap();
    assert_has(&b, &["film/cut", "film/grade"]);
}
