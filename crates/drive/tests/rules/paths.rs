//! A base belongs to a path, whatever happens to the folders on it. The simulator's checkers go by
//! folder, and so cannot see that.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::*;

const FOLDERS: [&str; 6] = ["p/a", "p/b", "p/c", "p/a/x", "p/b/x", "p/a/y"];
const STORIES: u64 = 500;

fn remove_tree(station: &mut Station, folder: &str) {
    for name in station.list(folder).unwrap_or_default() {
        let inner = format!("{folder}/{name}");
        if station.unlink(&inner).is_err() {
            remove_tree(station, &inner);
        }
    }
    _ = station.rmdir(folder);
}

/// Refusals are part of the story.
fn act(station: &mut Station, random: &mut StdRng, text: &str) -> String {
    let [one, other] = [(); 2].map(|()| *FOLDERS.choose(random).unwrap());
    let action = *[
        "mkdir", "mkdir", "mv", "mv", "mv", "rm", "save", "save", "cut", "heal", "heal", "scan",
        "scan", "restart",
    ]
    .choose(random)
    .unwrap();
    match action {
        "mkdir" => _ = station.mkdir(one),
        "mv" => _ = station.rename(&process(), one, other),
        "rm" => remove_tree(station, one),
        "save" => {
            let (writer, file) = (process(), format!("{one}/f"));
            if station.stat(&file).is_ok() {
                station.read(&writer, &file);
            }
            _ = station.mkdir(one);
            _ = station.save(&writer, &file, text, Style::Truncate);
        }
        "scan" => (0..30).for_each(|it| _ = station.list(&format!("q/{it}"))),
        "cut" => station.disconnect(),
        "heal" => station.connect(),
        _ => station.restart(),
    }
    station.sync();
    format!("{action} {one} {other}")
}

#[test]
fn c13_c22_no_shuffling_of_folders_lets_a_save_replace_what_its_program_never_read() {
    shuffle(STORIES, false);
}

#[test]
fn nor_does_it_with_a_restart_before_every_call() {
    shuffle(STORIES / 5, true);
}

fn shuffle(stories: u64, restarts_always: bool) {
    let mut checked = 0;
    for seed in 0..stories {
        let mut random = StdRng::seed_from_u64(seed);
        let ((hub, mut a, mut b), editor) = (pair(), process());
        (a.restarts_always, b.restarts_always) = (restarts_always, restarts_always);
        let mut file = format!("{}/f", ["p/a", "p/a/x"].choose(&mut random).unwrap());
        ["p/a", "p/a/x"].iter().for_each(|it| _ = b.mkdir(it).unwrap());
        let [has_missed, is_late, renames, forgets] = [(); 4].map(|()| random.random_bool(0.3));
        if !has_missed {
            b.write(&process(), &file, "read");
        }
        if forgets && !is_late {
            b.mkdir("q").unwrap();
            (0..30).for_each(|it| _ = b.mkdir(&format!("q/{it}")));
            a.settings.max_view_entries = 60;
            a.restart();
        }
        sync(&mut b, &mut a);
        if a.look(&editor, &file).is_ok() {
            a.read(&editor, &file);
        }
        if is_late || renames {
            a.disconnect();
        }
        if renames && !is_late && a.rename(&editor, "p/a", "p/b").is_ok() {
            file = file.replace("p/a", "p/b");
        }
        let mut story = Vec::new();
        for step in 0..random.random_range(2..14) {
            let is_anns = !is_late && random.random_bool(0.5);
            let station = if is_anns { &mut a } else { &mut b };
            story.push((is_anns, act(station, &mut random, &step.to_string())));
        }
        b.connect();
        if !is_late {
            a.connect();
        }
        sync(&mut a, &mut b);
        FOLDERS.iter().for_each(|it| _ = b.mkdir(it));
        if b.stat(&file).is_err() {
            _ = b.save(&process(), &file, "bob", Style::Truncate);
        }
        sync(&mut b, &mut a);
        // A miss allows a program to replace what its own workstation has put there.
        let is_own = |it: &rushes_ledger::Entry| has_missed && it.author.user == "ann";
        if b.peek(&file) == "read" || hub.entry(&file).is_conflicted() || is_own(&hub.entry(&file))
        {
            continue;
        }
        a.save(&editor, &file, "ann", *Style::ALL.choose(&mut random).unwrap()).unwrap();
        a.connect();
        sync(&mut a, &mut b);
        assert!(hub.entry(&file).is_conflicted(), "seed {seed}, at {file}: {story:?}");
        checked += 1;
    }
    assert!(checked > stories / 3, "{checked}");
}
