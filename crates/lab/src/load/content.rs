//! Incompressible bytes from a seed, which can be made or checked at any offset at memory speed.
//!
//! Each 8-byte word is a mix of the seed and the word's position, so a reader needs no reference
//! copy, and a misplaced, stale or foreign block never checks out.

const WORD_BYTES: usize = 8;
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Content {
    origin: u64,
}

impl Content {
    pub fn new(seed: u64) -> Content {
        Content { origin: scramble(seed.wrapping_add(GOLDEN_RATIO)) }
    }

    /// Unrelated content for the `index`th of several files.
    pub fn part(self, index: u64) -> Content {
        Content::new(self.origin ^ scramble(index))
    }

    /// A number that follows from the seed, for sizes and choices.
    pub fn number(self) -> u64 {
        self.origin
    }

    pub fn bytes(self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.fill(0, &mut bytes);
        bytes
    }

    /// Fills `buffer` with the content that starts at `offset`.
    pub fn fill(self, offset: u64, buffer: &mut [u8]) {
        let skip = (offset % WORD_BYTES as u64) as usize;
        let mut words = self.words(offset / WORD_BYTES as u64);
        let (head, rest) =
            buffer.split_at_mut(((WORD_BYTES - skip) % WORD_BYTES).min(buffer.len()));
        if skip > 0 {
            head.copy_from_slice(&words()[skip..skip + head.len()]);
        }
        let (whole, tail) = rest.as_chunks_mut::<WORD_BYTES>();
        whole.iter_mut().for_each(|word| *word = words());
        tail.copy_from_slice(&words()[..tail.len()]);
    }

    /// The offset of the first wrong byte, if `bytes` is not the content that starts at `offset`.
    pub fn first_difference(self, offset: u64, bytes: &[u8]) -> Option<u64> {
        // Small enough to stay in the first-level cache.
        const STEP_BYTES: usize = 4096;
        let mut expected = [0; STEP_BYTES];
        bytes.chunks(STEP_BYTES).zip((offset..).step_by(STEP_BYTES)).find_map(|(got, at)| {
            if self.is_whole_words_at(at, got) {
                return None;
            }
            let expected = &mut expected[..got.len()];
            self.fill(at, expected);
            if got == expected {
                return None;
            }
            got.iter()
                .zip(expected)
                .position(|(got, expected)| got != expected)
                .map(|i| at + i as u64)
        })
    }

    /// The common case, compared without storing a word: a reader's time includes its checking.
    fn is_whole_words_at(self, offset: u64, bytes: &[u8]) -> bool {
        let (words, tail) = bytes.as_chunks::<WORD_BYTES>();
        let mut expected = self.words(offset / WORD_BYTES as u64);
        offset.is_multiple_of(WORD_BYTES as u64)
            && tail.is_empty()
            && words.iter().all(|word| *word == expected())
    }

    fn words(self, first: u64) -> impl FnMut() -> [u8; WORD_BYTES] {
        let mut counter = self.origin.wrapping_add(first.wrapping_mul(GOLDEN_RATIO));
        move || {
            counter = counter.wrapping_add(GOLDEN_RATIO);
            scramble(counter).to_le_bytes()
        }
    }
}

/// One wide multiplication, folded, as in wyrand.
fn scramble(value: u64) -> u64 {
    let product = u128::from(value) * u128::from(value ^ 0xe703_7ed1_a0b4_28db);
    (product >> 64) as u64 ^ product as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_matches_the_whole() {
        let content = Content::new(7);
        let whole = content.bytes(64);
        for start in 0..32 {
            for length in 0..32 {
                let mut range = vec![0; length];
                content.fill(start as u64, &mut range);
                assert_eq!(range, whole[start..start + length]);
            }
        }
    }

    #[test]
    fn wrong_bytes_are_located() {
        let content = Content::new(7);
        let mut bytes = content.bytes(10_000);
        assert_eq!(content.first_difference(3, &bytes[3..]), None);
        assert!(content.first_difference(8, &bytes).is_some());
        assert!(content.part(0).first_difference(0, &bytes).is_some());
        bytes[9_999] ^= 1;
        assert_eq!(content.first_difference(3, &bytes[3..]), Some(9_999));
    }
}
