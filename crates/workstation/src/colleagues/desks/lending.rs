//! This desk's answers to colleagues who read its saved work. Their rights are checked at each one.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::Bytes;
use hashlink::LruCache;
use parking_lot::Mutex;
use rushes_drive::{DeskAnswer, DeskContent, DeskQuestion, Drive, Now, Sought, Stop};
use rushes_format::MachineId;
use rushes_ledger::{DrivePath, FileId, OpId};
use rushes_staging::{Piece, Snapshot, StoredFiles};
use rushes_wire::{Due, Priority, Responder};

use super::{DeskProtocol, LOAN_TIME, PART_BYTES, Request, Response};
use crate::Parts;
use crate::publish::Fetcher;

/// Of those that are not in the middle of being read. A small save's bytes are in memory. One that is
/// no longer lent is found again, unless it has been replaced.
const MAX_IDLE_LOANS: usize = 256;

type Save = (DrivePath, OpId);

/// The saves that colleagues have lately looked up or read, which outlast their replacement.
#[derive(Default)]
pub(super) struct Loans(Mutex<Lent>);

struct Lent {
    /// They have only been looked up, or their readers have had them whole.
    idle: LruCache<Save, Loan>,
    /// Only time ends these.
    in_use: LruCache<Save, Loan>,
}

#[derive(Clone)]
struct Loan {
    bytes: Snapshot,
    project: FileId,
    used: Instant,
}

impl Default for Lent {
    fn default() -> Self {
        Self { idle: LruCache::new(MAX_IDLE_LOANS), in_use: LruCache::new_unbounded() }
    }
}

impl Lent {
    fn get_mut(&mut self, save: &Save) -> Option<&mut Loan> {
        self.in_use.get_mut(save).or_else(|| self.idle.get_mut(save))
    }

    fn note_read(&mut self, save: &Save) {
        if self.idle.peek(save).is_some_and(|it| it.bytes.len() > PART_BYTES) {
            self.in_use.extend(self.idle.remove_entry(save));
        }
    }
}

impl Loans {
    pub fn end_unused(&self) {
        let Lent { idle, in_use } = &mut *self.0.lock();
        for loans in [idle, in_use] {
            while loans.iter().next().is_some_and(|(_, it)| it.used.elapsed() >= LOAN_TIME) {
                loans.remove_lru();
            }
        }
    }
}

/// `caller` is as its certificate says. The server has turned it away if it is known to be revoked.
pub(in crate::colleagues) async fn answer(
    parts: Arc<Parts>,
    caller: MachineId,
    request: Request,
    mut responder: Responder<DeskProtocol>,
) {
    if responder.take_turn().await.is_err() {
        return;
    }
    let answering = async {
        super::vetting::vet(&parts, caller).await?;
        match request {
            Request::List(question) => {
                let answer = list(&parts, caller, &question).await?;
                anyhow::Ok((Response::List(answer), Bytes::new(), Priority::Waiting))
            }
            Request::Read { path, version, part } => {
                let bytes = read(&parts, caller, (path, version), part).await?;
                Ok((Response::Part, bytes, Priority::Streaming))
            }
        }
    };
    let answer = tokio::select! {
        answer = answering => answer,
        () = responder.cancelled() => return,
    };
    let failed = |why| (Response::Failed(format!("{why}")), Bytes::new(), Priority::Waiting);
    let (response, bytes, priority) = answer.unwrap_or_else(failed);
    responder.finish(response, bytes, priority);
}

async fn list(parts: &Parts, caller: MachineId, question: &DeskQuestion) -> Result<DeskAnswer> {
    let answer = parts.local.patiently(|drive, now| {
        let answer = drive.show_to_colleague(now, caller, question)?;
        if let (Sought::Name(_), DeskAnswer::Entries { entries, .. }) = (&question.sought, &answer)
            && let [entry] = &entries[..]
            && matches!(entry.content, DeskContent::Queued { .. })
        {
            let mut path = question.folder.clone();
            path.0.push(entry.name.clone());
            // If it cannot be read, the first read will say so.
            _ = lend(parts, drive, now, caller, &(path, entry.version));
        }
        Ok(answer)
    });
    Ok(answer.await?)
}

/// Staged bytes go once they are replaced or committed, so this takes them under the drive's lock.
fn lend(
    parts: &Parts,
    drive: &mut Drive,
    now: Now,
    caller: MachineId,
    save: &(DrivePath, OpId),
) -> Result<Result<Snapshot>, Stop> {
    let loans = &mut *parts.colleagues.desks.loans.0.lock();
    if let Some(loan) = loans.get_mut(save).filter(|it| drive.may_show(caller, it.project)) {
        loan.used = Instant::now();
        return Ok(Ok(loan.bytes.clone()));
    }
    let (project, saved) = drive.save_for_colleague(now, caller, &save.0)?;
    let mut begin = || {
        ensure!(saved.version == save.1, "that save has been replaced");
        let bytes = parts.local.bytes_of(&saved.content)?;
        loans
            .idle
            .insert(save.clone(), Loan { bytes: bytes.clone(), project, used: Instant::now() });
        Ok(bytes)
    };
    Ok(begin())
}

async fn read(
    parts: &Parts,
    caller: MachineId,
    save: (DrivePath, OpId),
    part: u64,
) -> Result<Bytes> {
    let bytes =
        parts.local.patiently(|drive, now| lend(parts, drive, now, caller, &save)).await??;
    parts.colleagues.desks.loans.0.lock().note_read(&save);
    let start = part.saturating_mul(PART_BYTES).min(bytes.len());
    let staged = bytes.clone();
    let pieces = tokio::task::spawn_blocking(move || staged.read(start, PART_BYTES)).await??;
    if let [Piece::Bytes(whole)] = &pieces[..] {
        return Ok(whole.clone());
    }
    // The asker is not given the files that an edit is built on, as they may be another project's.
    let source = Fetcher(&parts.swarm, Due::NEXT);
    Ok(bytes.fetch(start..start + PART_BYTES, &StoredFiles::new(&source)).await?.into())
}

#[cfg(test)]
mod tests {
    use rushes_format::{BlockId, BlockKey, FileRef};

    use super::*;

    #[test]
    fn y32_a_save_that_is_being_read_outlasts_any_number_of_lookups() {
        let save = |sequence| (DrivePath::default(), OpId { incarnation: 1, sequence });
        let bytes = Snapshot::stored(FileRef {
            root: BlockId([0; 32]),
            key: BlockKey([0; 32]),
            size: 2 * PART_BYTES,
        });
        let (loan, mut lent) =
            (Loan { bytes, project: FileId::ROOT, used: Instant::now() }, Lent::default());
        for number in 0..1000 {
            lent.idle.insert(save(number), loan.clone());
            lent.note_read(&save(0));
        }
        assert!(lent.get_mut(&save(0)).is_some() && lent.get_mut(&save(1)).is_none());
    }
}
