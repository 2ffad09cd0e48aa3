//! How a keeper passes one block through a room.
//!
//! The keeper pairs each waiting reader with a machine that has the block, and every reader that
//! has received it becomes such a machine. So the number of sources multiplies, 80 readers are
//! served in a few rounds, and nobody uploads the block more than a few times. Only confirmed
//! holders are named, so no reader ever waits on another reader's fetch.
//!
//! One reader on each switch brings the block over its trunk, and the others there wait for it. A
//! slow machine is served last, and named only if nobody else has the block.
//!
//! Pure. After any `handle_*` call, call `poll_step` until it returns nothing.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rushes_format::{BlockId, MachineId};
use rushes_office::Switch;
use serde::{Deserialize, Serialize};

/// Two at once keeps a port busy across the gap between one transfer and the next.
const MAX_SERVING: u32 = 2;
/// Past this, a reader waits for a fresh source, provided that one is on its way.
const FAIR_SERVES: u32 = 3;
/// Passing on a block this small takes longer than sending it to everyone.
const SMALL_BLOCK_BYTES: usize = 160 * 1024;
/// A reader has a block in memory for about this long. After that it counts only if it is listed.
const UNLISTED_TIME: Duration = Duration::from_secs(2);
/// How long a reader may occupy its source before the source is offered to another. It doubles
/// while transfers overrun it, because more of them would only slow a full link further.
const LEASE: Duration = Duration::from_millis(40);
const MAX_LEASE_DOUBLINGS: u32 = 4;
/// A second reader would only share the same trunk with the first.
const CROSSING_DOUBLINGS: u32 = 3;

/// Where a machine sits in the office's network, as far as the keeper knows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Seat {
    pub switch: Option<Switch>,
    pub is_slow: bool,
}

/// The sources that a reader would rather not be given.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Avoided {
    /// They have failed it, or been slow for it, with this block.
    pub tried: Vec<MachineId>,
    /// They have lately done so with others. On a busy processor most machines have, so that is no
    /// reason to bring the block over a trunk again.
    pub shunned: Vec<MachineId>,
}

impl Avoided {
    pub fn tried(source: MachineId) -> Self {
        Self { tried: vec![source], shunned: Vec::new() }
    }

    fn is_empty(&self) -> bool {
        self.tried.is_empty() && self.shunned.is_empty()
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Pair {
        reader: MachineId,
        source: MachineId,
    },
    /// The keeper itself has failed this reader, and knows nobody else.
    Refuse(MachineId),
    /// The keeper must fetch the block, then call `handle_got` or `handle_unobtainable`.
    Obtain,
}

#[derive(Default)]
struct Source {
    seat: Seat,
    serving: u32,
    served: u32,
    failed: bool,
    is_shunned: bool,
    got_at: Option<Instant>,
}

struct Waiter {
    seat: Seat,
    avoided: Avoided,
}

/// Slow machines last, and otherwise by lot, not by arrival: the same machines tend to ask first,
/// and the first served serve most.
type Turn = (bool, u64, MachineId);

pub struct Spread {
    block: BlockId,
    keeper: MachineId,
    small: bool,
    obtaining: bool,
    sources: BTreeMap<MachineId, Source>,
    waiting: BTreeMap<Turn, Waiter>,
    /// Each reader's source, and its own seat.
    receiving: BTreeMap<MachineId, (MachineId, Seat)>,
    overruns: u32,
}

impl Spread {
    pub fn new(block: BlockId, keeper: MachineId) -> Self {
        Self {
            block,
            keeper,
            small: false,
            obtaining: false,
            sources: BTreeMap::new(),
            waiting: BTreeMap::new(),
            receiving: BTreeMap::new(),
            overruns: 0,
        }
    }

    /// Who the directory says holds the block now. Being listed does not clear a failure.
    pub fn handle_listed(&mut self, now: Instant, holders: BTreeMap<MachineId, Seat>) {
        self.sources.retain(|machine, source| {
            let is_fresh = source.got_at.is_some_and(|got_at| now - got_at < UNLISTED_TIME);
            is_fresh || source.serving > 0 || holders.contains_key(machine)
        });
        for (holder, seat) in holders {
            self.sources.entry(holder).or_default().seat = seat;
        }
    }

