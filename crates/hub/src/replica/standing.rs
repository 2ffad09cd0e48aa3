//! Learning from other machines that this replica is not the studio's hub. See [`Standing`].
//!
//! The restart rule asks the other voters. It cannot help replicas that an operator has gone on
//! without, which are a majority of their own, or a disk that knows of no other voter.
//!
//! - Shown a later generation, a replica takes part in nothing again, until it is erased.
//! - A lone voter that is shown later voters has an old disk, and may have added to its log since,
//!   under terms that the others used too. Raft could not mend that. So it restarts, sets its files
//!   aside, and rejoins with nothing.
//!
//! Both are synced to the log's header before the bearer is answered.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use futures::StreamExt;
use futures::executor::block_on;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rushes_format::{MachineId, Role};
use rushes_hub_api::standing::{EXCHANGE_TIMEOUT, exchange};
use rushes_hub_api::{Contact, Standing};
use rushes_ledger::Member;

use super::log_store::{Header, LogStore};
use super::state::{self, State};
use super::types::LogId;
use super::{Replica, Shared, Unavailable, admission, files, recovery};

const ASKING_INTERVAL: Duration = Duration::from_secs(1);
const FORMER_INTERVAL: Duration = Duration::from_secs(2);
/// Longer than two rounds that both wait for a silent machine, so only a stall lets it run out.
const MAX_UNASKED: Duration = Duration::from_millis(3500);
/// After a stall this machine or its network may be slow, so silence takes longer to believe.
const PATIENCE_AFTER_STALL: Duration = Duration::from_secs(10);
const SUPERSEDED: &str = "an administrator: the hub was restored or overridden without this \
    replica. Erase it and join it again or, if that other hub is gone, see `rushes hub restore --help`";
const FORKED: &str = "this replica to restart: its disk is from when it was the only voter";

/// When a round of asking began, by both clocks: the steady one stops while a machine is suspended.
#[derive(Clone, Copy)]
pub struct Round(Instant, SystemTime);

impl Round {
    pub(super) fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    pub(super) fn is_recent(self) -> bool {
        self.0.elapsed().max(self.1.elapsed().unwrap_or_default()) < MAX_UNASKED
    }
}

impl Replica {
    /// The latest that this replica knows of.
    pub fn standing(&self) -> Option<Standing> {
        self.shared.standing()
    }

    /// Takes note of what another machine has seen. It fails if this replica must not serve.
    pub async fn hear(&self, theirs: Option<Standing>) -> Result<(), Unavailable> {
        self.shared.hear(theirs).await
    }

    /// Whether any of the stores at these addresses takes this generation for the studio's hub.
    pub async fn is_followed_by(&self, stores: &[String]) -> bool {
        let shared = &self.shared;
        let answers = join_all(
            stores.iter().map(|store| shared.compare_with(store, Role::Store, EXCHANGE_TIMEOUT)),
        )
        .await;
        let Header { generation, .. } = shared.log.header();
        shared.outdated().is_none()
            && answers.into_iter().flatten().any(|it| Some(it.generation) == generation)
    }

    /// Returns when the replica must be opened again, in a new process.
    pub async fn needs_restart(&self) {
        self.shared.needs_restart.wait().await;
    }
}

impl Header {
    /// What an outdated replica is waiting for.
    pub(super) fn outdated(&self) -> Option<&'static str> {
        let is_superseded = self.later.as_ref().is_some_and(|later| later.rank > self.rank);
        is_superseded.then_some(SUPERSEDED).or(self.is_forked.then_some(FORKED))
    }
}

