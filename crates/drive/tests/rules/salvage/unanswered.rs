//! Changes whose answers never came, or that a data folder made under its former id.

use rushes_format::MachineId;
use rushes_ledger::{Action, Command};

use super::*;

/// Ann's diverted batch reaches the hub, and she hears no answer.
fn arrive(hub: &Hub, ann: &mut Station) {
    let submissions = std::mem::take(&mut ann.diverted);
    hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
}

fn save_unanswered(hub: &Hub, ann: &mut Station) {
    ann.divert_next_batch = true;
    ann.write(&process(), "p/f", "v2");
    ann.sync();
    arrive(hub, ann);
}

fn ask_in_vain(station: &mut Station, change: Change) {
    station.call(|drive, now| drive.request(now, change.clone())).unwrap();
    station.divert_next_batch = true;
    station.run();
    station.disconnect();
}

fn rejoined(hub: &Hub, mut ann: Station) -> Station {
    ann.record();
    hub.manage(Action::Revoke(MachineId(1)));
    hub.enrol(&[(3, "ann-2")]);
    let mut new = Station::new(hub, 3);
    new.disk = ann.disk;
    new.start();
    new
}

#[test]
fn h5_a_save_whose_answer_was_lost_goes_again_after_a_restart() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    save_unanswered(&hub, &mut a);
    a.run();
    assert_eq!((hub.history("p/f").len(), a.status().queued), (2, 1));
    a.disconnect();
    lose(&hub, &backup, [&mut b]);
    a.restart();
    a.connect();
    settle(&mut a, &mut b);
    assert_eq!(files(&hub), ["/p/f: v1 v2"]);
}

#[test]
fn h30_a_command_that_failed_is_not_carried_out_after_a_loss() {
    for restarts in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        edit(&mut a, "p/f", "v2");
        sync(&mut a, &mut b);
        let (backup, f) = (hub.back_up(), hub.entry("p/f"));
        ask_in_vain(&mut a, Change::Restore { file: f.id, version: 1, base: Some(f.made_by) });
        if restarts {
            a.restart();
        }
        a.connect();
        settle(&mut a, &mut b);
        lose(&hub, &backup, [&mut a, &mut b]);
        settle(&mut a, &mut b);
        assert_eq!(files(&hub), ["/p/f: v1 v2"]);
    }
}

#[test]
fn h52_a_data_folder_that_joined_again_recovers_only_what_the_hub_lacks() {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/gone", "v1");
    sync(&mut a, &mut b);
    b.unlink("p/gone").unwrap();
    sync(&mut b, &mut a);
    let mut a = rejoined(&hub, a);
    let backup = hub.back_up();
    a.write(&process(), "p/last", "v1");
    sync(&mut a, &mut b);
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);
    assert_eq!(files(&hub), ["/p/f: v1", "/p/last (recovered, ann-2): v1"]);
}

#[test]
fn h52_it_does_not_repeat_a_save_whose_answer_was_lost() {
    let (hub, mut a, _b) = pair_with_file();
    save_unanswered(&hub, &mut a);
    let mut a = rejoined(&hub, a);
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "v2"]);
    assert_eq!((a.peek("p/f"), a.status().queued), ("v2".into(), 0));
}

#[test]
fn h52_what_the_hub_lost_of_its_earlier_saves_is_recovered() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    ["v2", "v3"].iter().for_each(|it| edit(&mut a, "p/f", it));
    a.disconnect();
    lose(&hub, &backup, [&mut b]);
    let mut a = rejoined(&hub, a);
    settle(&mut a, &mut b);
    assert_eq!(files(&hub), ["/p/f (recovered, ann-2): v2 v3", "/p/f: v1"]);
}
