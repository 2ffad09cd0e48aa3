//! G6: whatever a workstation can open or has copied, it holds.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::json;

use super::{PLATE, Years, footage};
use crate::backup::{restore, save_recovery_key};
use crate::salvage::recovered;
use crate::support::*;

pub fn with_a_laptop() -> Years {
    Years::up(|spec| Spec { links: Links { namespaces: true, ..Links::default() }, ..spec })
}

pub fn stop_with_no_cache(it: &Years, name: &str) {
    it.studio.stop(&[name]).unwrap();
    fs::remove_dir_all(it.studio.node(name).unwrap().data.join("cache")).unwrap();
}

/// The laptop then copies nothing by reference unless it has every byte.
fn put_back_offline(it: &Years) {
    it.studio.go_offline(&it.b);
    it.studio.stop(&["leith-1"]).and_then(|()| it.studio.back_up_disk("leith-1")).unwrap();
    it.studio.roll_back_disk("leith-1").and_then(|()| it.studio.start(&["leith-1"])).unwrap();
}

#[test]
fn e2_a_listing_that_a_move_has_cut_off_is_refreshed_before_its_versions_are_let_go() {
    let it = with_a_laptop();
    it.save("film/sc1/take.mov", 1);
    it.save("film/done/other.mov", 3);
    it.retain_a_week();
    it.b.sync();
    assert_eq!(names_in(it.b.path("film/sc1")), ["take.mov"]);
    it.a.shell("mv film/sc1 film/done");
    sync(&it.a, &it.b);
    it.studio.stop(&["leith-1"]).and_then(|()| it.studio.start(&["leith-1"])).unwrap();
    it.a.write("film/done/sc1/take.mov", "shorter");
    it.a.sync();
    it.pass(10, &[]);
    it.admin(&["collect"]);
    assert_eq!(it.bucket_mib(), 6);
    assert_eq!(names_in(it.b.path("film/done")), ["other.mov", "sc1"]);
    it.studio.go_offline(&it.b);
    assert_eq!(it.b.path("film/done/sc1/take.mov").metadata().unwrap().len(), 7);
}

#[test]
fn e5_the_trash_offers_no_file_that_has_expired() {
    let it = Years::up(|spec| spec);
    [PLATE, "ad/same.mov"].into_iter().for_each(|path| it.save(path, 1));
    it.retain_a_week();
    it.a.shell("rm film/plate.mov");
    it.a.sync();
    it.pass(8, &[]);
    it.admin(&["collect"]);
    assert_eq!(it.b.json(&["trash", PLATE]), json!([]));
}

#[test]
fn e14_a_lost_historys_blocks_wait_for_the_laptop_that_can_bring_them_back() {
    let it = Years::up(|spec| spec);
    it.save("film/first.mov", 1);
    it.retain_a_week();
    let key_file = save_recovery_key(&it.studio, "hub-1");
    let backup = it.studio.administer(&["hub", "backup"]).unwrap();
    it.b.sync();
    it.b.write(PLATE, footage(2));
    it.b.rushes(&["sync", ".", "--archived"]);
    stop_with_no_cache(&it, "leith-1");
    it.studio.wipe(&["hub-1"]).unwrap();
    let number = backup.split_whitespace().nth(2).unwrap();
    succeed(&mut restore(&it.studio, &key_file, &["--backup", number]));
    it.studio.start(&["hub-1"]).unwrap();
    it.a.sync();
    it.calendar.pass(10).unwrap();
    assert_eq!(it.admin(&["collect"])["deleted_objects"], 0);
    it.studio.start(&["leith-1"]).unwrap();
    let back = wait_for("it is recovered", || recovered(&it.a, PLATE).pop());
    assert!(it.a.read(back) == footage(2));
}

