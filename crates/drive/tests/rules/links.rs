//! Saves through symlinks that a colleague has changed. The kernel follows a link, so a read or a
//! write through one arrives under its target's name.

use std::time::Duration;

use crate::support::*;

/// Ann's `editor` has loaded `p/v1/f` through the link at `p/f`.
fn linked(editor: &Caller, target: &str) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    ["p/v1", "p/v2"].iter().for_each(|it| _ = b.mkdir(it).unwrap());
    b.write(&process(), "p/v1/f", "v1");
    b.symlink("p/now", "v1").unwrap();
    b.symlink("p/f", target).unwrap();
    sync(&mut b, &mut a);
    a.read(editor, "p/v1/f");
    (hub, a, b)
}

#[test]
fn o79_what_was_loaded_through_a_link_is_the_base_at_its_name() {
    for target in ["v1/f", "./v2/../v1/f", "now/f", "/mnt/rushes/p/v1/f"] {
        for (is_prompt, reloads) in [(true, false), (false, false), (true, true)] {
            let editor = process();
            let (hub, mut a, mut b) = linked(&editor, target);
            a.names("p/v2");
            if !is_prompt {
                b.unlink("p/f").unwrap();
                sync(&mut b, &mut a);
            }
            b.save(&process(), "p/f", "bob", Style::Rsync).unwrap();
            sync(&mut b, &mut a);
            a.read(&if reloads { editor.clone() } else { process() }, "p/f");
            a.write(&editor, "p/f", "ann");
            a.sync();
            assert_eq!(hub.conflicts().is_empty(), reloads, "{target} {is_prompt}");
        }
    }
}

#[test]
fn o65_a_base_follows_a_link_to_its_new_target() {
    for reloads in [false, true] {
        let editor = process();
        let (hub, mut a, mut b) = linked(&editor, "v1/f");
        b.write(&process(), "p/v2/f", "bob");
        b.unlink("p/f").unwrap();
        b.symlink("p/f", "v2/f").unwrap();
        sync(&mut b, &mut a);
        a.restart();
        a.read(&if reloads { editor.clone() } else { process() }, "p/v2/f");
        a.write(&editor, "p/v2/f", "ann");
        a.sync();
        assert_eq!(hub.conflicts().is_empty(), reloads);
    }
}

#[test]
#[should_panic(expected = "the stale save wins")]
fn known_bug_o65_a_base_follows_a_link_to_another_folder() {
    let editor = process();
    let (hub, mut a, mut b) = linked(&editor, "v1/f");
    b.write(&process(), "p/v2/f", "bob");
    b.unlink("p/now").unwrap();
    b.symlink("p/now", "v2").unwrap();
    sync(&mut b, &mut a);
    a.write(&editor, "p/v2/f", "ann");
    a.sync();
    assert!(!hub.conflicts().is_empty(), "the stale save wins");
}

#[test]
fn o90_a_colleagues_link_can_be_removed_and_its_name_refilled() {
    for (is_slow, is_editor) in [(false, false), (true, false), (false, true)] {
        for moves in [false, true] {
            let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
            a.read(&editor, "p/f");
            b.unlink("p/f").unwrap();
            b.symlink("p/f", "elsewhere").unwrap();
            sync(&mut b, &mut a);
            let saver = if is_editor { editor } else { process() };
            match moves {
                true => a.rename(&saver, "p/f", "p/f~").unwrap(),
                false => a.unlink_as(&saver, "p/f").unwrap(),
            }
            if is_slow {
                hub.pass(Duration::from_secs(5));
                a.sync();
            }
            a.write(&saver, "p/f", "ann");
            sync(&mut a, &mut b);
            assert_eq!(hub.conflicts().len(), usize::from(is_editor), "{is_slow} {moves}");
            assert!(!b.status().notices.is_empty());
        }
    }
}
