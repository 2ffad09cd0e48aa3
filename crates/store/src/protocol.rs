//! What machines and the store say to each other.

use std::time::Duration;

use bytes::Bytes;
use rushes_format::{BlockId, MAX_BLOCK_BYTES, MachineId, Receipt};
use rushes_wire::{Due, Protocol};
use serde::{Deserialize, Serialize};

/// The most ids in one message.
pub const MAX_IDS: usize = 16_384;
/// As many of the longest as fit a message.
pub const OBJECT_NAMES_PER_PAGE: usize = 4096;
/// The failure of a put that came unoffered. Its sender should offer the block, and so wait its turn.
pub const NO_ROOM: &str = "the store has too many blocks waiting for its bucket";
/// The largest named object.
pub const MAX_OBJECT_BYTES: usize = MAX_BLOCK_BYTES;
/// The largest segment of the hub's log.
pub const MAX_SEGMENT_BYTES: usize = 32 << 20;

pub struct Store;

impl Protocol for Store {
    const NAME: &'static str = "rushes-store/6";
    const MAX_PAYLOAD_BYTES: usize = MAX_SEGMENT_BYTES;
    const MAX_HEAD_BYTES: usize = 1 << 20;
    type Request = Request;
    type Response = Response;
}

/// Chosen by the caller, so that later messages can name a transfer in progress.
pub type TransferId = u64;

/// Drawn by the caller. Walks that name the same one share their work: what one has found, the others
/// do not look for. So draw it no earlier than the moment that their answers must be true of.
pub type SurveyId = u64;

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Answered by `Piece`s, as the office's uplink has room for them, or at any point by `SentTo`.
    Pull {
        transfer: TransferId,
        id: BlockId,
        due: Due,
        #[serde(default)]
        referral: Referral,
        /// The caller has this many of its bytes already.
        #[serde(default)]
        skipped_bytes: usize,
    },
    Received {
        transfer: TransferId,
        bytes: u64,
    },
    Hasten {
        transfer: TransferId,
        due: Due,
    },
    /// Ends a pull, unless all of its bytes are on their way.
    Abandon {
        transfer: TransferId,
    },
    /// Answered by `Stored` once a sound copy exists, or by `Send` when the uplink has room and no
    /// other machine of the office is sending the block.
    Offer {
        transfer: TransferId,
        id: BlockId,
        bytes: u64,
        due: Due,
        /// How long the sender has been keeping its copy safe.
        held_for: Duration,
    },
    /// The payload is the block. A small one needs no `Offer` first.
    Put {
        transfer: TransferId,
        id: BlockId,
        /// If the block is a whole file, the answer may be its `Receipt`, which spares a `Walk`.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        wants_receipt: bool,
    },
    Missing {
        ids: Vec<BlockId>,
    },
    /// Answered by `Receipt` or `Blocks`.
    Walk {
        root: BlockId,
        rigour: Rigour,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        survey: Option<SurveyId>,
    },
    /// The store reads whatever it has not read lately of a file. Answered by `Blocks`: those that
    /// are damaged or absent.
    Unsound {
        root: BlockId,
        /// A commit is waiting.
        is_urgent: bool,
    },
    /// Answered by `Blocks` when readers are waiting for any, most urgent first.
    Wanted,
    /// Answered by `Blocks`: those of which the store needs a sound copy. The payload is its
    /// [`Condition`].
    Ping,
    /// Named objects hold the hub's backups, and only the hub may use them.
    PutObject {
        name: String,
    },
    GetObject {
        name: String,
    },
    DeleteObjects(Vec<String>),
    /// Answered with a page of names, which is full unless it is the last.
    ListObjects {
        prefix: String,
        after: Option<String>,
    },
    /// Answered like a `Pull` for warming, but with padding, which opens TCP's windows.
    Prime {
        transfer: TransferId,
        /// The caller would sooner use another store.
        is_spare: bool,
    },
    /// From another store over this bucket. Answered by `News`, for as long as both run.
    Follow {
        bucket: String,
    },
    /// Only the hub may use its log.
    Log(LogRequest),
}

impl Request {
    /// Whether it only tells how a transfer fares, and has no answer.
    pub fn is_report(&self) -> bool {
        matches!(self, Self::Received { .. } | Self::Hasten { .. } | Self::Abandon { .. })
    }
}

/// A segment travels as the payload, of `Append` or of `Response::Object`.
#[derive(Serialize, Deserialize)]
pub enum LogRequest {
    Append(u64),
    Read(u64),
    Fetch(u64),
    Survey,
    Fullness,
    Trim { kept: u64 },
}

