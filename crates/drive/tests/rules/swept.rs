//! Deleting what a colleague has put in a new folder at a known path (O68).

use crate::guard::{PEEK, read_part};
use crate::support::*;

const DELETED: &str = "deleted";

fn sweep(station: &mut Station) {
    station.unlink("p/r/e").unwrap();
    station.rmdir("p/r").unwrap();
}

/// Ann has had `p/r/e`, and Bob has put another `p/r` there.
fn replaced(is_moved: bool) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/r").unwrap();
    a.write(&shell(), "p/r/e", "v1");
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

#[test]
fn o68_turns_at_making_a_folder_again_do_not_conflict() {
    let (hub, mut a, mut b) = replaced(false);
    for turn in 0..6 {
        let (own, other) = if turn % 2 == 0 { (&mut a, &mut b) } else { (&mut b, &mut a) };
        sweep(own);
        own.mkdir("p/r").unwrap();
        own.write(&process(), "p/r/e", &turn.to_string());
        sync(own, other);
        assert_eq!((hub.conflicts(), other.peek("p/r/e")), (Vec::new(), turn.to_string()));
    }
}

#[test]
fn o68_a_save_on_another_programs_load_of_a_new_folders_file_is_announced() {
    for is_own_load in [false, true] {
        let ((hub, mut a, mut b), saver) = (replaced(true), process());
        a.read(&if is_own_load { saver.clone() } else { process() }, "p/r/e");
        a.write(&saver, "p/r/e", "ann");
        sync(&mut a, &mut b);
        assert_eq!((hub.conflicts(), b.was_told("was replaced")), (Vec::new(), !is_own_load));
    }
}

#[test]
#[should_panic(expected = "it is deleted silently")]
fn known_bug_o68_a_new_folders_file_is_deleted_silently_after_a_rename() {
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
