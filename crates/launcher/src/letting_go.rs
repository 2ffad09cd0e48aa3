//! Ends a connection that dead workers still hold.
//!
//! A worker's thread can outlast it inside the kernel, waiting for a request that nobody will now answer.
//! It has the device, so closing the launcher's own ends nothing, and every program would hang.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::process::Child;
use std::time::{Duration, Instant};

use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::poll::{PollFd, PollFlags, poll};
use nix::unistd::{read, write};

const PATIENCE: Duration = Duration::from_secs(10);
const CHECK_INTERVAL_MS: u8 = 10;
/// Linux refuses a read with less room than the largest write and its header.
const REQUEST_BYTES: usize = 2 << 20;
const NOTIFY_RESEND: i32 = 7;

/// Fails every request until those workers have ended.
pub(crate) fn let_go(device: OwnedFd, stuck: &mut Vec<Child>) {
    let began = Instant::now();
    let is_over = || {
        stuck.retain_mut(|it| matches!(it.try_wait(), Ok(None)));
        stuck.is_empty() || began.elapsed() > PATIENCE
    };
    fail_requests(device.as_fd(), is_over, |_| {});
}

/// Answers each with ENOTCONN, once `look` has seen it. No process can serve the connection afterwards.
pub fn fail_requests(
    device: BorrowedFd,
    mut is_over: impl FnMut() -> bool,
    mut look: impl FnMut(&[u8]),
) {
    if is_over() || fcntl(device, FcntlArg::F_SETFL(OFlag::O_NONBLOCK)).is_err() {
        return;
    }
    // Some requests take no answer, and the kernel refuses those.
    let send = |code: i32, id: &[u8]| {
        write(device, &[&16u32.to_ne_bytes(), &code.to_ne_bytes(), id].concat()).ok()
    };
    let mut request = vec![0; REQUEST_BYTES];
    while !is_over() {
        match read(device, &mut request) {
            Ok(len) => {
                look(&request[..len]);
                send(-(nix::Error::ENOTCONN as i32), &request[8..16]);
            }
            Err(nix::Error::ENODEV | nix::Error::ECONNABORTED) => return,
            Err(_) => {
                // A worker that is only now dying may have taken some since the last time.
                send(NOTIFY_RESEND, &[0; 8]);
                poll(&mut [PollFd::new(device, PollFlags::POLLIN)], CHECK_INTERVAL_MS).ok();
            }
        }
    }
}
