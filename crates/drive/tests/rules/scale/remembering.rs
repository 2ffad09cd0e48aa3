//! Past a bound on what a workstation remembers of its own changes and of the hub's, no answer changes.

use std::time::Duration;

use rushes_ledger::limits::lower_bounds_to;
use rushes_ledger::{Command, Reply};
use rushes_programs::{Overwrite, Remains};

use crate::support::*;

#[test]
fn a_slow_listing_brings_back_no_file_however_many_have_gone_since() {
    lower_bounds_to(2);
    let (hub, mut a, mut b) = pair();
    b.mkdir("p/d").unwrap();
    let files = ["p/d/1", "p/d/2", "p/d/3", "p/d/4"];
    files.iter().for_each(|it| b.write(&process(), it, "v1"));
    sync(&mut b, &mut a);
    let (folder, node) = (hub.entry("p/d").id, a.stat("p/d").unwrap().node);
    a.slow_listing = Some(folder);
    assert!(matches!(a.drive.list(a.now(), node, None, 9), Err(Stop::Need(_))));
    a.run();
    a.watched.insert(folder);
    let (position, entries) = (hub.position(), files.map(|it| hub.entry(it)));

    files.iter().for_each(|it| b.unlink(it).unwrap());
    sync(&mut b, &mut a);
    a.slow_listing = None;
    a.drive.handle_page(a.now(), folder, position, entries.into(), true);
    assert_eq!(a.names("p/d"), [""; 0]);
}

#[test]
fn nor_does_a_slow_verdict() {
    lower_bounds_to(2);
    let (hub, mut a, mut b) = pair();
    let files = ["p/own", "p/1", "p/2", "p/3"];
    files[1..].iter().for_each(|it| b.write(&process(), it, "v1"));
    sync(&mut b, &mut a);
    a.names("p");
    a.divert_next_batch = true;
    a.write(&process(), files[0], "v1");
    a.run();
    let submissions = std::mem::take(&mut a.diverted);
    let ids = Vec::from_iter(submissions.iter().map(|it| it.operation.id));
    let actor = rushes_format::MachineId(1).into();
    let Reply::Outcomes(outcomes) = hub.run(Command::Submit { actor, submissions }) else {
        panic!("no outcomes")
    };
    let position = hub.position();

    b.run();
    for file in files {
        b.unlink(file).unwrap();
        sync(&mut b, &mut a);
    }
    a.drive.handle_outcomes(a.now(), position, ids.into_iter().zip(outcomes));
    a.sync();
    assert_eq!(a.names("p"), [""; 0]);
}

#[test]
fn an_old_disk_makes_no_step_that_was_taken_back_however_many_others_were() {
    let away_and_back = |station: &mut Station, editor: &Caller, file: &str| {
        station.rename(editor, file, &format!("{file}.in")).unwrap();
        station.record();
        let old_disk = station.disk.clone();
        station.rename(editor, &format!("{file}.in"), file).unwrap();
        old_disk
    };
    for (other_files, earlier_steps) in [(300, 0), (0, 20)] {
        let ((hub, mut a, _b), editor) = (pair_with_file(), process());
        let others = Vec::from_iter((0..other_files).map(|it| format!("p/{it}")));
        others.iter().for_each(|it| a.write(&editor, it, "v1"));
        a.sync();
        (0..earlier_steps).for_each(|_| _ = away_and_back(&mut a, &editor, "p/f"));
        let old_disk = away_and_back(&mut a, &editor, "p/f");
        others.iter().for_each(|it| _ = away_and_back(&mut a, &editor, it));
        a.write(&editor, "p/f", "v2");
        a.sync();
        a.disk = old_disk;
        a.start();
        (0..2).for_each(|_| a.sync());
        assert_eq!(hub.history("p/f"), ["v1", "v2"], "{other_files} {earlier_steps}");
        assert!(hub.find("p/f.in").is_none() && hub.conflicts().is_empty());
    }
}

#[test]
fn a_backup_leaves_the_history_behind_however_many_saves_followed_its_scratch_file() {
    for count in [0, 20] {
        let ((hub, mut a, _b), editor) = (pair_with_file(), process());
        a.read(&editor, "p/f");
        a.disconnect();
        a.write(&editor, "p/f.new", "v2");
        (0..count).for_each(|it| a.write(&process(), &format!("p/other {it}"), "v1"));
        a.rename(&editor, "p/f", "p/f.bak").unwrap();
        hub.pass(Duration::from_secs(3));
        a.run();
        a.rename(&editor, "p/f.new", "p/f").unwrap();
        a.connect();
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", "deleted", "v2"], "{count}");
    }
}

#[test]
fn a_file_is_written_over_in_however_many_pieces() {
    const PIECES: u64 = 65_536;
    let mut remains = Remains::new(PIECES, false);
    let mut order =
        (0..4).flat_map(|first| (first..PIECES).step_by(4).map(|it| it * 7919 % PIECES));
    let is_whole = |offset| {
        remains.note_overwrite(Overwrite::Written { offset, len: 1 }) == Some(Reach::Whole)
    };
    assert_eq!(order.position(is_whole), Some(PIECES as usize / 2));
}

#[test]
fn any_number_of_programs_that_wait_for_lock_files_get_them() {
    let (_hub, mut a, _b) = pair();
    let folder = a.stat("p").unwrap().node;
    a.names("p");
    let wanted =
        Vec::from_iter((0..4100).map(|it| (process(), Name::new(format!("{it}.lock")).unwrap())));
    for (caller, name) in &wanted {
        assert!(matches!(a.drive.create(a.now(), caller, folder, name, 0o644), Err(Stop::Need(_))));
    }
    a.run();
    let (caller, name) = &wanted[0];
    assert!(a.drive.create(a.now(), caller, folder, name, 0o644).is_ok());
}
