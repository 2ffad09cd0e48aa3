//! A workstation whose disk may vanish at any moment, and whose holds end when it falls silent.
//!
//! So nothing counts as saved until the hub and the store have it, and no save refers to the blocks
//! of a version that could expire meanwhile.

use std::io;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rushes_drive::DraftId;
use rushes_ledger::{Action, FileId};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::{Config, Parts, WaitForHub, Workstation, waiting};

const FILL_STEP_BYTES: u64 = 4 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// For a store that answers, and yet takes nothing.
const MAX_DELIVERY_TIME: Duration = Duration::from_mins(10);
const LEAVING_TIMEOUT: Duration = Duration::from_secs(10);

/// The other machines of its office are likely to be thrown away when it is.
pub(crate) fn confine(mut config: Config) -> Config {
    if config.enrolment.member.ephemeral.is_some() {
        config.wait_for_hub = config.wait_for_hub.max(WaitForHub::Saves);
        config.swarm.lan_first = false;
    }
    config
}

impl Parts {
    pub(crate) fn is_ephemeral(&self) -> bool {
        self.member.ephemeral.is_some()
    }
}

impl Workstation {
    /// Before a snapshot. An ephemeral workstation fetches what the draft takes from stored files.
    pub async fn make_whole(&self, draft: DraftId) -> io::Result<()> {
        if !self.0.is_ephemeral() || self.0.local.peek(|drive| drive.is_local_draft(draft)) {
            return Ok(());
        }
        let (draft, mut reader, mut from) = (self.0.local.staged.draft(draft)?.draft, None, 0);
        while let Some(part) = draft.next_stored(from, FILL_STEP_BYTES) {
            self.await_end_of_outage().await;
            let open = match reader.take().filter(|(file, _)| *file == part.file) {
                Some((_, open)) => open,
                None => self.readers().open(part.file, None).await.map_err(io::Error::other)?,
            };
            let bytes =
                open.read(part.offset, part.len as usize).await.map_err(io::Error::other)?;
            (reader, from) = (Some((part.file, open)), part.start);
            let draft = draft.clone();
            spawn_blocking(move || draft.take_in(part, &bytes.concat())).await??;
        }
        Ok(())
    }

    /// As [`Self::stop`], when no successor takes over. An ephemeral workstation first sees its saves
    /// archived, and then leaves the studio.
    pub async fn stop_for_good(&self) -> Result<()> {
        let parts = &self.0;
        if !parts.is_ephemeral() {
            self.stop().await;
            return Ok(());
        }
        let delivered = tokio::select! {
            delivered = deliver(parts) => delivered,
            () = waiting::outage_lasts(parts) => Err(anyhow!("the hub or the store is out of reach")),
            () = sleep(MAX_DELIVERY_TIME) => Err(anyhow!("the store is not taking them")),
        };
        self.stop().await;
        delivered.with_context(|| {
            let data = parts.data.display();
            format!(
                "some changes are only in {data}; keep that, and mount it again to deliver them"
            )
        })?;
        match timeout(LEAVING_TIMEOUT, parts.hub.manage(Action::Leave)).await {
            Ok(Ok(_)) => tracing::info!("this node has left the studio"),
            _ => tracing::warn!("this node cannot tell the hub that it has left, and will expire"),
        }
        Ok(())
    }
}

async fn deliver(parts: &Parts) -> Result<()> {
    let local = &parts.local;
    local.await_late_saves(|drive, now| drive.late_saves_under(now, FileId::ROOT)).await;
    local.with_drive(|drive, _| drive.end_waits());
    let mark = local.with_drive(|drive, now| drive.hurry(now, FileId::ROOT));
    loop {
        match local.peek(|drive| drive.progress(FileId::ROOT, mark)) {
            Ok(true) => break,
            Ok(false) => sleep(CHECK_INTERVAL).await,
            Err(held) => bail!(held),
        }
    }
    let roots = Vec::from_iter(parts.archive.committed().into_iter().map(|(root, _)| root));
    parts.archive.wait_for_delivery(&roots).await;
    ensure!(local.peek(|drive| drive.saves_kept_here().is_empty()), "they were refused or damaged");
    Ok(())
}