/// What the bucket still has room for. Every commit takes some, so the last is kept for those that free it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fullness {
    #[default]
    Roomy,
    NoBlocks,
    OnlyDeletions,
    OnlyRounds,
}

/// What the hub's log has under one number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Logged {
    /// The bytes that were being appended.
    Written,
    /// Nothing yet. Only a read is told so.
    Absent,
    /// The segment before is missing. An append has been carried out all the same, so the next follows on.
    Gap,
    /// Its chapter has been trimmed, so the caller is far behind.
    Gone,
    /// For an append, other bytes than its own.
    #[serde(skip)]
    Found(Bytes),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogSurvey {
    /// The highest number in the bucket, or 0.
    pub last: u64,
    /// The log has reached this number at least, as a store has noted beside it.
    #[serde(default)]
    pub reached: u64,
    /// Whether only one of two appends at the same moment can work. `None` if the bucket takes no writes.
    pub keeps_conditions: Option<bool>,
}

/// Which blocks of a file the store looks at before it gives a receipt.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rigour {
    /// It finds those that are not also under this root.
    BroughtTo(BlockId),
    /// It finds every one in the bucket.
    Present,
    /// The same, and it asks every office for those that it lacks.
    Sought,
    /// It reads and hashes every one.
    Sound,
}

/// Whether a pull may be answered with the name of a neighbour that has just been sent the block.
#[derive(Clone, Default, Serialize, Deserialize)]
pub enum Referral {
    Welcome {
        /// Machines that have just failed the caller, or been too slow for it.
        doubted: Vec<MachineId>,
    },
    /// The same, from a machine that is waiting for a slow neighbour. It gets `NotFound` unless the
    /// office is pulling the block already.
    Relieving,
    #[default]
    Refused,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Piece {
        block_bytes: u64,
    },
    SentTo(MachineId),
    Send,
    Stored,
    Blocks(Vec<BlockId>),
    Receipt(Receipt),
    Object,
    Objects(Vec<String>),
    NotFound,
    Failed(String),
    News(News),
    /// The bucket failed. Another store may do better, or this one later.
    Ailing(crate::Hindrance),
    Logged(Logged),
    LogSurvey(LogSurvey),
    Fullness(Option<Fullness>),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Condition {
    /// Its bucket does not answer.
    pub is_away: bool,
    /// Its bucket answers, but reads or writes fail or stall. Any other store is to be preferred.
    pub is_impaired: bool,
    /// How much earlier a block must be asked for, because of the bucket.
    pub lead_time: Duration,
    /// What the link into the asker's office carries. Unknown until it has been full.
    pub uplink_bytes_per_s: Option<u64>,
    /// Over how many connections the asker should pull.
    pub lane_count: usize,
    /// For a person: what is wrong with its bucket, or has lately been.
    pub complaint: Option<String>,
    pub delivery: Delivery,
}

/// How a store has been doing for the asker's office.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Delivery {
    /// The bytes a second that it delivered when pulls were last late, and how long ago. This expires.
    pub limit: Option<(u64, Duration)>,
    pub best_bytes_per_s: u64,
    /// One of the asker's own pulls is late.
    pub is_late: bool,
    /// Since the office last pulled from it.
    pub unused_for: Option<Duration>,
}

impl Delivery {
    /// A move wastes what is in flight, and rates vary, so a store must be this many times faster.
    pub const MIN_GAIN: f64 = 2.5;
    /// What a store that has not been tried may be hoped to deliver, at least.
    const HOPED_BYTES_PER_S: u64 = 100_000_000;

    pub fn is_far_below(bytes_per_s: u64, best_bytes_per_s: u64) -> bool {
        bytes_per_s as f64 * Self::MIN_GAIN < best_bytes_per_s.max(Self::HOPED_BYTES_PER_S) as f64
    }
}

#[derive(Serialize, Deserialize)]
pub struct News {
    /// Now on stable storage.
    pub stored: Vec<BlockId>,
    /// Some that were stored have not been told.
    pub has_gap: bool,
    pub needs: Needs,
    /// The bucket has an object of this name, and a copy of the bucket may not.
    pub stamp: Option<[u8; 16]>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Needs {
    /// What readers are waiting for, most urgent first.
    pub wanted: Vec<(BlockId, Due)>,
    pub damaged: Vec<BlockId>,
    /// Rises while holders are working through what is wanted.
    pub urgent_offers: u64,
}
