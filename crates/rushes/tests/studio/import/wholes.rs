//! An import brings a render, a database or a branch whole, or fails.

use super::catching_up::problems;
use super::*;

#[test]
fn y18_a_marker_stands_only_beside_one_whole_render() {
    let (studio, a, b) = imported("echo 1 | tee f.1 f.2 f.3; : > DONE");
    let is_marked = || {
        b.sync();
        b.path("p/DONE").exists()
    };
    make(&studio.scratch(), "mv DONE f.3 ..; echo 22 | tee f.1 f.2; chmod 600 f.2; : > DONE");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "DONE f.2");
    assert!(!is_marked());
    make(&studio.scratch(), "chmod 644 f.2");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "DONE");
    assert!(!is_marked());
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &["--confirm-deletions"])), "");
    assert!(is_marked());
    assert_eq!(contents(&b), "f.1:22 f.2:22\n");
}

#[test]
fn y18_a_packed_branch_and_an_open_database_fail_the_import_until_they_can_come_whole() {
    let commit =
        "git -c user.name=ann -c user.email=ann@example.com -C ../work commit -q --allow-empty -m";
    let push = "git -C ../work push -q $PWD/tools.git main";
    let logged = |row| {
        let steps = format!("'pragma wal_checkpoint(truncate)' 'insert into t values({row})'");
        format!("sqlite3 db '.dbconfig no_ckpt_on_close on' {steps}; rm -f db-shm")
    };
    let (studio, a, b) = imported(&format!(
        "git init -q --template= --bare -b main tools.git; git init -q -b main ../work
         {commit} first; {push}
         sqlite3 db 'pragma journal_mode = wal' 'create table t(n)'; {}",
        logged(1)
    ));
    make(
        &studio.scratch(),
        &format!("{commit} second; {push}; git -C tools.git pack-refs --all; {}", logged(2)),
    );
    for _ in 0..2 {
        assert_eq!(
            problems(&studio, &catch_up(&studio, &a, &[])),
            "db db-wal tools.git/refs/heads/main"
        );
    }
    make(&studio.scratch(), "sqlite3 db 'select * from t'");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &["--confirm-deletions"])), "");
    b.sync();
    assert_eq!(b.shell("git -C p/tools.git log -1 --format=%s main"), "second\n");
    assert_eq!(b.shell("sqlite3 p/db 'select sum(n) from t'"), "3\n");
}

#[test]
fn z80_z84_a_database_is_never_parted_from_the_journal_that_it_came_with() {
    let (studio, a, b) = imported(
        "sqlite3 db '.dbconfig no_ckpt_on_close on' 'pragma journal_mode = wal' 'create table t(n)'
         rm -f db-shm",
    );
    let log = b.read("p/db-wal");
    make(&studio.scratch(), "sqlite3 db 'insert into t values(1)'");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &["--overwrite"])), "db");
    make(&studio.scratch(), ": > db-wal");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "db db-wal");
    b.sync();
    assert!(b.read("p/db-wal") == log);
}

#[test]
fn z141_a_new_database_does_not_come_beside_the_journal_of_an_old_one() {
    let (studio, a, b) = imported(
        "sqlite3 db '.dbconfig no_ckpt_on_close on' 'pragma journal_mode = wal' 'create table t(n)'
         sqlite3 other 'create table other(n)'; rm -f db-shm",
    );
    make(&studio.scratch(), "sqlite3 db 'insert into t values(1)'; mv db old");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "");
    for step in ["sqlite3 db 'create table new(n)'", "mv db ..; mv other db"] {
        make(&studio.scratch(), step);
        assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "db");
        assert!(!a.path("p/db").exists());
    }
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &["--confirm-deletions"])), "");
    b.sync();
    assert_eq!(b.shell("sqlite3 p/db .tables"), "other\n");
}

