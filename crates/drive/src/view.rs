//! The tree as programs here see it: drafts over the queue over the hub's entries.

use rushes_ledger::limits::MAX_FOLDER_DEPTH;
use rushes_ledger::{Attributes, DrivePath, FileId, Name, NameKey, OpId, Place, SaveKind};
use unicode_normalization::UnicodeNormalization;

use crate::state::Slot;
use crate::state::queue::Action;
use crate::{Content, Drive, Invalidation, NodeId, Saved, Stat, Task};

/// Past this, the times of some folders fall back to the hub's.
const MAX_TOUCHED_FOLDERS: usize = 100_000;

/// A file's last save.
pub(crate) struct Current {
    pub saved: Saved,
    pub attributes: Attributes,
    pub changed_ns: i64,
}

impl Drive {
    /// Its folder and name. `None` for the root, and for a file that is gone.
    pub(crate) fn position_of(&self, file: FileId) -> Option<(FileId, &Name)> {
        let place = if let Some(draft) = self.drafts.introducing(file) {
            &draft.place
        } else if let Some(turn) = self.queue.index.placements.last(&file) {
            self.queue.ops[&turn].placement()??
        } else if let Some(entry) = self.mirror.entry(file) {
            let Some(place) = self.contested_place(file) else {
                return Some((entry.parent, &entry.name));
            };
            place
        } else {
            // Someone has deleted it, and a save made here is about to contest that.
            let save = self.queue.edits_of(file).find_map(|op| op.save())?;
            self.contested_place(file).unwrap_or(&save.place)
        };
        Some((place.folder, &place.name))
    }

    /// Where a queued save of `file` was made, if a colleague has since put another file there. That
    /// may be a slow save, whose file will get this one, so the name must not show older content.
    fn contested_place(&self, file: FileId) -> Option<&Place> {
        let save = self.queue.edits_of(file).find_map(|op| op.save())?;
        let place = save.opened_at.as_ref().unwrap_or(&save.place);
        let slot = Slot::of(place);
        let other = self.mirror.entry(self.mirror.at(&slot).filter(|other| *other != file)?)?;
        // What has been put there on this workstation keeps the name.
        let is_ours = self.drafts.introduced.contains_key(&slot)
            || self.queue.last_at(&slot).is_some_and(|turn| self.queue.ops[&turn].file != file)
            || save.opened_at.is_some()
                && other.author.machine == self.machine
                && !other.is_conflicted()
                && Some(other.made_by) != save.base;
        (!is_ours && !other.is_folder() && save.kind == Some(SaveKind::Ordinary)).then_some(place)
    }

    pub(crate) fn place_of(&self, file: FileId) -> Option<Place> {
        self.position_of(file).map(|(folder, name)| Place { folder, name: name.clone() })
    }

    /// Where two files claim one name, the one that was put there on this workstation shows. If
    /// that one has left, the name is empty until the hub has heard: a program that is half way
    /// through a save must not find a colleague's file there.
    pub(crate) fn occupant(&self, slot: &Slot) -> Option<FileId> {
        let last = self.queue.last_at(slot).map(|turn| &self.queue.ops[&turn]);
        let on_the_hub = self.mirror.at(slot).filter(|_| !last.is_some_and(|op| op.empties(slot)));
        let queued = last.map(|op| op.file);
        let opened_here = self.queue.index.names.last(slot).map(|turn| self.queue.ops[&turn].file);
        let claims = [self.drafts.introduced.get(slot).copied(), queued, opened_here, on_the_hub];
        claims.into_iter().flatten().find(|&file| {
            let position = self.position_of(file);
            position.is_some_and(|(folder, name)| folder == slot.folder && name.key() == slot.key)
                && self.exists(file)
        })
    }

    fn exists(&self, file: FileId) -> bool {
        self.mirror.entries.contains_key(&file)
            || self.drafts.introducing(file).is_some()
            || self
                .queue
                .edits_of(file)
                .any(|op| !matches!(op.action, Action::SetAttributes { .. }))
    }

