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
