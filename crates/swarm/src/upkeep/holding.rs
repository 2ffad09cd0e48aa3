//! Holding blocks for the office, and getting others to. Copies move only over the LAN here.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rushes_cache::{Cache, Class, Stamp, Standing};
use rushes_format::{BlockId, MachineId, VerifiedBlock};
use rushes_office::{RANKED_COUNT, Slot};
use rushes_wire::Due;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::placement::{Order, Outcome, RECEIPT_HOLDERS, UNARCHIVED_COPIES, class_at};
use super::{Request, Response};
use crate::Swarm;

/// Syncs overlap well, so protected copies get more turns than background ones.
const PROTECTED_COPIES_AT_ONCE: usize = 16;
const BACKGROUND_COPIES_AT_ONCE: usize = 8;
const HANDED_OVER_AT_ONCE: usize = 32;
const HAND_OVER_RETRY_DELAY: Duration = Duration::from_millis(250);
/// A keeper that does not answer a leaving machine has most likely just left, and has a successor by then.
const KEEPER_PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Holding {
    /// Blocks of saves in progress, served from memory while their holders copy them.
    lent: Mutex<HashMap<BlockId, (VerifiedBlock, usize)>>,
    protected_turns: Semaphore,
    background_turns: Semaphore,
    background_write: tokio::sync::Mutex<()>,
}

/// Keeps a block lent until it is dropped.
pub(crate) struct Loan<'a>(&'a Holding, BlockId);

impl Default for Holding {
    fn default() -> Self {
        Self {
            lent: Mutex::default(),
            protected_turns: Semaphore::new(PROTECTED_COPIES_AT_ONCE),
            background_turns: Semaphore::new(BACKGROUND_COPIES_AT_ONCE),
            background_write: Default::default(),
        }
    }
}

impl Holding {
    pub fn lent(&self, id: BlockId) -> Option<VerifiedBlock> {
        self.lent.lock().get(&id).map(|(block, _)| block.clone())
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        let mut lent = self.0.lent.lock();
        match lent.get_mut(&self.1) {
            Some((_, loans)) if *loans > 1 => *loans -= 1,
            _ => drop(lent.remove(&self.1)),
        }
    }
}