    pub(crate) fn current(&self, file: FileId) -> Option<Current> {
        let marked =
            self.drafts.of(file).find_map(|(_, draft)| Some((draft, draft.mark.as_ref()?)));
        if let Some((draft, mark)) = marked {
            let attributes =
                Attributes { modified_ns: mark.modified_ns, ..draft.attributes.clone() };
            let changed_ns = draft.live.changed_ns;
            return Some(Current { saved: mark.saved.clone(), attributes, changed_ns });
        }
        let mut patches = Vec::new();
        let queued = self.queue.edits_of(file).find_map(|op| {
            let (content, attributes) = match &op.action {
                Action::Save(save) => (save.content.clone(), &save.attributes),
                Action::MakeFolder { attributes, .. } => (Content::Folder, attributes),
                Action::SetAttributes { patch, .. } => {
                    patches.push(patch);
                    return None;
                }
                _ => return None,
            };
            let saved = Saved { version: op.id, content };
            Some(Current { saved, attributes: attributes.clone(), changed_ns: op.queued_ns })
        });
        let mut current = queued.or_else(|| {
            let known = self.mirror.entries.get(&file).filter(|it| it.entry.has_version())?;
            let content = known.entry.content.clone().into();
            let saved = Saved { version: known.entry.made_by, content };
            let attributes = known.entry.attributes.clone();
            Some(Current { saved, attributes, changed_ns: known.changed_ns })
        })?;
        patches.into_iter().rev().for_each(|patch| current.attributes.patch(patch));
        if let Some((_, last)) = self.queue.last_of(file).filter(|(_, op)| op.is_visible()) {
            current.changed_ns = last.queued_ns;
        }
        Some(current)
    }

    pub(crate) fn version_of(&self, file: FileId) -> Option<OpId> {
        self.current(file).map(|current| current.saved.version)
    }

    pub(crate) fn is_folder(&self, file: FileId) -> bool {
        file == FileId::ROOT
            || self.queue.making(file).is_some()
            || match self.mirror.entry(file) {
                Some(entry) => entry.is_folder(),
                None => self.mirror.listings.contains_key(&file),
            }
    }

    pub(crate) fn is_conflicted(&self, file: FileId) -> bool {
        self.mirror.entry(file).is_some_and(|entry| entry.is_conflicted())
    }

    pub(crate) fn stat_of(&self, file: FileId) -> Option<Stat> {
        let (parent, name) = self.position_of(file)?;
        let current = self.current(file);
        let version = current.as_ref().map(|current| current.saved.version);
        let draft = self.drafts.of(file).find(|(_, it)| it.dirty || it.live.grown_from == version);
        let (saved, attributes, changed_ns) = match current {
            Some(Current { saved, attributes, changed_ns }) => {
                (Some(saved), attributes, changed_ns)
            }
            None => draft.map(|(_, it)| (None, it.attributes.clone(), it.live.changed_ns))?,
        };
        let stat = Stat {
            node: self.nodes.node(file),
            parent: self.nodes.node(parent),
            name: name.clone(),
            saved,
            draft: draft.map(|(id, _)| id),
            attributes,
            changed_ns,
            conflicted: self.is_conflicted(file),
        };
        Some(self.with_touches(file, stat))
    }

    /// A folder that has no entry: the root, the folder of versions, or one moved out of sight.
    pub(crate) fn bare_folder(&self, folder: FileId) -> Stat {
        let stat = Stat {
            node: folder.into(),
            parent: NodeId::ROOT,
            name: Name::new("rushes").expect("a valid name"),
            saved: Some(Saved { version: OpId::NONE, content: Content::Folder }),
            draft: None,
            attributes: self.standing.root.clone(),
            changed_ns: self.standing.root.modified_ns,
            conflicted: false,
        };
        self.with_touches(folder, stat)
    }

    fn with_touches(&self, folder: FileId, mut stat: Stat) -> Stat {
        if let Some(&touched_ns) = self.touched_ns.get(&folder) {
            stat.attributes.modified_ns = touched_ns;
            stat.changed_ns = stat.changed_ns.max(touched_ns);
        }
        stat
    }

    pub(crate) fn touch(&mut self, folder: FileId, now_ns: i64) {
        if self.touched_ns.len() >= MAX_TOUCHED_FOLDERS {
            self.touched_ns.pop_first();
        }
        self.touched_ns.insert(folder, now_ns);
    }

    pub(crate) fn read_only_stat(&self, node: NodeId) -> Option<Stat> {
        let file = self.mirror.read_only.by_node.get(&node)?;
        Some(Stat {
            node,
            parent: self.nodes.node(file.place.folder),
            name: file.place.name.clone(),
            saved: Some(file.saved.clone()),
            draft: None,
            attributes: file.attributes.clone(),
            changed_ns: file.attributes.modified_ns,
            conflicted: false,
        })
    }

