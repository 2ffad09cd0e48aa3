//! Which allocator a process uses. No one allocator suits both kinds of node.
//!
//! The hub makes many small allocations on many threads, at which mimalloc is much the faster. A
//! workstation must stay small, and under mimalloc it idles at twice the size.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libc::{M_ARENA_MAX, M_MMAP_THRESHOLD, M_TRIM_THRESHOLD};
use mimalloc::MiMalloc;

/// Above the largest block, so that buffers are reused and not mapped and zeroed afresh.
const MIN_MAPPED_BYTES: i32 = 8 << 20;

/// Free memory kept for the next burst of blocks.
const MAX_SPARE_BYTES: i32 = 32 << 20;

#[global_allocator]
static ALLOCATOR: Chosen = Chosen { is_mimalloc: AtomicBool::new(false) };

/// The C library's allocator, until mimalloc is chosen.
struct Chosen {
    is_mimalloc: AtomicBool,
}

/// Call it before the process starts any thread.
pub fn suit_small_records() {
    ALLOCATOR.is_mimalloc.store(true, Relaxed);
}

/// Call it before the process starts any thread.
///
/// Blocks are allocated on one thread and freed on another. With an arena for each thread, which is
/// the C library's default, every arena grows to hold a whole read-ahead window.
pub fn suit_blocks() {
    let settings = [
        (M_ARENA_MAX, 1),
        (M_MMAP_THRESHOLD, MIN_MAPPED_BYTES),
        (M_TRIM_THRESHOLD, MAX_SPARE_BYTES),
    ];
    for (setting, value) in settings {
        // SAFETY: it takes no pointers, and no other thread is allocating.
        unsafe { libc::mallopt(setting, value) };
    }
}

impl Chosen {
    fn current(&self) -> &dyn GlobalAlloc {
        if self.is_mimalloc.load(Relaxed) { &MiMalloc } else { &System }
    }

    /// The command line was parsed, with the C library's allocator, before the choice was made.
    fn owner(&self, memory: *mut u8) -> &dyn GlobalAlloc {
        // SAFETY: it accepts any address, and does not read from it.
        let is_in_heap = || unsafe { mimalloc::sys::mi_any_heap_contains(memory.cast()) };
        if self.is_mimalloc.load(Relaxed) && is_in_heap() { &MiMalloc } else { &System }
    }
}

// SAFETY: each call is passed on unchanged, and memory goes back to the allocator that gave it.
unsafe impl GlobalAlloc for Chosen {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { self.current().alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { self.current().alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, memory: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        unsafe { self.owner(memory).realloc(memory, layout, new_bytes) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        unsafe { self.owner(memory).dealloc(memory, layout) }
    }
}
