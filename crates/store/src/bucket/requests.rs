//! When a request to the bucket is sent, sent again, and given up.
//!
//! S3 throttles, drops and stalls requests as a matter of course, so each is repeated unless it is
//! refused, and raced against a second once it has stalled. All are safe to repeat. One that is
//! merely slow is left alone, and every try that carries a block takes room in a [`Window`].

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rushes_wire::Due;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use super::health::{Health, Latency};
use super::window::{Share, USUAL_BYTES, Window};
use crate::{Hindrance, HindranceKind};

/// As long as a program waits for a read. Waiting for a link that is moving does not count.
pub const REQUEST_PATIENCE: Duration = Duration::from_secs(30);
const MAX_SILENCE: Duration = Duration::from_secs(15);
/// An upload shows no progress until it ends. The kernel ends one that makes none after 30 s.
const MAX_UPLOAD_TIME: Duration = Duration::from_secs(120);
/// A new connection sends about this much at once, so it is no more load than any other request.
const MAX_WEIGHTLESS_BYTES: usize = 16 << 10;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(25);
/// The end of an outage is noticed this late, at worst.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Each retry of an upload crosses the link whole.
const MAX_UPLOAD_RETRY_DELAY: Duration = Duration::from_secs(8);
/// A bucket that is slow because it is overloaded must not be asked for twice as much.
const MAX_HEDGES: usize = 24;
/// How long a hedge may be silent before another is tried, and the wait before the first of a
/// kind that has not been timed.
const HEDGE_LIFE: Duration = Duration::from_millis(500);
/// The same for an upload, which cannot be called back.
const UPLOAD_HEDGE_LIFE: Duration = Duration::from_secs(10);

/// How soon a transfer is needed. With `None` it waits for no other.
pub type Urgency = Option<watch::Receiver<Due>>;
/// `None` for a request that needs none.
pub type Room = Option<Arc<Share>>;

pub struct Requests {
    /// A disk that is slow or has failed gains nothing from being asked again.
    is_remote: bool,
    pub up: Arc<Window>,
    pub down: Arc<Window>,
    hedges: Semaphore,
}

/// How one request is to be treated.
pub struct Terms<'a> {
    latency: &'a Latency,
    load: Option<(&'a Arc<Window>, u64)>,
    urgency: Urgency,
    /// A try is given this long however little patience is left, unless it is overtaken.
    min_time: Duration,
    max_retry_delay: Duration,
}

impl<'a> Terms<'a> {
    pub fn small(latency: &'a Latency) -> Self {
        Self {
            latency,
            load: None,
            urgency: None,
            min_time: Duration::ZERO,
            max_retry_delay: MAX_RETRY_DELAY,
        }
    }

    /// Waits until a try may be sent.
    pub async fn room(&self) -> Result<Room> {
        let Some((window, bytes)) = self.load else { return Ok(None) };
        let share = match self.urgency.clone() {
            Some(urgency) => {
                window.enter(bytes, urgency, REQUEST_PATIENCE.max(self.min_time)).await
            }
            None => Some(window.force(bytes)),
        };
        Ok(Some(share.ok_or_else(Hindrance::silence)?.into()))
    }
}

impl Requests {
    pub fn new(is_remote: bool) -> Self {
        let (up, down) = (Window::new(UPLOAD_HEDGE_LIFE), Window::new(HEDGE_LIFE));
        Self { is_remote, up, down, hedges: Semaphore::new(MAX_HEDGES) }
    }

    pub fn download<'a>(&'a self, latency: &'a Latency, urgency: Urgency) -> Terms<'a> {
        let load = self.is_remote.then_some((&self.down, USUAL_BYTES));
        Terms { load, urgency, ..Terms::small(latency) }
    }

    pub fn upload<'a>(&'a self, latency: &'a Latency, bytes: usize, urgency: Urgency) -> Terms<'a> {
        if !self.is_remote || bytes <= MAX_WEIGHTLESS_BYTES {
            return Terms::small(latency);
        }
        Terms {
            load: Some((&self.up, bytes as u64)),
            urgency,
            min_time: MAX_UPLOAD_TIME,
            max_retry_delay: MAX_UPLOAD_RETRY_DELAY,
            ..Terms::small(latency)
        }
    }

