//! Takes rustls through its handshake, and hands the session's keys to [`Records`].

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::certificates::SERVER_NAME;
use crate::tls::TlsResult;
use crate::tls::keys::{Keys, MAX_RECORD_BYTES, first_record_bytes};
use crate::tls::records::{Records, broken};

/// A connection whose handshake is done.
pub(crate) struct Secured<S> {
    pub stream: Records<S>,
    /// The other end's.
    pub certificate: Option<CertificateDer<'static>>,
    pub protocol: Option<Vec<u8>>,
}

pub(crate) async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
    socket: S,
    settings: Arc<ClientConfig>,
    protocols: Vec<Vec<u8>>,
) -> io::Result<Secured<S>> {
    let name = ServerName::try_from(SERVER_NAME).expect("a valid host name");
    let client = UnbufferedClientConnection::new_with_alpn(settings, name, protocols);
    End::Client(client.map_err(broken)?).shake_hands(socket).await
}

pub(crate) async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
    socket: S,
    settings: ServerConfig,
) -> io::Result<Secured<S>> {
    let server = UnbufferedServerConnection::new(Arc::new(settings));
    End::Server(server.map_err(broken)?).shake_hands(socket).await
}

enum End {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

#[derive(Default)]
struct Flights {
    incoming: Vec<u8>,
    /// How much of it rustls has been shown. It gets a record at a time, so that it takes none of
    /// those that follow the handshake.
    shown_bytes: usize,
    outgoing: Vec<u8>,
}

impl End {
    async fn shake_hands<S: AsyncRead + AsyncWrite + Unpin>(
        mut self,
        mut socket: S,
    ) -> io::Result<Secured<S>> {
        let mut flights = Flights::default();
        loop {
            let advanced = self.advance(&mut flights);
            let sent = socket.write_all(&std::mem::take(&mut flights.outgoing)).await;
            advanced.map_err(broken).and(sent)?;
            if !self.is_handshaking() {
                break;
            }
            flights.show_next_record(&mut socket).await?;
        }
        let certificate = self.peer_certificates().and_then(|chain| chain.first().cloned());
        let protocol = self.alpn_protocol().map(Vec::from);
        let keys = match self {
            Self::Client(end) => end.dangerous_into_kernel_connection().map(Keys::new),
            Self::Server(end) => end.dangerous_into_kernel_connection().map(Keys::new),
        };
        let stream = Records::new(socket, keys.map_err(broken)?, flights.incoming);
        Ok(Secured { stream, certificate, protocol })
    }

    /// Goes as far as it can with what it has been shown. A failure leaves an alert to be sent.
    fn advance(&mut self, flights: &mut Flights) -> TlsResult<()> {
        loop {
            match self.step(flights) {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                Err(error) => {
                    while self.wants_write() && self.step(flights) == Ok(true) {}
                    return Err(error);
                }
            }
        }
    }

    fn step(&mut self, flights: &mut Flights) -> TlsResult<bool> {
        let Flights { incoming, shown_bytes, outgoing } = flights;
        let shown = &mut incoming[..*shown_bytes];
        let (taken_bytes, has_more) = match self {
            Self::Client(end) => obey(end.process_tls_records(shown), outgoing),
            Self::Server(end) => obey(end.process_tls_records(shown), outgoing),
        };
        incoming.drain(..taken_bytes);
        *shown_bytes -= taken_bytes;
        has_more
    }
}

/// Returns how much rustls has finished with, and whether it has more to do.
fn obey<Data>(status: UnbufferedStatus<Data>, outgoing: &mut Vec<u8>) -> (usize, TlsResult<bool>) {
    let has_more = status.state.and_then(|state| match state {
        ConnectionState::EncodeTlsData(mut data) => {
            let mut record = [0; MAX_RECORD_BYTES];
            let encoded = data.encode(&mut record);
            let bytes = encoded.map_err(|error| rustls::Error::General(error.to_string()))?;
            outgoing.extend_from_slice(&record[..bytes]);
            Ok(true)
        }
        ConnectionState::TransmitTlsData(data) => {
            data.done();
            Ok(true)
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => Ok(false),
        _ => Err(rustls::Error::HandshakeNotComplete),
    });
    (status.discard, has_more)
}

impl Deref for End {
    type Target = CommonState;

    fn deref(&self) -> &CommonState {
        match self {
            Self::Client(end) => end,
            Self::Server(end) => end,
        }
    }
}

impl Flights {
    async fn show_next_record(&mut self, socket: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        /// A message that comes in tiny records is kept, with their headers, until it is whole.
        const MAX_KEPT_BYTES: usize = 4 * MAX_RECORD_BYTES;
        while self.shown_bytes <= MAX_KEPT_BYTES {
            let unshown = &self.incoming[self.shown_bytes..];
            if let Some(bytes) = first_record_bytes(unshown).map_err(broken)? {
                self.shown_bytes += bytes;
                return Ok(());
            }
            self.incoming.reserve(MAX_RECORD_BYTES / 4);
            if socket.read_buf(&mut self.incoming).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Err(broken(rustls::InvalidMessage::HandshakePayloadTooLarge.into()))
    }
}
