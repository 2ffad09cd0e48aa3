//! Where each byte of a file comes from. Gaps between extents are holes.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rushes_format::FileRef;
use serde::{Deserialize, Serialize};

use crate::area::Folder;
use crate::checksums::Run;
use crate::spool::{Spool, SpoolName};

/// [`Spool::read`] or [`Spool::read_unchecked`].
pub(crate) type Reading = fn(&Spool, u64, &mut [u8]) -> io::Result<()>;

/// One stretch of a read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Piece {
    Bytes(Bytes),
    Zeros(u64),
    /// Still to be read from a stored file, which may need the network.
    Stored {
        file: FileRef,
        offset: u64,
        len: u64,
    },
}

/// `S` is a live spool in memory, and its name on disk.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Source<S = Arc<Spool>> {
    Stored { file: FileRef, offset: u64 },
    Spooled { spool: S, offset: u64 },
    Inline(Bytes),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Extent<S = Arc<Spool>> {
    pub start: u64,
    pub len: u64,
    pub source: Source<S>,
}

#[derive(Clone, Default)]
pub(crate) struct Extents {
    by_start: BTreeMap<u64, Extent>,
    len: u64,
}

/// The stored form of [`Extents`].
#[derive(Serialize, Deserialize)]
pub(crate) struct ExtentsRecord {
    len: u64,
    extents: Vec<Extent<SpoolName>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    checksums: Vec<(SpoolName, Vec<Run>)>,
    /// See [`crate::Snapshot::into_remains`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_remains: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settled: Option<u64>,
}

impl Extent {
    pub fn inline(start: u64, bytes: Bytes) -> Self {
        Self { start, len: bytes.len() as u64, source: Source::Inline(bytes) }
    }

    pub fn end(&self) -> u64 {
        self.start + self.len
    }

    /// The part inside `range`, which must overlap this extent.
    fn clip(&self, range: &Range<u64>) -> Self {
        let start = self.start.max(range.start);
        let (skip, len) = (start - self.start, self.end().min(range.end) - start);
        let mut source = self.source.clone();
        match &mut source {
            Source::Stored { offset, .. } | Source::Spooled { offset, .. } => *offset += skip,
            Source::Inline(bytes) => *bytes = bytes.slice(skip as usize..(skip + len) as usize),
        }
        Self { start, len, source }
    }

    fn runs_into(&self, next: &Self) -> bool {
        self.end() == next.start && self.has_source_of(next)
    }

    /// Whether `later` has the bytes that this would have there, if it reached so far.
    pub fn has_source_of(&self, later: &Self) -> bool {
        let is_in_step = |own: u64, others: u64| own + (later.start - self.start) == others;
        match (&self.source, &later.source) {
            (Source::Stored { file: a, offset }, Source::Stored { file: b, offset: next }) => {
                a == b && is_in_step(*offset, *next)
            }
            (Source::Spooled { spool: a, offset }, Source::Spooled { spool: b, offset: next }) => {
                Arc::ptr_eq(a, b) && is_in_step(*offset, *next)
            }
            _ => false,
        }
    }

    /// The spool that holds its bytes, if one does, and where they are in it.
    pub fn spooled(&self) -> Option<(&Arc<Spool>, Range<u64>)> {
        match &self.source {
            Source::Spooled { spool, offset } => Some((spool, *offset..offset + self.len)),
            _ => None,
        }
    }

    pub fn read(&self, read: Reading) -> io::Result<Piece> {
        Ok(match &self.source {
            &Source::Stored { file, offset } => Piece::Stored { file, offset, len: self.len },
            Source::Inline(bytes) => Piece::Bytes(bytes.clone()),
            Source::Spooled { spool, offset } => {
                let mut bytes = vec![0; self.len as usize];
                read(spool, *offset, &mut bytes)?;
                Piece::Bytes(bytes.into())
            }
        })
    }

