//! What the collector may do to the bucket. Nothing else deletes a block.

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::Result;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use rushes_format::bars::ObjectName;
use rushes_format::{BlockId, Child};
use rushes_wire::Due;
use tokio::sync::watch;

use super::Bucket;

pub struct Listed {
    pub path: String,
    pub written: SystemTime,
    pub bytes: u64,
}

#[derive(Clone, Copy)]
pub struct Sweeping<'a>(&'a Bucket);

impl Bucket {
    pub fn sweeping(&self) -> Sweeping<'_> {
        Sweeping(self)
    }
}

impl Sweeping<'_> {
    /// In no order.
    pub fn list(self, folder: &str) -> BoxStream<'static, Result<Listed>> {
        let listed = |it: object_store::ObjectMeta| Listed {
            path: it.location.into(),
            written: it.last_modified.into(),
            bytes: it.size,
        };
        self.0.objects.pages_under(folder).map_ok(listed).boxed()
    }

    /// Fails unless what has been listed was in the studio's bucket.
    pub async fn confirm(self) -> Result<()> {
        self.0.epoch().await?;
        self.0.confirm().await
    }

    pub async fn read(self, path: &str) -> Result<Option<Bytes>> {
        self.0.read_twice(&path.into()).await
    }

    pub async fn write(self, path: &str, bytes: &Bytes) -> Result<()> {
        self.0.objects.write(&path.into(), bytes).await.map(drop)
    }

    /// One request, which is never retried or hedged. If it fails, it may yet land at any time.
    pub async fn delete_once(self, paths: &[String]) -> Result<()> {
        self.0.objects.delete_once(paths.iter().map(|it| it.as_str().into()).collect()).await
    }

    /// A write that is still under way then fails, and gives no receipt.
    pub async fn discard_unfinished(self, folder: &str, before: SystemTime) -> Result<()> {
        if !self.0.objects.is_folder() {
            return Ok(());
        }
        let folder = PathBuf::from(folder);
        self.0.objects.in_folder(move |it| Ok(it.discard_drafts(folder, before)?)).await
    }

    /// `None` if there is no such object.
    pub async fn bytes_of(self, name: ObjectName) -> Result<Option<u64>> {
        Ok(self.0.look_up_name(name).await?.map(|it| it.bytes))
    }

    /// What an index block names, or `None` if there is no sound copy. It yields to every other read.
    pub async fn children(self, id: BlockId) -> Result<Option<Vec<Child>>> {
        let block = self.0.get(id, watch::channel(Due::Warming).1).await?;
        Ok(block.and_then(|it| it.children().ok()))
    }

    /// A live block is not in the bucket.
    pub fn ask_offices_for(self, id: BlockId) {
        self.0.record_damaged(id);
    }
}
