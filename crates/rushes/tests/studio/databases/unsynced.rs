//! Commits that SQLite follows with neither an `fsync` nor an unlock.

use super::connection::{Connection, sql_on_copy};
use super::{BEGIN_LARGE_UPDATE, CHECK, create, insert};
use crate::support::*;

/// A connection that has made two such commits to a new database, which is named after `mode`.
fn after_two_commits(a: &Workstation, mode: &str) -> Connection {
    let database = a.path("p").join(mode);
    create(&database, "delete");
    let mut connection = Connection::open(&database);
    let settings = format!(
        "pragma locking_mode = exclusive; pragma journal_mode = {mode}; pragma synchronous = off"
    );
    assert_eq!(connection.run(&settings), format!("exclusive\n{mode}"));
    for who in ["one", "two"] {
        assert_eq!(connection.run(&insert(who, 1)), "");
    }
    connection
}

#[test]
fn u15_a_commit_that_ends_a_journal_outlasts_a_crash_in_the_next_transaction() {
    let (studio, a, b) = Studio::pair();
    let modes = ["delete", "truncate", "persist"];
    let mut connections = modes.map(|it| after_two_commits(&a, it));
    connections.iter_mut().for_each(|it| assert_eq!(it.run(BEGIN_LARGE_UPDATE), ""));
    studio.crash_and_restart(&a.name);
    drop(connections);
    sync(&a, &b);
    assert_eq!(modes.map(|it| sql_on_copy(&b.path("p").join(it), CHECK)), ["ok\nfirst,one,two"; 3]);
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn u15_a_logged_commit_becomes_a_version_while_its_connection_stays_open() {
    let (_studio, a, b) = Studio::pair();
    let _connection = after_two_commits(&a, "wal");
    wait_until("it is saved", || {
        sync(&a, &b);
        sql_on_copy(&b.path("p/wal"), CHECK) == "ok\nfirst,one,two"
    });
}

#[test]
fn u15_commits_with_no_journal_are_a_conflict_after_a_crash() {
    let (studio, a, b) = Studio::pair();
    let modes = ["memory", "off"];
    let connections = modes.map(|it| after_two_commits(&a, it));
    // Any change that waits for the disk takes the drive's earlier records there too.
    a.write("p/other", "saved");
    studio.crash_and_restart(&a.name);
    drop(connections);
    sync(&a, &b);
    for file in modes.map(|it| format!("p/{it}")) {
        assert_eq!(sql_on_copy(&b.path(&file), CHECK), "ok\nfirst");
        let side = b.json(&["conflicts", &file])[0]["sides"][0]["file"].take();
        assert_eq!(sql_on_copy(side.as_str().unwrap().as_ref(), CHECK), "ok\nfirst,one,two");
    }
}

#[test]
fn u15_the_commit_of_a_connection_that_takes_no_lock_outlasts_a_crash() {
    let (studio, a, b) = Studio::pair();
    create(&a.path("p/db"), "delete");
    let address = format!("file:{}?nolock=1", a.path("p/db").display());
    let mut connection = Connection::open(address.as_ref());
    assert_eq!(connection.run(&format!("pragma synchronous = off; {}", insert("one", 1))), "");
    studio.crash_and_restart(&a.name);
    drop(connection);
    sync(&a, &b);
    assert_eq!(sql_on_copy(&b.path("p/db"), CHECK), "ok\nfirst,one");
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn s17_a_connection_that_closes_saves_no_half_of_anothers_transaction_with_no_journal() {
    let (_studio, a, _) = Studio::pair();
    for mode in ["memory", "off"] {
        let (file, settings) = (format!("p/{mode}"), format!("pragma journal_mode = {mode}"));
        create(&a.path(&file), "delete");
        let [mut idle, mut busy] = [(); 2].map(|()| Connection::open(&a.path(&file)));
        assert_eq!(idle.run(&format!("{settings}; {}", insert("one", 1))), mode);
        assert_eq!(busy.run(&format!("{settings}; {BEGIN_LARGE_UPDATE}")), mode);
        idle.close();
        assert_eq!(busy.run("update t set who = 'whole'; commit"), "");
        a.sync();
        let check = |it: &Value| sql_on_copy(it["file"].as_str().unwrap().as_ref(), CHECK);
        let saved = Vec::from_iter(a.history(&file).iter().map(check));
        assert_eq!(saved[saved.len() - 2..], ["ok\nfirst,one", "ok\nwhole"]);
    }
}

#[test]
fn u15_logged_commits_outlast_a_crash_even_just_after_the_log_has_started_again() {
    let (studio, a, b) = Studio::pair();
    let mut connection = after_two_commits(&a, "wal");
    connection.run(&format!("pragma wal_checkpoint; {}", insert("three", 1)));
    studio.crash_and_restart(&a.name);
    drop(connection);
    sync(&a, &b);
    assert_eq!(sql_on_copy(&b.path("p/wal"), CHECK), "ok\nfirst,one,two,three");
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn w113_nor_does_another_programs_sync() {
    let (_studio, a, _) = Studio::pair();
    create(&a.path("p/db"), "delete");
    let mut busy = Connection::open(&a.path("p/db"));
    assert_eq!(busy.run(&format!("pragma journal_mode = off; {BEGIN_LARGE_UPDATE}")), "off");
    assert_eq!(errno(std::fs::File::open(a.path("p/db")).unwrap().sync_all()), libc::EBUSY);
    a.sync();
    let last = a.history("p/db").pop().unwrap();
    assert_eq!(sql_on_copy(last["file"].as_str().unwrap().as_ref(), CHECK), "ok\nfirst");
}

#[test]
fn u15_a_desks_clean_stop_saves_logged_commits() {
    let (studio, a, b) = Studio::pair();
    let connection = after_two_commits(&a, "wal");
    studio.stop(&[&a.name]).unwrap();
    drop(connection);
    studio.start(&[&a.name]).unwrap();
    sync(&a, &b);
    assert_eq!(sql_on_copy(&b.path("p/wal"), CHECK), "ok\nfirst,one,two");
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn u15_logged_commits_are_a_side_if_a_colleagues_version_has_taken_the_databases_place() {
    let (studio, a, b) = Studio::pair();
    let mut connection = after_two_commits(&a, "wal");
    wait_until("both are saved", || {
        sync(&a, &b);
        sql_on_copy(&b.path("p/wal"), CHECK) == "ok\nfirst,one,two"
    });
    b.shell("cat p/wal > /dev/null; printf other > p/new; mv p/new p/wal");
    sync(&b, &a);
    assert_eq!(connection.run(&insert("three", 1)), "");
    studio.crash_and_restart(&a.name);
    drop(connection);
    sync(&a, &b);
    assert_eq!(b.text("p/wal"), "other");
    let side = b.json(&["conflicts", "p/wal"])[0]["sides"][0]["file"].take();
    let side = side.as_str().expect("the last commit is nowhere");
    assert_eq!(sql_on_copy(side.as_ref(), CHECK), "ok\nfirst,one,two,three");
}
