//! B3: nothing is called archived, ready or safe unless it is.

use std::fs;

use crate::support::*;

const REEL: &str = "show/renders/reel.mov";

/// An office of four, with a render that it has committed with the store out of its reach.
fn with_unarchived_render() -> (Studio, Workstation) {
    let studio = Studio::with_offices(&[("soho", 4)]);
    let author = studio.workstation("soho-1");
    studio.keep_offices_from("store-1").unwrap();
    author.write(REEL, random_bytes(1, 12 * MIB));
    author.sync();
    (studio, author)
}

fn wait_for_readiness(workstation: &Workstation, list: &str, is_ready: bool) {
    wait_until("status says so", || workstation.status()[list][0]["ready"] == is_ready);
}

#[test]
fn an_author_may_shut_down_only_while_three_others_hold_its_render() {
    let (studio, author) = with_unarchived_render();
    author.wait_for_status("safe_to_shut_down", true);
    studio.kill(&["soho-2"]).unwrap();
    author.wait_for_status("safe_to_shut_down", false);
    studio.start(&["soho-2"]).unwrap();
    author.wait_for_status("safe_to_shut_down", true);

    // A holder that runs on, with nothing on its disk and no way to put it back.
    let blocks = studio.workstation("soho-3").data.join("cache/blocks");
    fs::rename(&blocks, blocks.with_extension("lost")).unwrap();
    fs::write(&blocks, "").unwrap();
    author.wait_for_status("safe_to_shut_down", false);
    studio.mend_link("store-1").unwrap();
    author.wait_for_status("safe_to_shut_down", true);
}

#[test]
fn sync_waits_for_the_archiving_of_an_original_and_of_its_copy() {
    let (studio, author) = with_unarchived_render();
    author.shell(&format!("mkdir show/delivery show/other && cp {REEL} show/delivery"));
    author.sync();
    for _ in 0..2 {
        for folder in ["show/renders", "show/delivery"] {
            author.rushes_fails(&["sync", folder, "--archived", "--timeout", "1s"]);
        }
        author.rushes(&["sync", "show/other", "--archived"]);
        studio.stop(&["soho-1"]).and_then(|()| studio.start(&["soho-1"])).unwrap();
    }
}

#[test]
fn a_pin_that_is_ready_survives_a_power_cut() {
    let spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    let studio = Studio::up_after(&spec, |lab| {
        give_own_disk(lab, "soho-1");
        Ok(())
    });
    let (laptop, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let reel = random_bytes(1, 6 * MIB);
    author.write(REEL, &reel);
    sync(&author, &laptop);
    laptop.rushes(&["pin", "show"]);
    laptop.write("show/notes.txt", "off to the airport");
    cut_power(&studio, &["soho-1"]);
    studio.stop(&["store-1"]).unwrap();
    studio.start(&["soho-1"]).unwrap();
    assert!(laptop.read(REEL) == reel);
}

#[test]
fn a_pin_whose_blocks_are_deleted_is_not_ready_until_they_are_back() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let (laptop, reel) = (studio.workstation("soho-1"), random_bytes(1, 24 * MIB));
    laptop.write(REEL, &reel);
    laptop.rushes(&["pin", "show"]);
    studio.stop(&["store-1"]).unwrap();
    wait_for_readiness(&laptop, "pins", true);
    fs::rename(laptop.data.join("cache/blocks"), laptop.data.join("lost")).unwrap();
    wait_for_readiness(&laptop, "pins", false);
    studio.start(&["store-1"]).unwrap();
    laptop.wait_for_status("store_reachable", true);
    laptop.rushes(&["pin", "show"]);
    studio.stop(&["store-1"]).unwrap();
    studio.crash_and_restart("soho-1");
    assert!(laptop.read(REEL) == reel);
}

#[test]
fn a_pinned_folder_that_never_stops_changing_is_checked_too() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let laptop = studio.workstation("soho-1");
    laptop.write(REEL, random_bytes(1, 24 * MIB));
    laptop.sync();
    laptop.rushes(&["pin", "show"]);
    let blocks = laptop.data.join("cache/blocks");
    let count = || rushes_lab::bench::disks::copies(&studio.node("soho-1").unwrap()).len();
    fs::rename(&blocks, laptop.data.join("lost")).unwrap();
    let mut number = 0;
    wait_until("its blocks are back", || {
        number += 1;
        fs::create_dir(laptop.path(format!("show/{number}"))).unwrap();
        laptop.sync();
        count() >= 24
    });
}

