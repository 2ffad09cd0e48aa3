//! How fast one stream reads, and so how far ahead of it is worth fetching.
//!
//! Its pace is measured in the program's own time, which stops while a read is under way. So a slow
//! link does not make a copy look like a player, and a player is led by a time and not by a size.

use std::time::{Duration, Instant};

use rushes_wire::{Due, Turn};

use super::{Forecast, Moment, Span, Standing};
use crate::budget::{Lead, fast_window_bytes};

/// What a stream is led by in a warm office: enough to ride out a slow peer.
const WARM_WINDOW: Lead = Lead { seconds: 0.04, min_bytes: 32 << 20, max_bytes: 88 << 20 };
/// An uplink is taken to be at least this fast, so that a share of it does not shrink the window.
const UPLINK_BYTES_PER_S: f64 = 125e6;
/// How long a cold connection takes over a block.
const START_ROUND_TRIPS: f64 = 6.0;
/// How long one takes that has just lost packets, during which the rest of the link must stay full.
const COLD_ROUND_TRIPS: f64 = 32.0;
/// A stream that pauses for one part in so many of its time can afford that, and rides out an outage
/// on what is there. It is judged by its whole life, as a player that is catching up does not pause.
const TIME_PER_PAUSED: u32 = 8;
/// On a busy machine, closing one frame and opening the next can take a loader half as long.
const MIN_PAUSE: Duration = Duration::from_millis(10);
/// So can any stream that is slower than this.
const MIN_FAST_BYTES_PER_S: f64 = 400e6;
const MAX_WINDOW_BYTES: u64 = 512 << 20;
/// A read that waits longer than this has met a lost machine, or several. The window then grows past
/// its usual bound, or the uplink would stop too.
const MIN_HOLE_TIME: Duration = Duration::from_millis(250);
const MAX_PAST_HOLE_BYTES: f64 = (1536 << 20) as f64;
/// The window goes back to its size as the program catches up, and still moves on meanwhile.
const CLOSED_PER_BYTE_READ: f64 = 0.25;
/// A stream is cold until it has read this much that the office already had.
const COLD_MEMORY_BYTES: u64 = 64 << 20;

/// A player's lead is what a cut would waste, so it grows with the time played.
const MIN_LEAD: Duration = Duration::from_millis(150);
const MIN_LEAD_ROUND_TRIPS: u32 = 4;
const PLAYED_PER_LEAD: u32 = 10;
const MAX_LEAD: Duration = Duration::from_secs(2);
/// One that began at the beginning is seldom cut short. It is led by as long as it has played, up to
/// what outlasts a lost keeper and a store's restart together.
const MAX_QUICK_LEAD: Duration = Duration::from_secs(1);

/// Rates forget at this speed.
const MEMORY_SECONDS: f64 = 0.4;
/// But they span a few reads however rare those are, or each read would look like a burst.
const MIN_KEPT: f64 = 0.75;
/// A player rests at least this long between frames, and for at least this share of the time.
const MIN_REST: Duration = Duration::from_millis(4);
const MIN_RESTING_SHARE: f64 = 0.25;
/// A pause that is this many times shorter than its rests falls within a frame.
const PAUSES_PER_REST: u32 = 8;
/// A loader that works between reads rests too, while it is fed. So a stream that could fill the
/// uplink is a player only once it has rested this long, and longer than it has waited.
const FAST_PLAY_TIME: Duration = Duration::from_secs(1);
/// A stream has stopped once it is silent for this long, and for several of its longest rests.
const MIN_SILENCE: Duration = Duration::from_millis(150);
const SILENT_RESTS: u32 = 3;
const MAX_REST: Duration = Duration::from_secs(2);
/// A program that rests this long holds as much itself, and can wait a round trip for its next read.
const MIN_SELDOM_REST: Duration = Duration::from_millis(300);
/// A stream is starved once it has read this much, or waited this long.
const MIN_STARVED_BYTES: u64 = 4 << 20;
const MIN_STARVED_TIME: Duration = Duration::from_millis(300);

/// How a read ended.
#[derive(Clone, Copy, Default)]
pub struct Served {
    pub bytes: u64,
    /// It had only just come over the uplink.
    pub was_pulled: bool,
}

