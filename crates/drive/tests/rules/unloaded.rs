//! An append or a peek never passes for a load, whatever the hub then makes of the file.

use rushes_format::MachineId;
use rushes_ledger::{Command, Reply};

use crate::guard::{PEEK, append, behind_at, child_of, read_part};
use crate::support::*;

pub fn resolve(hub: &Hub, station: &mut Station, keeps_side: bool) {
    resolve_at(hub, station, "p/f", keeps_side);
}

pub fn resolve_at(hub: &Hub, station: &mut Station, file: &str, keeps_side: bool) {
    let entry = hub.entry(file);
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

#[test]
fn o41_a_base_in_a_former_folder_does_not_hide_what_its_user_has_missed_in_this_one() {
    let ((_hub, mut a, mut b), editor) = (pair(), process());
    a.mkdir("p/d").unwrap();
    a.write(&editor, "p/d/f", "former");
    a.rename(&process(), "p/d", "p/old").unwrap();
    a.mkdir("p/d").unwrap();
    a.write(&process(), "p/d/f", "v1");
    sync(&mut a, &mut b);
    append(&mut b, &process(), "p/d/f", "+bob");
    a.sync();
    a.unlink_as(&editor, "p/d/f").unwrap();
    sync(&mut a, &mut b);
    assert!(b.was_told("deleted"), "{:?}", b.status().notices);
}

/// Bob's next version is heard of before the answer to Ann's own, which her name shows meanwhile.
#[test]
fn o41_a_reader_of_a_queued_save_falls_behind_when_that_is_answered() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.divert_next_batch = true;
    a.write(&process(), "p/f", "v2");
    a.run();
    let submissions = std::mem::take(&mut a.diverted);
    let id = submissions[0].operation.id;
    let reply = hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
    let (Reply::Outcomes(outcomes), position) = (reply, hub.position()) else { panic!() };
    b.sync();
    b.write(&process(), "p/f", "bob");
    b.sync();
    a.run();
    assert_eq!(a.read(&editor, "p/f"), "v2");
    a.drive.handle_outcomes(a.now(), position, [id].into_iter().zip(outcomes));
    a.unlink_as(&editor, "p/f").unwrap();
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f"]);
}

#[test]
fn o41_a_late_answer_to_a_resolve_does_not_forgive_an_append_made_since() {
    let (hub, mut a, mut b) = behind_at("p/f", &process());
    a.write(&process(), "p/f", "outdated");
    a.sync();
    let entry = hub.entry("p/f");
    let (file, current, seen) = (entry.id, entry.made_by, vec![entry.sides[0].op]);
    let change = Change::Resolve { file, current, seen, keep: Keep::Current };
    let id = a.call(|drive, now| drive.request(now, change.clone())).unwrap();
    a.divert_next_batch = true;
    a.run();
    let submissions = std::mem::take(&mut a.diverted);
    let reply = hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
    let (Reply::Outcomes(outcomes), position) = (reply, hub.position()) else { panic!() };
    sync(&mut b, &mut a);
    append(&mut a, &shell(), "p/f", "+note");
    a.drive.handle_outcomes(a.now(), position, [id].into_iter().zip(outcomes));
    a.write(&process(), "p/f", "ann");
    assert_kept(&hub, &mut a, "bob+note");
}

#[test]
fn o41_renaming_a_missed_version_away_and_back_is_no_load() {
    let (hub, mut a, mut b) = behind_at("p/f", &process());
    read_part(&mut a, &process(), "p/f", PEEK);
    a.write(&process(), "p/g", "other");
    a.sync();
    a.rename(&process(), "p/f", "p/g").unwrap();
    a.rename(&process(), "p/g", "p/f").unwrap();
    a.sync();
    resolve(&hub, &mut b, false);
    a.sync();
    a.write(&process(), "p/f", "ann");
    assert_kept(&hub, &mut a, "bob");
}

#[test]
fn o39_a_peek_at_the_file_that_a_program_renames_does_not_shorten_its_load_of_this_one() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.write(&process(), "p/g", "g1");
    read_part(&mut a, &editor, "p/g", PEEK);
    a.read(&editor, "p/f");
    sync(&mut a, &mut b);
    ["p/f", "p/g"].iter().for_each(|file| b.write(&process(), file, "bob"));
    b.write(&process(), "p/h", "other");
    b.rename(&process(), "p/h", "p/g").unwrap();
    sync(&mut b, &mut a);
    a.read(&editor, "p/f");
    a.rename(&editor, "p/g", "p/f").unwrap();
    sync(&mut a, &mut b);
    b.read(&process(), "p/f");
    b.write(&process(), "p/f", "bob again");
    sync(&mut b, &mut a);
    read_part(&mut a, &editor, "p/f", PEEK);
    a.write(&editor, "p/f", "ann");
    assert_kept(&hub, &mut a, "bob again");
}

