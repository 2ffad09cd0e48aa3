//! A heap for blocks alone.
//!
//! In a shared heap, records that live long settle in the gaps between blocks. Each leaves two gaps
//! too short for a block, so the heap grows with every crowd and every connection.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::{Range, RangeInclusive};
use std::sync::Mutex;

use memmap2::{Advice, MmapRaw, UncheckedAdvice};

/// From just above the longest root, which is remembered, to just above the longest sealed block.
const BLOCK_BYTES: RangeInclusive<usize> = 128 << 10..=5 << 20;
/// Addresses only. What does not fit goes to the C library.
const HEAP_BYTES: usize = 1 << 30;
const MAX_BLOCKS: usize = 1024;
const ALIGNMENT: usize = 4096;
/// Memory goes back to the kernel in multiples of this.
const RELEASED_BYTES: usize = 2 << 20;
/// Free memory kept for the next burst of blocks.
const SPARE_BYTES: usize = 32 << 20;

pub struct BlockHeap {
    memory: MmapRaw,
    state: Mutex<State>,
}

struct State {
    /// In order. It never outgrows its first capacity, since that would allocate.
    blocks: Vec<Range<usize>>,
    /// Nothing from here on is resident.
    touched_bytes: usize,
}

impl BlockHeap {
    pub fn new() -> std::io::Result<Self> {
        let memory = memmap2::MmapOptions::new().len(HEAP_BYTES).no_reserve_swap().map_anon()?;
        // The kernel pins a FUSE reply's pages one by one as it copies them, which costs far less when
        // they share a huge page. One that has none refuses, and gives small ones.
        let _ = memory.advise(Advice::HugePage);
        let state = State { blocks: Vec::with_capacity(MAX_BLOCKS), touched_bytes: 0 };
        Ok(Self { memory: memory.into(), state: Mutex::new(state) })
    }

    pub fn suits(layout: Layout) -> bool {
        BLOCK_BYTES.contains(&layout.size()) && layout.align() <= ALIGNMENT
    }

    /// The lowest gap that is long enough, so that the heap's end falls free whenever it can.
    fn take(&self, bytes: usize) -> Option<usize> {
        let State { blocks, touched_bytes } = &mut *self.state.lock().ok()?;
        let (bytes, mut start) = (bytes.next_multiple_of(ALIGNMENT), 0);
        let mut place = 0;
        while let Some(next) = blocks.get(place).filter(|next| next.start - start < bytes) {
            (start, place) = (next.end, place + 1);
        }
        (blocks.len() < MAX_BLOCKS && start + bytes <= HEAP_BYTES).then_some(())?;
        blocks.insert(place, start..start + bytes);
        *touched_bytes = (start + bytes).max(*touched_bytes);
        Some(start)
    }

    /// `None` if no block starts there.
    fn give_back(&self, start: usize) -> Option<()> {
        let State { blocks, touched_bytes } = &mut *self.state.lock().ok()?;
        blocks.remove(blocks.binary_search_by_key(&start, |block| block.start).ok()?);
        let end = blocks.last().map_or(0, |last| last.end);
        let kept_bytes = (end + SPARE_BYTES).next_multiple_of(RELEASED_BYTES);
        if *touched_bytes > kept_bytes {
            let bytes = touched_bytes.next_multiple_of(RELEASED_BYTES) - kept_bytes;
            // SAFETY: no block is there, and none can be until the lock is released.
            let _ = unsafe {
                self.memory.unchecked_advise_range(UncheckedAdvice::DontNeed, kept_bytes, bytes)
            };
            *touched_bytes = kept_bytes;
        }
        Some(())
    }
}

// SAFETY: blocks are aligned, lie in the mapping and do not overlap. All else is the C library's.
unsafe impl GlobalAlloc for BlockHeap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match Self::suits(layout).then(|| self.take(layout.size())).flatten() {
            Some(start) => self.memory.as_mut_ptr().wrapping_add(start),
            None => unsafe { System.alloc(layout) },
        }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        let start = memory.addr().wrapping_sub(self.memory.as_ptr().addr());
        if self.give_back(start).is_none() {
            unsafe { System.dealloc(memory, layout) }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn blocks_keep_their_bytes_while_the_heap_overflows_and_shrinks() {
        let (heap, mut random) = (BlockHeap::new().unwrap(), StdRng::seed_from_u64(1));
        let mut held: Vec<(*mut u8, Layout, u8)> = Vec::new();
        let ends =
            |memory: *mut u8, layout: Layout| [memory, memory.wrapping_add(layout.size() - 1)];
        for count in [MAX_BLOCKS + 50, 100, 300, 0] {
            while held.len() != count {
                if random.random_bool(if held.len() < count { 0.7 } else { 0.3 }) {
                    let layout =
                        Layout::array::<u8>(random.random_range(128 << 10..160 << 10)).unwrap();
                    let (memory, mark) =
                        (unsafe { heap.alloc(layout) }, random.random_range(1..=255));
                    ends(memory, layout).into_iter().for_each(|byte| unsafe { byte.write(mark) });
                    held.push((memory, layout, mark));
                } else if !held.is_empty() {
                    let (memory, layout, mark) =
                        held.swap_remove(random.random_range(..held.len()));
                    assert_eq!(ends(memory, layout).map(|byte| unsafe { byte.read() }), [mark; 2]);
                    unsafe { heap.dealloc(memory, layout) };
                }
            }
        }
        let state = heap.state.lock().unwrap();
        assert_eq!((state.blocks.len(), state.touched_bytes), (0, SPARE_BYTES));
    }
}
