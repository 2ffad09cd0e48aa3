//! Which copy of each workstation's data folder the hub serves. See [`Occupant`].
//!
//! Only the leader decides, and only in memory: occupants claim again at every pulse.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_format::MachineId;
use rushes_hub_api::{MAX_SILENCE, Occupant};
use rushes_ledger::limits::LOCK_LEASE;
use serde::{Deserialize, Serialize};

use super::protocol::{Request, Response};
use super::{Replica, Shared};

const CLAIM_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub machine: MachineId,
    pub occupant: Occupant,
    /// Since the claimant was last heard.
    pub silence: Duration,
    pub was_turned_away: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ruling {
    Granted,
    /// Another copy is served, and was last heard this long ago.
    Occupied(Duration),
}

#[derive(Default)]
pub struct Occupancy(Mutex<HashMap<MachineId, Tenure>>);

struct Tenure {
    /// `None` while a new leader waits for the copy that the last one served.
    occupant: Option<Occupant>,
    term: u64,
    heard: Instant,
    has_left: bool,
}

impl Occupancy {
    fn rule(&self, claim: Claim, term: u64, now: Instant) -> Ruling {
        let mut tenures = self.0.lock();
        let vacant = || Tenure { occupant: None, term, heard: now, has_left: false };
        let tenure = tenures.entry(claim.machine).or_insert_with(vacant);
        if tenure.term != term {
            *tenure = vacant();
        }
        let (silence, heard) = (now - tenure.heard, now.checked_sub(claim.silence).unwrap_or(now));
        if tenure.occupant == Some(claim.occupant) {
            (tenure.heard, tenure.has_left) = (tenure.heard.max(heard), false);
            return Ruling::Granted;
        }
        let patience = match (claim.was_turned_away, tenure.has_left) {
            // A short outage or an election must not hand a known copy the other's locks.
            (true, false) => LOCK_LEASE,
            (true, true) => MAX_SILENCE,
            (false, false) if tenure.occupant.is_some() => MAX_SILENCE,
            (false, _) => Duration::ZERO,
        };
        if silence < patience {
            return Ruling::Occupied(silence);
        }
        *tenure = Tenure { occupant: Some(claim.occupant), heard, ..vacant() };
        Ruling::Granted
    }

    fn leave(&self, machine: MachineId, occupant: Occupant) {
        if let Some(tenure) = self.0.lock().get_mut(&machine) {
            tenure.has_left |= tenure.occupant == Some(occupant);
        }
    }
}

impl Replica {
    /// `None` if no leader answers.
    pub async fn claim(&self, claim: Claim) -> Option<Ruling> {
        if let Some(ruling) = self.shared.rule_on(claim) {
            return Some(ruling);
        }
        match self.shared.ask_leader(Request::Claim(claim), CLAIM_TIMEOUT).await? {
            Response::Ruling(ruling) => Some(ruling),
            _ => None,
        }
    }

    /// For an occupant that has closed its connection. One that did so at a follower falls silent.
    pub fn note_departure(&self, machine: MachineId, occupant: Occupant) {
        self.shared.occupancy.leave(machine, occupant);
    }
}

impl Shared {
    /// `None` unless this replica leads.
    pub(super) fn rule_on(&self, claim: Claim) -> Option<Ruling> {
        let term = self.with_metrics(|now| now.state.is_leader().then_some(now.current_term))??;
        Some(self.occupancy.rule(claim, term, Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(run: u64) -> Occupant {
        Occupant { run, ..Occupant::default() }
    }

    fn claim(occupant: u64) -> Claim {
        let (machine, occupant) = (MachineId(1), run(occupant));
        Claim { machine, occupant, silence: Duration::ZERO, was_turned_away: false }
    }

    #[test]
    fn a_newcomer_follows_one_that_is_silent_or_has_left_and_a_dead_connection_keeps_nobody_out() {
        let (occupancy, start) = (Occupancy::default(), Instant::now());
        let is_granted = |claim, after| occupancy.rule(claim, 1, start + after) == Ruling::Granted;
        assert!(is_granted(claim(1), Duration::ZERO));
        assert!(!is_granted(claim(2), MAX_SILENCE / 2));
        assert!(is_granted(claim(2), MAX_SILENCE));
        occupancy.leave(MachineId(1), run(1));
        assert!(!is_granted(claim(3), MAX_SILENCE));
        occupancy.leave(MachineId(1), run(2));
        is_granted(Claim { silence: MAX_SILENCE, ..claim(1) }, MAX_SILENCE);
        assert!(is_granted(claim(3), MAX_SILENCE));
    }

    #[test]
    fn a_known_copy_waits_out_the_others_locks_under_each_leader() {
        let (occupancy, start) = (Occupancy::default(), Instant::now());
        let copy = Claim { was_turned_away: true, ..claim(2) };
        assert_eq!(occupancy.rule(claim(1), 1, start), Ruling::Granted);
        assert_ne!(occupancy.rule(copy, 1, start + LOCK_LEASE / 2), Ruling::Granted);
        assert_ne!(occupancy.rule(copy, 3, start + LOCK_LEASE), Ruling::Granted);
        assert_eq!(occupancy.rule(copy, 3, start + 2 * LOCK_LEASE), Ruling::Granted);
    }
}
