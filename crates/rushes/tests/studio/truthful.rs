//! A command reports what it has checked afterwards, and follows a symlink or refuses it on purpose.

mod earlier_files;
mod importing;
mod letting_go;
mod refusals;
mod restoring;
mod stopping;
mod syncing;
mod unseen_sides;
mod whole_jobs;

use std::fs;
use std::io::Write;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::process::{Child, Stdio};

use crate::support::*;

/// A time after all that has been committed, and before all that will be.
fn between_commits() -> String {
    let pause = || std::thread::sleep(std::time::Duration::from_millis(20));
    pause();
    let now = jiff::Timestamp::now();
    pause();
    now.to_string()
}

fn outside(studio: &Studio, name: &str, text: &str) -> String {
    let path = studio.scratch().join(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&path, text).unwrap();
    path.to_str().unwrap().into()
}

/// Runs `by_a` offline and `by_b` meanwhile.
fn race(studio: &Studio, (a, by_a): (&Workstation, &str), (b, by_b): (&Workstation, &str)) {
    studio.go_offline(a);
    a.shell(by_a);
    b.shell(by_b);
    b.sync();
    studio.go_online(a);
    converge(a, b);
}

/// Starts a command while the store is away, and brings the store back after any short wait has ended.
fn outlasting_the_store(studio: &Studio, workstation: &Workstation, arguments: &[&str]) -> bool {
    let mut command = rushes(arguments);
    let mut running: Child =
        command.current_dir(&workstation.mount).stdout(Stdio::null()).spawn().unwrap();
    workstation.rushes_fails(&["sync", "--timeout", "5s"]);
    assert_eq!(running.try_wait().unwrap(), None, "{arguments:?} did not wait for the save");
    studio.start(&["store-1"]).unwrap();
    running.wait().unwrap().success()
}

#[test]
fn a_merged_file_replaces_a_symlink_and_not_its_target() {
    let (studio, a, b) = Studio::pair();
    let (private, merged) = (outside(&studio, "own", "own"), outside(&studio, "merged", "merged"));
    share(&a, &b, ["p/grade"]);
    race(&studio, (&a, "echo a > p/grade"), (&b, &format!("ln -sf {private} p/grade")));
    a.rushes(&["resolve", "p/grade", "--keep", &merged]);
    b.sync();
    assert_eq!((b.text("p/grade"), b.path("p/grade").is_symlink()), ("merged".into(), false));
    assert_eq!(fs::read_to_string(private).unwrap(), "own");
    assert_eq!(names_in(b.path("p")), ["grade"]);
}

#[test]
fn a_conflict_stays_open_if_its_merged_file_cannot_be_had() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    race(&studio, (&a, "echo -n a > p/cut"), (&b, "echo -n b > p/cut"));
    symlink("nowhere", studio.scratch().join("dangling")).unwrap();
    for unreadable in [studio.scratch().join("dangling"), PathBuf::from("/proc/self/mem")] {
        a.rushes_fails(&["resolve", "p/cut", "--keep", unreadable.to_str().unwrap()]);
        assert_conflict(&[&a], "p/cut", "b", &["a"]);
    }
    assert_eq!(names_in(a.path("p")).len(), 2);
}

#[test]
fn t34_an_earlier_save_that_was_not_sent_does_not_fail_a_resolve() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    studio.go_offline(&a);
    crate::queue_faults::damage_a_save(&studio, &a, "p/cut");
    studio.go_offline(&a);
    a.shell("cat p/cut; echo -n a > p/cut");
    b.shell("echo -n b > p/cut");
    b.sync();
    studio.go_online(&a);
    assert!(a.rushes_fails(&["sync", "p/cut"]).contains("was not sent"));
    a.rushes(&["resolve", "p/cut", "--keep", &outside(&studio, "merged", "merged")]);
    b.sync();
    assert_eq!(b.text("p/cut"), "merged");
}

