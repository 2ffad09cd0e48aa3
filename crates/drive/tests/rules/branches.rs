//! A git branch whose objects cannot be sent.

use rushes_ledger::Change;

use crate::rendering::set_aside;
use crate::support::*;

fn move_branch(on: &mut Station, branch: &str, tip: &str) {
    let (git, path) = (process(), format!("p/refs/heads/{branch}"));
    on.stat(&path).is_ok().then(|| on.read(&git, &path));
    let lock = on.open_empty(&git, &format!("{path}.lock")).unwrap();
    on.put(&lock, tip);
    on.close(&git, &lock);
    on.run();
    on.rename(&git, &format!("{path}.lock"), &path).unwrap();
}

fn with_repository() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    ["p/objects", "p/refs", "p/refs/heads"].iter().for_each(|it| _ = a.mkdir(it).unwrap());
    a.write(&process(), "p/HEAD", "main");
    move_branch(&mut a, "main", "old");
    sync(&mut a, &mut b);
    assert_eq!(b.names("p/refs/heads"), ["main"]);
    (hub, a, b)
}

/// Moves an old branch twice and a new one. None shows until `mend`, and no lock stays meanwhile.
fn assert_branches_wait(
    a: &mut Station,
    b: &mut Station,
    mend: impl FnOnce(&mut Station, &mut Station),
) {
    for (branch, tip) in [("main", "next"), ("main", "new"), ("topic", "new")] {
        move_branch(a, branch, tip);
    }
    for _ in 0..2 {
        sync(a, b);
        assert_eq!(b.names("p/refs/heads"), ["main"]);
        assert_eq!([&mut *a, &mut *b].map(|it| it.peek("p/refs/heads/main")), ["new", "old"]);
        a.restart();
    }
    mend(a, b);
    sync(a, b);
    assert_eq!(b.names("p/refs/heads"), ["main", "topic"]);
    assert_eq!(["main", "topic"].map(|it| b.peek(&format!("p/refs/heads/{it}"))), ["new"; 2]);
    assert_eq!(a.status().changes, []);
}

#[test]
fn o155_a_branch_waits_for_an_object_that_was_damaged_and_its_lock_does_not() {
    let (_hub, mut a, mut b) = with_repository();
    a.stall_uploads_from = 10;
    a.write(&process(), "p/objects/new", "an object that is damaged");
    set_aside(&mut a, "p/objects/new");
    assert_branches_wait(&mut a, &mut b, |a, _| a.write(&process(), "p/objects/new", "whole"));
}

#[test]
fn o155_so_it_does_for_one_that_is_held() {
    let (hub, mut a, mut b) = with_repository();
    a.disconnect();
    a.write(&process(), "p/objects/new", "an object");
    let term = std::time::Duration::from_secs(600);
    b.request(Change::Reserve { scope: hub.entry("p/objects").id, term });
    a.connect();
    assert_branches_wait(&mut a, &mut b, |_, _| hub.pass(2 * term));
}