#[derive(Clone)]
pub struct Pace {
    /// When a read last began or ended.
    changed_at: Instant,
    reads_under_way: u32,
    /// Of all that it has asked for.
    pub bytes: u64,
    /// Its own time so far.
    pub rested: Duration,
    /// The part of that which came in long rests, as between a player's frames.
    paused: Duration,
    waited: Duration,
    longest_rest: Duration,
    /// What it has asked for since its last rest, and between that and the one before.
    burst_bytes: u64,
    last_burst_bytes: u64,
    /// These three fade together.
    recent_bytes: f64,
    recent_rest_seconds: f64,
    recent_seconds: f64,
    /// The window moves on while a read waits, so that one slow block does not idle the link.
    overtaken_bytes: f64,
    /// The same, for the rest of a long wait.
    past_hole_bytes: f64,
    cold_bytes_left: u64,
    pub began_at_an_end: bool,
    /// Its program's, and its own reads under way, when it last began one.
    standing: Standing,
    pub own_reads: u32,
}

impl Pace {
    pub fn new(now: Instant, standing: Standing) -> Self {
        Self {
            changed_at: now,
            reads_under_way: 0,
            bytes: 0,
            rested: Duration::ZERO,
            paused: Duration::ZERO,
            waited: Duration::ZERO,
            longest_rest: Duration::ZERO,
            burst_bytes: 0,
            last_burst_bytes: 0,
            recent_bytes: 0.0,
            recent_rest_seconds: 0.0,
            recent_seconds: 0.0,
            overtaken_bytes: 0.0,
            past_hole_bytes: 0.0,
            cold_bytes_left: 0,
            began_at_an_end: false,
            standing,
            own_reads: 0,
        }
    }

    pub fn skip_to(&mut self, now: Instant) {
        self.changed_at = now;
    }

    pub fn handle_read(&mut self, now: Instant, standing: Standing, bytes: u64) {
        if !self.is_waiting()
            && now - self.changed_at >= MIN_REST.max(self.longest_rest / PAUSES_PER_REST)
        {
            self.last_burst_bytes = std::mem::take(&mut self.burst_bytes);
        }
        self.burst_bytes += bytes;
        self.advance(now);
        self.reads_under_way += 1;
        (self.standing, self.own_reads) = (standing, self.reads_under_way);
        self.bytes += bytes;
    }

    pub fn handle_served(&mut self, now: Instant, served: Served) {
        self.advance(now);
        self.reads_under_way = self.reads_under_way.saturating_sub(1);
        self.recent_bytes += served.bytes as f64;
        self.overtaken_bytes = (self.overtaken_bytes - served.bytes as f64).max(0.0);
        self.past_hole_bytes =
            (self.past_hole_bytes - served.bytes as f64 * CLOSED_PER_BYTE_READ).max(0.0);
        self.cold_bytes_left = match served.was_pulled {
            true => COLD_MEMORY_BYTES,
            false => self.cold_bytes_left.saturating_sub(served.bytes),
        };
    }

    /// This much of the time since its last read went in waiting for a processor, which is no rest.
    pub fn handle_stall(&mut self, now: Instant, stall: Duration) {
        if !self.is_waiting() {
            self.reads_under_way = 1;
            self.advance(now.min(self.changed_at + stall).max(self.changed_at));
            self.reads_under_way = 0;
        }
    }

    fn advance(&mut self, now: Instant) {
        let elapsed = now - self.changed_at;
        self.overtaken_bytes = self.overtaken_bytes_at(now);
        self.past_hole_bytes = self.past_hole_bytes_at(now);
        self.changed_at = now;
        let kept = MIN_KEPT.max(1.0 / (1.0 + elapsed.as_secs_f64() / MEMORY_SECONDS));
        let counted = elapsed.min(MAX_REST).as_secs_f64();
        if self.reads_under_way > 0 {
            self.waited += elapsed;
        } else {
            self.rested += elapsed;
            self.paused += if elapsed >= MIN_PAUSE { elapsed } else { Duration::ZERO };
            self.recent_rest_seconds += counted;
        }
        self.recent_seconds += counted;
        self.longest_rest = self.longest_rest.mul_f64(kept).max(match self.reads_under_way {
            0 => elapsed.min(MAX_REST),
            _ => Duration::ZERO,
        });
        for recent in
            [&mut self.recent_bytes, &mut self.recent_rest_seconds, &mut self.recent_seconds]
        {
            *recent *= kept;
        }
    }

