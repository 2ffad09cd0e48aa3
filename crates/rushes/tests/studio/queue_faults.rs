//! A queue on a bad or full disk: damage is noticed and costs only its save, and the rest can be had.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::support::*;

/// With the folder `p` shared, and A offline.
fn offline_pair() -> (Studio, Workstation, Workstation) {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/first"]);
    studio.go_offline(&a);
    (studio, a, b)
}

fn with_a_small_disk(disk_bytes: u64, cache_bytes: u64) -> (Studio, Workstation) {
    let spec = Spec { cache_bytes, ..Studio::spec(&[("soho", 1)]) };
    let studio = Studio::up_after(&spec, |lab| lab.limit_disk("soho-1", disk_bytes));
    let a = studio.workstation("soho-1");
    a.write("p/first", "v1");
    a.sync();
    (studio, a)
}

/// Returns the file that takes the rest.
fn leave_free(workstation: &Workstation, bytes: u64) -> PathBuf {
    let filler = workstation.data.with_file_name("filler");
    let script = format!("fallocate -l $(($(stat -f -c '%a * %S' .) - {bytes})) filler");
    succeed(Command::new("bash").args(["-c", &script]).current_dir(filler.parent().unwrap()));
    filler
}

/// Flips a bit of the first place in a folder's files that has these bytes.
fn alter(folder: &Path, bytes: &[u8]) {
    let find = |name: String| {
        let at = memchr::memmem::find(&fs::read(folder.join(&name)).ok()?, bytes)?;
        Some((folder.join(name), at as u64))
    };
    let (path, at) = names_in(folder).into_iter().find_map(find).unwrap();
    File::options().write(true).open(path).unwrap().write_all_at(&[bytes[0] ^ 1], at).unwrap();
}

/// Makes a save on a workstation that is offline, which then comes back and cannot send it.
pub fn damage_a_save(studio: &Studio, workstation: &Workstation, file: &str) {
    let reel = random_bytes(1, MIB);
    workstation.write(file, &reel);
    studio.stop(&[&workstation.name]).unwrap();
    alter(&workstation.data.join("staging"), &reel[5000..5032]);
    studio.start(&[&workstation.name]).unwrap();
    studio.go_online(workstation);
    assert_told(workstation, "was not sent");
}

/// A sync that waits for all that can be sent, and then fails with that complaint.
#[track_caller]
pub fn sync_the_rest(from: &Workstation, to: &Workstation, words: &str) {
    let complaint = from.rushes_fails(&["sync", "--timeout", "60s"]);
    assert!(complaint.contains(words), "{complaint}");
    to.sync();
}

/// Whether it succeeded, and each file's path and text.
fn export(studio: &Studio, workstation: &Workstation) -> (bool, Vec<String>) {
    let folder = studio.scratch().join("rescued");
    let mut export = rushes(&["export-queue", folder.to_str().unwrap(), "--data"]);
    let is_done = export.arg(&workstation.data).output().unwrap().status.success();
    let files = succeed(Command::new("find").arg(&folder).args(["-type", "f", "-printf", "%P\n"]));
    let show = |file: &str| {
        let text = fs::read_to_string(folder.join(file)).unwrap_or_default();
        format!("{file}: {text}")
    };
    let mut files = Vec::from_iter(files.lines().map(show));
    files.sort();
    (is_done, files)
}

#[test]
fn a_save_with_a_huge_record_outlasts_a_disk_too_full_to_fold_it() {
    const WRITES: u64 = 400_000;
    let (studio, a) = with_a_small_disk(400 * MIB, 32 * MIB);
    studio.stop(&["store-1"]).unwrap();
    let file = File::create(a.path("p/scene.db")).unwrap();
    (0..WRITES).for_each(|number| file.write_all_at(b"workwork", 16 * number).unwrap());
    let filler = leave_free(&a, 40 * MIB);
    file.sync_all().unwrap();
    drop(file);
    // Enough to end the log's next generation too, or until the fold has failed.
    let _ = (0..14).try_for_each(|it| fs::write(a.path(format!("p/{it}")), [1; 200_000]));
    // Nothing shows when a full disk has next been tidied, which it is every second.
    std::thread::sleep(std::time::Duration::from_secs(3));
    studio.kill(&[&a.name]).unwrap();
    fs::remove_file(filler).unwrap();
    studio.start(&[&a.name]).unwrap();
    let saved = a.read("p/scene.db");
    assert!(saved.len() as u64 > 16 * (WRITES - 1) && saved.chunks(16).all(|it| it[0] == b'w'));
}

