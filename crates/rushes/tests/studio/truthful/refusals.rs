//! `rushes status` has the reason for each refused change (P79), and says nothing of ordinary work.

use super::race;
use crate::support::*;

#[test]
fn t32_status_has_the_reason_for_each_kind_of_refusal() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/Shot", "p/cut", "p/other"]);
    a.shell("cp -a p/Shot p/copy; cp -a p q; mkdir -p p; sed -i s/1/2/ p/copy; ! mkdir p");
    assert_eq!(a.status()["notices"], json!([]));

    race(&studio, (&a, "echo a > p/cut"), (&b, "echo b > p/cut"));
    let side = names_in(a.path("p")).into_iter().find(|it| it.contains("(conflict")).unwrap();
    let large = "-v $(head -c 60000 /dev/zero | tr '\\0' x) other";
    let large = format!("for n in 1 2 3; do setfattr -n user.$n {large} || exit 1; done");
    for (script, name, words) in [
        ("echo b > shot", "shot", "another spelling"),
        (&format!("echo b > '{side}'"), &side, "read-only"),
        ("mv other SHOT", "SHOT", "another spelling"),
        (&format!("rm -f '{side}'"), &side, "read-only"),
        ("ln Shot link", "link", "hard links"),
        (&format!("mv '{side}' free"), &side, "read-only"),
        ("mkfifo pipe", "pipe", "pipes"),
        ("truncate -s 9T Shot", "Shot", "8 TiB"),
        ("setfattr -n trusted.key -v 1 Shot", "Shot", "`user.`"),
        (&large, "other", "their limit"),
    ] {
        a.shell(&format!("cd p; if ({script}); then exit 1; fi"));
        let last = a.status()["notices"].as_array().unwrap().last().unwrap().clone();
        assert_eq!(last["path"], json!(a.path("p").join(name)), "{script}");
        assert!(last["text"].as_str().unwrap().contains(words), "{script}: {last}");
    }
}

#[test]
fn t32_a_link_that_its_program_went_round_is_not_listed() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    a.shell("cd p; if ln cut link; then exit 1; fi");
    let notices = a.status()["notices"].take();
    assert_eq!(notices.as_array().unwrap().len(), 1);
    // Git renames each new object when it cannot link it, and a clone copies them.
    a.shell(
        "git init -q p/repo; cd p/repo; for n in $(seq 20); do echo $n > $n; done; git add .
         git -c user.name=t -c user.email=t@example.com commit -qm all; git clone -q . ../clone",
    );
    assert_eq!(a.status()["notices"], notices);
}

#[test]
fn t32_refusals_leave_room_on_the_screen_for_other_notices() {
    let (_studio, a, b) = Studio::pair();
    a.write("p/cut", "ann");
    sync(&a, &b);
    b.shell("echo bob > p/cut");
    sync(&b, &a);
    assert_told(&a, "had not read it");
    a.shell("cd p; for n in $(seq 20); do mkfifo $n || true; done");
    let status = a.rushes(&["status"]);
    assert!(status.contains("had not read it") && status.contains("pipes"), "{status}");
}

#[test]
fn t57_status_has_the_reason_for_a_rename_that_was_refused_offline() {
    let (studio, a, b) = Studio::pair();
    a.shell("mkdir -p p/cut/s; echo 1 > p/cut/s/g");
    sync(&a, &b);
    b.shell("cd p; mkdir -p new/s; echo 2 > new/s/g; mv cut old; mv new cut");
    sync(&b, &a);
    assert_eq!(names_in(a.path("p")), ["cut", "old"]);
    studio.go_offline(&a);
    assert_eq!(errno(std::fs::rename(a.path("p/cut"), a.path("p/aside"))), libc::EIO);
    assert!(a.status()["notices"].to_string().contains("was not changed"), "no reason is listed");
}

#[test]
fn t57_a_reason_stays_when_another_program_makes_that_name() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    a.shell("cd p; if ln cut link; then exit 1; fi");
    assert_told(&a, "hard links");
    a.shell("cp p/cut p/link");
    assert!(a.status()["notices"].to_string().contains("hard links"), "the reason has gone");
}
