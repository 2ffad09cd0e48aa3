//! Which reads wait out an outage, and which fail at once.
//!
//! Programs do not retry a read, so interrupted must not look like offline. A read waits if the hub
//! answers, as then only the store is away, or if its process was reading that file or sequence when
//! the silence fell. Any other fails at once, and so does every read once the outage is 30 s old.
//! A stream also waits that long for a block that its author's office has stopped sending.

use std::collections::VecDeque;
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
/// A machine that has heard nobody for this long is offline.
const OFFLINE_SILENCE: Duration = Duration::from_secs(2);
/// A new process has noticed an outage by then.
const TAKEOVER_TIME: Duration = Duration::from_secs(5);
/// A peer with the block may come back before the store does.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const REVIEW_INTERVAL: Duration = Duration::from_millis(10);
/// Spells are over a second apart, so these outlast any outage that is waited for.
const MAX_SPELLS: usize = 32;
/// About a thousand streams. An open file keeps its own whatever happens here.
const REMEMBERED_BYTES: usize = 256 << 10;

/// A call that takes longer has waited for something.
const MAX_PROMPT_CALL: Duration = Duration::from_millis(100);

/// Says when the hub was given up. `None` if it answers, or may yet.
pub type HubLostAt = Box<dyn Fn() -> Option<Instant> + Send + Sync>;

/// One process's reading of one file, or of one sequence.
#[derive(Default)]
pub(crate) struct Stream {
    spells: Mutex<Spells>,
    /// The wait for its latest open. It counts as reading once a read has followed it.
    opening: Mutex<Option<Range<Instant>>>,
}

/// When a stream was reading, latest last. The start of an outage is known only afterwards, and
/// moves when a second fault follows the first.
#[derive(Clone, Default)]
struct Spells(VecDeque<Range<Instant>>);

#[derive(PartialEq, Eq, Hash)]
enum Subject {
    File(BlockId),
    Sequence(u128, NamePattern),
}

pub(crate) struct Streams {
    recent: Mutex<Recent<(u32, Subject), Arc<Stream>>>,
    /// For each thread, its latest run of slow calls.
    held_up: Mutex<Recent<u32, Range<Instant>>>,
    /// See [`Self::note_takeover`].
    takeover: Mutex<Option<Range<Instant>>>,
}

/// The blocks for which reads are waiting out an outage, each with the root of its file.
#[derive(Default)]
pub(crate) struct Awaited(Mutex<Vec<(BlockId, BlockId)>>);

struct Awaiting<'a>(&'a Awaited, (BlockId, BlockId));

impl Awaited {
    pub fn in_file(&self, root: BlockId) -> Option<BlockId> {
        self.0.lock().iter().find(|(file, _)| *file == root).map(|(_, id)| *id)
    }

    fn add(&self, root: BlockId, id: BlockId) -> Awaiting<'_> {
        self.0.lock().push((root, id));
        Awaiting(self, (root, id))
    }
}

impl Drop for Awaiting<'_> {
    fn drop(&mut self) {
        let mut awaited = self.0.0.lock();
        let place = awaited.iter().position(|it| *it == self.1);
        awaited.swap_remove(place.expect("it was added"));
    }
}

impl Streams {
    pub fn new() -> Self {
        Self {
            recent: Recent::new(REMEMBERED_BYTES).into(),
            held_up: Recent::new(REMEMBERED_BYTES).into(),
            takeover: Mutex::default(),
        }
    }

    /// Files that an earlier process opened come with no place. Any of them may have been waiting out an
    /// outage that this process has yet to notice, so each counts as being read until it could have.
    pub fn note_takeover(&self) {
        let now = Instant::now();
        *self.takeover.lock() = Some(now.checked_sub(PATIENCE).unwrap_or(now)..now + TAKEOVER_TIME);
    }

