//! What each process and each user last read, saved or found missing at each name.
//!
//! It is all on the disk, since programs outlive this process, and a base that was forgotten would
//! let its program overwrite a colleague. Only the names in use are in memory.

mod away;
mod clock;
mod spilled;

use std::sync::Arc;

use rushes_ledger::limits::bound;
use rushes_ledger::{Base, DrivePath, FileId, NameKey, OpId, Spot};
use rushes_rows::{DiskTable, Row, StoredRows};
use serde::{Deserialize, Serialize};

use self::away::Away;
use self::clock::ClockSteps;
use self::spilled::Meanwhile;
pub(crate) use self::spilled::News;
use super::behind::Behind;
use super::party::Party;
use crate::{Caller, Missed, NodeId, ProcessId};

/// Past this, the records changed longest ago get rows of their own, so that a read stays cheap.
const MAX_RECORDS_IN_ROW: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Owner {
    Process(ProcessId),
    User(u32),
}

impl Owner {
    pub fn is_client(self) -> bool {
        matches!(self, Self::Process(it) if it.is_client())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub owner: Owner,
    /// [`Base::Nothing`] is a process's miss.
    pub base: Base,
    pub origin: Origin,
    /// It also counts while the name is empty.
    pub outlasts_file: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until_ns: Option<i64>,
    /// Its owner has made a placeholder there, and has yet to fill it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_claimed: bool,
    #[serde(default, skip_serializing_if = "Extent::is_most")]
    pub extent: Extent,
    /// If that was only a peek: how much it had read of the version that it last loaded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub had_read: Option<Extent>,
    /// A user was behind, and one of its programs has loaded this version. The others may not have.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_caught_up: bool,
    /// A user has saved this version, and read nothing there since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_own_save: bool,
    /// A user has read an older version since last saving there, or a client has had one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_older: bool,
    /// A later version that it has only copied to another file. It may delete that, but not save over it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_copied: Option<OpId>,
    /// A previewer read it, which says nothing of the programs that it starts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_preview: bool,
    /// It came from a former folder at that path, and says nothing of the others that this one has had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inherited_at: Option<PathKey>,
    /// The user that a process was acting for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uid: Option<u32>,
    /// Only in a row of its own. Otherwise it is in [`Memory::behind`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spilled_behind: Option<Behind>,
    /// Likewise: how many events [`Memory::meanwhile`] had counted when it got that row.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spilled_after: Option<u64>,
    /// It counts as a reader for opens through which it was seen to read nothing, as `flock` makes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_only_opened: bool,
    /// It is a reader only by reading back what the same process had written.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_only_read_back: bool,
    /// A process has written there only by appending, or a user did so last. So it holds no version.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_only_appended: bool,
    /// See [`Self::held`].
    #[serde(default, skip_serializing_if = "Extent::is_most")]
    pub most_held: Extent,
    /// A process has read as much of this version as it held of the others, or has made it by
    /// changing parts of such a one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_reread: bool,
    /// A process had had another version before it read this one, and may still hold that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub held_another: bool,
    /// The first rename or deletion at the name since its owner last had the file there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_move: Option<OpId>,
}

/// Stands for a folder's path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PathKey([u8; 8]);

impl PathKey {
    pub fn of(path: &DrivePath) -> Self {
        let hash = blake3::hash(&path.to_bytes());
        Self(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }
}

/// How much of its base an owner has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Extent {
    Bytes(u64),
    /// Less than half was seen to be read.
    Unknown,
    /// Or it wrote that version.
    #[default]
    Most,
}

impl Extent {
    pub const NOTHING: Self = Self::Bytes(0);

    fn is_most(&self) -> bool {
        *self == Self::Most
    }
}

/// How an owner came by its base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    Missing,
    /// It is a copier, and took over what its user knew before it looked at the file.
    Copying,
    /// It has only written the file.
    Saving,
    Reading,
}

