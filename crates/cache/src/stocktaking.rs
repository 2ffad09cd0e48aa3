//! Finds the copies that have left the disk unasked, so that the office stops counting on them.
//!
//! Rot takes one copy. A deletion or an unplugged disk takes many, so one that is missing has all
//! the others looked for. An idle cache reads nothing, so a few are always looked for at random.

use rushes_format::BlockId;

use crate::Cache;

const SAMPLES_PER_CALL: usize = 8;
const COPIES_PER_CALL: usize = 256;
const FIRST: BlockId = BlockId([0; 32]);
const LAST: BlockId = BlockId([0xff; 32]);

#[derive(Default)]
pub(crate) struct Stocktaking {
    /// A copy has been found missing since the last count began.
    pub is_due: bool,
    next: Option<BlockId>,
}

impl Cache {
    /// Looks for some copies, without reading them. Returns whether to call it again at once.
    pub fn take_stock(&self) -> bool {
        let from = {
            let mut state = self.0.stocktaking.lock();
            state.next.or_else(|| std::mem::take(&mut state.is_due).then_some(FIRST))
        };
        let first_from = |id| self.held_in(id..=LAST, 1).pop();
        let sample = |_| first_from(BlockId(rand::random())).or_else(|| first_from(FIRST));
        let copies = match from {
            Some(from) => self.held_in(from..=LAST, COPIES_PER_CALL + 1),
            None => (0..SAMPLES_PER_CALL).filter_map(sample).collect(),
        };
        copies.iter().take(COPIES_PER_CALL).for_each(|(id, _)| _ = self.find(*id));
        let mut state = self.0.stocktaking.lock();
        state.next = copies.get(COPIES_PER_CALL).map(|(id, _)| *id);
        state.is_due || state.next.is_some()
    }
}
