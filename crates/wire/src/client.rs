//! The calling end of a connection.

use std::collections::HashMap;
use std::fmt::Display;
use std::marker::PhantomData;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::{MachineId, Role};
use rustls::ClientConfig;
use tokio::sync::{Semaphore, mpsc};

use crate::frame::{CREDIT_REPLIES, CallId, Kind, Packet, REPLY_WINDOW};
use crate::link::{HANDSHAKE_TIMEOUT, Link, Receiver};
use crate::outbox::Outgoing;
use crate::protocol::Limits;
use crate::socket::Socket;
use crate::tls::records::Records;
use crate::{
    Error, Fingerprint, Identity, Message, Peer, Priority, Protocol, Result, RoundTrip,
    certificates, full_packets, resolve, tls,
};

/// Calls beyond this many on one connection fail with [`Error::Busy`].
pub const MAX_OPEN_CALLS: usize = 8192;
const MAX_UNSENT_NOTIFICATIONS: usize = 8192;
/// Whoever dials again this much later finds a machine whose name has moved.
const NAME_REFRESH_AGE: Duration = Duration::from_secs(1);

/// Who must be at the other end.
#[derive(Clone, Copy, Debug)]
pub enum Expect {
    Role(Role),
    Machine(MachineId),
}

/// Cheap to clone. It closes, after sending what is queued, when the last clone and the last of
/// its calls are dropped.
pub struct Connection<P> {
    shared: Arc<Shared>,
    protocol: PhantomData<fn() -> P>,
}

struct Shared {
    link: Arc<Link>,
    peer: Peer,
    calls: OpenCalls,
    next_call: AtomicU64,
    notification_room: Arc<Semaphore>,
}

/// Where each open call's replies go.
#[derive(Clone, Default)]
struct OpenCalls(Arc<Mutex<HashMap<CallId, mpsc::Sender<Packet>>>>);

impl<P: Protocol> Connection<P> {
    /// Returns once the other machine has proved who it is. To save a round trip it does not wait
    /// for that machine's verdict on this one: a refusal fails the first call.
    pub async fn connect(
        address: impl Display,
        identity: &Identity,
        expect: Expect,
    ) -> Result<Self> {
        let settings = identity.tls().client.clone();
        let (mut stream, peer) = dial::<P>(address, settings, identity.source_ip(), expect).await?;
        if peer.role == Role::Store {
            stream.socket.expect_uplink()?;
        }
        if P::ADMITS_FORMER_HUBS && peer.role == Role::Hub {
            return Ok(Self::start(stream, peer, std::future::pending()));
        }
        let revoked = Error::Untrusted(peer.revocation_notice());
        if identity.is_revoked(peer.id) {
            return Err(revoked);
        }
        let (identity, id) = (identity.clone(), peer.id);
        Ok(Self::start(stream, peer, async move {
            identity.revocation_of(id).await;
            revoked
        }))
    }

    /// Connects to a hub of the studio whose authority has this fingerprint, without a certificate.
    pub async fn connect_as_applicant(
        address: impl Display,
        authority: Fingerprint,
    ) -> Result<Self> {
        let settings = tls::applicant(authority);
        let (stream, peer) = dial::<P>(address, settings, None, Expect::Role(Role::Hub)).await?;
        Ok(Self::start(stream, peer, std::future::pending()))
    }

    fn start(
        stream: Records<Socket>,
        peer: Peer,
        interruption: impl Future<Output = Error> + Send + 'static,
    ) -> Self {
        let link = Link::new(Limits::of::<P>(), stream.socket.gauge());
        let calls = OpenCalls::default();
        let shared = Shared {
            link: link.clone(),
            peer,
            calls: calls.clone(),
            next_call: AtomicU64::new(1),
            notification_room: Arc::new(Semaphore::new(MAX_UNSENT_NOTIFICATIONS)),
        };
        tokio::spawn(async move { link.run(stream, calls, interruption).await });
        Self { shared: Arc::new(shared), protocol: PhantomData }
    }

