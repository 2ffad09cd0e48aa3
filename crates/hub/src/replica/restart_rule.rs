//! What a restarted replica must learn before it takes part in Raft again.
//!
//! A disk that was put back to an earlier copy looks healthy, but its replica may have promised a
//! vote or acknowledged entries that it no longer remembers. So every start counts as one, and the
//! replica stays out of Raft until it has a [`Floor`] that covers whatever it promised. Either
//!
//! - a leader commits a new entry without it. That entry is the floor. Confirming the leader by
//!   heartbeats would not do: a candidate that holds the forgotten vote could still win later,
//!   whereas a majority that has the new entry refuses that candidate's shorter log; or
//! - a [`Survey`] hears from every other voter, twice. Each promise was made to one of them.
//!
//! This file does no I/O, and `tests/restart_model.rs` checks it as it is. `V` is a vote and `L`
//! a log id, in Raft's order for each.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// The voters of one membership entry: of both halves, while a change is under way.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Electorate<L> {
    pub log_id: L,
    pub voters: BTreeSet<u64>,
    pub is_committed: bool,
}

/// What one replica's disk says. Replicas that are themselves waiting give it too.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Testimony<V, L> {
    pub vote: Option<V>,
    pub last_log_id: Option<L>,
    /// The last membership that it applied, and every later one in its log.
    pub electorates: Vec<Electorate<L>>,
    /// Replicas whose disks the operator has declared lost: by replacing them, or by an override.
    pub lost: BTreeSet<u64>,
}

/// A replica saves `vote` before it starts Raft, so it follows no earlier leader, and it supports
/// no candidate, itself included, whose log ends before `last_log_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Floor<V, L> {
    pub vote: Option<V>,
    pub last_log_id: Option<L>,
}

impl<V: PartialOrd + Copy, L: Ord + Copy> Floor<V, L> {
    pub fn allows_candidate(&self, last_log_id: Option<L>) -> bool {
        last_log_id >= self.last_log_id
    }

    pub fn raise(&mut self, vote: Option<V>, last_log_id: Option<L>) {
        if vote > self.vote {
            self.vote = vote;
        }
        self.last_log_id = self.last_log_id.max(last_log_id);
    }
}

/// Answers are not simultaneous. A leader can count this replica's forgotten acknowledgement, and
/// then a third replica's, after the third has answered, and lose its own copy before it answers.
/// The second round finds the entry on the third.
pub const SURVEY_ROUNDS: u8 = 2;

/// Collects testimonies that were asked for after the start, round by round.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Survey<V, L> {
    me: u64,
    rounds_left: u8,
    heard: BTreeSet<u64>,
    lost: BTreeSet<u64>,
    /// Without any log id: those are in `log_ends`.
    floor: Floor<V, L>,
    log_ends: BTreeMap<u64, Option<L>>,
    last_committed: Option<L>,
    electorates: BTreeMap<L, BTreeSet<u64>>,
}

impl<V: PartialOrd + Copy, L: Ord + Copy> Survey<V, L> {
    pub fn new(me: u64, own: &Testimony<V, L>, rounds: u8) -> Self {
        let mut survey = Self {
            me,
            rounds_left: rounds,
            heard: BTreeSet::new(),
            lost: BTreeSet::new(),
            floor: Floor { vote: None, last_log_id: None },
            log_ends: BTreeMap::new(),
            last_committed: None,
            electorates: BTreeMap::new(),
        };
        survey.hear(me, own);
        survey
    }

    pub fn hear(&mut self, witness: u64, testimony: &Testimony<V, L>) {
        self.heard.insert(witness);
        self.lost.extend(&testimony.lost);
        self.floor.raise(testimony.vote, None);
        let log_end = self.log_ends.entry(witness).or_default();
        *log_end = testimony.last_log_id.max(*log_end);
        for electorate in &testimony.electorates {
            self.electorates.insert(electorate.log_id, electorate.voters.clone());
            if electorate.is_committed {
                self.last_committed = self.last_committed.max(Some(electorate.log_id));
            }
        }
        self.electorates.retain(|&log_id, _| Some(log_id) >= self.last_committed);
    }

    /// Voters of the last committed membership or any later one, yet to answer in this round.
    pub fn missing(&self) -> BTreeSet<u64> {
        let voters = self.electorates.values().flatten().copied();
        voters.filter(|voter| !self.heard.contains(voter) && !self.lost.contains(voter)).collect()
    }

    /// Ends the round if nobody is missing. The next round must ask its questions after this call.
    pub fn end_round(&mut self) -> Option<Floor<V, L>> {
        // With no membership at all, nobody is missing only because nothing is known.
        if self.electorates.is_empty() || !self.missing().is_empty() {
            return None;
        }
        self.heard = BTreeSet::from([self.me]);
        self.rounds_left = self.rounds_left.saturating_sub(1);
        // A learner may hold entries that no voter has, and cannot be elected to pass them on.
        let counts =
            |id: &u64| *id == self.me || self.electorates.values().any(|it| it.contains(id));
        let log_ends = self.log_ends.iter().filter(|(id, _)| counts(id));
        let last_log_id = log_ends.filter_map(|(_, end)| *end).max();
        (self.rounds_left == 0).then_some(Floor { last_log_id, ..self.floor })
    }
}
