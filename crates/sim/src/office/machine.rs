//! One machine: its disk, and the process that runs the shipped announcer and directory over it.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use rushes_cache::{Class, Held, Stamp, Standing};
use rushes_format::{BlockId, DiskId, MachineId};
use rushes_office::{Member, Roster, Slot};
use rushes_swarm::placement::{
    Announcer, Cause, Directory, Holdings, Order, Outcome, UNARCHIVED_COPIES, archivers_before,
    class_at,
};

use super::World;
use super::caches::{self, BLOCK_BYTES};
use crate::checkers::copying;
use crate::checkers::two_losses::Disk;
use crate::executor::{Life, trace};
use crate::{Bug, Promise};

const MAX_LEAVING_ROUNDS: usize = 60;

pub struct Machine {
    pub weight: u32,
    clock_error_s: u32,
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
    pub fn new(weight: u32, clock_error_s: u32) -> Self {
        let (id, disk, is_full, is_slow, is_cut, process) = Default::default();
        Self { weight, clock_error_s, id, disk, is_full, is_slow, is_cut, process }
    }

    pub fn clock(&self, world: &World) -> Stamp {
        Stamp(world.clock().0 + self.clock_error_s)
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
            directory: RefCell::new(Directory::new(id, alone.clone(), None, world.now())),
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
    stop(world, at, 0.5);
}

fn stop(world: &Rc<World>, at: usize, written_share: f64) {
    let Some(process) = world.machines[at].process.take() else { return };
    trace!(world, "{:?} stops", process.id);
    process.life.end();
    let is_synced =
        |copy: &Held| copy.standing.protected && world.bug != Some(Bug::VouchBeforeSync);
    world.machines[at]
        .disk
        .borrow_mut()
        .retain(|_, copy| is_synced(copy) || world.chance(written_share));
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
    process.stay_while_needed().await;
    if !process.machine().is_cut.get() {
        world.change_members(|members| members.retain(|member| member.id != process.id));
    }
    stop(&world, at, 1.0);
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
    for (id, _) in disk.into_iter().filter(|(_, copy)| copy.standing == Class::Read.into()) {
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

    pub fn clock(&self) -> Stamp {
        self.machine().clock(&self.world)
    }

    /// A program reads or writes the block.
    pub fn use_block(&self, id: BlockId, class: Class, cause: Cause) {
        let standing = self.standing(id).unwrap_or(class.into());
        if caches::make_room(self, id, class, None) {
            self.set_copy(
                id,
                Some(Held { standing, length: BLOCK_BYTES, used: self.clock() }),
                cause,
            );
        }
    }

    pub fn set_copy(&self, id: BlockId, copy: Option<Held>, cause: Cause) {
        trace!(self.world, "{:?} has {id:?} as {copy:?}", self.id);
        let mut disk = self.machine().disk.borrow_mut();
        disk.remove(&id);
        disk.extend(copy.map(|copy| (id, copy)));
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
                let order = Order::to_protect(id, class_at(rank), sources.clone(), self.clock());
                holder_count += usize::from(self.order(member.id, order).await == Outcome::Held);
            }
        }
        holder_count == count
    }

    pub async fn hold(&self, order: Order) -> Outcome {
        let is_use = self.world.bug == Some(Bug::CopiesAreUses);
        let Order { id, standing, sources, used, .. } = order.by_clock(self.clock());
        let used = if is_use { self.clock() } else { used };
        if self.is_leaving.get() {
            return Outcome::Leaving;
        }
        if standing == Class::Read.into() && !self.has(id) {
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
        let copied = Some(used).filter(|_| !standing.protected);
        // Whether there is room to protect a block is left to `is_full`, which a calm ends.
        if !caches::make_room(self, id, standing.class, copied) && !standing.protected {
            return Outcome::Declined;
        }
        let standing = Standing { protected: standing.protected || self.protects(id), ..standing };
        let old = self.copy(id);
        let used = old.map_or(used, |old| used.max(old.used));
        let new = Some(Held { standing, length: BLOCK_BYTES, used });
        if old != new {
            self.world.check(Promise::Progress, copying::check_copy(id, &self.world.aged.borrow()));
            self.world.copy_count.update(|count| count + usize::from(old.is_none()));
            self.world.last_upkeep.set(self.world.now());
            self.set_copy(id, new, if old.is_some() { Cause::Routine } else { Cause::Read });
        }
        Outcome::Held
    }

    async fn stay_while_needed(&self) {
        let mut needed_at = self.world.now();
        for _ in 0..MAX_LEAVING_ROUNDS {
            let mut is_unheard = false;
            let mut is_needed = !self.announcer.borrow().is_done();
            let keepers = self.announcer.borrow().keepers();
            for keeper in keepers.into_iter().chain([self.id]) {
                if let Some(keeper) = self.reach(keeper).await {
                    keeper.directory().handle_leaving(self.id, self.world.now());
                    keeper.send_orders();
                    is_needed |= keeper.directory().is_rescuing(self.id);
                } else {
                    is_unheard = true;
                }
            }
            if is_needed {
                needed_at = self.world.now();
            } else if !is_unheard || (self.world.now() - needed_at).as_secs() > 0 {
                return;
            }
            self.world.pause_ms(250..251).await;
        }
    }

    fn directory(&self) -> RefMut<'_, Directory> {
        let mut directory = self.directory.borrow_mut();
        directory.set_clock(self.clock());
        directory
    }

    async fn travel(&self) -> bool {
        self.world.pause_ms(1..20).await;
        !self.world.chance(self.world.message_loss.get())
    }

    pub fn machine(&self) -> &Machine {
        &self.world.machines[self.at]
    }

    fn standing(&self, id: BlockId) -> Option<Standing> {
        self.copy(id).map(|copy| copy.standing)
    }

    fn copy(&self, id: BlockId) -> Option<Held> {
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
                self.directory().handle_roster(roster.clone(), self.world.now());
                self.roster.replace(roster);
            }
        }
    }

    async fn run_rules(self: Rc<Self>) {
        let world = &self.world;
        loop {
            let holdings = Holdings {
                held_in: |ids, limit| {
                    let disk = self.machine().disk.borrow();
                    disk.range(ids).take(limit).map(|(id, copy)| (*id, *copy)).collect()
                },
                pinned_bytes: 0,
                room_bytes: caches::capacity(self.machine()) as u64 * u64::from(BLOCK_BYTES),
                clock: self.clock(),
            };
            for (keeper, news) in self.announcer.borrow_mut().poll_announcements(holdings) {
                let me = self.clone();
                world.spawn(&self.life, async move {
                    let reached = me.reach(keeper.id).await;
                    let told = reached
                        .map(|it| it.directory().handle_announcement(me.id, &news, me.world.now()));
                    let is_acknowledged = me.travel().await && told == Some(true);
                    me.announcer
                        .borrow_mut()
                        .handle_outcome(keeper.id, (!is_acknowledged).then_some(news));
                });
            }
            self.send_orders();
            world.pause_ms(20..120).await;
        }
    }

    fn send_orders(self: &Rc<Self>) {
        let world = &self.world;
        while let Some((holder, order)) = self.directory().poll_order(world.now()) {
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
                me.directory().handle_outcome(holder.id, &order, outcome, me.world.now());
            });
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
                        self.copy(id).map(|it| Held { standing: it.standing.class.into(), ..it }),
                        Cause::Archived,
                    );
                }
            }
        }
    }
}
