//! A journal that arrives beside a database which has gone on without it.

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
fn w109_nor_does_one_that_is_renamed_or_given_a_mode_after_it_was_written() {
    let (studio, a, b) = Studio::pair();
    let log = moved_and_updated(&studio, &a, &b, "wal").join("db-wal");
    for steps in
        ["> db-wal; sleep 0.1; chmod 600 db-wal", "> .db-wal.Xy12zQ; sleep 0.1; mv .db-* db-wal"]
    {
        a.shell(&format!("cd wal; (cat {log:?}; sleep 0.1; chmod 640 /dev/stdout) {steps}"));
        sync(&a, &b);
        assert_eq!(sql(&b.path("wal/db"), CHECK), "ok\nbob", "{steps}");
        sync(&b, &a);
    }
}

#[test]
fn w109_a_later_log_keeps_its_time_through_a_rename_or_a_copy() {
    let as_rsync = "cat $log > p/.db-wal.Xy12zQ; touch -r $log p/.db-*; mv p/.db-* p/db-wal";
    for steps in [&[as_rsync][..], &["cp -a $log x", "mv x y", "cp -a y p/db-wal"]] {
        assert_eq!(after_a_later_log("update t set who = 'home'", steps), "ok\nhome", "{steps:?}");
    }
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

/// What a colleague finds once `steps` have brought back `$log`, which has `work` done at home.
fn after_a_later_log(work: &str, steps: &[&str]) -> String {
    let (studio, a, b) = Studio::pair();
    let home = studio.scratch().join("home");
    create(&a.path("p/db"), "wal");
    a.sync();
    a.shell(&format!("cp -a p {home:?}"));
    Connection::open(&home.join("db")).run(work);
    for step in steps {
        a.shell(&format!("log={home:?}/db-wal; {step}"));
        a.sync();
    }
    sync(&a, &b);
    sql(&b.path("p/db"), CHECK)
}

const PLAIN_COPY: &str = "mv p q; mkdir p; cp q/db p/db";

#[test]
fn w91_a_later_log_that_comes_back_beside_its_unchanged_database_is_applied() {
    assert_eq!(after_a_later_log(&insert("home", 100), &["cp -a $log p"]), "ok\nfirst,home");
}

#[test]
fn w106_a_later_log_is_applied_to_a_plain_copy_of_its_database() {
    let at_once = format!("{PLAIN_COPY}; cp -a $log p");
    for steps in [&[PLAIN_COPY, "cp -a $log p"][..], &[&at_once]] {
        assert_eq!(after_a_later_log(&insert("home", 100), steps), "ok\nfirst,home", "{steps:?}");
        assert_eq!(after_a_later_log("update t set who = 'home'", steps), "ok\nhome", "{steps:?}");
    }
}

#[test]
fn w106_so_is_a_plain_copy_of_that_log_within_the_drive() {
    let steps = [PLAIN_COPY, "cp -a $log x", "cp x y", "cp y p/db-wal"];
    assert_eq!(after_a_later_log("update t set who = 'home'", &steps), "ok\nhome");
}

#[test]
fn w106_but_it_brings_back_no_row_that_was_deleted_since() {
    for vacuum in ["", "; vacuum"] {
        let rows = "from t where who = 'home'";
        let delete = format!(
            "n=$(sqlite3 p/db \"select count(*) {rows}; delete {rows}{vacuum}\") && test $n = 1"
        );
        let steps = ["cp -a $log p", &delete, "cp $log p"];
        assert_eq!(after_a_later_log(&insert("home", 1), &steps), "ok\nfirst", "{steps:?}");
    }
}

#[test]
fn known_bug_w106_a_later_log_that_has_lost_its_time_is_not_applied() {
    assert_eq!(after_a_later_log("update t set who = 'home'", &["cp $log p"]), "ok\nfirst");
    assert_eq!(after_a_later_log(&insert("home", 1), &[PLAIN_COPY, "cp $log p"]), "ok\nfirst");
}

#[test]
fn w91_a_journal_that_its_database_has_outgrown_is_known_by_their_bytes() {
    let (studio, a, b) = Studio::pair();
    let (small, large) = (insert("logged", 1), insert("logged", 100));
    for (name, mode, work) in
        [("x", "wal", &small[..]), ("y", "wal", &large), ("z", "delete", BEGIN_LARGE_UPDATE)]
    {
        let folder = studio.scratch().join(name);
        create(&folder.join("db"), mode);
        Connection::open(&folder.join("db")).run(work);
        a.shell(&format!("mkdir {name}; cp {folder:?}/db-[wj]* {name}"));
        sql(&folder.join("db"), &format!("update t set who = 'bob'; {}", insert("bob", 50)));
        a.shell(&format!("dd if={folder:?}/db of={name}/db status=none"));
        sync(&a, &b);
        assert_eq!(sql(&b.path(name).join("db"), CHECK), "ok\nbob", "{name}");
    }
    assert_told(&b, "is in the trash");
}

#[test]
fn w91_so_is_an_old_log_of_a_connection_that_stayed_open() {
    let (studio, a, _b) = Studio::pair();
    for (name, work) in [("x", &insert("bob", 100)[..]), ("y", "create view v as select 1")] {
        let (folder, old) = (studio.scratch().join(name), studio.scratch().join("old"));
        create(&folder.join("db"), "wal");
        let mut connection = Connection::open(&folder.join("db"));
        connection.run(&insert("logged", 100));
        fs::copy(folder.join("db-wal"), &old).unwrap();
        connection.run(&format!("update t set who = 'bob'; {work}"));
        connection.close();
        a.shell(&format!("cp -a {folder:?} .; cp -a {old:?} {name}/db-wal"));
        assert_eq!(sql(&a.path(name).join("db"), CHECK), "ok\nbob", "{work}");
    }
}

#[test]
fn w91_but_not_its_latest_log_after_a_checkpoint() {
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