    /// Queues a request. Any failure is reported by [`Call::next`].
    pub fn call(&self, request: P::Request, payload: Bytes, priority: Priority) -> Call<P> {
        let id = self.shared.next_call.fetch_add(1, Ordering::Relaxed);
        // Beyond the window there is room for the message that ends the call.
        let (sender, replies) = mpsc::channel(REPLY_WINDOW + 1);
        let link = &self.shared.link;
        let sent =
            Packet::encode(Kind::Request, id, &request, payload, link.limits).and_then(|packet| {
                self.shared.calls.open(id, sender)?;
                link.send(priority, packet)
            });
        Call { connection: self.clone(), id, priority, replies, taken: 0, over: sent.err() }
    }

    /// A call with one reply.
    pub async fn ask(
        &self,
        request: P::Request,
        payload: Bytes,
        priority: Priority,
    ) -> Result<Message<P::Response>> {
        self.call(request, payload, priority).next().await
    }

    /// Queues a request that gets no reply, and is lost if the connection ends first.
    pub fn notify(&self, request: P::Request, payload: Bytes, priority: Priority) -> Result<()> {
        self.shared.link.send(priority, self.notification(request, payload)?)
    }

    /// As [`Self::notify`], for a request that can wait a few milliseconds to travel with another.
    pub fn notify_soon(&self, request: P::Request, priority: Priority) -> Result<()> {
        self.shared.link.send_soon(priority, self.notification(request, Bytes::new())?)
    }

    fn notification(&self, request: P::Request, payload: Bytes) -> Result<Outgoing> {
        let limits = self.shared.link.limits;
        let packet = Packet::encode(Kind::Notification, 0, &request, payload, limits)?;
        let room = self.shared.notification_room.clone().try_acquire_owned();
        let room = room.map_err(|_| Error::Busy)?;
        Ok(Outgoing { packet, taken: None, _room: vec![room] })
    }

    pub fn peer(&self) -> &Peer {
        &self.shared.peer
    }

    /// When bytes last arrived, even part of a message.
    pub fn last_heard(&self) -> Instant {
        self.shared.link.gauge.last_heard()
    }

    /// The same or, if later, when the other machine last took some of a long message. A ping may be
    /// waiting behind that.
    pub fn last_progress(&self) -> Instant {
        self.shared.link.gauge.last_progress()
    }

    /// Whether a long message is on its way, in either direction.
    pub fn is_carrying(&self) -> bool {
        self.shared.link.gauge.is_carrying()
    }

    /// How much longer than usual an answer may take, behind the queues that are on the path now.
    pub fn leeway(&self) -> Duration {
        self.shared.link.gauge.leeway()
    }

    /// Whether what it sends is being lost time after time, whatever may still be arriving.
    pub fn is_stuck(&self) -> bool {
        self.shared.link.gauge.is_stuck()
    }

    pub fn round_trip(&self) -> Option<RoundTrip> {
        self.shared.link.gauge.round_trip()
    }

    pub fn is_closed(&self) -> bool {
        self.shared.link.check_open().is_err()
    }

    /// Waits for the connection to end, and says why it did.
    pub async fn closed(&self) -> Error {
        self.shared.link.closed.cancelled().await;
        self.shared.link.close_here()
    }

    /// Ends the connection at once, failing its calls.
    pub fn close(&self) {
        self.shared.link.close_here();
    }

    /// Whether the two are clones of one connection.
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared)
    }
}

impl<P> Clone for Connection<P> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), protocol: PhantomData }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.link.close_when_idle();
    }
}

/// Whether anything listens there, which its kernel says even if it is frozen.
pub async fn knock(address: SocketAddr, identity: &Identity) -> bool {
    Socket::connect(address, identity.source_ip()).await.is_ok()
}

