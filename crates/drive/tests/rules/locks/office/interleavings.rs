//! Three desks take turns to add one to a number, while messages overtake each other, the hub comes
//! and goes for each, and desks restart. A lock never has two holders, and no turn is lost or conflicts.
//! With a slow hub, batches and their answers also take time, or outlast a cut, and no lock may be left.
//! In an unsettled office, desks pause and their lists differ, and Bob moves a `flock`ed file without its lock.
//!
//! `OFFICE_FIRST_SEED` and `OFFICE_SEEDS` choose other seeds, and more.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rushes_ledger::limits::lower_bounds_to;
use rushes_ledger::{Command, Outcome, Position, Reply, Submission};

use super::*;

const SEEDS: u64 = 150;
const STEPS: usize = 600;
const LOCK: &str = "p/bin.lck";
const OWNER: &str = "p/bin.lck/owner";

enum Message {
    Greeting,
    Question(Question),
    /// Its asker has restarted, and so will hear no answer.
    Orphaned(Question),
    Answer((MachineId, u64), Option<LockAnswer>),
}

/// On its way to the hub, or back.
struct Batch {
    desk: usize,
    sent: Vec<Submission>,
    answer: Option<(Position, Vec<Outcome>)>,
    /// Its desk has lost the hub or restarted, and so will hear no answer.
    is_orphaned: bool,
}

#[derive(Default)]
enum Program {
    #[default]
    Idle,
    /// With the file that it has opened, unless the lock is a name.
    Wanting(Caller, Option<Opened>),
    Holding(Caller, Option<Opened>),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Kind {
    #[default]
    File,
    Flock,
    Folder,
    /// A file that is renamed to the lock's name.
    Rename,
}

#[derive(Clone, Copy, Default)]
struct Plan {
    kind: Kind,
    is_hub_slow: bool,
    is_unsettled: bool,
    /// Programs outlast their desks' restarts, with their `flock`s.
    hands_over: bool,
}

struct Run {
    office: Office,
    rng: StdRng,
    uses_flock: bool,
    /// For a lock that is a folder, each desk's that has yet to be confirmed.
    folders: Option<[Option<Stat>; 3]>,
    /// Likewise for a rename. Its source is there while the desk wants the lock.
    renames: Option<[Option<RenameClaim>; 3]>,
    hands_over: bool,
    /// The holder's desk has restarted, and so it saves no more.
    is_inherited: bool,
    programs: [Program; 3],
    is_online: [bool; 3],
    /// From, to, and what.
    messages: Vec<(usize, usize, Message)>,
    /// Then each lock also names its holder.
    is_hub_slow: bool,
    batches: Vec<Batch>,
    is_unsettled: bool,
    /// Every path that the file has had.
    paths: Vec<String>,
    /// It runs and hears nothing, and is waited for.
    paused: Option<usize>,
    edit_count: usize,
    story: Vec<String>,
}

impl Drop for Run {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.story.join("\n"));
        }
    }
}

impl Run {
    fn step(&mut self) {
        let desk = self.rng.random_range(0..NAMES.len());
        if self.is_unsettled && self.rng.random_ratio(1, 20) {
            self.unsettle(desk);
        }
        match self.rng.random_range(0..100) {
            0..30 | 72..84 | 92..99 if self.paused == Some(desk) => {}
            0..30 => self.run_program(desk),
            30..72 if !self.messages.is_empty() => {
                let any = self.rng.random_range(0..self.messages.len());
                if self.paused != Some(self.messages[any].1) {
                    self.deliver(any);
                }
            }
            30..60 if !self.batches.is_empty() => {
                let any = self.rng.random_range(0..self.batches.len());
                self.carry_batch(any);
            }
            30..84 => self.run_desk(desk),
            84..92 => self.office.hub.pass(Duration::from_millis(50)),
            92..98 => self.set_online(desk, !self.is_online[desk]),
            98 => self.restart(desk),
            _ => self.let_leases_lapse(),
        }
        self.post_questions();
    }

