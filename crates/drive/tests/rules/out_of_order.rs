//! Verdicts that come out of order, and views that go back while a file is open.

use rushes_drive::OpenFlags;
use rushes_ledger::{Command, Reply};

use crate::support::*;

#[test]
fn a_scratch_file_that_comes_back_does_not_share_the_node_that_it_left_with() {
    let (_hub, mut a, mut b) = pair_with_file();
    let (anns, bobs) = (process(), process());
    b.write(&bobs, "p/f@", "bob");
    sync(&mut b, &mut a);
    a.read(&anns, "p/f@");
    b.rename(&bobs, "p/f@", "p/f").unwrap();
    sync(&mut b, &mut a);
    a.write(&anns, "p/f@", "ann");
    sync(&mut a, &mut b);
    b.rename(&bobs, "p/f", "p/g").unwrap();
    a.read(&anns, "p/f");
    a.write(&anns, "p/f", "again");
    b.run();
    assert_ne!(b.stat("p/f@").unwrap().node, b.stat("p/g").unwrap().node);
}

#[test]
fn a_late_verdict_does_not_take_a_node_back_from_another_name() {
    let (hub, mut a, _b) = pair_with_file();
    let editor = process();
    a.write(&editor, "p/g", "old");
    a.disconnect();
    a.write(&editor, "p/f", "v2");
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.sync();
    a.write(&editor, "p/f", "new");
    let node = a.stat("p/g").unwrap().node;
    a.connect();
    a.divert_next_batch = true;
    a.sync();
    let submissions = std::mem::take(&mut a.diverted);
    let ids: Vec<_> = submissions.iter().map(|it| it.operation.id).collect();
    let actor = rushes_format::MachineId(1).into();
    let Reply::Outcomes(outcomes) = hub.run(Command::Submit { actor, submissions }) else {
        panic!("the hub took no batch")
    };
    let outcomes: Vec<_> = ids.into_iter().zip(outcomes).collect();
    for at in [1, 0, 2] {
        a.drive.handle_outcomes(a.now(), hub.position(), [outcomes[at].clone()]);
        assert_eq!(a.stat("p/g").unwrap().node, node);
        assert_ne!(a.stat("p/f").unwrap().node, node);
    }
    a.write(&editor, "p/g", "v3");
    a.sync();
    assert_eq!([a.peek("p/f"), a.peek("p/g")], ["new", "v3"]);
}

#[test]
fn c22_a_save_into_a_shared_draft_does_not_borrow_the_other_writers_base() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, first, second) = (hub.0.borrow().log.clone(), process(), process());
    b.write(&process(), "p/f", "v2");
    sync(&mut b, &mut a);
    a.read(&first, "p/f");
    hub.0.borrow_mut().log = backup;
    a.connect();
    a.sync();
    assert_eq!(a.read(&second, "p/f"), "v1");
    let slow = a.open_empty(&first, "p/f").unwrap();
    let quick = a.open_empty(&second, "p/f").unwrap();
    assert_eq!(slow.draft, quick.draft);
    b.connect();
    b.sync();
    let bobs = process();
    b.read(&bobs, "p/f");
    b.write(&bobs, "p/f", "v2");
    a.put(&quick, "from v1");
    a.close(&second, &quick);
    a.close(&first, &slow);
    sync(&mut a, &mut b);
    assert_eq!([a.peek("p/f"), b.peek("p/f")], ["v2", "v2"]);
    assert_eq!(a.sides("p"), ["from v1"]);
}

#[test]
fn a_folder_that_had_merged_shows_its_queued_saves_after_the_hub_has_lost_it() {
    let (hub, mut a, mut b) = pair();
    let backup = hub.0.borrow().log.clone();
    a.disconnect();
    a.mkdir("p/d").unwrap();
    b.mkdir("p/d").unwrap();
    b.sync();
    a.connect();
    a.sync();
    a.names("p/d");
    a.disconnect();
    a.write(&process(), "p/d/f", "ann");
    a.restart();
    hub.0.borrow_mut().log = backup;
    a.connect();
    a.disconnect();
    assert_eq!(a.list("p/d"), Ok(vec!["f".into()]));
    a.connect();
    b.connect();
    sync(&mut a, &mut b);
    assert_eq!((b.names("p"), b.peek("p/d/f")), (vec!["d".into()], "ann".into()));
}

#[test]
fn c22_an_appender_does_not_borrow_the_base_of_an_outdated_draft() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, outdated, appender) = (hub.0.borrow().log.clone(), process(), process());
    a.read(&outdated, "p/f");
    a.unlink_as(&outdated, "p/f").unwrap();
    b.write(&process(), "p/f", "v2");
    b.run();
    a.run();
    let first = a.open_empty(&outdated, "p/f").unwrap();
    a.put(&first, "from v1");
    let second = a.open(&appender, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
    assert_eq!(first.draft, second.draft);
    a.disconnect();
    a.put(&second, "from v1, for v2");
    a.close(&appender, &second);
    a.close(&outdated, &first);
    hub.0.borrow_mut().log = backup;
    a.connect();
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "side:from v1, for v2"]);
}
