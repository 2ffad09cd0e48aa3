//! How far the wall clock has jumped, so that a term which must outlast a restart can be kept on it.

use std::io;

use rushes_rows::{Row, StoredRows, Table};

use crate::Now;

/// Less is drift, and not worth a row.
const MIN_STEP_NS: i64 = 1_000_000_000;
/// How often the wall clock is recorded, if anything happens. A restart can add that much to a term.
const RECORDING_INTERVAL_NS: i64 = 60 * MIN_STEP_NS;

/// Waking from sleep is a jump too, and so is a start, as clocks are often set just before one. So
/// such a term counts only the time that the drive is running.
#[derive(Default)]
pub(crate) struct ClockSteps {
    /// The total, and the wall clock at the time.
    recorded: Table<b'J', (), (i64, i64)>,
    /// The wall clock less the steady one, when they were last compared in this run.
    lead_ns: Option<i64>,
}

impl ClockSteps {
    pub fn load(&mut self, disk: &dyn StoredRows) -> io::Result<()> {
        self.recorded.load(disk)
    }

    pub fn total_ns(&self) -> i64 {
        self.recorded.get(&()).map_or(0, |(total_ns, _)| *total_ns)
    }

    pub fn observe(&mut self, now: Now) {
        let lead_ns = now.wall_ns.saturating_sub(now.steady.as_nanos() as i64);
        let since_ns = self.recorded.get(&()).map(|(_, at_ns)| now.wall_ns.saturating_sub(*at_ns));
        let step_ns = self.lead_ns.map(|it| lead_ns.saturating_sub(it)).or(since_ns);
        let step_ns = step_ns.filter(|it| it.saturating_abs() >= MIN_STEP_NS);
        if step_ns.is_some() || self.lead_ns.is_none() {
            self.lead_ns = Some(lead_ns);
        }
        if step_ns.is_some() || since_ns.is_none_or(|it| it >= RECORDING_INTERVAL_NS) {
            let total_ns = self.total_ns().saturating_add(step_ns.unwrap_or(0));
            self.recorded.insert((), (total_ns, now.wall_ns));
        }
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.recorded.take_rows(out);
    }
}