impl Shared {
    pub(super) fn outdated(&self) -> Option<&'static str> {
        self.log.outdated()
    }

    /// A replica that has just started or thawed may have been gone on without. It asks first.
    pub(super) async fn require_current(&self) -> Result<(), Unavailable> {
        let called = Instant::now();
        let will_do = |it: &Option<Round>| it.is_some_and(|it| it.is_recent() || it.0 >= called);
        let mut rounds = self.asked.subscribe();
        let asked = tokio::time::timeout(2 * MAX_UNASKED, rounds.wait_for(will_do)).await.is_ok();
        match asked {
            true => self.require_not_outdated(),
            false => Err(Unavailable::Waiting("the stores to be asked who the hub is".into())),
        }
    }

    fn require_not_outdated(&self) -> Result<(), Unavailable> {
        self.outdated().map_or(Ok(()), |what| Err(Unavailable::Waiting(what.into())))
    }

    pub(super) fn standing(&self) -> Option<Standing> {
        let (header, membership) = (self.log.header(), self.state.view().progress.membership);
        let contact = |id| {
            let address = membership.membership().get_node(&id)?.address.clone();
            Some(Contact { id: MachineId(id), address })
        };
        let own = header.generation.zip(*membership.log_id()).map(|(generation, entry)| Standing {
            generation,
            rank: header.rank,
            membership: term_and_index(entry),
            voters: membership.voter_ids().filter_map(contact).collect(),
            seal: [0; 32],
        });
        Standing::later(header.later, own.map(|own| own.sealed(&self.standing_key)))
    }

    pub(super) async fn hear(&self, theirs: Option<Standing>) -> Result<(), Unavailable> {
        if let Some(theirs) = theirs.filter(|it| it.is_sealed_with(&self.standing_key))
            && let Err(error) = self.judge(theirs).await
        {
            self.fail(&error);
            return Err(Unavailable::Waiting("this replica to be repaired".into()));
        }
        self.require_not_outdated()
    }

    async fn judge(&self, theirs: Standing) -> Result<()> {
        let header = self.log.header();
        let highest_rank = header.later.as_ref().map_or(0, |later| later.rank).max(header.rank);
        // A newcomer belongs to no generation until a leader takes it in.
        if header.generation.is_some() && theirs.rank > highest_rank {
            if self.has_revoked_voter(&theirs) {
                if self.ignored_rank.fetch_max(theirs.rank, Relaxed) < theirs.rank {
                    tracing::warn!("a revoked replica runs as a hub without the others; erase it");
                }
                return Ok(());
            }
            self.log.update_header(|header| header.later = Some(theirs)).await?;
            tracing::warn!("waiting for {SUPERSEDED}");
        } else if header.generation == Some(theirs.generation)
            && header.outdated().is_none()
            && self.is_alone_before(&theirs).await?
        {
            let note =
                |header: &mut Header| (header.later, header.is_forked) = (Some(theirs), true);
            self.log.update_header(note).await?;
            tracing::warn!("waiting for {FORKED}");
            let _told_twice = self.needs_restart.set(());
        }
        Ok(())
    }

    /// A replica that was retired or stolen keeps the key that seals standings.
    fn has_revoked_voter(&self, theirs: &Standing) -> bool {
        let view = self.state.view();
        let mut voters = theirs.voters.iter().filter_map(|it| rushes_ledger::member(&view, it.id));
        voters.any(|voter| voter.revoked.is_some())
    }

    async fn is_alone_before(&self, theirs: &Standing) -> Result<bool> {
        let applied = self.state.view().progress.membership;
        if !applied.voter_ids().eq([self.id]) || theirs.voters.iter().all(|it| it.id.0 == self.id) {
            return Ok(false);
        }
        // The log may be ahead of what has been applied.
        let latest = admission::testify(self).await?.testimony.electorates.pop();
        Ok(latest.is_some_and(|latest| {
            latest.voters == [self.id].into() && term_and_index(latest.log_id) < theirs.membership
        }))
    }

    async fn compare_with(
        &self,
        address: &str,
        role: Role,
        patience: Duration,
    ) -> Option<Standing> {
        let theirs =
            exchange(address, role, self.links.identity(), self.standing(), patience).await;
        let _told_where_it_matters = self.hear(theirs.clone()).await;
        theirs
    }

    /// Returns once one has answered, or none will.
    async fn wait_for_a_store(&self) {
        let stores = store_addresses(&rushes_ledger::members(&self.state.view()));
        let asked =
            stores.iter().map(|it| self.compare_with(it, Role::Store, PATIENCE_AFTER_STALL));
        let mut answers = FuturesUnordered::from_iter(asked);
        while let Some(None) = answers.next().await {}
    }

    /// Asks the stores, and wherever there should be a replica that is not answering as one of these.
    pub(super) async fn ask_around(&self) {
        let round = Round::now();
        let mut replicas = self.addresses.lock().clone();
        for (&id, seat) in self.membership().nodes() {
            match self.is_up(id) {
                true => replicas.remove(&seat.address),
                false => replicas.insert(seat.address.clone()),
            };
        }
        replicas.remove(&self.seat.address);
        let stores = store_addresses(&rushes_ledger::members(&self.state.view()));
        let others = replicas
            .iter()
            .map(|it| (it, Role::Hub))
            .chain(stores.iter().map(|it| (it, Role::Store)));
        join_all(
            others
                .map(|(address, role)| self.compare_with(address, role, EXCHANGE_TIMEOUT))
                .collect::<Vec<_>>(),
        )
        .await;
        self.asked.send_replace(Some(round));
    }
}

