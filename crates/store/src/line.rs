//! Keeps in touch with one store, and knows within two seconds when it has gone silent.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use rushes_format::codec;
use rushes_wire::{Connection, Identity, Message, Priority};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::connections::Connections;
use crate::protocol::{Condition, Request, Response, Store};
use crate::reach::{Reach, Switchboard};

/// While requests are open, so that they move to another store within a second.
const BUSY_PING_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_PING_INTERVAL: Duration = Duration::from_millis(600);
/// Silence is counted in ticks, so that a pause of this process is not blamed on the store.
const TICK: Duration = Duration::from_millis(100);
const DOUBTFUL_TICKS: u32 = 4;
const UNREACHABLE_TICKS: u32 = 11;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Attempts overlap, so that the end of a cut is noticed without waiting for one to time out.
const RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// No bucket is so slow that blocks should be asked for sooner than this.
const MAX_LEAD_TIME: Duration = Duration::from_secs(10);
const MAX_DAMAGED_HEARD: usize = 256;
/// Over a shorter path than this, TCP's slow start costs too little to be worth priming for.
pub(crate) const MIN_PRIMED_ROUND_TRIP: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub(crate) struct State {
    pub reach: Reach,
    since: Instant,
    pub connections: Option<Arc<Connections>>,
    pub lead_time: Duration,
    pub is_impaired: bool,
}

pub(crate) struct Line {
    pub address: String,
    pub state: watch::Sender<State>,
    /// Asks for an attempt now, during which requests wait.
    retry: Notify,
    board: Arc<Switchboard>,
}

impl Line {
    pub fn start(
        address: String,
        identity: Identity,
        board: Arc<Switchboard>,
    ) -> (Arc<Self>, AbortOnDropHandle<()>) {
        let state = watch::Sender::new(State {
            reach: Reach::Doubtful,
            since: Instant::now(),
            connections: None,
            lead_time: Duration::ZERO,
            is_impaired: false,
        });
        let line = Arc::new(Self { address, state, retry: Notify::new(), board });
        let maintained = line.clone();
        let task = tokio::spawn(async move { maintained.maintain(identity).await });
        (line, AbortOnDropHandle::new(task))
    }

    /// How the store is, and for how long it has been so.
    pub fn standing(&self) -> (Reach, Duration) {
        let state = self.state.borrow();
        (state.reach, state.since.elapsed())
    }

    /// Whether it serves every kind of request.
    pub fn is_well(&self) -> bool {
        let state = self.state.borrow();
        state.reach == Reach::Reachable && !state.is_impaired
    }

    pub fn open_connections(&self) -> Option<Arc<Connections>> {
        self.state.borrow().connections.clone().filter(|open| !open.first().is_closed())
    }

    pub fn try_again(&self) {
        if self.reach() == Reach::Unreachable {
            self.set(Reach::Doubtful);
            self.retry.notify_one();
        }
    }

    /// Ends the requests that are open on it.
    pub fn hang_up(&self) {
        self.state.send_modify(|state| state.connections.take().iter().for_each(|it| it.close()));
    }

    fn reach(&self) -> Reach {
        self.state.borrow().reach
    }

    async fn maintain(&self, identity: Identity) {
        let mut was_lost_while_priming = false;
        loop {
            let connections = Arc::new(self.connect(&identity).await);
            self.state.send_modify(|state| state.connections = Some(connections.clone()));
            self.board.changes.notify_one();
            // Priming may be what ended the last one, on a bad line.
            let mut is_priming = !was_lost_while_priming;
            let priming = async {
                if is_priming {
                    let mut state = self.state.subscribe();
                    let _ = state.wait_for(|state| state.reach == Reach::Reachable).await;
                    is_priming = prime(connections.first()).await.is_err();
                }
                std::future::pending().await
            };
            let was_reset = tokio::select! {
                never = priming => never,
                () = self.listen(connections.first()) => false,
                reason = connections.first().closed() => {
                    tracing::debug!(%reason, self.address, "lost a store");
                    self.reach() == Reach::Reachable
                }
            };
            was_lost_while_priming = is_priming;
            self.set(if was_reset { Reach::Doubtful } else { Reach::Unreachable });
            self.hang_up();
            if !was_reset {
                sleep(TICK).await;
            }
        }
    }