impl Record {
    pub fn new(owner: Owner, base: Base, origin: Origin) -> Self {
        let outlasts_file = has_loaded(owner, origin);
        Self {
            owner,
            base,
            origin,
            outlasts_file,
            until_ns: None,
            has_claimed: false,
            extent: Extent::Most,
            had_read: None,
            has_caught_up: false,
            is_own_save: false,
            has_older: false,
            has_copied: None,
            is_preview: false,
            inherited_at: None,
            uid: None,
            spilled_behind: None,
            spilled_after: None,
            has_only_opened: false,
            has_only_read_back: false,
            has_only_appended: false,
            most_held: Extent::Most,
            has_reread: false,
            held_another: false,
            first_move: None,
        }
    }

    /// `owner` is the caller, its user or one of its ancestors.
    pub fn by(caller: &Caller, owner: Owner, base: Base, origin: Origin) -> Self {
        let uid = (owner == Owner::Process(caller.process)).then_some(caller.uid);
        Self { uid, ..Self::new(owner, base, origin) }
    }

    pub fn user(&self) -> Option<u32> {
        match self.owner {
            Owner::User(uid) => Some(uid),
            Owner::Process(_) => self.uid,
        }
    }

    pub fn has_read(&self) -> bool {
        self.origin == Origin::Reading && !self.has_only_opened
    }

    /// The most that a process has had of any version there, by reading it or by writing all of it.
    pub fn held(&self) -> Extent {
        match self.origin {
            Origin::Missing | Origin::Copying => Extent::NOTHING,
            Origin::Saving | Origin::Reading => self.most_held,
        }
    }

    pub fn holds_at(&self, wall_ns: i64) -> bool {
        self.until_ns.is_none_or(|until_ns| wall_ns < until_ns)
    }
}

/// Such a process holds the file's content, so its save contests a colleague's deletion.
pub(crate) fn has_loaded(owner: Owner, origin: Origin) -> bool {
    matches!(owner, Owner::Process(_)) && origin == Origin::Reading
}

/// All that is remembered of one name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Memory {
    /// Least recently changed first.
    pub records: Vec<Record>,
    /// Until when each user's miss counts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub misses: Vec<(u32, i64)>,
    /// Some records are in [`Bases::spilled`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_spilled: bool,
    /// What those have yet to be told.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub meanwhile: Option<Box<Meanwhile>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub departure: Option<Departure>,
    /// The folders that left the name before that, latest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier: Vec<Departure>,
    /// What was known at this name in that former folder, and in those before it, is known here too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inherited: Option<(FileId, PathKey)>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leads: Vec<Lead>,
    /// It is apart from the records, so that no rule about those can clear it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub behind: Vec<Behind>,
    /// Processes below one that is behind, whose children have loaded what that one missed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub informed: Vec<ProcessId>,
    /// Whose program last saved there, unless a colleague has since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub saved_by: Option<Party>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub emptier: Option<Emptier>,
    /// Kept until this workstation fills the name, if the user who emptied it had missed a version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved: Option<Moved>,
    /// The last version that was made here by renaming a colleague's work.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy: Option<OpId>,
    /// The last version that several programs made between them, so that none of them speaks for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub joint_save: Option<OpId>,
    /// It stays when that version has been deleted, or saved over here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missed: Option<Missed>,
    /// A new file that programs were already changing when the hub put it into a colleague's equal one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overtaken: Option<OpId>,
    /// Earliest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub away: Vec<Away>,
}

/// A symlink's old target, whose bases go to whatever comes to a name, or to `rest` below that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lead {
    pub from: LinkTarget,
    pub rest: Vec<Vec<u8>>,
    pub kind: LeadKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LeadKind {
    /// The link had this very name, so users knew it too.
    Here,
    /// It came through a new link. A user's other programs may mean the target by its own name.
    Onward,
    /// The target itself had the link's name, so what is there now may be a copy of it.
    Relocated,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LinkTarget {
    File(Spot),
    Folder(FileId),
}

/// The process that last emptied a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Emptier {
    pub process: ProcessId,
    /// The version that it removed, and its base there until then.
    pub had: [Option<OpId>; 2],
    /// The file went to a name that is neither a backup's nor a passing one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_kept_file: bool,
}

