//! Three desks take turns to add one to a number, while messages overtake each other, the hub comes
//! and goes for each, and desks restart. A lock never has two holders, and no turn is lost or conflicts.
//!
//! `OFFICE_FIRST_SEED` and `OFFICE_SEEDS` choose other seeds, and more.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const SEEDS: u64 = 150;
const STEPS: usize = 600;
const LOCK: &str = "p/bin.lck";

enum Message {
    Greeting,
    Question(Question),
    /// Its asker has restarted, and so will hear no answer.
    Orphaned(Question),
    Answer((MachineId, u64), Option<LockAnswer>),
}

#[derive(Default)]
enum Program {
    #[default]
    Idle,
    /// With the file that it has opened, unless the lock is a name.
    Wanting(Caller, Option<Opened>),
    Holding(Caller, Option<Opened>),
}

struct Run {
    office: Office,
    rng: StdRng,
    uses_flock: bool,
    /// For a lock that is a folder, each desk's that has yet to be confirmed.
    folders: Option<[Option<Stat>; 3]>,
    programs: [Program; 3],
    is_online: [bool; 3],
    /// From, to, and what.
    messages: Vec<(usize, usize, Message)>,
    edit_count: usize,
    story: Vec<String>,
}

impl Run {
    fn step(&mut self) {
        let desk = self.rng.random_range(0..NAMES.len());
        match self.rng.random_range(0..100) {
            0..30 => self.run_program(desk),
            30..72 if !self.messages.is_empty() => {
                let any = self.rng.random_range(0..self.messages.len());
                self.deliver(any);
            }
            30..84 => self.run_desk(desk),
            84..92 => self.office.hub.pass(Duration::from_millis(50)),
            92..98 => self.set_online(desk, !self.is_online[desk]),
            98 => self.restart(desk),
            _ => self.let_leases_lapse(),
        }
        for desk in 0..NAMES.len() {
            for question in self.office.take_questions(desk) {
                self.messages.push((
                    desk,
                    question.0.0.0 as usize - 1,
                    Message::Question(question),
                ));
            }
        }
        let holders = self.programs.iter().filter(|it| matches!(it, Program::Holding(..)));
        assert!(holders.count() <= 1, "two holders: {}", self.story.join("; "));
    }

    fn tell(&mut self, desk: usize, what: impl std::fmt::Display) {
        self.story.push(format!("{} {what}", NAMES[desk]));
    }

    fn run_desk(&mut self, desk: usize) {
        self.tell(desk, "runs");
        self.office.desks[desk].run();
    }

    fn run_program(&mut self, desk: usize) {
        self.programs[desk] = match std::mem::take(&mut self.programs[desk]) {
            Program::Idle => {
                let (caller, station) = (process(), &mut self.office.desks[desk]);
                let opened = self
                    .uses_flock
                    .then(|| station.open(&caller, "p/bin.avb", OpenFlags::default()));
                opened.transpose().map_or(Program::Idle, |it| Program::Wanting(caller, it))
            }
            Program::Wanting(caller, opened) => self.try_lock(desk, caller, opened),
            Program::Holding(caller, opened) if self.rng.random_ratio(1, 4) => {
                self.tell(desk, "saves");
                self.edit_count += 1;
                match &opened {
                    None => self.office.edit(desk),
                    Some(opened) => {
                        let station = &mut self.office.desks[desk];
                        let count: usize = station.disk.drafts[&opened.draft].parse().unwrap();
                        station.judge(|it, now| it.read_through(now, opened.handle));
                        station.put(opened, &(count + 1).to_string());
                        station.fsync(opened);
                    }
                }
                Program::Holding(caller, opened)
            }
            Program::Holding(caller, opened) => {
                self.tell(desk, "unlocks");
                self.let_go(desk, &caller, opened);
                Program::Idle
            }
        }
    }

    fn try_lock(&mut self, desk: usize, caller: Caller, opened: Option<Opened>) -> Program {
        let (folder, name) = self.office.place(desk, LOCK);
        let station = &mut self.office.desks[desk];
        let now = station.now();
        let answer = match &opened {
            Some(it) => {
                station.drive.lock(now, it.node, Locker::Draft(it.draft), LockMode::Exclusive)
            }
            None if let Some(folders) = &mut self.folders => (|| {
                let made = folders[desk].take().map(Ok);
                let made =
                    made.unwrap_or_else(|| station.drive.make_folder(now, folder, &name, 0o755))?;
                let answer = station.drive.confirm_name(now, &made);
                folders[desk] = matches!(answer, Err(Stop::Need(_))).then_some(made);
                answer
            })(),
            None => station.drive.create(now, &caller, folder, &name, 0o644).map(|made| {
                station.put(&made, "");
                station.close(&caller, &made);
            }),
        };
        self.tell(desk, format!("tries: {answer:?}"));
        match answer {
            Ok(()) => Program::Holding(caller, opened),
            Err(Stop::Need(_)) => Program::Wanting(caller, opened),
            Err(Stop::Refused(_)) => {
                opened.into_iter().for_each(|it| self.let_go(desk, &caller, Some(it)));
                Program::Idle
            }
        }
    }

