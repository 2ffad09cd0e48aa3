//! A change lands on the file that its author meant.

use crate::support::*;

/// Both know `p/wip/cut`. Then A goes offline, and B moves that folder `to` another path.
fn moved_unheard(to: &str) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    for folder in ["p/wip", "p/wip/cut", "p/wip/cut/sub", "p/out", "p/junk"] {
        a.mkdir(folder).unwrap();
    }
    for file in ["p/wip/cut/f", "p/wip/cut/g", "p/junk/old"] {
        a.write(&process(), file, file);
    }
    sync(&mut a, &mut b);
    a.disconnect();
    b.rename(&process(), "p/wip/cut", to).unwrap();
    b.sync();
    (hub, a, b)
}

#[test]
fn o135_a_deletion_does_not_follow_a_colleagues_move_of_its_folder() {
    for (to, is_put_aside) in [("p/out/cut", false), ("p/wip/v1", false), ("p/out/cut", true)] {
        let ((_hub, mut a, mut b), rm) = (moved_unheard(to), process());
        let folder = if is_put_aside { "p/junk/cut" } else { "p/wip/cut" };
        a.rename(&process(), "p/wip/cut", folder).unwrap();
        ["f", "g"].iter().for_each(|it| a.unlink_as(&rm, &format!("{folder}/{it}")).unwrap());
        a.rmdir(&format!("{folder}/sub")).unwrap();
        a.rmdir(folder).unwrap();
        a.restart();
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!([a.names(to), b.names(to)], [["f", "g", "sub"]; 2]);
        assert!(a.was_told("not deleted") && a.was_told("/f and 1 more"));
    }
}

#[test]
fn o135_nothing_is_moved_out_of_a_folder_by_its_old_path() {
    for (name, to) in [("f", "p/junk/f"), ("f", "p/junk/old"), ("f", "p/wip/f"), ("sub", "p/sub")] {
        let (_hub, mut a, mut b) = moved_unheard("p/out/cut");
        a.rename(&process(), &format!("p/wip/cut/{name}"), to).unwrap();
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(b.names("p/out/cut"), ["f", "g", "sub"]);
        assert!(a.was_told("was not"), "{to}");
    }
}

#[test]
fn o135_a_rename_within_a_moved_folder_follows_while_the_old_path_is_empty() {
    for is_refilled in [false, true] {
        let (_hub, mut a, mut b) = moved_unheard("p/wip/v1");
        if is_refilled {
            b.mkdir("p/wip/cut").unwrap();
            b.write(&process(), "p/wip/cut/f", "a copy");
            b.sync();
        }
        a.rename(&process(), "p/wip/cut/f", "p/wip/cut/e").unwrap();
        a.write(&process(), "p/wip/cut/passing", "nobody else has seen it");
        a.unlink("p/wip/cut/passing").unwrap();
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(b.names("p/wip/v1"), [if is_refilled { "f" } else { "e" }, "g", "sub"]);
        assert_eq!(a.was_told("was not"), is_refilled);
    }
}

#[test]
fn o137_a_base_follows_a_link_however_often_it_is_repointed() {
    for (target, file) in [("", "f"), ("/f", "f"), ("", "s/f"), ("/s", "s/f"), ("/s/f", "s/f")] {
        for (last, reloads) in [(3, false), (5, false), (3, true)] {
            let ((hub, mut a, mut b), editor) = (pair(), process());
            for version in 1..=last {
                b.mkdir(&format!("p/v{version}")).unwrap();
                b.mkdir(&format!("p/v{version}/s")).unwrap();
                b.write(&process(), &format!("p/v{version}/{file}"), &format!("bob {version}"));
                if version > 1 {
                    b.unlink("p/latest").unwrap();
                }
                b.symlink("p/latest", &format!("v{version}{target}")).unwrap();
                sync(&mut b, &mut a);
                if version == 1 {
                    a.read(&editor, &format!("p/v1/{file}"));
                }
            }
            let newest = format!("p/v{last}/{file}");
            a.read(&if reloads { editor.clone() } else { process() }, &newest);
            a.write(&editor, &newest, "ann");
            a.sync();
            assert_eq!(hub.conflicts().is_empty(), reloads, "{target} {newest}");
        }
    }
}

