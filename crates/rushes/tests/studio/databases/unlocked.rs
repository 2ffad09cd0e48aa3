//! Journals that no lock tells the drive of.

use std::path::PathBuf;

use super::connection::{Connection, sql, sql_on_copy};
use super::{BEGIN_LARGE_UPDATE, CHECK, create, insert};
use crate::old_kernels::on_an_old_kernel;
use crate::support::*;

fn address(on: &Workstation, file: &str, style: &str) -> PathBuf {
    format!("file:{}?{style}", on.path(file).display()).into()
}

#[test]
fn w9_the_journal_of_a_connection_that_takes_no_lock_spares_a_colleagues_commit() {
    let (studio, a, b) = Studio::pair();
    create(&a.path("p/db"), "delete");
    converge(&a, &b);
    studio.go_offline(&a);
    let mut ann = Connection::open(&address(&a, "p/db", "nolock=1"));
    assert_eq!(ann.run(BEGIN_LARGE_UPDATE), "");
    studio.kill(&[&a.name]).unwrap();
    drop(ann);
    assert_eq!(sql(&b.path("p/db"), "update t set who = 'bob'"), "");
    b.sync();
    studio.start(&[&a.name]).unwrap();
    studio.go_online(&a);
    converge(&a, &b);
    assert_eq!(sql(&b.path("p/db"), CHECK), "ok\nbob", "the old journal was replayed");
}

#[test]
fn w9_its_commits_are_whole_versions_in_every_mode_and_its_journals_stay_here() {
    let (studio, a, b) = Studio::pair();
    for (style, crashes) in [("nolock=1", false), ("vfs=unix-none", true)] {
        for mode in ["delete", "truncate", "persist", "wal"] {
            let (folder, file) = (format!("p/{mode}-{crashes}"), format!("p/{mode}-{crashes}/db"));
            create(&a.path(&file), "delete");
            let mut ann = Connection::open(&address(&a, &file, style));
            // `nolock=1` allows no log.
            let mode = if crashes || mode != "wal" { mode } else { "delete" };
            let settings = format!("pragma locking_mode = exclusive; pragma journal_mode = {mode}");
            assert_eq!(ann.run(&settings), format!("exclusive\n{mode}"));
            for who in ["one", "two"] {
                assert_eq!(ann.run(&insert(who, 1)), "");
            }
            assert_eq!(ann.run(BEGIN_LARGE_UPDATE), "");
            if crashes {
                studio.crash_and_restart(&a.name);
            }
            drop(ann);
            a.wait_for_status("open_files", 0);
            sync(&a, &b);
            assert_eq!(names_in(b.path(&folder)), ["db"], "{file}");
            assert_eq!(sql_on_copy(&b.path(&file), CHECK), "ok\nfirst,one,two", "{file}");
        }
    }
    assert_no_conflicts(&[&a, &b]);
}

/// A copy queues a journal as an ordinary file, as 87b3e4c queued every journal.
#[test]
fn w9_a_journal_that_a_start_finds_in_the_queue_is_folded_into_its_database() {
    let (studio, a, b) = Studio::pair();
    let logged = insert("logged", 100);
    // The mode, the work that is killed, and the files that it had saved.
    let cases = [
        ("crashed", "delete", BEGIN_LARGE_UPDATE, "db-journal"),
        ("killed", "delete", BEGIN_LARGE_UPDATE, "db db-journal"),
        ("logged", "wal", &logged[..], "db-wal"),
    ];
    for (name, mode, work, _) in cases {
        let folder = studio.scratch().join(name);
        create(&folder.join("db"), mode);
        a.shell(&format!("mkdir -p p; cp -r {} p", folder.display()));
        Connection::open(&folder.join("db")).run(work);
    }
    converge(&a, &b);
    a.shell("cat p/*/db > /dev/null");
    studio.go_offline(&a);
    for (name, _, _, saved) in cases {
        let from = studio.scratch().join(name);
        a.shell(&format!("cd {}; cp {saved} {}", from.display(), a.path("p").join(name).display()));
        assert_eq!(sql(&b.path(format!("p/{name}/db")), "update t set who = 'bob'"), "");
    }
    b.sync();
    studio.crash_and_restart(&a.name);
    studio.go_online(&a);
    converge(&a, &b);
    for (name, side) in
        [("crashed", None), ("killed", Some("ok\nfirst")), ("logged", Some("ok\nfirst,logged"))]
    {
        assert_eq!(sql(&b.path(format!("p/{name}/db")), CHECK), "ok\nbob", "{name}");
        let conflicts = b.json(&["conflicts", &format!("p/{name}")]);
        // A database that was copied in is a side too, ahead of that with its journal.
        let sides = conflicts[0]["sides"].as_array().cloned().unwrap_or_default();
        assert_eq!(sides.len(), usize::from(side.is_some()) + usize::from(name == "killed"));
        let found = sides
            .last()
            .and_then(|it| it["file"].as_str())
            .map(|it| sql_on_copy(it.as_ref(), CHECK));
        assert_eq!(found.as_deref(), side, "{name}");
    }
}

/// What a colleague has of a database whose connection is killed in mid-transaction.
fn names_after_a_kill_on_an_old_kernel(is_new: bool) -> Vec<String> {
    let (_program, _studio, a, b) = on_an_old_kernel();
    create(&a.path("p/old/db"), "delete");
    let folder = if is_new { "p" } else { "p/old" };
    let mut ann = Connection::open(&address(&a, &format!("{folder}/db"), "nolock=1"));
    let work = if is_new { "begin; create table t(who)" } else { BEGIN_LARGE_UPDATE };
    assert_eq!(ann.run(work), "");
    drop(ann);
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    if !is_new {
        assert_eq!(sql_on_copy(&b.path("p/old/db"), CHECK), "ok\nfirst");
    }
    Vec::from_iter(names_in(b.path(folder)).into_iter().filter(|it| it != "old"))
}

#[test]
fn w38_a_connection_that_takes_no_lock_keeps_its_journal_here_before_linux_6_6() {
    assert_eq!(names_after_a_kill_on_an_old_kernel(false), ["db"]);
}

#[test]
fn w38_so_does_the_one_that_creates_its_database() {
    assert_eq!(names_after_a_kill_on_an_old_kernel(true), ["db"], "its journal was sent");
}
