//! The unlisted folder in the root where snapshots show, as `PROJECT/NAME`.
//!
//! Each of its folders is asked of the hub when a program first enters it, and again after news of
//! snapshots or rights. Nothing of it is recorded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rushes_format::codec;
use rushes_ledger::limits::bound;
use rushes_ledger::{
    self as ledger, FileId, FrozenBody, FrozenEntry, FrozenFolder, OpId, Place, Refusal,
};

use crate::state::read_only::{ReadOnlyFile, node_named};
use crate::{Drive, Errno, Invalidation, Need, Saved, Stop, Task};

pub(crate) const SNAPSHOTS_FOLDER: FileId = FileId(*b"\0\0\0\0\0\0\0snapshots");
pub const SNAPSHOTS_NAME: &str = ".rushes-snapshots";
/// Past this, the files of the folders that were entered first are forgotten.
const MAX_FILES_SHOWN: usize = 200_000;

#[derive(Default)]
pub(crate) struct Frozen {
    folders: BTreeMap<FileId, FrozenFolder>,
    states: BTreeMap<FileId, State>,
    /// Those inside snapshots, oldest first, each with its size.
    loaded: VecDeque<(FileId, usize)>,
    loaded_count: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Asked {
        is_outdated: bool,
    },
    Loaded,
    /// For the call that was waiting. The next asks again.
    Failed(Errno),
}

impl Frozen {
    pub fn has(&self, folder: FileId) -> bool {
        self.hubs_name_for(folder).is_some()
    }

    pub fn is_asked(&self, folder: FileId) -> bool {
        matches!(self.states.get(&folder), Some(State::Asked { .. }))
    }

    pub fn hubs_name_for(&self, folder: FileId) -> Option<FrozenFolder> {
        let top = (folder == SNAPSHOTS_FOLDER).then_some(FrozenFolder::Top);
        top.or_else(|| self.folders.get(&folder).copied())
    }
}

impl Drive {
    pub(crate) fn visit_frozen(&mut self, folder: FileId) -> Result<(), Stop> {
        let frozen = &mut self.mirror.read_only.frozen;
        let refusal = |errno: Errno| Err(errno.because("the hub cannot show this snapshot"));
        match (frozen.states.get(&folder).copied(), frozen.hubs_name_for(folder)) {
            (Some(State::Loaded), _) => return Ok(()),
            (Some(State::Asked { .. }), _) => {}
            (Some(State::Failed(errno)), _) => {
                frozen.states.remove(&folder);
                return refusal(errno);
            }
            (None, Some(asked)) if self.online => {
                frozen.states.insert(folder, State::Asked { is_outdated: false });
                self.tasks.push_back(Task::ListFrozen(folder, asked));
            }
            (None, _) => return refusal(Errno::Offline),
        }
        Err(Need::Listing(folder).into())
    }

    /// Answers [`Task::ListFrozen`]. The refusal is `None` if the hub did not answer.
    pub fn handle_frozen(
        &mut self,
        folder: FileId,
        answer: Result<Vec<FrozenEntry>, Option<Refusal>>,
    ) {
        let files = &mut self.mirror.read_only;
        if files.frozen.states.remove(&folder) != Some(State::Asked { is_outdated: false }) {
            return;
        }
        let entries = match answer {
            Ok(entries) => entries,
            Err(refusal) => {
                let errno = if refusal.is_some() { Errno::NotFound } else { Errno::Offline };
                files.frozen.states.insert(folder, State::Failed(errno));
                return;
            }
        };
        while files.frozen.loaded_count > bound(MAX_FILES_SHOWN)
            && let Some((oldest, count)) = files.frozen.loaded.pop_front()
        {
            files.frozen.loaded_count -= count;
            files.frozen.states.remove(&oldest);
            files.empty(oldest, |file| file.saved.content != ledger::Content::Folder.into());
            self.tasks.push_back(Task::Invalidate(Invalidation::Folder(oldest.into())));
        }
        if let Some(FrozenFolder::Inside { .. }) = files.frozen.hubs_name_for(folder) {
            files.frozen.loaded.push_back((folder, entries.len()));
            files.frozen.loaded_count += entries.len();
        }
        files.frozen.states.insert(folder, State::Loaded);
        files.empty(folder, |_| true);
        for FrozenEntry { name, attributes, body, .. } in entries {
            let (node, version, content) = match body {
                FrozenBody::File(version, content) => {
                    (node_named(folder, name.as_bytes()), version, content)
                }
                FrozenBody::Abandoned => continue,
                FrozenBody::Folder(inner) => {
                    let id = FileId::from(node_named(SNAPSHOTS_FOLDER, &codec::encode(&inner)));
                    let id = id.with_case(inner.case());
                    files.frozen.folders.insert(id, inner);
                    (id.into(), OpId::NONE, ledger::Content::Folder)
                }
            };
            let (place, saved) =
                (Place { folder, name }, Saved { version, content: content.into() });
            files.insert(node, ReadOnlyFile::plain(place, saved, attributes));
        }
    }

    /// Those that a program can have entered.
    pub fn snapshots_shown(&self) -> BTreeSet<u64> {
        self.mirror.read_only.frozen.folders.values().filter_map(snapshot_of).collect()
    }

    /// They have been dropped. A program that stands in one can open nothing more there.
    pub fn forget_snapshots(&mut self, gone: &BTreeSet<u64>) {
        let files = &mut self.mirror.read_only;
        let has_gone = |it: &FrozenFolder| snapshot_of(it).is_some_and(|it| gone.contains(&it));
        let folders = files.frozen.folders.iter().filter(|it| has_gone(it.1)).map(|it| *it.0);
        for folder in Vec::from_iter(folders) {
            if files.frozen.states.remove(&folder).is_some() {
                files.empty(folder, |_| true);
                self.tasks.push_back(Task::Invalidate(Invalidation::Folder(folder.into())));
            }
        }
    }

    /// Snapshots may have been taken, dropped or moved, or the user may see more or less of them.
    pub(super) fn doubt_snapshots(&mut self) {
        let frozen = &mut self.mirror.read_only.frozen;
        frozen.states.retain(|folder, state| {
            self.tasks.push_back(Task::Invalidate(Invalidation::Folder((*folder).into())));
            let was_asked = matches!(state, State::Asked { .. });
            *state = State::Asked { is_outdated: true };
            was_asked
        });
    }
}

fn snapshot_of(folder: &FrozenFolder) -> Option<u64> {
    if let FrozenFolder::Inside { snapshot, .. } = folder { Some(*snapshot) } else { None }
}