pub async fn keep_asking(shared: Arc<Shared>) -> Result<()> {
    tokio::select! {
        never = keep_asking_around(&shared) => never,
        never = keep_calling_former_replicas(&shared) => never,
    }
}

/// One that runs on with no store in reach would not learn otherwise that it has been replaced. Most
/// are dead, so nothing waits for them.
async fn keep_calling_former_replicas(shared: &Shared) -> ! {
    loop {
        let is_recovered = shared.log.header().rank > 0;
        let members =
            if is_recovered { rushes_ledger::members(&shared.state.view()) } else { Vec::new() };
        let former = members.into_iter().filter(|it| it.role == Role::Hub && it.revoked.is_some());
        let addresses = BTreeSet::from_iter(former.filter_map(|it| it.address));
        let others = addresses.iter().filter(|it| **it != shared.seat.address);
        let calls = others.map(|it| shared.compare_with(it, Role::Hub, EXCHANGE_TIMEOUT));
        join_all(Vec::from_iter(calls)).await;
        tokio::time::sleep(FORMER_INTERVAL).await;
    }
}

async fn keep_asking_around(shared: &Shared) -> ! {
    loop {
        let has_stalled = shared.asked.borrow().is_some_and(|round| !round.is_recent());
        if has_stalled {
            shared.wait_for_a_store().await;
        }
        shared.ask_around().await;
        tokio::time::sleep(ASKING_INTERVAL).await;
    }
}

pub fn store_addresses(members: &[Member]) -> Vec<String> {
    let stores =
        members.iter().filter(|member| member.role == Role::Store && member.revoked.is_none());
    stores.filter_map(|store| store.address.clone()).collect()
}

fn term_and_index(entry: LogId) -> (u64, u64) {
    (entry.leader_id.term, entry.index)
}

/// Opens a replica's files, or empty ones in their place if they were found to have forked. The
/// header says so until the end, so after a crash this carries on.
pub fn open_unforked(dir: &Path, id: MachineId) -> Result<(LogStore, State)> {
    let (log, state) = recovery::open_files(dir, id)?;
    let (old, is_empty) = (log.header(), log.last_log_id().is_none());
    if !old.is_forked {
        return Ok((log, state));
    }
    drop((log, state));
    let (aside, new_log) = (files::set_aside(dir), files::log(dir).with_extension("new"));
    if !is_empty {
        fs::create_dir_all(&aside)?;
        for old in [&files::log(&aside), &files::released_state(&aside), &new_log] {
            state::folders::unless_absent(fs::remove_file(old))?;
        }
        state::folders::copy(&files::state(dir), &files::state(&aside))?;
        fs::hard_link(files::log(dir), files::log(&aside))?;
        state::sync_folder_of(&files::log(&aside))?;
        state::sync_folder_of(&aside)?;
        let fresh = Header { vote: None, purged: None, ..old };
        block_on(LogStore::open(&new_log, id.0)?.update_header(|header| *header = fresh))?;
        fs::rename(new_log, files::log(dir))?;
        state::sync_folder_of(&aside)?;
    }
    state::folders::remove(&files::state(dir))?;
    let (log, state) = recovery::open_files(dir, id)?;
    block_on(log.update_header(|header| header.is_forked = false))?;
    tracing::warn!("this replica has set its files aside in {}, and rejoins", aside.display());
    Ok((log, state))
}

/// For an override: files that were set aside are better than none.
pub fn take_back_if_empty(dir: &Path, id: MachineId) -> Result<()> {
    let aside = files::set_aside(dir);
    if files::log(&aside).exists() && recovery::open_files(dir, id)?.0.last_log_id().is_none() {
        state::released::upgrade(&aside)?;
        state::folders::copy(&files::state(&aside), &files::state(dir))?;
        fs::rename(files::log(&aside), files::log(dir))?;
        state::sync_folder_of(&aside)?;
        state::folders::remove(&files::state(&aside))?;
    }
    Ok(())
}
