//! Where one machine looks for one block, and when it stops waiting and tries elsewhere too.
//!
//! It asks the machines ranked above it for the block's slot, best first. With none left it is the
//! keeper itself: it tries the holders that it knows, then the office, and only then the store.
//! Everyone ranks alike and asks only upwards, so requests form no cycle and end at one machine,
//! which pulls once. Where machines disagree on who is in reach, the canvass just before the pull
//! finds whoever else is about to make it.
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
const LATE_SILENCE: Duration = Duration::from_millis(100);
/// A program waits no longer for a silent keeper, however patient a busy office has made this machine.
const STAND_IN_SILENCE: Duration = Duration::from_millis(200);
const MIN_SLOW_TRANSFER: Duration = Duration::from_millis(80);
/// Multiples of this machine's usual transfer time, so that a busy LAN is not taken for a bad peer.
pub(super) const SLOW_TRANSFER_FACTOR: u32 = 3;
const OVERDUE_TRANSFER_FACTOR: u32 = 20;
const PEERS_IN_LINE: usize = 2;
/// An office keeps this many copies.
const MAX_SCRAMBLED_TRANSFERS: usize = 3;
/// Also bounds the list that an `Ask` carries.
pub const MAX_SOURCES_TRIED: usize = 16;
const MAX_CANVASSES: usize = 16;
/// Fewer machines than this may well fail together by chance.
pub const MIN_WITNESSES: usize = 3;