#[test]
fn warming_more_than_the_office_holds_fails_and_unsettles_what_it_evicts() {
    let spec = Spec { cache_bytes: 16 * MIB, ..Studio::spec(&[("soho", 2), ("leith", 1)]) };
    let studio = Studio::up(&spec);
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    author.write("small/reel.mov", random_bytes(1, 6 * MIB));
    author.write("large/reel.mov", random_bytes(2, 64 * MIB));
    sync(&author, &desk);
    desk.rushes(&["warm", "small"]);
    let complaint = desk.rushes_fails(&["warm", "large"]);
    assert!(complaint.contains("on no running machine"), "{complaint}");
    wait_until("neither is called ready", || {
        let orders = desk.status()["warming"].as_array().unwrap().clone();
        orders.len() == 2 && orders.iter().all(|order| order["ready"] == false)
    });
}

#[test]
fn t16_warm_and_status_say_when_the_office_is_short_of_copies() {
    let spec = Spec { cache_bytes: 32 * MIB, ..Studio::spec(&[("soho", 3), ("leith", 1)]) };
    let studio = Studio::up(&spec);
    let (desk, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    author.write("small/reel.mov", random_bytes(1, 2 * MIB));
    author.write("large/reel.mov", random_bytes(2, 36 * MIB));
    sync(&author, &desk);
    assert!(!desk.rushes(&["warm", "small"]).contains("short"));
    desk.rushes(&["unwarm", "small"]);
    assert!(desk.rushes(&["warm", "large"]).contains("short of copies"));
    wait_until("status says so too", || desk.status()["warming"].to_string().contains("short of"));
}

#[test]
fn a_second_mount_on_one_cache_folder_is_refused() {
    let studio = Studio::with_offices(&[("soho", 2)]);
    studio.stop(&["soho-2"]).unwrap();
    let cache = studio.workstation("soho-1").data.join("cache");
    studio.set_arguments("soho-2", &["--cache-folder", cache.to_str().unwrap()]).unwrap();
    assert!(studio.start(&["soho-2"]).is_err());
    let log = fs::read_to_string(studio.node("soho-2").unwrap().log).unwrap();
    assert!(log.contains("another mount is using the cache"), "{log}");
}

#[test]
fn copies_that_a_lone_machine_could_not_repair_are_made_though_it_has_crashed_since() {
    let studio = Studio::with_offices(&[("soho", 3)]);
    let survivor = studio.workstation("soho-1");
    survivor.write(REEL, random_bytes(1, 6 * MIB));
    survivor.rushes(&["sync", ".", "--archived"]);
    survivor.rushes(&["warm", "show"]);
    studio.wipe(&["soho-2", "soho-3"]).unwrap();
    survivor.wait_for_status("office_machines", 1);
    // Warming again would make the copies too.
    survivor.rushes(&["unwarm", "show"]);
    studio.crash_and_restart("soho-1");
    studio.start(&["soho-2", "soho-3"]).unwrap();
    wait_until("there are three copies", || {
        studio.report("copies", &survivor.path("show")).unwrap()["min_copies"] == 3
    });
}

#[test]
fn containers_of_one_computer_do_not_commit_a_render_on_each_others_word() {
    let mut spec = Studio::spec(&[("soho", 4)]);
    spec.links.namespaces = true;
    // The lab would name a computer for each namespace.
    spec.environment.push(("RUSHES_COMPUTER".into(), String::new()));
    let studio = Studio::up(&spec);
    let author = studio.workstation("soho-1");
    author.wait_for_status("office_machines", 4);
    studio.keep_offices_from("store-1").unwrap();
    author.write(REEL, random_bytes(1, 12 * MIB));
    author.rushes_fails(&["sync", "show/renders", "--timeout", "3s"]);
    for name in ["soho-2", "soho-3", "soho-4"] {
        studio.set_arguments(name, &["--computer", name]).unwrap();
        studio.stop(&[name]).and_then(|()| studio.start(&[name])).unwrap();
    }
    author.sync();
}

#[test]
fn verify_doctor_and_status_blame_the_bucket_when_the_store_answers() {
    const BLAME: &str = "cannot use its bucket";
    let studio = Studio::with_offices(&[("soho", 1)]);
    let author = studio.workstation("soho-1");
    author.write(REEL, "one");
    author.sync();
    fs::remove_file(studio.node("store-1").unwrap().bucket().join("v1/id")).unwrap();
    author.wait_for_status("store_reachable", false);
    let verified = format!("{:#}", studio.administer(&["admin", "verify"]).unwrap_err());
    assert!(verified.contains(BLAME), "{verified}");
    let doctor = rushes(&["doctor", "--data"]).arg(&author.data).output().unwrap();
    assert!(String::from_utf8_lossy(&doctor.stdout).contains(BLAME), "{doctor:?}");
    author.write(REEL, "two");
    wait_until("status says why", || author.status()["changes"].to_string().contains(BLAME));
}
