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
/// More than pings and short requests add up to. A frozen process's kernel would take those for ever.
const MIN_BACKLOG_BYTES: u32 = 8 << 10;
/// TCP's timeouts double, from a fifth of a second on a short path. Chance seldom causes so many in a row.
const STUCK_TIMEOUTS: u8 = 3;
/// Callers' own time limits allow for this much.
const MAX_USUAL_ROUND_TRIP: Duration = Duration::from_millis(200);
const MAX_LEEWAY: Duration = Duration::from_secs(10);
const OWN_QUEUE_LIFE: Duration = Duration::from_secs(1);

/// When one of this process's long messages last moved, and how long its bytes were then taking. A
/// quiet connection over the same uplink learns of that queue only once it has waited behind it.
static OWN_QUEUE: Mutex<Option<(Instant, Duration)>> = Mutex::new(None);

// The 32-bit words of the kernel's `struct tcp_info`, a stable interface. The libc crate's copy of
// it stops before `tcpi_min_rtt`.
const STATE_WORD: usize = 0;
const FLAGS_WORD: usize = 1;
const SEGMENT_BYTES_WORD: usize = 4;
const UNACKED_SEGMENTS_WORD: usize = 6;
const UNSENDING_MILLIS_WORD: usize = 11;
const SILENT_MILLIS_WORD: usize = 13;
const UNACKED_MILLIS_WORD: usize = 14;
const RTT_WORD: usize = 17;
const WINDOW_SEGMENTS_WORD: usize = 20;
const PACING_RATE_WORD: usize = 26;
const ACKED_BYTES_WORD: usize = 30;
const UNSENT_BYTES_WORD: usize = 36;
const MIN_RTT_WORD: usize = 37;
const DELIVERY_RATE_WORD: usize = 40;
const SENT_BYTES_WORD: usize = 50;
const RESENT_BYTES_WORD: usize = 52;
const RECEIVER_WINDOW_WORD: usize = 57;

type TcpInfo = [u32; RECEIVER_WINDOW_WORD + 1];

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
    last_progress: Mutex<Instant>,
    /// What remains of the messages that have begun to arrive. Their reader keeps the count.
    pub promised_bytes: Arc<AtomicUsize>,
}

impl Gauge {
    pub fn new(stream: &Arc<TcpStream>) -> Self {
        let [last_heard, last_progress] = [Instant::now(); 2].map(Mutex::new);
        Self {
            stream: Arc::downgrade(stream),
            last_heard,
            last_progress,
            promised_bytes: Arc::default(),
        }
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

    pub fn last_progress(&self) -> Instant {
        let mut last_progress = self.last_progress.lock();
        *last_progress = self.last_heard().max(*last_progress);
        if let Some(info) = self.tcp_info()
            && let Some(silence) = since_backlog_moved(&info)
            && silence + ARRIVAL_PRECISION < last_progress.elapsed()
        {
            *last_progress = Instant::now() - silence;
            let bytes_per_s = f64::from(info[DELIVERY_RATE_WORD].max(1));
            let queue = Duration::from_secs_f64(f64::from(unacked_bytes(&info)) / bytes_per_s);
            // Of a sender that is held back, the kernel keeps only the best rate.
            let queue = queue.max(Duration::from_micros(info[RTT_WORD].into()));
            if queue > MAX_USUAL_ROUND_TRIP {
                *OWN_QUEUE.lock() = Some((*last_progress, queue));
            }
        }
        *last_progress
    }

    pub fn is_carrying(&self) -> bool {
        self.promised_bytes.load(Relaxed) >= MIN_BACKLOG_BYTES as usize
            || self
                .tcp_info()
                .and_then(|info| since_backlog_moved(&info))
                .is_some_and(|it| it < MAX_LEEWAY)
    }

    pub fn leeway(&self) -> Duration {
        let round_trip = self.round_trip().map(|path| path.smoothed).max(own_queue());
        (2 * round_trip.unwrap_or_default().saturating_sub(MAX_USUAL_ROUND_TRIP)).min(MAX_LEEWAY)
    }

    pub fn is_stuck(&self) -> bool {
        own_queue().is_none()
            && self.tcp_info().is_some_and(|info| timeouts_in_a_row(&info) >= STUCK_TIMEOUTS)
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
    fn tcp_info(&self) -> Option<TcpInfo> {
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

fn timeouts_in_a_row(info: &TcpInfo) -> u8 {
    info[STATE_WORD].to_ne_bytes()[2]
}

fn own_queue() -> Option<Duration> {
    let (moved_at, queue) = (*OWN_QUEUE.lock())?;
    (moved_at.elapsed() < OWN_QUEUE_LIFE).then_some(queue)
}

fn unacked_bytes(info: &TcpInfo) -> u32 {
    // The connection's opening counts as a byte that was acknowledged, and not as one that was sent.
    let sent_bytes = info[SENT_BYTES_WORD].wrapping_sub(info[RESENT_BYTES_WORD]).wrapping_add(1);
    sent_bytes.wrapping_sub(info[ACKED_BYTES_WORD])
}

/// `None` unless much is waiting to be delivered, over a path that works.
fn since_backlog_moved(info: &TcpInfo) -> Option<Duration> {
    // The counts of bytes are not to be trusted while nothing is in flight.
    let unacked = if info[UNACKED_SEGMENTS_WORD] > 0 { unacked_bytes(info) } else { 0 };
    let is_long = unacked.saturating_add(info[UNSENT_BYTES_WORD]) >= MIN_BACKLOG_BYTES;
    // Behind a shut window, as a slow proxy's mostly is, even a frozen process's kernel answers probes.
    let word =
        if info[UNACKED_SEGMENTS_WORD] > 0 { UNACKED_MILLIS_WORD } else { UNSENDING_MILLIS_WORD };
    (is_long && timeouts_in_a_row(info) == 0).then(|| Duration::from_millis(info[word].into()))
}
