//! The picture codec or Zstandard, for the blocks that one of them shrinks enough to be worth every
//! reader's time.

use std::borrow::Cow;
use std::cell::RefCell;

use rushes_picture::{Codes, Hint};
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Compression {
    None = 0,
    Zstandard = 1,
    Picture = 2,
}

pub(crate) type Compress = for<'a> fn(&'a [u8], &Hint) -> (Compression, Cow<'a, [u8]>);

pub(crate) fn compress_if_it_pays<'a>(
    plain: &'a [u8],
    hint: &Hint,
) -> (Compression, Cow<'a, [u8]>) {
    compress_with(Codes::Best, plain, hint)
}

/// With Huffman codes this must go on making what 01544c6b made.
pub(crate) fn compress_with<'a>(
    codes: Codes,
    plain: &'a [u8],
    hint: &Hint,
) -> (Compression, Cow<'a, [u8]>) {
    let mut best = (Compression::None, Cow::from(plain));
    if plain.len() < MIN_INPUT_BYTES {
        return best;
    }
    let mut max_bytes = plain.len() - plain.len() / 8;
    let mut max_estimate = max_bytes;
    if let Some(coded) =
        rushes_picture::encode(plain, hint, codes).filter(|coded| coded.len() <= max_bytes)
    {
        // Titles and patterns repeat from afar, which a sample hardly shows and Zstandard can use.
        max_bytes = coded.len();
        max_estimate = max_estimate.min(max_bytes + plain.len() / 6);
        best = (Compression::Picture, coded.into());
    }
    if estimate(plain).is_none_or(|estimate| estimate <= max_estimate)
        && let Some(compressed) =
            zstandard(plain).filter(|compressed| compressed.len() <= max_bytes)
    {
        best = (Compression::Zstandard, compressed.into());
    }
    best
}

/// What Zstandard would make of a block, unless the block is so short that it is as quick to try.
fn estimate(plain: &[u8]) -> Option<usize> {
    if plain.len() <= 2 * SAMPLE_COUNT * SAMPLE_BYTES {
        return None;
    }
    // From the middle of each part, since a file's own header says little about the rest.
    let samples: Vec<&[u8]> = plain
        .chunks_exact(plain.len() / SAMPLE_COUNT)
        .map(|part| &part[part.len() / 2..][..SAMPLE_BYTES])
        .collect();
    Some(zstandard(&samples.concat())?.len() * plain.len() / (SAMPLE_COUNT * SAMPLE_BYTES))
}

pub(crate) fn zstandard(plain: &[u8]) -> Option<Vec<u8>> {
    COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(plain)).ok()
}

/// Returns the length of what the body holds. `plain` has all of that, if it is the same length.
pub(crate) fn decompress(compression: Compression, body: &[u8], plain: &mut [u8]) -> Option<usize> {
    match compression {
        Compression::None => {
            plain.iter_mut().zip(body).for_each(|(plain, byte)| *plain = *byte);
            Some(body.len())
        }
        Compression::Zstandard => {
            DECOMPRESSOR.with_borrow_mut(|context| context.decompress_to_buffer(body, plain)).ok()
        }
        Compression::Picture => rushes_picture::decode(body, plain).ok().map(|()| plain.len()),
    }
}

#[cfg(test)]
mod tests {
    use rushes_picture::{Recognised, recognise};

    use super::*;

    const DPX: &[u8] = include_bytes!("../../picture/fixtures/ff-10be.dpx");
    const HEADER_BYTES: usize = 1664;

    fn chosen_for(file: &[u8]) -> Compression {
        let read = &mut |at, length| Some(DPX.get(at as usize..)?.get(..length)?.to_vec());
        let Recognised::Picture(picture) = recognise(read) else { panic!("it is a DPX") };
        let (compression, body) = compress_if_it_pays(file, &picture.hint(0, file));
        let mut plain = vec![0; file.len()];
        assert!(decompress(compression, &body, &mut plain) == Some(file.len()) && plain == file);
        compression
    }

    #[test]
    fn each_block_gets_what_suits_it_whatever_its_hint() {
        assert_eq!(chosen_for(DPX), Compression::Picture);
        let pattern = DPX[HEADER_BYTES..][..100].repeat(DPX.len() / 100);
        assert_eq!(chosen_for(&pattern), Compression::Zstandard);
        let mut noise = vec![0; DPX.len()];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        assert_eq!(chosen_for(&noise), Compression::None);
    }
}
