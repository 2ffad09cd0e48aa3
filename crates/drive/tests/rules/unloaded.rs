//! An append or a peek never passes for a load, whatever the hub then makes of the file.

use crate::guard::{PEEK, append, behind_at, child_of, read_part};
use crate::support::*;

fn resolve(hub: &Hub, station: &mut Station, keeps_side: bool) {
    let entry = hub.entry("p/f");
    let seen = Vec::from_iter(entry.sides.iter().map(|it| it.op));
    let keep = if keeps_side { Keep::Side(seen[0]) } else { Keep::Current };
    let (file, current) = (entry.id, entry.made_by);
    let verdict = station.request(Change::Resolve { file, current, seen, keep });
    assert_eq!(verdict, Verdict::Committed { file });
}

#[track_caller]
fn assert_kept(hub: &Hub, station: &mut Station, content: &str) {
    station.sync();
    assert_eq!((hub.conflicts(), station.peek("p/f")), (vec!["/p/f".into()], content.into()));
}

#[test]
fn o40_an_append_behind_a_queued_move_is_no_load() {
    let (hub, mut a, mut b) = pair();
    b.write(&process(), "p/g", "bob");
    sync(&mut b, &mut a);
    a.names("p");
    a.disconnect();
    a.rename(&process(), "p/g", "p/f").unwrap();
    append(&mut a, &process(), "p/f", "+note");
    a.write(&process(), "p/f", "ann");
    a.connect();
    assert_kept(&hub, &mut a, "bob+note");
}

#[test]
fn o40_an_append_that_is_rejected_leaves_no_base_on_what_it_extended() {
    let ((hub, mut a, mut b), editor) = (pair(), process());
    let mut c = third(&hub);
    c.names("p");
    c.disconnect();
    c.write(&process(), "p/f", "cy");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    a.names("p");
    a.disconnect();
    append(&mut a, &editor, "p/f", "+note");
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.put(&opened, "ann");
    [&mut c, &mut a].into_iter().for_each(Station::connect);
    sync(&mut c, &mut a);
    resolve(&hub, &mut b, false);
    a.close(&editor, &opened);
    assert_kept(&hub, &mut a, "bob");
}

#[test]
fn o40_a_peek_is_no_base_for_a_refill_of_another_programs_outdated_save() {
    let editor = process();
    let (hub, mut a, mut b) = behind_at("p/f", &editor);
    read_part(&mut a, &editor, "p/f", PEEK);
    a.disconnect();
    a.write(&process(), "p/f", "outdated");
    a.unlink("p/f").unwrap();
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.put(&opened, "ann");
    a.connect();
    a.sync();
    resolve(&hub, &mut b, false);
    a.close(&editor, &opened);
    assert_kept(&hub, &mut a, "bob");
}

#[test]
fn o40_a_peeked_version_that_comes_back_as_a_side_is_still_unloaded() {
    let editor = process();
    let (hub, mut a, mut b) = behind_at("p/f", &editor);
    read_part(&mut a, &editor, "p/f", PEEK);
    b.rename(&process(), "p/f", "p/g").unwrap();
    b.sync();
    b.disconnect();
    b.rename(&process(), "p/g", "p/f").unwrap();
    let mut c = third(&hub);
    c.write(&process(), "p/f", "cy");
    c.sync();
    b.connect();
    sync(&mut b, &mut a);
    resolve(&hub, &mut b, true);
    a.sync();
    a.write(&editor, "p/f", "ann");
    assert_kept(&hub, &mut a, "bob");
}

#[test]
fn o40_an_appender_does_not_inherit_its_users_short_read() {
    let ((hub, mut a, mut b), editor) = (pair(), process());
    b.write(&process(), "p/f", "v1");
    sync(&mut b, &mut a);
    read_part(&mut a, &process(), "p/f", PEEK);
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    append(&mut a, &editor, "p/f", "+note");
    read_part(&mut a, &editor, "p/f", PEEK);
    a.write(&editor, "p/f", "ann");
    assert_kept(&hub, &mut a, "bob+note");
}

#[test]
fn o40_a_move_to_an_emptied_name_is_a_fresh_start_only_for_the_mover() {
    let editor = process();
    let (_hub, mut a, mut b) = behind_at("p/f", &editor);
    b.rename(&process(), "p/f", "p/old").unwrap();
    b.write(&process(), "p/new", "bob's next");
    sync(&mut b, &mut a);
    a.rename(&process(), "p/new", "p/f").unwrap();
    a.unlink_as(&child_of(&editor, process()), "p/f").unwrap();
    sync(&mut a, &mut b);
    assert!(b.was_told("deleted"), "{:?}", b.status().notices);
}
