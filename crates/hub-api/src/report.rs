//! What machines say about themselves, mostly for the console. Only [`Report::followed`] enters the
//! log, and a false one harms only its sender.

use std::collections::BTreeMap;
use std::time::Duration;

use rushes_ledger::{FileId, Member, Time};
use serde::{Deserialize, Serialize};

use crate::release::Releases;

use crate::activity::{Job, WorkingSet};

/// How often a running node should report.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A node that has not reported for this long does not answer, whatever its connection says.
pub const MAX_SILENCE: Duration = Duration::from_secs(3);

/// Totals count from the start of the reporting process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    /// Pulled from the store, over the office's uplink.
    pub pulled_bytes_total: u64,
    /// Sent to the store.
    pub uploaded_bytes_total: u64,
    /// Sent to other machines of the office.
    pub served_bytes_total: u64,
    pub cache_bytes: u64,
    pub cache_capacity_bytes: u64,
    /// The part that this machine is the keeper of, if it keeps any slot.
    pub working_set: Option<WorkingSet>,
    /// The blocks of that part, by their copies in the office: one, two, more.
    pub kept_blocks_by_copies: [u64; 3],
    pub repairs_waiting: u64,
    pub repaired_blocks_total: u64,
    pub queued_saves: u64,
    pub held_saves: u64,
    /// Refused or damaged, and kept on that machine alone. A `set-aside` folder counts as one.
    pub not_sent_saves: u64,
    /// How long the oldest save that is not committed has waited.
    pub oldest_unsent_s: Option<u64>,
    pub warmed_bytes_total: u64,
    /// Several machines may carry out one order, so this must not be summed.
    pub warming_bytes_left: u64,
    pub is_cut_off_from_store: bool,
    /// The hub keeps these apart, and gives them out only as activity.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub jobs: Vec<Job>,
    /// The scopes of the warm orders that this machine carries out, and failed to meet when it last tried.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unmet_orders: Vec<FileId>,
    /// From a store, by office.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub uplinks: BTreeMap<String, UplinkTotals>,
    /// From a store: why it cannot use its bucket.
    pub bucket_trouble: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bucket_size: Option<BucketSize>,
    /// How far a workstation has taken in the feed, and all that a gap in it hid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub followed: Option<rushes_ledger::Position>,
    /// The machine's clock, which the client fills in. It can only second the replicas' clocks.
    pub clock: Option<Time>,
    /// The client fills this in too, and the hub keeps it apart.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub releases: Option<Releases>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UplinkTotals {
    /// Into the office.
    pub down: Carried,
    pub up: Carried,
}

/// Of the blocks, as a store last measured them. A large bucket's is an estimate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketSize {
    pub blocks: u64,
    pub bytes: u64,
    pub measured: Time,
    /// A week earlier, if that store has measured for so long.
    pub since: Time,
    pub bytes_then: u64,
}

impl BucketSize {
    pub fn latest(machines: &[MachineStatus]) -> Option<Self> {
        let all = machines.iter().filter_map(|it| it.report.as_ref()?.bucket_size);
        all.max_by_key(|it| it.measured)
    }
}

/// In bytes on the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    pub bytes_total: u64,
    pub capacity_bytes_per_s: Option<u64>,
}

/// A machine as the hub's leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineStatus {
    pub member: Member,
    /// It is attached, and has reported within [`MAX_SILENCE`].
    pub online: bool,
    /// The latest since this replica started, and its age.
    pub report: Option<Report>,
    pub report_age_ms: u64,
    /// Known even of a machine that runs another release, and so cannot report.
    pub releases: Option<Releases>,
}
