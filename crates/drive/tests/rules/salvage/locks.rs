//! Lock files that the hub has lost.

use super::*;

#[test]
fn z148_a_lock_file_that_is_still_held_is_made_again_and_no_other() {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/old.lck", "ann");
    a.sync();
    let backup = hub.back_up();
    a.mkdir("p/new").unwrap();
    for (lock, text) in [("p/bin.lck", ""), ("p/new/bin.lck", "ann"), ("p/over.lck", "")] {
        a.write(&process(), lock, text);
    }
    a.unlink("p/over.lck").unwrap();
    sync(&mut a, &mut b);
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);

    let locks = ["p/bin.lck", "p/new/bin.lck", "p/old.lck", "p/over.lck"];
    assert_eq!(locks.map(|it| b.stat(it).is_ok()), [true, true, true, false]);
    let told = notices(&a).into_iter().filter(|it| it.contains("was a lock that the hub lost"));
    assert_eq!(told.count(), 2);
    a.unlink("p/bin.lck").unwrap();
    sync(&mut a, &mut b);
    assert_eq!((b.stat("p/bin.lck").is_ok(), hub.conflicts().len()), (false, 0));
}

#[test]
fn z180_z181_a_lock_comes_back_as_it_was() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.mkdir("p/folder.lock").unwrap();
    a.symlink("p/link.lock", "ann@desk").unwrap();
    a.write(&process(), "p/uv.lock", "a list");
    sync(&mut a, &mut b);
    let contents = || ["p/folder.lock", "p/link.lock", "p/uv.lock"].map(|it| hub.entry(it).content);
    let before = contents();
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);
    assert_eq!(contents(), before);
}
