//! Scripts, whose commands make folders again, take turns, and save what others have read.

use crate::guard::{PEEK, append, behind_at, child_of, read_part};
use crate::support::*;

fn remake(a: &mut Station) {
    a.unlink("p/r/e").unwrap();
    a.rmdir("p/r").unwrap();
    a.mkdir("p/r").unwrap();
}

#[test]
fn o55_what_a_user_puts_in_a_folder_that_they_made_again_is_theirs_to_replace() {
    for way in ["link", "moved link", "killed writer"] {
        let (hub, mut a, _b) = pair();
        a.mkdir("p/r").unwrap();
        a.write(&shell(), "p/r/e", "old");
        remake(&mut a);
        match way {
            "link" => _ = a.symlink("p/r/e", "x").unwrap(),
            "moved link" => {
                a.symlink("p/link", "x").unwrap();
                a.rename(&process(), "p/link", "p/r/e").unwrap();
            }
            _ => {
                let writer = process();
                let opened = a.open_empty(&writer, "p/r/e").unwrap();
                a.disk.drafts.insert(opened.draft, "half".into());
                a.drive.wrote(a.now(), opened.handle, Some(writer.process));
                a.kill(&writer, &opened);
            }
        }
        a.write(&shell(), "p/f", "new");
        a.rename(&process(), "p/f", "p/r/e").unwrap();
        a.sync();
        assert_eq!((hub.conflicts(), a.peek("p/r/e")), (Vec::new(), "new".into()), "{way}");
    }
}

#[test]
fn o55_a_drivers_commands_take_turns_in_a_folder_that_they_made_again() {
    let ((hub, mut a, _b), driver) = (pair(), process());
    a.mkdir("p/r").unwrap();
    a.write(&shell(), "p/r/e", "1");
    a.read(&driver, "p/r/e");
    remake(&mut a);
    a.write(&child_of(&driver, shell()), "p/r/e", "2");
    a.write(&child_of(&driver, process()), "p/r/e", "3");
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/r/e")), (Vec::new(), "3".into()));
}

#[test]
fn o56_a_drivers_commands_take_turns_at_a_file_that_it_has_waited_for() {
    let ((hub, mut a, mut b), driver) = (pair(), process());
    a.look(&driver, "p/f").unwrap_err();
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let first = child_of(&driver, process());
    a.read(&first, "p/f");
    a.save(&first, "p/f", "first", Style::Rsync).unwrap();
    a.write(&child_of(&driver, process()), "p/f", "second");
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (Vec::new(), "second".into()));
    a.write(&driver, "p/f", "driver");
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f"], "the driver has still loaded nothing");
}

#[test]
fn o57_a_save_on_another_programs_load_is_announced_however_the_file_is_replaced() {
    for way in ["slowly", "remade", "swapped in", "swapped"] {
        for is_own_load in [false, true] {
            let (hub, mut a, mut b) = pair();
            a.mkdir("p/r").unwrap();
            a.write(&shell(), "p/r/e", "v1");
            a.read(&process(), "p/r/e");
            sync(&mut a, &mut b);
            b.read(&process(), "p/r/e");
            b.write(&process(), "p/r/e", "bob");
            sync(&mut b, &mut a);
            let saver = process();
            a.read(&if is_own_load { saver.clone() } else { process() }, "p/r/e");
            if way.starts_with("swapped") {
                a.mkdir("p/new").unwrap();
                a.write(&saver, "p/new/e", "ann");
            }
            match way {
                "swapped" => a.rename(&process(), "p/r", "p/old").unwrap(),
                "remade" => remake(&mut a),
                _ => a.unlink("p/r/e").unwrap(),
            }
            a.sync();
            match way.starts_with("swapped") {
                true => a.rename(&saver, "p/new", "p/r").unwrap(),
                false => a.write(&saver, "p/r/e", "ann"),
            }
            sync(&mut a, &mut b);
            assert_eq!((hub.conflicts(), b.peek("p/r/e")), (Vec::new(), "ann".into()), "{way}");
            assert_eq!(b.was_told("had not read it"), !is_own_load, "{way}");
        }
    }
}

