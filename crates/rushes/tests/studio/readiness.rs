//! A pin or an order is met file by file and desk by desk, and is ready only once that is checked.

use std::fs::{self, File};
use std::io::Read;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::support::*;

fn far_pair(cache_bytes: u64) -> (Studio, Workstation, Workstation) {
    let studio = Studio::up(&Spec { cache_bytes, ..Studio::spec(&[("soho", 1), ("leith", 1)]) });
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    (studio, desk, author)
}

#[track_caller]
fn wait_for_words(desk: &Workstation, list: &str, words: &str) -> String {
    let mut said = String::new();
    wait_until(words, || {
        let says = desk.status()[list].to_string();
        if says != said {
            println!("{says}");
        }
        said = says;
        said.contains(words)
    });
    said
}

#[test]
fn d77_a_pin_of_a_conflicted_file_or_of_its_side_keeps_both() {
    let studio = Studio::with_offices(&[("home", 1), ("soho", 2)]);
    let [desk, first, second] = ["home-1", "soho-1", "soho-2"].map(|it| studio.workstation(it));
    let save = |author: &Workstation, text: &str| {
        ["a", "b"]
            .iter()
            .for_each(|it| author.write(format!("film/{it}/mix"), [it, text].concat()));
        converge(&first, &second);
    };
    save(&second, "base");
    ["film/a/mix", "film/b/mix"].iter().for_each(|it| _ = first.read(it));
    save(&first, "first");
    save(&second, "second");
    desk.sync();
    let both = |folder: &str| {
        let names = names_in(first.path(folder));
        assert_eq!(names.len(), 2);
        Vec::from_iter(names.iter().map(|it| format!("{folder}/{it}")))
    };
    let paths = Vec::from_iter(both("film/a").into_iter().chain(both("film/b").into_iter().rev()));
    paths.iter().for_each(|it| _ = desk.rushes(&["pin", it]));
    studio.go_offline(&desk);
    paths.iter().for_each(|it| assert_eq!(desk.text(it), first.text(it)));
}

#[test]
fn d75_a_file_that_cannot_be_had_stops_no_other() {
    for (verb, list) in [("pin", "pins"), ("warm", "warming")] {
        let (studio, desk, author) = far_pair(256 * MIB);
        author.write("film/edit/cut", "first");
        sync(&author, &desk);
        desk.rushes(&[verb, "film/edit"]);
        studio.kill(&[&desk.name]).unwrap();
        author.write("film/edit/a.mov", random_bytes(1, MIB));
        author.rushes(&["sync", "--archived"]);
        lose_every_block(&studio);
        author.write("film/edit/cut", random_bytes(2, 3 * MIB));
        author.wait_for_status("store_reachable", true);
        author.sync();
        // Its office would mend the store.
        studio.kill(&[&author.name]).unwrap();
        studio.start(&[&desk.name]).unwrap();
        desk.sync();
        let state = wait_for_words(&desk, list, "no sound copy");
        studio.go_offline(&desk);
        assert!(desk.read("film/edit/cut") == random_bytes(2, 3 * MIB));
        assert!(state.contains("a.mov"), "{state}");
    }
}

#[test]
fn d75_automatic_warming_goes_on_past_files_that_cannot_be_had() {
    let offices = Studio::spec(&[("soho", 1), ("leith", 1), ("digbeth", 1)]);
    let studio = Studio::up(&Spec { auto_warm: true, ..offices });
    let [desk, lost, farm] = ["soho-1", "leith-1", "digbeth-1"].map(|it| studio.workstation(it));
    let wait_for_warmed = |bytes: u64| {
        desk.wait_for_status("auto_warmed", json!({ "bytes": bytes, "read_bytes": 0 }))
    };
    farm.write("film/shot/read", "first");
    sync(&farm, &desk);
    desk.read("film/shot/read");
    farm.write("film/shot/early", random_bytes(0, MIB));
    sync(&farm, &lost);
    wait_for_warmed(MIB);
    studio.stop(&[&desk.name]).unwrap();

    (1..20).for_each(|it| lost.write(format!("film/shot/a{it}"), random_bytes(it, 100 * KIB)));
    lost.rushes(&["sync", "--archived"]);
    studio.kill(&[&lost.name]).unwrap();
    lose_every_block(&studio);
    farm.wait_for_status("store_reachable", true);
    farm.write("film/shot/late", random_bytes(20, 2 * MIB));
    farm.write("film/shot/mattes/late", random_bytes(21, 4 * MIB));
    farm.rushes(&["sync", "--archived"]);
    studio.start(&[&desk.name]).unwrap();
    wait_until("both are here", || desk.status()["cache_bytes"].as_u64().unwrap() >= 7 * MIB);
}

