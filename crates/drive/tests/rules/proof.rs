//! Silence needs proof: owners are told unless the operation shows that their version was loaded.

use std::time::Duration;

use crate::guard::{PEEK, append, behind_at, child_of, read_part};
use crate::support::*;

const HALF: BytesRead = BytesRead { bytes: 2048, ..PEEK };

fn told(station: &Station) -> Vec<String> {
    station.status().notices.iter().map(|it| it.path.to_string()).collect()
}

/// Ann has saved `p/f` and not read it since, and Bob has saved it after her.
fn bobs_turn_is_over() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    b.read(&process(), "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    (hub, a, b)
}

#[test]
fn deleting_a_file_that_was_never_known_is_told_unless_it_was_read() {
    for is_read in [false, true] {
        let (_hub, mut a, mut b) = pair_with_file();
        is_read.then(|| b.read(&process(), "p/f"));
        b.unlink("p/f").unwrap();
        sync(&mut b, &mut a);
        assert_eq!(a.was_told("was deleted"), !is_read);
    }
}

#[test]
fn work_keeps_its_owner_through_appends_and_renames_on_any_machine() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    let mut c = third(&hub);
    a.read(&editor, "p/f");
    b.write(&process(), "p/g", "bob");
    sync(&mut b, &mut c);
    append(&mut c, &process(), "p/g", "+note");
    sync(&mut c, &mut a);
    a.rename(&editor, "p/g", "p/f").unwrap();
    sync(&mut a, &mut b);
    assert!(told(&b).is_empty());

    a.write(&editor, "p/f", "ann");
    sync(&mut a, &mut b);
    c.sync();
    assert!(hub.conflicts().is_empty());
    assert_eq!([told(&b), told(&c)], [["/p/f"]; 2]);
}

#[test]
fn a_load_outlasts_a_restart_and_a_rename() {
    let (_hub, mut a, mut b) = pair_with_file();
    b.read(&process(), "p/f");
    b.sync();
    a.rename(&process(), "p/f", "p/g").unwrap();
    a.sync();
    b.restart();
    b.write(&shell(), "p/g", "bob");
    sync(&mut b, &mut a);
    assert_eq!((a.peek("p/g"), a.quietness()), ("bob".into(), vec![true]));
}

#[test]
fn c26_another_programs_load_makes_the_notice_quiet_if_it_is_whole_and_nothing_older_was_read() {
    for (read, has_older, is_warned) in
        [(BytesRead::ALL, false, false), (BytesRead::ALL, true, true), (HALF, false, true)]
    {
        for style in Style::ALL.into_iter().filter(|it| *it != Style::InPlace) {
            let (hub, mut a, mut b) = pair_with_file();
            has_older.then(|| a.read(&process(), "p/f"));
            append(&mut b, &process(), "p/f", "+bob");
            sync(&mut b, &mut a);
            read_part(&mut a, &process(), "p/f", read);
            a.save(&shell(), "p/f", "ann", style).unwrap();
            sync(&mut a, &mut b);
            assert!(hub.conflicts().is_empty());
            assert_eq!(b.quietness(), [!is_warned], "{style:?} {read:?} {has_older}");
        }
    }
}

#[test]
fn c26_a_deletion_needs_less_proof_than_the_refill_that_follows_it() {
    let (_hub, mut a, mut b) = behind_at("p/f", &process());
    a.read(&process(), "p/f");
    a.unlink("p/f").unwrap();
    sync(&mut a, &mut b);
    assert!(told(&b).is_empty());
    a.write(&shell(), "p/f", "perhaps stale");
    sync(&mut a, &mut b);
    assert_eq!(told(&b), ["/p/f"]);
}

#[test]
fn c26_a_rename_goes_by_the_peek_of_the_tool_that_wrote_its_source_and_by_no_other() {
    for is_writers_peek in [true, false] {
        let ((hub, mut a, mut b), tool) = (bobs_turn_is_over(), process());
        read_part(&mut a, &if is_writers_peek { tool.clone() } else { process() }, "p/f", PEEK);
        a.write(&tool, "p/short", "trimmed");
        a.rename(&process(), "p/short", "p/f").unwrap();
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts().is_empty(), is_writers_peek);
        assert_eq!(b.was_told("was replaced"), is_writers_peek);
    }
}

#[test]
fn a_patch_is_told_quietly_only_after_a_look() {
    for has_looked in [false, true] {
        let ((_hub, mut a, mut b), tool) = (pair_with_file(), process());
        has_looked.then(|| read_part(&mut b, &tool, "p/f", PEEK));
        b.save(&tool, "p/f", "v2", Style::InPlace).unwrap();
        sync(&mut b, &mut a);
        assert_eq!(a.quietness(), [has_looked]);
    }
}

#[test]
fn making_a_backup_of_unread_work_is_told_at_once_and_the_backup_then_just_goes() {
    let (_hub, mut a, mut b) = pair_with_file();
    b.rename(&shell(), "p/f", "p/f.bak").unwrap();
    sync(&mut b, &mut a);
    assert_eq!(told(&a), ["/p/f"]);
    b.unlink("p/f.bak").unwrap();
    sync(&mut b, &mut a);
    assert_eq!(told(&a), ["/p/f"]);
}

#[test]
fn restoring_an_old_version_over_unread_work_is_told() {
    let (hub, mut a, mut b) = bobs_turn_is_over();
    let entry = hub.entry("p/f");
    a.request(Change::Restore { file: entry.id, version: 1, base: Some(entry.made_by) });
    sync(&mut a, &mut b);
    assert_eq!((b.peek("p/f"), told(&b)), ("v1".into(), vec!["/p/f".into()]));
}

#[test]
fn one_piece_of_work_gives_one_notice_across_folders_and_a_restart_of_its_owner() {
    let ((hub, mut a, mut b), script) = (pair(), shell());
    for folder in ["p/q", "p/q/0", "p/q/1", "p/q/2", "p/q/3"] {
        b.mkdir(folder).unwrap();
        b.write(&process(), &format!("{folder}/f"), "bob");
    }
    sync(&mut b, &mut a);
    let command = || child_of(&script, process());
    a.write(&command(), "p/q/0/f", "ann");
    a.unlink_as(&command(), "p/q/1/f").unwrap();
    sync(&mut a, &mut b);
    b.restart();
    a.write(&command(), "p/q/2/f", "ann");
    sync(&mut a, &mut b);
    assert_eq!(told(&b), ["/p/q"]);
    assert!(b.was_told("/p/q/0/f and 2 more"));

    hub.pass(Duration::from_secs(60));
    a.write(&command(), "p/q/3/f", "ann");
    sync(&mut a, &mut b);
    assert_eq!(told(&b), ["/p/q", "/p/q/3/f"]);
}

#[test]
fn an_unfinished_save_stays_its_unix_users_when_a_colleague_restores_it() {
    let ((hub, mut a, mut b), writer) = (pair_with_file(), process());
    let opened = a.open_empty(&writer, "p/f").unwrap();
    a.put(&opened, "half");
    a.kill(&writer, &opened);
    sync(&mut a, &mut b);
    let entry = hub.entry("p/f");
    b.request(Change::Restore { file: entry.id, version: 2, base: Some(entry.made_by) });
    sync(&mut b, &mut a);
    assert!(!a.was_told("was deleted"));
    a.unlink_as(&Caller { uid: writer.uid + 1, ..process() }, "p/f").unwrap();
    a.sync();
    assert!(a.was_told("was deleted"));
}