impl Swarm {
    /// Serves the block from memory, and keeps it from being archived, until the loan is dropped.
    pub(crate) fn lend(&self, block: &VerifiedBlock) -> Loan<'_> {
        let holding = &self.0.upkeep.holding;
        holding.lent.lock().entry(block.id()).or_insert((block.clone(), 0)).1 += 1;
        Loan(holding, block.id())
    }

    /// It does not count as a use.
    pub(super) async fn own_copy(&self, id: BlockId) -> Option<VerifiedBlock> {
        match self.0.upkeep.holding.lent(id).or_else(|| self.0.shelf.in_memory(id)) {
            None if self.cache().contains(id) => self.0.shelf.peek(id).await,
            found => found,
        }
    }

    pub(super) async fn order(
        &self,
        holder: MachineId,
        order: Order,
        due: Due,
        staged_since: Option<Instant>,
    ) -> Outcome {
        let request = Request::Hold(order, due, staged_since.map(|since| since.elapsed()));
        match self.ask(holder, request).await.map(|reply| reply.head) {
            Some(Response::Outcome(outcome)) => outcome,
            _ => Outcome::Failed,
        }
    }

    pub(super) async fn hold(
        &self,
        order: Order,
        due: Due,
        staged_since: Option<Instant>,
    ) -> Outcome {
        let upkeep = &self.0.upkeep;
        let Order { id, standing, sources, length, used, .. } = order.by_clock(Stamp::now());
        if upkeep.is_leaving.load(Relaxed) {
            return Outcome::Leaving;
        }
        if self.is_disk_stuck() {
            return Outcome::Declined;
        }
        // An order that only changes a protected copy's class brings no new bytes.
        if standing.protected && (staged_since.is_some() || !self.protects(id)) {
            upkeep.archive.note_held(id, staged_since);
        }
        let is_enough =
            self.cache().standing(id).is_some_and(|own| own.protected >= standing.protected);
        // A name in memory is no copy: its file may be gone.
        let regrade = move |cache: &Cache| {
            cache.confirm(id).is_some() && cache.regrade(id, standing.class, used)
        };
        if is_enough && self.on_disk(regrade).await == Some(true) {
            return Outcome::Held;
        }

        let has_room = move |cache: &Cache| match standing {
            Standing { protected: true, .. } => cache.has_room_to_protect(),
            Standing { class, .. } => {
                class > Class::Read && cache.has_room_for_copy(length, class, used)
            }
        };
        if self.on_disk(has_room).await != Some(true) {
            return Outcome::Declined;
        }

        let holding = &upkeep.holding;
        let turns =
            if standing.protected { &holding.protected_turns } else { &holding.background_turns };
        let _turn = turns.acquire().await;
        let Some(block) = self.copy_over_lan(id, &sources, due).await else {
            return Outcome::Failed;
        };
        let bytes = block.bytes().len();
        let _alone;
        if !standing.protected {
            upkeep.background_pace.admit(bytes, due).await;
            // Other copies may have been promised the same room.
            _alone = holding.background_write.lock().await;
            if self.on_disk(has_room).await != Some(true) {
                return Outcome::Declined;
            }
        }
        let kept = self.on_disk(move |cache| match standing {
            Standing { protected: true, class } => cache.protect(&block, class),
            Standing { protected: false, class } => cache.put_copy(&block, class, used),
        });
        match kept.await {
            Some(Ok(())) => Outcome::Held,
            refusal => {
                tracing::debug!(%id, ?refusal, "declining to hold a block");
                Outcome::Declined
            }
        }
    }

    /// This machine's own copy, or else the first sound one among `sources`.
    pub(super) async fn copy_over_lan(
        &self,
        id: BlockId,
        sources: &[MachineId],
        due: Due,
    ) -> Option<VerifiedBlock> {
        if let Some(block) = self.own_copy(id).await {
            return Some(block);
        }
        for &source in sources.iter().take(RANKED_COUNT) {
            let Some(reply) = self.ask(source, Request::Give(id, due)).await else { continue };
            if let Ok(block) = VerifiedBlock::verify(id, reply.payload) {
                metrics::counter!("rushes_swarm_copied_bytes_total")
                    .increment(block.bytes().len() as u64);
                return Some(block);
            }
        }
        None
    }

    /// Has the best-ranked `count` other machines protect a block that this one can give them.
    /// Returns those that do.
    pub(super) async fn place(
        &self,
        id: BlockId,
        count: usize,
        staged_since: Option<Instant>,
    ) -> Vec<MachineId> {
        let roster = self.0.office.roster();
        let ranked = roster.ranked_with_holders(Slot::of(id)).map(|member| member.id).enumerate();
        let mut candidates = ranked
            .filter(|&(_, machine)| roster.is_holder(machine) && machine != roster.host(self.id()))
            .collect::<Vec<_>>()
            .into_iter();
        let (mut holders, mut ordered) = (Vec::new(), FuturesUnordered::new());
        loop {
            // One machine first, and the rest from it, so that this machine's port sends it once.
            let at_once = if holders.is_empty() { 1 } else { count - holders.len() };
            for (rank, machine) in candidates.by_ref().take(at_once - ordered.len()) {
                let sources = holders.first().copied().into_iter().chain([self.id()]).collect();
                let order = Order::to_protect(id, class_at(rank), sources, Stamp::now());
                ordered.push(async move {
                    (machine, self.order(machine, order, Due::Save, staged_since).await)
                });
            }
            match ordered.next().await {
                Some((machine, Outcome::Held)) => holders.push(machine),
                Some(_) => {}
                None => return holders,
            }
        }
    }

    /// How many other computers of the office keep copies.
    pub(super) fn other_holder_count(&self) -> usize {
        let roster = self.0.office.roster();
        let others = roster.members().iter().filter(|member| member.id != roster.host(self.id()));
        others.filter(|member| roster.is_holder(member.id) && member.weight > 0).count()
    }

    /// Tells its keepers that this machine is leaving. Returns once each of its blocks in the working
    /// set has a first copy on a machine that stays, or cannot be given one.
    pub(super) async fn stay_while_needed(&self) {
        let mut needed_at = Instant::now();
        loop {
            let has_told_all = self.0.upkeep.announcer.lock().is_done();
            let keepers = self.0.upkeep.announcer.lock().keepers();
            let is_needed = |keeper| async move {
                let reply =
                    timeout(KEEPER_PATIENCE, self.ask(keeper, Request::Leaving)).await.ok()??;
                Some(matches!(reply.head, Response::Early))
            };
            let answers = join_all(keepers.into_iter().chain([self.id()]).map(is_needed)).await;
            if !has_told_all || answers.contains(&Some(true)) {
                needed_at = Instant::now();
            } else if !answers.contains(&None) || needed_at.elapsed() >= KEEPER_PATIENCE {
                return;
            }
            tokio::time::sleep(HAND_OVER_RETRY_DELAY).await;
        }
    }

    /// Takes blocks out of `left` as they become safe without this machine.
    pub(super) async fn hand_over(&self, left: &mut BTreeSet<BlockId>) {
        loop {
            let count_before = left.len();
            let enough = self.other_holder_count().clamp(RECEIPT_HOLDERS, UNARCHIVED_COPIES);
            let place = |id| async move { (id, self.place(id, enough, None).await.len()) };
            let mut placed =
                stream::iter(left.clone()).map(place).buffer_unordered(HANDED_OVER_AT_ONCE);
            while let Some((id, holder_count)) = placed.next().await {
                if holder_count == enough || !self.protects(id) {
                    left.remove(&id);
                }
            }
            // With too few machines staying, only the store can still take them.
            if left.is_empty() || left.len() == count_before && !self.0.store.is_reachable() {
                return;
            }
            tokio::time::sleep(HAND_OVER_RETRY_DELAY).await;
        }
    }
}