/// Unnoticed, so the files still count as archived: the store forgets its latest blocks too.
fn lose_every_block(studio: &Studio) {
    let store = studio.node("store-1").unwrap();
    studio.kill(&["store-1"]).unwrap();
    let lost = "-type f ( -path */blocks/* -o -name bucket-stamp.blocks ) -delete";
    succeed(Command::new("find").arg(store.bucket()).arg(&store.data).args(lost.split(' ')));
    studio.start(&["store-1"]).unwrap();
}

#[test]
fn d75_a_pin_that_outgrows_the_cache_follows_the_files_that_fit() {
    let (studio, desk, author) = far_pair(32 * MIB);
    author.write("film/edit/cut", "first");
    sync(&author, &desk);
    desk.rushes(&["pin", "film/edit"]);
    studio.kill(&[&desk.name]).unwrap();
    author.write("film/edit/a.mov", random_bytes(1, 40 * MIB));
    author.write("film/edit/cut", random_bytes(2, 3 * MIB));
    author.sync();
    studio.start(&[&desk.name]).unwrap();
    wait_for_words(&desk, "pins", "larger than this machine's cache");
    studio.go_offline(&desk);
    assert!(desk.read("film/edit/cut") == random_bytes(2, 3 * MIB));
}

#[test]
fn d76_a_pin_catches_up_once_the_cache_has_room_again() {
    let (studio, desk, author) = far_pair(32 * MIB);
    author.write("film/edit/mix", "first");
    author.write("film/reel", random_bytes(1, 24 * MIB));
    sync(&author, &desk);
    ["film/edit", "film/reel"].iter().for_each(|it| _ = desk.rushes(&["pin", it]));
    author.write("film/edit/mix", random_bytes(2, 16 * MIB));
    author.rushes(&["sync", "--archived"]);
    desk.sync();
    assert!(desk.rushes_fails(&["pin", "film/edit"]).contains("is full"));
    desk.rushes(&["unpin", "film/reel"]);
    wait_for_words(&desk, "pins", "ready, 16");
    studio.go_offline(&desk);
    assert!(desk.read("film/edit/mix") == random_bytes(2, 16 * MIB));
}

#[test]
fn d73_warm_returns_once_every_desk_can_open_it() {
    every_desk_opens_it_after(|asker| _ = asker.rushes(&["warm", "film/shots"]));
}

#[test]
fn d73_a_timed_order_is_ready_once_every_desk_can_open_it() {
    every_desk_opens_it_after(|asker| {
        asker.sync();
        asker.rushes(&["warm", "film/shots", "--at", "in 1s"]);
        wait_for_words(asker, "warming", "ready, ");
    });
}

fn every_desk_opens_it_after(warm: impl Fn(&Workstation)) {
    let mut spec = Studio::spec(&[("soho", 2)]);
    spec.links.rtt = Some(Duration::from_millis(80));
    let studio = Studio::up(&spec);
    let (asker, desk) = (studio.workstation("soho-1"), studio.workstation("soho-2"));
    let frames = Vec::from_iter((0..100).map(|it| format!("film/shots/{it}/comp/1001.exr")));
    frames.iter().for_each(|it| fs::create_dir_all(asker.path(folder_of(it))).unwrap());
    frames.iter().for_each(|it| asker.write(it, it));
    asker.wait_for_status("office_machines", 2);
    warm(&asker);
    studio.cut(&["soho"]).unwrap();
    desk.wait_for_status("online", false);
    frames.iter().for_each(|it| assert_eq!(desk.text(it), *it));
}