#[test]
fn o163_a_read_at_a_folders_earlier_path_is_no_reload_at_the_one_that_it_takes() {
    for reloads in [false, true] {
        let ((hub, mut a, mut b), editor) = (pair(), process());
        for folder in ["p/new", "p/cut"] {
            b.mkdir(folder).unwrap();
            b.write(&process(), &format!("{folder}/f"), folder);
            sync(&mut b, &mut a);
            a.read(&editor, &format!("{folder}/f"));
        }
        b.rename(&process(), "p/cut", "p/old").unwrap();
        b.rename(&process(), "p/new", "p/cut").unwrap();
        sync(&mut b, &mut a);
        if reloads {
            a.read(&editor, "p/cut/f");
        }
        a.write(&editor, "p/cut/f", "ann");
        a.sync();
        assert_eq!(hub.conflicts().is_empty(), reloads);
    }
}

#[test]
fn o143_a_folder_that_merges_keeps_its_node_and_is_kept_fresh() {
    let (_hub, mut a, mut b) = pair();
    a.disconnect();
    let node = a.mkdir("p/out").unwrap().node;
    let theirs = b.mkdir("p/out").unwrap().node;
    b.write(&process(), "p/out/f", "old");
    b.sync();
    a.connect();
    a.sync();
    assert_eq!([a.stat("p/out").unwrap().node, a.stat("p/out/f").unwrap().parent], [node; 2]);
    a.invalidations.clear();
    b.write(&process(), "p/out/f", "new");
    sync(&mut b, &mut a);
    for folder in [node, theirs] {
        let name = path("f").0.remove(0);
        assert!(a.invalidations.contains(&rushes_drive::Invalidation::Name { folder, name }));
    }
}

#[test]
fn o134_a_new_file_does_not_follow_the_one_that_was_moved_from_its_name() {
    for (is_one_process, is_renamed_there) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let ((_hub, mut a, mut b), mover) = (pair_with_file(), process());
        let writer = if is_one_process { mover.clone() } else { process() };
        let old = a.read(&mover, "p/f");
        a.disconnect();
        b.rename(&process(), "p/f", "p/approved").unwrap();
        b.sync();
        a.rename(&mover, "p/f", "p/played").unwrap();
        match is_renamed_there {
            true => a.save(&writer, "p/f", "new", Style::Rsync).unwrap(),
            false => a.write(&writer, "p/f", "new"),
        }
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/approved"), old);
        assert_eq!(b.peek("p/f"), "new");
        assert!(a.was_told("was not moved"));
    }
}

#[test]
fn o134_a_refill_follows_a_rename_only_if_it_is_one_programs_save() {
    for aside in [None, Some("p/f.old"), Some("p/f.tmp"), Some("p/f.in")] {
        for (is_one_process, has_read) in [(false, true), (true, false), (true, true)] {
            let ((_hub, mut a, mut b), first) = (pair_with_file(), process());
            let old = a.read(&if has_read { first.clone() } else { process() }, "p/f");
            a.disconnect();
            b.rename(&process(), "p/f", "p/approved").unwrap();
            b.sync();
            match aside {
                Some(aside) => a.rename(&first, "p/f", aside).unwrap(),
                None => a.unlink_as(&first, "p/f").unwrap(),
            }
            a.write(&if is_one_process { first } else { process() }, "p/f", "new");
            a.connect();
            sync(&mut a, &mut b);
            assert_eq!(
                b.peek("p/approved"),
                if is_one_process { "new" } else { &old },
                "{aside:?}"
            );
            assert!(is_one_process || b.peek("p/f") == "new");
        }
    }
}

