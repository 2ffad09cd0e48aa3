//! Listing a scope through the drive, which leaves its folders in the view for use offline.

use futures::{StreamExt, stream};
use rushes_drive::{Content, Errno, NodeId, Refusal, Stat};
use rushes_format::FileRef;
use rushes_ledger::FileId;

use crate::Parts;

const FOLDERS_AT_ONCE: usize = 32;

/// Programs wait for the drive while it lists this many.
const PAGE_ENTRIES: usize = 512;

#[derive(Default)]
pub(crate) struct Contents {
    pub files: Vec<FileRef>,
    /// Files whose latest save is queued, and so has no blocks yet.
    pub staged_files: u64,
}

/// Everything at or under `top`. `entering` hears of each folder before it is listed.
pub(crate) async fn walk(
    parts: &Parts,
    top: Stat,
    entering: impl Fn(FileId) + Sync,
) -> Result<Contents, Refusal> {
    let (mut contents, mut folders) = (Contents::default(), Vec::new());
    contents.add(&top, &mut folders);
    while !folders.is_empty() {
        let level =
            stream::iter(std::mem::take(&mut folders)).map(|folder| list(parts, folder, &entering));
        let mut level = level.buffer_unordered(FOLDERS_AT_ONCE);
        while let Some(listed) = level.next().await {
            match listed {
                Err(refusal) if refusal.errno == Errno::NotFound => {}
                listed => listed?.iter().for_each(|stat| contents.add(stat, &mut folders)),
            }
        }
    }
    Ok(contents)
}

impl Contents {
    fn add(&mut self, stat: &Stat, folders: &mut Vec<NodeId>) {
        match stat.content() {
            Some(Content::Folder) => folders.push(stat.node),
            Some(Content::Blocks(file)) => self.files.push(*file),
            Some(Content::Staged { .. }) => self.staged_files += 1,
            Some(Content::Empty | Content::Symlink(_)) | None => {}
        }
    }
}

async fn list(
    parts: &Parts,
    folder: NodeId,
    entering: &(impl Fn(FileId) + Sync),
) -> Result<Vec<Stat>, Refusal> {
    parts.local.peek(|drive| drive.file_id(folder)).map(entering);
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let page = parts
            .local
            .patiently(|drive, now| drive.list(now, folder, after.as_ref(), PAGE_ENTRIES))
            .await?;
        after = page.get(PAGE_ENTRIES - 1).map(|last| last.key.clone());
        all.extend(page.into_iter().map(|listed| listed.stat));
        if after.is_none() {
            return Ok(all);
        }
        tokio::task::yield_now().await;
    }
}
