//! Where the calls cannot show what a program knew, the colleague is told, and that is not lost.

mod changes;
mod open_versions;

use crate::guard::{append, behind_at, child_of, read_part};
use crate::support::*;

fn notices(station: &Station, words: &str) -> usize {
    station.status().notices.iter().filter(|it| it.text.contains(words)).count()
}

#[test]
fn o10_a_program_that_loaded_an_older_version_contests_what_it_deletes() {
    let mv = process();
    let (hub, mut a, _b) = behind_at("p/f", &mv);
    a.unlink_as(&mv, "p/f").unwrap();
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "bob", "side:deleted"]);
    assert_eq!(a.peek("p/f"), "bob");
}

#[test]
fn o10_a_program_that_only_peeked_at_an_older_version_is_announced() {
    let (hub, mut a, mut b) = pair_with_file();
    let sweeper = process();
    read_part(
        &mut b,
        &sweeper,
        "p/f",
        BytesRead { bytes: 0, file_bytes: 2, is_exact: false, is_copied: false },
    );
    a.write(&process(), "p/f", "v2");
    sync(&mut a, &mut b);
    b.unlink_as(&sweeper, "p/f").unwrap();
    sync(&mut b, &mut a);
    assert!(hub.conflicts().is_empty() && a.names("p").is_empty());
    assert_eq!(notices(&a, "was deleted by someone"), 1);
}

#[test]
fn o10_any_other_deletion_of_a_missed_version_is_announced_once() {
    for appends in [false, true] {
        let (hub, mut a, mut b) = pair();
        let files = ["p/f", "p/g", "p/h"];
        files.iter().for_each(|it| a.write(&process(), it, "v1"));
        sync(&mut a, &mut b);
        files.iter().for_each(|it| b.write(&process(), it, "bob"));
        sync(&mut b, &mut a);
        if appends {
            files.iter().for_each(|it| append(&mut a, &shell(), it, "+note"));
        }
        let rm = process();
        files.iter().for_each(|it| a.unlink_as(&rm, it).unwrap());
        sync(&mut a, &mut b);
        assert!(hub.conflicts().is_empty() && b.names("p").is_empty());
        assert_eq!([notices(&b, ""), notices(&b, "and 2 more")], [1; 2], "{appends}");
    }
}

#[test]
fn o10_a_version_that_was_loaded_just_goes() {
    let editor = process();
    let (hub, mut a, mut b) = behind_at("p/f", &editor);
    a.read(&editor, "p/f");
    a.unlink_as(&editor, "p/f").unwrap();
    sync(&mut a, &mut b);
    assert!(hub.conflicts().is_empty() && b.status().notices.is_empty());
}

#[test]
fn o11_a_save_on_another_programs_load_or_on_a_peek_is_announced() {
    let peek = BytesRead { bytes: 16, file_bytes: 4096, ..BytesRead::ALL };
    for (is_savers, read, expected) in
        [(false, BytesRead::ALL, 1), (true, peek, 1), (true, BytesRead::ALL, 0)]
    {
        let (hub, mut a, mut b) = behind_at("p/f", &process());
        let saver = process();
        read_part(&mut a, &if is_savers { saver.clone() } else { process() }, "p/f", read);
        a.write(&saver, "p/f", "ann");
        sync(&mut a, &mut b);
        assert_eq!(hub.history("p/f"), ["v1", "bob", "ann"]);
        assert_eq!(notices(&b, "had not read it"), expected, "{is_savers} {read:?}");
    }
}

#[test]
fn o17_replacing_another_users_file_unread_is_announced_on_their_workstation() {
    let (_hub, mut a, _b) = pair_with_file();
    a.write(&Caller { uid: 2, ..process() }, "p/f", "other");
    assert_eq!(notices(&a, "who had not read"), 1);
}

#[test]
fn o18_every_replaced_file_is_named_whatever_else_is_said() {
    let (_hub, mut a, mut b) = pair();
    let files = Vec::from_iter((0..301).map(|it| format!("p/{it}")));
    files.iter().for_each(|it| b.write(&process(), it, "bob"));
    sync(&mut b, &mut a);
    files.iter().for_each(|it| a.write(&process(), it, "ann"));
    sync(&mut a, &mut b);
    b.restart();
    assert_eq!(notices(&b, "had not read it"), files.len());
}

#[test]
fn c26_saves_that_may_be_of_older_copies_are_announced_once_for_each_turn() {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/q").unwrap();
    let files = ["p/f", "p/g", "p/h", "p/q/f"];
    files.iter().for_each(|it| a.write(&process(), it, "v1"));
    let script = shell();
    for round in 1..=2 {
        files.iter().for_each(|it| _ = a.read(&process(), it));
        sync(&mut a, &mut b);
        files.iter().for_each(|it| _ = b.read(&process(), it));
        files.iter().for_each(|it| b.write(&process(), it, "bob"));
        sync(&mut b, &mut a);
        files.iter().for_each(|it| _ = a.read(&process(), it));
        files.iter().for_each(|it| a.write(&script, it, "ann"));
        sync(&mut a, &mut b);
        assert!(hub.conflicts().is_empty());
        assert_eq!(notices(&b, "had not read it"), round);
    }
}

