//! Deleting or replacing what a colleague has put in a new folder at a known path.

use rushes_drive::Watch;

use crate::guard::{PEEK, append, child_of, lock, read_part};
use crate::support::*;

const DELETED: &str = "deleted";

fn sweep(station: &mut Station) {
    station.unlink("p/r/e").unwrap();
    station.rmdir("p/r").unwrap();
}

/// Ann has had `p/r/e`, and Bob has put another `p/r` there.
fn replaced(is_moved: bool) -> (Hub, Station, Station) {
    replaced_after(is_moved, |_| {})
}

fn replaced_after(is_moved: bool, first: impl FnOnce(&mut Station)) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/r").unwrap();
    a.write(&shell(), "p/r/e", "v1");
    first(&mut a);
    sync(&mut a, &mut b);
    match is_moved {
        true => b.rename(&process(), "p/r", "p/old").unwrap(),
        false => sweep(&mut b),
    }
    b.mkdir("p/r").unwrap();
    b.write(&process(), "p/r/e", "bob");
    sync(&mut b, &mut a);
    (hub, a, b)
}

#[test]
fn o68_the_author_of_a_new_folders_file_hears_that_it_was_deleted_unloaded() {
    for is_moved in [false, true] {
        for read in [None, Some(PEEK), Some(BytesRead::ALL)] {
            let (hub, mut a, mut b) = replaced(is_moved);
            read.inspect(|it| read_part(&mut a, &process(), "p/r/e", *it));
            a.unlink("p/r/e").unwrap();
            sync(&mut a, &mut b);
            assert_eq!(hub.conflicts(), [""; 0]);
            let is_loaded = read.is_some_and(|it| it.is_most());
            assert_eq!(b.was_told(DELETED), !is_loaded, "{is_moved} {read:?}");
        }
    }
}

#[test]
fn o68_an_outdated_folder_does_not_take_the_place_of_a_colleagues_unnoticed() {
    for is_moved in [false, true] {
        for way in ["remade", "swapped in"] {
            let (hub, mut a, mut b) = replaced(is_moved);
            a.mkdir("p/m").unwrap();
            a.write(&process(), "p/m/e", "stale");
            sweep(&mut a);
            if way == "remade" {
                a.mkdir("p/r").unwrap();
                a.write(&process(), "p/r/e", "stale");
            } else {
                a.rename(&process(), "p/m", "p/r").unwrap();
            }
            sync(&mut a, &mut b);
            let is_told = b.was_told(DELETED) || b.was_told("was replaced");
            assert!(is_told || !hub.conflicts().is_empty(), "{is_moved} {way}");
        }
    }
}

/// Returns the conflicts. Each makes `file` again in turn, and its folder too if `sweeps`.
fn take_turns(file: &str, program: &str, sweeps: bool, loads: bool) -> Vec<String> {
    let ((hub, mut a, mut b), folder) = (pair(), file.rsplit_once('/').unwrap().0);
    a.mkdir(folder).unwrap();
    a.write(&Caller { program: program.into(), ..process() }, file, "first");
    sync(&mut a, &mut b);
    for turn in 0..6 {
        let (own, other) = if turn % 2 == 0 { (&mut b, &mut a) } else { (&mut a, &mut b) };
        if loads {
            own.read(&process(), file);
        }
        own.unlink(file).unwrap();
        if sweeps {
            own.rmdir(folder).unwrap();
            own.mkdir(folder).unwrap();
        }
        own.write(&Caller { program: program.into(), ..process() }, file, &turn.to_string());
        sync(own, other);
        if !hub.conflicts().is_empty() {
            break;
        }
        assert_eq!(other.peek(file), turn.to_string());
    }
    hub.conflicts()
}

#[test]
fn o68_turns_at_making_a_folder_again_are_judged_as_turns_at_its_file() {
    for sweeps in [false, true] {
        assert_eq!(take_turns("p/r/e", "cp", sweeps, false), ["/p/r/e"], "{sweeps}");
        assert_eq!(take_turns("p/r/e", "cp", sweeps, true), [""; 0], "{sweeps}");
        assert_eq!(take_turns("p/r/1.exr", "blender", sweeps, false), [""; 0], "{sweeps}");
    }
}

#[test]
fn o68_anyone_may_break_a_lock_that_is_a_folder() {
    assert_eq!(take_turns("p/job.lock/pid", "bash", true, false), [""; 0]);
}

