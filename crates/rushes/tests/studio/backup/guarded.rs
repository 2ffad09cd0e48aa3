//! What a restore or an override refuses to do unasked: stop a working hub, or lose a change.

use std::fs;

use rushes_lab::studio::s3::{AT_ONCE, S3, Treatment};

use super::later_log::{back_up, confirms_an_invitation, lose_hub, users};
use super::{restore, save_recovery_key, segments};
use crate::hub_faults::{ALONE, assert_has, commit, hub_command, while_saving};
use crate::support::*;

/// A restore on a spare machine.
fn restore_elsewhere(studio: &Studio, more: &[&str]) -> std::process::Command {
    let store = studio.node("store-1").unwrap().address.to_string();
    let mut command = rushes(&["hub", "restore", "--store", &store, "--listen", "127.0.0.1:1"]);
    command.arg("--key-file").arg(save_recovery_key(studio, "hub-1"));
    command.arg("--data").arg(studio.scratch().join("spare")).args(more);
    command
}

#[test]
fn a_drill_leaves_the_hub_working_and_a_restore_refuses_to_stop_it() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    let refusal = fail(&mut restore_elsewhere(&studio, &[]));
    assert!(refusal.contains("--drill"), "{refusal}");
    let saved = while_saving(&a, || {
        assert!(succeed(&mut restore_elsewhere(&studio, &["--drill"])).contains("kept nothing"));
        let refusal = fail(&mut restore_elsewhere(&studio, &["--others-are-gone"]));
        assert!(refusal.contains("is growing"), "{refusal}");
    });
    assert_has(&b, &saved);
    assert!(!studio.scratch().join("spare/enrolment").exists());
    assert!(!studio.administer(&["admin", "audit"]).unwrap().contains("recover"));
}

#[test]
fn a_hole_in_the_log_is_named_and_costs_only_what_follows_it_once_that_is_accepted() {
    for is_missing in [false, true] {
        let (studio, a, _) = Studio::pair();
        let key_file = save_recovery_key(&studio, "hub-1");
        commit(&a, "film/cut");
        // With two, the hub makes no more by itself.
        (0..2).for_each(|_| drop(back_up(&studio)));
        let grant = |user| studio.administer(&["admin", "grant", user, "film", "viewer"]).unwrap();
        grant("first");
        let sound = segments(&studio).len();
        grant("second");
        grant("third");
        studio.wipe(&["hub-1"]).unwrap();
        let hole = &segments(&studio)[sound];
        if is_missing { fs::remove_file(hole) } else { fs::write(hole, "rot") }.unwrap();

        assert!(fail(&mut restore(&studio, &key_file, &["--drill"])).contains("would lose"));
        let refusal = fail(&mut restore(&studio, &key_file, &[]));
        assert!(refusal.contains(&format!("segment {} of", sound + 1)), "{refusal}");
        assert!(lose_hub(&studio, &key_file, &["--accept-loss"]).contains("is lost"));
        grant("fourth");
        lose_hub(&studio, &key_file, &[]);
        let kept = ["first", "second", "third", "fourth"].map(|it| users(&studio).contains(it));
        assert_eq!(kept, [true, false, false, true]);
    }
}

#[test]
fn going_back_to_a_backup_is_not_undone_by_the_next_restore_unless_that_is_asked_for() {
    let (studio, a, _) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    let grant = |user| studio.administer(&["admin", "grant", user, "film", "viewer"]).unwrap();
    let kept = || ["dropped", "later"].map(|it| users(&studio).contains(it));
    back_up(&studio);
    let backup = back_up(&studio);
    grant("dropped");
    lose_hub(&studio, &key_file, &["--backup", &backup]);
    grant("later");
    lose_hub(&studio, &key_file, &[]);
    assert_eq!(kept(), [false, true]);
    let way_back = backup.parse::<u64>().unwrap() + 1;
    lose_hub(&studio, &key_file, &["--backup", &way_back.to_string()]);
    assert_eq!(kept(), [true, false]);
}

