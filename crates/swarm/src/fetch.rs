//! One search for each block, however many programs and peers are waiting for it.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rushes_format::{BlockId, VerifiedBlock};
use rushes_store::StoreError;
use rushes_wire::Due;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{Swarm, find};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot read block {id:?}: no machine in reach has it, and {cause}")]
pub struct FetchError {
    pub id: BlockId,
    pub cause: Cause,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Cause {
    #[error("the store cannot be reached; pin files to use them offline")]
    Offline,
    #[error("the store has no sound copy; its office may be cut off, or see `rushes admin verify`")]
    Missing,
    #[error("the store failed: {0}")]
    Store(String),
}

impl From<StoreError> for Cause {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Unreachable => Self::Offline,
            StoreError::NotFound => Self::Missing,
            StoreError::Failed(cause) => Self::Store(cause),
            StoreError::Hindered(_) => Self::Store(error.to_string()),
        }
    }
}

type Outcome = Option<Result<VerifiedBlock, FetchError>>;

/// A block that is on its way or has arrived. Holding it keeps the block in memory, and dropping
/// the last one cancels the search. Await it for the block.
#[derive(Clone)]
pub struct Fetch(Arc<Flight>);

struct Flight {
    id: BlockId,
    urgency: watch::Sender<Due>,
    outcome: watch::Receiver<Outcome>,
    flights: Arc<Flights>,
}

#[derive(Default)]
pub(crate) struct Flights(Mutex<HashMap<BlockId, Weak<Flight>>>);

impl Flights {
    pub fn get(&self, id: BlockId) -> Option<Fetch> {
        self.0.lock().get(&id)?.upgrade().map(Fetch)
    }

    pub fn join_or_start(self: &Arc<Self>, swarm: &Swarm, id: BlockId, due: Due) -> Fetch {
        // Declared first so that it is dropped after the lock: dropping a flight takes the lock.
        let earlier;
        let mut flights = self.0.lock();
        earlier = flights.get(&id).and_then(Weak::upgrade).map(Fetch);
        if let Some(fetch) = earlier.as_ref().filter(|fetch| !fetch.has_failed()) {
            fetch.hasten(due);
            return fetch.clone();
        }
        let (urgency, current_urgency) = watch::channel(due);
        let (report, outcome) = watch::channel(None);
        let flight = Arc::new(Flight { id, urgency, outcome, flights: self.clone() });
        flights.insert(id, Arc::downgrade(&flight));
        let swarm = swarm.clone();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = report.closed() => {}
                found = find::find(&swarm, id, current_urgency) => {
                    report.send_replace(Some(found.map_err(|cause| FetchError { id, cause })));
                }
            }
        });
        Fetch(flight)
    }
}

impl Fetch {
    pub async fn block(&self) -> Result<VerifiedBlock, FetchError> {
        let mut outcome = self.0.outcome.clone();
        let outcome = outcome.wait_for(Option::is_some).await.ok().and_then(|found| found.clone());
        // The search ends without an outcome only when the runtime is shutting down.
        outcome.unwrap_or(Err(FetchError { id: self.0.id, cause: Cause::Offline }))
    }

    /// Makes it due sooner. A later time, or one that is barely sooner, changes nothing.
    pub fn hasten(&self, due: Due) {
        self.0.urgency.send_if_modified(|current| {
            let is_news = due.is_much_sooner_than(*current);
            if is_news {
                *current = due.sooner(*current);
            }
            is_news
        });
    }

    /// `None` while the search goes on.
    pub fn outcome(&self) -> Outcome {
        self.0.outcome.borrow().clone()
    }

    pub(crate) fn arrived(&self) -> Option<VerifiedBlock> {
        self.outcome()?.ok()
    }

    fn has_failed(&self) -> bool {
        matches!(*self.0.outcome.borrow(), Some(Err(_)))
    }
}

impl IntoFuture for Fetch {
    type Output = Result<VerifiedBlock, FetchError>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        async move { self.block().await }.boxed()
    }
}

impl Drop for Flight {
    fn drop(&mut self) {
        let mut flights = self.flights.0.lock();
        if flights.get(&self.id).is_some_and(|flight| flight.strong_count() == 0) {
            flights.remove(&self.id);
        }
    }
}
