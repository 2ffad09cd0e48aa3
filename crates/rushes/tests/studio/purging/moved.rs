//! G4 and G6: a purge spares what unsent work needs, whatever was moved, and only for that long.

use std::fs::File;

use serde_json::{Value, json};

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
    it.admin(&["purge", project, "--now", "--yes"])["round"]["held_blocks"].as_u64().unwrap()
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
    assert_eq!(it.bucket_mib(), 12);
    come_back(&it);
    sync(&it.b, &it.a);
    assert!(it.b.read("film/copy.mov") == footage(1));
    it.finish_purges();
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
fn e4_a_purge_is_pending_until_an_absent_laptop_is_let_go_of_for_it() {
    let it = with_a_plate();
    leave_after(&it, "true");
    assert!(purge_after(&it, "mkdir junk; mv film junk", "junk") > 0);
    for command in [&["admin", "status"][..], &["admin", "purge", "junk", "--now", "--yes"]] {
        let said = it.studio.administer(command).unwrap();
        let is_pending = |line: &str| line.contains("is pending") && line.contains("leith-1");
        assert!(said.lines().any(is_pending) && !said.contains("was purged"), "{said}");
    }
    assert_eq!(it.bucket_mib(), 6);
    it.let_go(&["leith-1", "--purge", "junk"]);
    let report = it.admin(&["purge", "junk", "--now", "--yes"]);
    assert!(report["purged"].is_string() && report["pending"].is_null(), "{report}");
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
fn e4_what_is_copied_or_moved_to_another_project_offline_outlasts_its_cache_and_a_purge() {
    let (it, hero) = (with_a_plate(), random_bytes(2, 48 * MIB));
    it.a.write("film/hero.mov", &hero);
    sync(&it.a, &it.b);
    it.b.shell("head -c 4096 film/hero.mov > /dev/null; cat film/plate.mov > /dev/null");
    leave_after(
        &it,
        "cp film/plate.mov film/copy.tmp && mv film/copy.tmp ad/cached.mov &&
         cp film/hero.mov ad/direct.mov &&
         cp film/hero.mov film/copy.tmp && echo tag >> film/copy.tmp && mv film/copy.tmp ad/edited.mov",
    );
    assert!(purge_after(&it, "true", "film") > 0);
    stop_with_no_cache(&it, "soho-1");
    it.studio.start(&["soho-1"]).unwrap();
    come_back(&it);
    sync(&it.b, &it.a);
    it.finish_purges();
    it.admin(&["verify"]);
    assert!(it.a.read("ad/cached.mov") == footage(1) && it.a.read("ad/direct.mov") == hero);
    assert!(it.a.read("ad/edited.mov") == [&hero[..], b"tag\n"].concat());
}

#[test]
fn e4_so_do_edits_and_copies_of_a_file_that_is_moved_there_offline() {
    let (it, hero) = (with_a_plate(), random_bytes(2, 48 * MIB));
    it.a.write("film/hero.mov", &hero);
    it.a.shell("cp film/hero.mov film/open.mov");
    sync(&it.a, &it.b);
    it.b.shell("head -c 4096 film/{hero,open}.mov > /dev/null; ls film/keep");
    leave_after(
        &it,
        "cp film/hero.mov film/keep && ! mv film/keep ad && ! mv film/keep . &&
         mv film/keep/hero.mov ad/copy.mov &&
         exec 3>> film/open.mov && mv film/open.mov ad && echo tag >&3 && exec 3>&- &&
         mv film/hero.mov ad && echo tag >> ad/hero.mov && cp ad/hero.mov ad/second.mov",
    );
    assert!(purge_after(&it, "true", "film") > 0);
    stop_with_no_cache(&it, "soho-1");
    come_back(&it);
    wait_until("all that is left is held", || {
        let status = it.b.status();
        status["online"] == true && status["queued"] == status["held"]
    });
    it.admin(&["collect"]);
    assert!(it.b.read("ad/copy.mov") == hero);
    for name in ["open", "hero", "second"] {
        assert!(it.b.read(format!("ad/{name}.mov")) == [&hero[..], b"tag\n"].concat(), "{name}");
    }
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
    sync(&it.b, &it.a);
    assert!(it.b.read("ad/final.mov") == footage(1));
}

#[test]
fn e51_nothing_is_spared_for_the_former_id_of_a_running_desk() {
    let (it, report) = purged_after_joins(1);
    assert!(report["purged"].is_string() && report["round"]["held_blocks"] == 0, "{report}");
    assert_eq!(it.bucket_mib(), 0);
}

#[test]
fn limit_e51_blocks_stay_for_an_absent_stranger_and_the_report_names_it() {
    let (it, report) = purged_after_joins(2);
    assert!(report["purged"].is_null() && report["pending"]["unheard"] == json!(["temps"]));
    assert_eq!(it.bucket_mib(), 6);
    it.let_go(&["temps", "--purge", "film"]);
    it.finish_purges();
    assert_eq!(it.bucket_mib(), 0);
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

/// With the purge's report. A desk joins again first, and a stranger second.
fn purged_after_joins(count: usize) -> (Years, Value) {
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
    it.a.shell("rm -r film");
    it.a.sync();
    let report = it.admin(&["purge", "film", "--now", "--yes"]);
    (it, report)
}

#[test]
fn e40_a_restored_hub_spares_what_an_open_copy_needs() {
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

#[test]
fn e40_a_restored_hub_spares_the_copy_of_a_workstation_that_is_away() {
    let it = with_a_plate();
    let key_file = save_recovery_key(&it.studio, "hub-1");
    let backup = it.studio.administer(&["hub", "backup"]).unwrap();
    let mut copy = File::create(it.b.path("ad/copy.mov")).unwrap();
    std::io::copy(&mut File::open(it.b.path(PLATE)).unwrap(), &mut copy).unwrap();
    it.studio.go_offline(&it.b);
    drop(copy);
    stop_with_no_cache(&it, "leith-1");
    it.studio.wipe(&["hub-1"]).unwrap();
    let number = backup.split_whitespace().nth(2).unwrap();
    let mut restoring = restore(&it.studio, &key_file, &["--backup", number]);
    it.studio.run_on(&it.studio.node("hub-1").unwrap(), &mut restoring, PATIENCE).unwrap();
    it.studio.start(&["hub-1"]).unwrap();
    it.a.sync();
    assert!(purge_after(&it, "true", "film") > 0);
    come_back(&it);
    sync(&it.b, &it.a);
    assert!(it.b.read("ad/copy.mov") == footage(1));
}

#[test]
fn e19_a_laptop_that_starts_offline_copies_what_it_lacks_and_after_a_boot_within_its_project() {
    let it = with_a_plate();
    let (runtime, anchor) = (std::env::temp_dir(), it.b.data.join("anchor"));
    let runtime = std::env::var_os("XDG_RUNTIME_DIR").map_or(runtime, Into::into);
    let sighting = || {
        let all = names_in(&runtime).into_iter().filter(|it| it.starts_with(".rushes-anchor-"));
        let anchor = std::fs::read(&anchor).ok()?;
        all.map(|it| runtime.join(it)).find(|it| std::fs::read(it).is_ok_and(|it| it == anchor))
    };
    wait_for("it is anchored", sighting);
    it.studio.go_offline(&it.b);
    it.studio.stop(&["leith-1"]).and_then(|()| it.studio.start(&["leith-1"])).unwrap();
    it.b.shell("cp film/plate.mov ad/restarted.mov");
    it.studio.stop(&["leith-1"]).unwrap();
    std::fs::remove_file(sighting().unwrap()).unwrap();
    it.studio.start(&["leith-1"]).unwrap();
    it.b.shell("cp film/plate.mov film/keep/booted.mov && ! cp film/plate.mov ad/booted.mov");
    it.studio.go_online(&it.b);
    sync(&it.b, &it.a);
    assert!(
        ["ad/restarted.mov", "film/keep/booted.mov"].iter().all(|at| it.a.read(at) == footage(1))
    );
}
