//! What programs rely on when they outlive their mount's process.

use std::time::Duration;

use crate::support::*;

const EXCLUSIVE: LockMode = LockMode::Exclusive;

fn lock(station: &mut Station, file: &str) -> Result<NodeId, Errno> {
    let stat = station.stat(file)?;
    let seen = Locker::Version(stat.saved.unwrap().version);
    station.call(|drive, now| drive.lock(now, stat.node, seen, EXCLUSIVE)).map(|()| stat.node)
}

fn unlock(station: &mut Station, node: NodeId) {
    station.drive.unlock(station.now(), node);
    station.run();
}

/// For twice as long as a lease.
fn idle(hub: &Hub, stations: [&mut Station; 2]) {
    let [a, b] = stations;
    for _ in 0..20 {
        a.run();
        b.run();
        hub.pass(Duration::from_secs(2));
    }
}

#[test]
fn y22_a_lease_is_renewed_while_its_file_uploads_and_ends_at_its_unlock() {
    for (restarts, leases_are_known) in [(1, true), (2, true), (1, false)] {
        let (hub, mut a, mut b) = pair_with_file();
        let node = lock(&mut a, "p/f").unwrap();
        a.stall_uploads_from = 0;
        a.write(&process(), "p/f", "v2");
        for _ in 0..restarts {
            match leases_are_known {
                true => a.hand_over(&[(node, EXCLUSIVE)]),
                false => a.restart(),
            }
            a.inherit_locks(&[(node, EXCLUSIVE)], leases_are_known);
        }
        idle(&hub, [&mut a, &mut b]);
        assert_eq!(lock(&mut b, "p/f"), Err(Errno::Locked));

        a.stall_uploads_from = u64::MAX;
        idle(&hub, [&mut a, &mut b]);
        unlock(&mut a, node);
        b.run();
        assert!(lock(&mut b, "p/f").is_ok());
        assert!(a.status().notices.is_empty());
    }
}

#[test]
fn y22_a_release_still_waits_for_the_saves_under_its_lock() {
    let (hub, mut a, mut b) = pair_with_file();
    let node = lock(&mut a, "p/f").unwrap();
    a.stall_uploads_from = 0;
    a.write(&process(), "p/beside", "new");
    unlock(&mut a, node);
    a.hand_over(&[]);
    idle(&hub, [&mut a, &mut b]);
    assert_eq!(lock(&mut b, "p/f"), Err(Errno::Locked));

    a.stall_uploads_from = u64::MAX;
    a.run();
    assert!(lock(&mut b, "p/f").is_ok());
    assert_eq!(b.peek("p/beside"), "new");
}

#[test]
fn y22_a_lock_that_a_colleague_has_had_in_the_gap_is_refused_and_told_of() {
    for is_taken in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let node = lock(&mut a, "p/f").unwrap();
        hub.pass(Duration::from_secs(30));
        if is_taken {
            let theirs = lock(&mut b, "p/f").unwrap();
            unlock(&mut b, theirs);
        }
        a.hand_over(&[(node, EXCLUSIVE)]);
        let answer = a.call(|drive, now| drive.confirm_inherited_lock(now, node));
        assert_eq!((answer.is_err(), a.was_told("no longer locked")), (is_taken, is_taken));
    }
}

#[test]
fn y22_a_lock_that_was_taken_offline_is_still_owed() {
    let (_hub, mut a, mut b) = pair_with_file();
    a.disconnect();
    let node = lock(&mut a, "p/f").unwrap();
    a.hand_over(&[(node, EXCLUSIVE)]);
    a.connect();
    a.sync();
    assert_eq!(lock(&mut b, "p/f"), Err(Errno::Locked));
}

#[test]
fn y23_a_lock_stays_on_a_file_that_has_left_the_view() {
    let (hub, mut a, mut b) = pair_with_file();
    b.mkdir("p/archive").unwrap();
    a.save(&process(), "p/f", "v2", Style::Rsync).unwrap();
    sync(&mut a, &mut b);
    let node = lock(&mut a, "p/f").unwrap();
    b.rename(&process(), "p/f", "p/archive/f").unwrap();
    sync(&mut b, &mut a);
    b.write(&process(), "p/f", "another");
    sync(&mut b, &mut a);
    a.hand_over(&[(node, EXCLUSIVE)]);
    idle(&hub, [&mut a, &mut b]);
    assert_eq!(lock(&mut b, "p/archive/f"), Err(Errno::Locked));
    assert!(lock(&mut b, "p/f").is_ok());
    assert_eq!(a.stat("p/archive/f").unwrap().node, node);
}

#[test]
fn y23_each_node_shows_the_same_file_after_a_save_in_any_style() {
    for style in Style::ALL {
        let (_hub, mut a, _b) = pair_with_file();
        let (editor, first) = (process(), a.stat("p/f").unwrap().node);
        a.read(&editor, "p/f");
        a.save(&editor, "p/f", "v2", style).unwrap();
        a.sync();
        let look = |a: &mut Station| {
            let nodes = Vec::from_iter(a.names("p").iter().map(|it| a.stat(&format!("p/{it}"))));
            let first = a.call(|drive, now| drive.stat(now, first)).map(|it| it.name);
            (Vec::from_iter(nodes.into_iter().map(|it| it.unwrap().node)), first)
        };
        let before = look(&mut a);
        a.hand_over(&[]);
        assert_eq!(look(&mut a), before, "{style:?}");
    }
}

#[test]
fn y23_a_folder_that_has_merged_is_still_known_by_its_node() {
    let (_hub, mut a, mut b) = pair();
    let own = a.mkdir("p/out").unwrap().node;
    b.mkdir("p/out").unwrap();
    b.write(&process(), "p/out/frame", "x");
    sync(&mut b, &mut a);
    for _ in 0..2 {
        a.hand_over(&[]);
        assert_eq!(a.stat("p/out").unwrap().node, own);
        assert!(a.call(|drive, now| drive.lookup(now, own, &Name::new("frame").unwrap())).is_ok());
    }
}

