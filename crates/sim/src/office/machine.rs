//! One machine: its disk, and the process that runs the shipped announcer and directory over it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use rushes_cache::{Class, Standing};
use rushes_format::{BlockId, DiskId, MachineId};
use rushes_office::{Member, Roster, Slot};
use rushes_swarm::placement::{
    Announcer, Cause, Directory, Order, Outcome, UNARCHIVED_COPIES, archivers_before, class_at,
};

use super::World;
use crate::Bug;
use crate::checkers::two_losses::Disk;
use crate::executor::{Life, trace};

pub struct Machine {
    weight: u32,
    /// A replacement enrols under a new id.
    id: Cell<Option<MachineId>>,
    pub disk: RefCell<Disk>,
    pub is_full: Cell<bool>,
    is_slow: Cell<bool>,
    is_cut: Cell<bool>,
    pub process: RefCell<Option<Rc<Process>>>,
}

pub struct Process {
    pub world: Rc<World>,
    pub at: usize,
    pub id: MachineId,
    pub life: Life,
    pub lent: RefCell<BTreeSet<BlockId>>,
    pub is_leaving: Cell<bool>,
    roster: RefCell<Arc<Roster>>,
    announcer: RefCell<Announcer>,
    directory: RefCell<Directory>,
}

impl Machine {
    pub fn new(weight: u32) -> Self {
        let (id, disk, is_full, is_slow, is_cut, process) = Default::default();
        Self { weight, id, disk, is_full, is_slow, is_cut, process }
    }

    pub fn process(&self) -> Option<Rc<Process>> {
        self.process.borrow().clone()
    }
}

/// Starts a stopped machine, or reconnects one that is cut off.
pub fn start(world: &Rc<World>, at: usize) {
    let machine = &world.machines[at];
    let was_cut = machine.is_cut.replace(false);
    let id = machine.id.get().unwrap_or_else(|| MachineId(world.next_number()));
    let is_running = machine.process().is_some();
    let is_listed = |me: &Member| me.is_slow == machine.is_slow.get();
    if is_running && world.roster().member(id).map_or(!was_cut, is_listed) {
        return;
    }
    trace!(world, "{id:?} joins");
    machine.id.set(Some(id));
    let (address, generation) = (([127, 0, 0, 1], 1).into(), world.next_number());
    let me = Member {
        id,
        address,
        weight: machine.weight,
        disk: DiskId(id.0),
        generation,
        is_slow: machine.is_slow.get(),
        switch: None,
    };
    world.change_members(|members| {
        members.retain(|member| member.id != id);
        members.push(me);
    });
    if !is_running {
        let alone = Arc::new(Roster::new(vec![me]));
        let process = Rc::new(Process {
            world: world.clone(),
            at,
            id,
            life: Life::default(),
            lent: RefCell::default(),
            is_leaving: Cell::new(false),
            announcer: RefCell::new(Announcer::new(id, alone.clone())),
            directory: RefCell::new(Directory::new(id, alone.clone(), world.now())),
            roster: RefCell::new(alone),
        });
        world.spawn(&process.life, process.clone().follow_gossip(world.rosters.borrow().len() - 1));
        world.spawn(&process.life, process.clone().run_rules());
        world.spawn(&process.life, process.clone().archive());
        machine.process.replace(Some(process));
    }
}

/// A machine finds its port slow, or fast again, and rejoins with another share of the slots.
pub fn change_speed(world: &Rc<World>, at: usize) {
    world.count("ports that change speed");
    world.machines[at].is_slow.update(|is_slow| !is_slow);
    start(world, at);
}

/// A power cut: whatever was not synced may be gone.
pub fn crash(world: &Rc<World>, at: usize) {
    let Some(process) = world.machines[at].process.take() else { return };
    trace!(world, "{:?} crashes", process.id);
    process.life.end();
    let is_synced =
        |standing: &Standing| standing.protected && world.bug != Some(Bug::VouchBeforeSync);
    world.machines[at]
        .disk
        .borrow_mut()
        .retain(|_, standing| is_synced(standing) || world.chance(0.5));
    suspect(world, at);
}

/// A clean shutdown: it offers what it protects to those who stay, and says goodbye.
pub async fn shut_down(process: Rc<Process>) {
    let (world, at) = (process.world.clone(), process.at);
    world.pause_ms(0..3_000).await;
    trace!(world, "{:?} shuts down", process.id);
    process.is_leaving.set(true);
    let ids: Vec<BlockId> = process.machine().disk.borrow().keys().copied().collect();
    for id in ids.into_iter().filter(|&id| process.protects(id)) {
        process.place(id, UNARCHIVED_COPIES, vec![process.id]).await;
    }
    if !process.machine().is_cut.get() {
        world.change_members(|members| members.retain(|member| member.id != process.id));
    }
    crash(&world, at);
}

