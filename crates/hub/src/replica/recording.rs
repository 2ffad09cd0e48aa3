//! The replica's side of the witness: waiting for the bucket, and learning how far it has got.
//!
//! Only the leader writes segments. The others ask it for its bookmark, and each notes the latest in
//! its log's header, so that after a restart it can show as much with the bucket away. A crash loses
//! the last moment's notes, and the bucket then says the same.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use openraft::RaftLogReader;
use rushes_format::{MachineId, codec};
use rushes_ledger::{Command, Position, Time, knows, position_at};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout, timeout_at};

use super::clock::wall_clock_ms;
use super::protocol::{Request, Response};
use super::{Replica, Shared, Unavailable, View, store_addresses};
use crate::witness::{Bookmark, Segment};

/// A segment ends with the entry that takes it past this.
const SEGMENT_BYTES: usize = 8 << 20;
/// Past this backlog, changes wait outside the log.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
const MAX_WAIT_OUTSIDE: Duration = Duration::from_secs(5);
/// A little less than a client waits for its answer.
const MAX_WAIT_TO_SHOW: Duration = Duration::from_secs(25);
/// Bounds how late followers hear of trouble, and waiters that the replica has stopped serving.
const CHECK_INTERVAL: Duration = Duration::from_millis(400);
const ASKING_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Keeps the header's sync out of the way of the commit that often follows another.
const NOTING_DELAY: Duration = Duration::from_millis(100);

/// Why no segment can be written just now. Each completes "waiting for …".
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stall {
    Away(String),
    /// The bucket has another hub's history, so this one must serve nobody.
    Fenced(String),
}

/// What the leader tells the others.
#[derive(Serialize, Deserialize)]
pub struct Recorded {
    pub(super) end: Bookmark,
    stall: Option<Stall>,
    time: Time,
}

impl Replica {
    /// The log time that an entry would get now. A follower's own clock may be wrong, so it goes by
    /// its leader's last word.
    pub fn leaders_time(&self) -> Option<Time> {
        match self.is_leader() {
            true => Some(self.shared.own_log_time()),
            false => self.shared.heard_time.lock().map(|(time, heard)| time + heard.elapsed()),
        }
    }

    /// Returns once the bucket has the entry at `index`, and [`Replica::view`] shows it.
    pub async fn shown(&self, index: u64) -> Result<(), Unavailable> {
        let shown = self.shared.state.wait_for_backlog(|it| it.shows(index));
        self.shared.within(MAX_WAIT_TO_SHOW, shown).await
    }

    /// Only the bucket can tell the only voter that its disk has not gone back.
    pub fn has_unchecked_disk(&self) -> bool {
        let is_alone = |it: View| {
            (it.progress.is_gated || !rushes_ledger::has_bucket(&it))
                && it.is_only_voter(MachineId(self.shared.id))
        };
        self.doubt().is_some() && is_alone(self.applied_view())
    }

    /// Commits an entry that changes nothing. The bucket takes none from an outdated hub.
    pub(super) async fn prove_current(&self) -> Result<(), Unavailable> {
        let (actor, submissions) = (MachineId(self.shared.id).into(), Vec::new());
        self.propose(Command::Submit { actor, submissions }).await.map(drop)
    }

    /// The end of the bucket's log, as far as this replica knows.
    pub(crate) fn recorded_end(&self) -> Bookmark {
        self.shared.state.backlog().shown
    }

    /// What commits are waiting for, if the bucket is not taking them.
    pub fn stall(&self) -> Option<String> {
        self.shared.stall()
    }

    pub(crate) fn rationing(&self) -> &crate::witness::Rationing {
        &self.shared.rationing
    }

    pub async fn stalled(&self) {
        drop(self.shared.stall.subscribe().wait_for(Option::is_some).await);
    }

    /// Whether a revocation is in force that the bucket lacks.
    pub fn has_unrecorded_revocation(&self) -> bool {
        self.shared.state.backlog().has_revocation
    }

    pub fn set_stall(&self, stall: Option<Stall>) {
        let previous = self.shared.stall.borrow().clone();
        match &stall {
            _ if stall == previous => return,
            Some(Stall::Away(what) | Stall::Fenced(what)) => {
                tracing::warn!("commits are waiting for {what}")
            }
            None => tracing::info!("commits no longer wait for the bucket"),
        }
        metrics::gauge!("rushes_hub_is_waiting_for_bucket").set(u8::from(stall.is_some()));
        self.shared.stall.send_replace(stall);
    }

    /// With those that have joined or moved while the bucket was out of reach.
    pub fn store_addresses(&self) -> Vec<String> {
        store_addresses(&rushes_ledger::members(&self.applied_view()))
    }

    /// Returns once the next segment should be written.
    pub async fn segment_due(&self) {
        let state = &self.shared.state;
        loop {
            let (backlog, is_full) = (state.backlog(), self.rationing().is_on());
            let due = if is_full { backlog.due_if_full } else { backlog.due };
            let changed = state.wait_for_backlog(|it| {
                (it.due, it.due_if_full) != (backlog.due, backlog.due_if_full)
            });
            match due {
                Some(due) if due <= Instant::now() => return,
                Some(due) => drop(timeout_at(due.into(), changed).await),
                None => changed.await,
            }
        }
    }

    /// As much of what is waiting as one segment holds.
    pub async fn next_segment(&self) -> Result<Segment> {
        let (last, applied) = (self.shared.state.backlog().shown, self.applied_view());
        let waiting = last.position.index + 1..applied.position().index + 1;
        let entries = self.shared.log.read(waiting, SEGMENT_BYTES).await?;
        let end = entries.last().and_then(|it| position_at(&applied, it.log_id.index));
        let is_whole = |end: &Position| end.index == last.position.index + entries.len() as u64;
        let end = end.filter(is_whole).context("the log has moved on")?;
        Ok(Segment::following(last, entries, end))
    }

