//! The last block that this store wrote to each of the bucket's 256 folders, kept on its own disk.
//!
//! A copy of the bucket that was made file by file can have the latest stamp, and lack whatever was
//! stored in a folder after that folder was copied. It then lacks that folder's last block.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use parking_lot::Mutex;
use rushes_format::{BlockId, codec};
use serde::{Deserialize, Serialize};

use super::Bucket;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Written {
    bucket: String,
    /// The collector's list that they were written under. A later one may have had them deleted.
    list: u64,
    by_folder: BTreeMap<u8, BlockId>,
}

#[derive(Default)]
pub struct LatestBlocks {
    path: Option<PathBuf>,
    written: Mutex<Written>,
}

impl LatestBlocks {
    pub fn load(path: PathBuf, bucket: &str) -> Self {
        let kept = fs::read(&path).ok().and_then(|it| codec::decode::<Written>(&it).ok());
        let none = || Written { bucket: bucket.into(), ..Written::default() };
        let written = kept.filter(|it| it.bucket == bucket).unwrap_or_else(none);
        Self { path: Some(path), written: written.into() }
    }

    pub fn note(&self, id: BlockId, list: u64) {
        let mut written = self.written.lock();
        if list > written.list || written.by_folder.is_empty() {
            (written.list, written.by_folder) = (list, BTreeMap::new());
        }
        if list == written.list {
            written.by_folder.insert(id.0[0], id);
        }
    }

    /// If its file will not go, the next start only has the hub take stock again.
    pub fn forget(&self) {
        self.written.lock().by_folder.clear();
        let _ = self.path.as_ref().map(fs::remove_file);
    }

    /// Blocks.
    pub fn save(&self) -> io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let (draft, bytes) =
            (path.with_added_extension("new"), codec::encode(&*self.written.lock()));
        let mut file = File::create(&draft)?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        fs::rename(draft, path)
    }
}

impl Bucket {
    /// Whether this is the studio's bucket by its stamps, and yet lacks what was lately stored in it.
    pub async fn lacks_latest_blocks(&self) -> Result<bool> {
        let look = || async {
            let Written { list, by_folder, .. } = self.objects.stamps.latest.written.lock().clone();
            if by_folder.is_empty() || self.list_in_use() > list {
                return Ok(false);
            }
            let lacking = crate::walk::lacking(self, by_folder.into_values().collect()).await?;
            self.confirm().await.map(|()| !lacking.is_empty())
        };
        self.vouching(look).await
    }
}
