//! What people ask of the office: who holds these blocks, and bring them here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rushes_cache::{CacheError, Class, Stamp, Standing, footprint};
use rushes_format::{BlockId, MachineId, VerifiedBlock};
use rushes_office::{RANKED_COUNT, Slot};
use rushes_wire::Due;
use serde::{Deserialize, Serialize};

use super::messages::Questions;
use super::placement::{OFFICE_COPIES, UNARCHIVED_COPIES};
use super::{Request, Response};
use crate::{Cause, FetchError, Swarm};

const WARMED_AT_ONCE: usize = 48;

/// The copies that are being written can fill a small cache, and cannot be evicted until they are whole.
const ROOM_RETRIES: usize = 3;
const ROOM_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A keeper that fails is replaced within a few seconds, or was only slow.
const MAX_KEEPERS_TRIED: usize = 8;
const KEEPER_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
pub enum WarmError {
    #[error("cannot warm it: {0}")]
    Unobtainable(Cause),
    #[error("cannot warm it: on one of the office's machines, {0}")]
    NoRoom(String),
    /// Only machines tell each other this. The next in rank keeps it instead.
    #[error("its keeper has had to evict it")]
    Evicted,
}

#[derive(Default)]
struct Copies {
    hosts: BTreeSet<MachineId>,
    is_unarchived: bool,
}

impl Swarm {
    /// For each block, how many computers of the office say that they hold it now.
    pub async fn copies(&self, ids: &[BlockId]) -> Vec<usize> {
        let found = self.find_copies(ids).await;
        ids.iter().map(|id| found[id].hosts.len()).collect()
    }

    /// The same, but the copies of an unarchived block count only on machines that last.
    pub async fn lasting_copies(&self, ids: &[BlockId]) -> Vec<usize> {
        let (found, roster) = (self.find_copies(ids).await, self.0.office.roster());
        let count = |Copies { hosts, is_unarchived }: &Copies| {
            hosts.iter().filter(|it| !is_unarchived || roster.is_holder(**it)).count()
        };
        ids.iter().map(|id| count(&found[id])).collect()
    }

    async fn find_copies(&self, ids: &[BlockId]) -> BTreeMap<BlockId, Copies> {
        let mut all: BTreeMap<_, _> = ids.iter().map(|&id| (id, Copies::default())).collect();
        let questions = self.likely_holders(all.keys().copied().collect()).await;
        let roster = self.0.office.roster();
        let found = |id, standing: Standing, machine, _: &_| {
            let copies = all.entry(id).or_default();
            copies.hosts.insert(roster.host(machine));
            copies.is_unarchived |= standing.protected;
        };
        self.check(questions, found).await;
        all
    }

    /// Those of `ids` that their keepers know a copy of. It takes one message to each keeper.
    pub async fn in_office(&self, ids: impl Iterator<Item = BlockId>) -> BTreeSet<BlockId> {
        self.listed_copies(ids).await.into_keys().collect()
    }

    /// How many copies a warmed block gets, room allowing.
    pub fn wanted_copies(&self) -> usize {
        let roster = self.0.office.roster();
        roster
            .members()
            .iter()
            .filter(|it| roster.keeps_for_others(it.id))
            .take(OFFICE_COPIES)
            .count()
    }

    /// As [`Self::in_office`], with the number of computers.
    pub async fn listed_copies(
        &self,
        ids: impl Iterator<Item = BlockId>,
    ) -> BTreeMap<BlockId, usize> {
        let (roster, mut questions) = (self.0.office.roster(), Questions::new());
        for id in ids {
            if let Some(keeper) = roster.keeper(Slot::of(id)) {
                questions.entry(keeper.id).or_default().push(id);
            }
        }
        let mut held = BTreeMap::new();
        self.ask_each(questions, Request::Where, |_, ids, response| {
            let Response::Holders(lists) = response else { return };
            let listed = ids.into_iter().zip(lists).filter(|(_, holders)| !holders.is_empty());
            let hosts =
                |all: Vec<_>| BTreeSet::from_iter(all.into_iter().map(|it| roster.host(it)));
            held.extend(listed.map(|(id, holders)| (id, hosts(holders).len())));
        })
        .await;
        held
    }

