//! A hub takes nothing for the end of its history, or for all that was done in it, without proof.

use std::time::Duration;

use super::later_log::{back_up, lose_hub, users};
use super::*;
use crate::hub_faults::{start_without_bucket, wait_until_turned_away};

fn grant(studio: &Studio, user: &str) {
    studio.administer(&["admin", "grant", user, "film", "viewer"]).unwrap();
}

#[test]
fn k5_a_restore_notices_that_the_end_of_the_log_has_vanished() {
    let (studio, a, _) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    (0..2).for_each(|_| drop(back_up(&studio)));
    let sound = segments(&studio).len();
    ["first", "second"].iter().for_each(|user| grant(&studio, user));
    studio.wipe(&["hub-1"]).unwrap();
    segments(&studio)[sound..].iter().for_each(|it| fs::remove_file(it).unwrap());
    let refusal = fail(&mut restore(&studio, &key_file, &[]));
    assert!(refusal.contains("--accept-loss"), "{refusal}");

    // Anyone may have joined in what was lost.
    lose_hub(&studio, &key_file, &["--accept-loss"]);
    wait_until("only an administrator is waited for", || {
        studio
            .hub_status()
            .is_ok_and(|it| it["reservations_wait_for"].as_array().unwrap().len() == 1)
    });
    a.sync();
    assert!(a.rushes_fails(&["reserve", "film", "--for", "1h"]).contains("allow-reservations"));
    studio.administer(&["admin", "allow-reservations"]).unwrap();
    a.rushes(&["reserve", "film", "--for", "1h"]);
}

#[test]
fn k5_so_it_does_if_the_store_that_wrote_it_is_lost_too() {
    let (studio, a, _) = Studio::pair();
    let (key_file, bucket) =
        (save_recovery_key(&studio, "hub-1"), studio.node("store-1").unwrap().bucket());
    commit(&a, "film/cut");
    (0..2).for_each(|_| drop(back_up(&studio)));
    let sound = segments(&studio).len();
    grant(&studio, "first");
    let end = || fs::read_to_string(bucket.join("v1/log-end")).ok()?.parse().ok();
    wait_until("the store has noted the log's end", || end() > Some(sound));
    studio.wipe(&["hub-1", "store-1"]).unwrap();
    segments(&studio)[sound..].iter().for_each(|it| fs::remove_file(it).unwrap());
    let restore = |name: &str, more: &[&str]| {
        let mut command = rushes(&["hub", "restore", "--listen", "127.0.0.1:1", "--folder"]);
        command.arg(&bucket).arg("--key-file").arg(&key_file).args(more);
        command.arg("--data").arg(studio.scratch().join(name));
        command
    };
    let refusal = fail(&mut restore("refused", &[]));
    assert!(refusal.contains("had reached") && refusal.contains("--accept-loss"), "{refusal}");
    succeed(&mut restore("accepted", &["--accept-loss"]));
    succeed(&mut restore("again", &[]));
}

