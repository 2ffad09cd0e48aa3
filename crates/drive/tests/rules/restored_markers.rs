//! After a restore, markers still follow their saves, and no name shows a passing state.

use std::time::Duration;

use rushes_format::MachineId;
use rushes_ledger::{Command, Reply};

use crate::restored::{PATIENCE, come_back, lose, settle};
use crate::support::*;

#[test]
fn h34_a_marker_waits_for_a_save_that_awaits_a_colleagues_lost_one() {
    for does_return in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        let backup = hub.back_up();
        b.write(&process(), "p/f", "bob");
        sync(&mut b, &mut a);
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(&mut a);
        a.read(&process(), "p/f");
        a.write(&process(), "p/f", "ann");
        a.write(&process(), "p/DONE", "ok");
        for _ in 0..3 {
            hub.pass(Duration::from_secs(60));
            a.sync();
        }
        assert_eq!(hub.history("p/f"), ["v1"]);
        assert!(hub.find("p/DONE").is_none(), "the marker came first");
        match does_return {
            true => come_back(&mut b),
            false => hub.pass(2 * PATIENCE),
        }
        settle(&mut a, &mut b);
        assert!(hub.history("p/f").last().unwrap().ends_with("ann"));
        assert_eq!(hub.history("p/DONE"), ["ok"]);
    }
}

/// The feed tells only how a batch ends, so this workstation's mirror has never had `p/g`.
#[test]
fn h38_a_file_that_was_made_and_renamed_away_in_one_batch_does_not_reappear() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    a.read(&process(), "p/f");
    a.disconnect();
    a.write(&process(), "p/g", "ann");
    a.rename(&process(), "p/g", "p/f").unwrap();
    hub.pass(Duration::from_secs(60));
    come_back(&mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    assert_eq!(hub.history("p/g"), ["ann"]);
    assert_eq!(a.names("p"), ["f"]);
    come_back(&mut b);
    settle(&mut a, &mut b);
    b.write(&process(), "p/g", "new");
    sync(&mut b, &mut a);
    assert_eq!([a.peek("p/f"), a.peek("p/g")], ["ann", "new"]);
}

#[test]
fn h34_a_marker_waits_for_a_save_that_was_answered_before_the_one_that_it_followed() {
    const LARGE: &str = "a long frame";
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.disconnect();
    ["one", LARGE].iter().for_each(|text| a.write(&process(), "p/f", text));
    a.connect();
    a.divert_next_batch = true;
    a.sync();
    let submissions = std::mem::take(&mut a.diverted);
    let ids = Vec::from_iter(submissions.iter().map(|it| it.operation.id));
    let reply = hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
    let Reply::Outcomes(outcomes) = reply else { panic!("{reply:?}") };
    a.drive.handle_outcomes(a.now(), hub.position(), ids.into_iter().zip(outcomes).rev());
    a.sync();
    a.write(&process(), "p/DONE", "ok");
    assert_eq!(hub.history("p/DONE"), ["ok"]);
    lose(&hub, backup, [&mut a, &mut b]);
    a.stall_uploads_from = LARGE.len() as u64;
    come_back(&mut a);
    assert_eq!(hub.history("p/f"), ["v1", "one"]);
    assert!(hub.find("p/DONE").is_none(), "the marker came first");
    a.stall_uploads_from = u64::MAX;
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/DONE"), ["ok"]);
}

#[test]
fn h38_a_file_that_returns_in_the_middle_of_a_listing_does_not_vanish() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, folder) = (hub.back_up(), hub.entry("p").id);
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    a.disconnect();
    a.slow_listing = Some(folder);
    come_back(&mut a);
    let position = hub.position();
    a.drive.handle_page(a.now(), folder, position, vec![hub.entry("p/f")], false);
    come_back(&mut b);
    settle(&mut a, &mut b);
    a.drive.handle_page(a.now(), folder, position, Vec::new(), true);
    a.disconnect();
    assert_eq!(a.names("p"), ["f"]);
}

#[test]
fn h38_a_listing_from_before_a_file_returned_does_not_remove_it() {
    let (hub, mut a, mut b) = pair();
    let (mut c, backup, folder) = (third(&hub), hub.back_up(), hub.entry("p").id);
    b.write(&process(), "p/f", "bob");
    c.write(&process(), "p/g", "cy");
    a.sync();
    assert_eq!(a.names("p"), ["f", "g"]);
    c.disconnect();
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    (a.slow_listing, a.is_lagging) = (Some(folder), true);
    come_back(&mut c);
    settle(&mut a, &mut c);
    let (position, page) = (hub.position(), vec![hub.entry("p/g")]);
    come_back(&mut b);
    (0..4).for_each(|_| settle(&mut a, &mut b));
    a.drive.handle_page(a.now(), folder, position, page, true);
    a.disconnect();
    assert_eq!(a.names("p"), ["f", "g"]);
}

