//! Saves that meet a colleague's change to their attributes, their folder or their name.

use rushes_ledger::{AttributePatch, ByteBuf};

use crate::support::*;

fn tag(name: &str) -> AttributePatch {
    let xattrs = [(ByteBuf::from(name), Some(ByteBuf::from("yes")))].into();
    AttributePatch { xattrs, ..AttributePatch::default() }
}

#[test]
fn o20_a_save_keeps_the_attributes_that_a_colleague_has_set() {
    for is_offline in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        let opened = a.open_empty(&editor, "p/f").unwrap();
        if is_offline {
            a.disconnect();
        }
        b.set("p/f", AttributePatch { mode: Some(0o755), ..tag("user.approved") }).unwrap();
        sync(&mut b, &mut a);
        a.put(&opened, "v2");
        a.close(&editor, &opened);
        a.set("p/f", tag("user.seen")).unwrap();
        a.write(&editor, "p/f", "v3");
        a.connect();
        a.sync();
        let attributes = hub.entry("p/f").attributes;
        assert_eq!((attributes.mode, attributes.xattrs.len()), (0o755, 2), "{is_offline}");
        assert_eq!(hub.history("p/f"), ["v1", "v2", "v3"]);
    }
}

#[test]
fn o21_a_late_save_is_judged_at_its_path_though_a_folder_above_is_being_renamed() {
    let (hub, mut a, mut b) = pair();
    for folder in ["p/show", "p/show/cut", "p/show/new"] {
        a.mkdir(folder).unwrap();
    }
    a.write(&process(), "p/show/cut/index", "first");
    a.write(&process(), "p/show/new/index", "recut");
    a.sync();
    a.disconnect();
    a.rename(&process(), "p/show", "p/final").unwrap();
    a.write(&process(), "p/final/cut/index", "late");
    b.rename(&process(), "p/show/cut", "p/show/old").unwrap();
    b.rename(&process(), "p/show/new", "p/show/cut").unwrap();
    b.sync();
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!(hub.history("p/final/old/index"), ["first"]);
    assert_eq!(hub.history("p/final/cut/index"), ["recut", "side:late"]);
}

#[test]
fn o26_a_save_that_has_emptied_its_name_joins_a_conflict_however_slow_it_is() {
    for renames_onto in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        a.unlink_as(&editor, "p/f").unwrap();
        b.write(&process(), "p/f", "bob");
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts(), ["/p/f"]);
        assert_eq!(a.save(&process(), "p/f", "other", Style::Truncate), Err(Errno::Busy));
        let style = if renames_onto { Style::Rsync } else { Style::Truncate };
        a.save(&editor, "p/f", "ann", style).unwrap();
        a.sync();
        assert_eq!(hub.history("p/f").last().unwrap(), "side:ann");
        assert_eq!(a.save(&editor, "p/f", "again", style), Err(Errno::Busy));
    }
}

