//! How long the bucket usually takes, and whether it is away.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::flow::Flow;
use crate::Hindrance;

/// A request that has waited this long has the bucket probed, unless others are being answered.
const SUSPICIOUS_WAIT: Duration = Duration::from_millis(150);
/// With the wait above and a ping, short enough for an office to move within a second.
const MIN_PROBE_PATIENCE: Duration = Duration::from_millis(400);
const PROBE_SPACING: Duration = Duration::from_millis(100);
/// So that a store that nobody uses knows too, in time for the console to say so promptly.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Keeps a very steady bucket's jitter from being hedged.
const MIN_LATE_MARGIN: Duration = Duration::from_millis(30);

/// With no request of a kind ending for this long, offices do better at another store.
const READ_PATIENCE: Duration = Duration::from_secs(1);
const WRITE_PATIENCE: Duration = Duration::from_secs(5);
/// A request that has been failing for this long is worth telling people of.
const NOTABLE_SETBACK: Duration = Duration::from_secs(1);
/// Time for somebody whose read has failed to ask why.
const SETBACK_REMEMBERED: Duration = Duration::from_secs(60);

/// The time that one kind of request takes, estimated as TCP estimates a round trip.
#[derive(Default)]
pub struct Latency(Mutex<Option<Estimate>>);

#[derive(Clone, Copy, Default)]
struct Estimate {
    mean: Duration,
    deviation: Duration,
    /// Follows a rise only slowly, so that it leaves out the queues that load makes.
    floor: Duration,
}

impl Latency {
    pub fn record(&self, time: Duration) {
        let mut estimate = self.0.lock();
        let first = Estimate { mean: time, deviation: time / 8, floor: time };
        *estimate = Some(estimate.map_or(first, |old| Estimate {
            mean: (old.mean * 7 + time) / 8,
            deviation: (old.deviation * 7 + old.mean.abs_diff(time)) / 8,
            floor: time.min((old.floor * 63 + time) / 64),
        }));
    }

    /// Few requests take longer. `None` until one has been answered.
    pub fn late(&self) -> Option<Duration> {
        self.0.lock().map(|it| it.mean + (4 * it.deviation).max(it.mean / 2).max(MIN_LATE_MARGIN))
    }

    pub fn usual(&self) -> Duration {
        self.0.lock().unwrap_or_default().mean
    }

    pub fn unloaded(&self) -> Duration {
        self.0.lock().unwrap_or_default().floor
    }
}

#[derive(Default)]
pub struct Health {
    /// Why the bucket is away, while it is.
    pub trouble: watch::Sender<Option<String>>,
    pub reading: Flow,
    pub writing: Flow,
    answered_at: Mutex<Option<Instant>>,
    last_failure: Mutex<Option<Hindrance>>,
    setback: Mutex<Option<(Instant, Hindrance)>>,
    suspicion: Notify,
}

impl Health {
    pub fn handle_answer(&self) {
        *self.answered_at.lock() = Some(Instant::now());
        *self.last_failure.lock() = None;
    }

    pub fn handle_failure(&self, cause: Hindrance) {
        metrics::counter!("rushes_store_bucket_failures_total").increment(1);
        *self.last_failure.lock() = Some(cause);
    }

    /// A request has `lost` this much time to failures. Others may be getting through.
    pub fn handle_setback(&self, cause: Hindrance, lost: Duration) {
        if lost >= NOTABLE_SETBACK {
            *self.setback.lock() = Some((Instant::now(), cause));
        }
    }

    pub fn setback(&self) -> Option<String> {
        let (at, cause) = self.setback.lock().clone()?;
        let age = Some(at.elapsed()).filter(|age| *age < SETBACK_REMEMBERED)?;
        Some(format!("{cause}, last seen {} s ago", age.as_secs()))
    }

    /// Returns when the bucket comes back from being away.
    pub async fn recovery(&self) {
        let mut trouble = self.trouble.subscribe();
        let _ = trouble.wait_for(Option::is_some).await;
        let _ = trouble.wait_for(Option::is_none).await;
    }

    /// Has the bucket probed now.
    pub fn suspect(&self) {
        self.suspicion.notify_one();
    }

    /// `upload_time` is what the link needs for the writes that are under way.
    pub fn impairment(&self, upload_time: Duration) -> Option<String> {
        let reading = self.reading.complaint(READ_PATIENCE).map(|it| format!("reading: {it}"));
        reading.or_else(|| {
            self.writing.complaint(WRITE_PATIENCE + upload_time).map(|it| format!("writing: {it}"))
        })
    }

    /// Whether an answer from a page cache would prove nothing.
    pub fn doubts_disk(&self) -> bool {
        self.trouble.borrow().is_some() || self.reading.is_stalled_for(READ_PATIENCE)
    }

    pub fn cause(&self) -> Hindrance {
        self.last_failure.lock().clone().unwrap_or_else(Hindrance::silence)
    }

    /// Runs beside a request for as long as it waits.
    pub async fn worry(&self) -> ! {
        loop {
            sleep(SUSPICIOUS_WAIT).await;
            if !self.has_answered_within(SUSPICIOUS_WAIT) {
                self.suspect();
            }
        }
    }

    /// Keeps `trouble` current. `probe` returns once the bucket has answered, rightly or wrongly.
    /// It is given at least the `allowance` for the load on the link.
    pub async fn watch<F: Future<Output = anyhow::Result<()>>>(
        &self,
        latency: &Latency,
        allowance: impl Fn() -> Duration,
        probe: impl Fn() -> F,
    ) -> ! {
        loop {
            if self.trouble.borrow().is_none() {
                let _ = timeout(IDLE_PROBE_INTERVAL, self.suspicion.notified()).await;
            }
            let patience = MIN_PROBE_PATIENCE.max(2 * latency.late().unwrap_or_default());
            let (began, mut probing) = (Instant::now(), std::pin::pin!(probe()));
            let verdict = loop {
                match timeout(patience, &mut probing).await {
                    Ok(verdict) => break verdict,
                    Err(_) if self.has_answered_within(patience) => self.set(None),
                    Err(_) if began.elapsed() < allowance() => {}
                    Err(_) => self.set(Some(self.cause().to_string())),
                }
            };
            self.set(verdict.err().map(|error| Hindrance::of(&error).to_string()));
            sleep(PROBE_SPACING).await;
        }
    }

    fn has_answered_within(&self, time: Duration) -> bool {
        self.answered_at.lock().is_some_and(|at| at.elapsed() < time)
    }

    fn set(&self, trouble: Option<String>) {
        self.trouble.send_if_modified(|old| {
            let is_news = old.is_some() != trouble.is_some();
            if is_news {
                match &trouble {
                    Some(cause) => tracing::warn!("the bucket is away: {cause}"),
                    None => {
                        tracing::info!("the bucket is back");
                        self.setback.lock().take();
                        self.reading.forget_failure();
                        self.writing.forget_failure();
                    }
                }
            }
            *old = trouble;
            is_news
        });
    }
}
