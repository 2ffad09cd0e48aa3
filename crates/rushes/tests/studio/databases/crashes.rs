//! What a connection is told, and what it can harm, when its mount dies or cannot read.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::process::Command;

use super::connection::{Connection, sql, sql_on_copy};
use super::{BEGIN_LARGE_UPDATE, CHECK, create, insert};
use crate::support::*;

fn alone_with_database() -> (Studio, Workstation) {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    create(&a.path("p/db"), "truncate");
    (studio, a)
}

/// A shell whose `sqlite3` stops where `pause.c` is told to.
fn pausing(studio: &Studio) -> Command {
    let [source, library] = ["pause.c", "pause.so"].map(|it| studio.scratch().join(it));
    fs::write(&source, include_str!("pause.c")).unwrap();
    succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]));
    let mut shell = Command::new("sh");
    shell.env("LD_PRELOAD", library);
    shell
}

fn wait_for_pause(connection: &Connection) {
    let state = || fs::read_to_string(format!("/proc/{}/status", connection.pid())).unwrap();
    wait_until("it pauses", || state().contains("T (stopped)"));
}

/// Where a commit over two databases is cut, as the name that it is about to remove, and its outcome.
const CUTS: [(&str, &str); 3] =
    [("one-mj", "ok\nfirst"), ("two-journal", "ok\nnew"), ("one-journal", "ok\nnew")];

/// Cuts such a commit at each of those. The main database is in `main`, and is opened with `style`.
fn assert_joint_commits_are_whole(studio: &Studio, main: &Path, style: &str, crashes: bool) {
    let a = studio.workstation("soho-1");
    for (number, (name, rows)) in CUTS.into_iter().enumerate() {
        let files = [main.join(format!("{number}/one")), a.path(format!("p/{number}/two"))];
        files.iter().for_each(|it| create(it, "delete"));
        let [one, two] = files.each_ref().map(|it| format!("file:{}?{style}", it.display()));
        let mut shell = pausing(studio);
        shell.env("PAUSE_AT", name);
        let mut connection = Connection::start(shell, "-batch", one.as_ref());
        connection.send(&format!(
            "attach '{two}' as two; begin; update t set who = 'new'; update two.t set who = 'new'; commit"
        ));
        wait_for_pause(&connection);
        if crashes {
            studio.crash_and_restart(&a.name);
        }
        drop(connection);
        a.wait_for_status("open_files", 0);
        assert_eq!(files.map(|it| sql(&it, CHECK)), [rows; 2], "it is in one database only");
    }
}

#[test]
fn w37_a_commit_over_attached_databases_that_is_killed_is_in_all_or_none() {
    let (studio, a) = alone_with_database();
    assert_joint_commits_are_whole(&studio, &a.path("p"), "", false);
}

#[test]
fn w37_a_commit_over_attached_databases_is_in_all_or_none_after_a_crash() {
    let (studio, a) = alone_with_database();
    assert_joint_commits_are_whole(&studio, &a.path("p"), "", true);
}

#[test]
fn w37_so_is_that_of_a_connection_that_takes_no_lock() {
    for crashes in [false, true] {
        let (studio, a) = alone_with_database();
        assert_joint_commits_are_whole(&studio, &a.path("p"), "nolock=1", crashes);
    }
}

#[test]
fn w37_so_is_one_that_is_killed_with_its_main_database_on_another_disk() {
    for style in ["", "nolock=1"] {
        let (studio, _a) = alone_with_database();
        assert_joint_commits_are_whole(&studio, &studio.scratch().join("main"), style, false);
    }
}

#[test]
fn w37_so_is_one_that_never_syncs_its_database_on_the_drive() {
    let (studio, a) = alone_with_database();
    let files = [studio.scratch().join("one"), a.path("p/two"), studio.scratch().join("three")];
    files.iter().for_each(|it| create(it, "delete"));
    let mut shell = pausing(&studio);
    shell.env("PAUSE_AT", "one-journal");
    let mut connection = Connection::start(shell, "-batch", &files[0]);
    let updates = ["main", "two", "three"].map(|it| format!("update {it}.t set who = 'new';"));
    connection.send(&format!(
        "attach '{}' as two; attach '{}' as three; pragma two.synchronous = off; begin; {} commit",
        files[1].display(),
        files[2].display(),
        updates.concat()
    ));
    wait_for_pause(&connection);
    drop(connection);
    a.wait_for_status("open_files", 0);
    assert_eq!(files.map(|it| sql(&it, CHECK)), ["ok\nnew"; 3]);
}

