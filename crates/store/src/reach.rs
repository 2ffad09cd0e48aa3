//! Keeps one connection to a store, and knows within two seconds when it has gone silent.

use std::time::Duration;

use bytes::Bytes;
use rushes_format::{BlockId, Role};
use rushes_wire::{Connection, Expect, Identity, Priority};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::protocol::{Request, Response, Store};

const PING_INTERVAL: Duration = Duration::from_millis(600);
/// Silence is counted in ticks, so that a pause of this process is not blamed on the store.
const TICK: Duration = Duration::from_millis(100);
const DOUBTFUL_TICKS: u32 = 4;
const UNREACHABLE_TICKS: u32 = 11;
/// A silent connection is kept this long, since it is the quickest way back after a short cut.
const ABANDONED_TICKS: u32 = 25;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
const RECONNECT_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Reachable,
    /// Connecting, or a ping is late. Requests wait.
    Doubtful,
    /// Requests fail at once.
    Unreachable,
}

pub(crate) struct Line {
    pub reach: watch::Sender<Reach>,
    pub connection: watch::Sender<Option<Connection<Store>>>,
    pub damaged: watch::Sender<Vec<BlockId>>,
}

impl Line {
    pub fn new() -> Self {
        Self {
            reach: watch::Sender::new(Reach::Doubtful),
            connection: watch::Sender::new(None),
            damaged: watch::Sender::default(),
        }
    }

    /// Prefers the first address, so that one store sees all of an office's traffic.
    pub async fn maintain(&self, identity: Identity, addresses: watch::Receiver<Vec<String>>) {
        loop {
            let candidates = addresses.borrow().clone();
            if let Some(connection) = connect_to_any(&identity, &candidates).await {
                self.connection.send_replace(Some(connection.clone()));
                let answered = tokio::select! {
                    () = self.listen(&connection) => false,
                    reason = connection.closed() => {
                        tracing::warn!(%reason, "lost the store");
                        *self.reach.borrow() == Reach::Reachable
                    }
                };
                connection.close();
                self.connection.send_replace(None);
                if answered {
                    self.set(Reach::Doubtful);
                    continue;
                }
            }
            self.set(Reach::Unreachable);
            let mut addresses = addresses.clone();
            addresses.mark_unchanged();
            tokio::select! {
                Ok(()) = addresses.changed() => {}
                () = sleep(RECONNECT_DELAY) => {}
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
                    UNREACHABLE_TICKS => self.set(Reach::Unreachable),
                    ABANDONED_TICKS => return,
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

async fn connect_to_any(identity: &Identity, addresses: &[String]) -> Option<Connection<Store>> {
    for address in addresses {
        let connecting = Connection::connect(address.as_str(), identity, Expect::Role(Role::Store));
        match timeout(CONNECT_TIMEOUT, connecting).await {
            Ok(Ok(connection)) => return Some(connection),
            Ok(Err(error)) => tracing::debug!(%error, "cannot reach a store"),
            Err(_) => tracing::debug!(address, "a store did not answer"),
        }
    }
    None
}
