//! Decoded blocks, from just before a program reads them until it has.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::BlockKey;
use rushes_swarm::Recent;
use tokio::sync::OnceCell;

use crate::budget::DECODED_BYTES;

/// A block's key and length.
pub type Name = (BlockKey, u64);

/// Decoded once, however many want it together.
#[derive(Default)]
pub(crate) struct Opening {
    pub bytes: OnceCell<Bytes>,
    served_bytes: AtomicU64,
}

pub(crate) struct Opened(Mutex<Recent<Name, Arc<Opening>>>);

impl Opened {
    /// Half is for blocks that are partly read.
    pub fn new() -> Self {
        Self(Mutex::new(Recent::new(2 * DECODED_BYTES as usize)))
    }

    pub fn join(&self, name: Name) -> Arc<Opening> {
        let mut opened = self.0.lock();
        opened.get(&name).cloned().unwrap_or_else(|| {
            let opening = Arc::<Opening>::default();
            opened.insert(name, opening.clone(), name.1 as usize);
            opening
        })
    }

    /// A block that has been read through goes at once, so its buffer is reused while it is warm.
    pub fn handle_served(&self, name: Name, opening: &Opening, bytes: u64) {
        if opening.served_bytes.fetch_add(bytes, Relaxed) + bytes >= name.1 {
            self.0.lock().remove(&name);
        }
    }
}
