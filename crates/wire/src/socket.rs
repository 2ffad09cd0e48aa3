//! The TCP socket under TLS: its options, its read buffer and what the kernel measures.

use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// rustls asks for a few KiB at a time; without this buffer each would be a system call.
const READ_BUFFER_BYTES: usize = 120 << 10;
/// Bytes that the kernel may hold unsent. Nothing urgent can overtake those.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The kernel probes an idle connection, so that one to a vanished machine ends without a timer
/// in this process.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(10));
const MAX_UNACKNOWLEDGED: Duration = Duration::from_secs(60);
/// A whole studio reconnects at once when a hub restarts.
const LISTEN_BACKLOG: u32 = 8192;

/// The kernel's measurements of a connection's round trip.
#[derive(Clone, Copy, Debug, Default)]
pub struct RoundTrip {
    pub smoothed: Duration,
    pub minimum: Duration,
    /// How much TCP will send in one round trip, by both ends' windows and its pacing.
    pub window_bytes: u64,
    /// Since the connection opened. It wraps.
    pub resent_bytes: u32,
}

pub(crate) struct Socket {
    stream: Arc<TcpStream>,
    /// Freed whenever the socket runs dry, so that an idle connection holds no buffer.
    buffer: Vec<u8>,
    consumed: usize,
    gauge: Arc<Gauge>,
}

/// Watches a socket without keeping it open.
pub(crate) struct Gauge {
    stream: Weak<TcpStream>,
    last_heard: Mutex<Instant>,
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = open_for(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn open_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

impl Socket {
    pub async fn connect(address: SocketAddr, source: Option<IpAddr>) -> io::Result<Self> {
        let socket = open_for(address)?;
        let can_reach = |source: &IpAddr| {
            source.is_ipv4() == address.is_ipv4()
                && source.is_loopback() == address.ip().is_loopback()
        };
        if let Some(source) = source.filter(can_reach) {
            socket.bind(SocketAddr::new(source, 0))?;
        }
        Self::new(socket.connect(address).await?)
    }

    pub fn new(stream: TcpStream) -> io::Result<Self> {
        let options = SockRef::from(&stream);
        options.set_tcp_nodelay(true)?;
        options.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        options.set_tcp_keepalive(&KEEPALIVE)?;
        options.set_tcp_user_timeout(Some(MAX_UNACKNOWLEDGED))?;
        let stream = Arc::new(stream);
        let gauge =
            Gauge { stream: Arc::downgrade(&stream), last_heard: Mutex::new(Instant::now()) };
        Ok(Self { stream, buffer: Vec::new(), consumed: 0, gauge: Arc::new(gauge) })
    }

    /// Has `runtime` watch the socket from now on. Call it before [`Self::gauge`].
    pub fn move_to(&mut self, runtime: &tokio::runtime::Handle) -> io::Result<()> {
        let _entered = runtime.enter();
        let moved =
            Self::new(TcpStream::from_std(SockRef::from(&*self.stream).try_clone()?.into())?)?;
        (self.stream, self.gauge) = (moved.stream, moved.gauge);
        Ok(())
    }

    pub fn gauge(&self) -> Arc<Gauge> {
        self.gauge.clone()
    }

    fn poll_fill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.consumed = 0;
        self.buffer.clear();
        loop {
            if self.stream.poll_read_ready(context)?.is_pending() {
                self.buffer = Vec::new();
                return Poll::Pending;
            }
            self.buffer.reserve(READ_BUFFER_BYTES);
            match self.stream.try_read_buf(&mut self.buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => {
                    if result? > 0 {
                        *self.gauge.last_heard.lock() = Instant::now();
                    }
                    return Poll::Ready(Ok(()));
                }
            }
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.consumed == self.buffer.len() {
            ready!(self.poll_fill(context))?;
        }
        let available = &self.buffer[self.consumed..];
        let length = available.len().min(into.remaining());
        into.put_slice(&available[..length]);
        self.consumed += length;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.stream.poll_write_ready(context))?;
            match self.stream.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&*self.stream).shutdown(std::net::Shutdown::Write))
    }
}

impl Gauge {
    pub fn last_heard(&self) -> Instant {
        *self.last_heard.lock()
    }

    pub fn remote_address(&self) -> Option<SocketAddr> {
        self.stream.upgrade()?.peer_addr().ok()
    }

    /// `None` once the connection has ended.
    #[allow(unsafe_code)]
    pub fn round_trip(&self) -> Option<RoundTrip> {
        let stream = self.stream.upgrade()?;
        // The leading 32-bit words of the kernel's `struct tcp_info`, a stable interface. The
        // libc crate's copy of it stops before `tcpi_min_rtt`.
        const SEGMENT_BYTES_WORD: usize = 4;
        const RTT_WORD: usize = 17;
        const WINDOW_SEGMENTS_WORD: usize = 20;
        const PACING_RATE_WORD: usize = 26;
        const MIN_RTT_WORD: usize = 37;
        const RESENT_BYTES_WORD: usize = 52;
        const RECEIVER_WINDOW_WORD: usize = 57;
        // An older kernel leaves the last words alone, which then limit nothing.
        let mut info = [u32::MAX; RECEIVER_WINDOW_WORD + 1];
        let mut length = size_of_val(&info) as libc::socklen_t;
        // SAFETY: `stream` keeps the descriptor open, and the kernel writes at most `length`
        // bytes into `info`, for which any bit pattern is valid.
        let status = unsafe {
            let into = info.as_mut_ptr().cast();
            libc::getsockopt(stream.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, into, &mut length)
        };
        let micros = |word: usize| Duration::from_micros(info[word].into());
        let word = |word: usize| u64::from(info[word]);
        let paced_bytes_per_s = word(PACING_RATE_WORD) | word(PACING_RATE_WORD + 1) << 32;
        let paced_bytes = paced_bytes_per_s.saturating_mul(word(RTT_WORD)) / 1_000_000;
        (status == 0).then(|| RoundTrip {
            smoothed: micros(RTT_WORD),
            minimum: micros(MIN_RTT_WORD),
            resent_bytes: info[RESENT_BYTES_WORD],
            window_bytes: paced_bytes
                .min(2 * word(WINDOW_SEGMENTS_WORD) * word(SEGMENT_BYTES_WORD))
                .min(word(RECEIVER_WINDOW_WORD)),
        })
    }
}
