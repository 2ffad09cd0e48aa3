//! Names of files, operations, log positions and moments.

use std::fmt;
use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A file or folder, for life: it survives renames, and can be made offline.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(#[serde(with = "serde_bytes")] pub [u8; 16]);

impl FileId {
    /// The top of the drive. It has no entry, and counts as the project of the files directly in it.
    pub const ROOT: Self = Self([0; 16]);

    /// `incarnation` is random for each process start. Files made together then sort together,
    /// so a batch of them touches few pages of the hub's database.
    pub fn new(incarnation: u64, sequence: u64) -> Self {
        Self((u128::from(incarnation) << 64 | u128::from(sequence)).to_be_bytes())
    }

    pub fn as_u128(self) -> u128 {
        u128::from_be_bytes(self.0)
    }
}

/// One operation, and so the version that it made. The incarnation is drawn at each process
/// start, so a disk put back from a backup cannot reuse an id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "(u64, u64)", into = "(u64, u64)")]
pub struct OpId {
    pub incarnation: u64,
    pub sequence: u64,
}

impl OpId {
    /// Stands for the version of something that has none. Sequences start at 1.
    pub const NONE: Self = Self { incarnation: 0, sequence: 0 };
    /// The base of a save that a crash has left in doubt. It is no version, so a person decides.
    pub const UNCONFIRMED: Self = Self { incarnation: 1, sequence: 0 };
}

impl From<(u64, u64)> for OpId {
    fn from((incarnation, sequence): (u64, u64)) -> Self {
        Self { incarnation, sequence }
    }
}

impl From<OpId> for (u64, u64) {
    fn from(id: OpId) -> Self {
        (id.incarnation, id.sequence)
    }
}

/// A point in the hub's log. The hash covers everything up to it, so a hub that was restored from
/// a backup is noticed even after its log has grown past this index.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    pub index: u64,
    pub hash: u64,
}

/// A reservation's fencing number. Numbers rise, and an extension keeps its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReservationId(pub u64);

/// Milliseconds since the Unix epoch.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Time(pub u64);

impl Time {
    pub const ZERO: Self = Self(0);
    pub const NEVER: Self = Self(u64::MAX);

    /// Zero if `earlier` is later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }

    pub fn timestamp(self) -> jiff::Timestamp {
        let milliseconds = i64::try_from(self.0).unwrap_or(i64::MAX);
        jiff::Timestamp::from_millisecond(milliseconds).unwrap_or(jiff::Timestamp::MAX)
    }
}

impl From<jiff::Timestamp> for Time {
    fn from(timestamp: jiff::Timestamp) -> Self {
        Self(timestamp.as_millisecond().try_into().unwrap_or(0))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.0}", self.timestamp())
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.as_u128())
    }
}

impl std::str::FromStr for FileId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(|id| Self(id.to_be_bytes()))
    }
}

impl fmt::Debug for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "file:{:x}.{}", self.as_u128() >> 64, self.as_u128() as u64)
    }
}

impl fmt::Debug for OpId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "op:{:x}.{}", self.incarnation, self.sequence)
    }
}
