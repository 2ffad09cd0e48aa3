//! Changes that the lost history had, and whose authors saw their effects but heard no answer.

use rand::seq::IndexedMutRandom;

use super::*;
use crate::restored::{DAY, PATIENCE, come_back, lose, reserve, settle};

/// What `work` queues is on its way to the hub.
fn send_slowly(station: &mut Station, work: impl FnOnce(&mut Station)) {
    station.disconnect();
    work(station);
    station.connect();
    station.divert_next_batch = true;
    station.run();
    station.divert_next_batch = false;
}

/// The batch arrives, and only the feed tells of that.
fn arrive(hub: &Hub, machine: u64, station: &mut Station) {
    let submissions = station.diverted.clone();
    hub.run(Command::Submit { actor: MachineId(machine).into(), submissions });
    station.run();
}

fn give_up_on_answer(station: &mut Station) {
    let submissions = std::mem::take(&mut station.diverted);
    station.drive.handle_unanswered(station.now(), submissions.iter().map(|it| it.operation.id));
}

#[test]
fn h79_a_restart_does_not_make_a_save_wait_for_its_own_effect() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let editor = process();
    a.read(&editor, "p/f");
    send_slowly(&mut a, |a| a.write(&editor, "p/f", "ann"));
    arrive(&hub, 1, &mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    give_up_on_answer(&mut a);
    come_back(&mut a);
    assert_eq!(hub.history("p/f"), ["v1"], "it was built on Bob's");
    a.disconnect();
    come_back(&mut b);
    a.restart();
    come_back(&mut a);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "bob", "ann"]);
}

#[test]
fn h79_nor_does_a_colleagues_change_that_returns_at_a_new_time() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, editor) = (hub.back_up(), process());
    let chmod = |it: &mut Station, mode| {
        it.set("p/f", AttributePatch { mode: Some(mode), ..Default::default() }).unwrap()
    };
    chmod(&mut b, 0o600);
    sync(&mut b, &mut a);
    a.read(&editor, "p/f");
    send_slowly(&mut a, |a| a.write(&editor, "p/f", "ann"));
    send_slowly(&mut b, |b| chmod(b, 0o640));
    arrive(&hub, 2, &mut b);
    arrive(&hub, 1, &mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut a, &mut b].into_iter().for_each(give_up_on_answer);
    [&mut b, &mut a].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "ann"]);
}

#[test]
fn h79_nor_does_a_hold() {
    let (hub, mut a, mut b) = pair_with_file();
    let reservation = reserve(&hub, &mut b, "p/f", DAY).id;
    let (backup, editor) = (hub.back_up(), process());
    b.request(Change::Release { reservation });
    sync(&mut b, &mut a);
    a.read(&editor, "p/f");
    send_slowly(&mut a, |a| a.write(&editor, "p/f", "ann"));
    arrive(&hub, 1, &mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    give_up_on_answer(&mut a);
    [&mut a, &mut b].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "ann"]);
}

#[test]
fn h79_nor_does_a_crash_after_which_the_save_cannot_be_sent() {
    for is_followed in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let (backup, editor) = (hub.back_up(), process());
        a.read(&editor, "p/f");
        send_slowly(&mut a, |a| a.write(&editor, "p/f", "ann"));
        a.disconnect();
        arrive(&hub, 1, &mut a);
        b.sync();
        if is_followed {
            b.rename(&process(), "p/f", "p/g").unwrap();
            b.sync();
        }
        let before = hub.history(if is_followed { "p/g" } else { "p/f" });
        a.stall_uploads_from = 0;
        a.restart();
        come_back(&mut a);
        a.names("p");
        lose(&hub, backup, [&mut a, &mut b]);
        a.stall_uploads_from = u64::MAX;
        [&mut a, &mut b].into_iter().for_each(come_back);
        settle(&mut a, &mut b);
        assert_eq!(hub.history(if is_followed { "p/g" } else { "p/f" }), before);
    }
}

/// Each workstation may have a batch with no answer. The hub is restored, and all of them return.
fn restored_with_unanswered(seed: u64) -> (Hub, [Station; 3]) {
    let (rng, (hub, a, b)) = (&mut StdRng::seed_from_u64(seed), pair());
    let mut stations = [a, b, third(&hub)];
    let (mut backup, backed_up_at) = (hub.back_up(), rng.random_range(0..20));
    let sent_at = [0; 3].map(|_| rng.random_range(20..40));
    let arrives_at = sent_at.map(|turn| turn + rng.random_range(0..4));
    for turn in 0..33 {
        if turn == backed_up_at {
            backup = hub.back_up();
        }
        for (number, station) in stations.iter_mut().enumerate() {
            let (machine, text) = (number as u64 + 1, format!("{turn}.{number}"));
            let mut work = |it: &mut Station| act(&hub, (MachineId(machine), it), rng, &text);
            if turn == sent_at[number] {
                send_slowly(station, |it| (0..5).for_each(|_| work(it)));
            } else if turn < sent_at[number] {
                work(station);
            }
            if turn == arrives_at[number] {
                arrive(&hub, machine, station);
            }
        }
        sync_all(&mut stations);
        stations.iter_mut().for_each(|station| drop(view(station, "p")));
    }
    stations.iter_mut().for_each(Station::disconnect);
    stations.iter_mut().for_each(give_up_on_answer);
    hub.restore(backup);
    for &next in ORDERS.choose(rng).unwrap() {
        stations[next].connect();
        sync_all(&mut stations);
        if rng.random_ratio(1, 3) {
            stations.choose_mut(rng).unwrap().restart();
        }
    }
    (0..15).for_each(|_| sync_all(&mut stations));
    (hub, stations)
}

fn awaits_lost_change(station: &Station) -> bool {
    let states = station.status().changes.into_iter().map(|it| format!("{:?}", it.state));
    String::from_iter(states).contains("hub has lost")
}

#[test]
fn h79_every_wait_for_a_lost_change_ends() {
    for seed in 0..std::env::var("RUSHES_SEEDS").map_or(SEEDS, |it| it.parse().unwrap()) {
        let (hub, mut stations) = restored_with_unanswered(seed);
        for _ in 0..4 {
            hub.pass(PATIENCE);
            (0..5).for_each(|_| sync_all(&mut stations));
        }
        assert!(!stations.iter().any(awaits_lost_change), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "waits with everyone back")]
fn known_bug_h80_with_everyone_back_no_unanswered_change_waits() {
    for seed in 0..SEEDS {
        let (_, stations) = restored_with_unanswered(seed);
        assert!(!stations.iter().any(awaits_lost_change), "seed {seed} waits with everyone back");
    }
}
