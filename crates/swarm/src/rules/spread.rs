//! How a keeper passes one block through a room.
//!
//! The keeper pairs each waiting reader with a machine that has the block, and every reader that
//! has received it becomes such a machine. So the number of sources multiplies, 80 readers are
//! served in a few rounds, and nobody uploads the block more than a few times. Only confirmed
//! holders are named, so no reader ever waits on another reader's fetch.
//!
//! Pure. After any `handle_*` call, call `poll_step` until it returns nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rushes_format::{BlockId, MachineId};

/// Two at once keeps a port busy across the gap between one transfer and the next.
const MAX_SERVING: u32 = 2;
/// Past this, a reader waits for a fresh source, provided that one is on its way.
const FAIR_SERVES: u32 = 3;
/// Passing on a block this small takes longer than sending it to everyone.
const SMALL_BLOCK_BYTES: usize = 160 * 1024;
/// A reader has a block in memory for about this long. After that it counts only if it is listed.
const UNLISTED_TIME: Duration = Duration::from_secs(2);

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
    serving: u32,
    served: u32,
    failed: bool,
    got_at: Option<Instant>,
}

pub struct Spread {
    block: BlockId,
    keeper: MachineId,
    small: bool,
    obtaining: bool,
    sources: BTreeMap<MachineId, Source>,
    /// By lot, not by arrival: the same machines tend to ask first, and the first served serve most.
    waiting: BTreeMap<(u64, MachineId), Vec<MachineId>>,
    receiving_from: BTreeMap<MachineId, MachineId>,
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
            receiving_from: BTreeMap::new(),
        }
    }

    /// Who the directory says holds the block now. Being listed does not clear a failure.
    pub fn handle_listed(&mut self, now: Instant, holders: BTreeSet<MachineId>) {
        self.sources.retain(|machine, source| {
            let is_fresh = source.got_at.is_some_and(|got_at| now - got_at < UNLISTED_TIME);
            is_fresh || source.serving > 0 || holders.contains(machine)
        });
        holders.into_iter().for_each(|holder| _ = self.sources.entry(holder).or_default());
    }

    /// `tried` are the sources that have already failed this reader or been slow for it.
    pub fn handle_ask(&mut self, reader: MachineId, tried: Vec<MachineId>) {
        self.handle_gone(reader);
        for machine in tried.iter().chain([&reader]) {
            self.sources.entry(*machine).and_modify(|source| source.failed = true);
        }
        self.waiting.insert((lot(self.block, reader), reader), tried);
    }

    /// A machine has just verified the block.
    pub fn handle_got(&mut self, now: Instant, holder: MachineId, block_bytes: usize) {
        self.handle_gone(holder);
        self.small = block_bytes <= SMALL_BLOCK_BYTES;
        self.obtaining &= holder != self.keeper;
        let source = self.sources.entry(holder).or_default();
        (source.failed, source.got_at) = (false, Some(now));
    }

    /// The keeper's own fetch failed. Returns the readers to tell.
    pub fn handle_unobtainable(&mut self) -> Vec<MachineId> {
        self.obtaining = false;
        std::mem::take(&mut self.waiting).into_keys().map(|(_, reader)| reader).collect()
    }

    /// The reader has stopped asking, or has taken so long that its source should serve others.
    pub fn handle_gone(&mut self, reader: MachineId) {
        self.waiting.remove(&(lot(self.block, reader), reader));
        if let Some(source) = self.receiving_from.remove(&reader) {
            self.sources.entry(source).and_modify(|source| source.serving -= 1);
        }
    }

    pub fn poll_step(&mut self) -> Option<Step> {
        let Some((&key, tried)) = self.waiting.first_key_value() else {
            self.obtaining = false;
            return None;
        };
        let reader = key.1;
        let usable = || {
            let sources = self.sources.iter();
            sources.filter(|(machine, source)| !source.failed && !tried.contains(machine))
        };
        let step = if usable().next().is_some() {
            let (&machine, _) = usable()
                .filter(|(_, source)| self.is_free(source))
                .min_by_key(|(machine, source)| (source.served, lot(self.block, **machine)))?;
            let source = self.sources.entry(machine).or_default();
            source.serving += 1;
            source.served += 1;
            self.receiving_from.insert(reader, machine);
            Step::Pair { reader, source: machine }
        } else if tried.contains(&self.keeper) {
            Step::Refuse(reader)
        } else {
            return (!std::mem::replace(&mut self.obtaining, true)).then_some(Step::Obtain);
        };
        self.waiting.remove(&key);
        Some(step)
    }

    /// Whether anybody still waits for the fetch that `Step::Obtain` asked for.
    pub fn is_obtaining(&self) -> bool {
        self.obtaining
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.receiving_from.is_empty()
    }

    fn is_free(&self, source: &Source) -> bool {
        self.small
            || source.serving < MAX_SERVING
                && (source.served < FAIR_SERVES || self.receiving_from.is_empty())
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
            readers.for_each(|reader| spread.handle_ask(reader, vec![]));
            assert_eq!(steps(&mut spread), [Step::Obtain]);
            spread.handle_got(now, keeper, MIB);
            let mut rounds = 0;
            while !spread.is_idle() {
                rounds += 1;
                for step in steps(&mut spread) {
                    let Step::Pair { reader, source } = step else { panic!("a source exists") };
                    *uploads.entry(source).or_default() += 1;
                    spread.handle_got(now, reader, MIB);
                }
            }
            assert!(rounds <= 5, "{rounds} rounds");
        }
        assert_eq!(uploads.values().sum::<u32>(), 79 * 256);
        assert!(*uploads.values().max().unwrap() < 256 * 14 / 10, "{uploads:?}");
    }

    #[test]
    fn a_failed_source_is_not_named_again_though_it_is_listed() {
        let (mut spread, now) = (Spread::new(block(0), KEEPER), Instant::now());
        spread.handle_listed(now, [MachineId(9)].into());
        spread.handle_ask(MachineId(1), vec![MachineId(9)]);
        spread.handle_listed(now, [MachineId(9)].into());
        spread.handle_ask(MachineId(2), vec![]);
        assert_eq!(steps(&mut spread), [Step::Obtain]);
        assert_eq!(spread.handle_unobtainable().len(), 2);
    }

    #[test]
    fn a_reader_that_has_evicted_the_block_stops_being_named() {
        let (mut spread, now) = (Spread::new(block(0), KEEPER), Instant::now());
        spread.handle_got(now, MachineId(1), MIB);
        spread.handle_listed(now + UNLISTED_TIME, [MachineId(9)].into());
        spread.handle_ask(MachineId(2), vec![]);
        assert_eq!(steps(&mut spread), [Step::Pair { reader: MachineId(2), source: MachineId(9) }]);
    }

    #[test]
    fn readers_that_vanish_do_not_strand_the_rest() {
        let mut spread = Spread::new(block(0), KEEPER);
        spread.handle_got(Instant::now(), KEEPER, MIB);
        (0..20).for_each(|reader| spread.handle_ask(MachineId(reader), vec![]));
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
