//! What commands report. `--json` prints these as they are, so field names are a public interface.
//!
//! Paths are absolute. Nothing is escaped: whoever prints for a terminal must do that.

use jiff::Timestamp;
pub use rushes_hub_api::activity::{Flow, Purpose, Uplink, WorkingSet};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub workstation: String,
    pub user: String,
    pub office: String,
    pub mount: String,
    pub online: bool,
    pub offline_reason: Option<String>,
    pub store_reachable: bool,
    /// Why the hub can commit nothing. It completes "waiting for …".
    #[serde(default)]
    pub commits_wait_for: Option<String>,
    /// Why not, if more is known than that it does not answer.
    pub store_unreachable_reason: Option<String>,
    /// Why the bucket is away, or has lately failed or been slow.
    pub bucket_trouble: Option<String>,
    /// Live machines in this office, this one included.
    pub office_machines: u64,
    /// Others of this office that are live, and too far from this one to share blocks with.
    pub far_machines: u64,
    /// Changes saved here that the hub has not decided, held ones included.
    pub queued: u64,
    pub queued_bytes: u64,
    pub held: u64,
    /// Saves that were refused or damaged, and are on this machine only until someone deletes them.
    #[serde(default)]
    pub not_sent: Vec<String>,
    /// Files that stay on this machine for their names, and are no caches.
    #[serde(default)]
    pub local_files: u64,
    /// Those of them that are under the path, and the caches there too.
    #[serde(default)]
    pub never_sent: Vec<String>,
    /// This machine's saves that are committed and not yet in the store.
    pub unarchived: u64,
    /// Open conflicts that this user can see; offline, those in the folders visited.
    pub conflicts: u64,
    /// Files that a program has changed and not closed.
    pub open_files: u64,
    /// Unarchived blocks that this machine holds for its office.
    pub protected_bytes: u64,
    pub cache_bytes: u64,
    pub cache_capacity_bytes: u64,
    pub safe_to_shut_down: bool,
    pub not_safe_because: Vec<String>,
    /// The first few queued changes, held ones first.
    pub changes: Vec<Change>,
    pub pins: Vec<Scope>,
    /// The warm orders that this machine is carrying out for its office.
    pub warming: Vec<Scope>,
    /// This machine's own.
    pub reservations: Vec<Reservation>,
    /// Refused writes and other news, oldest first.
    pub notices: Vec<Notice>,
    /// The office's. Unknown while the hub or the store is out of reach.
    #[serde(default)]
    pub uplink: Option<Uplink>,
    /// The office's. Unknown while the hub is out of reach.
    #[serde(default)]
    pub working_set: Option<WorkingSet>,
    /// What the office is pulling in this user's projects, fastest first.
    #[serde(default)]
    pub pulling: Vec<Pull>,
    #[serde(default)]
    pub auto_warmed: AutoWarmed,
    /// Those that the office has lately read from, and that this machine keeps listed for a cut.
    #[serde(default)]
    pub folders_listed_ahead: u64,
    /// The office's other machines that are up, and on one of this user's projects.
    #[serde(default)]
    pub colleagues: Vec<String>,
    /// Where their saved work shows before it commits, as `DESK/PROJECT`.
    #[serde(default)]
    pub office_folder: String,
}

/// What the office has warmed by itself, in the folders that it still follows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AutoWarmed {
    pub bytes: u64,
    /// For each folder, the files that have been opened by the desk that has opened most.
    pub read_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull {
    /// A folder, a file, or a sequence with `#` for its frame number.
    pub path: String,
    pub purpose: Purpose,
    pub machines: u64,
    pub done_bytes: u64,
    pub total_bytes: u64,
    pub bytes_per_s: u64,
    pub stalled: bool,
    /// At the present pace, if it is moving.
    pub seconds_left: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub path: String,
    pub action: String,
    pub size: u64,
    pub time: Timestamp,
    /// `uploading`, `waiting` or `held`.
    pub state: String,
    pub reason: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scope {
    pub path: String,
    pub ready: bool,
    /// What it is doing, or why it cannot.
    pub state: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notice {
    pub time: Timestamp,
    pub path: String,
    pub text: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub files: u64,
    pub bytes: u64,
    /// If it is warmed: those with fewer than three copies, or than a smaller office has computers.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub blocks_short_of_copies: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl Kept {
    /// To follow its size.
    pub fn caveat(&self) -> String {
        match self.blocks_short_of_copies {
            0 => String::new(),
            count => format!(
                ", but the office is short of copies of {count} of its blocks, so it may not play \
                 offline if a machine goes off; unwarm something, or start more machines"
            ),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reservation {
    pub number: u64,
    pub path: String,
    pub user: String,
    pub workstation: String,
    pub since: Timestamp,
    pub until: Timestamp,
    pub mine: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reserved {
    #[serde(flatten)]
    pub reservation: Reservation,
    /// Why the scope could not all be brought to this machine.
    pub not_ready_offline: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conflict {
    pub path: String,
    pub reason: String,
    pub current: Side,
    /// What did not become the current version.
    pub sides: Vec<Side>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Side {
    pub user: String,
    pub workstation: String,
    pub time: Timestamp,
    pub version: u64,
    pub size: u64,
    /// This side is that the file should not exist, and `file` is empty.
    pub deleted: bool,
    pub file: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resolved {
    pub paths: Vec<String>,
    /// The file to keep was not part of the conflict, so the caller has still to copy it over.
    pub copy_needed: bool,
    /// The number of the last one's version while it was in conflict. Any later save is unseen.
    pub version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Version {
    /// Negative for the files that had the path earlier, counting back from the last of their items.
    pub version: i64,
    pub user: String,
    pub workstation: String,
    pub time: Timestamp,
    /// By its author's clock. Offline, that can be long before its commit.
    pub saved: Timestamp,
    pub size: u64,
    /// `saved`, `restored`, `chosen`, `deleted`, `side`, `unfinished` or `expired`.
    pub kind: String,
    /// Opens this version's content. A deletion has none, nor has one that has expired.
    pub file: Option<String>,
    /// On a file's first item: those of the files that had its path before. They are apart, so that
    /// a script can take the list for one file's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier: Vec<Version>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restored {
    pub path: String,
    /// The version brought back; `None` if the file is newer than the time and went to the trash.
    pub version: Option<u64>,
    /// What became of the purge that its project was waiting for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub purge: Option<rushes_hub_api::PurgeChange>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trashed {
    pub path: String,
    pub folder: bool,
    pub size: u64,
    pub user: String,
    pub workstation: String,
    pub time: Timestamp,
    /// The last version before the deletion.
    pub version: u64,
    /// Opens that version. A folder has none.
    pub file: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Copies {
    pub files: u64,
    /// Files that are saved here and not committed, and so not counted.
    pub queued_files: u64,
    pub blocks: u64,
    /// Of the block with the fewest copies in this office.
    pub min_copies: u64,
    /// How many blocks have no copy, one, two, and three or more.
    pub blocks_by_copies: [u64; 4],
    /// Every block is in the store.
    pub archived: bool,
}

/// "1 file", "2 files".
pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Changed {
    /// When this workstation told of it.
    pub time: Timestamp,
    /// `created`, `saved`, `attributes`, `renamed` or `deleted`.
    pub kind: String,
    pub path: String,
    /// The path before a rename.
    pub from: Option<String>,
    pub folder: bool,
    /// The file's latest version. The size and the author are that version's.
    pub version: u64,
    pub size: u64,
    pub user: String,
    pub workstation: String,
}
