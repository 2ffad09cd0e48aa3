//! Workstations, which save in every way that needs a different receipt, and their office's holders.

use std::rc::Rc;

use rushes_format::{
    BlockId, BlockKey, BlockKind, Child, DiskId, FileRef, Holder, MachineId, Receipt,
};
use rushes_ledger::{
    self as ledger, Answer, Attributes, Base, Change, Command, Content, Cursor, Entry, FileId,
    Hold, Keep, Keeping, Name, Outcome, Place, Put, Query, Seen, Submission,
};

use super::bucket::Store;
use super::{DESKS, PROJECT, World};
use crate::{Bug, Promise};

const NAMES: [&str; 2] = ["a", "b"];
const DATA_BLOCKS: u64 = 40;

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Upload,
    LanFirst,
    /// It frees its own copy of each block once the store has confirmed it.
    LongWrite,
    /// It has only the blocks that it adds to the version with this root.
    Edit(BlockId),
}

struct Desk<'a> {
    world: &'a Rc<World>,
    id: MachineId,
    store: Store<'a>,
    mirror: Vec<Entry>,
}

pub(super) async fn work(world: Rc<World>, id: MachineId) {
    let mut desk =
        Desk { world: &world, id, store: Store::start(&world).await, mirror: Vec::new() };
    loop {
        desk.renew(Vec::new());
        let holds_lost = desk.holds_lost();
        world.pause_ms(500..2000).await;
        world.lag(0.03).await;
        if world.fault(0.5) {
            desk.act(holds_lost).await;
        }
    }
}

