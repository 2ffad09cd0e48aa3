//! SQLite databases: every version is whole, and no journal is ever apart from its database.

mod connection;
mod crashes;
mod foreign;
mod seeded;
mod unlocked;
mod unsynced;

use std::fs;
use std::path::Path;

use self::connection::{Connection, sql, sql_on_copy};
use crate::support::*;

const CHECK: &str = "pragma integrity_check; select group_concat(distinct who) from t";
/// With so small a cache, the database is written long before the commit.
const BEGIN_LARGE_UPDATE: &str = "pragma cache_size = 10; begin; update t set who = 'half'";

fn insert(who: &str, rows: usize) -> String {
    format!("insert into t select '{who}', randomblob(500) from generate_series(1, {rows})")
}

fn create(database: &Path, mode: &str) {
    fs::create_dir_all(database.parent().unwrap()).unwrap();
    let rows = insert("first", 400);
    let script = format!("pragma journal_mode = {mode}; create table t(who, padding); {rows}");
    assert_eq!(sql(database, &script), mode);
}

#[test]
fn s17_a_crashed_machines_journal_is_never_replayed_over_a_colleagues_commit() {
    let (studio, a, b) = Studio::pair();
    create(&a.path("p/db"), "delete");
    sync(&a, &b);
    let mut ann = Connection::open(&a.path("p/db"));
    assert_eq!(ann.run(BEGIN_LARGE_UPDATE), "");
    studio.kill(&[&a.name]).unwrap();
    drop(ann);
    wait_until("the lock lapses", || sql(&b.path("p/db"), "update t set who = 'bob'").is_empty());
    studio.start(&[&a.name]).unwrap();
    converge(&b, &a);
    converge(&a, &b);
    for workstation in [&a, &b] {
        assert_eq!(names_in(workstation.path("p")), ["db"]);
        assert_eq!(sql(&workstation.path("p/db"), CHECK), "ok\nbob");
    }
}

