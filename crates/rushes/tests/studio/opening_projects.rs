//! Fetching folders and small files ahead of a program. What arrived is what works offline.

use std::fs;

use crate::support::*;

const LETTERS: &str = "abcdefghijklmnopqrstuvwxyz";

fn cached_bytes(workstation: &Workstation) -> u64 {
    workstation.status()["cache_bytes"].as_u64().unwrap()
}

#[test]
fn a_walk_lists_ahead_as_deep_as_it_has_gone_and_those_folders_stay_current() {
    let (studio, a, b) = Studio::pair();
    for (sequence, shot) in LETTERS.chars().flat_map(|it| [(it, 'x'), (it, 'y')]) {
        a.write(format!("p/{sequence}/{shot}/comp/script"), "nodes");
    }
    sync(&a, &b);
    // The first pass waits for the hub, which on a busy machine could look like a person's pause.
    for folder in ["p", "p/a", "p/a/x", "p", "p/a", "p/a/x"] {
        names_in(b.path(folder));
    }
    // Each waits for the listings that are on their way, which lead to those of the next level.
    (0..4).for_each(|_| b.sync());
    a.write("p/z/y/notes", "new");
    sync(&a, &b);

    studio.go_offline(&b);
    assert_eq!(names_in(b.path("p/z/y")), ["comp", "notes"]);
    assert_eq!(errno(fs::read_dir(b.path("p/z/y/comp"))), libc::EIO);
}

#[test]
fn small_neighbours_are_fetched_within_a_bound_and_set_no_base() {
    const FILE_BYTES: u64 = 100_000;
    let (studio, a, b) = Studio::pair();
    let content = |letter: char| random_bytes(letter.into(), FILE_BYTES);
    LETTERS.chars().for_each(|it| a.write(format!("p/{it}.usda"), content(it)));
    sync(&a, &b);
    LETTERS.chars().take(3).for_each(|it| assert_eq!(b.read(format!("p/{it}.usda")), content(it)));
    wait_until("the next files are here", || cached_bytes(&b) >= 10 * FILE_BYTES);

    studio.go_offline(&b);
    assert!(cached_bytes(&b) <= 2 * 3 * FILE_BYTES + MIB);
    assert_eq!(b.read("p/d.usda"), content('d'));
    assert_eq!(errno(fs::read(b.path("p/z.usda"))), libc::EIO);
    studio.go_online(&b);

    // Had the guess counted as a read, this would be a conflict.
    a.write("p/e.usda", "ann");
    sync(&a, &b);
    b.write("p/e.usda", "bob");
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    assert_eq!(a.text("p/e.usda"), "bob");
}
