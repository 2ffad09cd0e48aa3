//! Work goes on with no hub, across restarts, and is replayed once when it is back.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use crate::support::*;

#[test]
fn a_day_offline_across_restarts_is_replayed_in_order() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/edit", "p/move", "p/delete", "p/d/inner"]);
    studio.go_offline(&a);
    a.shell("cd p; echo -n +1 >> edit; mkdir -p new/deep; mv move new/deep/moved; ln -s edit link");
    studio.crash_and_restart(&a.name);
    a.shell(
        "cd p; echo -n +2 >> edit; rm delete; mv d new/d; echo -n again > delete; chmod 600 edit",
    );
    studio.stop(&[&a.name]).unwrap();
    studio.start(&[&a.name]).unwrap();
    let survey = "find p -type f -printf '%p %m %T@ ' -exec grep '' {} ';' | sort; readlink p/link";
    let before = a.shell(survey);
    let status = a.status();
    assert!(status["queued"].as_u64() > Some(0) && status["safe_to_shut_down"] == false);
    studio.go_online(&a);
    converge(&a, &b);
    assert_eq!([a.shell(survey), b.shell(survey)], [before.clone(), before]);
    assert_eq!(story(&b, "p/edit"), ["v1", "v1+1", "v1+1+2"]);
    assert_eq!(b.shell("cat p/new/deep/moved p/new/d/inner p/delete"), "v1v1again");
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn s6_a_save_whose_reply_is_lost_is_not_made_twice_and_the_next_follows_it() {
    let (studio, a, b) = Studio::pair();
    share_by_style(&a, &b, "p");
    // The saves wait in the frozen hub's socket, and A is cut off before it can hear the verdicts.
    for (style, file) in by_style("p") {
        let mut editor = studio.program();
        editor.read(a.path(&file)).unwrap();
        studio.pause(&["hub-1"]).unwrap();
        editor.save(a.path(&file), "v2", style).unwrap();
        wait_until("the save has been sent", || {
            let changes = a.status()["changes"].take();
            changes.as_array().unwrap().iter().all(|change| change["state"] != "uploading")
        });
        studio.cut(&[&a.name]).unwrap();
        studio.resume(&["hub-1"]).unwrap();
        wait_until("the hub has committed it", || {
            fs::read(b.path(&file)).is_ok_and(|it| it == b"v2")
        });
        assert_ne!(a.status()["queued"], 0, "A heard the verdict");
        editor.save(a.path(&file), "v3", style).unwrap();
        studio.go_online(&a);
        sync(&a, &b);
        assert_eq!(story(&b, &file), ["v1", "v2", "v3"], "{style:?}");
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn s7_an_old_copy_of_a_disk_repeats_nothing_and_hides_nothing() {
    let (studio, a, b) = Studio::pair();
    share_by_style(&a, &b, "p");
    let save_all = |content: &str| {
        for (style, file) in by_style("p") {
            fs::read(a.path(&file)).unwrap();
            style.save(&a.path(file), content.as_bytes()).unwrap();
        }
    };
    studio.go_offline(&a);
    save_all("v2");
    a.shell("mkdir p/d; echo new > p/d/new; echo gone > p/gone");
    studio.pause(&[&a.name]).unwrap();
    studio.back_up_disk(&a.name).unwrap();
    studio.resume(&[&a.name]).unwrap();
    studio.go_online(&a);
    save_all("v3");
    a.shell("rm p/gone");
    a.sync();

    studio.roll_back_disk(&a.name).unwrap();
    studio.start(&[&a.name]).unwrap();
    a.sync();
    save_all("v4");
    converge(&a, &b);
    by_style("p").for_each(|(_, file)| assert_eq!(story(&b, &file), ["v1", "v2", "v3", "v4"]));
    assert_eq!(story(&b, "p/d/new"), ["new\n"]);
    assert!(!a.path("p/gone").exists() && !b.path("p/gone").exists());
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn r3_a_version_that_was_seen_is_not_taken_back_by_a_crash_or_a_lagging_replica() {
    let studio = Studio::up(&Spec { hubs: 3, ..Studio::spec(&[("soho", 1), ("leith", 1)]) });
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    share(&b, &a, ["p/f"]);
    let leader = studio.leader().unwrap();
    let mut hubs = vec!["hub-1", "hub-2", "hub-3"];
    let lagging = hubs.remove(usize::from(hubs[0] == leader));
    studio.cut(&[lagging]).unwrap();
    b.write("p/f", "v2");
    wait_until("A has seen v2", || a.text("p/f") == "v2");
    studio.kill(&[&a.name]).unwrap();
    studio.kill(&hubs).unwrap();
    studio.heal(&[lagging]).unwrap();
    studio.start(&[&a.name]).unwrap();
    for _ in 0..20 {
        assert_eq!(a.text("p/f"), "v2");
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}

#[test]
fn what_an_unchecked_folder_showed_while_the_hub_was_away_is_put_right_when_it_returns() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/d/edited", "p/d/deleted", "p/d/renamed", "p/d/locked", "q/f"]);
    studio.crash_and_restart(&a.name);
    // A sync would check the folders under its path.
    let reach_the_hub = || a.rushes(&["sync", "q"]);
    reach_the_hub();
    b.shell(
        "cd p/d; echo new > new; echo more >> edited; rm deleted; mv renamed to; chmod 400 locked",
    );
    b.sync();
    // By name, since listing the folder would have it checked.
    let survey = "cd p/d; stat -c '%n %s %a' new edited deleted renamed to locked 2>&1 || true";
    studio.go_offline(&a);
    assert_ne!(a.shell(survey), b.shell(survey));
    studio.go_online(&a);
    reach_the_hub();
    assert_eq!(a.shell(survey), b.shell(survey));
}

#[test]
fn r3_a_newer_version_that_is_not_cached_is_an_error_and_never_the_older_one() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/f"]);
    b.write("p/f", "v2, longer");
    sync(&b, &a);
    assert_eq!(fs::metadata(a.path("p/f")).unwrap().len(), 10);
    studio.go_offline(&a);
    assert!(fs::read(a.path("p/f")).is_err());
    studio.crash_and_restart(&a.name);
    assert!(fs::read(a.path("p/f")).is_err());
}

#[test]
fn r3_evicting_a_version_or_its_folder_never_brings_back_the_one_before() {
    let spec = Spec { cache_bytes: 32 * MIB, ..Studio::spec(&[("soho", 1), ("leith", 1)]) };
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let second = random_bytes(1, 8 * MIB);
    // The same bytes stay pinned under another name, so the first version is always to hand.
    share(&b, &a, ["p/f", "pinned/f"]);
    a.rushes(&["pin", "pinned"]);
    b.write("p/f", &second);
    sync(&b, &a);
    assert!(a.read("p/f") == second);
    let assert_evicted = |what: &str| {
        assert_eq!(errno(fs::read(a.path("p/f")).map(|it| it.len())), libc::EIO, "{what}");
        assert_eq!(a.text("pinned/f"), "v1");
    };

    let filler = random_bytes(2, 96 * MIB);
    b.write("p/filler", &filler);
    sync(&b, &a);
    assert!(a.read("p/filler") == filler);
    studio.go_offline(&a);
    studio.crash_and_restart(&a.name);
    assert_evicted("its blocks");

    studio.go_online(&a);
    wait_until("it can be read", || fs::read(a.path("p/f")).is_ok_and(|it| it == second));
    studio.stop(&[&a.name]).unwrap();
    fs::write(a.data.join("settings.toml"), "[drive]\nmax_view_entries = 20").unwrap();
    studio.start(&[&a.name]).unwrap();
    (0..50).for_each(|number| b.write(format!("crowded/{number}"), ""));
    sync(&b, &a);
    assert_eq!(names_in(a.path("crowded")).len(), 50);
    a.sync();
    studio.go_offline(&a);
    for _ in 0..2 {
        assert_evicted("its folder");
        studio.crash_and_restart(&a.name);
    }
}

#[test]
fn r4_offline_what_is_cached_works_and_the_rest_is_an_error() {
    let (studio, a, b) = Studio::pair();
    let clip = random_bytes(4, 64 * MIB);
    b.write("p/clip.mov", &clip);
    b.write("p/uncached", "unlike any cached content");
    b.write("p/unvisited/f", "v1");
    share(&b, &a, ["p/cached"]);
    let read_clip = |offset: u64| {
        let mut bytes = vec![0; 4096];
        File::open(a.path("p/clip.mov"))?.read_exact_at(&mut bytes, offset).map(|()| bytes)
    };
    read_clip(0).unwrap();
    studio.go_offline(&a);
    for _ in ["after a cut", "after a start offline"] {
        assert_eq!(errno(fs::read(a.path("p/uncached"))), libc::EIO);
        assert_eq!(errno(read_clip(50 * MIB)), libc::EIO);
        let listing =
            fs::read_dir(a.path("p/unvisited")).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        assert_eq!(errno(listing), libc::EIO);
        assert_eq!(errno(fs::metadata(a.path("p/unvisited/f"))), libc::EIO);
        assert_eq!(names_in(a.path("p")), ["cached", "clip.mov", "uncached", "unvisited"]);
        a.shell("df .; ls -l p");
        assert!(a.text("p/cached") == "v1" && read_clip(0).unwrap() == clip[..4096]);
        studio.crash_and_restart(&a.name);
    }
    studio.go_online(&a);
    wait_until("reads work again", || {
        fs::read(a.path("p/unvisited/f")).is_ok_and(|it| it == b"v1")
    });
}

#[test]
fn r4_an_uncached_read_fails_within_2_s_of_a_silent_cut_and_then_within_50_ms() {
    let (studio, a, b) = Studio::pair();
    ["p/a", "p/b", "p/clip", "p/unvisited/f"].iter().for_each(|file| b.write(file, file));
    b.write("p/clip", random_bytes(1, 16 * MIB));
    sync(&b, &a);
    assert_eq!(names_in(a.path("p")).len(), 4);
    let clip = File::open(a.path("p/clip")).unwrap();
    let assert_fails_within = |limit_ms, what: &str, call: &dyn Fn() -> std::io::Result<()>| {
        let began = std::time::Instant::now();
        assert_eq!(errno(call()), libc::EIO, "{what}");
        assert!(began.elapsed().as_millis() <= limit_ms, "{what} took {:?}", began.elapsed());
    };
    studio.cut(&[&a.name]).unwrap();
    assert_fails_within(2000, "the first read", &|| fs::read(a.path("p/a")).map(drop));
    a.wait_for_status("online", false);
    assert_fails_within(50, "an open", &|| fs::read(a.path("p/b")).map(drop));
    assert_fails_within(50, "a range", &|| clip.read_exact_at(&mut [0; 100], 12 * MIB));
    assert_fails_within(50, "a listing", &|| {
        fs::read_dir(a.path("p/unvisited"))?.try_for_each(|entry| entry.map(drop))
    });
}