#[test]
fn o68_a_new_folder_is_listed_before_it_is_moved_aside() {
    let (hub, mut a, mut b) = pair();
    for (station, top, text) in [(&mut a, "p/r", "v1"), (&mut b, "p/n", "bob")] {
        [top, &format!("{top}/s")].iter().for_each(|it| _ = station.mkdir(it).unwrap());
        station.write(&process(), &format!("{top}/s/e"), text);
    }
    sync(&mut a, &mut b);
    b.rename(&process(), "p/r", "p/old").unwrap();
    b.rename(&process(), "p/n", "p/r").unwrap();
    sync(&mut b, &mut a);
    a.disconnect();
    assert_eq!(a.rename(&process(), "p/r", "p/aside"), Err(Errno::Offline));
    a.connect();
    a.rename(&process(), "p/r", "p/aside").unwrap();
    ["p/r", "p/r/s"].iter().for_each(|it| _ = a.mkdir(it).unwrap());
    a.write(&process(), "p/r/s/e", "stale");
    a.unlink("p/aside/s/e").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(hub.conflicts(), ["/p/r/s/e"]);
    assert!(b.was_told(DELETED));
}

#[test]
fn o68_a_save_on_another_programs_load_of_a_new_folders_file_is_announced() {
    for is_own_load in [false, true] {
        let copy_out = |a: &mut Station| _ = a.read(&process(), "p/r/e");
        let ((hub, mut a, mut b), saver) = (replaced_after(true, copy_out), process());
        a.read(&if is_own_load { saver.clone() } else { process() }, "p/r/e");
        a.write(&saver, "p/r/e", "ann");
        sync(&mut a, &mut b);
        assert_eq!((hub.conflicts(), b.was_told("was replaced")), (Vec::new(), !is_own_load));
    }
}

#[test]
fn o68_a_new_folders_file_is_not_deleted_silently_after_a_rename() {
    let (hub, mut a, mut b) = replaced(false);
    a.mkdir("p/m").unwrap();
    a.write(&process(), "p/m/e", "stale");
    a.rename(&process(), "p/r", "p/aside").unwrap();
    a.rename(&process(), "p/m", "p/r").unwrap();
    a.unlink("p/aside/e").unwrap();
    sync(&mut a, &mut b);
    assert!(
        !b.status().notices.is_empty() || !hub.conflicts().is_empty(),
        "it is deleted silently"
    );
}

#[test]
fn o68_an_outdated_folder_is_not_swapped_in_silently() {
    let (hub, mut a, mut b) = replaced(false);
    a.mkdir("p/m").unwrap();
    a.write(&process(), "p/m/e", "stale");
    a.rename(&process(), "p/r", "p/aside").unwrap();
    a.rename(&process(), "p/m", "p/r").unwrap();
    sync(&mut a, &mut b);
    let is_noticed = !hub.conflicts().is_empty() || !b.status().notices.is_empty();
    assert!(is_noticed, "it is replaced silently");
}

/// `flock p/r/e cp new p/r/e`, or with `install`, which unlinks first.
fn copy_under_lock(a: &mut Station, flock: &Caller, unlinks: bool) {
    let held = match a.stat("p/r/e") {
        Ok(_) => a.open(flock, "p/r/e", OpenFlags::default()).unwrap(),
        Err(_) => a.open_empty(flock, "p/r/e").unwrap(),
    };
    lock(a, &held);
    let copier = child_of(flock, process());
    if unlinks {
        a.unlink_as(&copier, "p/r/e").unwrap();
    }
    a.write(&copier, "p/r/e", "ann");
    a.close(flock, &held);
    a.drive.unlock(a.now(), held.node);
    a.sync();
}

fn watch(a: &mut Station, caller: &Caller) -> Watch {
    let stat = a.stat("p/r/e").unwrap();
    let reading = a.drive.judge().reading(stat.node, stat.saved.unwrap().version).unwrap();
    a.drive.judge().watch(a.now(), caller, &reading)
}

#[test]
fn o75_a_peek_at_a_new_folders_small_file_is_measured() {
    let (_hub, mut a, _b) = replaced(true);
    assert_eq!(watch(&mut a, &process()), Watch::Exact, "read-ahead passes for a load");
}

#[test]
fn o76_a_stale_save_after_a_peek_conflicts_in_a_new_folder() {
    let (hub, mut a, _b) = replaced(true);
    read_part(&mut a, &process(), "p/r/e", PEEK);
    a.write(&process(), "p/r/e", "ann");
    a.sync();
    assert!(!hub.conflicts().is_empty(), "the stale save wins");
}

