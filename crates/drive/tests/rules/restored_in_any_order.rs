//! B2, by seeds: three people work in turn, the hub loses that, and their workstations return in
//! every order. The tree and the histories end as they were, and nobody's view ever changes.

mod unanswered;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rushes_format::MachineId;
use rushes_ledger::{AttributePatch, Command, Outcome, Reply};

use crate::support::*;

const SEEDS: u64 = 40;
const ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
const FOLDERS: [&str; 4] = ["p", "p/d", "p/e", "p/d/s"];

fn any_file(rng: &mut StdRng) -> String {
    let folder = if rng.random() { "p" } else { FOLDERS.choose(rng).unwrap() };
    format!("{folder}/{}", ["a", "b", "c"].choose(rng).unwrap())
}

/// Many of these fail, as a program's call or as a request, and that is part of the story.
fn act(hub: &Hub, (machine, station): (MachineId, &mut Station), rng: &mut StdRng, text: &str) {
    let (file, folder, program) = (any_file(rng), *FOLDERS[1..].choose(rng).unwrap(), process());
    let known = hub.find(&file);
    let ask = |station: &mut Station, change: Change| {
        let _ = station.call(|drive, now| drive.request(now, change.clone()));
    };
    match (rng.random_range(0..18), known) {
        (0 | 1, _) => drop(station.rename(&program, &file, &any_file(rng))),
        (2 | 3, _) => drop(station.unlink(&file)),
        (4 | 5, _) => drop(station.mkdir(folder)),
        (6, _) => {
            let names = station.list(folder).unwrap_or_default();
            names.iter().for_each(|name| _ = station.unlink(&format!("{folder}/{name}")));
            let _ = station.rmdir(folder);
        }
        (7, _) => drop(station.rename(&program, folder, FOLDERS[1..].choose(rng).unwrap())),
        (8, _) => {
            let mode = Some(0o600 + rng.random_range(0..8));
            let _ = station.set(&file, AttributePatch { mode, ..Default::default() });
        }
        (9 | 10, Some(Located { entry, .. })) if entry.is_conflicted() => {
            let seen = Vec::from_iter(entry.sides.iter().map(|side| side.op));
            let both = Keep::Both(entry.sides_as_files(|| station.drive.new_file_id()));
            let keep = [Keep::Current, Keep::Side(seen[0]), both].choose(rng).unwrap().clone();
            ask(station, Change::Resolve { file: entry.id, current: entry.made_by, seen, keep });
        }
        (9 | 10, Some(Located { entry, deleted, .. })) => {
            let base = deleted.is_none().then_some(entry.made_by);
            ask(station, Change::Restore { file: entry.id, version: 1, base });
        }
        (11, Some(Located { entry, .. })) => {
            let held = station
                .drive
                .reservations()
                .find(|it| it.holder.machine == machine)
                .map(|it| it.id);
            let term = Duration::from_secs(*[20, 100_000].choose(rng).unwrap());
            let reserve = Change::Reserve { scope: entry.id, term };
            ask(station, held.map_or(reserve, |reservation| Change::Release { reservation }));
        }
        _ => {
            if rng.random() && station.stat(&file).is_ok() {
                station.read(&program, &file);
            }
            if let Ok(opened) = station.open_empty(&program, &file) {
                station.put(&opened, text);
                station.close(&program, &opened);
            }
        }
    }
}

/// Each path, with a file's content.
fn view(station: &mut Station, folder: &str) -> BTreeMap<String, String> {
    let mut all = BTreeMap::new();
    for name in station.names(folder) {
        let text = format!("{folder}/{name}");
        let stat = station.stat(&text).unwrap();
        if stat.is_folder() {
            all.extend(view(station, &text));
        }
        all.insert(text, station.text(&stat.saved.unwrap().content));
    }
    all
}

fn sync_all(stations: &mut [Station]) {
    (0..2).for_each(|_| stations.iter_mut().for_each(Station::sync));
}