    /// A reader may have asked long ago, before anyone knew its switch.
    pub fn handle_switches(&mut self, switch_of: impl Fn(MachineId) -> Option<Switch>) {
        let sources = self.sources.iter_mut().map(|(id, source)| (id, &mut source.seat));
        let waiting = self.waiting.iter_mut().map(|((.., id), waiter)| (id, &mut waiter.seat));
        let receiving = self.receiving.iter_mut().map(|(id, (_, seat))| (id, seat));
        sources.chain(waiting).chain(receiving).for_each(|(id, seat)| seat.switch = switch_of(*id));
    }

    pub fn handle_ask(&mut self, reader: MachineId, seat: Seat, avoided: Avoided) {
        self.handle_gone(reader);
        for machine in avoided.tried.iter().chain([&reader]) {
            self.sources.entry(*machine).and_modify(|source| source.failed = true);
        }
        for machine in &avoided.shunned {
            self.sources.entry(*machine).and_modify(|source| source.is_shunned = true);
        }
        self.waiting.insert(self.key(reader, seat.is_slow), Waiter { seat, avoided });
    }

    /// A machine has just verified the block.
    pub fn handle_got(&mut self, now: Instant, holder: MachineId, seat: Seat, block_bytes: usize) {
        self.handle_gone(holder);
        self.overruns = self.overruns.saturating_sub(1);
        self.small = block_bytes <= SMALL_BLOCK_BYTES;
        self.obtaining &= holder != self.keeper;
        let source = self.sources.entry(holder).or_default();
        (source.seat, source.got_at) = (seat, Some(now));
        (source.failed, source.is_shunned) = (false, false);
    }

    /// The keeper's own fetch failed. Returns the readers to tell.
    pub fn handle_unobtainable(&mut self) -> Vec<MachineId> {
        self.obtaining = false;
        std::mem::take(&mut self.waiting).into_keys().map(|(.., reader)| reader).collect()
    }

    /// The reader has stopped asking, or its lease has ended. Returns its source, if it is still receiving.
    pub fn handle_lease_ended(&mut self, reader: MachineId) -> Option<MachineId> {
        let source = self.receiving.get(&reader).map(|(source, _)| *source);
        self.overruns += u32::from(source.is_some());
        self.handle_gone(reader);
        source
    }

    pub fn handle_gone(&mut self, reader: MachineId) {
        for is_slow in [false, true] {
            self.waiting.remove(&self.key(reader, is_slow));
        }
        if let Some((source, _)) = self.receiving.remove(&reader) {
            self.sources.entry(source).and_modify(|source| source.serving -= 1);
        }
    }

    pub fn poll_step(&mut self) -> Option<Step> {
        self.obtaining &= !self.waiting.is_empty();
        // Readers of one switch that avoid nobody would all be given the same answer.
        let mut held_up = Vec::new();
        let mut waiting = self.waiting.iter();
        let (key, step) = loop {
            let (&key, Waiter { seat, avoided }) = waiting.next()?;
            if avoided.is_empty() && held_up.contains(&seat.switch) {
                continue;
            }
            match self.choose(key.2, *seat, avoided) {
                Some(Step::Obtain) if self.obtaining => {}
                Some(step) => break (key, step),
                None => {}
            }
            held_up.extend(avoided.is_empty().then_some(seat.switch));
        };
        if step == Step::Obtain {
            self.obtaining = true;
        } else if let (Some(waiter), Step::Pair { reader, source }) =
            (self.waiting.remove(&key), &step)
        {
            self.receiving.insert(*reader, (*source, waiter.seat));
            let source = self.sources.entry(*source).or_default();
            source.serving += 1;
            source.served += 1;
        }
        Some(step)
    }

