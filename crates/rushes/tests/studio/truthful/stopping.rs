//! A command that is stopped, or fails, leaves nothing half done that cannot be finished.

use std::process::{Child, Stdio};

use super::{between_commits, race};
use crate::support::*;

const FILES: usize = 1500;

fn count(desk: &Workstation) -> usize {
    desk.shell("find p -type f | wc -l").trim().parse().unwrap()
}

/// Returns once the restore of a large folder has begun to bring it back.
fn begin_restore(a: &Workstation) -> Child {
    a.shell(&format!(
        "mkdir -p p/d/one p/d/two; touch p/d/earlier; cd p/d; touch {{one,two}}/{{1..{}}}",
        FILES / 2
    ));
    for script in ["true", "rm p/d/earlier; touch p/other; rm p/other", "rm -r p/d"] {
        a.shell(script);
        a.sync();
    }
    let mut restore = rushes(&["restore", "p/d"]);
    let restore = restore.current_dir(&a.mount).stdout(Stdio::null()).spawn().unwrap();
    let deadline = std::time::Instant::now() + PATIENCE;
    while !a.path("p/d").exists() {
        assert!(std::time::Instant::now() < deadline);
    }
    restore
}

fn stop(mut command: Child) {
    command.kill().and_then(|()| command.wait()).unwrap();
}

#[test]
fn t42_a_restore_that_is_stopped_goes_on() {
    let (_studio, a, _b) = Studio::pair();
    stop(begin_restore(&a));
    wait_until("all are back", || count(&a) >= FILES);
}

#[test]
fn t42_a_restore_that_was_cut_short_is_finished_by_running_it_again() {
    let (studio, a, _b) = Studio::pair();
    let restore = begin_restore(&a);
    studio.crash_and_restart(&a.name);
    stop(restore);
    a.sync();
    a.shell("touch p/d/later");
    a.sync();
    a.shell("rm p/d/later");
    if count(&a) < FILES {
        a.rushes(&["restore", "p/d"]);
    }
    assert_eq!(names_in(a.path("p/d/two")).len() + names_in(a.path("p/d/one")).len(), FILES);
    assert!(!a.path("p/d/later").exists());
    assert!(a.rushes_fails(&["restore", "p/d"]).contains("not in the trash"));
}

#[test]
fn t42_a_restore_that_has_finished_leaves_no_superseded_file_to_bring_back() {
    let (_studio, a, _b) = Studio::pair();
    // One process, so that every deletion counts as part of the folder's.
    for text in ["old", "new"] {
        for name in ["p/d/deleted", "p/d/renamed"] {
            _ = std::fs::remove_file(a.path(name));
            a.sync();
            a.write(name, text);
            a.sync();
        }
    }
    std::fs::remove_dir_all(a.path("p/d")).unwrap();
    a.rushes(&["restore", "p/d"]);
    assert_eq!(a.text("p/d/deleted"), "new");
    a.shell("rm p/d/deleted; mv p/d/renamed p/away");
    assert!(a.rushes_fails(&["restore", "p/d"]).contains("not in the trash"));
}

#[test]
fn t42_a_release_that_is_stopped_goes_on() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    a.rushes(&["reserve", "p", "--for", "1h"]);
    studio.keep_offices_from("store-1").unwrap();
    a.write("p/cut", "v2");
    let release = rushes(&["release", "p"]).current_dir(&a.mount).spawn().unwrap();
    a.rushes_fails(&["sync", "--timeout", "5s"]);
    stop(release);
    studio.mend_link("store-1").unwrap();
    wait_until("it is released", || b.json(&["reservations"]) == json!([]));
    assert_eq!(story(&b, "p/cut"), ["v1", "v2"]);
}

#[test]
fn t42_a_release_that_is_still_waiting_leaves_a_reservation_that_was_renewed() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    a.rushes(&["reserve", "p", "--for", "1h"]);
    studio.keep_offices_from("store-1").unwrap();
    a.write("p/cut", "v2");
    let mut release = rushes(&["release", "p"]).current_dir(&a.mount).spawn().unwrap();
    a.rushes_fails(&["sync", "--timeout", "5s"]);
    let first = b.json(&["reservations"])[0]["until"].take();
    let mut renewal =
        rushes(&["reserve", "p", "--for", "8h"]).current_dir(&a.mount).spawn().unwrap();
    wait_until("it is renewed", || b.json(&["reservations"])[0]["until"] != first);
    studio.mend_link("store-1").unwrap();
    assert!(renewal.wait().unwrap().success() && !release.wait().unwrap().success());
    assert_eq!(b.json(&["reservations"]).as_array().unwrap().len(), 1);
}

#[test]
fn t43_a_restore_to_an_earlier_time_adds_no_deletion_to_a_conflict() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/old"]);
    let then = between_commits();
    share(&a, &b, ["p/cut", "p/new"]);
    race(&studio, (&a, "echo -n a > p/cut"), (&b, "echo -n b > p/cut"));
    assert!(a.rushes_fails(&["restore", "p", "--at", &then]).contains("conflict"));
    assert!(!a.path("p/new").exists());
    assert_eq!(story(&a, "p/cut"), ["v1", "b", "side:a"]);
    a.rushes(&["resolve", "p/cut", "--keep", "mine"]);
    assert_eq!(a.text("p/cut"), "a");
}
