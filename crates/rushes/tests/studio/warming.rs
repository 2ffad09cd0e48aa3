//! Warmed footage on the desks that did not ask for it.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use crate::support::*;

#[test]
fn r12_warmed_footage_plays_offline_on_a_desk_that_never_listed_it() {
    let studio = Studio::with_offices(&[("soho", 3), ("leith", 1)]);
    let [asker, desk, late, author] =
        ["soho-1", "soho-2", "soho-3", "leith-1"].map(|name| studio.workstation(name));
    let plate = |seed| random_bytes(seed, 2 * MIB);
    author.write("show/plates/a/1001.exr", plate(1));
    author.write("show/edit/cut", "not warmed");
    author.sync();
    studio.kill(&[&late.name]).unwrap();
    asker.rushes(&["warm", "show/plates"]);

    // The order covers later shots, and machines that were off when it was given.
    studio.start(&[&late.name]).unwrap();
    author.write("show/plates/a/1002.exr", plate(2));
    author.write("show/plates/b/1001.exr", plate(3));
    author.sync();
    asker.rushes(&["warm", "show/plates"]);
    assert_eq!(desk.status()["pins"], json!([]));
    assert_eq!(desk.status()["warming"], json!([]));

    studio.cut(&["soho"]).unwrap();
    studio.crash_and_restart(&late.name);
    for desk in [&desk, &late] {
        desk.wait_for_status("online", false);
        desk.wait_for_status("office_machines", 3);
        for (seed, path) in (1..).zip(["a/1001.exr", "a/1002.exr", "b/1001.exr"]) {
            assert!(desk.read(format!("show/plates/{path}")) == plate(seed));
        }
        assert_eq!(errno(fs::read_dir(desk.path("show/edit"))), libc::EIO);
    }
}

#[test]
fn an_order_goes_on_without_its_machine_though_few_may_see_the_project() {
    // Each ranks the machines anew. That the desk is always among the first three, or never, has a
    // chance of one in a billion.
    const ORDERS: usize = 40;
    let studio = Studio::with_offices(&[("soho", 6)]);
    let [asker, desk] = ["soho-1", "soho-2"].map(|name| studio.workstation(name));
    for outsider in ["soho-3", "soho-4", "soho-5", "soho-6"].map(|name| studio.workstation(name)) {
        studio.administer(&["admin", "user", &outsider.user, "--all-projects", "off"]).unwrap();
    }
    let shots = Vec::from_iter((0..ORDERS).map(|shot| format!("show/{shot}")));
    shots.iter().for_each(|shot| asker.write(format!("{shot}/1001.exr"), shot));
    asker.sync();
    desk.wait_for_status("office_machines", 6);
    std::thread::scope(|scope| {
        for shot in &shots {
            scope.spawn(|| asker.rushes(&["warm", shot]));
        }
    });
    desk.sync();

    studio.kill(&[&asker.name]).unwrap();
    let taken = || desk.status()["warming"].as_array().unwrap().len();
    wait_until("the desk stands in", || taken() > 0);
    assert_eq!(taken(), ORDERS, "nobody carries out some orders");
}

#[test]
fn a_pin_or_a_warm_order_keeps_what_is_made_again_at_its_name() {
    let studio = Studio::with_offices(&[("soho", 1), ("leith", 1)]);
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let scopes = [
        ("pin", "show/a/renders", "show/a/renders", "show/a/renders/1001.exr"),
        ("pin", "show/b/renders", "show/b", "show/b/renders/1001.exr"),
        ("warm", "show/c/renders", "show/c/renders", "show/c/renders/1001.exr"),
        ("warm", "show/d/renders", "show/d", "show/d/renders/1001.exr"),
    ];
    scopes.iter().for_each(|(.., frame)| author.write(frame, "the first render"));
    sync(&author, &desk);
    scopes.iter().for_each(|(command, scope, ..)| _ = desk.rushes(&[command, scope]));
    let wait_until_kept = |state: &str| {
        wait_until("each is ready, with what is there now", || {
            let status = desk.status();
            let all = ["pins", "warming"].iter().flat_map(|it| status[it].as_array().unwrap());
            all.filter(|it| it["state"] == state).count() == scopes.len()
        });
    };
    for seed in 1..=2 {
        scopes.iter().for_each(|(_, _, gone, _)| fs::remove_dir_all(author.path(gone)).unwrap());
        sync(&author, &desk);
        wait_until_kept("ready, 0 B");
        scopes.iter().for_each(|(.., frame)| author.write(frame, random_bytes(seed, MIB)));
        sync(&author, &desk);
        wait_until_kept("ready, 1.0 MiB");
    }
    studio.go_offline(&desk);
    studio.crash_and_restart(&desk.name);
    assert!(scopes.iter().all(|(.., frame)| desk.read(frame) == random_bytes(2, MIB)));
}

