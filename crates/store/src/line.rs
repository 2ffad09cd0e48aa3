//! Keeps in touch with one store, and knows within two seconds when it has gone silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{TryFutureExt, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use rushes_format::codec;
use rushes_wire::{Connection, Identity, Message, Priority};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::connections::{Connections, dial};
use crate::priming;
use crate::protocol::{Condition, Delivery, Request, Response, Store};
use crate::reach::{Reach, Report, Switchboard};

/// While requests are open, so that they move to another store within a second.
const BUSY_PING_INTERVAL: Duration = Duration::from_millis(100);
/// A ping that takes so long is waiting behind blocks.
const STUCK_PING_TIME: Duration = Duration::from_millis(300);
const IDLE_PING_INTERVAL: Duration = Duration::from_millis(600);
/// Silence is counted in ticks, so that a pause of this process is not blamed on the store.
const TICK: Duration = Duration::from_millis(100);
const DOUBTFUL_TICKS: u32 = 4;
const UNREACHABLE_TICKS: u32 = 11;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Attempts overlap, so that the end of a cut is noticed without waiting for one to time out.
const RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// After a refusal, the delay starts at this and doubles: a store restarts within moments.
const FIRST_RECONNECT_DELAY: Duration = Duration::from_millis(30);
const FAILURE_LIFE: Duration = Duration::from_secs(5);
/// No bucket is so slow that blocks should be asked for sooner than this.
const MAX_LEAD_TIME: Duration = Duration::from_secs(10);
const MAX_DAMAGED_HEARD: usize = 256;

#[derive(Clone)]
pub(crate) struct State {
    pub reach: Reach,
    since: Instant,
    pub connections: Option<Arc<Connections>>,
    pub lead_time: Duration,
    pub uplink_bytes_per_s: Option<u64>,
    pub is_impaired: bool,
    pub complaint: Option<String>,
}