#[test]
fn d80_the_cached_parts_of_numbered_clips_play_on_when_the_network_drops() {
    let (studio, desk, author) = far_pair(256 * MIB);
    let clips = [1, 2, 3].map(|it| (format!("film/A001C00{it}.mov"), random_bytes(it, 24 * MIB)));
    clips.iter().for_each(|(path, bytes)| author.write(path, bytes));
    sync(&author, &desk);
    let play = || {
        for (path, bytes) in &clips {
            let mut start = [0; 4096];
            File::open(desk.path(path)).unwrap().read_exact(&mut start).unwrap();
            assert!(bytes.starts_with(&start));
            std::thread::sleep(Duration::from_millis(100));
        }
    };
    play();
    std::thread::scope(|scope| {
        let cutting = scope.spawn(|| studio.go_offline(&desk));
        while !cutting.is_finished() {
            play();
        }
    });
    (0..10).for_each(|_| play());
}

#[test]
fn d83_the_office_takes_over_an_order_that_its_giver_can_no_longer_see() {
    let studio = Studio::with_offices(&[("soho", 2), ("leith", 1)]);
    let [giver, desk, author] = ["soho-1", "soho-2", "leith-1"].map(|it| studio.workstation(it));
    author.write("film/plates/old", random_bytes(1, MIB));
    sync(&author, &giver);
    giver.rushes(&["warm", "film/plates"]);
    studio.administer(&["admin", "user", &giver.user, "--all-projects", "off"]).unwrap();
    wait_until("it has lost the project", || names_in(giver.path("")).is_empty());
    author.write("film/plates/new", random_bytes(2, 2 * MIB));
    sync(&author, &desk);
    wait_for_words(&desk, "warming", "ready, 3.0 MiB");
    studio.cut(&["soho"]).unwrap();
    desk.wait_for_status("online", false);
    assert!(desk.read("film/plates/new") == random_bytes(2, 2 * MIB));
}

#[test]
fn d84_warming_is_never_ahead_of_the_background_limit() {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.links.namespaces = true;
    spec.mount_arguments.push("--background-limit=16mbit".into());
    let studio = Studio::up(&spec);
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    (0..90).for_each(|it| author.write(format!("film/small/{it}"), random_bytes(it, 100 * KIB)));
    author.write("film/large/reel", random_bytes(99, 9 * MIB));
    sync(&author, &desk);
    for scope in ["film/small", "film/large"] {
        let (began, before) = (Instant::now(), studio.traffic("soho").unwrap().rx_bytes);
        std::thread::scope(|threads| {
            let warming = threads.spawn(|| desk.rushes(&["warm", scope]));
            wait_until("it is warm", || {
                let pulled = studio.traffic("soho").unwrap().rx_bytes - before;
                let allowed = 2200 * began.elapsed().as_millis() as u64 + 3 * MIB;
                assert!(pulled <= allowed, "{scope}: {pulled} bytes, where {allowed} were allowed");
                warming.is_finished()
            });
        });
    }
}

#[test]
fn d74_the_last_whole_version_reads_offline_unless_a_program_has_been_shown_the_next() {
    let (studio, desk, author) = far_pair(256 * MIB);
    let [unseen, seen] = ["film/edit/a.mov", "film/edit/b.mov"];
    let save = |first_seed: u64| {
        (first_seed..)
            .zip([unseen, seen])
            .for_each(|it| author.write(it.1, random_bytes(it.0, 2 * MIB)));
        author.rushes(&["sync", "--archived"]);
    };
    save(1);
    desk.sync();
    desk.rushes(&["pin", "film/edit"]);
    studio.kill(&[&desk.name]).unwrap();
    save(3);
    studio.kill(&["store-1"]).unwrap();
    studio.start(&[&desk.name]).unwrap();
    wait_for_words(&desk, "pins", "it lacks a.mov, b.mov");
    fs::metadata(desk.path(seen)).unwrap();

    studio.kill(&[&desk.name]).unwrap();
    studio.cut(&[&desk.name]).unwrap();
    studio.start(&["store-1", &desk.name]).unwrap();
    desk.wait_for_status("online", false);
    assert!(desk.read(unseen) == random_bytes(1, 2 * MIB));
    assert_eq!(errno(fs::read(desk.path(seen))), libc::EIO);
    studio.go_online(&desk);
    desk.sync();
    assert!(desk.read(unseen) == random_bytes(3, 2 * MIB));
}

