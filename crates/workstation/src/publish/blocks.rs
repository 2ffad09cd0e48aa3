//! The swarm, as the source and the sink that sealing needs.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use rushes_format::{BlockId, VerifiedBlock};
use rushes_staging::{BlockSink, BlockSource};
use rushes_swarm::{Publication, Swarm};
use rushes_wire::Due;

use super::Publisher;

pub(crate) struct Fetcher<'a>(pub &'a Swarm, pub Due);

impl BlockSource for Fetcher<'_> {
    async fn fetch(&self, id: BlockId) -> io::Result<VerifiedBlock> {
        self.0.fetch_paced(id, self.1).await.map_err(io::Error::other)
    }
}

pub(super) struct Sink<'a> {
    pub publication: &'a Publication,
    pub publisher: &'a Publisher,
}

impl BlockSink for Sink<'_> {
    async fn add(&mut self, block: VerifiedBlock) -> io::Result<()> {
        let bytes = block.bytes().len() as u64;
        self.publication.add(block).await.map_err(io::Error::other)?;
        self.publisher.sent_bytes.fetch_add(bytes, Relaxed);
        metrics::counter!("rushes_published_bytes_total").increment(bytes);
        Ok(())
    }
}
