//! Notes in the record what each system call showed its program, and what the program meant by it.
//!
//! It goes by names, as a program does, and knows nothing of the drive's bases or queue.

mod guarding;
mod knowing;
mod owning;
mod removing;
mod writing;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rushes_drive::{DraftId, Drive, NodeId, ProcessId};
use rushes_format::MachineId;
use rushes_ledger::{FileId, NameKey, OpId};

use super::mount::Location;
use super::record::{Bytes, Contents, Grounds, LastSave, Remains, Writing};
use super::workstation::Run;

/// From the open until `close` is called.
pub struct OpenFile {
    node: NodeId,
    draft: DraftId,
    at: Location,
    standing: Standing,
    /// It was opened to replace content, which half a save must leave alone.
    is_replacing: bool,
    writing: Writing,
    /// Its last `fsync`: the save's index, until it writes again.
    synced: Option<usize>,
    /// What other writers have saved of its draft, which holds its own writes too, and where.
    shared_saves: Vec<(Location, Contents)>,
    /// Its name was given to another file while it was not shown there, so it may still save there.
    was_hidden: bool,
}

/// What other programs here have done to an open file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    InPlace,
    Renamed,
    /// Unlinked or replaced.
    Nameless,
}

#[derive(Default)]
pub struct Draft {
    /// All that it has held, in order.
    stages: Vec<Bytes>,
    saves: Vec<Contents>,
    pub openers: u32,
    /// What the last program to truncate it knew, and the version that the name showed then.
    truncated_on: Option<(Grounds, Option<OpId>)>,
    /// The last program to write to it was killed.
    is_cut_short: bool,
    has_renderer: bool,
    /// How many transactions the journal had taken when each other program first changed it.
    editors: BTreeMap<ProcessId, u64>,
}

/// Why a program renames a file.
#[derive(Clone)]
pub enum Motive {
    /// To go on working with it there.
    Move,
    /// To get it out of the way of a save.
    Backup,
    /// It is the temporary file of a save, and was written like this.
    Save(Writing),
}

fn only(bytes: &Bytes) -> Contents {
    Rc::new(RefCell::new(vec![bytes.clone()]))
}

impl Run {
    fn key(&self, drive: &Drive, at: &Location) -> Option<(MachineId, FileId, NameKey)> {
        Some((self.machine.id, drive.file_id(at.folder)?, at.name.key()))
    }

    pub fn is_being_written(&self, draft: DraftId) -> bool {
        self.open_files.borrow().values().any(|it| it.draft == draft)
    }

    /// The file's program has died, or does not know where the file is.
    fn note_remains(&self, file: &OpenFile) {
        let mut record = self.world.record.borrow_mut();
        let (stages, after) =
            (self.drafts.borrow()[&file.draft].stages.clone(), record.saves.len());
        record.remains.push(Remains {
            machine: self.machine.id,
            at: file.at.clone(),
            stages,
            after,
        });
    }

    /// The crash has left only the first `kept` transactions, and so perhaps not the one that said
    /// who else was writing a frame.
    pub fn note_lost_records(&self, kept: u64) {
        let (drafts, disk) = (self.drafts.borrow(), self.machine.disk.borrow());
        let open = drafts.iter().filter(|(id, it)| {
            it.has_renderer
                && it.editors.values().any(|before| kept <= *before)
                && disk.drafts.contains_key(id)
        });
        self.world
            .record
            .borrow_mut()
            .rendered
            .extend(open.flat_map(|(_, it)| it.stages[1..].to_vec()));
    }

    pub fn note_crash(&self) {
        self.open_files.borrow().values().for_each(|file| self.note_remains(file));
        let record = &mut *self.world.record.borrow_mut();
        // An empty file is saved only at the release, which follows `close`.
        let (drafts, disk) = (self.drafts.borrow(), self.machine.disk.borrow());
        let unreleased = drafts.iter().filter(|(id, _)| disk.drafts.contains_key(id));
        let closes = unreleased.flat_map(|(_, draft)| &draft.saves);
        for empty in closes.filter(|it| it.borrow()[0].is_empty()) {
            let saves = record.saves.iter_mut().filter(|it| Rc::ptr_eq(&it.contents, empty));
            saves.for_each(|it| it.is_scrapped = true);
        }
        let is_certain = |last: &LastSave| {
            record.saves[last.index].acknowledged.is_some() && last.respelling.is_none()
        };
        record.last_saves.retain(|key, last| key.0 != self.machine.id || is_certain(last));
    }
}
