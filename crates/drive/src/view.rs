//! The tree as programs here see it.
//!
//! A name shows what the last change made to it here has left, or else the hub's entry. Nothing is
//! predicted: a queued save stays at its name until the hub has decided it, whatever else is heard.

use rushes_ledger::limits::{MAX_FOLDER_DEPTH, bound};
use rushes_ledger::{
    Attributes, Base, DrivePath, Entry, FileId, Name, OpId, Place, Purpose, Side, Spot,
};
use rushes_programs::{Draft, spot_of};
use unicode_normalization::UnicodeNormalization;

use crate::state::next_key;
use crate::state::queue::{Action, Filling, Turn};
use crate::state::read_only::side_names;
use crate::{Content, Drive, Growing, Invalidation, NodeId, Saved, Stat, Task};

pub(crate) use rushes_programs::Shown;

/// Past this, the times of some folders fall back to the hub's.
const MAX_TOUCHED_FOLDERS: usize = 100_000;

impl Filling {
    pub fn of(shown: &Shown) -> Option<Self> {
        let (content, attributes) = (shown.saved.clone()?.content, shown.attributes.clone());
        Some(Self { node: shown.node, content, attributes, purpose: shown.purpose })
    }
}

impl Drive {
    pub(crate) fn shown_at(&self, spot: &Spot) -> Option<Shown> {
        let new = || self.drafts.at(spot).find(|(_, draft)| draft.is_new());
        match new().or_else(|| self.drafts.at(spot).find(|(_, draft)| draft.mark.is_some())) {
            Some((_, draft)) => {
                let is_claim =
                    draft.mark.as_ref().is_some_and(|it| it.purpose == Purpose::Placeholder);
                let content = is_claim
                    .then(|| self.outlasting_placeholder(spot, Turn::MAX, draft.basis.base));
                content.flatten().or_else(|| Some(shown_draft(draft)))
            }
            None => self.shown_before(spot, Turn::MAX),
        }
    }

    /// Leaves out drafts, and the operations from `end` on.
    pub(crate) fn shown_before(&self, spot: &Spot, end: Turn) -> Option<Shown> {
        let turns = self.queue.index.names.before(spot, end).rev();
        let mut ops = turns.map(|turn| &self.queue.ops[&turn]);
        let mut patches = Vec::new();
        let last = ops.find(|op| {
            if let Action::SetAttributes { patch, .. } = &op.action {
                patches.push((patch, op.changed_ns()));
            }
            op.is_shown()
        });
        let is_here = |place: &Place| place.spot() == *spot;
        let mut shown = match last {
            Some(op) if op.placement().is_some() => {
                return self.shown_folder(op.file).filter(|it| is_here(&it.place));
            }
            Some(op) => {
                let (place, version, filling) = op.filling().filter(|(at, ..)| is_here(at))?;
                if let Some(put) = op.put().filter(|_| filling.purpose == Purpose::Placeholder)
                    && let Some(turn) = self.queue.turn_of(op.id)
                    && let Some(content) = self.outlasting_placeholder(spot, turn, put.base)
                {
                    return Some(content);
                }
                let Filling { node, content, attributes, purpose } = filling.clone();
                Shown {
                    node,
                    file: op.file,
                    place: place.clone(),
                    saved: Some(Saved { version, content }),
                    attributes,
                    purpose,
                    changed_ns: op.changed_ns(),
                    is_local: op.is_local(),
                }
            }
            None if self.kept_at(spot).is_some() => return self.kept_at(spot),
            None => match self.shown_entry(self.mirror.at(spot)?)? {
                it if it.is_folder() => {
                    return self.shown_folder(it.file).filter(|it| is_here(&it.place));
                }
                file => file,
            },
        };
        for (patch, changed_ns) in patches.into_iter().rev() {
            shown.attributes.patch(patch);
            shown.changed_ns = changed_ns;
        }
        Some(shown)
    }

