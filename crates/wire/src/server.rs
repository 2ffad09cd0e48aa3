//! A listening port: the handshake, who is let in, and which protocol they get.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use rushes_format::Role;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::link::{HANDSHAKE_TIMEOUT, Link};
use crate::protocol::{Limits, offered_name};
use crate::responder::Dispatcher;
use crate::socket::{self, Socket};
use crate::tls::handshake::{self, Secured};
use crate::tls::records::Records;
use crate::{Error, Identity, Message, Peer, Protocol, Responder, Result, certificates};

/// Several for each machine of the largest studio. Further callers wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 32_768;
/// Accepting fails when the process is out of descriptors, and would fail again at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A caller without a certificate needs one exchange, and may not hold a connection for ever.
const MAX_APPLICANT_TIME: Duration = Duration::from_secs(60);

type Session = Pin<Box<dyn Future<Output = Error> + Send>>;
/// Runs one protocol on a connection whose handshake is done.
type Service = Box<dyn Fn(Records<Socket>, Option<Arc<Peer>>) -> Session + Send + Sync>;

/// A bound port that is not answering yet.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    identity: Identity,
    services: HashMap<Vec<u8>, Service>,
    stop: CancellationToken,
}

/// A running server. Dropping it closes the port and every connection.
#[must_use = "the server stops when this is dropped"]
pub struct Listener {
    address: SocketAddr,
    stop: CancellationToken,
    tasks: TaskTracker,
}

impl Server {
    /// Must be called inside a Tokio runtime.
    pub fn bind(address: SocketAddr, identity: &Identity) -> Result<Self> {
        let failed = |error: std::io::Error| Error::Listen {
            address: address.to_string(),
            cause: error.to_string(),
        };
        let listener = socket::listen(address).map_err(failed)?;
        Ok(Self {
            address: listener.local_addr().map_err(failed)?,
            listener,
            identity: identity.clone(),
            services: HashMap::new(),
            stop: CancellationToken::new(),
        })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Answers `P` for enrolled machines. `handler` is called in order of arrival and must not
    /// block; the future that it returns is spawned, and runs to its end even if the call is
    /// cancelled.
    pub fn serve<P: Protocol, F: Future<Output = ()> + Send + 'static>(
        self,
        handler: impl Fn(Arc<Peer>, Message<P::Request>, Responder<P>) -> F + Send + Sync + 'static,
    ) -> Self {
        self.serve_at_once(move |peer, request, responder| {
            tokio::spawn(handler(peer, request, responder));
        })
    }

    /// Like [`Server::serve`], for a handler that mostly answers before it returns.
    pub fn serve_at_once<P: Protocol>(
        mut self,
        handler: impl Fn(Arc<Peer>, Message<P::Request>, Responder<P>) + Send + Sync + 'static,
    ) -> Self {
        let (handler, identity, stop) =
            (Arc::new(handler), self.identity.clone(), self.stop.clone());
        let service: Service = Box::new(move |stream, peer| {
            let (handler, identity, caller) = (handler.clone(), identity.clone(), peer.clone());
            let refusal = async move { refusal::<P>(&identity, caller.as_deref()).await };
            session(stream, &stop, refusal, move |request, responder| {
                if let Some(peer) = &peer {
                    handler(peer.clone(), request, responder);
                }
            })
        });
        self.services.insert(offered_name::<P>().into(), service);
        self
    }

