//! Collectors run their shipped rounds against the shipped ledger, while desks save the same few
//! blocks again and again. A second here is a day of the hub's time, and anything may pause for weeks.

mod bucket;
mod collector;
mod desk;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rushes_format::{BlockId, BlockKind, Child, MachineId, Role};
use rushes_ledger::{
    self as ledger, Action, Answer, Applicant, Appraisal, Attributes, ByteBuf, Change, Command,
    Cursor, FileId, Invitation, InvitationId, Keeping, MemoryTables, Name, Operation, Outcome,
    Place, Query, Reply, Retention, Submission, Tenure, Time,
};

use crate::executor::{Executor, Life, trace};
use crate::{Bug, Promise, Report, Trial};

const HUB: MachineId = MachineId(100);
const STORES: [MachineId; 2] = [MachineId(50), MachineId(51)];
const DESKS: [MachineId; 4] = [MachineId(1), MachineId(2), MachineId(3), MachineId(4)];
const PROJECT: FileId = FileId([1; 16]);
const DAY: Duration = Duration::from_secs(1);
const STORM_DAYS: u32 = 70;
const MAX_PAUSE_DAYS: u32 = 25;
/// For the last versions to pass their retention and their holds, and orphans their week.
const SETTLING_DAYS: u32 = 14;

struct World {
    executor: Executor,
    bug: Option<Bug>,
    life: Life,
    is_stormy: Cell<bool>,
    tables: RefCell<MemoryTables>,
    /// Each object, with the time when it was written.
    bucket: RefCell<BTreeMap<String, (Bytes, Time)>>,
    /// What each index block that was ever made names.
    indexes: RefCell<BTreeMap<BlockId, Vec<Child>>>,
    /// What the office's holders protect, and the latest epoch at which they have vouched.
    protected: RefCell<BTreeSet<BlockId>>,
    vouched_at: Cell<u64>,
    /// How often each desk has lost its hold, by an administrator's choice.
    holds_lost: RefCell<BTreeMap<MachineId, u32>>,
    /// The roots that an old backup has brought back, whose blocks may well have gone.
    excused: RefCell<BTreeSet<BlockId>>,
    saves_under_way: Cell<u32>,
    last_op: Cell<u64>,
}

impl std::ops::Deref for World {
    type Target = Executor;

    fn deref(&self) -> &Executor {
        &self.executor
    }
}

impl World {
    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn fault(&self, probability: f64) -> bool {
        self.is_stormy.get() && self.chance(probability)
    }

    /// A message's time, or with this chance that of a machine that is paused.
    async fn lag(&self, pause_chance: f64) {
        let longest_ms =
            if self.fault(pause_chance) { 1000 * u64::from(MAX_PAUSE_DAYS) } else { 20 };
        self.pause_ms(0..longest_ms).await;
    }

    fn time(&self) -> Time {
        Time(1_800_000_000_000) + self.now() * 86_400
    }

    fn apply(&self, command: Command) -> Reply {
        let tables = &mut *self.tables.borrow_mut();
        let index = ledger::position(tables).index + 1;
        let commands = [command];
        let reply = ledger::apply(tables, index, self.time(), &commands).replies.remove(0);
        trace!(self, "{:?}\n          gives {reply:?}", commands[0]);
        reply
    }

    fn manage(&self, machine: MachineId, action: Action) -> Reply {
        self.apply(Command::Manage { actor: machine.into(), action })
    }

    fn keep(&self, machine: MachineId, keeping: Keeping) -> Reply {
        self.manage(machine, Action::Keep(keeping))
    }

    fn submission(&self, change: Change) -> Submission {
        self.last_op.update(|it| it + 1);
        let id = (1, self.last_op.get()).into();
        Operation { id, reservation: None, made: self.time(), change }.into()
    }

    fn submit(&self, machine: MachineId, submission: Submission) -> Outcome {
        match self.apply(Command::Submit { actor: machine.into(), submissions: vec![submission] }) {
            Reply::Outcomes(mut outcomes) => outcomes.remove(0),
            other => panic!("{other:?}"),
        }
    }

    fn ask(&self, query: Query) -> Answer {
        ledger::query(&*self.tables.borrow(), &HUB.into(), &query).expect("a hub may ask anything")
    }

    fn epoch(&self) -> u64 {
        ledger::bucket_record(&*self.tables.borrow()).epoch
    }

    fn unexpired(&self) -> Vec<Appraisal> {
        let query = Query::Appraisals { trial: None, from: Cursor::default() };
        let Answer::Appraisals(mut page) = self.ask(query) else { unreachable!() };
        page.items.retain(|it| it.tenure != Tenure::Expired);
        page.items
    }

    /// With each index block after all that it names.
    fn blocks_under(&self, root: BlockId) -> Vec<BlockId> {
        let children = self.indexes.borrow()[&root].clone().into_iter();
        let below = children.flat_map(|child| match child.kind {
            BlockKind::Index => self.blocks_under(child.id),
            _ => vec![child.id],
        });
        below.chain([root]).collect()
    }