    fn unsettle(&mut self, desk: usize) {
        match self.rng.random_range(0..4) {
            0 if self.uses_flock && matches!(self.programs[BOB], Program::Idle) => {
                let (from, number) = (self.path_at(BOB), self.paths.len());
                let bob = &mut self.office.desks[BOB];
                let to = match self.rng.random() {
                    true => format!("p/bin {number}.avb"),
                    false => bob
                        .mkdir(&format!("p/{number}"))
                        .map(|_| format!("p/{number}/bin.avb"))
                        .unwrap(),
                };
                if from.is_some_and(|it| bob.rename(&process(), &it, &to).is_ok()) {
                    self.tell(BOB, format!("moves it to {to}"));
                    self.paths.push(to);
                }
            }
            1 => self.paused = Some(desk),
            2 => {
                self.tell(desk, "knows its colleagues only by their cards");
                let drive = &mut self.office.desks[desk].drive;
                drive.set_colleagues(Default::default());
                let editor = User { all_projects: true, ..User::default() };
                for other in (0..NAMES.len()).filter(|it| *it != desk) {
                    drive.set_claimant(id(other), Some((NAMES[other].into(), editor.clone())));
                }
            }
            _ => self.paused = None,
        }
    }

    fn path_at(&mut self, desk: usize) -> Option<String> {
        let station = &mut self.office.desks[desk];
        match &self.paths[..] {
            [only] => Some(only.clone()),
            all => all.iter().rfind(|it| station.stat(it).is_ok()).cloned(),
        }
    }

    fn post_questions(&mut self) {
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
        assert!(holders.count() <= 1, "two holders");
    }

    fn tell(&mut self, desk: usize, what: impl std::fmt::Display) {
        self.story.push(format!("{} {what}", NAMES[desk]));
    }

    fn run_desk(&mut self, desk: usize) {
        self.tell(desk, "runs");
        let station = &mut self.office.desks[desk];
        if self.is_hub_slow {
            station.divert_next_batch = true;
            station.is_lagging = self.rng.random_ratio(1, 4);
            station.stall_uploads_from = if self.rng.random() { 1 } else { u64::MAX };
        }
        station.run();
        station.divert_next_batch = false;
        let sent = std::mem::take(&mut station.diverted);
        if !sent.is_empty() {
            self.batches.push(Batch { desk, sent, answer: None, is_orphaned: false });
        }
    }

    fn carry_batch(&mut self, which: usize) {
        let mut batch = self.batches.swap_remove(which);
        let (desk, hub) = (batch.desk, &self.office.hub);
        if let Some((position, outcomes)) = batch.answer {
            let ids = batch.sent.iter().map(|it| it.operation.id);
            let station = &mut self.office.desks[desk];
            station.drive.handle_outcomes(station.now(), position, ids.zip(outcomes));
            return self.tell(desk, "hears the hub");
        }
        let command = Command::Submit { actor: id(desk).into(), submissions: batch.sent.clone() };
        let Reply::Outcomes(outcomes) = hub.run(command) else { panic!("no outcomes") };
        batch.answer = Some((hub.position(), outcomes.clone()));
        for (sent, outcome) in batch.sent.iter().zip(outcomes) {
            self.tell(desk, format!("is judged: {:?} {outcome:?}", sent.operation));
        }
        self.batches.extend((!batch.is_orphaned).then_some(batch));
    }

    fn orphan_batches(&mut self, desk: usize) {
        let station = &mut self.office.desks[desk];
        for batch in self.batches.iter_mut().filter(|it| it.desk == desk && !it.is_orphaned) {
            station
                .drive
                .handle_unanswered(station.now(), batch.sent.iter().map(|it| it.operation.id));
            batch.is_orphaned = true;
        }
        self.batches.retain(|it| !it.is_orphaned || it.answer.is_none());
    }

    fn deliver_all(&mut self) {
        while !self.messages.is_empty() {
            self.deliver(0);
        }
        while !self.batches.is_empty() {
            self.carry_batch(0);
        }
        for station in &mut self.office.desks {
            (station.is_lagging, station.stall_uploads_from) = (false, u64::MAX);
        }
    }

