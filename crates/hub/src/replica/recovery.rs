//! What an operator does to a replica's folder: founding a hub, and overriding the restart rule.

use std::collections::BTreeMap;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use openraft::storage::RaftLogStorage;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use rushes_format::{MachineId, Role, codec};
use rushes_ledger::{
    Action, Applicant, Command, Invitation, InvitationId, Member, Position, Register, Reply, Time,
};
use rushes_wire::{Connection, Expect, Identity, Priority};

use super::checksum::REMEDY;
use super::clock::wall_clock_ms;
use super::log_store::LogStore;
use super::protocol::{Call, ReplicaProtocol, Request};
use super::state::{self, State};
use super::types::{Batch, LogEntry, LogId, Membership, Seat, Vote};
use super::unconfirmed::last_confirmed;
use super::{Excerpt, Replica, View, files, standing};

impl Replica {
    /// Makes `dir` the only replica of a new hub, with `genesis` applied.
    pub fn initialise(dir: &Path, id: MachineId, seat: Seat, genesis: Vec<Command>) -> Result<()> {
        ensure!(!files::log(dir).exists(), "{} already holds a hub replica", dir.display());
        let (log, state) = open_files(dir, id)?;
        begin_generation(log, &state, id, seat, &genesis).map(drop)
    }

    /// The rank of the stopped replica in `dir`, how far its log goes, if it has one, and whether it
    /// stopped to take the bucket's history.
    /// Unless it is `to_run` as it is, any files that it had set aside are taken back first.
    pub fn survey(dir: &Path, id: MachineId, to_run: bool) -> Result<Option<(u64, u64, bool)>> {
        if !to_run {
            standing::take_back_if_empty(dir, id)?;
        }
        if !files::log(dir).exists() {
            return Ok(None);
        }
        let log = LogStore::open(&files::log(dir), id.0)?;
        let is_short = to_run && log.header().is_short_of_bucket;
        let last = match is_short {
            true => block_on(last_confirmed(&log))?,
            false => log.last_log_id(),
        };
        Ok(last.map(|last| (log.header().rank, last.index, is_short)))
    }

    /// Gives the stopped replica in `dir` a later state, from arguments as for [`Replica::restore`].
    /// It changes nothing unless that state is further on in its own history, and still includes it.
    /// If it is `to_run` as it is, it must be the only voter both before and after.
    pub fn catch_up_from(
        dir: &Path,
        id: MachineId,
        to_run: bool,
        chunks: impl Iterator<Item = Result<Bytes>>,
        mut later: impl FnMut(Position) -> Option<Excerpt>,
    ) -> Result<Position> {
        let may_go_on = |view: &View| !to_run || view.progress.membership.voter_ids().eq([id.0]);
        // The open log keeps `hub run` out meanwhile.
        let (mut log, own) = open_files(dir, id)?;
        ensure!(may_go_on(&own.view()), "it is not the only voter");
        if to_run {
            // A lone voter has committed all of its log, whatever has been flushed.
            let next_index = own.view().progress.applied.next_index();
            for entry in block_on(log.try_get_log_entries(next_index..))? {
                ensure!(!matches!(entry.payload, EntryPayload::Membership(_)), "its voters change");
                own.apply(entry)?;
            }
        }
        let (mut committed, mut kept) = (own.view().position(), log.last_log_id());
        if to_run && log.header().is_short_of_bucket {
            kept = block_on(last_confirmed(&log))?;
            let position = kept.and_then(|it| rushes_ledger::position_at(&own.view(), it.index));
            committed = position.context("it has confirmed nothing")?;
        }
        let end = kept.map_or(committed.index, |it| it.index.max(committed.index));
        let incoming = files::incoming(dir);
        drop((own, state::import(&incoming, chunks)?));
        let state = State::open(&incoming)?;
        while let Some(excerpt) = later(state.view().position()) {
            excerpt.apply_to(&state)?;
        }
        let view = state.view();
        let is_member = rushes_ledger::member(&view, id).is_some_and(|it| it.revoked.is_none());
        ensure!(is_member, "this replica has been revoked there");
        ensure!(rushes_ledger::knows(&view, committed), "that is another history");
        ensure!(may_go_on(&view), "it is not the only voter there");
        let (position, last) = (view.position(), view.progress.applied.context("it is empty")?);
        ensure!(position.index > end, "its log cannot be read beyond position {}", position.index);
        drop((view, state));
        block_on(log.update_header(|header| {
            if header.vote.is_none_or(|it| it.leader_id.term < last.leader_id.term) {
                header.vote = Some(Vote::new(last.leader_id.term, id.0));
            }
        }))?;
        block_on(log.truncate_after(kept))?;
        std::fs::rename(&incoming, files::state(dir))?;
        state::sync_folder_of(&incoming)?;
        block_on(log.purge(last))?;
        Ok(position)
    }