    /// Like [`Server::serve`], on another runtime, where `P` never queues behind other protocols.
    pub fn serve_on<P: Protocol, F: Future<Output = ()> + Send + 'static>(
        self,
        runtime: tokio::runtime::Handle,
        handler: impl Fn(Arc<Peer>, Message<P::Request>, Responder<P>) -> F + Send + Sync + 'static,
    ) -> Self {
        let mut server = self.serve(handler);
        let service = server.services.remove(offered_name::<P>().as_bytes()).expect("added above");
        let moved: Service = Box::new(move |mut stream, peer| {
            if let Err(error) = stream.socket.move_to(&runtime) {
                return Box::pin(async { error.into() });
            }
            let session = runtime.spawn(service(stream, peer));
            Box::pin(async { session.await.unwrap_or_else(|error| Error::Lost(error.to_string())) })
        });
        server.services.insert(offered_name::<P>().into(), moved);
        server
    }

    /// Answers `P` for anybody who can reach the port, with or without a certificate.
    pub fn serve_applicants<P: Protocol, F: Future<Output = ()> + Send + 'static>(
        mut self,
        handler: impl Fn(Message<P::Request>, Responder<P>) -> F + Send + Sync + 'static,
    ) -> Self {
        let (handler, stop) = (Arc::new(handler), self.stop.clone());
        let service: Service = Box::new(move |stream, _| {
            let handler = handler.clone();
            let overstayed = async {
                tokio::time::sleep(MAX_APPLICANT_TIME).await;
                Error::Untrusted(format!("joining took over {MAX_APPLICANT_TIME:?}; try again"))
            };
            session(stream, &stop, overstayed, move |request, responder| {
                tokio::spawn(handler(request, responder));
            })
        });
        self.services.insert(offered_name::<P>().into(), service);
        self
    }

    pub fn start(self) -> Listener {
        let Self { listener, address, identity, services, stop } = self;
        let tasks = TaskTracker::new();
        let door = Arc::new(Door { identity, services, stop: stop.clone() });
        let accepting = door.accept(listener, tasks.clone());
        tasks.spawn(stop.clone().run_until_cancelled_owned(accepting));
        Listener { address, stop, tasks }
    }
}

impl Listener {
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Like dropping it, but returns only once the port is free.
    pub async fn stop(self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}

/// Returns when `peer` is, or becomes, unwelcome. A link polls this before it reads anything.
async fn refusal<P: Protocol>(identity: &Identity, peer: Option<&Peer>) -> Error {
    Error::Untrusted(match peer {
        None => "the caller is not enrolled in this studio; run `rushes join` on it".into(),
        Some(peer) if !P::CALLERS.contains(&peer.role) => {
            format!("{} is a {}, and may not use this service", peer.name, peer.role)
        }
        Some(peer) => {
            identity.revocation_of(peer.id).await;
            if P::ADMITS_FORMER_HUBS && peer.role == Role::Hub {
                tokio::time::sleep(HANDSHAKE_TIMEOUT).await;
            }
            peer.revocation_notice()
        }
    })
}

fn session<P: Protocol>(
    stream: Records<Socket>,
    stop: &CancellationToken,
    refusal: impl Future<Output = Error> + Send + 'static,
    handler: impl Fn(Message<P::Request>, Responder<P>) + Send + 'static,
) -> Session {
    let link = Link::new(Limits::of::<P>(), stream.socket.gauge());
    let dispatcher = Dispatcher::new(link.clone(), handler);
    let stop = stop.child_token();
    let interruption = async move {
        let refused = stop.run_until_cancelled(tokio::task::unconstrained(refusal)).await;
        refused.unwrap_or_else(|| Error::Lost("the server stopped".into()))
    };
    Box::pin(async move { link.run(stream, dispatcher, interruption).await })
}

struct Door {
    identity: Identity,
    services: HashMap<Vec<u8>, Service>,
    stop: CancellationToken,
}

impl Door {
    async fn accept(self: Arc<Self>, listener: TcpListener, tasks: TaskTracker) {
        let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        while let Ok(place) = room.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((stream, from)) => {
                    let door = self.clone();
                    tasks.spawn(async move {
                        door.attend(stream, from).await;
                        drop(place);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn attend(&self, stream: TcpStream, from: SocketAddr) {
        // Boxed, so that its state is freed while the connection lives on.
        let handshake = Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, self.shake_hands(stream)));
        let reason = match self.stop.run_until_cancelled(handshake).await {
            Some(Ok(Ok(session))) => session.await,
            Some(Ok(Err(reason))) => reason,
            Some(Err(_)) => Error::Lost("the handshake timed out".into()),
            None => return,
        };
        match reason {
            Error::Lost(_) => tracing::debug!(%from, %reason, "a connection ended"),
            _ => tracing::warn!(%from, %reason, "dropped a connection"),
        }
    }

    async fn shake_hands(&self, stream: TcpStream) -> Result<Session> {
        let mut settings = self.identity.tls().server.clone();
        settings.alpn_protocols = self.services.keys().cloned().collect();
        let Secured { stream, certificate, protocol } =
            handshake::accept(Socket::new(stream)?, settings).await?;
        let peer = certificate.map(|der| certificates::subject(&der)).transpose()?;
        let service = (protocol.and_then(|name| self.services.get(&*name)))
            .ok_or_else(|| Error::Malformed("the caller named no protocol".into()))?;
        Ok(service(stream, peer.map(Arc::new)))
    }
}
