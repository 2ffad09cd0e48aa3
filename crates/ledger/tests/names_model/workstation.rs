//! A workstation: its queue, what its names show, and its long-lived program's bases.

use crate::hub::Hub;
use crate::observer::Expectation;
use crate::terms::{
    Bug, ByPath, BySpot, Folder, Id, LABELS, Label, NO_VERSION, Op, Path, Put, Spot, Version,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Base {
    Missed,
    Version(Id),
}

impl Base {
    pub fn id(self) -> Option<Id> {
        match self {
            Base::Missed => None,
            Base::Version(id) => Some(id),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Queued {
    pub op: Op,
    pub is_applied: bool,
    /// For a save, the name that its folder had, unless a move of that was queued.
    pub label: Option<Label>,
    /// The observer's. No rule reads it.
    pub expectation: Option<Expectation>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Workstation {
    pub mirror: BySpot<Option<Version>>,
    pub mirrored_labels: [Option<Folder>; LABELS],
    pub queue: Vec<Queued>,
    pub bases: Bases,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bases {
    by_spot: BySpot<Option<Base>>,
    /// The folder in which each path's base was recorded.
    folders: ByPath<Option<Folder>>,
    pub missed_labels: [bool; LABELS],
    /// What was last removed from each spot here, until the spot is filled again.
    pub removed: BySpot<Option<Version>>,
}

impl Bases {
    /// The base for `path`, which is `spot` now, and the folder that it comes from if that is
    /// another. A miss ranks below any version.
    pub fn at(&self, path: Path, spot: Spot, bug: Option<Bug>) -> Option<(Base, Option<Folder>)> {
        let inherited = (self.in_former_folder(path, spot))
            .filter(|_| bug != Some(Bug::BasesIgnoreReplacedFolders))
            .map(|(base, former)| (base, Some(former)));
        let below_a_miss =
            self.missed_labels[usize::from(path.label)].then_some((Base::Missed, None));
        let known = [self.by_spot[spot].map(|base| (base, None)), inherited, below_a_miss];
        known.into_iter().flatten().min_by_key(|(base, _)| *base == Base::Missed)
    }

    pub fn in_former_folder(&self, path: Path, spot: Spot) -> Option<(Base, Folder)> {
        let former = self.folders[path].filter(|it| *it != spot.folder)?;
        Some((self.by_spot[spot.moved_to(former)]?, former))
    }

    pub fn set(&mut self, path: Path, spot: Spot, base: Base) {
        (self.by_spot[spot], self.folders[path]) = (Some(base), Some(spot.folder));
    }

    pub fn note_miss(&mut self, path: Path, spot: Spot, bug: Option<Bug>) {
        match self.at(path, spot, bug).filter(|_| bug != Some(Bug::MissReplacesABase)) {
            Some((Base::Version(_), Some(_))) => {}
            Some((base, _)) => self.set(path, spot, base),
            None if bug == Some(Bug::MissIsNoBase) => {}
            None => self.set(path, spot, Base::Missed),
        }
    }

    /// The spot's folder has moved to `path`. If that is refused, another folder has the path.
    pub fn carry_miss(&mut self, path: Path, spot: Spot) {
        if self.by_spot[spot] == Some(Base::Missed) {
            self.folders[path].get_or_insert(spot.folder);
        }
    }

    /// A miss asks only for an empty spot, which a removal would hand it.
    pub fn note_removal(&mut self, path: Path, spot: Spot, seen: Version, bug: Option<Bug>) {
        self.removed[spot] = Some(seen);
        match self.at(path, spot, bug) {
            Some((Base::Missed, _)) if bug != Some(Bug::MissSurvivesARemoval) => {
                self.set(path, spot, Base::Version(NO_VERSION));
            }
            Some((base, None)) => self.set(path, spot, base),
            _ => {}
        }
    }

    fn merge_folder(&mut self, from: Folder, into: Folder) {
        for spot in Spot::within(from) {
            let merged = spot.moved_to(into);
            let known = [self.by_spot[spot], self.by_spot[merged]].into_iter().flatten();
            self.by_spot[merged] = known.min_by_key(|base| *base == Base::Missed);
        }
    }
}

impl Workstation {
    /// A name shows the last queued operation on it, or else the hub's entry.
    pub fn shown(&self, spot: Spot, bug: Option<Bug>) -> Option<Version> {
        let queued = self.queue.iter().rev().find_map(|it| it.op.leaves_at(spot));
        match (queued, self.mirror[spot]) {
            (Some(Some(_)), Some(hubs)) if bug == Some(Bug::ViewPrefersTheHub) => Some(hubs),
            (queued, hubs) => queued.unwrap_or(hubs),
        }
    }

    pub fn labelled(&self, label: Label) -> Option<Folder> {
        let queued = self.queue.iter().rev().find_map(|it| it.op.leaves_labelled(label));
        queued.unwrap_or(self.mirrored_labels[usize::from(label)])
    }

    pub fn settled_label(&self, folder: Folder) -> Option<Label> {
        let moves_it =
            |it: &Queued| matches!(it.op, Op::MoveFolder { folder: moved, .. } if moved == folder);
        let label = (0..LABELS as Label).find(|it| self.labelled(*it) == Some(folder));
        label.filter(|_| !self.queue.iter().any(moves_it))
    }

    pub fn spot(&self, path: Path) -> Option<Spot> {
        Some(Spot { folder: self.labelled(path.label)?, name: path.name })
    }

    /// The earlier operations that the one at `turn` may not overtake.
    pub fn awaited(&self, turn: usize, bug: Option<Bug>) -> impl Iterator<Item = &Queued> {
        let spots = move |op: Op| {
            let former = op.former_spot().filter(|_| bug != Some(Bug::SaveOvertakesItsFormerSpot));
            op.own_spots().chain(former).chain(op.folder().into_iter().flat_map(Spot::within))
        };
        let op = self.queue[turn].op;
        self.queue[..turn].iter().filter(move |earlier| {
            (op.folder().is_some() && earlier.op.folder().is_some())
                || spots(op).any(|spot| spots(earlier.op).any(|it| it == spot))
        })
    }

    /// Takes back the unsent step that emptied the spot which the last operation fills.
    pub fn joined(&self) -> Option<Self> {
        let mut joined = self.clone();
        let (last, earlier) = joined.queue.split_last_mut()?;
        let Op::Put(Put { at, base: Some(_), .. }) = last.op else { return None };
        let turn = earlier.iter().rposition(|it| it.op.leaves_at(at).is_some())?;
        let emptying = &mut earlier[turn];
        if emptying.is_applied || emptying.op.leaves_at(at) != Some(None) {
            return None;
        }
        match emptying.op {
            Op::Put(put) => emptying.op = Op::Put(Put { source: None, ..put }),
            Op::Move { source, to, kind } => {
                let new = Version { kind, ..source.seen };
                emptying.op = Op::Put(Put { at: to, base: None, former: None, new, source: None });
            }
            _ => _ = joined.queue.remove(turn),
        }
        Some(joined)
    }

    pub fn hear(&mut self, spot: Spot, hub: &Hub) {
        self.mirror[spot] = hub.spots[spot].shown();
        if self.shown(spot, None).is_some_and(|it| it.has_content()) {
            self.bases.removed[spot] = None;
        }
    }

    /// A reply brings news of all that its operation touched.
    pub fn take_reply(&mut self, turn: usize, hub: &Hub) {
        let op = self.queue.remove(turn).op;
        for spot in op.own_spots().flat_map(|it| [it, hub.site(it)]) {
            self.hear(spot, hub);
        }
        let Some(folder) = op.folder() else { return };
        self.mirrored_labels = std::array::from_fn(|label| hub.labelled(label as Label));
        let survivor = hub.after_merges(folder);
        if survivor != folder {
            self.bases.merge_folder(folder, survivor);
            let ids = self.queue.iter_mut().flat_map(|it| it.op.folders_mut());
            ids.filter(|it| **it == folder).for_each(|it| *it = survivor);
        }
    }
}
