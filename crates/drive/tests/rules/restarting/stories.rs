//! Programs work at random on two desks, a call at a time, with files open and locked. Each story is told
//! again with a new process on Ann's desk between every two calls, and once more with a crash.
//!
//! `STORY_FIRST_SEED` and `STORY_SEEDS` choose other seeds, and more.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::prelude::*;

use crate::support::*;

const SEEDS: u64 = 100;
const STEPS: usize = 50;
const FILES: [&str; 7] =
    ["p/f", "p/g.0001.exr", "p/d/f", "p/f~", "p/.f.Xy12zQ", "p/f.bak", "p/f.lock"];

#[derive(Clone, Copy, PartialEq)]
enum Telling {
    Plain,
    Restarted,
    CrashedAt(usize),
}

struct Program {
    caller: Caller,
    open: Option<Opened>,
    /// What it has written since it last synced.
    unsaved: Option<String>,
    has_lock: bool,
}

struct Story {
    hub: Hub,
    desks: [Station; 2],
    /// The last is Bob's.
    programs: [Program; 4],
    /// Each call, with its answer.
    calls: Vec<String>,
    /// What a `close` or an `fsync` has confirmed.
    saved: BTreeSet<String>,
    saved_before_crash: BTreeSet<String>,
    restart_count: usize,
    /// A crash has given a program an error.
    has_failed: bool,
}

impl Story {
    fn tell(seed: u64, telling: Telling) -> Self {
        let (hub, a, b) = pair_with_file();
        let programs = [process(), process(), shell(), process()].map(|caller| Program {
            caller,
            open: None,
            unsaved: None,
            has_lock: false,
        });
        let (calls, saved, saved_before_crash, restart_count, has_failed) = Default::default();
        let mut story = Self {
            hub,
            desks: [a, b],
            programs,
            calls,
            saved,
            saved_before_crash,
            restart_count,
            has_failed,
        };
        let random = &mut StdRng::seed_from_u64(seed);
        for step in 0..STEPS {
            match telling {
                Telling::Restarted => story.restart_count += usize::from(story.desks[0].make_way()),
                Telling::CrashedAt(at) if at == step => story.crash(),
                _ => {}
            }
            // A new process follows a folder only from its next use, so offline it could be older.
            ["p", "p/d"].iter().for_each(|it| drop(story.desks[0].list(it)));
            story.desks.iter_mut().for_each(Station::run);
            story.step(random, step);
            story.desks.iter_mut().for_each(Station::run);
        }
        (0..story.programs.len()).for_each(|who| story.close(who, false));
        let [a, b] = &mut story.desks;
        a.stall_uploads_from = u64::MAX;
        a.connect();
        // A restart may cost time, so her delays are waited out before his.
        story.hub.pass(Duration::from_secs(5));
        (0..3).for_each(|_| sync(a, b));
        story
    }

    fn step(&mut self, random: &mut StdRng, step: usize) {
        // As many are drawn whatever happens, so that every telling has the same ones.
        let (who, what) = (random.random_range(0..self.programs.len()), random.random_range(0..20));
        let [name, other] =
            [(); 2].map(|()| FILES[random.random_range(0..10usize).saturating_sub(3)]);
        let (style, [truncate, append]) = (*Style::ALL.choose(random).unwrap(), random.random());
        let (Program { caller, open, unsaved, has_lock }, text) =
            (&mut self.programs[who], format!("by {step}"));
        let desk = &mut self.desks[who / 3];
        // Those would wait for ever.
        if what == 15 || [name, other].contains(&"p/f.lock") {
            desk.stall_uploads_from = u64::MAX;
        }
        let call = match (what, &*open) {
            (0, _) => {
                self.pause();
                "a pause".into()
            }
            (1, _) if who < 2 => {
                let a = &mut self.desks[0];
                if a.drive.can_commit() {
                    a.disconnect()
                } else {
                    a.connect()
                }
                format!("online: {}", a.drive.can_commit())
            }
            (1, _) => {
                // A new process asks for its receipts again, so none may be waiting to be used.
                self.pause();
                self.desks[0].stall_uploads_from ^= u64::MAX;
                "uploads stall, or go on".into()
            }
            (2..5, _) => format!(
                "read {name}: {:?}",
                desk.look(caller, name).map(|_| desk.read(caller, name))
            ),
            (5 | 6, _) => format!("rename {name} {other}: {:?}", desk.rename(caller, name, other)),
            (7, _) => format!("unlink {name}: {:?}", desk.unlink_as(caller, name)),
            (8, _) if truncate => format!("mkdir: {:?}", desk.mkdir("p/d").map(drop)),
            (8, _) => format!("rmdir: {:?}", desk.rmdir("p/d")),
            (9..12, None) => {
                let answer = desk.save(caller, name, &text, style);
                self.saved.extend(answer.is_ok().then_some(text));
                format!("save {name} {style:?}: {answer:?}")
            }
            (_, None) => {
                let flags = OpenFlags { truncate, append: append && !truncate };
                let answer = desk.open(caller, name, flags).map(|it| desk.text_of(open.insert(it)));
                format!("open {name} {flags:?}: {answer:?}")
            }
            (9..13, Some(opened)) => {
                desk.put(opened, unsaved.insert(text));
                "write".into()
            }
            (13, Some(opened)) => {
                desk.judge(|it, now| it.read_through(now, opened.handle));
                format!("read through: {}", desk.text_of(opened))
            }
            (14, Some(opened)) => {
                desk.fsync(opened);
                self.saved.extend(unsaved.take());
                "fsync".into()
            }
            (15, Some(opened)) if !*has_lock => {
                let answer = desk.lock_open(caller, opened);
                *has_lock = answer.is_ok();
                format!("lock: {answer:?}")
            }
            (_, Some(_)) => {
                self.close(who, what == 16 && append);
                format!("close, killed: {}", what == 16 && append)
            }
        };
        self.calls.push(format!("{who} {call}"));
    }