pub fn destroy(world: &Rc<World>, at: usize) {
    trace!(world, "{:?} is destroyed", world.machines[at].id.get());
    world.count("machines destroyed");
    crash(world, at);
    world.machines[at].id.set(None);
    world.machines[at].disk.take();
    world.check_committed(1);
}

pub fn cut(world: &Rc<World>, at: usize) {
    trace!(world, "{:?} is cut off", world.machines[at].id.get());
    world.machines[at].is_cut.set(true);
    suspect(world, at);
}

/// The scrub finds that half of the machine's copies have rotted.
pub fn damage(world: &World, at: usize) {
    let Some(process) = world.machines[at].process() else { return };
    let ids: Vec<BlockId> = world.machines[at].disk.borrow().keys().copied().collect();
    ids.into_iter()
        .filter(|_| world.chance(0.5))
        .for_each(|id| process.set_copy(id, None, Cause::Loss));
}

pub fn evict_spares(world: &World, at: usize) {
    let Some(process) = world.machines[at].process() else { return };
    let disk = world.machines[at].disk.borrow().clone();
    for (id, _) in disk.into_iter().filter(|(_, standing)| *standing == Class::Read.into()) {
        process.set_copy(id, None, Cause::Routine);
    }
}

/// Gossip comes to doubt a machine, and convicts it unless it is answering by then.
pub fn suspect(world: &Rc<World>, at: usize) {
    let (world, roster) = (world.clone(), world.roster());
    let Some(&silent) = world.machines[at].id.get().and_then(|id| roster.member(id)) else {
        return;
    };
    world.clone().spawn(&world.life.clone(), async move {
        world.pause_ms(400..1_500).await;
        world.set_suspected(silent, true);
        world.pause_ms(200..2_000).await;
        let machine = &world.machines[at];
        let is_back =
            !machine.is_cut.get() && machine.process().is_some_and(|it| it.id == silent.id);
        if is_back {
            world.count("suspects cleared");
            world.set_suspected(silent, false);
        } else if world.roster().member(silent.id) == Some(&silent) {
            world.change_members(|members| members.retain(|member| *member != silent));
        }
    });
}

impl Process {
    pub fn roster(&self) -> Arc<Roster> {
        self.roster.borrow().clone()
    }

    pub fn disk_id(&self) -> DiskId {
        DiskId(self.id.0)
    }

    pub fn has(&self, id: BlockId) -> bool {
        self.standing(id).is_some() || self.lent.borrow().contains(&id)
    }

    pub fn protects(&self, id: BlockId) -> bool {
        self.standing(id).is_some_and(|standing| standing.protected)
    }

    pub fn reaches_store(&self) -> bool {
        self.world.store_is_up.get() && !self.machine().is_cut.get()
    }

    pub fn set_copy(&self, id: BlockId, standing: Option<Standing>, cause: Cause) {
        trace!(self.world, "{:?} has {id:?} as {standing:?}", self.id);
        let mut disk = self.machine().disk.borrow_mut();
        disk.remove(&id);
        disk.extend(standing.map(|standing| (id, standing)));
        self.announcer.borrow_mut().handle_change(id, cause);
    }

    /// The other end of a request, unless the request is lost.
    pub async fn reach(&self, id: MachineId) -> Option<Rc<Process>> {
        let is_delivered = self.travel().await;
        let machine = self.world.machines.iter().find(|machine| machine.id.get() == Some(id))?;
        let is_linked = id == self.id || !machine.is_cut.get() && !self.machine().is_cut.get();
        machine.process().filter(|_| is_delivered && is_linked)
    }

    pub async fn order(&self, holder: MachineId, order: Order) -> Outcome {
        let Some(holder) = self.reach(holder).await else { return Outcome::Failed };
        let outcome = holder.hold(order).await;
        if self.travel().await { outcome } else { Outcome::Failed }
    }

    /// Has the best-ranked `count` other machines protect a block. Says whether that many do.
    pub async fn place(&self, id: BlockId, count: usize, sources: Vec<MachineId>) -> bool {
        let (roster, mut holder_count) = (self.roster(), 0);
        for (rank, member) in roster.ranked(Slot::of(id)).enumerate() {
            if member.id != self.id && holder_count < count {
                let standing = Standing { class: class_at(rank), protected: true };
                let order = Order { id, standing, sources: sources.clone() };
                holder_count += usize::from(self.order(member.id, order).await == Outcome::Held);
            }
        }
        holder_count == count
    }

