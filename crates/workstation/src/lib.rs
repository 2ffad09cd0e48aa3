//! A workstation's runtime: it gives the drive's pure rules a disk, a clock and a network.
//!
//! A save goes through `local` into the `journal`, then `publish` gets its receipt and `submit`
//! sends it. `follow` brings others' changes back. `commands` answers the [`control`] socket, and
//! `scopes` keeps pins and warm orders current. This crate knows nothing of FUSE.

mod ask;
mod carrying;
mod checkpoints;
mod colleagues;
mod commands;
pub mod control;
mod desktop;
mod ephemeral;
mod export;
mod first_reads;
mod follow;
mod gathering;
mod gossip_key;
mod handle;
mod holds;
mod interrupted_logs;
mod journal;
mod lifecycle;
mod local;
mod neighbours;
mod network;
mod other_release;
mod publish;
mod report;
mod revoked;
mod scopes;
mod second_look;
mod space;
mod staged;
mod submit;
mod tokens;
mod view_lease;
mod waiting;

use std::path::PathBuf;

use tokio_util::sync::CancellationToken;

pub use carrying::{CarriedDraft, PackedBytes};
pub use colleagues::desks::ColleaguesFile;
pub use export::{ExportedSave, count_unsent_saves, export_queue};
pub use gathering::Gathered;
pub use handle::{Space, Workstation};
pub use lifecycle::{Config, LOCK_FILE};
pub use local::Invalidations;
pub use publish::window::Admission;
pub use waiting::{NoNews, NotCommitted, WaitForHub};

/// Everything that the runtime's tasks share.
struct Parts {
    member: rushes_ledger::Member,
    mount: PathBuf,
    data: PathBuf,
    control_socket: PathBuf,
    local: local::Local,
    hub: rushes_hub_api::HubClient,
    colleagues: colleagues::Colleagues,
    following: follow::Following,
    waiting: waiting::Waiting,
    swarm: rushes_swarm::Swarm,
    readers: rushes_reader::Readers,
    small_reads: tokio::sync::mpsc::Sender<neighbours::SmallRead>,
    publisher: publish::Publisher,
    archive: publish::archive::Archive,
    scopes: scopes::Scopes,
    shown_versions: holds::ShownVersions,
    gate: holds::gate::Gate,
    shown_conflicts: commands::ShownConflicts,
    /// Those that a `release` is to end once their saves are sent, unless a `reserve` comes first.
    to_release: parking_lot::Mutex<std::collections::BTreeSet<rushes_ledger::ReservationId>>,
    /// Set once a machine that is shut out has asked why, and acted on the answer.
    knows_its_fate: CancellationToken,
    other_release: other_release::OtherRelease,
    stopped: CancellationToken,
    _data_lock: std::fs::File,
}

impl Parts {
    /// Runs `work` until the workstation stops.
    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stopped.clone().run_until_cancelled_owned(work));
    }
}
