//! Bases as an earlier release stored them.

use rushes_ledger::Base::Edited;
use rushes_ledger::{FileId, OpId, Spot};
use serde::{Deserialize, Serialize};

use crate::state::bases::{self as new, Owner, Record};
use crate::{Judge, ProcessId};

#[derive(Serialize, Deserialize)]
pub struct Memory {
    users: Vec<(u32, Base)>,
    #[serde(default)]
    processes: Vec<ProcessBase>,
    departure: Option<Departure>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Base {
    version: OpId,
}

#[derive(Serialize, Deserialize)]
struct ProcessBase {
    process: ProcessId,
    base: Base,
    origin: Origin,
    /// Its file has since lost the name, by a change made on this workstation.
    is_retired: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Origin {
    Copying,
    Saving,
    Reading,
}

/// The file or folder that last lost a name here, and its users' bases at that moment.
#[derive(Serialize, Deserialize)]
struct Departure {
    file: FileId,
    wall_ns: i64,
    users: Vec<(u32, Base)>,
}

impl Judge {
    pub fn take_released<'a>(&mut self, old: Memory, spots: impl Iterator<Item = &'a Spot>) {
        let mut memory = new::Memory::default();
        // First, so that a base read since then replaces these.
        if let Some(Departure { file, wall_ns, users }) = old.departure {
            users.iter().for_each(|user| memory.set(of_user(user)));
            memory.outlast_file(wall_ns);
            // Only a folder's departure was recorded at a name where nothing had been read.
            let is_folder = self.is_listed(file) || (users.is_empty() && old.processes.is_empty());
            memory.departure = Some(match is_folder {
                true => {
                    new::Departure::Folder { folder: file, wall_ns: Some(wall_ns), mover: None }
                }
                false => new::Departure::File { wall_ns, version: None, was_render: false },
            });
        }
        old.users.iter().for_each(|user| memory.set(of_user(user)));
        for ProcessBase { process, base, origin, is_retired } in old.processes {
            let origin = match origin {
                Origin::Copying => new::Origin::Copying,
                Origin::Saving => new::Origin::Saving,
                Origin::Reading => new::Origin::Reading,
            };
            let record = Record::new(Owner::Process(process), Edited(base.version), origin);
            memory.set(Record { outlasts_file: record.outlasts_file || is_retired, ..record });
        }
        spots.for_each(|spot| self.bases.update(spot, &[], |it| it.clone_from(&memory)));
    }
}

fn of_user((uid, base): &(u32, Base)) -> Record {
    Record::new(Owner::User(*uid), Edited(base.version), new::Origin::Reading)
}