#[test]
fn o41_a_reader_of_a_backup_that_is_left_out_falls_behind_what_has_its_name() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.names("p");
    a.disconnect();
    b.write(&process(), "p/x.tmp", "bob");
    b.sync();
    a.rename(&process(), "p/f", "p/x.tmp").unwrap();
    a.write(&process(), "p/f", "v2");
    a.connect();
    a.run();
    assert_eq!(a.read(&editor, "p/x.tmp"), "v1");
    a.sync();
    assert_eq!(a.peek("p/x.tmp"), "bob");
    a.unlink_as(&editor, "p/x.tmp").unwrap();
    a.sync();
    assert_eq!(hub.history("p/x.tmp"), ["bob"]);
}

#[test]
fn o40_moving_a_colleagues_file_to_a_name_is_no_load_of_it() {
    for is_child in [true, false] {
        let ((hub, mut a, mut b), editor) = (pair(), process());
        b.write(&process(), "p/g", "bob");
        sync(&mut b, &mut a);
        a.rename(&editor, "p/g", "p/f").unwrap();
        a.rename(&editor, "p/f", "p/h").unwrap();
        a.rename(&editor, "p/h", "p/f").unwrap();
        let appender = if is_child { child_of(&editor, process()) } else { editor.clone() };
        append(&mut a, &appender, "p/f", "+note");
        a.write(&editor, "p/f", "ann");
        assert_kept(&hub, &mut a, "bob+note");
    }
}

#[test]
fn o40_a_childs_append_gives_no_base_to_a_parent_that_had_not_loaded_the_file() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    b.write(&process(), "p/g", "bob");
    b.unlink("p/f").unwrap();
    a.read(&editor, "p/f");
    sync(&mut b, &mut a);
    a.rename(&process(), "p/g", "p/f").unwrap();
    append(&mut a, &child_of(&editor, process()), "p/f", "+note");
    a.write(&editor, "p/f", "ann");
    assert_kept(&hub, &mut a, "bob+note");
}

#[test]
fn o48_a_first_peek_does_not_hide_a_slow_save_from_the_author() {
    for to in [None, Some("p/g"), Some("p/free")] {
        let (hub, mut a, mut b) = pair();
        a.write(&process(), "p/g", "old");
        b.write(&process(), "p/f", "bob");
        sync(&mut b, &mut a);
        read_part(&mut a, &shell(), "p/f", PEEK);
        match to {
            Some(to) => a.rename(&process(), "p/f", to).unwrap(),
            None => a.unlink("p/f").unwrap(),
        }
        a.sync();
        a.write(&process(), "p/f", "ann");
        sync(&mut a, &mut b);
        assert_eq!((hub.conflicts(), b.peek("p/f")), (Vec::new(), "ann".into()));
        // A file that was only moved goes when its new name is cleared.
        assert_eq!(b.was_told("had not read it"), to.is_none(), "{to:?}");
        to.into_iter().for_each(|it| a.unlink(it).unwrap());
        sync(&mut a, &mut b);
        assert!(b.was_told("had not read it"), "{to:?}");
    }
}

#[test]
fn o49_choosing_ones_own_empty_version_is_still_knowing_the_file() {
    let ((hub, mut a, mut b), bobs) = (pair_with_file(), process());
    b.read(&bobs, "p/f");
    let opened = a.open_empty(&shell(), "p/f").unwrap();
    a.release(&opened);
    a.sync();
    b.write(&bobs, "p/f", "outdated");
    sync(&mut b, &mut a);
    resolve(&hub, &mut a, false);
    b.sync();
    append(&mut b, &process(), "p/f", "bob");
    a.sync();
    a.write(&shell(), "p/f", "ann");
    assert_kept(&hub, &mut a, "bob");
}

#[test]
fn o50_a_save_that_found_no_file_conflicts_though_another_program_deletes_what_it_missed() {
    let ((hub, mut a, mut b), editor) = (pair(), process());
    a.look(&editor, "p/f").unwrap_err();
    b.write(&process(), "p/f", "first");
    sync(&mut b, &mut a);
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.put(&opened, "ann");
    b.rename(&process(), "p/f", "p/old").unwrap();
    b.write(&process(), "p/new", "bob");
    b.sync();
    b.unlink("p/old").unwrap();
    b.sync();
    b.rename(&process(), "p/new", "p/f").unwrap();
    sync(&mut b, &mut a);
    a.unlink("p/f").unwrap();
    a.sync();
    a.close(&editor, &opened);
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f"], "{:?}", hub.history("p/f"));
}

