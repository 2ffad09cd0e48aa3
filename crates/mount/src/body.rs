//! The bytes behind an open file: one version for good, or a live draft.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use fuser::Errno;
use parking_lot::Mutex;
use rushes_drive::DraftId;
use rushes_format::FileRef;
use rushes_ledger::OpId;
use rushes_programs::connections::AsJournal;
use rushes_reader::{FileReader, Place, Readers, WholeFrame};
use rushes_staging::{Draft, Piece, Snapshot};
use rushes_workstation::ColleaguesFile;

use crate::failure::{Result, disk_errno};
use crate::stale_pages::StalePages;

/// A draft may be made of references to many stored files, and each reader holds memory.
const MAX_READERS_PER_HANDLE: usize = 4;

#[derive(Clone)]
pub(crate) enum Body {
    Version(Snapshot),
    Draft(Arc<OpenDraft>),
    /// A save that is queued on another desk.
    Colleagues(Arc<ColleaguesFile>),
}

pub(crate) struct OpenDraft {
    pub id: DraftId,
    pub bytes: Draft,
    /// Held from asking the drive whether to take a snapshot until handing it one, and for
    /// emptying the bytes.
    pub saving: Arc<tokio::sync::Mutex<()>>,
    /// Held for each change to the bytes, until the drive has been told. It is taken after `saving`.
    pub changing: Mutex<()>,
    /// It has had more than one writer.
    pub is_shared: AtomicBool,
    /// Pages could not be written back, so the kernel's cache holds bytes that are not here.
    pub has_stray_pages: AtomicBool,
    pub stale_pages: Mutex<StalePages>,
    /// Shared by programs' writes, so that the kernel is given no page in the middle of one.
    pub filling: Arc<tokio::sync::RwLock<()>>,
    /// The version that the bytes were equal to, and their revision at the time.
    pub equal_to: Mutex<Option<(OpId, u64)>>,
    pub as_journal: Mutex<AsJournal>,
    /// Where the kernel may take it to end, since its length changed without the kernel's knowing.
    pub former_ends: Mutex<Vec<u64>>,
    /// Its file was renamed through another inode, so Linux tells watchers of its writers by a former name.
    pub has_former_name: AtomicBool,
}

impl OpenDraft {
    /// `equal_to` is the version that has the same bytes, if one does.
    pub fn new(id: DraftId, bytes: Draft, equal_to: Option<OpId>) -> Self {
        Self {
            id,
            equal_to: equal_to.map(|version| (version, bytes.revision())).into(),
            bytes,
            saving: Arc::default(),
            changing: Mutex::default(),
            is_shared: false.into(),
            has_stray_pages: false.into(),
            stale_pages: Mutex::default(),
            filling: Arc::default(),
            as_journal: Mutex::default(),
            former_ends: Mutex::default(),
            has_former_name: false.into(),
        }
    }

    pub fn note_former_end(&self, end: u64) {
        /// The kernel has only one, which is among the latest.
        const MAX_FORMER_ENDS: usize = 64;
        let mut ends = self.former_ends.lock();
        ends.truncate(MAX_FORMER_ENDS - 1);
        ends.insert(0, end);
    }

    /// The version that has the same bytes now, if one does.
    pub fn version(&self) -> Option<OpId> {
        let (version, revision) = (*self.equal_to.lock())?;
        (revision == self.bytes.revision()).then_some(version)
    }
}

impl Body {
    /// If it is a version that is all in blocks.
    pub fn as_stored(&self) -> Option<FileRef> {
        match self {
            Self::Version(snapshot) => snapshot.as_stored(),
            Self::Draft(_) | Self::Colleagues(_) => None,
        }
    }

    pub fn len(&self) -> u64 {
        match self {
            Self::Version(snapshot) => snapshot.len(),
            Self::Draft(draft) => draft.bytes.len(),
            Self::Colleagues(file) => file.size(),
        }
    }

