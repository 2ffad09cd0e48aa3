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
    let studio = Studio::up(&spec);
    let desks: Vec<_> =
        (0..=LOADERS).map(|n| studio.workstation(&format!("soho-{}", n + 1))).collect();
    let reel = |n| (format!("show/{n}/reel.mov"), random_bytes(n as u64, REEL_BYTES));
    let mut files: Vec<_> = (0..LOADERS).map(reel).collect();
    files.push((name.to_owned(), file.to_vec()));
    publish(&studio.workstation("leith-1"), &files, &desks);

    let (counts, is_over) = ([const { AtomicU64::new(0) }; LOADERS], &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let load = |desk: &Workstation, (name, bytes): &(String, Vec<u8>), count: &AtomicU64| {
            let (mut reel, mut piece) =
                (File::open(desk.path(name)).unwrap(), vec![0; MIB as usize]);
            for expected in bytes.chunks(piece.len()).take_while(|_| !is_over.load(Relaxed)) {
                reel.read_exact(&mut piece).unwrap();
                assert!(piece == expected, "{} read wrong bytes", desk.name);
                count.fetch_add(1, Relaxed);
            }
        };
        let loaders = desks.iter().zip(&files).zip(&counts);
        let loaders: Vec<_> = loaders
            .map(|((desk, reel), count)| scope.spawn(move || load(desk, reel, count)))
            .collect();
        // By then each is reading far ahead.
        while counts.iter().any(|count| count.load(Relaxed) < 16) {
            assert!(loaders.iter().all(|it| !it.is_finished()), "one ended before another began");
            std::thread::sleep(Duration::from_millis(10));
        }
        work(&studio, &desks[LOADERS], &counts);
        is_over.store(true, Relaxed);
    });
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
    beside_loaders("show/shot.1001.dpx", &reel, |_, desk, counts| {
        let mut file = File::open(desk.path("show/shot.1001.dpx")).unwrap();
        // It is checked afterwards: a program that works between reads, on a busy machine, rests
        // as a player does, and would rightly go first.
        let mut bytes = vec![1; 76 * MIB as usize];
        let mut read = |part: &mut [u8]| {
            part.chunks_mut(MIB as usize).for_each(|piece| file.read_exact(piece).unwrap());
            counts.iter().map(|count| count.load(Relaxed)).collect::<Vec<_>>()
        };
        let (start, rest) = bytes.split_at_mut(4 * MIB as usize);
        let (before, after) = (read(start), read(rest));
        assert!(reel.starts_with(&bytes));
        for got in before.iter().zip(&after).map(|(before, after)| after - before) {
            assert!(got >= 16, "others went from {before:?} to {after:?} MiB while it read 72");
        }
    });
}