    /// Brings blocks into the office, three copies each, as far as its caches hold. No block comes
    /// to this machine unless it is a holder. A guess is not synced, and is held to a daily limit.
    pub async fn warm(&self, ids: &[BlockId], is_guess: bool) -> Result<(), WarmError> {
        let warm = |id| self.warm_block(id, is_guess);
        stream::iter(ids.to_vec()).map(Ok).try_for_each_concurrent(WARMED_AT_ONCE, warm).await
    }

    /// The machines that each block's keeper names, its slot's holders, and this machine.
    pub(super) async fn likely_holders(&self, ids: Vec<BlockId>) -> Questions {
        let (roster, mut for_keepers) = (self.0.office.roster(), Questions::new());
        for &id in &ids {
            for keeper in
                roster.keeper(Slot::of(id)).into_iter().chain(roster.stand_in(Slot::of(id)))
            {
                for_keepers.entry(keeper.id).or_default().push(id);
            }
        }
        let mut named: BTreeMap<BlockId, BTreeSet<MachineId>> = BTreeMap::new();
        self.ask_each(for_keepers, Request::Where, |_, ids, response| {
            let Response::Holders(lists) = response else { return };
            for (id, holders) in ids.into_iter().zip(lists) {
                let holders = holders.into_iter().filter(|it| roster.member(*it).is_some());
                named.entry(id).or_default().extend(holders);
            }
        })
        .await;
        let mut questions = Questions::new();
        for id in ids {
            let mut machines = named.remove(&id).unwrap_or_default();
            // With the keeper silent, repair may have gone further down the ranking.
            let depth = if machines.is_empty() { RANKED_COUNT } else { UNARCHIVED_COPIES };
            let ranked = roster.ranked_with_holders(Slot::of(id)).map(|member| member.id);
            machines.extend(ranked.clone().take(depth));
            machines.extend(ranked.filter(|it| roster.is_holder(*it)).take(depth));
            machines.insert(self.id());
            machines.into_iter().for_each(|machine| questions.entry(machine).or_default().push(id));
        }
        questions
    }

    async fn warm_block(&self, id: BlockId, is_guess: bool) -> Result<(), WarmError> {
        // A keeper whose disk is full, read-only or stuck, or that has no route to the store, gives way.
        let (mut refusers, mut refusal) = (BTreeSet::new(), None);
        let (mut silences, mut evictions, mut outages) = (0, 0, 0);
        while silences < MAX_KEEPERS_TRIED
            && evictions.max(outages) < OFFICE_COPIES
            && !(is_guess && refusers.len() == OFFICE_COPIES)
        {
            let roster = self.0.office.roster();
            let line = || {
                roster
                    .ranked(Slot::of(id))
                    .chain(roster.members().iter().filter(|it| it.weight > 0))
            };
            let Some(keeper) = line().map(|it| it.id).find(|it| !refusers.contains(it)) else {
                break;
            };
            let reply = self.ask(keeper, Request::Warm { id, is_guess }).await;
            let Some(Response::Warmed(outcome)) = reply.map(|reply| reply.head) else {
                silences += 1;
                tokio::time::sleep(KEEPER_RETRY_DELAY).await;
                continue;
            };
            match outcome {
                Err(WarmError::NoRoom(_)) => {}
                Err(WarmError::Evicted) => evictions += 1,
                Err(WarmError::Unobtainable(Cause::Offline)) => outages += 1,
                Ok(()) if refusers.len() >= RANKED_COUNT => {
                    self.wait_until_counted(id).await;
                    return Ok(());
                }
                _ => return outcome,
            }
            refusers.insert(keeper);
            refusal = outcome.err();
        }
        let outcome = match refusal {
            None | Some(WarmError::Unobtainable(_)) => self.warm_as_keeper(id, is_guess).await,
            Some(refusal) => Err(refusal),
        };
        // With no room for a synced copy, any copy will have to do.
        // The order counts its copies afterwards.
        match outcome {
            Err(WarmError::Evicted) => Ok(()),
            Err(WarmError::NoRoom(_)) if self.copies(&[id]).await != [0] => Ok(()),
            outcome => outcome,
        }
    }

