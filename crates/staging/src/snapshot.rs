//! One immutable content, its stored record, and its claim on spools.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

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
}

/// Keeps a recorded snapshot's spools on disk. Dropping it keeps them too, for the next start;
/// only [`release`](Self::release) lets them go.
#[derive(Default)]
pub struct Retained {
    pub(crate) spools: Vec<Arc<Spool>>,
    revision: u64,
    memo: Option<Arc<Memo>>,
}

impl Snapshot {
    pub fn stored(file: FileRef) -> Self {
        Self::detached(Extents::whole(file.size, Source::Stored { file, offset: 0 }))
    }

    pub(crate) fn detached(extents: Extents) -> Self {
        Self { extents: extents.into(), revision: 0, memo: None }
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

    /// Up to `len` bytes from `offset`; fewer only at the end of the file.
    pub fn read(&self, offset: u64, len: u64) -> io::Result<Vec<Piece>> {
        self.extents.slice(offset, len).read()
    }

    /// Copies the content into an empty file. Stored bytes that `source` cannot supply are left
    /// as zeros, and their number is returned.
    pub async fn write_to(&self, copy: &File, source: &impl BlockSource) -> io::Result<u64> {
        let (stored, mut missing_bytes) = (StoredFiles::new(source), 0);
        copy.set_len(self.len())?;
        for block in (0..self.len()).step_by(DATA_BLOCK_BYTES as usize) {
            for extent in self.extents.within(block..block + DATA_BLOCK_BYTES) {
                match extent.read()? {
                    Piece::Bytes(bytes) => copy.write_all_at(&bytes, extent.start)?,
                    Piece::Zeros(_) => {}
                    Piece::Stored { file, offset, len } => {
                        let mut bytes = vec![0; len as usize];
                        match stored.read(file, offset, &mut bytes).await {
                            Ok(()) => copy.write_all_at(&bytes, extent.start)?,
                            Err(_) => missing_bytes += len,
                        }
                    }
                }
            }
        }
        Ok(missing_bytes)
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
        codec::encode(&self.extents.to_record())
    }

    /// Gives checksums to the bytes that have none, as those of a draft that a crash left open.
    /// It reads them all. Returns whether the record should be written again.
    pub fn complete_checksums(&self) -> io::Result<bool> {
        let mut spooled = self.extents.iter().filter_map(Extent::spooled);
        spooled.try_fold(false, |any, (spool, range)| Ok(spool.complete_checksums(range)? | any))
    }

    pub(crate) fn decode(folder: &Folder, record: &[u8]) -> io::Result<Self> {
        let record: ExtentsRecord = codec::decode(record).map_err(io::Error::other)?;
        let (extents, complete) = record.resolve(folder);
        if !complete {
            let folder = folder.path.display();
            let problem = format!("its bytes are missing from {folder}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
        }
        for (spool, range) in extents.iter().filter_map(Extent::spooled) {
            spool.assume_durable_below(range.end);
        }
        Ok(Self::detached(extents))
    }

    pub fn retain(&self) -> Retained {
        let spools: Vec<_> = self.extents.spools().cloned().collect();
        for spool in &spools {
            spool.retained.fetch_add(1, SeqCst);
        }
        Retained { spools, revision: self.revision, memo: self.memo.clone() }
    }
}

impl Retained {
    /// Whether the record needs files beside it.
    pub fn has_spools(&self) -> bool {
        !self.spools.is_empty()
    }

    /// Reunites the snapshot, decoded from its record, with the blocks that its draft has sealed.
    pub fn attach(&self, decoded: Snapshot) -> Snapshot {
        Snapshot { revision: self.revision, memo: self.memo.clone(), ..decoded }
    }

    /// Call this once the record's deletion is durable.
    pub fn release(self) {
        for spool in &self.spools {
            spool.retained.fetch_sub(1, SeqCst);
        }
    }
}
