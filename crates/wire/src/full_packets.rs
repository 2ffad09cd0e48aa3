//! No connection is made over a path that loses full-sized packets.
//!
//! TCP delivers in order, so on such a path a connection falls silent at its first long message. A
//! new one would look well until its own, and so on for ever. So both halves of the handshake are
//! padded to fill a packet, in fields that the other end ignores, and the path fails as a cut does.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, sleep_until};

use crate::socket::Socket;

/// A jumbo frame. Only loopback has larger packets.
const MAX_PADDING_BYTES: usize = 9000;
const PADDING_NAME: [u8; 255] = [b'.'; 255];
/// Most handshakes are over by then, and cost no second connection.
const KNOCK_AFTER: Duration = Duration::from_millis(300);
/// Time for TCP to resend a packet that was lost by chance, and to do so again.
const MIN_PATIENCE: Duration = Duration::from_millis(800);

/// The protocols that a caller offers: its own, and enough others to fill a packet.
pub(crate) fn padded_offer(protocol: &str, packet_bytes: usize) -> Vec<Vec<u8>> {
    let count = packet_bytes.min(MAX_PADDING_BYTES).div_ceil(PADDING_NAME.len());
    [protocol.into()].into_iter().chain(vec![PADDING_NAME.into(); count]).collect()
}

/// A server's certificate, with as much padding stapled to it as the caller has sent.
#[derive(Debug)]
pub(crate) struct PaddedCertificate(pub CertifiedKey);

impl ResolvesServerCert for PaddedCertificate {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let padding = hello.alpn().into_iter().flatten().filter(|name| *name == PADDING_NAME);
        let bytes = padding.map(<[u8]>::len).sum::<usize>().min(MAX_PADDING_BYTES);
        Some(Arc::new(CertifiedKey { ocsp: (bytes > 0).then(|| vec![0; bytes]), ..self.0.clone() }))
    }
}

/// Run beside a handshake. It returns only if the server is so prompt with small packets that the
/// handshake should have ended. A frozen server and a cut link answer none.
pub(crate) async fn only_small_ones_pass(address: SocketAddr, source: Option<IpAddr>) {
    let began = Instant::now();
    sleep(KNOCK_AFTER).await;
    let knocked_at = Instant::now();
    if !matches!(knock(address, source).await, Ok(0)) {
        return std::future::pending().await;
    }
    sleep_until((began + MIN_PATIENCE).max(Instant::now() + knocked_at.elapsed())).await;
}

/// Hangs up without a word, and waits for the server's process to do likewise.
async fn knock(address: SocketAddr, source: Option<IpAddr>) -> std::io::Result<usize> {
    let mut socket = Socket::connect(address, source).await?;
    socket.shutdown().await?;
    socket.read(&mut [0]).await
}