    /// Something that holds the range, and the range's offset in it, to copy by reference.
    pub fn excerpt(&self, offset: u64, len: u64) -> Option<(Snapshot, u64)> {
        match self {
            Self::Version(snapshot) => Some((snapshot.clone(), offset)),
            Self::Draft(draft) => Some((draft.bytes.excerpt(offset, len), 0)),
            Self::Colleagues(_) => None,
        }
    }
}

/// One handle's reading of a body.
pub(crate) struct BodyReader {
    pub body: Body,
    readers: Mutex<Vec<(FileRef, Arc<FileReader>)>>,
}

impl BodyReader {
    pub fn new(body: Body) -> Self {
        Self { body, readers: Mutex::default() }
    }

    /// See [`FileReader::grown`].
    pub fn grown(&self, file: FileRef) -> Self {
        let readers = self.readers.lock().first().map(|(_, it)| (file, Arc::new(it.grown(file))));
        Self {
            body: Body::Version(Snapshot::stored(file)),
            readers: Vec::from_iter(readers).into(),
        }
    }

    /// Up to `len` bytes from `offset`, uncopied; fewer only at the end of the file.
    pub async fn read(&self, readers: &Readers, offset: u64, len: u64) -> Result<Vec<Bytes>> {
        let pieces = match &self.body {
            Body::Version(snapshot) => snapshot.read(offset, len),
            Body::Draft(draft) => draft.bytes.read(offset, len),
            Body::Colleagues(file) => return file.read(offset, len).await.map_err(unreadable),
        };
        let mut parts = Vec::new();
        for piece in pieces.map_err(disk_errno)? {
            match piece {
                Piece::Bytes(bytes) => parts.push(bytes),
                Piece::Zeros(len) => parts.push(vec![0; len as usize].into()),
                Piece::Stored { file, offset, len } => {
                    let reader = self.reader(readers, file, None).await?;
                    parts.extend(reader.read(offset, len as usize).await.map_err(unreadable)?);
                }
            }
        }
        Ok(parts)
    }

    /// See [`FileReader::is_frame`].
    pub fn is_frame(&self) -> bool {
        self.readers.lock().first().is_some_and(|(_, reader)| reader.is_frame())
    }

    /// See [`FileReader::read_whole`].
    pub async fn read_whole(&self) -> Option<(Bytes, Arc<WholeFrame>)> {
        let reader = self.readers.lock().first()?.1.clone();
        reader.read_whole().await
    }

    /// See [`FileReader::note_close`].
    pub fn note_close(&self) {
        self.readers.lock().first().inspect(|(_, reader)| reader.note_close());
    }

    /// See [`FileReader::note_caller`].
    pub fn note_caller(&self, thread: u32) {
        if let Some((_, reader)) = self.readers.lock().first() {
            reader.note_caller(thread);
        }
    }

    /// See [`FileReader::at_hand`].
    pub fn at_hand(&self, range: &Range<u64>) -> Vec<Bytes> {
        self.readers.lock().first().map(|(_, reader)| reader.at_hand(range)).unwrap_or_default()
    }

    /// Opens a stored file's reader, unless this handle has one.
    pub async fn reader(
        &self,
        readers: &Readers,
        file: FileRef,
        place: Option<Place>,
    ) -> Result<Arc<FileReader>> {
        if let Some((_, reader)) = self.readers.lock().iter().find(|(open, _)| *open == file) {
            return Ok(reader.clone());
        }
        let reader = Arc::new(readers.open(file, place).await.map_err(unreadable)?);
        let mut open = self.readers.lock();
        open.truncate(MAX_READERS_PER_HANDLE - 1);
        open.insert(0, (file, reader.clone()));
        Ok(reader)
    }
}

pub(crate) fn unreadable(error: impl std::fmt::Display) -> Errno {
    tracing::warn!("a read has failed: {error}");
    Errno::EIO
}
