//! Saves: placing their blocks, collecting a receipt, and committing on it.

use std::rc::Rc;

use rushes_cache::Class;
use rushes_format::{BlockId, Holder, MachineId};
use rushes_office::Slot;
use rushes_swarm::placement::{Cause, Order, RECEIPT_HOLDERS, Vouchers, class_at};

use super::World;
use super::machine::{self, Process};
use crate::executor::trace;

const MAX_ATTEMPTS: usize = 10;

fn new_blocks(world: &World) -> Vec<BlockId> {
    (0..world.between(1..8)).map(|_| world.new_block()).collect()
}

pub fn save_store_first(world: &World, at: usize) -> Vec<BlockId> {
    let (author, blocks) =
        (world.machines[at].process().expect("it is running"), new_blocks(world));
    world.store.borrow_mut().extend(&blocks);
    blocks.iter().for_each(|&id| author.use_block(id, Class::Read, Cause::Written));
    blocks
}

/// It may inherit blocks from an earlier version, be abandoned, or become a side of a conflict,
/// which the hub records on the same receipt and which must be kept as safe.
pub fn begin_save(world: &Rc<World>, at: usize) {
    if let Some(author) = world.machines[at].process() {
        world.spawn(&author.life.clone(), save(author));
    }
}

async fn save(author: Rc<Process>) {
    let world = author.world.clone();
    let new = new_blocks(&world);
    let base_number = world.committed.borrow().len();
    let base = world.committed.borrow().last().filter(|_| world.chance(0.5)).cloned();
    let inherited = base.into_iter().flatten().filter(|_| world.chance(0.7));
    let blocks: Vec<BlockId> = new.iter().copied().chain(inherited).collect();
    author.lent.borrow_mut().extend(&new);
    let mut short = new.clone();

    for _ in 0..MAX_ATTEMPTS {
        for id in short {
            deliver(&author, id).await;
        }
        if world.chance(0.1) {
            world.count("abandoned drafts");
            break;
        }
        world.wait_until(|| world.hub_is_up.get()).await;
        let vouchers = collect_vouchers(&author, &blocks).await;
        short = vouchers.short();
        if short.is_empty() {
            world.pause_ms(1..50).await;
            trace!(world, "{:?} commits {blocks:?} on {:?}", author.id, vouchers.receipt(0));
            world.count(if vouchers.receipt(0).is_some() {
                "LAN-first commits"
            } else {
                "store-first commits"
            });
            if world.committed.borrow().len() > base_number {
                world.count("saves that another commit overtook");
            }
            world.committed.borrow_mut().push(blocks);
            if world.is_ambushing.replace(false) {
                world.count("authors destroyed as they commit");
                machine::destroy(&world, author.at);
                let holds = |&at: &usize| world.machines[at].disk.borrow().contains_key(&new[0]);
                let holders: Vec<usize> = (0..world.machines.len()).filter(holds).collect();
                if !holders.is_empty() {
                    machine::destroy(&world, *world.pick(&holders));
                }
            }
            world.check_committed(1);
            break;
        }
        world.count("receipts found short");
        world.pause_ms(100..1000).await;
    }
    author.lent.borrow_mut().retain(|id| !new.contains(id));
}

async fn deliver(author: &Rc<Process>, id: BlockId) {
    let roster = author.roster();
    let others = roster.members().iter().map(|member| member.id);
    let sources: Vec<MachineId> = [author.id].into_iter().chain(others).collect();
    let class = class_at(roster.rank(Slot::of(id), author.id).unwrap_or(usize::MAX));
    author.hold(Order::to_protect(id, class, sources.clone(), author.clock())).await;
    let is_placed = author.place(id, RECEIPT_HOLDERS, sources).await;
    if !is_placed && author.has(id) && author.reaches_store() {
        author.world.store.borrow_mut().insert(id);
    }
}

async fn collect_vouchers(author: &Rc<Process>, blocks: &[BlockId]) -> Vouchers {
    let mut vouchers = Vouchers::new(author.id, blocks.iter().copied());
    let ask = async |machine| {
        let peer = author.reach(machine).await.filter(|peer| !peer.is_leaving.get())?;
        let protected: Vec<BlockId> =
            blocks.iter().copied().filter(|&id| peer.protects(id)).collect();
        Some((Holder { machine, disk: peer.disk_id() }, protected))
    };
    for member in author.roster().members() {
        if let Some((holder, protected)) = ask(member.id).await {
            protected.into_iter().for_each(|id| vouchers.handle_protected(id, holder));
        }
    }
    if author.reaches_store() {
        let store = author.world.store.borrow();
        blocks.iter().filter(|id| store.contains(id)).for_each(|&id| vouchers.handle_stored(id));
    }
    vouchers
}
