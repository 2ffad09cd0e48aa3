//! What stores over one bucket tell each other, so that it does not matter which an office uses:
//! what each has stored, and what each needs. Lost news costs time, never a right answer.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use rushes_wire::{Identity, Priority, Responder};
use tokio::sync::broadcast::error::TryRecvError;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Bucket;
use crate::bucket::Arrival;
use crate::connections::dial;
use crate::protocol::{MAX_IDS, Needs, News, Request, Response, Store};
use crate::wanted::Wanted;

const NEWS_INTERVAL: Duration = Duration::from_millis(25);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SILENCE: Duration = Duration::from_secs(3);
const RECONNECT_DELAY: Duration = Duration::from_millis(500);
const MAX_DAMAGED_TOLD: usize = 256;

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
    wanted.handle_sibling(address, Needs::default());
    loop {
        let news = match timeout(MAX_SILENCE, call.next()).await??.head {
            Response::News(news) => news,
            Response::Failed(cause) => bail!(cause),
            _ => bail!("it gave an answer of the wrong kind"),
        };
        if news.has_gap {
            bucket.handle_arrival(Arrival::Unknown);
        }
        for id in news.stored {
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
    loop {
        let mut damaged = bucket.damaged(MAX_DAMAGED_TOLD);
        damaged.sort();
        let needs = Needs { damaged, ..wanted.own_needs() };
        let mut news = News { stored: Vec::new(), has_gap: told_at.is_none(), needs };
        while news.stored.len() < MAX_IDS / 2 {
            match arrivals.try_recv() {
                Ok(Arrival::Here(id)) => news.stored.push(id),
                Ok(_) => {}
                Err(TryRecvError::Lagged(_)) => news.has_gap = true,
                Err(_) => break,
            }
        }
        let is_due = told_at.is_none_or(|at: Instant| at.elapsed() >= HEARTBEAT_INTERVAL);
        if is_due || news.has_gap || !news.stored.is_empty() || news.needs != told {
            (told, told_at) = (news.needs.clone(), Some(Instant::now()));
            responder.send(Response::News(news), Bytes::new(), Priority::Waiting).await?;
        }
        sleep(NEWS_INTERVAL).await;
    }
}
