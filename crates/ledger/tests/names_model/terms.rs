//! The model's words. Folders do not nest, and everything is a small number, so that states are cheap.

use std::ops::{Index, IndexMut};

pub const MAX_WORKSTATIONS: usize = 3;
pub const MAX_NAMES: usize = 3;
pub const MAX_FOLDERS: usize = 3;
/// How many names folders can have.
pub const LABELS: usize = 2;
pub const MAX_IDS: usize = 16;

pub type Machine = u8;
pub type Folder = u8;
/// A folder's name.
pub type Label = u8;
/// An operation's id, and so that of the version that it makes.
pub type Id = u8;

/// Stands for a person at the console, or the hub itself.
pub const NOBODY: Machine = Machine::MAX;
/// A base that is no version's id.
pub const NO_VERSION: Id = MAX_IDS as Id - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Spot {
    pub folder: Folder,
    pub name: u8,
}

impl Spot {
    pub fn all() -> impl Iterator<Item = Self> {
        (0..MAX_FOLDERS as u8).flat_map(Self::within)
    }

    pub fn within(folder: Folder) -> impl Iterator<Item = Self> {
        (0..MAX_NAMES as u8).map(move |name| Self { folder, name })
    }

    pub fn moved_to(self, folder: Folder) -> Self {
        Self { folder, ..self }
    }
}

/// What a program says. The same path is another spot once its folder has been replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Path {
    pub label: Label,
    pub name: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct BySpot<T>([[T; MAX_NAMES]; MAX_FOLDERS]);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ByPath<T>([[T; MAX_NAMES]; LABELS]);

macro_rules! index_by {
    ($table:ident, $key:ident, $row:ident) => {
        impl<T> Index<$key> for $table<T> {
            type Output = T;
            fn index(&self, key: $key) -> &T {
                &self.0[usize::from(key.$row)][usize::from(key.name)]
            }
        }
        impl<T> IndexMut<$key> for $table<T> {
            fn index_mut(&mut self, key: $key) -> &mut T {
                &mut self.0[usize::from(key.$row)][usize::from(key.name)]
            }
        }
    };
}
index_by!(BySpot, Spot, folder);
index_by!(ByPath, Path, label);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct IdSet(u16);

impl IdSet {
    pub fn insert(&mut self, id: Id) {
        self.0 |= 1 << id;
    }

    pub fn remove(&mut self, id: Id) {
        self.0 &= !(1 << id);
    }

    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub fn contains(self, id: Id) -> bool {
        self.0 >> id & 1 == 1
    }

    pub fn is_within(self, other: Self) -> bool {
        self.0 & !other.0 == 0
    }
}