    pub(crate) fn stat_at(&self, slot: &Slot) -> Option<Stat> {
        match self.occupant(slot) {
            Some(file) => self.stat_of(file),
            None => self.read_only_stat(*self.mirror.read_only.by_name.get(slot)?),
        }
    }

    /// The first name after `slot` in its folder that shows a file. `slot` is left at it.
    pub(crate) fn next_stat(&self, slot: &mut Slot) -> Option<Stat> {
        loop {
            let keys: [Option<&NameKey>; 4] = [
                self.mirror.next_key(slot),
                self.queue.index.names.next_key(slot),
                slot.next_in(&self.drafts.introduced),
                slot.next_in(&self.mirror.read_only.by_name),
            ];
            slot.key = keys.into_iter().flatten().min()?.clone();
            if let Some(stat) = self.stat_at(slot) {
                return Some(stat);
            }
        }
    }

    /// `file` and the folders above it, up to the root or as far as they are known. The bound also
    /// ends the loop that a move here and a move elsewhere can make until the hub refuses one.
    pub(crate) fn lineage(&self, file: FileId) -> Vec<FileId> {
        let parent = |file: &FileId| self.position_of(*file).map(|(folder, _)| folder);
        std::iter::successors(Some(file), parent).take(MAX_FOLDER_DEPTH + 2).collect()
    }

    pub(crate) fn path_of(&self, file: FileId) -> DrivePath {
        let positions = self.lineage(file).into_iter().rev().filter_map(|it| self.position_of(it));
        DrivePath(positions.map(|(_, name)| name.clone()).collect())
    }

    pub(crate) fn path_to(&self, place: &Place) -> DrivePath {
        let mut path = self.path_of(place.folder);
        path.0.push(place.name.clone());
        path
    }

    /// Runs a change that the kernel did not ask for, and reports how it alters these names.
    pub(crate) fn observing(
        &mut self,
        now_ns: i64,
        mut places: Vec<Place>,
        change: impl FnOnce(&mut Self),
    ) {
        places.sort_by(|a, b| (a.folder, &a.name).cmp(&(b.folder, &b.name)));
        places.dedup();
        let before: Vec<_> = places.iter().map(|place| self.stat_at(&Slot::of(place))).collect();
        change(self);
        for (place, before) in places.into_iter().zip(before) {
            let after = self.stat_at(&Slot::of(&place));
            let identity = |stat: &Stat| (stat.node, stat.name.clone());
            let version = |stat: &Stat| stat.saved.as_ref().map(|saved| saved.version);
            let folder = self.nodes.node(place.folder);
            let mut changes = Vec::new();
            if let (Some(before), Some(after)) = (&before, &after)
                && identity(before) == identity(after)
                && (version(before) == version(after) || after.is_folder())
            {
                if (&before.attributes, before.conflicted) != (&after.attributes, after.conflicted)
                {
                    changes.push(Invalidation::Attributes(after.node));
                }
            } else if before.is_some() || after.is_some() {
                self.touch(place.folder, now_ns);
                changes.push(Invalidation::Attributes(folder));
                // The kernel may know the file under either composition of its name.
                for name in spellings(&place.name) {
                    changes.push(Invalidation::Name { folder, name });
                }
            }
            self.view_changed |= !changes.is_empty();
            self.tasks.extend(changes.into_iter().map(Task::Invalidate));
        }
    }
}

/// Composition is ignored and case is not: a name in another case is taken, but is not the file.
pub(crate) fn same_spelling(a: &Name, b: &Name) -> bool {
    a == b
        || match (str::from_utf8(a.as_bytes()), str::from_utf8(b.as_bytes())) {
            (Ok(a), Ok(b)) => a.nfd().eq(b.nfd()),
            _ => false,
        }
}

fn spellings(name: &Name) -> Vec<Name> {
    let mut names = vec![name.clone()];
    if let Ok(text) = str::from_utf8(name.as_bytes())
        && !text.is_ascii()
    {
        let others = [text.nfc().collect::<String>(), text.nfd().collect()];
        names
            .extend(others.into_iter().filter_map(|it| Name::new(it).ok()).filter(|it| it != name));
    }
    names
}
