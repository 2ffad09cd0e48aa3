//! Predicts a program's next reads within one file.
//!
//! Reads that follow on from each other form a run. One long run is play or a copy. Runs that step
//! evenly are reverse or fast play. Runs that take turns are tracks stored apart. Anything else is
//! scrubbing or probing, and predicts nothing.

use std::collections::VecDeque;
use std::ops::Range;

use super::{Budget, REORDER_BYTES, STREAM_BYTES};

const RUNS_KEPT: usize = 4;
/// An older run stops being predicted once this many reads have passed it by.
const TURN_READS: u64 = 32;
const MAX_STEPS_AHEAD: usize = 64;

struct Run {
    span: Range<u64>,
    bytes_read: u64,
    last_read: u64,
    resumed: bool,
}

#[derive(Default)]
pub struct Runs {
    /// Newest first.
    runs: VecDeque<Run>,
    reads: u64,
}

impl Runs {
    pub fn handle_read(&mut self, read: Range<u64>) {
        self.reads += 1;
        let length = read.end - read.start;
        let follows = |run: &Run| {
            let slack = REORDER_BYTES.min(run.bytes_read.max(length) * 2);
            read.start >= run.span.start && read.start.abs_diff(run.span.end) <= slack
        };
        match self.runs.iter().position(follows) {
            Some(age) => {
                let run = &mut self.runs[age];
                run.span.end = run.span.end.max(read.end);
                run.bytes_read += length;
                run.last_read = self.reads;
                run.resumed |= age > 0;
            }
            None => {
                self.runs.truncate(RUNS_KEPT - 1);
                let last_read = self.reads;
                self.runs.push_front(Run {
                    span: read,
                    bytes_read: length,
                    last_read,
                    resumed: false,
                });
            }
        }
    }

    /// What will be read next, soonest first. It may pass the file's end.
    pub fn predict(&self, budget: Budget) -> Vec<Range<u64>> {
        if let Some(steps) = self.predict_steps(budget.max_bytes) {
            return steps;
        }
        let live = self.runs.iter().enumerate().filter(|(age, run)| {
            let is_current = *age == 0 || run.resumed && self.reads - run.last_read < TURN_READS;
            is_current && run.bytes_read > STREAM_BYTES
        });
        let tracks = live.clone().count() as u64;
        let ahead = |run: &Run| budget.after(run.bytes_read - STREAM_BYTES) / tracks;
        live.map(|(_, run)| run.span.end..run.span.end + ahead(run)).collect()
    }

    fn predict_steps(&self, budget_bytes: u64) -> Option<Vec<Range<u64>>> {
        let (newest, last, first) = (self.runs.front()?, self.runs.get(1)?, self.runs.get(2)?);
        let step = newest.span.start as i64 - last.span.start as i64;
        let step_before = last.span.start as i64 - first.span.start as i64;
        let length = last.bytes_read.max(first.bytes_read);
        let is_even = step.abs_diff(step_before) <= step.unsigned_abs() / 3;
        if !is_even || last.resumed || first.resumed || newest.bytes_read > 2 * length {
            return None;
        }
        // Frames differ in size, so short steps are covered with no gaps between them.
        let length = if step.unsigned_abs() < 2 * length { step.unsigned_abs() } else { length };
        let starts =
            (0..).map_while(|n: i64| newest.span.start.checked_add_signed(n.checked_mul(step)?));
        let count = (budget_bytes / length.max(1 << 20)).max(2) as usize;
        Some(starts.take(count.min(MAX_STEPS_AHEAD)).map(|start| start..start + length).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const BUDGET: Budget = Budget { start_bytes: 0, max_bytes: 8 * MIB };

    fn after(starts_mib: &[u64]) -> Vec<(u64, u64)> {
        let mut runs = Runs::default();
        starts_mib.iter().for_each(|start| runs.handle_read(start * MIB..(start + 1) * MIB));
        runs.predict(BUDGET).iter().map(|span| (span.start / MIB, span.end / MIB)).collect()
    }

    #[test]
    fn a_small_read_predicts_nothing() {
        let mut runs = Runs::default();
        runs.handle_read(500 * MIB..500 * MIB + 4096);
        assert_eq!(runs.predict(BUDGET), []);
    }

    #[test]
    fn play_is_followed_even_when_reads_arrive_out_of_order() {
        assert_eq!(after(&[0, 2, 1, 3, 5, 4]), [(6, 14)]);
    }

    #[test]
    fn reverse_and_fast_play_are_followed() {
        assert_eq!(after(&[100, 101, 98, 99, 96])[..3], [(96, 98), (94, 96), (92, 94)]);
        assert_eq!(after(&[10, 20, 30])[..3], [(30, 31), (40, 41), (50, 51)]);
    }

    #[test]
    fn a_scrub_drops_the_old_position() {
        assert!(after(&[0, 1, 2, 3, 700]).iter().all(|(start, _)| *start == 701));
    }

    #[test]
    fn tracks_that_take_turns_share_the_budget() {
        assert_eq!(after(&[0, 900, 1, 901, 2, 902]), [(903, 907), (3, 7)]);
    }
}
