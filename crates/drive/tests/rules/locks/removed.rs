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

#[derive(Default)]
struct Worker {
    caller: Caller,
    open: Option<Opened>,
    has_lock: bool,
    is_working: bool,
    is_done: bool,
    turns: u32,
}

impl Worker {
    /// `locked` is what another program there has locked.
    fn step(
        &mut self,
        station: &mut Station,
        locked: Option<NodeId>,
        habit: Habit,
        removes: bool,
    ) -> String {
        let caller = &self.caller;
        let Some(opened) = &self.open else {
            self.open = Some(station.open(caller, FILE, OpenFlags::default()).unwrap());
            return "open".into();
        };
        if self.is_done {
            station.close(caller, opened);
            if self.has_lock {
                station.drive.unlock(station.now(), opened.node);
            }
            (self.open, self.has_lock, self.is_done) = (None, false, false);
            "close".into()
        } else if self.is_working {
            if removes {
                station.unlink_as(caller, FILE).unwrap();
            }
            (self.is_working, self.is_done, self.turns) = (false, true, self.turns + 1);
            format!("unlink: {removes}")
        } else if locked == Some(opened.node) {
            "held here".into()
        } else {
            let (node, seen, mode) =
                (opened.node, Locker::Draft(opened.draft), LockMode::Exclusive);
            let answer = station.call(|drive, now| {
                let answer = drive.lock_for(now, node, seen, mode, vec![caller.process]);
                drive.note_lock_answer(opened.handle, &answer);
                answer
            });
            self.has_lock = answer.is_ok();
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
    let (keeps_process, always_removes): (bool, bool) = random.random();
    // The third shares the first's workstation.
    let workers = (0..2 + seed % 2).map(|_| Worker { caller: process(), ..Worker::default() });
    let (mut workers, mut stations) = (Vec::from_iter(workers), [a, b]);
    for _ in 0..60 {
        let at = random.random_range(0..workers.len());
        let neighbour = workers.get(2 - at).filter(|it| at != 1 && it.has_lock);
        let locked = neighbour.and_then(|it| Some(it.open.as_ref()?.node));
        let (worker, station) = (&mut workers[at], &mut stations[at % 2]);
        if worker.open.is_none() && !keeps_process {
            worker.caller = process();
        }
        let did = match random.random_range(0..10) {
            0..6 => worker.step(station, locked, habit, always_removes || random.random()),
            6..9 => {
                station.run();
                "run".into()
            }
            _ => {
                hub.pass(Duration::from_millis(2100));
                stations.iter_mut().for_each(Station::run);
                "wait".into()
            }
        };
        trace += &format!("{at} {did}; ");
        if workers.iter().filter(|it| it.is_working).count() > 1 {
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

/// Ann has locked `p/f`, and unlinked it a moment ago.
fn removed_under_a_lock(hub: &Hub, a: &mut Station, editor: &Caller) -> Opened {
    let held = a.open(editor, "p/f", OpenFlags::default()).unwrap();
    lock(a, &held, LockMode::Exclusive).unwrap();
    a.unlink_as(editor, "p/f").unwrap();
    a.run();
    hub.pass(Duration::from_millis(500));
    a.run();
    held
}

#[test]
fn w43_a_refill_under_the_lock_is_still_one_save() {
    for is_killed in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        let held = removed_under_a_lock(&hub, &mut a, &editor);
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "v2");
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/f"), "v1");
        a.flush(&editor, &opened, is_killed);
        a.release(&opened);
        a.release(&held);
        a.drive.unlock(a.now(), held.node);
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", if is_killed { "unfinished:v2" } else { "v2" }]);
    }
}

#[test]
fn w43_locking_the_new_file_does_not_excuse_a_stale_refill() {
    for is_slow in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        a.read(&process(), "p/f");
        b.read(&process(), "p/f");
        b.write(&process(), "p/f", "bob");
        sync(&mut b, &mut a);
        let editor = process();
        removed_under_a_lock(&hub, &mut a, &editor);
        if is_slow {
            a.sync();
        }
        let opened = a.open_empty(&editor, "p/f").unwrap();
        lock(&mut a, &opened, LockMode::Exclusive).unwrap();
        a.put(&opened, "stale");
        a.close(&editor, &opened);
        a.sync();
        assert_eq!(hub.conflicts().len(), 1, "slow: {is_slow}");
    }
}

#[test]
fn w43_a_reader_of_a_removed_file_locks_its_new_one_and_may_write_once_it_has_read_that() {
    for reads_again in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let reader = process();
        a.read(&reader, "p/f");
        b.unlink("p/f").unwrap();
        sync(&mut b, &mut a);
        let anns = a.open(&reader, "p/f", OpenFlags::default()).unwrap();
        lock(&mut a, &anns, LockMode::Exclusive).unwrap();
        sync(&mut a, &mut b);
        let bobs = b.open(&process(), "p/f", OpenFlags::default()).unwrap();
        assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Err(Errno::Locked));
        if reads_again {
            a.judge(|it, now| it.read_through(now, anns.handle));
        }
        a.put(&anns, "pid");
        a.close(&reader, &anns);
        a.sync();
        assert_eq!(hub.conflicts().is_empty(), reads_again);
    }
}
