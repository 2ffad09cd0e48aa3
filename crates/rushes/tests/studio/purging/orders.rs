//! G8: commands that destroy act by id, on what is true now.

use std::fs;

use crate::collecting::{PLATE, Years, footage};
use crate::support::*;

fn refusal(it: &Years, arguments: &[&str]) -> String {
    format!("{:#}", it.studio.administer(&[&["admin"], arguments].concat()).unwrap_err())
}

fn make_and_delete_film(it: &Years, seed: u64) {
    it.save(PLATE, seed);
    it.a.shell("rm -r film");
    it.a.sync();
}

#[test]
fn e1_a_purge_and_its_cancellation_never_take_a_namesake() {
    let (it, now) = (Years::up(|spec| spec), ["purge", "film", "--now", "--yes"]);
    make_and_delete_film(&it, 1);
    it.admin(&["purge", "film"]);
    make_and_delete_film(&it, 2);
    it.studio.administer(&["admin", "purge", "film", "--cancel"]).unwrap();
    it.pass(8, &[]);
    assert_eq!(it.bucket_mib(), 12);
    assert!(refusal(&it, &["purge", "film", "--cancel"]).contains("no purge of /film"));

    let listed = refusal(&it, &now);
    let latest = &listed.split_once("--id ").unwrap().1[..32];
    it.admin(&[&now[..], &["--id", latest]].concat());
    assert!(refusal(&it, &now).contains("and purged"), "a repeat must not take the older one");
    assert_eq!(it.bucket_mib(), 6);
}

#[test]
fn e27_a_live_project_is_not_called_purged_because_a_namesake_was() {
    let (it, now) = (Years::up(|spec| spec), ["purge", "film", "--now", "--yes"]);
    make_and_delete_film(&it, 1);
    it.admin(&now);
    it.save(PLATE, 2);
    assert!(refusal(&it, &now).contains("delete it first"));
    make_and_delete_film(&it, 3);
    it.admin(&now);
    assert_eq!(it.bucket_mib(), 0);
}

#[test]
fn e31_a_dry_run_and_the_status_show_the_purge_that_the_next_round_carries_out() {
    let it = Years::up(|spec| spec);
    make_and_delete_film(&it, 1);
    let order = it.admin(&["purge", "film"]);
    assert_eq!(it.admin(&["collect", "--dry-run"])["expiring"]["versions"], 0);
    it.calendar.pass(8).unwrap();
    wait_until("the hub's time has moved on", || {
        it.save("ad/spot.mov", 2);
        it.admin(&["collect", "--dry-run"])["purging"][0] == "/film"
    });
    wait_until("the status has it", || it.admin(&["status"])["purges"][0]["id"] == order["id"]);
    assert_eq!(it.admin(&["collect", "--dry-run"])["expiring"]["versions"], 1);
    assert_eq!(it.admin(&["collect"])["expired_versions"], 1);
}

#[test]
fn e18_a_version_that_has_come_back_since_the_last_round_is_not_abandoned() {
    let it = Years::up(|spec| spec);
    it.save(PLATE, 1);
    it.a.shell(&format!("rm {PLATE}"));
    it.a.sync();
    it.studio.kill(&["soho-1"]).unwrap();
    let top = it.studio.node("store-1").unwrap().bucket().join("v1");
    fs::rename(top.join("blocks"), top.join("mislaid")).unwrap();
    it.admin(&["retain", "film", "--versions", "365d"]);
    assert!(refusal(&it, &["collect"]).contains("plate.mov version 1"));

    fs::rename(top.join("mislaid"), top.join("blocks")).unwrap();
    it.admin(&["collect", "--abandon-unreadable"]);
    assert_eq!(it.bucket_mib(), 6);
    it.b.rushes(&["restore", PLATE]);
    assert!(it.b.read(PLATE) == footage(1));
}

