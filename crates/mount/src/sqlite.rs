//! Gives [`rushes_programs::sqlite`] the bytes of databases and their journals.

use fuser::Errno;
use rushes_drive::Stat;
pub(crate) use rushes_programs::sqlite::*;
use rushes_reader::Readers;
use rushes_staging::Snapshot;
use rushes_workstation::Workstation;

use crate::body::{Body, BodyReader};
use crate::failure::{Result, disk_errno};

pub(crate) struct Journal<'a> {
    pub bytes: Snapshot,
    reader: BodyReader,
    readers: &'a Readers,
}

impl<'a> Journal<'a> {
    pub fn new(bytes: Snapshot, readers: &'a Readers) -> Self {
        Self { reader: BodyReader::new(Body::Version(bytes.clone())), bytes, readers }
    }

    /// As it was last saved.
    pub fn saved(workstation: &'a Workstation, stat: &Stat) -> Result<Self> {
        let bytes = stat.content().map(|it| workstation.bytes_of(it)).transpose();
        Ok(Self::new(bytes.map_err(disk_errno)?.unwrap_or_default(), workstation.readers()))
    }

    pub fn apply(&self, patch: &Patch, database: &Snapshot) -> Snapshot {
        database.patched(patch.database_bytes(), &self.bytes, patch.runs(), patch.page_bytes)
    }
}

impl JournalFile for Journal<'_> {
    type Error = Errno;

    fn size(&self) -> u64 {
        self.bytes.len()
    }

    async fn read(&self, offset: u64, len: u64) -> Result<Option<Vec<u8>>> {
        let bytes = self.reader.read(self.readers, offset, len).await?.concat();
        Ok(Some(bytes).filter(|it| it.len() as u64 == len))
    }
}

/// Whether a database's header says that it has a write-ahead log.
pub(crate) async fn is_logged(database: &BodyReader, readers: &Readers) -> bool {
    database.read(readers, 18, 2).await.is_ok_and(|versions| versions.concat() == [2, 2])
}

/// Whether a connection opens its database so. A program that copies one does not.
pub(crate) fn is_opened_so(flags: i32) -> bool {
    let telling =
        libc::O_ACCMODE | libc::O_NOFOLLOW | libc::O_TRUNC | libc::O_EXCL | libc::O_APPEND;
    flags & telling == libc::O_RDWR | libc::O_NOFOLLOW
}
