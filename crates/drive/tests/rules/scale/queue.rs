//! A long queue keeps its order, and drains at once.

use crate::support::*;

#[test]
fn y36_any_number_of_removed_markers_go_before_the_next_save() {
    let (_hub, mut a, mut b) = pair();
    let stamps = (0..80).map(|it| format!("p/{it}.ok"));
    let markers = Vec::from_iter(["p/DONE".to_owned()].into_iter().chain(stamps));
    markers.iter().for_each(|it| a.write(&process(), it, ""));
    sync(&mut a, &mut b);
    let render = process();
    markers.iter().for_each(|it| a.unlink_as(&render, it).unwrap());
    a.write(&render, "p/frame.exr", "again");
    b.run();
    assert_eq!(b.names("p"), ["frame.exr"]);
}

#[test]
fn y39_saves_of_one_file_get_their_new_receipts_together() {
    let (hub, mut a, _b) = pair_with_file();
    let logger = process();
    a.disconnect();
    (0..10).for_each(|it| a.write(&logger, "p/f", &format!("line {it}")));
    a.connect();
    a.divert_next_batch = true;
    a.run();
    let sent = Vec::from_iter(a.diverted.drain(..).map(|it| it.operation.id));
    a.drive.handle_unanswered(a.now(), sent.clone());
    a.disconnect();
    hub.pass(std::time::Duration::from_secs(3));
    a.connect();
    a.divert_next_batch = true;
    a.run();
    assert_eq!((sent.len(), a.diverted.len()), (10, 10));
}
