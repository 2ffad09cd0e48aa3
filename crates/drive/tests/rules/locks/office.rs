//! Locks among desks that have lost the hub, and can reach each other.

mod following;
mod guarding;
mod interleavings;
mod unanswered;

use std::time::Duration;

use rushes_format::MachineId;
use rushes_ledger::{Access, Action, User};

use crate::support::*;

const NAMES: [&str; 3] = ["ann", "bob", "cy"];
const ANN: usize = 0;
const BOB: usize = 1;
const CY: usize = 2;

type Question = ((MachineId, u64), LockQuestion);

fn id(desk: usize) -> MachineId {
    MachineId(desk as u64 + 1)
}

struct Office {
    hub: Hub,
    desks: Vec<Station>,
    /// It answers nothing.
    silent: Option<usize>,
    question_count: usize,
}

impl Office {
    /// Three desks, online, that have all seen `p/bin.avb` holding `0`.
    fn new() -> Self {
        let (hub, mut a, b) = pair();
        a.write(&process(), "p/bin.avb", "0");
        a.sync();
        let desks = vec![a, b, third(&hub)];
        let mut office = Self { hub, desks, silent: None, question_count: 0 };
        for desk in 0..NAMES.len() {
            office.introduce(desk, |_| Access::Editor);
            office.desks[desk].sync();
            office.desks[desk].names("p");
        }
        office
    }

    fn cut() -> Self {
        let mut office = Self::new();
        office.desks.iter_mut().for_each(Station::disconnect);
        office
    }

    fn introduce(&mut self, desk: usize, access: impl Fn(usize) -> Access) {
        let others = || (0..NAMES.len()).filter(move |it| *it != desk);
        let colleague = |it: usize| {
            let projects = [(self.hub.entry("p").id, access(it))].into();
            let user = User { name: NAMES[it].into(), projects, ..User::default() };
            (id(it), (format!("desk-{}", id(it).0), user))
        };
        self.desks[desk].drive.set_colleagues(others().map(colleague).collect());
        self.desks[desk].drive.set_colleagues_in_reach(others().map(id).collect());
    }

    fn restart(&mut self, desk: usize) {
        self.desks[desk].restart();
        self.introduce(desk, |_| Access::Editor);
    }

    /// Does the desk's tasks, without sending anything to the hub.
    fn take_questions(&mut self, desk: usize) -> Vec<Question> {
        let station = &mut self.desks[desk];
        while let Some(task) = station.drive.poll_task() {
            station.perform(task);
        }
        std::mem::take(&mut station.questions)
    }

    fn answer(&mut self, asker: usize, ((to, _), question): &Question) -> Option<LockAnswer> {
        let (to, now) = (to.0 as usize - 1, self.desks[asker].now());
        self.question_count += 1;
        (self.silent != Some(to))
            .then(|| self.desks[to].drive.answer_colleague(now, id(asker), question))
    }

    fn carry_questions(&mut self, desk: usize) {
        for question in self.take_questions(desk) {
            let (answer, now) = (self.answer(desk, &question), self.desks[desk].now());
            self.desks[desk].drive.handle_colleagues_answer(now, question.0, answer);
        }
    }

    /// As [`Station::call`], with colleagues to answer.
    fn call<T>(
        &mut self,
        desk: usize,
        mut call: impl FnMut(&mut Drive, Now) -> Result<T, Stop>,
    ) -> Result<T, Errno> {
        for _ in 0..100 {
            let now = self.desks[desk].now();
            match call(&mut self.desks[desk].drive, now) {
                Ok(value) => return Ok(value),
                Err(Stop::Refused(refusal)) => return Err(refusal.errno),
                Err(Stop::Need(need)) => {
                    self.desks[desk].run();
                    self.carry_questions(desk);
                    if !self.desks[desk].drive.is_met(now, need) {
                        self.hub.pass(Duration::from_millis(50));
                    }
                }
            }
        }
        panic!("the call never stopped waiting")
    }