#[test]
fn z140_z151_a_branch_database_or_marker_that_changes_during_an_import_waits_for_the_next() {
    let (studio, a, b) =
        imported("git init -q --template= --bare -b main tools.git; echo 1 > first");
    make(&studio.scratch(), "mv first moved");
    studio.stop(&["store-1"]).unwrap();
    let summary = std::thread::scope(|scope| {
        let import = scope.spawn(|| catch_up(&studio, &a, &[]));
        // It has surveyed the source, and now waits for the store.
        wait_until("the move is made", || a.path("p/moved").exists());
        make(
            &studio.scratch(),
            "git init -q -b main ../work; echo 2 > late; : > DONE
             sqlite3 db '.dbconfig no_ckpt_on_close on' 'pragma journal_mode = wal' 'create table t(n)'; rm -f db-shm
             git -c user.name=ann -c user.email=ann@example.com -C ../work commit -q --allow-empty -m 1
             git -C ../work push -q $PWD/tools.git main",
        );
        studio.start(&["store-1"]).unwrap();
        import.join().unwrap()
    });
    assert_eq!(problems(&studio, &summary), "DONE db db-wal tools.git/refs/heads/main");
    assert!(a.path("p/late").exists());
    make(&studio.scratch(), "sqlite3 db .tables");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "");

    make(&studio.scratch(), "git -C tools.git pack-refs --all");
    let kept = catch_up(&studio, &a, &["--keep-deleted"]);
    assert_eq!(problems(&studio, &kept), "tools.git/refs/heads/main");
    b.sync();
    assert_eq!(b.shell("git -C p/tools.git log --format=%s main"), "1\n");
}

#[test]
fn z144_the_next_delivery_brings_its_marker_and_the_files_that_it_repeats() {
    let (studio, a, b) = imported("echo 1 | tee first look; : > DONE");
    b.shell("mkdir filed; mv p/* filed");
    b.sync();
    make(&studio.scratch(), "mv * ..; echo 1 | tee second look; : > DONE");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &["--keep-deleted"])), "");
    b.sync();
    assert_eq!(names_in(b.path("p")), ["DONE", "look", "second"]);
}

#[test]
fn z145_a_hash_list_that_has_gone_is_trashed_only_for_other_bytes_and_is_named() {
    let (studio, a, _) = imported("echo 1 | tee notes day.mhl");
    make(&studio.scratch(), "rm day.mhl; touch -d yesterday notes");
    assert_eq!(catch_up(&studio, &a, &[])["trashed"], 0);
    assert!(a.path("p/day.mhl").exists());
    make(&studio.scratch(), "echo 2 > notes");
    let summary = catch_up(&studio, &a, &[]);
    assert_eq!(summary["trashed_markers"], json!([studio.scratch().join("day.mhl")]));
}

#[test]
fn z147_a_marker_waits_while_a_frame_is_deleted_or_in_conflict() {
    let (studio, a, b) = imported("mkdir cleared painted; echo 1 | tee cleared/1 painted/1");
    b.shell("cat p/*/1; rm -r p/cleared; echo paint >> p/painted/1");
    b.sync();
    make(&studio.scratch(), "echo 22 | tee cleared/2 painted/1; touch cleared/DONE painted/DONE");
    for _ in 0..2 {
        let summary = catch_up(&studio, &a, &[]);
        assert_eq!(problems(&studio, &summary), "cleared/DONE painted/1 painted/DONE");
    }
}

#[test]
fn z149_a_database_with_its_journal_overwrites_none() {
    let (studio, a, b) = imported("sqlite3 db 'pragma journal_mode = wal' 'create table t(n)'");
    make(
        &studio.scratch(),
        "sqlite3 db 'insert into t values(1)'
         sqlite3 db '.dbconfig no_ckpt_on_close on' 'insert into t values(2)'; rm -f db-shm",
    );
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &["--overwrite"])), "db db-wal");
    b.sync();
    assert_eq!(b.shell("sqlite3 p/db 'select count(*) from t'"), "0\n");
}
