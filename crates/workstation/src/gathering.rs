//! What one request has queued or vouches for, on a machine whose calls wait for the hub.
//!
//! Whatever a request does to the drive is gathered by itself, so no call has to remember to wait.

use std::sync::Arc;

use parking_lot::Mutex;
use rushes_drive::{Drive, Subject};
use rushes_ledger::OpId;

use crate::{WaitForHub, Workstation};

tokio::task_local! {
    static REQUEST: Gathered;
}

/// Drop it outside the drive's lock.
#[derive(Clone)]
pub struct Gathered(Arc<Lists>);

struct Lists {
    workstation: Workstation,
    /// The drive keeps their outcomes until this is dropped.
    ops: Mutex<Vec<OpId>>,
    subjects: Mutex<Vec<Subject>>,
}

impl Workstation {
    /// Runs a request. Pass what it has gathered to [`Self::await_commit`] before its reply. There is
    /// nothing on a machine that does not wait.
    pub async fn gather<T>(&self, request: impl Future<Output = T>) -> (T, Option<Gathered>) {
        if self.waits_for_hub() == WaitForHub::Off {
            return (request.await, None);
        }
        let (workstation, ops, subjects) = (self.clone(), Mutex::default(), Mutex::default());
        let gathered = Gathered(Arc::new(Lists { workstation, ops, subjects }));
        (REQUEST.scope(gathered.clone(), request).await, Some(gathered))
    }
}

impl Gathered {
    /// The present request, if there is one that waits, vouches for this.
    pub fn add(subject: Subject) {
        _ = REQUEST.try_with(|it| {
            let mut subjects = it.0.subjects.lock();
            if !subjects.contains(&subject) {
                subjects.push(subject);
            }
        });
    }

    /// For a part of the present request that runs on another thread.
    pub fn along<T, F: FnOnce() -> T>(work: F) -> impl FnOnce() -> T + use<T, F> {
        let gathered = REQUEST.try_with(Self::clone).ok();
        move || match gathered {
            Some(gathered) => REQUEST.sync_scope(gathered, work),
            None => work(),
        }
    }

    pub(crate) fn subjects(&self) -> Vec<Subject> {
        self.0.subjects.lock().clone()
    }

    /// Adds operations that the drive has begun to await, and returns all from the `first` on.
    pub(crate) fn extend(&self, more: Vec<OpId>, first: usize) -> Vec<OpId> {
        let mut ops = self.0.ops.lock();
        ops.extend(more);
        ops[first..].to_vec()
    }
}

/// After a call into the drive, and under the same lock, so that no verdict can come first.
pub(crate) fn note_queued(drive: &mut Drive, queue_end: u64) {
    if drive.queue_end() != queue_end {
        _ = REQUEST.try_with(|it| it.0.ops.lock().extend(drive.await_queued_since(queue_end)));
    }
}

impl Drop for Lists {
    fn drop(&mut self) {
        let ops = self.ops.get_mut();
        if !ops.is_empty() {
            self.workstation.with_drive(|drive, _| drive.stop_awaiting(ops));
        }
    }
}
