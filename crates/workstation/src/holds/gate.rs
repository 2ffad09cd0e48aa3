//! The gate that every copy by reference passes, and every open of a version from history.
//!
//! The span holds what is current, and what is in a snapshot, even against a purge. It does not hold
//! older versions. So a copy from history first needs the hub's word that its blocks will stay.
//! Without that, the program copies the bytes.
//!
//! Nor does it hold what was purged while this disk lay in an image, or under an early release. So
//! until a computer that has booted hears the hub, it refers only to what is in the copy's own project.
//! A purge of that project would leave the copy nowhere to go anyway.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rushes_drive::NodeId;
use rushes_format::{BlockId, BlockKind};
use rushes_hub_api::HubError;
use rushes_ledger::{Answer, FileId, Query};
use rushes_staging::Snapshot;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::anchor::{Anchor, Origin};
use super::sighting::Sighting;
use super::{hold_for_certain, hold_shown};
use crate::{Parts, Workstation, ask};

/// How long a program waits for the hub's word.
const PATIENCE: Duration = Duration::from_secs(3);
/// After that, so that each of a folder's files does not wait in turn.
const REST: Duration = Duration::from_secs(30);
const ANCHOR_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Gate {
    pub(super) anchor: Anchor,
    pub(super) wants_anchor: Notify,
    unanswered: parking_lot::Mutex<Option<Instant>>,
}

impl Gate {
    pub fn new(data: &Path) -> Self {
        let (wants_anchor, unanswered) = Default::default();
        Self { anchor: Anchor::load(data, Sighting::of(data)), wants_anchor, unanswered }
    }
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

    /// False after a week offline, or if the data folder was put back, until it has caught up.
    pub fn holds_its_view(&self) -> bool {
        self.0.gate.anchor.holds()
    }

    /// Whether a draft may inherit the blocks of `content`.
    pub async fn may_build_on(&self, content: &Snapshot) -> bool {
        self.is_kept(content, || self.holds_its_view()).await
    }

    /// Whether it is all here, or `is_held` is true or soon becomes so.
    async fn is_kept(&self, content: &Snapshot, is_held: impl Fn() -> bool) -> bool {
        let catching_up = async {
            self.0.gate.wants_anchor.notify_one();
            while !is_held() {
                sleep(ANCHOR_INTERVAL).await;
            }
            Ok(())
        };
        let roots = || content.stored_files().iter().map(|it| it.root).collect();
        is_held()
            || are_cached(&self.0, roots()).await
            || promptly(&self.0, catching_up).await.is_ok()
    }

    /// Whether a draft may refer to the blocks of `excerpt`, which is part of `from`. `to` is its file or folder.
    pub async fn leave_to_refer(&self, excerpt: &Snapshot, from: NodeId, to: NodeId) -> Result<()> {
        let is_held = || {
            self.holds_its_view()
                && match self.0.gate.anchor.origin() {
                    Origin::Latest => true,
                    Origin::Unknown => self.0.local.peek(|it| it.are_in_one_project(from, to)),
                    Origin::PutBack => false,
                }
        };
        ensure!(self.is_kept(excerpt, is_held).await, "it may have expired or been purged");
        let (parts, root) = (&self.0, excerpt.stored_files().into_iter().next().map(|it| it.root));
        let version = parts.local.peek(|drive| drive.version_shown_as(from));
        let Some((version, root)) = version.zip(root) else { return Ok(()) };
        let asking = async {
            hold_for_certain(parts, root).await?;
            projects(parts, Query::ProjectOf(version)).await?.pop().context("it has expired")
        };
        promptly(parts, asking).await.map(drop)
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

async fn projects(parts: &Parts, query: Query) -> Result<Vec<FileId>> {
    match ask::one(parts, query).await? {
        Answer::Projects(all) => Ok(all),
        _ => bail!(HubError::wrong_reply()),
    }
}