    fn let_go(&mut self, desk: usize, caller: &Caller, opened: Option<Opened>) {
        let station = &mut self.office.desks[desk];
        match opened {
            Some(opened) => {
                station.drive.unlock(station.now(), opened.node);
                station.close(caller, &opened);
            }
            None if self.folders.is_some() => station.rmdir(LOCK).unwrap(),
            None => station.unlink_as(caller, LOCK).unwrap(),
        }
    }

    fn deliver(&mut self, which: usize) {
        let (from, to, message) = self.messages.swap_remove(which);
        let now = self.office.desks[to].now();
        match message {
            Message::Greeting => {
                self.tell(from, format!("greets {}", NAMES[to]));
                self.office.desks[to].drive.handle_greeting(id(from));
            }
            Message::Question(question) => {
                let answer = self.office.answer(from, &question);
                self.tell(to, format!("answers {}: {answer:?}", NAMES[from]));
                self.messages.push((to, from, Message::Answer(question.0, answer)));
            }
            Message::Orphaned(question) => {
                let answer = self.office.answer(from, &question);
                self.tell(to, format!("answers {}'s last run: {answer:?}", NAMES[from]));
            }
            Message::Answer(asked, answer) => {
                self.tell(to, format!("hears {}", NAMES[from]));
                self.office.desks[to].drive.handle_colleagues_answer(now, asked, answer);
            }
        }
    }

    fn greet(&mut self, desk: usize) {
        if self.office.desks[desk].drive.must_greet() {
            let others = (0..NAMES.len()).filter(|it| *it != desk);
            self.messages.extend(others.map(|it| (desk, it, Message::Greeting)));
        }
    }

    fn set_online(&mut self, desk: usize, is_online: bool) {
        self.tell(desk, if is_online { "has the hub" } else { "loses the hub" });
        self.is_online[desk] = is_online;
        if is_online {
            self.office.desks[desk].connect();
        } else {
            self.office.desks[desk].disconnect();
            self.greet(desk);
        }
    }

    /// A lock file outlasts it. One that its program never got would be left for a person to delete.
    fn restart(&mut self, desk: usize) {
        match (&self.programs[desk], self.uses_flock) {
            (_, true) => self.programs[desk] = Program::Idle,
            (Program::Wanting(..), false) => return,
            _ => {}
        }
        self.tell(desk, "restarts");
        self.messages.retain(|(_, to, it)| !(*to == desk && matches!(it, Message::Answer(..))));
        for (from, _, message) in &mut self.messages {
            if let Message::Question(question) = message
                && *from == desk
            {
                *message = Message::Orphaned(question.clone());
            }
        }
        self.office.restart(desk);
        self.greet(desk);
    }

    /// A greeting takes far less time than that.
    fn let_leases_lapse(&mut self) {
        while !self.messages.is_empty() {
            self.deliver(0);
        }
        self.story.push("24 s pass".into());
        for _ in 0..8 {
            self.office.desks.iter_mut().for_each(Station::run);
            self.office.hub.pass(Duration::from_secs(3));
        }
    }

    fn finish(mut self) -> usize {
        for desk in 0..NAMES.len() {
            if let Program::Holding(caller, opened) = std::mem::take(&mut self.programs[desk]) {
                self.let_go(desk, &caller, opened);
            }
            if !self.is_online[desk] {
                self.set_online(desk, true);
            }
        }
        (0..2).for_each(|_| self.office.desks.iter_mut().for_each(Station::sync));
        let (hub, story) = (&self.office.hub, self.story.join("; "));
        let expected = Vec::from_iter((0..=self.edit_count).map(|it| it.to_string()));
        assert_eq!(hub.history("p/bin.avb"), expected, "{story}");
        assert_eq!(hub.conflicts(), [""; 0], "{story}");
        self.edit_count
    }
}

fn take_turns(uses_flock: bool, uses_folder: bool) {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (first, seeds) = (number("OFFICE_FIRST_SEED", 0), number("OFFICE_SEEDS", SEEDS));
    let run = |seed| {
        let (programs, messages, story) =
            (Default::default(), Vec::new(), vec![format!("seed {seed}")]);
        let (office, rng, is_online) = (Office::new(), StdRng::seed_from_u64(seed), [true; 3]);
        let mut run = Run {
            office,
            rng,
            uses_flock,
            folders: uses_folder.then(Default::default),
            programs,
            is_online,
            messages,
            edit_count: 0,
            story,
        };
        (0..STEPS).for_each(|_| run.step());
        run.finish()
    };
    let edit_count: usize = (first..first + seeds).map(run).sum();
    assert!(edit_count as u64 > seeds, "only {edit_count} turns were taken");
}

#[test]
fn desks_take_turns_under_a_lock_file() {
    take_turns(false, false);
}

#[test]
fn desks_take_turns_under_flock() {
    take_turns(true, false);
}

#[test]
fn desks_take_turns_under_a_lock_folder() {
    take_turns(false, true);
}
