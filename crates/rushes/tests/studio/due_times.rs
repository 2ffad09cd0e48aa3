//! Who gets a full uplink first. Waits are counted in the bytes that others got meanwhile.

use std::fs::File;
use std::io::Read;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::crowd::{publish, pulled_during};
use crate::support::*;

const LOADERS: usize = 4;
const REEL_BYTES: u64 = 80 * MIB;

/// Runs `work` at one more desk, while others fill the uplink with a reel each. It is given `file`
/// to read, and the mebibytes that each of them has read so far.
fn beside_loaders(name: &str, file: &[u8], work: impl FnOnce(&Studio, &Workstation, &[AtomicU64])) {
    let mut spec = Studio::spec(&[("soho", LOADERS + 1), ("leith", 1)]);
    spec.links.uplink = Some("200mbit".parse().unwrap());
    let grants = "info,rushes_store::uplink::schedule=trace";
    spec.environment.push(("RUSHES_LOG".into(), grants.into()));
    let studio = Studio::up(&spec);
    let desks: Vec<_> =
        (0..=LOADERS).map(|n| studio.workstation(&format!("soho-{}", n + 1))).collect();
    let reel = |n| (format!("show/{n}/reel.mov"), random_bytes(n as u64, REEL_BYTES));
    let mut files: Vec<_> = (0..LOADERS).map(reel).collect();
    files.push((name.to_owned(), file.to_vec()));
    publish(&studio.workstation("leith-1"), &files, &desks);

    let (counts, is_over) = ([const { AtomicU64::new(0) }; LOADERS], &AtomicBool::new(false));
    let is_starting = &|| counts.iter().any(|count| count.load(Relaxed) < 16);
    std::thread::scope(|scope| {
        let load = |desk: &Workstation, (name, bytes): &(String, Vec<u8>), count: &AtomicU64| {
            let (mut reel, mut piece) =
                (File::open(desk.path(name)).unwrap(), vec![0; MIB as usize]);
            for expected in bytes.chunks(piece.len()).take_while(|_| !is_over.load(Relaxed)) {
                reel.read_exact(&mut piece).unwrap();
                assert!(piece == expected, "{} read wrong bytes", desk.name);
                // One that gets far ahead on a busy machine must have some left to read.
                let is_far_ahead = count.fetch_add(1, Relaxed) >= 40;
                while is_far_ahead && is_starting() && !is_over.load(Relaxed) {
                    std::thread::sleep(Duration::from_millis(10));
                }
            }
        };
        let loaders = desks.iter().zip(&files).zip(&counts);
        let loaders: Vec<_> = loaders
            .map(|((desk, reel), count)| scope.spawn(move || load(desk, reel, count)))
            .collect();
        // By then each is reading far ahead.
        while loaders.iter().all(|it| !it.is_finished()) && is_starting() {
            std::thread::sleep(Duration::from_millis(10));
        }
        // Otherwise a loader has failed, which the scope reports.
        if !is_starting() {
            work(&studio, &desks[LOADERS], &counts);
        }
        is_over.store(true, Relaxed);
    });
}

/// What the store has sent as to a player. A loader that a busy machine keeps from a processor
/// rests as a player does, and goes first while it does.
fn played_mebibytes(studio: &Studio) -> u64 {
    let log = std::fs::read_to_string(studio.logs().join("store-1.log")).unwrap();
    let bytes = |line: &str| line.split_once(" granted=")?.1.split(' ').next()?.parse::<u64>().ok();
    log.lines().filter(|line| line.contains("due: By")).filter_map(bytes).sum::<u64>() / MIB
}

#[test]
fn a_first_frame_overtakes_those_who_are_loading() {
    let frame = random_bytes(100, 12 * MIB);
    beside_loaders("show/shot.1001.dpx", &frame, |studio, desk, _| {
        let pulled = pulled_during(studio, || assert!(desk.read("show/shot.1001.dpx") == frame));
        // An equal share would make it five.
        let frames = pulled / frame.len() as f64;
        assert!(frames < 3.0, "the uplink carried {frames} frames meanwhile");
    });
}

#[test]
fn a_long_read_that_begins_late_neither_takes_the_link_nor_queues_for_it() {
    let reel = random_bytes(100, REEL_BYTES);
    beside_loaders("show/shot.1001.dpx", &reel, |studio, desk, counts| {
        let mut file = File::open(desk.path("show/shot.1001.dpx")).unwrap();
        // It is checked afterwards, so that it seldom rests between reads.
        let mut bytes = vec![1; 76 * MIB as usize];
        let mut read = |part: &mut [u8]| {
            part.chunks_mut(MIB as usize).for_each(|piece| file.read_exact(piece).unwrap());
            counts.iter().map(|count| count.load(Relaxed)).collect::<Vec<_>>()
        };
        let (start, rest) = bytes.split_at_mut(4 * MIB as usize);
        let played_before = played_mebibytes(studio);
        let (before, after) = (read(start), read(rest));
        let played = played_mebibytes(studio) - played_before;
        assert!(reel.starts_with(&bytes));
        eprintln!("others went from {before:?} to {after:?} MiB, and {played} were played");
        for got in before.iter().zip(&after).map(|(before, after)| after - before) {
            assert!(got + played >= 16, "a loader got {got} MiB while it read 72");
        }
    });
}