    fn place(&mut self, desk: usize, text: &str) -> (NodeId, Name) {
        let (folder, name) = text.rsplit_once('/').unwrap();
        (self.desks[desk].stat(folder).unwrap().node, Name::new(name).unwrap())
    }

    fn create(&mut self, desk: usize, text: &str) -> Result<(), Errno> {
        let (caller, (folder, name)) = (process(), self.place(desk, text));
        let opened =
            self.call(desk, |drive, now| drive.create(now, &caller, folder, &name, 0o644))?;
        self.desks[desk].put(&opened, NAMES[desk]);
        self.desks[desk].close(&caller, &opened);
        Ok(())
    }

    /// One call, of the several that it may take to create the bin's lock file.
    fn try_to_create(&mut self, desk: usize, caller: &Caller) -> Result<(), Stop> {
        let ((folder, name), now) = (self.place(desk, "p/bin.lck"), self.desks[desk].now());
        self.desks[desk].drive.create(now, caller, folder, &name, 0o644).map(drop)
    }

    /// Leaves the desk's request for that name on its way to the hub.
    fn begin_claim(&mut self, desk: usize, caller: &Caller) {
        while let Err(Stop::Need(Need::Colleagues { .. })) = self.try_to_create(desk, caller) {
            self.carry_questions(desk);
        }
        self.desks[desk].divert_next_batch = true;
        self.desks[desk].run();
    }

    fn flock(&mut self, desk: usize, mode: LockMode) -> Result<Opened, Errno> {
        let opened = super::open(&mut self.desks[desk], "p/bin.avb");
        let seen = Locker::Draft(opened.draft);
        let answer = self.call(desk, |drive, now| drive.lock(now, opened.node, seen, mode));
        answer.inspect_err(|_| self.desks[desk].release(&opened)).map(|()| opened)
    }

    /// Adds one to the number in the bin.
    fn edit(&mut self, desk: usize) {
        let (editor, station) = (process(), &mut self.desks[desk]);
        let count: usize = station.read(&editor, "p/bin.avb").parse().unwrap();
        let opened = station.open_empty(&editor, "p/bin.avb").unwrap();
        station.put(&opened, &(count + 1).to_string());
        station.close(&editor, &opened);
    }

    fn mkdir(&mut self, desk: usize, text: &str) -> Result<(), Errno> {
        let (folder, name) = self.place(desk, text);
        self.call(desk, |drive, now| drive.make_folder(now, folder, &name, 0o755).map(drop))
    }

    /// As the `flock` command does. The file stays open if it gets the lock.
    fn make_and_flock(&mut self, desk: usize, text: &str) -> Result<Opened, Errno> {
        let (caller, (folder, name)) = (process(), self.place(desk, text));
        let opened = match self.desks[desk].stat(text) {
            Ok(_) => self.desks[desk].open(&caller, text, OpenFlags::default())?,
            Err(_) => self
                .call(desk, |it, now| it.create_as(now, &caller, (folder, &name), 0o644, false))?,
        };
        let seen = Locker::Draft(opened.draft);
        let answer =
            self.call(desk, |it, now| it.lock(now, opened.node, seen, LockMode::Exclusive));
        answer.inspect_err(|_| self.desks[desk].close(&caller, &opened)).map(|()| opened)
    }

    fn take_turn_to_edit(&mut self, desk: usize) {
        self.create(desk, "p/bin.lck").unwrap();
        self.edit(desk);
        self.desks[desk].unlink("p/bin.lck").unwrap();
    }
}

#[test]
fn a_bin_that_was_only_viewed_passes_on_and_an_edited_one_stays_across_a_restart() {
    let mut office = Office::cut();
    assert_eq!(office.create(ANN, "p/bin.lck"), Ok(()));
    assert_eq!(office.create(BOB, "p/BIN.lck"), Err(Errno::Exists));
    assert!(office.desks[BOB].was_told("ann has this lock on desk-1"));
    office.desks[ANN].unlink("p/bin.lck").unwrap();

    office.take_turn_to_edit(BOB);
    office.restart(BOB);
    assert_eq!(office.create(ANN, "p/bin.lck"), Err(Errno::Exists));
    assert!(office.desks[ANN].was_told("bob has saved bin.avb on desk-2"));
    assert_eq!(office.flock(CY, LockMode::Exclusive).err(), Some(Errno::Locked));
    for unrelated in ["p/bi.lck", "p/bin.v2.lck", "p/other.lck"] {
        assert_eq!(office.create(ANN, unrelated), Ok(()));
    }
    office.take_turn_to_edit(BOB);
}