    fn kept_at(&self, spot: &Spot) -> Option<Shown> {
        let folder = *self.mirror.kept.by_spot.get(spot)?;
        self.shown_folder(folder).filter(|it| it.place.spot() == *spot)
    }

    /// The content saved here that a placeholder on `base` will give way to, if it comes at `turn`.
    fn outlasting_placeholder(&self, spot: &Spot, turn: Turn, base: Base) -> Option<Shown> {
        self.shown_before(spot, turn).filter(|it| {
            it.has_content()
                && it.version() != base.version()
                && self.mirror.entry(it.file).is_none_or(|entry| {
                    Some(entry.made_by) != it.version() || entry.author.machine == self.machine
                })
        })
    }

    fn shown_entry(&self, file: FileId) -> Option<Shown> {
        let known = self.mirror.entries.get(&file).filter(|it| it.entry.has_version())?;
        let entry = &known.entry;
        Some(Shown {
            node: self.nodes.node(file),
            file,
            place: entry.place(),
            saved: Some(Saved { version: entry.made_by, content: entry.content.clone().into() }),
            attributes: entry.attributes.clone(),
            purpose: entry.purpose,
            changed_ns: known.changed_ns,
            is_local: false,
        })
    }

    /// Folders go by id, so one is wherever its last queued operation puts it.
    pub(crate) fn shown_folder(&self, folder: FileId) -> Option<Shown> {
        let placed = self.queue.index.placements.last(&folder);
        let mut shown = match placed.map(|turn| &self.queue.ops[&turn]) {
            None => self.shown_kept(folder).or_else(|| self.shown_entry(folder))?,
            Some(op) => {
                let (Action::MakeFolder { place, attributes }
                | Action::MoveFolder { to: place, attributes, .. }) = &op.action
                else {
                    return None;
                };
                Shown {
                    node: self.nodes.node(folder),
                    file: folder,
                    place: place.clone(),
                    saved: Some(Saved { version: op.id, content: Content::Folder }),
                    attributes: attributes.clone(),
                    purpose: Purpose::Edit,
                    changed_ns: op.changed_ns(),
                    is_local: false,
                }
            }
        };
        for turn in self.queue.index.files.all(&folder).filter(|turn| Some(*turn) > placed) {
            let op = &self.queue.ops[&turn];
            if let Action::SetFolderAttributes(patch) = &op.action {
                shown.attributes.patch(patch);
                shown.changed_ns = op.changed_ns();
            }
        }
        Some(shown)
    }

    /// `None` once no name shows it.
    pub(crate) fn shown_as(&self, node: NodeId) -> Option<Shown> {
        let file = self.nodes.file(node);
        if let Some(folder) = file.filter(|it| self.is_folder(*it)) {
            return self.shown_folder(folder);
        }
        let on_the_hub = || Some(self.mirror.entry(file?)?.place().spot());
        let spot = self.spot_here(node).or_else(on_the_hub)?;
        self.shown_at(&spot).filter(|shown| shown.node == node)
    }

    /// The name at which a draft or a queued operation has the node.
    fn spot_here(&self, node: NodeId) -> Option<Spot> {
        self.drafts.of(node).next().map(|(_, draft)| draft.place.spot()).or_else(|| {
            let turn = self.queue.index.nodes.last(&node)?;
            let spot = self.queue.ops[&turn].filling()?.0.spot();
            (self.queue.last_at(&spot) == Some(turn)).then_some(spot)
        })
    }

    /// A node has one name. Where work done here and the hub disagree about that name, each shows a
    /// file, and the hub's gets a new node.
    pub(crate) fn keep_apart(&mut self, node: NodeId) {
        // Once it has left one file, it stands for the file whose id it is.
        while let Some(here) = self.spot_here(node)
            && let Some(file) = self.nodes.file(node)
            && self.mirror.entry(file).is_some_and(|entry| entry.place().spot() != here)
        {
            let spare = self.new_file_id().into();
            self.nodes.bind(spare, file);
        }
    }

