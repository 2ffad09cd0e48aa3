//! Marks that every block under an index block is present, which spare a small change to a huge
//! file from looking at all of it. A noticed loss voids them all: `v1/loss` gets a new random name,
//! and a mark counts only while it holds that name.

use anyhow::Result;
use bytes::Bytes;
use object_store::path::Path;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rushes_format::BlockId;

use super::objects::Objects;
use super::path;

const LOSS_PATH: &str = "v1/loss";
const INDEXES_REMEMBERED: usize = 1 << 16;

pub struct Marks {
    whole: Cache<BlockId, Bytes>,
    /// The last loss's name, once it has been read. It is empty if there has been none.
    loss: Mutex<Option<Bytes>>,
}

impl Default for Marks {
    fn default() -> Self {
        Self { whole: Cache::new(INDEXES_REMEMBERED), loss: Mutex::default() }
    }
}

impl Marks {
    /// What a mark must hold. Ask before looking at the blocks that it will stand for.
    pub async fn last_loss(&self, objects: &Objects) -> Result<Bytes> {
        if let Some(loss) = self.loss.lock().clone() {
            return Ok(loss);
        }
        let loss = objects.read(&Path::from(LOSS_PATH)).await?.unwrap_or_default();
        Ok(self.loss.lock().get_or_insert(loss).clone())
    }

    pub fn remembers(&self, index: BlockId, loss: &Bytes) -> bool {
        self.whole.get(&index).is_some_and(|mark| mark == loss)
    }

    pub async fn has(&self, objects: &Objects, index: BlockId, loss: &Bytes) -> bool {
        let mark = objects.read(&path("whole", index)).await;
        let is_marked = mark.is_ok_and(|mark| mark.as_ref() == Some(loss));
        if is_marked {
            self.whole.insert(index, loss.clone());
        }
        is_marked
    }

    /// A bucket that is full or read-only does without.
    pub async fn set(&self, objects: &Objects, index: BlockId, loss: &Bytes) {
        if objects.write(&path("whole", index), loss).await.is_ok() {
            self.whole.insert(index, loss.clone());
        }
    }

    /// Voids every mark for this store at once. [`Self::record_loss`] does so for the others.
    pub fn void(&self) {
        *self.loss.lock() = Some(format!("{:032x}", rand::random::<u128>()).into());
    }

    pub async fn record_loss(&self, objects: &Objects) -> Result<()> {
        let loss = self.last_loss(objects).await?;
        objects.write(&Path::from(LOSS_PATH), &loss).await
    }

    /// The bucket may have changed unseen.
    pub fn forget(&self) {
        self.whole.clear();
        *self.loss.lock() = None;
    }
}