    /// Makes the stopped replica in `dir` the hub's only one, with all that its log holds.
    /// Whatever only the others held is lost, and they can never rejoin with their disks.
    pub fn continue_alone(dir: &Path, id: MachineId, seat: Seat) -> Result<Position> {
        standing::take_back_if_empty(dir, id)?;
        let (mut log, state) = open_files(dir, id)?;
        let next_index = state.view().progress.applied.next_index();
        for entry in block_on(log.try_get_log_entries(next_index..))? {
            state.apply(entry)?;
        }
        ensure!(
            state.view().progress.applied.is_some(),
            "{} holds none of the hub's data",
            dir.display()
        );
        let revocations = leave_old_history(&state.view(), id);
        begin_generation(log, &state, id, seat, &revocations)
    }

    /// Makes `dir` the only replica of the hub whose state [`Replica::export`] gave as `chunks`.
    /// `later` is then asked for what may follow each position reached, until it has no more.
    /// It enrols anew, since any of the old replicas may have been revoked after the export.
    pub fn restore(
        dir: &Path,
        applicant: Applicant,
        chunks: impl Iterator<Item = Result<Bytes>>,
        mut later: impl FnMut(Position) -> Option<Excerpt>,
        registers: Vec<Register>,
    ) -> Result<Member> {
        ensure!(!files::log(dir).exists(), "{} already holds a hub replica", dir.display());
        create_folder(dir)?;
        let (id, address) =
            (applicant.id, applicant.address.clone().context("a replica needs an address")?);
        let seat = Seat { name: applicant.name.clone(), address, replaces: None };
        drop(state::import(&files::state(dir), chunks)?);
        let (log, state) = open_files(dir, id)?;
        while let Some(excerpt) = later(state.view().position()) {
            excerpt.apply_to(&state)?;
        }
        let exported = state.view();
        let mut commands =
            [enrol_replica(&exported, applicant)?, leave_old_history(&exported, id)].concat();
        let heeding =
            registers.into_iter().map(Action::Heed).chain([Action::StopAwaitingRegisters]);
        commands.extend(heeding.map(|action| Command::Manage { actor: id.into(), action }));
        drop(exported);
        begin_generation(log, &state, id, seat, &commands)?;
        rushes_ledger::member(&state.view(), id).context("the restored replica was not enrolled")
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
    let state = State::open(&state_path).map_err(|error| cannot_open(&state_path, error))?;
    // openraft checks this too, but an override reads the files without it.
    ensure!(
        state.view().progress.applied >= log.header().purged,
        "{} is missing or older than the log beside it; {REMEDY}, or see `rushes hub restore --help`",
        state_path.display()
    );
    state::remove_if_present(&files::incoming(dir))?;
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
        _ => anyhow!("cannot open {path}: {error:#}. If it is damaged, {REMEDY}"),
    }
}

fn create_folder(dir: &Path) -> Result<()> {
    let created = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(dir);
    created.with_context(|| format!("cannot create {}", dir.display()))?;
    state::sync_folder_of(&std::path::absolute(dir)?)
}