    /// From now on `node` shows `file`. The files that this gives other nodes are kept apart too.
    pub(crate) fn bind_node(&mut self, node: NodeId, file: FileId) {
        let (former, released) = (self.nodes.file(node), self.nodes.node(file));
        self.nodes.bind(node, file);
        if released != node {
            self.keep_apart(released);
        }
        if let Some(former) = former.filter(|it| *it != file) {
            self.keep_apart(self.nodes.node(former));
        }
    }

    /// The last save at `place`, if there is one. From now on it shows as `node`.
    pub(crate) fn show_beneath(&mut self, place: &Place, node: NodeId) -> Option<Shown> {
        let shown = self.shown_before(&place.spot(), Turn::MAX).filter(|it| !it.is_folder())?;
        match self.queue.last_at(&place.spot()) {
            Some(turn) => self.queue.rewrite(turn, |op| op.show_as(node)),
            None => self.bind_node(node, shown.file),
        }
        Some(Shown { node, ..shown })
    }

    pub(crate) fn is_folder(&self, file: FileId) -> bool {
        file == FileId::ROOT
            || self.queue.index.placements.last(&file).is_some()
            || self.mirror.kept.all.contains_key(&file)
            || self.listings.evicted_from(file).is_some()
            || match self.mirror.entry(file) {
                Some(entry) => entry.is_folder(),
                None => self.mirror.listings.contains_key(&file),
            }
    }

    pub(crate) fn is_conflicted(&self, file: FileId) -> bool {
        self.mirror.entry(file).is_some_and(|entry| entry.is_conflicted())
    }

