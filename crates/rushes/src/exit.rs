//! The process ends without running the destructors of its C libraries.
//!
//! Other threads run until the very end. AWS-LC's destructor locks its random generator for good,
//! and a thread that then begins a handshake aborts the process.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};

unsafe extern "C" {
    /// glibc's `atexit` that is told the status.
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// Holds for every way out: a return from `main`, a panic that unwinds it, and `process::exit` on
/// any thread. Rust has flushed standard output before each.
pub fn skip_destructors() {
    extern "C" fn end_now(status: c_int, _: *mut c_void) {
        // SAFETY: `_exit` may be called at any time.
        unsafe { libc::_exit(status) }
    }
    // SAFETY: the handler lasts as long as the process, and does not use its argument.
    let refusal = unsafe { on_exit(end_now, std::ptr::null_mut()) };
    assert_eq!(refusal, 0, "glibc always has room for a program's first handlers");
}
