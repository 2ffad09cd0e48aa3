//! A resolve covers only the sides that its author can have seen (C17).

use std::fs::File;
use std::io::Write;
use std::process::Stdio;

use super::race;
use crate::support::*;

/// A's handle, whose saves will lose to B's version.
fn outdated(a: &Workstation, b: &Workstation) -> File {
    share(a, b, ["p/cut"]);
    let open = File::options().read(true).write(true).open(a.path("p/cut")).unwrap();
    b.write("p/cut", "by b");
    sync(b, a);
    open
}

fn save(mut file: &File, text: &[u8]) {
    file.write_all(text).and_then(|()| file.sync_all()).unwrap();
}

#[test]
fn t12_a_listing_outlasts_a_crash() {
    let (studio, a, b) = Studio::pair();
    let open = outdated(&a, &b);
    save(&open, b"first");
    sync(&a, &b);
    assert_eq!(b.conflicts().len(), 1);
    studio.crash_and_restart(&b.name);
    save(&open, b", more");
    sync(&a, &b);
    assert!(b.rushes_fails(&["resolve", "p/cut", "--keep", "current"]).contains("has arrived"));
    assert_conflict(&[&b], "p/cut", "by b", &["first, more"]);
    studio.crash_and_restart(&b.name);
    b.sync();
    b.rushes(&["resolve", "p/cut", "--keep", "current"]);
}

#[test]
fn t12_resolving_a_folder_leaves_a_conflict_that_began_after_the_listing() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/shots/listed", "p/shots/later"]);
    race(&studio, (&a, "echo -n a > p/shots/listed"), (&b, "echo -n b > p/shots/listed"));
    assert_eq!(b.conflicts().len(), 1);
    race(&studio, (&a, "echo -n a > p/shots/later"), (&b, "echo -n b > p/shots/later"));
    assert!(b.rushes_fails(&["resolve", "p/shots", "--keep", "current"]).contains("has arrived"));
    assert_conflict(&[&b], "p/shots/later", "b", &["a"]);
    b.rushes(&["resolve", "p/shots", "--keep", "current"]);
}

#[test]
fn t12_a_resolve_leaves_a_side_that_came_while_it_waited() {
    let (studio, a, b) = Studio::pair();
    let open = outdated(&a, &b);
    save(&open, b"first");
    sync(&a, &b);
    // B's own save holds the command up. An empty side needs no store.
    studio.keep_offices_from("store-1").unwrap();
    b.write("p/other", "queued");
    let mut resolve = rushes(&["resolve", "p", "--keep", "current"]);
    let resolve = resolve.current_dir(&b.mount).stderr(Stdio::piped()).spawn().unwrap();
    b.rushes_fails(&["sync", "--timeout", "5s"]);
    open.set_len(0).and_then(|()| open.sync_all()).unwrap();
    a.sync();
    studio.mend_link("store-1").unwrap();
    let complaint = String::from_utf8(resolve.wait_with_output().unwrap().stderr).unwrap();
    assert!(complaint.contains("has arrived"), "{complaint}");
    assert_eq!(b.conflicts().len(), 1);
}

#[test]
fn t40_a_resolve_leaves_a_current_version_that_came_after_the_listing() {
    let (studio, a, b) = Studio::pair();
    let open = outdated(&a, &b);
    save(&open, b"first");
    sync(&a, &b);
    assert_eq!(a.conflicts().len(), 1);
    b.rushes(&["resolve", "p/cut", "--keep", "current"]);
    b.shell("cat p/cut; echo -n later > p/cut");
    b.sync();
    save(&open, b", more");
    a.sync();
    for keep in ["mine", &super::outside(&studio, "merged", "merged")] {
        assert!(a.rushes_fails(&["resolve", "p/cut", "--keep", keep]).contains("has arrived"));
    }
    assert_conflict(&[&a], "p/cut", "later", &["first, more"]);
    a.rushes(&["resolve", "p/cut", "--keep", "mine"]);
}

#[test]
fn t40_resolving_a_listed_folder_leaves_a_later_conflict_though_its_side_is_ones_own() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/shots/listed", "p/shots/later"]);
    race(&studio, (&a, "echo -n a > p/shots/listed"), (&b, "echo -n b > p/shots/listed"));
    assert_eq!(a.conflicts().len(), 1);
    race(&studio, (&a, "echo -n a > p/shots/later"), (&b, "echo -n b > p/shots/later"));
    assert!(a.rushes_fails(&["resolve", "p/shots", "--keep", "mine"]).contains("has arrived"));
    assert_conflict(&[&a], "p/shots/later", "b", &["a"]);
    a.rushes(&["resolve", "p/shots", "--keep", "mine"]);
}
