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
