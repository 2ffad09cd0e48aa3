//! Which reads wait out an outage, and which fail at once.
//!
//! Programs do not retry a read, so interrupted must not look like offline. A read waits if the hub
//! answers, as then only the store is away, or if its process was reading that file or sequence when
//! the silence fell. Any other fails at once, and so does every read once the outage is 30 s old.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_format::BlockId;
use rushes_swarm::{Cause, FetchError, Recent};
use tokio::time::sleep;

use crate::pattern::{FrameName, NamePattern};
use crate::{Blocks, Place, ReadError};

const PATIENCE: Duration = Duration::from_secs(30);
/// A process that has not read for this long is no longer streaming.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// How long a silence can last before it is noticed.
const NOTICE_TIME: Duration = Duration::from_secs(1);
/// The same for the hub, whose link is probed less often.
const HUB_NOTICE_TIME: Duration = Duration::from_secs(2);
/// A peer with the block may come back before the store does.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const REVIEW_INTERVAL: Duration = Duration::from_millis(10);
/// About a thousand streams. An open file keeps its own whatever happens here.
const REMEMBERED_BYTES: usize = 256 << 10;

/// Says whether the hub answers, or may yet.
pub type HubAnswers = Box<dyn Fn() -> bool + Send + Sync>;

/// One process's reading of one file, or of one sequence.
#[derive(Default)]
pub(crate) struct Stream(Mutex<Served>);

/// When a stream's reads were last answered.
#[derive(Clone, Copy, Default)]
struct Served {
    last: Option<Instant>,
    last_before_outage: Option<Instant>,
}

#[derive(PartialEq, Eq, Hash)]
enum Subject {
    File(BlockId),
    Sequence(u128, NamePattern),
}

pub(crate) struct Streams(Mutex<Recent<(u32, Subject), Arc<Stream>>>);

impl Streams {
    pub fn new() -> Self {
        Self(Mutex::new(Recent::new(REMEMBERED_BYTES)))
    }

    /// The stream that an open continues. On a machine that hears nobody, every open is a new one.
    pub fn join(
        &self,
        blocks: &Blocks,
        root: BlockId,
        place: Option<&Place>,
        name: Option<&FrameName>,
    ) -> Arc<Stream> {
        let is_offline = || !(blocks.hub_answers)() && blocks.swarm.hears_nobody();
        let Some(place) = place.filter(|_| !is_offline()) else { return Arc::default() };
        let subject = name.map_or(Subject::File(root), |name| {
            Subject::Sequence(place.folder, name.pattern.clone())
        });
        let (key, mut streams) = ((place.process, subject), self.0.lock());
        let stream = streams.get(&key).cloned().unwrap_or_default();
        streams.insert(key, stream.clone(), 0);
        stream
    }
}

impl Stream {
    /// Repeats `attempt` for as long as it fails for an outage that this stream should wait out.
    pub async fn ride_out<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        blocks: &Blocks,
        attempt: impl Fn() -> F,
    ) -> Result<T, ReadError> {
        let began = Instant::now();
        loop {
            let error = match attempt().await {
                Err(error @ ReadError::Fetch(FetchError { cause: Cause::Offline, .. })) => error,
                Err(error) => return Err(error),
                Ok(value) => {
                    let outage_at = blocks.swarm.outage_noticed_at();
                    self.0.lock().handle_served(began, Instant::now(), outage_at);
                    return Ok(value);
                }
            };
            let failed_at = Instant::now();
            loop {
                let outage_at = blocks.swarm.outage_noticed_at();
                let stall = blocks.swarm.last_stall();
                let wait = Wait { began, outage_at: outage_at.unwrap_or(failed_at), stall };
                if !wait.may_go_on(Instant::now(), &mut self.0.lock(), (blocks.hub_answers)()) {
                    return Err(error);
                }
                sleep(REVIEW_INTERVAL).await;
                if blocks.swarm.outage_noticed_at().is_none()
                    || failed_at.elapsed() >= RETRY_INTERVAL
                {
                    break;
                }
            }
        }
    }
}

