//! Finds out whether this machine's port is far slower than the office's others, and says so.
//!
//! It times a sample on joining, when a long block that it serves is late, and now and then while it
//! is not plainly fast. The kernel must agree, so that a busy processor is not taken for a slow port.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use rand::seq::IteratorRandom;
use rushes_wire::{Priority, RoundTrip};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::Swarm;
use crate::protocol::{Contact, Request, Response};

/// More than a shaper or an access point lets through in one burst.
static SAMPLE: [u8; 512 << 10] = [0; _];
/// A slow port need not finish the sample to show its rate.
const SAMPLE_TIME: Duration = Duration::from_millis(80);
const MIN_SAMPLED_BYTES: u32 = 32 << 10;
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// A port that sends a block in 35 ms delays nobody, whatever the others can do.
const AMPLE_BYTES_PER_S: u64 = 30_000_000;
/// So that 1 GbE among 10 GbE keeps its share.
const SLOW_DIVISOR: u64 = 16;
/// A higher figure than this could change no peer's verdict.
const DECISIVE_BYTES_PER_S: u64 = AMPLE_BYTES_PER_S * SLOW_DIVISOR;
/// Peers compare themselves with the best of these. One may go to a slow peer, or meet a busy processor.
const FIRST_OPINIONS: usize = 3;
/// The first samples may have gone over a full trunk, so only these can make a port slow.
const SECOND_OPINIONS: usize = 3;
/// A starved machine's first tests understate its port, and would hide a slow peer.
const EARLY_TESTS: usize = 5;
const PEERS_COMPARED: usize = 7;
/// The pause after a test grows for as long as the verdict stays the same.
const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const PAUSE_GROWTH: f64 = 2.0;
/// A slow port that has yet to be found out delays everyone, and its peers' first figures are low.
const UNDECIDED_PAUSE_GROWTH: f64 = 1.25;
/// Samples make more blocks late on a busy processor, so only this many doubts in a row are tested.
const MAX_SAVED_TESTS: f64 = 8.0;
/// A further one is earned by serving twenty times what a test can send, or by the longest pause.
const SERVED_BYTES_PER_TEST: usize = 20 * (FIRST_OPINIONS + SECOND_OPINIONS) * SAMPLE.len();

#[derive(Default)]
pub(crate) struct Port {
    /// By the last test, or the best of the last ones if it is plainly fast; 0 before the first.
    bytes_per_s: AtomicU64,
    doubted: Notify,
}

impl Port {
    pub fn bytes_per_s(&self) -> u64 {
        self.bytes_per_s.load(Relaxed)
    }

    pub fn doubt(&self) {
        self.doubted.notify_one();
    }
}

/// How many more doubts may be tested.
struct Savings {
    tests: f64,
    counted_at: Instant,
    served_bytes: u64,
}

impl Savings {
    fn new(now: Instant) -> Self {
        Self { tests: MAX_SAVED_TESTS, counted_at: now, served_bytes: 0 }
    }

    /// `served_bytes` counts from the start.
    fn pay_for_test(&mut self, now: Instant, served_bytes: u64) -> bool {
        let earned = (now - self.counted_at).div_duration_f64(LONGEST_PAUSE)
            + (served_bytes - self.served_bytes) as f64 / SERVED_BYTES_PER_TEST as f64;
        let tests = MAX_SAVED_TESTS.min(self.tests + earned);
        let can_pay = tests >= 1.0;
        *self = Self { tests: tests - f64::from(can_pay), counted_at: now, served_bytes };
        can_pay
    }
}

