//! The threads of one program race on one file, a call at a time. Alone, it has nobody to conflict with.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use rushes_drive::Touch;

use crate::support::*;

const SEEDS: u64 = 3000;
const STEPS: usize = 120;

#[derive(Clone, Copy, Debug)]
enum Step {
    Open(&'static str, OpenFlags),
    Write,
    ReadThrough,
    Close,
    Unlink,
    Rename,
    OpenToRead,
    Read,
}

const TEMPORARY: &str = "p/.f.Xy12zQ";
const EMPTYING: OpenFlags = OpenFlags { truncate: true, append: false };
const THREADS: [&[Step]; 6] = {
    use Step::*;
    [
        &[Open(TEMPORARY, EMPTYING), Write, Close, Rename],
        &[Unlink, Open("p/f", EMPTYING), Write, Close],
        &[Open("p/f", EMPTYING), Write, Close],
        &[Open("p/f", OpenFlags { truncate: false, append: true }), Write, Close],
        &[Open("p/f", OpenFlags { truncate: false, append: false }), ReadThrough, Close],
        &[OpenToRead, Read],
    ]
};

#[derive(Default)]
struct Thread {
    next: usize,
    opened: Option<Opened>,
    reading: Option<Stat>,
}

fn race(seed: u64, restarts_always: bool) -> Result<(), Vec<String>> {
    let (hub, mut a, _b) = pair_with_file();
    a.restarts_always = restarts_always;
    let (program, mut random) = (process(), StdRng::seed_from_u64(seed));
    let mut threads = THREADS.map(|_| Thread::default());
    let (mut closed, mut trace) = (Vec::<Opened>::new(), Vec::new());
    for count in 0..random.random_range(0..STEPS) {
        let who = random.random_range(0..THREADS.len() + 3);
        let Some(thread) = threads.get_mut(who) else {
            if who == THREADS.len() {
                trace.push("the hub answers".into());
                a.run();
            } else if !closed.is_empty() {
                let opened = closed.swap_remove(random.random_range(0..closed.len()));
                trace.push(format!("{:?} is released", opened.handle));
                a.release(&opened);
            }
            continue;
        };
        let step = THREADS[who][thread.next % THREADS[who].len()];
        let is_awaited =
            |it: Result<Stat, Stop>| matches!(it, Err(Stop::Need(Need::Release { .. })));
        if [TEMPORARY, "p/f"].iter().any(|it| is_awaited(a.drive.locate(a.now(), &path(it)))) {
            hub.pass(std::time::Duration::from_millis(30));
        }
        thread.next += 1;
        match (step, &thread.opened) {
            (Step::Open(name, flags), _) => thread.opened = a.open(&program, name, flags).ok(),
            (Step::Write, Some(opened)) => a.put(opened, &count.to_string()),
            (Step::ReadThrough, Some(opened)) => {
                a.judge(|it, now| it.read_through(now, opened.handle))
            }
            (Step::Close, Some(opened)) => {
                a.flush(&program, opened, false);
                closed.extend(thread.opened.take());
            }
            (Step::Unlink, _) => _ = a.unlink_as(&program, "p/f"),
            (Step::Rename, _) => _ = a.rename(&program, TEMPORARY, "p/f"),
            (Step::OpenToRead, _) => thread.reading = a.stat("p/f").ok(),
            (Step::Read, _) => {
                if let Some(Stat { node, saved: Some(saved), .. }) = thread.reading.take() {
                    a.judge(|it, now| it.open_read(now, &program, node, saved.version));
                }
            }
            _ => {}
        }
        trace.push(format!("{who}: {step:?} {:?}", thread.opened.as_ref().map(|it| it.handle)));
    }
    threads.iter().flat_map(|it| &it.opened).for_each(|it| a.close(&program, it));
    closed.iter().for_each(|it| a.release(it));
    a.sync();
    if hub.conflicts().is_empty() { Ok(()) } else { Err(trace) }
}

#[test]
fn w16_a_program_whose_threads_race_on_a_file_never_conflicts_with_itself() {
    assert_no_race_conflicts(SEEDS, false);
}

#[test]
fn nor_does_it_with_a_restart_before_every_call() {
    assert_no_race_conflicts(SEEDS / 30, true);
}

fn assert_no_race_conflicts(seeds: u64, restarts_always: bool) {
    let failure = |seed| Some((seed, race(seed, restarts_always).err()?));
    let failures: Vec<_> = (0..seeds).filter_map(failure).collect();
    let shortest = failures.iter().min_by_key(|(_, trace)| trace.len());
    assert!(failures.is_empty(), "{} seeds, such as {shortest:#?}", failures.len());
}

#[test]
fn w31_a_write_between_a_withdrawal_and_its_release_is_saved_with_the_writers_earlier_ones() {
    let (_hub, mut a, _b) = pair_with_file();
    let (logger, replacer) = (process(), process());
    let half = a.open_empty(&replacer, "p/f").unwrap();
    a.put(&half, "half");
    let flags = rushes_drive::OpenFlags { truncate: false, append: true };
    let log = a.open(&logger, "p/f", flags).unwrap();
    assert!(a.drive.judge_mut().route_change(log.handle, Touch::Adding).also.is_some());
    a.put(&log, "half+1");
    a.flush(&replacer, &half, true);
    assert!(a.drive.judge_mut().withdraw_replacement(half.handle).is_some());
    // The draft is the logger's again, and a new ground would lack what it has written.
    assert_eq!(a.drive.judge_mut().route_change(log.handle, Touch::Adding).also, None);
}
