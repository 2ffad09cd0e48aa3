//! A file that says that the work beside it is finished.

use std::time::Duration;

use crate::support::*;

/// Longer than any step of a save waits for the next.
const JOINING: Duration = Duration::from_secs(3);

#[test]
fn s13_a_marker_follows_every_save_closed_before_it_in_its_folder_and_below() {
    let (studio, a, b) = Studio::pair();
    // With the store paused, content cannot commit. None of these has any that the store lacks.
    let ways = [
        ("beside", "beside/DONE", "touch beside/DONE"),
        ("above/exr", "above/v2.done", ": > above/v2.done"),
        ("unlisted", "unlisted/ready", "touch unlisted/ready"),
        ("moved", "moved/card.mhl", "mv checksums moved/card.mhl"),
        ("deep/root/clip", "deep/card.mhl", ": > deep/card.mhl"),
        ("asc/clips", "asc/ascmhl/1.mhl", "mkdir asc/ascmhl; : > asc/ascmhl/1.mhl"),
        ("linked", "linked/DONE", "ln -s .. linked/DONE"),
    ];
    share(&a, &b, ["checksums"]);
    let frames = |folder| SaveStyle::ALL.map(|style| (style, format!("{folder}/{style:?}.exr")));
    share(&a, &b, ways.iter().flat_map(|(folder, ..)| frames(*folder)).map(|(_, frame)| frame));
    studio.keep_offices_from("store-1").unwrap();
    for (folder, _, mark) in ways {
        frames(folder).iter().for_each(|(style, it)| style.save(&a.path(it), b"v2").unwrap());
        a.shell(mark);
    }
    for restarts in [false, true] {
        if restarts {
            studio.crash_and_restart(&a.name);
        }
        std::thread::sleep(JOINING);
        b.sync();
        ways.iter().for_each(|(_, marker, _)| assert!(!b.path(marker).exists(), "{marker}"));
    }
    studio.mend_link("store-1").unwrap();
    for (folder, marker, _) in ways {
        wait_until(&format!("B sees {marker}"), || b.path(marker).exists());
        frames(folder).iter().for_each(|(_, frame)| assert_eq!(b.text(frame), "v2", "{frame}"));
    }
}

#[test]
fn s13_touching_an_old_marker_and_a_save_that_is_closed_and_still_open_count_too() {
    let (studio, a, b) = Studio::pair();
    a.shell("mkdir p; touch -d 2001-02-03 p/DONE");
    share(&a, &b, ["p/movie.mov"]);
    studio.keep_offices_from("store-1").unwrap();
    let mut movie = std::fs::File::create(a.path("p/movie.mov")).unwrap();
    std::io::Write::write_all(&mut movie, b"v2").unwrap();
    let mut child = std::process::Command::new("cat");
    let mut holder = child.stdin(std::process::Stdio::piped()).stdout(movie).spawn().unwrap();
    drop(child);
    a.shell("touch p/DONE; mkdir later");
    wait_until("B sees a later change", || b.path("later").exists());
    let is_touched = || b.shell("date -r p/DONE +%Y") != "2001\n";
    assert!(!is_touched());
    studio.mend_link("store-1").unwrap();
    wait_until("B sees the new time", is_touched);
    assert_eq!(b.text("p/movie.mov"), "v2");
    holder.wait().unwrap();
}

#[test]
fn s13_no_other_file_waits() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/shot/exr/f.1.exr", "p/other/f", "p/shot/exr/notes"]);
    studio.keep_offices_from("store-1").unwrap();
    a.write("p/shot/exr/f.1.exr", "v2");
    a.shell(
        "touch p/ready p/other/DONE; cd p/shot/exr
         touch f.2.exr bin.lck; mkdir made; mv notes moved; touch guard; flock guard true",
    );
    for name in ["f.2.exr", "bin.lck", "made", "moved", "guard", "../../ready", "../../other/DONE"]
    {
        wait_until(&format!("B sees {name}"), || b.path("p/shot/exr").join(name).exists());
    }
    assert_eq!(b.text("p/shot/exr/f.1.exr"), "v1");
}

#[test]
fn s13_a_marker_does_not_wait_for_a_held_save() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/held/f.exr", "p/f.exr"]);
    studio.go_offline(&a);
    b.rushes(&["reserve", "p/held", "--for", "1h"]);
    a.shell("echo v2 > p/held/f.exr; echo v3 > p/held/f.exr; echo v2 > p/f.exr; echo ok > p/DONE");
    studio.go_online(&a);
    wait_until("B sees the marker", || b.path("p/DONE").exists());
    assert_eq!([b.text("p/f.exr"), b.text("p/held/f.exr")], ["v2\n", "v1"]);
}

#[test]
fn v13_after_a_start_and_a_sync_the_folders_visited_before_are_current_offline() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/shot/out/one", "p/shot/out/two"]);
    assert_eq!(names_in(b.path("p/shot/out")).len(), 2);
    studio.stop(&[&b.name]).unwrap();
    a.shell("cd p/shot/out; echo new > new");
    a.sync();
    studio.start(&[&b.name]).unwrap();
    b.sync();
    studio.go_offline(&b);
    assert_eq!(names_in(b.path("p/shot/out")).len(), 3, "it shows what it had before the start");
}