    /// A copy on a machine that has no rank for it is found only once its keeper has heard.
    async fn wait_until_counted(&self, id: BlockId) {
        for _ in 0..MAX_KEEPERS_TRIED {
            if self.copies(&[id]).await != [0] {
                break;
            }
            tokio::time::sleep(KEEPER_RETRY_DELAY).await;
        }
    }

    /// As [`Self::fetch`], but warming waits for the background limit first.
    pub async fn fetch_paced(&self, id: BlockId, due: Due) -> Result<VerifiedBlock, FetchError> {
        let pace = &self.0.upkeep.background_pace;
        if due != Due::Warming || !pace.is_limited() || self.has(id) {
            return self.fetch(id, due).await;
        }
        let _turn = pace.turn_on_credit().await;
        let block = self.fetch(id, due).await?;
        pace.admit(block.bytes().len(), due).await;
        Ok(block)
    }

    fn has_guessed_enough(&self) -> bool {
        let (upkeep, roster) = (&self.0.upkeep, self.0.office.roster());
        let weights: f64 = roster.members().iter().map(|it| f64::from(it.weight)).sum();
        let share = roster.member(self.id()).map_or(0.0, |me| f64::from(me.weight) / weights);
        upkeep.allowance.lock().is_spent(share, self.room_bytes(), upkeep.started.elapsed())
    }

    async fn has_room_for_guesses(&self) -> bool {
        let is_overflowing = self.0.upkeep.census.lock().is_overflowing;
        !is_overflowing && self.on_disk(|cache| cache.has_room_for_guesses()).await == Some(true)
    }

    pub(super) async fn warm_as_keeper(
        &self,
        id: BlockId,
        is_guess: bool,
    ) -> Result<(), WarmError> {
        let (upkeep, cache) = (&self.0.upkeep, self.cache());
        // An order is a promise, so one copy must outlast a power cut. Others may be torn by then.
        let is_ordered = !is_guess;
        let is_secure = || async move {
            matches!(self.on_disk(move |cache| cache.secure(id)).await, Some(Ok(true)))
        };
        let is_kept = match is_ordered {
            true => is_secure().await,
            false => !upkeep.holders(id).is_empty(),
        };
        if !is_kept {
            if is_guess && self.has_guessed_enough() {
                return Err(WarmError::NoRoom(
                    "automatic warming has reached its daily limit".into(),
                ));
            }
            if is_guess && !self.has_room_for_guesses().await {
                return Err(WarmError::NoRoom("the cache is full of today's work".into()));
            }
            let block = self
                .fetch_paced(id, Due::Warming)
                .await
                .map_err(|error| WarmError::Unobtainable(error.cause))?;
            if is_guess {
                let bytes = footprint(block.bytes().len() as u32);
                upkeep.allowance.lock().spend(bytes, upkeep.started.elapsed());
            }
            let put = || {
                let block = block.clone();
                self.on_disk(move |cache| cache.put(&block, Class::First))
            };
            let mut kept = put().await;
            for _ in 0..if is_ordered { ROOM_RETRIES } else { 0 } {
                if matches!(kept, Some(Err(CacheError::Full { .. }))) {
                    tokio::time::sleep(ROOM_RETRY_DELAY).await;
                    kept = put().await;
                }
            }
            let kept = kept.ok_or_else(|| WarmError::NoRoom("the disk does not answer".into()))?;
            kept.map_err(|error| WarmError::NoRoom(error.to_string()))?;
        }
        if is_ordered || !is_kept {
            self.on_disk(move |cache| cache.regrade(id, Class::First, Stamp::now())).await;
        }
        self.fill(id).await;
        // In a cache with little room the order's other blocks soon evict it, even before it is passed on.
        let has_gone = is_ordered && !if is_kept { cache.contains(id) } else { is_secure().await };
        match has_gone {
            true => Err(WarmError::Evicted),
            false => Ok(()),
        }
    }
}