    /// `None` if the reader does better to wait for a transfer that is under way.
    fn choose(&self, reader: MachineId, seat: Seat, avoided: &Avoided) -> Option<Step> {
        let Avoided { tried, shunned } = avoided;
        let is_near = |other: &Seat| seat.switch.is_some() && other.switch == seat.switch;
        let drawbacks = |other: &Seat, is_shunned| (other.is_slow, !is_near(other), is_shunned);
        let usable = self.sources.iter().filter_map(|(machine, source)| {
            let is_shunned = source.is_shunned || shunned.contains(machine);
            let is_usable = !source.failed
                && !tried.contains(machine)
                && (!is_shunned || is_near(&source.seat));
            is_usable.then(|| (*machine, source, drawbacks(&source.seat, is_shunned)))
        });
        let Some(best) = usable.clone().map(|(.., drawbacks)| drawbacks).min() else {
            let is_refused = tried.contains(&self.keeper);
            return Some(if is_refused { Step::Refuse(reader) } else { Step::Obtain });
        };
        let coming = self.receiving.values().map(|(_, seat)| drawbacks(seat, false)).min();
        if coming.is_some_and(|coming| coming < best) {
            return None;
        }
        let is_free = |source: &Source| {
            let at_once = if source.seat.is_slow { 1 } else { MAX_SERVING };
            self.small && !source.seat.is_slow
                || source.serving < at_once && (source.served < FAIR_SERVES || coming != Some(best))
        };
        // The keeper goes first among equals, so that a block's messages share one connection.
        let (source, ..) = usable
            .filter(|(_, source, drawbacks)| *drawbacks == best && is_free(source))
            .min_by_key(|&(machine, source, _)| {
                (source.served, machine != self.keeper, lot(self.block, machine))
            })?;
        Some(Step::Pair { reader, source })
    }

    /// How long a reader that has just been paired may occupy its source.
    pub fn lease(&self, reader: MachineId) -> Duration {
        let is_crossing = self.receiving.get(&reader).is_some_and(|(source, seat)| {
            seat.switch.is_some()
                && self.sources.get(source).is_some_and(|it| it.seat.switch != seat.switch)
        });
        let doublings = self.overruns + CROSSING_DOUBLINGS * u32::from(is_crossing);
        LEASE * (1 << doublings.min(MAX_LEASE_DOUBLINGS))
    }

    /// Whether anybody still waits for the fetch that `Step::Obtain` asked for.
    pub fn is_obtaining(&self) -> bool {
        self.obtaining
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.receiving.is_empty()
    }