async fn dial<P: Protocol>(
    address: impl Display,
    settings: Arc<ClientConfig>,
    source_ip: Option<IpAddr>,
    expect: Expect,
) -> Result<(Records<Socket>, Peer)> {
    let shown = address.to_string();
    let unreachable = |cause| Error::Unreachable { address: shown.clone(), cause };
    let failure = |error: std::io::Error| match error.into() {
        Error::Lost(cause) => unreachable(cause),
        other => other,
    };
    let handshake = async {
        let (socket, reached) = open_socket(&shown, source_ip).await.map_err(failure)?;
        let offer = full_packets::padded_offer(
            &crate::protocol::offered_name::<P>(),
            socket.packet_bytes().map_err(failure)?,
        );
        tokio::select! {
            biased;
            stream = tls::handshake::connect(socket, settings, offer) => stream.map_err(failure),
            () = full_packets::only_small_ones_pass(reached, source_ip) => {
                Err(Error::LargePacketsLost { address: shown.clone() })
            }
        }
    };
    let secured = tokio::time::timeout(HANDSHAKE_TIMEOUT, Box::pin(handshake))
        .await
        .map_err(|_| unreachable(format!("no answer in {HANDSHAKE_TIMEOUT:?}")))??;

    let certificate = secured.certificate.expect("TLS 1.3 servers always show a certificate");
    let peer = certificates::subject(&certificate)?;
    let wanted = match expect {
        Expect::Role(role) if role != peer.role => format!("a {role}"),
        Expect::Machine(id) if id != peer.id => format!("machine {id}"),
        _ => return Ok((secured.stream, peer)),
    };
    Err(Error::Untrusted(format!("{shown} is the {} {}, not {wanted}", peer.role, peer.name)))
}

/// Tries each address that the name resolves to.
async fn open_socket(
    address: &str,
    source_ip: Option<IpAddr>,
) -> std::io::Result<(Socket, SocketAddr)> {
    let mut result = Err(std::io::Error::other("the name has no address"));
    for candidate in resolve(address, NAME_REFRESH_AGE).await? {
        result = Socket::connect(candidate, source_ip).await.map(|socket| (socket, candidate));
        if result.is_ok() {
            break;
        }
    }
    result
}

impl OpenCalls {
    fn open(&self, id: CallId, replies: mpsc::Sender<Packet>) -> Result<()> {
        let mut calls = self.0.lock();
        if calls.len() >= MAX_OPEN_CALLS {
            return Err(Error::Busy);
        }
        calls.insert(id, replies);
        Ok(())
    }
}

impl Receiver for OpenCalls {
    async fn receive(&mut self, packet: Packet) -> Result<()> {
        let replies = match packet.kind {
            Kind::Reply => self.0.lock().get(&packet.call).cloned(),
            Kind::LastReply | Kind::End => self.0.lock().remove(&packet.call),
            _ => return Err(packet.unexpected()),
        };
        match replies.map(|replies| replies.try_send(packet)) {
            Some(Err(mpsc::error::TrySendError::Full(_))) => {
                Err(Error::Malformed("more replies than the caller allowed".into()))
            }
            // A reply may cross its call's cancellation.
            _ => Ok(()),
        }
    }
}

/// A request and its replies. Dropping it cancels the call.
pub struct Call<P> {
    connection: Connection<P>,
    id: CallId,
    priority: Priority,
    replies: mpsc::Receiver<Packet>,
    taken: usize,
    over: Option<Error>,
}

impl<P: Protocol> Call<P> {
    /// The next reply, or [`Error::Ended`] after the last. Cancel-safe.
    pub async fn next(&mut self) -> Result<Message<P::Response>> {
        if let Some(reason) = &self.over {
            return Err(reason.clone());
        }
        let packet = tokio::select! {
            biased;
            Some(packet) = self.replies.recv() => packet,
            reason = self.connection.closed() => self.replies.try_recv().map_err(|_| reason)?,
        };
        if packet.kind == Kind::Reply {
            self.taken += 1;
            if self.taken.is_multiple_of(CREDIT_REPLIES) {
                self.connection.shared.link.signal(Priority::Waiting, Kind::Credit, self.id);
            }
        } else {
            self.over = Some(Error::Ended);
        }
        if packet.kind == Kind::End { Err(Error::Ended) } else { packet.decode() }
    }

    pub fn connection(&self) -> &Connection<P> {
        &self.connection
    }
}

impl<P> Drop for Call<P> {
    fn drop(&mut self) {
        let Shared { link, calls, .. } = &*self.connection.shared;
        let was_open = calls.0.lock().remove(&self.id).is_some();
        if was_open && !link.withdraw(self.id) {
            // In the request's own lane, so that it cannot arrive first.
            link.signal(self.priority, Kind::Cancel, self.id);
        }
    }
}
