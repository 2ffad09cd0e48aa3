//! Tells an upload that is getting somewhere from one that sends the same blocks again and again.

use std::time::Instant;

use hashlink::LinkedHashSet;
use rushes_format::BlockId;

const REMEMBERED_BLOCKS: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Arrivals {
    blocks: LinkedHashSet<BlockId>,
    pub last_new_at: Option<Instant>,
}

impl Arrivals {
    pub fn note(&mut self, block: BlockId) {
        if self.blocks.insert(block) {
            self.last_new_at = Some(Instant::now());
        }
        if self.blocks.len() > REMEMBERED_BLOCKS {
            self.blocks.pop_front();
        }
    }
}