#[test]
fn a_desk_that_is_back_first_waits_for_the_commit_and_then_asks_no_more() {
    let mut office = Office::cut();
    office.take_turn_to_edit(ANN);
    office.desks[BOB].connect();
    assert_eq!(office.create(BOB, "p/bin.lck"), Err(Errno::Exists));
    for desk in [ANN, CY] {
        office.desks[desk].connect();
        office.desks[desk].sync();
    }
    office.take_turn_to_edit(BOB);
    office.desks[BOB].sync();
    assert_eq!(office.hub.history("p/bin.avb"), ["0", "1", "2"]);

    office.question_count = 0;
    assert!(office.flock(BOB, LockMode::Exclusive).is_ok());
    assert_eq!(office.question_count, 0);
}

#[test]
fn an_offline_desk_is_refused_a_bin_that_has_been_committed_since_it_left() {
    let mut office = Office::new();
    office.desks[BOB].disconnect();
    office.take_turn_to_edit(ANN);
    office.desks[ANN].sync();
    assert_eq!(office.create(BOB, "p/bin.lck"), Err(Errno::Exists));
    assert!(office.desks[BOB].was_told("desk-1 has a newer bin.avb"));
}

#[test]
fn folders_symlinks_and_renames_are_locks_too_even_in_a_folder_that_each_made_offline() {
    let mut office = Office::cut();
    let caller = process();
    let mut take = |desk: usize, way: usize| {
        let folder = format!("p/new{way}");
        office.desks[desk].mkdir(&folder).unwrap();
        office.desks[desk].write(&caller, &format!("{folder}/mine"), "x");
        let ((folder, name), from) =
            (office.place(desk, &format!("{folder}/job.lock")), Name::new("mine").unwrap());
        office.call(desk, |drive, now| match way {
            0 => drive.make_folder(now, folder, &name, 0o755).map(drop),
            1 => drive.symlink(now, &caller, folder, &name, b"pid").map(drop),
            _ => drive.rename(now, &caller, (folder, &from), (folder, &name), false),
        })
    };
    for way in 0..3 {
        assert_eq!([take(BOB, way), take(ANN, way)], [Ok(()), Err(Errno::Exists)], "{way}");
    }
}

#[test]
fn of_desks_that_lose_the_hub_while_it_is_asked_for_a_name_one_gets_it() {
    for first in [ANN, BOB] {
        let mut office = Office::new();
        let callers = [process(), process()];
        let step = |office: &mut Office, desk: usize| office.try_to_create(desk, &callers[desk]);
        [ANN, BOB].into_iter().for_each(|desk| office.begin_claim(desk, &callers[desk]));
        for desk in [ANN, BOB] {
            office.desks[desk].disconnect();
            assert!(matches!(step(&mut office, desk), Err(Stop::Need(Need::Colleagues { .. }))));
        }
        [first, 1 - first].into_iter().for_each(|desk| office.carry_questions(desk));
        assert_eq!(step(&mut office, ANN), Ok(()));
        assert!(
            matches!(step(&mut office, BOB), Err(Stop::Refused(it)) if it.errno == Errno::Exists)
        );

        // Bob's request may reach the hub after all, and must not stay there.
        let sent = std::mem::take(&mut office.desks[BOB].diverted);
        let ids = Vec::from_iter(sent.iter().map(|it| it.operation.id));
        office.hub.run(rushes_ledger::Command::Submit { actor: id(BOB).into(), submissions: sent });
        let bob = &mut office.desks[BOB];
        bob.drive.handle_unanswered(bob.now(), ids);
        bob.connect();
        bob.sync();
        assert_eq!(bob.names("p"), ["bin.avb"]);
        assert!(office.hub.conflicts().is_empty());
    }
}

