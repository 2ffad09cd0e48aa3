//! What this workstation has borrowed for its unsent copies between projects.
//!
//! A run of copies borrows whole projects, which keeps those from being purged. Once it ends, the
//! loan is narrowed to the contents that are still unsent.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rushes_format::BlockId;
use rushes_hub_api::HubError;
use rushes_ledger::limits::{MAX_BORROWED_PAGES, MAX_LISTED_IDS};
use rushes_ledger::{Action, Answer, FileId, Keeping, Query, Refusal};
use tokio::time::{sleep, timeout};

use super::gate::{LeaveToRefer, PATIENCE, projects};
use super::{look, unsent_roots};
use crate::{Parts, ask};

/// Copies closer than this are one run, which shares one loan of its whole project.
const RUN_GAP: Duration = Duration::from_secs(10);
const RETURN_INTERVAL: Duration = Duration::from_secs(1);

/// See [`Keeping::Borrow`].
pub(super) struct Loan {
    /// The projects that the hub may have recorded, and those that it has.
    asked: BTreeSet<FileId>,
    granted: BTreeSet<FileId>,
    roots: BTreeSet<BlockId>,
    /// What the hub has of [`Keeping::BorrowOnly`], unless that is in doubt.
    spared: Option<BTreeSet<BlockId>>,
    last_copy: Option<Instant>,
    /// The receipts' epoch when the hub was last asked. A hub that is restored begins another.
    epoch: u64,
    /// The hub will take no more pages, and each attempt costs room in the bucket.
    is_full: bool,
}

pub(super) async fn borrow(
    parts: &Arc<Parts>,
    project: FileId,
    roots: Vec<BlockId>,
) -> Result<LeaveToRefer> {
    let mut guard = parts.gate.loan.clone().lock_owned().await;
    let loan = known(parts, &mut guard).await?;
    parts.gate.has_borrowed.notify_one();
    if !loan.granted.contains(&project) {
        loan.asked.insert(project);
        let all = Vec::from_iter(loan.granted.iter().copied().chain([project]));
        parts.hub.manage(Action::Keep(Keeping::Borrow(all))).await?;
        loan.granted.insert(project);
    }
    loan.roots.extend(roots);
    loan.last_copy = Some(Instant::now());
    Ok(LeaveToRefer { _loan: Some(guard) })
}

async fn known<'a>(parts: &Arc<Parts>, loan: &'a mut Option<Loan>) -> Result<&'a mut Loan> {
    let epoch = parts.hub.roster().borrow().receipt_epoch;
    if loan.as_ref().is_none_or(|it| it.epoch != epoch) {
        let mut new = recorded(parts, epoch).await?;
        if let Some(mut old) = loan.take() {
            // Only a restart forgets which saves are such copies.
            old.roots.extend(new.spared.iter().flatten());
            (new.roots, new.last_copy) = (old.roots, old.last_copy);
            new.asked.append(&mut old.asked);
            new.spared = old.spared.and(new.spared);
        }
        *loan = Some(new);
    }
    Ok(loan.as_mut().expect("it has just been set"))
}

async fn recorded(parts: &Arc<Parts>, epoch: u64) -> Result<Loan> {
    let formerly = parts.local.with_drive(|drive, _| drive.former_ids());
    if !formerly.is_empty() {
        parts.hub.manage(Action::Keep(Keeping::TakeOverLoans(formerly))).await?;
    }
    // In this order, and with nothing taken as granted, as an earlier run's narrowing may yet arrive.
    let asked = BTreeSet::from_iter(projects(parts, Query::Borrowed).await?);
    let Answer::HeldBlocks(page) = ask::one(parts, Query::OwnBorrowedRoots).await? else {
        bail!(HubError::wrong_reply())
    };
    let spared = BTreeSet::from_iter(page.items);
    // Nothing else says which of an earlier run's saves were such copies.
    let roots = if asked.is_empty() { spared.clone() } else { look(parts, unsent_roots).await? };
    let (granted, spared) = (BTreeSet::new(), Some(spared));
    Ok(Loan { asked, granted, roots, spared, last_copy: None, epoch, is_full: false })
}

/// Narrows the loan to what its unsent copies refer to. Returns whether there is now none.
async fn give_back(parts: &Arc<Parts>) -> Result<bool> {
    let mut guard = parts.gate.loan.lock().await;
    let loan = known(parts, &mut guard).await?;
    loan.roots.append(&mut parts.gate.moved.lock());
    if !loan.roots.is_empty() {
        loan.roots = &loan.roots & &look(parts, unsent_roots).await?;
    }
    if loan.roots.is_empty() || loan.last_copy.is_none_or(|it| it.elapsed() >= RUN_GAP) {
        match loan.roots.len() <= MAX_LISTED_IDS {
            true => narrow_at_once(parts, loan).await?,
            false => narrow_in_pages(parts, loan).await?,
        }
    }
    Ok(loan.roots.is_empty())
}

async fn narrow_at_once(parts: &Parts, loan: &mut Loan) -> Result<()> {
    if !loan.asked.is_empty() || loan.spared.as_ref() != Some(&loan.roots) {
        loan.granted.clear();
        loan.spared = None;
        let roots = Vec::from_iter(loan.roots.iter().copied());
        parts.hub.manage(Action::Keep(Keeping::BorrowOnly(roots))).await?;
        loan.asked.clear();
        (loan.spared, loan.is_full) = (Some(loan.roots.clone()), false);
    }
    Ok(())
}

/// Pages only add, so what has been sent stays borrowed until the rest fits in one.
async fn narrow_in_pages(parts: &Parts, loan: &mut Loan) -> Result<()> {
    let mut spared = loan.spared.clone().unwrap_or_default();
    let more = Vec::from_iter(&loan.roots - &spared);
    if loan.is_full || spared.len() + more.len() > MAX_BORROWED_PAGES * MAX_LISTED_IDS {
        return Ok(());
    }
    for page in more.chunks(MAX_LISTED_IDS) {
        let added = parts.hub.manage(Action::Keep(Keeping::BorrowMore(page.into()))).await;
        loan.is_full = matches!(added, Err(HubError::Refused(Refusal::Invalid(_))));
        added?;
        spared.extend(page);
        loan.spared = Some(spared.clone());
    }
    if !loan.asked.is_empty() {
        loan.granted.clear();
        parts.hub.manage(Action::Keep(Keeping::Borrow(Vec::new()))).await?;
        loan.asked.clear();
    }
    Ok(())
}

/// So that a purge can follow a `sync` at once.
pub(crate) async fn give_back_now(parts: &Arc<Parts>) {
    drop(timeout(PATIENCE, give_back(parts)).await);
}

pub(crate) async fn run(parts: Arc<Parts>) {
    loop {
        parts.hub.online().await;
        if let Ok(true) = give_back(&parts).await {
            parts.gate.has_borrowed.notified().await;
        }
        sleep(RETURN_INTERVAL).await;
    }
}