#[test]
fn c17_a_resolve_covers_no_side_that_came_after_the_listing() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    let mut open = fs::File::options().read(true).write(true).open(a.path("p/cut")).unwrap();
    b.write("p/cut", "by b");
    sync(&b, &a);
    let mut save = |text: &str| {
        open.write_all(text.as_bytes()).unwrap();
        open.sync_all().unwrap();
        sync(&a, &b);
    };
    save("first");
    let seen = b.conflicts()[0]["sides"][0]["file"].as_str().unwrap().to_owned();
    save(", more");
    for keep in [&seen, "current", "both"] {
        assert!(b.rushes_fails(&["resolve", "p/cut", "--keep", keep]).contains("has arrived"));
    }
    assert_conflict(&[&b], "p/cut", "by b", &["first, more"]);
    assert!(b.rushes_fails(&["resolve", "p/cut", "--keep", &seen]).contains("a later save"));
    b.rushes(&["resolve", "p/cut", "--keep", "current"]);
}

#[test]
fn commands_follow_a_symlink_to_a_folder_and_refuse_one_out_of_the_drive() {
    let (studio, a, b) = Studio::pair();
    let nas = outside(&studio, "nas/frame", "pixels").replace("/frame", "");
    a.write("p/v2/plate", random_bytes(1, MIB));
    a.shell(&format!("ln -s v2 p/latest; ln -s {nas} p/plates; ln -s {nas}/new p/dangling"));
    sync(&a, &b);
    assert_eq!(b.json(&["pin", "p/latest"])["bytes"], MIB);
    assert_eq!(b.json(&["copies", "p/latest"])["files"], 1);
    assert_eq!(b.history("p/latest")[0]["size"], 2);
    for link in ["p/plates", "p/dangling", "p/dangling/below"] {
        for command in [&["import", &nas][..], &["sync"], &["pin"], &["copies"]] {
            let complaint = a.rushes_fails(&[command, &[link]].concat());
            assert!(complaint.contains("not in a Rushes drive"), "{complaint}");
        }
    }
    a.rushes(&["import", &nas, "p/latest"]);
    assert_eq!(a.text("p/v2/frame"), "pixels");
    studio.stop(&["store-1"]).unwrap();
    a.write("p/latest/comp", "new work");
    a.rushes_fails(&["sync", "p/latest", "--timeout", "1s"]);
}

#[test]
fn sync_waits_for_a_save_whose_folder_a_colleague_has_moved_under_its_path() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/shot/first", "p/final/first"]);
    studio.keep_offices_from("store-1").unwrap();
    a.write("p/shot/f", "queued");
    b.shell("mv p/shot p/final");
    b.sync();
    wait_until("the move is heard", || a.path("p/final/shot/f").exists());
    a.rushes_fails(&["sync", "p/final", "--timeout", "1s"]);
    studio.mend_link("store-1").unwrap();
    a.rushes(&["sync", "p/final"]);
    assert_eq!(a.status()["queued"], 0);
}

#[test]
fn restore_waits_for_the_save_that_it_is_to_undo() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/reel"]);
    let then = between_commits();
    studio.stop(&["store-1"]).unwrap();
    a.write("p/reel", "mistake");
    assert!(outlasting_the_store(&studio, &a, &["restore", "p", "--at", &then]));
    assert_eq!(story(&b, "p/reel"), ["v1", "mistake", "restored:v1"]);
}

#[test]
fn resolve_waits_for_a_side_that_is_still_queued_here() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    let mut open = fs::File::options().read(true).write(true).open(a.path("p/cut")).unwrap();
    let mut save = |text: &[u8]| open.write_all(text).and_then(|()| open.sync_all()).unwrap();
    b.write("p/cut", "by b");
    b.sync();
    save(b"first");
    a.sync();
    studio.stop(&["store-1"]).unwrap();
    save(b", more");
    assert!(outlasting_the_store(&studio, &a, &["resolve", "p/cut", "--keep", "mine"]));
    b.sync();
    assert_eq!((b.text("p/cut"), b.conflicts()), ("first, more".into(), Vec::new()));
}

