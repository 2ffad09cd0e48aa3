//! Files that come back from the trash, and the late saves that were made of them.

use crate::support::*;

/// Bob's late save of the old `p/f` has gone to Ann's new one, which is now `p/g`. Then the old
/// file has come back from the trash.
fn revived(is_heard: bool) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    let (editor, old) = (process(), hub.entry("p/f"));
    b.read(&editor, "p/f");
    b.disconnect();
    b.write(&editor, "p/f", "late");
    a.read(&editor, "p/f");
    a.unlink_as(&editor, "p/f").unwrap();
    a.sync();
    a.write(&editor, "p/f", "ann");
    a.sync();
    b.connect();
    sync(&mut b, &mut a);
    let new = hub.entry("p/f");
    let (file, current, seen) = (new.id, new.made_by, vec![new.sides[0].op]);
    a.request(Change::Resolve { file, current, seen, keep: Keep::Current });
    a.rename(&editor, "p/f", "p/g").unwrap();
    sync(&mut a, &mut b);
    if !is_heard {
        b.disconnect();
    }
    a.request(Change::Restore { file: old.id, version: 1, base: None });
    if !is_heard {
        b.connect();
    }
    sync(&mut a, &mut b);
    assert_eq!(hub.entry("p/f").id, old.id);
    (hub, a, b)
}

#[test]
fn a_revived_file_is_its_own_again_where_it_had_been_merged() {
    for is_heard in [true, false] {
        let (hub, mut a, mut b) = revived(is_heard);
        let editor = process();
        assert_eq!(b.read(&editor, "p/f"), a.peek("p/f"));
        b.write(&editor, "p/f", "bob");
        sync(&mut b, &mut a);
        assert_eq!((a.peek("p/f"), a.peek("p/g")), ("bob".into(), "ann".into()));
        assert!(hub.conflicts().is_empty());
    }
}

#[test]
fn c11_an_edit_contests_a_deletion_although_the_file_has_come_back_in_another_folder() {
    let (hub, mut a, mut b) = pair();
    let (mut c, editor) = (third(&hub), process());
    a.mkdir("p/d").unwrap();
    a.write(&editor, "p/d/f", "1");
    a.sync();
    for (station, text) in [(&mut b, "bob"), (&mut c, "cy")] {
        station.sync();
        station.read(&editor, "p/d/f");
        station.names("p/d");
        station.disconnect();
        station.rename(&editor, "p/d/f", "p/d/f~").unwrap();
        hub.pass(std::time::Duration::from_secs(3));
        station.run();
        station.write(&editor, "p/d/f", text);
    }
    a.unlink_as(&editor, "p/d/f").unwrap();
    a.rmdir("p/d").unwrap();
    a.sync();
    a.mkdir("p/d").unwrap();
    a.sync();
    c.connect();
    sync(&mut c, &mut a);
    a.rename(&editor, "p/d", "p/e").unwrap();
    a.sync();
    b.connect();
    sync(&mut b, &mut a);
    assert_eq!((a.peek("p/d/f"), a.peek("p/e/f")), ("bob".into(), "cy".into()));
    assert!(hub.entry("p/d/f").is_conflicted() && b.was_told("deleted on another"));
}

/// Ann renames `p/r`. Bob's folder and file then come and go at that path. She makes it again, or
/// moves another folder into its place.
fn conflicts_in_a_folder_that_was_reused(is_moved: bool, author: &Caller, reads: bool) -> usize {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/r").unwrap();
    a.write(author, "p/r/f", "1");
    if reads {
        a.read(author, "p/r/f");
    }
    a.sync();
    a.rename(&process(), "p/r", "p/old").unwrap();
    sync(&mut a, &mut b);
    b.mkdir("p/r").unwrap();
    b.write(&shell(), "p/r/f", "2");
    b.sync();
    b.unlink("p/r/f").unwrap();
    b.rmdir("p/r").unwrap();
    sync(&mut b, &mut a);
    let folder = if is_moved { "p/new" } else { "p/r" };
    a.mkdir(folder).unwrap();
    a.write(author, &format!("{folder}/f"), "3");
    if is_moved {
        a.rename(author, folder, "p/r").unwrap();
    }
    a.sync();
    hub.conflicts().len()
}

#[test]
fn o92_a_file_that_came_and_went_with_its_folder_conflicts_only_with_a_reader() {
    assert_eq!(conflicts_in_a_folder_that_was_reused(false, &process(), true), 1);
    assert_eq!(
        conflicts_in_a_folder_that_was_reused(false, &shell(), false),
        0,
        "a needless conflict"
    );
}

#[test]
fn o92_so_it_does_if_a_folder_is_moved_into_its_place() {
    assert_eq!(conflicts_in_a_folder_that_was_reused(true, &process(), true), 1);
    assert_eq!(
        conflicts_in_a_folder_that_was_reused(true, &shell(), false),
        0,
        "a needless conflict"
    );
}
