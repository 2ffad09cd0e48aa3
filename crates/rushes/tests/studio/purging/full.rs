//! G5: a full bucket can always be freed.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;

use crate::collecting::Years;
use crate::support::*;

/// With a finished show in `old`. A's office has enough machines for LAN-first saves.
fn small_studio() -> Years {
    let offices = Spec::new(&[("soho", 4), ("leith", 1)]).offices;
    let it =
        Years::up_after(|spec| Spec { offices, ..spec }, |lab| lab.limit_disk("store-1", 64 * MIB));
    it.b.shell("mkdir old");
    sync(&it.b, &it.a);
    (1..=5).for_each(|seed| it.save(&format!("old/{seed}.mov"), seed));
    it.a.shell("mkdir film");
    sync(&it.a, &it.b);
    it
}

fn fill(it: &Years) {
    let filler = it.studio.node("store-1").unwrap().disk().join("filler");
    assert_eq!(errno(fs::write(filler, vec![1; 64 * MIB as usize])), libc::ENOSPC);
    let log = it.studio.node("hub-1").unwrap().log;
    wait_until("the hub knows", || fs::read_to_string(&log).unwrap().contains("bucket is full"));
}

fn purge_old(it: &Years) {
    it.b.sync();
    it.b.shell("rm -r old");
    it.b.sync();
    assert!(
        it.admin(&["purge", "old", "--now", "--yes"])["round"]["deleted_bytes"].as_u64()
            >= Some(30 * MIB)
    );
}

fn commit_unarchived(it: &Years, path: &str) -> Vec<u8> {
    let export = random_bytes(9, 12 * MIB);
    wait_until("the office has formed", || it.a.status()["office_machines"] == 4);
    it.a.write(path, &export);
    wait_until("it has committed", || it.b.path(path).exists());
    export
}

#[test]
fn e15_a_save_whose_index_the_full_bucket_cannot_take_stops_no_purge() {
    let it = small_studio();
    fill(&it);
    let export = commit_unarchived(&it, "film/cut.mov");
    purge_old(&it);
    it.a.rushes(&["sync", ".", "--archived"]);
    assert!(it.b.read("film/cut.mov") == export);
}

#[test]
fn e15_the_project_whose_render_waits_for_room_can_itself_be_purged() {
    let it = small_studio();
    fill(&it);
    commit_unarchived(&it, "old/render.mov");
    purge_old(&it);
}

/// Returns how many files A has made in `film`.
fn fill_until_changes_are_held(it: &Years) -> usize {
    fill(it);
    let targets = Vec::from_iter(random_bytes(9, 12 * MIB).into_iter().map(|byte| byte.max(1)));
    for (number, target) in targets.chunks(4000).enumerate() {
        symlink(OsStr::from_bytes(target), it.a.path(format!("film/{number}"))).unwrap();
    }
    wait_until("some are held", || it.a.status().to_string().contains("the bucket is full"));
    targets.chunks(4000).len()
}

#[test]
fn e16_changes_that_free_nothing_leave_room_for_a_deletion_and_a_purge() {
    let it = small_studio();
    let count = fill_until_changes_are_held(&it);
    purge_old(&it);
    wait_until("all have committed", || names_in(it.b.path("film")).len() == count);
}

#[test]
fn h141_locks_are_granted_and_renewed_while_changes_are_held_and_the_status_says_why() {
    let it = small_studio();
    let rival = it.studio.workstation("soho-2");
    sync(&it.a, &rival);
    let held = fs::File::open(it.b.path("old/1.mov")).unwrap();
    held.lock().unwrap();
    fill_until_changes_are_held(&it);
    let past_the_lease = rushes_ledger::limits::LOCK_LEASE.as_secs() + 5;
    let script = format!("flock -w {past_the_lease} old/1.mov true || echo kept");
    assert_eq!(rival.shell(&script), "kept\n");
    rival.shell("flock -w 30 old/2.mov true");
    let status = it.studio.hub_status().unwrap().to_string();
    assert!(status.contains("room in the bucket"), "{status}");
}

#[test]
fn h145_locks_stop_short_of_the_room_for_deletions_and_held_ones_stand() {
    const PROGRAMS: usize = 32;
    const MAX_LOCKS_EACH: usize = 1000;
    // A lock that is taken again before its release has left never reaches the hub.
    const FILES_EACH: usize = 16;
    let it = small_studio();
    (0..=PROGRAMS * FILES_EACH).for_each(|job| it.b.write(format!("jobs/{job}"), "job"));
    let rival = it.studio.workstation("soho-2");
    sync(&it.b, &rival);
    let open = |job| fs::File::open(it.b.path(format!("jobs/{job}"))).unwrap();
    let held = open(0);
    held.lock().unwrap();
    fill_until_changes_are_held(&it);
    std::thread::scope(|programs| {
        for job in 1..=PROGRAMS {
            let is_refused = move || {
                (0..MAX_LOCKS_EACH).any(|turn| {
                    std::thread::sleep(std::time::Duration::from_millis(10));
                    open(job + turn % FILES_EACH * PROGRAMS).try_lock().is_err()
                })
            };
            programs.spawn(move || assert!(is_refused(), "locks go on for ever"));
        }
    });
    let status = it.studio.hub_status().unwrap().to_string();
    assert!(status.contains("new locks now wait too"), "{status}");
    let past_the_lease = rushes_ledger::limits::LOCK_LEASE.as_secs() + 5;
    let script = format!("flock -w {past_the_lease} jobs/0 true || echo kept");
    assert_eq!(rival.shell(&script), "kept\n");
    purge_old(&it);
    rival.shell("flock -w 90 jobs/1 true");
    assert_eq!(rival.shell("flock -n jobs/0 true || echo kept"), "kept\n");
}