#[test]
fn release_waits_for_a_scope_that_was_made_again() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    a.rushes(&["reserve", "p/cut", "--for", "1h"]);
    a.shell("rm p/cut");
    a.sync();
    studio.stop(&["store-1"]).unwrap();
    a.write("p/cut", "again");
    assert!(outlasting_the_store(&studio, &a, &["release", "p/cut"]));
    b.sync();
    assert_eq!(b.text("p/cut"), "again");
}

#[test]
fn a_path_that_was_made_again_still_means_what_it_held() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/shots/frame", "p/shots/notes", "p/cut"]);
    let then = between_commits();
    a.shell("rm -r p/shots p/cut");
    sync(&a, &b);
    b.shell("mkdir p/shots; echo new > p/cut; echo new > p/shots/frame");
    sync(&b, &a);
    assert_eq!(a.json(&["trash", "p/shots"]).as_array().unwrap().len(), 2);
    assert_eq!(story(&a, "p/shots/notes"), ["v1", "deleted"]);
    a.rushes(&["restore", "p/shots/notes"]);
    for path in ["p/shots", "p/cut"] {
        a.rushes(&["restore", path, "--at", &then]);
    }
    b.sync();
    assert_eq!(["p/shots/frame", "p/shots/notes", "p/cut"].map(|it| b.text(it)), ["v1"; 3]);
    assert_eq!((names_in(b.path("p")).len(), names_in(b.path("p/shots")).len()), (2, 2));
}

#[test]
fn restore_names_where_each_file_went_and_refuses_a_time_that_cannot_be_meant() {
    let (_studio, a, b) = Studio::pair();
    a.shell("mkdir p; echo -n v1 | tee p/final p/old");
    a.write("p/v2", "rejected");
    a.sync();
    let then = between_commits();
    a.shell("rm p/final; mkdir p/new; echo today > p/new/work; mv p/old p/new");
    a.sync();
    a.write("p/new/old", "second");
    sync(&a, &b);
    assert!(a.rushes_fails(&["restore", "p/new", "--at", &then]).contains("did not exist"));
    assert!(a.rushes_fails(&["restore", "p", "--at", "2100-01-01"]).contains("has not come yet"));

    b.shell("mv p/v2 p/final");
    sync(&b, &a);
    let restored = a.json(&["restore", "p", "--at", &then]);
    let restored = restored.as_array().unwrap().iter().filter(|it| !it["version"].is_null());
    let texts = restored.map(|it| fs::read_to_string(it["path"].as_str().unwrap()).unwrap());
    assert_eq!(Vec::from_iter(texts), ["v1", "v1"]);
}

#[test]
fn each_version_in_a_history_opens_as_itself() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/wip/cut", "p/final/cut"]);
    race(&studio, (&a, "mv p/wip/cut p/final/cut"), (&b, "echo newer > p/wip/cut"));
    b.conflicts();
    assert_eq!(story(&b, "p/final/cut"), ["v1", "v1"]);
}