pub(crate) struct Line {
    pub address: String,
    pub state: watch::Sender<State>,
    /// It is not the first in this machine's list.
    pub is_spare: AtomicBool,
    pub report: parking_lot::Mutex<Report>,
    /// Another store delivers far more, or may.
    pub is_outdone: AtomicBool,
    /// Asks for an attempt now, during which requests wait.
    retry: Notify,
    /// Of the last attempt to connect that ended by itself.
    failure: parking_lot::Mutex<Option<(Instant, rushes_wire::Error)>>,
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
            uplink_bytes_per_s: None,
            is_impaired: false,
            complaint: None,
        });
        let (is_spare, report, is_outdone, retry, failure) = Default::default();
        let line =
            Arc::new(Self { address, state, is_spare, report, is_outdone, retry, failure, board });
        let maintained = line.clone();
        let task = tokio::spawn(async move { maintained.maintain(identity).await });
        (line, AbortOnDropHandle::new(task))
    }

    /// How the store is, and for how long it has been so.
    pub fn standing(&self) -> (Reach, Duration) {
        let state = self.state.borrow();
        (state.reach, state.since.elapsed())
    }

    /// Whether it serves every kind of request, and no other is far faster.
    pub fn is_well(&self) -> bool {
        self.serves_all() && !self.is_outdone.load(Relaxed)
    }

    pub fn serves_all(&self) -> bool {
        let state = self.state.borrow();
        state.reach == Reach::Reachable && !state.is_impaired
    }

    /// Why it cannot connect, unless it just gets no answer.
    pub fn failure(&self) -> Option<rushes_wire::Error> {
        let (failed_at, error) = self.failure.lock().clone()?;
        (failed_at.elapsed() < FAILURE_LIFE).then_some(error)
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
        let (mut was_lost_while_priming, mut silent) = (false, None);
        loop {
            let connections = self.revive_or_connect(silent.take(), &identity).await;
            self.state.send_modify(|state| state.connections = Some(connections.clone()));
            self.board.changes.notify_one();
            // Priming may be what ended the last one, on a bad line.
            let mut is_priming = !was_lost_while_priming;
            let priming = async {
                if is_priming {
                    let mut state = self.state.subscribe();
                    let _ = state.wait_for(|state| state.reach == Reach::Reachable).await;
                    let is_spare = self.is_spare.load(Relaxed);
                    is_priming = priming::ask(connections.first(), is_spare).await.is_err();
                }
                std::future::pending().await
            };
            let was_reset = tokio::select! {
                never = priming => never,
                never = close_stalled_lanes(&connections) => never,
                () = self.listen(&connections, &identity) => false,
                reason = connections.first().closed() => {
                    tracing::debug!(%reason, self.address, "lost a store");
                    self.reach() == Reach::Reachable
                }
            };
            was_lost_while_priming = is_priming;
            self.set(if was_reset { Reach::Doubtful } else { Reach::Unreachable });
            self.state.send_modify(|state| silent = state.connections.take());
            if !was_reset {
                sleep(TICK).await;
            }
        }
    }

    /// A `silent` connection may only be behind a long queue, where a new one takes three times as long.
    async fn revive_or_connect(
        &self,
        silent: Option<Arc<Connections>>,
        identity: &Identity,
    ) -> Arc<Connections> {
        let Some(silent) = silent else { return self.connect(identity).await.into() };
        let ping = silent.first().ask(Request::Ping, Bytes::new(), Priority::Waiting);
        tokio::select! {
            biased;
            Ok(_) = ping.inspect_err(|_| silent.close()) => silent.clone(),
            new = self.connect(identity) => {
                silent.close();
                new.into()
            }
        }
    }

    async fn connect(&self, identity: &Identity) -> Connections {
        // Behind others' traffic on a slow uplink, a handshake outlasts every short attempt.
        let patiently = async {
            loop {
                sleep(CONNECT_TIMEOUT).await;
                if let Ok(connections) = self.attempt(identity).await {
                    return connections;
                }
            }
        };
        tokio::select! {
            connections = self.connect_promptly(identity) => connections,
            connections = patiently => connections,
        }
    }

    async fn attempt(&self, identity: &Identity) -> rushes_wire::Result<Connections> {
        let opened = Connections::open(identity, &self.address).await;
        *self.failure.lock() = opened.as_ref().err().map(|error| (Instant::now(), error.clone()));
        opened
    }

    async fn connect_promptly(&self, identity: &Identity) -> Connections {
        let (mut attempts, mut delay) = (FuturesUnordered::new(), FIRST_RECONNECT_DELAY);
        loop {
            attempts.push(timeout(CONNECT_TIMEOUT, self.attempt(identity)));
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
                        let next_at = pause.deadline().min(Instant::now() + delay);
                        pause.as_mut().reset(next_at);
                        delay = RECONNECT_DELAY.min(2 * delay);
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
    async fn listen(&self, connections: &Arc<Connections>, identity: &Identity) {
        loop {
            let doubt = || {
                if self.reach() == Reach::Reachable {
                    self.set(Reach::Doubtful);
                }
            };
            let asked_at = Instant::now();
            let pong = tokio::select! {
                biased;
                pong = ping(connections.first(), doubt) => pong,
                never = self.ask_aside(connections.first(), identity) => never,
            };
            let Some(pong) = pong else { return };
            if let Ok(Message { head: Response::Blocks(mut damaged), payload }) = pong {
                let Condition {
                    is_away,
                    is_impaired,
                    lead_time,
                    uplink_bytes_per_s,
                    lane_count,
                    complaint,
                    delivery,
                } = codec::decode(&payload).unwrap_or_default();
                let path = connections.first().round_trip().unwrap_or_default();
                self.report.lock().handle_ping_time(asked_at.elapsed(), path.minimum);
                self.handle_delivery(asked_at, delivery);
                connections.use_lanes(lane_count, self.is_spare.load(Relaxed));
                let is_news = self.state.send_if_modified(|state| {
                    state.complaint = complaint;
                    state.uplink_bytes_per_s = uplink_bytes_per_s.filter(|rate| *rate > 0);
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

    /// From a slow store, the news that it is slow may take seconds to pass the blocks on `first`.
    /// So it is then asked for on a connection of its own.
    async fn ask_aside(&self, first: &Connection<Store>, identity: &Identity) -> ! {
        let asking = async || -> rushes_wire::Result<()> {
            let aside = dial(identity, &self.address).await?;
            loop {
                let asked_at = Instant::now();
                let pong = aside.ask(Request::Ping, Bytes::new(), Priority::Waiting).await?;
                let condition: Condition = codec::decode(&pong.payload).unwrap_or_default();
                self.handle_delivery(asked_at, condition.delivery);
                sleep(BUSY_PING_INTERVAL).await;
            }
        };
        loop {
            sleep(STUCK_PING_TIME).await;
            if self.board.has_spares.load(Relaxed) && first.is_carrying() {
                let _ = Box::pin(asking()).await;
            }
        }
    }

    fn handle_delivery(&self, asked_at: Instant, delivery: Delivery) {
        self.report.lock().handle_delivery(asked_at.into_std(), delivery);
        self.board.reports.notify_one();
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

/// `None` if nothing has moved on the connection for too long. `doubt` is called before that.
async fn ping(
    connection: &Connection<Store>,
    doubt: impl Fn(),
) -> Option<rushes_wire::Result<Message<Response>>> {
    let mut ping = connection.call(Request::Ping, Bytes::new(), Priority::Waiting);
    let (mut moved, mut silent_ticks) = (connection.last_progress(), 0u32);
    loop {
        if let Ok(pong) = timeout(TICK, ping.next()).await {
            return Some(pong);
        }
        let had_moved = std::mem::replace(&mut moved, connection.last_progress());
        silent_ticks = if moved == had_moved { silent_ticks + 1 } else { 0 };
        match silent_ticks.saturating_sub(connection.leeway().div_duration_f32(TICK) as u32) {
            UNREACHABLE_TICKS.. => return None,
            DOUBTFUL_TICKS.. => doubt(),
            _ => {}
        }
    }
}

/// The first connection may carry only pings, while a firewall or an MTU stops another. Its transfers
/// then begin again on a new one.
async fn close_stalled_lanes(connections: &Connections) -> ! {
    loop {
        sleep(IDLE_PING_INTERVAL).await;
        let check = async |lane: Connection<Store>| {
            let is_quiet = lane.last_progress().elapsed() >= IDLE_PING_INTERVAL;
            if is_quiet && ping(&lane, || {}).await.is_none() {
                lane.close();
            }
        };
        join_all(Vec::from_iter(connections.busy_others().map(check))).await;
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
