//! G4 and G6: a purge spares what unsent work needs, whatever was moved, and only for that long.

use std::fs::File;

use crate::backup::{restore, save_recovery_key};
use crate::collecting::holding::{stop_with_no_cache, with_a_laptop};
use crate::collecting::{PLATE, Years, footage};
use crate::support::*;

fn with_a_plate() -> Years {
    let it = with_a_laptop();
    it.a.shell("mkdir -p ad film/keep");
    it.save(PLATE, 1);
    it.b.sync();
    it.b.shell("ls ad film/keep; head -c 4096 film/plate.mov > /dev/null");
    it
}

/// Returns how many blocks were spared.
fn purge_after(it: &Years, script: &str, project: &str) -> u64 {
    for step in script.split(';').chain([&*format!("rm -r {project}")]) {
        it.a.shell(step);
        it.a.rushes(&["sync", ".", "--archived"]);
    }
    let purge = ["admin", "purge", project, "--now", "--yes", "--json"];
    let report = wait_for("it is purged", || it.studio.administer(&purge).ok());
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    report["round"]["held_blocks"].as_u64().unwrap()
}

fn leave_after(it: &Years, script: &str) {
    it.studio.go_offline(&it.b);
    it.b.shell(script);
    stop_with_no_cache(it, "leith-1");
}

fn come_back(it: &Years) {
    it.studio.heal(&["leith-1"]).and_then(|()| it.studio.start(&["leith-1"])).unwrap();
}

const DISCARD: &str = "mkdir -p junk/deep; mv film/plate.mov junk; mv junk/plate.mov junk/deep";

#[test]
fn e4_a_purge_spares_an_unsent_copy_within_a_project_whose_source_was_moved_out() {
    let it = with_a_plate();
    it.save("junk/own.mov", 2);
    leave_after(&it, "cp film/plate.mov film/copy.mov");
    assert!(purge_after(&it, DISCARD, "junk") > 0);
    it.pass(10, &[]);
    assert_eq!(it.bucket_mib(), 6);
    come_back(&it);
    sync(&it.b, &it.a);
    assert!(it.b.read("film/copy.mov") == footage(1));
    assert_eq!((it.admin(&["collect"])["held_blocks"].as_u64(), it.bucket_mib()), (Some(0), 6));
}

#[test]
fn e4_so_it_does_for_a_running_workstation_that_has_the_copy_open() {
    let it = with_a_plate();
    it.save("film/keep/other.mov", 2);
    let mut copy = File::create(it.b.path("film/copy.mov")).unwrap();
    std::io::copy(&mut File::open(it.b.path(PLATE)).unwrap(), &mut copy).unwrap();
    assert!(purge_after(&it, &format!("{DISCARD}; mv film/keep junk"), "junk") > 0);
    assert_eq!(it.bucket_mib(), 6);
    drop(copy);
    it.b.rushes(&["sync", ".", "--archived"]);
    it.admin(&["verify"]);
}

#[test]
fn e4_what_was_spared_for_an_absent_laptop_goes_once_it_is_back_with_no_copy() {
    let it = with_a_plate();
    leave_after(&it, "true");
    assert!(purge_after(&it, DISCARD, "junk") > 0);
    come_back(&it);
    wait_until("it has let go", || it.admin(&["collect"])["held_blocks"] == 0);
    assert_eq!(it.bucket_mib(), 0);
}

#[test]
fn e4_nothing_is_spared_of_a_project_that_was_moved_whole() {
    let it = with_a_plate();
    leave_after(&it, "true");
    assert_eq!(purge_after(&it, "mkdir junk; mv film junk", "junk"), 0);
    assert_eq!(it.bucket_mib(), 0);
}

#[test]
fn e42_what_was_spared_for_a_copy_goes_once_that_is_cancelled() {
    let it = with_a_plate();
    let mut copy = File::create(it.b.path("ad/copy.mov")).unwrap();
    std::io::copy(&mut File::open(it.b.path(PLATE)).unwrap(), &mut copy).unwrap();
    let spared = purge_after(&it, "true", "film");
    let again = it.admin(&["purge", "film", "--now", "--yes"]);
    assert!(spared > 0 && again["round"]["held_blocks"] == spared, "{again}");
    copy.set_len(0).unwrap();
    drop(copy);
    it.b.sync();
    wait_until("it has let go", || it.admin(&["collect"])["held_blocks"] == 0);
    assert_eq!(it.bucket_mib(), 0);
}

#[test]
fn e4_offline_no_move_takes_references_to_another_project() {
    let it = with_a_plate();
    it.a.write("film/hero.mov", random_bytes(2, 48 * MIB));
    it.a.shell("cd film; cp hero.mov edited.mov");
    sync(&it.a, &it.b);
    it.b.shell("head -c 4096 film/{hero,edited}.mov > /dev/null; cat film/plate.mov > /dev/null");
    it.studio.go_offline(&it.b);
    for (allowed, refused) in [
        ("cp film/hero.mov film/copy.mov", "mv film/copy.mov ad"),
        ("mv film/copy.mov film/keep", "mv film/keep ad"),
        ("exec 3>> film/edited.mov", "mv film/edited.mov ad"),
        ("echo tag >> film/edited.mov", "mv film/edited.mov ."),
        ("mv film/hero.mov ad", "echo tag >> ad/hero.mov"),
        ("echo new > film/new; mv film/new ad", "cp ad/hero.mov ad/second.mov"),
    ] {
        it.b.shell(&format!("{allowed} && ! ({refused})"));
    }
    it.b.shell("cp film/plate.mov film/.cached.tmp && mv film/.cached.tmp ad/cached.mov");
    purge_after(&it, "true", "film");
    it.studio.go_online(&it.b);
    wait_until("it has committed", || it.a.path("ad/cached.mov").exists());
    assert!(it.a.read("ad/cached.mov") == footage(1));
}

