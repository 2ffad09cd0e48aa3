//! What comes back, and what is told, has a name that its author knows.

use rushes_ledger::Change;

use super::*;

#[test]
fn h123_lost_empty_files_come_back_and_hold_nothing_up() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    for path in ["p/one", "p/two"] {
        a.write(&process(), path, "");
        settle(&mut a, &mut b);
    }
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);
    assert_eq!(b.names("p").len(), 3);
}

#[test]
fn h124_a_save_under_a_hidden_name_comes_back_beside_the_name_that_it_was_given() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.write(&process(), "p/.rushes-import-1234", "clip");
    settle(&mut a, &mut b);
    a.rename(&process(), "p/.rushes-import-1234", "p/clip.mov").unwrap();
    settle(&mut a, &mut b);
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);
    assert_eq!(files(&hub), ["/p/clip (recovered, ann).mov: clip", "/p/f: v1"]);
}

#[test]
fn h130_an_undone_restore_from_the_trash_is_named() {
    let (hub, mut a, mut b) = pair_with_file();
    let file = hub.entry("p/f");
    a.unlink("p/f").unwrap();
    settle(&mut a, &mut b);
    let backup = hub.back_up();
    a.request(Change::Restore { file: file.id, version: file.version, base: None });
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);
    let told = notices(&a);
    assert!(told.iter().any(|it| it.starts_with("/p/f had its restore undone")), "{told:?}");
}