#[test]
fn an_unanswered_request_for_a_name_does_not_break_the_lock_of_whoever_got_it() {
    let (mut office, bobs) = (Office::new(), process());
    office.begin_claim(BOB, &bobs);
    office.create(ANN, "p/bin.lck").unwrap();
    [ANN, BOB].into_iter().for_each(|desk| office.desks[desk].run());
    office.desks[BOB].disconnect();
    assert!(office.try_to_create(BOB, &bobs).is_err());
    office.carry_questions(BOB);
    let answer = office.try_to_create(BOB, &bobs);
    assert!(matches!(answer, Err(Stop::Refused(it)) if it.errno == Errno::Exists));
}

#[test]
fn a_holder_that_loses_the_hub_greets_and_so_keeps_its_lock_when_the_lease_lapses() {
    let mut office = Office::new();
    let bobs = office.flock(BOB, LockMode::Exclusive).unwrap();
    super::unlock(&mut office.desks[BOB], &bobs);
    office.flock(ANN, LockMode::Exclusive).unwrap();
    [ANN, CY].into_iter().for_each(|desk| office.desks[desk].disconnect());
    assert_eq!([ANN, CY].map(|desk| office.desks[desk].drive.must_greet()), [true, false]);
    office.desks[BOB].drive.handle_greeting(id(ANN));
    office.hub.pass(Duration::from_secs(25));
    assert_eq!(office.flock(BOB, LockMode::Exclusive).err(), Some(Errno::Locked));
}

#[test]
fn a_holder_is_still_asked_if_the_hub_has_refused_it_for_a_restarted_desks_lease() {
    let mut office = Office::new();
    office.flock(CY, LockMode::Exclusive).unwrap();
    office.restart(CY);
    office.desks[ANN].disconnect();
    office.flock(ANN, LockMode::Exclusive).unwrap();
    office.desks[ANN].connect();
    (0..9).for_each(|_| office.desks[ANN].sync());
    assert_eq!(office.flock(BOB, LockMode::Exclusive).err(), Some(Errno::Locked));
}

#[test]
fn a_silent_or_ignored_desk_is_passed_over_and_the_base_check_keeps_both_edits() {
    for is_ignored in [false, true] {
        let mut office = Office::cut();
        office.take_turn_to_edit(ANN);
        office.take_turn_to_edit(ANN);
        match is_ignored {
            true => office.desks[BOB].drive.ignore_colleague(id(ANN)),
            false => office.silent = Some(ANN),
        }
        office.take_turn_to_edit(BOB);
        for desk in [ANN, BOB] {
            office.desks[desk].connect();
            office.desks[desk].sync();
        }
        assert_eq!(office.hub.history("p/bin.avb"), ["0", "1", "2", "side:1"]);
    }
}

#[test]
fn a_viewer_neither_contests_a_lock_nor_learns_who_has_it() {
    let mut office = Office::cut();
    office.introduce(ANN, |it| if it == CY { Access::Viewer } else { Access::Editor });
    assert_eq!(office.create(CY, "p/bin.lck"), Ok(()));
    assert_eq!(office.create(ANN, "p/bin.lck"), Ok(()));
    assert_eq!(office.create(ANN, "p/other.lck"), Ok(()));
    assert_eq!(office.create(CY, "p/other.lck"), Ok(()));
}

#[test]
fn a_lone_desk_and_a_shared_lock_ask_nobody() {
    let mut office = Office::cut();
    assert!(office.flock(ANN, LockMode::Shared).is_ok());
    office.desks[BOB].drive.set_colleagues_in_reach([].into());
    assert_eq!(office.create(BOB, "p/bin.lck"), Ok(()));
    assert_eq!(office.question_count, 0);
}