    /// What it has lately been getting.
    fn bytes_per_s(&self) -> f64 {
        self.recent_bytes / self.recent_seconds.max(MIN_LEAD.as_secs_f64() / 4.0)
    }

    /// What it would read if it never had to wait.
    fn own_bytes_per_s(&self) -> f64 {
        self.recent_bytes.max(1.0) / self.recent_rest_seconds
    }

    fn overtaken_bytes_at(&self, now: Instant) -> f64 {
        let waiting = self.waiting_at(now).min(MIN_HOLE_TIME);
        let bytes = self.overtaken_bytes + self.bytes_per_s() * waiting.as_secs_f64();
        bytes.min(MAX_WINDOW_BYTES as f64)
    }

    fn past_hole_bytes_at(&self, now: Instant) -> f64 {
        let waiting = self.waiting_at(now).saturating_sub(MIN_HOLE_TIME);
        (self.past_hole_bytes + self.bytes_per_s() * waiting.as_secs_f64()).min(MAX_PAST_HOLE_BYTES)
    }

    /// For how long reads have been under way with none beginning or ending.
    fn waiting_at(&self, now: Instant) -> Duration {
        if self.is_waiting() { now - self.changed_at } else { Duration::ZERO }
    }

    fn can_afford_disk(&self) -> bool {
        self.paused * TIME_PER_PAUSED > self.rested + self.waited
            || self.bytes_per_s() < MIN_FAST_BYTES_PER_S
    }

    pub fn is_playing(&self) -> bool {
        let has_kept_up = self.rested >= FAST_PLAY_TIME.max(self.waited);
        self.longest_rest >= MIN_REST
            && (self.own_bytes_per_s() < UPLINK_BYTES_PER_S || has_kept_up)
            && self.recent_rest_seconds >= self.recent_seconds * MIN_RESTING_SHARE
    }

    pub fn is_waiting(&self) -> bool {
        self.reads_under_way > 0
    }

    pub fn has_stopped(&self, now: Instant) -> bool {
        !self.is_waiting() && now - self.changed_at > MIN_SILENCE + SILENT_RESTS * self.longest_rest
    }

    pub fn reads_seldom(&self) -> bool {
        self.longest_rest >= MIN_SELDOM_REST
    }

    /// What it read at its last turn, if that was long ago and it is not reading now.
    pub fn turn_bytes(&self, now: Instant) -> Option<u64> {
        (!self.is_waiting() && now - self.changed_at > MIN_SILENCE).then_some(self.burst_bytes)
    }

    /// Whether it has had to wait for the uplink. A first read shows that by its wait, round trips
    /// before it is served.
    pub fn is_cold(&self, at: Moment) -> bool {
        let is_held_up = self.is_waiting() && at.now - self.changed_at >= at.round_trip;
        is_held_up || self.cold_bytes_left > 0 && self.waited_by(at.now) >= at.round_trip / 2
    }

    fn waited_by(&self, now: Instant) -> Duration {
        self.waited + self.waiting_at(now)
    }

    /// What a cold stream may have at once: each step of a ramp would cost several round trips.
    pub fn start_bytes(at: Moment) -> u64 {
        let rate = at.link_bytes_per_s.max(UPLINK_BYTES_PER_S);
        (at.round_trip.as_secs_f64() * START_ROUND_TRIPS * rate) as u64
            / at.stream_count.max(1) as u64
    }

    /// For the read that has just begun.
    pub fn due(&self, is_urgent: bool) -> Due {
        let turn = Turn { behind: 0, stride: self.standing.read_stride() };
        if is_urgent { Due::Now(turn) } else { Due::Share(turn) }
    }

