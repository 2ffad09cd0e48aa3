//! Every bound that the rules enforce.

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

/// Machines besides the author that an office receipt must name.
pub const OFFICE_RECEIPT_HOLDERS: usize = 3;

pub const MAX_RESERVATIONS: u64 = 100_000;
/// How far back a file's history is searched for the version that an operation made.
pub const MAX_HISTORY_SEARCH: usize = 4096;
/// How many of the versions that were deleted or renamed away a name remembers, besides the last
/// that each machine took.
pub const MAX_REMOVALS: usize = 16;