#[test]
fn a_lock_file_from_before_the_cut_can_be_broken_by_deleting_it() {
    let mut office = Office::new();
    office.desks[CY].disconnect();
    office.create(ANN, "p/bin.lck").unwrap();
    for desk in [ANN, BOB] {
        office.desks[desk].sync();
        office.desks[desk].disconnect();
    }
    assert_eq!(office.create(CY, "p/bin.lck"), Err(Errno::Exists));
    office.desks[BOB].unlink("p/bin.lck").unwrap();
    assert_eq!(office.create(BOB, "p/bin.lck"), Ok(()));
}

#[test]
fn a_name_does_not_pass_on_while_its_last_lock_file_is_yet_to_leave_the_hub_or_reach_it() {
    for is_committed in [false, true] {
        let mut office = Office::cut();
        if is_committed {
            office.desks[ANN].connect();
        }
        office.create(ANN, "p/bin.lck").unwrap();
        office.desks[ANN].sync();
        office.desks[ANN].disconnect();
        office.restart(ANN);
        office.desks[ANN].unlink("p/bin.lck").unwrap();
        assert_eq!(office.create(BOB, "p/bin.lck"), Err(Errno::Exists));
        office.desks[ANN].connect();
        office.desks[ANN].sync();
        assert_eq!(office.create(BOB, "p/bin.lck"), Ok(()));
    }
}

#[test]
fn an_attempt_whose_program_was_killed_holds_nobody_up_for_long() {
    let mut office = Office::cut();
    assert!(office.try_to_create(ANN, &process()).is_err());
    office.hub.pass(Duration::from_millis(2500));
    assert_eq!(office.create(BOB, "p/bin.lck"), Ok(()));
}

#[test]
fn w114_an_earlier_holder_of_a_lock_folder_does_not_remove_the_present_ones() {
    for (first, has_restarted) in [(ANN, false), (BOB, false), (ANN, true)] {
        let mut office = Office::cut();
        office.mkdir(ANN, "p/job.lock").unwrap();
        office.desks[ANN].write(&process(), "p/job.lock/pid", "ann");
        if has_restarted {
            office.restart(ANN);
        }
        office.desks[ANN].unlink("p/job.lock/pid").unwrap();
        office.desks[ANN].rmdir("p/job.lock").unwrap();
        if has_restarted {
            assert_eq!(office.mkdir(BOB, "p/job.lock"), Err(Errno::Exists));
            continue;
        }
        office.mkdir(BOB, "p/job.lock").unwrap();
        office.desks[BOB].write(&process(), "p/job.lock/pid", "bob");
        for desk in [first, 1 - first, first] {
            office.desks[desk].connect();
            office.desks[desk].sync();
        }
        assert_eq!(office.desks[BOB].names("p"), ["bin.avb", "job.lock"]);
        assert_eq!(office.hub.history("p/job.lock/pid"), ["bob"]);
        assert_eq!(office.hub.conflicts(), [""; 0]);
    }
}

#[test]
fn w115_a_viewer_is_refused_an_exclusive_lock_offline_as_online() {
    let mut office = Office::new();
    let (user, project) = (String::from("cy"), office.hub.entry("p").id);
    office.hub.manage(Action::Grant { user: user.clone(), project, access: Some(Access::Viewer) });
    office.hub.manage(Action::SetUser { user, admin: None, all_projects: Some(false) });
    office.desks[CY].sync();
    for _ in 0..2 {
        let stat = office.desks[CY].stat("p/bin.avb").unwrap();
        let seen = Locker::Version(stat.saved.unwrap().version);
        let mut lock = |mode| office.call(CY, |drive, now| drive.lock(now, stat.node, seen, mode));
        assert_eq!(
            [LockMode::Exclusive, LockMode::Shared].map(&mut lock),
            [Err(Errno::Forbidden), Ok(())]
        );
        office.desks[CY].disconnect();
    }
}

