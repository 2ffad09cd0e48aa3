//! Renaming a colleague's file over another makes a version here, and is no load of it.

use std::time::Duration;

use crate::guard::{PEEK, append, behind_at, child_of, lock, read_part};
use crate::support::*;

/// Ann has `p/f` and `p/g`, and Bob has made `p/k`.
fn beside_bobs_file() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    a.write(&shell(), "p/f", "ann");
    a.write(&shell(), "p/g", "ann's other");
    b.write(&process(), "p/k", "bob");
    b.sync();
    sync(&mut a, &mut b);
    (hub, a, b)
}

#[test]
fn o70_its_author_is_told_when_it_is_replaced_unloaded() {
    let routes: [&[&str]; 4] = [&["p/f"], &["p/g", "p/f"], &["p/g", "p/free"], &["p/f", "p/k"]];
    for (style, route) in Style::ALL.into_iter().flat_map(|it| routes.map(|route| (it, route))) {
        for (is_mover, has_peeked, is_online) in
            [(false, false, true), (false, false, false), (true, false, false), (true, true, true)]
        {
            // A peek is enough for its own program's change to a part.
            if is_mover && style == Style::InPlace {
                continue;
            }
            let ((hub, mut a, mut b), mover, mut at) = (beside_bobs_file(), process(), "p/k");
            if has_peeked {
                read_part(&mut a, &mover, at, PEEK);
            }
            if !is_online {
                a.disconnect();
            }
            for to in route {
                a.rename(&mover, std::mem::replace(&mut at, to), to).unwrap();
            }
            a.sync();
            if !is_online {
                a.restart();
            }
            a.save(&if is_mover { mover } else { process() }, at, "new", style).unwrap();
            a.connect();
            hub.pass(Duration::from_secs(10));
            sync(&mut a, &mut b);
            let case = format!("{style:?} {route:?} {is_mover} {has_peeked} {is_online}");
            assert_eq!((b.peek(at), hub.conflicts().len()), ("new".into(), 0), "{case}");
            assert!(b.was_told("replaced"), "nobody is told: {case}");
        }
    }
}

#[test]
fn o70_nobody_is_warned_once_it_has_been_loaded() {
    for (style, read_at) in Style::ALL.into_iter().flat_map(|it| [(it, "p/k"), (it, "p/f")]) {
        let ((hub, mut a, mut b), editor) = (beside_bobs_file(), process());
        if read_at == "p/k" {
            a.read(&editor, read_at);
        }
        a.rename(&process(), "p/k", "p/f").unwrap();
        if read_at == "p/f" {
            a.read(&editor, read_at);
        }
        a.save(&editor, "p/f", "new", style).unwrap();
        sync(&mut a, &mut b);
        assert_eq!((b.peek("p/f"), hub.conflicts().len()), ("new".into(), 0), "{style:?}");
        // The rename was another program's, and made a version that the editor has not read.
        assert_eq!(b.quietness(), vec![true; usize::from(read_at == "p/k")], "{style:?}");
    }
}

#[test]
fn o70_an_append_to_it_is_no_load_either() {
    for is_deleted in [false, true] {
        let ((hub, mut a, mut b), script) = (beside_bobs_file(), process());
        a.rename(&process(), "p/k", "p/f").unwrap();
        append(&mut a, &script, "p/f", "+note");
        match is_deleted {
            true => a.unlink_as(&script, "p/f").unwrap(),
            false => a.write(&script, "p/f", "new"),
        }
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts().is_empty(), is_deleted);
        assert!(!is_deleted || b.was_told("deleted"));
    }
}

#[test]
fn o86_a_renamer_that_takes_over_its_users_base_is_as_far_behind() {
    for route in [&["p/f.tmp", "p/f"][..], &["p/g"]] {
        let ((hub, mut a, _b), mover, mut at) = (behind_at("p/f", &shell()), process(), "p/f");
        a.write(&shell(), "p/g", "old");
        for to in route {
            a.rename(&mover, std::mem::replace(&mut at, to), to).unwrap();
        }
        append(&mut a, &shell(), at, "+note");
        append(&mut a, &mover, at, "+more");
        a.write(&mover, at, "ann");
        a.sync();
        assert_eq!((a.peek(at), hub.conflicts().len()), ("bob+note+more".into(), 1), "{route:?}");
    }
}

