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
        if !is_record(&path) {
            continue;
        }
        let Some(bytes) = world.read(&path).await? else { continue };
        marks.extend(unchecked(&path, &bytes).with_context(|| {
            format!(
                "the bucket's {path} is damaged; restart every store, so that no deletion is on its way, and remove it"
            )
        })?);
    }
    Ok(marks)
}

/// Desktops and backup tools leave files of their own in a folder.
fn is_record(path: &str) -> bool {
    let name = path.strip_prefix(DOOMED_PATH).and_then(|it| it.strip_prefix('/')?.split_once('-'));
    name.is_some_and(|(round, batch)| round.parse::<u64>().and(batch.parse::<u64>()).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn e49_only_a_rounds_own_names_are_records() {
        let names = ["12-0", "Thumbs.db", "12-0 (copy)", "._12-0", "@eaDir/12-0"];
        let found = names.map(|name| is_record(&format!("{DOOMED_PATH}/{name}")));
        assert_eq!(found, [true, false, false, false, false]);
    }
}
