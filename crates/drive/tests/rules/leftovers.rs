//! Rare orders of calls that the simulator's last search found.

use crate::guard::{PEEK, append, behind_at, child_of, read_part};
use crate::restored::{come_back, lose};
use crate::support::*;
use crate::unloaded::resolve;

const UPDATE: OpenFlags = OpenFlags { truncate: false, append: false };

#[test]
fn o126_a_peek_at_a_file_that_was_renamed_in_and_rejected_is_no_measure_of_a_load() {
    let ((hub, mut a, mut b), editor, stale) = (pair_with_file(), process(), process());
    a.read(&stale, "p/f");
    b.read(&process(), "p/f");
    b.write(&process(), "p/f", "v2");
    sync(&mut b, &mut a);
    a.disconnect();
    a.write(&stale, "p/f.tmp", "stale");
    read_part(&mut a, &editor, "p/f.tmp", PEEK);
    a.rename(&stale, "p/f.tmp", "p/f").unwrap();
    a.connect();
    sync(&mut a, &mut b);
    resolve(&hub, &mut b, false);
    a.sync();
    append(&mut a, &editor, "p/f", "+note");
    b.sync();
    append(&mut b, &process(), "p/f", "+bob");
    a.sync();
    append(&mut a, &shell(), "p/f", "+note");
    read_part(&mut a, &editor, "p/f", PEEK);
    b.sync();
    a.write(&editor, "p/f", "ann");
    sync(&mut a, &mut b);
    assert!(!b.was_told("replaced"));
    assert_eq!(hub.conflicts(), ["/p/f"], "it is no conflict");
}

#[test]
#[should_panic(expected = "it is no conflict")]
fn known_bug_o127_an_outdated_program_does_not_save_on_the_base_of_a_new_file_that_it_shares() {
    let (editor, loader) = (process(), process());
    let (hub, mut a, mut b) = behind_at("p/f", &editor);
    a.read(&loader, "p/f");
    a.unlink_as(&child_of(&editor, process()), "p/f").unwrap();
    sync(&mut a, &mut b);
    assert!(b.was_told("deleted"));
    let first = a.open_empty(&loader, "p/f").unwrap();
    a.put(&first, "loader");
    let second = a.open(&editor, "p/f", UPDATE).unwrap();
    a.drive.guard_change(a.now(), second.handle, Reach::Whole);
    a.put(&second, "ann");
    a.close(&editor, &second);
    a.close(&loader, &first);
    sync(&mut a, &mut b);
    assert_eq!(hub.conflicts(), ["/p/f"], "it is no conflict");
}

#[test]
fn o125_a_peek_is_no_base_for_replacing_a_rejected_save_once_the_peeked_version_is_back() {
    let (editor, stale) = (process(), process());
    let (hub, mut a, mut b) = pair_with_file();
    a.read(&editor, "p/f");
    a.read(&stale, "p/f");
    b.read(&process(), "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    read_part(&mut a, &editor, "p/f", PEEK);
    b.rename(&process(), "p/f", "p/g").unwrap();
    b.sync();
    b.write(&process(), "p/f", "other");
    sync(&mut b, &mut a);
    a.disconnect();
    a.write(&stale, "p/f", "stale");
    let opened = a.open(&editor, "p/f", UPDATE).unwrap();
    a.connect();
    sync(&mut a, &mut b);
    a.drive.guard_change(a.now(), opened.handle, Reach::Whole);
    a.put(&opened, "ann");
    resolve(&hub, &mut b, false);
    b.unlink("p/f").unwrap();
    b.sync();
    b.rename(&process(), "p/g", "p/f").unwrap();
    b.sync();
    a.close(&editor, &opened);
    sync(&mut a, &mut b);
    assert!(!b.was_told("replaced"));
    assert_eq!(hub.conflicts(), ["/p/f"], "it is no conflict");
}

#[test]
#[should_panic(expected = "it is shown")]
fn known_bug_h89_a_reader_waits_while_the_hub_is_asked_about_a_file_in_doubt() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.write(&process(), "p/lost", "ann");
    sync(&mut a, &mut b);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    a.unlink("p/f").unwrap();
    a.sync();
    let (folder, name) = (hub.entry("p").id.into(), path("f").0.remove(0));
    b.divert_next_batch = true;
    b.connect();
    b.run();
    assert!(matches!(b.diverted[0].operation.change, Change::Recall(_)));
    let found = b.drive.lookup(b.now(), folder, &name).is_ok();
    b.answer_only_first();
    b.run();
    assert_eq!(b.names("p"), ["lost"]);
    assert!(!found, "it is shown");
}

/// Ann moves Bob's unread `p/f` away, and makes another. Returns whether he is told.
fn is_told_of_refill(has_refused_rename: bool) -> bool {
    let (hub, mut a, mut b) = pair();
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    b.disconnect();
    a.rename(&shell(), "p/f", "p/g").unwrap();
    a.sync();
    if has_refused_rename {
        a.disconnect();
        a.rename(&shell(), "p/g", "p/f").unwrap();
        b.write(&process(), "p/g", "other");
        b.connect();
        b.sync();
        a.connect();
        a.sync();
        assert!(a.was_told("was not moved"));
        assert_eq!(hub.conflicts(), ["/p/g"]);
    }
    a.write(&process(), "p/f", "ann");
    b.connect();
    sync(&mut a, &mut b);
    assert_eq!([a.peek("p/f"), a.peek("p/g")], ["ann", "bob"]);
    b.was_told("replaced")
}

#[test]
#[should_panic(expected = "he is not told")]
fn known_bug_o129_a_refused_rename_does_not_hide_that_a_file_was_moved_away_unread() {
    assert!(is_told_of_refill(false));
    assert!(is_told_of_refill(true), "he is not told");
}

#[test]
fn two_spellings_that_meet_when_folders_merge_are_both_kept() {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/old").unwrap();
    sync(&mut a, &mut b);
    a.names("p/old");
    a.disconnect();
    b.rename(&process(), "p/old", "p/new").unwrap();
    b.sync();
    a.write(&process(), "p/old/X", "first");
    a.mkdir("p/new").unwrap();
    a.write(&process(), "p/new/x", "second");
    a.stall_uploads_from = 1;
    a.connect();
    a.sync();
    assert_eq!((a.names("p/new"), a.peek("p/new/x")), (vec!["x".into()], "second".into()));
    a.stall_uploads_from = u64::MAX;
    sync(&mut a, &mut b);
    assert_eq!(hub.history("p/new/X"), ["first", "side:second"]);
}

#[test]
#[should_panic(expected = "he is not told")]
fn known_bug_o130_a_file_that_an_open_one_is_renamed_over_and_on_does_not_go_untold() {
    let is_told = ["p/k", "p/f.lock"].map(|name| {
        let ((hub, mut a, mut b), editor, mover) = (pair(), process(), process());
        b.write(&process(), name, "bob");
        a.write(&editor, "p/f", "ann");
        a.write(&editor, "p/g", "old");
        b.sync();
        sync(&mut a, &mut b);
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "next");
        a.rename(&mover, "p/f", name).unwrap();
        a.rename(&mover, name, "p/f").unwrap();
        a.rename(&editor, "p/f", "p/g").unwrap();
        a.close(&editor, &opened);
        sync(&mut a, &mut b);
        assert_eq!((b.names("p"), hub.conflicts()), (vec!["g".into()], vec![]));
        b.was_told("deleted") || b.was_told("replaced")
    });
    assert_eq!(is_told, [true; 2], "he is not told");
}
