//! SMPTE ST 377: a file is partitions, each a pack, then any metadata, index segments and essence.

mod segments;

use std::iter::from_fn;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};

use crate::Failure::{self, Unexplained};
use crate::track::{Edit, Track};
use crate::{Index, MAX_INDEX_BYTES, Source, big_endian, max_units};

/// SMPTE's prefix for keys.
pub(crate) const KEY: &[u8] = b"\x06\x0e\x2b\x34";

/// What keys have after their first eight bytes.
const PARTITION: &[u8] = b"\x0d\x01\x02\x01\x01";
const PARTITION_LIST: &[u8] = b"\x0d\x01\x02\x01\x01\x11\x01";
const SEGMENT: &[u8] = b"\x0d\x01\x02\x01\x01\x10\x01";
const FILL: &[u8] = b"\x03\x01\x02\x10\x01";
const TIMECODE: &[u8] = b"\x0d\x01\x01\x01\x01\x01\x14";
const TRACK: &[u8] = b"\x0d\x01\x01\x01\x01\x01\x3b";

/// A key and the longest length.
const LEAD_BYTES: u64 = 25;
const PACK_FIELD_BYTES: u64 = 64;
const MAX_PARTITIONS: usize = 20_000;
const LISTED_PARTITION_BYTES: usize = 12;
const PARTITIONS_AT_ONCE: usize = 16;

/// Where the value lies of the key and BER length that `bytes` start with.
pub fn value(bytes: &[u8]) -> Option<Range<u64>> {
    let (start, length) = match *bytes.get(16).filter(|_| bytes.starts_with(KEY))? {
        short @ ..=0x7f => (17, short.into()),
        form @ 0x81..=0x88 => {
            let start = 17 + usize::from(form & 0xf);
            (start as u64, big_endian(bytes, 17..start)?)
        }
        _ => return None,
    };
    Some(start..start.checked_add(length)?)
}

fn is(kind: &[u8], key: &[u8]) -> bool {
    key.get(8..).is_some_and(|it| it.starts_with(kind))
}

fn values_of<'a>(kind: &[u8], mut bytes: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
    let all = from_fn(move || {
        let value = value(bytes)?;
        Some(bytes.split_off(..value.end as usize)?.split_at(value.start as usize))
    });
    all.filter(move |it| is(kind, it.0)).map(|it| it.1)
}

/// A set from the value with this tag onwards. Avid's long indexes overflow their stated length.
fn field(mut set: &[u8], tag: u64) -> Option<&[u8]> {
    while big_endian(set, 0..2)? != tag {
        set = set.get(4 + big_endian(set, 2..4)? as usize..)?;
    }
    set.get(4..)
}

fn number(set: &[u8], tag: u64, width: usize) -> Option<u64> {
    big_endian(field(set, tag)?, 0..width)
}

fn rate(set: &[u8], tag: u64) -> Option<f64> {
    let both = number(set, tag, 8)?;
    Some((both >> 32) as f64 / f64::from(both as u32)).filter(|it| it.is_normal())
}

struct Partition {
    start: u64,
    previous: u64,
    footer: u64,
    metadata: Range<u64>,
    /// Essence follows it, until the next partition.
    index: Range<u64>,
    /// Which stream of essence it holds, or 0, and from where in that.
    stream: u64,
    stream_offset: u64,
}

impl Partition {
    async fn read(source: &impl Source, start: u64) -> Result<Self, Failure> {
        let after = |at: u64, bytes| {
            at.checked_add(bytes).filter(|it| *it <= source.size()).ok_or(Unexplained)
        };
        let pack = source.read(start..after(start, LEAD_BYTES + PACK_FIELD_BYTES)?).await?;
        let fields = value(&pack)
            .filter(|it| is(PARTITION, &pack) && it.end >= PACK_FIELD_BYTES)
            .ok_or(Unexplained)?;
        let field = |range| big_endian(&pack[fields.start as usize..], range).ok_or(Unexplained);
        let mut at = after(start, fields.end)?;
        let next = source.read(at..at + LEAD_BYTES).await?;
        if let Some(fill) = value(&next).filter(|_| is(FILL, &next)) {
            at = after(at, fill.end)?;
        }
        let metadata = at..after(at, field(32..40)?)?;
        Ok(Self {
            start,
            previous: field(16..24)?,
            footer: field(24..32)?,
            index: metadata.end..after(metadata.end, field(40..48)?)?,
            metadata,
            stream_offset: field(52..60)?,
            stream: field(60..64)?,
        })
    }
}

