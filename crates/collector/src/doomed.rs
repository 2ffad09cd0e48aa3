//! The bucket's record of DELETEs that may be on their way.
//!
//! A batch is recorded before the hub is asked for leave, and a round reads the records after the
//! hub has ended the one before. So it knows of every DELETE that was allowed, even if the hub has
//! since lost history. A record goes only when its DELETE is answered, or was never sent. Any other
//! stays for ever, and every list bars its names.

use anyhow::{Context, Result};
use futures::TryStreamExt;
use rushes_format::bars::{DOOMED_PATH, ObjectName, checked, unchecked};

use crate::World;

/// Returns the record's path.
pub async fn record(
    world: &impl World,
    (round, batch): (u64, u64),
    names: &[ObjectName],
) -> Result<String> {
    let path = format!("{DOOMED_PATH}/{round}-{batch}");
    let marks = Vec::from_iter(names.iter().map(|name| name.mark()));
    world.write(&path, checked(&path, &marks)).await?;
    Ok(path)
}

pub async fn marks(world: &impl World) -> Result<Vec<u64>> {
    let mut marks = Vec::new();
    for (path, _) in world.list(DOOMED_PATH.into()).try_collect::<Vec<_>>().await? {
        let Some(bytes) = world.read(&path).await? else { continue };
        marks.extend(unchecked(&path, &bytes).with_context(|| {
            format!(
                "the bucket's {path} is damaged; restart every store, so that no deletion is on its way, and remove it"
            )
        })?);
    }
    Ok(marks)
}