#[test]
fn o153_renumbered_frames_take_their_histories_along() {
    for is_slow in [false, true] {
        let (hub, mut a, mut b) = pair();
        let frame = |number: u32| format!("p/s.100{number}.exr");
        (1..4).for_each(|it| b.write(&process(), &frame(it), &it.to_string()));
        let shift = |by: &mut Station, other: &mut Station, steps: [(u32, u32); 3]| {
            sync(other, by);
            for (from, to) in steps {
                by.rename(&process(), &frame(from), &frame(to)).unwrap();
                is_slow.then(|| by.sync());
            }
            sync(by, other);
        };
        shift(&mut a, &mut b, [(1, 0), (2, 1), (3, 2)]);
        (1..4).for_each(|it| assert_eq!(hub.history(&frame(it - 1)), [it.to_string()]));
        shift(&mut b, &mut a, [(2, 3), (1, 2), (0, 1)]);
        (1..4).for_each(|it| assert_eq!(hub.history(&frame(it)), [it.to_string()]));
        assert!(hub.conflicts().is_empty() && !a.was_told("") && !b.was_told(""));
    }
}

#[test]
fn o144_a_markers_removal_shows_before_the_saves_that_follow_it() {
    let markers = [("p/DONE", "first"), ("p/READY", "")];
    for ((marker, text), is_renamed) in markers.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let ((hub, mut a, mut b), script) = (pair(), process());
        a.mkdir("p/s").unwrap();
        for (name, text) in [("p/s/1.exr", "old"), ("p/s/2.exr", "old"), (marker, text)] {
            a.write(&script, name, text);
        }
        sync(&mut a, &mut b);
        a.stall_uploads_from = 10;
        match is_renamed {
            true => a.rename(&script, marker, &format!("{marker}.old")).unwrap(),
            false => a.unlink_as(&script, marker).unwrap(),
        }
        for (name, text) in
            [("p/s/1.exr", "new"), ("p/s/2.exr", "a long new frame"), (marker, text)]
        {
            a.write(&if text.is_empty() { process() } else { script.clone() }, name, text);
        }
        for _ in 0..2 {
            a.run();
            b.run();
            assert_eq!(["p/s/1.exr", "p/s/2.exr"].map(|it| b.peek(it)), ["new", "old"]);
            assert!(b.stat(marker).is_err(), "{marker} {is_renamed}");
            hub.pass(std::time::Duration::from_secs(3));
        }
    }
}

#[test]
fn o137_a_base_follows_its_path_through_any_mix_of_swaps_and_links() {
    // Each step puts a new folder at `latest`, or a link to one, or swaps the folder that it leads to.
    for (code, file) in (0..81).flat_map(|it| [(it, "f"), (it, "s/f")]) {
        let ((hub, mut a, mut b), editor) = (pair(), process());
        let (steps, mut real) = ([1, 3, 9, 27].map(|it| code / it % 3), String::from("p/latest"));
        for (nth, step) in steps.into_iter().enumerate() {
            let leaving = if step == 2 { &real } else { "p/latest" };
            if nth > 0 {
                b.rename(&process(), leaving, &format!("p/old{nth}")).unwrap();
            }
            real = ["p/latest".into(), format!("p/v{nth}"), real][step].clone();
            b.mkdir(&real).unwrap();
            b.mkdir(&format!("{real}/s")).unwrap();
            b.write(&process(), &format!("{real}/{file}"), &format!("bob {nth}"));
            if step == 1 {
                b.symlink("p/latest", &format!("v{nth}")).unwrap();
            }
            sync(&mut b, &mut a);
            if nth == 0 {
                a.read(&editor, &format!("{real}/{file}"));
            }
        }
        a.read(&process(), &format!("{real}/{file}"));
        a.write(&editor, &format!("{real}/{file}"), "ann");
        a.sync();
        assert_eq!(hub.conflicts().len(), 1, "{steps:?} {file}");
    }
}

#[test]
fn known_bug_o135_a_late_replacement_conflicts_with_what_its_deletion_spared() {
    let (hub, mut a, mut b) = moved_unheard("p/wip/v1");
    a.unlink("p/wip/cut/f").unwrap();
    hub.pass(std::time::Duration::from_secs(3));
    a.run();
    a.write(&process(), "p/wip/cut/f", "new");
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!((hub.conflicts().len(), b.peek("p/wip/v1/f")), (1, "p/wip/cut/f".into()));
}
