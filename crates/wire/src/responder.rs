//! The answering end of a connection: starting a handler for each request, and its replies.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio_util::sync::CancellationToken;

use crate::frame::{CREDIT_REPLIES, CallId, Kind, Packet, REPLY_WINDOW};
use crate::link::{Link, Receiver};
use crate::outbox::Outgoing;
use crate::{Error, MAX_OPEN_CALLS, Message, Priority, Protocol, Result, RoundTrip};

/// The connection is not read while its unanswered requests add up to this.
const MAX_UNANSWERED_BYTES: usize = 128 << 20;
/// What even an empty request counts for, which bounds their number. A caller's open calls can
/// fill only half of the budget this way, so its cancellations are still read.
const MIN_REQUEST_BYTES: usize = MAX_UNANSWERED_BYTES / MAX_OPEN_CALLS / 2;
/// While the connection is not read, this is how often the kernel is asked whether it has ended.
const HANG_UP_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A caller that leaves more than this unread is dropped: a small request can have a large reply.
const MAX_UNSENT_REPLY_BYTES: usize = 256 << 20;
/// See [`Responder::take_turn`].
const TURNS: usize = 8;

/// What one connection may make the server hold.
struct Budgets {
    request_bytes: Arc<Semaphore>,
    reply_bytes: Arc<Semaphore>,
    turns: Arc<Semaphore>,
}

/// What the caller can do to a call that is being answered.
struct Control {
    cancelled: CancellationToken,
    credit: Semaphore,
}

type Controls = Arc<Mutex<HashMap<CallId, Arc<Control>>>>;

/// Turns one connection's messages into handler calls.
pub(crate) struct Dispatcher<P, H> {
    link: Arc<Link>,
    handler: H,
    controls: Controls,
    budgets: Arc<Budgets>,
    protocol: PhantomData<fn() -> P>,
}

impl<P, H> Dispatcher<P, H> {
    pub fn new(link: Arc<Link>, handler: H) -> Self {
        let [request_bytes, reply_bytes, turns] =
            [MAX_UNANSWERED_BYTES, MAX_UNSENT_REPLY_BYTES, TURNS].map(Semaphore::new).map(Arc::new);
        let budgets = Arc::new(Budgets { request_bytes, reply_bytes, turns });
        Self { link, handler, controls: Controls::default(), budgets, protocol: PhantomData }
    }

    fn control(&self, call: CallId) -> Option<Arc<Control>> {
        self.controls.lock().get(&call).cloned()
    }
}

/// The calls that fill the budget may be waiting for the very close that is not being read.
async fn wait_for_room(
    link: &Link,
    budgets: &Budgets,
    bytes: usize,
) -> Result<OwnedSemaphorePermit> {
    loop {
        let room = budgets.request_bytes.clone().acquire_many_owned(bytes as u32);
        match tokio::time::timeout(HANG_UP_CHECK_INTERVAL, room).await {
            Ok(room) => return Ok(room.expect("budgets are never closed")),
            Err(_) if link.gauge.has_hung_up() => {
                return Err(Error::Lost("the other machine closed it".into()));
            }
            Err(_) => {}
        }
    }
}

impl<P, H> Receiver for Dispatcher<P, H>
where
    P: Protocol,
    H: Fn(Message<P::Request>, Responder<P>) + Send,
{
    async fn receive(&mut self, packet: Packet) -> Result<()> {
        let call = packet.call;
        match packet.kind {
            Kind::Request | Kind::Notification => {
                let bytes = packet.body_bytes().clamp(MIN_REQUEST_BYTES, MAX_UNANSWERED_BYTES);
                let room = wait_for_room(&self.link, &self.budgets, bytes).await?;
                let control = Arc::new(Control {
                    cancelled: self.link.closed.child_token(),
                    credit: Semaphore::new(REPLY_WINDOW),
                });
                let wants_reply = packet.kind == Kind::Request;
                let request = packet.decode()?;
                if wants_reply && self.controls.lock().insert(call, control.clone()).is_some() {
                    return Err(Error::Malformed(format!("call {call} is already open")));
                }
                let responder = Responder {
                    link: self.link.clone(),
                    controls: self.controls.clone(),
                    control,
                    call: wants_reply.then_some(call),
                    lane: Mutex::new(Priority::Waiting),
                    budgets: self.budgets.clone(),
                    room: vec![room],
                    protocol: PhantomData,
                };
                (self.handler)(request, responder);
            }
            Kind::Cancel => {
                if let Some(control) = self.control(call) {
                    control.cancelled.cancel();
                }
                self.link.withdraw(call);
            }
            Kind::Credit => {
                if let Some(control) = self.control(call) {
                    let spent = REPLY_WINDOW - control.credit.available_permits();
                    control.credit.add_permits(CREDIT_REPLIES.min(spent));
                }
            }
            _ => return Err(packet.unexpected()),
        }
        Ok(())
    }
}

