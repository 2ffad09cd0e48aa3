//! Three copies of the working set, and repair.

use std::collections::BTreeSet;
use std::fs;

use rushes_lab::bench::disks;
use rushes_lab::load::{Sequence, Viewer};

use crate::support::*;

/// Nodes report their metrics, so that a test can count what crossed the uplink.
pub fn counting_spec(offices: &[(&str, usize)]) -> Spec {
    Spec { node_metrics: true, ..Studio::spec(offices) }
}

/// What the store has sent to every office since it started.
pub fn pulled_bytes(studio: &Studio) -> u64 {
    studio.metric("store-1", "rushes_store_sent_bytes_total").unwrap() as u64
}

#[track_caller]
pub fn save(author: &Workstation, sequence: Sequence) {
    sequence.write(&author.path("shot")).unwrap();
    author.sync();
}

#[track_caller]
pub fn play(reader: &Workstation, sequence: Sequence) {
    Viewer::default().view(&sequence, &reader.path("shot")).unwrap();
}

#[track_caller]
pub fn wait_for_archive(workstation: &Workstation) {
    wait_until("the shot is archived", || {
        workstation.json(&["copies", "shot"])["archived"] == true
    });
}

/// Waits until running machines keep every block of the shot three times, by their own disks.
#[track_caller]
fn wait_for_three_copies(studio: &Studio, asker: &Workstation) {
    let blocks = asker.json(&["copies", "shot"])["blocks"].as_u64().unwrap() as usize;
    wait_until("every block is kept three times", || {
        let running = studio.state().unwrap().nodes.into_iter().filter(|node| {
            node.is_running() && !node.paused && !node.cut && node.office.as_deref() == Some("soho")
        });
        disks::keepers(&running.collect::<Vec<_>>()).values().filter(|on| on.len() >= 3).count()
            == blocks
    });
    assert!(asker.json(&["copies", "shot"])["min_copies"].as_u64() >= Some(3));
}

#[test]
fn r5_a_cut_off_office_loses_two_machines_twice_and_still_reads_everything() {
    let studio = Studio::with_offices(&[("soho", 8)]);
    let (author, survivor) = (studio.workstation("soho-1"), studio.workstation("soho-8"));
    let shot = Sequence::of_frames(1, 64 * MIB, 3 * MIB);
    save(&author, shot);
    survivor.sync();
    names_in(survivor.path("shot"));
    wait_for_three_copies(&studio, &survivor);

    studio.cut(&["soho"]).unwrap();
    survivor.wait_for_status("online", false);
    studio.wipe(&["soho-1", "soho-2"]).unwrap();
    wait_for_three_copies(&studio, &survivor);
    studio.pause(&["soho-3"]).unwrap();
    studio.cut(&["soho-4"]).unwrap();
    wait_for_three_copies(&studio, &survivor);
    studio.kill(&["soho-5", "soho-6"]).unwrap();
    play(&survivor, shot);
}

#[test]
fn r5_with_the_uplink_cut_a_machine_with_no_copies_reads_from_its_neighbour() {
    let spec = Studio::spec(&[("soho", 2)]);
    let studio = Studio::up_after(&spec, |lab| lab.set_arguments("soho-2", &["--weight", "0"]));
    let (reader, shot) = (studio.workstation("soho-2"), Sequence::of_frames(8, 16 * MIB, 2 * MIB));
    save(&studio.workstation("soho-1"), shot);
    reader.sync();
    names_in(reader.path("shot"));
    studio.cut(&["soho"]).unwrap();
    // Only a new start is sure to find the store gone, as an idle link to it is not probed.
    studio.crash_and_restart(&reader.name);
    reader.wait_for_status("store_reachable", false);
    assert_eq!(reader.status()["cache_bytes"], 0);
    play(&reader, shot);
}

#[test]
fn what_one_machine_reads_gets_three_copies_from_one_pull() {
    let studio = Studio::up(&counting_spec(&[("soho", 6), ("leith", 1)]));
    let (reader, shot) = (studio.workstation("soho-1"), Sequence::movie(2, 48 * MIB));
    save(&studio.workstation("leith-1"), shot);
    reader.sync();
    assert_eq!(reader.json(&["copies", "shot"])["min_copies"], 0);
    play(&reader, shot);
    wait_for_three_copies(&studio, &reader);
    assert!(pulled_bytes(&studio) < shot.size_bytes + MIB);
    wait_until("status says that the working set is the shot", || {
        let bytes = reader.status()["working_set"]["bytes"].as_u64();
        bytes.is_some_and(|bytes| (shot.size_bytes..shot.size_bytes + MIB).contains(&bytes))
    });
}

#[test]
fn with_full_caches_the_last_machine_is_handed_the_days_work_and_nothing_older() {
    let spec = counting_spec(&[("soho", 8)]);
    let studio = Studio::up(&Spec { cache_bytes: 48 * MIB, full_caches: true, ..spec });
    let (last, shot) = (studio.workstation("soho-8"), Sequence::of_frames(9, 16 * MIB, MIB));
    save(&studio.workstation("soho-1"), shot);
    last.sync();
    wait_for_archive(&last);
    let (aged, mut others) = (studio.aged_blocks().unwrap(), studio.workstations("soho").unwrap());
    let node = others.pop().unwrap();
    let held = || BTreeSet::from_iter(disks::copies(&node).into_iter().map(|copy| copy.id));
    let (held_before, pulled_before) = (held(), pulled_bytes(&studio));
    studio.stop(&others).unwrap();
    play(&last, shot);
    assert_eq!(pulled_bytes(&studio), pulled_before);
    assert!(held().difference(&held_before).all(|id| !aged.contains(id)));
}

