//! A journal that is put beside a database, and that no connection on the drive has written.

use std::path::PathBuf;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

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

/// The rows of the database in `folder` and then of each side, which is what a connection has left.
fn readings(on: &Workstation, folder: &str) -> Vec<String> {
    on.sync();
    let conflicts = on.json(&["conflicts", folder]);
    let sides = conflicts[0]["sides"].as_array().cloned().unwrap_or_default();
    let sides = sides.iter().map(|it| PathBuf::from(it["file"].as_str().unwrap()));
    assert!(!names_in(on.path(folder)).iter().any(|it| it == "db-wal" || it == "db-journal"));
    [on.path(folder).join("db")]
        .into_iter()
        .chain(sides)
        .map(|it| sql_on_copy(&it, CHECK))
        .collect()
}

/// What a local disk makes of the database in `folder` with `journal` beside it.
fn on_a_local_disk(on: &Workstation, folder: &str, journal: &Path) -> String {
    let local = tempfile::tempdir().unwrap();
    fs::write(local.path().join("db"), on.read(format!("{folder}/db"))).unwrap();
    fs::copy(journal, local.path().join(journal.file_name().unwrap())).unwrap();
    sql(&local.path().join("db"), CHECK)
}

#[test]
fn w91_an_old_journal_that_is_copied_back_rolls_nothing_back() {
    let (studio, a, b) = Studio::pair();
    for (mode, journal, options) in [
        ("wal", "db-wal", &["mode=rw", "mode=ro"][..]),
        ("delete", "db-journal", &["mode=rw", "mode=ro", "nolock=1"]),
    ] {
        let journal = moved_and_updated(&studio, &a, &b, mode).join(journal);
        let rolled_back = on_a_local_disk(&a, mode, &journal);
        assert_ne!(rolled_back, "ok\nbob");
        for option in options {
            a.shell(&format!("cp {journal:?} {mode}"));
            sync(&a, &b);
            b.shell(&format!("cat {mode}/db-* > /dev/null"));
            let uri = format!("file:{}?{option}", b.path(mode).join("db").display());
            assert_eq!(sql(uri.as_ref(), CHECK), "ok\nbob", "{uri}");
            b.wait_for_status("open_files", 0);
            sync(&b, &a);
            assert_eq!(readings(&a, mode), ["ok\nbob", &rolled_back], "{uri}");
            assert_told(&b, "a journal was put beside");
            a.rushes(&["resolve", a.path(mode).join("db").to_str().unwrap(), "--keep", "current"]);
            sync(&a, &b);
        }
    }
}

#[test]
fn a_reader_in_a_busy_folder_does_not_find_the_journal_that_it_has_had_set_aside() {
    let (studio, a, b) = Studio::pair();
    let journal = moved_and_updated(&studio, &a, &b, "delete").join("db-journal");
    let uri = format!("file:{}?mode=ro", b.path("delete/db").display());
    for round in 0..5 {
        a.shell(&format!("cp {journal:?} delete"));
        sync(&a, &b);
        b.read("delete/db-journal");
        // The kernel drops a name only between the lookups in its folder.
        let rows = std::thread::scope(|scope| {
            let reading = scope.spawn(|| sql(uri.as_ref(), CHECK));
            for miss in (0..).take_while(|_| !reading.is_finished()) {
                assert!(!b.path(format!("delete/{round}-{miss}")).exists());
            }
            reading.join().unwrap()
        });
        assert_eq!(rows, "ok\nbob");
        sync(&b, &a);
        a.rushes(&["resolve", a.path("delete/db").to_str().unwrap(), "--keep", "current"]);
        sync(&a, &b);
    }
}

#[test]
fn w91_nor_does_one_that_a_start_finds_in_the_queue() {
    let (studio, a, b) = Studio::pair();
    let log = moved_and_updated(&studio, &a, &b, "wal").join("db-wal");
    let rolled_back = on_a_local_disk(&a, "wal", &log);
    studio.go_offline(&a);
    a.shell(&format!("cp {log:?} wal"));
    studio.crash_and_restart(&a.name);
    studio.go_online(&a);
    sync(&a, &b);
    assert_eq!(readings(&b, "wal"), ["ok\nbob", &rolled_back]);
}