    pub async fn hold(&self, Order { id, standing, sources }: Order) -> Outcome {
        if self.is_leaving.get() {
            return Outcome::Declined;
        }
        let mut is_at_hand = self.has(id);
        for source in sources {
            is_at_hand =
                is_at_hand || self.reach(source).await.is_some_and(|source| source.has(id));
        }
        let old = self.standing(id);
        if !is_at_hand || self.life.has_ended() {
            return Outcome::Failed;
        }
        if self.machine().is_full.get()
            && old.is_none_or(|old| !old.protected && standing.protected)
        {
            return Outcome::Declined;
        }
        let new = Standing { protected: standing.protected || self.protects(id), ..standing };
        if old != Some(new) {
            self.set_copy(id, Some(new), if old.is_some() { Cause::Routine } else { Cause::Read });
        }
        Outcome::Held
    }

    async fn travel(&self) -> bool {
        self.world.pause_ms(1..20).await;
        !self.world.chance(self.world.message_loss.get())
    }

    fn machine(&self) -> &Machine {
        &self.world.machines[self.at]
    }

    fn standing(&self, id: BlockId) -> Option<Standing> {
        self.machine().disk.borrow().get(&id).copied()
    }

    /// Skips some rosters, and never takes one without itself: it would be reborn instead.
    async fn follow_gossip(self: Rc<Self>, mut heard_count: usize) {
        loop {
            self.world.pause_ms(20..400).await;
            let (count, roster) = (self.world.rosters.borrow().len(), self.world.roster());
            if count > heard_count
                && !self.machine().is_cut.get()
                && roster.member(self.id).is_some()
            {
                heard_count = count;
                self.announcer.borrow_mut().handle_roster(roster.clone(), self.world.now());
                self.directory.borrow_mut().handle_roster(roster.clone(), self.world.now());
                self.roster.replace(roster);
            }
        }
    }

    async fn run_rules(self: Rc<Self>) {
        let world = &self.world;
        loop {
            let held = |ids| {
                self.machine()
                    .disk
                    .borrow()
                    .range(ids)
                    .map(|(id, standing)| (*id, *standing))
                    .collect()
            };
            for (keeper, news) in self.announcer.borrow_mut().poll_announcements(held) {
                let me = self.clone();
                world.spawn(&self.life, async move {
                    let reached = me.reach(keeper.id).await;
                    let told = reached.map(|it| {
                        it.directory.borrow_mut().handle_announcement(me.id, &news, me.world.now())
                    });
                    let is_acknowledged = me.travel().await && told == Some(true);
                    me.announcer
                        .borrow_mut()
                        .handle_outcome(keeper.id, (!is_acknowledged).then_some(news));
                });
            }
            for id in self.directory.borrow_mut().poll_short() {
                self.announcer.borrow_mut().handle_change(id, Cause::Loss);
            }
            while let Some((holder, order)) = self.directory.borrow_mut().poll_order(world.now()) {
                if world.bug == Some(Bug::NoRepair) {
                    continue;
                }
                let me = self.clone();
                let is_dropped = world.bug == Some(Bug::NoWorkingSet) && !order.standing.protected;
                world.count("orders from keepers");
                world.spawn(&self.life, async move {
                    let outcome = match is_dropped {
                        true => Outcome::Declined,
                        false => me.order(holder.id, order.clone()).await,
                    };
                    me.directory.borrow_mut().handle_outcome(holder.id, &order, outcome);
                });
            }
            world.pause_ms(20..120).await;
        }
    }

    async fn archive(self: Rc<Self>) {
        loop {
            self.world.pause_ms(250..1_000).await;
            let mut ids: Vec<BlockId> = self.machine().disk.borrow().keys().copied().collect();
            ids.sort_by_key(|id| !self.world.wanted.borrow().contains(id));
            for id in
                ids.into_iter().filter(|&id| self.protects(id) && !self.lent.borrow().contains(&id))
            {
                let is_trusting = self.world.bug == Some(Bug::LetGoOnPeersWord);
                if !self.reaches_store() && !is_trusting {
                    break;
                }
                let mut is_theirs = false;
                for better in archivers_before(&self.roster(), self.id, id) {
                    let peer = self.reach(better.id).await;
                    is_theirs |= peer.is_some_and(|peer| {
                        peer.protects(id) && (peer.reaches_store() || is_trusting)
                    });
                }
                let is_stored = !is_theirs && self.reaches_store() && self.protects(id);
                if is_stored {
                    self.world.store.borrow_mut().insert(id);
                }
                let lets_go = is_stored && self.travel().await || is_theirs && is_trusting;
                if lets_go && self.world.bug != Some(Bug::NeverLetGo) {
                    self.set_copy(
                        id,
                        self.standing(id).map(|standing| standing.class.into()),
                        Cause::Routine,
                    );
                }
            }
        }
    }
}
