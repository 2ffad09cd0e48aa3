//! Bases that can never count again leave the disk, and no others do.

use std::time::Duration;

use rushes_drive::{Caller, Pruning};

use crate::clients::client;
use crate::support::*;

fn prune(station: &mut Station, running: &Caller) {
    let mut pruning = Pruning::default();
    while !pruning.is_over() {
        station.judge(|it, now| it.prune_bases(now, &mut pruning));
        pruning.ask(|process| process != running.process);
    }
    station.restart();
}

fn stored_bytes(station: &mut Station) -> usize {
    station.restart();
    station.disk.rows.iter().map(|(key, value)| key.len() + value.len()).sum()
}

#[test]
fn what_ended_programs_read_and_missed_is_cleared_and_a_running_editor_keeps_its_base() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    a.read(&shell(), "p/f");
    let before = stored_bytes(&mut a);
    for number in 0..1000 {
        let passer_by = process();
        a.read(&passer_by, "p/f");
        a.look(&passer_by, &format!("p/missing-{number}")).unwrap_err();
    }
    assert!(stored_bytes(&mut a) > before + 100_000);

    hub.pass(Duration::from_secs(3600));
    prune(&mut a, &editor);
    // The editor's record has moved to a row of its own.
    assert!(stored_bytes(&mut a) < before + 200);
    a.write(&editor, "p/f", "ann");
    sync(&mut a, &mut b);
    assert_eq!(b.sides("p"), ["ann"]);
}

#[test]
fn a_users_base_and_recent_miss_outlast_their_programs() {
    let (_hub, mut a, mut b) = pair_with_file();
    a.read(&process(), "p/f");
    a.look(&process(), "p/g").unwrap_err();
    ["p/f", "p/g"].iter().for_each(|file| b.write(&process(), file, "bob"));
    sync(&mut b, &mut a);
    prune(&mut a, &process());
    ["p/f", "p/g"].iter().for_each(|file| a.write(&process(), file, "ann"));
    sync(&mut a, &mut b);
    assert_eq!(b.sides("p"), ["ann", "ann"]);
}

/// A laptop loads and sleeps, while so many clients fetch before and after `meanwhile`. Returns the sides of its save.
fn after_fetches(counts: [u64; 2], meanwhile: fn(&mut Station)) -> Vec<String> {
    let ((_hub, mut a, mut b), laptop) = (pair_with_file(), client(0));
    a.read(&laptop, "p/f");
    let mut guids = 1..;
    let mut fetch = |a: &mut Station, count| {
        for (_, guid) in (0..count).zip(&mut guids) {
            a.read(&client(guid), "p/f");
            (guid % 20 == 0).then(|| prune(a, &process()));
        }
    };
    fetch(&mut a, counts[0]);
    meanwhile(&mut b);
    sync(&mut b, &mut a);
    fetch(&mut a, counts[1]);
    a.write(&laptop, "p/f", "ann");
    sync(&mut a, &mut b);
    b.sides("p")
}

#[test]
fn o177_a_sleeping_laptops_base_outlasts_many_other_clients() {
    for counts in [[0, 40], [40, 1]] {
        assert_eq!(after_fetches(counts, |b| b.write(&process(), "p/f", "bob")), ["ann"]);
        assert_eq!(after_fetches(counts, |_| {}), [""; 0]);
    }
}

#[test]
fn o177_once_it_has_been_forgotten_its_save_conflicts() {
    assert_eq!(after_fetches([0, 1100], |b| b.write(&process(), "p/f", "bob")), ["ann"]);
}
