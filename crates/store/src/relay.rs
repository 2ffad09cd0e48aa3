//! Blocks that somebody is waiting for and the bucket would not take. They are passed on from memory,
//! and count towards no receipt. The collector must read every index before it can make room for any.

use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use rushes_format::{BlockId, VerifiedBlock};

const MAX_BYTES: u64 = 64 << 20;

pub type Relay = Cache<BlockId, VerifiedBlock, ByBytes>;

#[derive(Clone)]
pub struct ByBytes;

impl Weighter<BlockId, VerifiedBlock> for ByBytes {
    fn weight(&self, _: &BlockId, block: &VerifiedBlock) -> u64 {
        block.bytes().len() as u64
    }
}

/// It has one shard, since each has only its share of the room.
pub fn new() -> Relay {
    let options = OptionsBuilder::new()
        .shards(1)
        .estimated_items_capacity(1024)
        .weight_capacity(MAX_BYTES)
        .build();
    Cache::with_options(
        options.expect("both sizes are given"),
        ByBytes,
        Default::default(),
        Default::default(),
    )
}
