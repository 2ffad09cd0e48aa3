//! `rushes restart`: this process ends at a moment when its successor can carry on with everything.
//!
//! Reads are served to the last. Changes are held back, unbegun, and the kernel sends them again.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};

use super::Volume;
use crate::process::{Sender, program_of};
use crate::sqlite;
use crate::takeover::Entry;

/// A change that is held back keeps its folder locked against readers too.
const MAX_HOLD: Duration = Duration::from_millis(400);
const PAUSE_BETWEEN_HOLDS: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(2);

impl Volume {
    /// Returns only if it cannot, and says why.
    pub async fn restart(&self, sender: Sender) -> String {
        if !self.owner.is_or_obeys(sender) {
            return "only root and the user who mounted the drive may restart it".into();
        }
        let began = Instant::now();
        while began.elapsed() < PATIENCE {
            if self.record.launcher().is_none() {
                return "it cannot be handed over: that needs Linux 6.9, and is not done on a \
                        gateway. Stop it and start it again"
                    .into();
            }
            timeout(MAX_HOLD, self.leave_once_idle()).await.ok();
            sleep(PAUSE_BETWEEN_HOLDS).await;
        }
        match Vec::from_iter(self.busy_programs()).join(", ") {
            names if names.is_empty() => {
                "changes are waiting for the hub or the disk; try again".into()
            }
            names => {
                format!("it is busy with files that are open to write in {names}; close them first")
            }
        }
    }

    async fn leave_once_idle(&self) {
        let _no_changes = self.changes.write().await;
        loop {
            if self.is_idle() && self.durable().await.is_ok() {
                // A second lookup can begin a writer's open even now.
                self.locked(|_| {
                    if let Some(launcher) = self.record.launcher().filter(|_| self.is_idle()) {
                        tracing::info!("handing the drive over to a new process");
                        self.record.add(|| Entry::Drained);
                        launcher.note_leaving().ok();
                        std::process::exit(0);
                    }
                });
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// A draft lasts until its last writer's release has been saved.
    fn is_idle(&self) -> bool {
        self.drafts.lock().is_empty() && self.busy_processes().is_empty()
    }

    fn busy_processes(&self) -> BTreeSet<u32> {
        let handles = Vec::from_iter(self.handles.read().values().cloned());
        let busy = handles.into_iter().filter(|handle| {
            let is_connection = |it: &crate::lock_table::Lock| it.is_within(sqlite::LOCK_BYTES);
            handle.writer.is_some() || self.locks.on(handle.node).iter().any(is_connection)
        });
        busy.map(|it| it.opener.pid).collect()
    }

    fn busy_programs(&self) -> BTreeSet<String> {
        let describe = |pid| format!("{} ({pid})", program_of(pid).unwrap_or("a program".into()));
        self.busy_processes().into_iter().map(describe).collect()
    }
}