/// An invitation from one of the old voters, and its use.
fn enrol_replica(view: &View, applicant: Applicant) -> Result<Vec<Command>> {
    let membership = &view.progress.membership;
    let sponsor = MachineId(membership.voter_ids().next().context("the backup names no voter")?);
    // A replica gives its name up as soon as its replacement has joined.
    let replicas = replicas(view);
    let is_replaced = |old: &Member| replicas.iter().any(|it| it.replaces == Some(old.id));
    let name_is_taken = replicas.iter().any(|it| it.name == applicant.name && !is_replaced(it));
    let invitation = Invitation {
        id: InvitationId(rand::random()),
        role: Role::Hub,
        office: None,
        user: None,
        all_projects: false,
        admin: false,
        uses_left: 1,
        expires: Time(u64::MAX),
        replace: name_is_taken.then(|| applicant.name.clone()),
    };
    let join = Command::Join { invitation: invitation.id, applicant };
    Ok(vec![Command::Manage { actor: sponsor.into(), action: Action::Invite(invitation) }, join])
}

/// With those that have joined and never run.
fn replicas(view: &View) -> Vec<Member> {
    let members = rushes_ledger::members(view).into_iter();
    members.filter(|it| it.role == Role::Hub && it.revoked.is_none()).collect()
}

/// Revokes the other replicas, and tells the ledger that it may have lost history.
fn leave_old_history(view: &View, id: MachineId) -> Vec<Command> {
    let others = replicas(view).into_iter().map(|it| it.id);
    let revoke = |other| Command::Manage { actor: id.into(), action: Action::Revoke(other) };
    let action = if keeps_log_time(view) {
        Action::NoteLoss(Time(wall_clock_ms()))
    } else {
        Action::BeginRecovery
    };
    let recover = Command::Manage { actor: id.into(), action };
    others.filter(|&other| other != id).map(revoke).chain([recover]).collect()
}

/// This machine's clock alone must end no reservation: see [`super::pace`].
fn keeps_log_time(view: &View) -> bool {
    rushes_ledger::next_deadline(view).is_some() && rushes_ledger::time(view).0 < wall_clock_ms()
}

/// Applies a membership of one and `commands` under a new term, and empties the log behind them.
///
/// The generation is saved first, so that a crash part-way cannot leave a state that the old
/// replicas would take for one of theirs.
fn begin_generation(
    mut log: LogStore,
    state: &State,
    id: MachineId,
    seat: Seat,
    commands: &[Command],
) -> Result<Position> {
    let applied = state.view().progress.applied;
    let term = log
        .header()
        .vote
        .map(|vote| vote.leader_id.term)
        .max(applied.map(|last| last.leader_id.term));
    let vote = Vote::new(term.unwrap_or(0) + 1, id.0);
    block_on(log.update_header(|header| {
        // By the clock, since a restore may know nothing of the generation that it follows.
        let highest = header.later.take().map_or(0, |later| later.rank).max(header.rank);
        let log_time = rushes_ledger::time(&state.view()).0;
        header.rank = applied.map_or(0, |_| highest.max(log_time).max(wall_clock_ms()) + 1);
        (header.generation, header.vote) = (Some(rand::random()), Some(vote));
        header.is_forked = false;
    }))?;

    let seat = Seat { replaces: None, ..seat };
    let membership = Membership::new(vec![[id.0].into()], BTreeMap::from([(id.0, seat)]))?;
    let commands = commands.iter().map(|command| codec::encode(command).into()).collect();
    let time_ms = if keeps_log_time(&state.view()) { 0 } else { wall_clock_ms() };
    let payloads =
        [EntryPayload::Membership(membership), EntryPayload::Normal(Batch::new(time_ms, commands))];
    let log_ids = (applied.next_index()..).map(|index| LogId::new(vote.leader_id, index));
    for (log_id, payload) in log_ids.zip(payloads) {
        for reply in state.apply(LogEntry { log_id, payload })?.1 {
            if let Reply::Refused(refusal) = reply {
                return Err(refusal.into());
            }
        }
    }
    state.flush()?;
    let last = state.view().progress.applied.expect("two entries were just applied");
    block_on(log.purge(last))?;
    Ok(state.view().position())
}
