//! The gate that every copy by reference passes, and every open of a version from history.
//!
//! The span holds what is current, and what is in a snapshot. It does not hold older versions, and
//! a purge overrides it. So a copy from history, or into another project, first needs the hub's word
//! that its blocks will stay. Without that, the program copies the bytes. Unsent work that
//! is renamed into another project is such a copy too.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rushes_drive::{Drive, NodeId, Stat};
use rushes_format::{BlockId, BlockKind};
use rushes_hub_api::HubError;
use rushes_ledger::{Answer, FileId, Query};
use rushes_staging::Snapshot;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::anchor::Anchor;
use super::loans::{Loan, borrow};
use super::{hold_for_certain, hold_shown};
use crate::{Parts, Workstation, ask};

/// How long a program waits for the hub's word.
pub(super) const PATIENCE: Duration = Duration::from_secs(3);
/// After that, so that each of a folder's files does not wait in turn.
const REST: Duration = Duration::from_secs(30);
const ANCHOR_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Gate {
    pub(super) anchor: Anchor,
    /// `None` until the hub has said what an earlier run left.
    pub(super) loan: Arc<Mutex<Option<Loan>>>,
    /// What renames have taken to other projects, until the loan has it.
    pub(super) moved: parking_lot::Mutex<BTreeSet<BlockId>>,
    pub(super) has_borrowed: Notify,
    unanswered: parking_lot::Mutex<Option<Instant>>,
}

impl Gate {
    pub fn new(data: &Path) -> Self {
        let (loan, moved, has_borrowed, unanswered) = Default::default();
        Self { anchor: Anchor::load(data), loan, moved, has_borrowed, unanswered }
    }
}

/// Keep it until the draft has the references.
pub struct LeaveToRefer {
    pub(super) _loan: Option<OwnedMutexGuard<Option<Loan>>>,
}

/// The stored contents that unsent work refers to, and the project that it is leaving.
pub struct Inheritance {
    project: FileId,
    roots: Vec<BlockId>,
}

impl Workstation {
    /// Call it once `node` is open as `root`. False too if the hub cannot say, as reading harms nothing.
    pub async fn has_expired(&self, node: NodeId, root: BlockId) -> bool {
        let parts = &self.0;
        let Some(version) = parts.local.peek(|it| it.version_shown_as(node)) else { return false };
        let asking = async {
            hold_shown(parts, vec![root]).await;
            projects(parts, Query::ProjectOf(version)).await
        };
        promptly(parts, asking).await.is_ok_and(|found| found.is_empty())
    }

    /// False for a data folder that was put back, until it has caught up with the hub.
    pub fn holds_its_view(&self) -> bool {
        self.0.gate.anchor.holds()
    }

    /// Whether the file is in a project that may be purged before the hub hears that it has left.
    pub fn is_stranded(&self, node: NodeId) -> bool {
        !self.0.hub.is_online() && self.0.local.peek(|it| it.project_being_left(node).is_some())
    }

    /// Whether a draft may inherit the blocks of `content`, which this workstation shows as `node`.
    pub async fn may_build_on(&self, node: NodeId, content: &Snapshot) -> bool {
        let catching_up = async {
            while !self.holds_its_view() {
                sleep(ANCHOR_INTERVAL).await;
            }
            Ok(())
        };
        let roots = || content.stored_files().iter().map(|it| it.root).collect();
        self.holds_its_view() && !self.is_stranded(node)
            || are_cached(&self.0, roots()).await
            || promptly(&self.0, catching_up).await.is_ok()
    }

    /// What a rename into `folder` needs leave for. Call it in [`Self::with_drive`].
    pub fn inheritance(&self, drive: &Drive, moved: &Stat, folder: NodeId) -> Option<Inheritance> {
        let leaving = drive.leaving_with(moved, folder)?;
        let saves = leaving.saves.iter().flat_map(|it| self.bytes_of(it));
        let drafts = leaving.drafts.iter().flat_map(|it| self.draft(*it));
        let files =
            saves.flat_map(|it| it.stored_files()).chain(drafts.flat_map(|it| it.stored_files()));
        let roots = Vec::from_iter(files.map(|it| it.root));
        (!roots.is_empty()).then_some(Inheritance { project: leaving.project, roots })
    }

    /// A rename has no other way to go, so a hub that is only slow or busy is told afterwards.
    pub async fn may_move(&self, Inheritance { project, roots }: Inheritance) -> bool {
        let parts = &self.0;
        let may = promptly(parts, borrow(parts, project, roots.clone())).await.is_ok()
            || parts.hub.is_online()
            || are_cached(parts, roots.clone()).await;
        if may {
            parts.gate.moved.lock().extend(roots);
            parts.gate.has_borrowed.notify_one();
        }
        may
    }

    /// Whether the draft of `to` may refer to the blocks of `excerpt`, which is part of `from`.
    pub async fn leave_to_refer(
        &self,
        excerpt: &Snapshot,
        [from, to]: [NodeId; 2],
    ) -> Result<LeaveToRefer> {
        ensure!(self.may_build_on(from, excerpt).await, "it may have expired");
        let (parts, roots) =
            (&self.0, Vec::from_iter(excerpt.stored_files().iter().map(|it| it.root)));
        let (version, [mut source, target]) = parts.local.peek(|drive| {
            let source = drive.project_being_left(from).or_else(|| drive.project_of_file(from));
            (drive.version_shown_as(from), [source, drive.project_of_file(to)])
        });
        if let Some((version, &root)) = version.zip(roots.first()) {
            let asking = async {
                hold_for_certain(parts, root).await?;
                projects(parts, Query::ProjectOf(version)).await?.pop().context("it has expired")
            };
            source = Some(promptly(parts, asking).await?);
        }
        if roots.is_empty() || source.is_some_and(|it| it == FileId::ROOT || Some(it) == target) {
            return Ok(LeaveToRefer { _loan: None });
        }
        let project = source.context("it has been deleted, and may have been purged")?;
        promptly(parts, borrow(parts, project, roots)).await
    }
}

async fn are_cached(parts: &Arc<Parts>, roots: Vec<BlockId>) -> bool {
    let parts = parts.clone();
    let look = move || roots.into_iter().all(|it| is_cached(&parts, it));
    spawn_blocking(look).await.unwrap_or(false)
}

fn is_cached(parts: &Parts, root: BlockId) -> bool {
    let (cache, mut unread) = (parts.swarm.cache(), vec![root]);
    while let Some(id) = unread.pop() {
        let Some(children) = cache.peek(id).and_then(|it| it.children().ok()) else { return false };
        for child in children {
            match child.kind {
                BlockKind::Data if cache.contains(child.id) || cache.peek(child.id).is_some() => {}
                BlockKind::Data => return false,
                _ => unread.push(child.id),
            }
        }
    }
    true
}

async fn promptly<T>(parts: &Parts, asking: impl Future<Output = Result<T>>) -> Result<T> {
    let is_resting = parts.gate.unanswered.lock().is_some_and(|it| it.elapsed() < REST);
    ensure!(parts.hub.is_online() && !is_resting, "the hub is out of reach");
    let answer = timeout(PATIENCE, asking).await;
    answer.inspect_err(|_| *parts.gate.unanswered.lock() = Some(Instant::now()))?
}

pub(super) async fn projects(parts: &Parts, query: Query) -> Result<Vec<FileId>> {
    match ask::one(parts, query).await? {
        Answer::Projects(all) => Ok(all),
        _ => bail!(HubError::wrong_reply()),
    }
}
