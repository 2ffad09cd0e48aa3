//! Calls that wait for the hub, on a machine whose work another takes over at once.
//!
//! An outage is waited out for a while. After that the machine works as any other, until it ends.
//! An ephemeral one fails those calls instead.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_drive::{Delivery, NodeId};
use rushes_hub_api::MAX_VIEW_LEASE;
use tokio::time::{sleep, timeout, timeout_at};

use crate::follow::{self, CaughtUp};
use crate::view_lease::{Cover, ViewLease, now};
use crate::{Parts, Workstation};

/// As long as a read waits for the store, and less than an SMB client waits for an answer.
const PATIENCE: Duration = Duration::from_secs(30);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum WaitForHub {
    #[default]
    Off,
    /// A call that makes a save, or a name, returns once that is committed.
    Saves,
    /// So does an open, or a look at a name, once everything that was confirmed earlier shows here.
    All,
}

/// The hub has not taken the change. It stays queued, or its author has been told.
#[derive(Debug)]
pub struct NotCommitted;

pub(crate) struct Waiting {
    level: WaitForHub,
    without_hub: Outage,
    without_commits: Outage,
    /// The hub is there, but has for too long not said what it has committed.
    is_unanswered: AtomicBool,
    lease: Mutex<ViewLease>,
    /// When the hub last decided a change of this machine's, unless farm nodes show that by now.
    unsettled: Mutex<Option<Instant>>,
}

impl Waiting {
    pub fn new(level: WaitForHub) -> Self {
        let (without_hub, without_commits, is_unanswered, lease, unsettled) = Default::default();
        Self { level, without_hub, without_commits, is_unanswered, lease, unsettled }
    }

    /// Call it before the drive hears of them.
    pub fn note_verdicts(&self) {
        *self.unsettled.lock() = Some(Instant::now());
    }
}

/// When the present outage began.
#[derive(Default)]
struct Outage(Mutex<Option<Instant>>);

impl Outage {
    fn has_patience(&self, is_out: bool) -> bool {
        let mut since = self.0.lock();
        *since = is_out.then(|| since.unwrap_or_else(Instant::now));
        since.is_none_or(|since| since.elapsed() < PATIENCE)
    }
}

/// Notes when each outage begins and ends, whether or not a call is waiting.
pub(crate) async fn run(parts: Arc<Parts>) {
    if parts.waiting.level == WaitForHub::Off {
        return;
    }
    loop {
        waits_for_commits(&parts);
        waits_for_news(&parts);
        sleep(CHECK_INTERVAL).await;
    }
}

fn can_commit(parts: &Parts) -> bool {
    parts.hub.is_online()
        && parts.swarm.store().is_reachable()
        && parts.local.peek(|drive| drive.can_commit())
}

fn waits_for_commits(parts: &Parts) -> bool {
    parts.waiting.without_commits.has_patience(!can_commit(parts))
}

/// Returns once nothing could be committed for as long as anything waits.
pub(crate) async fn outage_lasts(parts: &Parts) {
    let outage = Outage::default();
    while outage.has_patience(!can_commit(parts)) {
        sleep(CHECK_INTERVAL).await;
    }
}

fn waits_for_news(parts: &Parts) -> bool {
    parts.waiting.without_hub.has_patience(!parts.hub.is_online())
        && !parts.waiting.is_unanswered.load(Ordering::Relaxed)
}

/// The hub has said what it has committed, so calls ask it again.
pub(crate) fn note_answer(parts: &Parts) {
    parts.waiting.is_unanswered.store(false, Ordering::Relaxed);
}

async fn lacks_news(parts: &Parts) -> bool {
    let lease = &parts.waiting.lease;
    let (asked, term) = (now(), lease.lock().term_wanted());
    let caught_up = follow::catch_up_with(parts, parts.hub.lease_view(term)).await;
    if let Ok(CaughtUp::Plainly) = caught_up {
        lease.lock().handle_granted(now(), asked, term);
    }
    caught_up.is_err_and(|it| it.is_transient())
}

