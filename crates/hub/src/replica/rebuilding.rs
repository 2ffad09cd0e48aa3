//! Giving a stopped replica a later state, as a restore, an override and a lone replica's start do.
//!
//! The state is built in a file of its own, and replaces the replica's only at the end. A failure or
//! a crash before then changes nothing.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use itertools::Itertools;
use openraft::storage::RaftLogStorage;
use openraft::{LogIdOptionExt, RaftLogReader};
use rushes_format::{MachineId, Role, codec};
use rushes_hub_api::Roster;
use rushes_ledger::{
    Action, Applicant, Command, Invitation, InvitationId, Member, Position, Register, Time,
};

use super::clock::wall_clock_ms;
use super::log_store::LogStore;
use super::proposer::MAX_PROPOSAL_BYTES;
use super::recovery::{Generation, keeps_log_time, open_files};
use super::state::{self, State};
use super::types::{LogEntry, LogId, Seat, Vote, entry_bytes};
use super::{View, files, standing};
use crate::witness::{Bookmark, Segment};

/// A replica's folder, which may be new. Its open log keeps `hub run` out. Calls block.
pub struct Stopped {
    dir: PathBuf,
    id: MachineId,
    log: LogStore,
    flushed: Option<LogId>,
    stores: Vec<String>,
}

/// A state that is to take the place of a [`Stopped`] replica's. There is one at a time.
pub struct Rebuilt {
    pub state: State,
    /// Entries that the bucket lacks, each with the positions before and after it.
    unrecorded: Vec<(Position, LogEntry, Position)>,
    generation: Option<Generation>,
}

impl Stopped {
    pub fn open(dir: &Path, id: MachineId) -> Result<Self> {
        standing::take_back_if_empty(dir, id)?;
        let (log, state) = open_files(dir, id)?;
        let mut stores = standing::store_addresses(&rushes_ledger::members(&state.view()));
        stores.extend(log.header().unknown_store);
        Ok(Self { dir: dir.into(), id, log, flushed: state.view().progress.applied, stores })
    }

    /// `None` unless the bucket has what it lacks: it stopped for that, or `last` there shows it.
    pub fn open_if_short(dir: &Path, id: MachineId, last: Option<Segment>) -> Result<Option<Self>> {
        let path = files::log(dir);
        let Some(Ok(mut log)) = path.exists().then(|| LogStore::open(&path, id.0)) else {
            return Ok(None);
        };
        let (header, theirs) = (log.header(), last.and_then(|mut it| it.entries.pop()));
        let mut is_short = header.is_short_of_bucket;
        if let Some(theirs) = theirs.filter(|it| it.log_id.index >= header.purged.next_index()) {
            let index = theirs.log_id.index;
            let own = block_on(log.try_get_log_entries(index..=index))?.pop();
            is_short |= own.is_none_or(|own| codec::encode(&own) != codec::encode(&theirs));
        }
        drop(log);
        (is_short && header.later.is_none()).then(|| Self::open(dir, id)).transpose()
    }

    /// It will find out again, and stop again.
    pub fn forget_being_short(&self) -> Result<()> {
        Ok(block_on(self.log.update_header(|header| header.is_short_of_bucket = false))?)
    }

    /// Those of `roster`, which may be missing or old, and then any others that its files name.
    pub fn stores(&self, roster: &Roster) -> Vec<String> {
        roster.store_addresses().iter().chain(&self.stores).unique().cloned().collect()
    }

    pub fn rank(&self) -> u64 {
        self.log.header().rank
    }

    pub fn has_state(&self) -> bool {
        self.flushed.is_some()
    }

    pub fn copy_state(&self) -> Result<Rebuilt> {
        let copy = files::incoming(&self.dir);
        let copied = state::folders::copy(&files::state(&self.dir), &copy);
        copied.with_context(|| format!("cannot write {}", copy.display()))?;
        self.open_rebuilt()
    }

    /// From what [`super::Replica::export`] gave.
    pub fn import(&self, chunks: impl Iterator<Item = Result<Bytes>>) -> Result<Rebuilt> {
        drop(state::import(&files::incoming(&self.dir), chunks)?);
        self.open_rebuilt()
    }

    fn open_rebuilt(&self) -> Result<Rebuilt> {
        let state = State::open(&files::incoming(&self.dir))?;
        Ok(Rebuilt { state, unrecorded: Vec::new(), generation: None })
    }