#[test]
fn o58_a_colleagues_symlink_stops_only_a_program_that_had_read_the_file() {
    for is_reader in [false, true] {
        let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
        a.read(&editor, "p/f");
        b.unlink("p/f").unwrap();
        b.symlink("p/f", "elsewhere").unwrap();
        sync(&mut b, &mut a);
        let saver = if is_reader { editor } else { process() };
        a.save(&saver, "p/f", "ann", Style::Rsync).unwrap();
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts().len(), usize::from(is_reader));
        assert_eq!(b.was_told("had not read it"), !is_reader);
    }
}

#[test]
fn o64_a_filter_may_load_a_colleagues_version_under_the_name_that_it_was_moved_to() {
    for moved in ["p/f.bak", "p/f.in"] {
        for reader in ["filter", "child", "stranger", "nobody", "outdated"] {
            let editor = process();
            let (hub, mut a, mut b) = behind_at("p/f", &editor);
            let writer = match reader {
                "child" => shell(),
                "outdated" => editor,
                _ => process(),
            };
            a.rename(&writer, "p/f", moved).unwrap();
            let opened = a.open_empty(&writer, "p/f").unwrap();
            match reader {
                "child" => _ = a.read(&child_of(&writer, process()), moved),
                "stranger" => _ = a.read(&process(), moved),
                "nobody" => {}
                _ => _ = a.read(&writer, moved),
            }
            a.put(&opened, "ann");
            a.close(&writer, &opened);
            sync(&mut a, &mut b);
            let has_loaded = ["filter", "child"].contains(&reader);
            assert_eq!(hub.conflicts().is_empty(), has_loaded, "{moved} {reader}");
            if has_loaded {
                assert_eq!(b.was_told("was replaced"), reader == "child", "{moved} {reader}");
                a.write(&shell(), "p/f", "again");
                a.sync();
                assert_eq!(hub.history("p/f"), ["v1", "bob", "ann", "again"]);
            }
        }
    }
}

#[test]
#[should_panic(expected = "it conflicts")]
fn known_bug_o64_a_filter_that_reads_a_copy_of_a_colleagues_version_conflicts() {
    let (hub, mut a, _b) = behind_at("p/f", &process());
    let (copier, script) = (process(), shell());
    let copy = a.open_empty(&copier, "p/f.bak").unwrap();
    let content = a.read(&copier, "p/f");
    a.put(&copy, &content);
    a.close(&copier, &copy);
    let opened = a.open_empty(&script, "p/f").unwrap();
    a.read(&child_of(&script, process()), "p/f.bak");
    a.put(&opened, "ann");
    a.close(&script, &opened);
    a.sync();
    assert!(hub.conflicts().is_empty(), "it conflicts");
}

#[test]
fn o55_a_childs_save_does_not_make_up_for_a_colleagues_file_in_the_new_folder() {
    for way in ["theirs", "remade here", "moved in", "moved on"] {
        let ((hub, mut a, mut b), editor) = (pair(), process());
        a.mkdir("p/r").unwrap();
        a.write(&shell(), "p/r/e", "v1");
        a.read(&editor, "p/r/e");
        sync(&mut a, &mut b);
        let remaker = if ["theirs", "moved on"].contains(&way) { &mut b } else { &mut a };
        remaker.rename(&process(), "p/r", "p/old").unwrap();
        remaker.mkdir("p/r").unwrap();
        sync(&mut a, &mut b);
        b.write(&process(), if way == "moved in" { "p/g" } else { "p/r/e" }, "bob");
        sync(&mut b, &mut a);
        let child = child_of(&editor, shell());
        match way {
            "moved in" => a.rename(&Caller { uid: 1001, ..shell() }, "p/g", "p/r/e").unwrap(),
            "moved on" => {
                a.rename(&child, "p/r", "p/aside").unwrap();
                a.mkdir("p/r").unwrap();
                a.rename(&child, "p/aside/e", "p/r/e").unwrap();
            }
            _ => {}
        }
        a.sync();
        if hub.conflicts().is_empty() {
            append(&mut a, &child, "p/r/e", "+note");
            a.write(&editor, "p/r/e", "ann");
            a.sync();
        }
        assert_eq!(hub.conflicts(), ["/p/r/e"], "{way}");
    }
}

