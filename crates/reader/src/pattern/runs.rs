//! Predicts the next reads within one file, whoever makes them and through whichever handle.
//!
//! Reads that follow on from each other form a run: play, a copy, or one of several tracks. Short
//! runs that step evenly are one run of reverse or fast play. Anything else is scrubbing or probing.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use rushes_format::FileRef;
use rushes_wire::Due;

use super::pace::{Pace, Served};
use super::{Forecast, Moment, REORDER_BYTES, STREAM_BYTES, Span, Standing};

const MAX_RUNS: usize = 64;
const MAX_STEPS_AHEAD: usize = 128;
/// A step is even if it is within one part in so many of the last.
const STEP_TOLERANCE: u64 = 4;
/// The first bytes after a seek are taken for the frame that is wanted.
const SEEK_BYTES: u64 = 3 << 20;
/// A run is trusted for this many times what it has read. One that may be a scrub gets less.
const RAMP: u64 = 8;
const SCRUB_RAMP: u64 = 2;
const MAX_SCRUB_BYTES: u64 = 8 << 20;
/// A seek that read more, or took its time, was not for one frame.
const MAX_FRAME_BYTES: u64 = 64 << 20;
const MAX_SCRUB_REST: Duration = Duration::from_millis(30);
/// A program that takes turns among files reads no more than this of each at a time.
const MAX_TURN_BYTES: u64 = 4 << 20;
const MAX_TURN_WAIT: Duration = Duration::from_secs(1);

struct Run {
    id: u64,
    /// What has been read since the last step, or since the run began.
    span: Range<u64>,
    steps: Option<Steps>,
    pace: Pace,
    /// How much the last seeks in this file read before they stopped, if they were scrubs.
    scrub_bytes: u64,
    /// Its program could be believed to be seeking when it began.
    may_seek: bool,
    /// Another run has begun since its last read, and it has never come back from that.
    is_left: bool,
    has_resumed: bool,
    /// It has stopped, but its turn is expected before then.
    turn_by: Option<Instant>,
    /// Where its last expected turn ends. The next will be expected too, so it needs no lead till then.
    turn_end: Option<u64>,
}

#[derive(Clone, Copy)]
struct Steps {
    step: i64,
    /// How much was read at the last one.
    length: u64,
}

pub struct Runs {
    file: FileRef,
    /// The one that was last read comes first.
    runs: VecDeque<Run>,
    runs_begun: u64,
}

impl Runs {
    pub fn new(file: FileRef) -> Self {
        Self { file, runs: VecDeque::new(), runs_begun: 0 }
    }

    /// Returns the run to name in [`Self::handle_served`], and when the read is due.
    pub fn handle_read(
        &mut self,
        now: Instant,
        standing: Standing,
        read: &Range<u64>,
    ) -> (u64, Due) {
        let mut run = self.take_run(now, standing, read);
        run.turn_by = None;
        run.turn_end.take_if(|end| read.end > *end);
        let is_seeking = run.urgent_bytes() > 0;
        run.span.end = run.span.end.max(read.end);
        run.pace.handle_read(now, standing, read.end - read.start);
        let answer = (run.id, run.pace.due(is_seeking));
        self.runs.truncate(MAX_RUNS - 1);
        self.runs.push_front(run);
        answer
    }

    pub fn handle_served(&mut self, now: Instant, id: u64, served: Served) {
        if let Some(run) = self.runs.iter_mut().find(|run| run.id == id) {
            run.pace.handle_served(now, served);
        }
    }

    /// It counts for the run that was read last.
    pub fn handle_stall(&mut self, now: Instant, stall: Duration) {
        if let Some(run) = self.runs.front_mut() {
            run.pace.handle_stall(now, stall);
        }
    }

    /// Whether `read` goes on from a brief run that seemed to have ended.
    pub fn is_next_turn(&self, now: Instant, read: &Range<u64>) -> bool {
        self.runs.front().is_some_and(|run| run.has_had_a_turn(now) && run.span.end == read.start)
    }

    /// A file that was begun just before this one has had its next turn.
    pub fn expect_turn(&mut self, now: Instant) {
        if let Some(run) = self.runs.front_mut().filter(|run| run.has_had_a_turn(now)) {
            run.turn_by = Some(now + MAX_TURN_WAIT);
            run.turn_end = run.pace.turn_bytes(now).map(|bytes| run.span.end + bytes);
        }
    }

