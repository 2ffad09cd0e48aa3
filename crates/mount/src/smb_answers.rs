//! Whether Samba answers a `close`.
//!
//! When a client comes back on a new connection, or a share is closed, Samba closes the old
//! connection's files with the very calls that it makes for a client. Only the sequel differs: a
//! client's request is answered at once, and otherwise Samba leaves the share without a word.

use std::fs;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::time::Duration;

use rustix::process::{PidfdGetfdFlags, pidfd_getfd};
use tokio::time::{sleep, timeout};

use crate::descriptors::sockets_of;
use crate::process::status_of;
use crate::savers::pidfd_of;

pub(crate) struct Answer {
    pid: u32,
    /// Its connections, with how much it had written to each.
    connections: Vec<(OwnedFd, u64)>,
}

impl Answer {
    pub const MAX_WAIT: Duration = Duration::from_secs(2);

    /// Call it before the `close` returns. `None` if the mount may not inspect the process.
    pub fn expect(pid: u32) -> Option<Self> {
        let process = pidfd_of(pid)?;
        let mut connections = Vec::new();
        for (number, _) in sockets_of(pid)? {
            let Ok(socket) = pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) else {
                continue;
            };
            connections.extend(bytes_written(&socket).map(|it| (socket, it)));
        }
        (!connections.is_empty()).then_some(Self { pid, connections })
    }

    /// False if in doubt.
    pub async fn is_never_given(&self) -> bool {
        const INTERVAL: Duration = Duration::from_millis(1);
        let outcome = async {
            loop {
                // In this order, as it may answer and leave between the two looks.
                let has_left = self.rests_outside_shares();
                if self.connections.iter().any(|(it, before)| bytes_written(it) != Some(*before)) {
                    return false;
                } else if has_left {
                    return true;
                }
                sleep(INTERVAL).await;
            }
        };
        timeout(Self::MAX_WAIT, outcome).await.unwrap_or(false)
    }

    fn rests_outside_shares(&self) -> bool {
        fs::read_link(format!("/proc/{}/cwd", self.pid)).is_ok_and(|it| it == Path::new("/"))
            && status_of(self.pid, "State:").is_some_and(|it| it.starts_with('S'))
    }
}

/// `None` for any socket but a TCP connection that has been used, and before Linux 4.19.
#[allow(unsafe_code)]
fn bytes_written(socket: &OwnedFd) -> Option<u64> {
    // SAFETY: the struct has only integers, so zeros are valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut len = size_of_val(&info) as libc::socklen_t;
    let (socket, into) = (socket.as_raw_fd(), (&raw mut info).cast());
    // SAFETY: the kernel writes no more than `len` bytes.
    let result =
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, into, &raw mut len) };
    let sent = info.tcpi_bytes_sent.checked_sub(info.tcpi_bytes_retrans).filter(|it| *it > 0)?;
    (result == 0).then_some(sent + u64::from(info.tcpi_notsent_bytes))
}
