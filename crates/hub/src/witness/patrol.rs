//! Reading back the segments that a restore would need, since a bucket can lose or damage them.

use std::time::{Duration, Instant};

use anyhow::Result;
use rushes_store::StoreError;
use tokio::time::sleep;

use super::Witness;

const MIN_REST: Duration = Duration::from_secs(20);
/// A long log is read less often, so that this costs few requests beside the writing of it.
const REST_PER_SEGMENT: Duration = Duration::from_millis(100);

impl Witness {
    pub(super) async fn keep_patrolling(&self) {
        let mut due = Instant::now();
        loop {
            sleep(MIN_REST).await;
            if self.replica.is_leader() && self.replica.stall().is_none() && Instant::now() >= due {
                match self.patrol().await {
                    Ok(read) => due = Instant::now() + REST_PER_SEGMENT * read,
                    Err(error) => tracing::debug!("cannot read the hub's log back: {error:#}"),
                }
            }
        }
    }

    /// Returns how many segments it found sound.
    async fn patrol(&self) -> Result<u32> {
        let last = self.replica.local_view().bookmark();
        let Some(backed_up) = self.backups.newest_segment() else { return Ok(0) };
        let (mut read, mut reached) = (0, None);
        for number in backed_up + 1..=last.segment {
            let segment = match self.store.fetch_segment(number).await {
                Ok(Some(sealed)) => self.open(number, sealed).await.ok(),
                Ok(None) | Err(StoreError::Hindered(_)) => None,
                Err(outage) => return Err(outage.into()),
            };
            // Without conditional writes, an earlier attempt at a number can land last.
            let follows = segment.filter(|it| reached.is_none_or(|end| it.follows(end)));
            reached =
                follows.map(|it| it.end()).filter(|end| number < last.segment || *end == last);
            if reached.is_none() {
                tracing::warn!(
                    "a restore could not get beyond segment {number} just now; backing up past it"
                );
                return self.back_up().await.map(|()| 0);
            }
            read += 1;
        }
        Ok(read)
    }
}
