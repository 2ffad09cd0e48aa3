//! How much of an office's delay is put down to busy machines and jitter, and not to its own queue. Pure.
//!
//! No filter of round trips tells the two apart, since noise too can be steady and grow with the load.
//! What is delivered does. So the time that the link loses, against the best that it has carried, is
//! added to the slack, and the slack drains while the link is full. It settles at the least that
//! keeps it so. See journal/a-noisy-uplink.md.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// With the usual queue, about what a router holds.
const MAX_SECONDS: f64 = 0.035;
/// This share of its best rate counts as full. While somebody seeks, a short queue is worth more.
const FULL_SHARE: f64 = 0.995;
const FULL_SHARE_MAKING_WAY: f64 = 0.985;
/// For each second lost.
const GAIN: f64 = 0.5;
/// Pieces share the link and end in clumps, so even a calm one seems to lose this much, and gain it back.
const IGNORED_SECONDS: f64 = 0.005;
/// A dropped packet lowers the most that it may be, which then grows back slowly.
const KEPT_AFTER_LOSS: f64 = 0.75;
const REGAINED_PER_SECOND: f64 = 0.002;
/// So little is not blamed for a stray packet.
const BLAMELESS_SECONDS: f64 = 0.003;
/// How far the pace may rise above the best rate while there is slack.
const MAX_OVER_BEST: f64 = 1.03;
const MAX_RISING_OVER_BEST: f64 = 2.0;

const MIN_SPAN: Duration = Duration::from_millis(200);
const SPAN_ROUND_TRIPS: u32 = 4;
const SPANS_KEPT: usize = 25;
/// Late reports of earlier bytes add to a rate, as if it had been measured for this much longer.
const DOUBTED_SECONDS: f64 = 0.03;
/// After so many spans in which all the slack has not helped, the link is taken to be slower, or shared.
const FRUITLESS_SPANS: usize = 10;

const PROBE_SPANS: u32 = 3;
/// A probe that raises the rate by this much is kept, and followed at once by a bolder one.
const FRUITFUL_RATIO: f64 = 1.02;
const FIRST_REST: Duration = Duration::from_secs(1);
const MAX_REST: Duration = Duration::from_secs(16);

/// What the window knows at a delivery.
#[derive(Clone, Copy)]
pub struct Reading {
    pub round_trip: Duration,
    /// What round trips have lately had over the least.
    pub delay: Duration,
    pub target_queue: Duration,
    pub is_making_way: bool,
    pub has_been_full: bool,
}

#[derive(Default)]
pub struct Slack {
    lost_seconds: f64,
    /// How much less than the most it may be, for having overflowed the router.
    barred_seconds: f64,
    lost_at: Option<Instant>,
    best_bytes_per_s: f64,
    delivered_at: Option<Instant>,
    /// Deliveries until then say nothing of the link.
    underfed_until: Option<Instant>,
    span: Span,
    /// Newest first.
    spans: VecDeque<Span>,
    fruitless_spans: usize,
    probe: Option<Probe>,
    next_probe_at: Option<Instant>,
    rest: Duration,
}

/// Some time for which the window alone held the office back.
#[derive(Clone, Copy, Default)]
struct Span {
    seconds: f64,
    bytes: f64,
}

/// Noise that is there from the start hides the link's best rate. So now and then the delay is taken
/// for noise, to see if more is delivered.
struct Probe {
    until: Instant,
    seconds: f64,
    bytes_per_s_before: f64,
}

impl Slack {
    pub fn time(&self) -> Duration {
        let probed = self.probe.as_ref().map_or(0.0, |probe| probe.seconds);
        let wanted = (self.lost_seconds - IGNORED_SECONDS).max(probed);
        Duration::from_secs_f64(wanted.min(MAX_SECONDS - self.barred_seconds).max(0.0))
    }

    /// Whether nearly all that it may have has been used.
    pub fn is_spent(&self) -> bool {
        self.lost_seconds > MAX_SECONDS * 0.8
    }

    /// Slack hides a queue, so a clump of late reports would otherwise pass for a faster link.
    pub fn most_bytes_per_s(&self) -> f64 {
        match self.time().is_zero() || self.best_bytes_per_s == 0.0 {
            true => f64::INFINITY,
            false if self.is_rising() => self.best_bytes_per_s * MAX_RISING_OVER_BEST,
            false => (self.best_bytes_per_s * MAX_OVER_BEST).max(self.rate_over(2)),
        }
    }