#[test]
fn o54_a_rewrite_of_an_unloaded_version_conflicts_though_a_resolve_brings_that_back() {
    let ((hub, mut a, mut b), editor, cys) = (pair_with_file(), process(), process());
    let mut c = third(&hub);
    a.read(&editor, "p/f");
    c.read(&cys, "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    c.sync();
    let unloaded = hub.entry("p/f").made_by;
    let opened = a.open(&editor, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
    c.rename(&cys, "p/f", "p/g").unwrap();
    sync(&mut c, &mut b);
    b.write(&process(), "p/f", "next");
    sync(&mut b, &mut a);
    a.drive.truncated(a.now(), opened.handle, None, 0);
    a.put(&opened, "ann");
    c.write(&cys, "p/f", "cy");
    sync(&mut c, &mut b);
    let entry = hub.entry("p/f");
    let seen = Vec::from_iter(entry.sides.iter().map(|it| it.op));
    let (file, current, keep) = (entry.id, entry.made_by, Keep::Side(unloaded));
    assert_eq!(
        b.request(Change::Resolve { file, current, seen, keep }),
        Verdict::Committed { file }
    );
    a.close(&editor, &opened);
    assert_kept(&hub, &mut a, "bob");
}

#[test]
fn o54_an_appender_that_empties_a_version_hidden_by_a_losing_save_does_not_replace_it() {
    let ((hub, mut a, mut b), early, late) = (pair(), shell(), shell());
    b.write(&process(), "p/f", "first");
    sync(&mut b, &mut a);
    let losing = a.open(&early, "p/f", OpenFlags { truncate: false, append: false }).unwrap();
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let opened = a.open(&late, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
    a.put(&losing, "loses");
    a.close(&early, &losing);
    a.drive.truncated(a.now(), opened.handle, None, 0);
    a.put(&opened, "ann");
    sync(&mut a, &mut b);
    resolve(&hub, &mut b, false);
    a.close(&late, &opened);
    assert_kept(&hub, &mut a, "bob");
}

#[test]
fn o59_a_reader_may_not_delete_a_colleagues_file_that_is_being_moved_to_its_name() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.read(&editor, "p/f");
    b.write(&process(), "p/g", "bob");
    b.unlink("p/f").unwrap();
    sync(&mut b, &mut a);
    a.disconnect();
    a.rename(&shell(), "p/g", "p/f").unwrap();
    a.unlink_as(&editor, "p/f").unwrap();
    a.connect();
    assert_kept(&hub, &mut a, "bob");
}

#[test]
fn o63_a_peek_leaves_no_base_once_the_version_that_was_known_is_chosen() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.read(&editor, "p/f");
    b.write(&process(), "p/f", "bob");
    b.sync();
    a.write(&editor, "p/f", "side");
    a.sync();
    let side = hub.entry("p/f").sides[0].op;
    read_part(&mut a, &editor, "p/f", PEEK);
    sync(&mut a, &mut b);
    resolve(&hub, &mut b, true);
    a.sync();
    assert_eq!(hub.entry("p/f").made_by, side);
    a.write(&editor, "p/f", "next");
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (Vec::new(), "next".into()));
}

#[test]
fn o65_a_reader_stays_behind_a_file_that_a_colleague_has_renamed() {
    for to in ["p/f_v2", "p/unvisited/f_v2"] {
        for case in 0..8 {
            let [is_edit_first, is_away, is_loaded] = [1, 2, 4].map(|bit| case & bit != 0);
            let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
            a.read(&editor, "p/f");
            if is_away {
                a.disconnect();
            }
            b.mkdir("p/unvisited").unwrap();
            if is_edit_first {
                b.write(&process(), "p/f", "bob");
            }
            b.rename(&process(), "p/f", to).unwrap();
            sync(&mut b, &mut a);
            b.symlink("p/f", &to[2..]).unwrap();
            if !is_edit_first {
                b.write(&process(), to, "bob");
            }
            b.sync();
            if is_away {
                a.connect();
            }
            a.sync();
            if is_loaded {
                a.read(&editor, to);
            }
            // The kernel follows the link.
            a.write(&editor, to, "ann");
            a.sync();
            assert_eq!(hub.conflicts().is_empty(), is_loaded, "{to} {case}");
        }
    }
}

#[test]
fn o66_a_renderers_claim_gives_no_base_to_an_outdated_program_that_shares_its_draft() {
    let (editor, renderer) = (process(), Caller { program: "blender".into(), ..process() });
    let (hub, mut a, _b) = behind_at("p/f.exr", &editor);
    a.unlink("p/f.exr").unwrap();
    let claim = a.open_empty(&renderer, "p/f.exr").unwrap();
    let opened = a.open_empty(&editor, "p/f.exr").unwrap();
    a.close(&renderer, &claim);
    a.put(&opened, "ann");
    a.close(&editor, &opened);
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f.exr"]);
}

#[test]
fn o67_a_peek_at_one_file_does_not_make_a_peek_enough_at_the_name_that_it_is_renamed_over() {
    let (hub, mut a, mut b) = pair();
    a.write(&shell(), "p/f", "v1");
    b.write(&process(), "p/g", "g1");
    sync(&mut b, &mut a);
    read_part(&mut a, &shell(), "p/g", PEEK);
    b.write(&process(), "p/g", "g2");
    sync(&mut b, &mut a);
    a.rename(&shell(), "p/g", "p/f").unwrap();
    sync(&mut a, &mut b);
    b.read(&process(), "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    read_part(&mut a, &shell(), "p/f", PEEK);
    a.write(&shell(), "p/f", "ann");
    assert_kept(&hub, &mut a, "bob");
}
