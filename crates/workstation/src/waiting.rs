//! Calls that wait for the hub, on a machine whose work another takes over at once.
//!
//! An outage is waited out for a while. After that the machine works as any other, until it ends.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_drive::NodeId;
use tokio::time::{sleep, timeout};

use crate::{Workstation, follow};

/// As long as a read waits for the store, and less than an SMB client waits for an answer.
const PATIENCE: Duration = Duration::from_secs(30);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum WaitForHub {
    #[default]
    Off,
    /// A call that makes a save, or a name, returns once that is committed.
    Saves,
    /// So does an open, or a look for a missing name, once every earlier commit shows here.
    All,
}

pub(crate) struct Waiting {
    level: WaitForHub,
    /// When a waiting call first met the present outage.
    outage: Mutex<Option<Instant>>,
}

impl Waiting {
    pub fn new(level: WaitForHub) -> Self {
        Self { level, outage: Mutex::default() }
    }
}

impl Workstation {
    /// After a change to the node, waits for its commit if this machine is set to.
    pub async fn await_commit(&self, node: NodeId) {
        let local = &self.0.local;
        if self.0.waiting.level < WaitForHub::Saves {
            return;
        }
        let Some(op) = local.with_drive(|drive, now| drive.send_at_once(now, node)) else { return };
        while let changed = local.changed()
            && local.peek(|drive| drive.is_undecided(op))
            && self.has_patience()
        {
            _ = timeout(CHECK_INTERVAL, changed).await;
        }
    }

    /// Before a look at the drive, waits for everyone's earlier commits if this machine is set to.
    pub async fn await_news(&self) {
        while self.0.waiting.level == WaitForHub::All
            && (self.has_patience() || self.is_online())
            && follow::catch_up_drive(&self.0).await.is_err_and(|it| it.is_transient())
        {
            sleep(CHECK_INTERVAL).await;
        }
    }

    fn has_patience(&self) -> bool {
        let parts = &self.0;
        let is_out = !(self.is_online()
            && parts.swarm.store().is_reachable()
            && parts.publisher.problem().is_none()
            && parts.local.peek(|drive| drive.can_commit()));
        let mut outage = parts.waiting.outage.lock();
        *outage = is_out.then(|| outage.unwrap_or_else(Instant::now));
        outage.is_none_or(|since| since.elapsed() < PATIENCE)
    }
}