#[test]
fn k5_a_replica_that_ends_before_a_vanished_segment_serves_and_writes_nothing() {
    let (studio, a, _) = Studio::pair();
    commit(&a, "film/cut");
    (0..2).for_each(|_| drop(back_up(&studio)));
    studio.stop(&["hub-1"]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    let known = segments(&studio).len();
    studio.start(&["hub-1"]).unwrap();
    wait_until("it serves", || studio.administer(&["admin", "users"]).is_ok());
    ["first", "second", "third"].iter().for_each(|user| grant(&studio, user));
    studio.kill(&["hub-1"]).unwrap();
    studio.roll_back_disk("hub-1").unwrap();
    let vanished = segments(&studio).remove(known);
    fs::remove_file(&vanished).unwrap();

    let log = studio.node("hub-1").unwrap().log;
    wait_until("it finds the later segments", || {
        studio.start(&["hub-1"]).ok();
        fs::read_to_string(&log).unwrap().contains("the bucket has history that this replica lacks")
    });
    assert!(!vanished.exists());
}

#[test]
fn h115_a_disk_from_before_the_first_store_serves_no_desk_and_then_catches_up() {
    let studio = Studio::up(&Spec { stores: 0, ..Studio::spec(&[("soho", 1)]) });
    let a = studio.workstation("soho-1");
    studio.stop(&["hub-1"]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    studio.start(&["hub-1"]).unwrap();
    studio.start(&[&studio.add(Role::Store, None).unwrap().name]).unwrap();
    a.wait_for_status("online", true);
    commit(&a, "film/cut");
    grant(&studio, "later");
    studio.kill(&["hub-1", "store-1"]).unwrap();
    studio.roll_back_disk("hub-1").unwrap();
    start_without_bucket(&studio, "hub-1");
    wait_until_turned_away(&a);

    studio.start(&["store-1"]).unwrap();
    a.wait_for_status("online", true);
    commit(&a, "film/sound");
    assert_eq!(names_in(a.path("film")), ["cut", "sound"]);
    assert!(users(&studio).contains("later"));
}

#[test]
fn h115_a_desk_joins_a_new_studio_whose_first_store_has_joined_but_not_started() {
    let studio = Studio::up(&Spec { stores: 0, ..Studio::spec(&[("soho", 1)]) });
    let invitations: [&[&str]; 2] = [&["--role", "store"], &["--user", "ana", "--office", "soho"]];
    for (name, flags) in ["store", "desk"].into_iter().zip(invitations) {
        let token = studio.administer(&[&["invite"], flags].concat()).unwrap();
        let mut join = rushes(&["join", token.trim(), "--name", name, "--listen", "127.0.0.1:1"]);
        succeed(join.arg("--data").arg(studio.scratch().join(name)));
    }
    assert!(users(&studio).contains("ana"));
}

#[test]
fn h9_an_old_disk_honours_only_a_stores_invitation_that_it_has_just_made() {
    let (studio, ..) = Studio::pair();
    let invite = || studio.administer(&["invite", "--role", "store"]).unwrap();
    let joins = |token: &str, name: &str, patience: Duration| {
        let mut join = Command::new("timeout");
        join.args([&patience.as_secs().to_string(), RUSHES, "join", token.trim(), "--name", name]);
        join.args(["--listen", "127.0.0.1:1", "--data"]).arg(studio.scratch().join(name));
        join.output().unwrap().status.success()
    };
    let spent = invite();
    studio.stop(&["hub-1"]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    studio.start(&["hub-1"]).unwrap();
    assert!(joins(&spent, "second", Duration::from_secs(60)));
    studio.kill(&["hub-1", "store-1"]).unwrap();
    studio.roll_back_disk("hub-1").unwrap();
    start_without_bucket(&studio, "hub-1");
    assert!(!joins(&spent, "third", Duration::from_secs(5)));
    let fresh = succeed(
        rushes(&["invite", "--role", "store", "--data"]).arg(studio.node("hub-1").unwrap().data),
    );
    assert!(joins(&fresh, "fourth", Duration::from_secs(60)));
}

#[test]
fn h9_a_restored_hub_stops_an_old_replica_that_reaches_no_store() {
    let (studio, a, b) = Studio::pair();
    let (key_file, data) = (save_recovery_key(&studio, "hub-1"), studio.scratch().join("restored"));
    commit(&a, "film/cut");
    studio.kill(&[&a.name, &b.name, "store-1"]).unwrap();
    let spare = studio.add(Role::Hub, None).unwrap();
    let mut restore =
        rushes(&["hub", "restore", "--others-are-gone", "--listen", &spare.address.to_string()]);
    restore.arg("--folder").arg(studio.node("store-1").unwrap().bucket());
    succeed(restore.arg("--key-file").arg(key_file).arg("--data").arg(&data));
    let mut restored =
        studio.spawn_on(&spare, rushes(&["hub", "run", "--data"]).arg(&data), "restored").unwrap();
    let log = studio.node("hub-1").unwrap().log;
    wait_until("the old replica hears of it", || {
        fs::read_to_string(&log).unwrap().contains("restored or overridden without this replica")
    });
    restored.kill().and_then(|()| restored.wait()).unwrap();
}

#[test]
fn h41_a_hub_that_goes_back_to_a_backup_waits_for_who_joined_after_it() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let (a, key_file) = (studio.workstation("soho-1"), save_recovery_key(&studio, "hub-1"));
    commit(&a, "film/cut");
    let backup = back_up(&studio);
    let laptop = studio.add(Role::Workstation, Some("soho")).unwrap().name;
    studio.start(&[&laptop]).unwrap();
    studio.workstation(&laptop).sync();
    studio.workstation(&laptop).rushes(&["reserve", "film", "--for", "1h"]);
    studio.stop(&[&laptop]).unwrap();
    lose_hub(&studio, &key_file, &["--backup", &backup]);
    // A second restore does not forget it.
    for is_first in [true, false] {
        wait_until("only the laptop is waited for", || {
            studio.hub_status().is_ok_and(|it| it["reservations_wait_for"] == json!([laptop]))
        });
        a.sync();
        assert!(a.rushes_fails(&["reserve", "film", "--for", "1h"]).contains(&laptop));
        if is_first {
            lose_hub(&studio, &key_file, &[]);
        }
    }
}

#[test]
fn z61_a_running_hub_backs_up_past_a_vanished_end_that_the_store_has_put_back() {
    let (studio, a, _) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    (0..2).for_each(|_| drop(back_up(&studio)));
    let sound = segments(&studio).len();
    ["first", "second"].iter().for_each(|user| grant(&studio, user));
    segments(&studio)[sound..].iter().for_each(|it| fs::remove_file(it).unwrap());
    wait_until("the last is put back", || segments(&studio).len() > sound);
    grant(&studio, "third");
    lose_hub(&studio, &key_file, &[]);
    assert!(["first", "second", "third"].iter().all(|it| users(&studio).contains(it)));
}

#[test]
fn z62_a_rotten_last_segment_does_not_stop_a_hub_that_has_it() {
    let (studio, a, _) = Studio::pair();
    commit(&a, "film/cut");
    grant(&studio, "first");
    studio.pause(&["hub-1"]).unwrap();
    std::thread::sleep(Duration::from_secs(4));
    let last = segments(&studio).pop().unwrap();
    fs::write(last, "rot").unwrap();
    studio.resume(&["hub-1"]).unwrap();
    grant(&studio, "second");
}

#[test]
fn z66_a_store_that_was_stopped_puts_the_end_back_in_a_copy_with_new_times() {
    let (studio, a, _) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    (0..2).for_each(|_| drop(back_up(&studio)));
    grant(&studio, "first");
    let sound = segments(&studio).len();
    ["second", "third"].iter().for_each(|user| grant(&studio, user));
    studio.wipe(&["hub-1"]).unwrap();
    studio.stop(&["store-1"]).unwrap();
    segments(&studio)[sound..].iter().for_each(|it| fs::remove_file(it).unwrap());
    succeed(Command::new("touch").args(segments(&studio)));
    studio.start(&["store-1"]).unwrap();
    assert!(fail(&mut restore(&studio, &key_file, &[])).contains("--accept-loss"));
}