fn trial(seed: u64, order: [usize; 3], is_interrupted: bool) {
    let (rng, (hub, a, b)) = (&mut StdRng::seed_from_u64(seed), pair());
    let mut stations = [a, b, third(&hub)];
    let (mut backup, backed_up_at) = (hub.back_up(), rng.random_range(0..20));
    for turn in 0..50 {
        if turn == backed_up_at {
            backup = hub.back_up();
        }
        // Two at once make conflicts.
        for other in 0..rng.random_range(1..=2) {
            let number = rng.random_range(0..3);
            act(
                &hub,
                (MachineId(number as u64 + 1), &mut stations[number]),
                rng,
                &format!("{turn}.{other}"),
            );
        }
        sync_all(&mut stations);
        stations.iter_mut().for_each(|station| drop(view(station, "p")));
    }
    hub.pass(Duration::from_secs(100));
    sync_all(&mut stations);
    let held = |station: &Station| {
        Vec::from_iter(station.drive.reservations().map(|it| (it.id, it.until)))
    };
    let state =
        |station: &mut Station| (view(station, "p"), held(station), station.status().queued);
    let (before, shown) = (hub.everything(), stations.each_mut().map(state));
    let context = format!("seed {seed}, in the order {order:?}");

    if is_interrupted {
        stations.iter_mut().for_each(Station::disconnect);
        hub.restore(backup.clone());
        for &back in &order[rng.random_range(1..=2)..] {
            stations[back].connect();
            (0..rng.random_range(1..4)).for_each(|_| stations[back].sync());
            if rng.random() {
                backup = hub.back_up();
            }
        }
    }
    // The second time, the hub loses what it had only just got back.
    for _ in 0..rng.random_range(1..=2) {
        stations.iter_mut().for_each(Station::disconnect);
        hub.restore(backup.clone());
        for (count, next) in order.into_iter().enumerate() {
            stations[next].connect();
            for &back in [&order[..=count]; 3].concat().iter() {
                if rng.random_ratio(1, 8) {
                    stations[back].restart();
                }
                stations[back].lose_next_reply = rng.random_ratio(1, 8);
                stations[back].sync();
                assert_eq!(view(&mut stations[back], "p"), shown[back].0, "{context}");
            }
            if count == 1 && rng.random() {
                backup = hub.back_up();
            }
        }
        (0..15).for_each(|_| sync_all(&mut stations));
        assert_eq!(hub.everything(), before, "{context}");
        assert_eq!(stations.each_mut().map(state), shown, "{context}");
        let is_troubled = |it: &Station| it.was_told("another order") || it.was_told("gone back");
        assert!(!stations.iter().any(is_troubled), "{context}");
    }
}

fn trials(is_interrupted: bool) {
    let seeds = std::env::var("RUSHES_SEEDS").map_or(SEEDS, |it| it.parse().unwrap());
    for seed in 0..seeds {
        ORDERS.into_iter().for_each(|order| trial(seed, order, is_interrupted));
    }
}

#[test]
fn b2_the_tree_and_the_histories_end_as_they_were() {
    trials(false);
}

#[test]
fn b2_the_hub_is_restored_again_before_everyone_is_back() {
    trials(true);
}