    fn key(&self, reader: MachineId, is_slow: bool) -> Turn {
        (is_slow, lot(self.block, reader), reader)
    }
}

/// An order of machines that differs from block to block. Both ids are already random.
pub fn lot(block: BlockId, machine: MachineId) -> u64 {
    let salt = u64::from_le_bytes(*block.0.last_chunk().expect("ids have 32 bytes"));
    let product = u128::from(salt ^ machine.0) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEEPER: MachineId = MachineId(1000);
    const ANY: Seat = Seat { switch: None, is_slow: false };
    const MIB: usize = 1 << 20;

    fn block(number: u64) -> BlockId {
        BlockId::of(&number.to_le_bytes())
    }

    fn steps(spread: &mut Spread) -> Vec<Step> {
        std::iter::from_fn(|| spread.poll_step()).collect()
    }

    #[test]
    fn eighty_readers_cost_one_fetch_and_a_few_rounds_and_share_the_upload() {
        let (mut uploads, now) = (BTreeMap::<MachineId, u32>::new(), Instant::now());
        for number in 0..256 {
            let keeper = MachineId(number % 80);
            let mut spread = Spread::new(block(number), keeper);
            let readers = (0..80).map(MachineId).filter(|reader| *reader != keeper);
            readers.for_each(|reader| spread.handle_ask(reader, ANY, Avoided::default()));
            assert_eq!(steps(&mut spread), [Step::Obtain]);
            spread.handle_got(now, keeper, ANY, MIB);
            let mut rounds = 0;
            while !spread.is_idle() {
                rounds += 1;
                for step in steps(&mut spread) {
                    let Step::Pair { reader, source } = step else { panic!("a source exists") };
                    *uploads.entry(source).or_default() += 1;
                    spread.handle_got(now, reader, ANY, MIB);
                }
            }
            assert!(rounds <= 5, "{rounds} rounds");
        }
        assert_eq!(uploads.values().sum::<u32>(), 79 * 256);
        assert!(*uploads.values().max().unwrap() < 256 * 14 / 10, "{uploads:?}");
    }

    #[test]
    fn a_block_enters_each_switch_once_and_a_slow_machine_passes_it_to_nobody() {
        let seat = |MachineId(number)| Seat {
            switch: Some(Switch::named(&(number % 4).to_string())),
            is_slow: number < 8,
        };
        for number in 0..64 {
            let (mut spread, now) = (Spread::new(block(number), KEEPER), Instant::now());
            (0..80)
                .map(MachineId)
                .for_each(|it| spread.handle_ask(it, seat(it), Avoided::default()));
            spread.handle_got(now, KEEPER, seat(KEEPER), MIB);
            let mut crossings = 0;
            while !spread.is_idle() {
                for step in steps(&mut spread) {
                    let Step::Pair { reader, source } = step else { panic!("a source exists") };
                    assert!(!seat(source).is_slow);
                    crossings += u32::from(seat(source).switch != seat(reader).switch);
                    spread.handle_got(now, reader, seat(reader), MIB);
                }
            }
            assert_eq!(crossings, 3);
        }
    }

    #[test]
    fn a_shunned_source_is_named_only_to_spare_a_trunk() {
        let on = |name| Seat { switch: Some(Switch::named(name)), is_slow: false };
        let (reader, shunned) = (MachineId(1), MachineId(2));
        for (readers_seat, source) in [(on("b"), shunned), (on("c"), KEEPER), (ANY, KEEPER)] {
            let mut spread = Spread::new(block(0), KEEPER);
            spread.handle_listed(Instant::now(), [(KEEPER, on("a")), (shunned, on("b"))].into());
            spread.handle_ask(
                reader,
                readers_seat,
                Avoided { tried: vec![], shunned: vec![shunned] },
            );
            assert_eq!(steps(&mut spread), [Step::Pair { reader, source }]);
        }
    }

    #[test]
    fn a_failed_source_is_not_named_again_though_it_is_listed() {
        let (mut spread, now) = (Spread::new(block(0), KEEPER), Instant::now());
        spread.handle_listed(now, [(MachineId(9), ANY)].into());
        spread.handle_ask(MachineId(1), ANY, Avoided::tried(MachineId(9)));
        spread.handle_listed(now, [(MachineId(9), ANY)].into());
        spread.handle_ask(MachineId(2), ANY, Avoided::default());
        assert_eq!(steps(&mut spread), [Step::Obtain]);
        assert_eq!(spread.handle_unobtainable().len(), 2);
    }

    #[test]
    fn a_reader_that_has_evicted_the_block_stops_being_named() {
        let (mut spread, now) = (Spread::new(block(0), KEEPER), Instant::now());
        spread.handle_got(now, MachineId(1), ANY, MIB);
        spread.handle_listed(now + UNLISTED_TIME, [(MachineId(9), ANY)].into());
        spread.handle_ask(MachineId(2), ANY, Avoided::default());
        assert_eq!(steps(&mut spread), [Step::Pair { reader: MachineId(2), source: MachineId(9) }]);
    }

    #[test]
    fn readers_that_vanish_do_not_strand_the_rest() {
        let mut spread = Spread::new(block(0), KEEPER);
        spread.handle_got(Instant::now(), KEEPER, ANY, MIB);
        (0..20).for_each(|reader| spread.handle_ask(MachineId(reader), ANY, Avoided::default()));
        let mut paired = 0;
        while !spread.is_idle() {
            let round = steps(&mut spread);
            assert!(!round.is_empty());
            for step in round {
                let Step::Pair { reader, .. } = step else { panic!("a source exists") };
                spread.handle_gone(reader);
                paired += 1;
            }
        }
        assert_eq!(paired, 20);
    }
}