/// What both desks see of `p/f` after two saves in these styles, with or without the hub, and a
/// colleague's save that came first.
fn outcome(styles: [Style; 2], [is_offline, is_outdated]: [bool; 2], hands_over: bool) -> String {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    if is_offline {
        a.disconnect();
    }
    if is_outdated {
        let colleague = process();
        b.read(&colleague, "p/f");
        b.write(&colleague, "p/f", "theirs");
        sync(&mut b, &mut a);
    }
    a.restarts_always = hands_over;
    let answers = [0, 1].map(|nth| a.save(&editor, "p/f", &format!("save {nth}"), styles[nth]));
    a.connect();
    sync(&mut a, &mut b);
    sync(&mut a, &mut b);
    let seen = [a.peek("p/f"), b.peek("p/f")];
    format!("{answers:?} {seen:?} {:?} {:?}", hub.history("p/f"), b.sides("p"))
}

#[test]
fn saves_in_every_style_come_to_the_same_with_a_new_process_between_every_two_steps() {
    let mut differences = Vec::new();
    for styles in Style::ALL.into_iter().flat_map(|first| Style::ALL.map(|it| [first, it])) {
        for case in [[false, false], [false, true], [true, false], [true, true]] {
            let [plain, handed_over] = [false, true].map(|it| outcome(styles, case, it));
            if plain != handed_over {
                differences.push(format!("{styles:?} {case:?}: {plain}, but {handed_over}"));
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn y27_a_rename_whose_program_goes_on_is_not_taken_back() {
    let (_hub, mut a, _b) = pair_with_file();
    let (logger, folder, name) = (process(), a.stat("p").unwrap().node, Name::new("f").unwrap());
    a.read(&logger, "p/f");
    a.rename(&logger, "p/f", "p/f.1").unwrap();
    let step = a.drive.follow_saver(a.now(), &logger, folder, &name).unwrap();
    a.hand_over(&[]);
    assert_eq!(a.names("p"), ["f.1"]);
    assert_eq!(a.drive.followed_savers(), [(step, logger.process)]);
}

#[test]
fn y27_a_folder_that_was_deleted_across_restarts_comes_back_as_it_was() {
    for restarts in 0..3 {
        let ((hub, mut a, _b), rm) = (pair(), process());
        a.mkdir("p/shot").unwrap();
        ["old", "0", "1", "2"]
            .iter()
            .for_each(|it| a.write(&process(), &format!("p/shot/{it}"), it));
        a.sync();
        a.unlink("p/shot/old").unwrap();
        a.sync();
        a.hand_over(&[]);
        for nth in 0..3 {
            a.sync();
            a.unlink_as(&rm, &format!("p/shot/{nth}")).unwrap();
            (nth < restarts).then(|| a.hand_over(&[]));
        }
        let (folder, name) = (a.stat("p").unwrap().node, Name::new("shot").unwrap());
        a.call(|drive, now| drive.remove_folder(now, &rm, folder, &name)).unwrap();
        a.sync();
        let trash = hub.everything().into_values().flatten().map(|it| it.0);
        let (mut shot, inside): (Vec<_>, _) =
            trash.filter(|it| it.deleted.is_some()).partition(|it| it.entry.is_folder());
        let back = rushes_ledger::deleted_with(shot.remove(0), inside);
        let mut names = Vec::from_iter(back.iter().map(|it| it.entry.name.to_string()));
        names.sort();
        assert_eq!(names, ["0", "1", "2", "shot"], "{restarts}");
    }
}

fn watch(station: &mut Station, folder: &str) {
    let node = station.stat(folder).unwrap().node;
    station.drive.set_watched(station.now(), &[(node, i64::MAX)].into());
}

#[test]
fn k12_what_watchers_have_yet_to_hear_is_handed_over() {
    let (_hub, mut a, mut b) = pair_with_file();
    a.names("");
    watch(&mut a, "p");
    b.write(&process(), "p/heard", "1");
    sync(&mut b, &mut a);
    a.drive.note_told(a.drive.mark_of_changes());
    b.write(&process(), "p/new", "2");
    b.unlink("p/f").unwrap();
    b.mkdir("unwatched").unwrap();
    sync(&mut b, &mut a);
    for _ in 0..2 {
        a.hand_over(&[]);
        let untold = a.drive.untold_changes().into_iter();
        let untold = Vec::from_iter(untold.map(|it| format!("{:?} {}", it.what, it.at.1)));
        assert_eq!(untold, ["Created new", "Deleted f"]);
    }
}

#[test]
fn z22_a_watcher_hears_of_the_files_that_a_merge_reveals() {
    let (_hub, mut a, mut b) = pair();
    a.mkdir("p/inbox").unwrap();
    a.write(&process(), "p/inbox/old", "old");
    sync(&mut a, &mut b);
    a.disconnect();
    a.unlink("p/inbox/old").unwrap();
    a.rmdir("p/inbox").unwrap();
    let inbox = a.mkdir("p/inbox").unwrap().node;
    a.write(&process(), "p/inbox/own", "own");
    watch(&mut a, "p/inbox");
    b.write(&process(), "p/inbox/clip", "new");
    b.sync();
    a.connect();
    sync(&mut a, &mut b);
    let heard = a.invalidations.iter().filter_map(|it| match it {
        Invalidation::Changed(it) if it.at.0 == inbox => Some(format!("{:?} {}", it.what, it.at.1)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(heard), ["Created clip"]);
}