/// The file that a process has taken from a name. It was renamed if its node has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moved {
    pub by: ProcessId,
    pub node: NodeId,
    pub version: OpId,
}

/// What last left a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Departure {
    /// A file, by a change made here. It is forgotten when this workstation fills the name.
    File {
        wall_ns: i64,
        /// What was seen, if it is a colleague's or left by a move, which does not check that.
        version: Option<OpId>,
        was_render: bool,
    },
    /// `wall_ns` is `None` if a colleague moved or deleted it.
    Folder {
        folder: FileId,
        wall_ns: Option<i64>,
        /// The process here that renamed it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        mover: Option<ProcessId>,
    },
}

impl Memory {
    pub fn set(&mut self, record: Record) {
        if !self.records.contains(&record) {
            self.records.retain(|other| other.owner != record.owner);
            self.records.push(record);
        }
    }

    /// As at one name, a miss never replaces a base, and nobody catches up.
    pub fn take_bases(&mut self, other: &Memory) {
        for &record in &other.records {
            let mut own = self.records.iter().filter(|it| it.owner == record.owner);
            if record.origin != Origin::Missing || own.all(|it| it.origin == Origin::Missing) {
                self.set(record);
            }
        }
        other.behind.iter().for_each(|it| self.put_behind(*it));
    }

    /// This workstation has put a `version` at the name, or a folder. A miss is about colleagues'
    /// files, so a process that had one may replace this version, and still no other.
    pub fn note_filled(&mut self, version: Option<OpId>) {
        self.note_filled_for(version, None);
    }

    /// The misses of other parties stand, as they are colleagues too.
    pub fn note_filled_for(&mut self, version: Option<OpId>, by: Option<Party>) {
        self.records.retain(|record| version.is_some() || record.origin != Origin::Missing);
        let misses = self.records.iter_mut().filter(|it| it.origin == Origin::Missing);
        for record in misses.filter(|it| by.is_none_or(|by| !it.is_apart_from(by))) {
            let base = version.map_or(record.base, Base::Edited);
            *record = Record { uid: record.uid, ..Record::new(record.owner, base, record.origin) };
        }
        self.misses.retain(|(uid, _)| by.is_some_and(|by| by.uid() != *uid));
        self.departure.take_if(|it| matches!(it, Departure::File { .. }));
        self.moved = None;
    }

    /// It matters only while a program here may yet save at the name by what it knew.
    pub fn forget_news_if_unknown(&mut self) {
        if self.records.is_empty() && self.departure.is_none() {
            (self.missed, self.overtaken) = (None, None);
        }
    }

    fn shift_terms(&mut self, by_ns: i64) {
        let records = self.records.iter_mut().flat_map(|it| &mut it.until_ns);
        let ends = self.misses.iter_mut().map(|(_, until_ns)| until_ns).chain(records);
        ends.for_each(|until_ns| *until_ns = until_ns.saturating_add(by_ns));
    }
}

pub(crate) struct Bases {
    pub names: DiskTable<b'B', FileId, NameKey, Memory>,
    pub spilled: DiskTable<b'P', FileId, (NameKey, ProcessId), Record>,
    /// How many rows it has got, and how many it kept, at its last pruning.
    pub spills: [usize; 2],
    /// Stored terms end that much earlier than they do by the wall clock.
    pub steps: ClockSteps,
    /// The bases that reads have begun, since the rows were last taken.
    pub first_reads: Vec<(Spot, Record)>,
}

fn spilled_key(spot: &Spot, process: ProcessId) -> (FileId, (NameKey, ProcessId)) {
    (spot.folder, (spot.key.clone(), process.canonical()))
}