pub(crate) async fn index(source: &impl Source) -> Result<Index, Failure> {
    let (tail, partitions) = partitions(source).await?;
    let indexes = Vec::from_iter(partitions.iter().map(|it| it.index.clone()));
    // A later copy is of the finished file.
    let metadata = partitions.iter().map(|it| &it.metadata).rfind(|it| !it.is_empty());
    let metadata = metadata.cloned().unwrap_or_default();
    let lengths = indexes.iter().chain([&metadata]).map(|it| it.end - it.start);
    if lengths.fold(0, u64::saturating_add) > MAX_INDEX_BYTES {
        return Err(Unexplained);
    }
    let metadata = source.read(metadata).await?;
    let indexes = stream::iter(indexes).map(|it| source.read(it)).buffered(PARTITIONS_AT_ONCE);
    let indexes: Vec<_> = indexes.try_collect().await?;

    let segments = indexes.iter().flat_map(|it| values_of(SEGMENT, it));
    let (units, length_s) =
        segments::units(segments, &partitions, max_units(source)).ok_or(Unexplained)?;
    // Some programs skip the frames before a track's origin, and others show them.
    let origin_s = |track| Some(number(track, 0x4b02, 8)? as i64 as f64 / rate(track, 0x4b01)?);
    let origin_s = values_of(TRACK, &metadata).filter_map(origin_s).fold(0.0, f64::max);
    let edits = [0.0, origin_s].map(|from_s| Edit { span: 0.0..length_s, from_s });
    let track = Track::new(units, length_s, edits.into()).ok_or(Unexplained)?;

    let footer = partitions.last().map(|it| it.start..source.size());
    let structure = partitions.iter().map(|it| it.start..it.index.end + LEAD_BYTES);
    let structure = structure.chain(footer).chain([tail]).collect();
    Ok(Index { structure, tracks: vec![track], start_s: start_s(&metadata) })
}

fn start_s(metadata: &[u8]) -> Option<f64> {
    let timecode = values_of(TIMECODE, metadata).next()?;
    let rounded = number(timecode, 0x1502, 2).filter(|it| *it > 0)? as f64;
    let mut rates = values_of(TRACK, metadata).filter_map(|it| rate(it, 0x4b01));
    let exact = rates.find(|it| it.round() == rounded).unwrap_or(rounded);
    Some(number(timecode, 0x1501, 8)? as f64 / exact)
}

/// In order, after the end of the file that was read to find them.
async fn partitions(source: &impl Source) -> Result<(Range<u64>, Vec<Partition>), Failure> {
    let last = |bytes| source.size().saturating_sub(bytes)..source.size();
    let list_bytes = big_endian(&source.read(last(4)).await?, 0..4);
    let possible = 4..(MAX_PARTITIONS * LISTED_PARTITION_BYTES) as u64;
    let tail = last(list_bytes.filter(|it| possible.contains(it)).unwrap_or(4));
    let list = source.read(tail.clone()).await?;
    let list = values_of(PARTITION_LIST, &list).next().unwrap_or_default();
    let starts = list.chunks_exact(LISTED_PARTITION_BYTES).filter_map(|it| big_endian(it, 4..12));
    let listed = stream::iter(Vec::from_iter(starts)).map(|it| Partition::read(source, it));
    let mut listed: Vec<_> = listed.buffered(PARTITIONS_AT_ONCE).try_collect().await?;

    // The list is optional, and only saves following each partition to the one before.
    let mut next = match listed.last() {
        Some(footer) => footer.start,
        None => Partition::read(source, 0).await?.footer,
    };
    let mut all = Vec::new();
    while all.len() < MAX_PARTITIONS {
        let partition = match listed.pop_if(|it| it.start >= next) {
            Some(partition) => partition,
            None => Partition::read(source, next).await?,
        };
        if all.last().is_some_and(|later: &Partition| partition.index.end > later.start) {
            break;
        }
        next = partition.previous;
        if all.push_mut(partition).start == 0 {
            all.reverse();
            return if listed.is_empty() { Ok((tail, all)) } else { Err(Unexplained) };
        }
    }
    Err(Unexplained)
}