    /// `trusted_bytes` is how far the stream's pattern can be believed.
    pub fn window_bytes(&self, at: Moment, trusted_bytes: u64) -> u64 {
        let mut link_bytes = WARM_WINDOW.bytes_at(self.bytes_per_s()) as f64;
        if self.cold_bytes_left > 0 {
            let rate = if self.can_afford_disk() { self.bytes_per_s() } else { 0.0 };
            let deep =
                rate.max(UPLINK_BYTES_PER_S) * at.round_trip.as_secs_f64() * COLD_ROUND_TRIPS;
            let fast = fast_window_bytes(self.bytes_per_s(), at.round_trip) as f64;
            link_bytes = fast.max(WARM_WINDOW.min_bytes as f64 + deep);
        }
        let quick =
            if self.began_at_an_end { self.rested.min(MAX_QUICK_LEAD) } else { Duration::ZERO };
        let lead = (self.rested / PLAYED_PER_LEAD).clamp(quick, MAX_LEAD);
        let lead = lead.max(MIN_LEAD + MIN_LEAD_ROUND_TRIPS * at.round_trip);
        let burst_bytes = self.burst_bytes.max(self.last_burst_bytes) as f64;
        // A stream that has yet to rest has shown no pace, even if little has been served so far.
        let own_bytes_per_s = match self.rested < MIN_REST {
            true => f64::INFINITY,
            false => self.own_bytes_per_s(),
        };
        let lead_bytes = burst_bytes.max(own_bytes_per_s * lead.as_secs_f64());
        let wanted = link_bytes.min(lead_bytes) + self.overtaken_bytes_at(at.now);
        let wanted = wanted.min(MAX_WINDOW_BYTES as f64) + self.past_hole_bytes_at(at.now);
        (wanted as u64).min(trusted_bytes)
    }

    pub fn is_starved(&self, now: Instant) -> bool {
        let has_lasted = self.bytes > MIN_STARVED_BYTES || self.waited_by(now) > MIN_STARVED_TIME;
        !self.is_playing() && (self.is_loading() || self.cold_bytes_left > 0 && has_lasted)
    }

    /// Whether its program has been taking all that it can get, on this stream or on others.
    pub fn is_loading(&self) -> bool {
        self.standing.is_loading()
    }

