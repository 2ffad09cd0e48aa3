//! Every bound that the rules enforce.

use std::cell::Cell;
use std::time::Duration;

pub const MAX_NAME_BYTES: usize = 255;
pub const MAX_SYMLINK_BYTES: usize = 4095;
pub const MAX_XATTR_NAME_BYTES: usize = 255;
/// Names and values of one file together: room for one value of Linux's largest size, and more.
pub const MAX_XATTR_BYTES: usize = 128 * 1024;
/// As deep as a path that Linux accepts can go.
pub const MAX_FOLDER_DEPTH: usize = 2048;
/// The folders above a moved folder and both of its names, with room for the root.
pub const MAX_ANCESTORS: usize = 4 * MAX_FOLDER_DEPTH;

/// Names of users, offices and machines.
pub const MAX_LABEL_BYTES: usize = 64;
pub const MAX_ADDRESS_BYTES: usize = 300;
pub const MAX_PUBLIC_KEY_BYTES: usize = 1024;
pub const MAX_PROJECTS_PER_USER: usize = 4096;

pub const MAX_SUBMISSIONS: usize = 1024;
/// Ids that one operation or query lists.
pub const MAX_LISTED_IDS: usize = 1024;
/// The earlier enrolments of one data folder under which its operations are known again.
pub const MAX_FORMER_IDS: usize = 16;
/// Further sides wait in their authors' queues until the conflict is resolved.
pub const MAX_SIDES: usize = 1024;

pub const MAX_PAGE_ITEMS: usize = 4096;
/// A page ends with the row that takes it past this.
pub const MAX_PAGE_BYTES: usize = 2 * 1024 * 1024;

pub const MAX_RESERVATION_TERM: Duration = Duration::from_secs(90 * 24 * 3600);
/// Renew well within this; a machine that does not is taken for dead.
pub const LOCK_LEASE: Duration = Duration::from_secs(20);

/// An ephemeral workstation is given this long at least, in which it reports several times.
pub const MIN_EPHEMERAL_SILENCE: Duration = Duration::from_secs(5);

/// How long a command may take to reach the hub's log.
pub const TICKET_TERM: Duration = Duration::from_secs(15);

/// Machines besides the author that an office receipt must name.
pub const OFFICE_RECEIPT_HOLDERS: usize = 3;

pub const MAX_RESERVATIONS: u64 = 100_000;
/// How far back a file's history is searched for the version that an operation made.
pub const MAX_HISTORY_SEARCH: usize = 4096;
/// How many of the versions that were deleted or renamed away a name remembers, besides the last
/// that each machine took.
pub const MAX_REMOVALS: usize = 16;

const DAY: Duration = Duration::from_hours(24);
const WEEK: Duration = DAY.saturating_mul(7);
/// A program can defeat the check of its base, so what it replaced must stay long enough to be missed.
pub const MIN_RETENTION: Duration = WEEK;
/// A shorter retention starts this long after it is chosen.
pub const RETENTION_NOTICE: Duration = WEEK;
pub const ROUND_INTERVAL: Duration = DAY;
/// So an expired version shows in its file's history for this long at least.
pub const FORGETTING_INTERVAL: Duration = WEEK;
pub const FAILED_ROUND_REST: Duration = Duration::from_hours(1);
/// After the hub's restore no round runs unasked for this long, as the restore may be a mistake.
pub const RECOVERY_REST: Duration = WEEK;
/// A workstation that has not renewed for this long stops holding newer versions.
pub const SPAN_SILENCE: Duration = DAY.saturating_mul(2);
pub const MAX_HELD_ROOTS: usize = 4096;
/// In pages of [`MAX_LISTED_IDS`]. That many fit in the room that a full bucket keeps for rounds.
pub const MAX_BORROWED_PAGES: usize = 32;
/// Of a project's maps and acceptances, which each order for one of its cuts carries.
pub const MAX_RELINKS_BYTES: usize = 128 * 1024;
pub const MAX_PROBLEM_BYTES: usize = 1024;
pub const PURGE_NOTICE: Duration = WEEK;
pub const MAX_SNAPSHOTS: usize = 10_000;
/// Files and folders in one. The leader has them all in memory while it records them.
pub const MAX_SNAPSHOT_NAMES: usize = 2_000_000;

/// A checkpoint that has stood for longer than this keeps its row, so colleagues may build on it.
pub const CHECKPOINT_LIFE: Duration = Duration::from_secs(30);

thread_local! {
    static MAX_BOUND: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// Every bound on what the rules remember, search or do in one step is read through this. Past one they
/// wait, refuse, conflict or keep more, which tests must be able to reach.
pub fn bound(usual: usize) -> usize {
    usual.min(MAX_BOUND.get())
}

/// For tests and the simulator. It holds for the rest of this thread's life.
pub fn lower_bounds_to(most: usize) {
    assert!(most >= 2, "a smaller bound leaves no room to move on");
    MAX_BOUND.set(most);
}