#[test]
fn a_pin_keeps_the_blocks_that_a_queued_change_is_built_on() {
    let spec = Spec { cache_bytes: 32 * MIB, ..Studio::spec(&[("soho", 2), ("leith", 1)]) };
    let studio = Studio::up(&spec);
    let [desk, other, author] = ["soho-1", "soho-2", "leith-1"].map(|it| studio.workstation(it));
    let reel = random_bytes(1, 8 * MIB);
    author.write("show/edit/reel.mov", &reel);
    author.write("show/plate.mov", random_bytes(2, 27 * MIB));
    sync(&author, &desk);
    other.sync();
    other.rushes(&["pin", "show/plate.mov"]);
    desk.rushes(&["pin", "show/edit"]);
    studio.cut(&["soho"]).unwrap();
    desk.shell("printf more >> show/edit/reel.mov");
    studio.crash_and_restart(&desk.name);
    wait_until("the pin is ready", || desk.status()["pins"][0]["ready"] == true);
    assert_eq!(desk.status()["pins"][0]["state"], "ready, 8.0 MiB");
    desk.wait_for_status("office_machines", 2);
    desk.read("show/plate.mov");
    studio.kill(&[&other.name]).unwrap();
    studio.crash_and_restart(&desk.name);
    assert!(desk.read("show/edit/reel.mov") == [&reel[..], b"more"].concat());
}

fn wait_for_pin(desk: &Workstation, state: &str, what: &str) {
    wait_until(what, || desk.status()["pins"][0]["state"] == state);
}

#[test]
fn a_pin_returns_to_its_folder_when_that_is_restored() {
    let (studio, desk, author) = Studio::pair();
    author.write("p/edit/cut.mov", random_bytes(1, MIB));
    sync(&author, &desk);
    desk.rushes(&["pin", "p/edit"]);
    fs::remove_dir_all(author.path("p/edit")).unwrap();
    sync(&author, &desk);
    author.write("p/edit/autosave", "xx");
    sync(&author, &desk);
    wait_for_pin(&desk, "ready, 2 B", "it keeps what has its name");
    author.shell("mv p/edit p/junk");
    author.rushes(&["restore", "p/edit"]);
    author.write("p/edit/next.mov", random_bytes(2, MIB));
    sync(&author, &desk);
    wait_for_pin(&desk, "ready, 2.0 MiB", "it keeps the restored folder");

    fs::remove_dir_all(author.path("p/edit")).unwrap();
    author.write("p/edit/again", "xx");
    sync(&author, &desk);
    wait_for_pin(&desk, "ready, 2 B", "it keeps what has its name again");
    studio.go_offline(&desk);
    studio.crash_and_restart(&desk.name);
    wait_for_pin(&desk, "ready, 2 B", "it finds that without a hub");
}

/// Queues a clip of 12 MiB in the pinned `p/edit`, 4 of them from a reel larger than the cache.
fn queue_clip() -> (Studio, Workstation, Workstation, Vec<u8>) {
    let spec = Spec { cache_bytes: 16 * MIB, ..Studio::spec(&[("soho", 1), ("leith", 1)]) };
    let studio =
        Studio::up_after(&spec, |lab| lab.set_arguments("soho-1", &["--upload-limit=1mbit"]));
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let (reel, tail) = (random_bytes(1, 32 * MIB), random_bytes(2, 8 * MIB));
    author.write("p/reel", &reel);
    author.write("p/edit/notes", "notes");
    sync(&author, &desk);
    desk.rushes(&["pin", "p/edit"]);
    let (from, to) = (desk.path("p/reel"), desk.path("p/edit/clip"));
    let script = "import os, sys
reel, clip = open(sys.argv[1], 'rb'), open(sys.argv[2], 'wb', 0)
for at in 3, 20: assert os.copy_file_range(reel.fileno(), clip.fileno(), 2 << 20, at << 20) == 2 << 20
clip.write(open(sys.argv[3], 'rb').read()); clip.close()";
    let local = tempfile::NamedTempFile::new().unwrap();
    fs::write(&local, &tail).unwrap();
    succeed(Command::new("python3").args(["-c", script]).args([&from, &to, local.path()]));
    let taken = |at: u64| &reel[(at * MIB) as usize..((at + 2) * MIB) as usize];
    let clip = [taken(3), taken(20), &tail].concat();
    (studio, desk, author, clip)
}