#[test]
fn o26_a_program_that_has_read_the_name_since_it_emptied_it_is_refused_like_any_other() {
    for (reader_is_editor, expected) in [(true, Err(Errno::Busy)), (false, Ok(()))] {
        let (_hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.unlink_as(&editor, "p/f").unwrap();
        b.write(&process(), "p/f", "bob");
        sync(&mut a, &mut b);
        sync(&mut a, &mut b);
        let reader = if reader_is_editor { editor.clone() } else { process() };
        assert_eq!(a.read(&reader, "p/f"), "bob");
        assert_eq!(a.save(&editor, "p/f", "ann", Style::Truncate).map(drop), expected);
    }
}

#[test]
fn c15_two_machines_that_make_the_same_rename_to_a_free_name_do_not_conflict() {
    for is_loaded_first in [false, true] {
        let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
        a.write(&process(), "p/new", "new");
        sync(&mut a, &mut b);
        if is_loaded_first {
            b.read(&editor, "p/new");
        }
        b.names("p");
        b.disconnect();
        [&mut a, &mut b]
            .into_iter()
            .for_each(|it| it.rename(&process(), "p/new", "p/free").unwrap());
        a.sync();
        if !is_loaded_first {
            b.read(&editor, "p/free");
        }
        b.connect();
        b.sync();
        b.write(&editor, "p/free", "edited");
        sync(&mut b, &mut a);
        assert_eq!(
            (a.peek("p/free"), hub.conflicts().len()),
            ("edited".into(), 0),
            "{is_loaded_first}"
        );
    }
}

#[test]
fn o29_the_same_rename_on_two_machines_leaves_either_as_a_base() {
    assert_eq!(save_after_the_same_rename(true), ("edited".into(), 0));
}

#[test]
fn but_not_one_that_lost_a_conflict_and_was_never_loaded() {
    assert_eq!(save_after_the_same_rename(false), ("new".into(), 1));
}

/// What the file then holds, and how many conflicts there are.
fn save_after_the_same_rename(is_loaded: bool) -> (String, usize) {
    let (hub, mut a, mut b) = pair_with_file();
    let (mut c, editor) = (third(&hub), process());
    a.write(&process(), "p/new", "new");
    sync(&mut a, &mut b);
    for station in [&mut a, &mut b, &mut c] {
        station.read(&process(), "p/f");
        station.disconnect();
    }
    a.rename(&process(), "p/new", "p/f").unwrap();
    b.rename(&process(), "p/new", "p/f").unwrap();
    c.write(&process(), "p/f", "cy");
    if is_loaded {
        b.read(&editor, "p/f");
    }
    for station in [&mut a, &mut c, &mut b] {
        station.connect();
        station.sync();
    }
    let entry = hub.entry("p/f");
    let seen = entry.sides.iter().map(|side| side.op).collect();
    a.request(Change::Resolve {
        file: entry.id,
        current: entry.made_by,
        seen,
        keep: Keep::Current,
    });
    b.sync();
    b.write(&editor, "p/f", "edited");
    b.sync();
    (b.peek("p/f"), hub.conflicts().len())
}

#[test]
fn o15_only_a_databases_index_stays_on_its_workstation() {
    let (hub, mut a, _b) = pair();
    for name in ["p/notes-SHM", "p/cut-shm", "p/shots", "p/shots-wal", "p/shots-shm"] {
        a.write(&process(), name, "work");
    }
    a.sync();
    let is_sent = |name: &str| hub.find(&format!("p/{name}")).is_some();
    assert_eq!(["notes-SHM", "cut-shm", "shots-shm"].map(is_sent), [true, true, false]);
}

#[test]
fn o1_work_at_a_name_that_looks_like_a_locks_reaches_the_trash() {
    let (hub, mut a, _b) = pair();
    let work = "package\n".repeat(200);
    a.disconnect();
    a.write(&process(), "p/Cargo.lock", &work);
    a.unlink("p/Cargo.lock").unwrap();
    a.connect();
    a.sync();
    assert_eq!(hub.history("p/Cargo.lock"), [&work, "deleted"]);
}

#[test]
fn o38_a_slow_save_is_over_once_it_is_closed() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.read(&editor, "p/f");
    a.unlink_as(&editor, "p/f").unwrap();
    b.write(&process(), "p/f", "bob");
    sync(&mut a, &mut b);
    assert_eq!(hub.conflicts(), ["/p/f"]);
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.put(&opened, "ann");
    a.flush(&editor, &opened, false);
    assert_eq!(a.open_empty(&editor, "p/f").map(drop), Err(Errno::Busy));
}

#[test]
fn o38_removing_a_folder_ends_the_saves_that_had_emptied_its_names() {
    let ((hub, mut a, mut b), editor) = (pair(), process());
    a.mkdir("p/d").unwrap();
    a.write(&editor, "p/d/f", "v1");
    sync(&mut a, &mut b);
    b.read(&process(), "p/d/f");
    a.unlink_as(&editor, "p/d/f").unwrap();
    a.rmdir("p/d").unwrap();
    b.write(&process(), "p/d/f", "bob");
    sync(&mut b, &mut a);
    assert_eq!(hub.conflicts(), ["/p/d/f"]);
    assert_eq!(a.open_empty(&editor, "p/d/f").map(drop), Err(Errno::Busy));
}

#[test]
fn o38_a_slow_save_is_over_once_its_new_file_is_unlinked() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    let bobs = process();
    b.read(&bobs, "p/f");
    a.unlink_as(&editor, "p/f").unwrap();
    a.sync();
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.unlink("p/f").unwrap();
    a.close(&editor, &opened);
    b.write(&bobs, "p/f", "bob");
    sync(&mut b, &mut a);
    assert_eq!(hub.conflicts(), ["/p/f"]);
    assert_eq!(a.open_empty(&editor, "p/f").map(drop), Err(Errno::Busy));
}