#[test]
fn o76_an_outdated_editors_child_takes_no_turn_in_a_new_folder() {
    let editor = process();
    let (hub, mut a, _b) = replaced_after(true, |a| _ = a.read(&editor, "p/r/e"));
    let flock = child_of(&editor, process());
    // The mount takes an open for a read, unless it measures those.
    if watch(&mut a, &flock) != Watch::Exact {
        read_part(&mut a, &flock, "p/r/e", BytesRead { bytes: 0, ..PEEK });
    }
    copy_under_lock(&mut a, &flock, false);
    assert!(!hub.conflicts().is_empty(), "the stale save wins");
}

#[test]
fn o76_an_outdated_editor_that_has_appended_takes_no_turn_in_a_new_folder() {
    let editor = process();
    let (hub, mut a, _b) = replaced_after(true, |a| _ = a.read(&editor, "p/r/e"));
    append(&mut a, &editor, "p/r/e", "x");
    let opened = a.open_empty(&editor, "p/r/e").unwrap();
    lock(&mut a, &opened);
    a.put(&opened, "ann");
    a.close(&editor, &opened);
    a.sync();
    assert!(!hub.conflicts().is_empty(), "the stale save wins");
}

#[test]
fn o76_a_locked_refill_of_a_new_folders_unread_file_conflicts() {
    let (hub, mut a, _b) = replaced(true);
    a.unlink("p/r/e").unwrap();
    a.sync();
    copy_under_lock(&mut a, &process(), true);
    assert!(!hub.conflicts().is_empty(), "the stale save wins");
}

#[test]
fn o77_an_editor_that_has_loaded_a_new_folders_file_may_refill_it_under_a_lock() {
    let editor = process();
    let (hub, mut a, _b) = replaced_after(true, |a| _ = a.read(&editor, "p/r/e"));
    a.read(&editor, "p/r/e");
    a.rename(&editor, "p/r/e", "p/r/e.bak").unwrap();
    a.sync();
    copy_under_lock(&mut a, &child_of(&editor, process()), false);
    assert!(hub.conflicts().is_empty(), "a needless conflict");
}

/// Ann's `editor` has read `p/r/e`, and `by` has moved that folder to `p/old` and made another.
fn rotated(editor: &Caller, by: &Caller) -> (Hub, Station) {
    let (hub, mut a, _b) = pair();
    a.mkdir("p/r").unwrap();
    a.write(&shell(), "p/r/e", "v1");
    a.read(editor, "p/r/e");
    a.rename(by, "p/r", "p/old").unwrap();
    a.mkdir("p/r").unwrap();
    a.write(by, "p/r/e", "v2");
    a.sync();
    (hub, a)
}

#[test]
fn o88_reading_a_moved_folder_is_no_base_at_its_old_path() {
    for style in Style::ALL {
        let (editor, copier) = (process(), process());
        let (hub, mut a) = rotated(&editor, &shell());
        a.read(&copier, "p/old/e");
        a.save(&copier, "p/r/e", "back", style).unwrap();
        a.sync();
        assert_eq!((hub.conflicts(), a.peek("p/r/e")), (Vec::new(), "back".into()), "{style:?}");
        a.save(&editor, "p/r/e", "stale", style).unwrap();
        a.sync();
        assert_eq!(hub.conflicts(), ["/p/r/e"], "{style:?}");
    }
}

#[test]
fn o89_a_peek_does_not_let_one_user_replace_anothers_file_in_a_new_folder() {
    for saver in [process(), shell()] {
        let (hub, mut a) = rotated(&saver, &Caller { uid: 1001, ..process() });
        read_part(&mut a, &saver, "p/r/e", PEEK);
        a.write(&saver, "p/r/e", "stale");
        a.sync();
        assert_eq!((hub.conflicts(), a.peek("p/r/e")), (vec!["/p/r/e".into()], "v2".into()));
    }
}

#[test]
fn o89_one_users_outdated_folder_does_not_replace_anothers_save() {
    let ((hub, mut a, _b), ann) = (pair(), process());
    ["p/r", "p/new"].iter().for_each(|it| _ = a.mkdir(it).unwrap());
    a.write(&ann, "p/r/e", "v1");
    let bob = Caller { uid: 1001, ..process() };
    a.read(&bob, "p/r/e");
    a.write(&bob, "p/r/e", "bob");
    a.write(&ann, "p/new/e", "stale");
    a.rename(&ann, "p/r", "p/old").unwrap();
    a.rename(&ann, "p/new", "p/r").unwrap();
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/r/e")), (vec!["/p/r/e".into()], "bob".into()));
}