#[test]
fn e4_a_purge_spares_an_open_copy_that_was_renamed_out_of_its_project() {
    let it = with_a_plate();
    let mut copy = File::create(it.b.path("film/copy.mov")).unwrap();
    std::io::copy(&mut File::open(it.b.path(PLATE)).unwrap(), &mut copy).unwrap();
    it.b.shell("mv film/copy.mov ad");
    assert!(purge_after(&it, "true", "film") > 0);
    it.studio.go_offline(&it.b);
    drop(copy);
    stop_with_no_cache(&it, "leith-1");
    come_back(&it);
    sync(&it.b, &it.a);
    assert!(it.b.read("ad/copy.mov") == footage(1));
}

#[test]
fn e4_a_purge_spares_an_unsent_copy_whose_folder_a_colleague_has_moved_out() {
    let it = with_a_plate();
    leave_after(&it, "cp film/plate.mov film/keep");
    assert!(purge_after(&it, "mv film/keep ad", "film") > 0);
    come_back(&it);
    sync(&it.b, &it.a);
    assert!(it.b.read("ad/keep/plate.mov") == footage(1));
}

#[test]
fn e4_a_purge_spares_an_unsent_copy_over_a_file_that_a_colleague_has_moved_out() {
    let it = with_a_plate();
    it.a.write("film/final.mov", "slate");
    sync(&it.a, &it.b);
    leave_after(&it, "cp film/plate.mov film/final.mov");
    assert!(purge_after(&it, "mv film/final.mov ad", "film") > 0);
    come_back(&it);
    wait_until("it is held", || it.b.status().to_string().contains("its project has been purged"));
    assert!(it.b.read("film/final.mov") == footage(1));
}

#[test]
fn e51_nothing_is_spared_for_the_former_id_of_a_running_desk() {
    assert_eq!(spared_after_joins(1), (0, 0));
}

#[test]
fn known_bug_e51_moved_footage_is_spared_for_an_absent_stranger() {
    assert_eq!(spared_after_joins(2).1, 6);
}

#[test]
fn e4_a_copy_is_spared_though_its_author_has_lost_the_project_where_it_was_made() {
    let it = with_a_plate();
    leave_after(&it, "cp film/plate.mov film/keep/copy.mov");
    it.studio.administer(&["admin", "grant", &it.b.user, "ad", "editor"]).unwrap();
    it.studio.administer(&["admin", "user", &it.b.user, "--all-projects", "off"]).unwrap();
    assert!(purge_after(&it, &format!("{DISCARD}; mv film/keep ad"), "junk") > 0);
    come_back(&it);
    sync(&it.b, &it.a);
    assert!(it.b.read("ad/keep/copy.mov") == footage(1));
}

/// In blocks and MiB. A desk joins again first, and a stranger second.
fn spared_after_joins(count: usize) -> (u64, u64) {
    let it = Years::up(|spec| spec);
    it.save(PLATE, 1);
    it.b.sync();
    let (node, elsewhere) = (it.studio.node("leith-1").unwrap(), tempfile::tempdir().unwrap());
    it.studio.stop(&["leith-1"]).unwrap();
    it.studio.administer(&["admin", "revoke", "leith-1"]).unwrap();
    for (user, name, data) in
        [(&*it.b.user, "leith-1", &*node.data), ("temp", "temps", elsewhere.path())]
            .into_iter()
            .take(count)
    {
        let token = it.studio.administer(&["invite", "--user", user, "--office", "leith"]).unwrap();
        let mut join = rushes(&["join", token.trim(), "--name", name, "--data"]);
        join.arg(data).args(["--listen", &node.address.to_string()]);
        it.studio.run_on(&node, &mut join, PATIENCE).unwrap();
    }
    it.studio.start(&["leith-1"]).unwrap();
    it.b.sync();
    (purge_after(&it, DISCARD, "junk"), it.bucket_mib())
}

#[test]
fn e40_a_restored_hub_is_told_again_what_an_open_copy_needs() {
    let it = Years::up(|spec| spec);
    it.a.shell("mkdir ad");
    it.save(PLATE, 1);
    it.b.sync();
    let key_file = save_recovery_key(&it.studio, "hub-1");
    let backup = it.studio.administer(&["hub", "backup"]).unwrap();
    let mut copy = File::create(it.b.path("ad/copy.mov")).unwrap();
    std::io::copy(&mut File::open(it.b.path(PLATE)).unwrap(), &mut copy).unwrap();
    it.a.shell("rm -r film");
    it.a.sync();
    // Past the end of its run of copies, when the loan is narrowed.
    std::thread::sleep(std::time::Duration::from_secs(13));
    it.studio.wipe(&["hub-1"]).unwrap();
    let number = backup.split_whitespace().nth(2).unwrap();
    succeed(&mut restore(&it.studio, &key_file, &["--backup", number]));
    it.studio.start(&["hub-1"]).unwrap();
    sync(&it.a, &it.b);
    assert!(purge_after(&it, "mkdir -p film", "film") > 0);
    drop(copy);
    sync(&it.b, &it.a);
    it.admin(&["verify"]);
}
