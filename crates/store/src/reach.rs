//! Keeps in touch with a store, and knows within two seconds when it has gone silent.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use rushes_format::BlockId;
use rushes_wire::{Connection, Identity, Priority};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::connections::Connections;
use crate::protocol::{Request, Response, Store};

const PING_INTERVAL: Duration = Duration::from_millis(600);
/// Silence is counted in ticks, so that a pause of this process is not blamed on the store.
const TICK: Duration = Duration::from_millis(100);
const DOUBTFUL_TICKS: u32 = 4;
const UNREACHABLE_TICKS: u32 = 11;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Attempts overlap, so that the end of a cut is noticed without waiting for one to time out.
const RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// Over a shorter path than this, TCP's slow start costs too little to be worth priming for.
const MIN_PRIMED_ROUND_TRIP: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Reachable,
    /// Connecting, or a ping is late. Requests wait.
    Doubtful,
    /// The far end of the uplink answers, but no store there can serve. Requests fail at once.
    Away,
    /// Every store is silent. Requests fail at once.
    Unreachable,
}

impl Reach {
    /// Whether requests fail at once.
    pub fn is_out(self) -> bool {
        matches!(self, Self::Away | Self::Unreachable)
    }
}

pub(crate) struct Line {
    pub reach: watch::Sender<Reach>,
    pub connections: watch::Sender<Option<Arc<Connections>>>,
    /// Asks for an attempt now, during which requests wait.
    pub retry: Notify,
    pub damaged: watch::Sender<Vec<BlockId>>,
}

impl Line {
    pub fn new() -> Self {
        Self {
            reach: watch::Sender::new(Reach::Doubtful),
            connections: watch::Sender::new(None),
            retry: Notify::new(),
            damaged: watch::Sender::default(),
        }
    }

    pub async fn maintain(&self, identity: Identity, mut addresses: watch::Receiver<Vec<String>>) {
        let mut was_lost_while_priming = false;
        loop {
            let connections = Arc::new(self.connect(&identity, &mut addresses).await);
            self.connections.send_replace(Some(connections.clone()));
            // Priming may be what ended the last one, on a bad line or with a store of release 0.1.0.
            let mut is_priming = !was_lost_while_priming;
            let priming = async {
                if is_priming {
                    let _ =
                        self.reach.subscribe().wait_for(|reach| *reach == Reach::Reachable).await;
                    is_priming = prime(connections.first()).await.is_err();
                }
                std::future::pending().await
            };
            let was_reset = tokio::select! {
                never = priming => never,
                () = self.listen(connections.first()) => false,
                reason = connections.first().closed() => {
                    tracing::debug!(%reason, "lost the store");
                    *self.reach.borrow() == Reach::Reachable
                }
            };
            was_lost_while_priming = is_priming;
            self.set(if was_reset { Reach::Doubtful } else { Reach::Unreachable });
            self.connections.send_replace(None);
            connections.close();
            if !was_reset {
                sleep(TICK).await;
            }
        }
    }

    async fn connect(
        &self,
        identity: &Identity,
        addresses: &mut watch::Receiver<Vec<String>>,
    ) -> Connections {
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(connect_to_any(identity, addresses.borrow_and_update().clone()));
            let mut pause = std::pin::pin!(sleep(RECONNECT_DELAY));
            loop {
                tokio::select! {
                    Some(connected) = attempts.next() => match connected {
                        Some(connections) => return connections,
                        None => self.set(Reach::Unreachable),
                    },
                    () = self.retry.notified() => {
                        attempts.clear();
                        self.set(Reach::Doubtful);
                        break;
                    }
                    Ok(()) = addresses.changed() => break,
                    () = &mut pause => break,
                }
            }
        }
    }

    /// Returns when the connection has been silent for too long.
    async fn listen(&self, connection: &Connection<Store>) {
        loop {
            let mut ping = connection.call(Request::Ping, Bytes::new(), Priority::Waiting);
            let (mut heard, mut silent_ticks) = (connection.last_heard(), 0);
            let pong = loop {
                if let Ok(pong) = timeout(TICK, ping.next()).await {
                    break pong;
                }
                let was_heard = std::mem::replace(&mut heard, connection.last_heard());
                silent_ticks = if heard == was_heard { silent_ticks + 1 } else { 0 };
                match silent_ticks {
                    DOUBTFUL_TICKS if *self.reach.borrow() == Reach::Reachable => {
                        self.set(Reach::Doubtful)
                    }
                    UNREACHABLE_TICKS => return,
                    _ => {}
                }
            };
            if let Ok(Response::Blocks(damaged)) = pong.map(|pong| pong.head) {
                self.set(Reach::Reachable);
                if !damaged.is_empty() {
                    self.damaged.send_replace(damaged);
                }
            }
            sleep(PING_INTERVAL).await;
        }
    }

    fn set(&self, reach: Reach) {
        self.reach.send_if_modified(|old| {
            if *old != reach && [*old, reach].contains(&Reach::Unreachable) {
                tracing::info!(?reach, "the store");
            }
            std::mem::replace(old, reach) != reach
        });
    }
}

/// Takes a long connection through TCP's slow start while nobody is waiting. Otherwise a room's first
/// read would take every keeper's connection through it, at seven round trips for a block.
async fn prime(connection: &Connection<Store>) -> rushes_wire::Result<()> {
    if connection.round_trip().is_none_or(|path| path.minimum < MIN_PRIMED_ROUND_TRIP) {
        return Ok(());
    }
    let transfer = rand::random();
    let mut call = connection.call(Request::Prime { transfer }, Bytes::new(), Priority::Waiting);
    loop {
        let bytes = match call.next().await {
            Ok(piece) => piece.payload.len() as u64,
            Err(rushes_wire::Error::Ended) => return Ok(()),
            Err(error) => return Err(error),
        };
        connection.notify(
            Request::Received { transfer, bytes },
            Bytes::new(),
            Priority::Waiting,
        )?;
    }
}

/// Prefers the first address, so that one store sees all of an office's traffic.
async fn connect_to_any(identity: &Identity, addresses: Vec<String>) -> Option<Connections> {
    for address in addresses {
        match timeout(CONNECT_TIMEOUT, Connections::open(identity, &address)).await {
            Ok(Ok(connections)) => return Some(connections),
            Ok(Err(error)) => tracing::debug!(%error, "cannot reach a store"),
            Err(_) => tracing::debug!(address, "a store did not answer"),
        }
    }
    None
}
