//! What each process and each user last read or saved at each name.
//!
//! Both survive a restart, since programs can outlive this one. Past the bounds the names used
//! longest ago are forgotten, and a save there is based on the version present when it opens the file.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::{FileId, OpId};
use serde::{Deserialize, Serialize};

use super::Slot;
use super::table::Table;
use crate::{Caller, ProcessId};

/// Names plus process records. Numbered frames are counted apart from everything else, so that
/// playing a few sequences does not push out the project file that was opened last week.
const MAX_RECORDS: [usize; 2] = [200_000, 50_000];
const MAX_PROCESSES_PER_NAME: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Base {
    pub file: FileId,
    pub version: OpId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProcessBase {
    process: ProcessId,
    pub base: Base,
    pub origin: Origin,
    /// That file has since lost the name, by a change made on this workstation.
    pub is_retired: bool,
    /// Recorded since the start, so its start time is surely not from an earlier boot.
    #[serde(skip)]
    is_of_this_boot: bool,
}

/// How a process came by its base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// It is a copier, and took over what its user had read before it looked at the file.
    Copying,
    /// It has only written the file.
    Saving,
    Reading,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Memory {
    users: Vec<(u32, Base)>,
    used: u64,
    /// Least recently changed first.
    #[serde(default)]
    processes: Vec<ProcessBase>,
    /// Stands for the processes that were dropped from the list: the oldest base among them, and
    /// their latest start. Using it can make a needless conflict, but never an overwrite.
    #[serde(skip)]
    dropped: Option<(Base, u64)>,
    /// Forgotten once this workstation saves or moves another file there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub departure: Option<Departure>,
}

/// The file or folder that last lost a name by a change made on this workstation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Departure {
    pub file: FileId,
    pub wall_ns: i64,
    /// Their bases at that moment.
    users: Vec<(u32, Base)>,
}

impl Memory {
    pub fn of_user(&self, uid: u32) -> Option<Base> {
        base_of(&self.users, uid)
    }

    /// The user's base from before the departure, unless they have read a later file there.
    pub fn former_of_user(&self, uid: u32) -> Option<Base> {
        base_of(&self.departure.as_ref()?.users, uid).filter(|_| self.of_user(uid).is_none())
    }

    pub fn of_process(&self, process: ProcessId) -> Option<ProcessBase> {
        let recorded = self.processes.iter().find(|record| record.process == process);
        recorded.copied().or_else(|| {
            let (base, latest_start) = self.dropped?;
            (process.started <= latest_start).then_some(ProcessBase {
                process,
                base,
                origin: Origin::Saving,
                is_retired: false,
                is_of_this_boot: true,
            })
        })
    }

    pub fn set_user(&mut self, uid: u32, base: Base) {
        self.users.retain(|(user, _)| *user != uid);
        // Most names have one of each, and there are many names.
        self.users.reserve_exact(1);
        self.users.push((uid, base));
    }

    pub fn set_process(&mut self, process: ProcessId, base: Base, origin: Origin) {
        let at = self.processes.iter().position(|record| record.process == process);
        let origin = at.map_or(origin, |at| self.processes[at].origin.max(origin));
        let record =
            ProcessBase { process, base, origin, is_retired: false, is_of_this_boot: true };
        if at.is_some_and(|at| self.processes[at] == record) {
            return;
        }
        self.processes.retain(|other| other.process != process);
        self.processes.reserve_exact(1);
        self.processes.push(record);
        if self.processes.len() > MAX_PROCESSES_PER_NAME
            && let oldest = self.processes.remove(0)
            && oldest.is_of_this_boot
        {
            let (_, latest_start) = self.dropped.get_or_insert((oldest.base, 0));
            *latest_start = oldest.process.started.max(*latest_start);
        }
    }

    /// The base from before a copier looked at the file. rsync looks from two processes, a parent
    /// and its child.
    pub fn before_copying(&self, copier: &Caller) -> Option<Base> {
        let earlier = self.processes.iter().rev().find(|record| {
            record.process == copier.process
                || (record.origin == Origin::Copying && copier.ancestors.contains(&record.process))
        });
        earlier.map(|record| record.base).or_else(|| self.of_user(copier.uid))
    }

    /// A child's save counts as its parent's. A parent that never touched the file needs no record.
    pub fn advance(&mut self, ancestors: &[ProcessId], base: Base) {
        let parents = self.processes.extract_if(.., |it| ancestors.contains(&it.process));
        let parents: Vec<_> = parents.map(|record| ProcessBase { base, ..record }).collect();
        self.processes.extend(parents);
    }

    pub fn forget_users(&mut self) {
        self.users.clear();
        self.departure.iter_mut().for_each(|departure| departure.users.clear());
    }

    fn records(&self) -> usize {
        1 + self.processes.len()
    }
}

#[derive(Default)]
struct Class {
    by_use: BTreeMap<u64, Slot>,
    records: usize,
}

