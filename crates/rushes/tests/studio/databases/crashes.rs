//! What a connection is told, and what it can harm, when its mount dies or cannot read.

use std::fs;
use std::io::Read;
use std::process::Command;

use super::connection::{Connection, sql};
use super::{BEGIN_LARGE_UPDATE, CHECK, create, insert};
use crate::support::*;

fn alone_with_database() -> (Studio, Workstation) {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    create(&a.path("p/db"), "truncate");
    (studio, a)
}

#[test]
fn w29_a_connection_whose_mount_dies_as_it_looks_for_a_journal_reads_nothing_half_written() {
    let (studio, a) = alone_with_database();
    let [source, library, pause] =
        ["pause.c", "pause.so", "pause"].map(|it| studio.scratch().join(it));
    fs::write(&source, include_str!("pause.c")).unwrap();
    succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]));
    let mut shell = Command::new("sh");
    shell.env("LD_PRELOAD", library).env("PAUSE", &pause);
    // By now the drive knows `sqlite3` for a program of small reads.
    assert_eq!(sql(&a.path("p/db"), CHECK), "ok\nfirst");
    let mut reader = Connection::start(shell, "-batch", &a.path("p/db"));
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
    open.metadata().unwrap();

    fs::write(&pause, "").unwrap();
    reader.send("select group_concat(distinct who) from t");
    let state = || fs::read_to_string(format!("/proc/{}/status", reader.pid())).unwrap();
    wait_until("it has its lock", || state().contains("T (stopped)"));
    studio.kill(&[&a.name]).unwrap();
    succeed(Command::new("sh").args(["-c", &format!("kill -CONT {}", reader.pid())]));
    let answer = reader.answer();
    assert!(answer.contains("disk I/O error"), "{answer}");
    studio.start(&[&a.name]).unwrap();
    assert_eq!(sql(&a.path("p/db"), CHECK), "ok\nfirst");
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
