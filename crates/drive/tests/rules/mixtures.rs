//! A process that holds an older version may not change a colleague's in place.

use crate::guard::{PEEK, append, behind_at, child_of, lock, read_part};
use crate::support::*;

const PART: BytesRead = BytesRead { bytes: 1000, ..PEEK };

fn open(station: &mut Station, by: &Caller) -> Opened {
    station.open(by, "p/f", OpenFlags::default()).unwrap()
}

fn admit(station: &mut Station, opened: &Opened) -> Result<(), Errno> {
    station.drive.admit_patch(station.now(), opened.handle)
}

fn patch(station: &mut Station, by: &Caller, content: &str) -> Result<(), Errno> {
    let opened = open(station, by);
    let admitted = admit(station, &opened).inspect(|()| station.put(&opened, content));
    station.close(by, &opened);
    station.sync();
    admitted
}

fn bob_saves(a: &mut Station, b: &mut Station, content: &str) {
    let editor = process();
    b.sync();
    b.read(&editor, "p/f");
    b.write(&editor, "p/f", content);
    sync(b, a);
}

#[test]
fn x1_an_outdated_process_is_refused_until_it_loads_the_present_version() {
    for first in ["nothing", "peek", "append", "child's read", "restart"] {
        let editor = process();
        let (hub, mut a, _b) = behind_at("p/f", &editor);
        match first {
            "peek" => read_part(&mut a, &editor, "p/f", PEEK),
            "append" => append(&mut a, &editor, "p/f", "+"),
            "child's read" => drop(a.read(&child_of(&editor, process()), "p/f")),
            "restart" => a.restart(),
            _ => {}
        }
        let before = hub.history("p/f");
        assert_eq!(patch(&mut a, &editor, "mixed"), Err(Errno::Stale), "{first}");
        assert_eq!(patch(&mut a, &child_of(&editor, process()), "mixed"), Err(Errno::Stale));
        assert!(hub.history("p/f") == before && a.was_told("load it again"), "{first}");
        a.read(&editor, "p/f");
        assert_eq!(patch(&mut a, &editor, "ann"), Ok(()), "{first}");
        assert!(hub.conflicts().is_empty() && a.peek("p/f") == "ann", "{first}");
    }
}

#[test]
fn x1_a_process_holds_what_it_has_written_and_the_part_that_it_has_read() {
    for has_written in [true, false] {
        let ((_hub, mut a, mut b), editor) = (pair_with_file(), process());
        match has_written {
            true => a.write(&editor, "p/f", "ann"),
            false => {
                read_part(&mut a, &editor, "p/f", PART);
                patch(&mut a, &editor, "ann").unwrap();
            }
        }
        bob_saves(&mut a, &mut b, "bob");
        read_part(&mut a, &editor, "p/f", PEEK);
        assert_eq!(patch(&mut a, &editor, "mixed"), Err(Errno::Stale), "{has_written}");
    }
}

#[test]
fn x1_a_process_holds_a_file_that_it_has_created() {
    let ((_hub, mut a, mut b), editor) = (pair(), process());
    a.write(&editor, "p/f", "ann");
    a.sync();
    bob_saves(&mut a, &mut b, "bob");
    read_part(&mut a, &editor, "p/f", PEEK);
    assert_eq!(patch(&mut a, &editor, "mixed"), Err(Errno::Stale));
}

#[test]
fn x1_a_process_that_reads_the_same_header_before_each_patch_is_never_refused() {
    let ((hub, mut a, mut b), tagger) = (pair_with_file(), process());
    for turn in 0..3 {
        read_part(&mut a, &tagger, "p/f", PEEK);
        assert_eq!(patch(&mut a, &tagger, &format!("tag {turn}")), Ok(()));
        assert_eq!(patch(&mut a, &tagger, &format!("size {turn}")), Ok(()));
        bob_saves(&mut a, &mut b, &format!("bob {turn}"));
    }
    assert!(hub.conflicts().is_empty());
}

#[test]
fn x1_a_replacement_and_a_process_that_holds_nothing_are_not_refused() {
    for case in ["replacement", "own side", "new process", "appender"] {
        let editor = process();
        let (_hub, mut a, mut b) = behind_at("p/f", &editor);
        let by = if matches!(case, "new process" | "appender") { process() } else { editor };
        match case {
            "own side" => {
                a.disconnect();
                a.write(&by, "p/f", "ann");
            }
            "appender" => {
                append(&mut a, &by, "p/f", "+");
                bob_saves(&mut a, &mut b, "bob again");
            }
            _ => {}
        }
        let flags = OpenFlags { truncate: case == "replacement", append: false };
        let opened = a.open(&by, "p/f", flags).unwrap();
        assert_eq!(admit(&mut a, &opened), Ok(()), "{case}");
    }
}

#[test]
fn x1_a_handle_on_the_older_version_writes_a_whole_side() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.read(&editor, "p/f");
    let opened = open(&mut a, &editor);
    bob_saves(&mut a, &mut b, "bob");
    assert_eq!(admit(&mut a, &opened), Ok(()));
    a.put(&opened, "ann");
    a.close(&editor, &opened);
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "bob", "side:ann"]);
}

#[test]
fn x1_what_was_added_at_the_end_before_the_refusal_is_no_version() {
    let editor = process();
    let (hub, mut a, _b) = behind_at("p/f", &editor);
    read_part(&mut a, &editor, "p/f", PEEK);
    let opened = open(&mut a, &editor);
    a.put(&opened, "bob+index");
    assert_eq!(admit(&mut a, &opened), Err(Errno::Stale));
    a.close(&editor, &opened);
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "bob", "unfinished:bob+index"]);
    assert_eq!(a.peek("p/f"), "bob");
}

#[test]
fn x1_a_mixture_that_a_mapping_has_made_is_a_side_and_is_called_one() {
    for has_reloaded in [false, true] {
        let editor = process();
        let (hub, mut a, _b) = behind_at("p/f", &editor);
        has_reloaded.then(|| a.read(&editor, "p/f"));
        let opened = open(&mut a, &editor);
        a.drive.admit_stores(a.now(), opened.handle);
        a.put(&opened, "bob+stores");
        a.close(&editor, &opened);
        a.sync();
        assert_eq!([hub.conflicts().is_empty(), !a.was_told("is a mixture")], [has_reloaded; 2]);
    }
}

#[test]
fn x1_a_lock_excuses_only_a_read_through_the_handle_under_it() {
    for read in ["none", "through another handle", "before the lock", "under the lock"] {
        let editor = process();
        let (_hub, mut a, _b) = behind_at("p/f", &editor);
        let opened = open(&mut a, &editor);
        let peek =
            |a: &mut Station| a.judge(|it, now| it.note_read_through(now, opened.handle, PEEK));
        (read == "before the lock").then(|| peek(&mut a));
        lock(&mut a, &opened);
        (read == "through another handle").then(|| read_part(&mut a, &editor, "p/f", PEEK));
        (read == "under the lock").then(|| peek(&mut a));
        assert_eq!(admit(&mut a, &opened).is_ok(), read == "under the lock", "{read}");
    }
}
