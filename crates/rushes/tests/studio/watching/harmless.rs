//! Telling watchers changes nothing, misleads nobody and holds nothing up.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use super::{created, written};
use crate::support::*;

/// B with a watcher of `p` that has had an event, and the process that made it.
fn watched() -> (Studio, Workstation, Workstation, Watcher, String) {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f", "p/g"]);
    let watcher = Watcher::inotifywait(&b.mount, &["p"]);
    a.write("p/first", "1");
    watcher.hears(&created("p/first"));
    let mount = studio.node(&b.name).unwrap().pid.unwrap();
    let helper = a.shell(&format!("cat /proc/{mount}/task/*/children || true")).trim().to_owned();
    (studio, a, b, watcher, helper)
}

#[test]
fn an_event_is_no_load_and_no_save() {
    let (_studio, a, b, watcher, _) = watched();
    a.write("p/f", "theirs");
    watcher.hears(&written("p/f"));
    b.write("p/f", "stale");
    converge(&b, &a);
    assert_eq!(story(&a, "p/f"), ["v1", "theirs", "side:stale"]);
}

#[test]
fn a_late_event_does_not_undo_what_was_done_here_since_and_outlasts_its_helper() {
    let (_studio, a, b, watcher, helper) = watched();
    a.shell(&format!("kill -STOP {helper}; echo 2 > p/g; rm p/f"));
    sync(&a, &b);
    b.shell("echo mine > p/f");
    watcher.hears(&created("p/f"));
    a.shell(&format!("kill -KILL {helper}; echo 1 > p/last"));
    watcher.hears(&format!("{}; {}", written("p/g"), created("p/last")));
    sync(&b, &a);
    assert_eq!([a.text("p/f"), b.text("p/f")], ["mine\n"; 2]);
}

#[test]
fn programs_that_race_the_events_see_each_name_come_once_and_go_once() {
    const FILES: usize = 100;
    let (_studio, a, b, watcher, helper) = watched();
    let current = AtomicUsize::new(0);
    let race = |prefix: &str| {
        let mut turns = [0; FILES];
        while let number @ ..FILES = current.load(SeqCst) {
            let path = b.path(format!("p/{prefix}{number}"));
            let size = fs::metadata(&path).map(|it| assert_eq!(it.len(), 5));
            for answer in [size, fs::read(&path).map(|it| assert_eq!(it, b"whole"))] {
                turns[number] += usize::from(answer.is_ok() != (turns[number] % 2 == 1));
                assert!(answer.is_ok() || errno(answer) == libc::ENOENT);
            }
            assert!(turns[number] <= 2, "{path:?} has come back");
        }
    };
    let change = || {
        for (step, events) in [
            ("printf whole > p/a#", &*created("p/a#")),
            ("mv p/a# p/b#", "MOVED_FROM p/a#; MOVED_TO p/b#"),
            ("rm p/b#", "DELETE p/b#"),
        ] {
            // So that the racers can be at each name just as its turn comes.
            let all =
                format!("for n in {{0..{}}}; do {}; done", FILES - 1, step.replace('#', "$n"));
            a.shell(&format!("kill -STOP {helper}; {all}"));
            sync(&a, &b);
            a.shell(&format!("kill -CONT {helper}"));
            let each = (0..FILES).map(|it| events.replace('#', &it.to_string()));
            let expected = Vec::from_iter(each).join("; ");
            let mut expected = BTreeSet::from_iter(expected.split("; "));
            while !expected.is_empty() {
                let line = watcher.lines.recv_timeout(PATIENCE).unwrap();
                assert!(expected.remove(&*line), "{line}");
                let number: usize = line.rsplit(['a', 'b']).next().unwrap().parse().unwrap();
                current.store((number + 1) % FILES, SeqCst);
            }
        }
    };
    std::thread::scope(|scope| {
        let _racers = ["a", "b"].map(|it| scope.spawn(move || race(it)));
        let changed = std::panic::catch_unwind(std::panic::AssertUnwindSafe(change));
        current.store(FILES, SeqCst);
        changed.unwrap();
    });
}

#[test]
fn a_mount_that_ends_amid_events_takes_its_helper_along_and_leaves_its_folder_empty() {
    for is_killed in [true, false] {
        let (studio, a, b, watcher, helper) = watched();
        a.shell(&format!("kill -STOP {helper}; mkdir p/{{1..300}}"));
        sync(&a, &b);
        a.shell(&format!("kill -CONT {helper}"));
        watcher.until("CREATE");
        if is_killed { studio.kill(&[&b.name]) } else { studio.stop(&[&b.name]) }.unwrap();
        wait_until("the helper has ended", || {
            fs::read_link(format!("/proc/{helper}/exe")).is_err()
        });
        studio.start(&[&b.name]).unwrap();
        assert_eq!(names_in(b.path("p")), names_in(a.path("p")));
    }
}
