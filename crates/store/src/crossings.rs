//! Keeps a block from crossing an office's uplink twice.
//!
//! An office decides for itself who pulls or uploads a block, and a machine that is merely slow is
//! replaced just as a dead one is. Both then come to the store, which alone sees them both. The first
//! whose turn comes carries the block, and the other is told so. Forgetting costs only a second copy.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hashlink::LruCache;
use parking_lot::Mutex;
use rushes_format::{BlockId, MachineId};
use tokio::sync::watch;
use tokio::time::timeout;

/// A minute of large blocks at 1 Gbit/s.
const MAX_REMEMBERED: usize = 8192;
/// By then the office's own directory knows of the copy, or it has been evicted.
const REFERRAL_TIME: Duration = Duration::from_secs(30);
/// A machine whose own port is full doubts everyone, and its pulls wait for seconds. By the time that
/// their turn comes, its opinions are stale.
const DOUBT_TIME: Duration = Duration::from_secs(1);

/// The latest blocks to be asked for, in one direction of one uplink.
pub struct Crossings(Mutex<LruCache<BlockId, Arc<Crossing>>>);

#[derive(Default)]
pub struct Crossing {
    /// The machine whose transfer is under way, and worth waiting for.
    carrier: watch::Sender<Option<MachineId>>,
    /// The last whose transfer finished, and when.
    carried: watch::Sender<Option<(MachineId, Instant)>>,
}

/// Other transfers of the block wait until it is dropped.
pub struct Claim<'a>(&'a Crossing, MachineId);

impl Default for Crossings {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_REMEMBERED)))
    }
}

impl Crossings {
    pub fn of(&self, id: BlockId) -> Arc<Crossing> {
        let mut crossings = self.0.lock();
        let crossing = crossings.get(&id).cloned().unwrap_or_default();
        crossings.insert(id, Arc::clone(&crossing));
        crossing
    }
}

impl Crossing {
    /// `None` if the block is being carried by a machine that this one `waits_for`.
    pub fn claim(
        &self,
        machine: MachineId,
        waits_for: impl Fn(MachineId) -> bool,
    ) -> Option<Claim<'_>> {
        let is_claimed = self.carrier.send_if_modified(|carrier| {
            let is_free = carrier.is_none_or(|other| other == machine || !waits_for(other));
            if is_free {
                *carrier = Some(machine);
            }
            is_free
        });
        is_claimed.then(|| Claim(self, machine))
    }

    pub async fn unclaimed(&self) {
        let _ = self.carrier.subscribe().wait_for(Option::is_none).await;
    }

    /// Whether a request for the block is open that would end if another machine carried it.
    pub fn is_awaited(&self) -> bool {
        self.carried.receiver_count() > 0
    }

    pub fn handle_carried(&self, machine: MachineId) {
        self.carried.send_replace(Some((machine, Instant::now())));
    }

    /// Completes when a transfer finishes after this call.
    pub fn next_carried(&self) -> impl Future<Output = ()> + use<> {
        let mut carried = self.carried.subscribe();
        async move { carried.changed().await.expect("whoever waits holds the crossing") }
    }

    /// Completes with another machine of the office that has just been sent the block.
    pub async fn holder(&self, asker: MachineId, doubted: &[MachineId]) -> MachineId {
        let first_except = async |doubted: &[MachineId]| {
            let mut carried = self.carried.subscribe();
            loop {
                if let Some((holder, at)) = *carried.borrow_and_update()
                    && holder != asker
                    && !doubted.contains(&holder)
                    && at.elapsed() < REFERRAL_TIME
                {
                    return holder;
                }
                carried.changed().await.expect("the sender is here");
            }
        };
        match timeout(DOUBT_TIME, first_except(doubted)).await {
            Ok(holder) => holder,
            Err(_) => first_except(&[]).await,
        }
    }
}

impl Claim<'_> {
    /// Runs `transfer`, and stops holding others back if `lapse` comes first.
    pub async fn lapsing<T>(&self, lapse: impl Future, transfer: impl Future<Output = T>) -> T {
        let mut transfer = std::pin::pin!(transfer);
        tokio::select! {
            biased;
            outcome = &mut transfer => return outcome,
            _ = lapse => self.release(),
        }
        transfer.await
    }

    fn release(&self) {
        let Self(crossing, machine) = self;
        crossing.carrier.send_if_modified(|it| it.take_if(|it| it == machine).is_some());
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const A: MachineId = MachineId(1);
    const B: MachineId = MachineId(2);
    const C: MachineId = MachineId(3);

    #[test]
    fn a_claim_holds_back_only_those_who_would_wait_for_its_machine() {
        let crossing = Crossing::default();
        let first = crossing.claim(A, |_| true);
        assert!(first.is_some() && crossing.claim(B, |_| true).is_none());
        let second = crossing.claim(B, |carrier| carrier != A);
        drop(first);
        assert!(second.is_some() && crossing.unclaimed().now_or_never().is_none());
        drop(second);
        assert!(crossing.claim(C, |_| true).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_doubted_holder_is_named_only_to_a_pull_that_has_waited_long() {
        let (crossing, began) = (Crossing::default(), tokio::time::Instant::now());
        crossing.handle_carried(A);
        assert_eq!(crossing.holder(B, &[C]).now_or_never(), Some(A));
        assert_eq!((crossing.holder(B, &[A]).await, began.elapsed()), (A, DOUBT_TIME));
        assert!(timeout(REFERRAL_TIME, crossing.holder(A, &[])).await.is_err());
    }
}
