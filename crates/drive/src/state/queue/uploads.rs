//! Contents that saves refer to: who still needs each, and whether it has a receipt.
//!
//! A rename can cancel a save and queue its content again under another name, so uploads belong to
//! contents and not to operations, and one is dropped only if it is still unwanted after the call.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rushes_format::{BlockId, FileRef, Receipt};

use super::Turn;
use crate::{Content, SnapshotId, Source, Task};

/// Office machines come and go, so their word is used only while it is this new.
const OFFICE_RECEIPT_LIFE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Snapshot(SnapshotId),
    Root(BlockId),
}

impl From<Source> for Key {
    fn from(source: Source) -> Self {
        match source {
            Source::Snapshot(snapshot) => Self::Snapshot(snapshot),
            Source::Blocks(file) => Self::Root(file.root),
        }
    }
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Running,
    Published {
        file: FileRef,
        receipt: Receipt,
        at: Duration,
    },
}

#[derive(Default)]
struct Upload {
    holders: usize,
    stage: Stage,
    sealed: Option<FileRef>,
    waiting: BTreeSet<Turn>,
}

#[derive(Default)]
pub(crate) struct Uploads {
    all: BTreeMap<Key, Upload>,
    to_start: VecDeque<(Source, u64)>,
    maybe_unwanted: BTreeSet<Key>,
}

fn source_of(content: &Content) -> Option<Source> {
    match content {
        Content::Staged { snapshot, .. } => Some(Source::Snapshot(*snapshot)),
        Content::Blocks(file) => Some(Source::Blocks(*file)),
        _ => None,
    }
}

impl Uploads {
    pub fn hold(&mut self, content: &Content) {
        if let Some(source) = source_of(content) {
            self.all.entry(source.into()).or_default().holders += 1;
        }
    }

    pub fn let_go(&mut self, content: &Content) {
        if let Some(upload) = self.get_mut(content) {
            upload.holders -= 1;
            self.maybe_unwanted.extend(source_of(content).map(Key::from));
        }
    }

    pub fn start(&mut self, content: &Content) {
        if let Some(upload) = self.get_mut(content)
            && matches!(upload.stage, Stage::Idle)
        {
            upload.stage = Stage::Running;
            self.to_start.extend(source_of(content).map(|source| (source, content.size())));
        }
    }

    /// What the save at `turn` needs to be sent. With `None` it must wait: an upload is running,
    /// and [`Self::finish`] will name it.
    pub fn evidence(
        &mut self,
        content: &Content,
        turn: Turn,
        now: Duration,
    ) -> Option<Option<(FileRef, Receipt)>> {
        let Some(upload) = self.get_mut(content) else { return Some(None) };
        if let Stage::Published { file, receipt, at } = &upload.stage {
            if matches!(receipt, Receipt::Store { .. }) || now <= *at + OFFICE_RECEIPT_LIFE {
                return Some(Some((*file, receipt.clone())));
            }
            upload.stage = Stage::Idle;
        }
        upload.waiting.insert(turn);
        self.start(content);
        None
    }

    /// Returns the saves that were waiting for it.
    pub fn finish(
        &mut self,
        source: Source,
        file: FileRef,
        receipt: Receipt,
        now: Duration,
    ) -> BTreeSet<Turn> {
        let Some(upload) = self.all.get_mut(&source.into()) else { return BTreeSet::new() };
        upload.stage = Stage::Published { file, receipt, at: now };
        upload.sealed = Some(file);
        std::mem::take(&mut upload.waiting)
    }

    /// It has ended with no receipt. Queueing the content again starts another.
    pub fn abandon(&mut self, source: Source) {
        if let Some(upload) = self.all.get_mut(&source.into()) {
            upload.stage = Stage::Idle;
        }
    }

    /// The hub did not accept its receipt.
    pub fn void(&mut self, content: &Content) {
        if let Some(upload) = self.get_mut(content)
            && matches!(upload.stage, Stage::Published { .. })
        {
            upload.stage = Stage::Idle;
        }
    }

    /// The bucket may have gone back to before any receipt. New ones are asked for at once, or each
    /// save of a file would ask only when the one before it had left.
    pub fn void_all(&mut self) {
        for (key, upload) in &mut self.all {
            if let Stage::Published { file, .. } = upload.stage {
                let source = match *key {
                    Key::Snapshot(snapshot) => Source::Snapshot(snapshot),
                    Key::Root(_) => Source::Blocks(file),
                };
                upload.stage = Stage::Running;
                self.to_start.push_back((source, file.size));
            }
        }
    }

    pub fn is_running(&self, content: &Content) -> bool {
        self.get(content).is_some_and(|upload| matches!(upload.stage, Stage::Running))
    }

    pub fn sealed(&self, content: &Content) -> Option<FileRef> {
        self.get(content)?.sealed
    }

    pub fn snapshots(&self) -> impl Iterator<Item = SnapshotId> {
        self.all.iter().filter_map(|(key, upload)| match key {
            Key::Snapshot(snapshot) if upload.holders > 0 => Some(*snapshot),
            _ => None,
        })
    }

    pub fn roots(&self) -> impl Iterator<Item = BlockId> {
        self.all.keys().filter_map(|key| if let Key::Root(root) = key { Some(*root) } else { None })
    }

    pub fn poll_task(&mut self) -> Option<Task> {
        while let Some(key) = self.maybe_unwanted.pop_first() {
            if self.all.get(&key).is_some_and(|upload| upload.holders == 0) {
                self.all.remove(&key);
                if let Key::Snapshot(snapshot) = key {
                    return Some(Task::DropSnapshot(snapshot));
                }
            }
        }
        while let Some((source, size)) = self.to_start.pop_front() {
            if self.all.contains_key(&source.into()) {
                return Some(Task::Publish { source, size });
            }
        }
        None
    }

    fn get(&self, content: &Content) -> Option<&Upload> {
        self.all.get(&source_of(content)?.into())
    }

    fn get_mut(&mut self, content: &Content) -> Option<&mut Upload> {
        self.all.get_mut(&source_of(content)?.into())
    }
}

impl crate::Drive {
    /// The stored contents that saves refer to whole, as copies and renames do.
    pub fn queued_roots(&self) -> impl Iterator<Item = BlockId> {
        self.queue.uploads.roots()
    }
}
