//! How earlier releases chose a block's compression. Frozen: an author may have to make their blocks again.

use std::borrow::Cow;

use rushes_picture::{Codes, Hint};

use crate::Sealer;
use crate::compression::{Compression, compress_with, zstandard};

const MIN_INPUT_BYTES: usize = 256;
const SAMPLE_COUNT: usize = 4;
const SAMPLE_BYTES: usize = 4096;

impl Sealer {
    /// One that makes the very blocks that 8cbe9d0 made of the same bytes.
    pub fn as_released(&self) -> Self {
        Self { compress, ..self.clone() }
    }

    /// The same for the later releases up to 01544c6b.
    pub fn without_rice_codes(&self) -> Self {
        Self { compress: |plain, hint| compress_with(Codes::Huffman, plain, hint), ..self.clone() }
    }
}

fn compress<'a>(plain: &'a [u8], _: &Hint) -> (Compression, Cow<'a, [u8]>) {
    match compress_if_it_pays(plain) {
        Some(compressed) => (Compression::Zstandard, compressed.into()),
        None => (Compression::None, plain.into()),
    }
}

fn compress_if_it_pays(plain: &[u8]) -> Option<Vec<u8>> {
    if plain.len() < MIN_INPUT_BYTES {
        return None;
    }
    if plain.len() > 2 * SAMPLE_COUNT * SAMPLE_BYTES {
        let parts = plain.chunks_exact(plain.len() / SAMPLE_COUNT);
        let samples: Vec<_> = parts.map(|part| &part[part.len() / 2..][..SAMPLE_BYTES]).collect();
        shrink_by_an_eighth(&samples.concat())?;
    }
    shrink_by_an_eighth(plain)
}

fn shrink_by_an_eighth(plain: &[u8]) -> Option<Vec<u8>> {
    zstandard(plain).filter(|compressed| compressed.len() <= plain.len() - plain.len() / 8)
}
