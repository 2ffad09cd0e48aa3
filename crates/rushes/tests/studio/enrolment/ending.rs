//! What becomes of a workstation that is revoked or replaced, or whose certificate has expired.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime};

use rushes_hub_api::Enrolment;

use super::{invite, join};
use crate::support::*;

const REEL_BYTES: u64 = 8_000_000;

/// A laptop that has read and written footage, and is stopped with two unsent saves.
fn laptop_with_unsent_work() -> (Studio, Workstation, Workstation) {
    let (studio, desk, laptop) = Studio::pair();
    desk.write("film/reel", random_bytes(1, REEL_BYTES));
    desk.write("film/plate", random_bytes(2, REEL_BYTES));
    sync(&desk, &laptop);
    laptop.write("film/own", random_bytes(3, 1_000_000));
    laptop.rushes(&["pin", "film"]);
    laptop.rushes(&["sync", "--archived"]);
    studio.go_offline(&laptop);
    laptop.write("film/notes", "made on location");
    laptop.shell("printf patch | dd of=film/plate conv=notrunc status=none");
    studio.stop(&[&laptop.name]).unwrap();
    (studio, desk, laptop)
}

fn patched_plate() -> Vec<u8> {
    [b"patch", &random_bytes(2, REEL_BYTES)[5..]].concat()
}

/// Of files, in any byte of the queue, whether or not a row still has it.
fn keys_on_disk(of: &Workstation) -> BTreeSet<Vec<u8>> {
    const FIELD: &[u8] = b"\xa3key\xc4\x20";
    let files = ["queue.db", "queue.db-wal", "queue.log0", "queue.log1"];
    let bytes = files.map(|name| fs::read(of.data.join(name)).unwrap_or_default()).concat();
    memchr::memmem::find_iter(&bytes, FIELD)
        .map(|at| bytes[at + FIELD.len()..][..32].into())
        .collect()
}

fn stop_and_rejoin(studio: &Studio, laptop: &Workstation, token: &str) {
    studio.stop(&[&laptop.name]).unwrap();
    let listen = studio.node(&laptop.name).unwrap().address.to_string();
    succeed(
        rushes(&["join", token, "--name", &laptop.name, "--listen", &listen, "--data"])
            .arg(&laptop.data),
    );
}

fn assert_rejoins_with_its_queue(
    studio: &Studio,
    desk: &Workstation,
    laptop: &Workstation,
    token: &str,
) {
    stop_and_rejoin(studio, laptop, token);
    studio.start(&[&laptop.name]).unwrap();
    sync(laptop, desk);
    assert_eq!(story(desk, "film/notes"), ["made on location"]);
    assert!(desk.read("film/plate") == patched_plate() && desk.conflicts().is_empty());
    assert!(laptop.read("film/reel") == random_bytes(1, REEL_BYTES));
}

fn reconnect_until(studio: &Studio, laptop: &Workstation, reason: &str) {
    studio.start(&[&laptop.name]).unwrap();
    studio.heal(&[&laptop.name]).unwrap();
    wait_until("it is shut out", || laptop.status()["offline_reason"].to_string().contains(reason));
}

#[test]
fn a_revoked_workstation_forgets_its_keys_and_can_still_export_or_send_its_saves() {
    let (studio, desk, laptop) = laptop_with_unsent_work();
    let secret = || Enrolment::load(&laptop.data).unwrap().secrets.studio.unwrap().0;
    let (keys, studio_secret) = (keys_on_disk(&laptop), secret());
    assert_eq!(keys.len(), 3);
    studio.administer(&["admin", "revoke", &laptop.name]).unwrap();
    studio.start(&[&laptop.name]).unwrap();
    let playing = File::open(laptop.path("film/reel")).unwrap();
    let mapped = Mapping::new(&playing, REEL_BYTES as usize);
    // A call fails at a page that is gone, where a plain touch would end this process.
    let copy_mapped = || fs::write(studio.scratch().join("copy"), &mapped.bytes()[..4096]);
    copy_mapped().unwrap();
    reconnect_until(&studio, &laptop, "revoked");

    assert_eq!(errno(playing.read_at(&mut [0], REEL_BYTES - 1)), libc::EIO);
    wait_until("the kernel has dropped its pages", || copy_mapped().is_err());
    assert_eq!(errno(copy_mapped()), libc::EFAULT);
    drop((playing, mapped));
    for _ in 0..2 {
        assert_eq!(errno(fs::read(laptop.path("film/reel"))), libc::EIO);
        assert_eq!(laptop.status()["queued"], 2);
        assert!(keys_on_disk(&laptop).len() <= 1 && secret() != studio_secret);
        studio.crash_and_restart(&laptop.name);
    }
    studio.stop(&[&laptop.name]).unwrap();
    let exported = studio.scratch().join("exported");
    succeed(rushes(&["export-queue", "--data"]).args([&laptop.data, &exported]));
    assert!(fs::read(exported.join("film/plate")).unwrap() == patched_plate());
    assert_eq!(fs::read(exported.join("film/notes")).unwrap(), b"made on location");

    let token = invite(&studio, &["--user", &laptop.user]);
    assert_rejoins_with_its_queue(&studio, &desk, &laptop, &token);
}

