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

/// A small save's bytes are in memory. One that is no longer lent is found again, unless it has been replaced.
const MAX_LOANS: usize = 256;

/// The saves that colleagues have lately looked up or read, which outlast their replacement.
pub(super) struct Loans(Mutex<LruCache<(DrivePath, OpId), Loan>>);

#[derive(Clone)]
struct Loan {
    bytes: Snapshot,
    project: FileId,
    used: Instant,
}

impl Default for Loans {
    fn default() -> Self {
        Self(LruCache::new(MAX_LOANS).into())
    }
}

impl Loans {
    pub fn end_unused(&self) {
        let mut loans = self.0.lock();
        while loans.iter().next().is_some_and(|(_, it)| it.used.elapsed() >= LOAN_TIME) {
            loans.remove_lru();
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
        loans.insert(save.clone(), Loan { bytes: bytes.clone(), project, used: Instant::now() });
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
