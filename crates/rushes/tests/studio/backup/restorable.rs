//! What is reported as backed up comes back, with nothing but the recovery key and the bucket.

use std::fs;

use rushes_lab::studio::s3::{AT_ONCE, S3, Treatment};

use super::later_log::{back_up, lose_hub};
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
    for _ in 0..12 {
        let written = std::thread::scope(|scope| {
            let back_up = |hub| {
                let mut command = hub_command(&studio, hub, &["backup"]);
                scope.spawn(move || succeed(&mut command))
            };
            ["hub-1", "hub-2", "hub-3"].map(back_up).map(|backing_up| backing_up.join().unwrap())
        });
        let mut restore = rushes(&["hub", "restore", "--store", &store, "--drill"]);
        let newest =
            written.iter().filter_map(|it| it.split(' ').nth(2)?.parse::<u64>().ok()).max();
        succeed(
            restore.arg("--key-file").arg(&key_file).arg(format!("--backup={}", newest.unwrap())),
        );
    }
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
    let before = scratch.path().join("before");
    succeed(std::process::Command::new("cp").arg("-a").args([&data.join("replica"), &before]));
    assert!(fail(&mut init(data.clone())).contains("empty folder"));
    succeed(std::process::Command::new("diff").arg("-r").args([&data.join("replica"), &before]));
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

#[test]
fn h81_manifests_that_cannot_be_read_just_now_are_not_written_over_and_bury_no_later_backup() {
    let (studio, a, _) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    (0..3).for_each(|_| drop(back_up(&studio)));
    studio.stop(&["hub-1"]).unwrap();
    let manifests = super::backup_objects(&studio).into_iter();
    let manifests = manifests.filter(|it| it.to_string_lossy().ends_with("-manifest"));
    let manifests = Vec::from_iter(manifests.map(|path| (fs::read(&path).unwrap(), path)));
    // What the store gives for an object that its disk cannot.
    manifests.iter().for_each(|(_, path)| fs::write(path, "unreadable").unwrap());
    studio.start(&["hub-1"]).unwrap();
    commit(&a, "film/cut");
    back_up(&studio);
    studio.stop(&["hub-1"]).unwrap();
    let newest =
        || succeed(&mut restore(&studio, &key_file, &["--list"])).lines().next().map(String::from);
    let before = newest();
    for (bytes, path) in manifests {
        assert_eq!(fs::read(&path).unwrap(), b"unreadable");
        fs::write(path, bytes).unwrap();
    }
    assert_eq!(newest(), before);
}

#[test]
fn h81_a_backup_that_the_service_refuses_to_give_stops_no_restore() {
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", 2)]).over_s3(s3.proxy.address));
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&studio.workstation("soho-1"), "film/cut");
    (0..2).for_each(|_| drop(back_up(&studio)));
    studio.wipe(&["soho-1"]).unwrap();
    let is_cold = |it: &str| it.contains("-recent-") && !it.contains("-recent-2-manifest");
    s3.proxy.set(move |request| match request.starts_with("GET") && is_cold(request) {
        true => Treatment::refusal(403, "InvalidObjectState"),
        false => AT_ONCE,
    });
    lose_hub(&studio, &key_file, &[]);
    assert_has(&studio.workstation("soho-2"), &["film/cut"]);
}

#[test]
fn a_deletion_commits_and_is_restored_though_the_bucket_is_full() {
    let spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    let studio = Studio::up_after(&spec, |lab| lab.limit_disk("store-1", 32 * MIB));
    let [a, b] = ["soho-1", "leith-1"].map(|name| studio.workstation(name));
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/cut");
    let filler = studio.node("store-1").unwrap().disk().join("filler");
    assert_eq!(errno(fs::write(&filler, vec![1; 32 * MIB as usize])), libc::ENOSPC);
    // Its blocks must not take the room that is made for the log.
    b.write("reel/mov", random_bytes(1, 6 * MIB));
    for number in 0..20 {
        fs::create_dir(a.path(format!("film/{number}"))).unwrap();
        a.sync();
    }
    a.shell("rm -r film/*");
    a.sync();
    lose_hub(&studio, &key_file, &[]);

    fs::remove_file(filler).unwrap();
    b.rushes(&["sync", "--archived", "--timeout", "60s"]);
    assert_eq!(names_in(b.path("film")), [] as [&str; 0]);
    assert!(studio.node("store-1").unwrap().bucket().join("v1/reserve").exists());
}