#[test]
fn v19_a_folder_whose_files_were_forgotten_is_neither_empty_nor_ready() {
    let (studio, desk, laptop) = Studio::pair();
    share(&desk, &laptop, ["film/reel"]);
    laptop.rushes(&["pin", "film"]);
    studio.stop(&[&laptop.name]).unwrap();
    studio.administer(&["admin", "revoke", &laptop.name]).unwrap();
    reconnect_until(&studio, &laptop, "revoked");
    assert!(laptop.rushes_fails(&["pin", "film"]).contains("revoked"));
    stop_and_rejoin(&studio, &laptop, &invite(&studio, &["--user", &laptop.user]));
    studio.cut(&[&laptop.name]).unwrap();
    studio.start(&[&laptop.name]).unwrap();
    assert!(laptop.shell("ls film 2>&1 || true").contains("Input/output error"));
    laptop.rushes_fails(&["pin", "film"]);
    studio.go_online(&laptop);
    laptop.rushes(&["pin", "film"]);
    assert_eq!(laptop.text("film/reel"), "v1");
}

#[test]
fn a_replaced_workstation_forgets_nothing_and_rejoins_with_its_queue() {
    let (studio, desk, laptop) = laptop_with_unsent_work();
    let replacing = || invite(&studio, &["--replace", &laptop.name]);
    succeed(&mut join(&studio, &replacing(), &laptop.name));
    reconnect_until(&studio, &laptop, "rushes join");
    assert!(laptop.read("film/reel") == random_bytes(1, REEL_BYTES));
    assert_rejoins_with_its_queue(&studio, &desk, &laptop, &replacing());
}

#[test]
fn an_expired_workstation_forgets_nothing_and_rejoins_with_its_queue() {
    let (studio, desk, laptop) = laptop_with_unsent_work();
    let hub = Enrolment::load(&studio.node("hub-1").unwrap().data).unwrap();
    let mut own = Enrolment::load(&laptop.data).unwrap();
    let (identity, key) = (own.identity().unwrap(), own.credentials.key.public().unwrap());
    let ended = SystemTime::now() - Duration::from_secs(60);
    own.credentials.certificate =
        hub.secrets.authority.unwrap().sign(identity.peer(), &key, ended).unwrap();
    own.save().unwrap();

    reconnect_until(&studio, &laptop, "expired");
    assert!(laptop.read("film/reel") == random_bytes(1, REEL_BYTES));
    let token = invite(&studio, &["--replace", &laptop.name]);
    assert_rejoins_with_its_queue(&studio, &desk, &laptop, &token);
}

#[test]
fn v19_a_revoked_workstation_does_not_take_a_forgotten_folder_for_empty() {
    let (studio, desk, laptop) = Studio::pair();
    share(&desk, &laptop, ["film/shot/reel"]);
    assert_eq!(names_in(laptop.path("film/shot")), ["reel"]);
    studio.administer(&["admin", "revoke", &laptop.name]).unwrap();
    wait_until("it hears", || laptop.status()["offline_reason"].to_string().contains("revoked"));
    for _ in 0..2 {
        assert!(laptop.shell("ls film/shot 2>&1 || true").contains("Input/output error"));
        assert_eq!(errno(fs::remove_dir(laptop.path("film/shot"))), libc::EIO);
        studio.crash_and_restart(&laptop.name);
    }
    assert_eq!(errno(fs::write(laptop.path("film/shot/notes"), "new")), libc::EIO);
}