    pub(crate) fn stat_of(&self, shown: Shown) -> Stat {
        let version = shown.version();
        let mut drafts = self.drafts.of(shown.node);
        let draft = drafts.find(|(_, it)| it.dirty || it.live.grown_from == version);
        let entry = self.mirror.entry(shown.file);
        let checkpoint = entry.filter(|it| it.is_growing() && Some(it.made_by) == version);
        let stat = Stat {
            node: shown.node,
            parent: self.nodes.node(shown.place.folder),
            name: shown.place.name,
            saved: shown.saved,
            draft: draft.map(|(id, _)| id),
            attributes: shown.attributes,
            changed_ns: shown.changed_ns,
            conflicted: entry.is_some_and(Entry::is_conflicted),
            growing: checkpoint
                .and_then(Entry::growth)
                .map(|it| Growing { file: shown.file, run: it.run }),
            is_open: entry.is_some_and(|it| {
                it.is_open() && Some(it.made_by) == version && it.author.machine != self.machine
            }),
        };
        self.with_touches(shown.file, stat)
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
            growing: None,
            is_open: false,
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
        if self.touched_ns.len() >= bound(MAX_TOUCHED_FOLDERS) {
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
            growing: None,
            is_open: false,
        })
    }

    /// By the view as it is, fresh or not.
    pub fn stat_at(&self, spot: &Spot) -> Option<Stat> {
        match self.shown_at(spot) {
            Some(shown) => Some(self.stat_of(shown)),
            None => {
                let node = self.mirror.read_only.by_name.get(spot)?;
                let own = self.mirror.read_only.by_node.get(node)?.stands_in_for.as_ref();
                self.read_only_stat(*node)
                    .filter(|_| own.is_none_or(|it| self.shown_at(it).is_some()))
            }
        }
    }

    /// The name under which a side shows here.
    pub fn name_of_side(&self, entry: &Entry, side: &Side) -> Name {
        let [own, spare] = side_names(entry, side);
        if self.shown_at(&spot_of(entry.parent, &own)).is_some() { spare } else { own }
    }

    /// The first name after `spot` in its folder that shows a file. `spot` is left at it.
    pub(crate) fn next_stat(&self, spot: &mut Spot) -> Option<Stat> {
        loop {
            let keys = [
                self.mirror.next_key(spot),
                self.queue.index.names.next_key(spot),
                next_key(&self.drafts.by_spot, spot),
                next_key(&self.mirror.kept.by_spot, spot),
                next_key(&self.mirror.read_only.by_name, spot),
            ];
            spot.key = keys.into_iter().flatten().min()?.clone();
            if let Some(stat) = self.stat_at(spot) {
                return Some(stat);
            }
        }
    }

    /// The folder and name of a folder, or of a file that a command is about. `None` for the root,
    /// and for one that is gone.
    pub(crate) fn position_of(&self, file: FileId) -> Option<(FileId, &Name)> {
        let place = match (self.queue.index.placements.last(&file), self.mirror.entry(file)) {
            (Some(turn), _) => self.queue.ops[&turn].placement()??,
            (None, _) if self.mirror.kept.all.contains_key(&file) => {
                &self.mirror.kept.all[&file].place
            }
            (None, Some(entry)) => return Some((entry.parent, &entry.name)),
            (None, None) => {
                let mut ops = self.queue.index.files.all(&file).map(|turn| &self.queue.ops[&turn]);
                ops.rfind(|it| !it.is_request())?.filling()?.0
            }
        };
        Some((place.folder, &place.name))
    }

    pub(crate) fn place_of(&self, file: FileId) -> Option<Place> {
        self.position_of(file).map(|(folder, name)| Place { folder, name: name.clone() })
    }

    /// `file` and the folders above it, up to the root or as far as they are known.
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
        places: Vec<Place>,
        change: impl FnOnce(&mut Self),
    ) {
        let shown = places.iter().filter_map(|place| self.shown_at(&place.spot()));
        let folders = shown.filter(Shown::is_folder).collect();
        self.reporting(now_ns, places, |drive| {
            change(drive);
            drive.keep_in_sight(folders);
        });
        self.release_kept_places(now_ns);
        self.review_missing_saves();
    }

    pub(crate) fn release_kept_places(&mut self, now_ns: i64) {
        while let Some((folder, places)) = self.needlessly_kept() {
            self.reporting(now_ns, places, |drive| drive.mirror.kept.remove(folder));
        }
        while let Some((folder, kept)) = self.kept_in_the_way() {
            let places = vec![kept.place.clone(), kept.shown_place()];
            self.reporting(now_ns, places, |drive| drive.mirror.kept.insert(folder, kept));
        }
        self.seek_kept_folders();
    }

    fn reporting(&mut self, now_ns: i64, mut places: Vec<Place>, change: impl FnOnce(&mut Self)) {
        let watched = self.look_before(&places);
        places.sort_by(|a, b| (a.folder, &a.name).cmp(&(b.folder, &b.name)));
        places.dedup();
        let before: Vec<_> = places.iter().map(|place| self.stat_at(&place.spot())).collect();
        change(self);
        for (place, before) in places.into_iter().zip(before) {
            let after = self.stat_at(&place.spot());
            let identity = |stat: &Stat| (stat.node, stat.name.clone());
            let version = |stat: &Stat| stat.saved.as_ref().map(|saved| saved.version);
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
                self.queue.index.changed_names.insert(place.spot());
                for folder in self.nodes.all_of(place.folder) {
                    changes.push(Invalidation::Attributes(folder));
                    // The kernel may know the file under either composition of its name.
                    for name in spellings(&place.name) {
                        changes.push(Invalidation::Name { folder, name });
                    }
                }
            }
            self.view_changed |= !changes.is_empty();
            self.tasks.extend(changes.into_iter().map(Task::Invalidate));
        }
        self.tell_changes_since(watched);
    }
}

fn shown_draft(draft: &Draft) -> Shown {
    let mark = draft.mark.as_ref();
    let modified_ns = mark.map_or(draft.attributes.modified_ns, |mark| mark.modified_ns);
    Shown {
        node: draft.node,
        file: draft.file,
        place: draft.place.clone(),
        saved: mark.map(|mark| mark.saved.clone()),
        attributes: Attributes { modified_ns, ..draft.attributes.clone() },
        purpose: mark.map_or(draft.basis.purpose, |mark| mark.purpose),
        changed_ns: draft.live.changed_ns,
        is_local: draft.is_local,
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
