//! Judges every state. It keeps its own account of what each program has seen, by path, and never
//! takes a base's word for it, so that a rule which loses a base cannot excuse itself.

use crate::hub::Hub;
use crate::terms::{
    Bug, ByPath, BySpot, Folder, Id, IdSet, Label, MAX_IDS, MAX_NAMES, MAX_WORKSTATIONS, Op, Path,
    Put, Spot, Version,
};
use crate::workstation::{Queued, Workstation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    ContentBuriedUnseen,
    OutdatedSaveCommitted,
    QueuedSaveHidden,
    NameWentBack,
    PlaceholderMadeAConflict,
    NeedlessConflict,
}

/// How a long-lived program stands to a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Tie {
    Missed,
    /// It has read or written there, or a file that it never saw was cleared out of its way.
    Bound(Folder),
}

/// What a save may follow without a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Expectation {
    seen: IdSet,
    folder: Folder,
    removed_unread: IdSet,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Witness {
    pub ties: ByPath<Option<Tie>>,
    /// The bytes that the long-lived program has read or written.
    pub seen: IdSet,
    /// Other bytes that it has unlinked or renamed away, since it last read or wrote there.
    pub removed_unread: ByPath<IdSet>,
}

impl Witness {
    pub fn bind(&mut self, path: Path, spot: Spot, version: Version) {
        self.ties[path] = Some(Tie::Bound(spot.folder));
        self.removed_unread[path] = IdSet::default();
        self.seen.insert(version.bytes);
    }

    pub fn expectation(&self, path: Path) -> Option<Expectation> {
        let Some(Tie::Bound(folder)) = self.ties[path] else { return None };
        Some(Expectation { seen: self.seen, folder, removed_unread: self.removed_unread[path] })
    }

    pub fn ties_below(&mut self, label: Label, change: impl Fn(Option<Tie>) -> Option<Tie>) {
        for path in (0..MAX_NAMES as u8).map(|name| Path { label, name }) {
            self.ties[path] = change(self.ties[path]);
        }
    }
}

/// How a version came about.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Origin {
    pub parent: Option<Id>,
    pub bytes: Id,
    /// The names at which a renderer's save put it.
    pub rendered_at: IdSet,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Observer {
    pub witnesses: [Witness; MAX_WORKSTATIONS],
    pub origins: [Origin; MAX_IDS],
    /// Bytes that the hub has had.
    arrived: IdSet,
    /// Bytes that someone knowingly replaced or removed.
    pub dismissed: IdSet,
    /// Bytes that each workstation has taken from each spot, which has not shown them since.
    taken: [BySpot<IdSet>; MAX_WORKSTATIONS],
    /// Versions that became a side, or whose move was refused. Their authors are told.
    lost: IdSet,
    pub moved: IdSet,
    /// Versions that a person has moved to, or chosen at, each spot.
    pub placed: BySpot<IdSet>,
    /// The newest bytes committed at, or from, each spot.
    newest: BySpot<Option<Id>>,
    last_shown: [BySpot<Option<Id>>; MAX_WORKSTATIONS],
}

impl Observer {
    pub fn judge_operation(
        &mut self,
        Queued { op, expectation, .. }: Queued,
        landed: Option<Spot>,
        [before, after]: [&Hub; 2],
    ) -> Result<(), Breach> {
        let arriving = op.arriving().map(|(at, version)| (before.site(at), version));
        let mut versions =
            arriving.map(|it| it.1).into_iter().chain(op.leaving().map(|it| it.seen));
        let is_of_placeholders = op.former_spot().is_none() && !versions.any(|it| it.has_content());
        if is_of_placeholders
            && Spot::all().any(|it| after.spots[it].sides != before.spots[it].sides)
        {
            return Err(Breach::PlaceholderMadeAConflict);
        }
        let Some((at, version)) = arriving.filter(|it| it.1.has_content()) else { return Ok(()) };
        if let (Some(landed), Some(Expectation { seen, folder, .. })) = (landed, expectation) {
            let at_its_path = self.newest[at.moved_to(before.after_merges(folder))];
            if self.newest[landed].or(at_its_path).is_some_and(|it| !seen.contains(it)) {
                return Err(Breach::OutdatedSaveCommitted);
            }
        }
        match (op, after.spots[at].content()) {
            (Op::Move { .. }, Some(moved)) => self.placed[at].insert(moved.id),
            (Op::Move { .. }, None) => self.lost.insert(version.id),
            _ => {
                self.arrived.insert(version.bytes);
                // A move whose old name was refilled arrives as a copy.
                if matches!(op, Op::Put(Put { base: None, .. })) && self.moved.contains(version.id)
                {
                    self.placed[at].insert(version.id);
                }
                if landed.is_some() {
                    self.newest[at] = Some(version.bytes);
                }
                // A render that has followed a rename is still one.
                let rendered_at = &mut self.origins[usize::from(version.id)].rendered_at;
                if rendered_at.contains(at.name) {
                    let is_side = |spot: &Spot| {
                        after.spots[*spot].sides.iter().any(|it| it.version == Some(version))
                    };
                    rendered_at.extend(Spot::all().filter(is_side).chain(landed).map(|it| it.name));
                }
            }
        }
        Ok(())
    }

