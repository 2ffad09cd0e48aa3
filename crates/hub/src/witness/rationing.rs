//! Every commit takes room in the bucket, and only commits can free any. What is in Raft's log must
//! be written before all that follows, so changes that a full bucket cannot afford are kept out of it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rushes_ledger::Change;
use rushes_store::{Fullness, Reach};
use tokio::time::{sleep, timeout};

use super::Witness;

const GAUGING_INTERVAL: Duration = Duration::from_millis(500);
const GAUGING_PATIENCE: Duration = Duration::from_secs(2);
/// A segment takes a whole block of its disk, so deletions are given time to gather.
const GATHERING_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Rationing {
    fullness: Mutex<Fullness>,
    are_leases_spent: AtomicBool,
    turn: tokio::sync::Mutex<()>,
}

impl Rationing {
    fn fullness(&self) -> Fullness {
        *self.fullness.lock()
    }

    pub fn is_on(&self) -> bool {
        self.fullness() > Fullness::Roomy
    }

    /// Whether there is room for changes that free none.
    pub fn affords_all(&self) -> bool {
        self.fullness() <= Fullness::NoBlocks
    }

    /// What those changes wait for, if they do.
    pub fn shortage(&self) -> Option<String> {
        let locks = if self.affords_leases() { "" } else { "; new locks now wait too" };
        (!self.affords_all()).then(|| format!("room in the bucket, which is full{locks}"))
    }

    /// Leases free no room, and would in time take all of it.
    pub fn affords_leases(&self) -> bool {
        self.fullness() < Fullness::OnlyRounds && !self.are_leases_spent.load(Relaxed)
    }

    pub fn set_leases_spent(&self, are_spent: bool) {
        self.are_leases_spent.store(are_spent, Relaxed);
    }

    pub fn affords(&self, change: &Change) -> bool {
        let leads_to_room = matches!(
            change,
            Change::Clear(_)
                | Change::DeleteFolder { .. }
                | Change::Resolve { .. }
                | Change::Release { .. }
        );
        self.affords_all()
            || matches!(change, Change::Unlock { .. })
            || change.is_lease() && self.affords_leases()
            || leads_to_room && self.fullness() == Fullness::OnlyDeletions
    }

    /// Batches take turns at a full bucket, or one burst could take all that is left.
    pub async fn turn(&self) -> Option<tokio::sync::MutexGuard<'_, ()>> {
        let turn = self.is_on().then(|| self.turn.lock())?.await;
        if !self.affords_all() {
            sleep(GATHERING_TIME).await;
        }
        Some(turn)
    }
}

impl Witness {
    pub(super) async fn keep_gauging(&self) {
        loop {
            sleep(GAUGING_INTERVAL).await;
            // Followers must know too, or a new leader would grant locks that could not be renewed.
            if *self.store.reach().borrow() == Reach::Reachable {
                self.gauge().await;
                self.replica.note_trip_to_bucket(self.store.recent_round_trip());
            }
        }
    }

    pub(super) async fn gauge(&self) {
        let Ok(Ok(Some(now))) = timeout(GAUGING_PATIENCE, self.store.fullness()).await else {
            return;
        };
        if std::mem::replace(&mut *self.replica.rationing().fullness.lock(), now) < now {
            tracing::warn!(takes = ?now, "the bucket is full; delete and purge a project, or enlarge it");
        }
    }
}
