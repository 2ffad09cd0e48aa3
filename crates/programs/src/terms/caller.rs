//! Who is calling, and when.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use rushes_ledger::Time;
use serde::{Deserialize, Serialize};

/// Both clocks, read once for each call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Since the Unix epoch. It stamps files and drives warnings, and may be wrong.
    pub wall_ns: i64,
    /// Since any fixed moment, never decreasing. Every delay is measured on it.
    pub steady: Duration,
}

impl Now {
    pub fn wall(self) -> Time {
        Time(u64::try_from(self.wall_ns / 1_000_000).unwrap_or(0))
    }
}

/// A whole process, not a thread. The start time tells apart two users of one pid.
///
/// Or a file server's client, which is the same whichever of the server's processes acts for it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ProcessId {
    pub pid: u32,
    pub started: u64,
}

impl ProcessId {
    /// No start time has it.
    const CLIENT_BIT: u64 = 1 << 63;

    /// `key` stands for one person at one machine, and `pid` is serving them.
    pub fn of_client(key: u64, pid: u32) -> Self {
        Self { pid, started: key | Self::CLIENT_BIT }
    }

    pub fn is_client(self) -> bool {
        self.started & Self::CLIENT_BIT != 0
    }

    /// What stands for it at the hub, if it is a client.
    pub(crate) fn client(self) -> Option<u64> {
        self.is_client().then_some(self.started)
    }

    /// The same for all that are equal.
    pub(crate) fn canonical(self) -> Self {
        if self.is_client() { Self { pid: 0, ..self } } else { self }
    }

    fn identity(self) -> (u32, u64) {
        (self.canonical().pid, self.started)
    }
}

impl PartialEq for ProcessId {
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

impl Eq for ProcessId {}

impl PartialOrd for ProcessId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for ProcessId {
    fn cmp(&self, other: &Self) -> Ordering {
        self.identity().cmp(&other.identity())
    }
}

impl Hash for ProcessId {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.identity().hash(state);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub uid: u32,
    pub process: ProcessId,
    /// Its parent first.
    pub ancestors: Vec<ProcessId>,
    /// The executable's file name, such as `bash`.
    pub program: String,
    pub intent: Intent,
}

/// Why a process reads files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    /// For its user. No other read is proof of a load.
    #[default]
    Work,
    /// It may be that, so its user's base moves.
    Unknown,
    /// For a thumbnail or an index.
    Preview,
    /// To find what differs from other files.
    Compare,
    /// As that, but it opens a file again in order to copy it.
    CompareFirst,
}

impl Intent {
    pub(crate) fn is_for_user(self) -> bool {
        matches!(self, Self::Work | Self::Unknown)
    }
}