async fn renew_lease(parts: Arc<Parts>) {
    // Once the lease has ended, calls ask for themselves.
    timeout(MAX_VIEW_LEASE, lacks_news(&parts)).await.ok();
    parts.waiting.lease.lock().end_renewal();
}

/// Returns once no farm node can go by a view that lacks this machine's commits.
async fn settle(parts: &Parts) {
    let Some(decided) = *parts.waiting.unsettled.lock() else { return };
    let asking = async {
        if parts.hub.settle().await.is_err() {
            std::future::pending().await
        }
    };
    // By then every earlier lease is over, whatever has become of the hub.
    if decided.elapsed() < MAX_VIEW_LEASE {
        timeout_at((decided + MAX_VIEW_LEASE).into(), asking).await.ok();
    }
    parts.waiting.unsettled.lock().take_if(|it| *it == decided);
}

/// Asks on behalf of the calls that no longer do.
async fn ask_until_answered(parts: Arc<Parts>) {
    while lacks_news(&parts).await {
        sleep(CHECK_INTERVAL).await;
    }
    note_answer(&parts);
}

impl Workstation {
    pub fn waits_for_hub(&self) -> WaitForHub {
        self.0.waiting.level
    }

    /// After a change to the node, waits for its commit if this machine is set to.
    pub async fn await_commit(&self, node: NodeId) -> Result<(), NotCommitted> {
        let Parts { local, publisher, waiting, .. } = &*self.0;
        if waiting.level < WaitForHub::Saves {
            return Ok(());
        }
        let (began, mut first_failure) = (Instant::now(), None);
        for op in local.with_drive(|drive, now| drive.send_at_once(now, node)) {
            loop {
                let changed = local.changed();
                match local.peek(|drive| drive.delivery_of(op)) {
                    Delivery::Recorded => break,
                    Delivery::Held | Delivery::Refused => return Err(NotCommitted),
                    Delivery::Undecided if !waits_for_commits(&self.0) => {
                        return if self.0.is_ephemeral() { Err(NotCommitted) } else { Ok(()) };
                    }
                    Delivery::Undecided => {}
                }
                if let Some(failed) = publisher.last_failure().filter(|it| *it > began)
                    && failed - *first_failure.get_or_insert(failed) > PATIENCE
                {
                    return Err(NotCommitted);
                }
                _ = timeout(CHECK_INTERVAL, changed).await;
            }
        }
        settle(&self.0).await;
        Ok(())
    }

    /// Sits out the present outage as [`Self::await_commit`] would.
    pub async fn await_end_of_outage(&self) {
        while self.0.waiting.level >= WaitForHub::Saves
            && !can_commit(&self.0)
            && waits_for_commits(&self.0)
        {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Waits for everyone's earlier commits, unless the hub is away or does not say.
    pub async fn await_hub(&self) {
        if self.0.hub.is_online() {
            timeout(PATIENCE, follow::catch_up_drive(&self.0)).await.ok();
        }
    }

    /// Before `thread` looks at the drive, waits for what others have confirmed, if this machine is set to.
    pub async fn await_news(&self, thread: u32) {
        let parts = &self.0;
        if parts.waiting.level < WaitForHub::All {
            return;
        }
        let cover = parts.waiting.lease.lock().cover(now(), thread);
        match cover {
            Cover::Covered => return,
            Cover::Ending => return parts.spawn(renew_lease(parts.clone())),
            Cover::None => {}
        }
        let asking = async {
            while waits_for_news(parts) && lacks_news(parts).await {
                sleep(CHECK_INTERVAL).await;
            }
            parts.waiting.lease.lock().admit(now(), thread);
        };
        if timeout(PATIENCE, asking).await.is_err()
            && parts.hub.is_online()
            && !parts.waiting.is_unanswered.swap(true, Ordering::Relaxed)
        {
            parts.spawn(ask_until_answered(parts.clone()));
        }
    }
}