/// `mv p/current p/ASIDE; mv p/FROM p/current`
fn promote(a: &mut Station, aside: &str, from: &str) {
    a.rename(&process(), "p/current", &format!("p/{aside}")).unwrap();
    a.rename(&process(), &format!("p/{from}"), "p/current").unwrap();
    a.sync();
}

fn deliver(station: &mut Station, folder: &str, text: &str) {
    station.mkdir(folder).unwrap();
    station.write(&process(), &format!("{folder}/f"), text);
    station.sync();
}

#[test]
fn o99_a_colleagues_deliveries_can_be_promoted_and_rolled_back_unread() {
    for (is_listed, rolls_back) in [(false, false), (true, false), (false, true), (true, true)] {
        let ((hub, mut a, mut b), editor) = (pair(), process());
        deliver(&mut a, "p/current", "ann");
        a.read(&editor, "p/current/f");
        for round in ["v1", "v2", "v3"] {
            b.sync();
            deliver(&mut b, "p/incoming", round);
            a.sync();
            is_listed.then(|| a.names("p/incoming"));
            promote(&mut a, round, "incoming");
            assert_eq!((hub.conflicts(), a.peek("p/current/f")), (Vec::new(), round.into()));
        }
        if rolls_back {
            promote(&mut a, "incoming", "v1");
            assert_eq!((hub.conflicts(), a.peek("p/current/f")), (Vec::new(), "ann".into()));
        } else {
            read_part(&mut a, &editor, "p/current/f", PEEK);
            a.write(&editor, "p/current/f", "stale");
            a.sync();
            assert_eq!(hub.conflicts(), ["/p/current/f"]);
        }
    }
}

#[test]
fn o99_what_a_folder_inherits_is_no_base_at_the_path_that_it_came_from() {
    let ((hub, mut a, _b), editor) = (pair(), process());
    deliver(&mut a, "p/current", "one");
    deliver(&mut a, "p/incoming", "two");
    a.read(&editor, "p/current/f");
    promote(&mut a, "v1", "incoming");
    a.mkdir("p/incoming").unwrap();
    a.write(&editor, "p/incoming/f", "new");
    a.sync();
    assert_eq!(hub.conflicts(), [""; 0]);
}

#[test]
fn o99_promoting_a_colleagues_folder_is_no_load_of_its_files() {
    for saves in [false, true] {
        let ((hub, mut a, mut b), editor) = (pair(), process());
        deliver(&mut a, "p/current", "ann");
        a.read(&editor, "p/current/f");
        deliver(&mut b, "p/incoming", "bob");
        a.sync();
        a.rename(&editor, "p/current", "p/v1").unwrap();
        a.rename(&editor, "p/incoming", "p/current").unwrap();
        match saves {
            true => a.write(&editor, "p/current/f", "stale"),
            false => a.unlink("p/current/f").unwrap(),
        }
        sync(&mut a, &mut b);
        assert_eq!((hub.conflicts().len(), b.was_told(DELETED)), (usize::from(saves), !saves));
    }
}

#[test]
fn o108_a_tool_that_has_read_a_file_may_roll_back_its_users_promotion() {
    let ((hub, mut a, _b), tool) = (pair(), process());
    deliver(&mut a, "p/current", "old");
    deliver(&mut a, "p/incoming", "new");
    a.read(&tool, "p/current/f");
    promote(&mut a, "v1", "incoming");
    a.rename(&child_of(&tool, process()), "p/current", "p/incoming").unwrap();
    a.rename(&child_of(&tool, process()), "p/v1", "p/current").unwrap();
    a.sync();
    assert!(hub.conflicts().is_empty(), "a needless conflict");
    assert_eq!(a.peek("p/current/f"), "old");
}

