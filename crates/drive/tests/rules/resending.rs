//! Changes that are sent again after the hub's restore, and verdicts that come out of order.

use rushes_ledger::{Command, Reply};

use crate::support::*;

#[test]
fn lost_changes_go_before_the_queued_ones_that_were_built_on_them() {
    let (hub, mut a, _b) = pair_with_file();
    let (backup, editor) = (hub.0.borrow().log.clone(), process());
    a.write(&editor, "p/f", "v2");
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.sync();
    a.disconnect();
    a.write(&editor, "p/g", "v3");
    hub.0.borrow_mut().log = backup;
    a.connect();
    a.sync();
    assert_eq!(hub.history("p/g"), ["v1", "v2", "v3"]);
    assert_eq!((a.names("p"), hub.conflicts().len()), (vec!["g".into()], 0));
}

#[test]
fn a_move_that_was_decided_after_a_restart_is_sent_again() {
    let (hub, mut a, _b) = pair_with_file();
    let editor = process();
    a.divert_next_batch = true;
    a.write(&editor, "p/f", "v2");
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.answer_only_first();
    let backup = hub.0.borrow().log.clone();
    a.restart();
    a.sync();
    a.sync();
    assert_eq!(hub.history("p/g"), ["v1", "v2"]);
    hub.0.borrow_mut().log = backup;
    a.connect();
    a.sync();
    assert_eq!(a.names("p"), ["g"]);
}

#[test]
fn a_change_that_is_sent_again_does_not_lead_a_save_to_its_files_backup() {
    let (hub, mut a, _b) = pair_with_file();
    let (backup, editor) = (hub.0.borrow().log.clone(), process());
    a.write(&editor, "p/f", "v2");
    a.disconnect();
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.connect();
    a.sync();
    a.write(&editor, "p/f", "new");
    a.sync();
    hub.0.borrow_mut().log = backup;
    a.connect();
    a.divert_next_batch = true;
    a.run();
    assert_ne!(a.stat("p/f").unwrap().node, a.stat("p/g").unwrap().node);
    a.write(&editor, "p/f", "newer");
    a.answer_only_first();
    a.sync();
    assert_eq!([a.peek("p/f"), a.peek("p/g")], ["newer", "v2"]);
}

#[test]
fn a_late_verdict_does_not_give_two_names_one_node() {
    let (hub, mut a, _b) = pair_with_file();
    let editor = process();
    a.disconnect();
    a.write(&editor, "p/f", "v2");
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.sync();
    a.write(&editor, "p/f", "new");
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
        assert_ne!(a.stat("p/f").unwrap().node, a.stat("p/g").unwrap().node);
    }
    a.write(&editor, "p/g", "v3");
    a.sync();
    assert_eq!([a.peek("p/f"), a.peek("p/g")], ["new", "v3"]);
}