    /// Removes the run that `read` continues, or makes one.
    fn take_run(&mut self, now: Instant, standing: Standing, read: &Range<u64>) -> Run {
        let following = self.runs.iter().position(|run| run.is_followed_by(now, read));
        if let Some(mut run) = following.and_then(|age| self.runs.remove(age)) {
            run.has_resumed |= std::mem::take(&mut run.is_left);
            // It has read on past its step, so it is ordinary play again.
            run.steps.take_if(|steps| read.end - run.span.start > 3 * steps.length + STREAM_BYTES);
            return run;
        }
        let is_next = |run: &Run| run.steps.is_some_and(|s| run.is_step_to(read.start, s.step));
        let stepping = self.runs.iter().position(is_next).or_else(|| {
            let (last, first) = (self.runs.front()?, self.runs.get(1)?);
            let step = last.span.start as i64 - first.span.start as i64;
            let is_brief = |run: &Run| !run.has_resumed && run.steps.is_none();
            let lengths = [last, first].map(|run| run.span.end - run.span.start);
            let is_alike = lengths[0] / 2 <= lengths[1] && lengths[1] / 2 <= lengths[0];
            let is_frames = step != 0 && is_brief(last) && is_brief(first) && is_alike;
            (is_frames && last.is_step_to(read.start, step)).then_some(0)
        });
        if let Some(mut run) = stepping.and_then(|age| self.runs.remove(age)) {
            let step = read.start as i64 - run.span.start as i64;
            run.steps = Some(Steps { step, length: run.span.end - run.span.start });
            (run.span, run.is_left) = (read.clone(), false);
            return run;
        }
        self.runs.iter_mut().for_each(|run| run.is_left = !run.has_resumed);
        self.runs_begun += 1;
        let (id, span, pace) = (self.runs_begun, read.clone(), Pace::new(now, standing));
        let seeks =
            self.runs.iter().filter(|run| run.span.start > 0 && run.pace.bytes > STREAM_BYTES / 2);
        let lengths = seeks.take(2).map(|run| if run.is_scrub() { run.pace.bytes } else { 0 });
        let scrub_bytes = lengths.min().unwrap_or(0);
        Run {
            id,
            span,
            steps: None,
            pace,
            scrub_bytes,
            may_seek: standing.may_seek(),
            is_left: false,
            has_resumed: false,
            turn_by: None,
            turn_end: None,
        }
    }

    pub fn predict(&self, at: Moment) -> Vec<Forecast> {
        let is_live = |run: &&Run| {
            (!run.is_left || run.pace.is_waiting()) && !run.pace.has_stopped(at.now)
                || run.is_expected(at.now)
        };
        super::sharing(
            self.runs.iter().filter(is_live).filter_map(|run| run.predict(self.file, at)),
        )
    }

    /// All that the newest run would come to if it went on, and then began again.
    pub fn horizon(&self) -> Vec<Span> {
        let plain = self.runs.front().filter(|run| run.steps.is_none());
        let ranges = plain.map(|run| [run.span.end..self.file.size, 0..run.span.start]);
        ranges.into_iter().flatten().map(|range| Span { file: self.file, range }).collect()
    }
}

impl Run {
    fn is_followed_by(&self, now: Instant, read: &Range<u64>) -> bool {
        // Reading it again after leaving it is a new seek, and no straggler.
        if read.end <= self.span.end && (self.is_left || self.pace.has_stopped(now)) {
            return false;
        }
        let length = (self.span.end - self.span.start).max(read.end - read.start);
        let slack = if self.steps.is_some() { length / 2 } else { length * 2 };
        read.start >= self.span.start
            && read.start.abs_diff(self.span.end) <= slack.min(REORDER_BYTES)
    }

    fn has_had_a_turn(&self, now: Instant) -> bool {
        let is_brief = self.pace.turn_bytes(now).is_some_and(|bytes| bytes <= MAX_TURN_BYTES);
        self.steps.is_none() && is_brief && (self.pace.has_stopped(now) || self.pace.reads_seldom())
    }

    fn is_expected(&self, now: Instant) -> bool {
        self.turn_by.is_some_and(|time| now < time)
    }

    fn is_step_to(&self, offset: u64, step: i64) -> bool {
        let actual = offset as i64 - self.span.start as i64;
        actual.abs_diff(step) <= step.unsigned_abs() / STEP_TOLERANCE
    }

