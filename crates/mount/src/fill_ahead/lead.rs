//! How far ahead of one open the page cache is filled. Pure.
//!
//! Nobody sees a read of a page that is there. So a *gap* is left at the end of each stride, and the
//! request for that shows how far the program has come. Reading earns *credit*, which time and
//! skipping use up, and the lead is in proportion to that.

use std::ops::Range;
use std::time::Instant;

const STRIDE_BYTES: u64 = 4 << 20;
/// Whole pages on any processor.
const GAP_BYTES: u64 = 64 << 10;
/// The helper's threads take turns at these, so their reads come nearly in order.
const ORDER_BYTES: u64 = 1 << 20;
/// More than a scrub or a probe reads.
const MIN_CREDIT_BYTES: u64 = 8 << 20;
const CREDIT_PER_LEAD: u64 = 2;
const MAX_LEAD_BYTES: u64 = 16 << 20;
/// Threads that share a frame read this far apart. Anything further is a seek.
const REACH_BYTES: u64 = 48 << 20;

#[derive(Default)]
pub(crate) struct Lead {
    /// The end of the furthest request since the last seek.
    front: u64,
    credit_bytes: u64,
    last_request: Option<Instant>,
    /// What has been ordered since then, with its gaps.
    ordered: Option<Range<u64>>,
}

/// The gap that begins there, if one does.
pub(crate) fn gap_after(end: u64) -> Option<Range<u64>> {
    (end % STRIDE_BYTES == STRIDE_BYTES - GAP_BYTES).then(|| end..end.saturating_add(GAP_BYTES))
}

fn is_in_gap(offset: u64) -> bool {
    offset % STRIDE_BYTES >= STRIDE_BYTES - GAP_BYTES
}

impl Lead {
    /// The program's own request for the page cache. Returns whether there is more to order.
    pub fn handle_fill(&mut self, now: Instant, range: &Range<u64>, min_bytes_per_s: f64) -> bool {
        if range.start.abs_diff(self.front) > REACH_BYTES {
            *self = Self { front: range.start, ..Self::default() };
        }
        let is_sample = is_in_gap(range.start)
            && self.ordered.as_ref().is_some_and(|it| it.contains(&range.start));
        let len = range.end - range.start;
        let read = if is_sample { len.min(GAP_BYTES) * (STRIDE_BYTES / GAP_BYTES) } else { len };
        let rested = self.last_request.replace(now).map(|it| now.saturating_duration_since(it));
        let spent = (rested.unwrap_or_default().as_secs_f64() * min_bytes_per_s) as u64
            + range.end.saturating_sub(self.front);
        // So it must read half of what it passes.
        let credit = (self.credit_bytes + 2 * read).saturating_sub(spent);
        self.credit_bytes = credit.min(MIN_CREDIT_BYTES + 2 * CREDIT_PER_LEAD * MAX_LEAD_BYTES);
        self.front = self.front.max(range.end);
        !self.wanted().is_empty()
    }

    pub fn front(&self) -> u64 {
        self.front
    }

    /// What is to be read ahead now, as far as `limit`.
    pub fn take_orders(&mut self, limit: u64) -> Vec<Range<u64>> {
        let Range { start, end } = self.wanted();
        let end = end.min(limit);
        if start >= end {
            return Vec::new();
        }
        self.ordered.get_or_insert(start..start).end = end;
        let orders = (start / ORDER_BYTES..end.div_ceil(ORDER_BYTES)).map(|it| {
            let next = (it + 1) * ORDER_BYTES;
            let gap = if next.is_multiple_of(STRIDE_BYTES) { GAP_BYTES } else { 0 };
            start.max(it * ORDER_BYTES)..end.min(next - gap)
        });
        orders.filter(|it| !it.is_empty()).collect()
    }

    fn wanted(&self) -> Range<u64> {
        let lead = self.credit_bytes.saturating_sub(MIN_CREDIT_BYTES) / CREDIT_PER_LEAD;
        let start = self.ordered.as_ref().map_or(self.front, |it| it.end);
        let end = self.front.saturating_add(lead.min(MAX_LEAD_BYTES));
        let end = if lead == 0 { 0 } else { end / STRIDE_BYTES * STRIDE_BYTES };
        start.max(self.front.saturating_sub(REACH_BYTES))..end
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::iter::once;
    use std::time::Duration;

    use super::*;

    const MIB: u64 = 1 << 20;

    /// A page cache whose pages are as long as a gap.
    #[derive(Default)]
    struct Rig {
        lead: Lead,
        pages: BTreeSet<u64>,
        clock: Duration,
        requested_bytes: u64,
        ordered_bytes: u64,
    }

    impl Rig {
        fn read(&mut self, began: Instant, range: Range<u64>, bytes_per_s: f64, limit: u64) {
            for at in range.step_by(GAP_BYTES as usize) {
                self.clock += Duration::from_secs_f64(GAP_BYTES as f64 / bytes_per_s);
                if !self.pages.insert(at) {
                    continue;
                }
                self.requested_bytes += GAP_BYTES;
                if self.lead.handle_fill(began + self.clock, &(at..at + GAP_BYTES), 200e6) {
                    for order in self.lead.take_orders(limit) {
                        assert!(order.end <= limit && !is_in_gap(order.end - 1), "{order:?}");
                        let new = order.step_by(GAP_BYTES as usize);
                        let new = new.filter(|it| self.pages.insert(*it)).count();
                        self.ordered_bytes += new as u64 * GAP_BYTES;
                    }
                }
            }
        }

        fn after(reads: impl IntoIterator<Item = Range<u64>>, bytes_per_s: f64) -> Self {
            let (mut rig, began) = (Self::default(), Instant::now());
            reads.into_iter().for_each(|it| rig.read(began, it, bytes_per_s, u64::MAX));
            rig
        }
    }

    #[test]
    fn a_fast_stream_asks_for_little_but_its_gaps_and_is_led_no_further_than_the_most() {
        let rig = Rig::after(once(7 * MIB..1007 * MIB), 2e9);
        assert!(rig.requested_bytes < 40 * MIB, "{}", rig.requested_bytes);
        let lead = rig.pages.last().unwrap() - 1007 * MIB;
        assert!((MAX_LEAD_BYTES / 2..MAX_LEAD_BYTES).contains(&lead), "{lead}");
    }

    #[test]
    fn a_slow_stream_a_scrub_and_fast_play_are_not_led() {
        let frames = |step| (0..100).map(move |it| it * step..it * step + 6 * MIB);
        assert_eq!(Rig::after(once(0..500 * MIB), 120e6).ordered_bytes, 0);
        assert_eq!(Rig::after(frames(100 * MIB), 2e9).ordered_bytes, 0);
        assert_eq!(Rig::after(frames(24 * MIB), 2e9).ordered_bytes, 0);
    }

    #[test]
    fn a_stream_that_begins_to_skip_soon_loses_its_lead() {
        let frames = (0..200).map(|it| (200 + 9 * it) * MIB..(201 + 9 * it) * MIB);
        let rig = Rig::after(once(0..200 * MIB).chain(frames), 2e9);
        assert!(rig.ordered_bytes < 300 * MIB, "{}", rig.ordered_bytes);
    }

    #[test]
    fn a_limit_holds_orders_back_until_it_moves() {
        let (mut rig, began, window) = (Rig::default(), Instant::now(), 30 * MIB);
        for start in (0..20).map(|it| it * window) {
            rig.read(began, start..start + window, 2e9, start + window);
        }
        assert!(rig.requested_bytes < 40 * MIB, "{}", rig.requested_bytes);
    }
}
