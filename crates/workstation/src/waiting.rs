//! Calls that wait for the hub, on a machine whose work another takes over at once.
//!
//! An outage is waited out for a while. After that those calls fail, until it ends.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_drive::{Delivery, Drive};
use rushes_hub_api::{HubError, MAX_VIEW_LEASE};
use rushes_ledger::OpId;
use tokio::time::{sleep, timeout, timeout_at};

use crate::follow::{self, CaughtUp};
use crate::view_lease::{Cover, ViewLease, now};
use crate::{Gathered, Parts, Workstation};

/// As long as a read waits for the store, and less than an SMB client waits for an answer.
const PATIENCE: Duration = Duration::from_secs(30);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Of a longer time between two checks, this machine has been paused for the rest.
const MAX_STEP: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum WaitForHub {
    #[default]
    Off,
    /// A call that makes a save, or a name, returns once that is committed.
    Saves,
    /// So does an open, or a look at a name, once everything that was confirmed earlier shows here.
    All,
}

/// The hub has not taken the change.
#[derive(Debug, PartialEq, Eq)]
pub enum NotCommitted {
    /// It stays queued.
    Yet,
    /// Or this machine is revoked. Its author has been told.
    Refused,
}

/// The hub has not said what others have confirmed.
#[derive(Debug)]
pub struct NoNews;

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

/// How long the present outage has lasted, less any pause of this machine, and when that was checked.
#[derive(Default)]
struct Outage(Mutex<Option<(Duration, Instant)>>);

impl Outage {
    fn has_patience(&self, is_out: bool) -> bool {
        self.has_patience_at(Instant::now(), is_out)
    }

    fn has_patience_at(&self, now: Instant, is_out: bool) -> bool {
        let mut state = self.0.lock();
        let lasted = state.map_or(Duration::ZERO, |(lasted, at)| lasted + (now - at).min(MAX_STEP));
        *state = is_out.then_some((lasted, now));
        !is_out || lasted < PATIENCE
    }

    /// Returns once `is_out` has held for as long as anything waits.
    async fn lasts(is_out: impl Fn() -> bool) {
        let outage = Self::default();
        while outage.has_patience(is_out()) {
            sleep(CHECK_INTERVAL).await;
        }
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
    Outage::lasts(|| !can_commit(parts)).await;
}

fn waits_for_news(parts: &Parts) -> bool {
    parts.waiting.without_hub.has_patience(!parts.hub.is_online())
        && !parts.waiting.is_unanswered.load(Ordering::Relaxed)
}

/// The hub has said what it has committed, so calls ask it again.
pub(crate) fn note_answer(parts: &Parts) {
    parts.waiting.is_unanswered.store(false, Ordering::Relaxed);
}

async fn ask_for_news(parts: &Parts) -> Result<(), HubError> {
    let lease = &parts.waiting.lease;
    let (asked, term) = (now(), lease.lock().term_wanted());
    let caught_up = follow::catch_up_with(parts, parts.hub.lease_view(term)).await;
    if let Ok(CaughtUp::Plainly) = caught_up {
        lease.lock().handle_granted(now(), asked, term);
    }
    caught_up.map(drop)
}

async fn renew_lease(parts: Arc<Parts>) {
    // Once the lease has ended, calls ask for themselves.
    timeout(MAX_VIEW_LEASE, ask_for_news(&parts)).await.ok();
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
    while ask_for_news(&parts).await.is_err_and(|it| it.is_transient()) {
        sleep(CHECK_INTERVAL).await;
    }
    note_answer(&parts);
}

impl Workstation {
    pub fn waits_for_hub(&self) -> WaitForHub {
        self.0.waiting.level
    }