    fn is_scrub(&self) -> bool {
        !self.has_resumed
            && self.steps.is_none()
            && self.pace.bytes <= MAX_FRAME_BYTES
            && self.pace.rested <= MAX_SCRUB_REST
    }

    fn urgent_bytes(&self) -> u64 {
        let frame_bytes = SEEK_BYTES.max(self.scrub_bytes);
        if self.steps.is_some() || !self.may_seek {
            0
        } else {
            frame_bytes.saturating_sub(self.pace.bytes)
        }
    }

    fn trusted_bytes(&self, at: Moment) -> u64 {
        // Reading the same bytes again earns nothing.
        let covered = self.pace.bytes.min(self.span.end - self.span.start);
        let streamed = covered.saturating_sub(STREAM_BYTES);
        match self.steps {
            Some(_) => self.pace.bytes * SCRUB_RAMP,
            None if streamed == 0 => 0,
            None if self.span.start > 0 && self.pace.bytes <= self.scrub_bytes * 5 / 4 => {
                self.scrub_bytes.saturating_sub(self.pace.bytes)
            }
            None if self.span.start == 0 && self.pace.is_cold(at) => {
                Pace::start_bytes(at) + streamed * RAMP
            }
            None => streamed * SCRUB_RAMP + streamed.saturating_sub(MAX_SCRUB_BYTES) * RAMP,
        }
    }

