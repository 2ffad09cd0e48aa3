//! Saves that race with other programs' truncations. `RUSHES_TEST_SECONDS` goes on for that long.

use std::sync::{Barrier, RwLock};
use std::time::{Duration, Instant};

use libc::{O_APPEND, O_TRUNC, O_WRONLY};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::*;

const FILES: u64 = 30;
const RACERS: u64 = 3;
const SAVES_EACH: u64 = 3;

#[test]
fn every_closed_save_is_in_history_whatever_truncation_it_raced_with() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    let seconds = std::env::var("RUSHES_TEST_SECONDS").map_or(0, |it| it.parse().unwrap());
    let end = Instant::now() + Duration::from_secs(seconds);
    for seed in (0..).take_while(|seed| *seed < FILES || Instant::now() < end) {
        let (name, start) = (format!("p/{seed}"), Barrier::new(RACERS as usize));
        a.write(&name, ["", "first "][seed as usize % 2]);
        // One that came back without reading what others had saved would rightly get a conflict.
        let programs = || Vec::from_iter((0..SAVES_EACH).map(|_| studio.program()));
        // A set-up that fails poisons this, so no racer is left waiting for one that never started.
        let setting_up = RwLock::new(());
        let race = |who: u64, mut programs: Vec<Program>| {
            let mut random = StdRng::seed_from_u64(seed * RACERS + who);
            drop(setting_up.read().unwrap());
            start.wait();
            let saves = programs.iter_mut().enumerate().map(|(save, program)| {
                let flags = [O_APPEND, O_TRUNC, O_TRUNC | O_APPEND][random.random_range(0..3)];
                let word = (flags == O_APPEND || random.random_bool(0.6))
                    .then(|| format!("{who}.{save}.{flags:04o} "));
                let file = program.open(a.path(&name), O_WRONLY | flags).unwrap();
                word.iter().for_each(|word| program.write(file, word).unwrap());
                program.close(file).unwrap();
                word
            });
            Vec::from_iter(saves.flatten())
        };
        let closed: Vec<_> = std::thread::scope(|scope| {
            let gate = setting_up.write().unwrap();
            let racers = Vec::from_iter((0..RACERS).map(|who| {
                let programs = programs();
                scope.spawn(move || race(who, programs))
            }));
            drop(gate);
            racers.into_iter().flat_map(|it| it.join().unwrap()).collect()
        });
        a.wait_for_status("open_files", 0);
        a.sync();
        let story = story(&a, &name);
        let is_saved =
            |word: &str| story.iter().any(|it| !it.starts_with("unfinished:") && it.contains(word));
        let lost = Vec::from_iter(closed.iter().filter(|it| !is_saved(it)));
        assert!(lost.is_empty(), "seed {seed} lost {lost:?} of {closed:?}: {story:#?}");
    }
    assert_no_conflicts(&[&a]);
}

#[test]
fn w105_an_append_is_saved_though_it_is_written_over_during_its_close() {
    assert_appends_outlast("os.write(file, b'filled')");
}

#[test]
fn w105_or_copied_over() {
    assert_appends_outlast("os.copy_file_range(source, file, 6, 0)");
}

#[test]
fn w105_or_has_a_hole_punched_in_it() {
    assert_appends_outlast("libc.fallocate(file, 3, ctypes.c_long(0), ctypes.c_long(6))");
}

/// The change comes after a varying part of the time that the last `close` took.
fn assert_appends_outlast(change: &str) {
    const ROUNDS: usize = 300;
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    (0..ROUNDS).for_each(|round| a.write(format!("p/{round}"), ""));
    a.write("p/source", "filled");
    a.shell(&format!(
        "python3 - <<'END'
import ctypes, mmap, os, struct, time
libc, source = ctypes.CDLL(None), os.open('p/source', os.O_RDONLY)
shared = mmap.mmap(-1, 9)
for round in range({ROUNDS}):
    name, shared[8] = f'p/{{round}}', 0
    delay = struct.unpack_from('d', shared)[0] * (round % 25) / 100
    def reach(step):
        while shared[8] < step: pass
    if not os.fork():
        reach(1); file = os.open(name, os.O_WRONLY | os.O_APPEND); os.write(file, b'appended' * 40000)
        shared[8], began = 2, time.time(); os.close(file)
        struct.pack_into('d', shared, 0, time.time() - began); os._exit(0)
    if not os.fork():
        file = os.open(name, os.O_WRONLY | os.O_TRUNC); shared[8] = 1; reach(2)
        due = time.time() + delay
        while time.time() < due: pass
        {change}; os.close(file); os._exit(0)
    os.wait(); os.wait()
END"
    ));
    a.wait_for_status("open_files", 0);
    a.sync();
    let is_lost = |round: &usize| {
        !story(&a, &format!("p/{round}")).iter().any(|it| it.starts_with("appended"))
    };
    assert_eq!(Vec::from_iter((0..ROUNDS).filter(is_lost)), [0_usize; 0]);
}