#[test]
fn import_fails_while_one_of_two_spellings_is_missing() {
    let (studio, a, _b) = Studio::pair();
    let source = studio.scratch();
    for (name, text) in [("Caf\u{e9}", "take A"), ("Cafe\u{301}", "take B")] {
        let file = fs::File::open(outside(&studio, name, text)).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    for flag in ["--json", "--json", "--overwrite"] {
        let complaint = a.rushes_fails(&["import", source.to_str().unwrap(), "p", flag]);
        assert!(complaint.contains("1 item not imported"), "{complaint}");
    }
}

#[test]
fn import_tells_the_author_of_what_it_overwrites_and_reports_a_conflict() {
    let (studio, a, b) = Studio::pair();
    let source = outside(&studio, "nas/cut", "nas").replace("/cut", "");
    let days = std::cell::Cell::new(0);
    let edit = || {
        b.sync();
        b.text("p/cut");
        b.write("p/cut", format!("day {} of editing", days.replace(days.get() + 1)));
        sync(&b, &a);
    };
    a.rushes(&["import", &source, "p"]);
    edit();
    a.rushes(&["import", &source, "p", "--overwrite"]);
    assert_eq!(a.text("p/cut"), "nas");
    assert_told(&b, "had not read it");

    edit();
    a.shell("rm p/cut");
    a.sync();
    a.rushes_fails(&["import", &source, "p"]);
    assert_eq!(a.json(&["import", &source, "p"])["imported"], 0);
    // Only an import that does not remember the file brings it again.
    fs::remove_dir_all(a.data.join("imports")).unwrap();
    a.rushes_fails(&["import", &source, "p"]);
    assert_eq!(a.conflicts().len(), 1);
}

#[test]
fn import_reports_a_source_that_changed_and_kept_its_time() {
    let (studio, a, _b) = Studio::pair();
    let database = outside(&studio, "nas/database", "before");
    let time = fs::metadata(&database).unwrap().modified().unwrap();
    studio.stop(&["store-1"]).unwrap();
    let mut import = rushes(&["import", &database.replace("/database", "")]);
    let mut import = import.arg(a.path("p")).stdout(Stdio::null()).spawn().unwrap();
    wait_until("it is copied", || a.status()["queued_bytes"] == 6);
    fs::write(&database, "after!").unwrap();
    fs::File::open(&database).unwrap().set_modified(time).unwrap();
    studio.start(&["store-1"]).unwrap();
    assert!(!import.wait().unwrap().success());
    assert!(names_in(a.path("p")).is_empty());
}

#[test]
fn import_keeps_the_modes_and_attributes_of_folders() {
    let (studio, a, b) = Studio::pair();
    let source = studio.scratch();
    let modes = [("shared", 0o2777), ("locked", 0o555)];
    for (folder, mode) in modes {
        outside(&studio, &format!("{folder}/frame"), "x");
        a.shell(&format!("setfattr -n user.status -v ok {}/{folder}", source.display()));
        fs::set_permissions(source.join(folder), fs::Permissions::from_mode(mode)).unwrap();
    }
    for _run in 0..2 {
        a.rushes(&["import", source.to_str().unwrap(), "p"]);
        b.sync();
        for (folder, mode) in modes {
            let kept =
                format!("stat -c %a p/{folder}; getfattr --only-values -n user.status p/{folder}");
            assert_eq!(b.shell(&kept), format!("{mode:o}\nok"));
        }
    }
}

#[test]
fn restore_counts_back_from_the_hubs_time_when_this_machines_clock_is_fast() {
    let folder = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let fast = folder.path().join("rushes");
    let script = format!(
        r#"#!/bin/bash
        if [[ $1 == mount || $1 == restore ]]; then
          export LD_PRELOAD=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1)
          export FAKETIME=+2d DONT_FAKE_MONOTONIC=1
        fi
        exec {RUSHES} "$@""#
    );
    fs::write(&fast, script).unwrap();
    fs::set_permissions(&fast, fs::Permissions::from_mode(0o755)).unwrap();
    let studio = Studio::up(&Spec { binary: Some(fast.clone()), ..Studio::spec(&[("soho", 1)]) });
    let a = studio.workstation("soho-1");
    a.write("p/cut", "today");
    // It is long before the file was made by the hub's clock, and long after by this one's.
    let mut restore = std::process::Command::new(fast);
    let complaint = fail(restore.arg("restore").arg(a.path("p/cut")).args(["--at", "1h ago"]));
    assert!(complaint.contains("did not exist"), "{complaint}");
}