#[test]
fn w116_a_file_that_is_made_only_to_be_flocked_passes_from_desk_to_desk() {
    for first in [ANN, BOB] {
        let mut office = Office::cut();
        let anns = office.make_and_flock(ANN, "p/job.lock").unwrap();
        assert_eq!(office.make_and_flock(BOB, "p/job.lock").err(), Some(Errno::Locked));
        assert_eq!(office.create(CY, "p/job.lock"), Err(Errno::Exists));
        super::unlock(&mut office.desks[ANN], &anns);
        office.desks[ANN].close(&process(), &anns);
        office.restart(ANN);
        office.make_and_flock(BOB, "p/job.lock").unwrap();

        for desk in [first, 1 - first, CY, BOB, ANN] {
            office.desks[desk].connect();
            office.desks[desk].sync();
        }
        assert_eq!(office.hub.conflicts(), [""; 0]);
        assert_eq!(office.make_and_flock(ANN, "p/job.lock").err(), Some(Errno::Locked));
    }
}

#[test]
fn a_lock_file_that_nobody_has_flocked_refuses_a_plain_creation_too() {
    let mut office = Office::cut();
    let (caller, (folder, name)) = (process(), office.place(ANN, "p/job.lock"));
    let made =
        office.call(ANN, |it, now| it.create_as(now, &caller, (folder, &name), 0o644, false));
    office.desks[ANN].close(&caller, &made.unwrap());
    assert_eq!(office.make_and_flock(BOB, "p/job.lock").err(), Some(Errno::Exists));
}

#[test]
fn w115_a_released_lock_does_not_conflict_with_a_losers_request_that_reached_the_hub() {
    let (mut office, callers) = (Office::new(), [process(), process()]);
    [ANN, BOB].into_iter().for_each(|desk| office.begin_claim(desk, &callers[desk]));
    for desk in [ANN, BOB] {
        office.desks[desk].disconnect();
        office.try_to_create(desk, &callers[desk]).unwrap_err();
    }
    [ANN, BOB].into_iter().for_each(|desk| office.carry_questions(desk));
    let (folder, name) = office.place(ANN, "p/bin.lck");
    let anns =
        office.call(ANN, |it, now| it.create(now, &callers[ANN], folder, &name, 0o644)).unwrap();
    office.desks[ANN].put(&anns, "ann");
    office.desks[ANN].close(&callers[ANN], &anns);
    office.desks[ANN].unlink_as(&callers[ANN], "p/bin.lck").unwrap();
    office.take_turn_to_edit(ANN);

    let submissions = office.desks[BOB].diverted.clone();
    office.hub.run(rushes_ledger::Command::Submit { actor: id(BOB).into(), submissions });
    for desk in [ANN, BOB, ANN] {
        let station = &mut office.desks[desk];
        let sent = std::mem::take(&mut station.diverted);
        station.drive.handle_unanswered(station.now(), sent.iter().map(|it| it.operation.id));
        station.connect();
        station.sync();
    }
    assert_eq!(office.hub.conflicts(), [""; 0]);
    assert_eq!(office.desks[ANN].names("p"), ["bin.avb"]);
}

#[test]
fn a_lock_folder_that_was_won_as_the_hub_went_away_takes_the_losers_with_it() {
    let mut office = Office::new();
    let made = [ANN, BOB].map(|desk| {
        let (folder, name) = office.place(desk, "p/job.lock");
        office.call(desk, |it, now| it.make_folder(now, folder, &name, 0o755)).unwrap()
    });
    office.desks[BOB].divert_next_batch = true;
    office.desks[BOB].run();
    let submissions = std::mem::take(&mut office.desks[BOB].diverted);
    office.hub.run(rushes_ledger::Command::Submit { actor: id(BOB).into(), submissions });
    [ANN, BOB].into_iter().for_each(|desk| office.desks[desk].disconnect());
    let confirm = |desk: usize| office.call(desk, |it, now| it.confirm_name(now, &made[desk]));
    assert_eq!([BOB, ANN].map(confirm), [Err(Errno::Exists), Ok(())]);

    office.desks[ANN].rmdir("p/job.lock").unwrap();
    for desk in [ANN, BOB] {
        office.desks[desk].connect();
        office.desks[desk].sync();
    }
    assert_eq!(office.desks[BOB].names("p"), ["bin.avb"]);
}