    /// Whether this replica has applied that very stretch of history. Positions alone do not tell
    /// one change of members from another.
    pub async fn has_applied(&self, segment: &Segment) -> Result<bool> {
        let stretch = segment.before.index + 1..=segment.after.index;
        let own = self.shared.log.clone().try_get_log_entries(stretch).await?;
        let mut pairs = own.iter().rev().zip(segment.entries.iter().rev());
        Ok([segment.before, segment.after].into_iter().all(|it| knows(&self.applied_view(), it))
            && pairs.all(|(own, theirs)| codec::encode(own) == codec::encode(theirs)))
    }

    /// For a fenced replica. With no other voter to bring it up to date, it takes the bucket's
    /// history as it starts. The header stays marked if that cannot be done, so it tries only once.
    pub async fn restart_if_alone(&self, unknown_store: Option<&str>) -> Result<()> {
        let shared = &self.shared;
        let header = shared.log.header();
        if shared.membership().voter_ids().eq([shared.id])
            && !header.is_short_of_bucket
            && header.outdated().is_none()
        {
            let noted = (true, unknown_store.map(String::from));
            shared
                .log
                .update_header(|it| (it.is_short_of_bucket, it.unknown_store) = noted)
                .await?;
            tracing::warn!("this disk has gone back; restarting to take the bucket's history");
            let _told_twice = shared.needs_restart.set(());
        }
        Ok(())
    }
}

impl Shared {
    pub(super) fn stall(&self) -> Option<String> {
        let (Stall::Away(what) | Stall::Fenced(what)) = self.stall.borrow().clone()?;
        Some(if self.has_room_for_locks() { what } else { what + "; new locks now wait too" })
    }

    pub(super) fn fenced(&self) -> Option<String> {
        match &*self.stall.borrow() {
            Some(Stall::Fenced(what)) => Some(what.clone()),
            _ => None,
        }
    }

    /// A change that could not be answered stays with its sender, who would only send it again.
    pub(super) async fn wait_for_room(&self) -> Result<(), Unavailable> {
        let room = async {
            drop(self.stall.subscribe().wait_for(Option::is_none).await);
            self.state.wait_for_backlog(|it| it.bytes < MAX_BACKLOG_BYTES).await;
        };
        self.within(MAX_WAIT_OUTSIDE, room).await
    }

    pub(super) async fn within(
        &self,
        patience: Duration,
        bucket: impl Future<Output = ()>,
    ) -> Result<(), Unavailable> {
        let (began, mut bucket) = (Instant::now(), std::pin::pin!(bucket));
        while timeout(CHECK_INTERVAL, &mut bucket).await.is_err() {
            self.serving_raft()?;
            if began.elapsed() >= patience {
                let slow = || "the bucket, which is slow".into();
                return Err(Unavailable::Unrecorded(self.stall().unwrap_or_else(slow)));
            }
        }
        Ok(())
    }

    pub(super) fn recorded(&self) -> Recorded {
        let (end, stall) = (self.state.backlog().shown, self.stall.borrow().clone());
        Recorded { end, stall, time: self.own_log_time() }
    }

    fn own_log_time(&self) -> Time {
        rushes_ledger::time(&self.state.view()).max(self.majority_time())
    }

    /// For a follower, which may have heard more from the last leader than this replica did.
    pub(super) async fn recorded_after(&self, theirs: Bookmark) -> Recorded {
        self.state.record(theirs);
        let later = self.state.wait_for_backlog(|it| it.shown > theirs);
        drop(timeout(CHECK_INTERVAL, later).await);
        self.recorded()
    }

    pub(super) fn hear_recorded(&self, Recorded { end, stall, time }: Recorded) {
        *self.heard_time.lock() = Some((time, Instant::now()));
        self.state.record(end);
        self.stall.send_if_modified(|own| std::mem::replace(own, stall) != *own);
    }
}

/// An earlier release's workstations put lost changes back in their places. This one's only salvage them.
pub fn refuse_upgrade_in_recovery(view: &View) -> Result<()> {
    if view.is_about_to_be_gated() {
        let awaited = rushes_ledger::awaited_after_loss(view, Time(wall_clock_ms())).join(", ");
        ensure!(
            awaited.is_empty(),
            "this hub was recovered lately, and {awaited} may still have changes to send again. Go \
             back to the earlier release until they have saved something, or run its `rushes admin give-up`"
        );
    }
    Ok(())
}

pub async fn follow_leader(shared: Arc<Shared>) -> Result<()> {
    let (raft, mut known) = (shared.raft.wait().await, Bookmark::default());
    loop {
        known = known.max(shared.state.backlog().shown);
        if !raft.is_leader()
            && let Some(Response::Recorded(recorded)) =
                shared.ask_leader(Request::RecordedAfter(known), ASKING_TIMEOUT).await
        {
            known = recorded.end;
            shared.hear_recorded(recorded);
        } else {
            sleep(RETRY_DELAY).await;
        }
    }
}

pub async fn keep_noting(shared: Arc<Shared>) -> Result<()> {
    loop {
        let noted = shared.log.header().recorded;
        shared.state.wait_for_backlog(|it| it.shown > noted).await;
        sleep(NOTING_DELAY).await;
        let shown = shared.state.backlog().shown;
        shared.log.update_header(|header| header.recorded = shown).await?;
    }
}