#[test]
fn o108_a_roll_back_still_conflicts_with_anyone_elses_save_in_the_promoted_folder() {
    for way in ["seen", "unseen", "another user", "another user and an append"] {
        let ((hub, mut a, mut b), tool) = (pair(), process());
        deliver(&mut a, "p/current", "old");
        deliver(&mut a, "p/incoming", "new");
        a.read(&tool, "p/current/f");
        promote(&mut a, "v1", "incoming");
        if way == "unseen" {
            a.disconnect();
        }
        let is_here = way.starts_with("another user");
        let (station, uid) = if is_here { (&mut a, 1001) } else { (&mut b, 1000) };
        let bob = Caller { uid, ..process() };
        station.sync();
        station.read(&bob, "p/current/f");
        station.write(&bob, "p/current/f", "bob");
        station.sync();
        a.sync();
        if way.ends_with("append") {
            append(&mut a, &shell(), "p/current/f", "+note");
        }
        a.rename(&tool, "p/current", "p/incoming").unwrap();
        a.rename(&tool, "p/v1", "p/current").unwrap();
        a.connect();
        a.sync();
        assert_eq!(hub.conflicts(), ["/p/current/f"], "{way}");
    }
}

#[test]
fn o108_so_it_does_with_their_file_that_was_renamed_into_it() {
    for case in 0..8 {
        let [is_here, is_staged, is_read] = [1, 2, 4].map(|bit| case & bit != 0);
        let ((hub, mut a, mut b), tool) = (pair(), process());
        deliver(&mut a, "p/current", "old");
        deliver(&mut a, "p/incoming", "new");
        a.read(&tool, "p/current/f");
        let (station, uid) = if is_here { (&mut a, 1001) } else { (&mut b, 1000) };
        station.write(&Caller { uid, ..process() }, "p/t", "bob");
        sync(&mut b, &mut a);
        is_staged.then(|| a.rename(&process(), "p/t", "p/incoming/f").unwrap());
        promote(&mut a, "v1", "incoming");
        (!is_staged).then(|| a.rename(&process(), "p/t", "p/current/f").unwrap());
        is_read.then(|| a.read(&process(), "p/current/f"));
        a.sync();
        a.rename(&tool, "p/current", "p/incoming").unwrap();
        a.rename(&tool, "p/v1", "p/current").unwrap();
        a.sync();
        assert_eq!(hub.conflicts(), ["/p/current/f"], "{case}");
    }
}

#[test]
fn o109_a_base_outlasts_exchanges_of_its_folder_through_a_third_name() {
    let ((hub, mut a, mut b), editor) = (pair(), process());
    let exchange = |station: &mut Station, by: &Caller| {
        for (from, to) in [("p/d", "p/x"), ("p/e", "p/d"), ("p/x", "p/e")] {
            station.rename(by, from, to).unwrap();
        }
    };
    deliver(&mut a, "p/d", "ann");
    a.read(&editor, "p/d/f");
    deliver(&mut b, "p/e", "bob");
    a.sync();
    a.names("p/e");
    exchange(&mut b, &process());
    sync(&mut b, &mut a);
    exchange(&mut a, &child_of(&editor, process()));
    _ = a.save(&editor, "p/d/f", "stale", Style::Truncate);
    a.sync();
    assert!(!hub.conflicts().is_empty(), "the stale save wins");
}

#[test]
fn o109_a_stale_save_conflicts_though_both_folders_were_staged_under_one_name() {
    for staged in ["p/other", "p/incoming"] {
        let ((hub, mut a, mut b), editor) = (pair(), process());
        deliver(&mut a, "p/incoming", "ann");
        a.rename(&process(), "p/incoming", "p/current").unwrap();
        a.read(&editor, "p/current/f");
        sync(&mut a, &mut b);
        b.read(&process(), "p/current/f");
        deliver(&mut b, staged, "bob");
        a.sync();
        a.names(staged);
        promote(&mut b, "v1", &staged[2..]);
        a.sync();
        a.unlink_as(&child_of(&editor, process()), "p/current/f").unwrap();
        a.rmdir("p/current").unwrap();
        a.mkdir("p/current").unwrap();
        a.write(&editor, "p/current/f", "stale");
        a.sync();
        assert!(!hub.conflicts().is_empty(), "the stale save wins after {staged}");
    }
}

#[test]
fn o110_an_append_does_not_let_an_outdated_folder_replace_another_users_save() {
    for (appends, after) in [(false, "no append"), (true, "an append")] {
        let ((hub, mut a, _b), tool) = (pair(), process());
        deliver(&mut a, "p/current", "v1");
        a.read(&tool, "p/current/f");
        let bob = Caller { uid: 1001, ..process() };
        a.read(&bob, "p/current/f");
        a.write(&bob, "p/current/f", "bob");
        a.sync();
        if appends {
            append(&mut a, &shell(), "p/current/f", "+note");
            a.sync();
        }
        a.mkdir("p/m").unwrap();
        a.write(&tool, "p/m/f", "stale");
        a.unlink_as(&child_of(&tool, process()), "p/current/f").unwrap();
        a.rmdir("p/current").unwrap();
        a.rename(&child_of(&tool, process()), "p/m", "p/current").unwrap();
        a.sync();
        assert_eq!(hub.conflicts(), ["/p/current/f"], "after {after}");
        assert!(a.was_told("was deleted by someone"), "after {after}");
    }
}