#[test]
fn an_override_with_no_store_is_refused_until_the_bucket_is_named_or_given_up() {
    for is_given_up in [false, true] {
        let (studio, a, b) = Studio::pair();
        let key_file = save_recovery_key(&studio, "hub-1");
        commit(&a, "film/cut");
        studio.kill(&["hub-1", "store-1"]).unwrap();
        let mut alone = hub_command(&studio, "hub-1", &ALONE);
        assert!(fail(&mut alone).contains("start a store"));
        let bucket = studio.node("store-1").unwrap().bucket();
        succeed(if is_given_up {
            alone.arg("--accept-loss")
        } else {
            alone.arg("--folder").arg(bucket)
        });
        studio.start(&["hub-1", "store-1"]).unwrap();
        commit(&a, "film/grade");
        studio.wipe(&[&a.name]).unwrap();
        lose_hub(&studio, &key_file, &[]);
        assert_has(&b, &["film/cut", "film/grade"]);
    }
}

#[test]
fn without_conditional_writes_the_status_warns_and_a_restore_needs_the_old_replicas_stopped() {
    let s3 = S3::start().unwrap();
    s3.proxy.set_by_headers(|head| {
        match head.starts_with("PUT") && head.contains("\nif-none-match:") {
            true => Treatment::refusal(501, "NotImplemented"),
            false => AT_ONCE,
        }
    });
    let mut spec = Studio::spec(&[("soho", 2)]).over_s3(s3.proxy.address);
    spec.store_arguments.push("--accept-no-fencing".into());
    let studio = Studio::up(&spec);
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&studio.workstation("soho-1"), "film/cut");
    wait_until("it warns", || {
        studio.administer(&["admin", "status"]).unwrap().contains("no conditional writes")
    });
    studio.wipe(&["hub-1", "soho-1"]).unwrap();
    assert!(fail(&mut restore(&studio, &key_file, &[])).contains("--others-are-gone"));
    lose_hub(&studio, &key_file, &["--others-are-gone"]);
    assert_has(&studio.workstation("soho-2"), &["film/cut"]);
}

#[test]
fn b4_an_old_replica_writes_nothing_beyond_a_restore_from_a_bucket_that_went_back() {
    let (studio, a, _) = Studio::pair();
    commit(&a, "film/cut");
    (0..2).for_each(|_| drop(back_up(&studio)));
    let copied = segments(&studio).len();
    for user in ["ana", "ben", "cleo", "dev"] {
        studio.administer(&["admin", "grant", user, "film", "viewer"]).unwrap();
    }
    studio.stop(&["hub-1", "store-1"]).unwrap();
    segments(&studio)[copied..].iter().for_each(|it| fs::remove_file(it).unwrap());
    // The store's disk has gone back too, or it would notice.
    fs::remove_file(studio.node("store-1").unwrap().data.join("bucket-stamp.segment")).ok();
    studio.start(&["store-1"]).unwrap();
    succeed(&mut restore_elsewhere(&studio, &[]));
    let restored = segments(&studio);

    studio.start(&["hub-1"]).unwrap();
    assert!(!confirms_an_invitation(&studio));
    assert_eq!(segments(&studio), restored);
}

#[test]
fn h117_a_segment_that_the_bucket_refuses_is_asked_for_again_and_never_given_up() {
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", 2)]).over_s3(s3.proxy.address));
    let key_file = save_recovery_key(&studio, "hub-1");
    (0..2).for_each(|_| drop(back_up(&studio)));
    commit(&studio.workstation("soho-1"), "film/cut");
    studio.wipe(&["hub-1", "soho-1"]).unwrap();
    let is_segment = |it: &str| it.starts_with("GET") && it.contains("/v1/log/00000000/0");
    s3.proxy.set(move |request| match is_segment(request) {
        true => Treatment::refusal(403, "InvalidObjectState"),
        false => AT_ONCE,
    });
    let refusal = fail(&mut restore(&studio, &key_file, &["--drill"]));
    assert!(refusal.contains("cold storage") && !refusal.contains("would lose"), "{refusal}");

    let mut asked = std::collections::BTreeSet::new();
    s3.proxy.set(move |request| match is_segment(request) && asked.insert(request.to_owned()) {
        true => Treatment::refusal(403, "RequestTimeTooSkewed"),
        false => AT_ONCE,
    });
    lose_hub(&studio, &key_file, &[]);
    assert_has(&studio.workstation("soho-2"), &["film/cut"]);
}

