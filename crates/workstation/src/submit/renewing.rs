//! Renews leases that the drive has failed to: it may be stuck, or waiting for its disk, while programs
//! go on holding their locks.
//!
//! It has a thread and a connection of its own, since the runtime's threads may all be waiting for the
//! drive. It learns of leases from the hub's answers, and tells the drive nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_hub_api::{Enrolment, HubClient};
use rushes_ledger::limits::{LOCK_LEASE, MAX_LISTED_IDS};
use rushes_ledger::{Change, FileId, OpId, Operation, Outcome, Submission, Time, Verdict};
use rushes_wire::Identity;
use tokio::time::{sleep, timeout};

use crate::Parts;

/// The drive would have renewed it well before this.
const OVERDUE: Duration = LOCK_LEASE.checked_div(2).unwrap();
/// From this age the drive is asked whether it has dropped the lease.
const SUSPECT: Duration = LOCK_LEASE.checked_div(3).unwrap();
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_TIME: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Leases {
    /// When each was last asked for or renewed, by a request that was granted.
    confirmed: BTreeMap<FileId, Instant>,
    /// When the drive was last seen to be running, with the hub out of reach.
    offline_at: Option<Instant>,
}

impl Leases {
    pub fn note(&mut self, sent: Instant, change: &Change, outcome: &Outcome) {
        let Outcome::Decided { verdict, .. } = outcome else { return };
        match (change, verdict) {
            (Change::Lock { file, .. }, Verdict::Done) => _ = self.confirmed.insert(*file, sent),
            (Change::RenewLocks { files }, Verdict::Renewed { lost }) => {
                self.confirmed.extend(files.iter().map(|it| (*it, sent)));
                lost.iter().for_each(|it| _ = self.confirmed.remove(it));
            }
            (Change::Unlock { file }, _) => _ = self.confirmed.remove(file),
            _ => {}
        }
    }

    fn older_than(&self, age: Duration) -> Vec<FileId> {
        self.confirmed.iter().filter(|(_, at)| at.elapsed() >= age).map(|(file, _)| *file).collect()
    }
}

pub(super) async fn run(
    parts: &Parts,
    leases: &Arc<Mutex<Leases>>,
    (enrolment, identity): (Enrolment, Identity),
) {
    let (own, hub, stopped) = (leases.clone(), parts.hub.clone(), parts.stopped.clone());
    let standing_by = async move {
        loop {
            sleep(CHECK_INTERVAL).await;
            let is_offline =
                own.lock().offline_at.is_some_and(|at| at.elapsed() < 2 * CHECK_INTERVAL);
            let overdue = own.lock().older_than(OVERDUE);
            if !is_offline && !overdue.is_empty() {
                tracing::warn!(count = overdue.len(), "the drive is late in renewing its locks");
                let spare = hub.with_own_connection(&enrolment, &identity);
                _ = timeout(MAX_ATTEMPT_TIME, renew(&spare, &overdue, &own)).await;
            }
        }
    };
    let spawned = std::thread::Builder::new().name("renewals".into()).spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.map(|it| it.block_on(stopped.run_until_cancelled(standing_by)))
    });
    if let Err(error) = spawned {
        tracing::warn!(%error, "locks will lapse if the drive stands still");
    }
    // For as long as the drive runs, it says which leases it still wants.
    loop {
        sleep(CHECK_INTERVAL).await;
        let mut unwanted = leases.lock().older_than(SUSPECT);
        if !unwanted.is_empty() {
            parts.local.peek(|drive| unwanted.retain(|it| !drive.wants_lease(*it)));
            let leases = &mut *leases.lock();
            for file in unwanted {
                // It may have been granted again meanwhile.
                if leases.confirmed.get(&file).is_some_and(|at| at.elapsed() >= SUSPECT) {
                    leases.confirmed.remove(&file);
                }
            }
            leases.offline_at = (!parts.hub.is_online()).then(Instant::now);
        }
    }
}

async fn renew(hub: &HubClient, files: &[FileId], leases: &Mutex<Leases>) {
    hub.online().await;
    for files in files.chunks(MAX_LISTED_IDS) {
        // The hub keeps no verdict on a renewal, so any id will do.
        let id = OpId { incarnation: rand::random(), sequence: 1 };
        let (change, sent) = (Change::RenewLocks { files: files.into() }, Instant::now());
        let operation =
            Operation { id, change: change.clone(), reservation: None, made: Time::default() };
        let Ok(answered) = hub.submit(vec![Submission::from(operation)], Default::default()).await
        else {
            return;
        };
        answered.value.iter().for_each(|it| leases.lock().note(sent, &change, it));
    }
}

#[cfg(test)]
mod tests {
    use rushes_ledger::LockMode;

    use super::*;

    #[test]
    fn y33_a_lease_is_overdue_until_it_is_renewed_lost_or_given_back() {
        let (mut leases, then) = (Leases::default(), Instant::now() - OVERDUE);
        let decided = |verdict| Outcome::Decided { verdict, updates: Vec::new() };
        let [kept, renewed, lost, released] = [1, 2, 3, 4].map(|it| FileId::new(1, it));
        for file in [kept, renewed, lost, released] {
            let lock = Change::Lock { file, mode: LockMode::Exclusive, base: None };
            leases.note(then, &lock, &decided(Verdict::Done));
        }
        let renewal = Change::RenewLocks { files: vec![renewed, lost] };
        leases.note(Instant::now(), &renewal, &decided(Verdict::Renewed { lost: vec![lost] }));
        leases.note(Instant::now(), &Change::Unlock { file: released }, &decided(Verdict::Done));
        assert_eq!(leases.older_than(OVERDUE), [kept]);
    }
}
