//! Follows programs that are between the two steps of a save, to tell the drive if they are killed.
//!
//! Such a program has no file open, so the mount gets no flush as it dies. A pidfd says when it has
//! ended, and since Linux 6.15 also how. Before that only `/proc` does, until its parent has waited.

use std::collections::HashMap;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rushes_drive::{Ending, ProcessId};
use rushes_ledger::OpId;
use rushes_workstation::Workstation;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::timeout;

use crate::kernel_waits;
use crate::process::Closer;

/// Each takes a descriptor.
const MAX_SAVERS: usize = 64;
/// Longer than the drive holds a first step back.
const MAX_WAIT: Duration = Duration::from_secs(3);

/// The latest first step of each process.
#[derive(Default)]
pub(crate) struct Savers(Arc<Mutex<HashMap<ProcessId, OpId>>>);

impl Savers {
    /// Call it before the process is answered, so that its number is still its own.
    pub fn follow(&self, workstation: &Workstation, process: ProcessId, step: OpId) {
        let (savers, workstation) = (self.0.clone(), workstation.clone());
        let end = move |step, is_killed| {
            workstation.with_drive(|drive, now| drive.handle_end_of_saver(now, step, is_killed))
        };
        let earlier = savers.lock().insert(process, step);
        if let Some(earlier) = earlier {
            return end(earlier, false);
        }
        let has_room = savers.lock().len() <= MAX_SAVERS;
        let Some(pidfd) = has_room.then(|| open(process)).flatten() else {
            savers.lock().remove(&process);
            return;
        };
        tokio::spawn(async move {
            let mut awaited = step;
            while timeout(MAX_WAIT, pidfd.readable()).await.is_err() {
                let mut savers = savers.lock();
                if savers[&process] == awaited {
                    savers.remove(&process);
                    return;
                }
                awaited = savers[&process];
            }
            let look = kernel_waits::PROCESSES.run(move || was_killed(process, pidfd.get_ref()));
            let is_killed = look.await.unwrap_or(false);
            let last = savers.lock().remove(&process);
            last.into_iter().for_each(|step| end(step, is_killed));
        });
    }
}

#[allow(unsafe_code)]
fn open(process: ProcessId) -> Option<AsyncFd<OwnedFd>> {
    let pid = Pid::from_raw(process.pid.try_into().ok()?)?;
    let pidfd = pidfd_open(pid, PidfdFlags::empty()).ok()?;
    // SAFETY: the descriptor is owned, so it stays open and the same until this is dropped.
    unsafe { AsyncFd::register_with_interest(pidfd, Interest::READABLE) }.ok()
}

/// `/proc` knows until the parent has waited, and the pidfd from then on.
fn was_killed(process: ProcessId, pidfd: &OwnedFd) -> bool {
    let in_proc = Closer::inspect(process.pid, Some(process.pid)).ending != Ending::None;
    wait_status(pidfd).map_or(in_proc, |status| libc::WIFSIGNALED(status))
}

#[allow(unsafe_code)]
fn wait_status(pidfd: &OwnedFd) -> Option<i32> {
    let wanted = u64::from(libc::PIDFD_INFO_EXIT);
    // SAFETY: the struct has only integers, so zeros are valid.
    let mut info: libc::pidfd_info = unsafe { std::mem::zeroed() };
    info.mask = wanted;
    // SAFETY: the request carries the struct's size, and the kernel writes no more than that.
    let result = unsafe { libc::ioctl(pidfd.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info) };
    (result == 0 && info.mask & wanted != 0).then_some(info.exit_code)
}