    /// Removing a file is no licence to bury it, if that turns out to be the first half of a save.
    pub fn judge_removals(
        &mut self,
        machine: usize,
        Queued { op, expectation, .. }: Queued,
        [before, after]: [&Hub; 2],
    ) -> Result<(), Breach> {
        for spot in op.own_spots().map(|it| before.site(it)) {
            let record = &after.spots[spot];
            // The save's conflict may be at a name that it has followed a rename to.
            let conflicts =
                Spot::all().map(|it| &after.spots[it]).filter(|it| !it.sides.is_empty());
            let sides = conflicts
                .flat_map(|it| it.sides.iter().filter_map(|side| side.version).chain(it.content()));
            for version in sides.chain(record.content()) {
                self.taken.iter_mut().for_each(|it| it[spot].remove(version.bytes));
            }
            let left = before.spots[spot].content().filter(|_| record.content().is_none());
            self.taken[machine][spot].extend(left.map(|it| it.bytes));
        }
        // If the program has read the last version after all, or that was moved back, the removal
        // was a deletion like any other.
        let is_back = |at, seen: IdSet| {
            before.spots[before.site(at)].last.is_some_and(|it| seen.contains(it.bytes))
        };
        match (op, expectation) {
            (Op::Put(put), Some(it)) if is_back(put.at, it.seen) => Ok(()),
            (Op::Put(Put { at, base: Some(base), .. }), _)
                if self.placed[before.site(at)].contains(base) =>
            {
                Ok(())
            }
            (Op::Put(put), Some(it))
                if it.removed_unread.meets(self.taken[machine][before.site(put.at)]) =>
            {
                Err(Breach::ContentBuriedUnseen)
            }
            _ => Ok(()),
        }
    }

    pub fn judge_hub(&mut self, hub: &Hub, may_conflict: bool) -> Result<(), Breach> {
        let mut accounted_for = self.dismissed;
        for spot in Spot::all().filter(|it| hub.is_live(it.folder)) {
            let record = &hub.spots[spot];
            if !may_conflict && !record.sides.is_empty() {
                return Err(Breach::NeedlessConflict);
            }
            let sides = record.sides.iter().filter_map(|side| side.version);
            self.lost.extend(sides.clone().map(|it| it.id));
            accounted_for.extend(sides.chain(record.content()).map(|it| it.bytes));
            self.newest[spot] = record.content().map(|it| it.bytes).or(self.newest[spot]);
        }
        self.arrived.is_within(accounted_for).then_some(()).ok_or(Breach::ContentBuriedUnseen)
    }

    pub fn judge_view(
        &mut self,
        machine: usize,
        workstation: &Workstation,
        bug: Option<Bug>,
    ) -> Result<(), Breach> {
        for spot in Spot::all() {
            let shown = workstation.shown(spot, bug);
            let last = workstation.queue.iter().rfind(|it| it.op.leaves_at(spot).is_some());
            if let Some(Queued { op: Op::Put(put), .. }) = last
                && put.at == spot
                && shown != Some(put.new)
            {
                return Err(Breach::QueuedSaveHidden);
            }
            let Some(now) = shown.filter(Version::has_content).map(|it| it.id) else { continue };

            self.placed[spot]
                .extend(last.filter(|it| matches!(it.op, Op::Move { .. })).map(|_| now));
            let Some(before) = self.last_shown[machine][spot].replace(now) else { continue };
            let parent = |id: &Id| self.origins[usize::from(*id)].parent;
            if std::iter::successors(parent(&before), parent).any(|older| older == now)
                && last.is_none()
                && !self.lost.contains(before)
                && !self.placed[spot].contains(now)
            {
                return Err(Breach::NameWentBack);
            }
        }
        Ok(())
    }
}