    pub fn to_record(&self) -> Extent<SpoolName> {
        let source = match &self.source {
            &Source::Stored { file, offset } => Source::Stored { file, offset },
            Source::Inline(bytes) => Source::Inline(bytes.clone()),
            Source::Spooled { spool, offset } => {
                Source::Spooled { spool: spool.name, offset: *offset }
            }
        };
        Extent { start: self.start, len: self.len, source }
    }
}

impl Extent<SpoolName> {
    /// Finds the spool. `None` if its bytes are not all there, or the record contradicts itself.
    pub fn resolve(&self, folder: &Folder) -> Option<Extent> {
        let (source, offset, available) = match &self.source {
            &Source::Stored { file, offset } => {
                (Source::Stored { file, offset }, offset, file.size)
            }
            Source::Inline(bytes) => (
                Source::Inline(bytes.slice(..bytes.len().min(self.len as usize))),
                0,
                bytes.len() as u64,
            ),
            &Source::Spooled { spool, offset } => {
                let spool = folder.spool(spool)?;
                let available = spool.len();
                (Source::Spooled { spool, offset }, offset, available)
            }
        };
        let whole = self.len > 0 && offset.checked_add(self.len)? <= available;
        let fits = self.start.checked_add(self.len)? <= crate::MAX_FILE_BYTES;
        (whole && fits).then_some(Extent { start: self.start, len: self.len, source })
    }
}

impl ExtentsRecord {
    /// The map, and whether every extent's bytes were found. Those not found become holes.
    pub fn resolve(&self, folder: &Folder) -> (Extents, bool) {
        let mut extents = Extents::default();
        let mut complete = self.len <= crate::MAX_FILE_BYTES;
        for record in &self.extents {
            match record.resolve(folder) {
                Some(extent) => extents.put(extent),
                None => complete = false,
            }
        }
        for (name, runs) in &self.checksums {
            folder.spool(*name).inspect(|spool| spool.restore_checksums(runs));
        }
        extents.set_len(self.len.min(crate::MAX_FILE_BYTES));
        (extents, complete)
    }
}