#[test]
fn o70_a_turn_that_renames_it_into_place_still_tells_whose_version_it_buries() {
    let ((hub, mut a, mut b), job) = (beside_bobs_file(), process());
    b.write(&process(), "p/f", "bob's too");
    sync(&mut b, &mut a);
    append(&mut a, &job, "p/f", "+note");
    let opened = a.open(&job, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
    lock(&mut a, &opened);
    a.rename(&job, "p/k", "p/f").unwrap();
    sync(&mut a, &mut b);
    assert_eq!((b.peek("p/f"), hub.conflicts().len()), ("bob".into(), 0));
    assert!(b.was_told("had not read it"));
}

#[test]
fn o93_a_miss_at_the_old_name_does_not_free_a_renamers_children() {
    let ((hub, mut a, mut b), script) = (pair(), process());
    a.write(&script, "p/f", "ann");
    assert!(a.look(&script, "p/k").is_err());
    a.write(&process(), "p/k", "made meanwhile");
    a.rename(&script, "p/k", "p/f").unwrap();
    sync(&mut a, &mut b);
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    a.read(&process(), "p/f");
    a.write(&child_of(&script, process()), "p/f", "stale");
    a.sync();
    assert_eq!((a.peek("p/f"), hub.conflicts().len()), ("bob".into(), 1));
}

#[test]
fn o94_a_peek_at_a_save_made_here_does_not_excuse_missing_a_colleagues() {
    let ((_hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.read(&editor, "p/f");
    a.write(&process(), "p/f", "v2");
    read_part(&mut a, &editor, "p/f", PEEK);
    a.rename(&process(), "p/f", "p/f.old").unwrap();
    sync(&mut a, &mut b);
    b.write(&process(), "p/f.old", "bob");
    sync(&mut b, &mut a);
    a.unlink_as(&editor, "p/f.old").unwrap();
    sync(&mut a, &mut b);
    assert!(b.was_told("deleted"));
}

#[test]
fn o95_an_append_is_no_load_of_a_version_that_was_deleted_since_the_open() {
    let ((hub, mut a, mut b), logger) = (pair(), process());
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let opened = a.open(&logger, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
    b.unlink("p/f").unwrap();
    sync(&mut b, &mut a);
    a.put(&opened, "bob+note");
    a.close(&logger, &opened);
    sync(&mut a, &mut b);
    crate::unloaded::resolve(&hub, &mut b, false);
    a.sync();
    a.write(&process(), "p/f", "ann");
    a.sync();
    assert_eq!((a.peek("p/f"), hub.conflicts().len()), ("bob+note".into(), 1));
}

#[test]
fn o96_a_user_is_behind_as_soon_as_its_outdated_save_is_queued() {
    let ((hub, mut a, mut b), [early, late]) = (pair(), [process(), process()]);
    let update = OpenFlags { truncate: false, append: false };
    b.write(&process(), "p/f", "v1");
    sync(&mut b, &mut a);
    let first = a.open(&early, "p/f", update).unwrap();
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let second = a.open(&late, "p/f", update).unwrap();
    a.disconnect();
    a.drive.truncated(a.now(), first.handle, None, 0);
    a.put(&first, "outdated");
    a.close(&early, &first);
    a.drive.truncated(a.now(), second.handle, None, 0);
    a.put(&second, "ann");
    a.connect();
    sync(&mut a, &mut b);
    crate::unloaded::resolve(&hub, &mut b, false);
    a.close(&late, &second);
    a.sync();
    assert_eq!((a.peek("p/f"), hub.conflicts().len()), ("bob".into(), 1));
}

#[test]
fn o97_a_claim_that_loses_does_not_make_its_user_forget_the_name() {
    let ((hub, mut a, mut b), locker) = (pair_with_file(), process());
    a.read(&process(), "p/f");
    a.unlink("p/f").unwrap();
    sync(&mut a, &mut b);
    let opened = a.open(&locker, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
    b.write(&process(), "p/f", "bob");
    let seen = Locker::Draft(opened.draft);
    _ = a.call(|drive, now| drive.lock(now, opened.node, seen, LockMode::Exclusive));
    a.close(&locker, &opened);
    sync(&mut a, &mut b);
    a.write(&process(), "p/f", "ann");
    a.sync();
    assert_eq!((a.peek("p/f"), hub.conflicts().len()), ("bob".into(), 1));
}

/// Whether Bob hears of it when Ann renames his file to a backup and back, and then replaces it.
fn is_told_after_a_backup_is_put_back(is_slow: bool, has_loaded: bool) -> bool {
    let ((_hub, mut a, mut b), editor) = (beside_bobs_file(), process());
    if has_loaded {
        a.read(&editor, "p/k");
    }
    a.rename(&editor, "p/k", "p/k~").unwrap();
    if is_slow {
        a.sync();
    }
    a.rename(&editor, "p/k~", "p/k").unwrap();
    a.write(&editor, "p/k", "ann");
    sync(&mut a, &mut b);
    assert_eq!(b.peek("p/k"), "ann");
    b.was_told("replaced")
}

#[test]
fn o102_a_backup_that_is_put_back_at_once_is_no_load() {
    assert!(is_told_after_a_backup_is_put_back(false, false));
    assert!(!is_told_after_a_backup_is_put_back(false, true));
}

#[test]
fn o102_nor_is_one_that_is_put_back_later() {
    assert!(is_told_after_a_backup_is_put_back(true, false));
    assert!(!is_told_after_a_backup_is_put_back(true, true));
}

#[test]
fn o102_nor_one_that_is_given_a_name_much_later() {
    for (to, loads) in [("p/k", false), ("p/free", false), ("p/f", false), ("p/k", true)] {
        let ((hub, mut a, mut b), editor) = (beside_bobs_file(), process());
        a.rename(&process(), "p/k", "p/k~").unwrap();
        a.sync();
        hub.pass(Duration::from_secs(90));
        if loads {
            a.read(&editor, "p/k~");
        }
        a.rename(&process(), "p/k~", to).unwrap();
        a.write(&editor, to, "ann");
        sync(&mut a, &mut b);
        assert_eq!((b.peek(to), b.was_told("replaced")), ("ann".into(), !loads), "{to}");
    }
}

#[test]
fn o102_turns_at_a_file_tell_nobody_of_its_backups() {
    const FILE: &str = "p/s.blend";
    let all = [&["~"][..], &["1"], &["1", "2"], &["1", "2", "3"]];
    for (endings, is_slow) in all.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (hub, mut a, mut b) = pair();
        b.write(&process(), FILE, "first");
        sync(&mut b, &mut a);
        let names = Vec::from_iter([""].iter().chain(endings).map(|it| format!("{FILE}{it}")));
        for (round, turn) in "ababaabbaaabbbaaaab".chars().enumerate() {
            let (own, other) = if turn == 'a' { (&mut a, &mut b) } else { (&mut b, &mut a) };
            let editor = process();
            own.read(&editor, FILE);
            if round % 3 == 0 {
                _ = own.unlink_as(&editor, &names[endings.len()]);
            }
            for pair in names.windows(2).rev() {
                _ = own.rename(&editor, &pair[0], &pair[1]);
                is_slow.then(|| own.sync());
            }
            own.write(&editor, FILE, &round.to_string());
            sync(own, other);
            let case = format!("{endings:?} {is_slow} {round}");
            assert_eq!(hub.conflicts(), [""; 0], "{case}");
            assert_eq!([a.status().notices, b.status().notices], [[], []], "{case}");
        }
    }
}

#[test]
fn o103_an_append_is_still_no_load_once_a_colleague_has_renamed_the_file() {
    let (hub, mut a, mut b) = beside_bobs_file();
    append(&mut a, &shell(), "p/k", "+note");
    b.sync();
    b.rename(&process(), "p/k", "p/moved").unwrap();
    sync(&mut b, &mut a);
    a.write(&shell(), "p/moved", "ann");
    sync(&mut a, &mut b);
    assert!(!hub.conflicts().is_empty() || b.was_told("replaced"), "nobody is told");
}

#[test]
fn o103_nor_if_the_append_follows_the_rename() {
    let (hub, mut a, mut b) = beside_bobs_file();
    a.disconnect();
    append(&mut a, &shell(), "p/k", "+note");
    b.rename(&process(), "p/k", "p/moved").unwrap();
    b.sync();
    a.connect();
    sync(&mut a, &mut b);
    a.write(&shell(), "p/moved", "ann");
    sync(&mut a, &mut b);
    assert!(!hub.conflicts().is_empty() || b.was_told("replaced"), "nobody is told");
}

#[test]
fn o71_a_peek_at_one_file_does_not_make_a_peek_at_another_a_load() {
    let ((hub, mut a, mut b), editor) = (beside_bobs_file(), process());
    read_part(&mut a, &editor, "p/k", PEEK);
    a.unlink("p/f").unwrap();
    sync(&mut a, &mut b);
    a.disconnect();
    a.rename(&editor, "p/k", "p/f").unwrap();
    b.write(&shell(), "p/f", "bob's other");
    b.sync();
    a.connect();
    sync(&mut a, &mut b);
    crate::unloaded::resolve(&hub, &mut b, false);
    a.sync();
    read_part(&mut a, &editor, "p/f", PEEK);
    a.write(&editor, "p/f", "ann");
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f"], "it is no conflict");
}

#[test]
fn o118_a_peek_at_a_save_made_here_does_not_excuse_deleting_a_colleagues_file() {
    let ((hub, mut a, mut b), editor) = (beside_bobs_file(), process());
    a.read(&editor, "p/f");
    a.write(&process(), "p/f", "ann");
    read_part(&mut a, &editor, "p/f", PEEK);
    a.unlink("p/f").unwrap();
    sync(&mut a, &mut b);
    a.disconnect();
    a.rename(&process(), "p/k", "p/f").unwrap();
    a.unlink_as(&editor, "p/f").unwrap();
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!(hub.conflicts(), ["/p/f"]);
}