    fn predict(&self, file: FileRef, at: Moment) -> Option<Forecast> {
        let is_expected = self.is_expected(at.now);
        let trusted_bytes = match self.turn_end.filter(|_| is_expected || self.pace.reads_seldom())
        {
            Some(end) => end.saturating_sub(self.span.end),
            None => self.trusted_bytes(at),
        };
        let window_bytes = self.pace.window_bytes(at, trusted_bytes);
        let reach_bytes = 2 * window_bytes;
        let mut ranges = Vec::new();
        match self.steps {
            None => ranges.push(self.span.end..self.span.end + reach_bytes),
            Some(Steps { step, length }) => {
                // Frames differ in size, so short steps are covered with no gaps between them.
                let length =
                    Some(step.unsigned_abs()).filter(|s| *s < 2 * length).unwrap_or(length);
                let start = self.span.start;
                let starts =
                    (1..).map_while(|n: i64| start.checked_add_signed(n.checked_mul(step)?));
                let count = MAX_STEPS_AHEAD.min(reach_bytes.div_ceil(length.max(1)) as usize);
                ranges.push(self.span.end..start + length);
                ranges.extend(starts.take(count).map(|start| start..start.saturating_add(length)));
            }
        }
        let within = ranges.into_iter().map(|range| range.start..range.end.min(file.size));
        let spans: Vec<Span> =
            within.filter(|range| !range.is_empty()).map(|range| Span { file, range }).collect();
        let urgent_bytes =
            if self.pace.is_playing() || is_expected { 0 } else { self.urgent_bytes() };
        (!spans.is_empty()).then(|| self.pace.forecast(at.now, spans, window_bytes, urgent_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::super::testing::*;
    use super::*;

    fn after(starts_mib: &[u64]) -> (Runs, Moment) {
        let (mut runs, mut at) = (Runs::new(file(0, 10_000 * MIB)), start());
        for start in starts_mib {
            let (id, _) = runs.handle_read(at.now, rested(), &(start * MIB..(start + 1) * MIB));
            at.now += FRAME_TIME / 40;
            runs.handle_served(at.now, id, Served { bytes: MIB, was_pulled: false });
        }
        (runs, at)
    }

    /// Where each stream's spans start.
    fn predicted(starts_mib: &[u64]) -> Vec<Vec<u64>> {
        let (runs, at) = after(starts_mib);
        let starts = |f: Forecast| f.spans.iter().take(3).map(|s| s.range.start / MIB).collect();
        runs.predict(at).into_iter().map(starts).collect()
    }

    #[test]
    fn a_small_read_is_due_now_and_predicts_nothing() {
        let (mut runs, at) = after(&[]);
        assert_eq!(runs.handle_read(at.now, rested(), &(500 * MIB..500 * MIB + 4096)).1, Due::NOW);
        assert!(runs.predict(at).is_empty());
    }

    #[test]
    fn play_is_followed_even_when_reads_arrive_out_of_order() {
        assert_eq!(predicted(&[0, 2, 1, 3, 5, 4]), [[6]]);
    }

    #[test]
    fn reverse_and_fast_play_are_followed() {
        assert_eq!(predicted(&[100, 101, 98, 99, 96]), [[97, 94, 92]]);
        assert_eq!(predicted(&[10, 20, 30, 40]), [[50, 60, 70]]);
    }

    #[test]
    fn a_seek_drops_the_old_position_and_is_trusted_with_little() {
        assert_eq!(predicted(&[0, 1, 2, 3, 700]), [[701]]);
        let (runs, at) = after(&[0, 1, 2, 3, 700]);
        assert_eq!(runs.predict(at)[0].window_bytes, MIB);
    }

    #[test]
    fn a_scrub_is_expected_to_read_as_much_as_the_last() {
        let (runs, at) = after(&[500, 501, 502, 503, 504, 90]);
        let forecast = runs.predict(at).remove(0);
        assert_eq!((forecast.window_bytes, forecast.urgent_bytes), (4 * MIB, 4 * MIB));
        assert!(predicted(&[500, 90]).is_empty());
    }

    #[test]
    fn probing_a_file_again_and_again_earns_no_read_ahead() {
        let window = |starts: &[u64]| {
            let (runs, at) = after(starts);
            runs.predict(at).iter().map(|forecast| forecast.window_bytes).sum::<u64>()
        };
        assert_eq!(window(&[0, 700, 0, 90, 0, 400, 0, 0, 0]), window(&[0]));
    }

    #[test]
    fn many_tracks_that_take_turns_are_each_followed() {
        let tracks = [0, 900, 100, 4000, 250, 7000, 1500, 30, 5200, 333];
        let reads: Vec<u64> = (0..4).flat_map(|turn| tracks.map(|start| start + turn)).collect();
        let expected: Vec<Vec<u64>> = tracks.iter().rev().map(|start| vec![start + 4]).collect();
        assert_eq!(predicted(&reads), expected);
    }

    #[test]
    fn a_file_whose_turn_is_coming_is_led_by_one_turn_for_a_while() {
        let (mut runs, mut at) = after(&[0]);
        at.now += 50 * FRAME_TIME;
        assert!(runs.is_next_turn(at.now, &(MIB..2 * MIB)) && runs.predict(at).is_empty());
        runs.expect_turn(at.now);
        let forecast = runs.predict(at).remove(0);
        assert_eq!((forecast.window_bytes, forecast.urgent_bytes), (MIB, 0));
        at.now += MAX_TURN_WAIT;
        assert!(runs.predict(at).is_empty());
    }

    #[test]
    fn a_file_whose_turns_are_foreseen_and_seldom_is_not_led_between_them() {
        let lead_after_turns = |rest: Duration, are_foreseen: bool| {
            let (mut runs, mut at) = after(&[0]);
            for turn in 1..8 {
                at.now += rest;
                if are_foreseen {
                    runs.expect_turn(at.now);
                    assert!(runs.predict(at)[0].window_bytes >= MIB, "turn {turn}");
                }
                let (id, _) = runs.handle_read(at.now, rested(), &(turn * MIB..(turn + 1) * MIB));
                runs.handle_served(at.now, id, Served { bytes: MIB, was_pulled: true });
            }
            runs.predict(at).iter().map(|forecast| forecast.window_bytes).sum::<u64>()
        };
        assert_eq!(lead_after_turns(25 * FRAME_TIME, true), 0);
        assert!(lead_after_turns(25 * FRAME_TIME, false) >= MIB);
        assert!(lead_after_turns(5 * FRAME_TIME, true) >= MIB);
    }

    #[test]
    fn a_cold_stream_is_led_while_its_first_large_read_still_waits() {
        let (mut runs, mut at) = after(&[]);
        let (id, _) = runs.handle_read(at.now, rested(), &(0..4096));
        runs.handle_served(at.now, id, Served { bytes: 4096, was_pulled: true });
        at.now += FRAME_TIME / 40;
        runs.handle_read(at.now, rested(), &(4096..MIB));
        at.now += at.round_trip;
        assert!(runs.predict(at)[0].window_bytes > Pace::start_bytes(at));
    }

    #[test]
    fn a_stream_that_falls_silent_is_let_go() {
        let (runs, mut at) = after(&[0, 1, 2, 3]);
        at.now += 5 * FRAME_TIME;
        assert!(runs.predict(at).is_empty());
    }
}
