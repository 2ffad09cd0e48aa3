//! `rushes changes`, and what watchers hear after an absence.

use std::collections::BTreeSet;
use std::process::Command;

use super::{created, written};
use crate::support::*;

fn follow(workstation: &Workstation, arguments: &[&str]) -> Watcher {
    let watcher =
        Watcher::start(rushes(&["changes"]).args(arguments).current_dir(&workstation.mount));
    watcher.hears("Watching ");
    watcher
}

fn next(watcher: &Watcher, on: &Workstation) -> String {
    let change: Value =
        serde_json::from_str(&watcher.lines.recv_timeout(PATIENCE).unwrap()).unwrap();
    let words = ["kind", "from", "path"].into_iter().filter_map(|it| change[it].as_str());
    Vec::from_iter(words).join(" ").replace(&format!("{}/", on.mount.display()), "")
}

#[test]
fn limit_f13_f14_a_local_disks_watcher_also_misses_the_first_events_in_a_new_folder() {
    const WORK: &str = "mkdir p/done; mv p/f p/done/f; echo 2 > p/done/f";
    let (studio, a, b) = Studio::pair();
    let local = studio.scratch();
    let shell =
        |script: &str| succeed(Command::new("bash").args(["-ec", script]).current_dir(&local));
    shell("mkdir p; echo 1 > p/f");
    let control = Watcher::inotifywait(&local, &["-r", "p"]);
    let pid = control.process.id();
    shell(&format!("kill -STOP {pid}; {WORK}; mkdir p/last; kill -CONT {pid}"));
    let heard = control.until("p/last");
    assert!(heard.iter().any(|it| it == "MOVED_FROM p/f"), "{heard:?}");
    assert!(!heard.iter().any(|it| it.contains("p/done/f")), "{heard:?}");

    share(&a, &b, ["p/f"]);
    assert_eq!(names_in(b.path("p")), ["f"]);
    let inotify = Watcher::inotifywait(&b.mount, &["-r", "p"]);
    a.shell("chmod 600 p/f");
    a.sync();
    inotify.until("ATTRIB p/f");
    let watcher = follow(&b, &["p", "--json"]);
    studio.pause(&[&b.name]).unwrap();
    a.shell(&format!("cat p/f; {WORK}"));
    a.sync();
    studio.resume(&[&b.name]).unwrap();
    let mut tree = BTreeSet::from(["p/f".to_owned()]);
    while Vec::from_iter(&tree) != ["p/done", "p/done/f"] {
        match Vec::from_iter(next(&watcher, &b).split(' '))[..] {
            ["created", path] => assert!(tree.insert(path.into())),
            ["deleted", path] => assert!(tree.remove(path)),
            ["renamed", from, to] => assert!(tree.remove(from) && tree.insert(to.into())),
            ref other => assert!(matches!(other, ["saved", path] if tree.contains(*path))),
        }
    }

    // On the drive, inotify tells all that it told the control: the new folder, and that the file has left.
    a.shell("mkdir p/last");
    a.sync();
    let on_drive =
        Vec::from_iter(inotify.until("p/last").iter().map(|it| it.replace("DELETE", "MOVED_FROM")));
    assert!(heard.iter().all(|it| on_drive.contains(it)), "{heard:?} against {on_drive:?}");
}

#[test]
fn changes_prints_everyones_commits_under_its_path() {
    let (studio, a, b) = Studio::pair();
    a.shell("mkdir -p p/in/deep p/out; echo 1 > p/in/deep/old");
    sync(&a, &b);
    assert!(b.rushes_fails(&["changes", "p/typo"]).contains("does not exist"));
    let (watcher, for_people) = (follow(&b, &["p/in", "--json"]), follow(&b, &["p/out"]));
    for (author, script, changes) in [
        (&a, "rm p/in/deep/old", &["deleted p/in/deep/old"][..]),
        (&a, "echo 1 > p/out/$'\\e[2J'; echo 1 > p/in/f", &["created p/in/f"]),
        (&b, "echo 2 >> p/in/f", &["saved p/in/f"]),
        (&a, "chmod 600 p/in/f", &["attributes p/in/f"]),
        (&b, "mv p/in/f p/g", &["renamed p/in/f p/g"]),
        (&a, "rm -r p/in", &["deleted p/in/deep", "deleted p/in"]),
        (
            &a,
            "mkdir -p p/in/d; echo > p/in/d/f",
            &["created p/in", "created p/in/d", "created p/in/d/f"],
        ),
        (&b, "mkdir p/in/e; echo > p/in/e/f", &["created p/in/e", "created p/in/e/f"]),
        (&a, "echo > p/in/last", &["created p/in/last"]),
    ] {
        author.shell(script);
        converge(&a, &b);
        changes.iter().for_each(|it| assert_eq!(next(&watcher, &b), *it, "{script}"));
    }
    let line = for_people.lines.recv_timeout(PATIENCE).unwrap();
    assert!(
        line.contains("created") && line.ends_with(&a.user) && !line.contains('\x1b'),
        "{line}"
    );
    studio.stop(&[&b.name]).unwrap();
    for_people.hears("the workstation stopped");
}

/// A hub that has restarted cannot resume the feed, so only listings can tell.
#[test]
fn nothing_is_missed_after_an_absence() {
    let (studio, a, b) = Studio::pair();
    a.shell("mkdir p; for name in deleted moved same saved; do echo $name > p/$name; done");
    sync(&a, &b);
    let changes = follow(&b, &["--json"]);
    let watcher = Watcher::inotifywait(&b.mount, &["p"]);
    studio.go_offline(&b);
    a.shell("cd p; rm deleted; mv moved renamed; echo 2 > saved; echo 3 > new");
    a.sync();
    studio.crash_and_restart("hub-1");
    studio.go_online(&b);
    b.sync();
    a.write("p/last", "1");

    let (new, saved) = (created("p/new"), written("p/saved"));
    let expected =
        format!("{new}; {saved}; DELETE p/deleted; MOVED_FROM p/moved; MOVED_TO p/renamed");
    let (mut heard, mut expected) = (watcher.until("p/last"), Vec::from_iter(expected.split("; ")));
    let mut printed = [(); 4].map(|()| next(&changes, &b));
    let _ = (heard.sort(), expected.sort(), printed.sort());
    assert_eq!(heard, expected);
    assert_eq!(
        printed,
        ["created p/new", "deleted p/deleted", "renamed p/moved p/renamed", "saved p/saved"]
    );
}

#[test]
fn f13_f14_a_batch_is_told_commit_by_commit_at_the_paths_that_each_had() {
    let (studio, a, b) = Studio::pair();
    a.shell("mkdir -p p/take; echo 1 > p/take/f");
    sync(&a, &b);
    let watcher = follow(&b, &["p", "--json"]);
    studio.pause(&["store-1"]).unwrap();
    b.shell("cd p; chmod 640 take/f; mv take/f g; mv take done");
    studio.resume(&["store-1"]).unwrap();
    b.sync();
    for expected in ["attributes p/take/f", "renamed p/take/f p/g", "renamed p/take p/done"] {
        assert_eq!(next(&watcher, &b), expected);
    }
}
