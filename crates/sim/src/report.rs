//! What a run found.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    NeverDropped,
    OneOrder,
    NeverSilent,
    WholeReads,
    ExclusiveReservations,
    TwoLosses,
    /// Once the faults end, every queue drains and nothing crashes.
    Progress,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

/// Equal for two runs of one seed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub violation: Option<Violation>,
    pub counts: BTreeMap<&'static str, u64>,
}