#[test]
fn e22_the_paths_of_expired_versions_open_no_more_and_those_of_kept_ones_do() {
    let it = Years::up(|spec| spec);
    [(PLATE, 1), ("ad/cut.mov", 3)].into_iter().for_each(|(path, seed)| it.save(path, seed));
    it.a.rushes(&["snapshot", "film", "--name", "lock"]);
    [PLATE, "ad/cut.mov"].into_iter().for_each(|path| it.save(path, 2));
    it.retain_a_week();
    it.b.sync();
    let [expiring, kept] = [PLATE, "ad/cut.mov"].map(|path| it.b.history(path)[0]["file"].clone());
    let snapshot = File::open(it.b.path(".rushes-snapshots/film/lock")).unwrap();
    let inside = format!("/proc/self/fd/{}/plate.mov", snapshot.as_raw_fd());
    assert!(fs::read(&inside).unwrap() == footage(1));
    it.a.rushes(&["snapshot", "film", "--name", "lock", "--drop"]);
    wait_until("it expires", || {
        it.calendar.pass(2).unwrap();
        it.admin(&["collect"]);
        it.bucket_mib() == 12
    });
    for path in [expiring.as_str().unwrap(), &inside] {
        assert_eq!(errno(File::open(path)), libc::ENOENT, "{path}");
    }
    it.b.shell(&format!("cp {kept} film/back.mov"));
    sync(&it.b, &it.a);
    assert!(it.a.read("film/back.mov") == footage(3));
}

const PURGE: [&str; 5] = ["admin", "purge", "film", "--now", "--yes"];

#[test]
fn e36_a_copy_that_fails_for_want_of_its_bytes_leaves_the_last_save() {
    let it = with_a_laptop();
    it.a.write("film/hero.mov", random_bytes(2, 48 * MIB));
    it.save("ad/titles.mov", 3);
    it.b.sync();
    it.b.shell("cat ad/titles.mov > /dev/null; head -c 4096 film/hero.mov > /dev/null");
    put_back_offline(&it);
    it.b.shell("! cp film/hero.mov ad/titles.mov");
    wait_until("the last save shows", || it.b.read("ad/titles.mov") == footage(3));
    it.studio.go_online(&it.b);
    sync(&it.b, &it.a);
    assert!(it.a.read("ad/titles.mov") == footage(3));
}

/// Runs Python that must fail, offline. Returns the source's bytes too.
fn after_a_failed_synchronous_copy(copy: &str) -> (Years, Vec<u8>) {
    let it = with_a_laptop();
    let hero = random_bytes(2, 48 * MIB);
    it.a.write("film/hero.mov", &hero);
    it.save("ad/synced.mov", 3);
    it.b.sync();
    it.b.shell("cat ad/*.mov > /dev/null; head -c 4096 film/hero.mov > /dev/null");
    put_back_offline(&it);
    it.b.shell(&format!(
        "! python3 - <<'END'
import os
source = os.open('film/hero.mov', os.O_RDONLY)
open_target = lambda: os.open('ad/synced.mov', os.O_WRONLY | os.O_TRUNC | os.O_SYNC)
{copy}
END"
    ));
    it.studio.go_online(&it.b);
    sync(&it.b, &it.a);
    (it, hero)
}

#[test]
fn e36_a_failed_synchronous_copy_by_range_leaves_the_last_save() {
    let (it, _) = after_a_failed_synchronous_copy(
        "target = open_target()\nwhile os.copy_file_range(source, target, 1 << 30): pass",
    );
    assert!(it.a.read("ad/synced.mov") == footage(3));
}

#[test]
fn e36_so_does_one_by_writes_and_what_those_had_confirmed_is_a_side() {
    let (it, hero) = after_a_failed_synchronous_copy(
        "part = os.read(source, 4096)
target = open_target()
while os.write(target, part): part = os.read(source, 1 << 20)",
    );
    assert!(it.a.read("ad/synced.mov") == footage(3));
    let side = it.a.json(&["conflicts", "ad/synced.mov"])[0]["sides"][0]["file"].take();
    let side = std::fs::read(side.as_str().unwrap()).unwrap();
    assert!((1..hero.len()).contains(&side.len()) && hero.starts_with(&side));
}

#[test]
fn e36_so_does_a_program_that_cannot_list_or_find_its_source_and_its_close_fails() {
    let (studio, a, b) = Studio::pair();
    a.write("a/work/deep/shot", "picture");
    share(&a, &b, ["p/listed", "p/found"]);
    studio.go_offline(&b);
    b.shell(
        "python3 - <<'END'
import os
def fails(call, it):
    try: call(it)
    except OSError as error: return error.errno == 5
for target, call, source in ('p/listed', os.listdir, 'a/work/deep'), ('p/found', os.stat, 'a/work/deep/shot'):
    file = os.open(target, os.O_WRONLY | os.O_TRUNC)
    os.write(file, b'half')
    assert fails(call, source), source
    assert fails(os.close, file), target
END",
    );
    studio.go_online(&b);
    sync(&b, &a);
    assert_eq!(["p/listed", "p/found"].map(|it| a.text(it)), ["v1"; 2]);
}

