//! Has each recording make its checkpoints. A crash loses nothing here: each is a save like any other.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rushes_drive::{Content, DraftId, SnapshotTicket};
use rushes_staging::Snapshot;
use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::local::Local;
use crate::staged::OpenDraft;
use crate::{Parts, space};

/// A byte is shown by the second checkpoint after it at the latest, which leaves half a second of a
/// follower's two for the commit. Each costs the hub a log entry, and the bucket a root block.
const INTERVAL: Duration = Duration::from_millis(700);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) async fn run(parts: Arc<Parts>, id: DraftId) {
    let (local, mut ticks) = (&parts.local, interval(INTERVAL));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks.reset();
    loop {
        ticks.tick().await;
        while local.peek(|drive| drive.is_recording(id) && !drive.wants_checkpoint(id)) {
            sleep(RETRY_INTERVAL).await;
            ticks.reset();
        }
        let Ok(open) = local.staged.draft(id) else { return };
        if !local.peek(|drive| drive.is_recording(id)) {
            return open.draft.stop_growing();
        }
        let (owner, is_last) = (parts.clone(), !open.draft.is_growing());
        if space::can_queue_more(&parts)
            && let Ok(Err(error)) = spawn_blocking(move || owner.local.checkpoint(&open)).await
        {
            tracing::debug!(%error, "cannot make a checkpoint");
        }
        if is_last {
            return;
        }
    }
}

impl Local {
    fn checkpoint(&self, open: &OpenDraft) -> io::Result<()> {
        let _in_order = open.saving.lock();
        let next = open.draft.checkpoint()?;
        let ended = open.draft.take_ended_runs(next.as_ref())?;
        ended.into_iter().chain(next).try_for_each(|it| self.queue_checkpoint(open, it))
    }

    /// Takes the snapshot for a save, and tells its ticket how that turned out. Earlier runs are ended first.
    pub fn record_in_turn(
        &self,
        open: &OpenDraft,
        ticket: &mut SnapshotTicket,
    ) -> io::Result<Content> {
        let is_checkpoint = open.draft.is_growing() && self.peek(|it| it.is_checkpoint(ticket));
        self.staged.record_then(open, is_checkpoint, |snapshot| {
            ticket.run = snapshot.run();
            ticket.is_only_start = is_checkpoint && snapshot.len() < open.draft.len();
            let ended = open.draft.take_ended_runs(Some(snapshot))?;
            ended.into_iter().try_for_each(|it| self.queue_checkpoint(open, it))
        })
    }

    fn queue_checkpoint(&self, open: &OpenDraft, snapshot: Snapshot) -> io::Result<()> {
        let (id, run) = (DraftId(open.draft.id()), snapshot.run().expect("it is a checkpoint"));
        let content = self.staged.record_snapshot(open, snapshot)?;
        self.with_drive(|drive, now| drive.handle_checkpoint(now, id, content, run));
        Ok(())
    }
}