    /// Every version that has not expired reads whole.
    fn check_versions(&self) {
        for Appraisal { id, root, is_archived, .. } in self.unexpired() {
            let is_safe = |block: &BlockId| {
                !self.names_of(*block).is_empty()
                    || !is_archived && self.protected.borrow().contains(block)
            };
            if !self.excused.borrow().contains(&root)
                && let Some(lost) = self.blocks_under(root).into_iter().find(|it| !is_safe(it))
            {
                self.fail(Promise::WholeReads, format!("{id:?} has lost block {lost}"));
            }
        }
    }

    fn found(&self) {
        let applicant = |id: MachineId| Applicant {
            id,
            name: format!("machine-{}", id.0),
            address: None,
            public_key: ByteBuf::from(id.0.to_le_bytes()),
        };
        self.apply(Command::Found(applicant(HUB)));
        for (tag, role, machines) in [(0, Role::Workstation, &DESKS[..]), (1, Role::Store, &STORES)]
        {
            let is_desk = role == Role::Workstation;
            let invitation = Invitation {
                id: InvitationId([tag; 32]),
                role,
                office: is_desk.then(|| "soho".into()),
                user: None,
                all_projects: is_desk,
                admin: false,
                uses_left: machines.len() as u32,
                expires: Time::NEVER,
                replace: None,
                ephemeral: None,
            };
            self.manage(HUB, Action::Invite(invitation.clone()));
            for &machine in machines {
                self.apply(Command::Join {
                    invitation: invitation.id,
                    applicant: applicant(machine),
                });
            }
        }
        let place = Place { folder: FileId::ROOT, name: Name::new("film").expect("it is valid") };
        let change =
            Change::MakeFolder { folder: PROJECT, place, attributes: Attributes::default() };
        self.submit(DESKS[0], self.submission(change));
        let week = ledger::limits::MIN_RETENTION;
        let rule = Retention { versions: week, daily: week, trash: week };
        assert_eq!(self.keep(HUB, Keeping::Retain { project: PROJECT, rule }), Reply::Done);
    }
}

pub fn run(trial: Trial) -> Report {
    let (tables, bucket, indexes, protected, holds_lost, excused) = Default::default();
    let world = Rc::new(World {
        executor: Executor::new(trial.seed, trial.is_tracing),
        bug: trial.bug,
        life: Life::default(),
        is_stormy: Cell::new(true),
        tables,
        bucket,
        indexes,
        protected,
        vouched_at: Cell::new(0),
        holds_lost,
        excused,
        saves_under_way: Cell::new(0),
        last_op: Cell::new(0),
    });
    world.run(story(world.clone()))
}

async fn story(world: Rc<World>) {
    world.found();
    DESKS.iter().for_each(|&id| world.spawn(&world.life, desk::work(world.clone(), id)));
    STORES
        .iter()
        .for_each(|&id| world.spawn(&world.life, collector::keep_running(world.clone(), id)));
    world.spawn(&world.life, desk::notice_archived(world.clone()));
    let (may_lose_history, mut backup) = (world.chance(0.15), world.tables.borrow().clone());
    while world.now() < STORM_DAYS * DAY {
        world.pause_ms(0..20_000).await;
        administer(&world, may_lose_history.then_some(&mut backup));
    }
    world.is_stormy.set(false);
    world.sleep((MAX_PAUSE_DAYS + SETTLING_DAYS) * DAY).await;
    world.check_versions();
    if world.saves_under_way.get() > 0 {
        world.fail(Promise::Progress, "a save has never been decided".into());
    }
    let live =
        BTreeSet::from_iter(world.unexpired().iter().flat_map(|it| world.blocks_under(it.root)));
    let garbage = world.names().into_iter().find(|name| !live.contains(&name.id));
    // Until an administrator abandons what an old backup has brought back, nothing is deleted.
    if let Some(name) = garbage.filter(|_| !may_lose_history) {
        world.fail(Promise::Progress, format!("{name} has never been deleted"));
    }
}

fn administer(world: &World, backup: Option<&mut MemoryTables>) {
    let lose_hold = |desk| *world.holds_lost.borrow_mut().entry(desk).or_default() += 1;
    match (world.between(0..4), backup) {
        (0, _) => {
            let desk = *world.pick(&DESKS);
            world.keep(HUB, Keeping::GiveUp(desk));
            if !world.has(Bug::HoldsTimeOut) {
                lose_hold(desk);
            }
            return world.count("desks given up");
        }
        (1, Some(backup)) => return backup.clone_from(&world.tables.borrow()),
        (2, Some(backup)) => {
            world.count("restores from an old backup");
            world.tables.replace(backup.clone());
            DESKS.into_iter().for_each(lose_hold);
            if !world.has(Bug::HubLosesHistory) {
                world.excused.replace(world.unexpired().iter().map(|it| it.root).collect());
            }
        }
        (3, _) => world.count("restores"),
        _ => return,
    }
    world.manage(HUB, Action::BeginRecovery);
}