    fn run_program(&mut self, desk: usize) {
        self.programs[desk] = match std::mem::take(&mut self.programs[desk]) {
            Program::Idle => {
                let Some(path) = self.path_at(desk) else { return };
                let (caller, station) = (process(), &mut self.office.desks[desk]);
                if self.renames.is_some() {
                    station.write(&caller, &format!("p/claim-{}", NAMES[desk]), NAMES[desk]);
                }
                let opened =
                    self.uses_flock.then(|| station.open(&caller, &path, OpenFlags::default()));
                opened.transpose().map_or(Program::Idle, |it| Program::Wanting(caller, it))
            }
            Program::Wanting(caller, opened) => self.try_lock(desk, caller, opened),
            Program::Holding(caller, opened)
                if !self.is_inherited && self.rng.random_ratio(1, 4) =>
            {
                self.tell(desk, "saves");
                self.edit_count += 1;
                match &opened {
                    None => self.office.edit(desk),
                    Some(opened) => {
                        let station = &mut self.office.desks[desk];
                        let count: usize = station.disk.drafts[&opened.draft].parse().unwrap();
                        assert_eq!(count + 1, self.edit_count, "a holder has missed a turn");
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
                answer.inspect(|()| {
                    if self.is_hub_slow {
                        let owner = station.open_empty(&caller, OWNER).unwrap();
                        station.put(&owner, NAMES[desk]);
                        station.close(&caller, &owner);
                    }
                })
            })(),
            None if let Some(renames) = &mut self.renames => {
                let source = Name::new(format!("claim-{}", NAMES[desk])).unwrap();
                let answer = (|| {
                    if renames[desk].is_none() {
                        station.drive.rename(
                            now,
                            &caller,
                            (folder, &source),
                            (folder, &name),
                            false,
                        )?;
                        renames[desk] = station.drive.rename_claim(now, folder, &name);
                    }
                    renames[desk]
                        .as_ref()
                        .map_or(Ok(()), |it| station.drive.confirm_rename(now, it, true))
                })();
                renames[desk].take_if(|_| !matches!(answer, Err(Stop::Need(_))));
                if let Err(Stop::Refused(_)) = answer {
                    station
                        .unlink_as(&caller, &format!("p/{source}"))
                        .expect("a refused rename changes nothing");
                }
                answer
            }
            None => station.drive.create(now, &caller, folder, &name, 0o644).map(|made| {
                station.put(&made, if self.is_hub_slow { NAMES[desk] } else { "" });
                station.close(&caller, &made);
            }),
        };
        self.tell(desk, format!("tries: {answer:?}"));
        match answer {
            Ok(()) => {
                self.is_inherited = false;
                Program::Holding(caller, opened)
            }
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
            None if self.folders.is_some() => {
                if self.is_hub_slow {
                    station.unlink_as(caller, OWNER).unwrap();
                }
                station.rmdir(LOCK).unwrap()
            }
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
            self.orphan_batches(desk);
            self.office.desks[desk].disconnect();
            self.greet(desk);
        }
    }

    /// A lock file outlasts it. One that its program never got would be left for a person to delete.
    fn restart(&mut self, desk: usize) {
        match (&self.programs[desk], self.uses_flock) {
            (Program::Holding(..), true) if self.hands_over => {}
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
        self.orphan_batches(desk);
        match &self.programs[desk] {
            Program::Holding(_, Some(opened)) => {
                self.office.desks[desk].hand_over(&[(opened.node, LockMode::Exclusive)]);
                self.is_inherited = true;
                self.office.introduce(desk, |_| Access::Editor);
            }
            _ => self.office.restart(desk),
        }
        self.greet(desk);
    }

    /// A greeting takes far less time than that.
    fn let_leases_lapse(&mut self) {
        self.deliver_all();
        self.story.push("24 s pass".into());
        for _ in 0..8 {
            self.office.desks.iter_mut().for_each(Station::run);
            self.office.hub.pass(Duration::from_secs(3));
        }
    }

    /// A program that stopped waiting might leave its lock behind.
    fn end_programs(&mut self) {
        for _ in 0..STEPS {
            for desk in 0..NAMES.len() {
                if !matches!(self.programs[desk], Program::Idle) {
                    self.run_program(desk);
                    self.run_desk(desk);
                }
            }
            self.post_questions();
            self.deliver_all();
            if self.programs.iter().all(|it| matches!(it, Program::Idle)) {
                return;
            }
            self.office.desks.iter_mut().for_each(Station::run);
            self.office.hub.pass(Duration::from_millis(50));
        }
        panic!("a program never stopped waiting");
    }

    fn finish(mut self) -> usize {
        if self.is_hub_slow {
            self.end_programs();
        }
        for desk in 0..NAMES.len() {
            if let Program::Holding(caller, opened) = std::mem::take(&mut self.programs[desk]) {
                self.let_go(desk, &caller, opened);
            }
            if !self.is_online[desk] {
                self.set_online(desk, true);
            }
        }
        (0..2).for_each(|_| self.office.desks.iter_mut().for_each(Station::sync));
        let hub = &self.office.hub;
        let expected = Vec::from_iter((0..=self.edit_count).map(|it| it.to_string()));
        assert_eq!(hub.history(self.paths.last().unwrap()), expected);
        assert_eq!(hub.conflicts(), [""; 0]);
        let is_left = hub.find(LOCK).is_some_and(|it| it.deleted.is_none());
        assert!(!(self.is_hub_slow && is_left), "the lock is left");
        self.edit_count
    }
}

fn take_turns(Plan { kind, is_hub_slow, is_unsettled, hands_over }: Plan) {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (first, seeds) = (number("OFFICE_FIRST_SEED", 0), number("OFFICE_SEEDS", SEEDS));
    let run = |seed| {
        let (programs, messages, story) =
            (Default::default(), Vec::new(), vec![format!("seed {seed}")]);
        let (office, rng, is_online) = (Office::new(), StdRng::seed_from_u64(seed), [true; 3]);
        let mut run = Run {
            office,
            rng,
            uses_flock: kind == Kind::Flock,
            folders: (kind == Kind::Folder).then(Default::default),
            renames: (kind == Kind::Rename).then(Default::default),
            hands_over,
            is_inherited: false,
            programs,
            is_online,
            messages,
            is_hub_slow,
            batches: Vec::new(),
            is_unsettled,
            paths: vec!["p/bin.avb".into()],
            paused: None,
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
    take_turns(Plan::default());
}

#[test]
fn desks_take_turns_under_flock() {
    take_turns(Plan { kind: Kind::Flock, ..Plan::default() });
}

#[test]
fn desks_take_turns_under_a_lock_folder() {
    take_turns(Plan { kind: Kind::Folder, ..Plan::default() });
}

#[test]
fn w117_no_lock_file_is_left_or_conflicts_when_the_hub_is_slow() {
    take_turns(Plan { is_hub_slow: true, ..Plan::default() });
}

#[test]
fn w117_no_lock_folder_is_left_or_conflicts_when_the_hub_is_slow() {
    take_turns(Plan { kind: Kind::Folder, is_hub_slow: true, ..Plan::default() });
}

#[test]
fn y30_y31_desks_take_turns_under_flock_in_an_unsettled_office() {
    take_turns(Plan { kind: Kind::Flock, is_unsettled: true, ..Plan::default() });
}

#[test]
fn w117_a_refused_rename_to_a_locks_name_changes_nothing_when_the_hub_is_slow() {
    take_turns(Plan { kind: Kind::Rename, is_hub_slow: true, ..Plan::default() });
}

#[test]
fn desks_take_turns_under_flock_across_restarts_with_everything_amiss() {
    lower_bounds_to(2);
    take_turns(Plan { kind: Kind::Flock, is_hub_slow: true, is_unsettled: true, hands_over: true });
}

#[test]
fn desks_take_turns_under_a_lock_file_with_everything_amiss() {
    lower_bounds_to(2);
    take_turns(Plan { is_hub_slow: true, is_unsettled: true, ..Plan::default() });
}