#[test]
fn s17_a_killed_programs_transaction_is_in_no_version_and_spoils_no_later_one() {
    let (_studio, a, b) = Studio::pair();
    for mode in ["delete", "truncate", "persist"] {
        let file = format!("p/{mode}");
        create(&a.path(&file), mode);
        let [mut idle, mut killed] = [(); 2].map(|()| Connection::open(&a.path(&file)));
        assert_eq!(idle.run(CHECK), "ok\nfirst");
        killed.run(&format!("pragma journal_mode = {mode}; {BEGIN_LARGE_UPDATE}"));
        drop(killed);
        sync(&a, &b);
        assert_eq!(sql_on_copy(&b.path(&file), CHECK), "ok\nfirst", "{mode}");
        assert_eq!(sql(&b.path(&file), "update t set who = 'bob'"), "");
        sync(&b, &a);
        assert_eq!(sql(&a.path(&file), CHECK), "ok\nbob", "{mode}");
    }
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn s17_a_second_workstation_is_locked_out_of_a_logged_database_and_can_still_copy_it_whole() {
    let (_studio, a, b) = Studio::pair();
    create(&a.path("p/db"), "wal");
    let mut ann = Connection::open(&a.path("p/db"));
    assert_eq!(ann.run(&insert("ann", 1)), "");
    sync(&a, &b);
    let refusal = Connection::open(&b.path("p/db")).run(&insert("bob", 1));
    assert!(refusal.contains("database is locked"), "{refusal}");
    assert_eq!(sql_on_copy(&b.path("p/db"), CHECK), "ok\nfirst,ann");

    assert_eq!(ann.run(&format!("pragma synchronous = off; {}", insert("unsynced", 1))), "");
    wait_until("it is saved", || sql_on_copy(&b.path("p/db"), CHECK).ends_with("unsynced"));
    assert_eq!(ann.run(&insert("last", 1)), "");
    drop(ann);
    sync(&a, &b);
    assert_eq!(sql(&b.path("p/db"), CHECK), "ok\nfirst,ann,unsynced,last");
}

#[test]
fn s17_logged_commits_made_offline_conflict_as_whole_databases() {
    let (studio, a, b) = Studio::pair();
    create(&a.path("p/db"), "wal");
    sync(&a, &b);
    assert_eq!(sql(&a.path("p/db"), CHECK), "ok\nfirst");
    converge(&a, &b);
    studio.go_offline(&a);
    let mut ann = Connection::open(&a.path("p/db"));
    assert_eq!(ann.run(&insert("ann", 1)), "");
    assert_eq!(sql(&b.path("p/db"), &insert("bob", 1)), "");
    b.sync();
    studio.kill(&[&a.name]).unwrap();
    drop(ann);
    studio.start(&[&a.name]).unwrap();
    studio.go_online(&a);
    converge(&a, &b);
    assert_eq!(sql_on_copy(&a.path("p/db"), CHECK), "ok\nfirst,bob");
    let side = b.conflicts()[0]["sides"][0]["file"].take();
    assert_eq!(sql_on_copy(side.as_str().unwrap().as_ref(), CHECK), "ok\nfirst,ann");
}

#[test]
fn s17_a_read_only_connection_follows_commits_and_checkpoints() {
    let (_studio, a, _b) = Studio::pair();
    create(&a.path("p/db"), "wal");
    let mut viewer = Connection::open_with("-readonly", &a.path("p/db"));
    let count = "pragma integrity_check; select count(*) from t";
    assert_eq!(viewer.run(count), "ok\n400");
    for rows in [500, 600, 700] {
        let mut writer = Connection::open(&a.path("p/db"));
        writer.run(&insert("ann", 100));
        assert_eq!(viewer.run(count), format!("ok\n{rows}"));
        assert_eq!(writer.run("pragma wal_checkpoint(truncate)"), "0|0|0");
        assert_eq!(viewer.run(count), format!("ok\n{rows}"));
        writer.close();
        assert_eq!(viewer.run(count), format!("ok\n{rows}"));
    }
}

#[test]
fn s17_a_journal_that_is_copied_in_with_its_database_is_used_once() {
    let (studio, a, b) = Studio::pair();
    let logged = insert("logged", 100);
    for (mode, work, found) in
        [("wal", &logged[..], "first,logged"), ("delete", BEGIN_LARGE_UPDATE, "first")]
    {
        let (folder, file) = (studio.scratch().join(mode), format!("{mode}/db"));
        create(&folder.join("db"), mode);
        Connection::open(&folder.join("db")).run(work);
        a.shell(&format!("cp -r {} .; rm -f {file}-shm", folder.display()));
        sync(&a, &b);
        let mut bob = Connection::open(&b.path(&file));
        assert_eq!(bob.run(CHECK), format!("ok\n{found}"));
        assert_eq!(bob.run("update t set who = 'bob'"), "");
        drop(bob);
        sync(&b, &a);
        assert_eq!(names_in(a.path(mode)), ["db"]);
        assert_eq!(sql(&a.path(&file), CHECK), "ok\nbob");
    }
}

#[test]
fn s17_a_connection_that_holds_no_lock_of_its_own_loses_no_commit_when_it_is_killed() {
    let (_studio, a, b) = Studio::pair();
    let viewer =
        "viewer = connect(f'file:{path}?mode=ro', uri=True); viewer.execute(read).fetchall()";
    // Closing any descriptor ends a process's locks, and a second connection shares the first's.
    for (name, before, between) in [("closes", "", "open(path).close()"), ("views", viewer, "")] {
        for level in ["normal", "full"] {
            let file = format!("p/{name}-{level}");
            create(&a.path(&file), "wal");
            a.shell(&format!(
                "python3 -c \"from sqlite3 import connect; import os
path, read = '{file}', 'select * from t'
{before}
writer = connect(path, isolation_level=None); writer.execute('pragma synchronous = {level}')
writer.execute(read).fetchall()
{between}
writer.execute('update t set who = ?', ['ann']); os.kill(os.getpid(), 9)\" || true"
            ));
            sync(&a, &b);
            assert_eq!(sql(&b.path(&file), CHECK), "ok\nann", "{file}");
        }
    }
}

#[test]
fn l10_workstations_take_turns_in_every_journal_mode() {
    let (_studio, a, b) = Studio::pair();
    for mode in ["delete", "truncate", "persist", "wal", "memory", "off"] {
        let file = format!("p/{mode}");
        create(&a.path(&file), mode);
        for (last, next) in [(&a, &b), (&b, &a), (&a, &b), (&b, &a)] {
            sync(last, next);
            let work = format!("pragma journal_mode = {mode}; {}", insert("more", 1));
            assert_eq!(sql(&next.path(&file), &work), mode);
        }
        assert_eq!(sql(&a.path(&file), "select count(*) from t"), "404");
    }
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn files_that_are_only_named_like_journals_are_shared() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/travel"]);
    a.shell("flock p/travel sh -c 'echo one > p/travel-journal; echo two > p/travel-wal'");
    sync(&a, &b);
    assert_eq!(b.shell("cat p/travel-*"), "one\ntwo\n");
}

#[test]
fn w40_so_are_those_of_a_program_that_happens_to_read_as_much_as_sqlite_does() {
    assert_diary_is_shared_beside("notes");
}

#[test]
fn w40_even_beside_a_file_of_whole_pages() {
    assert_diary_is_shared_beside(&"x".repeat(512));
}

fn assert_diary_is_shared_beside(content: &str) {
    let (_studio, a, b) = Studio::pair();
    a.write("p/travel", content);
    a.shell("exec 3<> p/travel; head -c 100 <&3; echo diary > p/travel-journal");
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert_eq!(names_in(b.path("p")), ["travel", "travel-journal"], "the diary has gone");
    assert_eq!(b.text("p/travel-journal"), "diary\n");
}

#[test]
fn w40_so_is_a_file_that_begins_as_a_spent_journal_does() {
    let (_studio, a, b) = Studio::pair();
    a.write("p/x", "");
    a.shell("exec 3<> p/x; head -c 100 <&3; exec > p/x-journal; head -c 512 /dev/zero");
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert_eq!(names_in(b.path("p")), ["x", "x-journal"], "the zeros have gone");
}

#[test]
fn w40_a_file_that_never_had_a_journals_header_is_shared_whatever_it_holds() {
    let (_studio, a, b) = Studio::pair();
    let (zeros, old) = ("head -c 8 /dev/zero", "{ head -c 28 /dev/zero; printf old; } > $J");
    // What is there before, how it is written, and what it then holds after any zeros.
    let cases = [
        (":", ": > $J".to_owned(), 0, ""),
        (":", "touch $J".into(), 0, ""),
        (":", format!("{{ {zeros}; printf diary; }} > $J"), 8, "diary"),
        (":", "head -c 28 /dev/zero > $J".into(), 28, ""),
        (":", "printf diary | dd of=$J bs=64 seek=1 status=none".into(), 64, "diary"),
        (":", "truncate -s 99 $J".into(), 99, ""),
        ("touch $J", ": >> $J".into(), 0, ""),
        (old, ": >> $J".into(), 28, "old"),
        (old, "printf new >> $J".into(), 28, "oldnew"),
    ];
    for name in ["x-journal", "x-wal"] {
        for (at, (before, write, ..)) in cases.iter().enumerate() {
            let enter = format!("J={name}; mkdir -p p/{name}{at}; cd p/{name}{at}");
            a.shell(&format!("{enter}; touch x; {before}"));
            a.shell(&format!("{enter}; exec 3<> x; head -c 100 <&3; {write}"));
        }
        a.wait_for_status("open_files", 0);
        sync(&a, &b);
        for (at, (_, write, zeros, text)) in cases.iter().enumerate() {
            assert_eq!(names_in(b.path(format!("p/{name}{at}"))), ["x", name], "{write}");
            assert_eq!(b.text(format!("p/{name}{at}/{name}")), "\0".repeat(*zeros) + text);
        }
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn w40_however_the_diary_is_written_and_though_the_workstation_crashes() {
    let (studio, a, b) = Studio::pair();
    // What is there before, how it is written, and what it then holds.
    let cases = [
        ("", "echo diary > x-wal", "x-wal", "diary\n"),
        ("", ": > x-journal; echo diary >> x-journal", "x-journal", "diary\n"),
        ("", ": > x-journal; cp ../diary x-journal", "x-journal", "diary\n"),
        ("touch x-wal", "echo diary >> x-wal", "x-wal", "diary\n"),
        ("echo old > x-journal", "echo diary >> x-journal", "x-journal", "old\ndiary\n"),
    ];
    a.write("p/diary", "diary\n");
    for (at, (before, ..)) in cases.iter().enumerate() {
        a.shell(&format!("mkdir p/{at}; cd p/{at}; touch x; {before}"));
    }
    sync(&a, &b);
    for (at, (_, write, ..)) in cases.iter().enumerate() {
        a.shell(&format!("cd p/{at}; exec 3<> x; head -c 100 <&3; {write}"));
    }
    studio.crash_and_restart(&a.name);
    sync(&a, &b);
    for (at, (_, write, name, text)) in cases.into_iter().enumerate() {
        assert_eq!(names_in(b.path(format!("p/{at}"))), ["x", name], "{write}");
        assert_eq!(b.text(format!("p/{at}/{name}")), text, "{write}");
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn w9_a_journal_is_read_as_it_is_so_a_copy_of_an_idle_database_with_its_log_is_whole() {
    let (studio, a, _b) = Studio::pair();
    create(&a.path("p/db"), "wal");
    let mut ann = Connection::open(&a.path("p/db"));
    assert_eq!(ann.run(&insert("synced", 50)), "");
    let unsynced = "pragma synchronous = off; delete from t where rowid % 2";
    assert_eq!(ann.run(&format!("{unsynced}; {}", insert("unsynced", 300))), "");
    wait_until("it is saved", || sql_on_copy(&a.path("p/db"), CHECK).ends_with("unsynced"));
    a.shell(&format!("cp p/db p/db-wal {}", studio.scratch().display()));
    assert_eq!(sql(&studio.scratch().join("db"), CHECK), "ok\nfirst,synced,unsynced");

    // The next connection looks at its size, and may come before a killed one has closed it.
    create(&a.path("p/other"), "truncate");
    let mut bob = Connection::open(&a.path("p/other"));
    bob.run(&format!("pragma journal_mode = truncate; {}", insert("bob", 1)));
    assert_eq!(bob.run(&format!("pragma synchronous = off; {BEGIN_LARGE_UPDATE}")), "");
    assert_ne!(fs::metadata(a.path("p/other-journal")).unwrap().len(), 0);
}

#[test]
fn w9_an_open_databases_log_is_no_unsent_save() {
    let (_studio, a, _b) = Studio::pair();
    create(&a.path("p/db"), "wal");
    let mut ann = Connection::open(&a.path("p/db"));
    assert_eq!(ann.run(&insert("ann", 1)), "");
    a.shell(&format!("{} sync --archived p", env!("CARGO_BIN_EXE_rushes")));
}

#[test]
fn w9_another_programs_file_at_the_name_of_an_open_databases_journal_is_shared() {
    let (_studio, a, b) = Studio::pair();
    for mode in ["delete", "wal"] {
        create(&a.path(format!("p/{mode}")), mode);
        let mut ann = Connection::open(&a.path(format!("p/{mode}")));
        assert_eq!(ann.run(&insert("ann", 1)), "");
        a.shell(&format!("echo diary > p/{mode}-journal"));
        sync(&a, &b);
        assert_eq!(b.text(format!("p/{mode}-journal")), "diary\n");
    }
}

#[test]
fn a_database_that_is_renamed_while_it_is_open_keeps_its_journal() {
    let (_studio, a, b) = Studio::pair();
    for (folder, mode, renames) in [
        ("p/delete", "delete", "mv db new"),
        ("p/wal", "wal", "mv db new"),
        ("p/together", "wal", "mv db-wal new-wal; mv db-shm new-shm; mv db new"),
    ] {
        create(&a.path(folder).join("db"), mode);
        let mut ann = Connection::open(&a.path(folder).join("db"));
        assert_eq!(ann.run(&insert("before", 1)), "");
        let is_logged = mode == "wal";
        if !is_logged {
            assert_eq!(ann.run(BEGIN_LARGE_UPDATE), "");
        }
        a.shell(&format!("cd {folder}; {renames}"));
        if is_logged {
            assert_eq!(ann.run(&insert("after", 1)), "");
        }
        drop(ann);
        a.wait_for_status("open_files", 0);
        sync(&a, &b);
        let expected = if is_logged { "ok\nfirst,before,after" } else { "ok\nfirst,before" };
        assert_eq!(sql_on_copy(&b.path(folder).join("new"), CHECK), expected, "{folder}");
        assert_eq!(names_in(b.path(folder)), ["new"]);
    }
}

#[test]
fn w55_a_commit_succeeds_though_a_colleague_has_renamed_the_database() {
    let (_studio, a, b) = Studio::pair();
    create(&a.path("p/db"), "delete");
    sync(&a, &b);
    let mut ann = Connection::open(&a.path("p/db"));
    assert_eq!(ann.run(BEGIN_LARGE_UPDATE), "");
    b.shell("mv p/db p/new");
    sync(&b, &a);
    assert_eq!(ann.run("commit"), "");
    drop(ann);
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert_eq!(sql_on_copy(&b.path("p/new"), CHECK), "ok\nhalf");
}

#[test]
fn w104_a_logged_database_opens_at_its_path_in_history_and_in_a_snapshot() {
    let (_studio, a, _b) = Studio::pair();
    create(&a.path("p/db"), "wal");
    a.sync();
    let version = a.history("p/db").pop().unwrap()["file"].take();
    let version = Path::new(version.as_str().unwrap());
    assert_eq!(sql_on_copy(version, CHECK), "ok\nfirst");
    assert_eq!(Connection::open_with("-readonly", version).run(CHECK), "ok\nfirst");
    let snapshot = a.json(&["snapshot", "p", "--name", "lock"])["folder"].take();
    let snapshot = Path::new(snapshot.as_str().unwrap());
    let mut connection = Connection::open(&snapshot.join("db"));
    assert_eq!([connection.run(CHECK), sql(version, CHECK)], ["ok\nfirst"; 2]);
    assert!(!snapshot.join("db-wal").exists() && names_in(snapshot) == ["db"]);
}