#[test]
fn o58_o65_a_link_lets_no_outdated_save_replace_a_colleagues_file() {
    for (is_link_replaced, is_editor) in [(true, true), (true, false), (false, true)] {
        let ((hub, mut a, mut b), editor) = (pair(), process());
        a.write(&editor, "p/f", "v1");
        sync(&mut a, &mut b);
        b.rename(&process(), "p/f", "p/v2").unwrap();
        sync(&mut b, &mut a);
        b.symlink("p/f", "v2").unwrap();
        sync(&mut b, &mut a);
        let name = if is_link_replaced { "p/f" } else { "p/v2" };
        b.save(&process(), name, "bob", Style::Rsync).unwrap();
        sync(&mut b, &mut a);
        a.write(&if is_editor { editor } else { process() }, name, "ann");
        a.sync();
        assert_eq!(hub.conflicts(), [format!("/{name}")], "{is_editor}");
    }
}

#[test]
fn o64_a_backup_that_is_read_after_the_writing_or_an_append_is_no_load() {
    for is_appended in [false, true] {
        let ((hub, mut a, _b), writer) = (behind_at("p/f", &process()), process());
        if is_appended {
            append(&mut a, &shell(), "p/f", "+note");
        }
        a.rename(&writer, "p/f", "p/f.bak").unwrap();
        let opened = a.open_empty(&writer, "p/f").unwrap();
        if !is_appended {
            a.put(&opened, "stale");
        }
        a.read(&writer, "p/f.bak");
        a.put(&opened, "stale");
        a.close(&writer, &opened);
        a.sync();
        assert_eq!(hub.conflicts(), ["/p/f"], "{is_appended}");
    }
}

#[test]
fn o65_a_link_that_follows_a_rename_at_once_leads_an_outdated_save_to_a_conflict() {
    let editor = process();
    let (hub, mut a, mut b) = behind_at("p/f", &editor);
    b.rename(&process(), "p/f", "p/g").unwrap();
    b.symlink("p/f", "g").unwrap();
    sync(&mut b, &mut a);
    a.write(&editor, "p/g", "ann");
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/g")), (vec!["/p/g".into()], "bob".into()));
}

#[test]
fn o65_a_colleagues_rename_alone_puts_nobody_behind() {
    for names in [&["p/f", "p/g"][..], &["p/f", "p/g", "p/f"]] {
        let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
        a.read(&editor, "p/f");
        for pair in names.windows(2) {
            b.rename(&process(), pair[0], pair[1]).unwrap();
            sync(&mut b, &mut a);
        }
        append(&mut a, &editor, names[names.len() - 1], "+note");
        a.write(&editor, names[names.len() - 1], "ann");
        a.sync();
        assert_eq!(hub.conflicts(), [""; 0]);
    }
}

#[test]
fn o65_a_link_to_a_backups_name_leads_no_outdated_save_over_a_colleagues() {
    let editor = process();
    let (hub, mut a, mut b) = behind_at("p/f", &editor);
    b.rename(&process(), "p/f", "p/f2").unwrap();
    b.symlink("p/f", "f2").unwrap();
    sync(&mut b, &mut a);
    a.write(&editor, "p/f2", "ann");
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f2"], "the edit is replaced");
}

#[test]
fn o68_a_colleague_hears_that_an_outdated_folder_has_replaced_their_new_one() {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/r").unwrap();
    a.write(&shell(), "p/r/e", "v1");
    sync(&mut a, &mut b);
    b.rename(&process(), "p/r", "p/old").unwrap();
    b.mkdir("p/r").unwrap();
    b.write(&process(), "p/r/e", "bob");
    sync(&mut b, &mut a);
    remake(&mut a);
    a.write(&process(), "p/r/e", "v1, edited");
    sync(&mut a, &mut b);
    let is_noticed = !hub.conflicts().is_empty() || !b.status().notices.is_empty();
    assert!(is_noticed, "it is replaced silently");
}

#[test]
fn o72_a_peek_at_a_file_in_a_colleagues_new_folder_is_no_load() {
    for read in [PEEK, BytesRead::ALL] {
        let ((hub, mut a, mut b), editor) = (pair(), process());
        a.mkdir("p/r").unwrap();
        a.write(&shell(), "p/r/e", "v1");
        a.read(&editor, "p/r/e");
        sync(&mut a, &mut b);
        b.rename(&process(), "p/r", "p/old").unwrap();
        b.mkdir("p/r").unwrap();
        b.write(&process(), "p/r/e", "bob");
        sync(&mut b, &mut a);
        a.read(&process(), "p/r/e");
        read_part(&mut a, &editor, "p/r/e", read);
        a.write(&editor, "p/r/e", "ann");
        a.sync();
        assert_eq!(hub.conflicts().is_empty(), read.is_most());
    }
}
