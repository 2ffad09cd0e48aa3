//! The hub's rules.

use crate::terms::{
    Bug, BySpot, Folder, Id, IdSet, Label, Leaving, MAX_FOLDERS, Machine, NOBODY, Op, Put, Spot,
    Version,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Side {
    pub author: Machine,
    /// `None` is a deletion.
    pub version: Option<Version>,
}

/// What the hub knows of a spot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    /// Kept when the spot is emptied.
    pub last: Option<Version>,
    emptied_by: Option<Machine>,
    /// What an edit follows.
    file: Option<(Id, Spot)>,
    /// Shows only while there is no content.
    placeholder: Option<Version>,
    pub sides: Vec<Side>,
}

impl Record {
    fn created(at: Spot, version: Version) -> Self {
        Self { last: Some(version), file: Some((version.id, at)), ..Self::default() }
    }

    pub fn content(&self) -> Option<Version> {
        self.last.filter(|_| self.emptied_by.is_none())
    }

    pub fn shown(&self) -> Option<Version> {
        self.content().or(self.placeholder)
    }

    fn is_last(&self, base: Option<Id>) -> bool {
        self.last.map(|it| it.id) == base
    }

    /// The one check, at a spot that has content. Returns whether it passed.
    fn swap(&mut self, by: Machine, base: Option<Id>, new: Option<Version>) -> bool {
        if self.sides.is_empty() && self.is_last(base) {
            match new {
                Some(_) => self.last = new,
                None => self.emptied_by = Some(by),
            }
            return true;
        }
        let is_carried_on = |side: &Side| side.version.is_none_or(|it| Some(it.id) == base);
        self.sides.retain(|side| side.author != by || !is_carried_on(side));
        self.sides.push(Side { author: by, version: new });
        // Their order means nothing, and would multiply the states.
        self.sides.sort_by_key(|side| (side.author, side.version.map(|it| it.id)));
        false
    }

