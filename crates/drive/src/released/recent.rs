//! Queue format 4 kept every decided change whole, to send it again to a hub that had lost it.
//!
//! Each becomes a remembered change. All else that it kept for that is deleted. If it was still
//! sending, the hub is asked what it lacks, and the saves among those are recovered.

use std::io;
use std::ops::Range;

use rushes_format::MachineId;
use rushes_ledger::{DrivePath, FileId, OpId, Operation, Place, Time, Verdict};
use serde::{Deserialize, Serialize};

use super::take_table;
use crate::salvage::Past;
use crate::salvage::remembered::{Remembered, Way};
use crate::{Drive, Row, StoredRows};

/// What had been seen of folders, files and reservations, to keep the view from going back.
/// Each start deletes these tables, so their tags can never be used again.
const SIGHTINGS: &[u8] = b"uwvgUlEN";
/// The files among them that the hub had contradicted.
const AWAITED: u8 = b'w';
const ROWS_AT_ONCE: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Commit {
    submission: Submission,
    verdict: Option<Verdict>,
    path: DrivePath,
    folders: Vec<FileId>,
}

#[derive(Serialize, Deserialize)]
struct Submission {
    operation: Operation,
}

#[derive(Serialize, Deserialize)]
struct Span {
    unsent: Range<u64>,
    last_forgotten: Option<OpId>,
    last_notice: Time,
    last_lost_notice: Time,
    #[serde(default)]
    machines: Vec<MachineId>,
}

impl Drive {
    pub(super) fn convert_commits(
        &mut self,
        disk: &dyn StoredRows,
        deletions: &mut Vec<Row>,
    ) -> io::Result<()> {
        let mut commits = take_table::<b'K', ((), u64), Commit>(disk, &mut self.needless)?;
        let spans = take_table::<b'k', (), Span>(disk, deletions)?;
        // The span goes with the conversion. Commits that outlast it have been converted.
        commits.retain(|_| !spans.is_empty());
        for ((), span) in spans {
            let Span { unsent, last_forgotten, last_notice, last_lost_notice, machines } = span;
            let is_in_doubt = !unsent.is_empty();
            *self.salvage.edit() =
                Past { is_in_doubt, last_notice, last_lost_notice, machines, ..Past::default() };
            if let Some((id, (_, oldest))) = last_forgotten.zip(commits.first()) {
                self.salvage.saves.note_forgotten(id, oldest.submission.operation.made);
            }
        }
        for (_, Commit { submission, verdict, path, folders }) in commits {
            let Operation { id, made, change, .. } = submission.operation;
            if let Some(deed) = self.deed_of(change, verdict.as_ref()) {
                let way =
                    folders.into_iter().zip(path.0).map(|(folder, name)| Place { folder, name });
                let (way, proof) = (Way(way.collect()), Default::default());
                let (from, base) = (None, None);
                self.remember_change(Remembered { id, made, way, deed, proof, from, base });
            }
        }
        if !disk.scan(&[AWAITED], &[AWAITED], 1)?.is_empty() {
            // The view is about to go back. No hub knows this position, so its user is told.
            self.standing.position.hash ^= 1;
            self.record_standing();
        }
        for &tag in SIGHTINGS {
            let mut from = vec![tag];
            while let page = disk.scan(&[tag], &from, ROWS_AT_ONCE)?
                && let Some((last, _)) = page.last()
            {
                from = [last, &[0][..]].concat();
                deletions.extend(page.into_iter().map(|(key, _)| (key, None)));
            }
        }
        Ok(())
    }
}
