//! What stores over one bucket tell each other, so that it does not matter which an office uses:
//! what each has stored, what each needs, and its stamp. Lost news costs time, never a right answer.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use rushes_wire::{Identity, Priority, Responder};
use tokio::sync::broadcast::error::TryRecvError;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Bucket;
use crate::bucket::{Arrival, Stamp};
use crate::connections::dial;
use crate::protocol::{MAX_IDS, Needs, News, Request, Response, Store};
use crate::wanted::{MAX_LISTED, Wanted};

const NEWS_INTERVAL: Duration = Duration::from_millis(25);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SILENCE: Duration = Duration::from_secs(3);
const RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// The studio's other stores.
pub struct Siblings {
    pub identity: Identity,
    pub addresses: watch::Receiver<Vec<String>>,
}

impl Siblings {
    pub(crate) async fn follow(mut self, bucket: Arc<Bucket>, wanted: Arc<Wanted>) {
        let (identity, bucket, wanted) = (&self.identity, &*bucket, &*wanted);
        loop {
            let addresses = self.addresses.borrow_and_update().clone();
            let following = addresses.iter().map(|address| async move {
                loop {
                    let Err(error) = listen(identity, address, bucket, wanted).await;
                    tracing::debug!(address, "cannot follow another store: {error:#}");
                    if wanted.forget_sibling(address) {
                        bucket.handle_arrival(Arrival::Unknown);
                    }
                    sleep(RECONNECT_DELAY).await;
                }
            });
            tokio::select! {
                _ = futures::future::join_all(following), if !addresses.is_empty() => {}
                Ok(()) = self.addresses.changed() => {}
                else => return,
            }
            addresses.iter().for_each(|address| _ = wanted.forget_sibling(address));
        }
    }
}

async fn listen(
    identity: &Identity,
    address: &str,
    bucket: &Bucket,
    wanted: &Wanted,
) -> Result<std::convert::Infallible> {
    let connection = timeout(MAX_SILENCE, dial(identity, address)).await??;
    let follow = Request::Follow { bucket: bucket.id().into() };
    let mut call = connection.call(follow, Bytes::new(), Priority::Waiting);
    loop {
        let news = match timeout(MAX_SILENCE, call.next()).await??.head {
            Response::News(news) => news,
            Response::Failed(cause) => bail!(cause),
            _ => bail!("it gave an answer of the wrong kind"),
        };
        bucket.handle_sibling_stamp(address, news.stamp.map(Stamp::from_be_bytes));
        if news.has_gap {
            bucket.handle_arrival(Arrival::Unknown);
        }
        for id in news.stored.into_iter().take(MAX_IDS) {
            wanted.handle_stored(id);
            bucket.handle_arrival(Arrival::ThroughSibling(id));
        }
        wanted.handle_sibling(address, news.needs);
    }
}

/// Answers a sibling's `Follow`, until it goes.
pub(crate) async fn tell(
    responder: &Responder<Store>,
    bucket: &Bucket,
    wanted: &Wanted,
) -> Result<std::convert::Infallible> {
    let (mut arrivals, mut told, mut told_at) = (bucket.arrivals(), Needs::default(), None);
    let mut told_stamp = None;
    loop {
        let mut needs = wanted.own_needs();
        let awaited = needs.wanted.iter().map(|(id, _)| *id).filter(|id| bucket.is_damaged(*id));
        needs.damaged = awaited.take(MAX_LISTED / 2).collect();
        needs.damaged.extend(bucket.damaged(MAX_LISTED - needs.damaged.len()));
        needs.damaged.sort();
        needs.damaged.dedup();
        let (has_gap, stamp) = (told_at.is_none(), bucket.stamp().map(Stamp::to_be_bytes));
        let mut news = News { stored: Vec::new(), has_gap, needs, stamp };
        while news.stored.len() < MAX_IDS / 2 {
            match arrivals.try_recv() {
                Ok(Arrival::Here(id)) => news.stored.push(id),
                Ok(_) => {}
                Err(TryRecvError::Lagged(_)) => news.has_gap = true,
                Err(_) => break,
            }
        }
        let is_due = told_at.is_none_or(|at: Instant| at.elapsed() >= HEARTBEAT_INTERVAL)
            || std::mem::replace(&mut told_stamp, stamp) != stamp;
        if is_due || news.has_gap || !news.stored.is_empty() || news.needs != told {
            (told, told_at) = (news.needs.clone(), Some(Instant::now()));
            responder.send(Response::News(news), Bytes::new(), Priority::Waiting).await?;
        }
        sleep(NEWS_INTERVAL).await;
    }
}
