//! Whether Samba answers a `close`.
//!
//! When a client comes back on a new connection, or a share is closed, Samba closes the old
//! connection's files with the very calls that it makes for a client. Only the sequel differs: a
//! client's request is answered at once, and otherwise Samba leaves the share. It may then
//! refuse the requests that were on their way, and exit.

use std::fs;
use std::io::ErrorKind;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::time::Duration;

use rustix::process::{PidfdGetfdFlags, pidfd_getfd};
use tokio::time::{sleep, timeout};

use crate::descriptors::sockets_of;
use crate::process::status_of;
use crate::savers::pidfd_of;

/// An SMB error response on the wire, plain and encrypted.
const REFUSAL_BYTES: [u64; 2] = [77, 129];

/// The bytes of more refusals than this may as well be an answer and its sequel.
const MAX_SURE_REFUSALS: u64 = 2;

pub(crate) struct Answer {
    pid: u32,
    /// Its connections, with how much it had written to each.
    connections: Vec<(OwnedFd, u64)>,
}

impl Answer {
    pub const MAX_WAIT: Duration = Duration::from_secs(10);

    /// Call it before the `close` returns. `None` if the mount may not inspect the process.
    pub fn expect(pid: u32) -> Option<Self> {
        let used = borrow_sockets(pid)?.filter_map(|it| bytes_written(&it).map(|sent| (it, sent)));
        let connections = Vec::from_iter(used);
        (!connections.is_empty()).then_some(Self { pid, connections })
    }

    /// `None` if nobody can tell.
    pub async fn is_given(&self) -> Option<bool> {
        const INTERVAL: Duration = Duration::from_millis(1);
        let outcome = async {
            let mut left_first = false;
            loop {
                // In this order, as it may answer and leave between the looks.
                let has_left = self.is_outside_shares();
                let is_done = has_left && self.rests();
                match self.count_refusals() {
                    Some(..=MAX_SURE_REFUSALS) if is_done => return Some(false),
                    Some(..=MAX_SURE_REFUSALS) => left_first |= has_left,
                    Some(_) if self.is_outside_shares() => return None,
                    _ => return (!left_first).then_some(true),
                }
                sleep(INTERVAL).await;
            }
        };
        timeout(Self::MAX_WAIT, outcome).await.ok()?
    }

    /// `None` if it has written anything else.
    fn count_refusals(&self) -> Option<u64> {
        let count = |(socket, before): &(OwnedFd, u64)| {
            let bytes = bytes_written(socket).unwrap_or_default().saturating_sub(*before);
            REFUSAL_BYTES.iter().find(|it| bytes.is_multiple_of(**it)).map(|it| bytes / it)
        };
        self.connections.iter().map(count).sum()
    }

    /// As is one that has exited.
    fn is_outside_shares(&self) -> bool {
        fs::read_link(format!("/proc/{}/cwd", self.pid))
            .map_or_else(|it| it.kind() == ErrorKind::NotFound, |it| it == Path::new("/"))
    }

    fn rests(&self) -> bool {
        status_of(self.pid, "State:").is_none_or(|it| it.starts_with(['S', 'Z']))
    }
}

/// False if in doubt. The kernel's tables would be sure, but take tens of milliseconds to read.
pub(crate) fn is_connected(pid: u32) -> bool {
    const ESTABLISHED: u8 = 1;
    let mut infos = borrow_sockets(pid).into_iter().flatten().filter_map(|it| tcp_info(&it));
    infos.any(|it| it.tcpi_state == ESTABLISHED)
}

fn borrow_sockets(pid: u32) -> Option<impl Iterator<Item = OwnedFd>> {
    let process = pidfd_of(pid)?;
    let borrow = move |(number, _)| pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok();
    Some(sockets_of(pid)?.into_iter().filter_map(borrow))
}

/// `None` for any socket but a TCP connection that has been used, and before Linux 4.19.
fn bytes_written(socket: &OwnedFd) -> Option<u64> {
    let info = tcp_info(socket)?;
    let sent = info.tcpi_bytes_sent.checked_sub(info.tcpi_bytes_retrans).filter(|it| *it > 0)?;
    Some(sent + u64::from(info.tcpi_notsent_bytes))
}

#[allow(unsafe_code)]
fn tcp_info(socket: &OwnedFd) -> Option<libc::tcp_info> {
    // SAFETY: the struct has only integers, so zeros are valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut len = size_of_val(&info) as libc::socklen_t;
    let (socket, into) = (socket.as_raw_fd(), (&raw mut info).cast());
    // SAFETY: the kernel writes no more than `len` bytes.
    let result =
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, into, &raw mut len) };
    (result == 0).then_some(info)
}
