//! Every openraft option that the hub depends on.

use std::sync::Arc;

use openraft::{Config, SnapshotPolicy};

pub const HEARTBEAT_MS: u64 = 100;
/// A follower waits out the leader's lease, which is the maximum, and then one timeout. That
/// leaves room for an election and a commit over long links within two seconds, while a leader
/// must miss more than ten heartbeats in a row to be challenged.
const ELECTION_TIMEOUT_MIN_MS: u64 = 400;
pub const ELECTION_TIMEOUT_MAX_MS: u64 = 700;

pub fn raft() -> anyhow::Result<Arc<Config>> {
    let config = Config {
        cluster_name: "rushes".into(),
        heartbeat_interval: HEARTBEAT_MS,
        election_timeout_min: ELECTION_TIMEOUT_MIN_MS,
        election_timeout_max: ELECTION_TIMEOUT_MAX_MS,
        enable_pre_vote: Some(true),
        backoff: Some("20ms 50ms 100ms ...100ms".into()),
        // The leader replicates an entry while it syncs its own copy.
        broadcast_submitted_on_append: Some(true),

        // The restart rule turns elections on.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // Safe only because no replica rejoins without passing the restart rule.
        allow_log_reversion: Some(true),

        // The log is purged by size, in `upkeep`: entries range from bytes to megabytes.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..Config::default()
    };
    Ok(Arc::new(config.validate()?))
}
