//! How far the wall clock has jumped, so that a term which must outlast a restart can be kept on it.

use std::sync::Arc;

use crate::state::disk_table::DiskTable;
use crate::{Now, Row, StoredRows};

/// Less is drift, and not worth a row.
const MIN_STEP_NS: i64 = 1_000_000_000;

/// Waking from sleep is a jump too, so such a term counts only the time awake.
pub(crate) struct ClockSteps {
    total: DiskTable<b'J', (), (), i64>,
    total_ns: i64,
    /// The wall clock less the steady one, when they were last compared in this run.
    lead_ns: Option<i64>,
}

impl ClockSteps {
    pub fn new(disk: &Arc<dyn StoredRows>) -> Self {
        let total = DiskTable::new(disk.clone());
        Self { total_ns: total.get(&((), ())).unwrap_or(0), total, lead_ns: None }
    }

    pub fn total_ns(&self) -> i64 {
        self.total_ns
    }

    pub fn observe(&mut self, now: Now) {
        let lead_ns = now.wall_ns.saturating_sub(now.steady.as_nanos() as i64);
        let step_ns = lead_ns.saturating_sub(*self.lead_ns.get_or_insert(lead_ns));
        if step_ns.saturating_abs() >= MIN_STEP_NS {
            (self.lead_ns, self.total_ns) = (Some(lead_ns), self.total_ns.saturating_add(step_ns));
            self.total.insert(((), ()), self.total_ns);
        }
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.total.take_rows(out);
    }
}