    /// `room` is for the first try.
    pub async fn run<T, F: Future<Output = Result<T>>>(
        &self,
        health: &Health,
        terms: &Terms<'_>,
        mut room: Room,
        send: impl Fn(Room) -> F,
    ) -> Result<T> {
        let attempt = |room| async {
            let began = Instant::now();
            let result = Box::pin(send(room)).await;
            match &result {
                Ok(_) => {
                    terms.latency.record(began.elapsed());
                    health.handle_answer();
                }
                Err(error) => health.handle_failure(Hindrance::of(error)),
            }
            result
        };
        let retrying = async {
            let (mut delay, mut left) = (FIRST_RETRY_DELAY, REQUEST_PATIENCE);
            loop {
                let began = Instant::now();
                let limit = if self.is_remote { left.clamp(HEDGE_LIFE, MAX_SILENCE) } else { left };
                let result = tokio::select! {
                    biased;
                    result = attempt(room.clone()) => result,
                    answer = self.hedge(terms, &room, &attempt), if self.is_remote => Ok(answer),
                    () = silence_of(&room, limit, terms.min_time) => Err(Hindrance::silence().into()),
                };
                drop(room);
                let Err(error) = &result else { return result };
                let hindrance = Hindrance::of(error);
                let may_pass = match hindrance.kind {
                    HindranceKind::Refused => false,
                    HindranceKind::Slow => true,
                    HindranceKind::Unknown => self.is_remote,
                };
                if !may_pass || began.elapsed() >= left {
                    return result;
                }
                health.handle_setback(hindrance, REQUEST_PATIENCE - left + began.elapsed());
                count_repeat("retry");
                let _ =
                    timeout(delay.mul_f64(rand::random_range(0.5..1.0)), health.recovery()).await;
                left = left.saturating_sub(began.elapsed());
                delay = terms.max_retry_delay.min(2 * delay);
                room = terms.room().await?;
            }
        };
        tokio::select! {
            biased;
            result = retrying => result,
            never = health.worry() => never,
        }
    }

    /// Races further tries against the one that has `first`, and returns if one of them works.
    async fn hedge<T, F: Future<Output = Result<T>>>(
        &self,
        terms: &Terms<'_>,
        first: &Room,
        attempt: &impl Fn(Room) -> F,
    ) -> T {
        let life = terms.load.map_or(HEDGE_LIFE, |(window, _)| window.probe_spacing);
        let late = || terms.latency.late().unwrap_or(life);
        loop {
            sleep(late()).await;
            let room = loop {
                let Some((first, (window, bytes))) = first.as_ref().zip(terms.load) else {
                    break None;
                };
                if first.is_overtaken()
                    && first.silence() >= late()
                    && window.bottleneck().is_none()
                {
                    break window.enter(bytes, watch::channel(Due::NOW).1, Duration::MAX).await;
                } else if first.take_probe(late()) {
                    break Some(window.force(bytes));
                }
                sleep(late() / 4).await;
            };
            let (room, _place) = (room.map(Arc::new), self.hedges.acquire().await);
            count_repeat("hedge");
            let rest = tokio::select! {
                result = attempt(room.clone()) => match result {
                    Ok(answer) => return answer,
                    Err(_) => terms.max_retry_delay,
                },
                () = silence_of(&room, life.max(2 * late()), Duration::ZERO) => Duration::ZERO,
            };
            drop((room, _place));
            sleep(rest).await;
        }
    }
}

/// Returns once a try has been silent for `limit`, and has had `min_time` or been overtaken.
async fn silence_of(room: &Room, limit: Duration, min_time: Duration) {
    sleep(limit).await;
    let Some(share) = room else { return };
    while share.silence() < if share.is_overtaken() { limit } else { limit.max(min_time) } {
        sleep(limit / 16).await;
    }
}

fn count_repeat(kind: &'static str) {
    metrics::counter!("rushes_store_repeated_requests_total", "kind" => kind).increment(1);
}
