//! The view's entries are packed into pages on the disk, which are tiny in these tests.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::*;

fn change_something(station: &mut Station, random: &mut StdRng) {
    let mut any = || format!("p/{}/{}", random.random_range(0..2), random.random_range(0..30));
    let (file, other, program) = (any(), any(), process());
    match random.random_range(0..5) {
        0 => drop(station.unlink(&file)),
        1 => drop(station.rename(&program, &file, &other)),
        _ => station.write(&program, &file, &random.random::<u32>().to_string()),
    }
    station.sync();
}

fn contents(station: &mut Station) -> Vec<(String, String)> {
    let mut all = Vec::new();
    for folder in ["p/0", "p/1"] {
        let paths = station.names(folder).into_iter().map(|name| format!("{folder}/{name}"));
        all.extend(paths.map(|path| (station.peek(&path), path)));
    }
    all
}

fn two_folders() -> (Station, Station) {
    let (_hub, mut a, b) = pair();
    ["p/0", "p/1"].iter().for_each(|it| drop(a.mkdir(it)));
    (a, b)
}

#[test]
fn a_packed_view_follows_every_change_and_shows_the_same_offline_after_a_restart() {
    let ((mut a, mut b), random) = (two_folders(), &mut StdRng::seed_from_u64(1));
    for _ in 0..60 {
        (0..random.random_range(1..12)).for_each(|_| change_something(&mut a, random));
        if random.random() {
            b.restart();
        }
        b.run();
        let expected = contents(&mut a);
        assert_eq!(contents(&mut b), expected);
        b.disconnect();
        b.restart();
        assert_eq!(contents(&mut b), expected);
        b.connect();
        b.run();
    }
    let loose = b.disk.rows.keys().filter(|key| key[0] == b'e').count();
    assert!(loose < 5 && contents(&mut b).len() > 30, "{loose} entries are read at a start");
}

#[test]
fn a_view_that_has_lost_rows_or_got_old_ones_back_is_mended_by_listing() {
    let ((mut a, mut b), random) = (two_folders(), &mut StdRng::seed_from_u64(2));
    let is_of_view = |key: &[u8]| b"aeip".contains(&key[0]);
    for _ in 0..60 {
        let old = b.disk.rows.clone();
        (0..8).for_each(|_| change_something(&mut a, random));
        b.run();
        b.disk.rows.retain(|key, _| !is_of_view(key) || random.random_bool(0.9));
        b.disk.rows.extend(old.into_iter().filter(|it| is_of_view(&it.0) && random.random()));
        b.start();
        assert_eq!(contents(&mut b), contents(&mut a));
        b.run();
    }
}
