//! The TCP socket under TLS: its options, and when its reader is woken.

use std::ffi::c_int;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Sleep, sleep, timeout};

use crate::frame::MAX_CHUNK_BYTES;
use crate::gauge::{Gauge, RoundTrip};
use crate::restraint::{LOOK_INTERVAL, Restraint};
use crate::tls::keys::MAX_RECORD_BYTES;

/// Bytes that the kernel may hold unsent. Nothing urgent can overtake those.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The kernel probes an idle connection, so that one to a vanished machine ends without a timer
/// in this process.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(10));
const MAX_UNACKNOWLEDGED: Duration = Duration::from_secs(60);
/// A path shorter than this is a LAN, where a byte costs more in CPU than in waiting.
const MAX_LAN_ROUND_TRIP: Duration = Duration::from_millis(1);
/// On a LAN a whole window fits in a switch's queue. BBR would pace it regardless, with timers that
/// cost more than the encryption. Reno is open to every user, and on a LAN CUBIC imitates it.
const LAN_CONGESTION_CONTROL: &[u8] = b"reno";
/// A connection is idle between blocks, after which a loss-based control starts slowly every time.
/// BBR is open to every user, if the kernel has it loaded.
const LONG_PATH_CONGESTION_CONTROL: &[u8] = b"bbr";
/// Every ten seconds BBR holds a busy connection to four packets for 200 ms, to empty the path's
/// queue. The store's schedule keeps that short already. So BBR is started afresh before then, which
/// keeps the window, and forgets a low rate that was only this connection's share of a crowd's.
const BBR_LIFE: Duration = Duration::from_secs(4);
/// A longer queue is somebody else's, or a new route. BBR is then left to measure the path again.
const OWN_QUEUE: Duration = Duration::from_millis(20);
/// Under a millisecond of a LAN, and enough that a sender is seldom woken to go on with a block.
const MAX_UNSENT_BYTES_ON_LAN: u32 = 512 << 10;
/// A short path may yet be slow, and what the kernel has taken cannot be held back.
const MAX_UNSENT_BYTES_ON_UNTRIED_LAN: u32 = 16 << 10;
/// An attempt keeps the address that this machine had when it began, which DHCP may have taken since.
const ATTEMPT_LIFE: Duration = Duration::from_secs(1);
/// A whole studio reconnects at once when a hub restarts.
const LISTEN_BACKLOG: u32 = 8192;