    pub fn note_call(&self, thread: u32, began: Instant) {
        if began.elapsed() > MAX_PROMPT_CALL {
            let wait = self.wait_before(thread, began).map_or(began, |it| it.start)..Instant::now();
            self.held_up.lock().insert(thread, wait, 0);
        }
    }

    fn wait_before(&self, thread: u32, moment: Instant) -> Option<Range<Instant>> {
        self.held_up.lock().get(&thread).filter(|it| it.end + MAX_PAUSE >= moment).cloned()
    }

    /// The stream that an open continues. On a machine that hears nobody, every open is a new one.
    /// Also says whether that has broken off a sequence that was playing.
    pub fn join(
        &self,
        blocks: &Blocks,
        root: BlockId,
        place: Option<&Place>,
        name: Option<&FrameName>,
    ) -> (Arc<Stream>, bool) {
        let Some(place) = place else {
            let spell = self.takeover.lock().clone().filter(|it| Instant::now() < it.end);
            let spells = Spells(spell.into_iter().collect()).into();
            return (Arc::new(Stream { spells, ..Stream::default() }), false);
        };
        let subject = name.map_or(Subject::File(root), |name| {
            Subject::Sequence(place.folder, name.pattern.clone())
        });
        let (key, mut streams) = ((place.process, subject), self.recent.lock());
        let stream = streams.get(&key).cloned().unwrap_or_default();
        let silence = blocks.swarm.silence().filter(|silence| *silence >= OFFLINE_SILENCE);
        if let Some(silence) = silence.filter(|_| (blocks.hub_lost_at)().is_some()) {
            let was_playing = stream.spells.lock().was_reading_at(Instant::now() - silence);
            return (Arc::default(), name.is_some() && was_playing && silence < PATIENCE);
        }
        *stream.opening.lock() = self.wait_before(place.thread, Instant::now());
        streams.insert(key, stream.clone(), 0);
        (stream, false)
    }
}

