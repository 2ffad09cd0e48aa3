//! What a drive says as it makes way for another. A [`Handover`] has what a crash must not lose, and this has the
//! rest. Without it, changes are sent sooner and a save may conflict needlessly.
//!
//! The state is taken apart field by field, so that a new field does not compile until someone has decided.

use std::collections::BTreeMap;

use rushes_format::codec;
use rushes_ledger::{FileId, OpId, Quota};
use rushes_programs::PartingOfPrograms;
use serde::{Deserialize, Serialize};

use super::Drive;
use crate::state::queue::CarriedProgress;
use crate::{Handover, Now};

/// A build must read its predecessors', so only add.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Parting {
    progress: Vec<(OpId, CarriedProgress)>,
    programs: PartingOfPrograms,
    touched_ns: BTreeMap<FileId, i64>,
    quotas: BTreeMap<FileId, Quota>,
}

impl Drive {
    /// For [`Handover::parting`]. It holds only if the rows are on disk as they are now, and nothing more is sent.
    pub fn parting(&self, now: Now) -> Vec<u8> {
        let Self {
            queue,
            programs,
            touched_ns,
            quotas,
            // The disk has these.
            standing: _,
            recorded: _,
            withheld: _,
            flocked: _,
            unsaved: _,
            abandoned: _,
            mirror: _,
            reservations: _,
            notices: _,
            salvage: _,
            standbys: _,
            // The handover has these, and each open draft is carried with its bytes.
            nodes: _,
            locks: _,
            sweeps: _,
            followed: _,
            watching: _,
            drafts: _,
            // Each process has its own.
            settings: _,
            machine: _,
            incarnation: _,
            id_secret: _,
            sequence: _,
            desk_questions: _,
            keep_handover: _,
            left_by_commands: _,
            // The disk has them as unfinished.
            left_by_shells: _,
            // It asks the hub again.
            online: _,
            is_stalled: _,
            listings: _,
            walks: _,
            has_missed_notices: _,
            // These are for changes that are under way, which a restart waits for.
            lately_refused: _,
            crossings: _,
            // A start works these out again, or the runtime says them.
            eviction: _,
            kept_folders: _,
            next_warning_check: _,
            emptied_in_purged: _,
            converted: _,
            needless: _,
            // They are taken after each call.
            tasks: _,
            view_changed: _,
        } = self;
        codec::encode(&Parting {
            progress: queue.parting(now),
            programs: programs.parting(),
            touched_ns: touched_ns.clone(),
            quotas: quotas.clone(),
        })
    }

    pub(crate) fn take_parting_over(&mut self, now: Now, handover: &Handover) {
        let Parting { progress, programs, touched_ns, quotas } =
            codec::decode(&handover.parting).unwrap_or_default();
        self.queue.take_parting_over(now, progress, Self::WAIT_AFTER_START);
        self.programs.take_parting_over(programs);
        (self.touched_ns, self.quotas) = (touched_ns, quotas);
    }
}