#[test]
fn a_mount_restarted_after_a_failed_sync_builds_only_on_what_its_disk_has() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/first"]);
    studio.stop(&[&a.name, "store-1"]).unwrap();
    let disk = ThinDisk::under(&studio, &a.name);
    studio.start(&[&a.name]).unwrap();
    let mut file = File::create(a.path("p/take.wav")).unwrap();
    file.write_all(b"RIFF").unwrap();
    // The queue knows of the draft before the disk fails.
    a.write("p/first", "v2");
    studio.allow_death(&a.name, nix::sys::signal::SIGABRT);
    disk.fail();
    assert!(file.write_all(&random_bytes(1, 900_000)).and_then(|()| file.sync_all()).is_err());
    drop(file);
    disk.mend();
    studio.crash_and_restart(&a.name);

    let mut file = File::options().append(true).open(a.path("p/take.wav")).unwrap();
    file.write_all(&random_bytes(2, 100_000)).and_then(|()| file.sync_all()).unwrap();
    drop(file);
    let saved = a.read("p/take.wav");
    studio.stop(&[&a.name]).unwrap();
    disk.reboot();
    studio.start(&[&a.name, "store-1"]).unwrap();
    sync(&a, &b);
    assert!(b.read("p/take.wav") == saved);
}

#[test]
fn one_bad_byte_in_the_log_costs_one_save_and_is_reported() {
    let (studio, a, b) = offline_pair();
    let text = |number| format!("save number {number}.");
    (0..20).for_each(|number| a.write(format!("p/{number}"), text(number)));
    studio.kill(&[&a.name]).unwrap();
    alter(&a.data, text(3).as_bytes());
    studio.start(&[&a.name]).unwrap();
    a.write("p/later", "later");
    studio.go_online(&a);
    sync_the_rest(&a, &b, "was not sent");
    assert!((0..20).all(|number| number == 3 || b.text(format!("p/{number}")) == text(number)));
    assert!(!b.path("p/3").exists());
    assert_told(&a, "the disk damaged");
}

#[test]
fn a_save_whose_row_is_damaged_is_set_aside_with_its_bytes() {
    let (studio, a, b) = offline_pair();
    a.write("p/the-unlucky-one", "an afternoon");
    a.write("p/other", "other");
    // Each start folds the log, and the next save overwrites the start of one of its files.
    for number in 0..3 {
        studio.stop(&[&a.name]).and_then(|()| studio.start(&[&a.name])).unwrap();
        a.write(format!("p/{number}"), "later");
    }
    studio.stop(&[&a.name]).unwrap();
    let database = a.data.join("queue.db");
    let mut bytes = fs::read(&database).unwrap();
    let places = Vec::from_iter(memchr::memmem::find_iter(&bytes, b"the-unlucky-one"));
    places.into_iter().for_each(|at| bytes[at] ^= 1);
    fs::write(database, bytes).unwrap();

    studio.start(&[&a.name]).unwrap();
    studio.go_online(&a);
    sync_the_rest(&a, &b, "set-aside");
    assert_eq!(b.text("p/other"), "other");
    assert_told(&a, "the disk damaged");
    let found = ["-rxl", "an afternoon", "--include=save-*"];
    succeed(Command::new("grep").args(found).arg(a.data.join("set-aside")));
    fs::remove_dir_all(a.data.join("set-aside")).unwrap();
    a.sync();
}

#[test]
fn a_damaged_small_save_lets_later_ones_go() {
    let (studio, a, b) = offline_pair();
    a.write("p/cut.edl", "the first save of the day");
    studio.stop(&[&a.name]).and_then(|()| studio.start(&[&a.name])).unwrap();
    studio.stop(&[&a.name]).unwrap();
    alter(&a.data, b"the first save of the day");
    studio.start(&[&a.name]).unwrap();
    a.write("p/cut.edl", "saved again");
    a.write("p/DONE", "done");
    studio.go_online(&a);
    sync_the_rest(&a, &b, "was not sent");
    assert_eq!((b.text("p/cut.edl"), b.text("p/DONE")), ("saved again".into(), "done".into()));
    assert_told(&a, "was not sent");
}

#[test]
fn a_damaged_queued_save_is_not_exported_as_whole() {
    let ((studio, a, _b), reel) = (offline_pair(), random_bytes(1, 3 * MIB));
    a.write("p/reel", &reel);
    studio.stop(&[&a.name]).unwrap();
    alter(&a.data.join("staging"), &reel[MIB as usize..][..32]);
    assert_eq!(export(&studio, &a), (false, vec!["p/reel (damaged save 1): ".into()]));
}