#[test]
fn e33_letting_go_of_a_name_never_takes_a_namesake() {
    let it = Years::up(|spec| spec);
    for (folder, more) in [("dead", &[][..]), ("new", &["--replace", "laptop"])] {
        let invite = [&["invite", "--user", "eve", "--office", "soho"], more].concat();
        let token = it.studio.administer(&invite).unwrap();
        let mut join = rushes(&["join", token.trim(), "--name", "laptop", "--data"]);
        join.arg(it.studio.scratch().join(folder));
        it.studio.run_on(&it.studio.node("soho-1").unwrap(), &mut join, PATIENCE).unwrap();
    }
    let said = format!("{:#}", it.studio.administer(&["admin", "let-go", "laptop"]).unwrap_err());
    let dead = said.lines().find(|it| it.contains("revoked")).unwrap().split(':').next().unwrap();
    it.studio.administer(&["admin", "let-go", dead.trim()]).unwrap();
    assert_eq!(it.admin(&["audit"]).to_string().matches("let-go").count(), 1);
}

#[test]
fn a36_access_is_listed_and_withdrawn_after_a_granted_project_is_purged_inside_another() {
    let it = Years::up(|spec| spec);
    let grant = |project, level| {
        it.studio.administer(&["admin", "grant", &it.b.user, project, level]).unwrap();
    };
    it.a.shell("mkdir teaser secret done");
    it.a.sync();
    ["teaser", "secret"].into_iter().for_each(|project| grant(project, "admin"));
    it.a.shell("mv teaser done");
    it.a.sync();
    it.a.shell("rm -r done");
    it.a.sync();
    it.admin(&["purge", "done", "--now", "--yes"]);
    assert!(it.admin(&["users"]).to_string().contains("secret"));
    it.studio.administer(&["admin", "user", &it.b.user, "--all-projects", "off"]).unwrap();
    grant("secret", "none");
    wait_until("it is out of sight", || names_in(it.b.path("")).is_empty());
}

#[test]
fn e18_restoring_a_snapshot_leaves_and_names_a_file_whose_version_was_abandoned() {
    let it = Years::up(|spec| spec);
    it.save(PLATE, 1);
    let blocks = it.studio.node("store-1").unwrap().bucket().join("v1/blocks");
    let plates = it.a.shell(&format!("find {} -type f", blocks.display()));
    it.a.write("film/notes.txt", "v1");
    it.a.sync();
    it.a.rushes(&["snapshot", "film", "--name", "lock"]);
    [PLATE, "film/notes.txt"].into_iter().for_each(|path| it.a.write(path, "v2"));
    sync(&it.a, &it.b);
    it.studio.kill(&["soho-1"]).unwrap();
    plates.lines().for_each(|block| fs::remove_file(block).unwrap());
    it.admin(&["retain", "film", "--versions", "365d"]);
    assert!(refusal(&it, &["collect"]).contains("plate.mov version 1"));
    it.admin(&["collect", "--abandon-unreadable"]);

    let said = it.b.rushes_fails(&["restore", "film", "--snapshot", "lock"]);
    assert!(said.contains("plate.mov") && said.contains("given up"), "{said}");
    it.b.sync();
    assert_eq!(it.b.shell(&format!("cat {PLATE} film/notes.txt")), "v2v1");
}

#[test]
fn e37_restoring_one_file_suspends_a_purge_and_restoring_the_project_cancels_it() {
    let it = Years::up(|spec| spec);
    it.a.shell("mkdir film; echo v1 | tee film/a film/b");
    for (path, is_listed) in [("film", false), ("film/a", true)] {
        it.a.sync();
        it.a.shell("rm -r film");
        it.a.sync();
        it.admin(&["purge", "film"]);
        let said = it.a.rushes(&["restore", path]);
        assert!(said.contains(if is_listed { "is suspended" } else { "been cancelled" }), "{said}");
        let status = it.studio.administer(&["admin", "status"]).unwrap();
        assert_eq!(status.to_lowercase().contains("suspended"), is_listed, "{status}");
    }
    it.pass(10, &[]);
    it.admin(&["collect"]);
    it.a.rushes(&["restore", "film/b"]);
    assert_eq!(it.a.shell("cat film/a film/b"), "v1\nv1\n");
}