impl Extents {
    pub fn whole(len: u64, source: Source) -> Self {
        let mut extents = Self::default();
        if len > 0 {
            extents.put(Extent { start: 0, len, source });
        }
        extents
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn count(&self) -> usize {
        self.by_start.len()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Extent> {
        self.by_start.values()
    }

    /// The extents inside `range`, clipped to it.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = Extent> {
        let straddling = self.by_start.range(..range.start).next_back();
        let first = straddling.filter(|(_, e)| e.end() > range.start && !range.is_empty());
        let keys = first.map_or(range.start, |(&start, _)| start)..range.end.max(range.start);
        self.by_start.range(keys).map(move |(_, extent)| extent.clip(&range))
    }

    /// Bytes `offset..offset + len`, as far as the file goes, as a file of their own.
    pub fn slice(&self, offset: u64, len: u64) -> Self {
        let len = len.min(self.len.saturating_sub(offset));
        let shifted = self.within(offset..offset + len).map(|mut extent| {
            extent.start -= offset;
            (extent.start, extent)
        });
        Self { by_start: shifted.collect(), len }
    }

    /// The same file, with holes outside `range`.
    pub fn only(&self, range: Range<u64>) -> Self {
        let by_start = self.within(range).map(|extent| (extent.start, extent)).collect();
        Self { by_start, len: self.len }
    }

    pub fn put(&mut self, mut extent: Extent) {
        self.clear(extent.start..extent.end());
        self.len = self.len.max(extent.end());
        if self.by_start.get(&extent.end()).is_some_and(|next| extent.runs_into(next)) {
            extent.len += self.by_start.remove(&extent.end()).map_or(0, |next| next.len);
        }
        match self.by_start.range_mut(..extent.start).next_back() {
            Some((_, previous)) if previous.runs_into(&extent) => previous.len += extent.len,
            _ => drop(self.by_start.insert(extent.start, extent)),
        }
    }

    /// Makes `range` a hole.
    pub fn clear(&mut self, range: Range<u64>) {
        while let Some((&start, last)) = self.by_start.range(..range.end).next_back()
            && last.end() > range.start
            && !range.is_empty()
        {
            let last = self.by_start.remove(&start).expect("found just above");
            for outside in [last.start..range.start, range.end..last.end()] {
                if !outside.is_empty() {
                    self.by_start.insert(outside.start, last.clip(&outside));
                }
            }
        }
    }

    /// Makes holes of the spooled bytes that the disk cannot read, as it may say of failed writes.
    pub fn clear_unreadable(&mut self) {
        const STEP_BYTES: u64 = 64 << 10;
        let spooled = self.iter().filter(|extent| extent.spooled().is_some());
        let parts = spooled.flat_map(|extent| {
            let starts = (extent.start..extent.end()).step_by(STEP_BYTES as usize);
            starts.map(|start| extent.clip(&(start..start + STEP_BYTES)))
        });
        let is_lost = |error: io::Error| error.raw_os_error() == Some(libc::EIO);
        for part in Vec::from_iter(
            parts.filter(|part| part.read(Spool::read_unchecked).is_err_and(is_lost)),
        ) {
            self.clear(part.start..part.end());
        }
    }

    pub fn set_len(&mut self, len: u64) {
        self.clear(len..self.len);
        self.len = len;
    }

    /// Every byte, in order.
    pub fn read(&self, read: Reading) -> io::Result<Vec<Piece>> {
        let mut pieces = Vec::with_capacity(self.by_start.len());
        let mut position = 0;
        for extent in self.iter() {
            if extent.start > position {
                pieces.push(Piece::Zeros(extent.start - position));
            }
            pieces.push(extent.read(read)?);
            position = extent.end();
        }
        if self.len > position {
            pieces.push(Piece::Zeros(self.len - position));
        }
        Ok(pieces)
    }

    /// Puts the bytes that are on this machine in their places in `buffer`.
    pub fn read_staged(&self, read: Reading, buffer: &mut [u8]) -> io::Result<()> {
        for extent in self.iter() {
            let part = &mut buffer[extent.start as usize..extent.end() as usize];
            match &extent.source {
                Source::Stored { .. } => {}
                Source::Inline(bytes) => part.copy_from_slice(bytes),
                Source::Spooled { spool, offset } => read(spool, *offset, part)?,
            }
        }
        Ok(())
    }

    /// Every byte, given the stored ones if there are any. See [`Spool::read`].
    pub fn read_checked(&self, stored_bytes: Option<Vec<u8>>) -> io::Result<Vec<u8>> {
        let mut bytes = stored_bytes.unwrap_or_else(|| vec![0; self.len as usize]);
        self.read_staged(Spool::read, &mut bytes).map(|()| bytes)
    }

    /// The bytes that it takes from each stored file.
    pub fn stored_ranges(&self) -> HashMap<FileRef, Vec<Range<u64>>> {
        let mut taken = HashMap::<_, Vec<_>>::new();
        for extent in self.iter() {
            if let Source::Stored { file, offset } = extent.source {
                taken.entry(file).or_default().push(offset..offset + extent.len);
            }
        }
        taken
    }

    /// Each once.
    pub fn spools(&self) -> impl Iterator<Item = &Arc<Spool>> {
        let spools = self.iter().filter_map(Extent::spooled).map(|(spool, _)| (spool.name, spool));
        spools.collect::<BTreeMap<_, _>>().into_values()
    }

    pub fn to_record(&self) -> ExtentsRecord {
        ExtentsRecord {
            len: self.len,
            extents: self.iter().map(Extent::to_record).collect(),
            checksums: self.spools().map(|spool| (spool.name, spool.durable_checksums())).collect(),
            is_remains: false,
            settled: None,
        }
    }
}