#[test]
fn a_pin_covers_a_save_as_soon_as_it_is_queued() {
    let (studio, desk, _author, clip) = queue_clip();
    assert_ne!(desk.status()["pins"][0]["state"], "ready, 5 B");
    wait_for_pin(&desk, "ready, 12.0 MiB", "the pin is ready");
    studio.go_offline(&desk);
    assert_ne!(desk.status()["queued"], 0);
    assert!(desk.read("p/edit/clip") == clip);
}

#[test]
fn offline_a_pin_follows_what_is_queued_and_is_not_ready_without_a_file_that_is_moved_in() {
    let (studio, desk, author) = Studio::pair();
    for (seed, name) in (1..).zip(["p/a/edit/cut", "p/b.mov", "p/c.mov", "p/d.mov", "p/plate"]) {
        author.write(name, random_bytes(seed, MIB));
    }
    sync(&author, &desk);
    for scope in ["p/a/edit", "p/b.mov", "p/c.mov", "p/d.mov"] {
        desk.rushes(&["pin", scope]);
    }
    studio.go_offline(&desk);
    let wait_for_pins = |expected: [(&str, &str); 4]| {
        let expected =
            expected.map(|(path, state)| format!("{} {state}", desk.path(path).display()));
        wait_until("each is ready where it is now", || {
            let status = desk.status();
            let pins = status["pins"].as_array().unwrap().iter();
            let shown =
                pins.map(|it| ["path", "state"].map(|key| it[key].as_str().unwrap()).join(" "));
            BTreeSet::from_iter(shown) == BTreeSet::from(expected.clone())
        });
    };
    desk.shell("cd p; mv a z; mv z/edit z/final; mv b.mov e.mov; rm c.mov; printf xx > c.mov");
    desk.shell("cd p; printf xxx > new; mv new d.mov");
    wait_for_pins([
        ("p/z/final", "ready, 1.0 MiB"),
        ("p/e.mov", "ready, 1.0 MiB"),
        ("p/c.mov", "ready, 2 B"),
        ("p/d.mov", "ready, 3 B"),
    ]);
    let is_ready =
        || desk.status()["pins"].as_array().unwrap().iter().all(|it| it["ready"] == true);
    desk.shell("mv p/plate p/z/final/");
    assert!(!is_ready());
    studio.go_online(&desk);
    desk.sync();
    wait_until("it has fetched the plate", is_ready);
    studio.go_offline(&desk);
    assert!(desk.read("p/z/final/plate") == random_bytes(5, MIB));
}

#[test]
fn a_pin_keeps_only_what_a_queued_clip_takes_from_a_reel_larger_than_the_cache() {
    let (studio, desk, author, clip) = queue_clip();
    author.write("p/edit/more notes", "notes");
    author.sync();
    wait_for_pin(&desk, "ready, 12.0 MiB", "the pin is ready");
    studio.go_offline(&desk);
    studio.crash_and_restart(&desk.name);
    assert_ne!(desk.status()["queued"], 0);
    assert!(desk.read("p/edit/clip") == clip);
}

#[test]
fn a_pin_follows_those_renames_as_they_happen() {
    for (scope, file) in [("p/new.mov", "p/cut.mov"), ("p/edit", "p/final/cut.mov")] {
        let (_studio, desk, author) = Studio::pair();
        ["p/cut.mov", "p/new.mov", "p/edit/notes"].iter().for_each(|name| author.write(name, name));
        sync(&author, &desk);
        desk.rushes(&["pin", scope]);
        if scope == "p/edit" {
            author.shell("rm -r p/edit; mkdir p/edit; printf xx > p/edit/notes");
            sync(&author, &desk);
            wait_for_pin(&desk, "ready, 2 B", "it keeps what has its name");
            author.shell("mv p/edit p/final");
        } else {
            author.shell("mv p/new.mov p/cut.mov");
        }
        author.write(file, random_bytes(1, MIB));
        sync(&author, &desk);
        wait_for_pin(&desk, "ready, 1.0 MiB", "it follows the rename");
    }
}

