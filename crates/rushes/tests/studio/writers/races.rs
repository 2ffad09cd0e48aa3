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
