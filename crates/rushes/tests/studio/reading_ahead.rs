//! What reading ahead costs: bytes on the uplink, and memory.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use rushes_lab::bench::meters;

use crate::crowd::{publish, pulled_during, room, total_bytes};
use crate::support::*;

type Files = Vec<(String, Vec<u8>)>;

fn files(names: impl IntoIterator<Item = String>, bytes: u64) -> Files {
    names.into_iter().zip(1..).map(|(name, seed)| (name, random_bytes(seed, bytes))).collect()
}

#[track_caller]
fn check_read(file: &File, content: &[u8], offset: u64, length: u64) {
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, offset).unwrap();
    assert!(bytes == content[offset as usize..][..bytes.len()], "wrong bytes at {offset}");
}

/// Counts also what `work` has left on its way.
fn pulled_by(studio: &Studio, work: impl FnOnce()) -> f64 {
    pulled_during(studio, || {
        work();
        sleep(Duration::from_secs(1));
    })
}

#[test]
fn numbered_clips_that_play_side_by_side_leave_their_neighbours_in_the_store() {
    let (studio, author, readers) = room(1);
    let clips = files((1..=6).map(|n| format!("show/cam_{n}.mov")), 16 * MIB);
    publish(&author, &clips, &readers);
    let played = &clips[..3];
    let pulled = pulled_by(&studio, || {
        let open = |(name, _): &(String, _)| File::open(readers[0].path(name)).unwrap();
        let handles: Vec<File> = played.iter().map(open).collect();
        for offset in (0..16 * MIB).step_by(MIB as usize / 2) {
            for (file, (_, content)) in handles.iter().zip(played) {
                check_read(file, content, offset, MIB / 2);
            }
            sleep(Duration::from_millis(40));
        }
    });
    assert!(pulled / total_bytes(played) < 1.1, "pulled {pulled} bytes");
}

#[test]
fn a_seek_to_one_frame_of_a_movie_fetches_little_more() {
    let (studio, author, readers) = room(1);
    let movie = files(["show/reel.mov".to_owned()], 160 * MIB);
    publish(&author, &movie, &readers);
    let seeks = [71, 23, 140, 8, 110, 39];
    let pulled = pulled_by(&studio, || {
        for offset in seeks {
            let file = File::open(readers[0].path(&movie[0].0)).unwrap();
            check_read(&file, &movie[0].1, offset * MIB, MIB);
            sleep(Duration::from_millis(200));
        }
    });
    assert!(pulled < (seeks.len() as u64 * 7 * MIB / 2) as f64, "pulled {pulled} bytes");
}

#[test]
fn read_ahead_survives_a_reopen_and_finds_a_frame_number_in_mid_name() {
    let (studio, author, readers) = room(1);
    let movie = files(["show/reel.mov".to_owned()], 24 * MIB);
    let frames = files((1001..1030).map(|n| format!("show/sh010_{n}_v2.exr")), MIB - 1);
    publish(&author, &[&movie[..], &frames].concat(), &readers);
    let pulled = pulled_by(&studio, || {
        for offset in (0..4 * MIB).step_by(128 * KIB as usize) {
            let file = File::open(readers[0].path(&movie[0].0)).unwrap();
            check_read(&file, &movie[0].1, offset, 128 * KIB);
        }
    });
    assert!(pulled > (6 * MIB) as f64, "only {pulled} bytes of the movie came");
    let pulled = pulled_by(&studio, || {
        frames[..4].iter().for_each(|(name, bytes)| assert!(readers[0].read(name) == *bytes));
    });
    assert!(pulled > (6 * MIB) as f64, "only {pulled} bytes of the frames came");
}

#[test]
fn two_hundred_streams_share_one_budget_of_memory() {
    let (studio, a, b) = Studio::pair();
    let letters = |n: u8| format!("{}{}", char::from(b'a' + n / 26), char::from(b'a' + n % 26));
    let stems = files((0..200).map(|n| format!("show/{}.wav", letters(n))), 4 * MIB);
    publish(&a, &stems, std::slice::from_ref(&b));
    let handles: Vec<File> =
        stems.iter().map(|(name, _)| File::open(b.path(name)).unwrap()).collect();
    for offset in (0..3 * MIB).step_by(MIB as usize / 4) {
        std::thread::scope(|scope| {
            for (handles, stems) in handles.chunks(25).zip(stems.chunks(25)) {
                scope.spawn(move || {
                    for (file, (_, content)) in handles.iter().zip(stems) {
                        check_read(file, content, offset, MIB / 4);
                    }
                });
            }
        });
    }
    let peak_mib = meters::peak_memory_mib(&studio.node(&b.name).unwrap()).unwrap();
    assert!(peak_mib < 250.0, "it took {peak_mib} MiB");
}

#[test]
fn a_loop_just_longer_than_the_cache_mostly_hits() {
    let (studio, author, readers) = room(1);
    let movie = files(["show/loop.mov".to_owned()], 290 * MIB);
    publish(&author, &movie, &readers);
    let lap = || pulled_during(&studio, || assert!(readers[0].read(&movie[0].0) == movie[0].1));
    let laps = [lap(), lap(), lap()].map(|pulled| pulled / total_bytes(&movie));
    assert!(laps[2] < 0.5, "{laps:?} of it was pulled");
}

#[test]
fn a_machine_that_waits_on_the_uplink_gleans_what_its_office_has() {
    let mut spec = Studio::spec(&[("soho", 5), ("leith", 1)]);
    spec.links.uplink = Some("100mbit".parse().unwrap());
    let studio = Studio::up_after(&spec, |lab| lab.set_arguments("soho-1", &["--weight=0"]));
    let readers = ["soho-1", "soho-2"].map(|name| studio.workstation(name));
    let frames = files((1001..1041).map(|n| format!("show/shot.{n}.dpx")), 2 * MIB);
    publish(&studio.workstation("leith-1"), &frames, &readers);
    let play = |reader: &Workstation, frames: &[(String, Vec<u8>)]| {
        frames.iter().for_each(|(name, bytes)| assert!(reader.read(name) == *bytes));
    };
    let (start, end) = frames.split_at(10);
    let received = || studio.traffic("soho-1").unwrap().rx_bytes as f64;
    start.iter().for_each(|(name, _)| _ = readers[1].rushes(&["warm", name]));
    play(&readers[0], end);
    let before = received();
    play(&readers[0], start);
    assert!(received() - before < total_bytes(start) / 4.0, "it had not fetched the start");
}