#[test]
fn pins_and_orders_follow_a_rename_over_a_file_and_one_of_a_folder_that_was_made_again() {
    let (studio, desk, author) = Studio::pair();
    // What is kept, what then happens in its folder, and where that leaves it.
    let cases = [
        ("new.mov", "mv new.mov cut.mov", "cut.mov", "cut.mov"),
        ("new.mov", "mv new.mov cut.mov; mv cut.mov notes", "notes", "notes"),
        ("a/edit", "rm -r a/edit; mkdir a/edit; mv a/edit final", "final", "final/cut"),
        ("a/edit", "rm -r a; mkdir -p a/edit; mv a b", "b/edit", "b/edit/cut"),
    ];
    let cases = Vec::from_iter(["pin", "warm"].iter().flat_map(|it| cases.map(|case| (*it, case))));
    for (at, (command, (scope, ..))) in cases.iter().enumerate() {
        for name in ["cut.mov", "new.mov", "notes", "a/edit/notes"] {
            author.write(format!("p/{at}/{name}"), name);
        }
        sync(&author, &desk);
        desk.rushes(&[command, &format!("p/{at}/{scope}")]);
    }
    // It learns of it all only afterwards.
    studio.go_offline(&desk);
    for (at, (_, (_, script, _, file))) in cases.iter().enumerate() {
        for step in script.split("; ") {
            author.shell(&format!("cd p/{at}; {step}"));
            author.sync();
        }
        author.write(format!("p/{at}/{file}"), random_bytes(at as u64, MIB));
    }
    studio.go_online(&desk);
    sync(&author, &desk);
    let wait_until_kept = |at: usize, path: &str, state: &str| {
        let path = desk.path(format!("p/{at}/{path}"));
        wait_until(&format!("{} is {state}", path.display()), || {
            let status = desk.status();
            let mut all = ["pins", "warming"].iter().flat_map(|it| status[it].as_array().unwrap());
            all.any(|it| it["path"] == path.to_str().unwrap() && it["state"] == state)
        });
    };
    let each = || cases.iter().enumerate();
    each().for_each(|(at, (_, (_, _, path, _)))| wait_until_kept(at, path, "ready, 1.0 MiB"));
    studio.go_offline(&desk);
    studio.crash_and_restart(&desk.name);
    for (at, (command, (_, _, path, file))) in each() {
        assert!(desk.read(format!("p/{at}/{file}")) == random_bytes(at as u64, MIB));
        if *command == "pin" {
            wait_until_kept(at, path, "ready, 1.0 MiB");
        }
    }

    // The name comes first.
    studio.go_online(&desk);
    wait_until_kept(4, "cut.mov", "ready, 1.0 MiB");
    for at in [0, 4] {
        author.write(format!("p/{at}/new.mov"), "xx");
        wait_until_kept(at, "new.mov", "ready, 2 B");
    }
    desk.rushes(&["unpin", "p/2/final"]);
    desk.rushes(&["unwarm", "p/6/final"]);
    let status = desk.status();
    assert_eq!(["pins", "warming"].map(|it| status[it].as_array().unwrap().len()), [3, 3]);
}

#[test]
fn warmed_footage_outlasts_a_power_cut_of_its_whole_office() {
    const OFFICE: [&str; 2] = ["soho-1", "soho-2"];
    let spec = Spec { cache_bytes: 32 * MIB, ..Studio::spec(&[("soho", 2), ("leith", 1)]) };
    let studio = Studio::up_after(&spec, |lab| {
        OFFICE.iter().for_each(|name| give_own_disk(lab, name));
        Ok(())
    });
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let plates = [1, 2].map(|seed| (format!("p/{seed}/plate"), random_bytes(seed, 4 * MIB)));
    plates.iter().for_each(|(name, bytes)| author.write(name, bytes));
    sync(&author, &desk);
    // The office has this one already, unsynced.
    desk.read(&plates[0].0);
    desk.rushes(&["warm", "p"]);
    studio.kill(&["store-1"]).unwrap();
    cut_power(&studio, &OFFICE);
    studio.start(&OFFICE).unwrap();
    desk.wait_for_status("office_machines", 2);
    assert!(plates.iter().all(|(name, bytes)| desk.read(name) == *bytes));
}

