//! The wait before a command that changes something: a save that is still queued here would undo it.

use std::time::Duration;

use anyhow::{Context as _, bail};
use rushes_ledger::{DrivePath, FileId, Place};
use tokio::time::sleep;

use super::{Context, sync};
use crate::{follow, waiting};

const ONLINE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Returns once this machine's changes at or under `path` are decided, and it has heard everyone
/// else's. It fails if one is held, or the hub or the bucket goes out of reach.
pub(super) async fn settle_or_fail(context: &Context<'_>, path: &DrivePath) -> anyhow::Result<()> {
    let settled = async {
        follow::catch_up(context.parts).await?;
        let scopes = scopes(context, path).await?;
        for scope in &scopes {
            sync::drain(context, *scope).await.context("earlier changes cannot be sent")?;
        }
        follow::catch_up(context.parts).await?;
        // The command may find nothing to change.
        for scope in scopes {
            follow::vouch_for(context.parts, scope).await;
        }
        Ok(())
    };
    let offline = async {
        loop {
            if let Some(reason) = context.parts.hub.offline_reason() {
                bail!("{reason}; try again when you are online");
            }
            sleep(ONLINE_CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = offline => result,
        result = settled => result,
        () = waiting::outage_lasts(context.parts) => {
            bail!("the bucket is out of reach, so nothing can be committed; see `rushes status`")
        }
    }
}

/// What has the path, and whatever queued changes have taken from any name along it.
async fn scopes(context: &Context<'_>, path: &DrivePath) -> anyhow::Result<Vec<FileId>> {
    let (mut scopes, mut folder) = (Vec::new(), FileId::ROOT);
    for (depth, name) in path.0.iter().enumerate() {
        let here = context.stat(&DrivePath(path.0[..=depth].into())).await?.map(|(_, file)| file);
        let place = Place { folder, name: name.clone() };
        let earlier = context.parts.local.peek(|drive| drive.queued_at(&place));
        scopes.extend(earlier.into_iter().filter(|file| Some(*file) != here));
        let Some(here) = here else { return Ok(scopes) };
        folder = here;
    }
    scopes.push(folder);
    Ok(scopes)
}