#[test]
fn r8_the_author_and_a_neighbour_are_destroyed_as_a_store_first_save_commits() {
    let mut spec = Studio::spec(&[("soho", 4), ("leith", 1)]);
    spec.mount_arguments.push("--lan-first=off".into());
    let (studio, shot) = (Studio::up(&spec), Sequence::movie(3, 32 * MIB));
    save(&studio.workstation("soho-1"), shot);
    studio.wipe(&["soho-1", "soho-2"]).unwrap();
    for reader in ["leith-1", "soho-3"].map(|name| studio.workstation(name)) {
        reader.sync();
        play(&reader, shot);
        assert_eq!(reader.json(&["copies", "shot"])["archived"], true);
    }
}

/// Fifteen start for each that warmed, so a latecomer outranks the holders of nearly every block.
fn check_warming_outlasts_the_rooms_start(warmers: usize, one_reader_in: usize, cache_bytes: u64) {
    let machines = warmers * 16;
    let spec = Spec { cache_bytes, ..counting_spec(&[("soho", machines), ("leith", 1)]) };
    let studio = Studio::up(&spec);
    let latecomers: Vec<_> = (warmers + 1..=machines).map(|it| format!("soho-{it}")).collect();
    studio.stop(&latecomers).unwrap();
    let (warmer, shot) = (studio.workstation("soho-1"), Sequence::of_frames(4, 64 * MIB, 4 * MIB));
    save(&studio.workstation("leith-1"), shot);
    warmer.sync();
    warmer.rushes(&["warm", "shot"]);
    assert!(warmer.json(&["copies", "shot"])["min_copies"].as_u64() >= Some(3));
    let after_warming = pulled_bytes(&studio);
    assert!(after_warming < shot.size_bytes + MIB);

    studio.start(&latecomers).unwrap();
    studio.wait_for_offices().unwrap();
    for reader in latecomers.iter().step_by(one_reader_in).map(|name| studio.workstation(name)) {
        reader.sync();
        play(&reader, shot);
    }
    assert_eq!(pulled_bytes(&studio), after_warming);
}

#[test]
fn r9_what_a_few_machines_warmed_is_found_when_the_room_starts() {
    check_warming_outlasts_the_rooms_start(4, 15, 256 * MIB);
}

#[test]
#[ignore = "runs 321 workstations; see docs/testing.md"]
fn r9_what_twenty_machines_warmed_is_found_by_each_of_300_more() {
    check_warming_outlasts_the_rooms_start(20, 1, 32 * MIB);
}

#[test]
fn r9_latecomers_pull_nothing_though_every_cache_is_smaller_than_the_sequence() {
    let spec = Spec { cache_bytes: 48 * MIB, ..counting_spec(&[("soho", 6), ("leith", 1)]) };
    let (studio, shot) = (Studio::up(&spec), Sequence::of_frames(5, 128 * MIB, 8 * MIB));
    save(&studio.workstation("leith-1"), shot);
    for reader in ["soho-1", "soho-2", "soho-3", "soho-4"].map(|name| studio.workstation(name)) {
        reader.sync();
        play(&reader, shot);
        assert!(pulled_bytes(&studio) < shot.size_bytes + MIB, "after {}", reader.name);
    }
}

#[test]
fn a_laptop_of_weight_0_keeps_nothing_for_others_and_a_peer_with_no_mount_does() {
    let mut spec = Studio::spec(&[("soho", 3)]);
    spec.peers.push("soho=1".parse().unwrap());
    let studio = Studio::up_after(&spec, |lab| lab.set_arguments("soho-1", &["--weight", "0"]));
    let (laptop, shot) = (studio.workstation("soho-1"), Sequence::movie(6, 24 * MIB));
    save(&laptop, shot);
    wait_for_archive(&laptop);
    wait_for_three_copies(&studio, &laptop);
    wait_until("the laptop has let go", || {
        disks::kept_blocks(&studio.node("soho-1").unwrap()).is_empty()
    });
}

#[test]
fn the_scrub_replaces_a_rotten_copy_that_nobody_reads() {
    let studio = Studio::with_offices(&[("soho", 3)]);
    let author = studio.workstation("soho-1");
    save(&author, Sequence::movie(7, 100 * KIB));
    wait_for_three_copies(&studio, &author);

    // A restart empties the machine's memory, and begins a pass.
    studio.kill(&["soho-2", "store-1"]).unwrap();
    let only_copy = || disks::copies(&studio.node("soho-2").unwrap()).pop();
    let bytes_of = |copy: disks::Copy| {
        Some(
            fs::read(copy.path)
                .ok()?
                .get(copy.bytes.start as usize..copy.bytes.end as usize)?
                .to_vec(),
        )
    };
    let (sound, path) = (only_copy().and_then(bytes_of).unwrap(), only_copy().unwrap().path);
    fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    studio.start(&["soho-2"]).unwrap();
    wait_until("the copy is sound", || only_copy().and_then(bytes_of).as_ref() == Some(&sound));
}
