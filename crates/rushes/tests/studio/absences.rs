//! What a workstation shows when it is back from an absence.

use std::ffi::OsString;
use std::fs::File;
use std::io::Write;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::symlink;
use std::time::Duration;

use crate::support::*;

/// Bob has read all that `before` made, and is off while Ann does `meanwhile`. He does `look`, and
/// goes offline. Returns what `offline` then prints.
fn after_an_absence(before: &str, meanwhile: &str, look: &str, offline: &str) -> String {
    let (studio, a, b) = Studio::pair();
    a.shell(&format!("mkdir p q; cd p; {before}"));
    sync(&a, &b);
    b.shell("find p -type f -exec cat {} +");
    studio.stop(&[&b.name]).unwrap();
    a.shell(&format!("cd p; {meanwhile}"));
    a.sync();
    studio.start(&[&b.name]).unwrap();
    b.shell(&format!("cd p; {look}"));
    // This asks for no listing in `p`, but waits for those that are on their way.
    b.rushes(&["sync", "q"]);
    studio.go_offline(&b);
    b.shell(&format!("cd p; {offline}"))
}

#[test]
fn v16_a_folder_that_has_taken_anothers_path_does_not_go_back_in_time() {
    let sizes = after_an_absence(
        "mkdir -p staging/sound delivery; printf 1 | tee staging/reel staging/sound/mix; printf 22 > delivery/reel",
        "printf 333 | tee staging/reel staging/sound/mix; mv delivery old; mv staging delivery",
        "ls",
        "stat -c %s delivery/reel delivery/sound/mix",
    );
    assert_eq!(sizes, "3\n3\n");
}

#[test]
fn t99_reserve_and_pin_take_the_folder_that_has_the_path_now_though_the_feed_is_behind() {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.links.uplink = Some("2mbit".parse().unwrap());
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    share(&a, &b, ["p/shot/cut", "p/mix/stem"]);
    b.shell("ls -R p");
    studio.go_offline(&b);
    // Attributes travel in the feed, and these take longer than a command waits for it.
    let backlog = "[(open(f'p/{n}', 'w').close(), os.setxattr(f'p/{n}', 'user.a', os.urandom(60000))) for n in range(80)]";
    a.shell(&format!("python3 -c \"import os; {backlog}\""));
    a.sync();
    a.shell("cd p; for f in shot mix; do mv $f old-$f; mkdir $f; echo new > $f/take; done");
    a.sync();
    studio.go_online(&b);
    let (reserved, pinned) = std::thread::scope(|scope| {
        let pinning = scope.spawn(|| b.json(&["pin", "p/mix"]));
        (b.json(&["reserve", "p/shot", "--for", "1h"]), pinning.join().unwrap())
    });
    assert_eq!(reserved["path"].as_str(), b.path("p/shot").to_str());
    assert_eq!(pinned["bytes"], "new\n".len());
}

#[test]
fn v17_a_marker_brings_all_the_folders_that_it_vouches_for() {
    for marker in ["DONE", "card/ascmhl/2.mhl", "ascmhl/1.mhl"] {
        let frames = after_an_absence(
            "mkdir -p card/ascmhl card/clips/a; echo old > card/clips/a/1",
            &format!("echo new > card/clips/a/2; mkdir -p $(dirname {marker}); echo 2 > {marker}"),
            &format!("cat {marker}"),
            "ls card/clips/a",
        );
        assert_eq!(frames, "1\n2\n", "{marker}");
    }
}

#[test]
fn v15_an_open_log_can_be_locked_though_its_folder_is_stale() {
    let (studio, a, b) = Studio::pair();
    b.shell("mkdir q; cd q; mkdir $(seq 300)");
    share(&b, &a, ["p/logs/log"]);
    let mut log = File::options().append(true).open(a.path("p/logs/log")).unwrap();
    a.shell("ls q/*");
    studio.go_offline(&a);
    b.shell("printf b >> p/logs/log");
    b.sync();
    studio.stop(&["hub-1"]).unwrap();
    studio.start(&["hub-1"]).unwrap();
    studio.go_online(&a);
    log.lock().unwrap();
    log.write_all(b"a").unwrap();
    drop(log);
    sync(&a, &b);
    assert_eq!(b.text("p/logs/log"), "v1ba");
}

#[test]
fn v14_far_behind_on_a_slow_link_a_listing_waits_its_turn_and_no_pin_is_ready() {
    let mut spec = Studio::spec(&[("home", 1), ("soho", 1)]);
    spec.links.namespaces = true;
    let studio = Studio::up(&spec);
    let [laptop, farm] = ["home-1", "soho-1"].map(|it| studio.workstation(it));
    farm.write("q/other/notes", "x");
    share(&farm, &laptop, ["p/edit/cut", "p/links/first"]);
    names_in(laptop.path("p/links"));
    laptop.rushes(&["pin", "p/edit"]);
    studio.go_offline(&laptop);
    // Fifty seconds of the link, however they are compressed.
    for number in 0..1550 {
        let target = Vec::from_iter(random_bytes(number, 4000).into_iter().map(|it| it.max(1)));
        symlink(OsString::from_vec(target), farm.path(format!("p/links/{number}"))).unwrap();
    }
    farm.write("p/edit/cut", "v2");
    farm.sync();
    studio.limit_ports(&[&laptop.name], Some("1mbit".parse().unwrap())).unwrap();
    studio.go_online(&laptop);
    std::thread::scope(|threads| {
        let listing = threads.spawn(|| names_in(laptop.path("q/other")));
        std::thread::sleep(Duration::from_secs(3));
        let pins = laptop.status()["pins"].clone();
        assert_eq!(listing.join().unwrap(), ["notes"]);
        assert_eq!(pins[0]["ready"], false);
    });
    wait_until("the pin is ready", || laptop.status()["pins"][0]["ready"] == true);
    assert_eq!(laptop.text("p/edit/cut"), "v2");
}