#[test]
fn w37_so_is_one_whose_mount_crashes_with_its_main_database_on_another_disk() {
    for style in ["", "nolock=1"] {
        let (studio, _a) = alone_with_database();
        assert_joint_commits_are_whole(&studio, &studio.scratch().join("main"), style, true);
    }
}

/// Kills both the mount and such a commit at `cut`, and runs `meanwhile` on the main database before
/// the mount is back. Returns the rows of both, and the rows and the kind of what the drive's has last
/// in its history.
fn use_main_database_during_a_crash(cut: &str, meanwhile: &str) -> [String; 4] {
    let (studio, a) = alone_with_database();
    let files = [studio.scratch().join("one"), a.path("p/two")];
    files.iter().for_each(|it| create(it, "delete"));
    let mut shell = pausing(&studio);
    shell.env("PAUSE_AT", cut);
    let mut connection = Connection::start(shell, "-batch", &files[0]);
    connection.send(&format!(
        "attach '{}' as two; begin; update t set who = 'new'; update two.t set who = 'new'; commit",
        files[1].display()
    ));
    wait_for_pause(&connection);
    studio.kill(&[&a.name]).unwrap();
    drop(connection);
    sql(&files[0], meanwhile);
    studio.start(&[&a.name]).unwrap();
    a.sync();
    let (last, copy) = (a.history("p/two").pop().unwrap(), studio.scratch().join("copy"));
    fs::write(&copy, fs::read(last["file"].as_str().unwrap()).unwrap()).unwrap();
    let [main, attached, kept] = [&files[0], &files[1], &copy].map(|it| sql(it, CHECK));
    [main, attached, kept, last["kind"].as_str().unwrap().into()]
}

#[test]
fn w37_nor_is_it_taken_for_committed_once_it_has_been_undone_there() {
    for (meanwhile, kind) in [(CHECK, "unfinished"), ("create table other(x)", "side")] {
        let found = use_main_database_during_a_crash("one-mj", meanwhile);
        assert_eq!(found, ["ok\nfirst", "ok\nfirst", "ok\nnew", kind], "{meanwhile}");
    }
    assert_eq!(use_main_database_during_a_crash("one-journal", CHECK)[..3], ["ok\nnew"; 3]);
}

#[test]
fn w37_a_commit_that_cannot_be_proved_after_a_crash_is_a_conflict() {
    let found = use_main_database_during_a_crash("one-journal", "create table other(x)");
    assert_eq!(found, ["ok\nnew", "ok\nfirst", "ok\nnew", "side"]);
}

/// Kills the mount and a commit whose main database is on the drive, and opens the other database
/// before or after the mount is back. Returns the rows of that, of the drive's and of its side.
fn crash_with_the_main_database_on_the_drive(is_opened_meanwhile: bool) -> [String; 3] {
    let (studio, a) = alone_with_database();
    let files = [a.path("p/one"), studio.scratch().join("two")];
    files.iter().for_each(|it| create(it, "delete"));
    let commit = |who| {
        let updates = format!("update t set who = '{who}'; update two.t set who = '{who}'");
        format!("attach '{}' as two; begin; {updates}; commit", files[1].display())
    };
    assert_eq!(sql(&files[0], &commit("whole")), "");
    let mut shell = pausing(&studio);
    shell.env("PAUSE_AT", "one-mj");
    let mut connection = Connection::start(shell, "-batch", &files[0]);
    connection.send(&commit("new"));
    wait_for_pause(&connection);
    studio.kill(&[&a.name]).unwrap();
    drop(connection);
    is_opened_meanwhile.then(|| sql(&files[1], CHECK));
    studio.start(&[&a.name]).unwrap();
    a.sync();
    let side = a.conflicts()[0]["sides"][0]["file"].take();
    let side = sql_on_copy(side.as_str().unwrap().as_ref(), CHECK);
    [sql(&files[1], CHECK), sql(&files[0], CHECK), side]
}

/// The mount has had the same calls in both, and only the other disk knows how it ended.
#[test]
fn limit_w37_a_commit_on_another_disk_looks_like_its_undoing_and_both_are_conflicts() {
    let found = [true, false].map(crash_with_the_main_database_on_the_drive);
    assert_eq!(found, ["ok\nnew", "ok\nwhole"].map(|other| [other, "ok\nwhole", "ok\nnew"]));
}

