//! Whether Samba answers a `close`.
//!
//! When a client comes back on a new connection, or a share is closed, Samba closes the old
//! connection's files with the very calls that it makes for a client. Only the sequel differs: a
//! client's request is answered at once, and otherwise Samba leaves the share. It may then
//! refuse the requests that were on their way, and exit.

use std::fs;
use std::io::ErrorKind;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_ledger::Name;
use rustix::process::{PidfdGetfdFlags, pidfd_getfd};
use tokio::time::{sleep, timeout};

use crate::descriptors::{has_by_name, sockets_of};
use crate::kernel_waits;
use crate::process::{read_text, status_of};
use crate::savers::pidfd_of;

/// Responses on the wire, plain and encrypted.
const SIZES: [Sizes; 2] =
    [Sizes { refusal: 77, bare: 72, close: 128 }, Sizes { refusal: 129, bare: 124, close: 180 }];

/// The bytes of more other responses than this may as well be an answer and its sequel.
const MAX_SURE_OTHERS: u64 = 2;

/// The least that answers an open.
const OPEN_BYTES: u64 = 152;

const INTERVAL: Duration = Duration::from_millis(1);
const MAX_INTERVAL_WHILE_OPEN: Duration = Duration::from_millis(200);

struct Sizes {
    refusal: u64,
    /// To a keep-alive, or to the end of a share or session.
    bare: u64,
    close: u64,
}