impl Extend<Id> for IdSet {
    fn extend<I: IntoIterator<Item = Id>>(&mut self, ids: I) {
        ids.into_iter().for_each(|id| self.insert(id));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Ordinary,
    Render,
    Placeholder,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Version {
    pub id: Id,
    /// The write that made the content. A rename over a file makes a new version of old bytes.
    pub bytes: Id,
    pub kind: Kind,
}

impl Version {
    pub fn has_content(&self) -> bool {
        self.kind != Kind::Placeholder
    }
}

/// A version that is to leave a spot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Leaving {
    pub from: Spot,
    pub seen: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Put {
    pub at: Spot,
    pub base: Option<Id>,
    /// The folder in which the base was read, if another has replaced it.
    pub former: Option<Folder>,
    pub new: Version,
    /// Set if it arrives by a rename.
    pub source: Option<Leaving>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Op {
    Put(Put),
    Clear(Leaving),
    Move {
        source: Leaving,
        to: Spot,
        kind: Kind,
    },
    /// Judges a file whose folder is about to replace `former`.
    Succeed {
        at: Spot,
        former: Folder,
        base: Option<Id>,
    },
    MakeFolder {
        folder: Folder,
        at: Label,
    },
    MoveFolder {
        folder: Folder,
        from: Label,
        to: Label,
    },
    RemoveFolder {
        folder: Folder,
        at: Label,
    },
}

impl Op {
    pub fn leaving(self) -> Option<Leaving> {
        match self {
            Op::Put(Put { source, .. }) => source,
            Op::Clear(source) | Op::Move { source, .. } => Some(source),
            _ => None,
        }
    }

    pub fn arriving(self) -> Option<(Spot, Version)> {
        match self {
            Op::Put(put) => Some((put.at, put.new)),
            Op::Move { source, to, kind } => Some((to, Version { kind, ..source.seen })),
            _ => None,
        }
    }

    /// What `spot` shows afterwards, if the operation changes it.
    pub fn leaves_at(self, spot: Spot) -> Option<Option<Version>> {
        match self.arriving() {
            Some((at, version)) if at == spot => Some(Some(version)),
            _ => self.leaving().filter(|it| it.from == spot).map(|_| None),
        }
    }

    /// Which folder has the name afterwards, if the operation changes that.
    pub fn leaves_labelled(self, label: Label) -> Option<Option<Folder>> {
        match self {
            Op::MakeFolder { folder, at } | Op::MoveFolder { folder, to: at, .. }
                if at == label =>
            {
                Some(Some(folder))
            }
            Op::RemoveFolder { at, .. } | Op::MoveFolder { from: at, .. } if at == label => {
                Some(None)
            }
            _ => None,
        }
    }

    /// The folder that it makes, moves or removes.
    pub fn folder(self) -> Option<Folder> {
        match self {
            Op::MakeFolder { folder, .. }
            | Op::MoveFolder { folder, .. }
            | Op::RemoveFolder { folder, .. } => Some(folder),
            _ => None,
        }
    }

    pub fn own_spots(self) -> impl Iterator<Item = Spot> {
        let at = match self {
            Op::Succeed { at, .. } => Some(at),
            _ => self.arriving().map(|(at, _)| at),
        };
        at.into_iter().chain(self.leaving().map(|it| it.from))
    }

    /// The spot in a replaced folder that it is judged against.
    pub fn former_spot(self) -> Option<Spot> {
        match self {
            Op::Put(put) => Some(put.at.moved_to(put.former?)),
            Op::Succeed { at, former, .. } => Some(at.moved_to(former)),
            _ => None,
        }
    }

    /// Every folder id in it.
    pub fn folders_mut(&mut self) -> Vec<&mut Folder> {
        match self {
            Op::Put(Put { at, former, source, .. }) => (former.iter_mut())
                .chain(source.iter_mut().map(|it| &mut it.from.folder))
                .chain([&mut at.folder])
                .collect(),
            Op::Clear(source) => vec![&mut source.from.folder],
            Op::Move { source, to, .. } => vec![&mut source.from.folder, &mut to.folder],
            Op::Succeed { at, former, .. } => vec![&mut at.folder, former],
            Op::MakeFolder { folder, .. }
            | Op::MoveFolder { folder, .. }
            | Op::RemoveFolder { folder, .. } => vec![folder],
        }
    }
}

/// A rule done wrongly on purpose. Each is a design that looked right, and the check must refute it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    EmptySpotForgetsItsVersion,
    FollowingLeavesTheOldSpotBehind,
    ClearIsUnchecked,
    RemovalsAreForgotten,
    RefillIsAMove,
    ViewPrefersTheHub,
    MissIsNoBase,
    MissReplacesABase,
    MissSurvivesARemoval,
    MissOfAFolderBindsNothing,
    BaseStaysBehindAtARename,
    RenameOverAFileRefreshesTheBase,
    PlaceholderBecomesTheBase,
    PlaceholderReplacesTheLastVersion,
    PlaceholdersRemovalIsADeletion,
    RenderKeepsItsUsersBase,
    RenderHasNoBaseAtAnEmptyName,
    MovedRenderIsStillARender,
    BasesIgnoreReplacedFolders,
    NewFolderStartsAfresh,
    FormerFolderAloneIsChecked,
    SaveOvertakesItsFormerSpot,
}
