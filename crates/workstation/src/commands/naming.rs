//! A command names a path, and acts on an id. A view that is behind the hub's can give the id of what
//! had that path before, so a command that keeps its scope has the hub confirm it.

use anyhow::bail;
use rushes_hub_api::HubError;
use rushes_ledger::{FileId, Query, Refusal};

use super::Context;
use crate::{ask, follow};

pub(super) const REPLACED: &str = "a colleague has just put something else at that path; try again";

impl Context<'_> {
    /// As [`Self::file`], by a view that the hub agrees with, if it is in reach.
    pub(super) async fn current_file(&self) -> anyhow::Result<FileId> {
        let file = self.file().await?;
        if !self.has_lost_path(file).await? {
            return Ok(file);
        }
        self.report("catching up with the hub");
        follow::catch_up(self.parts).await?;
        let file = self.file().await?;
        if self.has_lost_path(file).await? {
            bail!(REPLACED);
        }
        Ok(file)
    }

    /// Whether the path cannot be shown to lead to `file` now.
    pub(super) async fn has_been_left(&self, file: FileId) -> bool {
        follow::catch_up(self.parts).await.is_err() || self.file().await.ok() != Some(file)
    }

    /// Whether the hub has something else at the path, and not for want of a change that is queued here.
    pub(super) async fn has_lost_path(&self, file: FileId) -> anyhow::Result<bool> {
        let hub = &self.parts.hub;
        if hub.offline_reason().is_some()
            || self.parts.local.peek(|drive| drive.path_in_queue(file).is_some())
        {
            return Ok(false);
        }
        match ask::file(self.parts, Query::Lookup(self.path.clone())).await {
            Ok(there) => Ok(there.deleted.is_none() && there.entry.id != file),
            Err(HubError::Refused(Refusal::NotFound)) => Ok(false),
            Err(_) if hub.offline_reason().is_some() => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}