#[test]
fn a_copy_of_a_file_with_a_lost_block_gives_way_to_the_next_save_at_its_name() {
    let (studio, a, b) = Studio::pair();
    a.write("p/plate.mov", random_bytes(1, 6 * MIB));
    a.rushes(&["sync", "--archived"]);
    studio.stop(&[&a.name, "store-1"]).unwrap();
    let lose = "rm $(find . -path '*/blocks/*' -size +400k | sed 1q)";
    let bucket = studio.node("store-1").unwrap().bucket();
    succeed(Command::new("bash").args(["-c", lose]).current_dir(bucket));
    studio.start(&["store-1"]).unwrap();
    b.sync();
    b.shell("cp p/plate.mov p/cut.mov; cp p/plate.mov p/kept.mov");
    wait_until("the copies are stuck", || b.status()["changes"].to_string().contains("neither"));
    b.write("p/cut.mov", "my own");
    assert!(b.rushes_fails(&["sync", "p/cut.mov", "--timeout", "60s"]).contains("was not sent"));
    assert_eq!(story(&b, "p/cut.mov"), ["my own"]);
    assert_told(&b, "was not sent");
    // Nothing waits for the other, and the block may yet come back.
    assert_eq!(b.status()["changes"][0]["path"], json!(b.path("p/kept.mov")));
}

#[test]
fn an_export_names_saves_as_the_drive_showed_them() {
    let (studio, a, _b) = offline_pair();
    a.shell("echo -n good > p/cut; echo -n render > p/out.mov; echo -n regret > p/gone");
    let dying =
        "import os; os.write(os.open('p/cut', os.O_WRONLY | os.O_TRUNC), b'ha'); os.abort()";
    a.shell(&format!("ulimit -c 0; python3 -c \"{dying}\" || true"));
    a.wait_for_status("open_files", 0);
    studio.crash_and_restart(&a.name);
    a.shell("mv p/out.mov p/final.mov; rm p/gone");
    assert_eq!(a.text("p/cut"), "good");
    studio.stop(&[&a.name]).unwrap();
    let (is_done, mut files) = export(&studio, &a);
    files.iter_mut().for_each(|file| file.retain(|it| !it.is_ascii_digit()));
    let expected = [
        "p/cut (unfinished save ): ha",
        "p/cut: good",
        "p/final.mov: render",
        "p/gone (earlier save ): regret",
    ];
    assert_eq!((is_done, files), (true, expected.map(String::from).into()));
}

#[test]
fn saves_keep_their_paths_when_access_to_their_project_is_withdrawn() {
    let (studio, a, b) = Studio::pair();
    let hub = studio.node("hub-1").unwrap().data;
    let admin = |words: &[&str]| succeed(rushes(&["admin"]).args(words).arg("--data").arg(&hub));
    let shots = ["film/sh010/comp.nk", "film/sh020/comp.nk"];
    share(&b, &a, shots.into_iter().chain(["film/notes"]));
    admin(&["grant", &a.user, "film", "editor"]);
    admin(&["user", &a.user, "--all-projects", "off"]);
    a.sync();
    shots.iter().chain(&["film/notes"]).for_each(|file| drop(a.text(file)));
    studio.go_offline(&a);
    shots.iter().for_each(|shot| a.write(shot, shot));
    admin(&["grant", &a.user, "film", "none"]);
    studio.go_online(&a);
    a.wait_for_status("held", 2);
    wait_until("the project is out of sight", || !a.path("film/notes").exists());
    assert_eq!(a.status()["changes"][1]["path"], json!(a.path(shots[1])));
    studio.stop(&[&a.name]).unwrap();
    assert_eq!(export(&studio, &a), (true, shots.map(|it| format!("{it}: {it}")).into()));
}

#[test]
fn the_cache_gives_way_when_another_program_fills_the_disk() {
    let (_studio, a) = with_a_small_disk(300 * MIB, 150 * MIB);
    a.write("p/plate.mov", random_bytes(1, 30 * MIB));
    a.rushes(&["sync", "--archived"]);
    wait_until("it is only in the cache", || {
        let is_staged = names_in(a.data.join("staging")).iter().any(|it| it.ends_with(".spool"));
        !is_staged && a.status()["cache_bytes"].as_u64() > Some(30 * MIB)
    });
    leave_free(&a, 64 * KIB);
    wait_until("the cache has shrunk", || a.status()["cache_bytes"].as_u64() < Some(25 * MIB));
    a.write("p/cut.bin", random_bytes(2, 2 * MIB));
}

#[test]
fn s14_a_queue_of_empty_files_or_folders_drains_and_gives_its_space_back() {
    let makers: [fn(PathBuf) -> std::io::Result<()>; 2] =
        [|path| File::create(path).map(drop), fs::create_dir];
    for make in makers {
        let (studio, a) = with_a_small_disk(40 * MIB, 4 * MIB);
        studio.stop(&["hub-1"]).unwrap();
        let make = |number| make(a.path(format!("p/shot.{number:06}.exr")));
        assert_eq!(errno((0..200_000).try_for_each(make)), libc::ENOSPC);
        studio.start(&["hub-1"]).unwrap();
        a.wait_for_status("queued", 0);
        wait_until("saves work again", || fs::write(a.path("p/after"), "x").is_ok());
        a.sync();
    }
}