#[test]
fn e4_a_purge_spares_a_copy_that_was_made_online_and_has_not_been_sent() {
    let it = with_an_unsent_copy();
    it.a.shell("rm -r film");
    assert_the_copy_outlasts_a_purge(&it, "film");
}

/// The laptop has copied the plate into `ad` while online, and is stopped with the copy unsent.
fn with_an_unsent_copy() -> Years {
    let it = with_a_laptop();
    [(PLATE, 1), ("ad/titles.mov", 3)].into_iter().for_each(|(path, seed)| it.save(path, seed));
    it.b.sync();
    let mut copy = File::create(it.b.path("ad/plate.mov")).unwrap();
    std::io::copy(&mut File::open(it.b.path(PLATE)).unwrap(), &mut copy).unwrap();
    it.studio.go_offline(&it.b);
    drop(copy);
    stop_with_no_cache(&it, "leith-1");
    it
}

fn assert_the_copy_outlasts_a_purge(it: &Years, project: &str) {
    it.a.sync();
    let report = it.admin(&["purge", project, "--now", "--yes"]);
    assert!(report["erased"].is_string() && report["pending"].to_string().contains("leith-1"));
    assert_eq!(it.bucket_mib(), 12);
    it.studio.heal(&["leith-1"]).and_then(|()| it.studio.start(&["leith-1"])).unwrap();
    sync(&it.b, &it.a);
    it.finish_purges();
    assert!(it.b.read("ad/plate.mov") == footage(1));
}

#[test]
fn e38_a_purge_spares_an_unsent_copy_whose_source_was_moved_into_its_project() {
    let it = with_an_unsent_copy();
    it.a.shell("mkdir junk; mv film junk");
    it.a.sync();
    it.a.shell("rm -r junk");
    assert_the_copy_outlasts_a_purge(&it, "junk");
}

#[test]
fn e39_a_laptop_that_has_joined_again_and_sent_its_copy_bars_no_purge() {
    let it = with_an_unsent_copy();
    let node = it.studio.node("leith-1").unwrap();
    let invite = ["invite", "--user", &it.b.user, "--office", "leith", "--replace", "leith-1"];
    let token = it.studio.administer(&invite).unwrap();
    let mut join = rushes(&["join", token.trim(), "--name", "leith-1", "--data"]);
    it.studio.administer(&["admin", "revoke", "leith-1"]).unwrap();
    it.studio.heal(&["leith-1"]).unwrap();
    it.studio.run_on(&node, join.arg(&node.data), PATIENCE).unwrap();
    it.a.shell("rm -r film");
    assert_the_copy_outlasts_a_purge(&it, "film");
}

#[test]
fn e40_a_purge_spares_only_the_blocks_of_a_copy_that_is_still_open() {
    let it = with_a_laptop();
    let clips = [(PLATE, 1), ("film/rest.mov", 2), ("ad/titles.mov", 3)];
    clips.into_iter().for_each(|(path, seed)| it.save(path, seed));
    it.b.sync();
    let mut copy = File::create(it.b.path("ad/plate.mov")).unwrap();
    std::io::copy(&mut File::open(it.b.path(PLATE)).unwrap(), &mut copy).unwrap();
    for script in ["mkdir junk; mv film junk", "rm -r junk"] {
        it.a.shell(script);
        it.a.sync();
    }
    let report = it.admin(&["purge", "junk", "--now", "--yes"]);
    assert_eq!(report["pending"]["in_use_on"], json!(["leith-1"]));
    assert_eq!(it.bucket_mib(), 12);
    it.studio.go_offline(&it.b);
    drop(copy);
    stop_with_no_cache(&it, "leith-1");
    it.studio.heal(&["leith-1"]).and_then(|()| it.studio.start(&["leith-1"])).unwrap();
    sync(&it.b, &it.a);
    assert!(it.b.read("ad/plate.mov") == footage(1));
}

