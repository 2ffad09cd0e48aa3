//! A program that moves a name aside, and has never had its file, may fill it again. The owners are told.

use crate::guard::child_of;
use crate::support::*;

const FILE: &str = "p/hero/model";

#[derive(Clone, Copy, Debug)]
enum Way {
    NewFolder,
    NewFolderThroughScratchFile,
    ReadyFolder,
    ReadyFolderOfOneName,
    LastingName,
    RotatedLog,
}

const WAYS: [Way; 6] = [
    Way::NewFolder,
    Way::NewFolderThroughScratchFile,
    Way::ReadyFolder,
    Way::ReadyFolderOfOneName,
    Way::LastingName,
    Way::RotatedLog,
];

/// `mover` takes the old content away, and `writer` brings the new.
fn publish(at: &mut Station, [mover, writer]: [&Caller; 2], way: Way, content: &str) {
    let aside = format!("p/hero.{content}");
    match way {
        Way::NewFolder | Way::NewFolderThroughScratchFile => {
            at.rename(mover, "p/hero", &aside).unwrap();
            at.mkdir("p/hero").unwrap();
            let style = if let Way::NewFolder = way { Style::Truncate } else { Style::Rsync };
            at.save(writer, FILE, content, style).unwrap();
        }
        Way::ReadyFolder | Way::ReadyFolderOfOneName => {
            let next = format!("p/next.{}", if let Way::ReadyFolder = way { content } else { "" });
            at.mkdir(&next).unwrap();
            at.write(writer, &format!("{next}/model"), content);
            at.rename(mover, "p/hero", &aside).unwrap();
            at.rename(writer, &next, "p/hero").unwrap();
        }
        Way::LastingName | Way::RotatedLog => {
            let to = if let Way::RotatedLog = way { format!("{FILE}.1") } else { aside };
            at.rename(mover, FILE, &to).unwrap();
            at.write(writer, FILE, content);
        }
    }
}

/// Ann's `first` program has published, and then Bob.
fn after_two_turns(way: Way, first: impl FnOnce(&mut Station)) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/hero").unwrap();
    first(&mut a);
    sync(&mut a, &mut b);
    publish(&mut b, [&process(); 2], way, "two");
    sync(&mut b, &mut a);
    a.stat(FILE).unwrap();
    (hub, a, b)
}

#[test]
fn x2_each_turn_commits_and_the_last_publisher_is_told() {
    for way in WAYS {
        let (hub, mut a, mut b) = after_two_turns(way, |a| a.write(&process(), FILE, "one"));
        let (mut next, mut last) = (&mut a, &mut b);
        for content in ["three", "four", "five"] {
            let told = last.status().notices;
            publish(next, [&process(); 2], way, content);
            sync(next, last);
            assert_eq!(hub.conflicts(), [""; 0], "{way:?} {content}");
            assert_eq!(last.peek(FILE), content, "{way:?}");
            assert_ne!(last.status().notices, told, "{way:?} {content}");
            (next, last) = (last, next);
        }
    }
}

#[test]
fn x2_a_base_of_its_own_a_users_read_or_anothers_move_still_conflicts() {
    for way in WAYS {
        for case in ["own base", "parent's base", "user's read", "another's move"] {
            let [first, new] = [process(), process()];
            let (hub, mut a, mut b) = after_two_turns(way, |a| {
                a.write(&first, FILE, "one");
                (case == "user's read").then(|| a.read(&process(), FILE));
            });
            let programs = match case {
                "own base" => [first.clone(), first],
                "parent's base" => [0; 2].map(|_| child_of(&first, new.clone())),
                "user's read" => [new.clone(), new],
                _ => [process(), new],
            };
            publish(&mut a, programs.each_ref(), way, "stale");
            sync(&mut a, &mut b);
            assert!(hub.conflicts().contains(&format!("/{FILE}")), "{way:?} {case}");
            assert_eq!(b.peek(FILE), "two", "{way:?} {case}");
        }
    }
}