#[test]
fn w91_nor_whatever_the_database_has_been_through() {
    let restore = format!("{RUSHES} restore db");
    for steps in [
        &["rm db", &restore][..],
        &["mv db x", "mv x db"],
        &["echo > x", "mv db x", "echo > db", "mv x db"],
        &["cp db x", "rm db", "cp -a x db"],
        &["cp db x", "dd if=x of=db status=none"],
    ] {
        let (studio, a, b) = Studio::pair();
        let log = moved_and_updated(&studio, &a, &b, "wal").join("db-wal");
        for step in steps {
            a.shell(&format!("cd wal; cat * > /dev/null 2>&1 || true; {step}"));
            a.sync();
        }
        let rolled_back = on_a_local_disk(&a, "wal", &log);
        a.shell(&format!("cp -a {log:?} wal"));
        sync(&a, &b);
        sql(&b.path("wal/db"), CHECK);
        sync(&b, &a);
        let mut found = readings(&a, "wal");
        // A copy is a side too, unless it was cut into the same blocks as the version before it.
        found.dedup();
        assert_eq!(found, ["ok\nbob", &rolled_back], "{steps:?}");
    }
}

#[test]
fn w106_a_later_log_is_a_conflict_however_it_arrives_and_can_be_chosen() {
    let (studio, a, b) = Studio::pair();
    for (folder, arrival) in [
        ("plain", "cp $log $to"),
        ("timed", "cp -a $log $to"),
        ("renamed", "rsync $log $to/"),
        ("guarded", "cat $log > $to/db-wal; chmod 600 $to/db-wal"),
        ("passed-on", "cp $log x; $rushes sync .; cp x $to/db-wal"),
    ] {
        let (database, home) = (a.path(folder).join("db"), studio.scratch().join(folder));
        create(&database, "wal");
        a.shell(&format!("cp -a {folder} {home:?}"));
        Connection::open(&home.join("db")).run(&insert("home", 1));
        a.shell(&format!("rushes={RUSHES} log={home:?}/db-wal to={folder}; {arrival}"));
        assert_eq!(sql(&database, CHECK), "ok\nfirst");
        a.wait_for_status("open_files", 0);
        sync(&a, &b);
        assert_eq!(readings(&b, folder), ["ok\nfirst", "ok\nfirst,home"]);
        a.rushes(&["resolve", database.to_str().unwrap(), "--keep", "mine"]);
        sync(&a, &b);
        let work = format!("{}; {CHECK}", insert("bob", 1));
        assert_eq!(sql(&b.path(folder).join("db"), &work), "ok\nfirst,home,bob");
    }
}

