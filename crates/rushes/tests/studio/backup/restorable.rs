//! What is reported as backed up comes back, with nothing but the recovery key and the bucket.

use std::fs;
use std::time::Duration;

use rushes_lab::studio::s3::{AT_ONCE, S3, Treatment};

use super::{restore, save_recovery_key};
use crate::hub_faults::{assert_has, commit, hub_command, studio_with_three_hubs};
use crate::support::*;

#[test]
fn b1_the_recovery_key_and_the_bucket_bring_the_studio_back() {
    let (studio, a, b) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    studio.wipe(&["hub-1", "store-1", &a.name]).unwrap();

    let address = studio.node("hub-1").unwrap().address.to_string();
    let restore = |bucket| {
        let mut command = hub_command(&studio, "hub-1", &["restore", "--listen", &address]);
        command.arg("--key-file").arg(&key_file).arg("--folder").arg(bucket);
        command
    };
    let mistyped = studio.scratch().join("mistyped");
    assert!(fail(&mut restore(mistyped.clone())).contains("mistyped"));
    assert!(!mistyped.exists());
    let said = succeed(&mut restore(studio.node("store-1").unwrap().bucket()));
    assert!(said.contains("rushes invite --role store --replace"), "{said}");
    studio.start(&["hub-1"]).unwrap();
    studio.start(&["store-1"]).unwrap();
    assert_has(&b, &["film/cut"]);
    commit(&b, "film/grade");
}

#[test]
fn backups_that_replicas_make_at_once_do_not_spoil_each_other() {
    let (studio, a, _) = studio_with_three_hubs();
    let key_file = save_recovery_key(&studio, "hub-1");
    // Enough for several parts.
    fs::create_dir(a.path("film")).unwrap();
    for number in 0..600 {
        std::os::unix::fs::symlink("x".repeat(4000), a.path(format!("film/{number}"))).unwrap();
    }
    a.sync();
    let store = studio.node("store-1").unwrap().address.to_string();
    for round in 0..12 {
        std::thread::scope(|scope| {
            let back_up = |hub| {
                let mut command = hub_command(&studio, hub, &["backup"]);
                scope.spawn(move || succeed(&mut command))
            };
            ["hub-1", "hub-2", "hub-3"].map(back_up).map(|backing_up| backing_up.join().unwrap())
        });
        let spare = studio.scratch().join(format!("spare-{round}"));
        let mut restore = rushes(&["hub", "restore", "--store", &store, "--listen", "127.0.0.1:1"]);
        succeed(restore.arg("--key-file").arg(&key_file).arg("--data").arg(&spare));
        fs::remove_dir_all(spare).unwrap();
    }
}

#[test]
fn a_backup_that_the_bucket_held_up_does_not_put_off_the_next() {
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[]).over_s3(s3.proxy.address));
    let last_backup = || studio.hub_status().unwrap()["last_backup"].take();
    let join_and_wait = || {
        let before = last_backup();
        studio.start(&[studio.add(Role::Store, None).unwrap().name]).unwrap();
        wait_until("the hub has backed itself up", || last_backup() != before);
    };
    wait_until("the hub has backed itself up", || last_backup().is_string());
    s3.proxy.set(|request| match request.starts_with("PUT") && request.contains("hub-") {
        true => Treatment::Delay(Duration::from_secs(2)),
        false => AT_ONCE,
    });
    join_and_wait();
    s3.proxy.set(|_| AT_ONCE);
    join_and_wait();
}

#[test]
fn an_init_that_was_killed_can_be_run_again_and_never_erases_a_replica() {
    let scratch = tempfile::tempdir().unwrap();
    let init = |data| {
        let mut command = rushes(&["init", "--listen", "127.0.0.1:1", "--data"]);
        command.arg(data).stdout(std::process::Stdio::null());
        command
    };
    let mut attempts = (0..).map(|attempt| scratch.path().join(attempt.to_string()));
    let data = wait_for("an init is caught half way", || {
        let data = attempts.next()?;
        let mut process = init(data.clone()).spawn().unwrap();
        while !data.join("replica/log.redb").exists() && process.try_wait().unwrap().is_none() {}
        process.kill().and_then(|()| process.wait()).unwrap();
        (!data.join("enrolment").exists()).then_some(data)
    });
    succeed(&mut init(data.clone()));

    fs::remove_file(data.join("enrolment")).unwrap();
    let state = fs::read(data.join("replica/state.redb")).unwrap();
    assert!(fail(&mut init(data.clone())).contains("empty folder"));
    assert!(fs::read(data.join("replica/state.redb")).unwrap() == state);
}

