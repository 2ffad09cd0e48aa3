//! Where one machine looks for one block, and when it stops waiting and tries elsewhere too.
//!
//! It asks the machines ranked above it for the block's slot, best first. With none left it is the
//! keeper itself: it tries the holders that it knows, then the office, and only then the store.
//! Everyone ranks alike and asks only upwards, so requests form no cycle and end at one machine,
//! which pulls once.
//!
//! Pure. After any `handle_*` call, call `poll_step` until it returns nothing. A slow attempt is
//! never cancelled; the first verified block ends the search.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use rushes_format::MachineId;

/// A peer that has left a probe unanswered this long is worth hedging.
pub const SLOW_SILENCE: Duration = Duration::from_millis(50);
/// Past this, it no longer keeps a block from being pulled a second time.
pub const OVERDUE_SILENCE: Duration = Duration::from_millis(400);
pub const FAILED_SILENCE: Duration = Duration::from_millis(1200);
const MIN_SLOW_TRANSFER: Duration = Duration::from_millis(80);
/// Multiples of this machine's usual transfer time, so that a busy LAN is not taken for a bad peer.
const SLOW_TRANSFER_FACTOR: u32 = 3;
const OVERDUE_TRANSFER_FACTOR: u32 = 20;
const PEERS_IN_LINE: usize = 2;
/// Also bounds the list that an `Ask` carries.
pub const MAX_SOURCES_TRIED: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Attempt {
    /// Ask this keeper where to get the block.
    Ask(MachineId),
    Get(MachineId),
    /// Ask the whole office who holds it.
    Canvass,
    Pull,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Start(Attempt),
    GiveUp,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pace {
    Prompt,
    Slow,
    Overdue,
}

pub struct Search {
    keepers: VecDeque<MachineId>,
    named: VecDeque<MachineId>,
    listed: VecDeque<MachineId>,
    tried: Vec<MachineId>,
    running: BTreeMap<Attempt, (Instant, Pace)>,
    may_canvass: bool,
    may_pull: bool,
}

impl Search {
    /// `listed` comes from this machine's own directory, which is `complete` only if it has been the
    /// slot's keeper for long enough to have heard from every holder.
    pub fn new(keepers: Vec<MachineId>, listed: Vec<MachineId>, complete: bool) -> Self {
        Self {
            keepers: keepers.into(),
            named: VecDeque::new(),
            listed: listed.into(),
            tried: Vec::new(),
            running: BTreeMap::new(),
            may_canvass: !complete,
            may_pull: true,
        }
    }

    pub fn tried(&self) -> &[MachineId] {
        &self.tried
    }

    /// The peers to which this search would turn next.
    pub fn next_in_line(&self) -> impl Iterator<Item = MachineId> {
        self.keepers.iter().chain(&self.listed).copied().take(PEERS_IN_LINE)
    }

    /// The peers that this search no longer counts on.
    pub fn overdue(&self) -> impl Iterator<Item = MachineId> {
        self.running.iter().filter_map(|entry| match entry {
            (Attempt::Ask(peer) | Attempt::Get(peer), (_, Pace::Overdue)) => Some(*peer),
            _ => None,
        })
    }

    /// An `Ask` or a `Canvass` found a source. If that fails, the same question is put again.
    pub fn handle_named(&mut self, attempt: Attempt, source: MachineId) {
        self.running.remove(&attempt);
        self.named.push_back(source);
        if !self.tried.contains(&source) {
            match attempt {
                Attempt::Ask(keeper) => self.keepers.push_front(keeper),
                _ => self.may_canvass = true,
            }
        }
    }

    pub fn handle_failed(&mut self, attempt: Attempt) {
        self.running.remove(&attempt);
    }

    /// The keeper has tried the office and the store, and this machine could do no better.
    pub fn handle_hopeless(&mut self, attempt: Attempt) {
        self.running.remove(&attempt);
        self.keepers.clear();
        (self.may_canvass, self.may_pull) = (false, false);
    }

    /// `silence` says how long a peer has left a probe unanswered. Returns the attempts that have
    /// just become slow.
    pub fn handle_tick(
        &mut self,
        now: Instant,
        usual_transfer: Duration,
        mut silence: impl FnMut(MachineId) -> Duration,
    ) -> Vec<Attempt> {
        let mut slowed = Vec::new();
        self.running.retain(|attempt, (started, pace)| {
            let (silent_for, transferring_for) = match *attempt {
                // A keeper that answers probes is pulling, however long the uplink takes.
                Attempt::Ask(keeper) => (silence(keeper), Duration::ZERO),
                Attempt::Get(source) => (silence(source), now - *started),
                Attempt::Canvass | Attempt::Pull => return true,
            };
            let exceeds = |silence, factor| {
                let floor = MIN_SLOW_TRANSFER * factor / SLOW_TRANSFER_FACTOR;
                silent_for > silence || transferring_for > floor.max(usual_transfer * factor)
            };
            let before = std::mem::replace(pace, Pace::Prompt);
            if exceeds(OVERDUE_SILENCE, OVERDUE_TRANSFER_FACTOR) {
                *pace = Pace::Overdue;
            } else if exceeds(SLOW_SILENCE, SLOW_TRANSFER_FACTOR) {
                *pace = Pace::Slow;
            }
            if before == Pace::Prompt && *pace != Pace::Prompt {
                slowed.push(*attempt);
            }
            silent_for <= FAILED_SILENCE
        });
        slowed
    }

    pub fn poll_step(&mut self, now: Instant) -> Option<Step> {
        let Some(attempt) = self.next_attempt() else {
            return self.running.is_empty().then_some(Step::GiveUp);
        };
        if let Attempt::Get(source) = attempt {
            self.tried.push(source);
        }
        self.running.insert(attempt, (now, Pace::Prompt));
        Some(Step::Start(attempt))
    }

    fn next_attempt(&mut self) -> Option<Attempt> {
        let prompt = || self.running.iter().filter(|(_, (_, pace))| *pace == Pace::Prompt);
        if prompt().any(|(attempt, _)| matches!(attempt, Attempt::Get(_))) {
            return None;
        }
        let expects_an_answer = prompt().next().is_some();
        if self.tried.len() < MAX_SOURCES_TRIED {
            self.named.retain(|source| !self.tried.contains(source));
            self.listed.retain(|source| !self.tried.contains(source));
            if let Some(source) = self.named.pop_front() {
                return Some(Attempt::Get(source));
            } else if expects_an_answer {
                return None;
            } else if let Some(keeper) = self.keepers.pop_front() {
                return Some(Attempt::Ask(keeper));
            } else if let Some(source) = self.listed.pop_front() {
                return Some(Attempt::Get(source));
            } else if std::mem::take(&mut self.may_canvass) {
                return Some(Attempt::Canvass);
            }
        }
        let office_has_failed = self.running.values().all(|(_, pace)| *pace == Pace::Overdue);
        (office_has_failed && std::mem::take(&mut self.may_pull)).then_some(Attempt::Pull)
    }
}

#[cfg(test)]
mod tests {
    use super::Attempt::*;
    use super::*;

    const A: MachineId = MachineId(1);
    const B: MachineId = MachineId(2);
    const C: MachineId = MachineId(3);
    const USUAL: Duration = Duration::from_millis(2);

    #[track_caller]
    fn expect(search: &mut Search, now: Instant, attempts: &[Attempt]) {
        for attempt in attempts {
            assert_eq!(search.poll_step(now), Some(Step::Start(*attempt)));
        }
        assert_eq!(search.poll_step(now), None);
    }

    #[test]
    fn a_reader_waits_for_a_live_keeper_however_slow_the_uplink() {
        let (mut search, now) = (Search::new(vec![A, B], vec![], false), Instant::now());
        expect(&mut search, now, &[Ask(A)]);
        search.handle_tick(now + Duration::from_secs(60), USUAL, |_| Duration::ZERO);
        expect(&mut search, now, &[]);
    }

    #[test]
    fn a_slow_source_is_hedged_through_the_keeper_and_not_the_store() {
        let (mut search, now) = (Search::new(vec![A], vec![], false), Instant::now());
        expect(&mut search, now, &[Ask(A)]);
        search.handle_named(Ask(A), C);
        expect(&mut search, now, &[Get(C)]);
        let later = now + Duration::from_millis(100);
        assert_eq!(search.handle_tick(later, USUAL, |_| Duration::ZERO), [Get(C)]);
        expect(&mut search, later, &[Ask(A)]);
        assert_eq!(search.tried(), [C]);
    }

    #[test]
    fn the_next_in_rank_pulls_only_when_its_own_probe_of_the_keeper_fails() {
        let (mut search, now) = (Search::new(vec![A], vec![], false), Instant::now());
        expect(&mut search, now, &[Ask(A)]);
        search.handle_tick(now, USUAL, |_| Duration::from_millis(100));
        expect(&mut search, now, &[Canvass]);
        search.handle_failed(Canvass);
        expect(&mut search, now, &[]);
        search.handle_tick(now, USUAL, |_| Duration::from_millis(500));
        expect(&mut search, now, &[Pull]);
    }

    #[test]
    fn a_keeper_tries_every_listed_holder_before_the_store_and_then_gives_up() {
        let (mut search, now) = (Search::new(vec![], vec![B, C], true), Instant::now());
        for attempt in [Get(B), Get(C), Pull] {
            expect(&mut search, now, &[attempt]);
            search.handle_failed(attempt);
        }
        assert_eq!(search.poll_step(now), Some(Step::GiveUp));
    }

    #[test]
    fn a_keeper_that_keeps_naming_a_bad_source_is_passed_over() {
        let (mut search, now) = (Search::new(vec![A, B], vec![], false), Instant::now());
        expect(&mut search, now, &[Ask(A)]);
        search.handle_named(Ask(A), C);
        expect(&mut search, now, &[Get(C)]);
        search.handle_failed(Get(C));
        expect(&mut search, now, &[Ask(A)]);
        search.handle_named(Ask(A), C);
        expect(&mut search, now, &[Ask(B)]);
    }
}
