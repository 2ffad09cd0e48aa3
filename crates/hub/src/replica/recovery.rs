//! What an operator does to a replica's folder: founding a hub, and overriding the restart rule.

use std::collections::BTreeMap;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use openraft::storage::RaftLogStorage;
use openraft::{EntryPayload, LogIdOptionExt};
use rushes_format::{MachineId, codec};
use rushes_ledger::{Command, Reply};
use rushes_wire::{Connection, Expect, Identity, Priority};

use super::checksum::REMEDY;
use super::clock::wall_clock_ms;
use super::log_store::{Header, LogStore};
use super::protocol::{Call, ReplicaProtocol, Request};
use super::state::{self, State};
use super::types::{Batch, LogEntry, LogId, Membership, Seat, Vote};
use super::{Replica, View, files};

impl Replica {
    /// Makes `dir` the only replica of a new hub, with `genesis` applied.
    pub fn initialise(dir: &Path, id: MachineId, seat: Seat, genesis: Vec<Command>) -> Result<()> {
        ensure!(!files::log(dir).exists(), "{} already holds a hub replica", dir.display());
        let (mut log, state) = open_files(dir, id)?;
        let generation = Generation::after(&log, &state.view(), 0);
        block_on(log.update_header(|header| generation.enter(header)))?;
        for entry in generation.entries(&state.view(), seat, &genesis)? {
            Generation::apply(&state, entry)?;
        }
        state.flush()?;
        let last = state.view().progress.applied.expect("entries were just applied");
        Ok(block_on(log.purge(last))?)
    }

    /// Lets the waiting replica that `identity` belongs to, and those that ask it, go on without
    /// hearing from the named voters. It holds until that replica serves clients, or stops.
    pub async fn declare_lost(
        identity: &Identity,
        address: &str,
        names: Vec<String>,
    ) -> Result<()> {
        let replica = Connection::<ReplicaProtocol>::connect(
            address,
            identity,
            Expect::Machine(identity.id()),
        )
        .await
        .context("this folder's replica must be running; start it with `rushes hub run`")?;
        let call = Call {
            generation: None,
            address: address.into(),
            request: Request::DeclareLost(names),
        };
        let answer = replica.ask(call, Bytes::new(), Priority::Waiting).await?.head;
        answer.response.map(drop).map_err(anyhow::Error::msg)
    }
}

pub fn open_files(dir: &Path, id: MachineId) -> Result<(LogStore, State)> {
    create_folder(dir)?;
    let (log_path, state_path) = (files::log(dir), files::state(dir));
    let log = LogStore::open(&log_path, id.0).map_err(|error| cannot_open(&log_path, error))?;
    ensure!(
        log.header().owner == id.0,
        "{} belongs to another enrolment; a replica that joins anew starts from an empty folder",
        dir.display()
    );
    state::released::upgrade(dir)
        .map_err(|error| cannot_open(&files::released_state(dir), error))?;
    let state = State::open(&state_path).map_err(|error| cannot_open(&state_path, error))?;
    // openraft checks this too, but an override reads the files without it.
    ensure!(
        state.view().progress.applied >= log.header().purged,
        "{} is missing or older than the log beside it; {REMEDY}, or see `rushes hub restore --help`",
        state_path.display()
    );
    state::folders::remove(&files::incoming(dir))?;
    state::folders::remove_others(&state_path)?;
    state::sync_folder_of(&log_path)?;
    Ok((log, state))
}

fn cannot_open(path: &Path, error: anyhow::Error) -> anyhow::Error {
    let path = path.display();
    match error.downcast_ref() {
        Some(redb::DatabaseError::DatabaseAlreadyOpen) => {
            anyhow!("cannot open {path}: a hub is already running from it")
        }
        Some(redb::DatabaseError::Storage(redb::StorageError::Corrupted(_))) => {
            anyhow!("{error:#}")
        }
        _ if error.is::<state::released::Premature>() => error,
        _ => anyhow!("cannot open {path}: {error:#}. If it is damaged, {REMEDY}"),
    }
}

fn create_folder(dir: &Path) -> Result<()> {
    let created = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(dir);
    created.with_context(|| format!("cannot create {}", dir.display()))?;
    state::sync_folder_of(&std::path::absolute(dir)?)
}

/// This machine's clock alone must end no reservation: see [`super::pace`].
pub fn keeps_log_time(view: &View) -> bool {
    rushes_ledger::next_deadline(view).is_some() && rushes_ledger::time(view).0 < wall_clock_ms()
}

/// The start of a hub with one replica, which replicas of any other generation ignore.
pub struct Generation {
    vote: Vote,
    pub rank: u64,
}

impl Generation {
    /// For the owner of `log`. It outranks `rank`, and any that the log knows of.
    pub fn after(log: &LogStore, view: &View, rank: u64) -> Self {
        let (header, applied) = (log.header(), view.progress.applied);
        let term = header.vote.map(|it| it.leader_id.term).max(applied.map(|it| it.leader_id.term));
        let known = header.later.map_or(0, |later| later.rank).max(header.rank).max(rank);
        // By the clock, since a restore may know nothing of the generation that it follows.
        let now = rushes_ledger::time(view).0.max(wall_clock_ms());
        let rank = applied.map_or(0, |_| known.max(now) + 1);
        Self { vote: Vote::new(term.unwrap_or(0) + 1, header.owner), rank }
    }

    pub fn enter(&self, header: &mut Header) {
        (header.generation, header.rank) = (Some(rand::random()), self.rank);
        (header.vote, header.later, header.is_forked) = (Some(self.vote), None, false);
    }

    /// A membership of one, and `commands`.
    pub fn entries(&self, view: &View, seat: Seat, commands: &[Command]) -> Result<Vec<LogEntry>> {
        let (leader, seat) = (self.vote.leader_id, Seat { replaces: None, ..seat });
        let id = leader.node_id;
        let membership = Membership::new(vec![[id].into()], BTreeMap::from([(id, seat)]))?;
        let commands = commands.iter().map(|command| codec::encode(command).into()).collect();
        let time_ms = if keeps_log_time(view) { 0 } else { wall_clock_ms() };
        let payloads = [
            EntryPayload::Membership(membership),
            EntryPayload::Normal(Batch::new(time_ms, commands)),
        ];
        let log_ids = (view.progress.applied.next_index()..).map(|index| LogId::new(leader, index));
        Ok(log_ids.zip(payloads).map(|(log_id, payload)| LogEntry { log_id, payload }).collect())
    }

    /// For one of its [`Self::entries`], none of whose commands may be refused.
    pub fn apply(state: &State, entry: LogEntry) -> Result<()> {
        state.apply(entry)?.1.into_iter().try_for_each(|reply| match reply {
            Reply::Refused(refusal) => Err(refusal.into()),
            _ => Ok(()),
        })
    }
}
