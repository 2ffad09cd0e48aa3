//! A throwaway studio for tests: `TestStudio::new().workstation("soho")` is an identity.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use rushes_format::{MachineId, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

use crate::frame::{Kind, Packet, PacketReader};
use crate::protocol::Limits;
use crate::tls::handshake::{accept, connect};
use crate::tls::records::Records;
use crate::{Authority, Error, Identity, Message, Peer, Protocol};

pub struct TestStudio {
    authority: Authority,
    next_id: AtomicU64,
}

impl TestStudio {
    pub fn new() -> Self {
        let authority = Authority::generate().expect("a fresh authority");
        Self { authority, next_id: AtomicU64::new(1) }
    }

    pub fn authority(&self) -> &Authority {
        &self.authority
    }

    pub fn hub(&self) -> Identity {
        self.next(Role::Hub, "")
    }

    pub fn store(&self) -> Identity {
        self.next(Role::Store, "")
    }

    pub fn workstation(&self, office: &str) -> Identity {
        self.next(Role::Workstation, office)
    }

    /// An identity with a chosen id. The other methods count up from 1.
    pub fn identity(&self, id: MachineId, role: Role, office: &str) -> Identity {
        let peer = Peer { id, role, name: format!("{role}-{}", id.0), office: office.into() };
        let credentials = self.authority.issue(&peer).expect("a fresh certificate");
        Identity::new(&credentials).expect("a usable certificate")
    }

    fn next(&self, role: Role, office: &str) -> Identity {
        self.identity(MachineId(self.next_id.fetch_add(1, Ordering::Relaxed)), role, office)
    }
}

impl Default for TestStudio {
    fn default() -> Self {
        Self::new()
    }
}

/// The frames of one request, as they are before encryption.
pub fn frames_of<P: Protocol>(request: &P::Request, payload: Bytes) -> Vec<u8> {
    let packet = Packet::encode(Kind::Request, 1, request, payload, Limits::of::<P>());
    let (mut packet, mut frames) = (packet.expect("a request within its limits"), Vec::new());
    while packet.body_bytes() > 0 {
        let slice = packet.cut_frame(0, frames.is_empty(), &mut frames);
        frames.extend_from_slice(&slice);
    }
    frames
}

/// The requests that a server would find in `frames`, and why it would then stop reading.
pub async fn requests_in<P: Protocol>(frames: &[u8]) -> (Vec<Message<P::Request>>, Error) {
    let (mut reader, mut requests) =
        (PacketReader::new(frames, Limits::of::<P>(), Default::default()), Vec::new());
    loop {
        match reader.next().await.and_then(Packet::decode) {
            Ok(request) => requests.push(request),
            Err(error) => return (requests, error),
        }
    }
}

/// A client's end and a server's, joined in memory.
pub(crate) async fn secured_pair() -> (Records<DuplexStream>, Records<DuplexStream>) {
    static IDENTITY: LazyLock<Identity> = LazyLock::new(|| TestStudio::new().hub());
    let (tls, (near, far)) = (IDENTITY.tls().clone(), duplex(usize::MAX));
    let ends = tokio::try_join!(
        connect(near, tls.client.clone(), vec![]),
        accept(far, tls.server.clone())
    );
    ends.map(|(client, server)| (client.stream, server.stream)).expect("it trusts itself")
}

/// What a server reads if its caller seals these records, each a TLS content type and its content,
/// and then sends `raw` as it is.
pub async fn data_in(records: &[(u8, &[u8])], raw: &[u8]) -> Vec<u8> {
    let ((mut client, mut server), mut data) = (secured_pair().await, Vec::new());
    let sealed = records.iter().try_for_each(|&(kind, content)| client.seal(kind.into(), content));
    sealed.and(client.flush().await).and(client.socket.write_all(raw).await).expect("it has room");
    drop(client);
    let _whatever_ended_it = server.read_to_end(&mut data).await;
    data
}