#[derive(Default)]
pub(crate) struct Bases {
    pub names: Table<b'b', Slot, Memory>,
    classes: [Class; 2],
    clock: u64,
}

impl Bases {
    pub fn rebuild(&mut self) {
        for (slot, memory) in self.names.iter() {
            let class = &mut self.classes[class_of(slot)];
            class.by_use.insert(memory.used, slot.clone());
            class.records += memory.records();
            self.clock = self.clock.max(memory.used);
        }
    }

    pub fn update(&mut self, slot: &Slot, change: impl FnOnce(&mut Memory)) {
        let index = class_of(slot);
        let class = &mut self.classes[index];
        let mut memory = self.names.edit_volatile(slot).map_or_else(Memory::default, |memory| {
            class.by_use.remove(&memory.used);
            class.records -= memory.records();
            std::mem::take(memory)
        });
        let before = (memory.users.clone(), memory.processes.clone(), memory.departure.clone());
        change(&mut memory);
        self.clock += 1;
        memory.used = self.clock;
        class.by_use.insert(self.clock, slot.clone());
        class.records += memory.records();
        // Reading one version again, as playback does, writes nothing.
        if (&memory.users, &memory.processes, &memory.departure)
            == (&before.0, &before.1, &before.2)
        {
            self.names.insert_volatile(slot.clone(), memory);
        } else {
            self.names.insert(slot.clone(), memory);
        }
        while self.classes[index].records > MAX_RECORDS[index]
            && let Some((_, oldest)) = self.classes[index].by_use.pop_first()
        {
            self.take(&oldest);
        }
    }

    pub fn take(&mut self, slot: &Slot) -> Option<Memory> {
        let memory = self.names.remove(slot)?;
        let class = &mut self.classes[class_of(slot)];
        class.by_use.remove(&memory.used);
        class.records -= memory.records();
        Some(memory)
    }

    /// The name is being emptied or given to another file. A process that read or saved the old one
    /// knows nothing of that, and must not overwrite whatever comes next. Returns all that was known.
    pub fn retire(&mut self, slot: &Slot, by: Option<&Caller>) -> Option<Memory> {
        let memory = self.take(slot)?;
        let knows =
            |process| by.is_some_and(|by| by.process == process || by.ancestors.contains(&process));
        let unaware = memory.processes.iter().filter(|it| !knows(it.process));
        let unaware: Vec<_> = unaware.map(|it| ProcessBase { is_retired: true, ..*it }).collect();
        if !unaware.is_empty() {
            self.update(slot, |empty| empty.processes = unaware);
        }
        Some(memory)
    }

    /// Forgets the bases that are versions of `file`. What was known of earlier files there stays.
    pub fn forget_file(&mut self, slot: &Slot, file: FileId) {
        let Some(mut memory) = self.take(slot) else { return };
        memory.users.retain(|(_, base)| base.file != file);
        memory.processes.retain(|record| record.base.file != file);
        if !memory.users.is_empty() || !memory.processes.is_empty() || memory.departure.is_some() {
            self.put_back(slot, memory);
        }
    }

    /// Notes that `file` has left the name, where `known` is what [`Self::retire`] returned.
    pub fn note_departure(&mut self, slot: &Slot, file: FileId, wall_ns: i64, known: &Memory) {
        let departure = Departure { file, wall_ns, users: known.users.clone() };
        self.update(slot, |memory| memory.departure = Some(departure));
    }

    /// Undoes [`Self::retire`].
    pub fn put_back(&mut self, slot: &Slot, memory: Memory) {
        self.update(slot, |known| *known = memory);
    }

    pub fn merge_folder(&mut self, from: FileId, into: FileId) {
        let slots = self.names.range(Slot::start_of(from)..).map(|(slot, _)| slot);
        let slots: BTreeSet<_> = slots.take_while(|slot| slot.folder == from).cloned().collect();
        for slot in slots {
            if let Some(memory) = self.take(&slot) {
                self.update(&Slot { folder: into, key: slot.key }, |known| {
                    memory.users.iter().for_each(|&(uid, base)| known.set_user(uid, base));
                    for ProcessBase { process, base, origin, .. } in memory.processes {
                        known.set_process(process, base, origin);
                    }
                });
            }
        }
    }
}

fn base_of(users: &[(u32, Base)], uid: u32) -> Option<Base> {
    users.iter().find(|(user, _)| *user == uid).map(|(_, base)| *base)
}

/// 1 for a name such as `shot.1001.exr`, else 0.
fn class_of(slot: &Slot) -> usize {
    const FRAME_DIGITS: usize = 4;
    let stem = slot.key.0.rsplitn(2, |&byte| byte == b'.').nth(1).unwrap_or_default();
    usize::from(stem.iter().rev().take_while(|byte| byte.is_ascii_digit()).count() >= FRAME_DIGITS)
}