impl Swarm {
    pub(crate) async fn follow_port(self) {
        let (mut is_slow, mut pause) = (false, SHORTEST_PAUSE);
        let mut savings = Savings::new(Instant::now());
        for test_count in 1.. {
            let _ = self.0.office.watch().wait_for(|roster| roster.members().len() > 1).await;
            let verdict = self.is_port_slow(is_slow).await;
            let mbit_per_s = self.0.port.bytes_per_s() * 8 / 1_000_000;
            tracing::debug!(?verdict, mbit_per_s, "timed this machine's port");
            if verdict == Some(!is_slow) {
                (is_slow, pause) = (!is_slow, SHORTEST_PAUSE);
                tracing::info!(is_slow, mbit_per_s, "this machine's port has changed speed");
                self.0.office.set_slow(is_slow).await;
            }
            sleep(pause).await;
            let rested_at = Instant::now();
            let enough =
                if test_count < EARLY_TESTS { DECISIVE_BYTES_PER_S } else { AMPLE_BYTES_PER_S };
            let is_ample = self.0.port.bytes_per_s() >= enough;
            if is_ample {
                self.affordable_doubt(&mut savings).await;
            }
            let is_fresh_doubt = rested_at.elapsed() > pause;
            let growth = if is_slow || is_ample { PAUSE_GROWTH } else { UNDECIDED_PAUSE_GROWTH };
            pause = if is_fresh_doubt {
                SHORTEST_PAUSE
            } else {
                LONGEST_PAUSE.min(pause.mul_f64(growth))
            };
        }
    }

    async fn affordable_doubt(&self, savings: &mut Savings) {
        loop {
            self.0.port.doubted.notified().await;
            if savings.pay_for_test(Instant::now(), self.0.traffic.served.bytes()) {
                return;
            }
        }
    }

    /// `None` if too few peers answer to tell.
    async fn is_port_slow(&self, was_slow: bool) -> Option<bool> {
        let roster = self.0.office.roster();
        let mut peers = self.peers(&roster).choose_multiple(&mut rand::rng(), PEERS_COMPARED);
        // A sample that crosses a trunk times the trunk, and adds to its load.
        let seating = self.seating();
        let is_far = |peer| seating.of(peer).switch != seating.of(self.id()).switch;
        peers
            .sort_by_cached_key(|it| (roster.is_slow(it.id), is_far(it.id), rand::random::<u32>()));
        let enough = match self.0.port.bytes_per_s() >= AMPLE_BYTES_PER_S {
            true => AMPLE_BYTES_PER_S,
            false => DECISIVE_BYTES_PER_S,
        };
        let mut own = 0;
        for peer in peers.iter().cycle().take(if was_slow { 1 } else { FIRST_OPINIONS }) {
            if own < enough {
                own = own.max(self.time_sample(*peer).await);
            }
        }
        if own < AMPLE_BYTES_PER_S {
            let others = join_all(peers.iter().map(|peer| self.ask_port_rate(*peer))).await;
            let limit = slow_limit(others, was_slow);
            if limit.is_some_and(|limit| own < limit) {
                let promptest = self.0.office.promptest_peers().await;
                own = 0;
                let promptest = promptest.into_iter().filter_map(|peer| roster.member(peer));
                for peer in promptest.filter(|peer| !peer.is_slow).take(SECOND_OPINIONS) {
                    if Some(own) < limit {
                        own = own.max(self.time_sample(peer.into()).await);
                    }
                }
            }
            // Samples that showed nothing leave the last figure standing.
            (own > 0).then(|| self.0.port.bytes_per_s.store(own, Relaxed))?;
            return limit.map(|limit| own < limit);
        }
        // Peers compare themselves with this, and a lower figure is mostly a busier processor.
        self.0.port.bytes_per_s.fetch_max(own, Relaxed);
        Some(false)
    }

    /// In bytes a second; 0 if the peer is silent, or this machine too busy to send.
    async fn time_sample(&self, peer: Contact) -> u64 {
        let timing = async {
            let connection = self.0.links.connect(peer).await.ok()?;
            let ask = |payload| connection.ask(Request::PortRate, payload, Priority::Streaming);
            // The kernel's figure for a peer that has gone would be that of an older transfer.
            ask(Bytes::new()).await.ok()?;
            let (began, acked_before) = (Instant::now(), connection.round_trip()?.acked_bytes);
            let _ = timeout(SAMPLE_TIME, ask(Bytes::from_static(&SAMPLE))).await;
            let path = connection.round_trip()?;
            sampled_rate(began.elapsed(), path.acked_bytes.wrapping_sub(acked_before), path)
        };
        timeout(ANSWER_PATIENCE, timing).await.ok().flatten().unwrap_or(0)
    }