/// Returns what `p/edit` reads as, if the desk loses power just after `work` and starts offline.
fn read_after_a_power_cut(work: impl Fn(&Studio, &Workstation)) -> std::io::Result<Vec<u8>> {
    let spec = Spec { cache_bytes: 32 * MIB, ..Studio::spec(&[("soho", 1), ("leith", 1)]) };
    let studio = Studio::up_after(&spec, |lab| {
        give_own_disk(lab, "soho-1");
        Ok(())
    });
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    author.write("p/edit", random_bytes(1, 400 * KIB));
    sync(&author, &desk);
    work(&studio, &desk);
    cut_power(&studio, &["soho-1"]);
    studio.cut(&["soho-1"]).and_then(|()| studio.start(&["soho-1"])).unwrap();
    fs::read(desk.path("p/edit"))
}

#[test]
fn a_pinned_save_reads_offline_though_the_power_went_as_it_committed() {
    let read = read_after_a_power_cut(|studio, desk| {
        // The pin's review then waits for blocks that nobody has, and so does not reach the save.
        studio.kill(&["leith-1"]).unwrap();
        fs::remove_dir_all(studio.node("store-1").unwrap().bucket().join("v1/blocks")).unwrap();
        let mut pinning = rushes(&["pin"]).arg(desk.path("p")).spawn().unwrap();
        wait_until("it is pinned", || desk.status()["pins"] != json!([]));
        desk.write("p/edit", random_bytes(2, 3 * MIB));
        desk.sync();
        pinning.kill().and_then(|()| pinning.wait()).unwrap();
    });
    assert!(read.unwrap() == random_bytes(2, 3 * MIB));
}

#[test]
fn an_offline_edit_of_a_file_that_was_just_read_outlasts_a_power_cut() {
    let read = read_after_a_power_cut(|studio, desk| {
        desk.read("p/edit");
        studio.go_offline(desk);
        let shelves = fs::read_dir(desk.data.join("cache/blocks")).unwrap();
        let blocks = shelves.flat_map(|shelf| fs::read_dir(shelf.unwrap().path()).unwrap());
        let blocks = Vec::from_iter(blocks.map(|it| it.unwrap().path()));
        // Well short of the time in which Linux writes them out unasked.
        let _ = rushes_lab::parallel::retry(std::time::Duration::from_secs(15), || {
            let extents = succeed(Command::new("filefrag").arg("-v").args(&blocks));
            anyhow::ensure!(!extents.contains("delalloc"));
            Ok(())
        });
        desk.shell("printf more >> p/edit");
    });
    assert!(read.unwrap() == [&random_bytes(1, 400 * KIB)[..], b"more"].concat());
}

#[test]
fn pins_and_orders_stay_with_a_name_whose_folder_is_swapped() {
    let (_studio, desk, author) = Studio::pair();
    ["p/a/in/x", "p/b/in/x", "p/c/in/x"].iter().for_each(|name| author.write(name, "x"));
    sync(&author, &desk);
    for arguments in [["pin", "p/a"], ["pin", "p/b/in"], ["warm", "p/c"]] {
        desk.rushes(&arguments);
    }
    for size in 2..4 {
        for name in ["a", "b", "c"] {
            author.write("p/new/in/x", vec![0; size]);
            author.shell(&format!("cd p; mv {name} {name}.old; mv new {name}"));
            sync(&author, &desk);
            author.shell(&format!("rm -r p/{name}.old"));
        }
        sync(&author, &desk);
        wait_until("each is ready with the new folder", || {
            let status = desk.status();
            let mut all = ["pins", "warming"].iter().flat_map(|it| status[it].as_array().unwrap());
            all.all(|it| it["state"] == format!("ready, {size} B"))
        });
    }
}

#[test]
fn a_pin_follows_a_swap_through_another_folder_and_a_rename_after_a_swap() {
    let (_studio, desk, author) = Studio::pair();
    ["p/a/x", "p/b/x"].iter().for_each(|name| author.write(name, "x"));
    ["p/new-a/x", "p/new-b/x"].iter().for_each(|name| author.write(name, "xx"));
    sync(&author, &desk);
    ["p/a", "p/b"].iter().for_each(|name| _ = desk.rushes(&["pin", name]));
    author.shell("cd p; mkdir t; mv a t/; mv new-a a; rm -r t");
    author.shell("cd p; mv b b.old; mv new-b b; rm -r b.old; mv b final");
    sync(&author, &desk);
    wait_until("each is ready with the new folder", || {
        desk.status()["pins"].as_array().unwrap().iter().all(|it| it["state"] == "ready, 2 B")
    });
}