#[test]
fn l5_a_late_save_at_the_name_of_a_deleted_scope_is_a_conflict() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    a.rushes(&["reserve", "p/cut", "--for", "1h"]);
    a.shell("rm p/cut");
    a.sync();
    studio.go_offline(&a);
    a.write("p/cut", "late");
    studio.administer(&["admin", "break", "p/cut"]).unwrap();
    studio.go_online(&a);
    sync(&a, &b);
    assert_eq!(b.conflicts().len(), 1);
}

#[test]
fn a_merged_file_does_not_bury_a_save_made_just_as_the_conflict_ends() {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.links.rtt = Some(std::time::Duration::from_millis(200));
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let merged = outside(&studio, "merged", "merged");
    share(&b, &a, ["p/cut"]);
    let mut open = fs::File::options().read(true).write(true).open(a.path("p/cut")).unwrap();
    b.write("p/cut", "by b");
    b.sync();
    open.write_all(b"by a").and_then(|()| open.sync_all()).unwrap();
    drop(open);
    sync(&a, &b);

    let mut resolve = rushes(&["resolve", "p/cut", "--keep", &merged]);
    let mut resolve = resolve.current_dir(&a.mount).stderr(Stdio::null()).spawn().unwrap();
    // Both hear of its end at once, and A is held up before it has asked what is left.
    let (began, file) = (std::time::Instant::now(), b.path("p/cut"));
    while fs::File::options().write(true).open(&file).is_err() {
        assert!(began.elapsed() < PATIENCE, "the conflict has not ended");
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    studio.pause(&[&a.name]).unwrap();
    b.text("p/cut");
    b.write("p/cut", "next");
    b.sync();
    studio.resume(&[&a.name]).unwrap();
    resolve.wait().unwrap();
    converge(&a, &b);
    let texts = Vec::from_iter(names_in(b.path("p")).iter().map(|it| b.text(format!("p/{it}"))));
    assert!(texts.contains(&"next".into()), "{texts:?}");
}

#[test]
fn c17_a_resolve_does_not_cover_a_conflict_that_took_the_place_of_the_one_listed() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    race(&studio, (&a, "echo -n a > p/cut"), (&b, "echo -n b > p/cut"));
    b.conflicts();
    a.rushes(&["resolve", "p/cut", "--keep", "mine"]);
    sync(&a, &b);
    assert_eq!([&a, &b].map(|it| it.text("p/cut")), ["a"; 2]);
    race(&studio, (&a, "echo -n unseen > p/cut"), (&b, "echo -n later > p/cut"));
    assert!(b.rushes_fails(&["resolve", "p/cut", "--keep", "current"]).contains("has arrived"));
    assert_conflict(&[&b], "p/cut", "later", &["unseen"]);
    b.rushes(&["resolve", "p/cut", "--keep", "current"]);
}

#[test]
fn o156_a_file_that_is_kept_over_unread_work_tells_its_author() {
    let (studio, a, b) = Studio::pair();
    let copy = outside(&studio, "copy", "b");
    share(&a, &b, ["p/grade"]);
    race(&studio, (&b, "echo b > p/grade"), (&a, "echo a > p/grade"));
    assert_eq!(a.text("p/grade"), "a\n");
    b.rushes(&["resolve", "p/grade", "--keep", &copy]);
    converge(&b, &a);
    assert_eq!((a.text("p/grade"), a.conflicts().len()), ("b".into(), 0));
    let notices = a.rushes(&["notices"]);
    assert!(notices.contains("was replaced"), "{notices}");
}

#[test]
fn known_bug_o172_a_resolvers_next_export_conflicts_with_the_file_that_they_kept() {
    let (studio, a, b) = Studio::pair();
    let copy = outside(&studio, "copy", "merged");
    share(&a, &b, ["p/grade"]);
    race(&studio, (&b, "echo b > p/grade"), (&a, "echo a > p/grade"));
    b.rushes(&["resolve", "p/grade", "--keep", &copy]);
    converge(&b, &a);
    b.shell("echo next > p/grade");
    converge(&b, &a);
    assert_eq!(a.conflicts().len(), 1);
}