    async fn ask_port_rate(&self, peer: Contact) -> u64 {
        let asking = self.0.links.ask(peer, Request::PortRate, Bytes::new(), Priority::Waiting);
        match timeout(ANSWER_PATIENCE, asking).await.map(|reply| reply.map(|reply| reply.head)) {
            Ok(Ok(Response::PortRate { bytes_per_s })) => bytes_per_s,
            _ => 0,
        }
    }
}

/// A busy processor can only slow the clock's figure, and a burst only raise the kernel's.
fn sampled_rate(took: Duration, acked_bytes: u32, path: RoundTrip) -> Option<u64> {
    let by_clock = (SAMPLE.len() as f64 / took.as_secs_f64()) as u64;
    let has_flowed = acked_bytes >= MIN_SAMPLED_BYTES && !path.was_underfed;
    let by_kernel = has_flowed.then_some(path.delivered_bytes_per_s);
    let is_past_any_burst = acked_bytes as usize >= SAMPLE.len();
    match by_clock >= AMPLE_BYTES_PER_S {
        true => by_kernel.max(Some(by_clock)),
        false => by_kernel.filter(|rate| *rate < AMPLE_BYTES_PER_S || is_past_any_burst),
    }
}

/// The rate under which a port is slow among `others`. Busy peers understate theirs, so coming back
/// takes twice as much, measured against the faster of them.
fn slow_limit(mut others: Vec<u64>, was_slow: bool) -> Option<u64> {
    others.retain(|rate| *rate > 0);
    others.sort();
    let last = others.len().checked_sub(1)?;
    let usual = if was_slow { 2 * others[last - last / 4] } else { others[last / 2] };
    Some(AMPLE_BYTES_PER_S.min(usual / SLOW_DIVISOR))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    #[test]
    fn a_slow_port_stays_slow_beside_peers_that_are_slow_or_busy() {
        let others = [6, 3, 31, 35, 900, 1100, 1200].map(|rate| rate * MB).to_vec();
        assert!(slow_limit(others, true) > Some(6 * MB));
    }

    #[test]
    fn constant_doubts_are_tested_a_few_times_and_then_only_as_they_are_earned() {
        let began = Instant::now();
        let tests_in_a_minute = |served_bytes_per_s: u64| {
            let mut savings = Savings::new(began);
            let pays = |second: &u64| {
                let now = began + Duration::from_secs(*second);
                savings.pay_for_test(now, served_bytes_per_s * second)
            };
            (0..60).filter(pays).count()
        };
        assert_eq!([0, 10 * MB, 100 * MB].map(tests_in_a_minute), [9, 19, 60]);
    }

    #[test]
    fn a_starved_machine_shows_its_fast_port_and_a_burst_hides_no_slow_one() {
        let rate = |acked_bytes, megabytes_per_s: u64, was_underfed| {
            let delivered_bytes_per_s = megabytes_per_s * MB;
            let path = RoundTrip { delivered_bytes_per_s, was_underfed, ..RoundTrip::default() };
            sampled_rate(SAMPLE_TIME, acked_bytes, path).map(|rate| rate / MB)
        };
        assert_eq!(rate(525_100, 4500, false), Some(4500));
        assert_eq!(rate(477_840, 6, false), Some(6));
        assert_eq!([rate(198_376, 1100, false), rate(525_100, 1100, true)], [None; 2]);
    }

    #[test]
    fn a_port_like_most_is_not_slow() {
        let others = [11, 12, 12, 12, 900, 1100, 1200].map(|rate| rate * MB).to_vec();
        assert!(slow_limit(others, false) < Some(11 * MB));
    }
}
