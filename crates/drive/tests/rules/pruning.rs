//! Bases that can never count again leave the disk, and no others do.

use std::time::Duration;

use rushes_drive::{Caller, Pruning};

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
