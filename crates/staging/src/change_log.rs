//! A draft's unsynced account of its changes, read only after a crash.
//!
//! It recovers work that no `close` or `fsync` has acknowledged, so a power cut may shorten it,
//! though never to before it was last rewritten.
//! A new file that has only been written to needs none: its first spool is its content.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rushes_format::codec;
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};

use crate::area::Folder;
use crate::descriptors;
use crate::extents::{Extent, Extents, ExtentsRecord, Source};
use crate::spool::SpoolName;

pub(crate) const EXTENSION: &str = "changes";
const CHECKSUM_BYTES: usize = 8;

/// Past this, the log is rewritten from the map, which is smaller when writes overlap.
const REWRITE_BYTES: u64 = 16 << 20;

const MIN_ROOM_BYTES: u64 = 128 << 10;
const ROOM_BYTES_PER_EXTENT: u64 = 128;

#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Start(ExtentsRecord),
    Put(Extent<SpoolName>),
    Clear { start: u64, end: u64 },
    SetLen(u64),
}

pub(crate) struct ChangeLog {
    folder: Arc<Folder>,
    path: PathBuf,
    file: File,
    len: u64,
    start_len: u64,
}

impl ChangeLog {
    pub fn start(
        folder: &Arc<Folder>,
        draft: u64,
        extents: &Extents,
        revision: u64,
    ) -> io::Result<Self> {
        descriptors::check_spare(&folder.handle)?;
        let path = path_of(folder, draft);
        let (file, len) = begin(&path, extents, revision)?;
        Ok(Self { folder: folder.clone(), path, file, len, start_len: len })
    }

    pub fn is_overgrown(&self) -> bool {
        self.len > 2 * self.start_len + REWRITE_BYTES
    }

    /// Makes the draft's log say only that it has these extents, in one step that a power cut cannot
    /// undo. It takes the draft's [`LogRoom`], if there is one.
    pub fn replace<'a>(
        log: &'a mut Option<Self>,
        (folder, draft): (&Arc<Folder>, u64),
        extents: &Extents,
        revision: u64,
    ) -> io::Result<&'a mut Self> {
        let (path, next) = (path_of(folder, draft), next_path_of(folder, draft));
        let replace = || {
            let file = open_next(&next)?;
            let len = write_frame(&file, 0, revision, &Change::Start(extents.to_record()))?;
            file.sync_data()?;
            fs::rename(&next, &path).map(|()| (file, len))
        };
        let (file, len) = replace().inspect_err(|_| _ = fs::remove_file(&next))?;
        let log = match log {
            Some(log) => {
                (log.file, log.len, log.start_len) = (file, len, len);
                log
            }
            none => none.insert(Self { folder: folder.clone(), path, file, len, start_len: len }),
        };
        folder.handle.sync_all().map(|()| log)
    }

    pub fn append(&mut self, revision: u64, change: &Change) -> io::Result<()> {
        self.len += write_frame(&self.file, self.len, revision, change)?;
        Ok(())
    }
}

/// Disk set aside for a draft's next log. No spool can be freed before that has been written.
pub(crate) struct LogRoom(PathBuf);

impl LogRoom {
    /// A failure is no worse than not having tried.
    pub fn keep(room: &mut Option<Self>, folder: &Folder, draft: u64, extents: &Extents) {
        let Self(path) = room.get_or_insert_with(|| Self(next_path_of(folder, draft)));
        let bytes = MIN_ROOM_BYTES + extents.count() as u64 * ROOM_BYTES_PER_EXTENT;
        let _ = open_next(path).map(|file| fallocate(file, FallocateFlags::KEEP_SIZE, 0, bytes));
    }
}

impl Drop for LogRoom {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

/// It is empty if it exists, and truncating would give its room back.
fn open_next(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn next_path_of(folder: &Folder, draft: u64) -> PathBuf {
    folder.path.join(format!("{draft}.next.{EXTENSION}"))
}

/// A log with one frame, and its length.
fn begin(path: &Path, extents: &Extents, revision: u64) -> io::Result<(File, u64)> {
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    let written = write_frame(&file, 0, revision, &Change::Start(extents.to_record()));
    Ok((file, written.inspect_err(|_| _ = fs::remove_file(path))?))
}

/// Returns its length.
fn write_frame(file: &File, offset: u64, revision: u64, change: &Change) -> io::Result<u64> {
    let body = codec::encode(&(revision, change));
    let frame = [&(body.len() as u64).to_le_bytes()[..], &checksum(&body), &body].concat();
    file.write_all_at(&frame, offset).map(|()| frame.len() as u64)
}

impl Drop for ChangeLog {
    fn drop(&mut self) {
        if self.folder.may_delete() {
            let _ = fs::remove_file(&self.path);
        }
    }
}

/// The draft's last map and revision.
pub(crate) fn replay(folder: &Folder, draft: u64) -> io::Result<Option<(Extents, u64)>> {
    let log = match fs::read(path_of(folder, draft)) {
        Ok(log) => log,
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        Err(error) => return Err(error),
    };
    let mut rest = log.as_slice();
    let mut state = None;
    while let Some((revision, change)) = next_change(&mut rest) {
        let (extents, last_revision) = state.get_or_insert((Extents::default(), 0));
        *last_revision = revision;
        match change {
            Change::Start(record) => *extents = record.resolve(folder).0,
            Change::Put(record) => record.resolve(folder).into_iter().for_each(|e| extents.put(e)),
            Change::Clear { start, end } => extents.clear(start..end),
            Change::SetLen(len) => extents.set_len(len),
        }
    }
    // A power cut can leave a new log its name and nothing else.
    Ok(state.or_else(|| {
        let spool = folder.spool(SpoolName { draft, layer: 0 })?;
        let len = spool.len();
        Some((Extents::whole(len, Source::Spooled { spool, offset: 0 }), len))
    }))
}

/// `None` at the end of the log, or at a frame that the crash tore.
fn next_change(rest: &mut &[u8]) -> Option<(u64, Change)> {
    let (mut len, mut expected) = ([0; 8], [0; CHECKSUM_BYTES]);
    rest.read_exact(&mut len).and_then(|()| rest.read_exact(&mut expected)).ok()?;
    let body = rest.split_off(..u64::from_le_bytes(len) as usize)?;
    (checksum(body) == expected).then(|| codec::decode(body).ok())?
}

fn checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut checksum = [0; CHECKSUM_BYTES];
    blake3::Hasher::new().update(body).finalize_xof().fill(&mut checksum);
    checksum
}

fn path_of(folder: &Folder, draft: u64) -> PathBuf {
    folder.path.join(format!("{draft}.{EXTENSION}"))
}
