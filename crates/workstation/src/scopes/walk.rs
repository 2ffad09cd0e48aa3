//! Listing a scope through the drive, which leaves its folders in the view for use offline.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use rushes_drive::{Content, Errno, NodeId, Refusal, SnapshotId, Stat, Stop};
use rushes_format::FileRef;
use rushes_ledger::{FileId, Name, Spot};
use tokio::time::sleep;

use crate::Parts;

/// Programs wait for the drive while it lists this many.
pub(super) const PAGE_ENTRIES: usize = 512;

#[derive(Clone, Copy)]
pub(super) struct Manner {
    pub folders_at_once: usize,
    /// No further folder is entered once this many names have been found.
    pub max_entries: usize,
    /// After each listing that had to come from the hub.
    pub rest_per_fetched_entry: Duration,
}

impl Manner {
    pub const PROMPT: Self = Self {
        folders_at_once: 32,
        max_entries: usize::MAX,
        rest_per_fetched_entry: Duration::ZERO,
    };
}

/// A spot's digest, which takes less memory than its name.
pub(crate) type SpotId = FileId;

pub(super) fn spot_id(folder: FileId, stat: &Stat) -> SpotId {
    Spot { folder, key: stat.name.key_in(folder) }.lock_id()
}

#[derive(Default)]
pub(crate) struct Contents {
    pub files: Vec<(SpotId, FileRef)>,
    /// The files of which only some bytes are wanted.
    pub(super) only: HashMap<SpotId, Box<[Range<u64>]>>,
    /// Queued saves, which have no blocks of their own yet, and their sizes.
    pub staged: Vec<(SpotId, SnapshotId, u64)>,
    pub(super) folders: Vec<(SpotId, NodeId)>,
    pub(super) names: Vec<(SpotId, Name)>,
    pub(super) entries: usize,
    pub(super) is_cut_short: bool,
}

/// Everything at or under `top`. `entering` hears of each folder before it is listed.
pub(crate) async fn walk(
    parts: &Parts,
    top: Stat,
    entering: impl Fn(FileId) + Sync,
) -> Result<Contents, Refusal> {
    walk_as(Manner::PROMPT, parts, vec![(FileId::ROOT, top)], entering).await
}

/// Each of `tops` comes with its folder.
pub(super) async fn walk_as(
    manner: Manner,
    parts: &Parts,
    tops: Vec<(FileId, Stat)>,
    entering: impl Fn(FileId) + Sync,
) -> Result<Contents, Refusal> {
    let (mut contents, mut folders) = (Contents::default(), VecDeque::new());
    let mut listing = FuturesUnordered::new();
    tops.iter().for_each(|(folder, top)| contents.add(*folder, top, &mut folders));
    loop {
        while listing.len() < manner.folders_at_once
            && contents.entries <= manner.max_entries
            && let Some(folder) = folders.pop_front()
        {
            let id = parts.local.peek(|drive| drive.file_id(folder)).unwrap_or(folder.into());
            let listed = list(parts, folder, &entering, manner.rest_per_fetched_entry);
            listing.push(listed.map_ok(move |it| (id, it)));
        }
        match listing.next().await {
            None => return Ok(Contents { is_cut_short: !folders.is_empty(), ..contents }),
            Some(Err(refusal)) if refusal.errno == Errno::NotFound => {}
            Some(listed) => {
                let (folder, (stats, _)) = listed?;
                stats.iter().for_each(|stat| contents.add(folder, stat, &mut folders));
            }
        }
    }
}

impl Contents {
    fn add(&mut self, folder: FileId, stat: &Stat, folders: &mut VecDeque<NodeId>) {
        self.entries += 1;
        let spot = spot_id(folder, stat);
        self.names.push((spot, stat.name.clone()));
        match stat.content() {
            Some(Content::Folder) => {
                self.folders.push((spot, stat.node));
                folders.push_back(stat.node);
            }
            Some(Content::Blocks(file)) => self.files.push((spot, *file)),
            Some(Content::Staged { snapshot, size }) => self.staged.push((spot, *snapshot, *size)),
            Some(Content::Empty | Content::Symlink(_) | Content::Colleagues(_)) | None => {}
        }
    }
}

/// Also returns how long it waited.
pub(super) async fn list(
    parts: &Parts,
    folder: NodeId,
    entering: &(impl Fn(FileId) + Sync),
    rest_per_fetched_entry: Duration,
) -> Result<(Vec<Stat>, Duration), Refusal> {
    parts.local.peek(|drive| drive.file_id(folder)).map(entering);
    let mut all = Vec::new();
    let asked = visit(parts, folder, |stat| all.push(stat)).await?;
    let Some(asked) = asked else { return Ok((all, Duration::ZERO)) };
    sleep(rest_per_fetched_entry * all.len() as u32).await;
    Ok((all, asked.elapsed()))
}

/// Shows a folder's entries in order, and holds only a page of them. Returns when it first had to ask the hub.
pub(crate) async fn visit(
    parts: &Parts,
    folder: NodeId,
    mut visitor: impl FnMut(Stat),
) -> Result<Option<Instant>, Refusal> {
    let (mut after, mut asked_hub) = (None, None);
    loop {
        let page = parts
            .local
            .privately(|drive, now| {
                let page = drive.list(now, folder, after.as_ref(), PAGE_ENTRIES);
                if let Err(Stop::Need(_)) = page {
                    asked_hub.get_or_insert_with(Instant::now);
                }
                page
            })
            .await?;
        after = page.get(PAGE_ENTRIES - 1).map(|last| last.key.clone());
        page.into_iter().for_each(|listed| visitor(listed.stat));
        if after.is_none() {
            return Ok(asked_hub);
        }
        tokio::task::yield_now().await;
    }
}