impl Served {
    fn handle_served(&mut self, began: Instant, now: Instant, outage_at: Option<Instant>) {
        if let Some(outage_at) = outage_at {
            self.handle_waiting(began, outage_at);
        }
        self.last_before_outage = outage_at.and_then(|outage_at| self.last_before(outage_at));
        self.last = Some(now);
    }

    /// A process is reading for as long as it waits, so its later reads belong to the stream too.
    fn handle_waiting(&mut self, began: Instant, outage_at: Instant) {
        if began + NOTICE_TIME < outage_at {
            self.last_before_outage = Some(outage_at);
        }
    }

    fn last_before(&self, outage_at: Instant) -> Option<Instant> {
        self.last.filter(|last| *last < outage_at).max(self.last_before_outage)
    }
}

/// A read that has met an outage.
struct Wait {
    began: Instant,
    /// When the outage was noticed.
    outage_at: Instant,
    /// While this machine was not running, it could neither answer reads nor notice anything.
    stall: Range<Instant>,
}

impl Wait {
    fn may_go_on(&self, now: Instant, served: &mut Served, hub_answers: bool) -> bool {
        served.handle_waiting(self.began, self.outage_at);
        // The uplink was still up when this read began, whatever happens to it next.
        if hub_answers && self.began + HUB_NOTICE_TIME < now {
            served.last_before_outage = Some(self.outage_at);
        }
        let is_recent = |last: Instant| {
            let stalled = self
                .stall
                .end
                .min(self.outage_at)
                .saturating_duration_since(self.stall.start.max(last));
            last + stalled + MAX_PAUSE + NOTICE_TIME >= self.outage_at
        };
        let was_streaming = served.last_before(self.outage_at).is_some_and(is_recent);
        // The read's own limit is for a store that keeps coming and going.
        let deadline = self.outage_at.min(self.began + NOTICE_TIME) + PATIENCE;
        (hub_answers || was_streaming) && now < deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Times are in tenths of a second, and the outage is noticed at 100.
    fn waits(served_at: &[u32], began: u32, now: u32, hub_answers: bool) -> bool {
        let start = Instant::now();
        let at = |tenths: u32| start + Duration::from_millis(100) * tenths;
        let mut served = Served::default();
        for &tenths in served_at {
            served.handle_served(at(tenths), at(tenths), (tenths >= 100).then(|| at(100)));
        }
        Wait { began: at(began), outage_at: at(100), stall: at(10)..at(40) }.may_go_on(
            at(now),
            &mut served,
            hub_answers,
        )
    }

    #[test]
    fn offline_only_a_process_that_was_reading_waits() {
        assert!(waits(&[90], 95, 120, false));
        assert!(waits(&[90, 110, 130], 200, 210, false), "it played on from its read-ahead");
        assert!(waits(&[], 80, 120, false), "its first read was under way");
        assert!(!waits(&[], 95, 120, false), "it began after the cut");
        assert!(!waits(&[60], 95, 120, false), "it had stopped");
        assert!(!waits(&[60, 110, 115], 116, 120, false), "it began again from the cache");
    }

    #[test]
    fn a_long_wait_counts_as_reading() {
        let start = Instant::now();
        let at = |seconds: u64| start + Duration::from_secs(seconds);
        let wait = |began| Wait { began: at(began), outage_at: at(10), stall: start..start };

        let mut served = Served::default();
        served.handle_served(at(1), at(1), None);
        served.handle_served(at(1), at(11), Some(at(10)));
        assert!(wait(11).may_go_on(at(11), &mut served, false), "a peer ended its last wait");

        let mut served = Served::default();
        assert!(wait(12).may_go_on(at(13), &mut served, true));
        assert!(!wait(12).may_go_on(at(13), &mut served.clone(), false), "it began after the cut");
        assert!(wait(12).may_go_on(at(15), &mut served, true));
        assert!(wait(12).may_go_on(at(16), &mut served, false), "the store went before the uplink");
    }

    #[test]
    fn anyone_waits_while_the_hub_answers_but_only_for_the_outages_first_30_s() {
        assert!(waits(&[], 300, 399, true));
        assert!(!waits(&[], 300, 400, true));
        assert!(!waits(&[90], 95, 400, false));
    }
}