#[test]
fn w29_a_connection_whose_mount_dies_as_it_looks_for_a_journal_reads_nothing_half_written() {
    let answer = read_as_the_mount_dies(0);
    assert!(answer.contains("disk I/O error"), "{answer}");
}

#[test]
fn w29_nor_does_one_that_has_mapped_its_database() {
    let answer = read_as_the_mount_dies(10 * MIB);
    assert!(!answer.contains("half"), "it read a killed transaction's rows");
}

fn read_as_the_mount_dies(mmap_size: u64) -> String {
    let (studio, a) = alone_with_database();
    let (mut shell, pause) = (pausing(&studio), studio.scratch().join("pause"));
    shell.env("PAUSE", &pause);
    // By now the drive knows `sqlite3` for a program of small reads.
    assert_eq!(sql(&a.path("p/db"), CHECK), "ok\nfirst");
    let mut reader = Connection::start(shell, "-batch", &a.path("p/db"));
    reader.run(&format!("pragma mmap_size = {mmap_size}"));
    assert_eq!(reader.run("pragma cache_size = 10; select count(*) from t"), "400");
    let mut killed = Connection::open(&a.path("p/db"));
    assert_eq!(killed.run(BEGIN_LARGE_UPDATE), "");
    drop(killed);
    // As other connections would, this fills the kernel's cache as far as the drive lets it.
    let [_, open] = [(); 2].map(|()| {
        let mut open = fs::File::options().read(true).write(true).open(a.path("p/db")).unwrap();
        while open.read(&mut [0; 512]).unwrap() > 0 {}
        open
    });
    let length = open.metadata().unwrap().len() as usize;
    let mapping = (mmap_size > 0).then(|| Mapping::new(&open, length));
    std::hint::black_box(mapping.as_ref().map(|it| it.bytes().to_vec()));
    open.metadata().unwrap();

    fs::write(&pause, "").unwrap();
    reader.send("select group_concat(distinct who) from t");
    wait_for_pause(&reader);
    studio.kill(&[&a.name]).unwrap();
    succeed(Command::new("sh").args(["-c", &format!("kill -CONT {}", reader.pid())]));
    let answer = reader.answer();
    drop(mapping);
    studio.start(&[&a.name]).unwrap();
    assert_eq!(sql(&a.path("p/db"), CHECK), "ok\nfirst");
    answer
}

#[test]
fn w29_a_connection_from_before_a_restart_cannot_write_over_a_later_ones_journal() {
    let (studio, a) = alone_with_database();
    let mut stranded = Connection::open(&a.path("p/db"));
    let begin = "pragma journal_mode = truncate; begin immediate; select count(*) from t";
    assert_eq!(stranded.run(begin), "truncate\n400");
    studio.crash_and_restart(&a.name);
    assert_eq!(sql(&a.path("p/db"), &insert("later", 1)), "");
    let mut later = Connection::open(&a.path("p/db"));
    assert_eq!(later.run(BEGIN_LARGE_UPDATE), "");
    assert_ne!(stranded.run("update t set who = 'stranded' where rowid = 1; commit"), "");
    stranded.close();
    drop(later);
    assert_eq!(sql(&a.path("p/db"), CHECK), "ok\nfirst,later");
}

#[test]
fn w29_a_database_that_cannot_be_read_offline_is_not_called_malformed() {
    let (studio, a, b) = Studio::pair();
    create(&a.path("p/db"), "delete");
    assert_eq!(sql(&a.path("p/db"), &insert("large", 60_000)), "");
    sync(&a, &b);
    b.shell("head -c 100 p/db > /dev/null");
    studio.go_offline(&b);
    let answer = Connection::open(&b.path("p/db")).run("select count(*) from t");
    assert!(answer.contains("disk I/O error"), "{answer}");
}

#[test]
fn z103_unsynced_commits_outlast_a_crash_just_after_the_last_connection_has_removed_the_log() {
    let (studio, a) = alone_with_database();
    assert_eq!(sql(&a.path("p/db"), "pragma journal_mode = wal"), "wal");
    let mut shell = pausing(&studio);
    shell.env("PAUSE_AFTER", "db-wal");
    let mut connection = Connection::start(shell, "-batch", &a.path("p/db"));
    assert_eq!(connection.run(&format!("pragma synchronous = off; {}", insert("one", 1))), "");
    connection.send(".open :memory:\n");
    wait_for_pause(&connection);
    studio.crash_and_restart(&a.name);
    drop(connection);
    a.sync();
    assert_eq!(sql_on_copy(&a.path("p/db"), CHECK), "ok\nfirst,one");
}
