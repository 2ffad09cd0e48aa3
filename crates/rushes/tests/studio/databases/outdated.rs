//! A journal that arrives beside a database which has gone on without it.

use std::path::PathBuf;

use super::*;

/// The old server's folder, whose database has come to the drive with its journal and been updated.
fn moved_and_updated(studio: &Studio, a: &Workstation, b: &Workstation, mode: &str) -> PathBuf {
    let folder = studio.scratch().join(mode);
    create(&folder.join("db"), mode);
    let work = if mode == "wal" { &insert("logged", 100) } else { BEGIN_LARGE_UPDATE };
    Connection::open(&folder.join("db")).run(work);
    let _ = fs::remove_file(folder.join("db-shm"));
    fs::create_dir(a.path(mode)).unwrap();
    a.rushes(&["import", folder.to_str().unwrap(), a.path(mode).to_str().unwrap()]);
    sync(a, b);
    assert_eq!(sql(&b.path(mode).join("db"), "update t set who = 'bob'"), "");
    sync(b, a);
    folder
}

#[test]
fn w91_a_second_import_leaves_out_the_journal_of_a_database_that_it_leaves_alone() {
    let (studio, a, b) = Studio::pair();
    for mode in ["wal", "delete"] {
        let folder = moved_and_updated(&studio, &a, &b, mode);
        a.rushes_fails(&["import", folder.to_str().unwrap(), a.path(mode).to_str().unwrap()]);
        assert_eq!(names_in(a.path(mode)), ["db"]);
    }
}

#[test]
fn w91_an_old_journal_that_is_copied_back_rolls_nothing_back() {
    let (studio, a, b) = Studio::pair();
    for (mode, options) in
        [("wal", &["mode=rw", "mode=ro"][..]), ("delete", &["mode=rw", "mode=ro", "nolock=1"])]
    {
        let folder = moved_and_updated(&studio, &a, &b, mode);
        for option in options {
            a.shell(&format!("cp {}/db-* {mode}", folder.display()));
            sync(&a, &b);
            b.shell(&format!("cat {mode}/db-* >/dev/null"));
            let uri = format!("file:{}?{option}", b.path(mode).join("db").display());
            assert_eq!(sql(uri.as_ref(), CHECK), "ok\nbob", "{uri}");
            sync(&b, &a);
            assert_eq!(sql_on_copy(&a.path(mode).join("db"), CHECK), "ok\nbob", "{uri}");
            assert_eq!(names_in(a.path(mode)), ["db"], "{uri}");
        }
    }
    assert_told(&b, "is in the trash");
}

#[test]
fn w91_nor_does_one_that_a_start_finds_in_the_queue() {
    let (studio, a, b) = Studio::pair();
    let folder = moved_and_updated(&studio, &a, &b, "wal");
    a.read("wal/db");
    studio.go_offline(&a);
    a.shell(&format!("cp {}/db-wal wal", folder.display()));
    studio.crash_and_restart(&a.name);
    studio.go_online(&a);
    sync(&a, &b);
    assert_eq!(sql(&b.path("wal/db"), CHECK), "ok\nbob");
}

/// What a colleague finds once `step` has been taken, and a later log has come.
fn after_a_later_log(step: &str) -> String {
    let (studio, a, b) = Studio::pair();
    let home = studio.scratch().join("home");
    create(&a.path("p/db"), "wal");
    a.sync();
    a.shell(&format!("cp -a p {home:?}"));
    Connection::open(&home.join("db")).run(&insert("home", 100));
    a.shell(step);
    a.shell(&format!("cp -a {home:?}/db-wal p"));
    sync(&a, &b);
    sql(&b.path("p/db"), CHECK)
}

#[test]
fn w91_a_later_log_that_comes_back_beside_its_unchanged_database_is_applied() {
    assert_eq!(after_a_later_log("true"), "ok\nfirst,home");
}

#[test]
fn known_bug_w106_a_later_log_is_not_applied_to_a_plain_copy_of_its_database() {
    assert_eq!(after_a_later_log("mv p q; mkdir p; cp q/db p/db"), "ok\nfirst");
}

/// What a colleague finds once the database has been through `steps`, and its old log is back.
fn after_an_old_log(steps: &[&str]) -> String {
    let (studio, a, b) = Studio::pair();
    let folder = moved_and_updated(&studio, &a, &b, "wal");
    for step in steps {
        a.shell(&format!("cd wal; cat * > /dev/null 2>&1 || true; {step}"));
        a.sync();
    }
    a.shell(&format!("cp -a {}/db-wal wal", folder.display()));
    sync(&a, &b);
    sql(&b.path("wal/db"), CHECK)
}

#[test]
fn w91_nor_is_a_database_rolled_back_that_has_been_restored() {
    assert_eq!(after_an_old_log(&["rm db", &format!("{RUSHES} restore db")]), "ok\nbob");
}

#[test]
fn w91_or_renamed_away_and_back() {
    assert_eq!(after_an_old_log(&["mv db x", "mv x db"]), "ok\nbob");
    assert_eq!(after_an_old_log(&["echo > x", "mv db x", "echo > db", "mv x db"]), "ok\nbob");
}

#[test]
fn w91_or_copied_within_the_drive() {
    assert_eq!(after_an_old_log(&["cp db x", "rm db", "cp -a x db"]), "ok\nbob");
}

#[test]
fn known_bug_w91_one_that_was_written_byte_by_byte_is_rolled_back() {
    assert_eq!(after_an_old_log(&["cp db x", "dd if=x of=db status=none"]), "ok\nbob,first,logged");
}
