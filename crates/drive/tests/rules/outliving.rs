//! What a program has known or begun outlives the mount, the clock and the folder.

use std::time::Duration;

use crate::support::*;

#[test]
fn o9_a_copy_back_conflicts_however_often_its_folder_has_been_made_and_removed() {
    for is_staged in [false, true] {
        let (hub, mut a, mut b) = pair();
        a.mkdir("p/cut").unwrap();
        a.write(&process(), "p/cut/f", "v1");
        sync(&mut a, &mut b);
        b.write(&process(), "p/cut/f", "bob");
        sync(&mut b, &mut a);
        a.unlink("p/cut/f").unwrap();
        for _ in 0..2 {
            a.rmdir("p/cut").unwrap();
            a.sync();
            a.mkdir("p/cut").unwrap();
        }
        hub.pass(Duration::from_secs(90));
        if is_staged {
            a.mkdir("p/new").unwrap();
            a.write(&process(), "p/new/f", "ann");
            a.rename(&process(), "p/new", "p/cut").unwrap();
        } else {
            a.write(&process(), "p/cut/f", "ann");
        }
        sync(&mut a, &mut b);
        assert_eq!((b.peek("p/cut/f"), b.sides("p/cut")), ("bob".into(), vec!["ann".into()]));
    }
}

#[test]
fn o19_a_miss_that_missed_the_journal_is_recovered() {
    for is_own in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.look(&editor, "p/new").unwrap_err();
        let lost = a.drive.take_writes();
        a.start();
        lost.first_reads.iter().for_each(|it| a.drive.judge_mut().recover_first_read(it));
        b.write(&process(), "p/new", "bob");
        sync(&mut b, &mut a);
        a.write(&if is_own { editor } else { process() }, "p/new", "ann");
        a.sync();
        assert_eq!(hub.history("p/new"), ["bob", "side:ann"]);
    }
}

#[test]
fn o26_a_save_that_has_begun_joins_a_conflict_after_a_restart_of_the_mount() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    a.unlink_as(&editor, "p/f").unwrap();
    b.write(&process(), "p/f", "bob");
    sync(&mut a, &mut b);
    a.restart();
    assert_eq!(a.save(&editor, "p/f", "ann", Style::Truncate), Ok(()));
    a.sync();
    assert_eq!(hub.history("p/f").last().unwrap(), "side:ann");
}

#[test]
fn o26_a_base_that_a_conflict_shows_again_does_not_end_a_save_that_has_begun() {
    let (hub, mut a, mut b) = pair_with_file();
    let (editor, outdated) = (process(), process());
    b.read(&outdated, "p/f");
    a.write(&editor, "p/f", "v2");
    sync(&mut a, &mut b);
    a.unlink_as(&editor, "p/f").unwrap();
    a.sync();
    b.write(&outdated, "p/f", "bob");
    sync(&mut b, &mut a);
    assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "v2".into()));
    assert_eq!(a.save(&editor, "p/f", "ann", Style::Truncate), Ok(()));
}

#[test]
fn o32_a_clock_that_is_set_while_the_mount_is_stopped_does_not_end_a_miss() {
    for (minutes_running, expected) in [(0, "side:ann"), (11, "ann")] {
        let (hub, mut a, mut b) = pair();
        a.look(&process(), "p/f").unwrap_err();
        b.write(&process(), "p/f", "bob");
        sync(&mut b, &mut a);
        a.clock_error = Duration::from_secs(3600);
        a.restart();
        a.run();
        hub.pass(Duration::from_secs(60 * minutes_running));
        a.write(&process(), "p/f", "ann");
        a.sync();
        assert_eq!(hub.history("p/f"), ["bob", expected]);
    }
}