/// Ann is cut off before she hears the answer to a save, and the others go on from it. It returns at
/// a new time, and so does all that followed it.
fn trial_with_unanswered(seed: u64, order: [usize; 3]) {
    let (rng, (hub, a, b)) = (&mut StdRng::seed_from_u64(seed), pair());
    let mut stations = [a, b, third(&hub)];
    let backup = hub.back_up();
    for turn in 0..40 {
        if turn == 15 {
            let (ann, style) = (&mut stations[0], *Style::ALL.choose(rng).unwrap());
            ann.disconnect();
            (0..3).for_each(|_| _ = ann.save(&process(), &any_file(rng), "unanswered", style));
            hub.pass(Duration::from_secs(60));
            ann.divert_next_batch = true;
            ann.connect();
            ann.run();
            ann.disconnect();
            ann.divert_next_batch = false;
            let submissions = std::mem::take(&mut ann.diverted);
            ann.drive.handle_unanswered(ann.now(), submissions.iter().map(|it| it.operation.id));
            let reply = hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
            // What a reservation held was in no history, and is new work when it arrives.
            if matches!(reply, Reply::Outcomes(all) if all.iter().any(|it| matches!(it, Outcome::Held(_))))
            {
                return;
            }
        } else {
            let number = rng.random_range(usize::from(turn > 15)..3);
            let station = (MachineId(number as u64 + 1), &mut stations[number]);
            act(&hub, station, rng, &turn.to_string());
        }
        sync_all(&mut stations);
        stations[usize::from(turn >= 15)..].iter_mut().for_each(|it| drop(view(it, "p")));
    }
    let shown = view(&mut stations[1], "p");
    stations.iter_mut().for_each(Station::disconnect);
    hub.restore(backup);
    for (count, next) in order.into_iter().enumerate() {
        stations[next].connect();
        for &back in [&order[..=count]; 5].concat().iter() {
            stations[back].sync();
            if back > 0 {
                assert_eq!(view(&mut stations[back], "p"), shown, "seed {seed}, {order:?}");
            }
        }
    }
}

#[test]
fn h59_an_unanswered_save_waits_for_a_lost_file_that_had_passed_through_its_name() {
    ORDERS.into_iter().for_each(|order| trial_with_unanswered(370, order));
}

#[test]
fn h48_no_view_changes_while_unanswered_saves_and_their_successors_return() {
    for seed in 0..SEEDS {
        ORDERS.into_iter().for_each(|order| trial_with_unanswered(seed, order));
    }
}

/// Workstations work offline for some turns, so their changes meet files that have moved or gone.
fn trial_with_absences(seed: u64) {
    let (rng, (hub, a, b)) = (&mut StdRng::seed_from_u64(seed), pair());
    let (mut stations, mut is_away) = ([a, b, third(&hub)], [false; 3]);
    let (backup, order) = (hub.back_up(), ORDERS[seed as usize % ORDERS.len()]);
    for turn in 0..50 {
        let number = rng.random_range(0..3);
        let station = &mut stations[number];
        if rng.random_ratio(1, 4) {
            is_away[number] ^= true;
            if is_away[number] { station.disconnect() } else { station.connect() }
        }
        if rng.random_ratio(1, 4) {
            let mode = Some(0o600 + turn);
            let _ = station.set(&any_file(rng), AttributePatch { mode, ..Default::default() });
        }
        act(&hub, (MachineId(number as u64 + 1), station), rng, &turn.to_string());
        sync_all(&mut stations);
        (0..3).filter(|it| !is_away[*it]).for_each(|it| drop(view(&mut stations[it], "p")));
    }
    (0..3).filter(|it| is_away[*it]).for_each(|it| stations[it].connect());
    hub.pass(Duration::from_secs(200_000));
    (0..3).for_each(|_| sync_all(&mut stations));
    let before = hub.everything();
    stations.iter_mut().for_each(Station::disconnect);
    hub.restore(backup);
    for (count, next) in order.into_iter().enumerate() {
        stations[next].connect();
        [&order[..=count]; 3].concat().into_iter().for_each(|back| stations[back].sync());
    }
    (0..15).for_each(|_| sync_all(&mut stations));
    assert!(hub.everything() == before, "seed {seed}");
}

#[test]
fn h67_work_that_was_done_offline_ends_as_it_did() {
    let seeds = std::env::var("RUSHES_SEEDS").map_or(SEEDS, |it| it.parse().unwrap());
    (0..seeds).for_each(trial_with_absences);
}
