//! Shows a stored file's holes, so that a copy of it can be sparse too.
//!
//! `cp` and `tar` look for holes only if `st_blocks` is short of the size. A listing does not say, and
//! `stat` must fetch nothing, so the true figure appears when the file is opened.

use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo, Whence};
use rushes_format::FileRef;

use super::Volume;
use crate::body::unreadable;
use crate::failure::Result;

/// The open of a smaller file waits for nothing, and its holes cost a copy little.
const MIN_SPARSE_BYTES: u64 = 16 << 20;
/// The first read would wait for the same block, and it is the one to sit out an outage.
const ROOT_PATIENCE: Duration = Duration::from_secs(1);

impl Volume {
    pub(super) async fn show_holes(&self, number: INodeNo, file: FileRef) {
        if file.size >= MIN_SPARSE_BYTES {
            let looking = self.workstation.readers().look_for_holes(file);
            if let Ok(Ok(true)) = tokio::time::timeout(ROOT_PATIENCE, looking).await {
                self.kernel().drop_attributes(number);
            }
        }
    }

    /// Never zero, which `tar` takes to mean that there is nothing to read.
    pub(super) fn stored_blocks(&self, file: FileRef) -> u64 {
        (file.size - self.workstation.readers().hole_bytes(file)).div_ceil(512).max(1)
    }

    /// Bytes that are not yet stored count as data throughout, as `lseek` allows.
    pub async fn seek(&self, handle: FileHandle, offset: u64, whence: Whence) -> Result<u64> {
        let handle = self.handle(handle)?;
        self.move_on(&handle, u64::MAX).await?;
        let followed = handle.followed.lock().clone();
        let body = &followed.as_deref().unwrap_or(&handle.reader).body;
        let (size, stored) = (body.len(), body.as_stored());
        let is_hole = matches!(whence, Whence::Hole);
        let found = match stored {
            _ if offset >= size => return Err(Errno::ENXIO),
            Some(file) => {
                self.workstation.readers().seek(file, offset, is_hole).await.map_err(unreadable)?
            }
            None => (!is_hole).then_some(offset),
        };
        found.or(is_hole.then_some(size)).ok_or(Errno::ENXIO)
    }
}