    /// Makes this replica the only one, in a generation that comes after `rank`. A new replica gives
    /// its `applicant`. `registers` are from histories that the state lacks.
    pub fn take_over(
        &self,
        rebuilt: &mut Rebuilt,
        (seat, applicant): (Seat, Option<Applicant>),
        registers: Vec<Register>,
        rank: u64,
    ) -> Result<()> {
        // If the bucket has gone back, these may have been confirmed.
        for entry in self.log_after(rebuilt.state.view().progress.applied)? {
            rebuilt.apply(entry, |state, entry| state.apply(entry).map(drop))?;
        }
        let view = rebuilt.state.view();
        ensure!(
            view.progress.applied.is_some(),
            "{} holds none of the hub's data",
            self.dir.display()
        );
        let mut commands = applicant.map_or(Ok(Vec::new()), |it| enrol_replica(&view, it))?;
        let others = replicas(&view).into_iter().map(|it| it.id).filter(|it| *it != self.id);
        // Nothing here can tell whether the bucket is an older copy.
        let recover = match keeps_log_time(&view) {
            true => Action::NoteLoss(Time(wall_clock_ms())),
            false => Action::BeginRecovery,
        };
        let actions = others.map(Action::Revoke).chain([recover]);
        let actions = actions.chain(registers.into_iter().map(Action::Heed));
        commands.extend(actions.map(|action| Command::Manage { actor: self.id.into(), action }));

        let generation = Generation::after(&self.log, &view, rank);
        for entry in generation.entries(&view, seat, &commands)? {
            rebuilt.apply(entry, Generation::apply)?;
        }
        rebuilt.generation = Some(generation);
        Ok(())
    }

    /// Nothing unless the log has `last`, or begins just after it.
    fn log_after(&self, last: Option<LogId>) -> Result<Vec<LogEntry>> {
        let from = last.index().unwrap_or(0);
        let mut entries = block_on(self.log.clone().try_get_log_entries(from..))?;
        let follows =
            [entries.first().map(|it| it.log_id), self.log.header().purged].contains(&last);
        entries.retain(|it| follows && it.log_id.index >= last.next_index());
        Ok(entries)
    }

    /// The header is saved first, so that a crash part-way cannot leave a state that the old
    /// replicas would take for one of theirs.
    pub fn install(mut self, rebuilt: Rebuilt) -> Result<Position> {
        let Rebuilt { state, generation, .. } = rebuilt;
        state.flush()?;
        let view = state.flushed()?;
        let (position, last) = (view.position(), view.progress.applied.context("it is empty")?);
        assert_eq!(position, state.view().position(), "all of it must have been recorded");
        drop((view, state));
        block_on(self.log.update_header(|header| {
            if let Some(generation) = generation {
                generation.enter(header);
            } else if header.vote.is_none_or(|it| it.leader_id.term < last.leader_id.term) {
                header.vote = Some(Vote::new(last.leader_id.term, self.id.0));
            }
            (header.is_short_of_bucket, header.withholds_locks) = (false, true);
            header.recorded = Bookmark::default();
        }))?;
        block_on(self.log.truncate_after(self.flushed.filter(|it| it.index <= last.index)))?;
        state::folders::replace(&files::incoming(&self.dir), &files::state(&self.dir))?;
        block_on(self.log.purge(last))?;
        Ok(position)
    }
}

impl Drop for Stopped {
    fn drop(&mut self) {
        let _the_next_start_does_too = state::folders::remove(&files::incoming(&self.dir));
    }
}

impl Rebuilt {
    /// Of the generation that it begins.
    pub fn rank(&self) -> Option<u64> {
        self.generation.as_ref().map(|it| it.rank)
    }

    fn apply(&mut self, entry: LogEntry, apply: fn(&State, LogEntry) -> Result<()>) -> Result<()> {
        let before = self.state.view().position();
        apply(&self.state, entry.clone())?;
        self.unrecorded.push((before, entry, self.state.view().position()));
        Ok(())
    }

    /// Gives `append` what the bucket lacks, as the segments after number `last`.
    pub fn record(
        &mut self,
        mut last: u64,
        mut append: impl FnMut(&Segment) -> Result<()>,
    ) -> Result<()> {
        let mut unrecorded = std::mem::take(&mut self.unrecorded).into_iter().peekable();
        while let Some((before, first, mut after)) = unrecorded.next() {
            let (mut bytes, mut entries) = (entry_bytes(&first), vec![first]);
            while let Some((_, entry, end)) =
                unrecorded.next_if(|(_, it, _)| bytes + entry_bytes(it) <= MAX_PROPOSAL_BYTES)
            {
                (bytes, after) = (bytes + entry_bytes(&entry), end);
                entries.push(entry);
            }
            let segment =
                Segment::following(Bookmark { segment: last, position: before }, entries, after);
            append(&segment)?;
            self.state.record(segment.end());
            last = segment.number;
        }
        Ok(())
    }
}

impl View {
    pub fn is_only_voter(&self, id: MachineId) -> bool {
        self.progress.membership.voter_ids().eq([id.0])
    }

    pub fn replica_addresses(&self) -> Vec<String> {
        self.progress.membership.nodes().map(|(_, seat)| seat.address.clone()).collect()
    }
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
        ephemeral: None,
    };
    let join = Command::Join { invitation: invitation.id, applicant };
    Ok(vec![Command::Manage { actor: sponsor.into(), action: Action::Invite(invitation) }, join])
}

/// With those that have joined and never run.
fn replicas(view: &View) -> Vec<Member> {
    let members = rushes_ledger::members(view).into_iter();
    members.filter(|it| it.role == Role::Hub && it.revoked.is_none()).collect()
}