    pub fn resolve(&mut self, kept: Option<Version>) {
        self.sides.clear();
        match kept {
            Some(_) => self.last = kept,
            None => self.emptied_by = Some(NOBODY),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum FolderState {
    #[default]
    Unmade,
    Live(Label),
    Trashed(Label),
    MergedInto(Folder),
}

/// A version that was deleted or renamed away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Removal {
    by: Machine,
    version: Version,
    /// What has been saved at the spot, or moved there, since.
    later: IdSet,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Hub {
    removals: BySpot<Vec<Removal>>,
    pub spots: BySpot<Record>,
    folders: [FolderState; MAX_FOLDERS],
}

/// One operation's circumstances.
#[derive(Clone, Copy)]
pub struct Turn {
    pub by: Machine,
    /// Whether a save follows a rename, or a move carries a newer version. Either must be safe.
    pub guess: bool,
    pub bug: Option<Bug>,
}

impl Turn {
    fn has(self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }
}

impl Hub {
    pub fn with_file(at: Spot, version: Version) -> Self {
        let mut hub = Self::default();
        hub.folders[usize::from(at.folder)] = FolderState::Live(0);
        hub.spots[at] = Record::created(at, version);
        hub
    }

    pub fn labelled(&self, label: Label) -> Option<Folder> {
        self.folders.iter().position(|it| *it == FolderState::Live(label)).map(|it| it as Folder)
    }

    pub fn is_live(&self, folder: Folder) -> bool {
        matches!(self.folders[usize::from(folder)], FolderState::Live(_))
    }

    pub fn after_merges(&self, folder: Folder) -> Folder {
        match self.folders[usize::from(folder)] {
            FolderState::MergedInto(other) => other,
            _ => folder,
        }
    }

    /// Where work for `spot` lands: a trashed folder gives way to the one that has its name now.
    pub fn site(&self, spot: Spot) -> Spot {
        let folder = self.after_merges(spot.folder);
        spot.moved_to(match self.folders[usize::from(folder)] {
            FolderState::Trashed(label) => self.labelled(label).unwrap_or(folder),
            _ => folder,
        })
    }

    /// A save follows its folder only while no other file has its path.
    pub fn readdressed(&self, op: Op, label: Option<Label>) -> Op {
        let (Op::Put(put), Some(folder)) = (op, label.and_then(|it| self.labelled(it))) else {
            return op;
        };
        let at = put.at.moved_to(folder);
        if at != self.site(put.at) && self.spots[at].content().is_some() {
            Op::Put(Put { at, ..put })
        } else {
            op
        }
    }

    /// A save that has committed at its path is the last version of its own spot too.
    pub fn leave_trail(&mut self, op: Op) {
        let Some((at, version)) = op.arriving() else { return };
        let at = self.site(at);
        if self.spots[at].emptied_by.is_some() {
            self.spots[at].last = Some(version);
        }
    }

    /// Returns where the operation put content with no conflict.
    pub fn apply(&mut self, turn: Turn, op: Op) -> Option<Spot> {
        let left = op.leaving().map(|it| self.site(it.from));
        let left = left.and_then(|at| Some((at, self.spots[at].content()?)));
        let landed = match op {
            Op::Put(put) => self.put_and_clear(turn, put),
            Op::Move { source, to, kind } => {
                let seen = Version { kind, ..source.seen };
                self.move_file(turn, Leaving { seen, ..source }, self.site(to))
            }
            Op::Clear(leaving) => {
                self.clear(turn, leaving);
                None
            }
            Op::Succeed { at, former, base } => {
                self.succeed(self.site(at), self.after_merges(former), base);
                None
            }
            _ => {
                self.change_folder(op);
                None
            }
        };
        if let Some((at, version)) = op.arriving() {
            let at = self.site(at);
            let arrived = [version].into_iter().chain(self.spots[at].content()).map(|it| it.id);
            self.removals[at].iter_mut().for_each(|it| it.later.extend(arrived.clone()));
        }
        if let Some((at, version)) = left.filter(|(at, _)| self.spots[*at].content().is_none()) {
            self.removals[at].push(Removal { by: turn.by, version, later: IdSet::default() });
        }
        self.revive_folders();
        landed
    }

    /// A save's conflict also shows what its workstation has taken from the spot since its base.
    fn show_removed(&mut self, by: Machine, at: Spot, base: Id, conflict: Spot) {
        let is_missed =
            |it: &mut Removal| it.by == by && it.version.id != base && !it.later.contains(base);
        let record = &mut self.spots[conflict];
        for Removal { version, .. } in self.removals[at].extract_if(.., is_missed) {
            if record.last != Some(version) {
                record.swap(NOBODY, None, Some(version));
            }
        }
    }

    fn put_and_clear(&mut self, turn: Turn, put: Put) -> Option<Spot> {
        let at = self.site(put.at);
        let record = &self.spots[at];
        let is_refill =
            record.content().is_none() && put.base.is_some() && record.is_last(put.base);
        if !turn.has(Bug::NewFolderStartsAfresh) {
            self.inherit(
                turn,
                at,
                put.base,
                self.after_merges(put.former.unwrap_or(put.at.folder)),
            );
        }
        let landed = match put.new.has_content() {
            true => self.put(turn, at, put.base, put.new),
            false => self.put_placeholder(turn, at, put.new),
        };
        // What it missed is in a replaced folder, and showing that would take this name back.
        let Record { last, sides, .. } = &mut self.spots[at];
        if let Some(own) = sides.iter_mut().find(|it| is_refill && it.version == Some(put.new)) {
            *own = Side { author: NOBODY, version: last.replace(put.new) };
        }
        let has_it = |spot: &Spot| {
            let Record { last, sides, .. } = &self.spots[*spot];
            let mut all = sides.iter().map(|side| side.version).chain([*last]);
            !sides.is_empty() && all.any(|it| it == Some(put.new))
        };
        if let Some((base, conflict)) = put.base.zip(Spot::all().find(has_it))
            && !turn.has(Bug::RemovalsAreForgotten)
        {
            self.show_removed(turn.by, at, base, conflict);
        }
        if let Some(source) = put.source.filter(|it| landed != Some(self.site(it.from))) {
            self.clear(turn, source);
        }
        landed
    }

    /// At an empty spot where a save has missed nothing, it answers to the spot that had the path.
    fn inherit(&mut self, turn: Turn, at: Spot, base: Option<Id>, former: Folder) {
        let Record { last, emptied_by, .. } = self.spots[at.moved_to(former)];
        let record = &mut self.spots[at];
        let has_missed_nothing = record.last.is_none()
            || record.is_last(base)
            || turn.has(Bug::FormerFolderAloneIsChecked);
        if record.content().is_none() && has_missed_nothing && last.is_some() {
            (record.last, record.emptied_by) = (last, emptied_by.or(Some(turn.by)));
        }
    }

    fn put_placeholder(&mut self, turn: Turn, at: Spot, new: Version) -> Option<Spot> {
        let record = &mut self.spots[at];
        if record.shown().is_none() {
            if turn.has(Bug::PlaceholderReplacesTheLastVersion) {
                *record = Record::default();
            }
            record.placeholder = Some(new);
        }
        None
    }

    fn put(&mut self, turn: Turn, at: Spot, base: Option<Id>, new: Version) -> Option<Spot> {
        if self.spots[at].content().is_some() {
            return self.spots[at].swap(turn.by, base, Some(new)).then_some(at);
        }
        let old = self.spots[at].clone();
        let (is_current, is_own_gap) = (old.is_last(base), old.emptied_by == Some(turn.by));
        let went_to = Spot::all()
            .find(|&it| self.spots[it].content().is_some() && self.spots[it].file == old.file);
        let may_follow = turn.guess && base.is_some() && !is_own_gap && old.placeholder.is_none();
        if let Some(to) = went_to.filter(|_| may_follow) {
            let has_passed = self.spots[to].swap(turn.by, base, Some(new));
            if has_passed && !turn.has(Bug::FollowingLeavesTheOldSpotBehind) {
                self.spots[at].last = Some(new);
            }
            return has_passed.then_some(to);
        }
        self.spots[at] = Record::created(at, new);
        let is_new_file = base.is_none() || old.last.is_none();
        let is_refill = is_current && (is_own_gap || went_to.is_some());
        if is_new_file || is_refill || turn.has(Bug::EmptySpotForgetsItsVersion) {
            return Some(at);
        }
        let record = &mut self.spots[at];
        if is_current {
            record.sides.push(Side { author: old.emptied_by.unwrap_or(NOBODY), version: None });
        } else {
            record.last = old.last;
            record.sides.push(Side { author: turn.by, version: Some(new) });
        }
        None
    }

    fn clear(&mut self, turn: Turn, Leaving { from, seen }: Leaving) {
        let at = self.site(from);
        let record = &mut self.spots[at];
        if !seen.has_content() {
            record.placeholder = None;
        }
        let is_deletion = seen.has_content() || turn.has(Bug::PlaceholdersRemovalIsADeletion);
        if let Some(present) = record.content().filter(|_| is_deletion) {
            let seen = if turn.has(Bug::ClearIsUnchecked) { present } else { seen };
            record.swap(turn.by, Some(seen.id), None);
        }
    }

    fn move_file(&mut self, turn: Turn, leaving: Leaving, to: Spot) -> Option<Spot> {
        let (from, seen) = (self.site(leaving.from), leaving.seen);
        if from == to {
            return None;
        }
        if self.spots[to].content().is_some() {
            self.spots[to].swap(turn.by, None, Some(seen));
            self.clear(turn, leaving);
            return None;
        }
        let source = self.spots[from].clone();
        let is_movable = source.sides.is_empty() && (source.is_last(Some(seen.id)) || turn.guess);
        if let Some(newest) = source.content().filter(|_| is_movable) {
            self.spots[to] = Record { last: Some(Version { kind: seen.kind, ..newest }), ..source };
            self.spots[from].emptied_by = Some(turn.by);
            return Some(to);
        }
        // Refused. Its author's later saves at `to` are led to the file.
        let record = &mut self.spots[to];
        record.last = record.last.or(Some(seen));
        (record.file, record.emptied_by) = (source.file, Some(NOBODY));
        None
    }

    fn succeed(&mut self, at: Spot, former: Folder, base: Option<Id>) {
        let old = self.spots[at.moved_to(former)].clone();
        let unseen = if base.is_some() { old.last } else { old.content() };
        if let (Some(unseen), Some(present)) = (unseen, self.spots[at].content())
            && !old.is_last(base)
            && unseen.bytes != present.bytes
        {
            self.spots[at].swap(NOBODY, None, Some(unseen));
        }
    }

    fn change_folder(&mut self, op: Op) {
        let Some(folder) = op.folder().map(|it| self.after_merges(it)) else { return };
        let state = self.folders[usize::from(folder)];
        let is_empty = Spot::within(folder).all(|it| self.spots[it].shown().is_none());
        self.folders[usize::from(folder)] = match (op, state) {
            (Op::MakeFolder { at, .. }, _) => {
                self.labelled(at).map_or(FolderState::Live(at), FolderState::MergedInto)
            }
            (Op::MoveFolder { from, to, .. }, FolderState::Live(at))
                if at == from && self.labelled(to).is_none() =>
            {
                FolderState::Live(to)
            }
            (Op::RemoveFolder { .. }, FolderState::Live(at)) if is_empty => {
                FolderState::Trashed(at)
            }
            _ => state,
        };
    }

    fn revive_folders(&mut self) {
        for spot in Spot::all().filter(|&it| self.spots[it].shown().is_some()) {
            let state = &mut self.folders[usize::from(spot.folder)];
            if let FolderState::Trashed(label) = *state {
                *state = FolderState::Live(label);
            }
        }
    }
}