#[test]
fn x2_it_grants_no_load_and_needs_the_moved_version_to_exist() {
    let editor = process();
    let (hub, mut a, mut b) = after_two_turns(Way::NewFolder, |a| a.write(&editor, FILE, "one"));
    publish(&mut a, [&process(); 2], Way::NewFolder, "three");
    a.write(&editor, FILE, "stale");
    sync(&mut a, &mut b);
    assert!(hub.conflicts().len() == 1 && b.peek(FILE) == "three");

    let (hub, mut a, mut b) = after_two_turns(Way::LastingName, |a| a.write(&editor, FILE, "one"));
    let publisher = process();
    a.rename(&publisher, FILE, "p/aside").unwrap();
    a.unlink_as(&publisher, "p/aside").unwrap();
    a.write(&publisher, FILE, "stale");
    sync(&mut a, &mut b);
    assert_eq!(hub.conflicts().len(), 1);
}

#[test]
fn x2_a_copy_that_makes_a_backup_on_its_way_is_no_publisher() {
    for ending in ["~", ".~1~", ".bak", ".orig", ".sav", "_old2"] {
        let (hub, mut a, mut b) =
            after_two_turns(Way::LastingName, |a| a.write(&process(), FILE, "one"));
        let copier = process();
        a.rename(&copier, FILE, &format!("{FILE}{ending}")).unwrap();
        a.write(&copier, FILE, "stale");
        sync(&mut a, &mut b);
        assert_eq!((hub.conflicts(), b.peek(FILE)), (vec![format!("/{FILE}")], "two".into()));
    }
}

/// As pip does, to compile it.
#[test]
fn y19_reading_back_what_it_has_written_leaves_a_publisher_one() {
    for (way, is_read_by_another) in WAYS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (hub, mut a, mut b) = after_two_turns(way, |a| {
            let installer = process();
            a.write(&installer, FILE, "one");
            is_read_by_another.then(|| a.read(&process(), FILE));
            a.read(&installer, FILE);
        });
        publish(&mut a, [&process(); 2], way, "three");
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts().is_empty(), !is_read_by_another, "{way:?}");
        assert_eq!(b.peek(FILE), if is_read_by_another { "two" } else { "three" }, "{way:?}");
    }
}

#[test]
fn y19_an_editor_that_loads_its_own_save_is_no_installer() {
    let (hub, mut a, mut b) = after_two_turns(Way::LastingName, |a| {
        let editor = process();
        a.write(&editor, FILE, "one");
        a.read(&editor, FILE);
    });
    a.save(&process(), FILE, "stale", Style::Blender).unwrap();
    sync(&mut a, &mut b);
    assert_eq!((hub.conflicts(), b.peek(FILE)), (vec![format!("/{FILE}")], "two".into()));
}

/// As `pip install --target` does.
#[test]
#[should_panic(expected = "it conflicts")]
fn known_bug_z125_an_installer_that_deletes_and_then_copies_takes_its_turn() {
    let (hub, mut a, mut b) =
        after_two_turns(Way::LastingName, |a| a.write(&process(), FILE, "one"));
    let installer = process();
    a.unlink_as(&installer, FILE).unwrap();
    a.write(&installer, FILE, "three");
    sync(&mut a, &mut b);
    assert!(hub.conflicts().is_empty(), "it conflicts");
}

#[test]
fn z167_nor_is_a_copier_that_keeps_its_backups_in_a_folder() {
    let (hub, mut a, mut b) =
        after_two_turns(Way::LastingName, |a| a.write(&process(), FILE, "one"));
    let rsync = Caller { program: "rsync".into(), ..process() };
    a.rename(&rsync, FILE, "p/model").unwrap();
    a.write(&rsync, FILE, "stale");
    sync(&mut a, &mut b);
    assert_eq!((hub.conflicts(), b.peek(FILE)), (vec![format!("/{FILE}")], "two".into()));
}

#[test]
fn y19_reading_what_it_has_added_to_a_colleagues_file_is_no_reading_back() {
    let writer = process();
    let (hub, mut a, mut b) = after_two_turns(Way::LastingName, |a| a.write(&writer, FILE, "one"));
    crate::guard::append(&mut a, &writer, FILE, "+note");
    a.read(&writer, FILE);
    sync(&mut a, &mut b);
    b.read(&process(), FILE);
    b.write(&process(), FILE, "later");
    sync(&mut b, &mut a);
    publish(&mut a, [&process(); 2], Way::LastingName, "stale");
    sync(&mut a, &mut b);
    assert_eq!((hub.conflicts(), b.peek(FILE)), (vec![format!("/{FILE}")], "later".into()));
}
