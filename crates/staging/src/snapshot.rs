//! One immutable content, its stored record, and its claim on spools.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use rushes_format::cut::DATA_BLOCK_BYTES;
use rushes_format::{FileRef, codec};

use crate::area::Folder;
use crate::extents::{Extent, Extents, ExtentsRecord, Piece, Source};
use crate::memo::Memo;
use crate::spool::Spool;
use crate::stored::{BlockSource, StoredFiles};

/// Cheap to clone, and readable for as long as it is held. The default is an empty file.
#[derive(Clone, Default)]
pub struct Snapshot {
    pub(crate) extents: Arc<Extents>,
    pub(crate) revision: u64,
    pub(crate) memo: Option<Arc<Memo>>,
    pub(crate) is_remains: bool,
    pub(crate) staged_since: Option<Instant>,
    pub(crate) run: Option<u64>,
    /// For a checkpoint, the last cut that every later version will make too.
    pub(crate) settled: Option<u64>,
}

/// Keeps a recorded snapshot's spools on disk. Dropping it keeps them too, for the next start;
/// only [`release`](Self::release) lets them go.
#[derive(Default)]
pub struct Retained {
    pub(crate) spools: Vec<Arc<Spool>>,
    revision: u64,
    memo: Option<Arc<Memo>>,
    staged_since: Option<Instant>,
    run: Option<u64>,
}

impl Snapshot {
    pub fn stored(file: FileRef) -> Self {
        Self::detached(Extents::whole(file.size, Source::Stored { file, offset: 0 }))
    }

    pub(crate) fn detached(extents: Extents) -> Self {
        Self { extents: extents.into(), ..Self::default() }
    }