#[test]
fn d74_only_a_command_that_vouches_for_the_next_version_ends_the_last_whole_one() {
    let (studio, desk, author) = far_pair(32 * MIB);
    let [kept, reserved] = ["film/edit/cut", "film/grade/cut"];
    share(&author, &desk, [kept, reserved, "other/notes"]);
    desk.rushes(&["pin", "film"]);
    [kept, reserved].iter().for_each(|it| author.write(it, random_bytes(1, 33 * MIB)));
    author.sync();
    for command in ["history other/notes", "pin other", "reserve other --for 1h", "release other"] {
        desk.rushes(&Vec::from_iter(command.split_whitespace()));
    }
    rushes(&["reserve", "--for=1h"]).arg(desk.path("film/grade")).output().unwrap();
    studio.go_offline(&desk);
    assert_eq!(desk.text(kept), "v1");
    assert_eq!(errno(fs::read(desk.path(reserved)).map(drop)), libc::EIO);
    studio.go_online(&desk);
    desk.sync();
    studio.go_offline(&desk);
    assert_eq!(errno(fs::read(desk.path(kept)).map(drop)), libc::EIO);
}

#[test]
fn d93_restarts_with_a_pin_behind_keep_its_last_whole_version_and_tell_of_no_lost_history() {
    let (studio, desk, author) = far_pair(32 * MIB);
    share(&author, &desk, ["film/cut"]);
    desk.rushes(&["pin", "film"]);
    author.write("film/cut", random_bytes(1, 33 * MIB));
    author.sync();
    author.write("film/last", "last");
    wait_until("it has heard of all", || desk.path("film/last").exists());
    for _ in 0..2 {
        studio.crash_and_restart(&desk.name);
        desk.history("film/last");
        assert_eq!(desk.status()["notices"], serde_json::json!([]));
    }
    studio.go_offline(&desk);
    assert_eq!(desk.text("film/cut"), "v1");
}

#[test]
fn d74_a_save_from_the_last_whole_version_conflicts_and_none_shows_beside_a_newer_marker() {
    let (studio, desk, author) = far_pair(32 * MIB);
    let [cut, frame] = ["film/edit/cut", "film/render/v1/1001.exr"];
    [cut, frame].iter().for_each(|it| author.write(it, it));
    sync(&author, &desk);
    desk.rushes(&["pin", "film"]);
    author.write(frame, random_bytes(1, 33 * MIB));
    author.write("film/render/v1/DONE", "");
    author.sync();
    author.write(cut, random_bytes(1, 33 * MIB));
    author.sync();
    author.write("film/last", "last");
    wait_until("it has heard of all", || desk.path("film/last").exists());
    studio.go_offline(&desk);
    assert_eq!(desk.text(cut), cut);
    assert_eq!(errno(fs::read(desk.path(frame)).map(drop)), libc::EIO);
    desk.write(cut, "offline");
    studio.go_online(&desk);
    wait_until("it conflicts", || author.conflicts().len() == 1);
    assert!(author.read(cut) == random_bytes(1, 33 * MIB));
}