/// Answers one request. Dropping it ends the call; the caller then gets [`Error::Ended`].
pub struct Responder<P> {
    link: Arc<Link>,
    controls: Controls,
    control: Arc<Control>,
    /// `None` for a notification, and once the call has been ended.
    call: Option<CallId>,
    /// The lane of a reply that may still be queued, which the call's end must not overtake.
    lane: Mutex<Priority>,
    budgets: Arc<Budgets>,
    /// Given back when the last reply has gone.
    room: Vec<OwnedSemaphorePermit>,
    protocol: PhantomData<fn() -> P>,
}

impl<P: Protocol> Responder<P> {
    /// Waits until few other calls that took a turn are being answered, or have their reply unsent.
    /// Call it before making a reply that may be large, so that a slow caller waits and is not dropped.
    pub async fn take_turn(&mut self) -> Result<()> {
        let turn = self.budgets.turns.clone().acquire_owned();
        let turn = self.control.cancelled.run_until_cancelled(turn).await;
        self.room.push(turn.and_then(|turn| turn.ok()).ok_or(Error::Cancelled)?);
        Ok(())
    }

    /// Sends one reply of possibly many. Returns when its last frame is on its way to the socket,
    /// so a slow link or a slow caller holds the sender back.
    pub async fn send(
        &self,
        response: P::Response,
        payload: Bytes,
        priority: Priority,
    ) -> Result<()> {
        let call = self.call.ok_or(Error::Cancelled)?;
        let packet = Packet::encode(Kind::Reply, call, &response, payload, self.link.limits)?;
        let sending = async {
            self.control.credit.acquire().await.ok()?.forget();
            let (taken, was_taken) = oneshot::channel();
            let earlier_lane = std::mem::replace(&mut *self.lane.lock(), priority);
            self.queue(priority, packet, Some(taken), Vec::new()).ok()?;
            was_taken.await.ok()?;
            *self.lane.lock() = earlier_lane;
            Some(())
        };
        let sent = self.control.cancelled.run_until_cancelled(sending).await.flatten();
        sent.ok_or_else(|| self.link.check_open().err().unwrap_or(Error::Cancelled))
    }

    /// Queues the last reply, without waiting, and ends the call in the same message. If the
    /// caller has gone there is nobody to tell; a reply over the protocol's limits is logged.
    pub fn finish(mut self, response: P::Response, payload: Bytes, priority: Priority) {
        let Some(call) = self.call else { return };
        match Packet::encode(Kind::LastReply, call, &response, payload, self.link.limits) {
            Ok(packet) => self.end(packet, priority),
            Err(error) => tracing::error!(%error, "cannot send a reply"),
        }
    }

    /// Returns when the caller drops the call or the connection ends.
    pub async fn cancelled(&self) {
        self.control.cancelled.cancelled().await;
    }

    pub fn is_cancelled(&self) -> bool {
        self.control.cancelled.is_cancelled()
    }

    /// When bytes last arrived from the caller, even part of a message.
    pub fn last_heard(&self) -> Instant {
        self.link.gauge.last_heard()
    }

    /// `None` once the connection has ended.
    pub fn round_trip(&self) -> Option<RoundTrip> {
        self.link.gauge.round_trip()
    }

    /// `None` once the connection has ended.
    pub fn remote_address(&self) -> Option<SocketAddr> {
        self.link.gauge.remote_address()
    }
}

impl<P> Responder<P> {
    fn queue(
        &self,
        priority: Priority,
        packet: Packet,
        taken: Option<oneshot::Sender<()>>,
        mut room: Vec<OwnedSemaphorePermit>,
    ) -> Result<()> {
        let bytes = packet.body_bytes().min(MAX_UNSENT_REPLY_BYTES) as u32;
        let Ok(reply_room) = self.budgets.reply_bytes.clone().try_acquire_many_owned(bytes) else {
            return Err(self
                .link
                .close(Error::Lost("the caller does not read its replies".into())));
        };
        room.push(reply_room);
        self.link.send(priority, Outgoing { packet, taken, _room: room })
    }

    fn end(&mut self, packet: Packet, priority: Priority) {
        self.call = None;
        self.controls.lock().remove(&packet.call);
        if !self.control.cancelled.is_cancelled() {
            let (lane, room) = (priority.max(*self.lane.get_mut()), std::mem::take(&mut self.room));
            // This fails only if the connection has ended, which ends the call too.
            let _ = self.queue(lane, packet, None, room);
        }
    }
}

impl<P> Drop for Responder<P> {
    fn drop(&mut self) {
        if let Some(call) = self.call {
            self.end(Packet::signal(Kind::End, call), Priority::Waiting);
        }
    }
}
