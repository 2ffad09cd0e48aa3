//! Sets the C library's allocator up for a node that streams blocks.
//!
//! Blocks are allocated on one thread and freed on another. With an arena for each thread, which is
//! the default, every arena grows to hold a whole read-ahead window.

use libc::{M_ARENA_MAX, M_MMAP_THRESHOLD, M_TRIM_THRESHOLD};

/// Above the largest block, so that buffers are reused and not mapped and zeroed afresh.
const MIN_MAPPED_BYTES: i32 = 8 << 20;

/// Free memory kept for the next burst of blocks.
const MAX_SPARE_BYTES: i32 = 32 << 20;

/// Call it before the process starts any thread.
#[allow(unsafe_code)]
pub fn share_one_arena() {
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