#[test]
fn e17_a_round_sorts_more_names_than_its_full_disk_has_room_for() {
    let it = small_studio();
    let folder = it.studio.node("store-1").unwrap().bucket().join("v1/blocks/00");
    fs::create_dir_all(&folder).unwrap();
    (0..20_000).for_each(|id| fs::write(folder.join(format!("{id:064x}")), "").unwrap());
    fill(&it);
    purge_old(&it);
}

#[test]
fn e40_a_copy_that_waits_for_room_lets_its_source_be_purged_and_commits_whole() {
    let it = small_studio();
    fill(&it);
    it.b.shell("head -c 4096 old/1.mov > /dev/null");
    let mut copy = fs::File::create(it.b.path("film/1.mov")).unwrap();
    std::io::copy(&mut fs::File::open(it.b.path("old/1.mov")).unwrap(), &mut copy).unwrap();
    std::io::Write::write_all(&mut copy, b"tag").unwrap();
    drop(copy);
    it.b.shell("rm -r old");
    let mut report = None;
    wait_until("it is purged", || {
        report = it.studio.administer(&["admin", "purge", "old", "--now", "--yes"]).ok();
        report.is_some()
    });
    it.b.rushes(&["sync", ".", "--archived"]);
    assert!(it.bucket_mib() < 12, "{report:?}");
    it.admin(&["verify"]);
    assert!(it.b.read("film/1.mov") == [&crate::collecting::footage(1)[..], b"tag"].concat());
}

/// Returns how many MiB that deleted.
fn purge_beside_copies(it: &Years) -> u64 {
    let purge = ["admin", "purge", "old", "--now", "--yes", "--json"];
    let report = wait_for("it is purged", || it.studio.administer(&purge).ok());
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    report["round"]["deleted_bytes"].as_u64().unwrap() / MIB
}

#[test]
fn e40_more_copies_than_one_page_names_let_their_source_be_purged() {
    let it = small_studio();
    let frames = 0..rushes_ledger::limits::MAX_LISTED_IDS as u64 + 50;
    let frame = |number| random_bytes(number + 100, 1000);
    frames.clone().for_each(|number| it.b.write(format!("old/{number}.exr"), frame(number)));
    it.b.rushes(&["sync", ".", "--archived"]);
    fill(&it);
    for name in frames.clone().map(|number| format!("{number}.exr")) {
        let mut copy = fs::File::create(it.b.path("film").join(&name)).unwrap();
        std::io::copy(&mut fs::File::open(it.b.path("old").join(name)).unwrap(), &mut copy)
            .unwrap();
        std::io::Write::write_all(&mut copy, b"tag").unwrap();
    }
    it.b.shell("rm -r old");
    purge_beside_copies(&it);
    it.b.rushes(&["sync", ".", "--archived"]);
    it.admin(&["verify"]);
    it.a.sync();
    for number in frames {
        assert!(it.a.read(format!("film/{number}.exr")) == [&frame(number)[..], b"tag"].concat());
    }
}

#[test]
fn e40_a_copy_of_a_render_that_waits_for_room_outlasts_its_purge() {
    let it = small_studio();
    fill(&it);
    wait_until("the office has formed", || it.a.status()["office_machines"] == 4);
    let render = [crate::collecting::footage(1), random_bytes(9, 12 * MIB)];
    let mut file = fs::File::options().append(true).open(it.a.path("old/1.mov")).unwrap();
    std::io::Write::write_all(&mut file, &render[1]).unwrap();
    drop(file);
    let length = || it.b.path("old/1.mov").metadata().unwrap().len();
    wait_until("it has committed", || length() == 18 * MIB);
    let mut copy = fs::File::create(it.b.path("film/1.mov")).unwrap();
    std::io::copy(&mut fs::File::open(it.b.path("old/1.mov")).unwrap(), &mut copy).unwrap();
    it.b.shell("rm -r old");
    assert!((24..30).contains(&purge_beside_copies(&it)));
    drop(copy);
    it.b.rushes(&["sync", ".", "--archived"]);
    it.admin(&["verify"]);
    assert!(it.b.read("film/1.mov") == render.concat());
}

#[test]
fn known_bug_e16_deletions_are_held_once_their_own_reserve_is_used_up() {
    let it = small_studio();
    fill(&it);
    it.studio.stop(&["store-1"]).unwrap();
    let store = it.studio.node("store-1").unwrap();
    for (name, kib) in [("reserve", 0), ("reserve-deletions", 0), ("reserve-rounds", 1500)] {
        fs::write(store.bucket().join("v1").join(name), vec![1; 1024 * kib]).unwrap();
    }
    fs::write(store.disk().join("more"), vec![1; 16 * MIB as usize]).unwrap_err();
    it.studio.start(&["store-1"]).unwrap();
    let log = it.studio.node("hub-1").unwrap().log;
    wait_until("the hub knows", || fs::read_to_string(&log).unwrap().contains("OnlyRounds"));
    it.b.shell("rm -r old");
    wait_until("they are held", || it.b.status().to_string().contains("the bucket is full"));
}
