//! What is known of a connection's health, by this process and by the kernel.

use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::net::TcpStream;

/// The kernel times arrivals by its tick, so two reports of one arrival may differ by this much.
const ARRIVAL_PRECISION: Duration = Duration::from_millis(15);
/// What a send buffer holds once it has grown to Linux's default limit.
const STOCK_BUFFERED_BYTES: u64 = 3 << 20;

// The 32-bit words of the kernel's `struct tcp_info`, a stable interface. The libc crate's copy of
// it stops before `tcpi_min_rtt`.
const STATE_WORD: usize = 0;
const FLAGS_WORD: usize = 1;
const SEGMENT_BYTES_WORD: usize = 4;
const SILENT_MILLIS_WORD: usize = 13;
const RTT_WORD: usize = 17;
const WINDOW_SEGMENTS_WORD: usize = 20;
const PACING_RATE_WORD: usize = 26;
const ACKED_BYTES_WORD: usize = 30;
const MIN_RTT_WORD: usize = 37;
const DELIVERY_RATE_WORD: usize = 40;
const RESENT_BYTES_WORD: usize = 52;
const RECEIVER_WINDOW_WORD: usize = 57;

/// The kernel's measurements of a connection's round trip.
#[derive(Clone, Copy, Debug, Default)]
pub struct RoundTrip {
    pub smoothed: Duration,
    pub minimum: Duration,
    /// How much TCP will send in one round trip, by both ends' windows, its pacing and its buffer.
    pub window_bytes: u64,
    /// The rate at which the other end last acknowledged what this one sent.
    pub delivered_bytes_per_s: u64,
    /// Too little was being sent then for that rate to be the path's limit.
    pub was_underfed: bool,
    /// These two count from when the connection opened, and wrap.
    pub acked_bytes: u32,
    pub resent_bytes: u32,
}

/// Watches a socket without keeping it open.
pub(crate) struct Gauge {
    stream: Weak<TcpStream>,
    last_heard: Mutex<Instant>,
    /// What remains of the messages that have begun to arrive. Their reader keeps the count.
    pub promised_bytes: Arc<AtomicUsize>,
}

impl Gauge {
    pub fn new(stream: &Arc<TcpStream>) -> Self {
        let last_heard = Mutex::new(Instant::now());
        Self { stream: Arc::downgrade(stream), last_heard, promised_bytes: Arc::default() }
    }

    pub fn note_heard(&self) {
        *self.last_heard.lock() = Instant::now();
    }

    pub fn last_heard(&self) -> Instant {
        let mut last_heard = self.last_heard.lock();
        // In the middle of a message, bytes may have arrived without waking the reader.
        if self.promised_bytes.load(Relaxed) > 0
            && let Some(info) = self.tcp_info()
            && let silence = Duration::from_millis(info[SILENT_MILLIS_WORD].into())
            && silence + ARRIVAL_PRECISION < last_heard.elapsed()
        {
            *last_heard = Instant::now() - silence;
        }
        *last_heard
    }

    /// Whether the other end has closed or reset it, even behind bytes that have not been read.
    pub fn has_hung_up(&self) -> bool {
        const ESTABLISHED: u8 = 1;
        self.tcp_info().is_none_or(|info| info[STATE_WORD].to_ne_bytes()[0] != ESTABLISHED)
    }

    pub fn remote_address(&self) -> Option<SocketAddr> {
        self.stream.upgrade()?.peer_addr().ok()
    }

    /// `None` once the connection has ended.
    pub fn round_trip(&self) -> Option<RoundTrip> {
        let info = self.tcp_info()?;
        let micros = |word: usize| Duration::from_micros(info[word].into());
        let word = |word: usize| u64::from(info[word]);
        let paced_bytes_per_s = word(PACING_RATE_WORD) | word(PACING_RATE_WORD + 1) << 32;
        let paced_bytes = paced_bytes_per_s.saturating_mul(word(RTT_WORD)) / 1_000_000;
        let mut path = RoundTrip {
            smoothed: micros(RTT_WORD),
            minimum: micros(MIN_RTT_WORD),
            delivered_bytes_per_s: word(DELIVERY_RATE_WORD) | word(DELIVERY_RATE_WORD + 1) << 32,
            was_underfed: info[FLAGS_WORD].to_ne_bytes()[3] & 1 == 1,
            acked_bytes: info[ACKED_BYTES_WORD],
            resent_bytes: info[RESENT_BYTES_WORD],
            window_bytes: paced_bytes
                .min(2 * word(WINDOW_SEGMENTS_WORD) * word(SEGMENT_BYTES_WORD))
                .min(word(RECEIVER_WINDOW_WORD)),
        };
        if path.window_bytes > STOCK_BUFFERED_BYTES {
            // A quarter of the buffer goes on the kernel's own records.
            let buffer_bytes = SockRef::from(&*self.stream.upgrade()?).send_buffer_size().ok()?;
            let buffered_bytes = STOCK_BUFFERED_BYTES.max(buffer_bytes as u64 / 4 * 3);
            path.window_bytes = path.window_bytes.min(buffered_bytes);
        }
        Some(path)
    }

    #[allow(unsafe_code)]
    fn tcp_info(&self) -> Option<[u32; RECEIVER_WINDOW_WORD + 1]> {
        let stream = self.stream.upgrade()?;
        // An older kernel leaves the last words alone, which then limit nothing.
        let mut info = [u32::MAX; RECEIVER_WINDOW_WORD + 1];
        let mut length = size_of_val(&info) as libc::socklen_t;
        // SAFETY: `stream` keeps the descriptor open, and the kernel writes at most `length`
        // bytes into `info`, for which any bit pattern is valid.
        let status = unsafe {
            let into = info.as_mut_ptr().cast();
            libc::getsockopt(stream.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, into, &mut length)
        };
        (status == 0).then_some(info)
    }
}
