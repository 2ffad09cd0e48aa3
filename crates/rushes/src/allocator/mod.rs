//! Which allocator a process uses. No one allocator suits both kinds of node.
//!
//! The hub makes many small allocations on many threads, at which mimalloc is much the faster. A
//! workstation must stay small, and under mimalloc it idles at twice the size.

#![allow(unsafe_code)]

mod block_heap;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libc::{M_ARENA_MAX, M_MMAP_THRESHOLD, M_TRIM_THRESHOLD};
use mimalloc::MiMalloc;

use block_heap::BlockHeap;

/// Above the largest block, so that buffers are reused and not mapped and zeroed afresh.
const MIN_MAPPED_BYTES: i32 = 8 << 20;

/// Free memory kept for the next pictures' decoding.
const MAX_SPARE_BYTES: i32 = 16 << 20;

/// With one, threads slept on its lock several times for each block. Each further one keeps some
/// memory, though never a block's.
const MAX_ARENAS: i32 = 16;

#[global_allocator]
static ALLOCATOR: Chosen = Chosen { is_mimalloc: AtomicBool::new(false), blocks: OnceLock::new() };

/// The C library's allocator, until mimalloc is chosen, or a heap of their own for blocks.
struct Chosen {
    is_mimalloc: AtomicBool,
    blocks: OnceLock<BlockHeap>,
}

/// Call it before the process starts any thread.
pub fn suit_small_records() {
    ALLOCATOR.is_mimalloc.store(true, Relaxed);
}

/// Call it before the process starts any thread.
pub fn suit_blocks() {
    let settings = [
        (M_ARENA_MAX, MAX_ARENAS),
        (M_MMAP_THRESHOLD, MIN_MAPPED_BYTES),
        (M_TRIM_THRESHOLD, MAX_SPARE_BYTES),
    ];
    for (setting, value) in settings {
        // SAFETY: it takes no pointers, and no other thread is allocating.
        unsafe { libc::mallopt(setting, value) };
    }
    // A limit on addresses may refuse it, which costs only memory.
    if let Ok(blocks) = BlockHeap::new() {
        ALLOCATOR.blocks.get_or_init(|| blocks);
    }
}

impl Chosen {
    fn current(&self, layout: Layout) -> &dyn GlobalAlloc {
        if self.is_mimalloc.load(Relaxed) { &MiMalloc } else { self.by_size(layout) }
    }

    fn by_size(&self, layout: Layout) -> &dyn GlobalAlloc {
        match self.blocks.get() {
            Some(blocks) if BlockHeap::suits(layout) => blocks,
            _ => &System,
        }
    }

    /// The command line was parsed, with the C library's allocator, before the choice was made.
    fn owner(&self, memory: *mut u8, layout: Layout) -> &dyn GlobalAlloc {
        // SAFETY: it accepts any address, and does not read from it.
        let is_in_heap = || unsafe { mimalloc::sys::mi_any_heap_contains(memory.cast()) };
        if self.is_mimalloc.load(Relaxed) && is_in_heap() {
            &MiMalloc
        } else {
            self.by_size(layout)
        }
    }
}

// SAFETY: each call is passed on unchanged, and memory goes back to the allocator that gave it.
unsafe impl GlobalAlloc for Chosen {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { self.current(layout).alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { self.current(layout).alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, memory: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        let grown = unsafe { Layout::from_size_align_unchecked(new_bytes, layout.align()) };
        // The block heap moves memory to or from the C library's as its size requires.
        let sized = if BlockHeap::suits(grown) { grown } else { layout };
        unsafe { self.owner(memory, sized).realloc(memory, layout, new_bytes) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        unsafe { self.owner(memory, layout).dealloc(memory, layout) }
    }
}