    fn pause(&mut self) {
        self.hub.pass(Duration::from_secs(5));
        self.desks.iter_mut().for_each(Station::sync);
    }

    fn close(&mut self, who: usize, is_killed: bool) {
        let (program, desk) = (&mut self.programs[who], &mut self.desks[who / 3]);
        let Some(opened) = program.open.take() else { return };
        desk.flush(&program.caller, &opened, is_killed);
        std::mem::take(&mut program.has_lock).then(|| desk.unlock_open(&opened));
        desk.release(&opened);
        self.saved.extend(program.unsaved.take().filter(|_| !is_killed));
    }

    /// Each writer gets EIO, and its program closes it.
    fn crash(&mut self) {
        self.saved_before_crash = self.saved.clone();
        for program in &mut self.programs[..3] {
            self.has_failed |= program.open.take().is_some();
            (program.unsaved, program.has_lock) = (None, false);
        }
        self.desks[0].hand_over(&[]);
    }

    /// What each desk shows in the end, with the sides of conflicts.
    fn ending(&mut self) -> Vec<String> {
        let look = |desk: &mut Station| {
            let files = FILES.map(|it| desk.stat(it).map(|_| desk.peek(it)));
            let folders =
                Vec::from_iter(["p", "p/d"].into_iter().filter(|it| desk.stat(it).is_ok()));
            let sides = BTreeSet::from_iter(folders.into_iter().flat_map(|it| desk.sides(it)));
            format!("{files:?} {sides:?}")
        };
        self.desks.iter_mut().map(look).collect()
    }

    /// In any history, in the trash or not.
    fn kept(&self) -> BTreeSet<String> {
        let versions = self.hub.everything().into_values().flatten().flat_map(|it| it.1);
        versions.filter_map(|it| Some(self.hub.text(&it.content?))).collect()
    }
}

fn seeds() -> std::ops::Range<u64> {
    let number = |name| std::env::var(name).ok().map(|it| it.parse().unwrap());
    let first = number("STORY_FIRST_SEED").unwrap_or(0);
    first..first + number("STORY_SEEDS").unwrap_or(SEEDS)
}

fn difference(plain: &mut Story, other: &mut Story) -> Option<String> {
    let same = plain.calls.iter().zip(&other.calls).take_while(|it| it.0 == it.1).count();
    let (wanted, got) = match same < plain.calls.len() {
        true => (plain.calls[same].clone(), other.calls[same].clone()),
        false => (plain.ending().join("\n"), other.ending().join("\n")),
    };
    (wanted != got)
        .then(|| format!("{}\nwanted {wanted}\ngot    {got}", plain.calls[..same].join("\n")))
}

fn assert_none(differences: Vec<(u64, String)>) {
    let seeds = Vec::from_iter(differences.iter().map(|it| it.0));
    if let Some((seed, shortest)) = differences.iter().min_by_key(|it| it.1.len()) {
        panic!("seeds {seeds:?} differ, and {seed} soonest:\n{shortest}");
    }
}

#[test]
fn a_restart_between_every_two_calls_changes_no_answer() {
    let (mut differences, mut restart_count) = (Vec::new(), 0);
    for seed in seeds() {
        let [mut plain, mut other] =
            [Telling::Plain, Telling::Restarted].map(|it| Story::tell(seed, it));
        differences.extend(difference(&mut plain, &mut other).map(|it| (seed, it)));
        restart_count += other.restart_count;
    }
    assert_none(differences);
    assert!(restart_count > seeds().count() * STEPS * 3 / 4, "only {restart_count} were allowed");
}

#[test]
fn a_crash_changes_no_answer_or_gives_an_error_and_loses_no_save() {
    let mut differences = Vec::new();
    for seed in seeds() {
        let tellings = [Telling::Plain, Telling::CrashedAt(seed as usize % STEPS)];
        let [mut plain, mut other] = tellings.map(|it| Story::tell(seed, it));
        if !other.has_failed {
            differences.extend(difference(&mut plain, &mut other).map(|it| (seed, it)));
        }
        // Even with no crash, a save that its own desk replaces at once may be in no history.
        let (wanted, kept) = (&other.saved_before_crash & &plain.kept(), other.kept());
        let lost = wanted.difference(&kept).next();
        differences.extend(lost.map(|it| (seed, format!("{}\nlost {it}", other.calls.join("\n")))));
    }
    assert_none(differences);
}