#[test]
fn a_workstation_runs_on_a_file_system_without_fallocate() {
    let studio = Studio::up_after(&Studio::spec(&[("soho", 1)]), |lab| {
        let disk = lab.node("soho-1")?.disk().to_owned();
        let script = r#"mkdir -p "$0"; truncate -s 200M "$0.ext3"; mkfs.ext3 -q "$0.ext3"
                        mount -o loop "$0.ext3" "$0""#;
        succeed(Command::new("bash").args(["-ec", script]).arg(disk));
        Ok(())
    });
    let a = studio.workstation("soho-1");
    a.sync();
    studio.go_offline(&a);
    let bytes = |number| random_bytes(number, if number == 0 { 3 * MIB } else { 200 * KIB });
    (0..30).for_each(|number| a.write(format!("p/{number}"), bytes(number)));
    studio.stop(&[&a.name]).and_then(|()| studio.start(&[&a.name])).unwrap();
    studio.go_online(&a);
    a.sync();
    assert!((0..30).all(|number| a.read(format!("p/{number}")) == bytes(number)));
    assert_eq!(a.status()["notices"], json!([]));
}

#[test]
fn a_save_that_was_not_sent_is_counted_and_exported_until_it_is_deleted() {
    let ((studio, a, _b), reel) = (offline_pair(), random_bytes(1, MIB));
    a.write("p/reel", &reel);
    studio.stop(&[&a.name]).unwrap();
    alter(&a.data.join("staging"), &reel[5000..5032]);
    studio.start(&[&a.name]).unwrap();
    studio.go_online(&a);
    assert_told(&a, "was not sent");
    assert!(!a.rushes(&["status"]).contains("Everything saved here"));
    assert!(a.rushes_fails(&["sync", "--archived"]).contains("on this workstation only"));
    studio.stop(&[&a.name]).unwrap();
    let (is_done, files) = export(&studio, &a);
    assert_eq!((is_done, files.len()), (false, 1));

    studio.start(&[&a.name]).unwrap();
    let kept = a.status()["not_sent"][0].as_str().unwrap().to_owned();
    assert_eq!(fs::read(&kept).unwrap().len(), reel.len());
    fs::remove_file(kept).unwrap();
    a.rushes(&["sync", "--archived"]);
    assert!(a.rushes(&["status"]).contains("Everything saved here"));
}

#[test]
fn status_says_when_another_program_has_filled_the_disk() {
    let (_studio, a) = with_a_small_disk(64 * MIB, 4 * MIB);
    leave_free(&a, 64 * KIB);
    assert_eq!(errno(fs::write(a.path("p/cut"), random_bytes(1, 2 * MIB))), libc::ENOSPC);
    assert_told(&a, "full disk");
}

#[test]
fn t11_sync_fails_for_a_save_that_was_set_aside_and_only_for_its_path() {
    let (studio, a, _b) = offline_pair();
    damage_a_save(&studio, &a, "p/reel");
    for path in [".", "p", "p/reel"] {
        assert!(a.rushes_fails(&["sync", path]).contains("on this workstation only"), "{path}");
    }
    a.rushes(&["sync", "p/first"]);
}

#[test]
fn d5_a_page_that_has_lost_a_save_fails_sync_until_that_is_dealt_with() {
    const SAVES: u64 = 400;
    let (studio, a, b) = offline_pair();
    (0..SAVES).for_each(|it| a.write(format!("p/take-{it:03}"), random_bytes(it, 10_000)));
    studio.stop(&[&a.name]).unwrap();
    let path = a.data.join("queue.db");
    let mut database = fs::read(&path).unwrap();
    let ends_in_a_save = |page: &&mut [u8]| {
        let number = |at: usize| usize::from(u16::from_be_bytes([page[at], page[at + 1]]));
        let last_row = || String::from_utf8_lossy(&page[number(6 + 2 * number(3))..]);
        let is_save = |row: &str| {
            row.split_once("action")
                .is_some_and(|(key, rest)| key.len() < 300 && rest.contains("take-"))
        };
        page[0] == 10 && number(3) > 1 && is_save(&last_row())
    };
    // The low byte of a leaf's count of rows.
    database.chunks_mut(4096).skip(1).find(ends_in_a_save).unwrap()[4] -= 1;
    fs::write(path, database).unwrap();

    studio.start(&[&a.name]).unwrap();
    studio.go_online(&a);
    sync_the_rest(&a, &b, "then delete the folder");
    assert!(names_in(b.path("p")).len() as u64 >= SAVES);
    assert_told(&a, "the disk damaged");
    assert!(!a.rushes(&["status"]).contains("Everything saved here"));
}
