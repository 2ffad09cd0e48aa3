//! rustls's own record layer, to be timed against [`Records`]. See journal/tls-records.md.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::certificates::SERVER_NAME;
use crate::frame::MAX_CHUNK_BYTES;
use crate::socket::Socket;
use crate::tls::handshake::{self, Secured};
use crate::tls::records::Records;

/// The size of its buffer for reading, if it is to be used. rustls alone reads 4 KiB at a time.
static PLAIN: LazyLock<Option<usize>> =
    LazyLock::new(|| std::env::var("RUSHES_PLAIN_TLS").ok()?.parse().ok());

pub(crate) enum Stream {
    Own(Box<Records<Socket>>),
    Plain(Box<TlsStream<BufReader<Socket>>>),
}

fn own(Secured { stream, certificate, protocol }: Secured<Records<Socket>>) -> Secured<Stream> {
    Secured { stream: Stream::Own(stream.into()), certificate, protocol }
}

fn plain(stream: TlsStream<BufReader<Socket>>) -> Secured<Stream> {
    let state = stream.get_ref().1;
    let certificate = state.peer_certificates().and_then(|chain| chain.first().cloned());
    let protocol = state.alpn_protocol().map(Vec::from);
    Secured { stream: Stream::Plain(stream.into()), certificate, protocol }
}

pub(crate) async fn connect(
    socket: Socket,
    settings: Arc<ClientConfig>,
    protocols: Vec<Vec<u8>>,
) -> io::Result<Secured<Stream>> {
    let Some(bytes) = *PLAIN else {
        return handshake::connect(socket, settings, protocols).await.map(own);
    };
    let name = ServerName::try_from(SERVER_NAME).expect("a valid host name");
    let mut settings = ClientConfig::clone(&settings);
    settings.alpn_protocols = protocols;
    let connector = TlsConnector::from(Arc::new(settings));
    let mut stream = connector.connect(name, BufReader::with_capacity(bytes, socket)).await?;
    stream.get_mut().1.set_buffer_limit(Some(2 * MAX_CHUNK_BYTES));
    Ok(plain(stream.into()))
}

pub(crate) async fn accept(socket: Socket, settings: ServerConfig) -> io::Result<Secured<Stream>> {
    let Some(bytes) = *PLAIN else { return handshake::accept(socket, settings).await.map(own) };
    let acceptor = TlsAcceptor::from(Arc::new(settings));
    let mut stream = acceptor.accept(BufReader::with_capacity(bytes, socket)).await?;
    stream.get_mut().1.set_buffer_limit(Some(2 * MAX_CHUNK_BYTES));
    Ok(plain(stream.into()))
}

macro_rules! either {
    ($this:ident, $stream:ident => $call:expr) => {
        match $this.get_mut() {
            Stream::Own(stream) => {
                let $stream = Pin::new(stream);
                $call
            }
            Stream::Plain(stream) => {
                let $stream = Pin::new(stream);
                $call
            }
        }
    };
}

impl Stream {
    pub fn socket(&mut self) -> &mut Socket {
        match self {
            Self::Own(stream) => &mut stream.socket,
            Self::Plain(stream) => stream.get_mut().0.get_mut(),
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        either!(self, it => it.poll_read(context, into))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        either!(self, it => it.poll_write(context, data))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        either!(self, it => it.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        either!(self, it => it.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        either!(self, it => it.poll_shutdown(context))
    }
}
