//! Work that a replica does on a timer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;

use super::types::on_disk;
use super::{Shared, membership, proposer};

const LEADER_INTERVAL: Duration = Duration::from_millis(100);
pub const PURGE_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that was sent a snapshot needs the log from there on, or it would need another.
const LOG_HOLD: Duration = Duration::from_secs(60);

/// Advances log time when a reservation or a lock is due to end, and no commit has done so. It
/// also makes the first entry after an upgrade, which brings the rows up to date and closes the gate.
pub async fn tick(shared: Arc<Shared>) -> Result<()> {
    let raft = shared.raft.wait().await;
    loop {
        tokio::time::sleep(LEADER_INTERVAL).await;
        let now = shared.next_log_time();
        let is_due = |view: super::View| {
            rushes_ledger::next_deadline(&view).is_some_and(|due| due <= now)
                || !rushes_editions::is_upgraded(&view)
                || view.is_about_to_be_gated()
        };
        if raft.is_leader() && is_due(shared.state.view()) {
            let _retried_if_still_due = proposer::propose(&shared, &[]).await;
        }
    }
}

pub async fn reconcile_membership(shared: Arc<Shared>) -> Result<()> {
    let raft = shared.raft.wait().await;
    loop {
        tokio::time::sleep(LEADER_INTERVAL).await;
        shared.log.set_only_copy(shared.membership().voter_ids().count() < 2);
        shared.note_membership().await?;
        if raft.is_leader()
            && let Err(error) = membership::reconcile(&shared, raft).await
        {
            tracing::debug!("a membership change is to be tried again: {error:#}");
        }
    }
}

/// Keeps between one and two times `kept_log_bytes`, and all that the state file lacks.
pub async fn purge_log(shared: Arc<Shared>, kept_log_bytes: u64) -> Result<()> {
    let raft = shared.raft.wait().await;
    let mut due_at_bytes = 0;
    loop {
        tokio::time::sleep(PURGE_INTERVAL).await;
        if shared.is_log_held() || shared.log.appended_bytes() < due_at_bytes {
            continue;
        }
        due_at_bytes = shared.log.appended_bytes() + kept_log_bytes;
        let log = shared.log.clone();
        let Some(index) = on_disk(move || log.index_before_last(kept_log_bytes)).await? else {
            continue;
        };
        let index = index.min(shared.state.shown().position().index);
        // openraft purges nothing that its last snapshot, which is a flush, does not cover.
        let flushed = |now: &openraft::RaftMetrics<_>| now.snapshot.index() >= Some(index);
        while raft.wait(Some(PURGE_INTERVAL)).metrics(flushed, "a flush").await.is_err() {
            raft.trigger().snapshot().await?;
        }
        // That may have taken many seconds, in which an older snapshot set out.
        if shared.is_log_held() {
            due_at_bytes = 0;
            continue;
        }
        raft.trigger().purge_log(index).await?;
    }
}

/// Reports changes of leader. Returns only when Raft has stopped, as it does when a disk fails.
pub async fn watch_raft(shared: Arc<Shared>) -> Result<()> {
    let mut changes = shared.raft.wait().await.server_metrics();
    let mut last_leader = None;
    loop {
        let leader = changes.borrow_watched().current_leader;
        metrics::gauge!("rushes_hub_is_leader").set(u8::from(leader == Some(shared.id)));
        if let Some(id) = leader.filter(|_| leader != last_leader) {
            metrics::counter!("rushes_hub_leader_changes_total").increment(1);
            if let Some(seat) = shared.membership().get_node(&id) {
                tracing::info!("{} leads the hub", seat.name);
            }
        }
        last_leader = leader;
        if changes.changed().await.is_err() {
            let cause = shared.with_metrics(|now| now.running_state.clone().err()).flatten();
            return Err(cause.map_or_else(|| anyhow!("Raft stopped"), Into::into));
        }
    }
}

impl Shared {
    /// A replica is revoked only after this. A restart would otherwise wait for it, and refuse to hear it.
    pub(super) async fn note_membership(&self) -> Result<()> {
        let applied = *self.state.view().progress.membership.log_id();
        if applied > self.log.header().membership {
            self.log
                .update_header(|header| header.membership = header.membership.max(applied))
                .await?;
        }
        Ok(())
    }

    pub(super) fn hold_log(&self) {
        *self.log_held_until.lock() = Some(Instant::now() + LOG_HOLD);
    }

    fn is_log_held(&self) -> bool {
        self.log_held_until.lock().is_some_and(|until| Instant::now() < until)
    }
}