pub(crate) struct Socket {
    stream: Arc<TcpStream>,
    is_lan: bool,
    is_untried_lan: bool,
    restraint: Restraint,
    /// Wakes a writer that is being held back.
    pause: Option<Pin<Box<Sleep>>>,
    /// `None` under any other congestion control.
    bbr_since: Option<Instant>,
    /// How much must have arrived for the kernel to wake the reader.
    wake_bytes: usize,
    gauge: Arc<Gauge>,
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = open_for(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn open_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // Every connection starts this way, because one that BBR has ever run stays paced.
    SockRef::from(&socket).set_tcp_congestion(LAN_CONGESTION_CONTROL)?;
    Ok(socket)
}

impl Socket {
    pub async fn connect(address: SocketAddr, source: Option<IpAddr>) -> io::Result<Self> {
        // The first goes on, for a path that is merely long.
        let afresh = async {
            sleep(ATTEMPT_LIFE).await;
            loop {
                if let Ok(outcome) = timeout(ATTEMPT_LIFE, Self::attempt(address, source)).await {
                    break outcome;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = Self::attempt(address, source) => outcome,
            outcome = afresh => outcome,
        }
    }

    async fn attempt(address: SocketAddr, source: Option<IpAddr>) -> io::Result<Self> {
        let socket = open_for(address)?;
        let can_reach = |source: &IpAddr| {
            source.is_ipv4() == address.is_ipv4()
                && source.is_loopback() == address.ip().is_loopback()
        };
        if let Some(source) = source.filter(can_reach) {
            // Otherwise `bind` searches for a port that no connection has, which is slow among thousands.
            set_option(&socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
            socket.bind(SocketAddr::new(source, 0))?;
        }
        Self::new(socket.connect(address).await?)
    }

    pub fn new(stream: TcpStream) -> io::Result<Self> {
        let stream = Arc::new(stream);
        let gauge = Arc::new(Gauge::new(&stream));
        let is_lan = gauge.round_trip().is_some_and(|path| path.minimum < MAX_LAN_ROUND_TRIP);
        let options = SockRef::from(&*stream);
        options.set_tcp_nodelay(true)?;
        options.set_tcp_keepalive(&KEEPALIVE)?;
        options.set_tcp_user_timeout(Some(MAX_UNACKNOWLEDGED))?;
        let mut bbr_since = None;
        if is_lan {
            options.set_tcp_notsent_lowat(MAX_UNSENT_BYTES_ON_LAN)?;
        } else {
            options.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
            if options.set_tcp_congestion(LONG_PATH_CONGESTION_CONTROL).is_ok() {
                bbr_since = Some(Instant::now());
            } else {
                let machines_own = SockRef::from(&TcpSocket::new_v4()?).tcp_congestion()?;
                options.set_tcp_congestion(&machines_own)?;
            }
        }
        Ok(Self {
            stream,
            is_lan,
            is_untried_lan: false,
            restraint: Restraint::default(),
            pause: None,
            bbr_since,
            wake_bytes: 1,
            gauge,
        })
    }

    /// Has `runtime` watch the socket from now on. Call it before [`Self::gauge`].
    pub fn move_to(&mut self, runtime: &tokio::runtime::Handle) -> io::Result<()> {
        let _entered = runtime.enter();
        let moved =
            Self::new(TcpStream::from_std(SockRef::from(&*self.stream).try_clone()?.into())?)?;
        (self.stream, self.gauge) = (moved.stream, moved.gauge);
        Ok(())
    }

    /// Says that the path may cross an uplink, however short it is.
    pub fn expect_uplink(&mut self) -> io::Result<()> {
        self.is_untried_lan = self.is_lan;
        if self.is_lan {
            SockRef::from(&*self.stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES_ON_UNTRIED_LAN)?;
        }
        Ok(())
    }

    pub fn gauge(&self) -> Arc<Gauge> {
        self.gauge.clone()
    }

    /// How much data a full packet holds.
    pub fn packet_bytes(&self) -> io::Result<usize> {
        Ok(SockRef::from(&*self.stream).tcp_mss()? as usize)
    }

    fn renew_bbr(&mut self) -> io::Result<()> {
        let is_short = |path: RoundTrip| path.smoothed < path.minimum + path.minimum.max(OWN_QUEUE);
        if let Some(since) = self.bbr_since.as_mut().filter(|since| since.elapsed() > BBR_LIFE)
            && self.gauge.round_trip().is_some_and(is_short)
        {
            *since = Instant::now();
            // The kernel ignores a request for the control that is already in use.
            let options = SockRef::from(&*self.stream);
            options.set_tcp_congestion(LAN_CONGESTION_CONTROL)?;
            options.set_tcp_congestion(LONG_PATH_CONGESTION_CONTROL)?;
        }
        Ok(())
    }

    /// How much may be written now.
    fn poll_room(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        if self.is_untried_lan && self.restraint.has_proved_needless() {
            self.is_untried_lan = false;
            SockRef::from(&*self.stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES_ON_LAN)?;
        }
        loop {
            match self
                .restraint
                .room(Instant::now(), || self.gauge.round_trip().unwrap_or_default())
            {
                0 => {
                    ready!(self.pause.insert(Box::pin(sleep(LOOK_INTERVAL))).as_mut().poll(context))
                }
                room => return Poll::Ready(Ok(room)),
            }
        }
    }

    /// In the middle of a long message, sleeps until a frame's worth has come and not each packet.
    fn wake_by_the_frame(&mut self) -> io::Result<()> {
        let promised_bytes = self.gauge.promised_bytes.load(Relaxed);
        // Some of them may be here already, in a record that is not yet whole.
        let bytes = promised_bytes.saturating_sub(MAX_RECORD_BYTES).clamp(1, MAX_CHUNK_BYTES);
        if self.is_lan && bytes != std::mem::replace(&mut self.wake_bytes, bytes) {
            set_option(&*self.stream, libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes as c_int)?;
        }
        Ok(())
    }
}

#[allow(unsafe_code)]
fn set_option(socket: &impl AsRawFd, level: c_int, name: c_int, to: c_int) -> io::Result<()> {
    let (value, length) = ((&raw const to).cast(), size_of_val(&to) as libc::socklen_t);
    // SAFETY: `socket` keeps the descriptor open, and the kernel reads `length` bytes of `value`.
    let status = unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value, length) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            if self.stream.poll_read_ready(context)?.is_pending() {
                self.wake_by_the_frame()?;
                return Poll::Pending;
            }
            let (room, mut bytes) = (into.initialize_unfilled(), 0);
            let result = self.stream.try_io(Interest::READABLE, || {
                bytes = rustix::io::read(&*self.stream, &mut *room)?;
                // A short read has emptied the socket, and saying so saves asking it again.
                let is_short = (1..room.len()).contains(&bytes);
                if is_short { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            match result {
                _ if bytes > 0 => {
                    self.gauge.note_heard();
                    into.advance(bytes);
                    return Poll::Ready(Ok(()));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.renew_bbr()?;
        loop {
            ready!(self.stream.poll_write_ready(context))?;
            let room = ready!(self.poll_room(context))?;
            match self.stream.try_write(&bytes[..room.min(bytes.len())]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => {
                    return Poll::Ready(result.inspect(|it| self.restraint.note_written(*it)));
                }
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&*self.stream).shutdown(std::net::Shutdown::Write))
    }
}
