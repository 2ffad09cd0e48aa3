//! Keeps drafts from taking the descriptors that reads, commands and `close` need.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use rustix::process::{Resource, getrlimit};

/// One in this many of the process's descriptors is never given to a draft.
const SPARED_DIVISOR: u64 = 4;

/// EMFILE unless a draft may keep one more file open. `any` is any open file.
pub(crate) fn check_spare(any: &File) -> io::Result<()> {
    // The kernel always gives the lowest free number, so this counts sockets and all else too.
    let lowest_free = any.try_clone()?.as_raw_fd() as u64;
    match getrlimit(Resource::Nofile).current {
        Some(limit) if lowest_free >= limit - limit / SPARED_DIVISOR => {
            Err(io::Error::from_raw_os_error(libc::EMFILE))
        }
        _ => Ok(()),
    }
}