#[test]
fn w106_a_later_log_is_applied_to_a_plain_copy_of_its_database() {
    let (studio, a, b) = Studio::pair();
    let (added, changed) = (insert("home", 100), "update t set who = 'home'");
    for (folder, work, is_at_once, rows) in [
        ("added", &added[..], false, "ok\nfirst,home"),
        ("added-at-once", &added, true, "ok\nfirst,home"),
        ("changed", changed, false, "ok\nhome"),
        ("changed-at-once", changed, true, "ok\nhome"),
    ] {
        let home = studio.scratch().join(folder);
        create(&a.path(folder).join("db"), "wal");
        a.sync();
        a.shell(&format!("cp -a {folder} {home:?}"));
        Connection::open(&home.join("db")).run(work);
        let pause = if is_at_once { "true" } else { &format!("{RUSHES} sync .") };
        a.shell(&format!(
            "mv {folder} {folder}.old; mkdir {folder}; cp {folder}.old/db {folder}/db
            {pause}; cp -a {home:?}/db-wal {folder}"
        ));
        sync(&a, &b);
        assert_eq!(sql(&b.path(folder).join("db"), CHECK), rows, "{folder}");
    }
    sync(&b, &a);
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn w106_a_database_that_is_copied_over_another_in_mid_transaction_is_never_read_alone() {
    let (studio, a, b) = Studio::pair();
    for (folder, option) in [("locked", "mode=rw"), ("unlocked", "nolock=1")] {
        let (database, home) = (a.path(folder).join("db"), studio.scratch().join(folder));
        create(&database, "delete");
        a.shell(&format!("cp -a {folder} {home:?}"));
        let work = format!("{}; {BEGIN_LARGE_UPDATE}", insert("home", 1));
        Connection::open(&home.join("db")).run(&work);
        let half = sql_on_copy(&home.join("db"), CHECK);
        assert!(half.contains("half"), "{half}");
        a.sync();
        studio.go_offline(&a);
        a.shell(&format!("cp {home:?}/db* {folder}"));
        let uri = format!("file:{}?{option}", database.display());
        for _ in 0..2 {
            let answer = sql(uri.as_ref(), CHECK);
            assert!(!answer.contains("half") && !answer.contains("first"), "{answer}");
        }
        studio.go_online(&a);
        sync(&a, &b);
        assert_eq!(readings(&b, folder), ["ok\nfirst", &half, "ok\nfirst,home"]);
        assert_eq!(sql(uri.as_ref(), CHECK), "ok\nfirst");
    }
}

#[test]
fn w106_a_journal_that_would_change_nothing_is_no_conflict() {
    let (studio, a, _b) = Studio::pair();
    let home = studio.scratch().join("home");
    create(&a.path("p/db"), "wal");
    a.shell(&format!("cp -a p {home:?}"));
    Connection::open(&home.join("db"))
        .run(&format!("{}; pragma wal_checkpoint", insert("home", 1)));
    a.shell(&format!("cp {home:?}/db {home:?}/db-wal p"));
    assert_eq!(sql(&a.path("p/db"), CHECK), "ok\nfirst,home");
    a.wait_for_status("open_files", 0);
    assert_eq!(readings(&a, "p"), ["ok\nfirst,home"]);
}

#[test]
fn limit_w91_an_old_log_that_arrives_with_a_new_database_rolls_it_back_as_on_a_local_disk() {
    let (studio, a, b) = Studio::pair();
    let log = moved_and_updated(&studio, &a, &b, "wal").join("db-wal");
    let local = on_a_local_disk(&a, "wal", &log);
    a.shell(&format!("mkdir new; dd if=wal/db of=new/db status=none; cp {log:?} new"));
    sync(&a, &b);
    assert_eq!([local, sql(&b.path("new/db"), CHECK)], ["ok\nbob,first,logged"; 2]);
    sync(&b, &a);
    assert_eq!(first_version(&a, "new"), "ok\nbob");
}

/// The rows that the database in `folder` had at version 1.
fn first_version(on: &Workstation, folder: &str) -> String {
    let first = on.history(&format!("{folder}/db")).into_iter().find(|it| it["version"] == 1);
    sql_on_copy(first.unwrap()["file"].as_str().unwrap().as_ref(), CHECK)
}

/// `a` has copied in a database with Bob's rows and an old `journal`, which a local disk applies.
#[track_caller]
fn assert_spoilt_as_on_a_local_disk(a: &Workstation, b: &Workstation, name: &str, journal: &Path) {
    let local = on_a_local_disk(a, name, journal);
    assert_ne!(local, "ok\nbob", "{name}");
    sync(a, b);
    assert_eq!(sql(&b.path(name).join("db"), CHECK), local, "{name}");
    sync(b, a);
    assert_eq!(first_version(a, name), "ok\nbob", "{name}");
}

#[test]
fn limit_w91_so_does_a_journal_that_its_database_has_outgrown() {
    let (studio, a, b) = Studio::pair();
    let (small, large) = (insert("logged", 1), insert("logged", 100));
    for (name, mode, journal, work) in [
        ("x", "wal", "db-wal", &small[..]),
        ("y", "wal", "db-wal", &large),
        ("z", "delete", "db-journal", BEGIN_LARGE_UPDATE),
    ] {
        let (folder, old) = (studio.scratch().join(name), studio.scratch().join(journal));
        create(&folder.join("db"), mode);
        Connection::open(&folder.join("db")).run(work);
        fs::copy(folder.join(journal), &old).unwrap();
        sql(&folder.join("db"), &format!("update t set who = 'bob'; {}", insert("bob", 50)));
        a.shell(&format!("mkdir {name}; cp {old:?} {name}"));
        a.shell(&format!("dd if={folder:?}/db of={name}/db bs=1M status=none"));
        assert_spoilt_as_on_a_local_disk(&a, &b, name, &old);
    }
}

#[test]
fn limit_w91_so_does_an_old_log_of_a_connection_that_stayed_open() {
    let (studio, a, b) = Studio::pair();
    for (name, work) in [("x", &insert("bob", 100)[..]), ("y", "create view v as select 1")] {
        let (folder, old) = (studio.scratch().join(name), studio.scratch().join("db-wal"));
        create(&folder.join("db"), "wal");
        let mut connection = Connection::open(&folder.join("db"));
        connection.run(&insert("logged", 100));
        fs::copy(folder.join("db-wal"), &old).unwrap();
        connection.run(&format!("update t set who = 'bob'; {work}"));
        connection.close();
        a.shell(&format!("cp -a {folder:?} .; cp -a {old:?} {name}"));
        assert_spoilt_as_on_a_local_disk(&a, &b, name, &old);
    }
}

#[test]
fn w91_a_log_that_is_copied_with_its_database_after_a_checkpoint_is_applied() {
    let (studio, a, _b) = Studio::pair();
    for vacuum in ["none", "full"] {
        let folder = studio.scratch().join(vacuum);
        create(&folder.join("db"), "wal");
        let mut connection = Connection::open(&folder.join("db"));
        connection.run(&format!("pragma auto_vacuum = {vacuum}; vacuum"));
        let works = [&insert("more", 90)[..], "delete from t where rowid > 200", "vacuum"];
        for (step, work) in works.iter().enumerate() {
            let name = format!("{vacuum}{step}");
            connection.run("pragma wal_checkpoint(truncate)");
            connection.run(&format!("{work}; update t set who = '{name}'"));
            a.shell(&format!("cp -r {folder:?} {name}"));
            assert_eq!(sql(&a.path(&name).join("db"), CHECK), format!("ok\n{name}"));
        }
    }
}

#[test]
fn w91_every_journal_that_is_copied_with_its_database_reads_as_on_a_local_disk() {
    let ((studio, a, _b), mut random) = (Studio::pair(), StdRng::seed_from_u64(91));
    let summary = "pragma integrity_check; select who, count(*) from t group by who";
    for mode in ["wal", "delete"] {
        let (folder, local) = (studio.scratch().join(mode), studio.scratch().join("local"));
        create(&folder.join("db"), mode);
        let mut connections = [(); 2].map(|()| Connection::open(&folder.join("db")));
        for round in 0..25 {
            let work = match random.random_range(0..8) {
                0 => insert("one", 1),
                1 | 2 => insert("many", 90),
                3 => format!("update t set who = 'w{round}' where rowid % 5 = 0"),
                4 => "delete from t where rowid > (select max(rowid) - 40 from t)".into(),
                5 => format!("create table t{round}(x)"),
                6 => "vacuum".into(),
                _ => "pragma wal_checkpoint".into(),
            };
            let connection = &mut connections[random.random_range(0..2)];
            connection.run(&format!("{work}; {BEGIN_LARGE_UPDATE}; {}", insert("half", round * 5)));
            let name = format!("{mode}{round}");
            a.shell(&format!(
                "rm -rf {local:?}; cp -r {folder:?} {local:?}; cp -r {local:?} {name}"
            ));
            connection.run("rollback");
            let found = [a.path(&name), local.clone()].map(|it| sql(&it.join("db"), summary));
            assert_eq!(found[0], found[1], "{name}: {work}");
        }
    }
}
