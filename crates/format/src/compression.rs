//! Zstandard, for the blocks that it shrinks enough to be worth every reader's time.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

/// The fastest ordinary level: sealing is on the path of every save.
const LEVEL: i32 = 1;

/// Below this, a frame's own header eats the gain.
const MIN_INPUT_BYTES: usize = 256;

/// Most footage is compressed already. A few small samples find that out for about 2% of the cost.
const SAMPLE_COUNT: usize = 4;
const SAMPLE_BYTES: usize = 4 << 10;

thread_local! {
    // Making a context costs more than compressing a sample.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(crate) fn compress_if_it_pays(plain: &[u8]) -> Option<Vec<u8>> {
    if plain.len() < MIN_INPUT_BYTES {
        return None;
    }
    if plain.len() > 2 * SAMPLE_COUNT * SAMPLE_BYTES {
        // From the middle of each part, since a file's own header says little about the rest.
        let samples: Vec<&[u8]> = plain
            .chunks_exact(plain.len() / SAMPLE_COUNT)
            .map(|part| &part[part.len() / 2..][..SAMPLE_BYTES])
            .collect();
        shrink_by_an_eighth(&samples.concat())?;
    }
    shrink_by_an_eighth(plain)
}

fn shrink_by_an_eighth(plain: &[u8]) -> Option<Vec<u8>> {
    let compressed = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(plain)).ok()?;
    (compressed.len() <= plain.len() - plain.len() / 8).then_some(compressed)
}

/// Never allocates or produces more than `max_bytes`, whatever the frame claims.
pub(crate) fn decompress(compressed: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    let mut plain = Vec::with_capacity(max_bytes);
    DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress_to_buffer(compressed, &mut plain))
        .ok()?;
    Some(plain)
}