#[test]
fn o17_another_users_new_file_is_not_replaced_or_deleted_in_silence() {
    let (_hub, mut a, _b) = pair();
    let other = || Caller { uid: 2, ..shell() };
    a.write(&other(), "p/f", "other");
    a.write(&shell(), "p/f", "ann");
    assert_eq!(notices(&a, "was replaced"), 1);
    a.unlink_as(&other(), "p/f").unwrap();
    a.sync();
    assert_eq!(notices(&a, "was deleted"), 1);
}

#[test]
fn o17_a_folder_that_is_copied_back_conflicts_with_another_users_save() {
    let (hub, mut a, _b) = pair();
    let other = Caller { uid: 2, ..process() };
    a.mkdir("p/cut").unwrap();
    a.write(&shell(), "p/cut/f", "v1");
    a.read(&other, "p/cut/f");
    a.write(&other, "p/cut/f", "other");
    a.unlink("p/cut/f").unwrap();
    a.rmdir("p/cut").unwrap();
    a.mkdir("p/cut").unwrap();
    a.write(&shell(), "p/cut/f", "ann");
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/cut/f"]);
}

#[test]
fn o17_users_who_take_turns_are_told_nothing_of_each_others_backups() {
    let (_hub, mut a, _b) = pair();
    a.write(&process(), "p/f.blend", "v1");
    a.sync();
    for uid in [1, 2, 1, 2] {
        let editor = Caller { uid, ..process() };
        a.read(&editor, "p/f.blend");
        a.write(&editor, "p/f.blend@", "new");
        a.rename(&editor, "p/f.blend", "p/f.blend1").unwrap();
        a.rename(&editor, "p/f.blend@", "p/f.blend").unwrap();
        a.sync();
    }
    assert_eq!(a.status().notices, []);
}

#[test]
fn o79_a_stale_save_over_the_file_that_replaced_a_link_conflicts() {
    let (hub, mut a, mut b) = pair();
    a.write(&process(), "p/g", "v1");
    a.symlink("p/f", "g").unwrap();
    sync(&mut a, &mut b);
    // The kernel follows the link, so the load arrives under the target's name.
    let editor = process();
    a.read(&editor, "p/g");
    let sed = process();
    b.read(&sed, "p/g");
    b.write(&sed, "p/sedAb12Cd", "bob");
    b.rename(&sed, "p/sedAb12Cd", "p/f").unwrap();
    sync(&mut b, &mut a);
    a.read(&process(), "p/f");
    a.write(&editor, "p/f", "ann");
    sync(&mut a, &mut b);
    assert_eq!(hub.conflicts(), ["/p/f"]);
}

#[test]
fn o80_a_peek_after_another_programs_load_is_measured() {
    let (_hub, mut a, _b) = behind_at("p/f", &process());
    a.read(&process(), "p/f");
    let stat = a.stat("p/f").unwrap();
    let reading = a.drive.judge().reading(stat.node, stat.saved.unwrap().version).unwrap();
    let watch = a.drive.judge().watch(a.now(), &process(), &reading);
    assert!(matches!(watch, rushes_drive::Watch::Exact), "read-ahead passes for a load");
}

#[test]
fn w69_a_copy_is_a_load_for_all_but_a_program_that_holds_an_older_version() {
    const COPY: BytesRead = BytesRead { is_copied: true, ..BytesRead::ALL };
    for way in ["itself", "renamed over", "its child", "its user", "missed", "new", "own version"] {
        let ((hub, mut a, mut b), program) = (pair(), process());
        if way == "missed" {
            assert!(a.look(&program, "p/f").is_err());
        } else {
            a.write(&if way == "new" { process() } else { program.clone() }, "p/f", "v1");
        }
        sync(&mut a, &mut b);
        match way {
            "own version" => a.write(&process(), "p/f", "v2"),
            _ => b.write(&process(), if way == "renamed over" { "p/n" } else { "p/f" }, "bob"),
        }
        sync(&mut b, &mut a);
        if way == "renamed over" {
            a.rename(&process(), "p/n", "p/f").unwrap();
        }
        let copier = if way == "its child" { child_of(&program, process()) } else { program };
        read_part(&mut a, &copier, "p/f", COPY);
        a.write(&if way == "its user" { process() } else { copier }, "p/f", "ann");
        a.sync();
        let is_stale = ["itself", "renamed over", "its child"].contains(&way);
        assert_eq!(hub.conflicts().len(), usize::from(is_stale), "{way}");
    }
}