impl Stream {
    /// Repeats `attempt` for as long as it fails for an outage that this stream should wait out.
    pub async fn ride_out<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        blocks: &Blocks,
        root: BlockId,
        attempt: impl Fn() -> F,
    ) -> Result<T, ReadError> {
        let (began, mut _awaiting) = (Instant::now(), None);
        loop {
            let error = match attempt().await {
                Err(error @ ReadError::Fetch(FetchError { cause: Cause::Offline, id })) => {
                    _awaiting = Some(blocks.awaited.add(root, id));
                    error
                }
                Err(ReadError::Fetch(FetchError { cause: Cause::Missing, .. }))
                    if began.elapsed() < PATIENCE && self.spells.lock().was_reading_at(began) =>
                {
                    sleep(RETRY_INTERVAL).await;
                    continue;
                }
                Err(error) => return Err(error),
                Ok(value) => {
                    let (opening, mut spells) = (self.opening.lock().take(), self.spells.lock());
                    opening.into_iter().for_each(|wait| spells.add(wait));
                    spells.handle_served(began, Instant::now());
                    return Ok(value);
                }
            };
            let failed_at = Instant::now();
            loop {
                let outage_at = blocks.swarm.outage_noticed_at();
                let stall = blocks.swarm.last_stall();
                let wait = Wait { began, outage_at: outage_at.unwrap_or(failed_at), stall };
                if !wait.may_go_on(Instant::now(), &mut self.spells.lock(), (blocks.hub_lost_at)())
                {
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

impl Spells {
    /// A process has been reading for as long as it waited.
    fn handle_served(&mut self, began: Instant, now: Instant) {
        self.add(began..now);
    }

    fn add(&mut self, mut spell: Range<Instant>) {
        while let Some(last) = self.0.pop_back_if(|last| last.end + MAX_PAUSE >= spell.start) {
            spell = spell.start.min(last.start)..spell.end.max(last.end);
        }
        if self.0.len() == MAX_SPELLS {
            self.0.pop_front();
        }
        self.0.push_back(spell);
    }

    fn was_reading_at(&self, moment: Instant) -> bool {
        self.last_before(moment).is_some_and(|last| last + MAX_PAUSE + NOTICE_TIME >= moment)
    }

    fn last_before(&self, moment: Instant) -> Option<Instant> {
        self.0.iter().rfind(|spell| spell.start < moment).map(|spell| spell.end.min(moment))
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
    fn may_go_on(&self, now: Instant, spells: &mut Spells, hub_lost_at: Option<Instant>) -> bool {
        let hub_answers = hub_lost_at.is_none();
        if hub_answers && self.began + HUB_NOTICE_TIME < now {
            // The uplink was still up when this read began, whatever happens to it next.
            spells.add(self.outage_at - REVIEW_INTERVAL..now);
        } else if self.began + NOTICE_TIME < self.outage_at {
            spells.add(self.began + NOTICE_TIME..now);
        }
        // The uplink may have gone long after the store.
        let cut_at = hub_lost_at.map(|it| it - (HUB_NOTICE_TIME - NOTICE_TIME));
        let cut_at = cut_at.filter(|it| *it > self.outage_at + NOTICE_TIME);
        let was_streaming =
            [self.outage_at].into_iter().chain(cut_at).any(|it| self.was_streaming(spells, it));
        // The read's own limit is for a store that keeps coming and going.
        let deadline = self.outage_at.min(self.began + NOTICE_TIME) + PATIENCE;
        (hub_answers || was_streaming) && now < deadline
    }

    fn was_streaming(&self, spells: &Spells, noticed_at: Instant) -> bool {
        spells.last_before(noticed_at).is_some_and(|last| {
            let stalled = self
                .stall
                .end
                .min(noticed_at)
                .saturating_duration_since(self.stall.start.max(last));
            last + stalled + MAX_PAUSE + NOTICE_TIME >= noticed_at
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Times are in tenths of a second, and the outage is noticed at 100.
    fn waits(served_at: &[u32], began: u32, now: u32, hub_answers: bool) -> bool {
        let start = Instant::now();
        let at = |tenths: u32| start + Duration::from_millis(100) * tenths;
        let mut served = Spells::default();
        for &tenths in served_at {
            served.handle_served(at(tenths), at(tenths));
        }
        Wait { began: at(began), outage_at: at(100), stall: at(10)..at(40) }.may_go_on(
            at(now),
            &mut served,
            (!hub_answers).then(|| at(110)),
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
    fn a_stream_that_played_on_from_peers_waits_when_they_go_too() {
        let steadily = Vec::from_iter((50..=130).step_by(2));
        assert!(waits(&steadily, 131, 140, false), "the outage was dated back to among its reads");
    }

    #[test]
    fn a_long_wait_counts_as_reading() {
        let start = Instant::now();
        let at = |seconds: u64| start + Duration::from_secs(seconds);
        let wait = |began| Wait { began: at(began), outage_at: at(10), stall: start..start };

        let mut served = Spells::default();
        served.handle_served(at(1), at(1));
        served.handle_served(at(1), at(11));
        assert!(
            wait(11).may_go_on(at(11), &mut served, Some(at(11))),
            "a peer ended its last wait"
        );

        let mut served = Spells::default();
        assert!(wait(12).may_go_on(at(13), &mut served, None));
        assert!(
            !wait(12).may_go_on(at(13), &mut served.clone(), Some(at(13))),
            "it began after the cut"
        );
        assert!(wait(12).may_go_on(at(15), &mut served, None));
        assert!(
            wait(12).may_go_on(at(16), &mut served, Some(at(11))),
            "the store went before the uplink"
        );
    }

    #[test]
    fn anyone_waits_while_the_hub_answers_but_only_for_the_outages_first_30_s() {
        assert!(waits(&[], 300, 399, true));
        assert!(!waits(&[], 300, 400, true));
        assert!(!waits(&[90], 95, 400, false));
    }
}
