//! How far the hub has got, in a form that any machine can carry and none but a hub can forge.
//!
//! A replica whose disk went back cannot know it. Every machine shows the last milestone that it was
//! given when it attaches, and one that is not in the hub's history proves that history was lost.

use rushes_format::codec;
use rushes_ledger::{Position, Time};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    pub position: Position,
    /// Log time there.
    pub time: Time,
    #[serde(with = "serde_bytes")]
    seal: [u8; 32],
}

impl Milestone {
    /// `key` is one that only hubs have. A later generation knows already that it has lost history.
    pub fn new(key: &[u8; 32], generation: u64, position: Position, time: Time) -> Self {
        let sealed = codec::encode(&("milestone", generation, position, time));
        Self { position, time, seal: blake3::keyed_hash(key, &sealed).into() }
    }

    pub fn is_of(&self, key: &[u8; 32], generation: u64) -> bool {
        blake3::Hash::from(Self::new(key, generation, self.position, self.time).seal) == self.seal
    }
}