    async fn connect(&self, identity: &Identity) -> Connections {
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(timeout(CONNECT_TIMEOUT, Connections::open(identity, &self.address)));
            let mut pause = std::pin::pin!(sleep(RECONNECT_DELAY));
            loop {
                tokio::select! {
                    Some(connected) = attempts.next() => {
                        match connected {
                            Ok(Ok(connections)) => return connections,
                            Ok(Err(error)) => tracing::debug!(%error, "cannot reach a store"),
                            Err(_) => tracing::debug!(self.address, "a store did not answer"),
                        }
                        self.set(Reach::Unreachable);
                    }
                    () = self.retry.notified() => {
                        attempts.clear();
                        self.set(Reach::Doubtful);
                        break;
                    }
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
                    DOUBTFUL_TICKS if self.reach() == Reach::Reachable => self.set(Reach::Doubtful),
                    UNREACHABLE_TICKS => return,
                    _ => {}
                }
            };
            if let Ok(Message { head: Response::Blocks(mut damaged), payload }) = pong {
                let Condition { is_away, is_impaired, lead_time } =
                    codec::decode(&payload).unwrap_or_default();
                let is_news = self.state.send_if_modified(|state| {
                    state.lead_time = lead_time.min(MAX_LEAD_TIME);
                    std::mem::replace(&mut state.is_impaired, is_impaired) != is_impaired
                });
                if is_news {
                    self.board.changes.notify_one();
                }
                self.set(if is_away { Reach::Away } else { Reach::Reachable });
                damaged.truncate(MAX_DAMAGED_HEARD);
                if !damaged.is_empty() {
                    self.board.damaged.send_replace(damaged);
                }
            }
            sleep(BUSY_PING_INTERVAL).await;
            if self.reach() != Reach::Away {
                let mut requests = self.board.open_requests.subscribe();
                let is_busy = requests.wait_for(|open| *open > 0);
                let _ = timeout(IDLE_PING_INTERVAL - BUSY_PING_INTERVAL, is_busy).await;
            }
        }
    }

    fn set(&self, reach: Reach) {
        let is_news = self.state.send_if_modified(|state| {
            let is_news = std::mem::replace(&mut state.reach, reach) != reach;
            if is_news {
                state.since = Instant::now();
            }
            is_news
        });
        if is_news {
            self.board.changes.notify_one();
        }
    }
}

/// Takes a long connection through TCP's slow start while nobody is waiting. Otherwise a room's first
/// read would take every keeper's connection through it, at seven round trips for a block.
pub(crate) async fn prime(connection: &Connection<Store>) -> rushes_wire::Result<()> {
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

#[cfg(test)]
mod tests {
    use rushes_wire::testing::TestStudio;
    use rushes_wire::{Responder, Server};

    use super::*;
    use crate::StoreClient;

    /// Every read on a workstation asks for this figure.
    #[tokio::test]
    async fn a_store_that_reports_an_absurd_lead_time_does_not_stop_its_clients() {
        let studio = TestStudio::new();
        let pong = |_, _, responder: Responder<Store>| async move {
            let condition = Condition { lead_time: Duration::MAX, ..Condition::default() };
            let payload = codec::encode(&condition).into();
            responder.finish(Response::Blocks(Vec::new()), payload, Priority::Waiting);
        };
        let server = Server::bind("127.0.0.1:0".parse().unwrap(), &studio.store()).unwrap();
        let store = server.serve(pong).start();
        let addresses = watch::channel(vec![store.local_addr().to_string()]).1;
        let client = StoreClient::start(studio.workstation("soho"), addresses);
        client.reach().wait_for(|reach| *reach == Reach::Reachable).await.unwrap();
        assert!(client.round_trip() < Duration::from_secs(60));
    }
}
