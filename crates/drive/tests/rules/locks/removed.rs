//! A file that exists only to be locked, and that its holder may remove: open it with `O_CREAT`, lock
//! it, check that the name still leads to it, work, unlink it and close it.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::lock;
use crate::support::*;

const FILE: &str = "p/job.pid";

#[derive(Clone, Copy, Debug)]
enum Habit {
    LeavesEmpty,
    WritesPid,
    ReadsAndWritesPid,
}

struct Worker {
    station: Station,
    caller: Caller,
    open: Option<Opened>,
    is_working: bool,
    is_done: bool,
    turns: u32,
}

impl Worker {
    fn step(&mut self, habit: Habit, removes: bool) -> String {
        let (station, caller) = (&mut self.station, &self.caller);
        let Some(opened) = &self.open else {
            self.open = Some(station.open(caller, FILE, OpenFlags::default()).unwrap());
            return "open".into();
        };
        if self.is_done {
            station.close(caller, opened);
            station.drive.unlock(station.now(), opened.node);
            (self.open, self.is_done) = (None, false);
            "close".into()
        } else if self.is_working {
            if removes {
                station.unlink_as(caller, FILE).unwrap();
            }
            (self.is_working, self.is_done, self.turns) = (false, true, self.turns + 1);
            format!("unlink: {removes}")
        } else {
            let answer = lock(station, opened, LockMode::Exclusive);
            if answer.is_err() {
                station.drive.unlock(station.now(), opened.node);
            }
            self.is_working =
                answer.is_ok() && station.look(caller, FILE).is_ok_and(|it| it.node == opened.node);
            self.is_done = !self.is_working && answer != Err(Errno::Locked);
            if self.is_working && matches!(habit, Habit::ReadsAndWritesPid) {
                station.read(caller, FILE);
            }
            if self.is_working && !matches!(habit, Habit::LeavesEmpty) {
                station.put(opened, "pid");
                station.fsync(opened);
            }
            format!("lock: {answer:?} {}", self.is_working)
        }
    }
}

fn take_turns(seed: u64, habit: Habit) -> Result<u32, String> {
    let (hub, a, b) = pair_with_file();
    let (mut random, mut trace) = (StdRng::seed_from_u64(seed), String::new());
    let (is_working, is_done) = (false, false);
    let mut workers = [a, b].map(|station| Worker {
        station,
        caller: process(),
        open: None,
        is_working,
        is_done,
        turns: 0,
    });
    let (keeps_process, always_removes): (bool, bool) = random.random();
    for _ in 0..60 {
        let at = random.random_range(0..2);
        let worker = &mut workers[at];
        if worker.open.is_none() && !keeps_process {
            worker.caller = process();
        }
        let did = match random.random_range(0..10) {
            0..6 => worker.step(habit, always_removes || random.random()),
            6..9 => {
                worker.station.run();
                "run".into()
            }
            _ => {
                hub.pass(Duration::from_millis(2100));
                workers.iter_mut().for_each(|it| it.station.run());
                "wait".into()
            }
        };
        trace += &format!("{at} {did}; ");
        if workers.iter().all(|it| it.is_working) {
            return Err(format!("both have the lock: {trace}"));
        } else if !hub.conflicts().is_empty() {
            return Err(format!("it has a conflict: {trace}"));
        }
    }
    Ok(workers.iter().map(|it| it.turns).sum())
}

#[test]
fn w43_workstations_take_turns_at_a_locked_file_that_each_removes() {
    for habit in [Habit::LeavesEmpty, Habit::WritesPid, Habit::ReadsAndWritesPid] {
        let turns =
            |seed| take_turns(seed, habit).unwrap_or_else(|it| panic!("{habit:?} {seed}: {it}"));
        let seeds = std::env::var("RUSHES_SEEDS").map_or(300, |it| it.parse().unwrap());
        assert!(u64::from((0..seeds).map(turns).sum::<u32>()) > 3 * seeds, "few turns were taken");
    }
}
