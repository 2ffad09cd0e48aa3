//! Programs on several workstations that wait for each other's locks.

use super::*;

/// A program that has opened a file.
struct Program(Opened);

impl Program {
    /// One try. `holds` are the locks that it has.
    fn ask(&self, station: &mut Station, may_block: bool, holds: &[&Self]) -> Result<(), Errno> {
        let holds = Vec::from_iter(holds.iter().map(|it| (it.0.node, LockMode::Exclusive)));
        station.call(|drive, now| {
            drive.name_asker(may_block.then_some(1), &holds);
            drive.lock(now, self.0.node, Locker::Draft(self.0.draft), LockMode::Exclusive)
        })
    }

    fn let_go(&self, station: &mut Station) {
        station.drive.unlock(station.now(), self.0.node);
        station.run();
    }
}

/// Three workstations, each with programs that have opened `p/0`, `p/1` and `p/2`.
fn studio() -> (Hub, [Station; 3], [[Program; 3]; 3]) {
    let (hub, mut a, b) = pair();
    (0..3).for_each(|it| a.write(&process(), &format!("p/{it}"), "v1"));
    let mut stations = [a, b, third(&hub)];
    stations.iter_mut().for_each(Station::sync);
    let programs =
        stations.each_mut().map(|it| [0, 1, 2].map(|n| Program(open(it, &format!("p/{n}")))));
    (hub, stations, programs)
}

#[test]
fn w62_a_lock_is_kept_for_whoever_has_waited_longest() {
    for may_block in [true, false] {
        let (hub, mut stations, programs) = studio();
        programs[0][0].ask(&mut stations[0], may_block, &[]).unwrap();
        let (mut holder, mut order) = (0, Vec::new());
        for _ in 0..6 {
            for desk in [holder + 1, holder + 2, holder + 1].map(|it| it % 3) {
                assert_eq!(
                    programs[desk][0].ask(&mut stations[desk], may_block, &[]),
                    Err(Errno::Locked)
                );
            }
            programs[holder][0].let_go(&mut stations[holder]);
            // The last holder is always the quickest to ask.
            holder = [holder, holder + 2, holder + 1]
                .map(|it| it % 3)
                .into_iter()
                .find(|desk| {
                    let (station, Program(it)) = (&mut stations[*desk], &programs[*desk][0]);
                    (0..2).any(|_| {
                        station.drive.name_asker(may_block.then_some(1), &[]);
                        let answer = station.drive.lock(
                            station.now(),
                            it.node,
                            Locker::Draft(it.draft),
                            LockMode::Exclusive,
                        );
                        station.run();
                        answer.is_ok()
                    })
                })
                .unwrap();
            order.push(holder);
            hub.pass(Duration::from_millis(100));
        }
        assert_eq!(order, [1, 2, 0, 1, 2, 0], "{may_block}");
    }
}

#[test]
fn w62_a_waiter_that_has_given_up_gets_nobody_refused() {
    let (hub, [mut a, mut b, _], [anns, bobs, _]) = studio();
    anns[0].ask(&mut a, false, &[]).unwrap();
    assert_eq!(bobs[0].ask(&mut b, true, &[]), Err(Errno::Locked));
    anns[0].let_go(&mut a);
    let began = hub.time();
    assert_eq!(anns[0].ask(&mut a, false, &[]), Ok(()));
    assert!(hub.time().since(began) < Duration::from_secs(1));
}

/// Each of the first workstations has one lock, and those that `waits` lets ask for the next one's.
/// Returns whoever is first told of a deadlock.
fn deadlocked(count: usize, waits: impl Fn(usize, usize) -> Option<bool>) -> Option<usize> {
    let (hub, mut stations, programs) = studio();
    (0..count).for_each(|it| programs[it][it].ask(&mut stations[it], true, &[]).unwrap());
    let turns = (0..6).flat_map(|round| (0..count).map(move |desk| (round, desk)));
    turns.into_iter().find_map(|(round, desk)| {
        hub.pass(Duration::from_millis(150));
        let holds = Vec::from_iter(waits(round, desk)?.then_some(&programs[desk][desk]));
        match programs[desk][(desk + 1) % count].ask(&mut stations[desk], true, &holds) {
            Err(Errno::Locked) => None,
            Err(Errno::Deadlock) => Some(desk),
            other => panic!("{other:?}"),
        }
    })
}

#[test]
fn w22_the_program_that_closes_a_cycle_between_workstations_is_told() {
    assert_eq!([2, 3].map(|count| deadlocked(count, |_, _| Some(true))), [Some(1), Some(2)]);
}

#[test]
fn w22_no_program_is_told_if_another_holds_the_lock_or_the_first_has_stopped_waiting() {
    assert_eq!(deadlocked(2, |_, desk| Some(desk == 1)), None);
    assert_eq!(deadlocked(2, |round, desk| (round == 0 || desk == 1).then_some(true)), None);
}

#[test]
fn z182_a_deadlock_is_not_told_to_the_next_program_when_its_own_has_been_interrupted() {
    let (hub, [mut a, mut b, _], [anns, bobs, _]) = studio();
    anns[0].ask(&mut a, true, &[]).unwrap();
    bobs[1].ask(&mut b, true, &[]).unwrap();
    for round in 0..2 {
        hub.pass(Duration::from_millis(150));
        assert_eq!(anns[1].ask(&mut a, true, &[&anns[0]]), Err(Errno::Locked));
        hub.pass(Duration::from_millis(150));
        if round == 0 {
            assert_eq!(bobs[0].ask(&mut b, true, &[&bobs[1]]), Err(Errno::Locked));
        }
    }
    let Program(wanted) = &bobs[0];
    b.drive.name_asker(Some(1), &[(bobs[1].0.node, LockMode::Exclusive)]);
    let asked =
        b.drive.lock(b.now(), wanted.node, Locker::Draft(wanted.draft), LockMode::Exclusive);
    assert!(matches!(asked, Err(Stop::Need(_))));
    b.run();
    assert_eq!(bobs[0].ask(&mut b, false, &[]), Err(Errno::Locked));
}