#[test]
fn offline_a_pin_is_not_ready_at_a_path_that_a_queued_rename_has_taken_from_it() {
    let (studio, desk, author) = Studio::pair();
    ["p/d/f", "p/e/x", "p/e/y"].iter().for_each(|name| author.write(name, name));
    sync(&author, &desk);
    names_in(desk.path("p/e"));
    desk.rushes(&["pin", "p/d/f"]);
    studio.go_offline(&desk);
    desk.shell("cd p; mv d d2; mkdir d; mv e/x d/f");
    wait_until("it has followed", || {
        let pin = desk.status()["pins"][0].take();
        pin["ready"] == true && pin["path"] == desk.path("p/d2/f").to_str().unwrap()
    });
    desk.shell("mv p/d2/f p/e/y");
    assert_eq!(desk.status()["pins"][0]["ready"], false);
    studio.go_online(&desk);
    wait_for_pin(&desk, "ready, 5 B", "it follows once the hub has the rename");
}

/// Warms one new reel after another, in an office where two of five desks have only 3 MiB unpinned.
fn warm_beside_full_desks(cache_bytes: u64, reel_bytes: u64, reel_count: u64) {
    let studio = Studio::up(&Spec { cache_bytes, ..Studio::spec(&[("soho", 5), ("leith", 1)]) });
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    author.write("p/pinned", random_bytes(0, cache_bytes - 3 * MIB));
    for full in ["soho-2", "soho-3"].map(|name| studio.workstation(name)) {
        sync(&author, &full);
        full.rushes(&["pin", "p/pinned"]);
    }
    for seed in 1..=reel_count {
        let reel = format!("p/{seed}/reel");
        author.write(&reel, random_bytes(seed, reel_bytes));
        sync(&author, &desk);
        let warmed = rushes(&["warm"]).arg(desk.path(&reel)).output().unwrap();
        assert!(warmed.status.success(), "{}", String::from_utf8_lossy(&warmed.stderr));
        desk.rushes(&["unwarm", &reel]);
    }
}

#[test]
fn warming_succeeds_though_some_keepers_are_nearly_full_of_pins() {
    warm_beside_full_desks(80 * MIB, 16 * MIB, 4);
}

#[test]
fn it_does_once_the_other_caches_are_full_of_older_footage_too() {
    warm_beside_full_desks(32 * MIB, 28 * MIB, 8);
}

#[test]
fn an_office_with_full_caches_warms_tonights_version_while_its_reader_is_off() {
    let offices = crate::copies::counting_spec(&[("soho", 3), ("leith", 1)]);
    let studio =
        Studio::up(&Spec { auto_warm: true, full_caches: true, cache_bytes: 24 * MIB, ..offices });
    let (desk, farm) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    ["p/sh1/v001/exr/1", "p/sh1/notes/1"].iter().for_each(|name| farm.write(name, name));
    sync(&farm, &desk);
    desk.read("p/sh1/v001/exr/1");
    let wait_for_warmed = |name, bytes: u64, read_bytes: u64| {
        let warmed = serde_json::json!({ "bytes": bytes, "read_bytes": read_bytes });
        studio.workstation(name).wait_for_status("auto_warmed", warmed);
    };
    farm.write("p/sh1/v001/exr/mattes/1", random_bytes(1, MIB));
    wait_for_warmed("soho-2", MIB, 0);
    studio.stop(&["soho-1", "soho-2", "soho-3"]).unwrap();
    studio.start(&["soho-2", "soho-3"]).unwrap();
    studio.workstation("soho-2").wait_for_status("office_machines", 2);

    farm.write("p/sh1/notes/2", random_bytes(2, MIB));
    farm.write("p/sh1/v002/exr/1", random_bytes(3, 3 * MIB));
    farm.write("r/v003/exr/1", random_bytes(4, 2 * MIB));
    farm.write("p/sh1/v002/exr/2", random_bytes(5, 3 * MIB));
    wait_for_warmed("soho-2", 7 * MIB, 0);
    farm.shell("mv r/v003 p/sh1");
    wait_for_warmed("soho-2", 9 * MIB, 0);

    studio.start(&["soho-1"]).unwrap();
    studio.wait_for_offices().unwrap();
    wait_for_warmed("soho-1", 9 * MIB, 0);
    let pulled_bytes = crate::copies::pulled_bytes(&studio);
    assert!(desk.read("p/sh1/v002/exr/2") == random_bytes(5, 3 * MIB));
    assert!(desk.read("p/sh1/v003/exr/1") == random_bytes(4, 2 * MIB));
    assert_eq!(crate::copies::pulled_bytes(&studio), pulled_bytes);
    wait_for_warmed("soho-3", 9 * MIB, 5 * MIB);
}
