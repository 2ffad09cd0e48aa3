//! Deletes the blocks that no version needs. In doubt, it keeps the block.
//!
//! A round lists the names that it may delete, so that no store counts them towards a receipt, and
//! has the hub void the receipts given so far. Only then does it count what is live. So a save
//! either is counted, or rests on names that this round cannot delete.
//!
//! The hub and the bucket are reached through [`World`], and no clock is read. A collector may be
//! paused or killed at any step, beside another: what it keeps on its own disk is only a cache.

mod count;
mod doomed;
mod round;
mod sorted;
mod survey;

use anyhow::Result;
use bytes::Bytes;
use futures::Stream;
pub use round::{Round, collection};
use rushes_format::bars::ObjectName;
use rushes_format::{BlockId, Child};
use rushes_ledger::{Answer, Keeping, Query, RoundReport, Time};
pub use sorted::Scratch;

/// How many requests a round has at the bucket.
const REQUESTS_AT_ONCE: usize = 32;

#[expect(async_fn_in_trait, reason = "a round stays on one thread")]
pub trait World {
    /// A number that no other collector draws.
    fn nonce(&self) -> u64;
    /// Returns once the hub has it for good.
    async fn tell_hub(&self, keeping: Keeping) -> Result<()>;
    /// Answered from a state that has all that the hub has been told, or has answered, here.
    async fn ask_hub(&self, query: Query) -> Result<Answer>;

    /// Each path under a folder of the bucket, with the time when it was written.
    fn list(&self, folder: String) -> impl Stream<Item = Result<(String, Time)>>;
    async fn read(&self, path: &str) -> Result<Option<Bytes>>;
    async fn write(&self, path: &str, bytes: Bytes) -> Result<()>;
    /// Sent once, with no retry or hedge. If it fails, it may yet land at any time.
    async fn delete(&self, paths: &[String]) -> Result<()>;
    /// Deletes what writes that never ended left under a folder before that time. No listing shows
    /// it, and only a bucket in a folder has any.
    async fn discard_unfinished(&self, _folder: &str, _before: Time) -> Result<()> {
        Ok(())
    }
    /// `None` if there is no such object.
    async fn bytes_of(&self, name: ObjectName) -> Result<Option<u64>>;
    /// What an index block names, or `None` if the bucket has no sound copy.
    async fn children(&self, id: BlockId) -> Result<Option<Vec<Child>>>;

    /// Asks the offices for blocks that the bucket lacks, and waits a while for them.
    async fn wait_for(&self, ids: Vec<BlockId>);
    /// The bucket has lost a live block.
    fn handle_lost(&self, id: BlockId);
    fn handle_progress(&self, report: &RoundReport);
}