#[test]
fn h81_a_record_that_cannot_be_read_stops_neither_a_backup_nor_a_restore() {
    let (studio, a, b) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    // Reading a folder fails, as reading a bad sector does.
    let objects = studio.node("store-1").unwrap().bucket().join("v1/objects");
    std::fs::create_dir_all(objects.join("hub-daily-1-manifest")).unwrap();
    succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    studio.wipe(&["hub-1", &a.name]).unwrap();
    succeed(&mut restore(&studio, &key_file, &[]));
    studio.start(&["hub-1"]).unwrap();
    assert_has(&b, &["film/cut"]);
}

#[test]
fn h86_a_replica_whose_copy_of_the_recovery_key_has_rotted_makes_no_backup() {
    let (studio, _, _) = Studio::pair();
    studio.stop(&["hub-1"]).unwrap();
    let path = studio.node("hub-1").unwrap().data.join("enrolment");
    let mut bytes = fs::read(&path).unwrap();
    // The last private key there is the authority's.
    let key = bytes.windows(4).rposition(|it| it == b"\x04\x22\x04\x20").unwrap();
    bytes[key + 10] ^= 1;
    fs::write(path, bytes).unwrap();
    let refusal = fail(&mut hub_command(&studio, "hub-1", &["recovery-key"]));
    assert!(refusal.contains("is damaged"), "{refusal}");
    assert!(studio.start(&["hub-1"]).is_err());
}

/// Makes the bucket's objects with `part` in their names read as unreadable ones do, and returns them.
fn make_unreadable(studio: &Studio, part: &str) -> Vec<std::path::PathBuf> {
    let all = super::backup_objects(studio).into_iter();
    let all = all.filter(|it| it.file_name().unwrap().to_string_lossy().contains(part));
    let all = Vec::from_iter(all);
    assert!(!all.is_empty());
    all.iter().for_each(|path| fs::write(path, "unreadable").unwrap());
    all
}

#[test]
fn h81_a_record_that_cannot_be_read_just_now_is_not_written_over() {
    for part in ["daily-1-manifest", "hub-register-"] {
        let (studio, _, _) = Studio::pair();
        succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
        studio.stop(&["hub-1"]).unwrap();
        let unreadable = make_unreadable(&studio, part);
        studio.start(&["hub-1"]).unwrap();
        wait_until("it has backed up", || {
            hub_command(&studio, "hub-1", &["backup"]).output().unwrap().status.success()
        });
        for path in unreadable {
            assert_eq!(fs::read(path).unwrap(), b"unreadable", "{part}");
        }
    }
}

#[test]
#[should_panic(expected = "cannot be read")]
fn known_bug_h81_a_register_that_never_reads_stops_no_restore() {
    let (studio, _, _) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    studio.wipe(&["hub-1"]).unwrap();
    make_unreadable(&studio, "hub-register-");
    succeed(&mut restore(&studio, &key_file, &[]));
}

#[test]
fn h81_no_backup_is_numbered_while_several_manifests_cannot_be_read() {
    let (studio, _, _) = Studio::pair();
    (0..3).for_each(|_| drop(succeed(&mut hub_command(&studio, "hub-1", &["backup"]))));
    studio.stop(&["hub-1"]).unwrap();
    make_unreadable(&studio, "-manifest");
    studio.start(&["hub-1"]).unwrap();
    wait_until("it refuses", || {
        fail(&mut hub_command(&studio, "hub-1", &["backup"])).contains("cannot be read")
    });
}