impl Desk<'_> {
    fn holds_lost(&self) -> Option<u32> {
        self.world.holds_lost.borrow().get(&self.id).copied()
    }

    fn renew(&mut self, roots: Vec<BlockId>) {
        let world = self.world;
        if ledger::span(&*world.tables.borrow(), self.id).is_some_and(|span| !span.is_open()) {
            world.count("returns of absent desks");
            world.keep(self.id, Keeping::Return);
        }
        let listing = world.ask(Query::List { folder: PROJECT, from: Cursor::default() });
        let Answer::List(page) = listing else { unreachable!() };
        let since = ledger::time(&*world.tables.borrow());
        self.mirror = page.items;
        if !world.fault(0.2) {
            world.keep(self.id, Keeping::Renew { since, roots });
        }
    }

    async fn act(&mut self, holds_lost: Option<u32>) {
        let world = self.world;
        let name = Name::new(*world.pick(&NAMES)).expect("it is valid");
        let known = self.mirror.iter().find(|it| it.name == name).cloned();
        let inherited = known.as_ref().and_then(|it| it.content.blocks());
        let change = match (world.between(0..8), &known) {
            (0..6, Some(entry @ Entry { id, made_by, sides, .. })) if entry.is_conflicted() => {
                let keep = if world.chance(0.5) { Keep::Current } else { Keep::Side(sides[0].op) };
                Change::Resolve {
                    file: *id,
                    current: *made_by,
                    seen: sides.iter().map(|it| it.op).collect(),
                    keep,
                }
            }
            (0, Some(entry)) => Change::Clear(Seen { at: entry.place(), version: entry.made_by }),
            (1, Some(Entry { id, version, made_by, .. })) => Change::Restore {
                file: *id,
                version: world.between(1..version + 1),
                base: Some(*made_by),
            },
            _ => {
                let edit = inherited.map_or(Way::Upload, |it| Way::Edit(it.root));
                let way = *world.pick(&[
                    Way::Upload,
                    Way::LanFirst,
                    Way::LanFirst,
                    Way::LongWrite,
                    edit,
                    edit,
                ]);
                let root = self.make_tree(way);
                let base = known.map_or(Base::Nothing, |it| Base::Edited(it.made_by));
                let content = Content::Blocks(FileRef { root, key: BlockKey([1; 32]), size: 1 });
                let (file, at) =
                    (FileId::new(2, world.between(1..u64::MAX)), Place { folder: PROJECT, name });
                let put = Put::new(file, base, at, content, Attributes::default());
                world.saves_under_way.update(|it| it + 1);
                self.save(world.submission(put.into()), (root, way), holds_lost).await;
                return world.saves_under_way.update(|it| it - 1);
            }
        };
        world.submit(self.id, world.submission(change));
        world.check_versions();
    }

    fn make_tree(&self, way: Way) -> BlockId {
        let world = self.world;
        let data = || Child {
            id: BlockId([world.between(0..DATA_BLOCKS) as u8; 32]),
            kind: BlockKind::Data,
        };
        let index = |children: [Child; 2]| {
            let id = BlockId(blake3::hash(children.map(|it| it.id.0).as_flattened()).into());
            world.indexes.borrow_mut().insert(id, children.into());
            Child { id, kind: BlockKind::Index }
        };
        let first = match way {
            Way::Edit(base) if world.chance(0.2) => return base,
            Way::Edit(base) => *world.pick(&world.indexes.borrow()[&base]),
            _ if world.chance(0.3) && !world.indexes.borrow().is_empty() => {
                return *world.pick(&Vec::from_iter(world.indexes.borrow().keys().copied()));
            }
            _ if world.chance(0.3) => index([data(), data()]),
            _ => data(),
        };
        index([first, data()]).id
    }

    async fn save(
        &mut self,
        mut save: Submission,
        (root, way): (BlockId, Way),
        holds_lost: Option<u32>,
    ) {
        let (world, all) = (self.world, self.world.blocks_under(root));
        let mut own = all.clone();
        match way {
            Way::Edit(base) => {
                own.retain(|id| !world.blocks_under(base).contains(id));
                self.wait_behind_reservation(base).await;
            }
            Way::LongWrite => self.write_and_free(&std::mem::take(&mut own)).await,
            _ => {}
        }
        for attempt in 0.. {
            let quick_base =
                if let (Way::Edit(base), 0) = (way, attempt % 2) { Some(base) } else { None };
            save.receipt = match way {
                Way::LanFirst => Some(self.office_receipt(&all).await),
                _ => {
                    self.store_receipt(
                        if quick_base.is_some() { &own } else { &all },
                        &own,
                        quick_base,
                    )
                    .await
                }
            };
            let is_gone = |id: &BlockId| {
                !own.contains(id)
                    && world.names_of(*id).is_empty()
                    && !world.protected.borrow().contains(id)
            };
            if save.receipt.is_none() && all.iter().any(is_gone) {
                if self.holds_lost() == holds_lost && world.excused.borrow().is_empty() {
                    world.fail(
                        Promise::NeverDropped,
                        format!("a save of {root} has lost its blocks"),
                    );
                }
                world.count("saves damaged after their hold was given up");
                break;
            }
            if self.send(&mut save).await != Outcome::Held(Hold::NoReceipt) {
                let mut excused = world.excused.borrow_mut();
                match save.receipt {
                    Some(Receipt::Quick { base, .. }) if excused.contains(&base) => {
                        _ = excused.insert(root)
                    }
                    Some(Receipt::Store { epoch, .. }) if epoch == world.epoch() => {
                        _ = excused.remove(&root)
                    }
                    _ => {}
                }
                world.count("saves");
                break;
            }
            world.count("receipts refused");
            world.pause_ms(0..500).await;
        }
        world.check_versions();
        if way == Way::LongWrite {
            world.keep(self.id, Keeping::ReleaseBlocks { draft: 0 });
        }
    }

    async fn wait_behind_reservation(&mut self, base: BlockId) {
        let world = self.world;
        let mut is_held = world.fault(0.15);
        while is_held {
            self.renew(Vec::from_iter((!world.has(Bug::HoldLeavesOutQueue)).then_some(base)));
            world.pause_ms(500..2000).await;
            is_held = world.fault(0.95);
        }
    }

    async fn write_and_free(&mut self, blocks: &[BlockId]) {
        let world = self.world;
        if !world.has(Bug::FreeWithoutHold) {
            world.keep(
                self.id,
                Keeping::HoldBlocks { draft: 0, save: ledger::OpId::NONE, blocks: blocks.into() },
            );
        }
        while !self.store.vouch(blocks, blocks).await {
            world.pause_ms(0..500).await;
        }
        world.lag(0.2).await;
    }

    async fn store_receipt(
        &mut self,
        ids: &[BlockId],
        own: &[BlockId],
        base: Option<BlockId>,
    ) -> Option<Receipt> {
        let (world, before) = (self.world, self.world.epoch());
        self.store.vouch(ids, own).await.then_some(())?;
        world.lag(0.05).await;
        let (epoch, proof) =
            (if world.has(Bug::EpochAfterLookups) { world.epoch() } else { before }, [0; 32]);
        if base.is_some() && world.has(Bug::QuickBaseUnchecked) {
            return Some(word_of_office(epoch));
        }
        Some(base.map_or(Receipt::Store { epoch, proof }, |base| Receipt::Quick {
            epoch,
            base,
            proof,
        }))
    }

    async fn office_receipt(&mut self, ids: &[BlockId]) -> Receipt {
        let (world, epoch) = (self.world, self.world.epoch());
        for &id in ids {
            if world.chance(0.5) || !self.store.vouch(&[id], &[]).await {
                world.vouched_at.update(|it| it.max(epoch));
                if world.protected.borrow_mut().insert(id) {
                    world.spawn(&world.life, archive(world.clone(), id));
                }
            }
        }
        word_of_office(epoch)
    }

    async fn send(&self, save: &mut Submission) -> Outcome {
        let world = self.world;
        let has_passed = save.receipt.as_ref().is_some_and(|receipt| match receipt {
            Receipt::Office { .. } if world.has(Bug::OfficeReceiptsHaveNoEpoch) => true,
            _ => world.has(Bug::EpochCheckedBeforeLog) && receipt.epoch() == world.epoch(),
        });
        world.lag(0.05).await;
        if let Some(Receipt::Store { epoch, .. } | Receipt::Office { epoch, .. }) =
            &mut save.receipt
            && has_passed
        {
            *epoch = world.epoch();
        }
        world.submit(self.id, save.clone())
    }
}