    /// Returns once the hub has all that a request has queued or vouches for.
    pub async fn await_commit(&self, gathered: &Gathered) -> Result<(), NotCommitted> {
        let (local, subjects, mut waited) = (&self.0.local, gathered.subjects(), 0);
        let is_shared = |drive: &Drive| subjects.iter().any(|it| drive.is_shared(*it));
        if gathered.extend(Vec::new(), 0).is_empty() && !local.peek(is_shared) {
            return Ok(());
        }
        loop {
            let ops = local.with_drive(|drive, now| {
                let sent = subjects.iter().flat_map(|it| drive.send_at_once(now, *it));
                let ops = gathered.extend(sent.collect(), waited);
                drive.hasten_awaited(&ops);
                ops
            });
            waited += ops.len();
            if self.await_verdicts(&ops).await? {
                break;
            }
        }
        if local.peek(|drive| subjects.iter().any(|it| drive.is_set_aside(*it))) {
            return Err(NotCommitted::Refused);
        }
        settle(&self.0).await;
        Ok(())
    }

    /// False if another call has taken any of them back.
    async fn await_verdicts(&self, ops: &[OpId]) -> Result<bool, NotCommitted> {
        let Parts { local, publisher, .. } = &*self.0;
        let (began, mut first_failure, mut has_all) = (Instant::now(), None, true);
        for op in ops {
            loop {
                let changed = local.changed();
                match local.peek(|drive| drive.delivery_of(*op)) {
                    Delivery::Recorded => break,
                    Delivery::Withdrawn => break has_all = false,
                    Delivery::Refused => return Err(NotCommitted::Refused),
                    Delivery::Undecided if waits_for_commits(&self.0) => {}
                    _ if local.peek(Drive::is_revoked) => return Err(NotCommitted::Refused),
                    Delivery::Undecided | Delivery::Held => return Err(NotCommitted::Yet),
                }
                if let Some(failed) = publisher.last_failure().filter(|it| *it > began)
                    && failed - *first_failure.get_or_insert(failed) > PATIENCE
                {
                    return Err(NotCommitted::Yet);
                }
                _ = timeout(CHECK_INTERVAL, changed).await;
            }
        }
        Ok(has_all)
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

    /// Whether this machine is ephemeral, and the present outage has outlasted its calls' patience.
    pub fn has_given_up_on_commits(&self) -> bool {
        self.0.is_ephemeral() && !waits_for_commits(&self.0)
    }

    /// For a call that tries again for as long as an outage lasts. Returns whether there is one.
    pub async fn sit_out_a_moment_of_outage(&self) -> bool {
        let is_out = !can_commit(&self.0) && !self.0.local.peek(Drive::is_revoked);
        sleep(CHECK_INTERVAL).await;
        is_out
    }

    /// Waits for everyone's earlier commits, unless the hub is away or does not say.
    pub async fn await_hub(&self) {
        if self.0.hub.is_online() {
            timeout(PATIENCE, follow::catch_up_drive(&self.0)).await.ok();
        }
    }

    /// Before `thread` looks at the drive, waits for what others have confirmed, if this machine is set to.
    pub async fn await_news(&self, thread: u32) -> Result<(), NoNews> {
        let parts = &self.0;
        if parts.waiting.level < WaitForHub::All {
            return Ok(());
        }
        let cover = parts.waiting.lease.lock().cover(now(), thread);
        if cover == Cover::Ending {
            parts.spawn(renew_lease(parts.clone()));
        }
        if cover != Cover::None {
            return Ok(());
        }
        let asking = async {
            while waits_for_news(parts) {
                match ask_for_news(parts).await {
                    Ok(()) => {
                        parts.waiting.lease.lock().admit(now(), thread);
                        return Ok(());
                    }
                    Err(error) if error.is_transient() => sleep(CHECK_INTERVAL).await,
                    Err(_) => break,
                }
            }
            Err(NoNews)
        };
        tokio::select! {
            biased;
            news = asking => return news,
            () = Outage::lasts(|| true) => {}
        }
        if parts.hub.is_online() && !parts.waiting.is_unanswered.swap(true, Ordering::Relaxed) {
            tracing::warn!("the hub does not say what it has committed, so opens here fail");
            parts.spawn(ask_until_answered(parts.clone()));
        }
        Err(NoNews)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn k2_a_pause_uses_up_no_patience() {
        let (outage, began) = (Outage::default(), Instant::now());
        let has_patience = |at| outage.has_patience_at(began + Duration::from_secs(at), true);
        assert!([0, 1].into_iter().chain(100..128).all(has_patience));
        assert!(!has_patience(128));
    }
}
