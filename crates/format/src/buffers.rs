//! A few buffers that data blocks are decrypted into, and large writes held in, over and over.
//!
//! A fresh buffer must be zeroed before the cipher may write to it. And the kernel pins a FUSE
//! reply's pages one by one as it copies them, which costs far less when they share a huge page.

use std::sync::LazyLock;

use bytes::Bytes;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

use crate::cut::DATA_BLOCK_BYTES;

const BUFFER_BYTES: usize = DATA_BLOCK_BYTES as usize;
/// Enough for the opened blocks that a reader keeps. Only those that have been used take memory.
const BUFFER_COUNT: usize = 16;
/// A shorter block would keep a buffer from one that gains by it.
const MIN_LENT_BYTES: usize = BUFFER_BYTES / 4;

/// Last in, first out: the buffer that was just given back is still in the processor's cache.
static FREE: LazyLock<Mutex<Vec<&'static mut [u8]>>> = LazyLock::new(|| {
    let memory = MmapMut::map_anon(BUFFER_COUNT * BUFFER_BYTES).expect("out of memory");
    // A kernel without huge pages refuses, and gives small ones.
    let _ = memory.advise(Advice::HugePage);
    Mutex::new(Box::leak(Box::new(memory)).chunks_mut(BUFFER_BYTES).rev().collect())
});

struct Lent(&'static mut [u8]);

/// The `length` bytes that `write` makes. It must write them all, or fail: it may be given a buffer
/// that holds another block's content.
pub(crate) fn fill<E>(
    length: usize,
    write: impl FnOnce(&mut [u8]) -> Result<(), E>,
) -> Result<Bytes, E> {
    match lend(length) {
        Some(lent) => {
            write(&mut lent.0[..length]).map(|()| Bytes::from_owner(lent).slice(..length))
        }
        None => {
            let mut fresh = vec![0; length];
            write(&mut fresh).map(|()| fresh.into())
        }
    }
}

/// For bytes that will not be kept long.
pub fn copy(bytes: &[u8]) -> Bytes {
    match lend(bytes.len()) {
        Some(lent) => {
            lent.0[..bytes.len()].copy_from_slice(bytes);
            Bytes::from_owner(lent).slice(..bytes.len())
        }
        None => Bytes::copy_from_slice(bytes),
    }
}

fn lend(length: usize) -> Option<Lent> {
    let fits = (MIN_LENT_BYTES..=BUFFER_BYTES).contains(&length);
    fits.then(|| FREE.lock().pop()).flatten().map(Lent)
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        self.0
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        FREE.lock().push(std::mem::take(&mut self.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_held_together_never_share_bytes_even_beyond_the_pool() {
        let length = |mark: u8| BUFFER_BYTES - usize::from(mark);
        let marked = |mark| {
            let write =
                |buffer: &mut [u8]| std::io::Read::read_exact(&mut std::io::repeat(mark), buffer);
            fill(length(mark), write).unwrap()
        };
        for _ in 0..2 {
            let held: Vec<Bytes> = (0..2 * BUFFER_COUNT as u8).map(marked).collect();
            for (mark, bytes) in (0..).zip(held) {
                assert!(bytes == vec![mark; length(mark)]);
            }
        }
    }
}
