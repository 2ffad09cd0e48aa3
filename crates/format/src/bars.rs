//! The names that blocks have in the bucket, and the lists of those that may yet be deleted.
//!
//! A DELETE can land late, after the same block has been stored again. So a name on the latest
//! list never counts towards a receipt, and a block that is wanted again gets a spare name.

use std::fmt;

use bytes::Bytes;

use crate::BlockId;

pub const BLOCKS_PATH: &str = "v1/blocks";
pub const SPARES_PATH: &str = "v1/spare";
/// A folder for each list, named by the collector's round.
pub const LISTS_PATH: &str = "v1/barred";
/// An empty object for each list, from 0, that a later one has replaced.
pub const ENDED_PATH: &str = "v1/ended";
/// An object for each batch of DELETEs that is not known to be over.
pub const DOOMED_PATH: &str = "v1/doomed";

const LIST_VERSION: u8 = 1;
/// A part fits where a block does.
const MARKS_PER_PART: usize = 500_000;
/// Bounds a store's memory. A longer list counts as damaged.
const MAX_PARTS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ObjectName {
    pub id: BlockId,
    /// The list under which it was stored again, or 0 for its plain name.
    pub spare: u64,
}

impl From<BlockId> for ObjectName {
    fn from(id: BlockId) -> Self {
        Self { id, spare: 0 }
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { id, spare: 0 } => write!(f, "{BLOCKS_PATH}/{:02x}/{id}", id.0[0]),
            Self { id, spare } => write!(f, "{SPARES_PATH}/{id}/{spare}"),
        }
    }
}

impl ObjectName {
    /// `None` unless it is exactly a path that a store writes.
    pub fn parse(path: &str) -> Option<Self> {
        let (above, last) = path.rsplit_once('/')?;
        let (text, spare) = match above.strip_prefix(SPARES_PATH) {
            Some(folder) => (folder.get(1..)?, last.parse().ok()?),
            None => (last, 0),
        };
        let name = Self { id: BlockId(*blake3::Hash::from_hex(text).ok()?.as_bytes()), spare };
        (name.to_string() == path).then_some(name)
    }

    /// What a list keeps of it. Two names that share one cost a needless spare.
    pub fn mark(self) -> u64 {
        u64::from_be_bytes(*self.id.0.first_chunk().expect("an id is longer")) ^ self.spare
    }
}

/// The number of a list, from a path in or under one of the folders that are named by it.
pub fn list_number(path: &str) -> Option<u64> {
    path.split('/').nth(2)?.parse().ok()
}

pub fn ended_path(number: u64) -> String {
    format!("{ENDED_PATH}/{number}")
}

/// One list.
pub struct Bars {
    pub number: u64,
    /// Sorted. `None` if it is damaged, and may have had any name from before it.
    marks: Option<Vec<u64>>,
}

impl Bars {
    /// Before the first round.
    pub const NONE: Self = Self { number: 0, marks: Some(Vec::new()) };

    pub fn bars(&self, name: ObjectName) -> bool {
        let is_listed = |marks: &Vec<u64>| marks.binary_search(&name.mark()).is_ok();
        name.spare < self.number && self.marks.as_ref().is_none_or(is_listed)
    }

    pub fn is_damaged(&self) -> bool {
        self.marks.is_none()
    }

    /// The path and the bytes of each part. The last is the only one that is not full.
    pub fn parts(number: u64, marks: &[u64]) -> impl Iterator<Item = (String, Bytes)> {
        let (full, rest) = marks.as_chunks::<MARKS_PER_PART>();
        (0..=full.len()).map(move |part| {
            let marks = full.get(part).map_or(rest, |it| it);
            let path = part_path(number, part);
            (path.clone(), checked(&path, marks))
        })
    }

    /// The list after the last of those that have `ended`. `read` gives the object at a path.
    pub async fn load<E, F: Future<Output = Result<Option<Bytes>, E>>>(
        ended: &[String],
        read: impl Fn(String) -> F,
    ) -> Result<Self, E> {
        let Some(last) = ended.iter().filter_map(|path| list_number(path)).max() else {
            return Ok(Self::NONE);
        };
        let (number, mut marks) = (last.saturating_add(1), Vec::new());
        for part in 0..MAX_PARTS {
            let path = part_path(number, part);
            let bytes = read(path.clone()).await?.unwrap_or_default();
            let Some(part) = unchecked(&path, &bytes) else { break };
            marks.extend(&part);
            if part.len() < MARKS_PER_PART {
                marks.sort();
                marks.shrink_to_fit();
                return Ok(Self { number, marks: Some(marks) });
            }
        }
        Ok(Self { number, marks: None })
    }
}

fn part_path(number: u64, part: usize) -> String {
    format!("{LISTS_PATH}/{number}/{part}")
}

/// `marks`, behind a version and a hash that ties them to their path.
pub fn checked(path: &str, marks: &[u64]) -> Bytes {
    let body = Vec::from_iter(marks.iter().flat_map(|mark| mark.to_be_bytes()));
    [&[LIST_VERSION], &hash(path, &body).as_bytes()[..], &body].concat().into()
}

/// The marks that [`checked`] was given, unless there is damage.
pub fn unchecked(path: &str, bytes: &[u8]) -> Option<Vec<u64>> {
    let (expected, body) = bytes.strip_prefix(&[LIST_VERSION])?.split_first_chunk::<32>()?;
    let marks = body.as_chunks().0.iter().copied().map(u64::from_be_bytes);
    (hash(path, body) == *expected).then(|| marks.collect())
}

fn hash(path: &str, body: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(blake3::hash(path.as_bytes()).as_bytes(), body)
}