    pub fn len(&self) -> u64 {
        self.extents.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Its draft's revision when it was taken.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Set if its draft was growing. Of two snapshots of a draft in one run, one begins with the other.
    pub fn run(&self) -> Option<u64> {
        self.run
    }

    /// When its draft was begun, or the first that this is built on, if that was in this run.
    pub fn staged_since(&self) -> Option<Instant> {
        self.staged_since
    }

    /// What is left of a save that is known to be damaged, and is shown as such. It reads as the
    /// disk has it, so that its author can rescue something, and still cannot be sealed.
    pub fn into_remains(self) -> Self {
        Self { is_remains: true, ..self }
    }

    /// Up to `len` bytes from `offset`; fewer only at the end of the file. `InvalidData` means that
    /// the disk has altered or lost some.
    pub fn read(&self, offset: u64, len: u64) -> io::Result<Vec<Piece>> {
        let slice = self.extents.slice(offset, len);
        slice.read(if self.is_remains { Spool::read_unchecked } else { Spool::read })
    }

    /// As [`Self::read`], with the bytes that stored files hold.
    pub async fn fetch(
        &self,
        range: Range<u64>,
        stored: &StoredFiles<'_, impl BlockSource>,
    ) -> io::Result<Vec<u8>> {
        let mut all = Vec::new();
        for piece in self.read(range.start, range.end - range.start)? {
            let start = all.len();
            match piece {
                Piece::Bytes(bytes) => all.extend_from_slice(&bytes),
                Piece::Zeros(len) => all.resize(start + len as usize, 0),
                Piece::Stored { file, offset, len } => {
                    all.resize(start + len as usize, 0);
                    stored.read(file, offset, &mut all[start..]).await?;
                }
            }
        }
        Ok(all)
    }

    /// Whether the two are known to be equal without fetching anything. It reads as far as they agree.
    pub fn has_bytes_of(&self, other: &Self) -> io::Result<bool> {
        let extents = self.extents.iter().chain(other.extents.iter());
        let edges = BTreeSet::from_iter(extents.flat_map(|it| [it.start, it.end()]));
        let mut is_equal = self.len() == other.len();
        for (&start, &end) in edges.iter().zip(edges.iter().skip(1)) {
            let mut at = start;
            while is_equal && at < end {
                let len = (end - at).min(DATA_BLOCK_BYTES);
                let (own, others) = (self.read(at, len)?, other.read(at, len)?);
                is_equal = own == others;
                at = if matches!(own[..], [Piece::Bytes(_)]) { at + len } else { end };
            }
        }
        Ok(is_equal)
    }

    /// This content, cut or grown to `len`, with runs of `source` laid over it by reference. Each is
    /// `run_bytes` long, and goes from an offset there to one here.
    pub fn patched(
        &self,
        len: u64,
        source: &Self,
        runs: impl IntoIterator<Item = (u64, u64)>,
        run_bytes: u64,
    ) -> Self {
        let mut extents = self.extents.as_ref().clone();
        for (from, to) in runs {
            extents.clear(to..to + run_bytes);
            for extent in source.extents.slice(from, run_bytes).iter() {
                extents.put(Extent { start: to + extent.start, ..extent.clone() });
            }
        }
        extents.set_len(len.min(crate::MAX_FILE_BYTES));
        Self { staged_since: self.staged_since, ..Self::detached(extents) }
    }

    /// Copies the content into an empty file. Stored bytes that `source` cannot supply are left
    /// as zeros, and their number is returned. Damage is an error, once all that is left is copied.
    pub async fn write_to(&self, copy: &File, source: &impl BlockSource) -> io::Result<u64> {
        let (stored, mut missing_bytes) = (StoredFiles::new(source), 0);
        let mut soundness = Ok(());
        copy.set_len(self.len())?;
        for block in (0..self.len()).step_by(DATA_BLOCK_BYTES as usize) {
            for extent in self.extents.within(block..block + DATA_BLOCK_BYTES) {
                let piece = match extent.read(Spool::read) {
                    Err(error) => {
                        soundness = soundness.and(Err(error));
                        extent.read(Spool::read_unchecked)
                    }
                    sound => sound,
                };
                match piece {
                    Err(error) => soundness = soundness.and(Err(error)),
                    Ok(Piece::Bytes(bytes)) => copy.write_all_at(&bytes, extent.start)?,
                    Ok(Piece::Zeros(_)) => {}
                    Ok(Piece::Stored { file, offset, len }) => {
                        let mut bytes = vec![0; len as usize];
                        match stored.read(file, offset, &mut bytes).await {
                            Ok(()) => copy.write_all_at(&bytes, extent.start)?,
                            Err(_) => missing_bytes += len,
                        }
                    }
                }
            }
        }
        soundness.map(|()| missing_bytes)
    }

    /// The stored files from which it takes any bytes.
    pub fn stored_files(&self) -> HashSet<FileRef> {
        self.stored_ranges().into_keys().collect()
    }

    /// The bytes that it takes from each stored file.
    pub fn stored_ranges(&self) -> HashMap<FileRef, Vec<Range<u64>>> {
        self.extents.stored_ranges()
    }

    /// The stored file that this is an exact copy of, if any.
    pub fn as_stored(&self) -> Option<FileRef> {
        let first = self.extents.iter().next()?;
        match first.source {
            Source::Stored { file, .. } if first.len == file.size && file.size == self.len() => {
                Some(file)
            }
            _ => None,
        }
    }

    /// The record from which [`Staging::decode`](crate::Staging::decode) rebuilds it.
    pub fn encode(&self) -> Vec<u8> {
        let mut record = self.extents.to_record();
        (record.is_remains, record.settled) = (self.is_remains, self.settled);
        codec::encode(&record)
    }

    /// Gives checksums to the bytes that have none, as those of a draft that a crash left open.
    /// It reads them all. Returns whether the record should be written again.
    pub fn complete_checksums(&self) -> io::Result<bool> {
        let mut spooled = self.extents.iter().filter_map(Extent::spooled);
        spooled.try_fold(false, |any, (spool, range)| Ok(spool.complete_checksums(range)? | any))
    }

    pub(crate) fn decode(folder: &Folder, record: &[u8]) -> io::Result<Self> {
        let record: ExtentsRecord = codec::decode(record)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let (extents, complete) = record.resolve(folder);
        if !complete {
            let folder = folder.path.display();
            let problem = format!("its bytes are missing from {folder}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
        }
        for (spool, range) in extents.iter().filter_map(Extent::spooled) {
            spool.assume_durable_below(range.end);
        }
        let settled = record.settled.filter(|it| *it <= extents.len());
        Ok(Self { is_remains: record.is_remains, settled, ..Self::detached(extents) })
    }

    pub fn retain(&self) -> Retained {
        let spools: Vec<_> = self.extents.spools().cloned().collect();
        for spool in &spools {
            spool.retained.fetch_add(1, SeqCst);
        }
        Retained {
            spools,
            revision: self.revision,
            memo: self.memo.clone(),
            staged_since: self.staged_since,
            run: self.run,
        }
    }
}

impl Retained {
    /// Whether the record needs files beside it.
    pub fn has_spools(&self) -> bool {
        !self.spools.is_empty()
    }

    /// Reunites the snapshot, decoded from its record, with the blocks that its draft has sealed.
    pub fn attach(&self, decoded: Snapshot) -> Snapshot {
        let (revision, staged_since) = (self.revision, self.staged_since);
        Snapshot { revision, memo: self.memo.clone(), staged_since, run: self.run, ..decoded }
    }

    /// Call this once the record's deletion is durable.
    pub fn release(self) {
        for spool in &self.spools {
            spool.retained.fetch_sub(1, SeqCst);
        }
    }
}
