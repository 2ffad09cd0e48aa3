//! Follows programs that are between the two steps of a save, to tell the drive if they are killed.
//!
//! Such a program has no file open, so the mount gets no flush as it dies. A pidfd says when it has
//! ended, and since Linux 6.15 also how. Before that only `/proc` does, until its parent has waited.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rushes_drive::{Drive, Ending, ProcessId};
use rushes_ledger::OpId;
use rushes_workstation::Workstation;
use rustix::process::{Pid, PidfdFlags, Resource, getrlimit, pidfd_open};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::kernel_waits;
use crate::process::{Closer, has_ended};

/// Each takes a descriptor, but never one in this many of the last that the process may have.
const SPARED_DIVISOR: u64 = 4;
/// Past that, `/proc` is asked this often.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The latest first step of each process, and the task that watches for its end.
#[derive(Default)]
pub(crate) struct Savers(Arc<Mutex<HashMap<ProcessId, (OpId, AbortHandle)>>>);

impl Savers {
    /// Call it before the process is answered, so that its number is still its own. The drive holds
    /// the step until it has heard, so a mount that is slow to look still sees a death.
    pub fn follow(&self, workstation: &Workstation, process: ProcessId, step: OpId) {
        let (all, workstation) = (self.0.clone(), workstation.clone());
        let end = move |step, is_killed| {
            workstation.with_drive(|drive, now| drive.handle_end_of_saver(now, step, is_killed))
        };
        let earlier = self.0.lock().remove(&process);
        if let Some((earlier, watch)) = earlier {
            watch.abort();
            end(earlier, false);
        }
        let mut savers = self.0.lock();
        let Some(pidfd) = open(process) else {
            drop(savers);
            return end(step, false);
        };
        let pidfd = Some(pidfd).filter(|it| is_spare(it.get_ref()));
        let watch = tokio::spawn(async move {
            let is_killed = match pidfd {
                Some(pidfd) => {
                    _ = timeout(Drive::SAVER_WAIT, pidfd.readable()).await;
                    let look = move || was_killed(process, pidfd.get_ref());
                    kernel_waits::PROCESSES.run(look).await.unwrap_or(false)
                }
                // Nothing says how it ended, and taking it for killed keeps its file.
                None => timeout(Drive::SAVER_WAIT, ending_of(process)).await.is_ok(),
            };
            if let Entry::Occupied(it) = all.lock().entry(process)
                && it.get().0 == step
            {
                it.remove();
            }
            end(step, is_killed);
        });
        savers.insert(process, (step, watch.abort_handle()));
    }
}

/// The kernel always gives the lowest free number.
fn is_spare(descriptor: &OwnedFd) -> bool {
    let limit = getrlimit(Resource::Nofile).current;
    limit.is_none_or(|it| (descriptor.as_raw_fd() as u64) < it - it / SPARED_DIVISOR)
}

async fn ending_of(process: ProcessId) {
    while !kernel_waits::PROCESSES.run(move || has_ended(process)).await.unwrap_or(true) {
        sleep(POLL_INTERVAL).await;
    }
}

pub(crate) fn pidfd_of(pid: u32) -> Option<OwnedFd> {
    pidfd_open(Pid::from_raw(pid.try_into().ok()?)?, PidfdFlags::empty()).ok()
}

#[allow(unsafe_code)]
fn open(process: ProcessId) -> Option<AsyncFd<OwnedFd>> {
    let pidfd = pidfd_of(process.pid)?;
    // SAFETY: the descriptor is owned, so it stays open and the same until this is dropped.
    unsafe { AsyncFd::register_with_interest(pidfd, Interest::READABLE) }.ok()
}

/// `/proc` knows until the parent has waited, and the pidfd from then on.
fn was_killed(process: ProcessId, pidfd: &OwnedFd) -> bool {
    let in_proc = Closer::inspect(process.pid, Some(process.pid)).ending != Ending::None;
    wait_status(pidfd).ok().flatten().map_or(in_proc, |status| libc::WIFSIGNALED(status))
}

#[allow(unsafe_code)]
fn wait_status(pidfd: &OwnedFd) -> io::Result<Option<i32>> {
    let wanted = u64::from(libc::PIDFD_INFO_EXIT);
    // SAFETY: the struct has only integers, so zeros are valid.
    let mut info: libc::pidfd_info = unsafe { std::mem::zeroed() };
    info.mask = wanted;
    // SAFETY: the request carries the struct's size, and the kernel writes no more than that.
    let result = unsafe { libc::ioctl(pidfd.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info) };
    match result {
        0 => Ok((info.mask & wanted != 0).then_some(info.exit_code)),
        _ => Err(io::Error::last_os_error()),
    }
}
