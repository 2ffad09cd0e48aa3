//! What is remembered of programs only in memory, as a restart hands it over.

use std::collections::VecDeque;

use rushes_ledger::{OpId, Spot};
use serde::{Deserialize, Serialize};

use super::Programs;
use super::bases::Bases;
use super::loads::{Loads, LockFile};
use crate::ProcessId;
use crate::rules::lock_files::Vigil;
use crate::terms::Order;

/// A build must read its predecessors', so only add.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct PartingOfPrograms {
    ordered_copies: VecDeque<Order>,
    vigils: VecDeque<Vigil>,
    lock_files: Vec<(Spot, ProcessId, Option<ProcessId>)>,
    makers: VecDeque<(OpId, u32)>,
}

impl Programs {
    pub fn parting(&self) -> PartingOfPrograms {
        let Self {
            ordered_copies,
            vigils,
            loads: Loads { lock_files, makers, .. },
            // The disk has these, and the counts begin again.
            bases: Bases { names: _, spilled: _, steps: _, first_reads: _, spills: _ },
            departed_readers: _,
            // At worst, a colleague gets two notices for one piece of work.
            works: _,
        } = self;
        PartingOfPrograms {
            ordered_copies: ordered_copies.clone(),
            vigils: vigils.clone(),
            lock_files: lock_files
                .iter()
                .map(|it| (it.spot.clone(), it.maker, it.script))
                .collect(),
            makers: makers.clone(),
        }
    }

    pub fn take_parting_over(&mut self, parting: PartingOfPrograms) {
        let PartingOfPrograms { ordered_copies, vigils, lock_files, makers } = parting;
        let lock_files = lock_files
            .into_iter()
            .map(|(spot, maker, script)| LockFile { spot, maker, script })
            .collect();
        (self.ordered_copies, self.vigils) = (ordered_copies, vigils);
        (self.loads.lock_files, self.loads.makers) = (lock_files, makers);
    }
}
