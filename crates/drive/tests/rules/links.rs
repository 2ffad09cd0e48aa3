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
fn o91_a_base_follows_a_link_into_another_folder() {
    // What `p/now` was, and what it becomes.
    let ways = [("v1", "v2"), ("v1/s/t/f", "v2/s/t/f"), ("", "v2"), ("v1", "")];
    for (old, new) in ways {
        for (is_own, reloads) in [(false, false), (true, false), (false, true)] {
            let ((hub, mut a, mut b), editor) = (pair(), process());
            let [old_top, new_top] = [(old, "p/v1"), (new, "p/v2")]
                .map(|(target, top)| if target.is_empty() { "p/now" } else { top });
            let fill = |b: &mut Station, top: &str, text: &str| {
                ["", "/s", "/s/t"]
                    .iter()
                    .for_each(|it| _ = b.mkdir(&format!("{top}{it}")).unwrap());
                b.write(&process(), &format!("{top}/s/t/f"), text);
            };
            fill(&mut b, old_top, "v1");
            fill(&mut b, "p/v2", "bob");
            _ = b.symlink("p/now", if old.is_empty() { "taken" } else { old });
            sync(&mut b, &mut a);
            a.read(&editor, &format!("{old_top}/s/t/f"));
            let linker = if is_own { &mut a } else { &mut b };
            match old {
                "" => linker.rename(&process(), "p/now", "p/gone").unwrap(),
                _ => linker.unlink("p/now").unwrap(),
            }
            match new {
                "" => linker.rename(&process(), "p/v2", "p/now").unwrap(),
                _ => _ = linker.symlink("p/now", new).unwrap(),
            }
            a.sync();
            sync(&mut b, &mut a);
            a.restart();
            let file = format!("{new_top}/s/t/f");
            a.read(&if reloads { editor.clone() } else { process() }, &file);
            a.write(&editor, &file, "ann");
            a.sync();
            assert_eq!(hub.conflicts().is_empty(), reloads, "{old} {new} {is_own}");
        }
    }
}

#[test]
fn o91_a_program_that_starts_after_a_link_has_changed_may_copy_between_its_targets() {
    let (hub, mut a, mut b) = linked(&process(), "v1/f");
    b.write(&process(), "p/v2/f", "bob");
    b.unlink("p/now").unwrap();
    b.symlink("p/now", "v2").unwrap();
    sync(&mut b, &mut a);
    a.names("p/v2");
    let copier = process();
    a.read(&copier, "p/v1/f");
    a.write(&copier, "p/v2/f", "v1");
    sync(&mut a, &mut b);
    assert!(hub.conflicts().is_empty() && b.was_told("had not read it"));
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

#[test]
fn o91_a_program_that_publishes_through_a_link_may_replace_its_users_files() {
    let publisher = process();
    let (hub, mut a, _b) = linked(&publisher, "v1/f");
    a.write(&process(), "p/v2/f", "template");
    a.unlink_as(&publisher, "p/now").unwrap();
    a.symlink("p/now", "v2").unwrap();
    a.sync();
    a.write(&publisher, "p/v2/f", "v2");
    a.sync();
    assert_eq!(hub.conflicts(), [""; 0]);
}

#[test]
fn o91_a_reader_of_a_links_old_target_may_remove_the_link_and_use_its_name() {
    for is_repointed in [false, true] {
        let reader = process();
        let (hub, mut a, mut b) = linked(&reader, "v1/f");
        b.unlink("p/f").unwrap();
        is_repointed.then(|| b.symlink("p/f", "v2/f").unwrap());
        sync(&mut b, &mut a);
        is_repointed.then(|| a.unlink_as(&reader, "p/f").unwrap());
        a.write(&reader, "p/f", "ann");
        a.sync();
        assert_eq!(hub.conflicts(), [""; 0], "{is_repointed}");
    }
}

#[test]
fn o79_a_link_that_a_colleague_has_moved_away_leaves_its_base() {
    for (from, to) in [("p/d/f", "p/d/f.old"), ("p/d", "p/old"), ("p/d", "")] {
        let editor = process();
        let (hub, mut a, mut b) = linked(&editor, "v1/f");
        a.mkdir("p/d").unwrap();
        a.symlink("p/d/f", "../v1/f").unwrap();
        sync(&mut a, &mut b);
        match to {
            "" => b.unlink("p/d/f").and_then(|()| b.rmdir(from)).unwrap(),
            _ => b.rename(&process(), from, to).unwrap(),
        }
        _ = b.mkdir("p/d");
        b.write(&process(), "p/d/f", "bob");
        sync(&mut b, &mut a);
        a.read(&process(), "p/d/f");
        a.write(&editor, "p/d/f", "stale");
        a.sync();
        assert_eq!(hub.conflicts(), ["/p/d/f"], "{from}");
    }
}

#[test]
fn o91_an_outdated_editor_stays_so_when_its_user_leaves_a_link_to_a_copy() {
    let editor = process();
    let (hub, mut a, mut b) = linked(&editor, "v1/f");
    b.write(&process(), "p/v1/f", "bob");
    sync(&mut b, &mut a);
    a.write(&process(), "p/v2/f", "bob");
    a.unlink("p/v1/f").and_then(|()| a.rmdir("p/v1")).unwrap();
    a.symlink("p/v1", "v2").unwrap();
    a.sync();
    a.write(&editor, "p/v2/f", "stale");
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/v2/f"]);
}

#[test]
fn o91_a_tool_may_save_its_users_file_in_a_folder_that_a_link_has_come_to() {
    for is_link_first in [false, true] {
        let tool = process();
        let (hub, mut a, mut b) = linked(&tool, "v1/f");
        b.write(&process(), "p/v1/f", "bob");
        sync(&mut b, &mut a);
        (!is_link_first).then(|| a.write(&process(), "p/v2/f", "one"));
        a.unlink("p/now").unwrap();
        a.symlink("p/now", "v2").unwrap();
        a.sync();
        is_link_first.then(|| a.write(&process(), "p/v2/f", "one"));
        a.sync();
        a.write(&tool, "p/v2/f", "two");
        a.sync();
        assert_eq!(hub.conflicts(), [""; 0], "{is_link_first}");
    }
}

#[test]
fn z24_what_was_loaded_through_a_link_outlasts_the_forgetting_of_its_folder() {
    let ((hub, mut a, mut b), editor) = (pair(), process());
    let others = Vec::from_iter((0..10).map(|it| format!("q/{it}")));
    ["p/edit", "q"]
        .into_iter()
        .chain(others.iter().map(String::as_str))
        .for_each(|it| _ = b.mkdir(it));
    others
        .iter()
        .for_each(|it| (0..5).for_each(|file| b.write(&process(), &format!("{it}/{file}"), "x")));
    b.write(&process(), "p/edit/v1", "v1");
    b.symlink("p/edit/f", "v1").unwrap();
    b.sync();
    a.settings.max_view_entries = 20;
    a.restart();
    a.read(&editor, "p/edit/v1");
    for folder in &others {
        hub.pass(Duration::from_secs(1));
        a.names(folder);
    }
    b.save(&process(), "p/edit/f", "bob", Style::Rsync).unwrap();
    sync(&mut b, &mut a);
    a.write(&editor, "p/edit/f", "ann");
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/edit/f"]);
}