#[test]
fn e41_a_copy_from_a_file_that_stayed_open_through_its_purge_is_whole() {
    let it = Years::up(|spec| spec);
    it.a.write("film/hero.mov", random_bytes(2, 48 * MIB));
    [(PLATE, 1), ("ad/titles.mov", 3)].into_iter().for_each(|(path, seed)| it.save(path, seed));
    it.b.sync();
    it.b.read(PLATE);
    let [cached, unread] =
        [PLATE, "film/hero.mov"].map(|path| File::open(it.b.path(path)).unwrap());
    it.a.shell("rm -r film");
    sync(&it.a, &it.b);
    it.admin(&PURGE[1..]);
    let copy = |mut from: &File, to| std::io::copy(&mut from, &mut File::create(it.b.path(to))?);
    copy(&unread, "ad/titles.mov").unwrap();
    copy(&cached, "ad/plate.mov").unwrap();
    sync(&it.b, &it.a);
    drop((cached, unread));
    it.finish_purges();
    it.admin(&["verify"]);
    assert!(it.a.read("ad/plate.mov") == footage(1));
    assert!(it.a.read("ad/titles.mov") == random_bytes(2, 48 * MIB));
}

/// The laptop's link drops just as it moves a folder to another project, so that the move stays in
/// its queue. It runs `script` offline, and comes back after `film` has been purged.
fn late_for_a_purge([from, to]: [&str; 2], script: &str) -> Years {
    let it = with_a_laptop();
    it.a.shell("mkdir -p film/luts ad/kept; for f in film/{a,b,luts/{c,d}} ad/kept/e; do echo v1 > $f; done");
    sync(&it.a, &it.b);
    it.b.shell("grep -r v1 .");
    // If the laptop notices the cut first, the move is refused outright and leaves nothing.
    wait_until("the move is sent and not answered", || {
        it.studio.go_online(&it.b);
        it.b.sync();
        it.studio.cut(&[&it.b.name]).unwrap();
        assert_eq!(errno(fs::rename(it.b.path(from), it.b.path(to))), libc::EIO);
        it.b.status()["changes"] != json!([])
    });
    it.b.wait_for_status("online", false);
    it.b.shell(script);
    it.a.shell("rm -r film");
    it.a.sync();
    it.admin(&PURGE[1..]);
    it.studio.go_online(&it.b);
    it
}

#[test]
fn e25_a_late_move_out_of_a_purged_project_is_told_of() {
    let it = late_for_a_purge(["film/luts", "ad/luts"], "mv film/a ad");
    for path in ["ad/luts", "ad/a"] {
        let is_it = |line: &str| line.contains(path) && line.contains("was not moved");
        wait_until("it is told", || it.b.rushes(&["status"]).lines().any(is_it));
    }
    it.b.sync();
}

#[test]
fn e34_a_queue_drains_once_its_saves_in_a_purged_project_are_deleted() {
    let it = late_for_a_purge(
        ["ad/kept", "film/kept"],
        "cd film; mkdir new; for f in a luts/c new/f; do echo v2 >> $f; done; chmod +x b luts/d",
    );
    wait_until("the move is undone", || it.b.path("ad/kept/e").exists());
    assert!(it.b.rushes_fails(&["sync", "."]).contains("purged"));
    assert_eq!(it.b.shell("cd film; cat a luts/c new/f"), "v1\nv2\nv1\nv2\nv2\n");
    it.b.shell("rm -r film");
    wait_until("it drains", || it.b.status()["changes"] == json!([]));
    sync(&it.b, &it.a);
    assert_eq!(it.a.shell("find . -type f"), "./ad/kept/e\n");
}

#[test]
fn e23_a_folder_whose_frames_have_expired_or_been_forgotten_is_not_restored() {
    let it = Years::up(|spec| spec);
    it.save("film/sh10/v1/comp.1.exr", 1);
    it.retain_a_week();
    it.a.shell("touch film/sh10/DONE");
    it.a.sync();
    it.a.shell("rm -r film/sh10");
    it.a.sync();
    wait_until("it is forgotten", || {
        it.pass(9, &[]);
        it.admin(&["collect"]);
        let is_forgotten = !it.admin(&["audit"]).to_string().contains("comp.1");
        assert!(it.a.rushes_fails(&["restore", "film/sh10"]).contains("have expired"));
        is_forgotten
    });
    assert!(!it.a.path("film/sh10").exists());
}

