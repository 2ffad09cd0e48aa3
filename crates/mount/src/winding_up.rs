//! A connection's last process, which the launcher starts before it mounts afresh.
//!
//! Once the connection has ended, stores through a mapping would go nowhere and give no error. So this
//! process takes over, and has those pages written back and dropped. It serves nothing, since a request
//! may be what has crashed the others.

use std::os::fd::BorrowedFd;

use fuser::FileHandle;
use rushes_launcher::{Link, fail_requests};

use crate::volume::Volume;

const WRITE: u32 = 16;
const FROM_PAGE_CACHE: u32 = 1;

pub(crate) fn run(volume: &Volume, device: BorrowedFd, launcher: &Link) -> ! {
    fail_requests(
        device,
        || !volume.awaits_lost_stores(),
        |request| {
            if let Some((handle, offset, data)) = as_write_back(request) {
                volume.tell_if_stores_are_lost(handle);
                volume.keep_lost_stores(handle, offset, data);
            }
        },
    );
    volume.workstation.commit_blocking();
    leave(launcher)
}

pub(crate) fn leave(launcher: &Link) -> ! {
    launcher.note_leaving().ok();
    std::process::exit(0)
}

/// As `fuse_in_header` and `fuse_write_in` lay it out.
fn as_write_back(request: &[u8]) -> Option<(FileHandle, u64, &[u8])> {
    let (head, data) = request.split_first_chunk::<80>()?;
    let word = |at: usize| head[at..].first_chunk().map(|it| u32::from_ne_bytes(*it));
    let long = |at: usize| head[at..].first_chunk().map(|it| u64::from_ne_bytes(*it));
    (word(4)? == WRITE && word(60)? & FROM_PAGE_CACHE != 0).then_some((
        FileHandle(long(40)?),
        long(48)?,
        data,
    ))
}
