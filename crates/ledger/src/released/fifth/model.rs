//! Frozen: the words of resending, which log entries and rows of the fifth edition hold.

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use crate::{
    Change, Content, Entry, FileId, OpId, Place, Refusal, Reservation, ReservationId, Time, Verdict,
};

/// An operation of any machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "(MachineId, OpId)", into = "(MachineId, OpId)")]
pub struct Deed {
    pub machine: MachineId,
    pub op: OpId,
}

impl From<(MachineId, OpId)> for Deed {
    fn from((machine, op): (MachineId, OpId)) -> Self {
        Self { machine, op }
    }
}

impl From<Deed> for (MachineId, OpId) {
    fn from(deed: Deed) -> Self {
        (deed.machine, deed.op)
    }
}

/// The last operation to change something. Each change of one file has a later time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub time: Time,
    pub by: Deed,
    /// Set if this change, or the content that it left, was sent again and counts at a new time. A
    /// lost history can have had it as early as this, and gone on from it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first: Option<Time>,
}

/// The hub's signature on something that a workstation may have to give back. The hub's service adds
/// and checks it; the ledger has no key, and believes what reaches it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal(#[serde(with = "serde_bytes")] pub [u8; 16]);

/// Tells one operation's change from any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// Of all but its folders' ids, which a workstation rewrites when they merge.
    #[serde(with = "serde_bytes")]
    pub hash: [u8; 16],
    pub folders: Vec<FileId>,
}

/// Where an operation stood in the hub's order. Its author keeps this, to give it back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// The log time at which it counts.
    pub time: Time,
    /// When it first counted, if that may have been another time. Zero if nobody knows.
    pub first: Option<Time>,
    /// The last earlier operation at each name that it depended on.
    pub follows: Vec<Deed>,
    /// Its reservation had ended.
    pub was_late: bool,
    /// It was sent again, and did not meet what it had followed the first time.
    pub is_out_of_order: bool,
    /// Of the change that it was given for.
    pub digest: Option<Digest>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal: Option<Seal>,
}

/// Goes with an operation that a hub has decided before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resent {
    pub trace: Trace,
    pub waits_for: Patience,
    /// A move that this refused is refused again, whatever has become of the reservation.
    pub refused_by: Option<Box<Reservation>>,
    /// What a restore brought back, since versions may now have other numbers.
    #[serde(default)]
    pub restores: Option<Content>,
}

impl Resent {
    /// If not, it is a command whose answer was lost, and no hub need ever have had it.
    pub fn was_answered(&self) -> bool {
        self.trace.time != Time::NEVER
    }
}

/// Whose earlier operations one that is sent again still waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Patience {
    Everyone,
    /// Those of machines that are sending theirs again now.
    ThoseBack,
    Nobody,
}

/// How far a file had got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Age {
    pub changed: Option<Stamp>,
    /// Of its content.
    pub committed: Time,
    pub made_by: OpId,
}

impl Age {
    pub fn time(self) -> Time {
        self.changed.map_or(self.committed, |stamp| stamp.time)
    }

    /// The earliest time that any history can have given it.
    pub fn first_time(self) -> Time {
        self.changed.and_then(|stamp| stamp.first).unwrap_or(Time::NEVER).min(self.time())
    }

    /// One change left both, with the same content, at whatever times.
    pub fn is_same(self, other: Self) -> bool {
        let cause = |it: Self| (it.changed.map(|stamp| stamp.by), it.made_by);
        cause(self) == cause(other)
    }

    /// A new change to old content is behind too.
    pub fn is_behind(self, other: Self) -> bool {
        !self.is_same(other) && (self.time() < other.time() || self.committed < other.committed)
    }

    /// Only the hub can settle it, since it knows whether the change that left `other` is back.
    pub fn may_be_behind(self, other: Self) -> bool {
        self.is_behind(other) || (!self.is_same(other) && self.first_time() < other.time())
    }

    pub fn is_later(self, other: Self) -> bool {
        !self.is_same(other) && self.time() > other.time()
    }
}

impl Entry {
    pub fn age(&self) -> Age {
        Age { changed: self.changed, committed: self.committed, made_by: self.made_by }
    }
}

/// Something that a workstation knew before the hub lost history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recollection {
    File {
        file: FileId,
        age: Age,
        /// The highest number that it had in its history.
        versions: u64,
    },
    /// The file, which had got as far as `age`, then left this name.
    Departure { file: FileId, age: Age, from: Place },
    /// The sender's own is granted again, under its number and until its time.
    Reservation {
        id: ReservationId,
        scope: FileId,
        ancestors: Vec<FileId>,
        granted: Time,
        until: Time,
        holder: MachineId,
        seal: Option<Seal>,
    },
    /// One of the sender's own.
    Operation(OpId),
    /// One of the sender's own that was never answered. It is back only if it took effect.
    Command(OpId),
    /// As `Command`, for a resolve that chose `side`. Whoever saw that delete the file saw no stamp.
    Choice { op: OpId, file: FileId, side: OpId },
    /// As `Command`, and if the hub lacks it, a slow copy does nothing from then on. It is taken back
    /// when it is asked about again, unless history has been lost since the log index `sent_at`.
    Dropped { op: OpId, sent_at: u64 },
}

/// What has become of a [`Recollection`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// The hub has it, or something later.
    Back,
    /// Its author may still bring it.
    Missing,
    /// As `Missing`, but its author is unknown, and every workstation that the hub knows has been back.
    Unclaimed,
    /// Some workstation saw the command take effect, so its author must send it again.
    Wanted,
    /// Nobody will bring it. A reservation has ended.
    Over,
}

impl Change {
    /// Whether, with this verdict, it is something that a restored hub must be sent again.
    /// Reservations return by [`Change::Recall`], and locks are taken again as they are renewed.
    pub fn lasts(&self, verdict: &Verdict) -> bool {
        match (self, verdict) {
            (
                Self::Reserve { .. }
                | Self::Lock { .. }
                | Self::Unlock { .. }
                | Self::RenewLocks { .. }
                | Self::Recall(_),
                _,
            ) => false,
            (_, Verdict::Refused(Refusal::Invalid(_))) => false,
            // Even a refused one decides where its author's later work goes.
            (Self::Move { .. } | Self::MoveFolder { .. }, _) => true,
            _ => !matches!(verdict, Verdict::Refused(_)),
        }
    }
}
