//! This machine's pulls, which may outlive the searches that began them.
//!
//! A program that pauses for a moment loses its read-ahead, and asks for the same blocks when it goes
//! on. What the store had sent by then crosses the uplink in any case, so it is kept.

use std::collections::HashMap;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use rushes_cache::Class;
use rushes_format::{BlockId, VerifiedBlock};
use rushes_store::{Pulled, Referral, StoreError};
use rushes_wire::Due;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::Swarm;

type Outcome = Result<Pulled, StoreError>;
type Pulling = Shared<BoxFuture<'static, Outcome>>;

/// Each ends within a round trip to the store, or as soon as its block is in.
#[derive(Default)]
pub(crate) struct AbandonedPulls(Mutex<HashMap<BlockId, WeakShared<BoxFuture<'static, Outcome>>>>);

/// Lets a pull wind down by itself if it is dropped early.
struct Pull<'a> {
    swarm: &'a Swarm,
    id: BlockId,
    pulling: Pulling,
    abandoned: CancellationToken,
}

impl Swarm {
    /// Shelves the block too.
    pub(crate) async fn pull(
        &self,
        id: BlockId,
        urgency: watch::Receiver<Due>,
        referral: Referral,
    ) -> Outcome {
        let earlier = self.0.abandoned_pulls.0.lock().get(&id).and_then(WeakShared::upgrade);
        if let Some(earlier) = earlier {
            let _ = earlier.await;
        }
        if let Some(block) = self.0.shelf.in_memory(id) {
            return Ok(Pulled::Block(block));
        }
        let abandoned = CancellationToken::new();
        let (swarm, is_abandoned) = (self.clone(), abandoned.clone());
        let pulling = async move {
            let pulled = swarm.0.store.pull(id, urgency, referral, &is_abandoned).await?;
            if let Pulled::Block(block) = &pulled {
                swarm.handle_pulled(block);
            }
            Ok(pulled)
        };
        let pull = Pull { swarm: self, id, pulling: pulling.boxed().shared(), abandoned };
        pull.pulling.clone().await
    }

    fn handle_pulled(&self, block: &VerifiedBlock) {
        // It is the office's only copy, even if this machine merely pulled it in a slow keeper's place.
        let is_counted = self.0.office.roster().keeps_for_others(self.id());
        self.0.shelf.keep(block, if is_counted { Class::First } else { Class::Read });
        tracing::trace!(id = ?block.id(), "pulled");
        self.0.traffic.pulled.add(block.bytes().len());
        self.0.traffic.note_pulled(block.id());
    }
}

impl Drop for Pull<'_> {
    fn drop(&mut self) {
        if self.pulling.peek().is_some() {
            return;
        }
        self.abandoned.cancel();
        let (swarm, id, pulling) = (self.swarm.clone(), self.id, self.pulling.clone());
        swarm.0.abandoned_pulls.0.lock().extend(pulling.downgrade().map(|weak| (id, weak)));
        self.swarm.spawn(async move {
            let _ = pulling.await;
            swarm.0.abandoned_pulls.0.lock().remove(&id);
        });
    }
}
