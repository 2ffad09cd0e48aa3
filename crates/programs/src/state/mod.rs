//! What is remembered of programs.

pub mod bases;
pub mod behind;
pub mod drafts;
pub mod loads;
pub mod parting;
pub mod party;
mod works;
pub mod writers;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use rushes_format::codec;
use rushes_ledger::FileId;
use rushes_rows::{Row, StoredRows};

use self::bases::Bases;
use self::loads::Loads;
use self::works::Works;
use crate::Now;
use crate::rules::lock_files::Vigil;
use crate::rules::readers::DepartedReaders;

/// Who has known what. A drive holds it, and cannot look inside.
pub struct Programs {
    pub(crate) bases: Bases,
    pub(crate) loads: Loads,
    pub(crate) works: Works,
    pub(crate) departed_readers: DepartedReaders,
    pub(crate) ordered_copies: VecDeque<crate::terms::Order>,
    pub(crate) vigils: VecDeque<Vigil>,
}

impl Programs {
    pub fn load(disk: &Arc<dyn StoredRows>) -> io::Result<Self> {
        let (mut bases, loads) = (Bases::new(disk), Loads::new(disk.clone()));
        bases.steps.load(&**disk)?;
        let departed_readers = DepartedReaders::uncached(disk.clone());
        let (works, ordered_copies, vigils) = Default::default();
        Ok(Self { bases, loads, works, departed_readers, ordered_copies, vigils })
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.bases.take_rows(out);
        self.loads.take_rows(out);
        self.departed_readers.take_rows(out);
    }

    /// The bases that reads have begun, for `recover_first_read`.
    pub fn take_first_reads(&mut self) -> Vec<Vec<u8>> {
        self.bases.first_reads.drain(..).map(|it| codec::encode(&it)).collect()
    }

    /// Notices jumps of the wall clock.
    pub fn observe(&mut self, now: Now) {
        self.bases.steps.observe(now);
    }

    pub fn has_bases_in(&self, folder: FileId) -> bool {
        self.bases.names.has_group(&folder)
    }

    /// The hub has merged two folders.
    pub fn copy_folder(&mut self, from: FileId, into: FileId) {
        self.bases.copy_folder(from, into);
    }

    pub fn end_scripts(&mut self) {
        self.works.end_scripts();
    }
}