impl Bases {
    pub fn new(disk: &Arc<dyn StoredRows>) -> Self {
        let (names, spilled) = (DiskTable::new(disk.clone()), DiskTable::new(disk.clone()));
        Self {
            names,
            spilled,
            spills: [0; 2],
            steps: ClockSteps::default(),
            first_reads: Vec::new(),
        }
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.names.take_rows(out);
        self.spilled.take_rows(out);
        self.steps.take_rows(out);
    }

    /// It is sure to include whatever records `processes` have there.
    pub fn get(&self, spot: &Spot, processes: &[ProcessId]) -> Memory {
        let mut memory = self.names.get(&(spot.folder, spot.key.clone())).unwrap_or_default();
        memory.shift_terms(self.steps.total_ns());
        processes.iter().filter(|it| it.is_client()).for_each(|it| memory.reinstate(*it));
        for &process in if memory.has_spilled { processes } else { &[] } {
            if memory.records.iter().all(|record| record.owner != Owner::Process(process)) {
                let spilled = self.spilled.get(&spilled_key(spot, process));
                spilled.into_iter().for_each(|it| memory.unspill(it));
            }
        }
        memory
    }

    pub fn update(
        &mut self,
        spot: &Spot,
        processes: &[ProcessId],
        change: impl FnOnce(&mut Memory),
    ) {
        let mut memory = self.get(spot, processes);
        for &process in processes.iter().filter(|_| memory.has_spilled) {
            let was_spilled = self.spilled.remove(&spilled_key(spot, process)).is_some();
            self.spills[0] = self.spills[0].saturating_sub(was_spilled.into());
        }
        change(&mut memory);
        let mut excess = memory.records.len().saturating_sub(bound(MAX_RECORDS_IN_ROW));
        memory.has_spilled |= excess > 0;
        self.spills[0] += excess;
        let spilled_after = memory.meanwhile.as_ref().map(|it| it.count);
        memory.records.retain(|record| match record.owner {
            Owner::Process(process) if excess > 0 => {
                let spilled_behind =
                    memory.behind.extract_if(.., |it| it.owner == record.owner).next();
                let record = Record { spilled_behind, spilled_after, ..*record };
                self.spilled.insert(spilled_key(spot, process), record);
                excess -= 1;
                false
            }
            _ => true,
        });
        memory.shift_terms(-self.steps.total_ns());
        memory.saved_by.take_if(|_| memory.records.is_empty());
        memory.joint_save.take_if(|_| memory.records.is_empty());
        memory.forget_news_if_unknown();
        let key = (spot.folder, spot.key.clone());
        if memory == Memory::default() {
            self.names.remove(&key);
        } else {
            self.names.insert(key, memory);
        }
    }

    /// They stay at `from` too, as a hub that is restored may not merge the two again.
    pub fn copy_folder(&mut self, from: FileId, into: FileId) {
        let names = self.names.group(&from).into_iter().map(|it| it.0);
        let parts = names.flat_map(|key| {
            let parts = self.parts(&Spot { folder: from, key: key.clone() });
            parts.into_iter().map(move |it| (key.clone(), it))
        });
        for (key, copied) in Vec::from_iter(parts) {
            self.update(&Spot { folder: into, key }, &copied.processes(), |memory| {
                memory.take_bases(&copied);
                memory.misses.extend(copied.misses);
                memory.away.extend(copied.away);
                memory.earlier.extend(copied.earlier);
                memory.copy = copied.copy.or(memory.copy);
                memory.joint_save = copied.joint_save.or(memory.joint_save);
                memory.missed = copied.missed.or(memory.missed);
                memory.overtaken = copied.overtaken.or(memory.overtaken);
                memory.emptier = copied.emptier.or(memory.emptier);
                memory.departure = copied.departure.or(memory.departure);
            });
        }
    }
}