/// The laptop has previewed a take, and run `script` offline. Its disk is put back to then, once
/// every version of that time has expired. It is still offline.
fn put_back_past_the_retention(script: &str) -> Years {
    let it = with_a_laptop();
    it.a.write(PLATE, random_bytes(1, 30 * MIB));
    sync(&it.a, &it.b);
    it.retain_a_week();
    it.b.shell("head -c 4096 film/plate.mov > /dev/null");
    it.studio.go_offline(&it.b);
    it.b.shell(script);
    it.studio.stop(&["leith-1"]).and_then(|()| it.studio.back_up_disk("leith-1")).unwrap();
    it.studio.heal(&["leith-1"]).and_then(|()| it.studio.start(&["leith-1"])).unwrap();
    it.b.rushes(&["sync", ".", "--archived"]);
    it.a.sync();
    it.a.read(PLATE);
    it.save(PLATE, 2);
    it.pass(10, &[]);
    it.admin(&["collect"]);
    assert_eq!(it.bucket_mib(), 6);
    it.studio.go_offline(&it.b);
    it.studio.roll_back_disk("leith-1").and_then(|()| it.studio.start(&["leith-1"])).unwrap();
    it
}

#[test]
fn e19_a_save_that_committed_long_ago_is_known_for_a_repeat_without_its_blocks() {
    let it = put_back_past_the_retention("printf marks >> film/plate.mov");
    it.b.shell("touch film/DONE");
    it.studio.go_online(&it.b);
    sync(&it.b, &it.a);
    assert!(it.a.path("film/DONE").exists() && it.b.read(PLATE) == footage(2));
}

#[test]
fn e19_a_data_folder_that_was_put_back_builds_only_on_what_it_has_until_it_has_caught_up() {
    let it = put_back_past_the_retention("true");
    assert_it_waits_to_catch_up(&it);
}

#[test]
fn e19_a_data_folder_that_was_put_back_edits_a_cached_file_offline() {
    let it = with_a_laptop();
    it.save(PLATE, 1);
    it.b.sync();
    it.b.read(PLATE);
    put_back_offline(&it);
    it.b.shell("printf marks >> film/plate.mov");
    it.studio.go_online(&it.b);
    sync(&it.b, &it.a);
    assert!(it.a.read(PLATE) == [&footage(1)[..], b"marks"].concat());
}

/// Offline, the laptop builds on nothing that it lacks. Once it is back, it does.
fn assert_it_waits_to_catch_up(it: &Years) {
    it.b.shell("cd film; ! (printf marks >> plate.mov) && ! cp plate.mov copy.mov && touch DONE");
    it.studio.go_online(&it.b);
    sync(&it.b, &it.a);
    assert!(it.a.path("film/DONE").exists());
    wait_until("it can edit", || File::options().append(true).open(it.b.path(PLATE)).is_ok());
    it.b.shell("printf marks >> film/plate.mov");
    sync(&it.b, &it.a);
    assert!(it.a.read(PLATE) == [&footage(2)[..], b"marks"].concat());
}

#[test]
fn e19_so_does_a_backup_from_before_the_upgrade_which_has_no_anchor() {
    let it = put_back_past_the_retention("true");
    it.studio.stop(&["leith-1"]).unwrap();
    fs::remove_file(it.studio.node("leith-1").unwrap().data.join("anchor")).unwrap();
    it.studio.start(&["leith-1"]).unwrap();
    assert_it_waits_to_catch_up(&it);
}

#[test]
fn e19_so_does_an_image_of_the_whole_disk_whose_anchor_fits() {
    let it = put_back_past_the_retention("true");
    it.studio.stop(&["leith-1"]).unwrap();
    let anchor = it.studio.node("leith-1").unwrap().data.join("anchor");
    let file = anchor.metadata().unwrap();
    let born = file.created().map_or(0, |it| it.duration_since(UNIX_EPOCH).unwrap().as_nanos());
    fs::write(&anchor, format!("{} {born}\n", file.ino())).unwrap();
    // Only the hub's days have passed.
    let then = SystemTime::now() - Duration::from_hours(10 * 24);
    File::open(anchor).unwrap().set_modified(then).unwrap();
    it.studio.start(&["leith-1"]).unwrap();
    assert_it_waits_to_catch_up(&it);
}