impl Sizes {
    /// `None` unless those bytes are refusals and a few bare responses.
    fn count_others(&self, bytes: u64) -> Option<u64> {
        (0..=MAX_SURE_OTHERS).find_map(|bare| {
            let rest = bytes.checked_sub(bare * self.bare)?;
            rest.is_multiple_of(self.refusal).then(|| bare + rest / self.refusal)
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Outcome {
    Given,
    Withheld,
    Unknown,
}

pub(crate) struct Answer {
    pid: u32,
    share: PathBuf,
    /// Its connections, with how much it had written to each. `None` if Linux will not lend them.
    connections: Option<Vec<(OwnedFd, u64)>>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// It was outside the share before it had answered.
    has_left_first: bool,
    outcome: Option<Outcome>,
}

/// The answers that are awaited. Samba can leave a share and come back between two looks, but not
/// without a request to this mount. So there is also a look during each of its requests.
#[derive(Default)]
pub(crate) struct Answers {
    awaited: Mutex<Vec<(u32, Weak<Answer>)>>,
    /// When a long wait for the hub last ended.
    pub last_held_up: Mutex<Option<Instant>>,
}

impl Answers {
    /// As [`Answer::expect`].
    pub async fn expect(&self, pid: u32) -> Option<Arc<Answer>> {
        let answer = kernel_waits::PROCESSES.run(move || Answer::expect(pid)).await;
        let answer = Arc::new(answer.ok()??);
        self.awaited.lock().push((pid, Arc::downgrade(&answer)));
        Some(answer)
    }

    /// Call it while that thread waits for a request.
    pub async fn look_at(&self, thread: u32) {
        let own = {
            let mut all = self.awaited.lock();
            all.retain(|(_, it)| it.strong_count() > 0);
            Vec::from_iter(all.iter().filter(|it| it.0 == thread).filter_map(|it| it.1.upgrade()))
        };
        for answer in own {
            kernel_waits::PROCESSES.run(move || answer.settle()).await.ok();
        }
    }
}

impl Answer {
    pub const MAX_WAIT: Duration = Duration::from_secs(10);

    /// Call it before the `close` returns. `None` if the mount may not inspect the process, or that
    /// has no client.
    pub fn expect(pid: u32) -> Option<Self> {
        let used = |it| bytes_written(&it).map(|sent| (it, sent));
        let connections =
            borrow_sockets(pid).map(|all| Vec::from_iter(all.into_iter().filter_map(used)));
        let share = folder_of(pid).ok()?;
        (!connections.as_ref().is_some_and(Vec::is_empty)).then_some(Self {
            pid,
            share,
            connections,
            seen: Mutex::default(),
        })
    }

    pub async fn outcome(&self) -> Outcome {
        let outcome = async {
            loop {
                match self.settle() {
                    Some(outcome) => return outcome,
                    None => sleep(INTERVAL).await,
                }
            }
        };
        timeout(Self::MAX_WAIT, outcome).await.unwrap_or(Outcome::Unknown)
    }

    /// The first look that shows an outcome decides.
    fn settle(&self) -> Option<Outcome> {
        let Seen { has_left_first, outcome } = &mut *self.seen.lock();
        *outcome = outcome.or_else(|| self.look(has_left_first));
        *outcome
    }

    /// Whether Samba gets to the end of the request, of whatever kind. It sends nothing before that.
    pub async fn is_reached(&self) -> bool {
        let has_sent = || match &self.connections {
            Some(all) => all.iter().any(|(socket, before)| bytes_written(socket) > Some(*before)),
            None => self.is_idle(),
        };
        let sent = async {
            while !has_sent() && folder_of(self.pid).is_ok() {
                sleep(INTERVAL).await;
            }
        };
        timeout(Self::MAX_WAIT, sent).await.is_ok() && (self.connections.is_none() || has_sent())
    }

    /// For a request that opens the file `name`, whose close never reaches the mount. Whether Samba
    /// gives that up and leaves, with no answer to a `close`. It stops looking unless `matters`.
    pub async fn is_abandoned(&self, name: &Name, matters: impl Fn() -> bool) -> bool {
        let Some(connections) = &self.connections else { return false };
        let sent = || {
            let since = |(socket, before): &(OwnedFd, u64)| {
                bytes_written(socket).unwrap_or_default().saturating_sub(*before)
            };
            connections.iter().map(since).sum::<u64>()
        };
        let (pid, mut while_open, mut interval) = (self.pid, OPEN_BYTES, INTERVAL);
        while matters() {
            let (before, name) = (sent(), name.clone());
            let is_open = kernel_waits::PROCESSES.run(move || has_by_name(pid, name.as_bytes()));
            if !is_open.await.unwrap_or_default() {
                break;
            }
            while_open = while_open.max(before);
            sleep(interval).await;
            interval = MAX_INTERVAL_WHILE_OPEN.min(2 * interval);
        }
        let is_answered = || sent() >= while_open + SIZES[0].close;
        let end = async {
            while matters() && !is_answered() && !self.has_left() {
                sleep(INTERVAL).await;
            }
        };
        timeout(Self::MAX_WAIT, end).await.is_ok() && matters() && !is_answered()
    }

    fn is_idle(&self) -> bool {
        read_text(&format!("/proc/{}/wchan", self.pid)).unwrap_or_default().contains("poll")
    }

    fn look(&self, left_first: &mut bool) -> Option<Outcome> {
        let Some(connections) = &self.connections else {
            // Without sight of its connections, it must be caught waiting for its next request.
            let is_idle = self.is_idle();
            return self
                .has_left()
                .then_some(Outcome::Unknown)
                .or(is_idle.then_some(Outcome::Given));
        };
        // In this order, as it may answer and leave between the looks.
        let has_left = self.has_left();
        let is_done = has_left && self.rests();
        let sent = Vec::from_iter(connections.iter().map(|(socket, before)| {
            bytes_written(socket).unwrap_or_default().saturating_sub(*before)
        }));
        let others = sent.iter().map(|bytes| SIZES.iter().find_map(|it| it.count_others(*bytes)));
        let is_last_answer = |bytes: &u64| {
            SIZES.iter().any(|it| {
                bytes.checked_sub(it.close).and_then(|rest| it.count_others(rest)).is_some()
            })
        };
        match others.sum() {
            Some(..=MAX_SURE_OTHERS) => {
                *left_first |= has_left;
                is_done.then_some(Outcome::Withheld)
            }
            _ if *left_first => Some(Outcome::Unknown),
            _ if !self.has_left() => Some(Outcome::Given),
            None if sent.iter().any(is_last_answer) => Some(Outcome::Given),
            _ => Some(Outcome::Unknown),
        }
    }

    /// As has one that has exited, or is in another share.
    fn has_left(&self) -> bool {
        let is_elsewhere = |it: PathBuf| {
            it.parent().is_none() || !(it.starts_with(&self.share) || self.share.starts_with(it))
        };
        folder_of(self.pid).map_or_else(|it| it.kind() == ErrorKind::NotFound, is_elsewhere)
    }

    fn rests(&self) -> bool {
        status_of(self.pid, "State:").is_none_or(|it| it.starts_with(['S', 'Z']))
    }
}

/// What a process has read from its TCP connections, and written to them.
#[derive(Clone)]
pub(crate) struct Traffic {
    descriptors: Vec<i32>,
    read: u64,
    written: u64,
    /// For this long nothing has come, and nothing new has been sent.
    pub silence: Duration,
}

impl Traffic {
    /// With `earlier` it looks only at the same connections, which is quicker. `None` if in doubt.
    pub fn of(pid: u32, earlier: Option<Self>) -> Option<Self> {
        let all = || Some(Vec::from_iter(sockets_of(pid)?.into_iter().map(|it| it.0)));
        let (numbers, process) = (earlier.map(|it| it.descriptors).or_else(all)?, pidfd_of(pid)?);
        let mut traffic =
            Self { descriptors: Vec::new(), read: 0, written: 0, silence: Duration::MAX };
        for number in numbers {
            let socket = pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok()?;
            let Some((written, info)) = bytes_written(&socket).zip(tcp_info(&socket)) else {
                continue;
            };
            let unread = rustix::io::ioctl_fionread(&socket).ok()?;
            (tcp_info(&socket)?.tcpi_bytes_received == info.tcpi_bytes_received).then_some(())?;
            let silence_ms = match info.tcpi_retransmits {
                0 => info.tcpi_last_data_recv.min(info.tcpi_last_data_sent),
                _ => info.tcpi_last_data_recv,
            };
            traffic.descriptors.push(number);
            traffic.read += info.tcpi_bytes_received.checked_sub(unread)?;
            traffic.written += written;
            traffic.silence = traffic.silence.min(Duration::from_millis(silence_ms.into()));
        }
        Some(traffic).filter(|it| !it.descriptors.is_empty())
    }

    /// Whether it has answered the request that it was at then, and has read no other.
    pub fn only_answers_since(&self, earlier: &Self) -> bool {
        (&self.descriptors, self.read) == (&earlier.descriptors, earlier.read)
            && self.written > earlier.written
    }
}

/// False if in doubt. The kernel's tables would be sure, but take tens of milliseconds to read.
pub(crate) fn is_connected(pid: u32) -> bool {
    const ESTABLISHED: u8 = 1;
    let mut infos = borrow_sockets(pid).into_iter().flatten().filter_map(|it| tcp_info(&it));
    infos.any(|it| it.tcpi_state == ESTABLISHED)
}

fn folder_of(pid: u32) -> std::io::Result<PathBuf> {
    fs::read_link(format!("/proc/{pid}/cwd"))
}

/// `None` before Linux 5.6, under a filter of system calls, or for want of descriptors.
fn borrow_sockets(pid: u32) -> Option<Vec<OwnedFd>> {
    let process = pidfd_of(pid)?;
    let borrow = |(number, _)| pidfd_getfd(&process, number, PidfdGetfdFlags::empty());
    let is_open = |it: &Result<_, _>| !matches!(it, Err(rustix::io::Errno::BADF));
    sockets_of(pid)?.into_iter().map(borrow).filter(is_open).map(Result::ok).collect()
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