#[test]
fn h34_markers_of_every_kind_wait_across_a_restart_and_other_work_does_not() {
    let (hub, mut a, mut b) = pair();
    ["p/d", "p/e"].iter().for_each(|it| _ = a.mkdir(it).unwrap());
    a.write(&process(), "p/d/f", "v1");
    sync(&mut a, &mut b);
    let backup = hub.back_up();
    b.write(&process(), "p/d/f", "bob");
    sync(&mut b, &mut a);
    a.read(&process(), "p/d/f");
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    a.write(&process(), "p/d/f", "ann");
    let (waiting, free) = (["p/d/ready", "p/d/a.mhl", "p/DONE"], ["p/d/other", "p/e/DONE"]);
    let opened = a.open_empty(&shell(), waiting[0]).unwrap();
    a.release(&opened);
    waiting[1..].iter().chain(&free).for_each(|it| a.write(&process(), it, "ok"));
    a.restart();
    for _ in 0..3 {
        hub.pass(Duration::from_secs(60));
        a.sync();
    }
    assert_eq!(waiting.map(|it| hub.find(it).is_some()), [false; 3]);
    assert_eq!(free.map(|it| hub.find(it).is_some()), [true; 2]);
    come_back(&mut b);
    settle(&mut a, &mut b);
    assert_eq!(waiting.map(|it| hub.find(it).is_some()), [true; 3]);
    assert_eq!(hub.history("p/d/f"), ["v1", "bob", "ann"]);
}

#[test]
fn h38_a_passing_file_stays_hidden_across_a_restart_and_later_changes_still_show() {
    for does_return in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        a.write(&process(), "p/doomed", "x");
        a.sync();
        let (mut c, backup) = (third(&hub), hub.back_up());
        b.write(&process(), "p/f", "bob");
        sync(&mut b, &mut a);
        a.read(&process(), "p/f");
        a.disconnect();
        a.write(&process(), "p/g", "ann");
        a.rename(&process(), "p/g", "p/f").unwrap();
        hub.pass(Duration::from_secs(60));
        come_back(&mut a);
        c.disconnect();
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(&mut a);
        a.disconnect();
        come_back(&mut c);
        c.unlink("p/doomed").unwrap();
        c.write(&process(), "p/new", "cy");
        c.sync();
        a.restart();
        come_back(&mut a);
        assert_eq!(a.names("p"), ["f", "new"]);
        match does_return {
            true => come_back(&mut b),
            false => hub.pass(2 * PATIENCE),
        }
        settle(&mut a, &mut c);
        assert_eq!(a.names("p"), c.names("p"));
        assert!(hub.history("p/f").last().unwrap().ends_with("ann"));
    }
}

#[test]
fn h46_a_marker_waits_for_a_save_that_an_earlier_restore_made_a_side() {
    const LARGE: &str = "a long checksum";
    let (hub, mut a, mut b) = pair_with_file();
    let backups = [hub.back_up(), hub.back_up()];
    b.disconnect();
    a.write(&process(), "p/f", "ann");
    a.write(&process(), "p/DONE", LARGE);
    a.sync();
    let [first, second] = backups;
    lose(&hub, first, [&mut a, &mut b]);
    come_back(&mut b);
    b.write(&process(), "p/f", "bob");
    a.stall_uploads_from = LARGE.len() as u64;
    come_back(&mut a);
    a.stall_uploads_from = u64::MAX;
    settle(&mut a, &mut b);
    assert_eq!((hub.conflicts(), hub.history("p/DONE")), (vec!["/p/f".into()], vec![LARGE.into()]));
    lose(&hub, second, [&mut a, &mut b]);
    come_back(&mut a);
    assert_eq!(hub.history("p/f"), ["v1"]);
    assert!(hub.find("p/DONE").is_none(), "the marker came first");
    come_back(&mut b);
    settle(&mut a, &mut b);
    assert_eq!((hub.conflicts(), hub.history("p/DONE")), (vec!["/p/f".into()], vec![LARGE.into()]));
}

#[test]
fn h47_a_file_that_lost_its_name_after_one_restore_shows_when_the_next_brings_it_back() {
    for name in ["p/g", "p/g.lck"] {
        let (hub, mut a, mut b) = pair_with_file();
        let [first, second] = [hub.back_up(), hub.back_up()];
        b.disconnect();
        let opened = a.open_empty(&process(), name).unwrap();
        if name == "p/g" {
            a.put(&opened, "ann");
        }
        a.release(&opened);
        a.sync();
        lose(&hub, first, [&mut a, &mut b]);
        come_back(&mut b);
        b.write(&process(), name, "bob");
        come_back(&mut a);
        settle(&mut a, &mut b);
        assert_eq!(a.peek(name), "bob");
        lose(&hub, second, [&mut a, &mut b]);
        come_back(&mut a);
        come_back(&mut b);
        settle(&mut a, &mut b);
        hub.pass(2 * PATIENCE);
        settle(&mut a, &mut b);
        assert_eq!(a.names("p"), b.names("p"), "{name}");
        assert_eq!(a.stat(name).map(drop), Ok(()), "{name}");
        assert!(!a.was_told("is hidden"), "{name}");
    }
}
