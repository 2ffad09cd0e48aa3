//! A draft's unsynced account of its changes, read only after a crash.
//!
//! It recovers work that no `close` or `fsync` has acknowledged, so a power cut may shorten it.
//! A new file that has only been written to needs none: its first spool is its content.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;

use rushes_format::codec;
use serde::{Deserialize, Serialize};

use crate::area::Folder;
use crate::descriptors;
use crate::extents::{Extent, Extents, ExtentsRecord, Source};
use crate::spool::SpoolName;

pub(crate) const EXTENSION: &str = "changes";
const CHECKSUM_BYTES: usize = 8;

/// Past this, the log is rewritten from the map, which is smaller when writes overlap.
const REWRITE_BYTES: u64 = 16 << 20;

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
    rewrite_at: u64,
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
        let file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
        let mut log = Self { folder: folder.clone(), path, file, len: 0, rewrite_at: 0 };
        log.append(revision, &Change::Start(extents.to_record()))?;
        log.rewrite_at = 2 * log.len + REWRITE_BYTES;
        Ok(log)
    }

    pub fn is_overgrown(&self) -> bool {
        self.len > self.rewrite_at
    }

    pub fn append(&mut self, revision: u64, change: &Change) -> io::Result<()> {
        let body = codec::encode(&(revision, change));
        let frame = [&(body.len() as u64).to_le_bytes()[..], &checksum(&body), &body].concat();
        self.file.write_all_at(&frame, self.len)?;
        self.len += frame.len() as u64;
        Ok(())
    }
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
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let spool = folder.spool(SpoolName { draft, layer: 0 });
            return Ok(spool.map(|spool| {
                let len = spool.len();
                (Extents::whole(len, Source::Spooled { spool, offset: 0 }), len)
            }));
        }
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
    Ok(state)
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
