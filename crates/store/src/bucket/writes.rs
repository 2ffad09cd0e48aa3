//! The blocks that are being written now. A sender that has lost patience, or its connection, waits
//! for the write that it began, and does not start a second beside it.

use std::collections::HashMap;

use anyhow::Result;
use parking_lot::Mutex;
use rushes_format::BlockId;
use tokio::sync::watch;

/// Each becomes true if its write works.
#[derive(Default)]
pub struct Writes(Mutex<HashMap<BlockId, watch::Sender<bool>>>);

struct Writing<'a>(&'a Writes, BlockId);

impl Writes {
    /// Runs `write`, unless another of the same block is under way and works. Returns whether it ran.
    pub async fn share(
        &self,
        id: BlockId,
        write: impl Future<Output = Result<()>>,
    ) -> Result<bool> {
        let own = watch::Sender::new(false);
        while !self.0.lock().entry(id).or_insert_with(|| own.clone()).same_channel(&own) {
            if self.outcome(id).await {
                return Ok(false);
            }
        }
        let _writing = Writing(self, id);
        write.await.inspect(|()| _ = own.send_replace(true)).map(|()| true)
    }

    pub async fn outcome(&self, id: BlockId) -> bool {
        let Some(mut outcome) = self.0.lock().get(&id).map(watch::Sender::subscribe) else {
            return false;
        };
        outcome.wait_for(|has_worked| *has_worked).await.is_ok()
    }
}

impl Drop for Writing<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}
