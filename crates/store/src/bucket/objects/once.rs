//! Objects that can be written only once, and whether this bucket can be held to that.

use anyhow::Result;
use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, PutMode, PutResult};

use super::{Objects, Room, name_of};
use crate::bucket::s3::is_unsupported;

const PROBE_PATH: &str = "v1/probe";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Creation {
    Made,
    /// Perhaps by this very request, sent twice, or by one that has yet to land.
    Taken,
    /// The bucket knows no such write.
    Refused,
}

impl Creation {
    pub(super) fn of(put: Result<PutResult>) -> Result<Self> {
        match put {
            Ok(_) => Ok(Self::Made),
            Err(error) if matches!(error.downcast_ref(), Some(Error::AlreadyExists { .. })) => {
                Ok(Self::Taken)
            }
            Err(error) if is_unsupported(&error) => Ok(Self::Refused),
            Err(error) => Err(error),
        }
    }
}

impl Objects {
    /// Whether the bucket refuses to create an object that exists.
    pub async fn keeps_conditions(&self) -> Result<bool> {
        let probe = async || {
            let (path, bytes) = (Path::from(PROBE_PATH), Bytes::new());
            let create = || self.request(&self.stampings, || self.create_once(&path, &bytes, None));
            anyhow::Ok(create().await? == Creation::Taken || create().await? == Creation::Taken)
        };
        self.blame(self.keeps_conditions.get_or_try_init(probe).await.copied())
    }

    /// Returns whether this call wrote these bytes, which are then on stable storage.
    pub async fn create(&self, path: &Path, bytes: &Bytes) -> Result<bool> {
        if self.keeps_conditions().await? {
            let terms = self.requests.upload(&self.creations, bytes.len(), None);
            let created = self.transfer(&terms, |room| self.create_once(path, bytes, room));
            return Ok(self.counted(&self.health.writing, created).await? == Creation::Made);
        }
        if self.look_up(path).await?.is_some() {
            return Ok(false);
        }
        let agreed = self.agree_on(path, bytes.clone()).await?;
        self.write_at_once(path, &agreed).await.map(|()| agreed == bytes)
    }

    /// Every commit waits for these, so they wait for no block.
    pub(super) async fn write_at_once(&self, path: &Path, bytes: &Bytes) -> Result<()> {
        let terms = self.requests.upload(&self.creations, bytes.len(), None);
        let written = self.transfer(&terms, |room| self.write_once(path, bytes, room));
        self.counted(&self.health.writing, written).await.map(drop)
    }

    pub(super) async fn create_once(
        &self,
        path: &Path,
        bytes: &Bytes,
        room: Room,
    ) -> Result<Creation> {
        let Some(s3) = &self.s3 else {
            let (name, bytes) = (name_of(path), bytes.clone());
            return self.in_folder(move |folder| Ok(folder.create(&name, &bytes)?)).await;
        };
        Creation::of(s3.put((path, bytes, PutMode::Create), room, self.delay()).await)
    }

    pub(super) async fn write_if_absent(
        &self,
        path: &Path,
        bytes: &Bytes,
        room: Room,
    ) -> Result<Creation> {
        match self.look_up_once(path).await? {
            Some(_) => Ok(Creation::Taken),
            None => self.write_once(path, bytes, room).await.map(|_| Creation::Made),
        }
    }
}