/// The pinned `film/cut` has been saved again, too large to arrive. The desk hears of that and of `next`.
fn pin_left_behind(next: impl Fn(&Studio, &Workstation)) -> (Studio, Workstation, Workstation) {
    let offices = Studio::spec(&[("soho", 1), ("leith", 2)]);
    let studio = Studio::up(&Spec { cache_bytes: 32 * MIB, ..offices });
    let [desk, author, rival] = ["soho-1", "leith-1", "leith-2"].map(|it| studio.workstation(it));
    share(&author, &desk, ["film/cut"]);
    desk.rushes(&["pin", "film"]);
    rival.sync();
    rival.read("film/cut");
    author.write("film/cut", random_bytes(1, 33 * MIB));
    author.sync();
    next(&studio, &author);
    author.sync();
    author.write("film/last", "last");
    wait_until("it has heard of all", || desk.path("film/last").exists());
    (studio, desk, author)
}

#[test]
fn known_bug_d74_a_pinned_file_that_was_renamed_too_cannot_be_read() {
    let (studio, desk, _) = pin_left_behind(|_, author| _ = author.shell("mv film/cut film/reel"));
    studio.go_offline(&desk);
    assert_eq!(names_in(desk.path("film")), ["last", "reel"]);
    let error = std::fs::read(desk.path("film/reel")).unwrap_err();
    assert_eq!(error.raw_os_error(), Some(libc::EIO));
}

#[test]
fn d74_a_pinned_file_that_was_conflicted_too_is_as_it_was() {
    let (studio, desk, author) = pin_left_behind(|studio, author| {
        studio.workstation("leith-2").write("film/cut", "rival");
        wait_until("it conflicts", || author.conflicts().len() == 1);
    });
    studio.go_offline(&desk);
    assert_eq!(desk.text("film/cut"), "v1");
    desk.write("film/cut", "offline");
    studio.go_online(&desk);
    for it in [&author, &desk] {
        wait_until("there are two sides", || names_in(it.path("film")).len() == 4);
    }
    assert!(author.read("film/cut") == random_bytes(1, 33 * MIB));
}

#[test]
fn f33_a_pin_that_is_behind_takes_back_nothing_that_changes_tells_of() {
    let (studio, desk, author) = pin_left_behind(|_, _| {});
    let watcher = Watcher::start(rushes(&["changes"]).arg(desk.path("film")));
    watcher.until("");
    studio.go_offline(&desk);
    studio.go_online(&desk);
    author.write("film/end", "end");
    let told = watcher.until("film/end");
    assert!(told.iter().all(|it| !it.contains("film/cut")), "{told:?}");
}

#[test]
fn known_bug_d74_a_warmed_file_has_no_last_whole_version() {
    let (studio, desk, author) = far_pair(256 * MIB);
    share(&author, &desk, ["film/cut"]);
    desk.rushes(&["warm", "film"]);
    studio.kill(&[&desk.name]).unwrap();
    author.write("film/cut", random_bytes(1, 2 * MIB));
    author.rushes(&["sync", "--archived"]);
    studio.kill(&["store-1"]).unwrap();
    studio.start(&[&desk.name]).unwrap();
    wait_for_words(&desk, "warming", "it lacks cut");
    studio.go_offline(&desk);
    assert_eq!(errno(fs::read(desk.path("film/cut")).map(drop)), libc::EIO);
}

#[test]
fn d114_a_pin_has_a_folder_that_left_and_came_back_between_two_reviews() {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.links.uplink = Some("20mbit".parse().unwrap());
    let studio = Studio::up(&spec);
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    share(&author, &desk, ["film/sound/a"]);
    desk.rushes(&["pin", "film"]);
    author.write("film/reel", random_bytes(1, 12 * MIB));
    wait_for_words(&desk, "pins", "bringing it");
    author.shell("rm -r film/sound");
    author.sync();
    author.rushes(&["restore", "film/sound"]);
    author.sync();
    wait_for_words(&desk, "pins", "ready, 12");
    author.write("film/sound/b", "later");
    sync(&author, &desk);
    wait_for_words(&desk, "pins", "ready, 12");
    studio.go_offline(&desk);
    assert_eq!(["a", "b"].map(|it| desk.text(format!("film/sound/{it}"))), ["v1", "later"]);
}