/// Whether so many of its peers seem silent or slow that the fault is more likely this machine's.
pub fn is_own_fault(failing_count: usize, peer_count: usize) -> bool {
    failing_count >= MIN_WITNESSES && 3 * failing_count > 2 * peer_count
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Attempt {
    /// Ask this keeper where to get the block.
    Ask(MachineId),
    Get(MachineId),
    /// Ask the whole office who holds it, or is pulling it.
    Canvass,
    /// Take over the pull that a slow keeper has queued at the store, if there is one.
    Relieve,
    Pull,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Start(Attempt),
    GiveUp,
}

/// What a search tells another machine's canvass.
#[derive(Debug, PartialEq, Eq)]
pub enum Intent {
    /// It must not make those that it is `asking` wait for it in turn.
    Canvassing {
        asking: Vec<MachineId>,
    },
    Pulling,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pace {
    Prompt,
    Slow,
    /// Silent for long enough, if another has been overdue already.
    Late,
    Overdue,
}

pub struct Search {
    keepers: VecDeque<MachineId>,
    named: VecDeque<MachineId>,
    listed: VecDeque<MachineId>,
    /// What a scramble has yet to start.
    at_once: VecDeque<Attempt>,
    /// Whom it was waiting for when it scrambled.
    scrambled_past: Option<Vec<MachineId>>,
    tried: Vec<MachineId>,
    running: BTreeMap<Attempt, (Instant, Pace)>,
    may_canvass: bool,
    canvass_count: usize,
    /// Nothing has been waited for since a canvass found nobody.
    has_just_canvassed: bool,
    may_pull: bool,
    is_pressing: bool,
    may_relieve: bool,
    is_standing_in: bool,
    /// Of the keepers that were being asked at the last tick.
    least_keeper_silence: Option<Duration>,
    was_referred: bool,
    has_waited_one_out: bool,
    is_last_look: bool,
    slow_silence: Duration,
}

impl Search {
    /// `listed` comes from this machine's own directory, which is `complete` only if it has been the
    /// slot's undisputed keeper for long enough to have heard from every holder.
    pub fn new(keepers: Vec<MachineId>, listed: Vec<MachineId>, complete: bool) -> Self {
        Self {
            keepers: keepers.into(),
            named: VecDeque::new(),
            listed: listed.into(),
            at_once: VecDeque::new(),
            scrambled_past: None,
            tried: Vec::new(),
            running: BTreeMap::new(),
            may_canvass: !complete,
            canvass_count: 0,
            has_just_canvassed: false,
            may_pull: true,
            is_pressing: false,
            may_relieve: true,
            is_standing_in: false,
            least_keeper_silence: None,
            was_referred: false,
            has_waited_one_out: false,
            is_last_look: false,
            slow_silence: SLOW_SILENCE,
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
        let blames_peers = !self.is_own_port_slow();
        self.running.iter().filter_map(move |entry| match entry {
            (Attempt::Ask(peer) | Attempt::Get(peer), (_, Pace::Overdue)) if blames_peers => {
                Some(*peer)
            }
            _ => None,
        })
    }

    /// The keepers whose answers are awaited.
    pub fn asking(&self) -> Vec<MachineId> {
        let keeper = |attempt: &Attempt| match attempt {
            Attempt::Ask(keeper) => Some(*keeper),
            _ => None,
        };
        self.running.keys().filter_map(keeper).collect()
    }

    pub fn intent(&self) -> Option<Intent> {
        if self.running.contains_key(&Attempt::Pull) {
            return Some(Intent::Pulling);
        }
        let is_canvassing = self.running.contains_key(&Attempt::Canvass);
        is_canvassing.then(|| Intent::Canvassing { asking: self.asking() })
    }

    /// In place of [`SLOW_SILENCE`], while most peers answer late.
    pub fn set_slow_silence(&mut self, silence: Duration) {
        self.slow_silence = silence;
    }

    /// A program is waiting.
    pub fn handle_pressing(&mut self) {
        self.is_pressing = true;
    }

    /// Whether a scramble would try anything.
    pub fn can_scramble(&self) -> bool {
        self.scrambled_past.is_none() && self.next_in_line().next().is_some()
    }

    /// Asks every keeper that is left at once, and tries each source as soon as it is known.
    /// The store is turned to no sooner for that.
    pub fn scramble(&mut self) {
        let awaited = self.running.keys().filter_map(|attempt| match attempt {
            Attempt::Ask(peer) | Attempt::Get(peer) => Some(*peer),
            _ => None,
        });
        self.scrambled_past = Some(awaited.collect());
        self.at_once.extend(self.keepers.drain(..).map(Attempt::Ask));
        if self.at_once.is_empty() {
            self.at_once.extend(self.listed.iter().copied().map(Attempt::Get));
        }
    }

    pub fn scrambled_past(&self) -> Option<&[MachineId]> {
        self.scrambled_past.as_deref()
    }

    /// Whether a program waits only on keepers that have been silent for long, and are not yet overdue.
    pub fn can_stand_in(&self) -> bool {
        let is_slow_ask =
            |it| matches!(it, (&Attempt::Ask(_), &(_, Pace::Slow | Pace::Late | Pace::Overdue)));
        self.is_pressing
            && self.may_pull
            && !(self.is_standing_in || self.was_referred)
            && self.keepers.is_empty()
            && self.running.iter().all(is_slow_ask)
            && self.running.values().any(|(_, pace)| *pace < Pace::Overdue)
            && self.least_keeper_silence > Some(STAND_IN_SILENCE.max(2 * self.slow_silence))
    }

    /// Relieves them again, and this time whether or not they have asked the store for the block.
    pub fn stand_in(&mut self) {
        (self.is_standing_in, self.may_relieve) = (true, true);
    }

    pub fn is_standing_in(&self) -> bool {
        self.is_standing_in
    }

    /// A canvass found a machine that is pulling the block. It is asked like a keeper.
    pub fn handle_puller(&mut self, puller: MachineId) {
        self.running.remove(&Attempt::Canvass);
        if !self.running.contains_key(&Attempt::Pull) {
            self.keepers.push_front(puller);
            self.may_canvass = true;
        }
    }

    /// This machine has been away, so nobody was slow, and the office may have the block by now.
    /// Returns whether bytes may be on their way. If not, a new search will do better.
    pub fn handle_return(&mut self, now: Instant) -> bool {
        self.running.values_mut().for_each(|state| *state = (now, Pace::Prompt));
        (self.may_canvass, self.has_just_canvassed) = (true, false);
        self.has_waited_one_out = false;
        self.running.contains_key(&Attempt::Pull) || self.transfer_count() > 0
    }

    /// An `Ask` or a `Canvass` found a source. If that fails, the same question is put again.
    pub fn handle_named(&mut self, attempt: Attempt, source: MachineId) {
        self.running.remove(&attempt);
        self.named.push_back(source);
        // Keepers that were asked together may name the same source.
        let is_fresh = matches!(self.running.get(&Attempt::Get(source)), Some((_, Pace::Prompt)));
        if !self.tried.contains(&source) || self.scrambled_past.is_some() && is_fresh {
            match attempt {
                Attempt::Ask(keeper) => self.keepers.push_front(keeper),
                _ => self.may_canvass = true,
            }
        }
    }

    /// The store has just sent the block to `holder`, which gets a fresh chance if it is known. The
    /// next pull takes no such answer.
    pub fn handle_referred(&mut self, now: Instant, holder: Option<MachineId>) {
        self.running.remove(&Attempt::Relieve);
        self.running.remove(&Attempt::Pull);
        (self.may_pull, self.was_referred) = (true, true);
        let Some(holder) = holder else { return };
        if let Some(state) = self.running.get_mut(&Attempt::Get(holder)) {
            *state = (now, Pace::Prompt);
        } else {
            self.tried.retain(|source| *source != holder);
            self.named.push_back(holder);
        }
    }

    /// Whether the canvass only repeats one that found nobody, in case that has changed.
    pub fn is_last_look(&self) -> bool {
        self.is_last_look
    }

    pub fn was_referred(&self) -> bool {
        self.was_referred
    }

    /// A `Get` has waited here for its turn until `time`, which says nothing of its source.
    pub fn handle_queued(&mut self, source: MachineId, time: Instant) {
        self.running.entry(Attempt::Get(source)).and_modify(|(started, _)| *started = time);
    }

    /// How long ago a running attempt began in earnest.
    pub fn age(&self, now: Instant, attempt: Attempt) -> Option<Duration> {
        self.running.get(&attempt).map(|(started, _)| now - *started)
    }

    pub fn handle_failed(&mut self, attempt: Attempt) {
        self.has_just_canvassed = attempt == Attempt::Canvass;
        self.running.remove(&attempt);
    }

    /// The keeper has tried the office and the store, and this machine could do no better.
    pub fn handle_hopeless(&mut self, attempt: Attempt) {
        self.running.remove(&attempt);
        self.keepers.clear();
        self.at_once.clear();
        (self.may_canvass, self.may_pull) = (false, false);
    }

    /// `silence` says how long a peer has left a probe unanswered, and `patience` multiplies the
    /// silence after which it is overdue or has failed. Returns the attempts that have
    /// just become slow.
    pub fn handle_tick(
        &mut self,
        now: Instant,
        usual_transfer: Duration,
        patience: u32,
        mut silence: impl FnMut(MachineId) -> Duration,
    ) -> Vec<Attempt> {
        let mut slowed = Vec::new();
        self.least_keeper_silence = None;
        // A hedge needs time to work.
        let overdue = (OVERDUE_SILENCE * patience).max(2 * self.slow_silence);
        self.running.retain(|attempt, (started, pace)| {
            let (silent_for, transferring_for) = match *attempt {
                // A keeper that answers probes is pulling, however long the uplink takes.
                Attempt::Ask(keeper) => (silence(keeper), Duration::ZERO),
                Attempt::Get(source) => (silence(source), now - *started),
                Attempt::Canvass | Attempt::Relieve | Attempt::Pull => return true,
            };
            if let Attempt::Ask(_) = attempt {
                let least = self.least_keeper_silence.get_or_insert(silent_for);
                *least = silent_for.min(*least);
            }
            let exceeds = |silence, factor| {
                let floor = MIN_SLOW_TRANSFER * factor / SLOW_TRANSFER_FACTOR;
                let floor = floor.max(self.slow_silence);
                silent_for > silence || transferring_for > floor.max(usual_transfer * factor)
            };
            let before = std::mem::replace(pace, Pace::Prompt);
            if exceeds(overdue, OVERDUE_TRANSFER_FACTOR) {
                (*pace, self.has_waited_one_out) = (Pace::Overdue, true);
            } else if silent_for > (LATE_SILENCE * patience).max(self.slow_silence + SLOW_SILENCE) {
                *pace = Pace::Late;
            } else if exceeds(self.slow_silence, SLOW_TRANSFER_FACTOR) {
                *pace = Pace::Slow;
            }
            if before == Pace::Prompt && *pace != Pace::Prompt {
                slowed.push(*attempt);
            }
            silent_for <= (FAILED_SILENCE * patience).max(3 * overdue)
        });
        slowed
    }

    pub fn poll_step(&mut self, now: Instant) -> Option<Step> {
        let attempt = self.next_attempt();
        self.has_just_canvassed = false;
        let Some(attempt) = attempt else {
            return self.running.is_empty().then_some(Step::GiveUp);
        };
        match attempt {
            Attempt::Get(source) => self.tried.push(source),
            Attempt::Canvass => {
                self.is_last_look = !std::mem::take(&mut self.may_canvass);
                self.canvass_count += 1;
            }
            Attempt::Relieve => self.may_relieve = false,
            Attempt::Pull => self.may_pull = false,
            Attempt::Ask(_) => {}
        }
        self.running.insert(attempt, (now, Pace::Prompt));
        Some(Step::Start(attempt))
    }

    fn next_in_scramble(&mut self) -> Option<Attempt> {
        self.scrambled_past.as_ref()?;
        self.at_once.extend(self.named.iter().copied().map(Attempt::Get));
        let has_room =
            self.transfer_count() < MAX_SCRAMBLED_TRANSFERS && self.tried.len() < MAX_SOURCES_TRIED;
        std::iter::from_fn(|| self.at_once.pop_front()).find(|attempt| match attempt {
            Attempt::Get(source) => has_room && !self.tried.contains(source),
            _ => !self.running.contains_key(attempt),
        })
    }

    fn next_attempt(&mut self) -> Option<Attempt> {
        if let Some(attempt) = self.next_in_scramble() {
            return Some(attempt);
        }
        let prompt = || self.running.iter().filter(|(_, (_, pace))| *pace == Pace::Prompt);
        if prompt().any(|(attempt, _)| matches!(attempt, Attempt::Get(_))) {
            return None;
        }
        let expects_an_answer = prompt().next().is_some();
        let can_canvass = self.canvass_count < MAX_CANVASSES
            && self.tried.len() < MAX_SOURCES_TRIED
            && !self.running.contains_key(&Attempt::Canvass);
        if self.tried.len() < MAX_SOURCES_TRIED {
            self.named.retain(|source| !self.tried.contains(source));
            self.listed.retain(|source| !self.tried.contains(source));
            if let Some(source) = self.named.pop_front() {
                return Some(Attempt::Get(source));
            } else if self.running.contains_key(&Attempt::Pull) && self.may_canvass && can_canvass {
                // The machine has been away, and whoever stood in for it may have the block.
                return Some(Attempt::Canvass);
            } else if expects_an_answer {
                return None;
            } else if let Some(keeper) = self.keepers.pop_front() {
                return Some(Attempt::Ask(keeper));
            } else if let Some(source) = self.listed.pop_front() {
                return Some(Attempt::Get(source));
            } else if self.may_canvass && can_canvass {
                return Some(Attempt::Canvass);
            }
        }
        // Peers that turn slow one after another would add up their waits.
        let limit =
            if self.is_pressing && self.has_waited_one_out { Pace::Late } else { Pace::Overdue };
        let office_has_failed = self.running.values().all(|(_, pace)| *pace >= limit);
        if !self.may_pull || self.is_own_port_slow() {
            return None;
        } else if !office_has_failed {
            let awaits_only_keepers = self.asking().len() == self.running.len();
            let should_relieve = self.is_pressing && self.may_relieve && !self.was_referred;
            return (should_relieve && awaits_only_keepers && !expects_an_answer)
                .then_some(Attempt::Relieve);
        }
        let canvass_is_stale = self.canvass_count > 0 && !self.has_just_canvassed;
        Some(if canvass_is_stale && can_canvass { Attempt::Canvass } else { Attempt::Pull })
    }

    pub fn transfer_count(&self) -> usize {
        self.running.keys().filter(|attempt| matches!(attempt, Attempt::Get(_))).count()
    }

    pub fn has_slow_transfer(&self) -> bool {
        self.running
            .iter()
            .any(|it| matches!(it, (Attempt::Get(_), (_, pace)) if *pace > Pace::Prompt))
    }

    /// Several holders are all slow to send, and the store's copy would come through the same port.
    fn is_own_port_slow(&self) -> bool {
        self.transfer_count() >= MIN_WITNESSES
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
        search.handle_tick(now + Duration::from_secs(60), USUAL, 1, |_| Duration::ZERO);
        expect(&mut search, now, &[]);
    }

    #[test]
    fn a_slow_source_is_hedged_through_the_keeper_and_not_the_store() {
        let (mut search, now) = (Search::new(vec![A], vec![], false), Instant::now());
        expect(&mut search, now, &[Ask(A)]);
        search.handle_named(Ask(A), C);
        expect(&mut search, now, &[Get(C)]);
        let later = now + Duration::from_millis(100);
        assert_eq!(search.handle_tick(later, USUAL, 1, |_| Duration::ZERO), [Get(C)]);
        expect(&mut search, later, &[Ask(A)]);
        assert_eq!(search.tried(), [C]);
    }

    #[test]
    fn a_source_is_not_blamed_for_the_wait_for_a_turn() {
        let (mut search, now) = (Search::new(vec![], vec![A, B], true), Instant::now());
        expect(&mut search, now, &[Get(A)]);
        let sent_at = now + Duration::from_secs(1);
        search.handle_queued(A, sent_at);
        let mut slow_after = |millis| {
            let now = sent_at + Duration::from_millis(millis);
            search.handle_tick(now, USUAL, 1, |_| Duration::ZERO)
        };
        assert_eq!((slow_after(10), slow_after(100)), (vec![], vec![Get(A)]));
    }

    #[test]
    fn the_next_in_rank_pulls_only_when_its_own_probe_of_the_keeper_fails() {
        let (mut search, now) = (Search::new(vec![A], vec![], false), Instant::now());
        expect(&mut search, now, &[Ask(A)]);
        search.handle_tick(now, USUAL, 1, |_| Duration::from_millis(100));
        expect(&mut search, now, &[Canvass]);
        search.handle_failed(Canvass);
        expect(&mut search, now, &[]);
        assert!(!search.is_last_look());
        search.handle_tick(now, USUAL, 1, |_| Duration::from_millis(500));
        expect(&mut search, now, &[Canvass]);
        assert!(search.is_last_look());
        search.handle_failed(Canvass);
        expect(&mut search, now, &[Pull]);
    }

    #[test]
    fn a_waiting_program_has_a_slow_keeper_relieved_once_and_replaced_only_when_overdue() {
        let (mut search, now) = (Search::new(vec![A], vec![], true), Instant::now());
        search.handle_pressing();
        expect(&mut search, now, &[Ask(A)]);
        search.handle_tick(now, USUAL, 1, |_| Duration::from_millis(100));
        expect(&mut search, now, &[Relieve]);
        search.handle_failed(Relieve);
        expect(&mut search, now, &[]);
        search.handle_tick(now, USUAL, 1, |_| Duration::from_millis(500));
        expect(&mut search, now, &[Pull]);
    }

    #[test]
    fn a_patient_machine_stands_in_for_two_lost_keepers_in_a_quarter_of_a_second() {
        let (mut search, now) = (Search::new(vec![A, B], vec![], true), Instant::now());
        let can_after = |search: &mut Search, millis: [u64; 2]| {
            search.handle_tick(now, USUAL, 4, |peer| {
                Duration::from_millis(millis[usize::from(peer == B)])
            });
            search.can_stand_in()
        };
        expect(&mut search, now, &[Ask(A)]);
        assert!(!can_after(&mut search, [250, 0]));
        expect(&mut search, now, &[Ask(B)]);
        assert!(!can_after(&mut search, [250, 250]), "no program is waiting");
        search.handle_pressing();
        expect(&mut search, now, &[Relieve]);
        search.handle_failed(Relieve);
        assert_eq!([100, 250].map(|it| can_after(&mut search, [900, it])), [false, true]);
        search.stand_in();
        expect(&mut search, now, &[Relieve]);
        search.handle_failed(Relieve);
        assert!(!can_after(&mut search, [900, 900]), "it does so once");
    }

    #[test]
    fn a_waiting_program_does_not_wait_out_two_slow_peers_in_turn() {
        let (mut search, now) = (Search::new(vec![A, B], vec![], true), Instant::now());
        search.handle_pressing();
        for (a, b) in [(0, 0), (100, 0), (500, 0), (800, 300)] {
            let silence = |peer| Duration::from_millis(if peer == A { a } else { b });
            search.handle_tick(now, USUAL, 1, silence);
            while search.poll_step(now).is_some() {}
            search.handle_failed(Relieve);
        }
        assert_eq!(search.intent(), Some(Intent::Pulling), "it waits out the second peer too");
    }

    #[test]
    fn d116_a_scramble_waits_for_no_second_slow_peer_and_loses_no_keeper() {
        const D: MachineId = MachineId(4);
        let (mut search, now) = (Search::new(vec![A, B, C, D], vec![], true), Instant::now());
        expect(&mut search, now, &[Ask(A)]);
        search.handle_named(Ask(A), A);
        expect(&mut search, now, &[Get(A)]);
        search.scramble();
        expect(&mut search, now, &[Ask(A), Ask(B), Ask(C), Ask(D)]);
        assert!(!search.can_scramble());
        for (keeper, source, next) in [(B, B, &[Get(B)][..]), (D, B, &[]), (C, C, &[Get(C)])] {
            search.handle_named(Ask(keeper), source);
            expect(&mut search, now, next);
        }
        [Ask(A), Get(A), Get(B), Get(C)].into_iter().for_each(|it| search.handle_failed(it));
        for keeper in [C, D, B] {
            expect(&mut search, now, &[Ask(keeper)]);
            search.handle_failed(Ask(keeper));
        }
        expect(&mut search, now, &[Pull]);
    }

    #[test]
    fn d116_a_keeper_scrambles_for_three_copies_and_pulls_no_sooner() {
        let holders = Vec::from_iter((1..=5).map(MachineId));
        let (mut search, now) = (Search::new(vec![], holders, true), Instant::now());
        expect(&mut search, now, &[Get(A)]);
        search.scramble();
        expect(&mut search, now, &[Get(B), Get(C)]);
        [Get(A), Get(B), Get(C)].into_iter().for_each(|it| search.handle_failed(it));
        expect(&mut search, now, &[Get(MachineId(4))]);
    }

    #[test]
    fn a_keeper_that_pauses_on_a_full_lan_is_hedged_but_not_replaced() {
        let (mut search, now) = (Search::new(vec![A], vec![], false), Instant::now());
        expect(&mut search, now, &[Ask(A)]);
        search.handle_tick(now, USUAL, 4, |_| Duration::from_millis(1500));
        expect(&mut search, now, &[Canvass]);
        search.handle_failed(Canvass);
        expect(&mut search, now, &[]);
    }

    #[test]
    fn a_machine_that_finds_another_pulling_waits_for_it() {
        let (mut search, now) = (Search::new(vec![], vec![], false), Instant::now());
        expect(&mut search, now, &[Canvass]);
        search.handle_puller(B);
        expect(&mut search, now, &[Ask(B)]);
        assert_eq!(search.intent(), None);
    }

    #[test]
    fn a_machine_to_which_every_holder_is_slow_neither_pulls_nor_blames_them() {
        let (mut search, mut now) = (Search::new(vec![], vec![A, B, C], true), Instant::now());
        for holder in [A, B, C] {
            expect(&mut search, now, &[Get(holder)]);
            now += Duration::from_millis(100);
            search.handle_tick(now, USUAL, 1, |_| Duration::ZERO);
        }
        search.handle_tick(now + Duration::from_secs(9), USUAL, 1, |_| Duration::ZERO);
        expect(&mut search, now, &[]);
        assert_eq!(search.overdue().count(), 0);
    }

    #[test]
    fn a_keeper_that_wakes_with_a_pull_queued_looks_in_the_office_again() {
        let (mut search, now) = (Search::new(vec![], vec![], true), Instant::now());
        expect(&mut search, now, &[Pull]);
        assert!(search.handle_return(now));
        expect(&mut search, now, &[Canvass]);
        search.handle_named(Canvass, B);
        expect(&mut search, now, &[Get(B)]);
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
    fn a_holder_that_the_store_names_is_tried_again_before_a_second_pull() {
        let (mut search, now) = (Search::new(vec![], vec![B], true), Instant::now());
        expect(&mut search, now, &[Get(B)]);
        search.handle_failed(Get(B));
        expect(&mut search, now, &[Pull]);
        search.handle_referred(now, Some(B));
        expect(&mut search, now, &[Get(B)]);
        search.handle_failed(Get(B));
        expect(&mut search, now, &[Pull]);
        assert!(search.was_referred());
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