    pub fn forecast(
        &self,
        now: Instant,
        spans: Vec<Span>,
        window_bytes: u64,
        urgent_bytes: u64,
    ) -> Forecast {
        Forecast {
            spans,
            window_bytes,
            urgent_bytes,
            bytes_per_s: self.bytes_per_s(),
            standing: self.standing,
            streams: self.standing.streams(self.own_reads),
            is_starved: self.is_starved(now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::testing::*;
    use super::*;
    use crate::budget::in_memory_bytes;

    /// Reads a MiB at a time, and returns the window just as one more read begins.
    fn read(pace: &mut Pace, at: &mut Moment, count: u32, wait: Duration, rest: Duration) -> u64 {
        for _ in 0..count {
            pace.handle_read(at.now, rested(), MIB);
            at.now += wait;
            pace.handle_served(at.now, Served { bytes: MIB, was_pulled: true });
            at.now += rest;
        }
        let mut next = pace.clone();
        next.handle_read(at.now, rested(), MIB);
        next.window_bytes(*at, u64::MAX) / MIB
    }

    #[test]
    fn a_player_is_led_by_a_time_that_grows_as_it_plays() {
        let mut at = start();
        let mut pace = Pace::new(at.now, rested());
        let early = read(&mut pace, &mut at, 50, Duration::ZERO, FRAME_TIME);
        let late = read(&mut pace, &mut at, 1000, Duration::ZERO, FRAME_TIME);
        assert!((4..=7).contains(&early) && (45..=55).contains(&late), "{early} then {late} MiB");
        assert!(pace.is_playing());
        assert!(
            !pace.has_stopped(at.now + FRAME_TIME) && pace.has_stopped(at.now + 8 * FRAME_TIME)
        );
    }

    #[test]
    fn a_stream_that_reads_seldom_is_led_by_a_read_or_two() {
        let mut at = start();
        let mut pace = Pace::new(at.now, rested());
        read(&mut pace, &mut at, 5, FRAME_TIME, Duration::from_secs(4));
        pace.handle_read(at.now, rested(), MIB);
        pace.handle_served(at.now, Served { bytes: MIB, was_pulled: true });
        assert!((MIB..3 * MIB).contains(&pace.window_bytes(at, u64::MAX)));
    }

    #[test]
    fn a_copy_on_a_crowded_link_is_not_taken_for_a_player() {
        let mut at = start();
        let mut pace = Pace::new(at.now, rested());
        assert!(read(&mut pace, &mut at, 50, FRAME_TIME, Duration::from_micros(200)) > 100);
        assert!(!pace.is_playing());
    }

    #[test]
    fn a_loader_is_not_taken_for_a_player_while_it_is_fed_but_a_fast_player_is() {
        let mut at = start();
        let mut pace = Pace::new(at.now, rested());
        read(&mut pace, &mut at, 50, Duration::ZERO, MIN_REST);
        assert!(!pace.is_playing());
        read(&mut pace, &mut at, 250, Duration::ZERO, MIN_REST);
        assert!(pace.is_playing());
    }

    #[test]
    fn pauses_make_a_player_only_if_they_are_not_waits_for_a_processor() {
        for (stall, is_playing) in [(FRAME_TIME, false), (FRAME_TIME / 2, true)] {
            let mut at = start();
            let mut pace = Pace::new(at.now, rested());
            for _ in 0..50 {
                read(&mut pace, &mut at, 1, Duration::ZERO, FRAME_TIME);
                pace.handle_stall(at.now, stall);
            }
            pace.handle_read(at.now, rested(), MIB);
            assert_eq!(pace.is_playing(), is_playing);
        }
    }

    #[test]
    fn a_loader_on_a_fast_link_is_led_by_enough_to_fill_it_and_by_no_more_than_memory_holds() {
        for micros in [400, 900] {
            let (mut at, wait) = (start(), Duration::from_micros(micros));
            let mut pace = Pace::new(at.now, rested());
            let window = read(&mut pace, &mut at, 2000, wait, Duration::ZERO) * MIB;
            let rate = MIB as f64 / wait.as_secs_f64();
            let least = (3.0 * rate * at.round_trip.as_secs_f64()) as u64;
            assert!(
                (least..=in_memory_bytes(rate, at.round_trip)).contains(&window),
                "{window} at {rate}"
            );
        }
    }

    #[test]
    fn a_loader_whose_opens_are_slow_is_still_led_within_memory() {
        let (mut at, wait) = (start(), Duration::from_micros(300));
        let mut pace = Pace::new(at.now, rested());
        for _ in 0..300 {
            read(&mut pace, &mut at, 7, wait, Duration::ZERO);
            at.now += Duration::from_millis(5);
        }
        let window = read(&mut pace, &mut at, 7, wait, Duration::ZERO) * MIB;
        assert!(window <= in_memory_bytes(pace.bytes_per_s(), at.round_trip), "{window}");
    }

    #[test]
    fn a_fast_player_keeps_its_long_lead_while_it_catches_up() {
        let (mut at, wait) = (start(), Duration::from_micros(700));
        let mut pace = Pace::new(at.now, rested());
        for _ in 0..48 {
            read(&mut pace, &mut at, 34, wait, Duration::ZERO);
            at.now += FRAME_TIME - 34 * wait;
        }
        assert_eq!(read(&mut pace, &mut at, 1500, wait, Duration::ZERO), MAX_WINDOW_BYTES / MIB);
    }

    #[test]
    fn the_window_moves_on_past_a_block_that_takes_two_seconds() {
        let mut at = start();
        let mut pace = Pace::new(at.now, rested());
        let usual = read(&mut pace, &mut at, 200, Duration::from_millis(8), Duration::ZERO);
        pace.handle_read(at.now, rested(), MIB);
        at.now += Duration::from_secs(2);
        assert!(pace.window_bytes(at, u64::MAX) / MIB > usual + 240);
    }

    #[test]
    fn a_fast_stream_goes_on_past_a_hole_of_four_seconds_and_then_shrinks_again() {
        let (mut at, wait) = (start(), Duration::from_millis(4));
        let mut pace = Pace::new(at.now, rested());
        let usual = read(&mut pace, &mut at, 500, wait, Duration::ZERO);
        let after = read(&mut pace, &mut at, 1, 1000 * wait, Duration::ZERO);
        assert!(after > 1000, "{usual} then {after} MiB");
        assert!(read(&mut pace, &mut at, 4000, wait, Duration::ZERO) <= usual + 64);
    }

    #[test]
    fn a_player_that_began_at_the_beginning_is_soon_led_by_a_second() {
        let mut at = start();
        let mut pace = Pace { began_at_an_end: true, ..Pace::new(at.now, rested()) };
        let leads =
            [13, 12, 100].map(|count| read(&mut pace, &mut at, count, Duration::ZERO, FRAME_TIME));
        assert!(
            (12..=14).contains(&leads[0]) && leads[1..].iter().all(|it| (23..=27).contains(it)),
            "{leads:?}"
        );
    }
}
