//! The last thing tried before a read fails for want of a store.
//!
//! A search does not wait for a peer that answers late, because the store can stand in for it. With
//! the store out of reach nothing can, so late must not be taken for no. Nor must a keeper's word: it
//! may have only just come back, or not have heard of a copy.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rushes_format::{BlockId, VerifiedBlock};
use rushes_wire::{Due, Priority};
use tokio::time::{sleep, timeout};

use crate::Swarm;
use crate::protocol::{Contact, Request, Response};
use crate::rules::search::{FAILED_SILENCE, OVERDUE_SILENCE};

const REVIEW_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// With no store, a peer is waited for until it is this silent. Any longer would not be "at once".
pub(crate) const MAX_STRAGGLER_SILENCE: Duration = Duration::from_millis(1800);
/// A connection may be replaced under a call, when either machine thinks that it has been away.
const MAX_TRIES: usize = 3;
/// As long as a program waits for a read.
const PATIENCE: Duration = Duration::from_secs(30);

impl Swarm {
    /// Asks the peers that have lately been slow, and waits for each as long as it is heard at all.
    /// The others are asked too, but briefly.
    pub(crate) async fn ask_stragglers(&self, id: BlockId, due: Due) -> Option<VerifiedBlock> {
        let (links, roster) = (&self.0.links, self.0.office.roster());
        let late = links.stragglers();
        let asks_all = self.0.tenure.may_canvass_all(&roster);
        let stragglers = self.peers(&roster).filter(|peer| asks_all || late.contains(&peer.id));
        let inquire = async |peer: Contact| {
            let patience = if late.contains(&peer.id) { PATIENCE } else { OVERDUE_SILENCE };
            let asking = self.ask_while_heard(peer, || Request::Has { id });
            let answer = timeout(patience, asking).await.ok()??;
            matches!(answer.head, Response::Yes).then_some(peer)
        };
        let mut holders: FuturesUnordered<_> = stragglers.map(inquire).collect();
        while let Some(holder) = holders.next().await {
            let Some(holder) = holder else { continue };
            let answer = self.ask_while_heard(holder, || Request::Get { id, due }).await;
            if let Some(Ok(block)) = answer.map(|it| VerifiedBlock::verify(id, it.payload)) {
                self.0.shelf.keep(&block, self.0.upkeep.class_of_read(id));
                self.0.traffic.received.add(block.bytes().len());
                return Some(block);
            }
        }
        None
    }

    async fn ask_while_heard(
        &self,
        peer: Contact,
        request: impl Fn() -> Request,
    ) -> Option<rushes_wire::Message<Response>> {
        let (links, transfers) = (&self.0.links, &self.0.transfers);
        let mut patience = transfers.patience();
        let falls_silent = async {
            // Its evidence of a full LAN may lapse during the wait.
            let limit = |patience| MAX_STRAGGLER_SILENCE.max(FAILED_SILENCE * patience);
            while links.silence(peer.id, Some(PROBE_INTERVAL)) <= limit(patience) {
                sleep(REVIEW_INTERVAL).await;
                self.check_for_stall();
                patience = patience.max(transfers.patience());
            }
        };
        let asking = async {
            for _ in 0..MAX_TRIES {
                match links.ask(peer, request(), Bytes::new(), Priority::Waiting).await {
                    Ok(answer) => return Some(answer),
                    Err(_) => self.0.office.roster().member(peer.id).map(drop)?,
                }
            }
            None
        };
        tokio::select! {
            biased;
            () = falls_silent => None,
            answer = asking => answer,
            () = sleep(PATIENCE) => None,
        }
    }
}