fn word_of_office(epoch: u64) -> Receipt {
    let holders = DESKS.map(|machine| Holder { machine, disk: DiskId(machine.0) });
    Receipt::Office { holders: holders.into(), epoch, base: None }
}

/// The holders' part, for one block.
async fn archive(world: Rc<World>, id: BlockId) {
    let mut store = Store::start(&world).await;
    loop {
        world.lag(0.02).await;
        let vouched_at = world.vouched_at.get();
        let is_stored = store.vouch(&[id], &[id]).await;
        world.lag(0.3).await;
        if is_stored
            && (vouched_at == world.vouched_at.get() || world.has(Bug::HoldersBelieveAnyEpoch))
        {
            world.protected.borrow_mut().remove(&id);
            return world.check_versions();
        }
    }
}

pub(super) async fn notice_archived(world: Rc<World>) {
    let mut store = Store::start(&world).await;
    loop {
        world.pause_ms(200..1000).await;
        // An author asks about its save before that has committed, too.
        let mut roots = Vec::from_iter(world.protected.borrow().iter().copied());
        roots.retain(|id| world.indexes.borrow().contains_key(id) && world.fault(0.2));
        roots.extend(world.unexpired().iter().filter(|it| !it.is_archived).map(|it| it.root));
        for root in roots {
            let epoch = world.epoch();
            if store.vouch(&world.blocks_under(root), &[]).await {
                world.spawn(&world.life, tell_archived(world.clone(), root, epoch));
            }
        }
    }
}

async fn tell_archived(world: Rc<World>, root: BlockId, epoch: u64) {
    world.lag(0.3).await;
    let epoch = if world.has(Bug::ArchivedHasNoEpoch) { world.epoch() } else { epoch };
    world.apply(Command::Archived { roots: vec![root], epoch });
    world.check_versions();
}