#[test]
fn o117_a_folder_that_was_loaded_may_be_renamed_away_and_back() {
    for (staged, is_stale) in [("incoming", false), ("other", false), ("incoming", true)] {
        let ((hub, mut a, mut b), editor) = (pair(), process());
        let turn = |station: &mut Station, uid, staged: &str, aside: &str| {
            let (by, staged) = (Caller { uid, ..shell() }, format!("p/{staged}"));
            station.sync();
            station.read(&by, "p/current/f");
            station.mkdir(&staged).unwrap();
            station.write(&by, &format!("{staged}/f"), aside);
            station.rename(&by, "p/current", aside).unwrap();
            station.rename(&by, &staged, "p/current").unwrap();
            station.sync();
        };
        deliver(&mut a, "p/current", "first");
        turn(&mut a, 1000, "incoming", "p/v1");
        a.read(&editor, "p/current/f");
        turn(&mut a, 1001, staged, "p/v2");
        turn(&mut b, 1000, "bobs", "p/v3");
        a.sync();
        a.read(&process(), "p/current/f");
        let mover = if is_stale { editor.clone() } else { process() };
        a.rename(&mover, "p/current", "p/x").unwrap();
        if is_stale {
            a.unlink_as(&child_of(&editor, process()), "p/x/f").unwrap();
            a.sync();
            a.write(&editor, "p/x/f", "stale");
        }
        a.rename(&mover, "p/x", "p/current").unwrap();
        a.sync();
        assert_eq!(hub.conflicts().len(), usize::from(is_stale), "{staged}");
    }
}

/// Ann appends to Bob's staged file unread, and a tool that had the old one promotes it.
fn is_noticed_after_an_append_and_a_promotion(then: impl FnOnce(&mut Station, &Caller)) -> bool {
    let ((hub, mut a, mut b), tool) = (pair(), process());
    deliver(&mut a, "p/current", "old");
    a.read(&tool, "p/current/f");
    deliver(&mut b, "p/incoming", "bob");
    a.sync();
    append(&mut a, &shell(), "p/incoming/f", "+note");
    a.sync();
    a.rename(&tool, "p/current", "p/v1").unwrap();
    a.rename(&tool, "p/incoming", "p/current").unwrap();
    a.sync();
    then(&mut a, &tool);
    sync(&mut a, &mut b);
    !hub.conflicts().is_empty() || !b.status().notices.is_empty()
}

#[test]
fn o122_deleting_a_promoted_file_that_was_only_appended_to_is_announced() {
    assert!(is_noticed_after_an_append_and_a_promotion(|a, tool| {
        a.unlink_as(tool, "p/current/f").unwrap()
    }));
}

#[test]
fn o122_so_is_replacing_it() {
    let save = |a: &mut Station, tool: &Caller| a.write(tool, "p/current/f", "stale");
    assert!(is_noticed_after_an_append_and_a_promotion(save), "nobody is told");
}

#[test]
#[should_panic(expected = "a visited folder cannot be renamed")]
fn known_bug_o123_a_new_folder_that_has_been_opened_can_be_renamed_offline() {
    for has_opened_all in [true, false] {
        let (_hub, mut a, mut b) = pair();
        for (station, top) in [(&mut a, "p/r"), (&mut b, "p/n")] {
            [top, &format!("{top}/s")].iter().for_each(|it| _ = station.mkdir(it).unwrap());
            station.write(&process(), &format!("{top}/s/e"), top);
        }
        sync(&mut a, &mut b);
        b.rename(&process(), "p/r", "p/old").unwrap();
        b.rename(&process(), "p/n", "p/r").unwrap();
        sync(&mut b, &mut a);
        assert_eq!(a.names("p/r"), ["s"]);
        has_opened_all.then(|| a.names("p/r/s"));
        a.disconnect();
        let renamed = a.rename(&process(), "p/r", "p/aside");
        let is_refused = !has_opened_all && renamed == Err(Errno::Offline);
        assert!(!is_refused, "a visited folder cannot be renamed");
        renamed.unwrap();
    }
}