#[test]
fn v19_a_revoked_workstation_takes_no_new_change_and_saves_the_files_that_were_open() {
    let (studio, desk, laptop) = Studio::pair();
    share(&desk, &laptop, ["film/reel", "film/cut"]);
    assert_eq!(laptop.text("film/cut"), "v1");
    let mut open = ["film/cut", "film/notes"].map(|it| File::create(laptop.path(it)).unwrap());
    studio.administer(&["admin", "revoke", &laptop.name]).unwrap();
    wait_until("it hears", || laptop.status()["offline_reason"].to_string().contains("revoked"));
    open.iter_mut().for_each(|it| it.write_all(b"unsent").unwrap());
    open.iter().for_each(|it| it.sync_all().unwrap());
    drop(open);
    for _ in 0..2 {
        assert_eq!(errno(fs::read(laptop.path("film/reel"))), libc::EIO);
        assert_eq!(errno(File::create(laptop.path("film/reel"))), libc::EIO);
        assert!(laptop.shell("ls film 2>&1 || true").contains("Input/output error"));
        assert_eq!(errno(fs::create_dir(laptop.path("other"))), libc::EACCES);
        assert_eq!(errno(fs::rename(laptop.path("film"), laptop.path("other"))), libc::EACCES);
        studio.crash_and_restart(&laptop.name);
    }
    stop_and_rejoin(&studio, &laptop, &invite(&studio, &["--user", &laptop.user]));
    studio.start(&[&laptop.name]).unwrap();
    sync(&laptop, &desk);
    assert_eq!(story(&desk, "film/reel"), ["v1"]);
    assert_eq!(story(&desk, "film/cut"), ["v1", "unsent"]);
    assert_eq!(story(&desk, "film/notes"), ["unsent"]);
}

#[test]
fn a38_join_refuses_another_users_data_folder_and_counts_its_unsent_saves() {
    let (studio, desk, laptop) = laptop_with_unsent_work();
    studio.administer(&["admin", "revoke", &laptop.name]).unwrap();
    studio.heal(&[&laptop.name]).unwrap();
    let invitations: [&[&str]; 3] = [&["--user", "temp"], &[], &["--replace", &desk.name]];
    let tokens = invitations.map(|it| invite(&studio, it));
    for token in &tokens {
        let told = fail(rushes(&["join", token, "--name", "laptop", "--data"]).arg(&laptop.data));
        let advice = format!("invite --user {}", laptop.user);
        assert!(told.contains("2 unsent saves") && told.contains(&advice), "{told}");
        assert!(!told.contains("film"), "{told}");
    }
    succeed(&mut join(&studio, &tokens[0], "unspent"));
    let token = invite(&studio, &["--user", &laptop.user]);
    assert_rejoins_with_its_queue(&studio, &desk, &laptop, &token);
}

/// As an earlier release's `join` did, which never asked whose folder it was.
pub(super) fn disown(workstation: &Workstation) {
    let mut enrolment = Enrolment::load(&workstation.data).unwrap();
    enrolment.member.user = None;
    enrolment.save().unwrap();
}

#[test]
fn a38_a_folder_with_the_last_users_saves_mounts_only_once_it_has_joined_for_them_again() {
    let (studio, desk, laptop) = laptop_with_unsent_work();
    studio.administer(&["admin", "revoke", &laptop.name]).unwrap();
    studio.heal(&[&laptop.name]).unwrap();
    disown(&laptop);
    stop_and_rejoin(&studio, &laptop, &invite(&studio, &["--user", "temp"]));
    studio.administer(&["admin", "grant", "temp", "film", "editor"]).unwrap();
    let refuse = || {
        let told =
            fail(rushes(&["mount", "--cache=64MiB", "--data"]).args([&laptop.data, &laptop.mount]));
        assert!(told.contains(&format!("invite --user {}", laptop.user)), "{told}");
        assert!(!told.contains("film"), "{told}");
    };
    refuse();
    let exported = studio.scratch().join("exported");
    fail(rushes(&["export-queue", "--committed", "--data"]).args([&laptop.data, &exported]));
    assert!(names_in(exported).is_empty());
    refuse();
    desk.sync();
    assert!(!desk.path("film/notes").exists());

    studio.administer(&["admin", "revoke", &laptop.name]).unwrap();
    let token = invite(&studio, &["--user", &laptop.user]);
    assert_rejoins_with_its_queue(&studio, &desk, &laptop, &token);
}

#[test]
fn a39_with_the_bucket_away_a_revocation_says_what_it_has_withdrawn() {
    let (studio, desk, _) = Studio::pair();
    succeed(&mut join(&studio, &invite(&studio, &["--admin", "--uses", "2"]), "stolen"));
    studio.kill(&["store-1"]).unwrap();
    fs::create_dir(desk.path("waiting")).unwrap();
    wait_until("commits wait", || !studio.hub_status().unwrap()["commits_wait_for"].is_null());
    let mut revoke = rushes(&["admin", "revoke", "stolen", "--data"]);
    let ended = revoke.arg(studio.node("hub-1").unwrap().data).output().unwrap();
    let told = String::from_utf8_lossy(&ended.stdout);
    assert_eq!(ended.status.code(), Some(1), "no store has recorded it");
    assert!(told.contains("withdrawn with it: 1."), "{told}");
}