#[test]
fn a32_going_back_to_a_backup_does_not_hide_a_hole_with_revocations_behind_it() {
    let (studio, a, b) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    back_up(&studio);
    let backup = back_up(&studio);
    commit(&a, "film/cut");
    let hole = segments(&studio).pop().unwrap();
    studio.administer(&["admin", "revoke", &b.name]).unwrap();
    studio.wipe(&["hub-1"]).unwrap();
    fs::write(hole, "rot").unwrap();
    let refusal = fail(&mut restore(&studio, &key_file, &["--backup", &backup]));
    assert!(refusal.contains("revocations"), "{refusal}");
    let said = lose_hub(&studio, &key_file, &["--backup", &backup, "--accept-loss"]);
    assert!(said.contains("revocations"), "{said}");
}

#[test]
fn h114_a_replica_that_will_not_say_how_it_is_does_not_count_as_gone() {
    let (studio, a, _) = Studio::pair();
    commit(&a, "film/cut");
    studio.stop(&["hub-1"]).unwrap();
    // Like one of another release, it offers no protocol that the restore speaks.
    const NO_APPLICATION_PROTOCOL: [u8; 7] = [21, 3, 3, 0, 2, 2, 120];
    let replica = std::net::TcpListener::bind(studio.node("hub-1").unwrap().address).unwrap();
    std::thread::spawn(move || {
        for mut caller in replica.incoming().flatten() {
            drop(std::io::Write::write_all(&mut caller, &NO_APPLICATION_PROTOCOL));
            drop(std::io::copy(&mut caller, &mut std::io::sink()));
        }
    });
    let refusal = fail(&mut restore_elsewhere(&studio, &[]));
    assert!(refusal.contains("may be working"), "{refusal}");
}

#[test]
fn h125_undoing_a_mistaken_restore_brings_back_the_rights_that_nobody_withdrew() {
    let (studio, a, _) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    let grant = |user, access| {
        wait_for("a grant", || studio.administer(&["admin", "grant", user, "film", access]).ok())
    };
    for user in ["kept", "withdrawn"] {
        grant(user, "viewer");
    }
    let early = back_up(&studio);
    for user in ["kept", "withdrawn"] {
        grant(user, "editor");
    }
    studio.wipe(&["hub-1"]).unwrap();
    succeed(&mut restore(&studio, &key_file, &["--backup", &early]));
    let listed = succeed(&mut restore(&studio, &key_file, &["--list"]));
    let late = listed.lines().nth(1).unwrap().split(' ').nth(1).unwrap().to_owned();
    studio.start(&["hub-1"]).unwrap();
    grant("withdrawn", "editor");
    grant("withdrawn", "viewer");
    let said = lose_hub(&studio, &key_file, &["--backup", &late]);
    grant("other", "viewer");
    let users = users(&studio);
    let edits = |user| users.lines().any(|it| it.starts_with(user) && it.contains("editor"));
    assert!(edits("kept") && !edits("withdrawn"), "{users}");
    assert!(said.contains("than in that backup: withdrawn."), "{said}");
}

#[test]
fn h115_a_lone_replica_that_went_back_catches_up_through_a_store_that_it_never_knew() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    studio.stop(&["hub-1"]).unwrap();
    studio.back_up_disk("hub-1").unwrap();
    studio.start(&["hub-1"]).unwrap();
    commit(&a, "film/sound");
    studio.start(&[&studio.add(Role::Store, None).unwrap().name]).unwrap();
    studio.stop(&["store-1"]).unwrap();
    studio.administer(&["admin", "revoke", "store-1"]).unwrap();
    commit(&a, "film/grade");
    studio.kill(&["hub-1"]).unwrap();
    studio.roll_back_disk("hub-1").unwrap();
    studio.start(&["hub-1"]).unwrap();
    commit(&a, "film/titles");
    assert_has(&b, &["film/cut", "film/sound", "film/grade", "film/titles"]);
}
