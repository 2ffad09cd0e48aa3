//! Lets offices that pull a block at about the same time share one read of a remote bucket, which
//! charges for each. A folder's page cache does the same. What is kept here counts towards no receipt.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hashlink::LinkedHashMap;
use parking_lot::Mutex;
use rushes_format::{BlockId, VerifiedBlock};
use rushes_wire::Due;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;

/// How far apart offices may be in one sequence: four seconds at 1 Gbit/s.
const MAX_BYTES: usize = 512 << 20;
/// While one office pulls alone. These are mostly still waiting for its uplink, so they cost no memory.
const MAX_UNSHARED_BYTES: usize = 96 << 20;
const MAX_READS: usize = 16_384;
const LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct SharedReads(Mutex<State>);

#[derive(Default)]
struct State {
    /// Oldest first.
    reads: LinkedHashMap<BlockId, Kept>,
    bytes: usize,
    last_office: String,
    /// When one office's pull last followed another's.
    shared_at: Option<Instant>,
}

struct Kept {
    read: Arc<Read>,
    began: Instant,
    bytes: usize,
}

struct Read {
    /// The soonest that any of those who wait for it is due.
    urgency: watch::Sender<Due>,
    block: OnceCell<VerifiedBlock>,
}

impl SharedReads {
    /// Calls `read`, unless another call has just had the block, or gets it meanwhile.
    pub async fn get<F: Future<Output = Result<Option<VerifiedBlock>>>>(
        &self,
        office: &str,
        id: BlockId,
        mut urgency: watch::Receiver<Due>,
        read: impl FnOnce(watch::Receiver<Due>) -> F,
    ) -> Result<Option<VerifiedBlock>> {
        let shared = self.0.lock().join(office, id, *urgency.borrow());
        let hastening = async {
            loop {
                let due = *urgency.borrow_and_update();
                shared.urgency.send_modify(|soonest| *soonest = due.sooner(*soonest));
                urgency.changed().await.ok()?;
            }
        };
        // Only a block is shared. Whoever waited for a read that found none makes their own.
        let reading = shared.block.get_or_try_init(|| async {
            read(shared.urgency.subscribe()).await.map_err(Some)?.ok_or(None)
        });
        let outcome = tokio::select! {
            biased;
            Some(()) = hastening => unreachable!("it ends only with `None`"),
            outcome = reading => outcome,
        };
        match outcome {
            Ok(block) => {
                self.0.lock().weigh(block);
                Ok(Some(block.clone()))
            }
            Err(failure) => failure.map_or(Ok(None), Err),
        }
    }

    /// Call it now and then, so that an idle store keeps nothing.
    pub fn trim(&self) {
        self.0.lock().trim();
    }
}

impl State {
    fn join(&mut self, office: &str, id: BlockId, due: Due) -> Arc<Read> {
        if self.last_office != office {
            self.shared_at = (!self.reads.is_empty()).then(Instant::now);
            self.last_office = office.into();
        }
        self.trim();
        if let Some(kept) = self.reads.get(&id) {
            return kept.read.clone();
        }
        let read = Arc::new(Read { urgency: watch::Sender::new(due), block: OnceCell::new() });
        self.reads.insert(id, Kept { read: read.clone(), began: Instant::now(), bytes: 0 });
        read
    }

    fn weigh(&mut self, block: &VerifiedBlock) {
        if let Some(kept) = self.reads.get_mut(&block.id()).filter(|kept| kept.bytes == 0) {
            kept.bytes = block.bytes().len();
            self.bytes += kept.bytes;
        }
        self.trim();
    }

    fn trim(&mut self) {
        let is_shared = self.shared_at.is_some_and(|at| at.elapsed() < LIFE);
        let max_bytes = if is_shared { MAX_BYTES } else { MAX_UNSHARED_BYTES };
        while let Some((_, oldest)) = self.reads.front()
            && (self.bytes > max_bytes
                || self.reads.len() > MAX_READS
                || oldest.began.elapsed() > LIFE)
        {
            self.bytes -= oldest.bytes;
            self.reads.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use bytes::Bytes;
    use tokio::time::sleep;

    use super::*;

    fn block(bytes: Bytes) -> VerifiedBlock {
        VerifiedBlock::verify(BlockId::of(&bytes), bytes).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn one_read_serves_all_at_the_soonest_of_their_times_and_for_a_while_afterwards() {
        let (reads, block, count) = (SharedReads::default(), block("frame".into()), Cell::new(0));
        let get = |due| {
            reads.get("soho", block.id(), watch::channel(due).1, async |mut urgency| {
                count.set(count.get() + 1);
                urgency.wait_for(|due| *due == Due::NOW).await?;
                Ok(Some(block.clone()))
            })
        };
        let got = tokio::try_join!(get(Due::Warming), get(Due::Save), get(Due::NOW)).unwrap();
        assert_eq!(<[_; 3]>::from(got), [(); 3].map(|()| Some(block.clone())));
        get(Due::NOW).await.unwrap();
        assert_eq!(count.get(), 1);
        sleep(2 * LIFE).await;
        get(Due::NOW).await.unwrap();
        assert_eq!(count.get(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_that_fails_finds_nothing_or_is_given_up_is_made_again_by_the_next() {
        let (reads, block) = (SharedReads::default(), block("frame".into()));
        let get = |outcome| {
            reads.get("soho", block.id(), watch::channel(Due::NOW).1, async |_| {
                sleep(Duration::from_secs(1)).await;
                outcome
            })
        };
        let (given_up, failed, absent, found) = tokio::join!(
            biased;
            tokio::time::timeout(Duration::from_millis(1), get(Ok(None))),
            get(Err(anyhow::anyhow!("refused"))),
            get(Ok(None)),
            get(Ok(Some(block.clone()))),
        );
        assert!(given_up.is_err() && failed.is_err());
        assert_eq!((absent.unwrap(), found.unwrap()), (None, Some(block)));
    }

    #[test]
    fn the_oldest_are_dropped_and_more_are_kept_while_several_offices_pull() {
        let (mut state, zeros) = (State::default(), Bytes::from(vec![0; 4 << 20]));
        let mut kept_after = |office, numbers: std::ops::Range<usize>| {
            for block in numbers.map(|n| block(zeros.slice(n..))) {
                state.join(office, block.id(), Due::NOW);
                state.weigh(&block);
            }
            state.reads.len()
        };
        assert_eq!([kept_after("soho", 0..30), kept_after("leith", 30..140)], [24, 128]);
        assert!(!state.reads.contains_key(&BlockId::of(&zeros[11..])));
    }
}