    /// A router that drops packets has no room for more, and a loss costs far more than an idle moment.
    pub fn handle_loss(&mut self, now: Instant, round_trip: Duration, is_heavy: bool) {
        let seconds = self.time().as_secs_f64();
        let is_to_blame = seconds > BLAMELESS_SECONDS || is_heavy && !self.spans.is_empty();
        if is_to_blame && self.lost_at.is_none_or(|at| now - at > round_trip) {
            self.lost_at = Some(now);
            self.barred_seconds = MAX_SECONDS - seconds * KEPT_AFTER_LOSS;
        }
    }

    /// Nothing could be sent, whatever the window. That shows in deliveries `until` then.
    pub fn handle_underfed(&mut self, until: Instant) {
        self.underfed_until = Some(until);
    }

    pub fn handle_delivered(&mut self, now: Instant, bytes: u64, link: Reading) {
        let last = self.delivered_at.replace(now).unwrap_or(now);
        let (seconds, bytes) = ((now - last).as_secs_f64(), bytes as f64);
        let is_fed = self.underfed_until.is_none_or(|until| until <= last);
        let carrying_seconds = match is_fed && self.best_bytes_per_s > 0.0 {
            true => bytes / self.best_bytes_per_s,
            false => seconds,
        };
        let share = if link.is_making_way { FULL_SHARE_MAKING_WAY } else { FULL_SHARE };
        self.lost_seconds += GAIN * (share * seconds - carrying_seconds);
        self.lost_seconds = self.lost_seconds.clamp(0.0, MAX_SECONDS + IGNORED_SECONDS);
        self.barred_seconds = (self.barred_seconds - seconds * REGAINED_PER_SECOND).max(0.0);
        let span_time = MIN_SPAN.max(SPAN_ROUND_TRIPS * link.round_trip);
        if is_fed {
            self.span =
                Span { seconds: self.span.seconds + seconds, bytes: self.span.bytes + bytes };
            if self.span.seconds >= span_time.as_secs_f64() {
                self.end_span();
            }
        }
        if let Some(probe) = self.probe.take_if(|probe| probe.until <= now) {
            self.end_probe(now, probe);
        }
        let is_due = self.probe.is_none() && self.next_probe_at.is_none_or(|at| at <= now);
        if is_due && is_fed && link.has_been_full && self.spans.len() >= 2 {
            // On a link that is full, it lengthens the queue by what it does not leave.
            let left = if self.is_rising() { Duration::ZERO } else { link.target_queue / 2 };
            self.probe = Some(Probe {
                until: now + PROBE_SPANS * span_time,
                seconds: link.delay.saturating_sub(left).as_secs_f64().min(MAX_SECONDS),
                bytes_per_s_before: self.rate_over(2),
            });
        }
    }

    /// Whether the last probe was fruitful.
    fn is_rising(&self) -> bool {
        self.next_probe_at.is_some() && self.rest.is_zero()
    }

    fn end_span(&mut self) {
        self.spans.truncate(SPANS_KEPT - 1);
        self.spans.push_front(std::mem::take(&mut self.span));
        self.fruitless_spans = if self.is_spent() { self.fruitless_spans + 1 } else { 0 };
        if self.fruitless_spans >= FRUITLESS_SPANS {
            (self.best_bytes_per_s, self.fruitless_spans) = (0.0, 0);
            self.spans.truncate(FRUITLESS_SPANS);
        }
        let (mut seconds, mut bytes) = (DOUBTED_SECONDS, 0.0);
        for (older_count, span) in self.spans.iter().enumerate() {
            (seconds, bytes) = (seconds + span.seconds, bytes + span.bytes);
            if older_count > 0 {
                self.best_bytes_per_s = self.best_bytes_per_s.max(bytes / seconds);
            }
        }
    }

    fn end_probe(&mut self, now: Instant, probe: Probe) {
        if self.rate_over(2) > probe.bytes_per_s_before * FRUITFUL_RATIO {
            self.lost_seconds = self.lost_seconds.max(probe.seconds + IGNORED_SECONDS);
            self.rest = Duration::ZERO;
        } else {
            self.rest = (4 * self.rest).clamp(FIRST_REST, MAX_REST);
        }
        self.next_probe_at = Some(now + self.rest);
    }

    /// Nothing, until there have been that many.
    fn rate_over(&self, span_count: usize) -> f64 {
        let sum = |of: fn(&Span) -> f64| self.spans.iter().take(span_count).map(of).sum::<f64>();
        if self.spans.len() < span_count { 0.0 } else { sum(|it| it.bytes) / sum(|it| it.seconds) }
    }
}
